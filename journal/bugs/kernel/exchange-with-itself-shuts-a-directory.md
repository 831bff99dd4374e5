# An exchange of a directory with itself shuts its parent for good

**Symptom.** In seeds 500001427 and 500001687 at c6adf44c, all threads of one mount stalled, with no call pending in the client. The seeds have homes, which were suspected first, and then the model of the kernel. It was neither.
The traces show getattrs of the root that the client answered and the mount never did. In both they follow a `RENAME_EXCHANGE` of a name with itself.

**Cause.** The kernel sends such an exchange when its two lookups give it two nodes of one directory. On kernels before 7.3 each half of an exchange notes a departure, which holds the parent's getattrs.
Every later step finds a departure by its old name, so it found the first twice. The second never ended, and no path through the parent could be followed on that mount.

**Fix.** A name has one departure. The test is `an_exchange_of_a_directory_with_itself_leaves_its_parent_open`. It has not been tried on a real kernel.
