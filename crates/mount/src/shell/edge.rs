//! Moves across the edge of a job's claim.
//!
//! `mv` copies there, and then removes. The two sides have a client core each, so the removal could be saved alone, and a loss
//! would take the only copy. So **nobody discards something precious on one side until their earlier work on the others is saved.**
//! The client core says which calls do. In a job's mount namespace the other side is in the same process. Through a public mount it
//! is not, and [`Writers`] finds it.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use deputy_client::{CallId, OtherSides, SaveSides, WriterId};
use deputy_filesystem::{Crossing, Errno, Origin, Result, Runtime, Sides};
use deputy_kernel_cache::{Dentry, Tid};
use deputy_proto::Ino;
use futures_executor::block_on;
use futures_util::future::{Either, select};
use tracing::warn;

use super::edge_state::Outcome;
use super::host::{Linux, Mount, this_thread};
use super::tasks::run;
use crate::visits::links::Link;
use crate::visits::writers::{Side, Writers};

/// How soon the links of saved changes go, on a mount that is idle.
const SETTLING_INTERVAL: Duration = Duration::from_millis(250);
/// On a busy one they go after twice this time at most. So do the lost links of writers that have ended.
const SWEEPING_INTERVAL: Duration = Duration::from_secs(4);

/// For a look that has failed, as for lack of descriptors.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PATIENCE_WITH_SILENCE: Duration = Duration::from_secs(3);

/// What a request is called in the other connection's client core.
pub(super) fn sibling_call(id: CallId) -> CallId {
    CallId(id.0 | 1 << 61)
}

/// For a request that may discard something.
pub(super) fn before_discard(mount: &Mount, origin: Origin) -> Origin {
    origin.beside(other_sides(mount, &mount.host().edge.links(origin.writer())))
}

/// The same for one by `thread` that removes a name.
pub(super) fn before_removal(mount: &Mount, origin: Origin, thread: Tid) -> Origin {
    origin.beside(other_sides(mount, &mount.host().edge.links_with(origin.writer(), Some(thread))))
}

/// The same for a rename of whatever has the `moved` names. That of a directory is never saved without its caller's work in a job below.
pub(super) async fn before_rename(
    mount: &Mount,
    origin: Origin,
    thread: Tid,
    moved: &[&Dentry],
) -> Result<Origin> {
    let links = mount.host().edge.links(origin.writer());
    let origin = origin.beside(other_sides(mount, &links));
    for link in links?.into_iter().filter(|_| !mount.is_claimed()) {
        if Box::pin(is_below(mount, origin, &link, moved)).await? {
            Box::pin(save_at(mount, link, thread)).await?;
        }
    }
    Ok(origin)
}

fn other_sides(mount: &Mount, links: &Result<Vec<Link>>) -> OtherSides {
    let are_idle = links.as_ref().is_ok_and(Vec::is_empty) && busy_sibling(mount).is_none();
    if are_idle { OtherSides::Idle } else { OtherSides::Unsaved }
}

fn busy_sibling(mount: &Mount) -> Option<&'static Mount> {
    mount.host().sibling.get().copied().filter(|it| has_unsaved_work(it))
}

/// Whether the side of `link` is a job whose directory has one of the `names`, or is below that.
async fn is_below(mount: &Mount, origin: Origin, link: &Link, names: &[&Dentry]) -> Result<bool> {
    for name in names.iter().filter(|_| link.dir != Side::MACHINE && !link.is_foreign) {
        if mount.leads_to(origin, name, Ino(link.dir)).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Sides for Linux {
    async fn save_other_sides(&self, crossing: Crossing) -> Result<()> {
        let Crossing { id, thread, writer, is_unsaved, has_stores, locked, is_truncation } = crossing;
        let (mount, edge) = (self.mount.wait(), &self.edge);
        let _locks = edge.note_locks(id, locked, is_truncation);
        if has_stores {
            write_own_stores_back(mount, sibling_call(id), thread, writer).await?;
        }
        if is_unsaved {
            save_beyond(mount, sibling_call(id), thread, edge.links_with(writer, Some(thread))?).await?;
        }
        Ok(())
    }
}

/// For a command that removes or replaces things, on a thread of its own. `forced` is a tree that goes though jobs are in it.
pub(crate) async fn before_command(
    mount: &Mount,
    process: Tid,
    writer: Option<WriterId>,
    forced: Option<&Dentry>,
) -> Result<()> {
    let (id, mut links) = (command_call(), Vec::new());
    for link in mount.host().edge.links(writer)? {
        // Such a job may be dead or paused, and its work goes in any case.
        let goes = is_below(mount, mount.origin(id, [0, 0], process), &link, forced.as_slice()).await?;
        if goes {
            // Nothing could report its loss once its directory has gone.
            mount.host().edge.writers.wait().hear_of_loss(Some(link.dir), process.0).or(Err(Errno::IO))?;
        } else {
            links.push(link);
        }
    }
    write_own_stores_back(mount, id, process, writer).await?;
    save_beyond(mount, id, process, links).await
}

/// They may be across a quota's edge, where the client core keeps the order once it has them.
async fn write_own_stores_back(
    mount: &Mount,
    id: CallId,
    thread: Tid,
    writer: Option<WriterId>,
) -> Result<()> {
    let nodes = &mount.host().edge.files_of(writer) & &mount.host().files_with_stores();
    mount.host().write_back_past_locks(nodes, mount.origin(id, [0, 0], thread), thread).await
}

/// Has a job's other connection save, as the call `id`, and then the sides that have the `links`.
async fn save_beyond(mount: &Mount, id: CallId, thread: Tid, links: Vec<Link>) -> Result<()> {
    if let Some(other) = busy_sibling(mount) {
        other.host().save_all_past_locks(other.origin(id, [0, 0], thread), thread).await?;
    }
    for link in links {
        save_at(mount, link, thread).await?;
    }
    Ok(())
}

/// Lets the client core hand a lock over once its holders' work on the other sides is saved. If that is lost, they have failed.
pub(crate) fn before_handover(mount: &'static Mount, SaveSides { number, writers }: SaveSides) {
    // No other call has this bit alone, and no signal ends this one.
    let (id, thread) = (CallId(1 << 59 | number), Tid(std::process::id()));
    run(async move {
        if let Some(other) = busy_sibling(mount) {
            let _ =
                Box::pin(other.host().save_all_past_locks(other.origin(id, [0, 0], thread), thread)).await;
        }
        for writer in writers.map_or(vec![None], |it| it.into_iter().map(Some).collect()) {
            while !Box::pin(has_ended_elsewhere(mount, writer, thread)).await {
                mount.host().sleep(RETRY_INTERVAL).await;
            }
        }
        mount.host().driver.sides_saved(number);
    });
}

/// Whether all of its work on other sides is now known to be saved or lost, or is with a side that has failed.
async fn has_ended_elsewhere(mount: &Mount, writer: Option<WriterId>, thread: Tid) -> bool {
    let Ok(links) = mount.host().edge.links(writer) else { return false };
    for link in links {
        let outcome = pin!(ask_to_save(mount, &link, thread));
        if let Either::Left((Ok(Outcome::Unasked(_)) | Err(_), _)) =
            select(outcome, pin!(until_silent(mount, &link))).await
        {
            return false;
        }
    }
    true
}

/// A side whose process is stopped has failed, as a lock's holder has that is silent for so long.
async fn until_silent(mount: &Mount, link: &Link) {
    let host = mount.host();
    loop {
        host.sleep(PROBE_INTERVAL).await;
        let Ok(peer) = host.edge.peer(link) else { continue };
        if Arc::clone(&peer.probes).ask(&host.pool, move || peer.is_silent(PATIENCE_WITH_SILENCE)).await {
            return;
        }
    }
}

/// Fails if `thread` is being killed.
async fn ask_to_save(mount: &Mount, link: &Link, thread: Tid) -> Result<Outcome> {
    let host = mount.host();
    let ask = host.edge.writers.wait().side().expect("it has found a link").ask_to_save;
    let peer = match host.edge.peer(link) {
        Ok(peer) => peer,
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Outcome::Saved),
        Err(error) => return Ok(Outcome::Unasked(error.to_string())),
    };
    let saves = Arc::clone(&peer.saves);
    let save = move || match peer.connect() {
        Ok(stream) => ask(stream).map_or_else(|it| Outcome::Unsaved(format!("{it:#}")), |()| Outcome::Saved),
        Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
            Outcome::Unsaved("its daemon has ended".into())
        }
        Err(error) => Outcome::Unasked(error.to_string()),
    };
    match select(pin!(saves.ask(&host.pool, save)), pin!(host.until_dying(thread))).await {
        Either::Left((outcome, _)) => Ok(outcome),
        Either::Right(_) => Err(Errno::INTR),
    }
}

async fn save_at(mount: &Mount, link: Link, thread: Tid) -> Result<()> {
    let (Outcome::Unsaved(refusal) | Outcome::Unasked(refusal)) = ask_to_save(mount, &link, thread).await?
    else {
        return Ok(());
    };
    let host = mount.host();
    let dir = link.dir;
    if host.pool.unblock(move || link.is_settled_for(thread.0)).await.is_ok_and(|it| it) {
        return Ok(());
    }
    let cure = match dir {
        Side::MACHINE => "the machine's mount has accepted that",
        _ => "its session or job has ended, or has run `deputy job finish` for that directory",
    };
    warn!(
        dir,
        "a removal is refused, since its caller's work across a job's edge is lost, until {cure}: {refusal}"
    );
    Err(Errno::IO)
}

fn command_call() -> CallId {
    CallId(1 << 60 | u64::from(this_thread().0))
}

/// For any command, on a thread of its own.
pub(crate) async fn save_for_command(mount: &Mount, process: Tid) -> Result<()> {
    mount.host().save_all_past_locks(mount.origin(command_call(), [0, 0], process), process).await
}

/// For a removal on another side, on a thread of its own.
pub(crate) fn save_for_other_side(mount: &Mount) -> Result<()> {
    match has_unsaved_work(mount) {
        true => block_on(save_for_command(mount, this_thread())),
        false => Ok(()),
    }
}

/// Call before the first change.
pub(crate) fn become_side(mount: &'static Mount, writers: &'static Writers, side: Side) -> io::Result<()> {
    writers.become_side(side)?;
    mount.host().edge.writers.get_or_init(|| writers);
    thread::Builder::new().name("writers".into()).spawn(move || tend_links(mount, writers)).map(drop)
}

/// A link that outlasts its writer's unsaved work would have that writer wait for strangers, and share their losses.
fn tend_links(mount: &Mount, writers: &Writers) {
    let (mut swept_at, mut swept) = (Instant::now(), writers.now());
    loop {
        writers.await_any(SWEEPING_INTERVAL);
        thread::sleep(SETTLING_INTERVAL);
        let is_due = swept_at.elapsed() >= SWEEPING_INTERVAL;
        let is_pressed = writers.are_many() || is_due && writers.is_any_idle_since(swept);
        // Stores through mappings keep their writers' links by themselves.
        let _ = writers.settle(|| match has_unsaved_changes(mount) {
            true if is_pressed => block_on(mount.syncfs(mount.origin(command_call(), [0, 0], this_thread()))),
            true => Err(Errno::AGAIN),
            false => Ok(()),
        });
        if is_due {
            writers.sweep().unwrap_or_else(|error| warn!(%error, "cannot look for the links of lost jobs"));
            (swept_at, swept) = (Instant::now(), writers.now());
        }
    }
}

fn has_unsaved_changes(mount: &Mount) -> bool {
    let stakes = mount.host().driver.stakes();
    stakes.has_unsaved_changes || stakes.has_loss
}

fn has_unsaved_work(mount: &Mount) -> bool {
    has_unsaved_changes(mount) || !mount.host().files_with_stores().is_empty()
}
