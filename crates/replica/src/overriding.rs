//! The operator's override: one surviving copy becomes the only voter of a new era.
//!
//! Everything else is Raft. The other servers of the placement join as learners, catch up and are promoted, and the shard
//! serves once most of them vote. One that has committed what the copy lacks stands aside, and keeps its disk.
//!
//! [`Override`] is the operator's side. It has the era recorded in the store, since the disks may be restored once more.
//! It then *fences* every running replica, so that the old history can't grow, and only then settles on a copy.
//! A fenced replica has a term of the new era, in which nobody campaigns before having applied that era's first entry.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deputy_proto::ServerId;
use serde::{Deserialize, Serialize};

use crate::entry::Position;
use crate::era::Mark;
use crate::membership::Membership;
use crate::status::{Role, Status, Waiting, named};
use crate::store_lease;

/// One shard's replica on every server of the cluster. `None` for a server that does not answer.
pub type Survey = BTreeMap<ServerId, Option<Status>>;

/// How an override reaches the servers, for one shard.
pub trait Servers {
    type Error: From<Refusal>;

    fn survey(&mut self) -> Survey;
    /// Has `server` join `known` with what the store has, and add [`Mark::after_override`] of that, which it returns.
    fn record(&mut self, server: ServerId, known: Mark, kept: Position) -> Result<Mark, Self::Error>;
    /// Calls [`Replica::obey`](crate::Replica::obey).
    fn order(&mut self, server: ServerId, order: Order) -> Result<bool, Self::Error>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Take no more part in any history before the era of this mark.
    Fence(Mark),
    /// Begin that era as the only voter, if the log still ends at `last`.
    GoOn { mark: Mark, last: Position, placement: Vec<ServerId> },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("it waits for nothing that an override can end")]
    NotWaiting,
    #[error(
        "there is no answer from {}. A server that still runs could go on with a history of its own. Make sure that \
         each is stopped, or its machine is off, and then add --stopped {}",
        named(.0),
        Vec::from_iter(.0.iter().map(ServerId::to_string)).join(",")
    )]
    NotNamed(Vec<ServerId>),
    #[error("server {0} is named as stopped, but it answers")]
    NotStopped(ServerId),
    #[error("server {0} is still reading its disk")]
    Loading(ServerId),
    #[error("no server that answers has a copy of it; restore a disk")]
    NoCopy,
    #[error("server {0} does not answer, or has no copy of it that can be applied")]
    NoCopyOn(ServerId),
    #[error(
        "server {0} has the most complete copy, but cannot apply it. Run a build that can, or choose another with --from"
    )]
    BestHasStopped(ServerId),
    #[error(
        "it needs {needed} servers, and only {} can take part. Start another. Give it an empty disk if its own is gone, \
         or has changes that are to be given up",
        named(.able)
    )]
    TooFew { needed: usize, able: Vec<ServerId> },
    #[error("the copy on server {0} has changed meanwhile; run this again")]
    Changed(ServerId),
}

/// What the operator has said.
#[derive(Clone, Debug, Default)]
pub struct Override {
    /// Whose copy to go on with, if not the most complete.
    pub from: Option<ServerId>,
    /// No other server may be silent.
    pub stopped: Vec<ServerId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Choice {
    pub from: ServerId,
    /// The end of its log.
    pub last: Position,
    /// The one that is known, unless too few of its servers can take part.
    pub placement: Vec<ServerId>,
    /// How far the shard is known to have got.
    pub known: Mark,
    /// Whether the servers that are named as stopped could go on by themselves.
    pub leaves_a_majority: bool,
}

impl Choice {
    /// How much longer than usual its notice is.
    pub fn longer_notice(&self) -> Duration {
        if self.leaves_a_majority { store_lease::outlasting(self.known) } else { Duration::ZERO }
    }
}

impl Override {
    /// What [`run`](Self::run) would go on with.
    pub fn plan(&self, survey: &Survey) -> Result<Choice, Refusal> {
        let mut reasons = answers(survey).filter_map(|(_, status)| status.waiting.as_ref());
        // Where there is a leader, a replica that waits will catch up by itself.
        let is_led = |status: &Status| {
            status.role == Role::Leader
                || matches!(status.waiting, Some(Waiting::Notice | Waiting::Majority | Waiting::StoreLease))
        };
        if !reasons.any(Waiting::can_be_overridden) || answers(survey).any(|(_, status)| is_led(status)) {
            return Err(Refusal::NotWaiting);
        }
        self.choose(survey)
    }

    /// Returns once the new era has begun, which is before the shard serves.
    pub fn run<S: Servers>(&self, servers: &mut S) -> Result<Choice, S::Error> {
        let survey = servers.survey();
        let mut choice = self.plan(&survey)?;
        // Two servers could each give the same mark to one of two overrides at once. So all ask the same.
        let recorder = answers(&survey).next().map_or(choice.from, |(server, _)| server);
        let mark = loop {
            let Choice { mut known, last, leaves_a_majority, .. } = choice;
            if leaves_a_majority {
                known.unfenced = known.overrides + 1;
            }
            let mark = servers.record(recorder, known, last)?;
            for (server, _) in answers(&survey) {
                servers.order(server, Order::Fence(mark))?;
            }
            choice = self.choose(&servers.survey())?;
            if mark.is_override_of(choice.known, choice.last)
                && (leaves_a_majority || !choice.leaves_a_majority)
            {
                break mark;
            }
        };
        let order = Order::GoOn { mark, last: choice.last, placement: choice.placement.clone() };
        if servers.order(choice.from, order)? {
            Ok(choice)
        } else {
            Err(Refusal::Changed(choice.from).into())
        }
    }

    /// For a shard that does not serve long after [`run`](Self::run). The chosen server may have crashed before its disk had the
    /// order. Then this runs again, with that very copy and no other. Returns whether it has.
    pub fn finish<S: Servers>(&self, servers: &mut S, choice: &Choice) -> Result<bool, S::Error> {
        let (survey, same) = (servers.survey(), Override { from: Some(choice.from), ..self.clone() });
        let is_due = answers(&survey).any(|(_, it)| it.waiting == Some(Waiting::Unfinished))
            && matches!(same.plan(&survey), Ok(it) if it.last == choice.last);
        if is_due {
            same.run(servers)?;
        }
        Ok(is_due)
    }

    fn choose(&self, survey: &Survey) -> Result<Choice, Refusal> {
        self.check_silence(survey)?;
        let views = answers(survey).map(|(_, status)| &status.membership);
        let members = views.max_by_key(|view| view.rank()).ok_or(Refusal::NoCopy)?;
        let preference = |server| members.placement.iter().take_while(|placed| **placed != server).count();
        let copies = answers(survey).filter(|(server, status)| {
            status.last_index > 0
                && self.from.is_none_or(|from| from == *server && status.role != Role::Stopped)
        });
        let best = copies
            .max_by_key(|&(server, it)| (it.last(), it.role != Role::Stopped, Reverse(preference(server))));
        let (from, copy) = best.ok_or(self.from.map_or(Refusal::NoCopy, Refusal::NoCopyOn))?;
        if copy.role == Role::Stopped {
            return Err(Refusal::BestHasStopped(from));
        }
        let last = copy.last();
        let known = answers(survey).map(|(_, status)| status.known).fold(Mark::default(), Mark::join);
        let can_follow = |status: &Status| {
            status.role != Role::Stopped
                && status.waiting != Some(Waiting::Diverged)
                && status.commit() <= last
                && status.commit_index <= last.index
                && (status.last() <= last || known.commit <= last)
        };
        let able = answers(survey).filter(|(server, status)| *server == from || can_follow(status));
        let mut able = Vec::from_iter(able.map(|(server, _)| server));
        able.sort_by_key(|server| (*server != from, !members.contains(*server)));
        Ok(Choice {
            from,
            last,
            placement: with_a_majority(&members.placement, able)?,
            known,
            leaves_a_majority: self.leaves_a_majority(members),
        })
    }

    /// Servers that are no `members` count too, since the shard may have moved to them.
    fn leaves_a_majority(&self, members: &Membership) -> bool {
        let voters = members.voters.iter().filter(|voter| self.stopped.contains(voter));
        2 * self.stopped.len() > members.placement.len() || voters.count() >= members.majority()
    }

    /// Any server may hold a later history, since all the disks that answer may be too old to know of it.
    fn check_silence(&self, survey: &Survey) -> Result<(), Refusal> {
        let is_answering = |server: &ServerId| matches!(survey.get(server), Some(Some(_)));
        if let Some(server) = self.stopped.iter().copied().find(is_answering) {
            return Err(Refusal::NotStopped(server));
        }
        if let Some((server, _)) = answers(survey).find(|(_, status)| status.role == Role::Loading) {
            return Err(Refusal::Loading(server));
        }
        let known = answers(survey).map(|(_, status)| &status.membership).max_by_key(|view| view.rank());
        let members = known.into_iter().flat_map(|it| it.members().chain(it.placement.iter().copied()));
        let all = BTreeSet::from_iter(members.chain(survey.keys().copied()));
        let unnamed =
            Vec::from_iter(all.into_iter().filter(|it| !is_answering(it) && !self.stopped.contains(it)));
        if unnamed.is_empty() { Ok(()) } else { Err(Refusal::NotNamed(unnamed)) }
    }
}

fn answers(survey: &Survey) -> impl Iterator<Item = (ServerId, &Status)> {
    survey.iter().filter_map(|(server, status)| Some((*server, status.as_ref()?)))
}

/// `placement`, with as few of the others that are `able` in it as it takes for those to be most.
fn with_a_majority(placement: &[ServerId], able: Vec<ServerId>) -> Result<Vec<ServerId>, Refusal> {
    let (needed, mut new) = (placement.len() / 2 + 1, placement.to_vec());
    if able.len() < needed {
        return Err(Refusal::TooFew { needed, able });
    }
    let (placed, others): (Vec<_>, Vec<_>) =
        able.iter().copied().partition(|server| placement.contains(server));
    let slots = new.iter_mut().rev().filter(|server| !able.contains(server));
    slots.zip(others).take(needed.saturating_sub(placed.len())).for_each(|(slot, other)| *slot = other);
    Ok(new)
}
