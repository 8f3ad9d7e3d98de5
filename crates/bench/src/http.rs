//! One attempt at one call, over kept-alive HTTP/1.1 or over [`http2`](crate::http2).
//!
//! A driver has to outrun the cluster that it measures on a fraction of the cores, so this is the
//! least client that will do: one write, usually one read, and no header map.

use std::cell::RefCell;
use std::io::{self, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{self, Waker};

use anyhow::{Context, Result, bail, ensure};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::Target;
use crate::http2;

/// Room for a typical page, so that it arrives in one read.
const FIRST_READ: usize = 16 << 10;
const MAX_ANSWER_BYTES: usize = 64 << 20;
/// Only the answer's header is wanted, so all traced calls have the same.
const TRACE_PARENT: &str = "00-00000000000000000000000000000001-0000000000000001-01";

/// A call. Headers that are empty are not sent.
#[derive(Clone, Copy, Default)]
pub struct Request<'a> {
    pub function: &'a str,
    pub arguments: &'a str,
    pub token: &'a str,
    pub key: &'a str,
    pub affinity: &'a str,
    pub is_traced: bool,
}

impl Request<'_> {
    /// The headers that differ between calls, by their names in lower case.
    pub(crate) fn headers(&self) -> impl Iterator<Item = (&'static str, &str)> {
        let parent = if self.is_traced { TRACE_PARENT } else { "" };
        let names = ["hence-session", "idempotency-key", "hence-affinity", "traceparent"];
        names.into_iter().zip([self.token, self.key, self.affinity, parent]).filter(|it| !it.1.is_empty())
    }
}

pub struct Response {
    pub status: u16,
    /// Empty if the answer had none.
    pub token: String,
    pub stats: Stats,
    /// How busy the gateway's machine is, in percent, if it says.
    pub load: Option<u8>,
    /// Its `Server-Timing`, if it was traced.
    pub(crate) timing: String,
    /// Which of the client's gateways sent it.
    pub(crate) gateway: usize,
    bytes: Vec<u8>,
    body_start: usize,
}

impl Response {
    /// An answer with no body yet. `header` finds a header by its name in lower case, or returns an empty text.
    pub(crate) fn new<'a>(status: u16, header: impl Fn(&'static str) -> &'a str) -> Response {
        Response {
            status,
            token: header("hence-session").to_owned(),
            stats: Stats::parse(header("hence-stats")),
            load: header("hence-load").parse().ok(),
            timing: header("server-timing").to_owned(),
            gateway: 0,
            bytes: Vec::new(),
            body_start: 0,
        }
    }

    pub(crate) fn extend_body(&mut self, piece: &[u8]) {
        self.bytes.extend_from_slice(piece);
    }

    pub fn body(&self) -> &[u8] {
        &self.bytes[self.body_start..]
    }

    pub fn text(&self) -> String {
        String::from_utf8_lossy(self.body()).into_owned()
    }
}

/// The `Hence-Stats` header, or a sum of them.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub struct Stats {
    pub calls: u64,
    pub executors: u64,
    pub hits: u64,
    pub misses: u64,
}

impl Stats {
    fn parse(header: &str) -> Stats {
        let mut stats = Stats::default();
        for (name, value) in header.split(',').filter_map(|pair| pair.trim().split_once('=')) {
            let field = match name {
                "calls" => &mut stats.calls,
                "executors" => &mut stats.executors,
                "hits" => &mut stats.hits,
                "misses" => &mut stats.misses,
                _ => continue,
            };
            *field = value.parse().unwrap_or(0);
        }
        stats
    }
}

impl std::ops::AddAssign for Stats {
    fn add_assign(&mut self, other: Stats) {
        self.calls += other.calls;
        self.executors += other.executors;
        self.hits += other.hits;
        self.misses += other.misses;
    }
}

pub(crate) trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

#[derive(Default)]
pub struct HealthConnection(Option<Box<dyn Stream>>);

/// One thread's connections to one gateway.
pub struct Gateway {
    address: String,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    app: String,
    fixed_headers: String,
    idle: RefCell<Vec<Box<dyn Stream>>>,
    /// With `--http2`, these carry every request.
    http2: Option<http2::Pool>,
    places: Semaphore,
}

impl Gateway {
    /// All the target's gateways, sharing `connections` between them. Nothing is opened yet.
    pub fn all(target: &Target, connections: usize) -> Result<Vec<Gateway>> {
        ensure!(!target.urls.is_empty(), "no gateway is known: pass --url");
        let each = connections.div_ceil(target.urls.len()).max(16);
        target.urls.iter().map(|url| Gateway::new(target, url, each)).collect()
    }

    fn new(target: &Target, url: &str, connections: usize) -> Result<Gateway> {
        let key = target.key.as_deref().context("no key is known: pass --key (see `hence key`)")?;
        let (secure, authority) = match url.trim_end_matches('/').split_once("://") {
            Some(("http", authority)) => (false, authority),
            Some(("https", authority)) => (true, authority),
            _ => bail!("{url} does not begin with http:// or https://"),
        };
        let (host, port) =
            authority.rsplit_once(':').unwrap_or((authority, if secure { "443" } else { "80" }));
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned())?;
        Ok(Gateway {
            address: format!("{host}:{port}"),
            tls: if secure { Some((connector(target)?, name)) } else { None },
            app: target.app.clone(),
            fixed_headers: format!(
                "Host: {authority}\r\nAuthorization: Bearer {key}\r\nContent-Type: application/json\r\n"
            ),
            idle: RefCell::default(),
            http2: target.http2.then(|| http2::Pool::new(url, &target.app, key)).transpose()?,
            places: Semaphore::new(connections),
        })
    }

    /// Whether a request would have to wait for a connection.
    pub fn is_full(&self) -> bool {
        self.places.available_permits() == 0
    }

    /// Sends the request once. Dropping the future closes its connection, or resets its stream.
    pub async fn send(&self, request: Request<'_>) -> io::Result<Response> {
        let _place = self.places.acquire().await.map_err(io::Error::other)?;
        if let Some(pool) = &self.http2 {
            return pool.send(request, async || self.connect().await).await;
        }
        let idle = self.idle.borrow_mut().pop().and_then(if_open);
        let mut stream = match idle {
            Some(stream) => stream,
            // Boxed, or the handshake's state would be part of every request's future.
            None => Box::pin(self.connect()).await?,
        };
        let result = exchange(&mut stream, self.encode(request)?).await;
        match &result {
            Ok(_) => self.idle.borrow_mut().push(stream),
            // What broke this connection most likely broke its siblings too.
            Err(_) => self.idle.borrow_mut().clear(),
        }
        result
    }

    /// Asks `/health` whether the gateway wants calls, on the connection that is `kept` for that.
    pub async fn is_healthy(&self, kept: &mut HealthConnection) -> io::Result<bool> {
        let mut stream = match kept.0.take() {
            Some(stream) => stream,
            None => self.connect().await?,
        };
        let request = format!("GET /health HTTP/1.1\r\nHost: {}\r\n\r\n", self.address);
        let response = exchange(&mut stream, request.into()).await?;
        kept.0 = Some(stream);
        Ok(response.status == 200)
    }

    async fn connect(&self) -> io::Result<Box<dyn Stream>> {
        let socket = TcpStream::connect(&self.address).await?;
        socket.set_nodelay(true)?;
        Ok(match &self.tls {
            Some((connector, name)) => Box::new(connector.connect(name.clone(), socket).await?),
            None => Box::new(socket),
        })
    }

    fn encode(&self, request: Request<'_>) -> io::Result<Vec<u8>> {
        let Request { function, arguments, .. } = request;
        let mut bytes = Vec::with_capacity(FIRST_READ);
        write!(bytes, "POST /v1/apps/{}/call/{function} HTTP/1.1\r\n{}", self.app, self.fixed_headers)?;
        for (name, value) in request.headers() {
            write!(bytes, "{name}: {value}\r\n")?;
        }
        write!(bytes, "Content-Length: {}\r\n\r\n{arguments}", arguments.len())?;
        Ok(bytes)
    }
}

/// Drops an idle connection that the other end has closed, as HAProxy does after 10 s. That is no failure, and says nothing
/// of its siblings. The runtime already knows that an open one has nothing to read, so this seldom costs a system call.
fn if_open(mut stream: Box<dyn Stream>) -> Option<Box<dyn Stream>> {
    let mut context = task::Context::from_waker(Waker::noop());
    Pin::new(&mut stream).poll_read(&mut context, &mut ReadBuf::new(&mut [0])).is_pending().then_some(stream)
}

/// Writes `bytes`, and reads the answer into the same buffer.
async fn exchange(stream: &mut Box<dyn Stream>, mut bytes: Vec<u8>) -> io::Result<Response> {
    stream.write_all(&bytes).await?;
    stream.flush().await?;
    bytes.clear();
    let (mut response, length) = loop {
        read_more(stream, &mut bytes).await?;
        if let Some(head) = parse_head(&bytes)? {
            break head;
        }
    };
    let end = response.body_start + length;
    bytes.reserve(end.saturating_sub(bytes.len()));
    while bytes.len() < end {
        read_more(stream, &mut bytes).await?;
    }
    response.bytes = bytes;
    Ok(response)
}

async fn read_more(stream: &mut Box<dyn Stream>, bytes: &mut Vec<u8>) -> io::Result<()> {
    match stream.read_buf(bytes).await? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(()),
    }
}

/// The answer without its bytes, and the length of its body, once the whole head has come.
fn parse_head(bytes: &[u8]) -> io::Result<Option<(Response, usize)>> {
    let mut headers = [httparse::EMPTY_HEADER; 24];
    let mut head = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(body_start) = head.parse(bytes).map_err(io::Error::other)? else {
        return Ok(None);
    };
    let header = |name: &str| {
        let found = head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
        found.and_then(|header| str::from_utf8(header.value).ok()).unwrap_or_default()
    };
    let length = header("content-length").parse().ok().filter(|&length| length <= MAX_ANSWER_BYTES);
    let response = Response { body_start, ..Response::new(head.code.unwrap_or_default(), header) };
    Ok(Some((response, length.ok_or_else(|| io::Error::other("an answer has no Content-Length"))?)))
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with a C compiler alone")]
fn connector(target: &Target) -> Result<TlsConnector> {
    let path = target.ca.as_ref().context("https needs --ca, the authority's PEM file")?;
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(path).with_context(|| format!("reading {path:?}"))? {
        roots.add(certificate?)?;
    }
    // The default begins with P-384, which takes milliseconds.
    let provider = CryptoProvider {
        kx_groups: vec![ring::kx_group::X25519, ring::kx_group::SECP256R1],
        ..ring::default_provider()
    };
    let mut config = ClientConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols.extend(target.http2.then(|| b"h2".to_vec()));
    Ok(Arc::new(config).into())
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn connections_that_were_closed_while_idle_fail_no_call_and_go_one_at_a_time() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let closed = (0..100).map(|_| Box::new(tokio::io::duplex(1).0) as Box<dyn Stream>);
        let gateway = Gateway {
            address: listener.local_addr().unwrap().to_string(),
            tls: None,
            app: "app".into(),
            fixed_headers: String::new(),
            idle: RefCell::new(closed.collect()),
            http2: None,
            places: Semaphore::new(100),
        };
        // It takes only one connection, which the second call must therefore use again.
        tokio::spawn(async move {
            let (mut socket, _) = listener.accept().await.unwrap();
            drop(listener);
            while socket.read(&mut [0; 1024]).await.is_ok_and(|bytes| bytes > 0) {
                socket.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n").await.unwrap();
            }
        });
        for _ in 0..2 {
            assert_eq!(gateway.send(Request::default()).await.unwrap().status, 200);
        }
        assert_eq!(gateway.idle.borrow().len(), 100);
    }
}
