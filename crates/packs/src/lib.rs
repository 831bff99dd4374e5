//! File contents as a client sees them: [`Packs`] uploads, fetches and caches packs, and waits for a store that is away.

mod assembly;
mod cache;
mod disk_cache;
mod hedge;
mod packs;
mod places;
mod relay;
mod retry;
mod upload;

pub use deputy_store::segments::ReadError;
pub use disk_cache::DiskCacheSettings;
pub use packs::{Counters, DEFAULT_CACHE_BYTES, Packs};
