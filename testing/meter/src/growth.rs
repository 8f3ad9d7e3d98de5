//! How each role's cost grows with the cluster, from runs on one machine.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::costs::Costs;
use crate::{parse, print_row, read};

/// The sizes to extrapolate to, in machines.
const FLEETS: [u32; 2] = [250, 3000];

/// The runs on a cluster of one size.
struct Runs {
    evening: Costs,
    writes: Costs,
}

pub fn run(folder: &Path) -> Result<()> {
    let mut sizes = BTreeMap::<u32, Runs>::new();
    for entry in folder.read_dir()? {
        let entry = entry?;
        let machines =
            entry.file_name().to_string_lossy().parse().context("a folder is named for its size")?;
        let [evening, writes] =
            ["evening", "writes"].map(|name| entry.path().join(name)).map(|it| parse(&read(&it)?, &it));
        sizes.insert(machines, Runs { evening: evening?, writes: writes? });
    }
    ensure!(sizes.len() > 1, "it takes two sizes to show growth");
    print_table("request of the evening's mix", &sizes, |it| &it.evening, |it| it.requests);
    print_table("write", &sizes, |it| &it.writes, |it| it.writes);
    println!("\n* Extrapolated along a straight line. At 3,000 machines an error of 1 µs becomes about 70.");
    Ok(())
}

fn print_table(
    what: &str,
    sizes: &BTreeMap<u32, Runs>,
    costs: fn(&Runs) -> &Costs,
    count: fn(&Costs) -> f64,
) {
    println!("\nCPU µs for a {what}");
    let headings = sizes.keys().map(u32::to_string).chain(FLEETS.map(|it| format!("{it}*")));
    print_row(["machines".into()].into_iter().chain(headings));
    let row = |name: &str, time: &dyn Fn(&Costs) -> f64| {
        let cost = |runs: &Runs| time(costs(runs)) / count(costs(runs));
        let points = Vec::from_iter(sizes.iter().map(|(&machines, runs)| (f64::from(machines), cost(runs))));
        let figures = points.iter().map(|it| it.1).chain(FLEETS.map(|it| extrapolate(&points, it.into())));
        print_row([name.into()].into_iter().chain(figures.map(|it| format!("{it:.1}"))));
    };
    for role in sizes.values().last().map(|it| costs(it).dearest_roles()).unwrap_or_default() {
        row(role, &|it| it.ran(role));
    }
    row("all", &|it| it.cpu);
}

/// Goes on from the last point, at the slope of least squares. A cost that falls is taken to stay.
fn extrapolate(points: &[(f64, f64)], to: f64) -> f64 {
    let middle = points.iter().map(|(x, _)| x).sum::<f64>() / points.len() as f64;
    let slope = points.iter().map(|(x, y)| (x - middle) * y).sum::<f64>()
        / points.iter().map(|(x, _)| (x - middle).powi(2)).sum::<f64>();
    let (x, y) = points[points.len() - 1];
    y + slope.max(0.0) * (to - x)
}

#[cfg(test)]
mod tests {
    #[test]
    fn growth_goes_on_and_a_fall_does_not() {
        assert_eq!(super::extrapolate(&[(10.0, 5.0), (20.0, 10.0), (30.0, 15.0)], 100.0), 50.0);
        assert_eq!(super::extrapolate(&[(10.0, 9.0), (30.0, 8.0)], 100.0), 8.0);
    }
}
