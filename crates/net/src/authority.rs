//! The cluster's certificate authority. Only whoever adds servers or clients needs its file.
//!
//! Certificates carry no useful dates, so that no clock, however wrong, can cut a node off.

use std::path::Path;

use deputy_proto::CertificateName;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

use crate::credentials::{CredentialError, Credentials, read_secret, write_secret};
use crate::role::{Role, dns_name_of};

const CERTIFICATE_START: &str = "-----BEGIN CERTIFICATE-----";

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
}

impl Authority {
    /// The authority of a new cluster.
    pub fn generate() -> Result<Authority, CredentialError> {
        let key = generate_key()?;
        let certificate_pem = description().self_signed(&key)?.pem();
        Ok(Authority { issuer: Issuer::new(description(), key), certificate_pem })
    }

    pub fn load(path: &Path) -> Result<Authority, CredentialError> {
        read_secret(path, |pem| {
            let start = pem.find(CERTIFICATE_START).ok_or(CredentialError::Shape("no certificate"))?;
            let (key, certificate) = pem.split_at(start);
            if certificate.matches(CERTIFICATE_START).count() > 1 {
                return Err(CredentialError::Shape("these are a node's credentials, not the authority's"));
            }
            let issuer = Issuer::new(description(), KeyPair::from_pem(key)?);
            Ok(Authority { issuer, certificate_pem: certificate.to_owned() })
        })
    }

    /// Writes the key and the certificate to one file that only its owner can read.
    pub fn save(&self, path: &Path) -> Result<(), CredentialError> {
        write_secret(path, &(self.issuer.key().serialize_pem() + &self.certificate_pem))
    }

    /// Credentials with a fresh key, and so a fresh principal.
    pub fn issue(&self, role: Role) -> Result<Credentials, CredentialError> {
        self.sign(role, vec![role.dns_name()])
    }

    /// A client's. All of one name are one principal.
    pub fn issue_named(&self, name: &CertificateName) -> Result<Credentials, CredentialError> {
        self.sign(Role::Client, vec![Role::Client.dns_name(), dns_name_of(name)])
    }

    fn sign(&self, role: Role, dns_names: Vec<String>) -> Result<Credentials, CredentialError> {
        let key = generate_key()?;
        let mut params = CertificateParams::new(dns_names)?;
        params.distinguished_name.push(DnType::CommonName, format!("Deputy {role}"));
        params.is_ca = IsCa::ExplicitNoCa;
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        if matches!(role, Role::Server(_)) {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let certificate = params.signed_by(&key, &self.issuer)?;
        Credentials::from_pem(key.serialize_pem() + &certificate.pem() + &self.certificate_pem)
    }
}

/// The same for every cluster, so that an authority can be rebuilt from its key alone.
fn description() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Deputy cluster authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages.push(KeyUsagePurpose::KeyCertSign);
    params
}

/// Named, because rcgen's default is P-384, which makes a handshake many times slower.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}
