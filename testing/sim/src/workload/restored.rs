//! The clients move to a restored cluster.

use std::time::Duration;

use hence_causal::Signer;

use super::{Workload, is_dated};
use crate::history::History;

/// So many of the latest requests are sent again, and as many of the others.
const RETRIES: usize = 20;

impl Workload {
    /// Every session begins anew. Requests are sent again, whether they were answered or not, and kept or not.
    pub fn move_to(&mut self, signer: Signer, now: Duration, history: &mut History) {
        let new = Workload::new(self.habits.clone(), signer, self.random.fork());
        let old = std::mem::replace(self, new);
        self.dates = old.dates;
        self.probes = old.probes;
        let saved = history.records.values().filter_map(|run| history.requests[run.request].key.clone());
        self.restored_keys = saved.filter(|key| !is_dated(key)).collect();
        let mut requests = Vec::from_iter((0..history.requests.len()).rev().filter(|&request| {
            let sent = &history.requests[request];
            sent.key.is_some() && !sent.reuses_key && !self.may_count_as_new(request, now, history)
        }));
        self.random.shuffle(requests.get_mut(RETRIES..).unwrap_or_default());
        for request in requests.into_iter().take(2 * RETRIES) {
            self.send(request, None, Vec::new(), now, history);
        }
    }
}
