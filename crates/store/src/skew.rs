//! Signing by the store's clock. An S3 service refuses a signature whose time is 15 minutes off, and its refusal has a `Date`.
//!
//! `object_store` signs by the machine's clock and takes no other, so its signature is replaced here. A machine whose clock is
//! right never comes to that.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use object_store::aws::{AwsCredential, AwsCredentialProvider};
use object_store::client::{HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService};
use reqwest::header::{AUTHORIZATION, DATE};
use reqwest::{Method, StatusCode, Url};
use ring::{digest, hmac};

/// No service minds so little.
const HARMLESS_SECONDS: i64 = 60;

#[derive(Debug)]
pub(crate) struct SkewCorrector {
    client: HttpClient,
    keys: AwsCredentialProvider,
    /// By how many seconds the store's clock is ahead.
    skew: AtomicI64,
}

impl SkewCorrector {
    pub(crate) fn new(client: HttpClient, keys: AwsCredentialProvider) -> SkewCorrector {
        SkewCorrector { client, keys, skew: 0.into() }
    }

    async fn send(&self, mut request: HttpRequest, skew: i64) -> Result<HttpResponse, HttpError> {
        if skew.abs() > HARMLESS_SECONDS {
            let keys = self.keys.get_credential().await;
            let keys = keys.map_err(|error| HttpError::new(HttpErrorKind::Request, error))?;
            let time = Duration::from_secs((seconds(SystemTime::now()) + skew).max(0) as u64);
            sign_again(&mut request, &keys, UNIX_EPOCH + time);
        }
        self.client.execute(request).await
    }
}

#[async_trait::async_trait]
impl HttpService for SkewCorrector {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // No write is sent twice. Its writer probes the store before the next try.
        let (spare, skew) =
            ((request.method() != Method::PUT).then(|| request.clone()), self.skew.load(Relaxed));
        let response = self.send(request, skew).await?;
        let other = is_refusal(&response).then(|| skew_of(&response)).flatten();
        let Some((request, other)) = spare.zip(other.filter(|it| (it - skew).abs() > HARMLESS_SECONDS))
        else {
            return Ok(response);
        };
        // The date may be that of a gateway, whose own clock is wrong. So it counts only once it has helped.
        let response = self.send(request, other).await?;
        if response.status().is_success() {
            tracing::warn!(seconds = other, "the object store's clock differs from ours; signing by that");
            self.skew.store(other, Relaxed);
        }
        Ok(response)
    }
}

fn is_refusal(response: &HttpResponse) -> bool {
    matches!(response.status(), StatusCode::FORBIDDEN | StatusCode::BAD_REQUEST)
}

fn skew_of(response: &HttpResponse) -> Option<i64> {
    let date = httpdate::parse_http_date(response.headers().get(DATE)?.to_str().ok()?).ok()?;
    Some(seconds(date) - seconds(SystemTime::now()))
}

/// Up to the year 2106, so that no sum of them is too late to be printed.
fn seconds(time: SystemTime) -> i64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs().min(u32::MAX.into()) as i64
}

/// Gives a request with a signature of version 4 another for `time`, over the same headers. `None` if it has none.
fn sign_again(request: &mut HttpRequest, keys: &AwsCredential, time: SystemTime) -> Option<()> {
    let old = request.headers().get(AUTHORIZATION)?.to_str().ok()?.to_owned();
    let field = |name| old.split_once(name)?.1.split(',').next();
    let (names, mut old_scope) = (field("SignedHeaders=")?, field("Credential=")?.rsplit('/'));
    let (kind, service, region) = (old_scope.next()?, old_scope.next()?, old_scope.next()?);
    let time = humantime::format_rfc3339_seconds(time).to_string().replace(['-', ':'], "");
    request.headers_mut().insert("x-amz-date", time.parse().ok()?);

    let scope = [time.split_once('T')?.0, region, service, kind];
    let mac = |key: Vec<u8>, text: &str| {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), text.as_bytes()).as_ref().to_vec()
    };
    let (key, scope) =
        (scope.into_iter().fold(format!("AWS4{}", keys.secret_key).into(), mac), scope.join("/"));
    let hash = digest::digest(&digest::SHA256, canonical(request, names)?.as_bytes());
    let signature = hex(&mac(key, &format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{}", hex(hash.as_ref()))));
    let id = &keys.key_id;
    let new =
        format!("AWS4-HMAC-SHA256 Credential={id}/{scope}, SignedHeaders={names}, Signature={signature}");
    request.headers_mut().insert(AUTHORIZATION, new.parse().ok()?).map(drop)
}

/// The form in which `request` is signed, with the headers of these `names`.
fn canonical(request: &HttpRequest, names: &str) -> Option<String> {
    let url = Url::parse(&request.uri().to_string()).ok()?;
    let value = |name| {
        if name == "host" { Some(url.authority()) } else { request.headers().get(name)?.to_str().ok() }
    };
    let headers: String = names
        .split(';')
        .map(|name| Some(format!("{name}:{}\n", value(name)?.trim())))
        .collect::<Option<_>>()?;
    let mut query = Vec::from_iter(url.query_pairs().map(|(name, value)| [escape(&name), escape(&value)]));
    query.sort();
    let query = Vec::from_iter(query.iter().map(|pair| pair.join("="))).join("&");
    let body = value("x-amz-content-sha256")?;
    Some([request.method().as_str(), url.path(), &query, &headers, names, body].join("\n"))
}

fn escape(text: &str) -> String {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-._~".contains(&byte);
    text.bytes()
        .map(|it| if is_plain(it) { char::from(it).to_string() } else { format!("%{it:02X}") })
        .collect()
}

fn hex(bytes: &[u8]) -> String {
    Vec::from_iter(bytes.iter().map(|byte| format!("{byte:02x}"))).concat()
}
