//! Servers' signatures, on what they leave where clients can write too, and operators' on rosters.
//!
//! A signature carries its signer's certificate. So any node can check it, even after a server has been removed.

use std::sync::Arc;

use deputy_proto::{decode_next, encode};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::sign::Signer;
use rustls::{RootCertStore, SignatureScheme};
use webpki::ring::ECDSA_P256_SHA256;
use webpki::{EndEntityCert, KeyUsage};

use crate::role::{Role, identify};

/// Each is padded to this.
pub const SIGNATURE_BYTES: usize = 768;
/// It leaves room for the signature proper, and two lengths.
const MAX_CERTIFICATE_BYTES: usize = SIGNATURE_BYTES - 80;
/// Nothing that TLS signs with the same key begins so.
const PURPOSE: &[u8] = b"Deputy object\0";

pub type Signature = [u8; SIGNATURE_BYTES];

pub(crate) struct SigningKey {
    certificate: CertificateDer<'static>,
    signer: Box<dyn Signer>,
}

impl SigningKey {
    /// `None` unless they are of the kind that an [`Authority`](crate::Authority) issues.
    pub(crate) fn new(certificate: &CertificateDer<'static>, key: &PrivateKeyDer) -> Option<Arc<SigningKey>> {
        let key = rustls::crypto::ring::sign::any_ecdsa_type(key).ok()?;
        let signer = key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256])?;
        (certificate.len() <= MAX_CERTIFICATE_BYTES)
            .then(|| Arc::new(SigningKey { certificate: certificate.clone(), signer }))
    }

    pub(crate) fn sign(&self, message: &[u8]) -> Signature {
        let proof = self.signer.sign(&[PURPOSE, message].concat()).expect("the kernel has random numbers");
        let mut signature = encode(&(self.certificate.to_vec(), proof));
        signature.resize(SIGNATURE_BYTES, 0);
        signature.try_into().expect("it has that length")
    }
}

/// `None` unless the signature is good.
pub(crate) fn signer(
    signature: &[u8],
    message: &[u8],
    authority: &RootCertStore,
    date: UnixTime,
) -> Option<Role> {
    let (certificate, proof) = decode_next::<(Vec<u8>, Vec<u8>)>(&mut &*signature).ok()?;
    let encoded = CertificateDer::from(certificate);
    let certificate = EndEntityCert::try_from(&encoded).ok()?;
    let (algorithms, usage) = ([ECDSA_P256_SHA256], KeyUsage::client_auth());
    certificate.verify_for_usage(&algorithms, &authority.roots, &[], date, usage, None, None).ok()?;
    certificate.verify_signature(ECDSA_P256_SHA256, &[PURPOSE, message].concat(), &proof).ok()?;
    Some(identify(&encoded)?.0)
}
