//! One stream: a request that is coming in, and its response going out. It is over once both have ended.

use hence_wire::Moment;

use super::head::Head;
use crate::Ticket;
use crate::http::request::Manner;

/// About what is kept for a stream, beside its head and bodies.
const STREAM_BYTES: usize = 256;

pub struct Exchange {
    pub request: Inbound,
    pub response: Outbound,
    pub manner: Manner,
    /// How much of its response the client will take.
    pub window: i64,
    /// What has come since the client's window was last widened.
    pub unacknowledged: usize,
    /// When its request began to come, or its response to leave.
    pub since: Moment,
}

pub enum Inbound {
    Partial(Head, Vec<u8>),
    /// Its call has yet to be started.
    Whole(Head, Vec<u8>),
    /// It has been answered, and the rest of it is read and dropped. Resetting the stream would be quicker,
    /// but some clients then never show why the request was refused.
    Refused,
    Ended,
}

pub enum Outbound {
    None,
    Awaited(Ticket),
    /// What was left of the body when the client or the socket had no more room, and how much of that has gone since.
    Partial(Vec<u8>, usize),
    Ended,
}

impl Exchange {
    pub fn is_receiving(&self) -> bool {
        matches!(self.request, Inbound::Partial(..) | Inbound::Refused)
    }

    pub fn is_over(&self) -> bool {
        matches!((&self.request, &self.response), (Inbound::Ended, Outbound::Ended))
    }

    /// Nothing while its call runs, as the gateway counts that.
    pub fn held_bytes(&self) -> usize {
        match (&self.request, &self.response) {
            (Inbound::Partial(head, body) | Inbound::Whole(head, body), _) => {
                STREAM_BYTES + head.held_bytes() + body.capacity()
            }
            (_, Outbound::Partial(rest, _)) => STREAM_BYTES + rest.capacity(),
            (_, Outbound::Awaited(_)) => 0,
            _ => STREAM_BYTES,
        }
    }
}
