//! The compressions that GNU tar knows by their first bytes. For the rarer ones it takes the programs that tar would run.

use std::io::{self, BufRead, Read};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use flate2::bufread::GzDecoder;

/// `input` begins with `head`.
pub(super) fn decoder(head: &[u8], input: impl BufRead + Send + 'static) -> Result<Box<dyn Read>> {
    let program = match head {
        [0x1f, 0x8b, ..] => return Ok(Box::new(Gzip(Some(GzDecoder::new(input))))),
        [0xfd, b'7', b'z', b'X', b'Z', 0, ..] => {
            return Ok(Box::new(liblzma::bufread::XzDecoder::new_multi_decoder(input)));
        }
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            return Ok(Box::new(zstd::Decoder::with_buffer(input)?));
        }
        [b'B', b'Z', b'h', ..] => "bzip2",
        [0x1f, 0x9d, ..] => "gzip",
        [b'L', b'Z', b'I', b'P', ..] => "lzip",
        [0x89, b'L', b'Z', b'O', ..] => "lzop",
        [0x5d, 0, 0, ..] => "xz",
        _ => return Ok(Box::new(input)),
    };
    Ok(Box::new(Filter::start(program, input).with_context(|| format!("cannot run {program} for it"))?))
}

/// Any number of members, and then any number of zeros, as a tape's blocking leaves them.
struct Gzip<R>(Option<GzDecoder<R>>);

impl<R: BufRead> Read for Gzip<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = &mut self.0 {
            let len = member.read(buffer)?;
            if len > 0 || buffer.is_empty() {
                return Ok(len);
            }
            let mut rest = self.0.take().expect("just read").into_inner();
            if rest.fill_buf()?.first().is_some_and(|&byte| byte != 0) {
                self.0 = Some(GzDecoder::new(rest));
            } else if rest.bytes().find(|byte| !matches!(byte, Ok(0))).transpose()?.is_some() {
                return Err(io::Error::other("something other than zeros follows its gzip data"));
            }
        }
        Ok(0)
    }
}

/// What a program makes of the input. Its end is an error unless the program has read all, and has succeeded.
struct Filter {
    program: &'static str,
    child: Child,
    output: ChildStdout,
    feeder: Option<JoinHandle<io::Result<u64>>>,
}

impl Filter {
    fn start(program: &'static str, mut input: impl Read + Send + 'static) -> io::Result<Filter> {
        let mut child =
            Command::new(program).arg("-d").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let (mut pipe, output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let feeder = thread::Builder::new().spawn(move || io::copy(&mut input, &mut pipe))?;
        Ok(Filter { program, child, output, feeder: Some(feeder) })
    }
}

impl Read for Filter {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.output.read(buffer)?;
        if len > 0 || buffer.is_empty() {
            return Ok(len);
        }
        if !self.child.wait()?.success() {
            return Err(io::Error::other(format!("{} has failed", self.program)));
        }
        match self.feeder.take().map(|it| it.join().expect("it only copies")) {
            // The program may pass over what follows its data.
            Some(Err(error)) if error.kind() != io::ErrorKind::BrokenPipe => Err(error),
            _ => Ok(0),
        }
    }
}
