//! Which servers get a note for another shard. The one that leads that shard heeds it, and any other passes it on to that one.
//!
//! Each change across shards takes several notes. If those went to every server, they would soon be most of a large cluster's
//! packets. So they go to the leader, and by way of one other server in case that link is dead or the lead has moved.
//! The rest are few, and mostly about failures, so they go to all.

use deputy_proto::{Note, ServerId};

/// Those of one shard's notes.
pub struct NoteRoutes {
    own: ServerId,
    /// Draws the other server. So a note that is repeated gets through if any of them can pass it on.
    rng: fastrand::Rng,
}

impl NoteRoutes {
    pub fn new(own: ServerId) -> NoteRoutes {
        NoteRoutes { own, rng: fastrand::Rng::with_seed(own.0.into()) }
    }

    /// `others` are all servers but this one, which believes that the note's shard has `leader`.
    pub fn choose(&mut self, note: &Note, leader: Option<ServerId>, others: &[ServerId]) -> Vec<ServerId> {
        match leader.filter(|_| is_routine(note)) {
            // These are too many to send to all. Any one server may know the leader.
            None if matches!(note, Note::Index { .. }) => {
                self.rng.choice(others).copied().into_iter().chain([self.own]).collect()
            }
            None => others.iter().copied().chain([self.own]).collect(),
            Some(leader) if leader == self.own => vec![leader],
            Some(leader) if matches!(note, Note::Index { takes_detour: false, .. }) => vec![leader],
            Some(leader) => {
                let detours = Vec::from_iter(others.iter().copied().filter(|&server| server != leader));
                [leader].into_iter().chain(self.rng.choice(detours)).collect()
            }
        }
    }
}

fn is_routine(note: &Note) -> bool {
    matches!(
        note,
        Note::Prepared { .. }
            | Note::Question { .. }
            | Note::Finding { .. }
            | Note::Decided { .. }
            | Note::Finished { .. }
            | Note::Removed { .. }
            | Note::Unforwarded { .. }
            | Note::Index { .. }
    )
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const ROUTINE: Note = Note::Removed { dir: deputy_proto::Ino(2) };

    fn others() -> Vec<ServerId> {
        (1..10).map(ServerId).collect()
    }

    #[test]
    fn a_routine_note_goes_to_the_leader_and_sooner_or_later_by_way_of_each_other_server() {
        let (mut routes, leader) = (NoteRoutes::new(ServerId(0)), ServerId(3));
        let chosen = BTreeSet::from_iter((0..200).map(|_| routes.choose(&ROUTINE, Some(leader), &others())));
        assert!(
            chosen.into_iter().eq(others().into_iter().filter(|&it| it != leader).map(|it| vec![leader, it]))
        );
    }

    #[test]
    fn all_servers_get_news_of_a_failure_and_notes_whose_leader_is_unknown() {
        let mut routes = NoteRoutes::new(ServerId(0));
        assert_eq!(routes.choose(&Note::Elected { term: 1 }, Some(ServerId(3)), &others()).len(), 10);
        assert_eq!(routes.choose(&ROUTINE, None, &others()).len(), 10);
    }
}
