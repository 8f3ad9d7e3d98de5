//! One client's connection, in whichever version of HTTP its first bytes turn out to be.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use hence_net::{Scratch, Stream};
use hence_wire::Moment;

use super::calls::Calls;
use super::http1::Http1;
use super::http2::Http2;
use super::intake::Purpose;
use super::response::Reply;
use super::waits::Pauses;
use crate::Ticket;

/// Longer than clients and load balancers commonly keep a connection, so that it is they who close it.
pub const IDLE_LIMIT: Duration = Duration::from_secs(620);
const ONE_PACKET: usize = 1500;

/// What the server needs of a version of HTTP. An error from any method means that the connection is over.
pub trait Protocol: Send {
    /// Reads once, and deals with what has come.
    fn read(&mut self, scratch: &mut Scratch, calls: &mut Calls) -> io::Result<()>;

    /// See [`Stream::wants_to_read`].
    fn wants_to_read(&self) -> bool;

    /// See [`Stream::pause_reading`].
    fn pause_reading(&mut self, is_paused: bool) -> io::Result<()>;

    /// Whether all that it reads is dropped.
    fn is_discarding(&self) -> bool {
        false
    }

    /// Refuses the large request that it is receiving, if that is all that it carries.
    fn refuse_upload(&mut self, _reply: &Reply, _now: Moment) -> io::Result<()> {
        Ok(())
    }

    /// Notes that the client has closed its end, though there may be more to read first.
    fn expect_end(&mut self) -> io::Result<()> {
        Ok(())
    }
    /// Writes what the socket had no room for.
    fn write(&mut self, now: Moment) -> io::Result<()>;

    /// Takes a call's response. It may not leave until `resume`.
    fn respond(&mut self, ticket: Ticket, reply: &Reply, now: Moment) -> io::Result<()>;

    /// Whether `resume` has something to do that no event will prompt.
    fn can_resume(&self) -> bool;

    fn resume(&mut self, calls: &mut Calls) -> io::Result<()>;

    /// Ends whatever has taken too long.
    fn expire(&mut self, transfer_limit: Duration, now: Moment) -> io::Result<()>;

    /// Whether any of its calls is under way.
    fn has_calls(&self) -> bool;

    /// How many bytes of its responses the client has yet to get.
    fn undelivered_bytes(&self) -> usize;

    fn abandon_calls(&mut self, calls: &mut Calls);

    /// When it began to do what it is doing.
    fn since(&self) -> Moment;

    /// The memory taken by requests that are partly received and responses that are partly sent.
    fn held_bytes(&self) -> usize;

    /// What it is known to hold besides, which only closing it frees.
    fn overhead(&self) -> usize;

    /// Frees some of the held bytes, or fails if only closing the connection would.
    fn shed(&mut self) -> io::Result<()>;
}

enum Version {
    Http1(Box<Http1>),
    Http2(Box<Http2>),
}

pub struct Connection {
    version: Version,
    pub peer: Option<IpAddr>,
    /// The address that it has come to, if it is on loopback.
    pub local: Option<IpAddr>,
    /// All that it holds, as far as that [is measured](super::heap).
    pub heap: isize,
    /// It has shown an app's key, so it is more than part of a flood.
    pub is_proven: bool,
    /// It is in its worker's queue of strangers.
    pub awaits_turn: bool,
    /// About the size of the refusals that a gateway which is leaving has lately sent on it.
    pub refused_bytes: usize,
    pub purpose: Purpose,
    /// Its last read took all that it might.
    pub has_more: bool,
    /// Since when it has waited for its worker's [intake](super::intake), if it does.
    pub queued: Option<Moment>,
    /// Its long waits there.
    pub pauses: Pauses,
}

impl Connection {
    /// Every connection begins so, until it [wants HTTP/2](Connection::wants_http2).
    pub fn http1(stream: Stream, now: Moment) -> Connection {
        Connection::new(stream, |stream| Version::Http1(Box::new(Http1::new(stream, now))))
    }

    pub fn http2(stream: Stream, unread: Vec<u8>, now: Moment) -> Connection {
        let connection =
            Connection::new(stream, |stream| Version::Http2(Box::new(Http2::new(stream, unread, now))));
        Connection { heap: connection.held_bytes() as isize, ..connection }
    }

    fn new(stream: Stream, version: impl FnOnce(Stream) -> Version) -> Connection {
        let peer = stream.peer_ip();
        let local = peer.filter(IpAddr::is_loopback).and_then(|_| stream.local_ip());
        Connection {
            peer,
            local,
            heap: 0,
            version: version(stream),
            is_proven: false,
            awaits_turn: false,
            refused_bytes: 0,
            purpose: Purpose::default(),
            has_more: false,
            queued: None,
            pauses: Pauses::default(),
        }
    }

    /// What counts against the limit on memory. A user's overhead does not, as the limit on connections bounds that.
    pub fn held_bytes(&self) -> usize {
        let held = self.protocol().held_bytes();
        if self.is_proven {
            held
        } else {
            (held + self.protocol().overhead()).max(self.heap.try_into().unwrap_or(0))
        }
    }

    /// Whether a response would be cut if the process ended. The kernel goes on sending, but drops what it holds as soon as the
    /// client says anything more, as one of HTTP/2 does. Refusals do not count, as a client that goes on calling always has some on their way.
    pub fn is_sending(&self) -> bool {
        self.protocol().undelivered_bytes() > ONE_PACKET + self.refused_bytes
    }

    pub fn is_http2(&self) -> bool {
        matches!(self.version, Version::Http2(_))
    }

    pub fn protocol(&self) -> &dyn Protocol {
        match &self.version {
            Version::Http1(http1) => &**http1,
            Version::Http2(http2) => &**http2,
        }
    }

    pub fn protocol_mut(&mut self) -> &mut dyn Protocol {
        match &mut self.version {
            Version::Http1(http1) => &mut **http1,
            Version::Http2(http2) => &mut **http2,
        }
    }

    /// Whether the client has begun with the preface of HTTP/2, as it does with or without TLS.
    pub fn wants_http2(&self) -> bool {
        matches!(&self.version, Version::Http1(http1) if http1.wants_http2())
    }

    /// Returns the stream of a connection that wants HTTP/2, and what has been read from it.
    pub fn into_parts(self) -> (Stream, Vec<u8>) {
        let Version::Http1(http1) = self.version else { unreachable!("it speaks HTTP/2 already") };
        http1.into_parts()
    }
}
