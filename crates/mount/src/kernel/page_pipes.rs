//! References to a file's cached pages. `splice` puts the page itself into a pipe, where it outlasts a drop, and `tee` reads it again.

use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read};
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use deputy_filesystem::{KeptPage, by_page};
use parking_lot::Mutex;
use rustix::pipe::{SpliceFlags, fcntl_setpipe_size, splice, tee};

/// More would save descriptors, but each look at a page passes all that are before it.
const PAGES_OF_A_PIPE: usize = 64;

/// A write-back often has one page, so several share a pipe. They fill it in turn, since it holds all of its pages until the last is let go.
#[derive(Default)]
pub(super) struct PagePipes(Mutex<Vec<Filling>>);

struct Filling {
    reader: Weak<PipeReader>,
    writer: PipeWriter,
    pages: usize,
    bytes: usize,
}

struct PipedPage {
    pipe: Arc<PipeReader>,
    bytes: Range<usize>,
}

/// What it takes to read a page. To make that takes longer than the read.
struct Scratch {
    reader: PipeReader,
    writer: PipeWriter,
    nowhere: File,
}

static SCRATCH: Mutex<Option<Scratch>> = Mutex::new(None);

impl Scratch {
    fn new() -> io::Result<Scratch> {
        let (reader, writer) = large_pipe()?;
        Ok(Scratch { reader, writer, nowhere: File::options().write(true).open("/dev/null")? })
    }
}

impl PagePipes {
    /// It blocks if the kernel lacks one of them.
    pub(super) fn keep(&self, file: &File, range: Range<u64>) -> io::Result<Vec<Arc<dyn KeptPage>>> {
        let (reader, writer) = io::pipe()?;
        let mut last = self.0.lock().pop();
        let keep = |Range { start: mut offset, end }| {
            let len = (end - offset) as usize;
            whole(len, splice(file, Some(&mut offset), &writer, None, len, SpliceFlags::empty())?)?;
            Ok(Arc::new(Self::append(&mut last, &reader, len)?) as Arc<dyn KeptPage>)
        };
        let pages = by_page(range, rustix::param::page_size() as u64).map(keep).collect();
        self.0.lock().extend(last);
        pages
    }

    fn append(last: &mut Option<Filling>, page: &PipeReader, len: usize) -> io::Result<PipedPage> {
        let with_room = last.take().filter(|it| it.pages < PAGES_OF_A_PIPE);
        let (pipe, Filling { reader, writer, pages, bytes }) =
            match with_room.and_then(|it| Some((it.reader.upgrade()?, it))) {
                Some(found) => found,
                None => {
                    let (pipe, writer) = large_pipe().map(|(reader, writer)| (Arc::new(reader), writer))?;
                    let reader = Arc::downgrade(&pipe);
                    (pipe, Filling { reader, writer, pages: 0, bytes: 0 })
                }
            };
        whole(len, splice(page, None, &writer, None, len, SpliceFlags::NONBLOCK)?)?;
        *last = Some(Filling { reader, writer, pages: pages + 1, bytes: bytes + len });
        Ok(PipedPage { pipe, bytes: bytes..bytes + len })
    }
}

impl KeptPage for PipedPage {
    fn read(&self) -> io::Result<Bytes> {
        let mut spare = SCRATCH.lock();
        // It is put back only if it is empty.
        let scratch = spare.take().map_or_else(Scratch::new, Ok)?;
        let (mut reader, Range { start, end }) = (&scratch.reader, self.bytes.clone());
        whole(end, tee(&*self.pipe, &scratch.writer, end, SpliceFlags::NONBLOCK)?)?;
        whole(start, splice(reader, None, &scratch.nowhere, None, start, SpliceFlags::NONBLOCK)?)?;
        let mut bytes = vec![0; end - start];
        reader.read_exact(&mut bytes)?;
        *spare = Some(scratch);
        Ok(bytes.into())
    }
}

fn large_pipe() -> io::Result<(PipeReader, PipeWriter)> {
    let (reader, writer) = io::pipe()?;
    fcntl_setpipe_size(&writer, PAGES_OF_A_PIPE * rustix::param::page_size())?;
    Ok((reader, writer))
}

fn whole(wanted: usize, moved: usize) -> io::Result<()> {
    if moved == wanted { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}
