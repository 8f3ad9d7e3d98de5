//! What a backup can do for rows that a running cluster has lost.
//!
//! A repair joins the backup's log to the ledgers'. It may do so only if each ledger's log goes on from the backup's
//! copy of it. After every disk has been put back to an old image it does not, though the cluster is the same.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hence_backup::{Backup, Plan};
use hence_causal::{LedgerId, Time};
use hence_lattice::spans::Spans;
use hence_wire::map::{Map, Role};
use hence_wire::message::archive::{Archive, Held, Unread};
use hence_wire::message::replicate::{Part, Stretch};
use hence_wire::{Io, Machine, Message, Moment, Peer};

use crate::{Error, Result};

const ASK_EVERY: Duration = Duration::from_millis(200);
/// That is for half a minute.
const MAX_ROUNDS: u32 = 150;

/// Plans to rebuild as much of `lost` as the backup has images of, up to the end of its log. The ledgers of the
/// cluster with this `map` have the records since.
pub fn plan_repair(backup: &Backup, map: &Map, lost: &Spans) -> Result<Plan> {
    if !backup.is_of(map) {
        return Err(Error::OtherCluster);
    }
    if !backup.is_in_history_of(map) {
        return Err(Error::OtherStart);
    }
    Ok(backup.plan_some(backup.head().time, lost, &Spans::default())?)
}

/// Asks each ledger's leader whether its log goes on from the end of a repair's plan, as the backup's writer does.
pub struct LogMatch {
    map: Arc<Map>,
    end: Time,
    /// How the backup's copy ends, of each ledger that has yet to agree.
    unmatched: BTreeMap<LedgerId, Held>,
    rounds: u32,
    due: Moment,
    failure: Option<Error>,
}

impl LogMatch {
    pub fn new(map: Arc<Map>, plan: &Plan) -> LogMatch {
        let unmatched = (0..map.ledgers.len() as LedgerId)
            .filter_map(|ledger| Some((ledger, plan.held(ledger)?)))
            .collect();
        LogMatch { map, end: plan.cut, unmatched, rounds: 0, due: Moment(0), failure: None }
    }

    /// `None` while it goes on.
    pub fn outcome(&mut self) -> Option<Result<()>> {
        self.failure.take().map(Err).or(self.unmatched.is_empty().then_some(Ok(())))
    }
}

impl Machine for LogMatch {
    fn receive(&mut self, _: Peer, message: Message, _: &mut dyn Io) {
        let Message::Archive(Archive::Piece { ledger, answer, .. }) = message else { return };
        match answer {
            Ok(_) => _ = self.unmatched.remove(&ledger),
            Err(Unread::Diverged) => self.failure = Some(Error::OtherHistory(ledger)),
            Err(Unread::Gone) => self.failure = Some(Error::Trimmed),
            Err(Unread::NotNow) => {}
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        if io.now() < self.due {
            return self.due;
        }
        let stretch = Stretch { after: self.end, through: self.end };
        for (&ledger, &held) in &self.unmatched {
            if self.rounds == MAX_ROUNDS {
                self.failure = Some(Error::NoLeader(ledger));
            }
            // Any node may have come to lead since the map.
            let nodes = self.map.with_role(Role::Ledger).map(|(_, address)| address);
            for node in nodes.filter(|&node| self.rounds > 0 || Some(node) == self.map.leader(ledger)) {
                let read = Archive::Read { id: 0, ledger, part: Part::Records, stretch, held };
                io.send(Peer::At(node), read.into());
            }
        }
        self.rounds += 1;
        self.due = io.now() + ASK_EVERY;
        self.due
    }
}
