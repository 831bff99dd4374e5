//! The hidden attributes of a [volume](crate::Volume)'s top directory.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Timestamp, Xattrs};

/// Only the client that has made it may change or lock anything in its volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim<'a> {
    pub token: u64,
    /// What operators see that client as.
    pub label: &'a [u8],
}

impl Claim<'_> {
    const XATTR: &'static [u8] = b"deputy.claim";
    /// A job's kernel keeps attributes for no longer than this after its daemon has last found the claim standing.
    pub const TERM: Duration = Duration::from_secs(15);
    /// A claim that has been revoked stays for this long, unless its own client ends it. What that adds to the [term](Self::TERM) is
    /// for clocks that run apart, and for replies that the kernel files late.
    pub const NOTICE: Duration = Duration::from_secs(20);

    /// The claim on the directory that has these.
    pub fn of(xattrs: &Xattrs) -> Option<Claim<'_>> {
        postcard::from_bytes(xattrs.get(Claim::XATTR)?).ok()
    }

    /// When that was made, by its client's clock. It is stored after the claim, where older ones end.
    pub fn time_of(xattrs: &Xattrs) -> Option<Timestamp> {
        postcard::from_bytes::<(Claim<'_>, Timestamp)>(xattrs.get(Claim::XATTR)?).ok().map(|(_, time)| time)
    }

    /// Whether another client has begun to end it. That is stored after the time. `None` for an older claim, which has no term.
    pub fn is_revoked(xattrs: &Xattrs) -> Option<bool> {
        postcard::from_bytes::<(Claim<'_>, Timestamp, bool)>(xattrs.get(Claim::XATTR)?).ok().map(|it| it.2)
    }
}

/// No client may change anything in its volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub token: u64,
    /// Who may remove the tree, besides root.
    pub sealer: u32,
    pub stage: SealStage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SealStage {
    /// Its inodes are being stamped. The seal may yet be given up.
    Spreading,
    /// All are stamped, and kernels may keep what they are told of them.
    Whole,
    /// The tree has left its name, and anybody may remove what is left of it.
    Doomed,
}

impl Seal {
    const XATTR: &[u8] = b"deputy.seal";

    pub fn of(xattrs: &Xattrs) -> Option<Seal> {
        postcard::from_bytes(xattrs.get(Seal::XATTR)?).ok()
    }
}

impl Xattrs {
    #[must_use]
    pub fn with_claim(self, claim: Option<(Claim<'_>, Timestamp)>) -> Xattrs {
        self.with(Claim::XATTR, claim.map(|(claim, time)| (claim, time, false)))
    }

    /// That takes no room, which full servers would refuse.
    #[must_use]
    pub fn with_claim_revoked(self) -> Xattrs {
        let claim = Claim::of(&self).zip(Claim::time_of(&self));
        self.clone().with(Claim::XATTR, claim.map(|(claim, time)| (claim, time, true)))
    }

    #[must_use]
    pub fn with_seal(self, seal: Option<Seal>) -> Xattrs {
        self.with(Seal::XATTR, seal)
    }

    #[must_use]
    pub fn without_hidden(self) -> Xattrs {
        self.with_claim(None).with_seal(None).with_expiry(None).with_quota(None)
    }

    pub(crate) fn with(self, name: &[u8], value: Option<impl Serialize>) -> Xattrs {
        self.with_bytes(name, value.map(|value| Bytes::from(crate::encode(&value))))
    }

    pub(crate) fn with_bytes(mut self, name: &[u8], value: Option<Bytes>) -> Xattrs {
        if value.is_some() || self.get(name).is_some() {
            self.set(name, value);
        }
        self
    }
}
