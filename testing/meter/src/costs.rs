//! Adds up recordings over a stretch of time.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::record::{Sample, Threads};

/// What all machines used in a second, on average. Times are in microseconds.
#[derive(Default, Serialize, Deserialize)]
pub struct Costs {
    pub requests: f64,
    pub writes: f64,
    pub cpu: f64,
    pub read_bytes: f64,
    pub written_bytes: f64,
    /// As last read.
    pub memory_bytes: f64,
    /// `busiest` is that of the machine on which it is highest.
    pub roles: BTreeMap<String, Threads>,
    pub machines_busy: f64,
    pub packets_sent: f64,
    /// Each machine's shares of its time: busy, and stolen.
    pub machines: Vec<(f64, f64)>,
}

impl Costs {
    /// Over the seconds after `from` and up to `to`.
    pub fn between(recordings: &[Vec<Sample>], from: u64, to: u64) -> Costs {
        let mut costs = Costs::default();
        for recording in recordings {
            let so_far = &recording[..recording.partition_point(|it| it.second <= to)];
            let (earlier, samples) = so_far.split_at(so_far.partition_point(|it| it.second <= from));
            let (Some(first), Some(last)) = (samples.first(), samples.last()) else { continue };
            // A second is skipped if sampling took longer than that, and the next sample then covers both.
            let seconds = (last.second - earlier.last().map_or(first.second - 1, |it| it.second)) as f64;
            let mean = |amount: &dyn Fn(&Sample) -> f64| samples.iter().map(amount).sum::<f64>() / seconds;
            costs.cpu += mean(&|it| it.cpu);
            costs.read_bytes += mean(&|it| it.read_bytes);
            costs.written_bytes += mean(&|it| it.written_bytes);
            costs.memory_bytes += so_far.iter().rev().find_map(|it| it.memory_bytes).unwrap_or(0.0);
            costs.packets_sent += mean(&|it| it.machine.packets_sent);
            let (busy, stolen) = (mean(&|it| it.machine.busy), mean(&|it| it.machine.stolen));
            let all = busy + stolen + mean(&|it| it.machine.idle);
            costs.machines_busy += busy;
            costs.machines.push((busy / all, stolen / all));
            for role in last.roles.keys() {
                let of = |sample: &Sample| sample.roles.get(role).copied().unwrap_or_default();
                let threads = costs.roles.entry(role.clone()).or_default();
                threads.ran += mean(&|it| of(it).ran);
                threads.waited += mean(&|it| of(it).waited);
                threads.busiest = threads.busiest.max(mean(&|it| of(it).busiest));
            }
        }
        costs
    }

    /// The time that a role's threads ran.
    pub fn ran(&self, role: &str) -> f64 {
        self.roles.get(role).map_or(0.0, |it| it.ran)
    }

    /// The roles that took a thousandth of the CPU or more, the dearest first.
    pub fn dearest_roles(&self) -> Vec<&str> {
        let mut roles = Vec::from_iter(self.roles.keys().map(String::as_str));
        roles.retain(|role| self.ran(role) >= self.cpu / 1e3);
        roles.sort_by(|one, other| self.ran(other).total_cmp(&self.ran(one)));
        roles
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn machines_add_up_over_the_stretch_alone_though_one_skips_a_second() {
        let sample = |(second, ran)| Sample {
            second,
            roles: [("store".into(), Threads { ran, waited: 0.0, busiest: ran })].into(),
            ..Sample::default()
        };
        let steady = [(10, 900.0), (11, 10.0), (12, 10.0), (13, 10.0), (14, 900.0)].map(sample);
        let skipping = [(10, 900.0), (11, 30.0), (13, 60.0)].map(sample);
        let costs = Costs::between(&[steady.into(), skipping.into(), Vec::new()], 10, 13);
        assert_eq!((costs.ran("store"), costs.roles["store"].busiest), (40.0, 30.0));
    }
}
