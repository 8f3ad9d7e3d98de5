//! Keeps wide reads of busy keys from feeding on each other.
//!
//! A store's answer for a busy key holds for one snapshot, so reads cannot share it. If each fetched thousands of keys for itself,
//! the stores and this thread would fall behind, and the next reads would miss too, for as long as the load lasted. So **a wide
//! read waits while the cache is about to have its keys**: until the frontier reaches its snapshot, or another read's fetch is over.

use std::time::Duration;

use hence_cache::Cache;
use hence_causal::Time;
use hence_wire::message::read::Want;

/// Fewer wants take less than a millisecond of this thread.
const WIDE: usize = 1024;
/// A read is judged by so many of its wants, and waits if a quarter of those would.
const SAMPLE: usize = 16;
/// A cache that takes longer has lost its relay, or a ledger has stalled.
const MAX_WAIT_FOR_FRONTIER: Duration = Duration::from_secs(1);

/// Whether a read of these wants is to wait, or to go on waiting if it has `waited` already.
pub fn must_wait(wants: &[Want], snapshot: Time, waited: Option<Duration>, cache: &Cache) -> bool {
    if wants.len() < WIDE {
        return false;
    }
    let is_early = snapshot > cache.frontier() && waited < Some(MAX_WAIT_FOR_FRONTIER);
    let would_wait = |want: &&Want| {
        // Those that have waited for one fetch must not all begin the next before its keys have had time to change.
        let is_being_fetched =
            cache.has_changed_while_expected(want.key.tag()).is_some_and(|it| it || waited.is_some());
        !cache.answers(want, snapshot)
            && (is_being_fetched || is_early && cache.answers(want, cache.frontier()))
    };
    wants.iter().step_by(wants.len() / SAMPLE).filter(would_wait).count() >= SAMPLE / 4
}
