//! Where an S3 service is, and the keys that open it. `cluster.toml` and `store.toml` outrank the environment.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deputy_cluster::{Cluster, StoreKeys};
use object_store::CredentialProvider;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, AwsCredentialProvider};
use object_store::client::HttpClient;
use parking_lot::Mutex;
use reqwest::Certificate;

use crate::http::{Connector, Trust};
use crate::skew::SkewCorrector;

const REREAD_AFTER: Duration = Duration::from_secs(1);

/// What neither file gives is taken from the usual `AWS_*` variables.
pub(crate) fn configure(
    cluster: &Cluster,
    endpoint: Option<String>,
    region: String,
    bucket: String,
) -> io::Result<AmazonS3Builder> {
    let mut builder =
        AmazonS3Builder::from_env().with_region(region).with_bucket_name(bucket).with_allow_http(true);
    let file = std::path::absolute(cluster.store_keys_file())?;
    let keys = StoreKeys::read(&file).map_err(io::Error::other)?;
    let may_fetch_keys_over_tls = keys.is_none()
        && [AmazonS3ConfigKey::WebIdentityTokenFile, AmazonS3ConfigKey::ContainerCredentialsFullUri]
            .iter()
            .any(|source| builder.get_config_value(source).is_some());
    let is_plain = |url: &Option<String>| url.as_ref().is_some_and(|it| it.starts_with("http://"));
    let has_web_identity = builder.get_config_value(&AmazonS3ConfigKey::WebIdentityTokenFile).is_some();
    if has_web_identity && is_plain(&builder.get_config_value(&AmazonS3ConfigKey::StsEndpoint)) {
        return Err(io::Error::other("AWS_ENDPOINT_URL_STS must use https, since it is sent a secret token"));
    }
    let trust = if is_plain(&endpoint) && !may_fetch_keys_over_tls {
        Trust::Nobody
    } else {
        Trust::SystemAnd(authorities(cluster)?)
    };
    let connector = Connector::new(trust)?;
    if let Some(endpoint) = endpoint {
        builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
    }
    let source = match keys {
        Some(keys) => Source::from(keys),
        None => Source::Machine(
            builder.clone().with_http_connector(connector.clone()).build()?.credentials().clone(),
        ),
    };
    let keys = Arc::new(Keys { file, latest: Mutex::new((source, Instant::now())) });
    let client = HttpClient::new(SkewCorrector::new(connector.0, keys.clone()));
    Ok(builder.with_credentials(keys).with_http_connector(Connector(client)))
}

/// Those in the cluster's own file, or else in `AWS_CA_BUNDLE`.
fn authorities(cluster: &Cluster) -> io::Result<Vec<Certificate>> {
    let own = Some(cluster.store_authority_file()).filter(|file| file.exists());
    let bundle = std::env::var_os("AWS_CA_BUNDLE").filter(|it| !it.is_empty()).map(PathBuf::from);
    let Some(file) = own.or(bundle) else { return Ok(Vec::new()) };
    let failed = |why: &dyn std::fmt::Display| io::Error::other(format!("{}: {why}", file.display()));
    let text = std::fs::read(&file).map_err(|error| failed(&error))?;
    let found = Certificate::from_pem_bundle(&text).ok().filter(|all| !all.is_empty());
    found.ok_or_else(|| failed(&"it has no certificate in PEM form"))
}

/// Follows the file of keys. While that is missing or half written, the last keys stay in use.
#[derive(Debug)]
struct Keys {
    file: PathBuf,
    /// And when the file was last read.
    latest: Mutex<(Source, Instant)>,
}

#[derive(Clone, Debug)]
enum Source {
    File(Arc<AwsCredential>),
    /// The environment, or the machine's role.
    Machine(AwsCredentialProvider),
}

impl From<StoreKeys> for Source {
    fn from(keys: StoreKeys) -> Source {
        let StoreKeys { access_key_id: key_id, secret_access_key: secret_key, session_token: token } = keys;
        Source::File(Arc::new(AwsCredential { key_id, secret_key, token }))
    }
}

impl Keys {
    fn source(&self) -> Source {
        let (source, read_at) = &mut *self.latest.lock();
        if read_at.elapsed() >= REREAD_AFTER {
            *read_at = Instant::now();
            match StoreKeys::read(&self.file) {
                Ok(Some(keys)) => *source = keys.into(),
                Ok(None) => {}
                Err(error) => tracing::warn!(%error, "keeping the object store's earlier keys"),
            }
        }
        source.clone()
    }
}

#[async_trait::async_trait]
impl CredentialProvider for Keys {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        match self.source() {
            Source::File(keys) => Ok(keys),
            Source::Machine(provider) => provider.get_credential().await,
        }
    }
}
