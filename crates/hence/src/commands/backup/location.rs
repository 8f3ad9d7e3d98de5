//! Where a backup is, as an operator names it: a folder, or a place in a bucket, whose keys are in the environment.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hence_backup::Backup;
use hence_backup::storage::{self, SCHEME, Storage};
use hence_wire::auth::Secret;
use hence_wire::backup::{BucketAccess, Target};

/// A restore makes millions of reads, and would begin again if one failed.
const PATIENCE: Duration = Duration::from_secs(60);

/// A backup's storage, and what a writer needs to open the same.
pub struct Location {
    pub to: String,
    /// `None` for a folder.
    pub access: Option<BucketAccess>,
    pub storage: Arc<dyn Storage>,
}

impl Location {
    /// If the environment has no keys, those of the cluster's `running` backup do for the same place.
    pub fn new(to: &str, running: Option<&Target>) -> Result<Location> {
        let (to, access) = if to.starts_with(SCHEME) {
            let to = to.trim_end_matches('/');
            let known = running.filter(|target| target.to == to).and_then(|target| target.access.clone());
            let access = access_from_environment()?.or(known);
            (to.into(), Some(access.context("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")?))
        } else {
            ensure!(!to.contains("://"), "a backup is in a folder, or in s3://BUCKET/PREFIX");
            let path: PathBuf = std::path::absolute(to)?.components().collect();
            (path.to_str().context("the folder's path must be UTF-8")?.to_owned(), None)
        };
        Ok(Location { storage: storage::open(&to, access.as_ref(), PATIENCE)?, to, access })
    }

    /// The backup as it is now.
    pub fn open(&self) -> Result<Backup> {
        if self.access.is_none() && !PathBuf::from(&self.to).is_dir() {
            bail!("there is no such folder on this machine");
        }
        Ok(Backup::open(self.storage.clone())?)
    }
}

/// Reads the variables that AWS's own tools do. `None` if there are no keys.
fn access_from_environment() -> Result<Option<BucketAccess>> {
    let Some(key_id) = variable("AWS_ACCESS_KEY_ID")? else { return Ok(None) };
    let endpoint =
        variable("AWS_ENDPOINT_URL_S3")?.or(variable("AWS_ENDPOINT_URL")?).or(variable("AWS_ENDPOINT")?);
    if let Some(endpoint) = &endpoint {
        crate::key_sets::check_url(endpoint).context("AWS_ENDPOINT_URL is refused")?;
    }
    let region = variable("AWS_REGION")?.or(variable("AWS_DEFAULT_REGION")?).unwrap_or("us-east-1".into());
    ensure!(
        region.chars().all(|it| it.is_ascii_alphanumeric() || it == '-'),
        "AWS_REGION is not a region's name"
    );
    Ok(Some(BucketAccess {
        endpoint,
        region,
        key_id: Secret::new(key_id),
        secret_key: Secret::new(variable("AWS_SECRET_ACCESS_KEY")?.context("set AWS_SECRET_ACCESS_KEY too")?),
        session_token: variable("AWS_SESSION_TOKEN")?.map(Secret::new),
    }))
}

/// Without the line ending that a file of variables may have left on it. `None` if it is unset or empty.
fn variable(name: &str) -> Result<Option<String>> {
    let value = std::env::var_os(name).unwrap_or_default().to_string_lossy().trim().to_owned();
    ensure!(
        value.len() <= Secret::MAX_BYTES && value.chars().all(|it| it.is_ascii_graphic()),
        "{name} must be one word of ASCII, of at most {} bytes",
        Secret::MAX_BYTES
    );
    Ok(Some(value).filter(|value| !value.is_empty()))
}
