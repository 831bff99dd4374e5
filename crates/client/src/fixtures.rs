//! Values for the unit tests.

use deputy_proto::{
    Attr, Body, Edits, Grant, Ino, Instant, Kind, Mode, Name, NameRange, OpenMode, Place, Record, ServerId,
    Settings, ShardId, Span, Target, Timestamp,
};

use crate::api::{Config, Now};

pub(crate) const SHARD: ShardId = ShardId(0);
pub(crate) const DIR: Ino = Ino(2);
pub(crate) const FILE: Ino = Ino(3);

pub(crate) fn config() -> Config {
    Config::new(2, vec![ServerId(0), ServerId(1), ServerId(2)], "test".into())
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
    Record::Update { ino, settings: settings(), edits: Edits::new() }
}

/// A grant on [`DIR`], in which each of `names` points to [`FILE`].
pub(crate) fn dir_grant(mode: Mode, span: Span, names: &[&str]) -> Grant {
    let entries = names.iter().map(|name| (name.as_bytes(), file(FILE))).collect();
    let (attr, body) = (Attr::new(Kind::Dir, &settings()), Body::Dir { parent: Ino::ROOT, entries });
    Grant { ino: DIR, mode, span, attr, body, open_elsewhere: OpenMode::READ }
}

pub(crate) fn file_grant(mode: Mode) -> Grant {
    let (attr, body) = (Attr::new(Kind::File, &settings()), Body::File(Default::default()));
    Grant { ino: FILE, mode, span: Span::Whole, attr, body, open_elsewhere: OpenMode::READ }
}
