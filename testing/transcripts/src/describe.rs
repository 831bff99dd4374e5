//! Messages in words, with paths for inode numbers.

use std::collections::BTreeMap;

use deputy_proto::{
    Answer, Batch, Change, Edit, Finding, Grant, Ino, Intent, Lock, LockPurpose, Mode, NameRange, Note,
    OpenMode, Place, Progress, Query, Question, Recall, RecallKind, Record, Reply, Request, Span,
};

use crate::transcript::{Detail, span};

/// Longer lists are cut short.
const MAX_LISTED: usize = 6;

/// The name under which each inode was made, or to which it was last moved.
#[derive(Default)]
pub(crate) struct Paths(BTreeMap<Ino, Place>);

impl Paths {
    pub(crate) fn set(&mut self, ino: Ino, place: Place) {
        self.0.insert(ino, place);
    }

    pub(crate) fn find(&self, path: &str) -> Option<Ino> {
        self.0.keys().copied().rfind(|&ino| self.path(ino) == path)
    }

    fn path(&self, ino: Ino) -> String {
        match self.0.get(&ino) {
            Some(place) => self.place(place),
            None if ino == Ino::ROOT => "/".to_owned(),
            None => format!("inode {ino}"),
        }
    }

    fn place(&self, place: &Place) -> String {
        self.child(place.dir, &place.name)
    }

    fn child(&self, dir: Ino, name: &[u8]) -> String {
        format!("{}/{}", self.path(dir).trim_end_matches('/'), name.escape_ascii())
    }

    fn names(&self, dir: Ino, range: &NameRange) -> String {
        let start = self.child(dir, &range.start);
        if range.is_single() {
            format!("name {start}")
        } else if *range == NameRange::entries() {
            format!("names {}*", self.child(dir, b""))
        } else if range.is_for_one_name() {
            format!("name {start} and longer")
        } else if *range == NameRange::sharing_prefix(&range.start, range.start.len()) {
            format!("names {start}*")
        } else if range.end == NameRange::all().end {
            format!("names from {start} on")
        } else {
            format!("names from {start} to {}", range.end.escape_ascii())
        }
    }

    fn span(&self, ino: Ino, span: &Span) -> String {
        match span {
            Span::Whole => self.path(ino),
            Span::Names(range) if range.is_single() && range.start.is_empty() => {
                format!("anchor {}", self.path(ino))
            }
            Span::Names(range) => self.names(ino, range),
        }
    }

    pub(crate) fn request(&mut self, request: &Request) -> (Detail, String) {
        let text = match request {
            Request::Hello { resume: None, .. } => "hello".to_owned(),
            Request::Hello { resume: Some(_), .. } => "hello again".to_owned(),
            Request::RoutineRenew { .. } => return (Detail::Renewals, "renew".to_owned()),
            Request::Attend(attendance) => {
                return (Detail::Renewals, format!("{attendance:?}").to_lowercase());
            }
            Request::Renew { progress, .. } => {
                let text = match progress {
                    Progress::Done => "renew".to_owned(),
                    Progress::Purging => "renew, still dropping pages".to_owned(),
                    Progress::Answering => "renew, still answering a recall".to_owned(),
                    Progress::Uploading { age, .. } => format!("renew, uploading for {}", span(*age)),
                    Progress::AwaitingShard { shard, .. } => format!("renew, waiting for shard{shard}"),
                };
                return (Detail::Renewals, text);
            }
            Request::Batch(batch) | Request::BatchToVet(batch) => {
                format!("batch {}:{}", batch.seq, self.records(batch))
            }
            Request::Handback(handback) if handback.after.0 == 0 => {
                format!("handback:{}", self.records(&handback.batch))
            }
            Request::Handback(handback) => {
                format!("handback, after batch {}:{}", handback.after, self.records(&handback.batch))
            }
            Request::Query { query, .. } => format!("query: {}", self.query(query)),
            Request::Restate(grants) => {
                let names = grants.iter().map(|grant| self.names(grant.dir, &grant.range));
                format!("restate: {}", shorten(names.collect()).join("; "))
            }
            Request::LockStands { .. } => "that lock stands".to_owned(),
            Request::StoreTrouble(why) => format!("trouble with the store: {why:?}"),
            Request::Leave => "leave".into(),
            Request::PingHome { .. } => "ping the home".into(),
            Request::LookFor { .. } => "look for a token".into(),
            Request::Relay(part) => format!("relay {}", part.contents.pack),
            Request::Bookmark(_) => "bookmark".to_owned(),
            Request::NextPart { .. } => "next part".to_owned(),
            Request::Withdraw { .. } => "answer that query now".to_owned(),
            Request::Goodbye { .. } => "goodbye".to_owned(),
            other => format!("{other:?}"),
        };
        (Detail::Messages, text)
    }

    fn query(&self, query: &Query) -> String {
        match query {
            Query::Right { ino, intent, prefetch: 0, .. } => self.intent(*ino, intent),
            Query::Right { ino, intent, prefetch, .. } => {
                format!("{}, reading {prefetch} ahead", self.intent(*ino, intent))
            }
            Query::Numbers { .. } => "inode numbers".to_owned(),
            Query::Lock(wants) | Query::LockWithin(wants, _) => match wants.purpose {
                LockPurpose::Test => format!("test for locks on {}", self.path(wants.ino)),
                LockPurpose::Try | LockPurpose::Wait | LockPurpose::Poll => {
                    format!("lock {}", self.path(wants.ino))
                }
            },
            Query::Announce { ino, .. } => format!("announce the size of {}", self.path(*ino)),
            Query::Resident(_) => "resident bytes".to_owned(),
            Query::Loan => "a loan".to_owned(),
            Query::HoldPacks { packs, .. } => format!("hold {} packs", packs.len()),
            Query::Space | Query::Spaces => "space".to_owned(),
            Query::Account(top) => format!("the account of {}", self.path(*top)),
            Query::Accounts { .. } => "accounts".to_owned(),
            Query::Locate { ino, .. } => format!("the location of {}", self.path(*ino)),
        }
    }

    fn intent(&self, ino: Ino, intent: &Intent) -> String {
        let wider = |range: &NameRange| match range.is_single() {
            true => String::new(),
            false => format!(" (could use {})", self.names(ino, range)),
        };
        match intent {
            Intent::Stat => format!("stat {}", self.path(ino)),
            Intent::List => format!("list {}", self.path(ino)),
            Intent::Lookup { name, taking: true, .. } => {
                format!("look up {}, to take it", self.child(ino, name))
            }
            Intent::Lookup { name, creating: None, opening: true, .. } => {
                format!("look up {}, to open it", self.child(ino, name))
            }
            Intent::Lookup { name, creating: None, .. } => format!("look up {}", self.child(ino, name)),
            Intent::Lookup { name, creating: Some(range), .. } => {
                format!("look up {}, to create it{}", self.child(ino, name), wider(range))
            }
            Intent::Anchor => format!("anchor {}", self.path(ino)),
            Intent::Whole(wanted) => format!("{} {}", mode(*wanted), self.path(ino)),
            Intent::Change { name, range } => {
                format!("change name {}{}", self.child(ino, name), wider(range))
            }
            Intent::ExactStat => format!("true times of {}", self.path(ino)),
            Intent::Move => format!("move {}", self.path(ino)),
            Intent::Finish => format!("finish {}", self.path(ino)),
            Intent::Flush => format!("have the writers of {} flush", self.path(ino)),
            Intent::Open(_) => format!("who has {} open", self.path(ino)),
        }
    }

    /// On one line if that is short.
    fn records(&mut self, batch: &Batch) -> String {
        let records = batch.decode().expect("a client's own batch decodes");
        let records = shorten(records.iter().map(|record| self.record(record)).collect());
        let line = records.join("; ");
        if line.len() <= 64 { format!(" {line}") } else { format!("\n{}", records.join("\n")) }
    }

    fn record(&mut self, record: &Record) -> String {
        let contents = |edits: &[Edit]| if edits.is_empty() { "" } else { " with contents" };
        match record {
            Record::Create { place, target, edits, .. } => {
                self.0.entry(target.ino).or_insert_with(|| place.clone());
                format!("create {}{}", self.place(place), contents(edits))
            }
            Record::Update { ino, edits, .. } => format!("update {}{}", self.path(*ino), contents(edits)),
            Record::Xattrs { ino, .. } => format!("set the extended attributes of {}", self.path(*ino)),
            Record::Change(change) => self.change(change),
            Record::Downgrade { ino } => format!("downgrade {}", self.path(*ino)),
            Record::Release { ino, span } => format!("release {}", self.span(*ino, span)),
            Record::Narrow { dir, .. } => format!("narrow {}", self.path(*dir)),
            Record::Share { dir } => format!("share {}", self.path(*dir)),
            Record::RecallAck { recall, .. } => format!("ack {}", recall.number()),
            Record::Pin { ino, mode } if *mode == OpenMode::READ => format!("pin {}", self.path(*ino)),
            Record::Pin { ino, .. } => format!("pin {} with its open mode", self.path(*ino)),
            Record::ForfeitAck { .. } => "ack the forfeit".to_owned(),
            Record::Watch { ino, is_watching: true } => format!("watch {}", self.path(*ino)),
            Record::Watch { ino, .. } => format!("stop watching {}", self.path(*ino)),
            Record::Unpin { ino } => format!("unpin {}", self.path(*ino)),
            Record::Stamp { volume, inodes } => {
                format!("put {} inodes into the volume of {}", inodes.len(), self.path(volume.top))
            }
            Record::EndLoans { .. } => "end its loans".to_owned(),
            Record::Birth { ino, .. } => format!("date the birth of {}", self.path(*ino)),
            Record::Charge { charge, inodes } => {
                format!("charge {} inodes to {} quotas", inodes.len(), charge.tops().len())
            }
            Record::BeginCustody { ino } => format!("take custody of the locks on {}", self.path(*ino)),
            Record::Lock { ino, lock } => format!("I have a {} lock on {}", mode(lock.mode), self.path(*ino)),
            Record::EndCustody { ino } => format!("end custody of the locks on {}", self.path(*ino)),
            Record::Resident(it) => format!("{} resident bytes", it.bytes.len()),
            Record::Unlock { ino, .. } => format!("unlock {}", self.path(*ino)),
            Record::Part(change, _) => self.change(change),
            Record::Prepare { txn } => format!("prepare for shard{}", txn.coordinator),
            Record::Commit { .. } => "commit".to_owned(),
            Record::Finish { batch } => format!("batch {batch} has committed"),
        }
    }

    fn change(&self, change: &Change) -> String {
        match change {
            Change::Link { place, target, .. } => {
                format!("link {} as {}", self.path(target.ino), self.place(place))
            }
            Change::Unlink { place, .. } => format!("unlink {}", self.place(place)),
            Change::FirstLink { place, .. } => format!("first link {}", self.place(place)),
            Change::Exchange { sides: [(one, _), (other, _)], .. } => {
                format!("exchange {} and {}", self.place(one), self.place(other))
            }
            Change::Rename { from, to, .. } => format!("rename {} to {}", self.place(from), self.place(to)),
            Change::Relocate { dir, home, .. } => format!("relocate {} to shard{home}", self.path(*dir)),
        }
    }

    pub(crate) fn reply(&self, reply: &Reply) -> (Detail, String) {
        let text = match reply {
            Reply::Welcome { saved, .. } if saved.0 == 0 => "welcome".to_owned(),
            Reply::Welcome { saved, .. } => format!("welcome, saved through batch {saved}"),
            Reply::Renewed { lease, .. } => return (Detail::Renewals, format!("lease of {}", span(*lease))),
            Reply::HandedBack { .. } => return (Detail::Renewals, "saved the handback".to_owned()),
            // It only says how much the client may keep unsaved.
            Reply::Saved { through, .. } if through.0 == 0 => return (Detail::Renewals, "credit".to_owned()),
            Reply::Saved { through, .. } => format!("saved batch {through}"),
            Reply::Answer { answer, .. } => self.answer(answer),
            Reply::Part { .. } => "a part of the answer".to_owned(),
            Reply::Prepared { batch, .. } => format!("prepared batch {batch}"),
            Reply::LockTurn { ino, .. } => format!("your turn to lock {}", self.path(*ino)),
            Reply::CheckLock(_) => "does your lock stand?".to_owned(),
            Reply::LookedFor { verdict, .. } => format!("token: {verdict:?}"),
            Reply::Relayed { is_taken, .. } => format!("relayed: {is_taken}"),
            Reply::Bookmark(_) => "bookmark".to_owned(),
            Reply::Crowded => "bring no more resident bytes".to_owned(),
            Reply::Busy => "move new trees to other shards".to_owned(),
            Reply::AtHome { .. } => "at home".to_owned(),
            Reply::SlowHome => "slow home".to_owned(),
            Reply::Hail => "can you hear me?".to_owned(),
            Reply::Recall(recall) => self.recall(recall),
            Reply::Inquiry(inquiry) => match (inquiry.txn, inquiry.custody) {
                (None, None) => format!("inquiry {}: are you alive?", inquiry.id.number()),
                (None, Some(ino)) => {
                    format!("inquiry {}: give up custody of {}", inquiry.id.number(), self.path(ino))
                }
                (Some(_), _) => format!("inquiry {}: commit now or never", inquiry.id.number()),
            },
            Reply::Urge { ino, call_age } => {
                format!("a call has waited {call_age:?} for {}", self.path(*ino))
            }
            Reply::Forfeited { .. } => "your read rights are forfeit".to_owned(),
            Reply::Overtaken { .. } => "upload again".to_owned(),
            Reply::Ended { saved: Some(saved), .. } => format!("session ended, saved through batch {saved}"),
            other => format!("{other:?}"),
        };
        (Detail::Messages, text)
    }

    fn answer(&self, answer: &Answer) -> String {
        let grant = |grant: &Grant| format!("{} {}", mode(grant.mode), self.span(grant.ino, &grant.span));
        match answer {
            Answer::Granted(grants) => {
                format!("grant: {}", shorten(grants.iter().map(grant).collect()).join("; "))
            }
            Answer::Early { grant: early, .. } => format!("early grant: {}", grant(early)),
            Answer::Glimpse(_) => "glimpse".to_owned(),
            Answer::Moved(home) => format!("moved to shard{home}"),
            Answer::CalledOff => "called off".to_owned(),
            Answer::Finished => "finished".to_owned(),
            Answer::Stalled => "stalled".to_owned(),
            Answer::Flushed => "flushed".to_owned(),
            Answer::Gone => "gone".to_owned(),
            Answer::Numbers(range) => format!("{} inode numbers", range.end.0 - range.start.0),
            Answer::Conflict(None) => "no lock in the way".to_owned(),
            Answer::Conflict(Some(Lock { mode: held, .. })) => {
                format!("a {} lock is in the way", mode(*held))
            }
            Answer::Custody => "take custody of its locks".to_owned(),
            Answer::Within(volume) => format!("it is in the volume of {}", self.path(volume.top)),
            Answer::AskAgain => "ask again".to_owned(),
            Answer::Resident(_) => "resident bytes".to_owned(),
            Answer::Space(_) | Answer::Spaces(_) => "space".to_owned(),
            Answer::Account { account, .. } => {
                format!("{} files, {} bytes", account.used.files, account.used.bytes)
            }
            Answer::Accounts(accounts) => format!("{} accounts", accounts.len()),
            Answer::Located(_) => "location".to_owned(),
            other => format!("{other:?}"),
        }
    }

    fn recall(&self, Recall { id, ino, span, kind, also, with_target, .. }: &Recall) -> String {
        let kind = match kind {
            RecallKind::Flush => "flush",
            RecallKind::Downgrade => "downgrade",
            RecallKind::Revoke => "revoke",
        };
        let also = shorten(also.iter().map(|&ino| self.path(ino)).collect()).join(", ");
        let also = if also.is_empty() { also } else { format!(" (and, if idle, {also})") };
        let target = if *with_target { ", with what it names" } else { "" };
        format!("recall {}: {kind} {}{target}{also}", id.number(), self.span(*ino, span))
    }

    pub(crate) fn note(&self, note: Note) -> String {
        match note {
            Note::Shards { count, .. } => format!("{} of {} shards are open", count.open, count.known),
            Note::Decided { committed, .. } => format!("decided: {}", fate(committed)),
            Note::Finished { .. } => "finished".to_owned(),
            Note::GaveUp { .. } => "gave up on a mount".to_owned(),
            Note::Index { .. } => "index".to_owned(),
            Note::Damaged { pack } => format!("{pack} may be damaged"),
            Note::Prepared { .. } | Note::Finding { finding: Finding::Vote(Some(_)), .. } => {
                "vote".to_owned()
            }
            Note::Question { question: Question::Vote(_), .. } => "what has been prepared?".to_owned(),
            Note::Question { question: Question::HasBegun(_), .. } => "has that move begun?".to_owned(),
            Note::Question { question: Question::Above { dirs, .. }, .. } => {
                format!("what is above {}?", Vec::from_iter(dirs.iter().map(|&it| self.path(it))).join(", "))
            }
            Note::Finding { .. } => "finding".to_owned(),
            Note::Elected { .. } => "a new leader".to_owned(),
            Note::Silent { .. } => "a mount is silent".to_owned(),
            Note::Ping => "ping".to_owned(),
            Note::Serving { .. } => "serving".to_owned(),
            Note::InDoubt { .. } => "in doubt".to_owned(),
            Note::Removed { dir } => format!("{} is removed", self.path(dir)),
            Note::Unforwarded { dir } => format!("no longer forwarding {}", self.path(dir)),
        }
    }
}

fn mode(mode: Mode) -> &'static str {
    match mode {
        Mode::Read => "read",
        Mode::Write => "write",
    }
}

fn fate(committed: bool) -> &'static str {
    if committed { "committed" } else { "aborted" }
}

fn shorten(mut items: Vec<String>) -> Vec<String> {
    if items.len() > MAX_LISTED {
        let more = items.drain(MAX_LISTED - 1..).count();
        items.push(format!("{more} more"));
    }
    items
}
