//! Beacons: empty objects beside the marks, whose names say where a server runs.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use deputy_proto::{PackId, Seq, ServerId, SessionId, Site};

use crate::backend::{MARKS, pack_name};
use crate::key::{NewKey, nonce};
use crate::marks::NUMBERS;
use crate::{Store, StoreError};

/// Its name is that of a remainder, which no mark or ticket has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Beacon(PackId);

impl Beacon {
    pub(crate) fn of(pack: PackId) -> Option<Beacon> {
        (pack == pack.remainder()).then_some(Beacon(pack))
    }

    pub fn site(self) -> Site {
        let PackId { session: SessionId(place), batch, .. } = self.0;
        Site { machine: (place >> 16) as u16, boot: place as u16, lease_seconds: (batch.0 >> 32) as u16 }
    }

    pub fn server(self) -> ServerId {
        ServerId(self.0.batch.0 as u32)
    }
}

/// All of these block.
impl Store {
    /// Those of these `servers`.
    pub fn beacons(&self, servers: &[ServerId]) -> Result<Vec<Beacon>, StoreError> {
        let listed =
            self.runtime().block_on(self.objects.in_time(self.objects.list_lasting_marks()))??.objects;
        let beacons = listed.into_iter().filter_map(|(key, _)| Beacon::of(key.pack));
        Ok(beacons.filter(|it| servers.contains(&it.server())).collect())
    }

    pub fn add_beacon(&self, server: ServerId, site: Site) -> Result<(), StoreError> {
        // A name has only 14 bits for this, so two that were drawn at random would be the same too often.
        static NEXT: LazyLock<AtomicU64> = LazyLock::new(|| nonce().into());
        let batch = Seq(((NEXT.fetch_add(1, Relaxed) << 16 | u64::from(site.lease_seconds)) % NUMBERS) << 32
            | u64::from(server.0));
        let session = SessionId(u32::from(site.machine) << 16 | u32::from(site.boot));
        let pack = PackId { shard: MARKS, session, batch }.remainder();
        let put = self.objects.put(NewKey::first(pack), vec![Bytes::new()]);
        self.runtime().block_on(self.objects.in_time(put))?.map(drop)
    }

    pub fn delete_beacons(&self, beacons: &[Beacon]) -> Result<(), StoreError> {
        self.runtime().block_on(self.objects.delete_marks(beacons.iter().map(|it| pack_name(it.0)).collect()))
    }
}
