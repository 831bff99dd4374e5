# A write behind another mount's cut left the size from before both

Simulator seed 7175 at df307576 ended with `FIONREAD` at 5 for a file of one byte. It had been put down to the limit on a write that overlaps a cut, where the kernel raises its size to the write's end. That guess was wrong.

1. Another mount cuts the file from 5 bytes to none, and announces that. Its call has not returned.
2. This mount begins a round, whose thread is preempted.
3. A write of one byte gets its right, lands on the empty file and returns. The kernel keeps the greater of 1 and 5.

No order of the two calls gives 5 after the write and 1 in the end. Nothing in the kernel forces it either.

A write that does not append now returns only when the kernel has taken the sizes that were announced before it landed. Appends already saw to that themselves. The round needs no lock of the inode, so the write can wait for it.
It costs a write one look at an empty list, and waits only while another mount's call is waiting for the same round. Asking the core for the size after every write would also cover an announcement that comes
after the right, as it may when the leader changes just then, but costs each write a second call. That case stays within the limit's words.

Seed 1327 at 0655f393 failed nearby, with no bug. A `chown` is announced like a size, and waited for a watcher whose thread was starved, as documented. The oracle knew of that wait only for changes of size.
