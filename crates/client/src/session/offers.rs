//! What this client has lately offered to the index. A new leader of that knows none of it, so it is offered again.
//!
//! That goes one offer at a time: every client does it at once, and one thread takes it all in.

use std::collections::VecDeque;

use deputy_proto::{Request, ShardId};

/// Up to 2 GB of contents, which is more than a large source tree.
const MAX_OFFERS: usize = 256;

/// Oldest first.
#[derive(Default)]
pub(super) struct Offers(VecDeque<Offer>);

struct Offer {
    /// The one that passes it on.
    shard: ShardId,
    request: Request,
    may_be_lost: bool,
}

impl Offers {
    pub(super) fn push(&mut self, shard: ShardId, request: Request) {
        if self.0.len() == MAX_OFFERS {
            self.0.pop_front();
        }
        self.0.push_back(Offer { shard, request, may_be_lost: false });
    }

    /// The index may not know those that went to `shard`. Returns whether there is any to repeat.
    pub(super) fn doubt(&mut self, shard: ShardId) -> bool {
        self.0.iter_mut().filter(|it| it.shard == shard).for_each(|it| it.may_be_lost = true);
        self.0.iter().any(|it| it.may_be_lost)
    }

    /// The newest first, since its pack is the likeliest to be there still.
    pub(super) fn next_to_repeat(&mut self) -> Option<(ShardId, Request)> {
        let offer = self.0.iter_mut().rfind(|it| it.may_be_lost)?;
        offer.may_be_lost = false;
        Some((offer.shard, offer.request.clone()))
    }
}
