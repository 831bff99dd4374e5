//! One node's key, its certificate and its authority's, kept in one PEM file; and the TLS settings they imply.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, time};

use deputy_proto::{CertificateName, ClusterIdentity, Principal};
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{VerifierBuilderError, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::role::{Role, identify, name_in};
use crate::signatures::{Signature, SigningKey, signer};

#[derive(Debug, thiserror::Error)]
pub enum CredentialError {
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: Box<CredentialError> },
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("not valid credentials: {0}")]
    Shape(&'static str),
    #[error("not valid credentials: {0}")]
    Pem(#[from] pem::Error),
    #[error("not valid credentials: {0}")]
    Tls(#[from] rustls::Error),
    #[error("not valid credentials: {0}")]
    Verifier(#[from] VerifierBuilderError),
    #[error("cannot use or make a key: {0}")]
    Key(#[from] rcgen::Error),
}

#[derive(Clone)]
pub struct Credentials {
    pem: Arc<str>,
    role: Role,
    principal: Principal,
    cluster: ClusterIdentity,
    authority: Arc<RootCertStore>,
    key: Arc<SigningKey>,
    name: Option<CertificateName>,
    pub(crate) dialling: Arc<ClientConfig>,
    pub(crate) accepting: Arc<ServerConfig>,
}

impl Credentials {
    pub fn load(path: &Path, cluster: ClusterIdentity) -> Result<Credentials, CredentialError> {
        Ok(read_secret(path, Credentials::from_pem)?.in_cluster(cluster))
    }

    /// No certificate names a cluster, so every greeting names the one that its sender believes itself to be in.
    #[must_use]
    pub fn in_cluster(self, cluster: ClusterIdentity) -> Credentials {
        Credentials { cluster, ..self }
    }

    pub fn cluster(&self) -> ClusterIdentity {
        self.cluster
    }

    /// Writes a file that only its owner can read.
    pub fn save(&self, path: &Path) -> Result<(), CredentialError> {
        write_secret(path, &self.pem)
    }

    pub fn role(&self) -> Role {
        self.role
    }

    /// Who servers take the holder for. Sessions belong to the principal that opened them.
    pub fn principal(&self) -> Principal {
        self.principal
    }

    /// Only a server's counts.
    pub fn sign(&self, message: &[u8]) -> Signature {
        self.key.sign(message)
    }

    /// Whether one of the cluster's servers has signed `message`.
    pub fn verify(&self, message: &[u8], signature: &[u8]) -> bool {
        matches!(self.signer(message, signature), Some(Role::Server(_)))
    }

    pub(crate) fn signer(&self, message: &[u8], signature: &[u8]) -> Option<Role> {
        signer(signature, message, &self.authority, FIXED_DATE)
    }

    pub fn name(&self) -> Option<&CertificateName> {
        self.name.as_ref()
    }

    pub(crate) fn from_pem(pem: String) -> Result<Credentials, CredentialError> {
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes())?;
        let certificates = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<Vec<_>, _>>()?;
        let [own, authority] = <[_; 2]>::try_from(certificates)
            .map_err(|_| CredentialError::Shape("expected the node's certificate, then the authority's"))?;
        let (role, principal) =
            identify(&own).ok_or(CredentialError::Shape("the certificate names no role"))?;
        let signing_key =
            SigningKey::new(&own, &key).ok_or(CredentialError::Shape("Deputy has not issued them"))?;
        let name = name_in(&own);

        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let roots = Arc::new(roots);
        // Both ends are ours, so offer only what is fastest. Left alone, they would exchange keys over P-384.
        #[allow(
            deprecated,
            reason = "ring has no post-quantum key exchange, but is small and quick to build"
        )]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        });

        let mut dialling = ClientConfig::builder_with_details(provider.clone(), Arc::new(FixedDate))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![own.clone()], key.clone_key())?;
        dialling.resumption = Resumption::disabled();

        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let mut accepting = ServerConfig::builder_with_details(provider, Arc::new(FixedDate))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![own], key)?;
        accepting.send_tls13_tickets = 0;

        let (dialling, accepting) = (Arc::new(dialling), Arc::new(accepting));
        Ok(Credentials {
            pem: pem.into(),
            role,
            principal,
            cluster: ClusterIdentity::default(),
            authority: roots,
            key: signing_key,
            name,
            dialling,
            accepting,
        })
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials").field("role", &self.role).finish_non_exhaustive()
    }
}

/// A day on which all our certificates are valid. A machine that boots into 1970 can still connect.
const FIXED_DATE: UnixTime = UnixTime::since_unix_epoch(time::Duration::from_secs(1_800_000_000));

#[derive(Debug)]
struct FixedDate;

impl TimeProvider for FixedDate {
    fn current_time(&self) -> Option<UnixTime> {
        Some(FIXED_DATE)
    }
}

pub(crate) fn read_secret<T>(
    path: &Path,
    parse: impl FnOnce(String) -> Result<T, CredentialError>,
) -> Result<T, CredentialError> {
    fs::read_to_string(path)
        .map_err(CredentialError::Io)
        .and_then(parse)
        .map_err(|cause| in_file(path, cause))
}

pub(crate) fn write_secret(path: &Path, pem: &str) -> Result<(), CredentialError> {
    let write = || {
        let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(path)?;
        file.write_all(pem.as_bytes())?;
        file.sync_all()
    };
    write().map_err(|cause| in_file(path, cause.into()))
}

fn in_file(path: &Path, cause: CredentialError) -> CredentialError {
    CredentialError::File { path: path.to_owned(), cause: Box::new(cause) }
}
