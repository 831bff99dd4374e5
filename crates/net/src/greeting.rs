//! The first frame in each direction. Both start with a magic word and a version, whose layout never changes.

use deputy_proto::{ClusterIdentity, Refusal, VERSION, decode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The largest first frame, in this version or any other.
pub const MAX_GREETING_BYTES: usize = 1024;
const MAGIC: [u8; 6] = *b"deputy";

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
}

#[derive(Serialize)]
struct Preface {
    magic: [u8; 6],
    version: [u8; 2],
}

impl Preface {
    const OURS: Preface = Preface { magic: MAGIC, version: VERSION.to_le_bytes() };

    /// The rest of `frame` if it is of our version, or else its version.
    fn open<T: DeserializeOwned>(frame: &[u8]) -> Result<Result<T, u16>, Refusal> {
        let (version, rest) = frame
            .strip_prefix(&MAGIC)
            .and_then(<[u8]>::split_first_chunk)
            .ok_or_else(|| Refusal::Malformed("the first message is not a greeting".into()))?;
        match u16::from_le_bytes(*version) {
            VERSION => decode(rest).map(Ok).map_err(|error| Refusal::Malformed(format!("greeting: {error}"))),
            other => Ok(Err(other)),
        }
    }
}

/// From whoever dialled, who may go on without waiting for the reply.
#[derive(Serialize)]
pub struct Greeting(Preface, ClusterIdentity, Purpose);

impl Greeting {
    pub fn new(cluster: ClusterIdentity, purpose: Purpose) -> Greeting {
        Greeting(Preface::OURS, cluster, purpose)
    }

    pub fn read(frame: &[u8], ours: ClusterIdentity) -> Result<Purpose, Refusal> {
        let (theirs, purpose) =
            Preface::open(frame)?.map_err(|theirs| Refusal::Version { theirs, ours: VERSION })?;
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
        Preface::open(frame)?.map_err(|servers| Refusal::Version { theirs: VERSION, ours: servers })?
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
        assert_eq!(bytes[..8], [b"deputy".as_slice(), &VERSION.to_le_bytes()].concat());
        assert_eq!(Greeting::read(&bytes, CLUSTER), Ok(Purpose::Admin));
    }

    #[test]
    fn both_ends_name_both_versions_whatever_follows() {
        let future = b"deputy\xe7\x03\xff\xff\xff";
        assert_eq!(Greeting::read(future, CLUSTER), Err(Refusal::Version { theirs: 999, ours: VERSION }));
        assert_eq!(GreetingReply::read(future), Err(Refusal::Version { theirs: VERSION, ours: 999 }));
    }
}
