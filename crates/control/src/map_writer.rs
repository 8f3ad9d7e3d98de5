//! A controller's dealings with the registry over the map: one read or one swap at a time.
//!
//! **It writes a map only once most controllers have promised its ballot, and only one made from the newest that they
//! have.** So a registry that holds an older map, or none, is simply overwritten.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::LedgerId;
use hence_registry::{Registry, Request};
use hence_wire::ballot::Rank;
use hence_wire::map::{CodeId, Epoch, Map, Role};
use hence_wire::message::control::Control;
use hence_wire::{Io, Moment, Peer};

use crate::council::Council;

/// Controllers tell each other of new maps. Reading is for when they cannot.
const READ_EVERY: Duration = Duration::from_millis(500);
/// Other reads look only at the version, and a registry that has gone back may have another map under the same one.
const READ_IN_FULL_EVERY: Duration = Duration::from_secs(10);
const READ_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// Every controller hears a proposal. Each leaves this long to the one before it, which saves most
/// of the swaps that would lose, and costs little when that one has just died.
const TURN: Duration = Duration::from_millis(30);
/// A proposer that still wants its epoch has asked again by then.
const PROPOSAL_LIFE: Duration = Duration::from_secs(1);

struct Proposal {
    epoch: Epoch,
    is_cold: bool,
    due: Moment,
    expires: Moment,
}

/// A change to the newest map, on its way to the registry.
pub struct Draft {
    pub map: Map,
    /// Code that it names, which must be stored.
    pub new_code: Option<CodeId>,
    pub deadline: Option<Moment>,
}

/// What the last request showed of the registry.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum RegistryState {
    #[default]
    Unasked,
    Unreachable,
    /// It has lost maps, as it does when it is restored or emptied.
    Behind,
    Current,
}

#[derive(Default)]
pub struct MapWriter {
    busy: bool,
    /// The last request showed which map the registry has.
    current: bool,
    state: RegistryState,
    /// It is behind, but only by cold starts that changed nothing.
    lacks_only_starts: bool,
    /// The newest map when the last read began.
    read_against: Rank,
    /// Whether that read asked for any map, and not only a later one.
    reads_in_full: bool,
    next_full_read: Moment,
    /// The version in a registry that is behind.
    stale_version: u64,
    /// A draft that waits for promises, and the map that it was made from.
    prepared: Option<(Draft, Rank)>,
    /// Since when the newest map has needed writing again.
    unsettled_since: Option<Moment>,
    read_due: Moment,
    trouble: Option<String>,
    proposals: BTreeMap<LedgerId, Proposal>,
    /// Who wants to know whether the registry answers the next request.
    pub probes: BTreeSet<Peer>,
}

impl MapWriter {
    /// A cold start goes on without a registry that has stopped, so one that lacks only such starts shows no restore.
    pub fn state(&self) -> RegistryState {
        match self.state {
            RegistryState::Behind if self.lacks_only_starts => RegistryState::Current,
            state => state,
        }
    }

    pub fn trouble(&self) -> Option<&str> {
        self.trouble.as_deref()
    }

    pub fn may_swap(&self) -> bool {
        self.current && !self.busy && self.prepared.is_none()
    }

    /// Whether the newest map must be written again, as it is, before any change is made to it.
    pub fn must_rewrite(&mut self, council: &Council, now: Moment) -> bool {
        let is_settled = council.is_settled() && self.state != RegistryState::Behind;
        self.unsettled_since = (!is_settled).then(|| self.unsettled_since.unwrap_or(now));
        !is_settled
    }

    /// Whether the `rank` live controllers before this one have had their chance to do that.
    pub fn has_turn_to_rewrite(&self, rank: usize, now: Moment) -> bool {
        self.unsettled_since.is_some_and(|since| now >= since + TURN * rank as u32)
    }

    /// `rank` is how many live controllers come before this one.
    pub fn propose(&mut self, ledger: LedgerId, epoch: Epoch, is_cold: bool, rank: usize, now: Moment) {
        let held = self.proposals.get(&ledger);
        if held.is_some_and(|held| held.epoch.number > epoch.number) {
            return;
        }
        let rival = held.filter(|held| held.epoch.number == epoch.number);
        let due = rival.map_or(now + TURN * rank as u32, |rival| rival.due);
        self.proposals.insert(ledger, Proposal { epoch, is_cold, due, expires: now + PROPOSAL_LIFE });
    }

    /// The map with every proposed epoch whose turn has come, if there is any.
    pub fn draft(&mut self, map: &Map, may_note_ends: bool, now: Moment) -> Option<Map> {
        let current =
            |ledger: LedgerId| map.ledgers.get(usize::from(ledger)).map_or(u64::MAX, |epoch| epoch.number);
        self.proposals.retain(|&ledger, held| now < held.expires && held.epoch.number > current(ledger));
        let mut draft = None;
        for (&ledger, Proposal { epoch, is_cold, due, .. }) in &self.proposals {
            let known = epoch.members.iter().all(|member| map.address(member.node, Role::Ledger).is_some());
            let notes_end = *is_cold && map.starts.lacks_end(ledger);
            // No token is signed before the cluster's first ledgers have been founded.
            let is_founding = epoch.number == 1 && ledger < map.founding_ledgers();
            if now >= *due && known && (may_note_ends || !notes_end || is_founding) {
                let draft = draft.get_or_insert_with(|| map.clone());
                draft.ledgers[usize::from(ledger)] = epoch.clone();
                draft.restore_growths(&epoch.counts);
                if notes_end {
                    crate::starts::note_end(draft, ledger, epoch);
                }
            }
        }
        draft
    }

    /// Asks the controllers to promise a ballot for a draft.
    pub fn prepare(&mut self, draft: Draft, council: &mut Council, io: &mut dyn Io) {
        self.prepared = Some((draft, council.own().newest));
        council.propose(io);
    }

    /// Drops the prepared draft if it has been overtaken, or too few controllers are left. Says if it did.
    pub fn abandon(&mut self, council: &mut Council, now: Moment) -> bool {
        let own = council.own();
        let is_lost =
            |(_, base): &mut _| !own.is_proposing || own.newest != *base || !council.has_quorum(now);
        self.prepared.take_if(is_lost).inspect(|_| council.end_round()).is_some()
    }

    /// Writes the prepared draft, once its ballot has been promised.
    pub fn swap(&mut self, council: &Council, registry: &mut dyn Registry, now: Moment) {
        let Some(ballot) = council.promised_by_most().filter(|_| !self.busy) else { return };
        let Some((Draft { mut map, new_code, deadline }, base)) = self.prepared.take() else { return };
        assert!(
            base == council.own().newest && ballot > base.ballot,
            "a map would lack the changes of one below it"
        );
        let mut expected = base.version;
        if self.state == RegistryState::Behind && self.read_against == base {
            expected = self.stale_version;
            tracing::warn!(
                stored = expected,
                newest = base.version,
                "putting the newest map back in the registry"
            );
        }
        if ballot.era > base.ballot.era {
            map.starts.push(ballot.era << 32 | u64::from(ballot.nonce));
        }
        map.ballot = ballot;
        map.version = map.version.max(expected) + 1;
        self.busy = true;
        // This write may land late, on a registry that has been restored meanwhile.
        self.next_full_read = now;
        registry.submit(Request::Swap { expected, map: Arc::new(map), new_code, deadline }, now);
    }

    /// Notes that there is a newer map. Its writer has brought the registry up to date, as the next read will show.
    pub fn follow(&mut self, newest: Rank, now: Moment) {
        if self.state == RegistryState::Behind && self.current && newest > self.read_against {
            self.current = false;
            self.read_due = now;
        }
    }

    /// Reads if it is time to, or if a read is `wanted` and the registry is well. Says if it did.
    pub fn read(&mut self, newest: Rank, wanted: bool, registry: &mut dyn Registry, now: Moment) -> bool {
        let is_due = now >= self.read_due || ((wanted || !self.probes.is_empty()) && self.current);
        let reads = is_due && !self.busy && self.prepared.is_none();
        if reads {
            self.busy = true;
            self.read_against = newest;
            self.reads_in_full = self.state != RegistryState::Current || now >= self.next_full_read;
            if self.reads_in_full {
                self.next_full_read = now + READ_IN_FULL_EVERY;
            }
            let newer_than = if self.reads_in_full { 0 } else { newest.version };
            registry.submit(Request::Read { newer_than }, now);
        }
        reads
    }

    /// Takes the end of a read that has succeeded.
    pub fn finish_read(&mut self, stored: Option<&Map>, newest: Option<&Map>, io: &mut dyn Io) {
        self.finish(Ok(true), io);
        let unchanged = if self.reads_in_full { Rank::default() } else { self.read_against };
        let rank = stored.map_or(unchanged, Map::rank);
        if rank < self.read_against {
            self.note_behind(rank.version);
            self.lacks_only_starts =
                stored.zip(newest).is_some_and(|(stored, newest)| has_only_started(stored, newest));
        }
    }

    /// Notes that the map which was just read, of this version, must be overwritten.
    pub fn note_behind(&mut self, version: u64) {
        self.state = RegistryState::Behind;
        self.stale_version = version;
        self.lacks_only_starts = false;
    }

    /// Takes the end of a read that has failed, or of a swap, which is `Ok(false)` if it lost.
    pub fn finish(&mut self, result: io::Result<bool>, io: &mut dyn Io) {
        let now = io.now();
        for peer in std::mem::take(&mut self.probes).into_iter().filter(|_| result.is_ok()) {
            io.send(peer, Control::RegistryAnswers.into());
        }
        self.busy = false;
        self.current = matches!(result, Ok(true));
        (self.state, self.read_due) = match result {
            Ok(true) => (RegistryState::Current, now + READ_EVERY),
            Ok(false) => (self.state, now),
            Err(_) => (RegistryState::Unreachable, now + READ_AFTER_FAILURE),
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

/// Whether all that has happened between two maps is that the controllers have restarted.
fn has_only_started(earlier: &Map, later: &Map) -> bool {
    let (version, ballot, starts) = (later.version, later.ballot, later.starts.clone());
    let (last, latest) = (earlier.starts.latest(), starts.latest());
    last != latest && starts.knows(last) && *later == Map { version, ballot, starts, ..earlier.clone() }
}
