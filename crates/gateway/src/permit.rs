//! Leave for requests to go to the outside, which the thread that sends them can check by itself.
//!
//! A command that pauses jobs, or withdraws an origin or a secret, returns once each gateway has its map or has lost its lease. So a
//! permit ends with whichever of those comes first, even if the gateway's own thread has yet to run again after a freeze.

use std::sync::{Arc, Mutex};

use hence_causal::Time;
use hence_wire::Moment;

use crate::leases::End;

#[derive(Clone, Default)]
pub struct Permit(Arc<Mutex<End>>);

impl Permit {
    /// Takes what this machine's monotonic clock and wall clock show.
    pub fn is_valid(&self, now: Moment, wall: Time) -> bool {
        self.0.lock().expect("no holder panics").is_after(now, wall)
    }

    pub(crate) fn end_at(&self, end: End) {
        *self.0.lock().expect("no holder panics") = end;
    }

    /// Ends it for those who hold it, and begins another.
    pub(crate) fn revoke(&mut self) {
        std::mem::take(self).end_at(End::default());
    }
}
