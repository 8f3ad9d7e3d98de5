//! Sends apps' requests to the outside, on a thread that starts with the first of them.
//!
//! A request's permit is checked until it has a connection, which may be long after the gateway let it go.

use std::cell::Cell;
use std::future::poll_fn;
use std::io::Read;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, SystemTime};

use encoding_rs::{Encoding, UTF_8};
use flate2::read::MultiGzDecoder;
use hence_gateway::{Delivery, Permit};
use hence_jobs::outgoing::{BodyError, Incoming, MAX_BODY_BYTES, TIMEOUT};
use hence_net::Waker;
use hyper::Request;
use hyper::header::{
    ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_TYPE, DATE, HeaderName, HeaderValue, RETRY_AFTER,
};
use reqwest::{Client, Response};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::OnceCell;
use tower::util::MapFutureLayer;

/// In a response.
const MAX_HEADERS: usize = 2000;

tokio::task_local! {
    /// Whether the task's request was still waiting for its own connection when it was last polled.
    static IS_DIALLING: Cell<bool>;
}

#[derive(Debug, thiserror::Error)]
#[error("the request's permit has ended")]
struct PermitEnded;

/// Runs a request's future, unless its `permit` ends before it has a connection. That may be its own, or one that another request frees.
async fn while_permitted<T>(permit: Permit, request: impl Future<Output = T>) -> Result<T, PermitEnded> {
    let mut request = pin!(request);
    let checked = poll_fn(|context| {
        if IS_DIALLING.with(Cell::take) && !permit.is_valid(hence_net::now(), hence_net::wall()) {
            return Poll::Ready(Err(PermitEnded));
        }
        request.as_mut().poll(context).map(Ok)
    });
    IS_DIALLING.scope(Cell::new(true), checked).await
}

/// Tells [`while_permitted`] of a connection that is being made. One that is finished for the pool has left its request's task.
async fn note_dialling<T>(dial: impl Future<Output = T>) -> T {
    let mut dial = pin!(dial);
    poll_fn(|context| {
        let outcome = dial.as_mut().poll(context);
        _ = IS_DIALLING.try_with(|is_dialling| is_dialling.set(outcome.is_pending()));
        outcome
    })
    .await
}

/// What a gateway delivers with. `waker` gives it a turn.
pub fn deliverer(waker: Waker) -> impl FnMut(Delivery) + Send {
    let (mut runtime, clients) = (None::<Runtime>, Arc::<Clients>::default());
    move |Delivery { request, reply }| {
        let start = || {
            Builder::new_multi_thread()
                .worker_threads(1)
                .thread_name("outgoing")
                .on_thread_start(hence_net::unpin)
                .enable_all()
                .build()
        };
        let runtime = match runtime.take().map_or_else(start, Ok) {
            Ok(started) => runtime.insert(started),
            Err(error) => return reply.send(Err(error.to_string())),
        };
        let (clients, waker) = (clients.clone(), waker.clone());
        runtime.spawn(async move {
            match clients.exchange(request, reply.permit()).await {
                Err(error) if error.is::<PermitEnded>() => reply.hand_back(),
                result => reply.send(result.map_err(|error| format!("{error:#}"))),
            }
            waker.wake();
        });
    }
}

/// One for plain HTTP, which works on a machine that has no certificates, and one for HTTPS.
#[derive(Default)]
struct Clients([OnceCell<Client>; 2]);

impl Clients {
    async fn exchange(&self, mut request: Request<String>, permit: Permit) -> anyhow::Result<Incoming> {
        request.headers_mut().entry(ACCEPT_ENCODING).or_insert(HeaderValue::from_static("identity"));
        let is_secure = request.uri().scheme_str() == Some("https");
        let build = async || {
            // Each would send the request somewhere that no operator has allowed.
            let client = Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
            let client = client.timeout(TIMEOUT).user_agent("hence");
            // A request whose response cannot be read is sent again, so an odd header must not hide its status.
            let client = client
                .http1_max_headers(MAX_HEADERS)
                .http1_allow_obsolete_multiline_headers_in_responses(true)
                .http1_allow_spaces_after_header_name_in_responses(true)
                .http1_ignore_invalid_headers_in_responses(true);
            let client = client.connector_layer(MapFutureLayer::new(note_dialling));
            if is_secure { client } else { client.tls_certs_only([]) }.build()
        };
        let client = self.0[usize::from(is_secure)].get_or_try_init(build).await?;
        let sent = while_permitted(permit, async { client.execute(request.try_into()?).await }).await?;
        // The URL may have a secret in it.
        Ok(read(sent.map_err(reqwest::Error::without_url)?).await)
    }
}

/// A status that has come is the answer, whatever becomes of the body.
async fn read(mut response: Response) -> Incoming {
    let mut bytes = Vec::new();
    let cut = loop {
        match response.chunk().await {
            Ok(Some(chunk)) => bytes.extend_from_slice(&chunk),
            Ok(None) => break None,
            Err(_) => break Some(BodyError::BrokenOff),
        }
        if bytes.len() > MAX_BODY_BYTES {
            break Some(BodyError::TooLong);
        }
    };
    let (mut bytes, undecoded) = decompress(header(&response, CONTENT_ENCODING).unwrap_or_default(), bytes);
    let cut = (bytes.len() > MAX_BODY_BYTES).then_some(BodyError::TooLong).or(cut).or(undecoded);
    bytes.truncate(MAX_BODY_BYTES);
    let (body, _, is_malformed) = charset(&response).unwrap_or(UTF_8).decode(&bytes);
    Incoming {
        status: response.status().as_u16(),
        body: body.into(),
        body_error: cut.or(is_malformed.then_some(BodyError::NotText)),
        retry_after: retry_after(&response).unwrap_or_default(),
    }
}

/// It stops just past the limit on a body.
fn decompress(encoding: &str, bytes: Vec<u8>) -> (Vec<u8>, Option<BodyError>) {
    match encoding.to_ascii_lowercase().as_str() {
        "gzip" | "x-gzip" => {
            let mut plain = Vec::new();
            let read =
                MultiGzDecoder::new(&bytes[..]).take(MAX_BODY_BYTES as u64 + 1).read_to_end(&mut plain);
            (plain, (read.is_err() && !bytes.is_empty()).then_some(BodyError::BrokenOff))
        }
        "br" | "deflate" | "zstd" => (bytes, Some(BodyError::NotText)),
        _ => (bytes, None),
    }
}

fn header(response: &Response, name: HeaderName) -> Option<&str> {
    response.headers().get(name)?.to_str().ok()
}

fn charset(response: &Response) -> Option<&'static Encoding> {
    let media_type: mime::Mime = header(response, CONTENT_TYPE)?.parse().ok()?;
    Encoding::for_label(media_type.get_param(mime::CHARSET)?.as_str().as_bytes())
}

/// A date counts from the receiver's own clock, if it shows that.
fn retry_after(response: &Response) -> Option<Duration> {
    let date = |name| httpdate::parse_http_date(header(response, name)?).ok();
    match header(response, RETRY_AFTER)?.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        Err(_) => date(RETRY_AFTER)?.duration_since(date(DATE).unwrap_or_else(SystemTime::now)).ok(),
    }
}
