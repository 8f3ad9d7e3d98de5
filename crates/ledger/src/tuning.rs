use std::time::Duration;

use hence_causal::{LISTED_LEDGERS, LedgerId};

/// Sizes and delays that affect cost and never correctness. Simulations shrink them, so that what
/// is rare in production happens all the time.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// The time between commits while requests overlap, so that they share the syncs. It is best the
    /// tick or a whole fraction of it. Committing more often than the tick publishes nothing sooner.
    pub pace: Duration,
    /// How far ahead of its clock a leader reserves. A failover moves time on by up to this much.
    pub reservation: Duration,
    /// A batch, a copied piece or a message to a follower takes no more entries once it is this big.
    pub batch_bytes: usize,
    pub segment_bytes: u64,
    /// The most of the last seconds' entries that is kept in memory, for followers and fetches.
    pub recent_bytes: usize,
    /// Receipts go to disk as a table once they are this big.
    pub table_bytes: usize,
    /// Records outlive the stores' need of them by this long, for relays that are a little behind.
    pub trim_slack: Duration,
    /// How long an epoch must have lasted before it is ended merely to improve its members.
    pub calm: Duration,
    /// How long a former member keeps its copy, so that coming back is cheap, unless deleted data must go sooner.
    pub linger: Duration,
    /// With this many writes a second a ledger is **loaded**: two such leaders may fill one machine's network, and its copy is large.
    pub loaded_writes: u32,
    /// A copy of more pieces than this takes too long for writes to put up with a slow member meanwhile.
    pub short_copy_pieces: usize,
    /// Ledgers from this one up are anchored. Fewer may be listed than tokens have room for, but never more.
    pub listed_ledgers: LedgerId,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            pace: Duration::from_millis(10),
            reservation: Duration::from_millis(400),
            batch_bytes: 1 << 20,
            segment_bytes: 8 << 20,
            recent_bytes: 16 << 20,
            table_bytes: 1 << 20,
            trim_slack: Duration::from_secs(3),
            calm: Duration::from_secs(2),
            linger: Duration::from_secs(20),
            loaded_writes: 4000,
            short_copy_pieces: 128,
            listed_ledgers: LISTED_LEDGERS,
        }
    }
}

impl Tuning {
    /// Small values, each picked by a few bits of `draw`.
    pub fn drawn(draw: u64) -> Tuning {
        let pick = |field: u32| (draw >> (4 * field)) % 4;
        Tuning {
            pace: Duration::from_millis(2 * pick(0)),
            reservation: Duration::from_millis(150 << pick(1)),
            batch_bytes: 128 << (3 * pick(2)),
            segment_bytes: 1024 << (2 * pick(3)),
            recent_bytes: 64 << (3 * pick(4)),
            table_bytes: 512 << (2 * pick(5)),
            trim_slack: Duration::from_millis(300 * pick(6)),
            calm: Duration::from_millis(500 << pick(7)),
            linger: Duration::from_millis(500 << pick(8)),
            loaded_writes: 1 << (4 * pick(9)),
            short_copy_pieces: 2 << (2 * pick(11)),
            listed_ledgers: if pick(10) == 0 { 1 } else { LISTED_LEDGERS },
        }
    }
}
