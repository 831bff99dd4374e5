//! What a recall takes from one cached inode, and what that depends on.

use deputy_proto::{Mode, Recall, RecallKind, Seq};

use crate::cache::{NameRight, Node};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum GiveUp {
    Nothing,
    /// A downgrade of the right on the whole inode.
    Writing,
    /// The rights on names that overlap the recall's span and are held in at least this mode.
    Names(Mode),
    Everything,
}

impl GiveUp {
    /// For the inode that `recall` names.
    pub(super) fn of_target(node: &Node, recall: &Recall) -> GiveUp {
        let mode = if recall.kind == RecallKind::Revoke { Mode::Read } else { Mode::Write };
        let conflicting = node.name_rights_in(&recall.span).filter(|right| right.mode() >= mode).count();
        match GiveUp::of_whole(node, recall.kind) {
            GiveUp::Nothing if conflicting == 0 => GiveUp::Nothing,
            GiveUp::Nothing if node.whole().is_none() && conflicting == node.name_rights().len() => {
                GiveUp::Everything
            }
            GiveUp::Nothing => GiveUp::Names(mode),
            whole => whole,
        }
    }

    /// Leaves rights on names alone, as for an inode in a recall's `also`.
    pub(super) fn of_whole(node: &Node, kind: RecallKind) -> GiveUp {
        match (node.whole(), kind) {
            (Some(_), RecallKind::Revoke) => GiveUp::Everything,
            (Some(Mode::Write), _) => GiveUp::Writing,
            _ => GiveUp::Nothing,
        }
    }
}

/// The last batch that depends on what `recall` asks of `node`.
pub(super) fn last_dependent_batch(node: &Node, recall: &Recall) -> Seq {
    let recalled = || node.name_rights_in(&recall.span);
    let takes_only_names = match node.whole() {
        Some(Mode::Read) => node.is_dir() && recall.kind < RecallKind::Revoke,
        Some(Mode::Write) => false,
        None => recalled().count() < node.name_rights().len(),
    };
    if takes_only_names {
        recalled().map(NameRight::last_batch).max().unwrap_or_default()
    } else {
        node.last_batch()
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::{RecallId, Span};

    use super::*;
    use crate::cache::Cache;
    use crate::fixtures::*;
    use crate::runtime::Runtime;

    fn give_up(held: &[(Mode, Span)], kind: RecallKind, span: Span) -> GiveUp {
        let (mut cache, rt) = (Cache::new(&config()), &mut Runtime::default());
        for (mode, span) in held {
            cache.install(rt, SHARD, Seq(0), dir_grant(*mode, span.clone(), &[]));
        }
        GiveUp::of_target(
            &cache[DIR],
            &Recall {
                id: RecallId(1),
                ino: DIR,
                span,
                kind,
                also: Vec::new(),
                with_target: false,
                is_for_times: false,
            },
        )
    }

    #[test]
    fn a_recall_takes_no_more_than_conflicts() {
        use RecallKind::{Downgrade, Revoke};
        let names = |text| Span::Names(only(text));
        let whole = [(Mode::Write, Span::Whole)];
        assert_eq!(give_up(&whole, Downgrade, Span::Whole), GiveUp::Writing);
        assert_eq!(give_up(&whole, Revoke, names("a")), GiveUp::Everything);

        let split = [(Mode::Write, names("a")), (Mode::Read, names("b"))];
        assert_eq!(give_up(&split, Downgrade, Span::Whole), GiveUp::Names(Mode::Write));
        assert_eq!(give_up(&split, Downgrade, names("b")), GiveUp::Nothing);
        assert_eq!(give_up(&split, Revoke, names("b")), GiveUp::Names(Mode::Read));
        assert_eq!(give_up(&split, Revoke, Span::Whole), GiveUp::Everything);
    }
}
