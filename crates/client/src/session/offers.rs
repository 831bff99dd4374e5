//! What this client has lately offered to one partition of the index. A new leader knows none of it, so it is offered again.
//!
//! That goes one offer at a time: every client does it at once, and one thread takes it all in.

use std::collections::VecDeque;

use deputy_proto::Request;

/// Up to 2 GB of contents, which is more than a large source tree.
const MAX_OFFERS: usize = 256;

#[derive(Default)]
pub(super) struct Offers {
    /// Oldest first.
    made: VecDeque<Request>,
    /// So many of the oldest have yet to be made to the present leader.
    unheard: usize,
}

impl Offers {
    pub(super) fn push(&mut self, offer: Request) {
        if self.made.len() == MAX_OFFERS {
            self.made.pop_front();
            self.unheard = self.unheard.saturating_sub(1);
        }
        self.made.push_back(offer);
    }

    /// Returns whether there is any to repeat.
    pub(super) fn on_new_leader(&mut self) -> bool {
        self.unheard = self.made.len();
        self.unheard > 0
    }

    /// The newest first, since its pack is the likeliest to be there still.
    pub(super) fn next_to_repeat(&mut self) -> Option<Request> {
        self.unheard = self.unheard.checked_sub(1)?;
        Some(self.made[self.unheard].clone())
    }
}
