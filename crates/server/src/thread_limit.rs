//! Other servers and operators are few, so each of their connections gets a thread. This bounds those threads.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::{io, thread};

use deputy_net::Role;
use deputy_proto::Refusal;

/// Of operators in all, and of each server. A server needs two, and leaves dead ones for a few seconds.
const MAX_PER_ROLE: usize = 64;

#[derive(Clone, Default)]
pub(crate) struct ThreadLimit(Arc<Mutex<HashMap<Role, usize>>>);

impl ThreadLimit {
    pub(crate) fn acquire(&self, role: Role) -> Result<ThreadPermit, Refusal> {
        let mut counts = self.0.lock().unwrap();
        let count = counts.entry(role).or_default();
        if *count == MAX_PER_ROLE {
            return Err(Refusal::Limit(format!("{role} has {count} connections to this server already")));
        }
        *count += 1;
        Ok(ThreadPermit { thread_limit: self.clone(), role })
    }

    pub(crate) fn has_any(&self, role: Role) -> bool {
        self.0.lock().unwrap().get(&role).is_some_and(|&count| count > 0)
    }
}

/// Counts as one connection until it is dropped.
pub(crate) struct ThreadPermit {
    thread_limit: ThreadLimit,
    role: Role,
}

impl ThreadPermit {
    pub(crate) fn spawn(
        self,
        name: String,
        serve: impl FnOnce(ThreadPermit) + Send + 'static,
    ) -> io::Result<()> {
        thread::Builder::new().name(name).spawn(move || serve(self)).map(drop)
    }
}

impl Drop for ThreadPermit {
    fn drop(&mut self) {
        self.thread_limit.0.lock().unwrap().entry(self.role).and_modify(|count| *count -= 1);
    }
}
