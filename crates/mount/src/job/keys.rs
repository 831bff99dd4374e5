//! Keeps the store's keys from a job of another user. With them it could read or delete every file's contents.

use std::env;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;

use anyhow::Result;
use deputy_cluster::{Store, StoreKeys};

use crate::options::Options;

const SECRET_KEY: &str = "AWS_SECRET_ACCESS_KEY";
/// They are of no use without that, and would keep the job's programs from looking elsewhere.
const COMPANIONS: [&str; 2] = ["AWS_ACCESS_KEY_ID", "AWS_SESSION_TOKEN"];
/// Where a mount without a file of keys finds them, or the way to them.
const SOURCES: [&str; 7] = [
    SECRET_KEY,
    "AWS_SESSION_TOKEN",
    "AWS_TOKEN",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
    "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
];
/// A shorter secret may be part of a value, such as a path, by chance.
const UNMISTAKABLE_BYTES: usize = 16;

/// The names of this process's variables that have the keys of a mount with these `options`. Other keys are the job's own.
pub(super) fn variables(options: &Options) -> Result<Vec<OsString>> {
    let secrets = secrets(options)?;
    let revealing = env::vars_os().filter(|(_, value)| secrets.iter().any(|secret| reveals(value, secret)));
    let mut names = Vec::from_iter(revealing.map(|(name, _)| name));
    if names.iter().any(|name| name == SECRET_KEY) {
        names.extend(COMPANIONS.map(OsString::from));
    }
    Ok(names)
}

fn secrets(options: &Options) -> Result<Vec<OsString>> {
    let cluster = options.cluster.load()?;
    if matches!(cluster.store, Store::Directory { .. }) {
        return Ok(Vec::new());
    }
    if let Some(keys) = StoreKeys::read(&cluster.store_keys_file())? {
        return Ok([keys.secret_access_key].into_iter().chain(keys.session_token).map(Into::into).collect());
    }
    let variables = options.environment.variables.iter();
    let sources = variables.filter(|(name, value)| SOURCES.iter().any(|it| name == it) && !value.is_empty());
    Ok(sources.map(|(_, value)| value.clone()).collect())
}

fn reveals(value: &OsStr, secret: &OsStr) -> bool {
    value == secret
        || secret.len() >= UNMISTAKABLE_BYTES
            && value.as_bytes().windows(secret.len()).any(|part| part == secret.as_bytes())
}
