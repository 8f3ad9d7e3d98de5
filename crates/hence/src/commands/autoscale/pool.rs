//! Decides which machines of one kind to get and to give up. It has no clock and runs nothing.
//!
//! It gives up only machines that it named, which it knows by their names. So it keeps nothing across a restart.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

/// No machine is asked for during this long after a command has failed.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq)]
pub struct Machine {
    pub name: String,
    pub zone: String,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Get,
    Release,
}

#[derive(Clone)]
pub struct Limits {
    /// Of all machines of the kind, whoever started them.
    pub machines: RangeInclusive<usize>,
    /// Machines are given up only once the load has not wanted them for this long.
    pub hold: Duration,
    /// One that takes longer to join, or is down for longer, is given up.
    pub patience: Duration,
    /// The most commands that run at once.
    pub at_once: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Starting(Instant),
    /// When it was last seen up.
    Joined(Instant),
    /// It is to be given up, though not before this.
    Unwanted(Instant),
    Releasing,
    /// It has been given up, and the cluster still lists it.
    Released,
}

pub struct Pool {
    prefix: String,
    limits: Limits,
    own: BTreeMap<String, (String, State)>,
    running: BTreeSet<String>,
    wants: VecDeque<(Instant, usize)>,
    rests_until: Option<Instant>,
}

impl Pool {
    pub fn new(kind: &str, limits: Limits) -> Pool {
        let (own, running, wants) = Default::default();
        Pool { prefix: format!("auto-{kind}-"), limits, own, running, wants, rests_until: None }
    }

    /// Takes the machines that the cluster lists and whether each is up. Each command that it returns must be `ended`.
    pub fn step(
        &mut self,
        listed: &[(Machine, bool)],
        zones: &BTreeSet<String>,
        wanted: usize,
        now: Instant,
    ) -> Vec<(Action, Machine)> {
        self.notice(listed, now);
        let mut by_zone = self.count(listed, zones);
        let present = by_zone.values().sum();
        let wanted = wanted.clamp(*self.limits.machines.start(), *self.limits.machines.end());
        let kept = self.recent_peak(wanted, present, now);

        let up = BTreeSet::from_iter(listed.iter().filter(|(_, is_up)| *is_up).map(|(it, _)| &it.name));
        for _ in kept..present {
            let staying = self
                .own
                .iter_mut()
                .filter(|(name, (_, state))| matches!(state, State::Joined(_)) && up.contains(name));
            let staying = staying.map(|(_, machine)| machine);
            let Some((zone, state)) = staying.max_by_key(|(zone, _)| by_zone[zone]) else { break };
            *state = State::Unwanted(now);
            by_zone.entry(zone.clone()).and_modify(|count| *count -= 1);
        }
        let mut commands = Vec::new();
        let may_get = self.rests_until.is_none_or(|until| now >= until);
        for _ in (present..wanted).take_while(|_| may_get).take(self.limits.at_once - self.running.len()) {
            let Some(zone) = zones.iter().min_by_key(|zone| by_zone[*zone]) else { break };
            by_zone.entry(zone.clone()).and_modify(|count| *count += 1);
            let name = format!("{}{:012x}", self.prefix, u64::from_le_bytes(crate::random()) >> 16);
            self.own.insert(name.clone(), (zone.clone(), State::Starting(now)));
            self.running.insert(name.clone());
            commands.push((Action::Get, Machine { name, zone: zone.clone() }));
        }
        for (name, (zone, state)) in &mut self.own {
            let is_due = matches!(*state, State::Unwanted(from) if now >= from);
            if is_due && self.running.len() < self.limits.at_once && self.running.insert(name.clone()) {
                *state = State::Releasing;
                commands.push((Action::Release, Machine { name: name.clone(), zone: zone.clone() }));
            }
        }
        commands
    }

    /// A machine whose `get` failed may be half made, so it is given up too.
    pub fn ended(&mut self, action: Action, name: &str, succeeded: bool, now: Instant) {
        self.running.remove(name);
        let Some((_, state)) = self.own.get_mut(name) else { return };
        match (action, succeeded) {
            (Action::Get, true) => {}
            (Action::Get, false) => {
                (*state, self.rests_until) = (State::Unwanted(now), Some(now + REST_AFTER_FAILURE))
            }
            (Action::Release, true) => *state = State::Released,
            (Action::Release, false) => *state = State::Unwanted(now + REST_AFTER_FAILURE),
        }
    }

    fn notice(&mut self, listed: &[(Machine, bool)], now: Instant) {
        let names = BTreeSet::from_iter(listed.iter().map(|(machine, _)| &machine.name));
        self.own.retain(|name, (_, state)| *state != State::Released || names.contains(name));
        for (machine, is_up) in listed.iter().filter(|(machine, _)| machine.name.starts_with(&self.prefix)) {
            // One that is listed has joined, even if it is down now. So it is not on its way.
            let found = (machine.zone.clone(), State::Joined(now));
            let (_, state) = self.own.entry(machine.name.clone()).or_insert(found);
            if *is_up && matches!(state, State::Starting(_) | State::Joined(_)) {
                *state = State::Joined(now);
            }
        }
        for (_, state) in self.own.values_mut() {
            if matches!(*state, State::Starting(since) | State::Joined(since) if now > since + self.limits.patience)
            {
                *state = State::Unwanted(now);
            }
        }
        self.wants.retain(|&(at, _)| now <= at + self.limits.hold);
    }

    /// By zone, the machines that are up and staying, or on their way.
    fn count(&self, listed: &[(Machine, bool)], zones: &BTreeSet<String>) -> BTreeMap<String, usize> {
        let stays = |name: &String| self.own.get(name).is_none_or(|(_, it)| matches!(it, State::Joined(_)));
        let up = listed.iter().filter(|(it, is_up)| *is_up && stays(&it.name)).map(|(it, _)| &it.zone);
        let starting =
            self.own.values().filter(|(_, it)| matches!(it, State::Starting(_))).map(|(zone, _)| zone);
        let mut counts = BTreeMap::from_iter(zones.iter().map(|zone| (zone.clone(), 0)));
        up.chain(starting).for_each(|zone| *counts.entry(zone.clone()).or_default() += 1);
        counts
    }

    /// If nothing is known of the time before, as after a restart, all that are present count as wanted.
    fn recent_peak(&mut self, wanted: usize, present: usize, now: Instant) -> usize {
        let wanted = if self.wants.is_empty() { wanted.max(present) } else { wanted };
        self.wants.push_back((now, wanted));
        self.wants.iter().map(|&(_, count)| count).fold(0, usize::max)
    }
}

#[cfg(test)]
mod tests;
