//! How soon free memory goes back to the kernel. Choose before starting threads.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::c_long;

use libmimalloc_sys::{mi_collect, mi_option_set_default, mi_option_t};
use mimalloc::MiMalloc;
use rustix::mm::{Advice, madvise};

/// How many milliseconds the allocator keeps free pages. Its bindings have no name for this option.
const PURGE_DELAY: mi_option_t = 15;
/// Huge pages and kept ones can add a gigabyte to a server, whatever its limit.
const ROOMY_BYTES: u64 = 8 << 30;

/// Each FUSE connection gets a zeroed buffer just above this size, and uses a sixteenth of it.
const HUGE_BYTES: usize = 16 << 20;
/// A multiple of any size of page.
const PAGE_ALIGNMENT: usize = 64 << 10;

/// mimalloc, but for huge blocks of zeros. It would write all of those, which takes longer than the rest of a job's start.
pub(crate) struct Allocator;

// SAFETY: every block is mimalloc's.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are the same.
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: likewise.
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: likewise.
        unsafe { MiMalloc.realloc(block, layout, size) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: all that is written or dropped lies within the new block. Private pages that are dropped read as zeros.
        unsafe {
            if layout.size() <= HUGE_BYTES {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = MiMalloc.alloc(layout);
            if !block.is_null() {
                let head = block.align_offset(PAGE_ALIGNMENT);
                let whole = (layout.size() - head) / PAGE_ALIGNMENT * PAGE_ALIGNMENT;
                let dropped =
                    madvise(block.add(head).cast(), whole, Advice::LinuxDontNeed).map_or(0, |()| whole);
                block.write_bytes(0, head);
                block.add(head + dropped).write_bytes(0, layout.size() - head - dropped);
            }
            block
        }
    }
}

/// For a mount, which shares its machine with the real work. Contents pass through in buffers of every size, and
/// leave gaps between what stays.
pub(crate) fn release_promptly() {
    // A huge page is resident as a whole, gaps and all.
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::debug!(%error, "cannot do without huge pages");
    }
    keep_free_pages(0);
}

/// For a job's mount, which gives all back when the job ends. To keep free pages for a moment takes about 25 MB more, and spares a
/// quarter of its time in the kernel. See journal/decisions/jobs/speed-of-plain-tools.md.
pub(crate) fn release_soon() {
    release_promptly();
    keep_free_pages(25);
}

pub(crate) fn suit_a_server(limit_bytes: u64) {
    if limit_bytes < ROOMY_BYTES { release_promptly() } else { keep_for_reuse() }
}

/// For a large server or a load generator. What it frees it soon needs again, and the kernel would zero it each time.
pub(crate) fn keep_for_reuse() {
    keep_free_pages(30_000);
}

/// Gives back at once what is being kept, by any thread.
#[allow(unsafe_code)]
pub(crate) fn release_free_pages() {
    // SAFETY: it takes no pointer, and any thread may call it at any time.
    unsafe { mi_collect(true) };
}

#[allow(unsafe_code)]
fn keep_free_pages(milliseconds: c_long) {
    // SAFETY: it takes no pointer, and no other thread is reading the allocator's options.
    unsafe { mi_option_set_default(PURGE_DELAY, milliseconds) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_huge_block_of_zeros_has_none_of_what_was_there_before() {
        for more in [1, 4096, PAGE_ALIGNMENT + 7] {
            drop(std::hint::black_box(vec![1_u8; HUGE_BYTES + more]));
            assert!(std::hint::black_box(vec![0_u8; HUGE_BYTES + more]).iter().all(|&byte| byte == 0));
        }
    }

    #[test]
    #[allow(unsafe_code)]
    fn the_allocator_has_not_renumbered_its_options() {
        // SAFETY: it takes no pointer, and no test sets an option.
        let default = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY) };
        assert_eq!(default, 1000, "no other option starts at 1000");
    }
}
