//! One core's uploads that are under way, and whether a sync waits for them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use deputy_client::CallId;
use deputy_packs::{UploadNews, Uploader, Voucher};
use deputy_proto::{Instant, PackId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::mailbox::{Address, Stored};

/// More than can be under way at once. Older ones have been given up.
const MAX_VOUCHERS: usize = 128;

pub(crate) struct Uploads {
    /// News of one that was cancelled may still come, after the same pack has been handed over again.
    numbers: FxHashMap<PackId, u64>,
    last_number: u64,
    syncs: FxHashSet<CallId>,
    /// Every change of this core is a sync.
    is_synchronous: bool,
    is_syncing: Arc<AtomicBool>,
    /// Each with when a server was asked, oldest first.
    vouchers: VecDeque<(Instant, Voucher)>,
}

impl Uploads {
    pub(crate) fn new(is_synchronous: bool) -> Uploads {
        let (numbers, last_number, syncs, vouchers) = Default::default();
        Uploads {
            numbers,
            last_number,
            syncs,
            vouchers,
            is_synchronous,
            is_syncing: Arc::new(is_synchronous.into()),
        }
    }

    pub(crate) fn begin(&mut self, pack: PackId, address: Address) -> impl Uploader + use<> {
        self.last_number += 1;
        self.numbers.insert(pack, self.last_number);
        Upload { pack, number: self.last_number, address, is_syncing: self.is_syncing.clone() }
    }

    pub(crate) fn is_current(&self, pack: PackId, number: u64) -> bool {
        self.numbers.get(&pack) == Some(&number)
    }

    pub(crate) fn end(&mut self, pack: PackId) {
        self.numbers.remove(&pack);
    }

    fn is_syncing(&self) -> bool {
        self.is_synchronous || !self.syncs.is_empty()
    }

    pub(crate) fn on_sync_waiting(&mut self, id: CallId) {
        self.syncs.insert(id);
        self.is_syncing.store(true, SeqCst);
        self.vouchers.clear();
    }

    /// Returns whether to ask a server. A sync waits for no turn there.
    pub(crate) fn on_written(&mut self, now: Instant, voucher: Voucher) -> bool {
        if self.is_syncing() {
            return false;
        }
        if self.vouchers.len() == MAX_VOUCHERS {
            self.vouchers.pop_front();
        }
        self.vouchers.push_back((now, voucher));
        true
    }

    pub(crate) fn on_store_seen(&mut self, at: Instant) {
        while let Some((_, voucher)) = self.vouchers.pop_front_if(|(asked_at, _)| *asked_at <= at) {
            voucher.confirm();
        }
    }

    pub(crate) fn on_call_ended(&mut self, id: CallId) {
        if self.syncs.remove(&id) {
            self.is_syncing.store(self.is_syncing(), SeqCst);
        }
    }
}

struct Upload {
    pack: PackId,
    number: u64,
    address: Address,
    is_syncing: Arc<AtomicBool>,
}

impl Uploader for Upload {
    fn tell(&self, news: UploadNews) {
        self.address.post(Stored::Upload { pack: self.pack, number: self.number, news });
    }

    fn vouch(&self, voucher: Voucher) {
        if !self.is_syncing.load(SeqCst) {
            self.address.post(Stored::Written(voucher));
        }
    }
}
