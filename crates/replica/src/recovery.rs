//! How far a replica takes part in Raft, from its start until it has caught up or left.
//!
//! A replica votes only after [`crate::start_up_rule`] has let it, or an override has chosen its copy. It campaigns only once its synced
//! log has reached the floor.

use std::collections::BTreeSet;

use deputy_proto::ServerId;
use deputy_proto::probe::{self, Bug};

use crate::entry::Position;
use crate::era::{Mark, era_start, given_up_at, have_forked, latest_era, overrides, term_after_cold_start};
use crate::membership::Membership;
use crate::message::Report;
use crate::start_up_rule::Reports;
use crate::status::Waiting;

/// How often a replica that waits for reports asks for them.
const URGENT_POLL_TICKS: u64 = 2;
/// How often a leader, a spare or a replica without a leader asks.
const POLL_TICKS: u64 = 10;
/// How often a follower asks, so that it knows who has been absent if it comes to lead.
const FOLLOWER_POLL_TICKS: u64 = 40;
/// How long a founder goes on asking before it takes a shard that others have started for cold.
const FOUNDER_TICKS: u64 = 40;
/// A start that has not heard enough by then is probably a cold one.
const GREETING_TICKS: u64 = 20;
/// Only for a planted bug.
const GIVE_UP_TICKS: u64 = 60;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// It only exchanges reports, until the start-up rule lets it join.
    AwaitingPeers,
    /// It follows, but does not campaign, and votes only for logs that reach `floor`.
    CatchingUp {
        floor: Position,
    },
    Current,
    /// It is no member, and only exchanges reports.
    Spare,
    /// It has committed entries that contradict the leader's, and only answers requests for reports.
    Diverged,
    /// Its machine is of no more use, and it only exchanges reports.
    Stopped,
}

pub(crate) struct Recovery {
    server: ServerId,
    phase: Phase,
    /// Why it has stopped. With this it never joins again.
    failure: Option<Waiting>,
    /// What the object store has said since the start.
    mark: Option<Mark>,
    /// The same, when it first said all that it has.
    first_whole_mark: Option<Mark>,
    has_store: bool,
    /// The latest entry that it knows was committed, among those that the hard state leaves out.
    evidence: Position,
    /// The term in which to join if it is a cold start. It is fixed before the others can have gone on, so that all choose the same.
    cold_term: Option<u64>,
    /// When it first had all the reports that it needs.
    heard_at: u64,
}

impl Recovery {
    pub(crate) fn new(server: ServerId) -> Recovery {
        let (failure, mark, first_whole_mark, evidence, cold_term, heard_at) = Default::default();
        Recovery {
            server,
            phase: Phase::AwaitingPeers,
            failure,
            mark,
            first_whole_mark,
            has_store: true,
            evidence,
            cold_term,
            heard_at,
        }
    }

    /// Has the replica pass the start-up rule again.
    pub(crate) fn start_again(&mut self) {
        if !matches!(self.phase, Phase::Diverged | Phase::Stopped) {
            *self = Recovery { failure: self.failure.take(), ..Recovery::new(self.server) };
        }
    }

    pub(crate) fn mark(&self) -> Option<Mark> {
        self.mark
    }

    pub(crate) fn on_mark(&mut self, mark: Mark, is_whole: bool) {
        self.mark = Some(mark.join(self.mark.unwrap_or_default()));
        self.first_whole_mark = self.first_whole_mark.or(self.mark.filter(|_| is_whole));
        self.note_commit(mark.commit);
    }

    /// Whether it has read all that the store has, and neither that nor a peer shows the shard to have done more than be formed.
    pub(crate) fn knows_of_no_past(&self) -> bool {
        self.first_whole_mark.is_some()
            && self.evidence.index <= 1
            && self.mark.is_some_and(|mark| mark.overrides == 0)
    }

    /// Only a server that has no twin takes a reading for whole.
    pub(crate) fn has_whole_mark(&self) -> bool {
        self.first_whole_mark.is_some()
    }

    pub(crate) fn do_without_a_store(&mut self) {
        self.has_store = false;
    }

    pub(crate) fn has_store(&self) -> bool {
        self.has_store
    }

    pub(crate) fn note_commit(&mut self, commit: Position) {
        self.evidence = self.evidence.max(commit);
    }

    pub(crate) fn phase(&self) -> Phase {
        self.phase
    }

    /// Whether it takes part in Raft.
    pub(crate) fn has_joined(&self) -> bool {
        matches!(self.phase, Phase::CatchingUp { .. } | Phase::Current)
    }

    /// Whether what others know to be committed should still raise its floor.
    pub(crate) fn heeds_reported_commits(&self) -> bool {
        matches!(self.phase, Phase::AwaitingPeers | Phase::CatchingUp { .. })
    }

    pub(crate) fn may_vote_for(&self, last: Position) -> bool {
        !matches!(self.phase, Phase::CatchingUp { floor } if last < floor)
    }

    pub(crate) fn on_removed(&mut self) {
        self.phase = Phase::Spare;
    }

    /// Whether it has left, and a voter has shown that the shard has all that it has committed, and that no override
    /// has come after its last entry. Otherwise its data may be the only copy of what was given up.
    pub(crate) fn may_discard(&self, reports: &Reports) -> bool {
        let Reports { own, others, .. } = reports;
        let has_kept = |Report { cuts, last, .. }: &Report| {
            *last >= own.commit
                && latest_era(cuts).max(era_start(own.last.term)) >= own.members.era
                && given_up_at(own.commit, cuts).is_none()
                && !have_forked(&own.cuts, cuts)
        };
        self.phase == Phase::Spare
            && others.iter().any(|(server, report)| own.members.voters.contains(server) && has_kept(report))
            && overrides(reports.highest_term().max(own.members.era)) == overrides(own.last.term)
    }

    /// Whether it was passed over, but a later override has come to serve with all up to `end`, which is the last of its changes.
    pub(crate) fn stands_aside_for_nothing(&self, reports: &Reports, end: Position) -> bool {
        let Reports { own, others, .. } = reports;
        let has_kept = |Report { cuts, has_served, is_current, .. }: &Report| {
            *has_served
                && *is_current
                && overrides(latest_era(cuts)) > overrides(own.last.term)
                && overrides(latest_era(cuts)) >= overrides(reports.highest_term())
                && given_up_at(end, cuts).is_none()
                && !have_forked(&own.cuts, cuts)
        };
        self.phase == Phase::Diverged && others.iter().any(|(_, report)| has_kept(report))
    }

    /// A spare says so only if no operator has accepted the loss.
    pub(crate) fn on_diverged(&mut self, is_accepted: bool) {
        if self.phase != Phase::Spare || !is_accepted {
            self.phase = Phase::Diverged;
        }
    }

    pub(crate) fn on_failed(&mut self, failure: Waiting) {
        self.failure = Some(failure);
        // A spare is about to discard its data anyway.
        if self.phase != Phase::Spare {
            self.phase = Phase::Stopped;
        }
    }

    /// `members` is the latest membership that is known to be committed.
    pub(crate) fn review_membership(&mut self, members: &Membership) {
        match self.phase {
            Phase::AwaitingPeers if members.is_known() && !members.contains(self.server) => {
                self.phase = Phase::Spare
            }
            Phase::Spare if members.contains(self.server) => {
                self.phase = if self.failure.is_some() { Phase::Stopped } else { Phase::AwaitingPeers };
            }
            _ => {}
        }
    }

    /// Returns the term in which to join Raft, if the time for that has just come.
    pub(crate) fn review_reports(&mut self, tick: u64, reports: &Reports) -> Option<u64> {
        match self.phase {
            Phase::AwaitingPeers => {
                let gives_up = |waiting: Waiting| {
                    probe::planted(Bug::ForgetSilentVoter)
                        && matches!(waiting, Waiting::Peers { silent } if silent.len() == 1)
                        && tick >= GIVE_UP_TICKS
                };
                if reports.obstacle().is_none() && self.cold_term.is_none() {
                    // A shard that has only been formed has issued no ids.
                    let best = Some(reports.best_log()).filter(|best| best.index > 1);
                    self.cold_term = Some(best.map_or(0, |best| term_after_cold_start(best.term)));
                    self.heard_at = tick;
                }
                if tick < self.heard_at + FOUNDER_TICKS && self.is_late_founder(reports) {
                    return None;
                }
                self.unmet(reports).is_none_or(gives_up).then(|| {
                    self.set_floor(reports);
                    let cold_term = self.cold_term.take().filter(|term| *term > 0 && reports.is_cold());
                    let mark = self.mark.unwrap_or_default();
                    reports.highest_term().max(cold_term.map_or(0, |term| mark.cold_term(term)))
                })
            }
            // The best log may have had a tail that was never synced, and is gone with its holder's crash. But then
            // the reports have changed, and must satisfy the rule again.
            Phase::CatchingUp { .. } if reports.own.leader.is_none() && self.unmet(reports).is_none() => {
                self.set_floor(reports);
                None
            }
            _ => None,
        }
    }

    /// Whether it has only been formed, and would begin an era beside a current replica. Another's report is then probably
    /// from a moment before those two went on, and a new era would only depose their leader.
    fn is_late_founder(&self, reports: &Reports) -> bool {
        reports.own.last.index == 1
            && self.cold_term.is_some_and(|term| term > reports.highest_term())
            && reports.is_cold()
            && reports.others.iter().any(|(_, report)| report.is_current)
    }

    /// All that anybody is known to have reached.
    pub(crate) fn known(&self, reports: &Reports) -> Mark {
        let commit = self.evidence.max(reports.own.commit);
        let terms = [reports.highest_term(), commit.term].map(Mark::of_term);
        terms.into_iter().chain(self.mark).fold(Mark { commit, ..Mark::default() }, Mark::join)
    }

    /// An override has made it the only voter, by the entry at `first`.
    pub(crate) fn on_chosen(&mut self, first: Position) {
        (self.phase, self.cold_term) = (Phase::CatchingUp { floor: first }, None);
    }

    fn set_floor(&mut self, reports: &Reports) {
        self.phase =
            Phase::CatchingUp { floor: reports.best_log().max(reports.own.commit).max(self.evidence) };
    }

    /// Its log is synced up to `last`. If that reaches the floor, it is current as soon as `make_intact` has succeeded.
    pub(crate) fn on_synced(&mut self, last: Position, make_intact: impl FnOnce() -> bool) {
        if matches!(self.phase, Phase::CatchingUp { floor } if last >= floor) && make_intact() {
            self.phase = Phase::Current;
        }
    }

    /// What the start-up rule still asks for.
    fn unmet(&self, reports: &Reports) -> Option<Waiting> {
        // Then an override has passed over all who answer, and their leader would go on with this replica's help.
        let is_passed_over = overrides(self.evidence.term) > overrides(reports.highest_term());
        let awaits_store =
            self.first_whole_mark.is_none() && reports.needs_the_store() || reports.is_cold_beside_a_copy();
        // An override ends either wait, so the operator must be told of the worse.
        let is_lost = is_passed_over || awaits_store && self.evidence > reports.best_log();
        (reports.obstacle())
            .or(is_lost.then_some(Waiting::Lost { committed_index: self.evidence.index }))
            .or(awaits_store.then_some(Waiting::Store))
            .or(self.unrecorded_era(reports).map(Waiting::Era))
    }

    /// No other start, from these disks or older ones, may begin the same era, and issue the same ids.
    fn unrecorded_era(&self, reports: &Reports) -> Option<u64> {
        self.lacking_era(self.cold_term.filter(|term| *term > 0 && reports.is_cold())?)
    }

    fn lacking_era(&self, cold_term: u64) -> Option<u64> {
        let recorded = self.mark.filter(|_| self.has_store)?.begun;
        Some(self.first_whole_mark?.cold_era(cold_term)).filter(|era| *era > recorded)
    }

    /// One that waits for its peers has its era recorded meanwhile, since the store may be away when they come.
    pub(crate) fn era_to_record(&self, tick: u64, reports: &Reports) -> Option<u64> {
        let last = reports.own.last;
        match self.unmet(reports)? {
            Waiting::Era(era) => Some(era),
            Waiting::Peers { .. } if tick >= GREETING_TICKS && last.index > 1 => {
                self.lacking_era(term_after_cold_start(last.term))
            }
            _ => None,
        }
    }

    /// Why a member that is not current is not.
    pub(crate) fn obstacle(&self, reports: &Reports) -> Option<Waiting> {
        match self.phase {
            Phase::AwaitingPeers => {
                // A loss is not hidden while the era is being recorded, or an override that came just then would be refused.
                let committed = self.evidence.max(reports.own.commit);
                self.unmet(reports).map(|unmet| match unmet {
                    Waiting::Era(_) if committed > reports.best_log() => {
                        Waiting::Lost { committed_index: committed.index }
                    }
                    unmet => unmet,
                })
            }
            Phase::CatchingUp { floor } if reports.own.leader.is_none() && floor > reports.best_log() => {
                self.unmet(reports).or(Some(Waiting::Lost { committed_index: floor.index }))
            }
            Phase::CatchingUp { floor } => {
                Some(Waiting::CatchingUp { index: reports.own.last.index, goal: floor.index })
            }
            Phase::Diverged => Some(Waiting::Diverged),
            Phase::Stopped => self.failure.clone(),
            Phase::Current | Phase::Spare => None,
        }
    }

    /// Whether to ask for reports at `tick`. `leader` is the one that Raft knows. One that stands aside asks only if it `may_return`.
    pub(crate) fn is_poll_due(&self, tick: u64, leader: Option<ServerId>, may_return: bool) -> bool {
        tick.is_multiple_of(match self.phase {
            Phase::AwaitingPeers => URGENT_POLL_TICKS,
            Phase::Diverged if !may_return => return false,
            _ if self.has_joined() && leader.is_some_and(|leader| leader != self.server) => {
                FOLLOWER_POLL_TICKS
            }
            _ => POLL_TICKS,
        })
    }

    /// Whom to ask: the members and, unless one of them is known to lead, all `servers`, since the members may all
    /// have been replaced.
    ///
    /// A spare takes the others one at a time. In a large cluster nearly every replica is a spare, and all
    /// asking all would cost the number of shards times the square of the number of servers.
    pub(crate) fn whom_to_poll(
        &self,
        tick: u64,
        reports: &Reports,
        servers: &[ServerId],
    ) -> BTreeSet<ServerId> {
        let mut polled: BTreeSet<_> = reports.memberships().flat_map(Membership::members).collect();
        if self.phase == Phase::Spare {
            let others: Vec<_> =
                servers.iter().filter(|it| **it != self.server && !polled.contains(it)).collect();
            let turn = (tick / POLL_TICKS) as usize % others.len().max(1);
            polled.extend(others.get(turn).copied());
        } else if reports.own.leader.is_none() {
            polled.extend(servers);
        }
        polled
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::members;

    const BEST: Position = Position { term: 4, index: 9 };

    fn report(term: u64, last: Position) -> Report {
        Report { term, last, members: members(), is_intact: true, ..Report::default() }
    }

    fn reports(others: &[Report]) -> Reports<'_> {
        let others = (1..).map(ServerId).zip(others).collect();
        Reports { server: ServerId(0), own: report(1, Position::default()), others, has_moved: false }
    }

    #[test]
    fn a_replica_joins_in_the_highest_term_if_vouched_for_and_is_current_once_it_has_the_best_log() {
        let (mut recovery, short) = (Recovery::new(ServerId(0)), Position { index: 8, ..BEST });
        let others = [report(5, short), report(4, BEST)].map(|it| Report { is_current: true, ..it });
        assert_eq!(recovery.review_reports(0, &reports(&others[..1])), None);
        assert!(!recovery.has_joined());
        assert_eq!(recovery.review_reports(0, &reports(&others)), Some(5));
        assert!(recovery.may_vote_for(BEST) && !recovery.may_vote_for(short));
        recovery.on_synced(short, || panic!("a disk that is short of the floor is not intact"));
        recovery.on_synced(BEST, || false);
        assert_eq!(recovery.phase(), Phase::CatchingUp { floor: BEST });
        recovery.on_synced(BEST, || true);
        assert_eq!(recovery.phase(), Phase::Current);
    }

    #[test]
    fn a_cold_start_has_the_same_floor_once_the_store_has_said_all() {
        let (mut recovery, short) = (Recovery::new(ServerId(0)), Position { index: 8, ..BEST });
        let others = [report(5, short), report(4, BEST)];
        recovery.on_mark(Mark::default(), false);
        assert_eq!(recovery.review_reports(0, &reports(&others)), None);
        recovery.on_mark(Mark::default(), true);
        assert_eq!(recovery.review_reports(0, &reports(&others)), None);
        assert_eq!(recovery.obstacle(&reports(&others)), Some(Waiting::Era(1)));
        recovery.on_mark(Mark { begun: 1, ..Mark::default() }, true);
        assert_eq!(recovery.review_reports(0, &reports(&others)), Some(term_after_cold_start(5)));
        assert!(recovery.may_vote_for(BEST) && !recovery.may_vote_for(short));
        recovery.on_synced(short, || true);
        assert_eq!(recovery.phase(), Phase::CatchingUp { floor: BEST });
        recovery.on_synced(BEST, || true);
        assert_eq!(recovery.phase(), Phase::Current);
    }

    #[test]
    fn a_lost_entry_is_reported_while_the_era_is_being_recorded() {
        let (mut recovery, others) = (Recovery::new(ServerId(0)), [report(4, BEST), report(4, BEST)]);
        recovery.on_mark(Mark { commit: Position { index: 10, ..BEST }, ..Mark::default() }, true);
        assert_eq!(recovery.review_reports(0, &reports(&others)), None);
        assert_eq!(recovery.era_to_record(0, &reports(&others)), Some(1));
        assert_eq!(recovery.obstacle(&reports(&others)), Some(Waiting::Lost { committed_index: 10 }));
    }

    #[test]
    fn a_founder_takes_no_old_report_for_a_cold_start() {
        let formed = Position { term: 1, index: 1 };
        let current = Report { is_current: true, ..report(4, BEST) };
        let (early, late) = ([current.clone(), report(1, formed)], [current.clone(), current]);
        let heard = |others| Reports { own: report(1, formed), ..reports(others) };
        for (tick, others, term) in [(8, &late, 4), (100, &early, term_after_cold_start(4))] {
            let mut recovery = Recovery::new(ServerId(0));
            recovery.on_mark(Mark::default(), true);
            recovery.on_mark(Mark { begun: 1, ..Mark::default() }, true);
            assert_eq!(recovery.review_reports(5, &heard(&early)), None);
            assert_eq!(recovery.review_reports(tick, &heard(others)), Some(term));
        }
    }
}
