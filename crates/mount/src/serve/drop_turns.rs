//! Bounds the threads that one user's mapped files can take.
//!
//! To drop a page with a store in it, a thread waits for its write-back, and so for as long as the servers are away. One
//! program can have any number of such files. Only that user's further ones wait for a turn.

use std::collections::VecDeque;
use std::sync::Arc;

use deputy_kernel_cache::NodeId;
use futures_channel::oneshot;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

const MAX_FOR_USER: usize = 512;

#[derive(Clone, Default)]
pub(super) struct DropTurns(Arc<Mutex<FxHashMap<u32, User>>>);

/// Only while it has a turn.
#[derive(Default)]
struct User {
    turns: Vec<NodeId>,
    waiting: VecDeque<(NodeId, oneshot::Sender<Turn>)>,
}

/// Keep it until the kernel has returned.
pub(super) struct Turn {
    all: DropTurns,
    user: u32,
    node: NodeId,
}

impl DropTurns {
    /// A file that has a turn needs no other, since its first drop may be waiting for the second.
    pub(super) async fn take(&self, user: u32, node: NodeId) -> Option<Turn> {
        let (sender, turn) = oneshot::channel();
        match self.0.lock().entry(user).or_default() {
            own if own.turns.contains(&node) => return None,
            own if own.turns.len() < MAX_FOR_USER => {
                own.turns.push(node);
                return Some(Turn { all: self.clone(), user, node });
            }
            own => own.waiting.push_back((node, sender)),
        }
        turn.await.ok()
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut users = self.all.0.lock();
        let own = users.get_mut(&self.user).expect("it has this turn");
        let place = own.turns.iter().position(|&node| node == self.node);
        own.turns.swap_remove(place.expect("it has this turn"));
        let next = std::iter::from_fn(|| own.waiting.pop_front()).find(|(_, sender)| !sender.is_canceled());
        if let Some((node, sender)) = next {
            own.turns.push(node);
            drop(users);
            let _ = sender.send(Turn { all: self.all.clone(), user: self.user, node });
        } else if own.turns.is_empty() {
            users.remove(&self.user);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn only_a_users_further_files_wait_and_a_turn_passes_over_those_that_have_given_up() {
        let all = DropTurns::default();
        let take = |user, node| Box::pin(all.take(user, NodeId(node)));
        let mut turns =
            Vec::from_iter((0..MAX_FOR_USER as u64).map(|it| take(1, it).now_or_never().unwrap()));
        assert!(take(1, 0).now_or_never().is_some() && take(2, 1000).now_or_never().is_some());
        let mut patient = take(1, 1001);
        assert!(take(1, 1000).now_or_never().is_none() && patient.as_mut().now_or_never().is_none());
        turns.pop();
        assert!(patient.now_or_never().flatten().is_some());
        drop(turns);
        assert!(all.0.lock().is_empty());
    }
}
