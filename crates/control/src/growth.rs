//! A controller's part in [adding ledgers](hence_wire::growth): it decides when, and records how far that has come.
//!
//! Ledgers are never taken away again. So they are added only for writes that have lasted, and only as many as the
//! machines can give a thread for each member.

use std::collections::BTreeSet;

use hence_causal::{LedgerId, Time};
use hence_wire::growth::{Cutover, Growth, LeaderReport};
use hence_wire::map::{COPIES, MAX_LEDGERS, MachineId, Map, Role};
use hence_wire::rerouting::Rerouting;
use hence_wire::{Dates, Moment};

use crate::liveness::Liveness;

/// Writes must have been too many for this many times as long as a store may be down, which makes a minute by default.
const LASTING: u32 = 6;
/// The nodes of a local cluster share their cores, so it takes this many of them to count as a machine.
const LOCAL_NODES_A_MACHINE: usize = 2;

#[derive(Default)]
pub struct Grower {
    /// Since when the ledgers have had too many writes, and the fewest a second in that time.
    too_many: Option<(Moment, u64)>,
    last_look: Moment,
}

impl Grower {
    /// The map with more ledgers, or with more known of those that were added or of the rerouting, if either is due.
    pub fn draft(&mut self, map: &Map, liveness: &Liveness, now: Moment) -> Option<Map> {
        let mut reports = vec![None; map.ledgers.len()];
        for heartbeat in liveness.present(Role::Ledger, now).map(|it| &it.heartbeat) {
            for report in &heartbeat.report.leading {
                let leader =
                    map.ledgers.get(usize::from(report.ledger)).and_then(|epoch| epoch.members.first());
                if leader.is_some_and(|leader| leader.node == heartbeat.node) {
                    reports[usize::from(report.ledger)] = Some(report);
                }
            }
        }
        let growths = Vec::from_iter(map.growths.iter().map(|growth| advanced(growth, map, &reports)));
        let rerouting = map.rerouting.map(|Rerouting { cutover, expired_by }| {
            let cutover = cutover.or_else(|| common_cutover(&reports));
            Rerouting { cutover, expired_by: expired_by.or_else(|| common_expiry(&reports, cutover?)) }
        });
        if growths != map.growths || rerouting != map.rerouting {
            return Some(Map { growths, rerouting, ..map.clone() });
        }
        let writes = reports.iter().flatten().map(|it| u64::from(it.writes_per_second)).sum();
        let count = self.wanted(writes, map, now)?.min(room(map, liveness, now));
        (usize::from(count) > map.ledgers.len()).then(|| {
            tracing::info!(
                "going from {} ledgers to {count}, for {writes} writes a second",
                map.ledgers.len()
            );
            let mut draft = map.clone();
            draft.grow_ledgers(count);
            draft
        })
    }

    /// Takes the present rate. If it has long been too high, returns how many ledgers would have a third to spare.
    fn wanted(&mut self, writes: u64, map: &Map, now: Moment) -> Option<LedgerId> {
        let limit = u64::from(map.settings.ledger_writes);
        let has_watched = now.since(std::mem::replace(&mut self.last_look, now)) < map.settings.repair_after;
        let (since, fewest) = self.too_many.filter(|_| has_watched).unwrap_or((now, writes));
        let fewest = fewest.min(writes);
        self.too_many = (limit > 0 && writes > limit * map.ledgers.len() as u64).then_some((since, fewest));
        let has_lasted = self.too_many.is_some() && now.since(since) >= LASTING * map.settings.repair_after;
        has_lasted.then(|| (3 * fewest).div_ceil(2 * limit).min(MAX_LEDGERS.into()) as LedgerId)
    }
}

/// How many ledgers the machines that are up have room for.
fn room(map: &Map, liveness: &Liveness, now: Moment) -> LedgerId {
    let nodes = map.with_role(Role::Ledger).map(|(node, _)| node);
    let usable = nodes.filter(|node| !map.nodes[node].draining && liveness.is_up(*node, Role::Ledger, now));
    let machines = BTreeSet::from_iter(usable.map(|node| map.machine(node)));
    let is_local = matches!(machines.first(), Some(MachineId::Own(_)));
    (machines.len() / COPIES / if is_local { LOCAL_NODES_A_MACHINE } else { 1 }) as LedgerId
}

/// A growth with what the leaders of all the ledgers before it now say.
fn advanced(growth: &Growth, map: &Map, reports: &[Option<&LeaderReport>]) -> Growth {
    let earlier = &reports[..growth.from.into()];
    let counts = map.counts();
    let have_moved = earlier.iter().flatten().all(|report| report.counts == counts);
    let cutover = growth.cutover.or_else(|| common_cutover(earlier).filter(|_| have_moved));
    let expired_by = growth.expired_by.or_else(|| common_expiry(earlier, cutover?));
    Growth { cutover, expired_by, ..*growth }
}

/// Covers the cutovers of all these leaders, once each has given its own.
fn common_cutover(reports: &[Option<&LeaderReport>]) -> Option<Cutover> {
    let all: Vec<Cutover> = reports.iter().map(|&report| report?.cutover).collect::<Option<_>>()?;
    let time = all.iter().map(|it| it.time).max()?;
    let dates = all.iter().flat_map(|it| it.dates.stretches());
    Some(Cutover { time, dates: Dates::covering(dates, Default::default(), time) })
}

/// A time by which all their receipts from before the `cutover` had had their life, once they have.
fn common_expiry(reports: &[Option<&LeaderReport>], cutover: Cutover) -> Option<Time> {
    reports.iter().try_fold(Time::ZERO, |latest, &report| {
        let (through, by) = report?.expired;
        (through >= cutover.time).then_some(latest.max(by))
    })
}

#[cfg(test)]
mod tests {
    use hence_wire::Settings;

    use super::*;

    /// What two ledgers are to become after these rates, each for so many seconds.
    fn wanted_after(ledger_writes: u32, rates: &[(u64, usize)]) -> Option<LedgerId> {
        let map = crate::found([0; 32], Settings { ledger_writes, ..Settings::default() }, 2, Vec::new());
        let mut grower = Grower::default();
        let rates = rates.iter().flat_map(|&(rate, seconds)| std::iter::repeat_n(rate, seconds));
        (0..).zip(rates).find_map(|(second, rate)| grower.wanted(rate, &map, Moment(second * 1_000_000)))
    }

    #[test]
    fn ledgers_are_wanted_for_the_lowest_rate_of_a_busy_minute() {
        assert_eq!(wanted_after(12_000, &[(90_000, 30), (30_000, 1), (90_000, 31)]), Some(4));
    }

    #[test]
    fn bursts_add_no_ledger_and_nor_does_a_rate_within_the_limit_or_with_none() {
        assert_eq!(wanted_after(12_000, &[(90_000, 55), (20_000, 1), (90_000, 55)]), None);
        assert_eq!(wanted_after(12_000, &[(24_000, 600)]), None);
        assert_eq!(wanted_after(0, &[(90_000, 600)]), None);
    }
}
