//! Calls over HTTP/2, on as few connections as will hold them.
//!
//! A connection's own task does its writing, and runs after the tasks that were ready before it. So all the
//! requests that one turn of the event loop makes for a gateway leave in one write.

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;

use bytes::Bytes;
use h2::client::{Builder, SendRequest};
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderName, HeaderValue};
use tokio::sync::OnceCell;

use crate::http::{Request, Response, Stream};

/// How many streams share a connection. A gateway allows 1,024.
const MAX_STREAMS: usize = 1000;
/// How far a gateway may send ahead of what has been read. It is large so that no answer waits for it.
const WINDOW: u32 = 64 << 20;

/// One thread's connections to one gateway.
pub struct Pool {
    /// A function's name goes at its end.
    url: String,
    authorization: HeaderValue,
    /// Each request under way holds a reference to its connection.
    connections: RefCell<Vec<Rc<Connection>>>,
}

#[derive(Default)]
struct Connection {
    sender: OnceCell<SendRequest<Bytes>>,
    answers: Cell<u64>,
    /// It takes no more requests, and closes when those under way have ended.
    is_broken: Cell<bool>,
}

/// Gives up a connection that has answered nothing during the whole of a request that failed or was abandoned.
struct Watchdog {
    connection: Rc<Connection>,
    answers_before: u64,
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        if self.connection.answers.get() == self.answers_before {
            self.connection.is_broken.set(true);
        }
    }
}

impl Pool {
    /// Opens nothing yet.
    pub fn new(url: &str, app: &str, key: &str) -> anyhow::Result<Pool> {
        Ok(Pool {
            url: format!("{}/v1/apps/{app}/call/", url.trim_end_matches('/')),
            authorization: format!("Bearer {key}").try_into()?,
            connections: RefCell::default(),
        })
    }

    /// Sends the request once. If it needs a new connection, `connect` makes the socket.
    pub async fn send(
        &self,
        request: Request<'_>,
        connect: impl AsyncFnOnce() -> io::Result<Box<dyn Stream>>,
    ) -> io::Result<Response> {
        let connection = self.connection_with_room();
        let Watchdog { connection, .. } = &Watchdog { answers_before: connection.answers.get(), connection };
        // Boxed, or the handshake's state would be part of every request's future.
        let open = || Box::pin(async { handshake(connect().await?).await.map_err(io::Error::other) });
        let sender = connection.sender.get_or_try_init(open).await?.clone();
        let (head, body) = (self.head(request).map_err(io::Error::other)?, request.arguments.to_owned());
        let response = exchange(sender, head, body.into()).await.map_err(io::Error::other)?;
        connection.answers.update(|answers| answers + 1);
        Ok(response)
    }

    fn connection_with_room(&self) -> Rc<Connection> {
        let mut connections = self.connections.borrow_mut();
        connections.retain(|connection| !connection.is_broken.get());
        let found = connections.iter().find(|connection| Rc::strong_count(connection) <= MAX_STREAMS);
        found.cloned().unwrap_or_else(|| {
            let connection = Rc::<Connection>::default();
            connections.push(connection.clone());
            connection
        })
    }

    fn head(&self, request: Request<'_>) -> http::Result<http::Request<()>> {
        let mut head = http::Request::post([&self.url, request.function].concat())
            .header(AUTHORIZATION, self.authorization.clone())
            .header(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        for (name, value) in request.headers() {
            let mut value = HeaderValue::from_str(value)?;
            // These differ each time, and would only push the rest out of the compression table.
            value.set_sensitive(true);
            head = head.header(HeaderName::from_static(name), value);
        }
        head.body(())
    }
}

async fn handshake(stream: Box<dyn Stream>) -> Result<SendRequest<Bytes>, h2::Error> {
    let (sender, connection) = Builder::new()
        .initial_window_size(WINDOW)
        .initial_connection_window_size(WINDOW)
        .initial_max_send_streams(MAX_STREAMS)
        // After a stall, answers come for any number of streams that have been given up.
        .max_local_error_reset_streams(None)
        .handshake(stream)
        .await?;
    tokio::spawn(connection);
    Ok(sender)
}

async fn exchange(
    sender: SendRequest<Bytes>,
    head: http::Request<()>,
    body: Bytes,
) -> Result<Response, h2::Error> {
    let (answer, mut upload) = sender.ready().await?.send_request(head, false)?;
    upload.send_data(body, true)?;
    let (head, mut download) = answer.await?.into_parts();
    let header = |name| head.headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let mut response = Response::new(head.status.as_u16(), header);
    while let Some(piece) = download.data().await.transpose()? {
        download.flow_control().release_capacity(piece.len())?;
        response.extend_body(&piece);
    }
    Ok(response)
}
