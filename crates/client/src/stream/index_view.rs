//! What this client knows of the index: whether it answers, and how much haste the client can afford.

use std::time::Duration;

use deputy_proto::Instant;

use crate::api::Config;

/// An index that has not been asked for this long is no longer known to be silent.
const SILENCE_REMEMBERED: Duration = Duration::from_secs(30);
/// A crowd's answers take up to this long. After that, the bytes in question may well have to be uploaded.
const USUAL_SILENCE: Duration = Duration::from_secs(1);
/// For so many new bytes, a client may upload one that others are uploading too.
const NEW_BYTES_PER_DUPLICATE: i64 = 16;
/// Neither savings nor debts grow beyond this.
const MAX_BUDGET_BYTES: i64 = 16 << 20;

pub(crate) struct IndexView {
    max_resident_bytes: u32,
    budget_bytes: i64,
    /// Since when it has given no answer that was of use.
    silent_since: Option<Instant>,
    asked_at: Instant,
    /// How long this client's latest upload took.
    upload_time: Option<Duration>,
    /// The last large batch had to upload less than half of its bytes.
    finds_most: bool,
}

impl IndexView {
    pub(crate) fn new(config: &Config) -> IndexView {
        let (budget_bytes, silent_since, asked_at, upload_time) = Default::default();
        IndexView {
            max_resident_bytes: config.max_resident_bytes,
            budget_bytes,
            silent_since,
            asked_at,
            upload_time,
            finds_most: false,
        }
    }

    pub(super) fn silent_since(&self) -> Option<Instant> {
        self.silent_since
    }

    pub(super) fn on_asking(&mut self, now: Instant) {
        self.silent_since.take_if(|_| now.since(self.asked_at) >= SILENCE_REMEMBERED);
        self.silent_since.get_or_insert(now);
        self.asked_at = now;
    }

    pub(crate) fn on_useful_answer(&mut self) {
        self.silent_since = None;
    }

    pub(crate) fn on_uploaded(&mut self, took: Duration) {
        self.upload_time = Some(took);
    }

    pub(super) fn upload_time(&self) -> Option<Duration> {
        self.upload_time
    }

    pub(super) fn set_finds_most(&mut self, finds_most: bool) {
        self.finds_most = finds_most;
    }

    /// Whether most of the bytes that it has been asked for will probably need no upload.
    pub(crate) fn expects_to_find_most(&self, now: Instant) -> bool {
        self.finds_most && self.silent_since.is_none_or(|since| now.since(since) < USUAL_SILENCE)
    }

    /// Whether a batch with so many bytes may be saved without the store.
    pub(super) fn may_be_resident(&self, bytes: u32) -> bool {
        bytes <= self.max_resident_bytes
    }

    /// How many bytes may be uploaded rather than waited for.
    pub(super) fn budget_bytes(&self) -> u32 {
        self.budget_bytes.max(0) as u32
    }

    pub(super) fn on_new_bytes(&mut self, bytes: u32) {
        self.budget_bytes =
            MAX_BUDGET_BYTES.min(self.budget_bytes + i64::from(bytes) / NEW_BYTES_PER_DUPLICATE);
    }

    pub(super) fn on_hasty_bytes(&mut self, bytes: u32) {
        self.budget_bytes = (self.budget_bytes - i64::from(bytes)).max(-MAX_BUDGET_BYTES);
    }
}
