//! How long Murmurline's limits are broken when something is slow.
//!
//! Each row gets a new fleet, a few calm seconds of `hence bench`, and then its fault for the rest of the run. It needs `etcd`,
//! `haproxy`, `cc`, `unshare`, `ip`, `nft` and `tc`, and uses only the command line, so `--hence` may name an earlier release.

mod copies;
mod faults;
mod fleet;
mod logs;

use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use faults::{Row, STALL_S};
use fleet::{Fleet, MACHINES};
use hence_machines::network::Network;
use serde::Deserialize;

use crate::cluster::{APP, own_app};
use crate::{Options, show};

const WARM_UP_S: u32 = 3;
const CALM_S: u32 = 4;

#[derive(clap::Args)]
pub struct Slowness {
    /// The faults to measure [default: all]
    rows: Vec<Row>,
    /// Requests a second [default: 60% of what `hence bench find` gives, which takes some minutes]
    #[arg(long)]
    rate: Option<u32>,
    /// How long each fault lasts
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(5..))]
    seconds: u32,
    #[arg(long, default_value_t = 50_000)]
    users: u32,
    #[arg(long, default_value = "examples/murmurline")]
    app: PathBuf,
    #[arg(long, default_value = "deploy/haproxy.cfg")]
    haproxy_config: PathBuf,
    /// More options for `hence bench run`
    #[arg(last = true)]
    bench_options: Vec<String>,
}

#[derive(Deserialize)]
struct Summary {
    requests_per_s: f64,
    windows: Vec<Second>,
}

#[derive(Deserialize)]
struct Second {
    within_limits: bool,
    refused: u64,
    lost: u64,
    reads: Latency,
    writes: Latency,
    send_lag: Latency,
}

#[derive(Deserialize)]
struct Latency {
    p99_answered: Option<f64>,
}

impl Slowness {
    pub fn run(&self, options: &Options) -> Result<()> {
        Network::enter_namespace()?;
        let network = Network::new(MACHINES)?;
        ensure!(network.can_partition(), "this scenario needs network namespaces");
        let rate = match self.rate {
            Some(rate) => rate,
            None => {
                let (fleet, bench) = self.prepare(Row::Control, &network, options)?;
                let top: Summary =
                    serde_json::from_str(&fleet.hence(&format!("bench find {bench} --json"))?)?;
                (0.6 * top.requests_per_s) as u32
            }
        };
        show("Requests a second", rate);
        let rows = if self.rows.is_empty() { Row::value_variants() } else { &self.rows };
        rows.iter().try_for_each(|&row| self.measure(row, rate, &network, options))
    }

    /// Returns a fleet with warm caches, and the options with which `hence bench` finds its data.
    fn prepare<'a>(&self, row: Row, network: &'a Network, options: &Options) -> Result<(Fleet<'a>, String)> {
        let mut fleet = Fleet::start(network, options)?;
        for (app, folder) in [("murmurline", &self.app), (APP, &own_app(0)?.path().join(APP))] {
            fleet.hence(&format!("deploy {}", folder.display()))?;
            fleet.hence(&format!("scale {app} --min 3 --max 3"))?;
        }
        let (key, users) = (fleet.hence("key murmurline")?, self.users);
        let through = |urls: String| format!("--url http://{urls} --key {key} --users {users} --posts 2");
        let mut bench = through(fleet.gateways().join(",http://"));
        // Given a balancer's address, it would load through calls, and not import.
        fleet.hence(&format!("bench load {bench}"))?;
        if row == Row::Serving {
            bench = through(fleet.add_balancer(&self.haproxy_config)?);
        }
        fleet.hence(&format!("bench warm {bench}"))?;
        Ok((fleet, bench))
    }

    fn measure(&self, row: Row, rate: u32, network: &Network, options: &Options) -> Result<()> {
        let title = row.to_possible_value().and_then(|it| it.get_help().cloned());
        println!("\n{}", title.unwrap_or_default());
        let (fleet, bench) = self.prepare(row, network, options)?;
        let (now, date) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?);
        let start_at = date.as_secs() + 2;
        let fault_date = Duration::from_secs(start_at + u64::from(WARM_UP_S + CALM_S));
        let begins = now + (fault_date - date);
        let run = format!(
            "bench run {bench} --rate {rate} --seconds {} --warm-up {WARM_UP_S} --start-at {start_at} \
             --window 1 --settle 1 --no-limits --json {}",
            CALM_S + self.seconds,
            self.bench_options.join(" ")
        );
        let (summary, remark) = std::thread::scope(|scope| {
            let bench = scope.spawn(|| fleet.hence(&run));
            let sleep_until =
                |then: Instant| std::thread::sleep(then.saturating_duration_since(Instant::now()));
            sleep_until(begins - Duration::from_secs(1));
            let duties = fleet.duties()?;
            sleep_until(begins);
            let remark = row.inflict(&fleet, &duties, begins + Duration::from_secs(self.seconds.into()))?;
            anyhow::Ok((bench.join().expect("it does not panic")?, remark))
        })?;

        let Summary { windows, .. } = serde_json::from_str(&summary).context("the bench's summary")?;
        let (calm, rest) = windows.split_at(CALM_S as usize);
        let counted = &rest[if row == Row::Disks { STALL_S as usize } else { 0 }..];
        let over = |seconds: &[Second]| {
            format!("{} of {}", seconds.iter().filter(|it| !it.within_limits).count(), seconds.len())
        };
        let held_from = counted.iter().rposition(|second| !second.within_limits).map_or(0, |last| last + 1);
        show("  seconds over the limits", format!("{} (before the fault, {})", over(counted), over(calm)));
        show(
            "  they held for good after",
            if held_from < counted.len() { format!("{held_from} s") } else { "never".into() },
        );
        show("  requests refused or lost", counted.iter().map(|it| it.refused + it.lost).sum::<u64>());
        let events = logs::events_since(&fleet.logs()?, fault_date);
        let epochs = events.iter().filter(|it| it.text.contains(" leading ")).count();
        show("  failovers and moves of the ledger", epochs);
        show_each_second("reads", counted.iter().map(|second| &second.reads));
        show_each_second("writes", counted.iter().map(|second| &second.writes));
        show_each_second("driver", counted.iter().map(|second| &second.send_lag));
        remark.iter().for_each(|remark| println!("  {remark}"));
        logs::show(&events);
        Ok(())
    }
}

fn show_each_second<'a>(kind: &str, seconds: impl Iterator<Item = &'a Latency>) {
    let figures =
        Vec::from_iter(seconds.map(|it| format!("{:>4.0}", it.p99_answered.unwrap_or(f64::INFINITY))));
    println!("  p99 of {kind:<6} in ms {}", figures.join(" "));
}
