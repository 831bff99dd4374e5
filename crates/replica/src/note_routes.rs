//! Which servers get a note for another shard. The one that leads that shard heeds it, and any other passes it on to that one.
//!
//! Each change across shards takes several notes. If those went to every server, they would soon be most of a large cluster's
//! packets. So they go to the leader. One that is repeated, or whose link is in doubt, also goes by way of one other server.
//! The rest are few, and mostly about failures, so they go to all. But in a large cluster that would make shards times servers
//! of each note that is for every shard, and a few late mounts would swamp the servers.

use std::collections::BTreeSet;

use deputy_proto::{Note, ServerId, ShardId, encode, stable_hash};

const MANY_OTHERS: usize = 6;
/// At least so many notes are remembered, which is over a second's worth on the busiest shard.
const REMEMBERED: usize = 4096;

/// Those of one shard's notes.
pub struct NoteRoutes {
    own: ServerId,
    /// Draws the other server. So a note that is repeated gets through if any of them can pass it on.
    rng: fastrand::Rng,
    /// The hashes of the latest routine notes, and of as many before those.
    sent: [BTreeSet<u64>; 2],
}

impl NoteRoutes {
    pub fn new(own: ServerId) -> NoteRoutes {
        NoteRoutes { own, rng: fastrand::Rng::with_seed(own.0.into()), sent: Default::default() }
    }

    /// `others` are all servers but this one, which believes that shard `to` has `leader`. Its link to that `is_sound` unless
    /// it is down or losing packets.
    pub fn choose(
        &mut self,
        (to, note): (ShardId, &Note),
        (leader, is_sound): (Option<ServerId>, bool),
        others: &[ServerId],
    ) -> Vec<ServerId> {
        let is_news_among_many = is_for_every_shard(note) && others.len() >= MANY_OTHERS;
        match leader.filter(|_| is_routine(note) || is_news_among_many) {
            // These are too many to send to all. Any one server may know the leader.
            None if matches!(note, Note::Index { .. }) || is_news_among_many => {
                self.rng.choice(others).copied().into_iter().chain([self.own]).collect()
            }
            None => others.iter().copied().chain([self.own]).collect(),
            Some(leader) if leader == self.own => vec![leader],
            Some(leader) if matches!(note, Note::Index { takes_detour: false, .. }) => vec![leader],
            Some(leader) if is_for_a_change(note) && !self.is_repeat(to, note) && is_sound => vec![leader],
            Some(leader) => {
                let detours = Vec::from_iter(others.iter().copied().filter(|&server| server != leader));
                [leader].into_iter().chain(self.rng.choice(detours)).collect()
            }
        }
    }

    fn is_repeat(&mut self, to: ShardId, note: &Note) -> bool {
        let [latest, earlier] = &mut self.sent;
        if latest.len() >= REMEMBERED {
            *earlier = std::mem::take(latest);
        }
        let hash = stable_hash(&encode(&(to, note)));
        !latest.insert(hash) || earlier.contains(&hash)
    }
}

/// The loss of one costs only time.
fn is_for_every_shard(note: &Note) -> bool {
    matches!(note, Note::Elected { .. } | Note::Silent { .. } | Note::GaveUp { .. })
}

fn is_routine(note: &Note) -> bool {
    is_for_a_change(note) || matches!(note, Note::Index { .. })
}

/// Whoever waits for one of these, or for its answer, asks again.
fn is_for_a_change(note: &Note) -> bool {
    matches!(
        note,
        Note::Prepared { .. }
            | Note::Question { .. }
            | Note::Finding { .. }
            | Note::Decided { .. }
            | Note::Finished { .. }
            | Note::Removed { .. }
            | Note::Unforwarded { .. }
    )
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const TO: ShardId = ShardId(1);
    const ROUTINE: Note = Note::Removed { dir: deputy_proto::Ino(2) };

    fn others() -> Vec<ServerId> {
        (1..10).map(ServerId).collect()
    }

    #[test]
    fn a_routine_note_whose_link_is_in_doubt_goes_to_the_leader_and_sooner_or_later_by_way_of_each_other_server()
     {
        let (mut routes, leader) = (NoteRoutes::new(ServerId(0)), ServerId(3));
        let chosen = BTreeSet::from_iter(
            (0..200).map(|_| routes.choose((TO, &ROUTINE), (Some(leader), false), &others())),
        );
        assert!(
            chosen.into_iter().eq(others().into_iter().filter(|&it| it != leader).map(|it| vec![leader, it]))
        );
    }

    #[test]
    fn over_a_sound_link_only_a_repeat_takes_a_detour_though_thousands_of_notes_came_between() {
        let mut routes = NoteRoutes::new(ServerId(0));
        let mut copies = |to, dir| {
            let note = Note::Removed { dir: deputy_proto::Ino(dir) };
            routes.choose((ShardId(to), &note), (Some(ServerId(3)), true), &others()).len()
        };
        assert_eq!([copies(1, 0), copies(2, 0), copies(1, 0)], [1, 1, 2]);
        assert!((1..REMEMBERED as u64).all(|dir| copies(1, dir) == 1));
        assert_eq!([copies(1, 0), copies(2, 0)], [2, 2]);
    }

    #[test]
    fn all_servers_get_news_of_a_failure_and_notes_whose_leader_is_unknown() {
        let mut routes = NoteRoutes::new(ServerId(0));
        assert_eq!(routes.choose((TO, &Note::Ping), (Some(ServerId(3)), true), &others()).len(), 10);
        assert_eq!(routes.choose((TO, &ROUTINE), (None, false), &others()).len(), 10);
    }

    #[test]
    fn news_for_every_shard_goes_to_all_servers_only_if_they_are_few() {
        let (mut routes, news) = (NoteRoutes::new(ServerId(0)), Note::Elected { term: 1 });
        for leader in [Some(ServerId(3)), None] {
            assert_eq!(
                [5, 9].map(|count| routes.choose((TO, &news), (leader, true), &others()[..count]).len()),
                [6, 2]
            );
        }
    }
}
