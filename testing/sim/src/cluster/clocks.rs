//! The computers' wall clocks, and the clients'.

use std::collections::BTreeSet;
use std::time::Duration;

use hence_causal::Time;
use hence_simnet::{GENESIS, Host};
use hence_wire::Peer;
use hence_wire::clock::MAX_STEP;
use hence_wire::map::{NodeId, Role};
use hence_wire::message::admin::{Admin, Command};

use super::Cluster;

const WEEK: i64 = 7 * 86_400;

/// What the simulation knows of the wall clocks. Errors are in seconds ahead of true time.
#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    /// The error of every computer but the round's victims. `None` if they disagree.
    pub common_error: Option<i64>,
    /// The error of the clock by which clients date their keys.
    pub client_error: i64,
    /// When either of those last changed.
    pub changed: Duration,
    /// The least and the greatest error that the cluster may have followed.
    followed: (i64, i64),
}

impl Clocks {
    pub const RIGHT: Clocks =
        Clocks { common_error: Some(0), client_error: 0, changed: Duration::ZERO, followed: (0, 0) };

    /// The date on the clients' clock.
    pub fn client_date(&self, now: Duration) -> Time {
        date(self.client_error, now)
    }

    /// The date on most computers' clocks, if they agree.
    pub fn common_date(&self, now: Duration) -> Option<Time> {
        self.common_error.map(|error| date(error, now))
    }

    /// The earliest and the latest that the cluster's date may rightly be.
    pub fn followed_dates(&self, now: Duration) -> (Time, Time) {
        (date(self.followed.0, now), date(self.followed.1, now))
    }

    fn may_follow(&mut self, error: i64) {
        self.followed = (self.followed.0.min(error), self.followed.1.max(error));
    }

    /// Whether the cluster may rightly refuse, for its date, a key that a client made at `made`. It may
    /// only if the key has at some time disagreed with most clocks.
    pub fn excuse_a_refusal(&self, made: Duration) -> bool {
        made <= self.changed || self.common_error != Some(self.client_error)
    }
}

fn date(error: i64, now: Duration) -> Time {
    Time((GENESIS + now).0.saturating_add_signed(error * 1_000_000))
}

impl Cluster {
    /// Sets one computer's wall clock.
    pub fn set_clock(&mut self, computer: usize, error: i64) {
        // A cluster takes whatever date its clocks show until most of its machines have heard one.
        let keepers = self.date_keepers();
        let is_new =
            2 * keepers.iter().filter(|&&it| self.world.has_known_the_date(it)).count() <= keepers.len();
        if error.unsigned_abs() <= MAX_STEP.as_secs() || is_new {
            self.clocks.may_follow(error);
        }
        self.hosts_on(&[computer]).into_iter().for_each(|host| self.world.set_wall_error(host, error));
    }

    /// Sets every computer's wall clock alike, and perhaps the clients' too.
    pub fn set_all_clocks(&mut self, error: i64, clients_too: bool) {
        self.computers().into_iter().for_each(|computer| self.set_clock(computer, error));
        let client_error = if clients_too { error } else { self.clocks.client_error };
        if (Some(error), client_error) != (self.clocks.common_error, self.clocks.client_error) {
            self.clocks =
                Clocks { common_error: Some(error), client_error, changed: self.world.now(), ..self.clocks };
        }
    }

    /// Sets the clients' clock and all but those of `members`, if the rest are most even without the `unreliable` computers.
    pub fn set_other_clocks(&mut self, error: i64, members: &[NodeId], unreliable: &[usize]) -> Option<()> {
        let (map, before) = (self.map(), self.clocks.common_error?);
        let (mut all, mut wrong, mut lagging) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for (id, entry) in &map.nodes {
            let node = &self.nodes[self.node_with_id(*id)?];
            let machines = entry.roles.values().map(|address| (address.ip(), &entry.zone));
            all.extend(machines.clone());
            if members.contains(id) || unreliable.contains(&node.computer) {
                wrong.extend(machines);
            }
            lagging.extend(members.contains(id).then_some(node.host));
        }
        if 2 * wrong.len() >= all.len() {
            return None;
        }
        self.set_all_clocks(error, true);
        lagging.iter().for_each(|&host| self.world.set_wall_error(host, before));
        self.lagging = lagging;
        Some(())
    }

    /// Does what an operator must if every machine that keeps the date has booted with a wrong clock. Clocks that are up to a week
    /// ahead stand for a downtime, and are accepted. Any others are set.
    pub fn give_missing_date(&mut self) {
        if self.clocks.common_error == Some(0) {
            return;
        }
        let map = self.map();
        if self
            .date_keepers()
            .into_iter()
            .any(|host| self.world.is_up(host) && self.world.counts_the_date(host))
        {
            return;
        }
        let Some(error) = self.clocks.common_error.filter(|error| (0..=WEEK).contains(error)) else {
            self.world.note(format_args!("an operator sets the clocks"));
            return self.set_all_clocks(0, true);
        };
        // Hanging up would lose the release. This is tried again.
        if self.released_at == Some(self.world.now()) {
            return;
        }
        self.clocks.may_follow(error);
        for (_, controller) in map.with_role(Role::Controller) {
            let command = Box::new(Command::Clock { accept: Some(date(error, self.world.now())) });
            self.world.hang_up(self.inspector, Peer::At(controller));
            self.world.send(self.inspector, Peer::At(controller), Admin::Ask { id: 0, command });
        }
    }

    fn date_keepers(&self) -> Vec<Host> {
        let map = self.map();
        let keepers =
            map.nodes.iter().filter(|(_, node)| node.roles.keys().any(|role| role.keeps_the_date()));
        keepers.filter_map(|(&id, _)| Some(self.nodes[self.node_with_id(id)?].host)).collect()
    }

    pub(super) fn let_clocks_catch_up(&mut self) {
        for host in std::mem::take(&mut self.lagging) {
            self.clocks.common_error.into_iter().for_each(|error| self.world.set_wall_error(host, error));
        }
    }

    /// Gives every computer's wall clock an error of its own.
    pub fn scatter_clocks(&mut self, mut error: impl FnMut() -> i64) {
        self.computers().into_iter().for_each(|computer| self.set_clock(computer, error()));
        self.clocks = Clocks { common_error: None, changed: self.world.now(), ..self.clocks };
    }
}
