//! Answering an operator's connection. A shard's thread only hands over what is cheap to copy; searching,
//! encoding and sending happen here.

use std::collections::HashMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use deputy_admin::{Call, Declined, Holder, LeaderCall, MAX_CALL_BYTES};
use deputy_fsck::volumes::{self, Part};
use deputy_namespace::{Dir, InodeRef, Namespace};
use deputy_net::{BlockingLink, Credentials, Link, LinkError, Roster};
use deputy_proto::{Ino, Name, ServerId, ShardId};
use deputy_replica::{PlaceError, Replica, Role};
use deputy_shard::{Repair, Shard};
use deputy_store::StoreTester;
use futures_executor::block_on;
use serde::Serialize;
use tracing::{debug, info, warn};

use crate::shared::Shared;
use crate::{audit, jobs, status, vouching};

const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(500);
const VOUCHING_TIME: Duration = Duration::from_secs(5);
/// Less than an operator's command waits for an answer.
const ARRIVAL_TIME: Duration = Duration::from_secs(1);
/// What a busy mount puts in one.
const PACK_BYTES: u32 = 8 << 20;

pub(crate) fn serve(shared: &Shared, link: Link) {
    let mut operator = Operator { shared, link: BlockingLink::new(link) };
    while !shared.is_stopping() {
        let outcome = operator.link.try_receive(MAX_CALL_BYTES);
        match outcome.and_then(|call| call.map_or(Ok(()), |call| operator.on_call(call))) {
            Ok(()) => {}
            Err(LinkError::Refused(refusal)) => {
                shared.counters.refused(None, &refusal);
                // The connection ends whether or not this arrives.
                return drop(operator.answer::<()>(Err(Declined::Failed(refusal.to_string()))));
            }
            Err(reason) => return debug!(%reason, "an operator's connection has ended"),
        }
    }
}

struct Operator<'a> {
    shared: &'a Shared,
    link: BlockingLink,
}

impl Operator<'_> {
    fn on_call(&mut self, call: Call) -> Result<(), LinkError> {
        match call {
            Call::Status => self.answer(Ok(status::gather(self.shared))),
            Call::Adopt(roster) => self.answer(self.adopt(roster)),
            Call::RecordOverride { shard, known, kept } => {
                let shared = self.shared;
                let failed =
                    |error| Declined::Failed(format!("an override must be recorded in the store: {error}"));
                let record = || match shared.shard(shard) {
                    Some(_) => block_on(shared.marks.record_override(shard, known, kept)).map_err(failed),
                    None => Err(Declined::NoSuchShard(shard)),
                };
                let outcome = self.while_alive(record)?;
                self.answer(outcome)
            }
            Call::AcceptStore { needs_vouching: true } if !self.is_disk_ours()? => {
                let why = "the other servers do not know its disk's history. Keep that one, and give it an empty disk";
                self.answer::<()>(Err(Declined::Failed(why.to_owned())))
            }
            Call::AcceptStore { .. } => {
                let marks = &self.shared.marks;
                vouching::forget_unproven_eras(self.shared);
                self.while_alive(|| block_on(marks.accept_store()))?;
                self.answer(Ok(()))
            }
            Call::Override(shard, order) => {
                warn!(shard = shard.0, ?order, "an operator overrides this replica");
                self.answer(self.shared.on_replica(shard, move |replica| replica.obey(order)))
            }
            Call::MakeEmptyCopy(shard, placement) => {
                warn!(shard = shard.0, "an operator gives a shard that has no copy an empty one");
                self.answer(self.shared.on_replica(shard, |replica| replica.make_empty_copy(placement)))
            }
            Call::Leader(shard, request) => self.on_leader_call(shard, request),
            Call::TestStore(timeout) => {
                let (done, result) = mpsc::channel();
                let tester = StoreTester::new(self.shared.store.clone(), ShardId(0), self.shared.id);
                tester.test(PACK_BYTES, move |has_passed| _ = done.send(has_passed));
                let has_passed = self.while_alive(move || result.recv_timeout(timeout) == Ok(true))?;
                self.answer(Ok(has_passed))
            }
            Call::Versions => self.answer(Ok(self.shared.formats.versions())),
            Call::RequireFormat(number) => {
                let formats = &self.shared.formats;
                let outcome = self.while_alive(|| formats.require(number))?;
                self.answer(outcome)
            }
            Call::ActsAs(who) => {
                let own =
                    Credentials::load(&self.shared.client_credentials, self.shared.credentials.cluster());
                self.answer(Ok(own.is_ok_and(|own| own.principal() == who)))
            }
            Call::Scrub { packs, reads_contents } => {
                let shared = self.shared;
                let doubtful = self.while_alive(|| audit::doubtful_packs(shared, &packs, reads_contents))?;
                self.answer(doubtful)
            }
            Call::RecordRevocations(more) => {
                let store = &self.shared.store;
                let recorded = self.while_alive(|| deputy_collector::record_revocations(store, more))?;
                self.answer(recorded.map_err(|error| Declined::Failed(error.to_string())))
            }
            Call::Audit(request) => {
                let shared = self.shared;
                let report = self.while_alive(|| audit::report(shared, &request))?;
                self.answer(Ok(report))
            }
        }
    }

    /// The other servers are given time to vouch for it.
    fn is_disk_ours(&mut self) -> Result<bool, LinkError> {
        let (stamps, began) = (self.shared.marks.stamps(), Instant::now());
        self.while_alive(|| {
            while !stamps.is_disk_known() && began.elapsed() < VOUCHING_TIME {
                thread::sleep(VOUCHING_TIME / 50);
            }
            stamps.is_disk_known()
        })
    }

    /// The first shard's leader is asked first. It lets no server go that a new shard would wait for.
    fn adopt(&self, roster: Roster) -> Result<(), Declined> {
        let Shared { membership, shards, .. } = self.shared;
        let founding = membership.founding.lock().unwrap();
        let present = membership.roster().addresses.into_keys();
        let leavers = Vec::from_iter(present.filter(|server| !roster.addresses.contains_key(server)));
        if !leavers.is_empty() && shards[0].role() == Role::Leader {
            self.shared.on_replica(ShardId(0), |first| {
                let needed = leavers.into_iter().find(|&server| first.machine().needs_founder(server));
                needed
                    .map_or(Ok(()), |it| Err(Declined::Busy(format!("server {it} is founding a new shard"))))
            })??;
        }
        self.shared.adopt(roster);
        drop(founding);
        membership.save().map_err(|error| Declined::Failed(format!("{error:#}")))
    }

    fn add_shards(
        &self,
        shard: ShardId,
        first: ShardId,
        placements: Vec<Vec<ServerId>>,
    ) -> Result<(), Declined> {
        let _founding = self.shared.membership.founding.lock().unwrap();
        if let Some(reason) = self.leaver_among(&placements.concat()) {
            return Err(Declined::Failed(reason));
        }
        info!(first = first.0, ?placements, "an operator is adding shards");
        self.shared.on_leader(shard, move |replica| {
            replica.machine_mut().add_shards(first, placements);
            Ok(())
        })
    }

    fn leaver_among(&self, servers: &[ServerId]) -> Option<String> {
        let gone = servers.iter().find(|&&server| self.shared.membership.has_left(server))?;
        Some(format!("server {gone} has left the cluster"))
    }

    fn on_leader_call(&mut self, shard: ShardId, request: LeaderCall) -> Result<(), LinkError> {
        match request {
            LeaderCall::Sessions => {
                self.answer(self.shared.on_leader(shard, |replica| Ok(replica.machine().sessions())))
            }
            LeaderCall::Holders(ino) => self.answer(self.holders(shard, ino)),
            LeaderCall::Lookup { dir, name } => {
                self.answer(self.directory(shard, dir).map(|dir| dir.entries.get(&name)))
            }
            LeaderCall::Parent { dir } => self.answer(self.directory(shard, dir).map(|dir| dir.parent)),
            LeaderCall::NameOf { dir, child } => self.answer(self.directory(shard, dir).map(|dir| {
                dir.entries
                    .iter()
                    .find(|(_, target)| target.ino == child)
                    .and_then(|(name, _)| Name::new(name))
            })),
            LeaderCall::Evict(session) => self.answer(self.shared.on_leader(shard, move |replica| {
                replica.machine_mut().evict(session).then_some(()).ok_or(Declined::NoSuchSession(session))
            })),
            LeaderCall::Revoke(who) => self
                .answer(self.shared.on_leader(shard, move |replica| Ok(replica.machine_mut().revoke(who)))),
            LeaderCall::AddShards { first, placements } => {
                self.answer(self.add_shards(shard, first, placements))
            }
            LeaderCall::TreeSizes => self.answer_from_copy(shard, Namespace::tree_sizes),
            LeaderCall::JobTops => match self.await_arrivals(shard) {
                Ok(()) => self.answer_from_copy(shard, |tree| {
                    Vec::from_iter(tree.all_xattrs().filter_map(|(dir, xattrs)| jobs::top(tree, dir, xattrs)))
                }),
                declined => self.answer(declined),
            },
            LeaderCall::JobTop(dir) => self.answer(self.shared.on_leader(shard, move |replica| {
                let tree = replica.machine().namespace();
                match find(replica.machine(), dir) {
                    Err(Declined::NoSuchInode(_)) => Ok(None),
                    found => found.map(|_| jobs::top(tree, dir, &tree.xattrs(dir))),
                }
            })),
            LeaderCall::Stamps(inodes) => {
                self.answer_from_copy(shard, |tree| Vec::from_iter(inodes.iter().map(|&it| tree.volume(it))))
            }
            LeaderCall::VolumeSizes(volumes) => {
                self.answer_from_copy(shard, |tree| tree.volume_sizes(&volumes))
            }
            LeaderCall::SizesBelow(tops) => self.answer_from_copy(shard, |tree| tree.sizes_below(tops)),
            LeaderCall::List { dir } => self.answer(self.directory(shard, dir).map(|dir| {
                Vec::from_iter(
                    dir.entries.iter().filter_map(|(name, target)| Some((Name::new(name)?, target.ino))),
                )
            })),
            LeaderCall::EndClaims(volumes) => {
                warn!(shard = shard.0, claims = volumes.len(), "an operator is ending a worker's claims");
                let shared = self.shared;
                let outcome = self.while_alive(|| jobs::end_claims(shared, volumes))?;
                self.answer(
                    outcome.map_err(|error| Declined::Failed(format!("cannot end claims: {error:#}"))),
                )
            }
            LeaderCall::Format => {
                self.answer(self.shared.on_leader(shard, |replica| Ok(replica.machine().format().number())))
            }
            LeaderCall::Upgrade(number) => {
                self.answer(self.shared.formats.allow(number).and_then(|format| {
                    self.shared.on_leader(shard, move |replica| {
                        replica.machine_mut().upgrade(format);
                        Ok(replica.machine().format() >= format)
                    })
                }))
            }
            LeaderCall::FindHarm { packs, reads_contents } => {
                let shared = self.shared;
                let harm = self.while_alive(|| audit::find_harm(shared, shard, &packs, reads_contents))?;
                self.answer(harm)
            }
            LeaderCall::Mark(id, mark) => self.answer(audit::mark(self.shared, shard, id, mark)),
            LeaderCall::Repair(repair) => {
                warn!(shard = shard.0, ?repair, "an operator is repairing the tree");
                self.answer(self.repair(shard, vec![repair]))
            }
            LeaderCall::Repairs(repairs) => {
                warn!(shard = shard.0, count = repairs.len(), first = ?repairs.first(), "an operator is repairing the tree");
                self.answer(self.repair(shard, repairs))
            }
            LeaderCall::Revoked => {
                self.answer(self.shared.on_leader(shard, |replica| Ok(replica.machine().revoked().clone())))
            }
            LeaderCall::Expiring => self.answer_from_copy(shard, volumes::expiring),
            LeaderCall::WholeSeals => self.answer_from_copy(shard, volumes::whole_seals),
            LeaderCall::Stamped(seals) => self.answer_from_copy(shard, |tree| volumes::stamped(tree, &seals)),
            LeaderCall::PartBelow(starts) => self.answer_from_copy(shard, |tree| Part::below(tree, starts)),
            LeaderCall::Repaired { era } => self.answer(
                self.shared.on_leader(shard, move |replica| Ok(replica.machine_mut().on_repaired(era))),
            ),
            LeaderCall::RestoreHolds(holds) => self.answer(
                self.shared.on_leader(shard, move |replica| Ok(replica.machine_mut().restore_holds(holds))),
            ),
            LeaderCall::ReleasePacks => self.answer(self.shared.on_leader(shard, |replica| {
                replica.machine_mut().release_packs();
                Ok(replica.machine().kept_through().is_none())
            })),
            LeaderCall::Place(servers) => {
                if let Some(reason) = self.leaver_among(&servers) {
                    // Not for good: of two rosters of one generation, this may be the one that gives way.
                    return self.answer::<()>(Err(Declined::Busy(reason)));
                }
                info!(shard = shard.0, ?servers, "an operator is moving a shard");
                let place = |replica: &mut Replica<Shard>| {
                    replica.place(servers).map_err(|error| match error {
                        PlaceError::NotLeader => Declined::NotLeader,
                        PlaceError::Busy => Declined::Busy(error.to_string()),
                        PlaceError::Invalid => Declined::Failed(error.to_string()),
                    })
                };
                self.answer(self.shared.on_leader(shard, place))
            }
        }
    }

    fn repair(&self, shard: ShardId, repairs: Vec<Repair>) -> Result<(), Declined> {
        self.shared.on_leader(shard, move |replica| {
            repairs.into_iter().for_each(|repair| replica.machine_mut().repair(repair));
            Ok(())
        })
    }

    /// Waits for the directories that are on their way to `shard` now. The shards that had them may have let them go already.
    fn await_arrivals(&self, shard: ShardId) -> Result<(), Declined> {
        let mut awaited = self.shared.on_leader(shard, |replica| Ok(replica.machine().arrivals()))?;
        let began = Instant::now();
        while let Some(dir) = awaited.first() {
            if began.elapsed() > ARRIVAL_TIME {
                return Err(Declined::Busy(format!("inode {dir} is on its way to this shard")));
            }
            thread::sleep(ARRIVAL_TIME / 200);
            awaited = self.shared.on_leader(shard, move |replica| {
                Ok(awaited.into_iter().filter(|&dir| replica.machine().is_arriving(dir)).collect())
            })?;
        }
        Ok(())
    }

    /// `search` may read all of the shard.
    fn answer_from_copy<T: Serialize + Send>(
        &mut self,
        shard: ShardId,
        search: impl FnOnce(&Namespace) -> T + Send,
    ) -> Result<(), LinkError> {
        let answer = match self.shared.on_leader(shard, |replica| Ok(replica.machine().namespace().clone())) {
            Ok(tree) => Ok(self.while_alive(|| search(&tree))?),
            Err(declined) => Err(declined),
        };
        self.answer(answer)
    }

    fn holders(&self, shard: ShardId, ino: Ino) -> Result<Vec<Holder>, Declined> {
        let (holders, sessions) = self.shared.on_leader(shard, move |replica| {
            let core = replica.machine();
            find(core, ino).map(|_| (core.holders(ino), core.sessions()))
        })?;
        let labels: HashMap<_, _> =
            sessions.into_iter().map(|each| (each.id, (each.label, each.certificate))).collect();
        let describe = |(session, mode, span)| {
            let (label, certificate) = labels.get(&session).cloned().unwrap_or_default();
            Holder { session, label, certificate, mode, span }
        };
        Ok(holders.into_iter().map(describe).collect())
    }

    fn directory(&self, shard: ShardId, ino: Ino) -> Result<Dir, Declined> {
        self.shared.on_leader(shard, move |replica| {
            find(replica.machine(), ino)?.dir().cloned().ok_or(Declined::NotADirectory(ino))
        })
    }

    /// Does long `work` on another thread, so that the operator goes on hearing heartbeats.
    fn while_alive<T: Send>(&mut self, work: impl FnOnce() -> T + Send) -> Result<T, LinkError> {
        let (done, result) = mpsc::channel();
        thread::scope(|scope| {
            thread::Builder::new()
                .name("audit".into())
                .spawn_scoped(scope, move || drop(done.send(work())))?;
            loop {
                match result.recv_timeout(KEEP_ALIVE_INTERVAL) {
                    Ok(value) => return Ok(value),
                    Err(RecvTimeoutError::Timeout) => self.link.keep_alive()?,
                    Err(RecvTimeoutError::Disconnected) => return Err(LinkError::Closed),
                }
            }
        })
    }

    fn answer<T: Serialize>(&mut self, answer: Result<T, Declined>) -> Result<(), LinkError> {
        self.link.send(&answer)
    }
}

fn find(core: &Shard, ino: Ino) -> Result<InodeRef<'_>, Declined> {
    if core.is_arriving(ino) {
        return Err(Declined::Busy(format!("inode {ino} is on its way to this shard")));
    }
    let tree = core.namespace();
    tree.get(ino).ok_or_else(|| tree.forward(ino).map_or(Declined::NoSuchInode(ino), Declined::Moved))
}
