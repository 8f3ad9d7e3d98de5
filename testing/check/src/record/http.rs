//! One attempt at one call, over HTTP/1.1 or HTTP/2 at random.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use h2::client::SendRequest;
use hence_bench::Target;
pub use hence_bench::http::Request;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

pub struct Response {
    pub status: u16,
    /// Empty if the answer had none.
    pub token: String,
    pub body: String,
}

/// Connections to one gateway: many for HTTP/1.1, and one that all HTTP/2 requests share.
pub struct Gateway {
    http1: hence_bench::http::Gateway,
    http2: RefCell<Option<SendRequest<Bytes>>>,
    /// That of the app.
    url: String,
    key: String,
    tls: Option<TlsConnector>,
}

impl Gateway {
    /// All the target's gateways, sharing `connections` between them. Nothing is opened yet.
    pub fn all(target: &Target, connections: usize) -> Result<Vec<Gateway>> {
        let gateway = |(http1, url): (_, &String)| {
            Ok(Gateway {
                http1,
                http2: RefCell::default(),
                url: format!("{}/v1/apps/{}", url.trim_end_matches('/'), target.app),
                key: target.key.clone().unwrap_or_default(),
                tls: url.starts_with("https").then(|| connector(target)).transpose()?,
            })
        };
        hence_bench::http::Gateway::all(target, connections)?
            .into_iter()
            .zip(&target.urls)
            .map(gateway)
            .collect()
    }

    /// Sends the request once. Dropping the future closes its connection, or resets its stream.
    pub async fn send(&self, request: Request<'_>) -> Result<Response> {
        if fastrand::u8(..3) == 0 {
            return self.send_http2(request, None).await;
        }
        let response = self.http1.send(request).await?;
        Ok(Response { status: response.status, body: response.text(), token: response.token })
    }

    /// Sends the request once over HTTP/2, with `Hence-Timeout` if there is a `timeout`.
    pub async fn send_http2(&self, request: Request<'_>, timeout: Option<Duration>) -> Result<Response> {
        let Request { function, arguments, token, key, affinity, .. } = request;
        let timeout = timeout.map(|timeout| timeout.as_millis().to_string()).unwrap_or_default();
        let headers = [
            ("hence-session", token),
            ("idempotency-key", key),
            ("hence-affinity", affinity),
            ("hence-timeout", &timeout),
        ];
        self.post(&self.key, &format!("call/{function}"), &headers, arguments).await
    }

    /// Sends the request once over HTTP/2, with another credential than the app's key.
    pub async fn send_as(&self, bearer: &str, request: Request<'_>) -> Result<Response> {
        let headers = [("hence-session", request.token), ("idempotency-key", request.key)];
        self.post(bearer, &format!("call/{}", request.function), &headers, request.arguments).await
    }

    /// Sends a batch of live queries once, over HTTP/2.
    pub async fn watch(&self, queries: &str, token: &str, wait: Duration) -> Result<Response> {
        self.post(
            &self.key,
            "watch",
            &[("hence-session", token), ("hence-wait", &wait.as_millis().to_string())],
            queries,
        )
        .await
    }

    /// Posts to a route once, over HTTP/2.
    pub async fn send_to_route(
        &self,
        (host, path): (&str, &str),
        has_credential: bool,
        key: &str,
        body: &str,
    ) -> Result<Response> {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        let mut head = http::Request::post(format!("{scheme}://{host}{path}")).header("idempotency-key", key);
        if has_credential {
            head = head.header("authorization", format!("Bearer {}", self.key));
        }
        self.exchange(head.body(())?, body).await
    }

    async fn post(&self, bearer: &str, path: &str, headers: &[(&str, &str)], body: &str) -> Result<Response> {
        let head = http::Request::post(format!("{}/{path}", self.url));
        let head = head.header("authorization", format!("Bearer {bearer}"));
        let present = headers.iter().copied().filter(|(_, value)| !value.is_empty());
        self.exchange(present.fold(head, |head, (name, value)| head.header(name, value)).body(())?, body)
            .await
    }

    async fn exchange(&self, head: http::Request<()>, body: &str) -> Result<Response> {
        let (response, mut stream) = self.connection().await?.send_request(head, false)?;
        stream.send_data(Bytes::copy_from_slice(body.as_bytes()), true)?;
        let (head, mut stream) = response.await?.into_parts();
        let mut body = Vec::new();
        while let Some(chunk) = stream.data().await.transpose()? {
            stream.flow_control().release_capacity(chunk.len())?;
            body.extend_from_slice(&chunk);
        }
        let token = head.headers.get("hence-session").and_then(|token| token.to_str().ok());
        Ok(Response {
            status: head.status.as_u16(),
            token: token.unwrap_or_default().to_owned(),
            body: String::from_utf8_lossy(&body).into_owned(),
        })
    }

    async fn connection(&self) -> Result<SendRequest<Bytes>> {
        let kept = self.http2.borrow().clone();
        if let Some(kept) = kept
            && let Ok(ready) = kept.ready().await
        {
            return Ok(ready);
        }
        let uri: http::Uri = self.url.parse()?;
        let host = uri.host().context("a gateway's URL has no host")?;
        let port = uri.port_u16().unwrap_or(if self.tls.is_some() { 443 } else { 80 });
        let socket = TcpStream::connect(format!("{host}:{port}")).await?;
        socket.set_nodelay(true)?;
        let sender = match &self.tls {
            Some(tls) => {
                let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned())?;
                handshake(tls.connect(name, socket).await?).await?
            }
            None => handshake(socket).await?,
        };
        self.http2.replace(Some(sender.clone()));
        Ok(sender.ready().await?)
    }
}

async fn handshake(stream: impl AsyncRead + AsyncWrite + Unpin + 'static) -> Result<SendRequest<Bytes>> {
    let (sender, connection) = h2::client::handshake(stream).await?;
    tokio::task::spawn_local(connection);
    Ok(sender)
}

fn connector(target: &Target) -> Result<TlsConnector> {
    let path = target.ca.as_ref().context("https needs --ca, the authority's PEM file")?;
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(path)? {
        roots.add(certificate?)?;
    }
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with a C compiler alone")]
    let provider = crypto::CryptoProvider {
        kx_groups: vec![crypto::ring::kx_group::X25519],
        ..crypto::ring::default_provider()
    };
    let mut config = ClientConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".to_vec()];
    Ok(Arc::new(config).into())
}
