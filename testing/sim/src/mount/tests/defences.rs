//! The defences that random seeds seldom need.

use std::panic::catch_unwind;

use deputy_proto::probe::Bug;

use super::*;
use crate::SCRIPTED_DEFENCES;

/// Some run must show a wrong page without the defence, and pass with it.
#[test]
fn a_mount_without_a_defence_against_zeros_in_a_page_is_caught() {
    let run = |bug, seed| {
        probe::plant(bug);
        catch_unwind(|| change_the_mode_beside_appends(seed))
            .map_err(|panic| panic.downcast_ref::<String>().cloned().unwrap_or_default())
    };
    let is_wrong_page =
        |story: String| story.contains("relied on Page") || story.contains("would show zeros");
    for defence in SCRIPTED_DEFENCES {
        let is_caught = |seed| {
            run(Some(Bug::Without(defence)), seed).is_err_and(is_wrong_page) && run(None, seed).is_ok()
        };
        assert!((0..1000).any(is_caught), "no run needs {defence:?}");
    }
}
