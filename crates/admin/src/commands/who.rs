//! `deputy who`: the job that has claimed a path, and the sessions that hold rights on it.

use std::io::{self, Write};
use std::path::PathBuf;

use deputy_cluster::ClusterOption;
use deputy_proto::{Mode, Span};

use crate::{Admin, Holder};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub cluster: ClusterOption,
    /// On a mount, or from the root of the file system
    pub path: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut admin = Admin::new(&args.cluster.load()?)?;
    let ino = admin.resolve(&args.path)?;
    let (shard, holders) = admin.holders(ino)?;
    let mut out = io::stdout().lock();
    for dir in args.path.ancestors() {
        let ino = admin.resolve(dir)?;
        if let Some(job) = admin.job_at(ino)? {
            writeln!(
                out,
                "The job {} has claimed {}, and only it can change that.",
                job.label.escape_debug(),
                dir.display()
            )?;
        }
    }
    let verdict = if holders.is_empty() { "Nobody holds it." } else { "It is held by:" };
    writeln!(out, "{} is inode {ino} on shard {shard}. {verdict}", args.path.display())?;
    for Holder { session, label, certificate, mode, span } in holders {
        let mode = match mode {
            Mode::Read => "reading",
            Mode::Write => "writing",
        };
        let part = match span {
            Span::Whole => "all of it".to_owned(),
            Span::Names(range) if range.is_single() => format!("the name {}", range.start),
            Span::Names(range) => format!("names from {} up to {}", range.start, range.end),
        };
        writeln!(
            out,
            "  session {shard}:{session} ({}), for {mode} {part}; certificate {certificate}",
            label.escape_debug()
        )?;
    }
    Ok(())
}
