//! Watching the store's disk for a key that is written twice. On some S3 services that can erase the first write.
//!
//! Each write ends with a rename to its key, and fanotify reports those for a whole file system.

use std::collections::BTreeSet;
use std::fmt;
use std::fs::File;
use std::path::Path;
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use nix::libc::{FAN_REPORT_DFID_NAME, fanotify_event_metadata};
use nix::sys::fanotify::{EventFFlags, Fanotify, InitFlags, MarkFlags, MaskFlags};

/// The kernel merges equal events that are waiting to be read.
const READ_EVERY: Duration = Duration::from_millis(1);
/// Before a directory's handle come the record's header, the file system's id, and the handle's length and type.
const HANDLE_LENGTH_AT: usize = 12;
const HANDLE_AT: usize = 20;

pub(crate) struct Keys(Arc<Watch>);

struct Watch {
    group: Fanotify,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    /// Each is a directory's handle, and a name in it.
    keys: BTreeSet<(Vec<u8>, String)>,
    twice: Vec<String>,
}

impl Keys {
    pub(super) fn watch(disk: &File) -> anyhow::Result<Keys> {
        let flags = InitFlags::FAN_CLOEXEC | InitFlags::FAN_NONBLOCK | InitFlags::FAN_UNLIMITED_QUEUE;
        let group =
            Fanotify::init(flags | InitFlags::from_bits_retain(FAN_REPORT_DFID_NAME), EventFFlags::O_RDONLY)
                .context("cannot watch the store with fanotify")?;
        let flags = MarkFlags::FAN_MARK_ADD | MarkFlags::FAN_MARK_FILESYSTEM;
        group.mark(flags, MaskFlags::FAN_MOVED_TO, disk, None::<&Path>)?;
        let watch = Arc::new(Watch { group, seen: Mutex::default() });
        let weak: Weak<Watch> = Arc::downgrade(&watch);
        thread::spawn(move || {
            while weak.upgrade().inspect(|watch| watch.catch_up()).is_some() {
                thread::sleep(READ_EVERY);
            }
        });
        Ok(Keys(watch))
    }

    pub(crate) fn check(&self) -> anyhow::Result<&Keys> {
        self.0.catch_up();
        let twice = &self.0.seen.lock().unwrap().twice;
        ensure!(twice.is_empty(), "keys in the store were written twice: {twice:?}");
        Ok(self)
    }
}

impl Watch {
    /// The library's own reader leaves out the names.
    fn catch_up(&self) {
        let (mut seen, mut buffer) = (self.seen.lock().unwrap(), [0; 4096]);
        while let Ok(len) = rustix::io::read(&self.group, &mut buffer) {
            let mut events = &buffer[..len];
            while let Some(event) = events.split_off(..length_at(events)).filter(|it| !it.is_empty()) {
                let record = &event[size_of::<fanotify_event_metadata>()..];
                let (dir, name) = record[HANDLE_AT..].split_at(length_at(&record[HANDLE_LENGTH_AT..]));
                let name = String::from_utf8_lossy(name).split('\0').next().unwrap_or_default().to_owned();
                if !seen.keys.insert((dir.into(), name.clone())) {
                    seen.twice.push(name);
                }
            }
        }
    }
}

fn length_at(bytes: &[u8]) -> usize {
    bytes.first_chunk().map_or(0, |&length| u32::from_ne_bytes(length) as usize)
}

impl fmt::Display for Keys {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "Saw {} writes to the store, each to a key of its own.",
            self.0.seen.lock().unwrap().keys.len()
        )
    }
}
