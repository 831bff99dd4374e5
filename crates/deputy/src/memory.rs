//! How soon free memory goes back to the kernel. Choose before starting threads.

use std::ffi::c_long;

use libmimalloc_sys::{mi_collect, mi_option_set_default, mi_option_t};

/// How many milliseconds the allocator keeps free pages. Its bindings have no name for this option.
const PURGE_DELAY: mi_option_t = 15;
/// Huge pages and kept ones can add a gigabyte to a server, whatever its limit.
const ROOMY_BYTES: u64 = 8 << 30;

/// For a mount, which shares its machine with the real work. Contents pass through in buffers of every size, and
/// leave gaps between what stays.
pub(crate) fn release_promptly() {
    // A huge page is resident as a whole, gaps and all.
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::debug!(%error, "cannot do without huge pages");
    }
    keep_free_pages(0);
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
    #[allow(unsafe_code)]
    fn the_allocator_has_not_renumbered_its_options() {
        // SAFETY: it takes no pointer, and no test sets an option.
        let default = unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY) };
        assert_eq!(default, 1000, "no other option starts at 1000");
    }
}
