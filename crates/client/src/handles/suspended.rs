//! The modes of one file's descriptors that have kept no other client out since a forfeit.

use std::collections::BTreeMap;

use deputy_proto::OpenMode;
use deputy_proto::probe::{self, Bug};

use crate::api::Handle;

/// Meanwhile each of these descriptors counts as one that only reads.
#[derive(Default)]
pub(super) struct Suspended(BTreeMap<Handle, OpenMode>);

impl Suspended {
    /// Takes out the modes that run the file. `None` if there are none.
    pub(super) fn take(modes: &mut [(Handle, OpenMode)]) -> Option<Suspended> {
        let affected = modes.iter_mut().filter(|(_, mode)| !mode.writes && *mode != OpenMode::READ);
        let taken = BTreeMap::from_iter(affected.map(|(handle, mode)| (*handle, std::mem::take(mode))));
        (!taken.is_empty()).then_some(Suspended(taken))
    }

    /// Puts back the modes that nobody has violated, and returns the descriptors of the others.
    pub(super) fn resume(
        self,
        modes: &mut [(Handle, OpenMode)],
        is_rewritten: bool,
        elsewhere: OpenMode,
    ) -> Vec<Handle> {
        let is_rewritten = is_rewritten && !probe::planted(Bug::RunRewrittenProgram);
        let mut violated = Vec::new();
        for (handle, mode) in modes {
            match self.0.get(handle) {
                Some(&was) if was.conflicts_with(elsewhere) || is_rewritten => {
                    probe::reached("failed a descriptor whose mode was violated during a silence");
                    violated.push(*handle);
                }
                Some(&was) => *mode = was,
                None => {}
            }
        }
        violated
    }
}
