//! Reading what GNU tar writes, in the caller's own process.
//!
//! The `tar` crate decodes the headers. Its own loop over them would fill holes in, knows nothing of those in the format `posix`,
//! and stumbles over a line break in a name there.

use std::collections::HashMap;
use std::io::{self, BufRead, BufReader, Read, Write};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use deputy_filesystem::{Item, Member, MemberKind};
use deputy_proto::{Kind, Timestamp};
use nix::unistd::{Group, User, getegid, geteuid};
use tar::{EntryType, Header};

use super::compression;
use super::frames::Sender;
use super::sparse::{BLOCK_BYTES, Layout};

const BUFFER_BYTES: usize = 256 << 10;
/// Of the records that describe one member, and of a long name.
const MAX_EXTENSION_BYTES: u64 = 64 << 20;
const MAX_PATH_BYTES: usize = 64 << 10;
/// Where a header has six bytes of magic, and then two of a version.
const MAGIC_AT: usize = 257;

/// Keywords and values that override a header's. The last of each counts.
#[derive(Clone, Default)]
struct Records(Vec<(Vec<u8>, Bytes)>);

/// The users and groups that have been looked up, by name.
type Ids = HashMap<Vec<u8>, Option<u32>>;

struct Archive<R> {
    input: R,
    ids: [Ids; 2],
}

/// Decompresses `input` if need be, and sends its members.
pub(super) fn send(mut input: impl Read + Send + 'static, to: &mut Sender<impl Write>) -> Result<()> {
    let mut head = Vec::new();
    input.by_ref().take(BLOCK_BYTES).read_to_end(&mut head)?;
    ensure!(!head.is_empty(), "it is empty");
    let is_plain = head.len() as u64 == BLOCK_BYTES && is_sound(Header::from_byte_slice(&head));
    let input = BufReader::with_capacity(BUFFER_BYTES, io::Cursor::new(head.clone()).chain(input));
    let decoder = if is_plain { Box::new(input) } else { compression::decoder(&head, input)? };
    let mut archive =
        Archive { input: BufReader::with_capacity(BUFFER_BYTES, decoder), ids: Default::default() };
    archive.send(to).map_err(|error| match error.downcast_ref::<io::Error>().map(io::Error::kind) {
        Some(io::ErrorKind::UnexpectedEof) => anyhow::anyhow!("the archive is cut short"),
        _ => error,
    })
}

impl<R: BufRead> Archive<R> {
    fn send(&mut self, to: &mut Sender<impl Write>) -> Result<()> {
        let (mut header, mut global, mut records) =
            (Header::new_old(), Records::default(), Records::default());
        loop {
            // Some writers leave out the blocks of zeros at the end.
            if self.input.fill_buf()?.is_empty() && records.0.len() == global.0.len() {
                return Ok(());
            }
            self.input.read_exact(header.as_mut_bytes())?;
            if header.as_bytes() == &[0; BLOCK_BYTES as usize] {
                // A compressed stream's checksum is at its end, and a pipe's writer must be let finish.
                return Ok(io::copy(&mut self.input, &mut io::sink()).map(drop)?);
            }
            ensure!(is_sound(&header), "this is damaged, or no tar archive");
            conform(&mut header);
            match header.entry_type() {
                EntryType::GNULongName => records.add_name(b"path", self.extension(&header)?),
                EntryType::GNULongLink => records.add_name(b"linkpath", self.extension(&header)?),
                EntryType::XHeader => records.parse(self.extension(&header)?)?,
                EntryType::XGlobalHeader => {
                    global.parse(self.extension(&header)?)?;
                    records = global.clone();
                }
                _ => {
                    let path = records.get("GNU.sparse.name").or(records.get("path")).cloned();
                    let path = path.unwrap_or_else(|| header.path_bytes().into_owned().into());
                    self.member(&header, &records, path.clone(), to)
                        .with_context(|| path.escape_ascii().to_string())?;
                    records = global.clone();
                }
            }
        }
    }

    fn extension(&mut self, header: &Header) -> Result<Bytes> {
        let len: u64 = field(&header.as_old().size)?;
        ensure!(len <= MAX_EXTENSION_BYTES, "a member's description has over {MAX_EXTENSION_BYTES} bytes");
        let mut bytes = vec![0; len.next_multiple_of(BLOCK_BYTES) as usize];
        self.input.read_exact(&mut bytes)?;
        Ok(Bytes::from(bytes).split_to(len as usize))
    }

    fn member(
        &mut self,
        header: &Header,
        records: &Records,
        path: Bytes,
        to: &mut Sender<impl Write>,
    ) -> Result<()> {
        let stored = match header.entry_type().as_byte() {
            b'V' => return Ok(()),
            b'1' | b'5' => 0,
            _ => records.number("size")?.map_or_else(|| field(&header.as_old().size), Ok)?,
        };
        let link = records.get("linkpath").cloned();
        let link = link.unwrap_or_else(|| header.link_name_bytes().unwrap_or_default().into_owned().into());
        ensure!(path.len().max(link.len()) <= MAX_PATH_BYTES, "its name or link is too long");
        let special = |kind| Ok::<_, anyhow::Error>(MemberKind::Special { kind, device: device(header)? });
        let mut layout = None;
        let kind = match header.entry_type().as_byte() {
            b'1' => MemberKind::Link(link),
            b'2' => MemberKind::Symlink(link),
            b'3' => special(Kind::CharDevice)?,
            b'4' => special(Kind::BlockDevice)?,
            b'6' => MemberKind::Special { kind: Kind::Fifo, device: 0 },
            b'5' | b'D' => MemberKind::Dir,
            b'M' => bail!("it begins in another volume"),
            _ if path.ends_with(b"/") => MemberKind::Dir,
            _ => MemberKind::File { size: layout.insert(self.layout(header, records, stored)?).size },
        };
        let mtime = match records.get("mtime") {
            Some(text) => parse_time(text).context("its time is no number")?,
            None => Timestamp(field::<i64>(&header.as_old().mtime)?.saturating_mul(1_000_000_000)),
        };
        let ([uid, gid], perm) =
            (self.owners(header, records)?, field::<i64>(&header.as_old().mode)? as u16 & 0o7777);
        to.send(&Item::Member(Member { path, kind, perm, uid, gid, mtime }))?;
        let mut skipped = stored.wrapping_neg() % BLOCK_BYTES;
        match layout {
            Some(Layout { runs, .. }) => {
                runs.into_iter().try_for_each(|[offset, len]| to.copy(&mut self.input, offset, len))?;
                to.send(&Item::End)?;
            }
            None => skipped = skipped.saturating_add(stored),
        }
        let is_whole = io::copy(&mut self.input.by_ref().take(skipped), &mut io::sink())? == skipped;
        if is_whole { Ok(()) } else { Err(io::Error::from(io::ErrorKind::UnexpectedEof).into()) }
    }

    fn layout(&mut self, header: &Header, records: &Records, stored: u64) -> Result<Layout> {
        if let Some(header) = header.as_gnu().filter(|_| header.entry_type().is_gnu_sparse()) {
            return Layout::of_header(header, &mut self.input, stored);
        }
        if let Some(size) = records.number("GNU.sparse.realsize")? {
            return Layout::of_lines(size, &mut self.input, stored);
        }
        let Some(size) = records.number("GNU.sparse.size")? else { return Ok(Layout::dense(stored)) };
        let is_of_map =
            |key: &[u8]| matches!(key, b"GNU.sparse.map" | b"GNU.sparse.offset" | b"GNU.sparse.numbytes");
        let lists = records.0.iter().filter(|(key, _)| is_of_map(key));
        let numbers = lists.flat_map(|(_, list)| list.split(|&byte| byte == b',')).map(parse_number);
        Layout::new(size, &numbers.collect::<Result<Vec<_>>>()?, stored)
    }

    /// A name that this machine knows counts, rather than the number. The highest number leaves a file to its maker, as in `chown`.
    fn owners(&mut self, header: &Header, records: &Records) -> Result<[u32; 2]> {
        let id = |known: &mut Ids,
                  [name_key, key]: [&str; 2],
                  name,
                  (number, own): (&[u8], u32),
                  find: fn(&str) -> _| {
            let name: &[u8] = records.get(name_key).map(|it| &it[..]).or(name).unwrap_or_default();
            if !known.contains_key(name) {
                known.insert(name.to_vec(), str::from_utf8(name).ok().and_then(find));
            }
            match known[name] {
                Some(id) => Ok(id),
                None => match records.number(key)?.map_or_else(|| field(number), Ok)?.try_into() {
                    Ok(u32::MAX) => Ok(own),
                    id => id.context("its owner's number is too large"),
                },
            }
        };
        let [users, groups] = &mut self.ids;
        let user = |name: &str| Some(User::from_name(name).ok()??.uid.as_raw());
        let group = |name: &str| Some(Group::from_name(name).ok()??.gid.as_raw());
        Ok([
            id(
                users,
                ["uname", "uid"],
                header.username_bytes(),
                (&header.as_old().uid, geteuid().as_raw()),
                user,
            )?,
            id(
                groups,
                ["gname", "gid"],
                header.groupname_bytes(),
                (&header.as_old().gid, getegid().as_raw()),
                group,
            )?,
        ])
    }
}

impl Records {
    fn get(&self, key: &str) -> Option<&Bytes> {
        self.0.iter().rfind(|it| it.0 == key.as_bytes()).map(|it| &it.1).filter(|it| !it.is_empty())
    }

    fn number(&self, key: &str) -> Result<Option<u64>> {
        self.get(key).map(|text| parse_number(text)).transpose()
    }

    fn add_name(&mut self, key: &[u8], mut name: Bytes) {
        name.truncate(name.iter().take_while(|&&byte| byte != 0).count());
        self.0.push((key.to_vec(), name));
    }

    /// Each is `LENGTH KEY=VALUE` and a line break, and its length counts all of that.
    fn parse(&mut self, mut text: Bytes) -> Result<()> {
        let next = |text: &mut Bytes| {
            let start = text.iter().position(|&byte| byte == b' ')? + 1;
            let len = usize::try_from(parse_number(&text[..start - 1]).ok()?).ok()?;
            let equals =
                start + text.get(start..len)?.strip_suffix(b"\n")?.iter().position(|&byte| byte == b'=')?;
            let record = text.split_to(len);
            Some((record[start..equals].to_vec(), record.slice(equals + 1..len - 1)))
        };
        while !text.is_empty() {
            self.0.push(next(&mut text).context("an extended header is damaged")?);
        }
        Ok(())
    }
}

/// GNU tar knows the format `ustar` by its magic alone, and Solaris's extended header for the one of `posix`. The `tar` crate would
/// pass over the start of a path, the names of the owners and the numbers of a device.
fn conform(header: &mut Header) {
    let bytes = header.as_mut_bytes();
    if bytes[MAGIC_AT..].starts_with(b"ustar\0") {
        bytes[MAGIC_AT..][6..8].copy_from_slice(b"00");
    }
    if header.entry_type().as_byte() == b'X' {
        header.set_entry_type(EntryType::XHeader);
    }
}

/// Old programs have summed the bytes as signed ones.
fn is_sound(header: &Header) -> bool {
    let mut blanked = header.clone();
    blanked.as_old_mut().cksum.fill(b' ');
    let sum = |value: fn(&u8) -> i64| blanked.as_bytes().iter().map(value).sum::<i64>();
    let sums = [sum(|&byte| byte.into()), sum(|&byte| byte.cast_signed().into())];
    field(&header.as_old().cksum).is_ok_and(|sum| sums.contains(&sum))
}

/// A header's number: octal, or in base 256 if its first bit is set. One that is blank is 0, as npm and Cargo leave some.
fn field<T: TryFrom<i128>>(bytes: &[u8]) -> Result<T> {
    let number = match bytes {
        [first @ 0x80..=0xff, rest @ ..] => Some(
            rest.iter()
                .fold(i128::from((first << 1).cast_signed() >> 1), |high, &low| high << 8 | i128::from(low)),
        ),
        _ => {
            let text = bytes.strip_prefix(&[0]).unwrap_or(bytes).trim_ascii_start();
            let mut digits = text.iter().take_while(|&&byte| byte != 0 && !byte.is_ascii_whitespace());
            digits.try_fold(0, |high, &digit| Some(high << 3 | i128::from(char::from(digit).to_digit(8)?)))
        }
    };
    number
        .and_then(|it| it.try_into().ok())
        .with_context(|| format!("`{}` is no fit number", bytes.escape_ascii()))
}

/// In the encoding that FUSE has.
fn device(header: &Header) -> Result<u32> {
    let numbers = header.as_ustar().map(|it| (it.dev_major, it.dev_minor));
    let (major, minor) =
        numbers.or(header.as_gnu().map(|it| (it.dev_major, it.dev_minor))).unwrap_or_default();
    u32::try_from(rustix::fs::makedev(field(&major)?, field(&minor)?))
        .context("its device number is too large")
}

fn parse_number(text: &[u8]) -> Result<u64> {
    let number = str::from_utf8(text).ok().and_then(|text| text.parse().ok());
    number.with_context(|| format!("`{}` is no number", text.escape_ascii()))
}

/// Seconds, with a sign and a fraction if need be. Like tar, it stops at anything else, such as an exponent from Python.
fn parse_time(text: &[u8]) -> Option<Timestamp> {
    let text = str::from_utf8(text).ok()?;
    let mut parts = text.split(|it: char| !it.is_ascii_digit() && !"-.".contains(it)).next()?.split('.');
    let (seconds, fraction) = (parts.next().filter(|it| !it.is_empty())?, parts.next().unwrap_or(""));
    let nanos: i128 = format!("{seconds}{fraction:0<9.9}").parse().ok()?;
    Some(Timestamp(nanos.clamp(i64::MIN.into(), i64::MAX.into()) as i64))
}
