//! Where requests' time went, from the `Server-Timing` headers of a sample of them.

use std::fmt::{self, Display};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::report::Class;

/// The groups of requests that are averaged, by their ranks in latency.
const GROUPS: [(&str, Range<f64>); 3] =
    [("typical", 0.4..0.6), ("at p99", 0.985..0.995), ("last 1%", 0.99..1.0)];

/// One traced request that was answered. Times are in milliseconds.
#[derive(Clone, Serialize, Deserialize)]
pub struct Timed {
    pub class: Class,
    pub is_cold: bool,
    pub window: usize,
    /// The place in `--url` of the gateway that answered.
    pub gateway: usize,
    pub misses: u64,
    /// From when it was due.
    pub took: f32,
    pub steps: Vec<(String, f32)>,
}

pub fn millis(time: Duration) -> f32 {
    time.as_secs_f32() * 1e3
}

/// Reads a `Server-Timing` header.
pub fn parse(header: &str) -> Vec<(String, f32)> {
    let step = |entry: &str| {
        let (name, millis) = entry.trim().split_once(";dur=")?;
        Some((name.to_owned(), millis.parse().ok()?))
    };
    header.split(',').filter_map(step).collect()
}

/// Displays the mean of each step, for typical requests and for the slowest.
pub struct Table<'a>(pub &'a [Timed]);

impl Display for Table<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let of = |test: fn(&Timed) -> bool| {
            let mut all = Vec::from_iter(self.0.iter().filter(|it| test(it)));
            all.sort_by(|one, other| one.took.total_cmp(&other.took));
            all
        };
        let kinds = [
            ("reads", of(|it| it.class == Class::Read)),
            ("cold reads", of(|it| it.is_cold)),
            ("writes", of(|it| it.class == Class::Write)),
        ];
        let mut names: Vec<&str> = Vec::new();
        for (name, _) in self.0.iter().flat_map(|it| &it.steps) {
            if !names.contains(&name.as_str()) {
                names.push(name);
            }
        }
        write!(out, "mean ms             traced      all  outside")?;
        names.iter().try_for_each(|name| write!(out, "{name:>10}"))?;
        writeln!(out, " | keys missed")?;
        for (kind, all) in kinds.iter().filter(|(_, all)| !all.is_empty()) {
            for (group, ranks) in GROUPS {
                let count = all.len() as f64;
                let some = &all[(ranks.start * count) as usize..(ranks.end * count).ceil() as usize];
                let mean = |part: &dyn Fn(&Timed) -> f32| {
                    some.iter().map(|it| f64::from(part(it))).sum::<f64>() / some.len() as f64
                };
                let outside = mean(&|it| it.took - it.steps.iter().map(|step| step.1).sum::<f32>());
                write!(
                    out,
                    "{kind:<11}{group:<8}{:>7}{:>9.2}{outside:>9.2}",
                    some.len(),
                    mean(&|it| it.took)
                )?;
                for name in &names {
                    let step =
                        |it: &Timed| it.steps.iter().find(|step| step.0 == *name).map_or(0.0, |it| it.1);
                    write!(out, "{:>10.2}", mean(&step))?;
                }
                writeln!(out, " | {:.1}", mean(&|it| it.misses as f32))?;
            }
        }
        writeln!(out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_are_averaged_apart_and_the_rest_of_their_time_is_outside() {
        let read = |took, header| {
            let steps = parse(header);
            Timed { class: Class::Read, is_cold: false, window: 0, gateway: 0, misses: 0, took, steps }
        };
        let mut all = vec![read(3.0, "hop;dur=1.000, miss1;dur=0.000"); 99];
        all.insert(50, read(50.0, "hop;dur=2.000, miss1;dur=40.000"));
        let table = Table(&all).to_string();
        let row = |group| {
            let line = table.lines().find(|line| line.contains(group)).unwrap();
            Vec::from_iter(line[19..].split_whitespace().skip(1).take(4))
        };
        assert_eq!(row("typical"), ["3.00", "2.00", "1.00", "0.00"]);
        assert_eq!(row("last 1%"), ["50.00", "8.00", "2.00", "40.00"]);
    }
}
