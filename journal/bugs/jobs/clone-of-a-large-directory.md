# A clone of one large directory slowed down a hundredfold

**Found by** a tester of limits, with 600,000 files in one directory.

**Cause.** A full cache spared only one large directory, and a clone works in two. The other was given back, and each further file took round trips.

**Fix.** It spares the four that were last used, for as long as they are in use.

**Cost.** A mount that works in four large directories at once keeps all of them beyond its limit.

**Test.** `a_large_directory_and_its_copy_both_stay_in_a_full_cache`.
