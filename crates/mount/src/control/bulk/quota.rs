//! `deputy quota`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use rustix::fs::OFlags;
use tabwriter::TabWriter;

use super::conversation::{Conversation, open};
use super::paths::{any_mount, either_form};
use super::{News, Order, QuotaReport};
use crate::kernel::MountEntry;
use crate::limits::LimitArgs;

#[derive(clap::Args)]
#[command(mut_group("LimitArgs", |group| group.requires("dir")))]
pub struct Args {
    /// A directory on a mount. Without it, all quotas are listed
    #[arg(value_parser = either_form::<PathBuf>())]
    dir: Option<PathBuf>,
    #[command(flatten)]
    limits: LimitArgs,
    // Gains output for scripts; nothing to measure. Off since people read the default. Turn it on in a script. No
    // journal entry.
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(Args { dir, limits, json }: Args) -> Result<()> {
    let order = Order::Quota { limits, lists_all: dir.is_none() };
    let dir = dir.map_or_else(own_or_any_mount, Ok)?;
    let descriptor = open(&dir, OFlags::DIRECTORY)?;
    let mut conversation = Conversation::begin(&dir, order, &[descriptor])?;
    let mut quotas = loop {
        if let News::Quotas(quotas) = conversation.next().with_context(|| dir.display().to_string())? {
            break quotas;
        }
    };
    quotas.sort_by(|one, other| Path::new(&one.path).cmp(other.path.as_ref()));
    let mut out = io::stdout().lock();
    match json {
        true => Ok(writeln!(out, "{}", serde_json::json!({ "quotas": quotas }))?),
        false => Ok(print(&quotas, out)?),
    }
}

fn own_or_any_mount() -> Result<PathBuf> {
    match MountEntry::of(".".as_ref()) {
        Ok(Some(mount)) if mount.is_deputy => Ok(".".into()),
        _ => any_mount("/".as_ref()).map(|it| it.mountpoint),
    }
}

fn print(quotas: &[QuotaReport], mut out: impl Write) -> io::Result<()> {
    if quotas.is_empty() {
        return writeln!(out, "There is no quota.");
    }
    let mut table = TabWriter::new(out);
    writeln!(table, "FILES\tLIMIT\tBYTES\tLIMIT\tDIRECTORY")?;
    for QuotaReport { path, files, files_limit, bytes, bytes_limit } in quotas {
        let files_limit = files_limit.map_or("none".into(), |it| it.to_string());
        let bytes_limit = bytes_limit.map_or("none".into(), |it| ByteSize(it).to_string());
        let path = path.replace(char::is_control, "?");
        writeln!(table, "{files}\t{files_limit}\t{}\t{bytes_limit}\t{path}", ByteSize(*bytes))?;
    }
    table.flush()
}
