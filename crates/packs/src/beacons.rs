//! Beacons: empty objects beside the marks, whose names say where a server runs.

use bytes::Bytes;
use deputy_proto::{PackId, Seq, ServerId, SessionId};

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

    pub fn site(self) -> u32 {
        self.0.session.0
    }
}

/// All of these block.
impl Store {
    pub fn beacons(&self, server: ServerId) -> Result<Vec<Beacon>, StoreError> {
        let listed = self.runtime().block_on(self.objects.in_time(self.objects.list(MARKS)))??.objects;
        let beacons = listed.into_iter().filter_map(|(key, _)| Beacon::of(key.pack));
        Ok(beacons.filter(|it| it.0.batch.0 as u32 == server.0).collect())
    }

    pub fn add_beacon(&self, server: ServerId, site: u32) -> Result<(), StoreError> {
        let batch = Seq((nonce() % NUMBERS) << 32 | u64::from(server.0));
        let pack = PackId { shard: MARKS, session: SessionId(site), batch }.remainder();
        let put = self.objects.put(NewKey::first(pack), vec![Bytes::new()]);
        self.runtime().block_on(self.objects.in_time(put))?.map(drop)
    }

    pub fn delete_beacons(&self, beacons: &[Beacon]) -> Result<(), StoreError> {
        self.runtime().block_on(self.objects.delete_marks(beacons.iter().map(|it| pack_name(it.0)).collect()))
    }
}
