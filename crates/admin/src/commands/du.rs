//! `deputy du`: what fills a tree. Each shard's leader counts its own part, on a copy, so no client is disturbed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::thread;

use bytesize::ByteSize;
use deputy_cluster::{Cluster, ClusterOption};
use deputy_namespace::PartSizes;
use deputy_proto::{Amount, Ino};
use serde::Serialize;
use tabwriter::TabWriter;

use crate::volumes::by_shard;
use crate::{Admin, AdminError, Declined, LeaderCall};

/// So many fit into one call.
const TOPS_PER_CALL: usize = 32_768;
/// How many shards count at a time. Each takes a core of its server.
const CALLERS: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub cluster: ClusterOption,
    /// On a mount, or from the root of the file system
    pub path: PathBuf,
    /// How many of its entries to list, from the largest
    #[arg(long, value_name = "N", default_value_t = 20)]
    top: usize,
    /// What makes an entry large. Files fill the servers, and bytes the store
    #[arg(long, value_enum, default_value_t = Measure::Bytes)]
    by: Measure,
    // Gains output for scripts; nothing to measure. Off since people read the default. Turn it on in a script. No
    // journal entry.
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Measure {
    Bytes,
    Files,
}

/// `--json` prints these, so the names of the fields are an interface.
#[derive(Serialize)]
struct Report {
    path: String,
    files: u64,
    bytes: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    entries: Option<Vec<Report>>,
}

impl Report {
    fn new(path: &Path, size: Amount) -> Report {
        Report {
            path: path.display().to_string(),
            files: size.files as u64,
            bytes: size.bytes as u64,
            entries: None,
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (cluster, path) = (args.cluster.load()?, Path::new("/").join(&args.path));
    let mut admin = Admin::new(&cluster)?;
    let ino = admin.resolve(&path)?;
    let (trees, is_dir): (Vec<(PathBuf, Ino)>, _) = match admin.list(ino) {
        Err(AdminError::Declined { reason: Declined::NotADirectory(_), .. }) => {
            (vec![(path.clone(), ino)], false)
        }
        entries => {
            (entries?.into_iter().map(|(name, ino)| (path.join(name.to_string()), ino)).collect(), true)
        }
    };
    let sizes = count(&cluster, trees.iter().map(|&(_, ino)| ino))?;
    let mut entries =
        Vec::from_iter(trees.iter().zip(&sizes).map(|((path, _), &size)| Report::new(path, size)));
    entries.sort_by_key(|it| match args.by {
        Measure::Bytes => Reverse((it.bytes, it.files)),
        Measure::Files => Reverse((it.files, it.bytes)),
    });
    entries.truncate(if is_dir { args.top } else { 0 });
    let whole = Report { entries: Some(entries), ..Report::new(&path, sizes.into_iter().sum()) };
    let mut out = io::stdout().lock();
    if args.json {
        return Ok(writeln!(out, "{}", serde_json::to_string(&whole)?)?);
    }
    let mut table = TabWriter::new(out);
    writeln!(table, "FILES\tBYTES\tPATH")?;
    for Report { path, files, bytes, .. } in whole.entries.iter().flatten().chain([&whole]) {
        writeln!(table, "{files}\t{}\t{}", ByteSize(*bytes), path.replace(char::is_control, "?"))?;
    }
    Ok(table.flush()?)
}

/// The size of each tree, with its top. A file with several names counts once.
fn count(cluster: &Cluster, tops: impl ExactSizeIterator<Item = Ino>) -> anyhow::Result<Vec<Amount>> {
    let mut sizes = vec![Amount::NOTHING; tops.len()];
    let mut rest = Vec::from_iter(tops.zip(0..).map(|(ino, tree)| (ino.origin(), tree, ino)));
    let mut admins = (0..CALLERS).map(|_| Admin::new(cluster)).collect::<Result<Vec<_>, _>>()?;
    let (mut asked, mut linked) = (BTreeSet::new(), BTreeMap::new());
    while !rest.is_empty() {
        let new = rest.drain(..).filter(|&(shard, _, ino)| asked.insert((shard, ino)));
        let by_shard = by_shard(new.map(|(shard, tree, ino)| (shard, (tree, ino))));
        let calls =
            by_shard.iter().flat_map(|(&shard, tops)| tops.chunks(TOPS_PER_CALL).map(move |it| (shard, it)));
        let calls = Mutex::new(calls);
        let ask = |admin: &mut Admin| {
            let next = || calls.lock().expect("a panic aborts").next();
            let ask =
                |(shard, tops): (_, &[_])| admin.call_leader(shard, LeaderCall::SizesBelow(tops.to_vec()));
            std::iter::from_fn(next).map(ask).collect::<Result<Vec<PartSizes>, _>>()
        };
        let parts = thread::scope(|scope| {
            let callers = Vec::from_iter(admins.iter_mut().map(|admin| scope.spawn(|| ask(admin))));
            callers.into_iter().map(|it| it.join().expect("a panic aborts")).collect::<Result<Vec<_>, _>>()
        })?;
        for part in parts.into_iter().flatten() {
            part.sizes
                .into_iter()
                .for_each(|(tree, size)| sizes[tree as usize] = sizes[tree as usize] + size);
            linked.extend(part.linked);
            rest.extend(part.rest);
        }
    }
    linked.into_values().for_each(|(tree, size)| sizes[tree as usize] = sizes[tree as usize] + size);
    Ok(sizes)
}
