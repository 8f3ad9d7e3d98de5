//! Enough of an HTTP server for a scraper and an operator: a thread and one request a connection.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

const MAX_CONNECTIONS: usize = 32;
const MAX_REQUEST_BYTES: usize = 1 << 20;
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Request {
    pub path: String,
    pub bearer: String,
    pub body: Vec<u8>,
    pub from_loopback: bool,
}

pub struct Response {
    status: u16,
    kind: &'static str,
    body: String,
}

impl Response {
    pub fn new(status: u16, kind: &'static str, body: impl Into<String>) -> Response {
        Response { status, kind, body: body.into() }
    }

    pub fn text(status: u16, line: &str) -> Response {
        Response::new(status, "text/plain; charset=utf-8", format!("{line}\n"))
    }
}

/// Never returns.
pub fn serve(listener: &TcpListener, route: impl Fn(&Request) -> Response + Send + Sync + 'static) {
    let route = Arc::new(route);
    for stream in listener.incoming() {
        match stream {
            Ok(stream) if Arc::strong_count(&route) <= MAX_CONNECTIONS => {
                let route = route.clone();
                // If there is no thread for it, the client sees its connection closed.
                let _ = std::thread::Builder::new().spawn(move || converse(stream, &*route));
            }
            Ok(_) => {}
            Err(_) => std::thread::sleep(Duration::from_millis(100)),
        }
    }
}

fn converse(mut stream: TcpStream, route: &dyn Fn(&Request) -> Response) -> io::Result<()> {
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.set_write_timeout(Some(PATIENCE))?;
    let Response { status, kind, body } = route(&receive(&mut stream)?);
    let head = format!(
        "HTTP/1.1 {status} \r\nContent-Type: {kind}\r\nContent-Length: {}\r\nConnection: close\r\n\
         Cache-Control: no-store\r\nContent-Security-Policy: default-src 'self' data:; frame-ancestors 'none'\r\n\r\n",
        body.len()
    );
    stream.write_all((head + &body).as_bytes())
}

fn receive(stream: &mut TcpStream) -> io::Result<Request> {
    let (began, from_loopback) = (Instant::now(), stream.peer_addr()?.ip().to_canonical().is_loopback());
    let (mut bytes, mut chunk) = (Vec::new(), [0; 16 << 10]);
    while bytes.len() < MAX_REQUEST_BYTES && began.elapsed() < PATIENCE {
        match stream.read(&mut chunk)? {
            0 => break,
            length => bytes.extend_from_slice(&chunk[..length]),
        }
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut head = httparse::Request::new(&mut headers);
        let httparse::Status::Complete(end) = head.parse(&bytes).map_err(io::Error::other)? else { continue };
        let header = |name: &str| {
            str::from_utf8(head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?.value)
                .ok()
        };
        let length = header("content-length").and_then(|length| length.parse().ok()).unwrap_or(0);
        if let Some(body) = bytes[end..].get(..length) {
            let path = head.path.and_then(|target| target.split('?').next()).unwrap_or_default().into();
            let bearer = header("authorization")
                .and_then(|value| value.strip_prefix("Bearer "))
                .unwrap_or_default()
                .into();
            return Ok(Request { path, bearer, body: body.into(), from_loopback });
        }
    }
    Err(ErrorKind::InvalidData.into())
}
