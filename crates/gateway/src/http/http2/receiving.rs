//! What a client's frames do, up to the start of each request's call.

use hence_wire::Moment;

use super::exchange::{Exchange, Inbound, Outbound};
use super::frames::{self, Frame, MAX_PAYLOAD, MAX_WINDOW, PREFACE, Reason, StreamId};
use super::head::Head;
use super::{Http2, MAX_STREAMS, WINDOW};
use crate::Problem;
use crate::http::calls::{Calls, Handled};
use crate::http::request::{MAX_BODY, MAX_HEAD, append};
use crate::http::response::Reply;

/// How many calls a connection may have under way. A call whose stream was reset counts until it ends, so
/// resetting streams as fast as they are opened (CVE-2023-44487) starts no more work than this.
const MAX_CALLS: usize = 2 * MAX_STREAMS;
/// A head that is too large is still decoded, to keep the table right. One over this ends the connection.
const MAX_BLOCK: usize = 4 * MAX_HEAD;
/// The work that one connection gets in a turn, which takes about half a millisecond. A byte of a head counts one.
const TURN: usize = 128 << 10;
/// What any frame counts for.
const FRAME_WORK: usize = 128;

pub enum Expected {
    Preface,
    Settings,
    Any,
    /// Nothing else may come between the frames of one head.
    RestOfHead {
        id: StreamId,
        block: Vec<u8>,
        ends_stream: bool,
        since: Moment,
    },
}

struct Turn {
    now: Moment,
    work: usize,
    /// The streams whose requests have begun or ended. Their calls start only at the turn's end, so one that it also resets starts none.
    arrived: Vec<StreamId>,
}

impl Http2 {
    /// Deals with a turn's worth of what has been read. An error ends the connection.
    pub(super) fn take_frames(&mut self, calls: &mut Calls) -> Result<(), Reason> {
        let unread = std::mem::take(&mut self.unread);
        let (mut rest, mut turn) =
            (&unread[self.taken..], Turn { now: calls.now, work: 0, arrived: Vec::new() });
        if let Expected::Preface = self.expected {
            match rest.strip_prefix(PREFACE) {
                Some(after) => (rest, self.expected) = (after, Expected::Settings),
                None if PREFACE.starts_with(rest) => self.has_frames = false,
                None => return Err(Reason::Protocol),
            }
        }
        while self.has_frames && turn.work < TURN {
            match frames::take(&mut rest)? {
                Some((id, frame)) => self.take_frame(id, frame, &mut turn)?,
                None => self.has_frames = false,
            }
            self.has_frames &= !rest.is_empty();
        }
        (self.taken, self.unread) =
            if self.has_frames { (unread.len() - rest.len(), unread) } else { (0, rest.into()) };
        // After a pause, one read may hold a whole load balancer's requests and their cancellations.
        if self.stillborn > MAX_STREAMS {
            return Err(Reason::Excess);
        }
        turn.arrived.dedup();
        turn.arrived.into_iter().for_each(|id| self.start(id, calls));
        Ok(())
    }

    fn take_frame(&mut self, id: StreamId, frame: Frame, turn: &mut Turn) -> Result<(), Reason> {
        turn.work += FRAME_WORK;
        match (&mut self.expected, frame) {
            (Expected::Settings | Expected::Any, Frame::Settings(settings)) => {
                // It may cost a step for each stream, and a client has little reason to send a second.
                turn.work = TURN;
                self.take_settings(settings)?;
            }
            (
                Expected::RestOfHead { id: of, block: whole, ends_stream, .. },
                Frame::Continuation { block, is_whole },
            ) if *of == id => {
                append(whole, block);
                if whole.len() > MAX_BLOCK {
                    return Err(Reason::Excess);
                } else if is_whole {
                    let (block, ends_stream) = (std::mem::take(whole), *ends_stream);
                    self.expected = Expected::Any;
                    self.take_head(id, &block, ends_stream, turn)?;
                }
            }
            (Expected::Preface | Expected::Settings | Expected::RestOfHead { .. }, _)
            | (_, Frame::Continuation { .. }) => return Err(Reason::Protocol),
            (_, Frame::Headers { .. }) if id.is_multiple_of(2) => return Err(Reason::Protocol),
            (_, Frame::Headers { block, is_whole: true, ends_stream }) => {
                self.take_head(id, block, ends_stream, turn)?
            }
            (expected, Frame::Headers { block, ends_stream, .. }) => {
                *expected = Expected::RestOfHead { id, block: block.into(), ends_stream, since: turn.now }
            }
            (_, Frame::Other) => {}
            _ if id > self.last_id => return Err(Reason::Protocol),
            (_, Frame::Data { data, length, ends_stream }) => {
                turn.work += length / 4;
                acknowledge(0, &mut self.unacknowledged, length, self.sender.out());
                self.take_data(id, data, length, ends_stream, turn);
            }
            (_, Frame::Reset) => self.close(id),
            (_, Frame::Ping(payload)) => {
                frames::put(frames::PING, frames::ACK, 0, payload, self.sender.out())
            }
            (_, Frame::WindowUpdate(more)) => {
                self.sender.may_go_on = !self.sender.downloads.is_empty();
                if id == 0 {
                    widen(&mut self.sender.window, more)?;
                } else if let Some(Err(reason)) =
                    self.change(id, |exchange, _| widen(&mut exchange.window, more))
                {
                    self.reset(id, reason);
                }
            }
        }
        Ok(())
    }

    fn take_settings(&mut self, settings: &[[u8; 6]]) -> Result<(), Reason> {
        let before = self.first_window;
        for &[high, low, value @ ..] in settings {
            let value = u32::from_be_bytes(value);
            match u16::from_be_bytes([high, low]) {
                frames::HEADER_TABLE_SIZE => {
                    self.owes_table_size |= (value as usize) < super::hpack::TABLE_BYTES
                }
                frames::ENABLE_PUSH if value > 1 => return Err(Reason::Protocol),
                frames::MAX_FRAME_SIZE if !(MAX_PAYLOAD..1 << 24).contains(&(value as usize)) => {
                    return Err(Reason::Protocol);
                }
                frames::INITIAL_WINDOW_SIZE if i64::from(value) > MAX_WINDOW => {
                    return Err(Reason::FlowControl);
                }
                frames::INITIAL_WINDOW_SIZE => self.first_window = value.into(),
                _ => {}
            }
        }
        for exchange in self.exchanges.values_mut() {
            exchange.window += self.first_window - before;
            if exchange.window > MAX_WINDOW {
                return Err(Reason::FlowControl);
            }
        }
        (self.expected, self.sender.may_go_on) = (Expected::Any, !self.sender.downloads.is_empty());
        frames::put(frames::SETTINGS, frames::ACK, 0, &[], self.sender.out());
        Ok(())
    }

    fn take_head(
        &mut self,
        id: StreamId,
        block: &[u8],
        ends_stream: bool,
        turn: &mut Turn,
    ) -> Result<(), Reason> {
        let mut head = Head::new();
        self.decoder.decode(block, |name, value| head.add(name, value)).ok_or(Reason::Compression)?;
        turn.work += block.len() + head.held_bytes();
        if id <= self.last_id {
            // These are trailers, which mean nothing here.
            if ends_stream {
                self.take_data(id, &[], 0, true, turn);
            } else if self.exchanges.contains_key(&id) {
                self.reset(id, Reason::Protocol);
            }
            return Ok(());
        }
        (self.last_id, self.since) = (id, turn.now);
        let (problem, expects_continue) = match head.declared_length {
            _ if head.is_too_large() => (Some(Problem::HeadTooLarge), false),
            Some(length) if length > MAX_BODY => (Some(Problem::BodyTooLarge), false),
            _ => (None, head.expects_continue && !ends_stream),
        };
        if self.exchanges.len() >= MAX_STREAMS {
            self.reset(id, Reason::Refused);
            return Ok(());
        } else if !head.is_too_large() && !head.is_well_formed() {
            self.reset(id, Reason::Protocol);
            return Ok(());
        }
        let exchange = Exchange {
            manner: head.manner(),
            request: Inbound::Partial(head, Vec::new()),
            response: Outbound::None,
            window: self.first_window,
            unacknowledged: 0,
            since: turn.now,
        };
        self.exchange_bytes += exchange.held_bytes();
        self.exchanges.insert(id, exchange);
        turn.arrived.push(id);
        if let Some(problem) = problem {
            self.send(id, &Reply::problem(&problem), turn.now);
        } else if expects_continue {
            let block = self.block(100);
            frames::put_headers(id, &block, false, self.sender.out());
        }
        if ends_stream {
            self.take_data(id, &[], 0, true, turn);
        }
        Ok(())
    }

    /// `length` is what it counts for in the stream's window. A stream that has been reset may get more for a while.
    fn take_data(&mut self, id: StreamId, data: &[u8], length: usize, ends_stream: bool, turn: &mut Turn) {
        let fits = self.change(id, |Exchange { request, unacknowledged, .. }, sender| {
            if !ends_stream {
                acknowledge(id, unacknowledged, length, sender.out());
            }
            match request {
                Inbound::Partial(_, body) if body.len() + data.len() > MAX_BODY => {
                    *request = if ends_stream { Inbound::Ended } else { Inbound::Refused };
                    return Ok(false);
                }
                Inbound::Partial(head, body) => {
                    append(body, data);
                    if head
                        .declared_length
                        .is_some_and(|length| body.len() > length || ends_stream && body.len() < length)
                    {
                        return Err(Reason::Protocol);
                    } else if ends_stream {
                        *request = Inbound::Whole(std::mem::take(head), std::mem::take(body));
                        turn.arrived.push(id);
                    }
                }
                Inbound::Refused if ends_stream => *request = Inbound::Ended,
                Inbound::Refused => {}
                Inbound::Whole(..) | Inbound::Ended => return Err(Reason::StreamClosed),
            }
            Ok(true)
        });
        match fits {
            Some(Ok(false)) => self.send(id, &Reply::problem(&Problem::BodyTooLarge), turn.now),
            Some(Err(reason)) => self.reset(id, reason),
            Some(Ok(true)) | None => {}
        }
    }

    /// Starts a request's call if it is whole. If it is not, its head may already show that the connection is a user's.
    fn start(&mut self, id: StreamId, calls: &mut Calls) {
        let is_whole = |exchange: &Exchange| matches!(exchange.request, Inbound::Whole(..));
        if self.calls.len() >= MAX_CALLS && self.exchanges.get(&id).is_some_and(is_whole) {
            return self.reset(id, Reason::Refused);
        }
        let unread_since = self.unread_since;
        let handled = self.change(id, |exchange, _| match &exchange.request {
            Inbound::Whole(head, body) => {
                let handled = calls.handle(head.request(body), exchange.since.min(unread_since));
                if let Handled::Started(ticket) = handled {
                    (exchange.request, exchange.response) = (Inbound::Ended, Outbound::Awaited(ticket));
                }
                Some(handled)
            }
            Inbound::Partial(head, _) if !calls.has_key => {
                _ = calls.check_credential(&head.request(&[]));
                None
            }
            _ => None,
        });
        match handled.flatten() {
            Some(Handled::Started(ticket)) => _ = self.calls.insert(ticket, id),
            Some(Handled::Answered(reply)) => self.send(id, &reply, calls.now),
            None => {}
        }
    }
}

/// Counts what has come, and now and then lets the client send as much again.
fn acknowledge(id: StreamId, unacknowledged: &mut usize, length: usize, out: &mut Vec<u8>) {
    *unacknowledged += length;
    if *unacknowledged >= WINDOW / 4 {
        frames::put_window_update(id, std::mem::take(unacknowledged), out);
    }
}

fn widen(window: &mut i64, more: u32) -> Result<(), Reason> {
    *window += i64::from(more);
    match more {
        0 => Err(Reason::Protocol),
        _ if *window > MAX_WINDOW => Err(Reason::FlowControl),
        _ => Ok(()),
    }
}
