//! Sends a job's figures to the machine's mount, whose `/metrics` adds them to its own. That never holds the job up for long.

use std::io::Read;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use deputy_packs::Packs;
use parking_lot::Mutex;

use crate::control::{self, Request};
use crate::kernel::DeviceNumber;
use crate::link;
use crate::metrics::{Figures, Jobs};
use crate::service::Service;
use crate::shell::Mount;

const INTERVAL: Duration = Duration::from_secs(1);
/// For the machine's mount to count the last ones, so that they show when the job has ended.
const PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Reporter {
    /// Until the last have been sent.
    link: Mutex<Option<UnixStream>>,
    mounts: [&'static Mount; 2],
    packs: Packs,
    inner_jobs: &'static Jobs,
}

impl Reporter {
    /// `device` is that of the machine's mount.
    pub(super) fn start(device: DeviceNumber, shared: &Service, claimed: &Service) -> Result<Arc<Reporter>> {
        let link = control::open_link(device, &Request::CountJob)?;
        link.set_read_timeout(Some(control::PATIENCE))?;
        link::receive_with::<()>(&link)?;
        link.set_read_timeout(Some(PATIENCE))?;
        link.set_write_timeout(Some(PATIENCE))?;
        let (mounts, packs) = ([shared.mount, claimed.mount], shared.packs.clone());
        let reporter =
            Arc::new(Reporter { link: Mutex::new(Some(link)), mounts, packs, inner_jobs: shared.jobs });
        let its_own = Arc::clone(&reporter);
        let report = move || {
            while its_own.send(None).is_some() {
                thread::sleep(INTERVAL);
            }
        };
        thread::Builder::new().name("figures".into()).spawn(report)?;
        Ok(reporter)
    }

    pub(super) fn conclude(&self, is_saved: bool) {
        self.send(Some(is_saved));
    }

    fn send(&self, is_saved: Option<bool>) -> Option<()> {
        let mut slot = self.link.lock();
        let mut link = slot.take()?;
        let mut figures = self.inner_jobs.sum();
        figures.add(&Figures::of(self.mounts[0], Some(&self.packs)));
        figures.add(&Figures::of(self.mounts[1], None));
        link::send_with(&link, &(figures.into_jobs(is_saved == Some(false)), is_saved.is_some()), &[])
            .ok()?;
        match is_saved {
            None => *slot = Some(link),
            Some(_) => _ = link.shutdown(Shutdown::Write).and_then(|()| link.read(&mut [0])),
        }
        Some(())
    }
}
