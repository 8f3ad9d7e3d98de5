//! The whole check on one machine.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;

use crate::faults::catalogue::{HEALED, KINDS, Kind};
use crate::faults::{APP, Cluster, Layout, Nemesis, Network, upgrades};
use crate::history::{History, Recording};
use crate::judge::judge;
use crate::record::{Clients, Load};

const HISTORY: &str = "history.gz";
/// The longest receipt's life that a fault waits out.
const SHORT_RECEIPT_LIFE_S: u64 = 120;

#[derive(clap::Args)]
pub struct Run {
    /// The program to check [default: the `hence` beside this one]
    #[arg(long)]
    hence: Option<PathBuf>,
    /// Between the faults, roll the cluster to this program, back, and to it again, and finalise. It must be of the next level
    #[arg(long, value_name = "PROGRAM")]
    upgrade_to: Option<PathBuf>,
    /// One fault of each main sort, in under two minutes
    #[arg(long)]
    short: bool,
    /// Only the faults whose names contain one of these, separated by commas (see `list`)
    #[arg(long, value_delimiter = ',')]
    only: Vec<String>,
    /// How often to go through the faults, each time in a new order
    #[arg(long, default_value_t = 1)]
    rounds: usize,
    /// Take only this share of the faults, such as 2/4, so that runs with one seed can go side by side
    #[arg(long, value_parser = share, default_value = "1/1")]
    share: (usize, usize),
    /// Keep the history, logs and disks even if the check passes
    #[arg(long)]
    keep: bool,
    #[command(flatten)]
    layout: Layout,
    #[command(flatten)]
    load: Load,
    // Off by default, so that faults also meet ledgers that are at rest. It checks cutovers under each fault, so turn it on
    // after any change to them. See journal/adding-ledgers.md.
    /// Add a ledger as each fault begins
    #[arg(long)]
    growing: bool,
    /// Settings for `hence init`, such as: -- --ledgers 2 --cache-mb 1
    #[arg(last = true)]
    settings: Vec<String>,
}

pub fn run(options: Run) -> Result<bool> {
    Network::enter_namespace()?;
    let mut folder = tempfile::Builder::new().prefix("hence-check-").disable_cleanup(true).tempdir()?;
    eprintln!(
        "Seed {}; the history and the nodes' logs go to {}",
        options.load.seed,
        folder.path().display()
    );
    record_under_faults(&options, folder.path())?;
    let passed = judge(&History::read(&folder.path().join(HISTORY))?);
    folder.disable_cleanup(options.keep || !passed);
    Ok(passed)
}

fn record_under_faults(options: &Run, folder: &Path) -> Result<()> {
    let beside = std::env::current_exe()?.with_file_name("hence");
    let program = options.hence.as_ref().unwrap_or(&beside).canonicalize();
    let program = program.context("there is no `hence` to check: build it, or pass --hence")?;
    let mut settings = options.settings.clone();
    settings.push(format!("--receipt-life-s={}", options.load.receipt_life_s));
    let next = options
        .upgrade_to
        .as_ref()
        .unwrap_or(&program)
        .canonicalize()
        .context("--upgrade-to names no file")?;
    let cluster = Cluster::start([program, next], folder.to_owned(), options.layout, &settings)?;
    let (target, keys) = (cluster.target()?, cluster.other_keys()?);

    let mut rng = Rng::with_seed(options.load.seed);
    let faults = choose_faults(options, cluster.network.can_partition(), &mut rng);
    ensure!(!faults.is_empty(), "no fault has such a name; see `hence-check list`");
    let faults = if options.upgrade_to.is_some() { upgrades::around(faults) } else { faults };
    let recording = Arc::new(Recording::create(&folder.join(HISTORY))?);
    let clients = Clients::start(target, keys, options.load.clone(), recording.clone())?;
    sleep(Duration::from_secs(2));
    // So every fault meets a mutation that has gained a guard, and keys from before that.
    cluster.insist(|cluster| cluster.deploy(APP, 1))?;
    let mut nemesis = Nemesis::new(cluster, &clients, &recording, rng);
    nemesis.grows = options.growing;
    sleep(Duration::from_secs(1));
    for fault in faults {
        if !nemesis.inflict(fault)? {
            break;
        }
    }

    eprintln!("{:>6.1} s  restart everything, and audit", recording.since(0).as_secs_f64());
    clients.stop()?;
    nemesis.restart_everything()?;
    // The audit has no token, so it is owed a write only once that write has had time to spread.
    let restarted = recording.now();
    nemesis.verify(HEALED);
    sleep(Duration::from_micros(HEALED).saturating_sub(recording.since(restarted)));
    clients.audit()?;
    nemesis.verify(HEALED);
    drop(nemesis);
    clients.finish()
}

fn choose_faults(options: &Run, can_partition: bool, rng: &mut Rng) -> Vec<&'static Kind> {
    let is_wanted = |kind: &&Kind| {
        (kind.in_short_form || !options.short)
            && (can_partition || !kind.needs_namespaces)
            && (options.load.receipt_life_s <= SHORT_RECEIPT_LIFE_S || !kind.outlasts_receipts)
            && (options.only.is_empty() || options.only.iter().any(|part| kind.name.contains(part)))
    };
    let round = |_| {
        let mut kinds: Vec<_> = KINDS.iter().filter(is_wanted).collect();
        rng.shuffle(&mut kinds);
        kinds
    };
    let (mine, shares) = options.share;
    let mut kinds = Vec::from_iter((0..options.rounds).flat_map(round).skip(mine - 1).step_by(shares));
    kinds.sort_by_key(|kind| !kind.goes_first);
    kinds
}

fn share(text: &str) -> Result<(usize, usize)> {
    let (mine, shares) = text.split_once('/').context("write it as 2/4")?;
    let (mine, shares) = (mine.parse()?, shares.parse()?);
    ensure!((1..=shares).contains(&mine), "the first share is 1/{shares}, and the last {shares}/{shares}");
    Ok((mine, shares))
}
