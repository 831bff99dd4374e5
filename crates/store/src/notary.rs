//! Signing what only servers may write: shared packs, censuses and marks. A bucket may let every client write there too.

use deputy_net::{Credentials, Signature};

use crate::key::Key;

/// Makes and checks signatures that pass only for one object of one cluster.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Notary<'a> {
    pub(crate) credentials: &'a Credentials,
    pub(crate) cluster: &'a str,
    pub(crate) key: Key,
}

impl Notary<'_> {
    pub(crate) fn sign(self, bytes: &[u8]) -> Signature {
        self.credentials.sign(&self.message(bytes))
    }

    /// What comes before the signature at the end of `signed`, if that is a server's.
    pub(crate) fn verify(self, signed: &[u8]) -> Option<&[u8]> {
        let (bytes, signature): (_, &Signature) = signed.split_last_chunk()?;
        self.credentials.verify(&self.message(bytes), signature).then_some(bytes)
    }

    fn message(self, bytes: &[u8]) -> Vec<u8> {
        [format!("{}/{}\0", self.cluster, self.key).as_bytes(), bytes].concat()
    }
}
