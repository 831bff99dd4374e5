# `deputy unpack` dropped the start of long paths

**Found by** a reader of the design, with archives of some Java tools and of Solaris.

**Cause.** The `tar` crate reads a prefix only if the version is `00`, and knows no extended header of type `X`. GNU tar goes by the magic alone.

**Fix.** Each header is put into the usual form once its sum is checked.

**Cost.** None.

**Test.** `unpack_finds_long_paths_in_headers_of_any_version_and_in_those_of_solaris`.
