//! Which servers hold which shard. A placement lists them in the order in which they are preferred as leader.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use deputy_proto::{ServerId, ShardId};

/// The placement of `shard` in a new cluster. Every server computes the same from the same set of `servers`.
pub fn initial_placement(shard: ShardId, servers: &[ServerId], replicas: usize) -> Vec<ServerId> {
    let shards = vec![Vec::new(); usize::from(shard.0) + 1];
    fill(shards, servers, replicas).pop().unwrap_or_default()
}

/// New placements over `servers`, given the `current` ones by shard.
///
/// Servers end up within one of each other in replicas held and in shards led, and few replicas move.
pub fn rebalance(current: &[Vec<ServerId>], servers: &[ServerId], replicas: usize) -> Vec<Vec<ServerId>> {
    let kept = |placement: &Vec<ServerId>| {
        placement.iter().copied().filter(|server| servers.contains(server)).take(replicas).collect()
    };
    let mut placements = fill(current.iter().map(kept).collect(), servers, replicas);
    while move_a_replica(&mut placements, servers) {}
    while move_a_lead(&mut placements, servers) {}
    placements
}

/// Placements for so many `more` shards beside the `current` ones, on servers that have so much `room` each.
///
/// A replica goes where it would have most room, since those of a server share that. The first goes to whichever leads fewest,
/// unless that has much less room.
pub fn place_more(
    current: &[Vec<ServerId>],
    room: &BTreeMap<ServerId, u64>,
    replicas: usize,
    more: usize,
) -> Vec<Vec<ServerId>> {
    let servers = Vec::from_iter(room.keys().copied());
    let mut all = current.to_vec();
    for _ in 0..more {
        let held = tally(&servers, all.iter().flatten());
        let led = tally(&servers, all.iter().filter_map(|placement| placement.first()));
        let mut placement = servers.clone();
        placement.sort_by_key(|server| Reverse(room[server] / (held[server] as u64 + 1)));
        let has_room = |server: &&ServerId| room[*server] >= room[&placement[0]] / 2;
        let leader = placement.iter().filter(has_room).min_by_key(|server| led[server]).copied();
        placement.sort_by_key(|&server| Some(server) != leader);
        placement.truncate(replicas);
        all.push(placement);
    }
    all.split_off(current.len())
}

fn tally<'a>(servers: &[ServerId], seen: impl Iterator<Item = &'a ServerId>) -> BTreeMap<ServerId, usize> {
    let mut counts: BTreeMap<_, _> = servers.iter().map(|&server| (server, 0)).collect();
    seen.for_each(|server| *counts.entry(*server).or_default() += 1);
    counts
}

/// Tops up each placement in turn. An empty one depends only on those before it.
fn fill(mut placements: Vec<Vec<ServerId>>, servers: &[ServerId], replicas: usize) -> Vec<Vec<ServerId>> {
    let mut held = tally(servers, placements.iter().flatten());
    let in_order: Vec<ServerId> = held.keys().copied().collect();
    let count = in_order.len();
    for (shard, placement) in placements.iter_mut().enumerate() {
        let is_new = placement.is_empty();
        while placement.len() < replicas.min(count) {
            let turn = (0..count).map(|step| in_order[(shard + step) % count]);
            let mut free = turn.filter(|server| !placement.contains(server));
            let chosen =
                if placement.is_empty() { free.next() } else { free.min_by_key(|server| held[server]) };
            placement.extend(chosen);
            held.entry(placement[placement.len() - 1]).and_modify(|held| *held += 1);
        }
        // The shards that one server leads have different successors, so that its death burdens the rest evenly.
        if is_new && placement.len() > 2 {
            let successors = &mut placement[1..];
            successors.rotate_left(shard / count % successors.len());
        }
    }
    placements
}

fn move_a_replica(placements: &mut [Vec<ServerId>], servers: &[ServerId]) -> bool {
    let held = tally(servers, placements.iter().flatten());
    let by_load = |server: &&ServerId| held[*server];
    let (Some(&from), Some(&to)) = (servers.iter().max_by_key(by_load), servers.iter().min_by_key(by_load))
    else {
        return false;
    };
    if held[&from] <= held[&to] + 1 {
        return false;
    }
    let movable = placements.iter_mut().filter(|placement| !placement.contains(&to));
    let slot = movable.flatten().find(|server| **server == from);
    *slot.expect("the fuller server holds a shard that the emptier one lacks") = to;
    true
}

/// Passes leads along a chain of shards from a server that has too many to one that has at least two fewer.
fn move_a_lead(placements: &mut [Vec<ServerId>], servers: &[ServerId]) -> bool {
    let led = tally(servers, placements.iter().filter_map(|placement| placement.first()));
    for &from in servers {
        let mut reached = vec![from];
        let mut chains = VecDeque::from([(from, Vec::<(usize, usize)>::new())]);
        while let Some((server, chain)) = chains.pop_front() {
            if led[&server] + 2 <= led[&from] {
                chain.into_iter().for_each(|(shard, slot)| placements[shard].swap(0, slot));
                return true;
            }
            for (shard, placement) in
                placements.iter().enumerate().filter(|(_, p)| p.first() == Some(&server))
            {
                for (slot, &successor) in placement.iter().enumerate() {
                    if !reached.contains(&successor) {
                        reached.push(successor);
                        chains.push_back((successor, [chain.as_slice(), &[(shard, slot)]].concat()));
                    }
                }
            }
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    fn servers(range: std::ops::Range<u32>) -> Vec<ServerId> {
        range.map(ServerId).collect()
    }

    fn initial(shards: u16, servers: &[ServerId]) -> Vec<Vec<ServerId>> {
        (0..shards).map(|shard| initial_placement(ShardId(shard), servers, 3)).collect()
    }

    fn spread(counts: BTreeMap<ServerId, usize>) -> usize {
        counts.values().max().unwrap() - counts.values().min().unwrap()
    }

    fn assert_even(placements: &[Vec<ServerId>], servers: &[ServerId], slack: usize) {
        for placement in placements {
            let slots = tally(&[], placement.iter());
            assert_eq!(slots.len(), servers.len().min(3), "{placement:?}");
            assert!(placement.iter().all(|server| slots[server] == 1 && servers.contains(server)));
        }
        assert!(spread(tally(servers, placements.iter().flatten())) <= slack, "{placements:?}");
        assert!(spread(tally(servers, placements.iter().map(|p| &p[0]))) <= 1, "{placements:?}");
    }

    fn moved(before: &[Vec<ServerId>], after: &[Vec<ServerId>]) -> usize {
        before.iter().zip(after).map(|(old, new)| new.iter().filter(|s| !old.contains(s)).count()).sum()
    }

    #[test]
    fn a_new_cluster_is_even() {
        for count in 1..12 {
            for shards in 1..40 {
                assert_even(&initial(shards, &servers(0..count)), &servers(0..count), 2);
            }
        }
    }

    #[test]
    fn a_dead_leaders_shards_have_different_successors() {
        let placements = initial(6, &servers(0..3));
        assert_eq!(placements[0][0], placements[3][0]);
        assert_ne!(placements[0][1], placements[3][1]);
    }

    #[test]
    fn adding_or_dropping_a_server_leaves_it_even() {
        for count in 2..10 {
            for shards in 1..30 {
                let before = initial(shards, &servers(0..count));
                for after in [servers(0..count + 1), servers(1..count), servers(1..count + 1)] {
                    let placements = rebalance(&before, &after, 3);
                    assert_even(&placements, &after, 1);
                    assert_eq!(rebalance(&placements, &after, 3), placements);
                }
            }
        }
    }

    #[test]
    fn added_shards_go_to_new_servers_first_and_to_none_that_is_short_of_room() {
        let mut room = BTreeMap::from_iter(servers(0..6).into_iter().map(|server| (server, 1 << 30)));
        let before = initial(4, &servers(0..3));
        let added = place_more(&before, &room, 3, 8);
        assert!(added[..4].iter().flatten().all(|server| server.0 >= 3), "{added:?}");
        assert_even(&[before.clone(), added].concat(), &servers(0..6), 1);
        room.insert(ServerId(5), 1 << 20);
        assert!(!place_more(&before, &room, 3, 8).concat().contains(&ServerId(5)));
    }

    #[test]
    fn only_the_newcomers_share_moves() {
        let before = initial(8, &servers(0..3));
        assert_eq!(moved(&before, &rebalance(&before, &servers(0..4), 3)), 6);
        assert_eq!(moved(&before, &rebalance(&before, &servers(1..4), 3)), 8);
    }
}
