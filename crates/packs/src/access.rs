//! Where an S3 service is, and the keys that open it. `cluster.toml` and `store.toml` outrank the environment.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deputy_cluster::{Cluster, StoreKeys};
use object_store::CredentialProvider;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, AwsCredentialProvider};
use object_store::client::HttpClient;
use parking_lot::Mutex;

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
    let cluster = Cluster { credentials: std::path::absolute(cluster.credentials_dir())?, ..cluster.clone() };
    let keys = cluster.store_keys().map_err(io::Error::other)?;
    let may_fetch_keys_over_tls = keys.is_none()
        && [AmazonS3ConfigKey::WebIdentityTokenFile, AmazonS3ConfigKey::ContainerCredentialsFullUri]
            .iter()
            .any(|source| builder.get_config_value(source).is_some());
    let is_plain = endpoint.as_ref().is_some_and(|it| it.starts_with("http://"));
    let trust = if is_plain && !may_fetch_keys_over_tls { Trust::Nobody } else { Trust::System };
    let connector = Connector::new(trust).map_err(io::Error::other)?;
    if let Some(endpoint) = endpoint {
        builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
    }
    let source = match keys {
        Some(keys) => Source::from(keys),
        None => Source::Machine(
            builder.clone().with_http_connector(connector.clone()).build()?.credentials().clone(),
        ),
    };
    let keys = Arc::new(Keys { cluster, latest: Mutex::new((source, Instant::now())) });
    let client = HttpClient::new(SkewCorrector::new(connector.0, keys.clone()));
    Ok(builder.with_credentials(keys).with_http_connector(Connector(client)))
}

/// Follows the file of keys. While that is missing or half written, the last keys stay in use.
#[derive(Debug)]
struct Keys {
    cluster: Cluster,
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
            match self.cluster.store_keys() {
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
