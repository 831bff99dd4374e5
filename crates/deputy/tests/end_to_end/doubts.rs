//! After a call that was killed, a loss or a gap in a lease, the kernel's pages and size are put right with no request from it.
