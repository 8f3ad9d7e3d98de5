//! One HTTP/2 connection (RFC 9113). The socket is read when `epoll` says so, and written once a turn's frames are made, so
//! many responses leave in one packet.
//!
//! A limit that closes an HTTP/1.1 connection ends only the stream here, since a load balancer's other streams are other people's.
//!
//! Invariant: **whatever a client sends, a turn does a bounded amount of work for it, and all that is kept for it is counted.**
//! A client that takes nothing of what it is sent is read no further.

mod exchange;
mod frames;
pub(crate) mod head;
pub(crate) mod hpack;
mod huffman;
mod receiving;
mod sender;

use std::io::{self, ErrorKind};

use exchange::{Exchange, Inbound, Outbound};
use frames::{FIRST_WINDOW, Reason, StreamId};
use hence_net::{Scratch, Stream};
use hence_wire::{Moment, SecretTable, Table};
use receiving::Expected;
use sender::{MAX_BACKLOG, Sender};

use super::calls::Calls;
use super::connection::{IDLE_LIMIT, Protocol, TRANSFER_LIMIT};
use super::request::{MAX_BODY, MAX_HEAD};
use super::response::Reply;
use super::waits::Pauses;
use crate::{Problem, Ticket};

/// How many streams a client may have open.
const MAX_STREAMS: usize = 1024;
/// How far a client may send ahead of what has been read, on a stream and in all.
const WINDOW: usize = MAX_BODY;
/// A turn's responses are written as soon as they come to this much, while they are still in the processor's cache.
const WRITE_AT: usize = 96 << 10;
/// The most of one body that is framed before the next has its turn.
const DOWNLOAD_TURN: usize = 64 << 10;

pub struct Http2 {
    sender: Sender,
    /// What has been read, and how much of that has been dealt with.
    unread: Vec<u8>,
    taken: usize,
    /// Whether the rest may hold a whole frame. The socket is not read meanwhile.
    has_frames: bool,
    expected: Expected,
    decoder: hpack::Decoder,
    /// The client has made its table smaller, which the next response must acknowledge.
    owes_table_size: bool,
    /// The highest that the client has opened.
    last_id: StreamId,
    exchanges: SecretTable<StreamId, Exchange>,
    /// The sum of what they hold. Only [`Http2::change`] alters one.
    exchange_bytes: usize,
    /// The calls under way, whose streams may since have been reset.
    calls: Table<Ticket, StreamId>,
    /// Those of them that the gateway is yet to be told of.
    abandoned: Vec<Ticket>,
    /// The window that a new stream's response has.
    first_window: i64,
    /// What has come on all streams since the client's window was last widened.
    unacknowledged: usize,
    is_unflushed: bool,
    /// Since when the frames that are being dealt with may have been waiting.
    unread_since: Moment,
    /// Since when frames have been left, as they are while the client takes no responses.
    stalled_since: Option<Moment>,
    stalls: Pauses,
    /// How many streams the latest read has reset before their calls were started.
    stillborn: usize,
    /// When a request last came or a response was last made.
    since: Moment,
    /// When the socket last took some bytes, or had none to take.
    last_written: Moment,
}

impl Http2 {
    /// `unread` is what has come so far, from the first byte of the client's preface.
    pub fn new(stream: Stream, unread: Vec<u8>, now: Moment) -> Http2 {
        let mut sender = Sender::new(stream);
        let settings = [
            (frames::MAX_CONCURRENT_STREAMS, MAX_STREAMS),
            (frames::INITIAL_WINDOW_SIZE, WINDOW),
            (frames::MAX_HEADER_LIST_SIZE, MAX_HEAD),
        ];
        frames::put_settings(&settings, sender.out());
        frames::put_window_update(0, WINDOW - FIRST_WINDOW as usize, sender.out());
        Http2 {
            sender,
            unread,
            taken: 0,
            has_frames: true,
            expected: Expected::Preface,
            decoder: hpack::Decoder::default(),
            owes_table_size: false,
            last_id: 0,
            exchanges: SecretTable::default(),
            exchange_bytes: 0,
            calls: Table::default(),
            abandoned: Vec::new(),
            first_window: FIRST_WINDOW,
            unacknowledged: 0,
            is_unflushed: true,
            unread_since: now,
            stalled_since: None,
            stalls: Pauses::default(),
            stillborn: 0,
            since: now,
            last_written: now,
        }
    }

    /// Changes a stream, if it is open, and forgets it if that ends it.
    fn change<T>(&mut self, id: StreamId, change: impl FnOnce(&mut Exchange, &mut Sender) -> T) -> Option<T> {
        let exchange = self.exchanges.get_mut(&id)?;
        self.exchange_bytes -= exchange.held_bytes();
        let result = change(exchange, &mut self.sender);
        if exchange.is_over() {
            self.exchanges.remove(&id);
        } else {
            self.exchange_bytes += exchange.held_bytes();
        }
        Some(result)
    }

    /// Forgets a stream that has been reset, by either end.
    fn close(&mut self, id: StreamId) {
        let response = self.change(id, |exchange, _| {
            exchange.request = Inbound::Ended;
            std::mem::replace(&mut exchange.response, Outbound::Ended)
        });
        match response {
            Some(Outbound::None) => self.stillborn += 1,
            Some(Outbound::Awaited(ticket)) => self.abandoned.push(ticket),
            Some(Outbound::Partial(..)) => self.sender.downloads.retain(|&other| other != id),
            Some(Outbound::Ended) | None => {}
        }
    }

    fn reset(&mut self, id: StreamId, reason: Reason) {
        frames::put_reset(id, reason, self.sender.out());
        self.is_unflushed = true;
        self.close(id);
    }

    /// Begins a block of headers for the client.
    fn block(&mut self, status: u16) -> Vec<u8> {
        let mut block = Vec::with_capacity(512);
        block.extend(std::mem::take(&mut self.owes_table_size).then_some(hpack::NO_TABLE));
        hpack::put_status(status, &mut block);
        block
    }

    /// Queues a stream's response, unless it has been reset. Whatever has yet to come of its request will be dropped.
    fn send(&mut self, id: StreamId, reply: &Reply, now: Moment) {
        if !self.exchanges.contains_key(&id) {
            return;
        }
        (self.since, self.is_unflushed) = (now, true);
        let mut block = self.block(reply.status);
        self.change(id, |exchange, sender| {
            reply.headers(exchange.manner, |name, value| hpack::put(name, value, &mut block));
            let body = if exchange.manner.head_only { &[][..] } else { &reply.body };
            frames::put_headers(id, &block, body.is_empty(), sender.out());
            let rest = &body[sender.send(id, &mut exchange.window, body)..];
            exchange.request = if exchange.is_receiving() { Inbound::Refused } else { Inbound::Ended };
            exchange.response =
                if rest.is_empty() { Outbound::Ended } else { Outbound::Partial(rest.into(), 0) };
            exchange.since = now;
            sender.downloads.extend((!rest.is_empty()).then_some(id));
        });
    }

    /// Gives each body that is partly sent a turn, while the socket has room.
    fn go_on_sending(&mut self) {
        if !std::mem::take(&mut self.sender.may_go_on) {
            return;
        }
        for _ in 0..self.sender.downloads.len() {
            if !self.sender.has_room() || self.sender.window <= 0 {
                self.sender.may_go_on = self.sender.window > 0;
                return;
            }
            let id = self.sender.downloads.pop_front().expect("they have been counted");
            self.change(id, |Exchange { response, window, .. }, sender| {
                let Outbound::Partial(rest, sent) = response else { unreachable!("it is a download") };
                let kept_back = (*window - DOWNLOAD_TURN as i64).max(0);
                *window -= kept_back;
                *sent += sender.send(id, window, &rest[*sent..]);
                *window += kept_back;
                if *sent == rest.len() {
                    *response = Outbound::Ended;
                } else {
                    sender.may_go_on |= kept_back > 0;
                    sender.downloads.push_back(id);
                }
            });
        }
    }

    /// Frames are dealt with only while little waits for the socket, as each may need an answer. That is more than bodies may fill.
    fn may_take_frames(&self) -> bool {
        self.has_frames && self.sender.socket.backlog() < 2 * MAX_BACKLOG
    }

    /// Tells the client why the connection ends, if the socket has room.
    fn go_away(&mut self, reason: Reason) -> io::Error {
        frames::put_go_away(self.last_id, reason, self.sender.out());
        self.sender.socket.flush().err().unwrap_or(ErrorKind::InvalidData.into())
    }
}

impl Protocol for Http2 {
    fn read(&mut self, scratch: &mut Scratch, calls: &mut Calls) -> io::Result<()> {
        self.stillborn = 0;
        if self.stalled_since.is_none() {
            self.unread_since = calls.waiting_since.min(self.stalls.waiting_since(calls.now));
        }
        self.unread.extend_from_slice(self.sender.socket.read(scratch)?);
        self.has_frames = true;
        // A stranger's frames wait for their turn, and no more are read meanwhile.
        if calls.has_key { self.resume(calls) } else { self.write(calls.now) }
    }

    fn write(&mut self, now: Moment) -> io::Result<()> {
        self.go_on_sending();
        let socket = &mut self.sender.socket;
        let backlog = socket.backlog();
        socket.flush()?;
        socket.set_reading(!self.has_frames)?;
        self.is_unflushed = false;
        if backlog == 0 || socket.backlog() < backlog {
            self.last_written = now;
        }
        if self.has_frames {
            self.stalled_since.get_or_insert(now);
        } else if let Some(since) = self.stalled_since.take() {
            self.stalls.note_wait(since, now);
        }
        Ok(())
    }

    fn respond(&mut self, ticket: Ticket, reply: &Reply, now: Moment) -> io::Result<()> {
        let before = self.sender.socket.backlog();
        if let Some(id) = self.calls.remove(&ticket) {
            self.send(id, reply, now);
        }
        if before < WRITE_AT && self.sender.socket.backlog() >= WRITE_AT { self.write(now) } else { Ok(()) }
    }

    fn can_resume(&self) -> bool {
        self.is_unflushed || self.may_take_frames() || self.sender.may_go_on && self.sender.has_room()
    }

    fn resume(&mut self, calls: &mut Calls) -> io::Result<()> {
        if self.may_take_frames() {
            self.take_frames(calls).map_err(|reason| self.go_away(reason))?;
        }
        self.abandoned.drain(..).for_each(|ticket| calls.abandon(ticket));
        self.write(calls.now)
    }

    fn expire(&mut self, now: Moment) -> io::Result<()> {
        let is_late = |since| now.since(since) >= TRANSFER_LIMIT;
        let is_stuck = match self.expected {
            Expected::Preface | Expected::Settings => is_late(self.since),
            Expected::RestOfHead { since, .. } => is_late(since),
            Expected::Any => false,
        };
        if is_stuck || self.sender.socket.backlog() > 0 && is_late(self.last_written) {
            return Err(ErrorKind::TimedOut.into());
        }
        if self.calls.is_empty() && now.since(self.since) >= IDLE_LIMIT {
            return Err(self.go_away(Reason::NoError));
        }
        let late = self.exchanges.iter().filter(|(_, it)| it.held_bytes() > 0 && is_late(it.since));
        for (id, is_upload) in
            Vec::from_iter(late.map(|(&id, it)| (id, matches!(it.response, Outbound::None))))
        {
            if is_upload {
                self.send(id, &Reply::problem(&Problem::TooSlow), now);
            } else {
                self.reset(id, Reason::Cancel);
            }
        }
        if self.exchanges.is_empty() && self.calls.is_empty() {
            (self.exchanges, self.calls) = Default::default();
        }
        Ok(())
    }

    fn has_calls(&self) -> bool {
        !self.calls.is_empty()
    }

    fn abandon_calls(&mut self, calls: &mut Calls) {
        self.calls.keys().for_each(|&ticket| calls.abandon(ticket));
    }

    fn since(&self) -> Moment {
        self.since
    }

    fn held_bytes(&self) -> usize {
        let head = if let Expected::RestOfHead { block, .. } = &self.expected { block.capacity() } else { 0 };
        self.exchange_bytes + head + self.unread.capacity() + self.sender.socket.held_bytes()
    }

    fn overhead(&self) -> usize {
        let tables = 2 * hpack::TABLE_BYTES + 2 * size_of::<Exchange>() * self.exchanges.capacity();
        size_of::<Http2>() + tables + self.sender.socket.tls_bytes()
    }

    /// Resets the stream that holds the most.
    fn shed(&mut self) -> io::Result<()> {
        let held = self
            .exchanges
            .iter()
            .map(|(&id, it)| (it.held_bytes(), id, matches!(it.response, Outbound::None)));
        let (_, id, is_upload) = held.max().filter(|&(bytes, ..)| bytes > 0).ok_or(ErrorKind::OutOfMemory)?;
        self.reset(id, if is_upload { Reason::Refused } else { Reason::Cancel });
        Ok(())
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods)]
mod tests {
    use std::io::{Read, Write};
    use std::os::unix::net::UnixStream;

    use proptest::prelude::*;

    use super::super::places::WaitingPlaces;
    use super::super::queues::{self, Inbox, Outbox};
    use super::*;

    const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    const PING: &[u8] = b"\0\0\x08\x06\0\0\0\0\0whatever";

    fn call(stream: u8) -> Vec<u8> {
        [b"\0\0\x15\x01\x05\0\0\0", &[stream][..], b"\x83\x86\x04\x11/v1/apps/a/call/f"].concat()
    }

    #[test]
    fn a_call_that_lay_unread_while_its_client_took_no_responses_is_as_old_as_that() {
        let driver = hence_net::Driver::new(None, None).unwrap();
        let ((inbox, _deliveries), (mut outbox, batches)) =
            (Inbox::new(driver.waker()), Outbox::new(0, None));
        let (ours, mut client) = UnixStream::pair().unwrap();
        [&ours, &client].into_iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
        let stream = Stream::new(ours.into(), None, driver.poller(), 0).unwrap();
        let (mut http2, mut scratch) = (Http2::new(stream, PREFACE.into(), Moment(0)), Scratch::default());
        // Returns whether the connection has stalled, and since when the call that it has started may have waited.
        let mut turn = |now| {
            let (outbox, inbox) = (&mut outbox, &inbox);
            let calls = &mut Calls {
                outbox,
                inbox,
                places: &mut WaitingPlaces::among(8),
                proxies: &[],
                slot: 0,
                peer: None,
                has_key: true,
                now,
                waiting_since: now,
            };
            http2.write(now).unwrap();
            if !http2.has_frames {
                http2.read(&mut scratch, calls).unwrap();
            }
            while http2.can_resume() {
                http2.resume(calls).unwrap();
            }
            outbox.flush();
            let since = batches.try_recv().ok().and_then(|batch| match batch.requests().next() {
                Some((_, queues::Request::Call(call))) => call.waiting_since,
                _ => None,
            });
            (http2.has_frames, since)
        };

        let [stalled, later, much_later] = [1, 20, 40].map(|seconds| Moment(seconds * 1_000_000));
        while !turn(stalled).0 {
            client.write_all(&PING.repeat(500)).unwrap();
        }
        client.write_all(&call(1)).unwrap();
        let take_responses = || {
            let _ = client.read_to_end(&mut Vec::new());
            turn(later).1
        };
        assert_eq!(std::iter::repeat_with(take_responses).take(1000).flatten().next(), Some(stalled));
        client.write_all(&call(3)).unwrap();
        assert_eq!(turn(much_later).1, Some(much_later));
    }

    /// Mostly frames of a sound form, so that a connection lasts long enough to get into every state.
    fn any_frame() -> impl Strategy<Value = Vec<u8>> {
        let small = prop::collection::vec(any::<u8>(), 0..12);
        let kinds = prop_oneof![
            30 => (4..6u8).prop_map(|flags| (1, flags, b"\x83\x86\x04\x11/v1/apps/a/call/f".to_vec())),
            30 => (0..2u8, small.clone()).prop_map(|(flags, data)| (0, flags, data)),
            5 => Just((3, 0, vec![0; 4])),
            20 => (1..100_000u32).prop_map(|more| (8, 0, more.to_be_bytes().to_vec())),
            5 => (0..3u8).prop_map(|size| (4, 0, vec![0, 4, 0, size, 0, 0])),
            1 => (0..11u8, any::<u8>(), small),
        ];
        (kinds, 0..4u32).prop_map(|((kind, flags, payload), age)| {
            let mut frame = Vec::new();
            frames::put(kind, flags, age, &payload, &mut frame);
            frame
        })
    }

    proptest! {
        #[test]
        fn the_books_balance_whatever_comes(steps in prop::collection::vec((any_frame(), 0..8u8), 0..100)) {
            let driver = hence_net::Driver::new(None, None).unwrap();
            let ((inbox, _deliveries), (mut outbox, _batches)) = (Inbox::new(driver.waker()), Outbox::new(0, None));
            let (ours, mut client) = UnixStream::pair().unwrap();
            [&ours, &client].into_iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
            let stream = Stream::new(ours.into(), None, driver.poller(), 0).unwrap();
            let (mut http2, mut scratch) = (Http2::new(stream, [PREFACE, &call(1)].concat(), Moment(0)), Scratch::default());
            let mut reply = Reply::healthy();
            reply.body = vec![0; 100_000].into();
            for (seconds, (mut frame, action)) in (0..).zip(steps) {
                let (outbox, inbox, now) = (&mut outbox, &inbox, Moment(seconds * 1_000_000));
                let calls = &mut Calls { outbox, inbox, places: &mut WaitingPlaces::among(8), proxies: &[], slot: 0, peer: None, has_key: true, now, waiting_since: now };
                // It is for one of the newest streams, or the next.
                let (kind, age) = (frame[3], u32::from(frame[8]));
                let id = (http2.last_id + 2 * u32::from(kind == 1)).saturating_sub(2 * age) | 1;
                frame[5..9].copy_from_slice(&(if kind == 4 || kind == 8 && age > 1 { 0 } else { id }).to_be_bytes());
                client.write_all(&frame).unwrap();
                let mut result = http2.resume(calls).and_then(|()| http2.read(&mut scratch, calls));
                match (action, http2.calls.keys().next()) {
                    (0..3, Some(&ticket)) => result = result.and_then(|()| http2.respond(ticket, &reply, now)),
                    (3, _) => _ = client.read_to_end(&mut Vec::new()),
                    (4, _) if seconds % 4 == 0 => _ = http2.shed(),
                    _ => result = result.and_then(|()| http2.expire(now)),
                }
                if result.is_err() {
                    break;
                }
                prop_assert_eq!(http2.exchange_bytes, http2.exchanges.values().map(Exchange::held_bytes).sum::<usize>());
                let partial = http2.exchanges.values().filter(|it| matches!(it.response, Outbound::Partial(..)));
                prop_assert_eq!(partial.count(), http2.sender.downloads.len());
                prop_assert!(http2.sender.window >= 0);
            }
        }

        #[test]
        fn any_block_of_headers_is_decoded_or_refused(blocks in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..40), 0..40)) {
            let mut decoder = hpack::Decoder::default();
            for block in blocks {
                let mut head = head::Head::new();
                _ = decoder.decode(&block, |name, value| head.add(name, value));
                prop_assert!(head.held_bytes() < 2 * MAX_HEAD && (!head.is_well_formed() || !head.request(&[]).path.is_empty()));
            }
        }
    }
}
