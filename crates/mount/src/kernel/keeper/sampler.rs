//! Shows that a thread has run its own code, without stopping it. A timer samples it, but only outside the kernel.

use std::ffi::c_void;
use std::os::fd::{FromRawFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::param::page_size;

use crate::task::Task;

/// The first version of `struct perf_event_attr`.
#[repr(C)]
#[derive(Default)]
struct Attributes {
    kind: u32,
    bytes: u32,
    event: u64,
    period: u64,
    formats: [u64; 2],
    flags: u64,
    samples_to_wake: u32,
    unused: [u32; 3],
}

const SOFTWARE: u32 = 1;
const TASK_CLOCK: u64 = 1;
const PERIOD_NANOS: u64 = 1_000_000;
const EXCLUDE_KERNEL: u64 = if cfg!(target_endian = "little") { 1 << 5 } else { 1 << 58 };
const CLOSE_ON_EXEC: libc::c_ulong = 8;
/// A header, and room for samples. Nobody reads them, but without it there are none.
const PAGES: usize = 2;

pub(super) struct Sampler {
    event: OwnedFd,
    pages: *mut c_void,
}

impl Sampler {
    /// Not every kernel allows it.
    #[allow(unsafe_code)]
    pub(super) fn start(thread: Task) -> Option<Sampler> {
        let attributes = Attributes {
            kind: SOFTWARE,
            bytes: size_of::<Attributes>() as u32,
            event: TASK_CLOCK,
            period: PERIOD_NANOS,
            flags: EXCLUDE_KERNEL,
            samples_to_wake: 1,
            ..Attributes::default()
        };
        let (any_core, no_group) = (-1, -1);
        // SAFETY: the attributes are as long as they say, and the descriptor and the mapping are new.
        unsafe {
            let event = libc::syscall(
                libc::SYS_perf_event_open,
                &raw const attributes,
                thread.0,
                any_core,
                no_group,
                CLOSE_ON_EXEC,
            );
            let event = (event >= 0).then(|| OwnedFd::from_raw_fd(event as i32))?;
            let pages =
                mmap(std::ptr::null_mut(), PAGES * page_size(), ProtFlags::READ, MapFlags::SHARED, &event, 0);
            Some(Sampler { event, pages: pages.ok()? })
        }
    }

    /// Since the last time that it said so.
    pub(super) fn has_seen_own_code(&self) -> bool {
        let event = &mut [PollFd::new(&self.event, PollFlags::IN)];
        poll(event, Some(&Timespec::default())).is_ok() && event[0].revents().contains(PollFlags::IN)
    }
}

impl Drop for Sampler {
    #[allow(unsafe_code)]
    fn drop(&mut self) {
        // SAFETY: nothing refers to them.
        let _ = unsafe { munmap(self.pages, PAGES * page_size()) };
    }
}
