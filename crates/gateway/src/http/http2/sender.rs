//! The bodies of a connection's responses, as far as the client's windows and the socket have room for them.

use std::collections::VecDeque;

use hence_net::Stream;

use super::frames::{self, DATA, END_STREAM, FIRST_WINDOW, MAX_PAYLOAD, StreamId};

/// No more of any body is framed while this much waits for the socket.
pub const MAX_BACKLOG: usize = 256 << 10;

pub struct Sender {
    pub socket: Stream,
    /// How much the client will take on all streams together.
    pub window: i64,
    /// The streams that have part of a body left, in the order of their turns.
    pub downloads: VecDeque<StreamId>,
    /// Whether one of those may have stopped for want of room in the socket, or has since been given a wider window.
    pub may_go_on: bool,
}

impl Sender {
    pub fn new(socket: Stream) -> Sender {
        Sender { socket, window: FIRST_WINDOW, downloads: VecDeque::new(), may_go_on: false }
    }

    pub fn out(&mut self) -> &mut Vec<u8> {
        self.socket.outgoing_batch()
    }

    pub fn has_room(&self) -> bool {
        self.socket.backlog() < MAX_BACKLOG
    }

    /// Frames what it may of the end of a body, and returns how much that is. `window` is the stream's.
    pub fn send(&mut self, id: StreamId, window: &mut i64, body: &[u8]) -> usize {
        let mut sent = 0;
        loop {
            let allowed = self.window.min(*window).clamp(0, MAX_PAYLOAD as i64) as usize;
            let part = &body[sent..body.len().min(sent + allowed)];
            if part.is_empty() || !self.has_room() {
                self.may_go_on |= !part.is_empty();
                return sent;
            }
            sent += part.len();
            frames::put(DATA, if sent == body.len() { END_STREAM } else { 0 }, id, part, self.out());
            self.window -= part.len() as i64;
            *window -= part.len() as i64;
        }
    }
}
