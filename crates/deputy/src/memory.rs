//! Keeps a mount's resident memory near what it uses. A mount shares its machine with the real work.

use libmimalloc_sys::{mi_option_set_default, mi_option_t};

/// How many milliseconds the allocator keeps free pages. Its bindings have no name for this option.
const PURGE_DELAY: mi_option_t = 15;

/// Contents pass through in buffers of every size, and leave gaps between what stays. Call before starting threads.
#[allow(unsafe_code)]
pub(crate) fn stay_lean() {
    // A huge page is resident as a whole, gaps and all.
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::debug!(%error, "cannot do without huge pages");
    }
    // SAFETY: it takes no pointer, and no other thread is reading the allocator's options.
    unsafe { mi_option_set_default(PURGE_DELAY, 0) };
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
