//! The clients move to a restored cluster.

use std::time::Duration;

use hence_backup::Plan;
use hence_causal::{LedgerId, Signer};

use super::{Workload, is_dated};
use crate::history::{History, RunId};

/// So many of the latest requests are sent again, and as many of the others.
const RETRIES: usize = 20;

impl Workload {
    /// Every session begins anew. Requests are sent again, whether they were answered or not, and kept or not.
    pub fn move_to(&mut self, signer: Signer, backup: &Plan, now: Duration, history: &mut History) {
        let new = Workload::new(self.habits.clone(), signer, self.random.fork());
        let old = std::mem::replace(self, new);
        self.dates = old.dates;
        self.probes = old.probes;
        let receipts = (0..backup.map.ledgers.len() as LedgerId).flat_map(|ledger| backup.receipts(ledger));
        let runs = receipts.filter_map(|receipt| RunId::of(&receipt.expect("the backup is sound").outcome));
        let saved = runs.filter_map(|run| history.requests[run.request].key.clone());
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
