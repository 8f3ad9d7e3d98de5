//! A backup's streams, for followers that the leader does not answer (rule 190).
//!
//! All that a leader has closed is saved, and so is in each backup's log. The leader tells them of each closed time
//! before it tells any follower. So if it dies while there can be no next one, the followers that it had yet to tell
//! still come level with those that it had (rule 230). If the network has lost its last word to the backups, they get it
//! from any follower that heard it, which now turns to them too.

use std::io;

use hence_causal::Time;
use hence_wire::Moment;

use crate::context::Context;
use crate::leader::Publisher;
use crate::replica::Replica;

pub struct Standby {
    pub publisher: Publisher,
    /// The leader's last word.
    closed: Time,
    saved: Time,
}

impl Standby {
    pub fn new(closed: Time) -> Standby {
        Standby { publisher: Publisher::starting_at(closed), closed, saved: Time::ZERO }
    }

    pub fn hear(&mut self, closed: Time, saved: Time) {
        self.closed = self.closed.max(closed);
        self.saved = self.saved.max(saved);
    }

    /// With nothing new it is silent, and its followers try the other backup, which may have heard more.
    pub fn poll(&mut self, replica: &mut Replica, cx: &mut Context) -> io::Result<Moment> {
        self.publisher.poll(self.closed, self.saved, replica, cx)
    }
}
