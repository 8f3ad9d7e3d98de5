//! Keeps wide reads of busy keys from feeding on each other.
//!
//! A store's answer for a busy key holds for one snapshot, so reads cannot share it. If each fetched thousands of keys for itself,
//! the stores and this thread would fall behind, and the next reads would miss too, for as long as the load lasted. So **a wide
//! read waits while the cache is about to have its keys**: until the frontier reaches its snapshot, or another read's fetch of the same is over.

use std::time::Duration;

use hence_cache::Cache;
use hence_causal::Time;
use hence_lattice::Selector;
use hence_wire::SecretTable;
use hence_wire::message::read::Want;

/// Fewer wants take less than a millisecond of this thread.
const WIDE: usize = 1024;
/// A read is judged by so many of its wants, and waits if a quarter of those would.
const SAMPLE: usize = 16;
/// A cache that takes longer has lost its relay, or a ledger has stalled.
const MAX_WAIT_FOR_FRONTIER: Duration = Duration::from_secs(1);

/// The selectors of the wide fetches that are under way. A fetch of one member or page of a key does not answer a read of another.
#[derive(Default)]
pub struct WideFetches(SecretTable<Selector, usize>);

fn sample(wants: &[Want]) -> impl Iterator<Item = &Want> {
    // So few could not keep a wide read waiting.
    let wants = if wants.len() < WIDE / 4 { &[] } else { wants };
    wants.iter().step_by((wants.len() / SAMPLE).max(1))
}

impl WideFetches {
    pub fn begin(&mut self, wants: &[Want]) {
        sample(wants).for_each(|want| *self.0.entry(want.selector.clone()).or_default() += 1);
    }

    pub fn end(&mut self, wants: &[Want]) {
        for Want { selector, .. } in sample(wants) {
            let others = self.0.remove(selector).filter(|&count| count > 1);
            self.0.extend(others.map(|count| (selector.clone(), count - 1)));
        }
    }

    /// Whether a read of these wants is to wait, or to go on waiting if it has `waited` already.
    pub fn hold_up(&self, wants: &[Want], snapshot: Time, waited: Option<Duration>, cache: &Cache) -> bool {
        if wants.len() < WIDE {
            return false;
        }
        let is_early = snapshot > cache.frontier() && waited < Some(MAX_WAIT_FOR_FRONTIER);
        let would_wait = |want: &&Want| {
            // Those that have waited for one fetch must not all begin the next before its keys have had time to change.
            let is_being_fetched = self.0.contains_key(&want.selector)
                && cache.has_changed_while_expected(want.key.tag()).is_some_and(|it| it || waited.is_some());
            !cache.answers(want, snapshot)
                && (is_being_fetched || is_early && cache.answers(want, cache.frontier()))
        };
        sample(wants).filter(would_wait).count() >= SAMPLE / 4
    }
}

/// Whether the cache seems to lack more than `count` of these wants.
pub fn lacks_more_than(count: usize, wants: &[Want], snapshot: Time, cache: &Cache) -> bool {
    let step = wants.len().div_ceil(SAMPLE);
    wants.len() > count
        && wants.iter().step_by(step).filter(|it| !cache.answers(it, snapshot)).count() * step > count
}
