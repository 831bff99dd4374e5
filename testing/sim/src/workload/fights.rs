//! Workloads that fight over names.

use deputy_client::{Call, NewInode, Victim};

use super::Worker;
use crate::process::{FsResult, place};

impl Worker {
    pub(super) async fn claim(&mut self) -> FsResult<()> {
        let dir = self.top("scratch").await?;
        // Whoever is behind catches up at no cost to its budget.
        for number in 0..u8::MAX {
            let name = format!("{:02x}", number.wrapping_mul(167));
            let (claim, longer) = (place(dir, &name), place(dir, format!("{name}.{}", self.rng.u8(..2))));
            if self.fs.lookup(claim.clone()).await.is_ok() {
                continue;
            }
            let _ = match self.rng.u8(..4) {
                0 => {
                    let _ = self.write_file(longer.clone()).await;
                    self.fs
                        .call(Call::Rename { from: longer, to: claim, victim: Victim::None })
                        .await
                        .map(drop)
                }
                _ => self.fs.make(claim, NewInode::File).await.map(drop),
            };
            if !self.goes_on().await {
                break;
            }
            self.maybe_sync(dir).await?;
        }
        Ok(())
    }

    pub(super) async fn vie(&mut self) -> FsResult<()> {
        let (dir, role) = (self.top("status").await?, self.rng.u8(..3));
        let (state, lock) = (place(dir, "state"), place(dir, "lock"));
        while self.goes_on().await && !self.one_in(20) {
            self.fs.call(Call::GetAttr { ino: dir }).await?;
            match role {
                0 => {
                    let new = place(dir, format!("new{}", self.client));
                    self.write_file(new.clone()).await?;
                    self.fs.call(Call::Rename { from: new, to: state.clone(), victim: Victim::Any }).await?;
                }
                1 => {
                    let Ok(found) = self.fs.lookup(state.clone()).await else { continue };
                    let handle = self.fs.open(found.ino).await?;
                    self.fs.read(handle).await.and(self.fs.close(handle).await)?;
                }
                _ if self.fs.lookup(lock.clone()).await.is_ok() && !self.one_in(8) => {}
                _ => {
                    let _ = self.write_file(lock.clone()).await;
                    self.goes_on().await;
                    let _ = self.fs.call(Call::Unlink { place: lock.clone() }).await;
                }
            }
        }
        Ok(())
    }
}
