//! New HTTPS connections, waiting for their handshakes.
//!
//! A handshake costs as much as dozens of calls. Taken in order, a few thousand outlast their
//! clients' time-outs; those reconnect, and the gateway never does anything else again. So they get a
//! share of its time, the newest go first, and none is spent on a client that has left.

use std::collections::VecDeque;
use std::time::Duration;

use hence_net::Socket;
use hence_wire::Moment;

/// A turn begins one handshake, and another for each of these since the last turn.
const TIME_FOR_ONE: Duration = Duration::from_millis(1);
const MAX_A_TURN: u128 = 16;
const MAX_WAIT: Duration = Duration::from_secs(10);

pub struct HandshakeQueue {
    waiting: VecDeque<(Moment, Socket)>,
    room: usize,
    last_turn: Moment,
}

impl HandshakeQueue {
    pub fn new(room: usize) -> HandshakeQueue {
        HandshakeQueue { waiting: VecDeque::new(), room, last_turn: Moment(0) }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn push(&mut self, socket: Socket, now: Moment) {
        let is_full = self.waiting.len() >= self.room;
        self.waiting.pop_front_if(|(entered, _)| is_full || now.since(*entered) > MAX_WAIT);
        self.waiting.push_back((now, socket));
    }

    /// Those whose handshakes may begin in this turn.
    pub fn admit(&mut self, now: Moment) -> Vec<Socket> {
        let earned =
            now.since(std::mem::replace(&mut self.last_turn, now)).as_micros() / TIME_FOR_ONE.as_micros();
        let newest_first = std::iter::from_fn(|| self.waiting.pop_back()).map(|(_, socket)| socket);
        newest_first
            .filter(|socket| !hence_net::has_hung_up(socket))
            .take((1 + earned).min(MAX_A_TURN) as usize)
            .collect()
    }
}
