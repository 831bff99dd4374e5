//! One actor's record on disk: a compressed stream of lines, readable while it grows.
//!
//! A record that lacks its last line, because the actor still runs or was killed, is complete up to the end
//! of its last event.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::{Actor, Call, Event, MILLISECOND, Time};

pub(crate) const EXTENSION: &str = "record";
const MAGIC: &[u8] = b"deputy check record 4\n";
const FLUSH_EVERY: i64 = 1000 * MILLISECOND;

#[derive(Serialize, Deserialize)]
enum Line {
    /// `gap` runs from the end of the previous event.
    Event {
        round: u32,
        gap: i64,
        length: i64,
        call: Call,
        errno: u8,
    },
    End,
}

impl Actor {
    pub(crate) fn record_in(self, dir: &Path) -> PathBuf {
        dir.join(format!("{self}.{EXTENSION}"))
    }
}

pub(crate) struct Writer {
    out: zstd::Encoder<'static, File>,
    last: Time,
    flushed: Time,
}

impl Writer {
    pub(crate) fn create(path: &Path, actor: Actor) -> anyhow::Result<Writer> {
        let begin = || {
            let mut out = zstd::Encoder::new(File::create_new(path)?, 6)?;
            out.write_all(MAGIC)?;
            postcard::to_io(&actor, &mut out).map_err(io::Error::other)?;
            out.flush().map(|()| out)
        };
        let out = begin().with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Writer { out, last: Time(0), flushed: Time(0) })
    }

    pub(crate) fn write(&mut self, event: Event) -> io::Result<()> {
        let Event { round, start, end, call, error } = event;
        let errno = error.map_or(0, |errno| errno.raw_os_error() as u8);
        self.write_line(&Line::Event { round, gap: start - self.last, length: end - start, call, errno })?;
        self.last = end;
        if end - self.flushed > FLUSH_EVERY {
            self.flushed = end;
            self.out.flush()?;
        }
        Ok(())
    }

    pub(crate) fn finish(mut self) -> io::Result<()> {
        self.write_line(&Line::End)?;
        self.out.finish()?.sync_all()
    }

    fn write_line(&mut self, line: &Line) -> io::Result<()> {
        self.out.write_all(&postcard::to_stdvec(line).map_err(io::Error::other)?)
    }
}

pub(crate) struct Record {
    pub actor: Actor,
    pub events: Vec<Event>,
    pub is_finished: bool,
}

impl Record {
    pub(crate) fn read(path: &Path) -> anyhow::Result<Record> {
        Record::decode(path).with_context(|| format!("cannot read {}", path.display()))
    }

    fn decode(path: &Path) -> anyhow::Result<Record> {
        let mut bytes = Vec::new();
        match zstd::Decoder::new(File::open(path)?)?.read_to_end(&mut bytes) {
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error.into()),
            _ => ensure!(bytes.starts_with(MAGIC), "it is not a record of this version"),
        }
        let (actor, mut rest) = postcard::take_from_bytes(&bytes[MAGIC.len()..])?;
        let mut record = Record { actor, events: Vec::new(), is_finished: false };
        let mut last = Time(0);
        while !record.is_finished {
            match postcard::take_from_bytes(rest) {
                Ok((Line::Event { round, gap, length, call, errno }, after)) => {
                    let within = |time: i64| Time(time.clamp(0, Time::NEVER.0));
                    let start = within(last.0.saturating_add(gap));
                    last = within(start.0.saturating_add(length.max(0)));
                    let error = (errno != 0).then(|| Errno::from_raw_os_error(errno.into()));
                    record.events.push(Event { round, start, end: last, call, error });
                    rest = after;
                }
                Ok((Line::End, _)) => record.is_finished = true,
                Err(postcard::Error::DeserializeUnexpectedEnd) => break,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Role, SECOND, Worker};

    #[test]
    fn a_record_is_readable_before_and_after_it_is_finished() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("a");
        let actor = Actor { worker: Worker(3), role: Role::Sharer };
        let (start, end) = (Time(5 * SECOND), Time(6 * SECOND));
        let event = Event { round: 1, start, end, call: Call::Syncfs, error: Some(Errno::IO) };
        let mut writer = Writer::create(&path, actor).unwrap();
        writer.write(event.clone()).unwrap();

        let record = Record::read(&path).unwrap();
        assert_eq!((record.actor, record.events, record.is_finished), (actor, vec![event], false));
        writer.finish().unwrap();
        assert!(Record::read(&path).unwrap().is_finished);
    }
}
