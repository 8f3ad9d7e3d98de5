//! The peers that were lately refused for their greeting: those of another build, or of another founding.
//!
//! To a machine such a peer is just a lost connection. An operator must hear of the difference, or
//! would take a node with a sound disk for one that is gone.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use hence_wire::Moment;
use hence_wire::codec::BadGreeting;

/// A peer that is still there dials again well within this time.
const REMEMBERED: Duration = Duration::from_secs(10);
/// An operator needs only a few examples, and a stranger must not fill the heartbeats.
const MAX_PEERS: usize = 8;

/// Returns what was wrong with the other end's greeting, if that is why a connection failed.
pub fn bad_greeting(error: &io::Error) -> Option<&BadGreeting> {
    error.get_ref()?.downcast_ref()
}

/// When each peer was last refused, by its address.
#[derive(Default)]
pub struct Refusals(BTreeMap<String, Moment>);

impl Refusals {
    /// Notes a refusal, and logs it unless it is one of a run.
    pub fn note(&mut self, peer: String, why: &io::Error, advice: &str, now: Moment) {
        self.forget_old(now);
        if let Some(last) = self.0.get_mut(&peer) {
            *last = now;
        } else if self.0.len() < MAX_PEERS {
            tracing::warn!("refusing {peer}: {why}; {advice}");
            self.0.insert(peer, now);
        }
    }

    /// Returns the peers that have been refused lately.
    pub fn recent(&mut self, now: Moment) -> Vec<String> {
        self.forget_old(now);
        self.0.keys().cloned().collect()
    }

    fn forget_old(&mut self, now: Moment) {
        self.0.retain(|_, last| now.since(*last) < REMEMBERED);
    }
}
