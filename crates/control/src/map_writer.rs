//! A controller's dealings with the registry over the map: one read or one swap at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::LedgerId;
use hence_registry::{Registry, Request};
use hence_wire::keeps::Keeps;
use hence_wire::map::{CodeId, Epoch, Map, Role};
use hence_wire::message::control::Control;
use hence_wire::{Io, Moment, Peer};

/// Controllers tell each other of new maps. Reading is for when they cannot.
const READ_EVERY: Duration = Duration::from_millis(500);
const READ_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// Every controller hears a proposal. Each leaves this long to the one before it, which saves most
/// of the swaps that would lose, and costs little when that one has just died.
const TURN: Duration = Duration::from_millis(30);
/// A proposer that still wants its epoch has asked again by then.
const PROPOSAL_LIFE: Duration = Duration::from_secs(1);

struct Proposal {
    epoch: Epoch,
    due: Moment,
    expires: Moment,
}

#[derive(Default)]
pub struct MapWriter {
    busy: bool,
    /// The last request showed that the map in hand was the registry's.
    current: bool,
    has_read: bool,
    read_due: Moment,
    trouble: Option<String>,
    proposals: BTreeMap<LedgerId, Proposal>,
    /// What ledger nodes remember of feeds. Every map that this controller writes has it.
    keeps: Keeps,
    /// The last version that was found to have all of that.
    keeps_checked: u64,
    /// Who wants to know whether the registry answers the next request.
    pub knocks: BTreeSet<Peer>,
}

impl MapWriter {
    pub fn has_read(&self) -> bool {
        self.has_read
    }

    pub fn trouble(&self) -> Option<&str> {
        self.trouble.as_deref()
    }

    pub fn may_swap(&self) -> bool {
        self.current && !self.busy
    }

    /// `rank` is how many live controllers come before this one.
    pub fn propose(&mut self, ledger: LedgerId, epoch: Epoch, rank: usize, now: Moment) {
        let held = self.proposals.get(&ledger);
        if held.is_some_and(|held| held.epoch.number > epoch.number) {
            return;
        }
        let rival = held.filter(|held| held.epoch.number == epoch.number);
        let due = rival.map_or(now + TURN * rank as u32, |rival| rival.due);
        self.proposals.insert(ledger, Proposal { epoch, due, expires: now + PROPOSAL_LIFE });
    }

    pub fn propose_keeps(&mut self, keeps: &Keeps) {
        if self.keeps.join(keeps) {
            self.keeps_checked = 0;
        }
    }

    /// The map with every proposed epoch whose turn has come, if there is any, or if it has forgotten a feed's `keep`.
    pub fn draft(&mut self, map: &Map, now: Moment) -> Option<Map> {
        let current =
            |ledger: LedgerId| map.ledgers.get(usize::from(ledger)).map_or(u64::MAX, |epoch| epoch.number);
        self.proposals.retain(|&ledger, held| now < held.expires && held.epoch.number > current(ledger));
        let mut draft =
            (self.keeps_checked != map.version && self.keeps.is_ahead_of(map)).then(|| map.clone());
        if draft.is_none() {
            self.keeps_checked = map.version;
        }
        for (&ledger, Proposal { epoch, due, .. }) in &self.proposals {
            let known = epoch.members.iter().all(|member| map.address(member.node, Role::Ledger).is_some());
            if now >= *due && known {
                draft.get_or_insert_with(|| map.clone()).ledgers[usize::from(ledger)] = epoch.clone();
            }
        }
        draft
    }

    pub fn swap(
        &mut self,
        mut draft: Map,
        new_code: Option<CodeId>,
        deadline: Option<Moment>,
        registry: &mut dyn Registry,
        now: Moment,
    ) {
        self.keeps.mend(&mut draft);
        draft.version += 1;
        self.busy = true;
        registry.submit(Request::Swap { map: Arc::new(draft), new_code, deadline }, now);
    }

    /// Reads if it is time to, or if a read is `wanted` and the registry is well. Says if it did.
    pub fn read(&mut self, newer_than: u64, wanted: bool, registry: &mut dyn Registry, now: Moment) -> bool {
        let reads =
            !self.busy && (now >= self.read_due || ((wanted || !self.knocks.is_empty()) && self.current));
        if reads {
            self.busy = true;
            registry.submit(Request::Read { newer_than }, now);
        }
        reads
    }

    /// Takes the end of a read, or of a swap, which is `Ok(false)` if it lost.
    pub fn finish(&mut self, result: io::Result<bool>, io: &mut dyn Io) {
        let now = io.now();
        for peer in std::mem::take(&mut self.knocks).into_iter().filter(|_| result.is_ok()) {
            io.send(peer, Control::RegistryAnswers.into());
        }
        self.busy = false;
        self.current = matches!(result, Ok(true));
        self.has_read |= self.current;
        self.read_due = match result {
            Ok(true) => now + READ_EVERY,
            Ok(false) => now,
            Err(_) => now + READ_AFTER_FAILURE,
        };
        let trouble = result.err().map(|error| format!("the registry: {error}"));
        if let (None, Some(trouble)) = (&self.trouble, &trouble) {
            tracing::warn!("cannot use {trouble}");
        }
        self.trouble = trouble;
    }

    pub fn due(&self, now: Moment) -> Moment {
        let turns = self.proposals.values().map(|held| held.due).filter(|&due| due > now);
        if self.busy { Moment::NEVER } else { turns.fold(self.read_due, Moment::min) }
    }
}
