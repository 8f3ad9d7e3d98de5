//! How each role's cost grows with the cluster, from runs on one machine.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::costs::Costs;
use crate::{parse, print_row, read};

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
    Ok(())
}

fn print_table(
    what: &str,
    sizes: &BTreeMap<u32, Runs>,
    costs: fn(&Runs) -> &Costs,
    count: fn(&Costs) -> f64,
) {
    println!("\nCPU µs for a {what}");
    let headings = sizes.keys().map(u32::to_string);
    print_row(["machines".into()].into_iter().chain(headings));
    let row = |name: &str, time: &dyn Fn(&Costs) -> f64| {
        let cost = |runs: &Runs| time(costs(runs)) / count(costs(runs));
        let figures = sizes.values().map(cost);
        print_row([name.into()].into_iter().chain(figures.map(|it| format!("{it:.1}"))));
    };
    for role in sizes.values().last().map(|it| costs(it).dearest_roles()).unwrap_or_default() {
        row(role, &|it| it.ran(role));
    }
    row("all", &|it| it.cpu);
}
