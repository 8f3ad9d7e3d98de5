//! When a controller that has started may count.
//!
//! It has forgotten its promises, votes and leases, and its disk may be an old copy. **It votes, vouches and grants
//! nothing until it is admitted**, in one of three ways. None needs the registry.
//!
//! - **Admitted controllers vouch for it**, so many that every majority with its predecessor in it has one of them.
//!   Each has heard of its incarnation, and it has each one's map and promise.
//! - **All the others have answered.** This is a *cold start*. Each change is on most controllers' disks before
//!   it is called done, so the newest of their maps has it unless most of those disks have lost it. In case they have,
//!   the storage nodes are asked for their copies too: all of them, if anything shows that disks have been lost or restored.
//! - **Most have answered, and it is released**, by an operator or by `Settings::recover_after`. A partition is as silent as a
//!   death, so the setting releases it only if [one old disk could hide nothing](outlasts_an_old_disk).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hence_causal::rules;
use hence_wire::ballot::{Ballot, Rank};
use hence_wire::map::{COPIES, Map, NodeId, Role};
use hence_wire::message::council::CopyState;
use hence_wire::{Io, Moment};

use crate::council::Council;
use crate::map_copy::keepers;
use crate::map_writer::RegistryState;

/// How long an operator's word stands.
const RELEASE_STANDS: Duration = Duration::from_secs(60);
/// How long a cold start waits for many silent storage nodes, when nothing is in doubt and another has a copy.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(2);

/// What each storage node has said of its copy of the map.
#[derive(Default)]
pub struct StorageCopies(pub BTreeMap<NodeId, CopyState>);

impl StorageCopies {
    pub fn is_ahead(&self, node: NodeId, newest: Rank) -> bool {
        self.0.get(&node).is_some_and(|copy| copy.latest > newest)
    }

    fn any_exists(&self) -> bool {
        self.0.values().any(|copy| copy.latest > Rank::default())
    }

    /// The nodes that have not answered, and may have a copy. If the map is from a build that kept none, and no node
    /// that holds data in it has one, then there are none.
    fn silent(&self, map: &Map) -> Vec<NodeId> {
        let is_upgrade = map.ballot == Ballot::default() && !map.ranges.is_empty() && !self.any_exists();
        let silent = keepers(map).map(|(node, _)| node).filter(|node| !self.0.contains_key(node));
        silent.filter(|&node| !is_upgrade || map.holdings(node) > 0).collect()
    }

    /// Whether three, or all that are up, have dealt with a map that passes the test.
    pub fn have(&self, test: impl Fn(Rank) -> bool, map: &Map, is_up: impl Fn(NodeId, Role) -> bool) -> bool {
        let has = |node| self.0.get(&node).is_some_and(|copy| test(copy.done));
        keepers(map).filter(|&(node, _)| has(node)).count() >= COPIES
            || keepers(map).all(|(node, role)| has(node) || !is_up(node, role))
    }
}

/// What a controller knows beside what the others have said.
pub struct Evidence<'a> {
    pub registry: RegistryState,
    /// `None` in a cluster whose nodes keep no copies.
    pub storage: Option<&'a StorageCopies>,
    /// Whether each controller saved a copy when it joined, so that one with none has lost its disk.
    pub all_had_copies: bool,
    /// Whether the registry is a single file that is in no node's folder, so that no node's old disk takes it back.
    pub registry_stands_apart: bool,
}

/// One process's wait to be admitted.
#[derive(Default)]
pub struct Admission {
    /// The names of the nodes that it waits for.
    absent: Vec<String>,
    /// Whether most controllers have answered, without which nothing releases it.
    most_have_answered: bool,
    /// Whether the registry has been seen to lack a map, even if another node has put that back since.
    was_restored: bool,
    /// Since when enough have answered with copies of their own.
    timed_from: Option<Moment>,
    /// Whom an operator has said to go on without, and when.
    released: Option<(BTreeSet<String>, Moment)>,
}

impl Admission {
    pub fn absent(&self) -> &[String] {
        &self.absent
    }

    pub fn release(&mut self, without: Vec<String>, now: Moment) {
        self.released = Some((without.into_iter().collect(), now));
    }

    /// Admits the controller if it may be.
    pub fn poll(&mut self, council: &mut Council, evidence: &Evidence, io: &dyn Io) {
        let is_waiting = !council.own().is_admitted && !council.is_superseded();
        let Some(map) = council.newest().filter(|_| is_waiting).cloned() else { return };
        let is_vouched_for = is_vouched_for(council, &map) || !rules::holds(511);
        if !is_vouched_for && !self.may_start_cold(council, &map, evidence, io.now()) {
            return;
        }
        match &self.absent[..] {
            _ if is_vouched_for => tracing::info!("the other controllers have admitted this one"),
            [] => tracing::info!(map.version, "all controllers have answered, so this one counts"),
            absent => {
                tracing::warn!(map.version, ?absent, "going on without nodes that may have a later map")
            }
        }
        council.admit(!is_vouched_for, io);
        *self = Admission::default();
    }

    fn may_start_cold(&mut self, council: &Council, map: &Map, evidence: &Evidence, now: Moment) -> bool {
        let members = Vec::from_iter(map.with_role(Role::Controller).map(|(node, _)| node));
        let words = || members.iter().filter_map(|&node| council.word_of(node));
        // So many have one in common with every majority.
        let enough_have_copies = 2 * words().filter(|it| it.saved > Rank::default()).count() >= members.len();
        self.was_restored |= evidence.registry == RegistryState::Behind;
        let is_in_doubt = !enough_have_copies || self.was_restored;
        self.most_have_answered = 2 * words().count() > members.len();
        self.timed_from = enough_have_copies.then(|| self.timed_from.unwrap_or(now));
        let has_waited = |span| self.timed_from.is_some_and(|from| now >= from + span);

        let mut absent =
            BTreeSet::from_iter(members.iter().copied().filter(|&it| council.word_of(it).is_none()));
        let mut lacks_any_copy = false;
        if let Some(copies) = evidence.storage.filter(|_| rules::holds(513)) {
            let silent = copies.silent(map);
            // The map may be from when there were fewer controllers. Of three storage machines, one is on no old image.
            // The registry will do instead, unless there are so few controllers that all may have gone back with it.
            let has_a_witness = map.machines(&Vec::from_iter(copies.0.keys().copied())) >= COPIES
                || (evidence.registry == RegistryState::Current && map.machines(&members) >= COPIES);
            let has_heard_enough = has_a_witness
                && (council.chosen().is_some()
                    || (copies.any_exists() && (!map.is_spread(&silent) || has_waited(STORAGE_TIMEOUT))));
            absent.extend(silent.iter().filter(|_| is_in_doubt || !has_heard_enough));
            absent.extend(copies.0.keys().filter(|&&node| copies.is_ahead(node, map.rank())));
            // The ledgers may have been founded since this map, on nodes that it does not list. Controllers that have joined
            // it since the restore know no better, so they do not outvote one that has lost its disk.
            lacks_any_copy = evidence.all_had_copies
                && words().any(|it| it.saved == Rank::default())
                && council.chosen().is_none()
                && !map.has_founded_its_ledgers();
        }
        self.absent = absent
            .iter()
            .map(|id| map.nodes.get(id).map_or(format!("node {id}"), |node| node.name.clone()))
            .collect();
        self.absent.extend(lacks_any_copy.then(|| "any storage node that has had the map".into()));

        let is_released = self.released.as_ref().is_some_and(|(without, at)| {
            now < *at + RELEASE_STANDS && self.absent.iter().all(|name| without.contains(name))
        });
        let recover_after = map.settings.recover_after;
        let has_its_copy = |node| council.word_of(node).is_some_and(|it| it.saved > Rank::default());
        let is_safe_unaided = || {
            (evidence.registry_stands_apart && evidence.registry == RegistryState::Current && !is_in_doubt)
                || outlasts_an_old_disk(members.iter().map(|&node| (map.machine(node), has_its_copy(node))))
        };
        evidence.registry != RegistryState::Unasked
            && self.most_have_answered
            && (self.absent.is_empty()
                || is_released
                || (!recover_after.is_zero() && has_waited(recover_after) && is_safe_unaided()))
    }

    /// What an operator should know of the wait, if it is for anyone.
    pub fn waiting_for(&self) -> Option<String> {
        let advice = match self.most_have_answered {
            true => "if they are gone for good, `hence ledger recover` goes on without them",
            false => "start them",
        };
        let more = if self.absent.len() > 5 { " and others" } else { "" };
        let names = self.absent[..self.absent.len().min(5)].join(", ");
        (!self.absent.is_empty()).then(|| {
            format!("its controller has restarted, and waits for {names}{more}, which may know of later changes; {advice}")
        })
    }
}

/// Whether every majority of some voters has one that is there with its disk, even if any one machine is left out as an old image.
/// Each voter is given as its machine, and whether it is there with its disk.
pub fn outlasts_an_old_disk<M: PartialEq>(voters: impl IntoIterator<Item = (M, bool)>) -> bool {
    let voters = Vec::from_iter(voters);
    let sound = |old: &M| voters.iter().filter(|(machine, is_there)| *is_there && machine != old).count();
    voters.iter().all(|(old, _)| 2 * sound(old) >= voters.len())
}

fn is_vouched_for(council: &Council, map: &Map) -> bool {
    let members = Vec::from_iter(map.with_role(Role::Controller).map(|(node, _)| node));
    let admitted = || members.iter().filter_map(|&node| council.word_of(node)).filter(|it| it.is_admitted);
    // One that still goes by other members may be in a majority of those.
    let has_these_members = council.chosen().is_some_and(|chosen| chosen.has_controllers_of(map));
    let vouchers = admitted().filter(|word| has_these_members && word.chosen == council.own().chosen);
    // A cold start in this very term had this process's answer.
    vouchers.count() >= members.len().div_ceil(2)
        || admitted().any(|it| it.cold_start == Some(council.term()))
}
