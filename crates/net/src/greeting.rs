//! The first frame in each direction. Both start with a magic word and the formats that their sender speaks, in a layout that
//! never changes. Two programs work together if they have a format in common.

use deputy_proto::{ClusterIdentity, Format, Refusal, decode_next};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::version::Version;

/// The largest first frame, in this version or any other.
pub const MAX_GREETING_BYTES: usize = 1024;
const MAGIC: [u8; 6] = *b"deputy";
const NEWEST: u16 = Format::NEWEST.number();
const OLDEST: u16 = Format::OLDEST_WRITTEN.number();

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// Requests and replies, for all shards.
    Sessions,
    /// What one server sends to another.
    Peer,
    /// An operator's calls.
    Admin,
    /// One roster, from a server that is too new to be known as a peer.
    Introduction,
    /// Requests and replies for all shards, which the server forwards as the client's home.
    Home,
    /// What a home forwards.
    Trunk,
}

#[derive(Serialize)]
struct Preface {
    magic: [u8; 6],
    newest: [u8; 2],
    oldest: [u8; 2],
}

impl Preface {
    const OURS: Preface =
        Preface { magic: MAGIC, newest: NEWEST.to_le_bytes(), oldest: OLDEST.to_le_bytes() };

    /// What follows in `frame` if we have a format in common, or else its sender's newest. A later build may add more.
    fn open<T: DeserializeOwned>(frame: &[u8]) -> Result<Result<T, u16>, Refusal> {
        let (newest, rest) = frame
            .strip_prefix(&MAGIC)
            .and_then(<[u8]>::split_first_chunk)
            .ok_or_else(|| Refusal::Malformed("the first message is not a greeting".into()))?;
        match (u16::from_le_bytes(*newest), rest.split_first_chunk()) {
            (OLDEST.., Some((oldest, mut rest))) if u16::from_le_bytes(*oldest) <= NEWEST => {
                decode_next(&mut rest)
                    .map(Ok)
                    .map_err(|error| Refusal::Malformed(format!("greeting: {error}")))
            }
            (newest, _) => Ok(Err(newest)),
        }
    }
}

/// From whoever dialled, who may go on without waiting for the reply.
#[derive(Serialize)]
pub struct Greeting(Preface, ClusterIdentity, Purpose, Version);

impl Greeting {
    pub fn new(cluster: ClusterIdentity, purpose: Purpose) -> Greeting {
        Greeting(Preface::OURS, cluster, purpose, Version::ours())
    }

    pub fn read(frame: &[u8], ours: ClusterIdentity) -> Result<(Purpose, Version), Refusal> {
        let (theirs, purpose) =
            Preface::open(frame)?.map_err(|theirs| Refusal::Version { theirs, ours: NEWEST })?;
        if ours == theirs { Ok(purpose) } else { Err(Refusal::OtherCluster { theirs, ours }) }
    }
}

/// The server's answer. After a refusal it closes the connection.
#[derive(Serialize)]
pub struct GreetingReply(Preface, Result<(), Refusal>);

impl GreetingReply {
    pub fn new(admission: Result<(), Refusal>) -> GreetingReply {
        GreetingReply(Preface::OURS, admission)
    }

    pub fn read(frame: &[u8]) -> Result<(), Refusal> {
        // Another version's refusal may be encoded differently, so word it here, as that server would.
        Preface::open(frame)?.map_err(|servers| Refusal::Version { theirs: NEWEST, ours: servers })?
    }

    /// The same, and returns the number of the server's newest format.
    pub(crate) fn read_format(frame: &[u8]) -> Result<u16, Refusal> {
        GreetingReply::read(frame).map(|()| u16::from_le_bytes([frame[MAGIC.len()], frame[MAGIC.len() + 1]]))
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::encode;

    use super::*;

    const CLUSTER: ClusterIdentity = ClusterIdentity { id: [7; 16], shards: 2 };

    #[test]
    fn the_preface_is_pinned() {
        let bytes = encode(&Greeting::new(CLUSTER, Purpose::Admin));
        assert_eq!(
            bytes[..10],
            [b"deputy".as_slice(), &NEWEST.to_le_bytes(), &OLDEST.to_le_bytes()].concat()
        );
        assert_eq!(Greeting::read(&bytes, CLUSTER), Ok((Purpose::Admin, Version::ours())));
    }

    #[test]
    fn a_greeting_is_taken_only_from_a_build_that_has_a_format_in_common() {
        let is_taken = |oldest: u16, newest: u16| {
            let preface =
                Preface { magic: MAGIC, newest: newest.to_le_bytes(), oldest: oldest.to_le_bytes() };
            let greeting = Greeting(preface, CLUSTER, Purpose::Peer, Version::ours());
            Greeting::read(&encode(&(greeting, "and more")), CLUSTER).is_ok()
        };
        assert!(is_taken(NEWEST, NEWEST + 1) && is_taken(OLDEST - 1, OLDEST));
        assert!(!is_taken(NEWEST + 1, NEWEST + 2) && !is_taken(OLDEST - 2, OLDEST - 1));
    }

    #[test]
    fn a_greeting_of_format_6_is_refused_as_too_old() {
        let refusal = Greeting::read(b"deputy\x06\x00\x00", CLUSTER).unwrap_err().to_string();
        assert!(refusal.contains("format 6, which is too old"), "{refusal}");
    }

    #[test]
    fn both_ends_name_both_versions_whatever_follows() {
        let future = b"deputy\xe7\x03\xff\xff\xff";
        assert_eq!(Greeting::read(future, CLUSTER), Err(Refusal::Version { theirs: 999, ours: NEWEST }));
        assert_eq!(GreetingReply::read(future), Err(Refusal::Version { theirs: NEWEST, ours: 999 }));
    }
}
