//! Queries that have been sent and not answered.

use std::collections::{BTreeMap, BTreeSet};

use deputy_proto::{
    Answer, Bulk, Ino, Intent, MAX_QUERIES, Moment, PackId, Part, Query, QueryId, Request, ShardId,
};

use crate::runtime::{Runtime, Ticket, Wait};

#[derive(Default)]
pub(crate) struct Queries {
    /// Each was sent on a link that is still attached.
    open: BTreeMap<QueryId, OpenQuery>,
    last_id: QueryId,
    /// The shards that may have opened a loan of which this client has not heard.
    lost_loans: BTreeSet<ShardId>,
}

pub(crate) struct OpenQuery {
    pub(crate) shard: ShardId,
    /// The call that sent it, which may have ended since.
    pub(crate) owner: Option<Ticket>,
    pub(crate) subject: Subject,
    /// The shard has sent an earlier one back as [stalled](Answer::Stalled).
    is_repeat: bool,
    /// How many parts have come ahead of its answer, and what they make.
    parts: Option<Box<(u32, Bulk)>>,
}

pub(crate) enum Subject {
    Right(Ino, Intent),
    Numbers,
    Lock(Ino),
    Space,
    Resident,
    Announcement(Ino),
    Account(Ino),
    Location(Ino),
    Loan,
    /// The borrower, its loan and the packs.
    Holds(Box<(ShardId, Moment, Vec<PackId>)>),
}

impl OpenQuery {
    /// Gives `answer` its bulk back, if so many `parts` have had that.
    pub(super) fn complete(&mut self, mut answer: Answer, parts: u32) -> Answer {
        match self.parts.take().as_deref_mut() {
            _ if parts == 0 => {}
            Some((count, bulk)) if *count == parts => answer.swap_bulk(bulk),
            // An answer may be lost, but a listing may not be short. The call asks again.
            _ => return Answer::Granted(Vec::new()),
        }
        answer
    }

    fn would_serve(&self, ino: Ino, intent: &Intent) -> bool {
        match (&self.subject, intent) {
            (Subject::Right(asked, _), _) if *asked != ino => false,
            (Subject::Right(_, Intent::Lookup { name: asked, .. }), Intent::Lookup { name, .. })
            | (Subject::Right(_, Intent::Change { name: asked, .. }), Intent::Change { name, .. }) => {
                asked == name
            }
            // That answer grants nothing, and serves only the call that asked.
            (_, Intent::Open(_)) => false,
            (Subject::Right(_, asked), _) => asked == intent,
            _ => false,
        }
    }
}

impl Queries {
    pub(super) fn open(&mut self, shard: ShardId, owner: Option<Ticket>, query: &Query) -> QueryId {
        let subject = match query {
            Query::Right { ino, intent, .. } => Subject::Right(*ino, intent.clone()),
            Query::Numbers { .. } => Subject::Numbers,
            Query::Lock(wants) | Query::LockWithin(wants, _) => Subject::Lock(wants.ino),
            Query::Space | Query::Spaces | Query::Accounts { .. } => Subject::Space,
            Query::Account(top) => Subject::Account(*top),
            Query::Locate { ino, .. } => Subject::Location(*ino),
            Query::Loan => Subject::Loan,
            Query::HoldPacks { borrower, loan, packs } => {
                Subject::Holds((*borrower, *loan, packs.clone()).into())
            }
            Query::Resident(_) => Subject::Resident,
            Query::Announce { ino, .. } => Subject::Announcement(*ino),
        };
        self.last_id = self.last_id.next();
        self.open.insert(self.last_id, OpenQuery { shard, owner, subject, is_repeat: false, parts: None });
        self.last_id
    }

    /// Returns the request for the next.
    pub(super) fn on_part(&mut self, id: QueryId, part: &Part) -> Option<Request> {
        let query = self.open.get_mut(&id)?;
        let Subject::Right(ino, _) = query.subject else { return None };
        let (count, bulk) = &mut **query.parts.get_or_insert_default();
        bulk.apply(part);
        *count += 1;
        Some(Request::NextPart { ino, query: id, parts: *count })
    }

    pub(super) fn on_answer(&mut self, rt: &mut Runtime, id: QueryId) -> Option<OpenQuery> {
        let query = self.open.remove(&id)?;
        rt.waiters_mut().wake(Wait::Answer(id));
        Some(query)
    }

    /// Forgets the queries to `shard`. Calls that still need the answers will ask again.
    pub(super) fn cancel(&mut self, rt: &mut Runtime, shard: ShardId) {
        self.lost_loans.extend(self.find_loan(shard).map(|_| shard));
        for (id, _) in self.open.extract_if(.., |_, query| query.shard == shard) {
            rt.waiters_mut().wake(Wait::Answer(id));
        }
    }

    /// Whether a query for a loan has been cancelled since the last call.
    pub(super) fn take_lost_loan(&mut self, shard: ShardId) -> bool {
        self.lost_loans.remove(&shard)
    }

    pub(crate) fn is_open(&self, id: QueryId) -> bool {
        self.open.contains_key(&id)
    }

    pub(crate) fn is_half_empty(&self) -> bool {
        self.room_in_background() > 0
    }

    /// How many more may be sent that no call waits for.
    pub(crate) fn room_in_background(&self) -> usize {
        (MAX_QUERIES / 2).saturating_sub(self.open.len())
    }

    pub(crate) fn has_room(&self) -> bool {
        self.open.len() < MAX_QUERIES
    }

    pub(super) fn note_repeat(&mut self, id: QueryId) {
        self.open.entry(id).and_modify(|query| query.is_repeat = true);
    }

    pub(crate) fn oldest_of_too_many_repeats(&self) -> Option<QueryId> {
        let repeats = self.open.values().filter(|query| query.is_repeat).count();
        self.find(|query| query.is_repeat).filter(|_| repeats >= MAX_QUERIES / 2)
    }

    /// A query whose grant would serve `intent` too.
    pub(crate) fn find_right(&self, ino: Ino, intent: &Intent) -> Option<QueryId> {
        self.find(|query| query.would_serve(ino, intent))
    }

    /// The same, unless a younger call than `ticket` has sent it.
    pub(crate) fn find_right_as_old_as(&self, ticket: Ticket, ino: Ino, intent: &Intent) -> Option<QueryId> {
        self.find(|query| query.owner <= Some(ticket) && query.would_serve(ino, intent))
    }

    /// The same, among one call's own queries.
    pub(crate) fn find_own_right(&self, owner: Ticket, ino: Ino, intent: &Intent) -> Option<QueryId> {
        self.find(|query| query.owner == Some(owner) && query.would_serve(ino, intent))
    }

    /// Those that may bring names to write, each with its directory.
    pub(crate) fn for_names_to_write(&self) -> impl Iterator<Item = (QueryId, Ino, &OpenQuery)> {
        self.open.iter().filter_map(|(&id, query)| match query.subject {
            Subject::Right(
                dir,
                Intent::Change { .. }
                | Intent::Lookup { creating: Some(_), .. }
                | Intent::Lookup { taking: true, .. },
            ) => Some((id, dir, query)),
            _ => None,
        })
    }

    pub(super) fn has_any_to(&self, shard: ShardId) -> bool {
        self.find(|query| query.shard == shard).is_some()
    }

    pub(super) fn find_numbers(&self, shard: ShardId) -> Option<QueryId> {
        self.find(|query| query.shard == shard && matches!(query.subject, Subject::Numbers))
    }

    pub(crate) fn find_loan(&self, shard: ShardId) -> Option<QueryId> {
        self.find(|query| query.shard == shard && matches!(query.subject, Subject::Loan))
    }

    pub(crate) fn has_any_for_holds(&self, borrower: ShardId) -> bool {
        self.find(|query| matches!(&query.subject, Subject::Holds(asked) if asked.0 == borrower)).is_some()
    }

    /// Whether a query may wait at the shard for a lock, and not crowd out those for rights.
    pub(crate) fn has_room_to_wait(&self) -> bool {
        self.for_locks() < MAX_QUERIES / 4
    }

    /// The same for one that waits only to hear whether a lock stands, or for its unlock.
    pub(crate) fn has_room_to_try(&self) -> bool {
        self.for_locks() < MAX_QUERIES / 2
    }

    fn for_locks(&self) -> usize {
        self.open.values().filter(|query| matches!(query.subject, Subject::Lock(_))).count()
    }

    /// The call's query about how others have a file open.
    pub(crate) fn find_open_modes(&self, owner: Ticket) -> Option<QueryId> {
        self.find(|query| {
            query.owner == Some(owner) && matches!(query.subject, Subject::Right(_, Intent::Open(_)))
        })
    }

    pub(crate) fn find_account(&self, shard: ShardId, top: Ino) -> Option<QueryId> {
        self.find(|query| query.shard == shard && matches!(query.subject, Subject::Account(it) if it == top))
    }

    pub(crate) fn find_resident(&self, owner: Ticket) -> Option<QueryId> {
        self.find(|query| query.owner == Some(owner) && matches!(query.subject, Subject::Resident))
    }

    pub(crate) fn sent_by(&self, owner: Ticket) -> impl Iterator<Item = (QueryId, ShardId)> {
        self.open
            .iter()
            .filter(move |(_, query)| query.owner == Some(owner))
            .map(|(&id, query)| (id, query.shard))
    }

    fn find(&self, matches: impl Fn(&OpenQuery) -> bool) -> Option<QueryId> {
        self.open.iter().find(|(_, query)| matches(query)).map(|(&id, _)| id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::*;

    fn change(text: &str, range: deputy_proto::NameRange) -> Intent {
        Intent::Change { name: name(text), range }
    }

    fn open(queries: &mut Queries, intent: Intent) -> QueryId {
        let (also, prefetch, call_age) = Default::default();
        queries.open(SHARD, None, &Query::Right { ino: DIR, intent, also, prefetch, call_age })
    }

    #[test]
    fn calls_on_one_name_share_a_query_whatever_range_they_would_like() {
        let mut queries = Queries::default();
        let id = open(&mut queries, change("a1", only("a1")));
        assert_eq!(queries.find_right(DIR, &change("a1", prefix("a"))), Some(id));
        assert_eq!(queries.find_right(DIR, &change("a2", prefix("a"))), None);
        assert_eq!(queries.find_right(FILE, &change("a1", only("a1"))), None);
    }

    #[test]
    fn a_cancelled_query_wakes_its_waiters_and_its_answer_is_ignored() {
        let (mut queries, rt) = (Queries::default(), &mut Runtime::default());
        let id = open(&mut queries, Intent::List);
        rt.waiters_mut().insert(Ticket::default(), vec![Wait::Answer(id)], Vec::new());
        queries.cancel(rt, ShardId(1));
        assert!(rt.waiters().oldest_woken().is_none());
        queries.cancel(rt, SHARD);
        assert!(rt.waiters().oldest_woken().is_some());
        assert!(queries.on_answer(rt, id).is_none());
    }
}
