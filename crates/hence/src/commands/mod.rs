//! The command line. A command's `--help` is the comment on its arguments.

mod allow;
mod apps;
mod auth;
mod autoscale;
mod backup;
mod bench;
mod bundle;
mod call;
mod changes;
mod client;
mod clock;
mod delete;
mod develop;
mod each;
mod etcd;
mod export;
mod export_date;
mod found;
mod import;
mod import_repeats;
mod imported_jobs;
pub mod indexes;
mod jobs;
mod keys;
mod ledger;
mod ledger_logs;
mod logs;
mod lost;
mod machines;
pub mod old_expiries;
mod overview;
mod rebuilt;
mod repair;
mod restore;
mod routes;
mod scans;
mod secret;
mod state;
mod status;
mod storage;
mod top;
mod up;
mod upgrade;
mod used_keys;
mod verify;
mod way;

use std::path::PathBuf;

use anyhow::Result;

pub use call::Call;
pub use logs::Tail;
pub use machines::{resolve, unbracketed};
pub use state::State;
pub use status::Report;
pub use top::Top;

use crate::cluster::Cluster;

/// Short functions over shared state, where no user sees an effect before its cause.
#[derive(clap::Parser)]
#[command(version, after_help = "To begin: `hence new hello`, then `hence dev hello`.")]
pub struct Hence {
    /// The cluster's folder
    #[arg(long, global = true, env = "HENCE_DIR", default_value = ".hence")]
    dir: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    New(develop::New),
    Dev(develop::Dev),
    Deploy(apps::Deploy),
    Rollback(apps::Rollback),
    Prune(apps::Prune),
    Key(keys::Key),
    Auth(auth::Auth),
    Secret(secret::Secret),
    Allow(allow::Allow),
    Routes(routes::Routes),
    Call(call::Call),
    Logs(logs::Logs),
    Top(Top),
    State(state::State),
    Jobs(jobs::Jobs),
    Each(each::Each),
    Indexes(indexes::Indexes),
    Changes(changes::Changes),
    Import(import::Import),
    Export(export::Export),
    Delete(delete::Delete),
    Scale(apps::Scale),
    Bench(Box<bench::Bench>),

    Up(up::Up),
    /// Stops every process of a local cluster, and keeps its data
    Down,
    Upgrade(upgrade::Upgrade),
    Status(status::Status),
    Console(crate::watch::console::Console),
    Verify(verify::Verify),
    /// Keeps a continuous backup of the cluster in a folder or a bucket
    #[command(subcommand)]
    Backup(backup::Backup),
    Settings(apps::Settings),
    /// Starts a dead node, or forgets one
    #[command(subcommand)]
    Node(up::Node),
    /// Adds and drains the nodes that hold ledgers and stores
    #[command(subcommand)]
    Storage(storage::Storage),
    /// Adds ledgers, or decides what one cannot decide by itself
    #[command(subcommand)]
    Ledger(ledger::Ledger),
    Clock(clock::Clock),

    Restore(restore::Restore),
    Init(machines::Init),
    Etcd(etcd::Etcd),
    Join(machines::Join),
    Autoscale(autoscale::Autoscale),
    Found(found::Found),
    Spare(crate::node::Spare),
    Bundle(bundle::Bundle),
}

impl Hence {
    pub fn run(self) -> Result<()> {
        let dir = std::path::absolute(&self.dir)?;
        let cluster = || Cluster::open(&dir);
        match self.command {
            Command::New(new) => new.run(),
            Command::Dev(dev) => dev.run(&dir),
            Command::Deploy(deploy) => deploy.run(&cluster()?),
            Command::Rollback(rollback) => rollback.run(&cluster()?),
            Command::Prune(prune) => prune.run(&cluster()?),
            Command::Key(key) => key.run(&cluster()?),
            Command::Auth(auth) => auth.run(&cluster()?),
            Command::Allow(allow) => allow.run(&cluster()?),
            Command::Routes(routes) => routes.run(&cluster()?),
            Command::Secret(secret) => secret.run(&cluster()?),
            Command::Call(call) => call.run(&cluster()?),
            Command::Top(top) => top.run(&cluster()?),
            Command::Logs(logs) => logs.run(&cluster()?),
            Command::State(state) => state.run(&cluster()?),
            Command::Indexes(indexes) => indexes.run(&cluster()?),
            Command::Changes(changes) => changes.run(&cluster()?),
            Command::Each(each) => each.run(&cluster()?),
            Command::Jobs(jobs) => jobs.run(&cluster()?),
            Command::Import(import) => import.run(&cluster()?),
            Command::Export(export) => export.run(cluster),
            Command::Delete(delete) => delete.run(&cluster()?),
            Command::Scale(scale) => scale.run(&cluster()?),
            Command::Bench(bench) => bench.run(&dir),
            Command::Up(up) => up.run(&dir),
            Command::Down => up::down(&dir),
            Command::Upgrade(upgrade) => upgrade.run(&dir),
            Command::Status(status) => status.run(&cluster()?),
            Command::Console(console) => console.run(&cluster()?),
            Command::Verify(verify) => verify.run(&cluster()?),
            Command::Backup(backup) => backup.run(&dir),
            Command::Settings(settings) => settings.run(&cluster()?),
            Command::Node(node) => node.run(&dir),
            Command::Storage(storage) => storage.run(&dir),
            Command::Ledger(ledger) => ledger.run(&cluster()?),
            Command::Clock(clock) => clock.run(&cluster()?),
            Command::Restore(restore) => restore.run(&dir),
            Command::Init(init) => init.run(&dir),
            Command::Etcd(etcd) => etcd.run(&cluster()?),
            Command::Autoscale(autoscale) => autoscale.run(&cluster()?),
            Command::Join(join) => join.run(&cluster()?),
            Command::Found(found) => found.run(&cluster()?),
            Command::Spare(spare) => spare.run(cluster),
            Command::Bundle(bundle) => bundle.run(),
        }
    }
}

#[test]
fn the_arguments_are_consistent() {
    <Hence as clap::CommandFactory>::command().debug_assert();
}
