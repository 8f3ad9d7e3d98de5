//! Sends apps' requests to the outside, on a thread that starts with the first of them.
//!
//! A request's permit is checked as it begins, and again once its connection has been made. Either may be long after the gateway let it go.

use std::io::Read;
use std::sync::Arc;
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
use tower::BoxError;
use tower::util::MapResultLayer;

tokio::task_local! {
    /// That of the request which the task sends.
    static PERMIT: Permit;
}

#[derive(Debug, thiserror::Error)]
#[error("the request's permit has ended")]
struct PermitEnded;

/// A connection that is finished for the pool, after its request has taken another, belongs to no request.
fn check_permit() -> Result<(), PermitEnded> {
    let is_valid = PERMIT.try_with(|permit| permit.is_valid(hence_net::now(), hence_net::wall()));
    if is_valid.unwrap_or(true) { Ok(()) } else { Err(PermitEnded) }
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
            match PERMIT.scope(reply.permit(), clients.exchange(request)).await {
                Err(error) if error.root_cause().is::<PermitEnded>() => reply.hand_back(),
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
    async fn exchange(&self, mut request: Request<String>) -> anyhow::Result<Incoming> {
        request.headers_mut().entry(ACCEPT_ENCODING).or_insert(HeaderValue::from_static("identity"));
        let is_secure = request.uri().scheme_str() == Some("https");
        let build = async || {
            // Each would send the request somewhere that no operator has allowed.
            let client = Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
            let client = client.timeout(TIMEOUT).user_agent("hence");
            let client = client.connector_layer(MapResultLayer::new(|made: Result<_, BoxError>| {
                made.and_then(|connection| Ok(check_permit().map(|()| connection)?))
            }));
            if is_secure { client } else { client.tls_certs_only([]) }.build()
        };
        let client = self.0[usize::from(is_secure)].get_or_try_init(build).await?;
        check_permit()?;
        let sent = async { client.execute(request.try_into()?).await };
        // The URL may have a secret in it.
        Ok(read(sent.await.map_err(reqwest::Error::without_url)?).await)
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
