//! What a certificate allows its holder to be.
//!
//! The role is the certificate's first DNS name. So TLS itself checks that a server is the one that was dialled,
//! wherever it runs: host names and addresses play no part in trust. A client's own name is the second.

use std::fmt;

use deputy_proto::{CertificateName, Principal, ServerId};
use ring::digest::{SHA256, digest};
use rustls::pki_types::CertificateDer;

const DOMAIN: &str = ".deputy.invalid";
const NAMES: &str = ".name.deputy.invalid";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    /// Serves clients and replicates shards, as this server and no other.
    Server(ServerId),
    /// Opens sessions.
    Client,
    /// Inspects the cluster and changes its membership.
    Admin,
}

impl Role {
    pub(crate) fn dns_name(self) -> String {
        format!("{self}{DOMAIN}")
    }

    fn from_dns_name(name: &str) -> Option<Role> {
        match name.strip_suffix(DOMAIN)? {
            "client" => Some(Role::Client),
            "admin" => Some(Role::Admin),
            other => Some(Role::Server(ServerId(other.strip_prefix("server-")?.parse().ok()?))),
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Role::Server(id) => write!(f, "server-{id}"),
            Role::Client => f.write_str("client"),
            Role::Admin => f.write_str("admin"),
        }
    }
}

pub(crate) fn dns_name_of(name: &CertificateName) -> String {
    format!("{name}{NAMES}")
}

pub(crate) fn name_in(certificate: &CertificateDer<'_>) -> Option<CertificateName> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    certificate.valid_dns_names().find_map(|name| name.strip_suffix(NAMES)?.parse().ok())
}

/// The role that `certificate` names, and a digest of its name, or else of its public key. Verifying it is the caller's business.
pub(crate) fn identify(certificate: &CertificateDer<'_>) -> Option<(Role, Principal)> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    let role = Role::from_dns_name(certificate.valid_dns_names().next()?)?;
    if let Some(name) = name_in(&certificate.der()) {
        return Some((role, name.principal()));
    }
    let key = digest(&SHA256, &certificate.subject_public_key_info());
    Some((role, Principal(u128::from_be_bytes(*key.as_ref().first_chunk()?))))
}
