//! A controller's part in keeping the map's [`Starts`](hence_causal::Starts), and in stopping for a lost history.
//!
//! **A ledger's end is noted only once no gateway can sign a token without the latest start.** The ledger waits for that, so
//! no token of this history is past an end.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_causal::{LedgerEnd, LedgerId, StartId, Time};
use hence_wire::Moment;
use hence_wire::advice::{BRING_BACK_THE_LEDGERS, END_A_FORK};
use hence_wire::map::{Epoch, Map, NodeId};

use crate::leases::Leases;
use crate::liveness::Liveness;

/// Each witness repeats itself well within this.
const TESTIMONY_STANDS: Duration = Duration::from_secs(2);

/// Notes where a ledger had ended, as its `next` epoch goes on from disks alone.
pub fn note_end(map: &mut Map, ledger: LedgerId, next: &Epoch) {
    let last = next.ends.first().map_or(Time::ZERO, |end| end.last);
    map.starts.note_end(
        LedgerEnd { ledger, epoch: next.number - 1, last, reserved: next.start },
        map.followed_ledgers().into(),
    );
    // Unlike its reservation, this allows for the time before an added ledger was followed.
    if let Some(&(_, ceiling)) = next.ceilings.last().filter(|(ended, _)| ended + 1 == next.number) {
        let unfollowed = map.unfollowed_through(ledger).unwrap_or(Time::MAX);
        map.starts.bound_frontiers(ledger, last.max(unfollowed), ceiling);
    }
}

#[derive(Default)]
pub struct History {
    latest_start: StartId,
    /// The version of the first chosen map that this controller saw with that start, and when it did.
    version: u64,
    since: Moment,
    /// The nodes that know of a lost history, and when each last said so.
    witnesses: BTreeMap<NodeId, Moment>,
}

impl History {
    pub fn follow(&mut self, chosen: &Map, now: Moment) {
        if std::mem::replace(&mut self.latest_start, chosen.starts.latest()) != self.latest_start {
            self.version = chosen.version;
            self.since = now;
        }
    }

    /// Only once every gateway has the latest start or has lost its lease. Before that, a sound token could pass the noted end.
    pub fn may_note_ends(
        &self,
        map: &Map,
        liveness: &Liveness,
        leases: &Leases,
        lists_all_gateways: bool,
        now: Moment,
    ) -> bool {
        leases.have_run_out(Some(self.since), now)
            || (lists_all_gateways && liveness.listed_gateways_without(map, self.version).next().is_none())
    }

    pub fn hear_witness(&mut self, node: NodeId, now: Moment) {
        if self.witnesses.insert(node, now).is_none() {
            tracing::error!(node, "the cluster has gone back in time, so no lease is granted");
        }
    }

    pub fn forget_silent_witnesses(&mut self, now: Moment) {
        self.witnesses.retain(|_, heard| now.since(*heard) < TESTIMONY_STANDS);
    }

    pub fn has_witnesses(&self) -> bool {
        !self.witnesses.is_empty()
    }

    pub fn waiting_for(&self, map: &Map) -> Option<String> {
        let name = |id| map.nodes.get(id).map_or(format!("node {id}"), |node| node.name.clone());
        self.has_witnesses().then(|| {
            let way_on = match map.has_founded_its_ledgers() {
                true => END_A_FORK.into(),
                false => format!("To bring those back, {BRING_BACK_THE_LEDGERS}"),
            };
            format!(
                "the cluster has gone back in time, and is stopped: it lacks changes that are known to {}. {way_on}",
                Vec::from_iter(self.witnesses.keys().map(name)).join(", "),
            )
        })
    }
}
