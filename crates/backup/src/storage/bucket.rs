//! A backup in a bucket of S3, or of any server that speaks its protocol and honours `If-None-Match`.
//!
//! It talks only to the endpoint that it is given, with the keys that it is given. It asks no metadata service, uses no
//! proxy and follows no redirect. Its errors never quote a server's answer, which may repeat a key.

use std::error::Error as _;
use std::io::{self, ErrorKind};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::OptionFuture;
use futures_util::{StreamExt, TryStreamExt};
use hence_wire::backup::BucketAccess;
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredential};
use object_store::client::{HttpClient, HttpConnector, HttpError, HttpErrorKind};
use object_store::path::Path;
use object_store::{
    ClientOptions, Error, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, StaticCredentialProvider,
};
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::{MAX_OBJECT_BYTES, Pending, Storage};
use crate::format::{Object, Rows};

/// Begins the name of a place in a bucket.
pub const SCHEME: &str = "s3://";
/// A call may take this long, retries included, and more for its bytes at the lowest rate.
const TIMEOUT: Duration = Duration::from_secs(10);
const MIN_BYTES_A_SECOND: u64 = 32 << 10;
/// A listing may have hundreds of pages.
const LISTING_TIMEOUT: Duration = Duration::from_secs(120);
/// The pause before a read is tried again.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// With more puts of rows than this, a slow link has too little left for each, and for the log.
const ROWS_AT_ONCE: usize = 2;

/// Requests go on here while their callers do other things.
static RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(4)
        .thread_name("backup-s3")
        .enable_all()
        .build()
});

/// The objects under one prefix. Its clones share their connections.
#[derive(Clone)]
pub struct Bucket {
    store: AmazonS3,
    prefix: Path,
    runtime: &'static Runtime,
    turns_of_rows: Arc<Semaphore>,
    patience: Patience,
}

#[derive(Debug)]
struct Direct(reqwest::Client);

impl HttpConnector for Direct {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}

impl Bucket {
    /// For `s3://BUCKET/PREFIX`. It sends nothing yet. See [`open`](super::open) for `patience`.
    pub fn new(url: &str, access: &BucketAccess, patience: Duration) -> io::Result<Bucket> {
        let (bucket, prefix) = parse(url).ok_or_else(|| {
            io::Error::new(ErrorKind::InvalidInput, "write a bucket's name as s3://BUCKET/PREFIX")
        })?;
        let keys = AwsCredential {
            key_id: access.key_id.expose().into(),
            secret_key: access.secret_key.expose().into(),
            token: access.session_token.as_ref().map(|token| token.expose().into()),
        };
        let mut client = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
        let mut store = AmazonS3Builder::new()
            .with_bucket_name(bucket)
            .with_region(&access.region)
            .with_credentials(Arc::new(StaticCredentialProvider::new(keys)))
            // Not every server has that.
            .with_disable_bulk_delete(true)
            .with_retry(RetryConfig { max_retries: 4, ..RetryConfig::default() });
        if let Some(endpoint) = &access.endpoint {
            store = store.with_endpoint(endpoint);
            if endpoint.starts_with("http://") {
                // The machine need not have any.
                client = client.tls_certs_only([]);
            }
        }
        let client = client.http1_only().build().map_err(|error| io::Error::other(root_cause(&error)))?;
        Ok(Bucket {
            store: store.with_http_connector(Direct(client)).build().map_err(explain)?,
            prefix,
            patience: Patience { limit: patience, has_answered: Arc::default() },
            runtime: RUNTIME.as_ref().map_err(io::Error::kind)?,
            turns_of_rows: Arc::new(Semaphore::new(ROWS_AT_ONCE)),
        })
    }

    fn path(&self, name: &str) -> Path {
        self.prefix.parts().chain(Path::from(name).parts()).collect()
    }

    fn begin<T: Send + 'static>(
        &self,
        call: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> Pending<T> {
        let (runtime, task) = (self.runtime, AbortOnDropHandle::new(self.runtime.spawn(call)));
        let handle = task.abort_handle();
        Pending::UnderWay {
            has_ended: Box::new(move || handle.is_finished()),
            wait: Box::new(move || runtime.block_on(task)?),
        }
    }
}

fn parse(url: &str) -> Option<(&str, Path)> {
    let place = url.strip_prefix(SCHEME)?;
    let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
    let is_name = bucket.starts_with(|it: char| it.is_ascii_alphanumeric())
        && bucket.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it));
    is_name.then_some(bucket).zip(Path::parse(prefix).ok())
}

impl Storage for Bucket {
    fn create(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.begin_create(name, bytes.into()).wait()
    }

    fn begin_create(&self, name: &str, bytes: Vec<u8>) -> Pending<()> {
        let turns = name.starts_with(Rows::FOLDER).then(|| self.turns_of_rows.clone());
        let creation = create(self.store.clone(), self.path(name), bytes.into());
        self.begin(async move {
            let _turn = OptionFuture::from(turns.map(Semaphore::acquire_owned)).await;
            creation.await
        })
    }

    fn begin_find(&self, name: &str) -> Pending<()> {
        let (store, path) = (self.store.clone(), self.path(name));
        self.begin(async move { within(TIMEOUT, store.head(&path)).await.map(drop) })
    }

    fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        self.begin_read(name).wait()
    }

    fn begin_read(&self, name: &str) -> Pending<Vec<u8>> {
        let (store, path) = (self.store.clone(), self.path(name));
        self.begin(self.patience.clone().persist(move || read(store.clone(), path.clone())))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.begin_list(folder).wait()
    }

    fn begin_list(&self, folder: &str) -> Pending<Vec<String>> {
        let (store, path, prefix, patience) =
            (self.store.clone(), self.path(folder), self.prefix.clone(), self.patience.clone());
        self.begin(async move {
            let found =
                patience.persist(|| within(LISTING_TIMEOUT, store.list_with_delimiter(Some(&path)))).await?;
            let paths = found.objects.into_iter().map(|object| object.location).chain(found.common_prefixes);
            // A console makes a folder as an empty object of that name.
            let names = paths
                .filter(|it| *it != path)
                .filter_map(|it| Some(Path::from_iter(it.prefix_match(&prefix)?)));
            let mut names = Vec::from_iter(names.map(String::from));
            names.sort_unstable();
            Ok(names)
        })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.remove_all(&[name.into()])
    }

    fn remove_all(&self, names: &[String]) -> io::Result<()> {
        let paths = Vec::from_iter(names.iter().map(|name| Ok(self.path(name))));
        let mut removals = self.store.delete_stream(futures_util::stream::iter(paths).boxed());
        loop {
            match self.runtime.block_on(within(TIMEOUT, removals.try_next())) {
                Ok(None) => return Ok(()),
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
    }
}

/// A put whose answer was lost is sent again, and then finds its own object. That must not pass for a lost race, after
/// which a writer removes all that its commit names. A server may also hang up on such a put. So what is there decides.
async fn create(store: AmazonS3, path: Path, bytes: Bytes) -> io::Result<()> {
    let put = store.put_opts(&path, bytes.clone().into(), PutMode::Create.into());
    match within(time_for(bytes.len() as u64), put).await {
        Err(error) if error.kind() != ErrorKind::TimedOut => match read(store, path).await {
            Ok(found) if found == bytes => Ok(()),
            Ok(_) => Err(ErrorKind::AlreadyExists.into()),
            Err(_) => Err(io::Error::other(error)),
        },
        outcome => outcome.map(drop),
    }
}

async fn read(store: AmazonS3, path: Path) -> io::Result<Vec<u8>> {
    let object = within(TIMEOUT, store.get(&path)).await?;
    if object.meta.size > MAX_OBJECT_BYTES {
        return Err(ErrorKind::FileTooLarge.into());
    }
    Ok(within(time_for(object.meta.size), object.bytes()).await?.into())
}

/// How long a bucket's reads are tried again while its server is silent, busy or away.
#[derive(Clone)]
struct Patience {
    limit: Duration,
    /// Until it has, a server that cannot be reached is more likely to be misnamed than to be restarting.
    has_answered: Arc<AtomicBool>,
}

impl Patience {
    async fn persist<T, F: Future<Output = io::Result<T>>>(self, call: impl Fn() -> F) -> io::Result<T> {
        let mut failing_since = None;
        loop {
            let outcome = call().await;
            let has_answered = self.has_answered.fetch_or(outcome.is_ok(), Relaxed);
            let may_pass = |error: &io::Error| match error.kind() {
                ErrorKind::NotConnected => has_answered,
                kind => matches!(kind, ErrorKind::TimedOut | ErrorKind::ResourceBusy),
            };
            if !outcome.as_ref().is_err_and(may_pass)
                || failing_since.get_or_insert_with(Instant::now).elapsed() >= self.limit
            {
                return outcome;
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }
}

fn time_for(bytes: u64) -> Duration {
    TIMEOUT + Duration::from_secs(bytes / MIN_BYTES_A_SECOND)
}

async fn within<T>(limit: Duration, call: impl Future<Output = object_store::Result<T>>) -> io::Result<T> {
    let outcome = tokio::time::timeout(limit, call).await;
    outcome
        .map_err(|_| io::Error::new(ErrorKind::TimedOut, "the server does not answer in time"))?
        .map_err(explain)
}

/// The same failure always has the same words, so that it is logged once.
fn explain(error: Error) -> io::Error {
    let cause = root_cause(error.source().unwrap_or(&error));
    let mut causes = std::iter::successors(error.source(), |&it| it.source());
    let of_http = causes.find_map(|it| it.downcast_ref().map(HttpError::kind));
    let kind = match error {
        Error::NotFound { .. } => ErrorKind::NotFound,
        Error::AlreadyExists { .. } => ErrorKind::AlreadyExists,
        _ if of_http == Some(HttpErrorKind::Connect) => ErrorKind::NotConnected,
        _ if of_http.is_some() || cause.contains("status code: 5") || cause.contains("status code: 429") => {
            ErrorKind::ResourceBusy
        }
        _ => ErrorKind::Other,
    };
    io::Error::new(kind, without_answer(&cause))
}

fn root_cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}

/// Keeps only the status and S3's code, if the cause is a server's refusal. `object_store` gives those only as text.
fn without_answer(cause: &str) -> String {
    let between = |first, last| Some(cause.split_once(first)?.1.split_once(last)?.0);
    match (between("status code: ", ":"), between("<Code>", "</Code>")) {
        (None, None) => cause.into(),
        (Some(status), Some(code)) => format!("the server answers {status} ({code})"),
        (Some(answer), None) | (None, Some(answer)) => format!("the server answers {answer}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refused_connection_is_waited_out_once_the_server_has_answered() {
        let patience = Patience { limit: Duration::from_secs(60), has_answered: Arc::default() };
        let read = |refusals: u32| {
            let left = std::cell::Cell::new(refusals);
            let call = || async {
                left.get()
                    .checked_sub(1)
                    .map(|fewer| left.set(fewer))
                    .map_or(Ok(()), |()| Err(ErrorKind::NotConnected.into()))
            };
            RUNTIME.as_ref().unwrap().block_on(patience.clone().persist(call)).is_ok()
        };
        assert_eq!([1, 0, 1].map(read), [false, true, true]);
    }

    #[test]
    fn a_name_is_a_bucket_and_any_prefix() {
        for (url, prefix) in [("s3://b", ""), ("s3://b/", ""), ("s3://b/x/y z/", "x/y z")] {
            assert_eq!(parse(url), Some(("b", Path::parse(prefix).unwrap())));
        }
        for url in
            ["s3://", "s3:///x", "s3://../x", "s3://b/../x", "s3://b/x//y", "s3://id:key@b/x", "gs://b"]
        {
            assert_eq!(parse(url), None, "{url}");
        }
    }

    #[test]
    fn a_refusal_that_repeats_a_key_is_not_quoted() {
        let cause = "Server returned non-2xx status code: 403 Forbidden: \
                     <Error><Code>InvalidAccessKeyId</Code><AWSAccessKeyId>KEY</AWSAccessKeyId></Error>";
        assert_eq!(without_answer(cause), "the server answers 403 Forbidden (InvalidAccessKeyId)");
    }
}
