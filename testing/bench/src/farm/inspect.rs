//! Other sessions read samples of the jobs' trees back, finding them by path as a person would.

use async_channel::{Receiver, Sender};
use deputy_proto::{Ino, Name};

use crate::contents::Contents;
use crate::executor::Session;
use crate::fault::{Fault, require};
use crate::source::SOURCE_MTIME;

/// One directory, which its owner leaves alone until it has the finding.
pub(super) struct Sample {
    /// From the jobs' parent down.
    pub(super) path: Vec<(Name, Ino)>,
    pub(super) entries: Vec<(Name, Ino)>,
    pub(super) file: Option<(Name, Ino, Contents)>,
    pub(super) object: Option<(Ino, Contents)>,
    pub(super) finding: Sender<Result<(), Fault>>,
}

pub(super) async fn serve(session: Session, jobs: Ino, samples: Receiver<Sample>) {
    while let Ok(sample) = samples.recv().await {
        sample.finding.send(check(&session, jobs, &sample).await).await.ok();
    }
}

async fn check(session: &Session, jobs: Ino, sample: &Sample) -> Result<(), Fault> {
    let mut dir = jobs;
    for (name, ino) in &sample.path {
        dir = session.expect_entry(dir, name, *ino).await?.ino;
    }
    session.expect_listing(dir, &sample.entries).await?;
    if let Some((name, ino, contents)) = &sample.file {
        let attr = session.expect_entry(dir, name, *ino).await?.attr;
        let is_right = attr.size == contents.len() as u64 && attr.mtime == SOURCE_MTIME;
        require!(is_right, "{dir}/{name} of {} bytes has the attributes {attr:?}", contents.len());
        session.expect_contents(*ino, *contents).await?;
    }
    if let Some((ino, contents)) = sample.object {
        session.expect_contents(ino, contents).await?;
    }
    Ok(())
}
