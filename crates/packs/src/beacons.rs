//! Beacons: empty objects beside the marks, whose names say where a server runs.

use bytes::Bytes;
use deputy_proto::{PackId, Seq, ServerId, SessionId};

use crate::backend::{MARKS, pack_name};
use crate::key::{NewKey, nonce};
use crate::marks::NUMBERS;
use crate::{Store, StoreError};

/// Where a server runs, as three hashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Site {
    /// With the listening address.
    pub machine: u16,
    /// With the network namespace.
    pub boot: u16,
    pub disk: u16,
}

/// Its name is that of a remainder, which no mark or ticket has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Beacon(PackId);

impl Beacon {
    pub(crate) fn of(pack: PackId) -> Option<Beacon> {
        (pack == pack.remainder()).then_some(Beacon(pack))
    }

    pub fn site(self) -> Site {
        let PackId { session: SessionId(place), batch, .. } = self.0;
        Site { machine: (place >> 16) as u16, boot: place as u16, disk: (batch.0 >> 32) as u16 }
    }
}

/// All of these block.
impl Store {
    pub fn beacons(&self, server: ServerId) -> Result<Vec<Beacon>, StoreError> {
        let listed = self.runtime().block_on(self.objects.in_time(self.objects.list(MARKS)))??.objects;
        let beacons = listed.into_iter().filter_map(|(key, _)| Beacon::of(key.pack));
        Ok(beacons.filter(|it| it.0.batch.0 as u32 == server.0).collect())
    }

    pub fn add_beacon(&self, server: ServerId, site: Site) -> Result<(), StoreError> {
        let batch = Seq(((nonce() << 16 | u64::from(site.disk)) % NUMBERS) << 32 | u64::from(server.0));
        let session = SessionId(u32::from(site.machine) << 16 | u32::from(site.boot));
        let pack = PackId { shard: MARKS, session, batch }.remainder();
        let put = self.objects.put(NewKey::first(pack), vec![Bytes::new()]);
        self.runtime().block_on(self.objects.in_time(put))?.map(drop)
    }

    pub fn delete_beacons(&self, beacons: &[Beacon]) -> Result<(), StoreError> {
        self.runtime().block_on(self.objects.delete_marks(beacons.iter().map(|it| pack_name(it.0)).collect()))
    }
}
