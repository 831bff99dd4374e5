//! A log that drops lines rather than wait for its reader. A mount that waits is evicted.

use std::io::{self, Write};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

const MAX_LINES: usize = 4096;
/// How long the end of the process waits for the reader.
const PATIENCE: Duration = Duration::from_secs(10);
const LOOK_INTERVAL: Duration = Duration::from_millis(1);

static UNWRITTEN: AtomicUsize = AtomicUsize::new(0);
static DROPPED: AtomicUsize = AtomicUsize::new(0);

/// Each write is one line for the standard error.
#[derive(Clone)]
pub(super) struct Queue(SyncSender<Vec<u8>>);

impl Queue {
    pub(super) fn start() -> io::Result<Queue> {
        let (queue, lines) = mpsc::sync_channel::<Vec<u8>>(MAX_LINES);
        thread::Builder::new().name("log".into()).spawn(move || {
            for line in lines {
                let _ = io::stderr().write_all(&line);
                if UNWRITTEN.load(SeqCst) == 1 && DROPPED.load(SeqCst) > 0 {
                    tracing::warn!(
                        lines = DROPPED.swap(0, SeqCst),
                        "the log's reader was behind, and has missed some"
                    );
                }
                UNWRITTEN.fetch_sub(1, SeqCst);
            }
        })?;
        Ok(Queue(queue))
    }
}

impl Write for Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        UNWRITTEN.fetch_add(1, SeqCst);
        if self.0.try_send(line.to_vec()).is_err() {
            DROPPED.fetch_add(1, SeqCst);
            UNWRITTEN.fetch_sub(1, SeqCst);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// For the end of the process.
pub(crate) fn drain() {
    let deadline = Instant::now() + PATIENCE;
    while UNWRITTEN.load(SeqCst) > 0 && Instant::now() < deadline {
        thread::sleep(LOOK_INTERVAL);
    }
}
