//! Serving machines that leave in order, and new ones that join as guests in their place.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hence_wire::guest::guest_id;

use super::Cluster;

/// Stands for SIGTERM. The process goes on until it is killed, so that calls still reach it after it has left.
#[derive(Clone, Default)]
pub struct Signal(Arc<OnceLock<Duration>>);

impl hence_gateway::Exit for Signal {
    fn notice(&self) -> Option<Duration> {
        self.0.get().copied()
    }

    fn has_left(&self) {}
}

impl Cluster {
    pub fn ask_to_leave(&self, node: usize, notice: Duration) {
        _ = self.nodes[node].signal.0.set(notice);
    }

    pub(super) fn finish_departures(&mut self) {
        for node in 0..self.nodes.len() {
            if self.nodes[node].signal.0.get().is_some() {
                self.replace_by_guest(node);
            }
        }
    }

    /// Kills a serving node, and starts a guest with its name and addresses.
    pub fn replace_by_guest(&mut self, node: usize) {
        self.kill(node);
        self.nodes[node].id = Some(guest_id(self.world.random().bits()));
        self.start(node);
    }
}
