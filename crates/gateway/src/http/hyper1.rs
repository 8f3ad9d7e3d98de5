//! HTTP/1.1 by hyper, polled from the gateway's loop as `http2` is. `HENCE_HYPER=1` turns it on.
//!
//! This is an experiment, to learn what the library costs. It has no limits on time or memory.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use http::request::Parts;
use http::{HeaderName, HeaderValue, StatusCode};
use hyper::body::{Body, Frame, Incoming};
use hyper::server::conn::http1;
use net::{Scratch, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use wire::Moment;

use super::calls::{Calls, Handled};
use super::connection::Protocol;
use super::pipe::Pipe;
use super::request::{Manner, Request};
use super::response::Reply;
use crate::Ticket;

pub struct Hyper1 {
    connection: http1::Connection<Pipe, Mailbox>,
    pipe: Pipe,
    mailbox: Mailbox,
    upload: Option<(Parts, Incoming, Vec<u8>)>,
    ticket: Option<Ticket>,
    since: Moment,
}

#[derive(Clone, Default)]
struct Mailbox(Arc<Mutex<Exchange>>);

#[derive(Default)]
struct Exchange {
    request: Option<http::Request<Incoming>>,
    response: Option<http::Response<Whole>>,
}

struct Whole(Option<Bytes>);

impl Body for Whole {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        Poll::Ready(self.0.take().map(|bytes| Ok(Frame::data(bytes))))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_none()
    }
}

impl hyper::service::Service<http::Request<Incoming>> for Mailbox {
    type Response = http::Response<Whole>;
    type Error = Infallible;
    type Future = Mailbox;

    fn call(&self, request: http::Request<Incoming>) -> Mailbox {
        self.0.lock().unwrap().request = Some(request);
        self.clone()
    }
}

impl Future for Mailbox {
    type Output = Result<http::Response<Whole>, Infallible>;

    fn poll(self: Pin<&mut Self>, _: &mut Context) -> Poll<Self::Output> {
        self.0.lock().unwrap().response.take().map_or(Poll::Pending, |response| Poll::Ready(Ok(response)))
    }
}

impl hyper::rt::Read for Pipe {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        mut into: hyper::rt::ReadBufCursor,
    ) -> Poll<io::Result<()>> {
        let mut space = [const { std::mem::MaybeUninit::uninit() }; 4096];
        let mut buffer = ReadBuf::uninit(&mut space[..into.remaining().min(4096)]);
        AsyncRead::poll_read(self, context, &mut buffer).map_ok(|()| into.put_slice(buffer.filled()))
    }
}

impl hyper::rt::Write for Pipe {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        AsyncWrite::poll_write(self, context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Hyper1 {
    pub fn new(stream: Stream, now: Moment) -> Hyper1 {
        let (pipe, mailbox) = (Pipe::new(stream, Vec::new()), Mailbox::default());
        let connection = http1::Builder::new()
            .auto_date_header(false)
            .writev(true)
            .serve_connection(pipe.clone(), mailbox.clone());
        Hyper1 { connection, pipe, mailbox, upload: None, ticket: None, since: now }
    }

    fn drive(&mut self) -> io::Result<()> {
        match Pin::new(&mut self.connection).poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Pending => Ok(()),
            Poll::Ready(_) => self.pipe.flush().and(Err(ErrorKind::UnexpectedEof.into())),
        }
    }

    fn send(&mut self, reply: &Reply, now: Moment) -> io::Result<()> {
        let mut response = http::Response::new(Whole(Some(Bytes::copy_from_slice(reply.body.as_bytes()))));
        *response.status_mut() = StatusCode::from_u16(reply.status).unwrap();
        response.headers_mut().reserve(6);
        reply.headers(Manner::default(), |name, value| {
            let (name, value) =
                (HeaderName::from_bytes(name.as_bytes()), HeaderValue::try_from(value.concat()));
            response.headers_mut().append(name.unwrap(), value.unwrap());
        });
        self.mailbox.0.lock().unwrap().response = Some(response);
        self.since = now;
        self.drive()?;
        self.write(now)
    }
}

impl Protocol for Hyper1 {
    fn read(&mut self, scratch: &mut Scratch, calls: &mut Calls) -> io::Result<()> {
        self.pipe.fill(scratch)?;
        self.resume(calls)
    }

    fn write(&mut self, _: Moment) -> io::Result<()> {
        self.pipe.flush().map(drop)
    }

    fn respond(&mut self, ticket: Ticket, reply: &Reply, now: Moment) -> io::Result<()> {
        self.ticket.take_if(|it| *it == ticket).map_or(Ok(()), |_| self.send(reply, now))
    }

    fn can_resume(&self) -> bool {
        false
    }

    fn resume(&mut self, calls: &mut Calls) -> io::Result<()> {
        self.drive()?;
        if let Some(request) = self.mailbox.0.lock().unwrap().request.take() {
            let (head, source) = request.into_parts();
            self.upload = Some((head, source, Vec::new()));
        }
        let Some((head, mut source, mut body)) = self.upload.take() else { return Ok(()) };
        let mut has_driven = false;
        while !source.is_end_stream() {
            match Pin::new(&mut source).poll_frame(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(Some(frame)) => {
                    body.extend_from_slice(
                        frame.map_err(io::Error::other)?.data_ref().map_or(&[], |data| data),
                    );
                    has_driven = false;
                }
                Poll::Ready(None) => break,
                Poll::Pending if std::mem::replace(&mut has_driven, true) => {
                    self.upload = Some((head, source, body));
                    return Ok(());
                }
                Poll::Pending => self.drive()?,
            }
        }
        let mut request = Request {
            method: head.method.as_str(),
            path: head.uri.path(),
            body: body.into(),
            ..Request::default()
        };
        head.headers.iter().for_each(|(name, value)| request.add_header(name.as_str(), value.as_bytes()));
        match calls.handle(request) {
            Handled::Started(ticket) => self.ticket = Some(ticket),
            Handled::Answered(reply) => self.send(&reply, calls.now)?,
        }
        Ok(())
    }

    fn expire(&mut self, _: Moment) -> io::Result<()> {
        Ok(())
    }

    fn has_calls(&self) -> bool {
        self.ticket.is_some()
    }

    fn abandon_calls(&mut self, calls: &mut Calls) {
        self.ticket.into_iter().for_each(|ticket| calls.abandon(ticket));
    }

    fn since(&self) -> Moment {
        self.since
    }

    fn held_bytes(&self) -> usize {
        0
    }

    fn shed(&mut self) -> io::Result<()> {
        Err(ErrorKind::OutOfMemory.into())
    }
}
