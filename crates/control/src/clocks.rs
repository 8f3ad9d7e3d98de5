//! What the clocks of the controllers' and storage nodes' machines say, taken together.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_causal::Time;
use hence_wire::clock::{DateBounds, Proof, agree, distance};
use hence_wire::map::{MachineId, Map, Node};
use hence_wire::message::control::Report;

/// A warning names no more machines than this.
const MAX_NAMED: usize = 5;

/// One machine's clocks, by a heartbeat that is known to have been sent lately.
pub struct Reading {
    /// The name of a node on the machine.
    pub node: String,
    pub wall: Time,
    pub proof: Proof,
    /// How long ago the heartbeat was heard.
    pub least_age: Duration,
    /// How long ago it can have been sent.
    pub age: Duration,
}

impl Reading {
    /// What a clock that then showed `time` shows now.
    fn aged(&self, time: Time) -> DateBounds {
        DateBounds { low: time + self.least_age, high: time + self.age, age: self.age }
    }
}

/// A machine has one vote however many nodes it runs.
#[derive(Default)]
pub struct Clocks {
    /// How many have a vote, including those that are silent.
    pub machines: usize,
    pub readings: Vec<Reading>,
}

impl Clocks {
    /// Where the median of the wall clocks lies, if at least half of them have been read.
    pub fn walls(&self) -> Option<DateBounds> {
        median_bounds(self.machines, self.readings.iter().map(|it| it.aged(it.wall)).collect())
    }

    /// The median of the dates that machines have counted on to, if any has.
    pub fn counts(&self) -> Option<DateBounds> {
        let counts = Vec::from_iter(self.readings.iter().filter_map(|reading| match reading.proof {
            Proof::Counted(date) => Some(reading.aged(date)),
            Proof::Vouched | Proof::Lacking => None,
        }));
        median_bounds(counts.len(), counts)
    }

    /// Whether most machines vouch for wall clocks that agree with `date`.
    pub fn most_vouch_for(&self, date: Time) -> bool {
        let vouches = |it: &&Reading| it.proof == Proof::Vouched && agree(it.aged(it.wall).low, date);
        2 * self.readings.iter().filter(vouches).count() > self.machines
    }

    /// Reports how far the wall clocks are from the `median`. Only a controller that `leads` names the wrong ones.
    pub fn report(&self, median: Time, leads: bool, report: &mut Report) {
        let walls = || self.readings.iter().map(|it| (&it.node, it.aged(it.wall).nearest(median)));
        let wrong = Vec::from_iter(walls().filter(|&(_, wall)| !agree(wall, median)));
        let worst = walls().map(|(_, wall)| distance(wall, median)).max().unwrap_or_default();
        report.gauges.extend([
            ("wrong_clocks".into(), wrong.len() as f64),
            ("clock_error_seconds".into(), worst.as_secs_f64()),
        ]);
        if leads && !wrong.is_empty() {
            let named = wrong.iter().take(MAX_NAMED);
            let named =
                Vec::from_iter(named.map(|&(node, wall)| format!("{node} is {}", offset(wall, median))));
            report.warnings.push(format!(
                "the wall clocks of {} of {} machines disagree with the median: {}",
                wrong.len(),
                self.machines,
                named.join(", ")
            ));
        }
    }
}

/// Returns what names a node's machine, and so its wall clock. A node with no name for its machine goes by that of a node beside it.
/// On loopback each zone stands for a machine.
pub fn machines_of<'a>(map: &'a Map) -> impl Fn(&'a Node) -> (Option<MachineId>, &'a str) {
    let named = map.nodes.values().filter_map(|node| node.machine_ip().zip(node.named_machine()));
    let names = BTreeMap::from_iter(named);
    move |node| match (node.named_machine(), node.machine_ip()) {
        (None, Some(ip)) if ip.is_loopback() => (Some(MachineId::At(ip)), &node.zone),
        (None, Some(ip)) => (Some(names.get(&ip).copied().unwrap_or(MachineId::At(ip))), ""),
        (name, _) => (name, ""),
    }
}

/// Bounds on the median of the clocks of all `machines`, from `readings` of some, if those are at least half.
fn median_bounds(machines: usize, mut readings: Vec<DateBounds>) -> Option<DateBounds> {
    let half = machines.div_ceil(2);
    let age = readings.iter().map(|reading| reading.age).max()?;
    readings.sort_by_key(|reading| reading.low);
    let low = readings[readings.len().checked_sub(half)?].low;
    readings.sort_by_key(|reading| reading.high);
    Some(DateBounds { low, high: readings[half - 1].high, age })
}

pub fn offset(date: Time, from: Time) -> String {
    format!("{:.0} s {}", distance(date, from).as_secs_f64(), if date > from { "ahead" } else { "behind" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_median_is_within_its_bounds_whatever_the_silent_machines_show() {
        let bounds = |machines, dates: &[u64]| {
            let reading = |&date| DateBounds { low: Time(date), high: Time(date), age: Duration::ZERO };
            median_bounds(machines, dates.iter().map(reading).collect()).map(|it| (it.low.0, it.high.0))
        };
        assert_eq!(bounds(3, &[9, 1, 5]), Some((5, 5)));
        assert_eq!(bounds(3, &[9, 1]), Some((1, 9)));
        assert_eq!(bounds(5, &[5, 9, 5, 5]), Some((5, 5)));
        assert_eq!(bounds(2, &[5]), Some((5, 5)));
        assert_eq!(bounds(5, &[5, 5]), None);
    }
}
