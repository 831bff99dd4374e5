//! `deputy seal`, and the first step of a sealed tree's removal.

use deputy_client::{Capability, Hindrance, op};
use deputy_proto::{Ino, Place};

use super::Bulk;
use crate::errno::Result;
use crate::host::Host;

impl<H: Host> Bulk<'_, H> {
    /// `token` must be random.
    pub async fn seal(&self, dir: Ino, token: u64) -> Result<Option<Hindrance>> {
        self.call(op::Seal { dir, token, is_root: self.is_root() }).await
    }

    fn is_root(&self) -> bool {
        self.has_on_machine(Capability::Fowner)
    }

    /// If `dir` is the top of a sealed tree, moves that aside for removal, and returns where to.
    pub(super) async fn doom(&self, place: &Place, dir: Ino) -> Result<Option<Place>> {
        let call = op::Doom { place: place.clone(), dir, is_root: self.is_root() };
        self.fs.without_keeping(dir, self.change(Some(place), Some(dir), call)).await
    }
}
