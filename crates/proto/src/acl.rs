//! POSIX access control lists, in the form that Linux gives them as extended attributes.

use bytes::{BufMut, Bytes};

const VERSION: [u8; 4] = 2_u32.to_le_bytes();
const OWNER: u16 = 0x01;
const USER: u16 = 0x02;
const OWNING_GROUP: u16 = 0x04;
const GROUP: u16 = 0x08;
const MASK: u16 = 0x10;
const OTHERS: u16 = 0x20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Acl {
    entries: Vec<Entry>,
    /// Which entries stand for the mode's three classes, from the owner down.
    classes: [usize; 3],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Entry {
    tag: u16,
    perm: u16,
    id: u32,
}

fn encode(entries: &[Entry]) -> Bytes {
    let mut bytes = VERSION.to_vec();
    for entry in entries {
        bytes.put_u16_le(entry.tag);
        bytes.put_u16_le(entry.perm);
        bytes.put_u32_le(entry.id);
    }
    bytes.into()
}

impl Acl {
    pub fn parse(value: &[u8]) -> Option<Acl> {
        let (entries, []) = value.strip_prefix(&VERSION)?.as_chunks() else { return None };
        let entries = Vec::from_iter(entries.iter().map(|&[t0, t1, p0, p1, i0, i1, i2, i3]| Entry {
            tag: u16::from_le_bytes([t0, t1]),
            perm: u16::from_le_bytes([p0, p1]) & 0o7,
            id: u32::from_le_bytes([i0, i1, i2, i3]),
        }));
        let find = |tag| entries.iter().position(|entry| entry.tag == tag);
        let classes = [find(OWNER)?, find(MASK).or(find(OWNING_GROUP))?, find(OTHERS)?];
        Some(Acl { entries, classes })
    }

    /// One that says no more than the mode.
    pub fn of_perm(perm: u16) -> Acl {
        let entries = [OWNER, OWNING_GROUP, OTHERS].map(|tag| Entry { tag, perm: 0, id: u32::MAX });
        Acl { entries: entries.into(), classes: [0, 1, 2] }.with_perm(perm)
    }

    pub fn to_bytes(&self) -> Bytes {
        encode(&self.entries)
    }

    /// What it means on an inode with these owners, in entries that mean the same on any. It is fit only to check access by.
    pub fn to_bytes_naming_owners(&self, uid: u32, gid: u32) -> Bytes {
        let mask = self.entries[self.classes[1]].perm;
        let named = self.entries.iter().filter_map(|&entry| match entry.tag {
            OWNER => Some(Entry { tag: USER, id: uid, ..entry }),
            OWNING_GROUP => Some(Entry { tag: GROUP, id: gid, perm: entry.perm & mask }),
            MASK => None,
            OTHERS => Some(entry),
            _ => Some(Entry { perm: entry.perm & mask, ..entry }),
        });
        encode(&Vec::from_iter(named))
    }

    /// Whether it says more than a mode can.
    pub fn is_extended(&self) -> bool {
        self.entries.len() > self.classes.len()
    }

    /// The nine bits of the mode that go with it.
    pub fn perm(&self) -> u16 {
        self.classes.iter().fold(0, |perm, &class| perm << 3 | self.entries[class].perm)
    }

    /// Whether `uid`, who is not the owner, has all the `wanted` bits on an inode of the group `gid`.
    pub fn allows(&self, uid: u32, is_member: impl Fn(u32) -> bool, gid: u32, wanted: u16) -> bool {
        let [_, mask, others] = self.classes.map(|class| self.entries[class].perm);
        let grants = |entry: &Entry| entry.perm & mask & wanted == wanted;
        if let Some(entry) = self.entries.iter().find(|entry| entry.tag == USER && entry.id == uid) {
            return grants(entry);
        }
        let applies = |entry: &&Entry| match entry.tag {
            OWNING_GROUP => is_member(gid),
            GROUP => is_member(entry.id),
            _ => false,
        };
        let mut groups = self.entries.iter().filter(applies).peekable();
        if groups.peek().is_some() { groups.any(grants) } else { others & wanted == wanted }
    }

    /// What `chmod` makes of it.
    pub fn with_perm(mut self, perm: u16) -> Acl {
        for (class, shift) in self.classes.into_iter().zip([6, 3, 0]) {
            self.entries[class].perm = perm >> shift & 0o7;
        }
        self
    }
}
