//! A large shared library counts as a running program: its pages stay cached, and other mounts can't write it.
//!
//! Each `mmap` through any other descriptor has the kernel drop all of the file's pages, for every process that uses them.

use std::pin::pin;
use std::time::Duration;

use deputy_client::{Opened, op};
use deputy_proto::OpenMode;
use futures_util::future::{Either, select};

use super::pieces::join;
use super::{Origin, Server};
use crate::host::Host;

/// To read a smaller one again costs little.
const LARGE_BYTES: u64 = 128 << 10;
/// An ELF header up to its `e_type`.
const HEAD_BYTES: u32 = 18;
const ET_DYN: u8 = 3;
/// No `open` waits out an outage of the store.
const PATIENCE: Duration = Duration::from_millis(250);

impl<H: Host> Server<H> {
    /// Returns another descriptor in place of `opened`, if that is a large library's, and no other mount is writing it.
    pub(super) async fn reopen_if_library(&self, origin: Origin, opened: Opened) -> Opened {
        if opened.mode != OpenMode::MAP_READ || opened.stat.attr.size < LARGE_BYTES {
            return opened;
        }
        match Box::pin(self.open_library(origin, &opened)).await {
            Some(library) => {
                self.host.close(opened.handle);
                library
            }
            None => opened,
        }
    }

    async fn open_library(
        &self,
        origin: Origin,
        &Opened { handle, ref stat, .. }: &Opened,
    ) -> Option<Opened> {
        let read =
            pin!(self.call(origin, op::Read { handle, offset: 0, len: HEAD_BYTES, fills_pages: false }));
        let head = match select(read, pin!(self.host.sleep(PATIENCE))).await {
            Either::Left((head, _)) => head,
            Either::Right((_, read)) => {
                self.host.interrupt(origin.id);
                read.await
            }
        };
        if !matches!(join(head.ok()?)[..], [0x7f, b'E', b'L', b'F', .., ET_DYN, 0]) {
            return None;
        }
        let run = op::Open { ino: stat.ino, mode: OpenMode::EXECUTE };
        self.call(Origin { is_exempt: true, ..origin }, run).await.ok()
    }
}
