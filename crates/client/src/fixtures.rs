//! Values for the unit tests.

use std::time::Duration;

use deputy_proto::{
    Answer, Attr, Birth, Body, Edits, Grant, Ino, Instant, Kind, Mode, Name, NameRange, OpenMode, Place,
    Record, Reply, Request, Seq, ServerId, SessionId, Settings, ShardId, Span, Target, Timestamp,
};

use crate::api::{Config, Event, Now};
use crate::cache::Cache;
use crate::handles::Handles;
use crate::runtime::Runtime;
use crate::session::Sessions;
use crate::writeback::Writeback;

pub(crate) const SHARD: ShardId = ShardId(0);
pub(crate) const DIR: Ino = Ino(2);
pub(crate) const FILE: Ino = Ino(3);

pub(crate) fn config() -> Config {
    let config = Config::new(2, vec![ServerId(0), ServerId(1), ServerId(2)], "test".into());
    // A test's few bytes stand for a large file.
    Config { max_resident_bytes: 0, ..config }
}

/// So many milliseconds into the test, which starts well after the clock's origin.
pub(crate) fn ms(millis: u64) -> Instant {
    Instant((1_000_000 + millis) * 1_000_000)
}

pub(crate) fn at(millis: u64) -> Now {
    Now { instant: ms(millis), wall: Timestamp(ms(millis).0 as i64) }
}

pub(crate) fn name(text: &str) -> Name {
    Name::new(text.as_bytes()).unwrap()
}

pub(crate) fn place(dir: Ino, text: &str) -> Place {
    Place { dir, name: name(text) }
}

pub(crate) fn only(text: &str) -> NameRange {
    NameRange::only(&name(text))
}

pub(crate) fn prefix(text: &str) -> NameRange {
    NameRange::sharing_prefix(&name(text), text.len())
}

pub(crate) fn settings() -> Settings {
    let time = Timestamp(0);
    Settings { perm: 0o755, uid: 0, gid: 0, size: 0, atime: time, mtime: time, ctime: time }
}

pub(crate) fn file(ino: Ino) -> Target {
    Target { ino, kind: Kind::File }
}

pub(crate) fn update(ino: Ino) -> Record {
    update_with(ino, Edits::new())
}

pub(crate) fn update_with(ino: Ino, edits: Edits) -> Record {
    Record::Update { ino, settings: settings(), edits }
}

/// A grant on [`DIR`], in which each of `names` points to [`FILE`].
pub(crate) fn dir_grant(mode: Mode, span: Span, names: &[&str]) -> Grant {
    let entries = names.iter().map(|name| (name.as_bytes(), file(FILE))).collect();
    let (attr, body) = (Attr::new(Kind::Dir, &settings()), Body::Dir { parent: Ino::ROOT, entries });
    Grant {
        birth: Birth::UNKNOWN,
        ino: DIR,
        mode,
        span,
        attr,
        xattrs: Default::default(),
        body,
        open_elsewhere: OpenMode::READ,
        is_watched: false,
        is_in_use: false,
        volume: None,
        charge: Default::default(),
        is_remote: false,
    }
}

pub(crate) fn file_grant(mode: Mode) -> Grant {
    let (attr, body) = (Attr::new(Kind::File, &settings()), Body::File(Default::default()));
    Grant {
        birth: Birth::UNKNOWN,
        ino: FILE,
        mode,
        span: Span::Whole,
        attr,
        xattrs: Default::default(),
        body,
        open_elsewhere: OpenMode::READ,
        is_watched: false,
        is_in_use: false,
        volume: None,
        charge: Default::default(),
        is_remote: false,
    }
}

/// What a [`Writeback`] needs, with a session on [`SHARD`] that has inode numbers and one grant.
pub(crate) struct Rig {
    rt: Runtime,
    sessions: Sessions,
    cache: Cache,
    handles: Handles,
}

impl Rig {
    pub(crate) fn holding(grant: Grant) -> Rig {
        Rig::holding_with(config(), grant)
    }

    pub(crate) fn holding_with(config: Config, grant: Grant) -> Rig {
        let (mut rt, mut sessions, mut cache) =
            (Runtime::default(), Sessions::new(&config), Cache::new(&config));
        rt.set_now(at(0));
        let _ = sessions.ensure_attached(&mut rt, SHARD);
        while let Some(Event::Send { server, request, .. }) = next_event(&mut rt) {
            let saved = Seq(0);
            let reply = match request {
                Request::Hello { sent, .. } => Reply::Welcome {
                    era: 0,
                    sent,
                    session: SessionId(1),
                    saved,
                    lease: Duration::from_secs(60),
                    term: 1,
                },
                Request::Query { id, .. } => Reply::Answer {
                    id,
                    saved,
                    at: Default::default(),
                    parts: 0,
                    answer: Answer::Numbers(Ino(100)..Ino(9000)),
                },
                other => panic!("{other:?}"),
            };
            sessions.on_reply(&mut rt, server, SHARD, reply);
            sessions.refill_numbers(&mut rt, SHARD);
        }
        cache.install(&mut rt, SHARD, Seq(0), grant);
        Rig { rt, sessions, cache, handles: Handles::default() }
    }

    pub(crate) fn writeback(&mut self) -> Writeback<'_> {
        Writeback {
            rt: &mut self.rt,
            sessions: &mut self.sessions,
            cache: &mut self.cache,
            handles: &mut self.handles,
        }
    }
}

/// Takes the events, and describes each upload, batch and handback by its size or its kinds of record.
pub(crate) fn outgoing(rt: &mut Runtime) -> Vec<String> {
    let kinds = |batch: deputy_proto::Batch| {
        let kind = |record| format!("{record:?}").chars().take_while(char::is_ascii_alphabetic).collect();
        batch.decode().unwrap().into_iter().map(kind).collect::<Vec<String>>().join(" ")
    };
    let describe = |event| match event {
        Event::Upload { parts, .. } => format!("upload {}", parts.concat().len()),
        Event::Send { request: Request::Batch(batch) | Request::BatchToVet(batch), .. } => {
            format!("batch {}", kinds(batch))
        }
        Event::Send { request: Request::Handback(handback), .. } => {
            format!("handback {}", kinds(handback.batch))
        }
        other => panic!("{other:?}"),
    };
    std::iter::from_fn(|| next_event(rt)).map(describe).collect()
}

/// It skips what is only for the caches of packs.
pub(crate) fn next_event(rt: &mut Runtime) -> Option<Event> {
    std::iter::from_fn(|| rt.poll_event()).find(|it| !matches!(it, Event::Era { .. }))
}
