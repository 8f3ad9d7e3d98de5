//! How long a write is said to have queued for its ledger, which its gateway's window goes by.
//!
//! A delay on the way to a leader that has time to spare is mostly jitter, or a host that has stopped either end. Fewer
//! writes would not shorten it, so it counts for little.
//!
//! Keys are spread evenly, so the fullest ledger limits them all. A window goes by the mean wait, in which one ledger of many
//! would not show. So while any ledger is full, every write reports its queue.

use std::time::Duration;

use hence_wire::flow::{Resource, Transit, Wait};
use hence_wire::message::append::CommitTime;
use hence_wire::{Address, Moment, Table};

/// One part in this many of such a delay counts, which keeps a full network's queue from growing without end.
const TRANSIT_PARTS: u32 = 8;
/// The same for all of the delay at a leader that is full. It saves most writes when a few rounds' worth are on their way.
const FULL_PARTS: u32 = 3;
/// Word of a full leader is good for this long, and for as long again as it took to come.
const STANDS_FOR: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct LedgerQueues {
    transits: Table<Address, Transit>,
    /// The longest queue of a full leader, and until when it is believed.
    fullest: Option<(Wait, Moment)>,
}

impl LedgerQueues {
    /// Takes a leader's `account` of an attempt that was last `sent` then, and returns the wait to report.
    pub fn wait(
        &mut self,
        node: Address,
        account: CommitTime,
        sent: Moment,
        was_resent: bool,
        now: Moment,
    ) -> Wait {
        // The verdict on an attempt that was sent twice may be for either copy.
        let on_the_way = match was_resent {
            true => now.since(sent).saturating_sub(account.held),
            false => self.transits.entry(node).or_default().measure(sent, account.held, now),
        };
        let time = match account.is_full {
            true => (account.queued + on_the_way) / FULL_PARTS,
            false => account.queued.max(on_the_way / TRANSIT_PARTS),
        };
        let own = Wait { node, resource: Resource::Commits, time };
        self.fullest.take_if(|(wait, until)| wait.node == node || now >= *until);
        match self.fullest {
            Some((fullest, _)) if fullest.time > own.time => return fullest,
            _ if account.is_full => self.fullest = Some((own, now + STANDS_FOR + account.held)),
            _ => {}
        }
        own
    }
}
