//! More is lost than Hence promises to survive, and the operator turns to the backup.

use std::net::TcpListener;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use hence_bench::Target;
use serde_json::{Value, json};

use super::cluster::{APP, Role::*};
use super::harms::kill_everything;
use super::{Nemesis, disks, imports, output_of};
use crate::catalog::Page;
use crate::history::Micros;

/// At most so many requests are sent, one after another, around the moment at which everything is killed.
const PUNCHES: usize = 60;

/// The backup runs through an import and a failover. Everything is then killed under load, and two clusters of other
/// sizes are restored from what the backup has at that moment. The first cluster comes back only so that its clients
/// learn what became of their last writes, which the judge needs.
pub fn restore_elsewhere(nemesis: &mut Nemesis) -> Result<()> {
    with_backup(nemesis, |nemesis, backup| {
        let key = nemesis.cluster.target()?.key;
        let earlier = (wait_for_backup(nemesis, backup)?, nemesis.recording.now(), nemesis.generation);
        imports::import(nemesis)?;
        let leader = nemesis.any_ledger()?.leader;
        nemesis.kill(&[leader]);
        wait_for_backup(nemesis, backup)?;
        let tickets = punch_while_killing(nemesis)?;
        let latest = (latest_ms(nemesis, backup)?, nemesis.recording.now(), nemesis.generation);

        for ((date_ms, before, generation), storage) in [(earlier, "3"), (latest, "7")] {
            let restored =
                Restored::from(nemesis, backup, &["--at", &date_ms.to_string(), "--storage", storage])?;
            let after = (date_ms * 1000).saturating_sub(start_of_recording(nemesis)?);
            nemesis.clients.audit_restored(restored.target(key.clone())?, after, before)?;
            restored.require_catalog(generation)?;
            restored.require_one_punch_each(&tickets)?;
        }
        Ok(())
    })
}

/// Every ledger's folder is lost under load. The operator is refused, and restores a cluster in which each retry counts once.
/// The folders then turn up, and the first cluster must have lost nothing by that command.
pub fn lose_ledgers(nemesis: &mut Nemesis) -> Result<()> {
    with_backup(nemesis, |nemesis, backup| {
        let key = nemesis.cluster.target()?.key;
        // Every store folds for an import.
        imports::import(nemesis)?;
        wait_for_backup(nemesis, backup)?;
        let tickets = punch_while_killing(nemesis)?;
        let (date_ms, before) = (latest_ms(nemesis, backup)?, nemesis.recording.now());
        let storage = nemesis.all(|node| node.role == Storage);
        let folders =
            Vec::from_iter(storage.iter().map(|&it| nemesis.cluster.nodes[it].folder.join("ledger")));
        folders.iter().try_for_each(|folder| std::fs::rename(folder, folder.with_extension("lost")))?;
        nemesis.cluster.start_the_dead()?;
        nemesis.cluster.insist(|cluster| match cluster.hence(&["ledger", "recover"]) {
            Err(refusal) if format!("{refusal:#}").contains("`hence restore`") => Ok(()),
            outcome => bail!("`hence ledger recover` should refuse, and gives {outcome:?}"),
        })?;

        kill_everything(nemesis)?;
        for folder in &folders {
            std::fs::remove_dir_all(folder)?;
            std::fs::rename(folder.with_extension("lost"), folder)?;
        }
        let restored = Restored::from(nemesis, backup, &["--at", &date_ms.to_string()])?;
        let after = (date_ms * 1000).saturating_sub(start_of_recording(nemesis)?);
        nemesis.clients.audit_restored(restored.target(key)?, after, before)?;
        restored.require_catalog(nemesis.generation)?;
        restored.require_one_punch_each(&tickets)
    })
}

/// The clients go on as if the stores had only been away, and are owed every write.
pub fn repair_every_store(nemesis: &mut Nemesis) -> Result<()> {
    with_backup(nemesis, |nemesis, backup| {
        // Otherwise the ledgers may still have all that there is.
        imports::import(nemesis)?;
        wait_for_backup(nemesis, backup)?;
        nemesis.hold();
        let stores = nemesis.all(|node| node.role == Storage);
        nemesis.kill(&stores);
        stores
            .iter()
            .try_for_each(|&store| disks::wipe(&nemesis.cluster.nodes[store].folder.join("store")))?;
        nemesis.cluster.start_the_dead()?;
        nemesis.cluster.insist(|cluster| {
            let lost = cluster.hence(&["storage", "lost"])?;
            ensure!(lost.contains("0000000000000000-ffffffffffffffff"), "only {lost} is missed");
            Ok(())
        })?;
        nemesis.cluster.hence(&["storage", "recover"]).map(drop)
    })
}

/// Runs a fault with a backup in a new folder, and heals it.
fn with_backup(nemesis: &mut Nemesis, fault: impl FnOnce(&mut Nemesis, &str) -> Result<()>) -> Result<()> {
    let folder = nemesis.cluster.folder.join(format!("backup-{}", nemesis.recording.now()));
    let folder = folder.to_string_lossy();
    nemesis.cluster.hence(&["backup", "start", &folder])?;
    let inflicted = fault(nemesis, &folder).and(nemesis.heal());
    inflicted.and(nemesis.cluster.insist(|cluster| cluster.hence(&["backup", "stop"])).map(drop))
}

fn unix_now() -> Result<Duration> {
    Ok(SystemTime::now().duration_since(UNIX_EPOCH)?)
}

/// In microseconds since 1970. It errs on the late side.
fn start_of_recording(nemesis: &Nemesis) -> Result<Micros> {
    let elapsed = nemesis.recording.now();
    Ok(unix_now()?.as_micros() as Micros - elapsed)
}

fn latest_ms(nemesis: &Nemesis, backup: &str) -> Result<u64> {
    let window: Value =
        serde_json::from_str(&nemesis.cluster.hence(&["backup", "status", backup, "--json"])?)?;
    window["latest_ms"].as_u64().context("`hence backup status` gives no latest_ms")
}

/// Waits until a date from now on can be restored, and returns that.
fn wait_for_backup(nemesis: &Nemesis, backup: &str) -> Result<u64> {
    let now_ms = unix_now()?.as_millis() as u64;
    nemesis.cluster.insist(|_| {
        Some(latest_ms(nemesis, backup)?).filter(|&it| it > now_ms).context("the backup is behind")
    })
}

/// The call that punches a ticket, whose id is also its key.
fn punch(ticket: &str) -> [String; 6] {
    ["call", APP, "punch", &json!({ "ticket": ticket }).to_string(), "--idempotency-key", ticket]
        .map(String::from)
}

/// Returns the tickets that were sent. The backup ends among them, and the last may have no answer.
fn punch_while_killing(nemesis: &mut Nemesis) -> Result<Vec<String>> {
    let tickets = Vec::from_iter((0..PUNCHES).map(|_| uuid::Uuid::now_v7().to_string()));
    let command = |ticket| {
        nemesis.cluster.command_within(Duration::from_secs(3), &punch(ticket).each_ref().map(String::as_str))
    };
    let (commands, is_over) =
        (Vec::from_iter(tickets.iter().map(String::as_str).map(command)), AtomicBool::new(false));
    thread::scope(|scope| {
        let sending = scope.spawn(|| {
            let wanted = commands.into_iter().take_while(|_| !is_over.load(Relaxed));
            wanted
                .map(|mut command| output_of(&mut command))
                .inspect(|_| thread::sleep(Duration::from_millis(50)))
                .count()
        });
        nemesis.pause(2.0..3.0);
        let killed = kill_everything(nemesis);
        is_over.store(true, Relaxed);
        killed.map(|()| tickets[..sending.join().expect("running a command does not panic")].to_vec())
    })
}

/// A local cluster, which is stopped and deleted when this is dropped.
struct Restored<'a> {
    nemesis: &'a Nemesis<'a>,
    dir: String,
}

impl<'a> Restored<'a> {
    fn from(nemesis: &'a Nemesis, backup: &str, options: &[&str]) -> Result<Restored<'a>> {
        let is_free =
            |first: &u16| (*first..first + 200).all(|port| TcpListener::bind(("127.0.0.1", port)).is_ok());
        let port =
            (20_200..21_000).step_by(200).find(is_free).context("there are no free ports")?.to_string();
        let restored =
            Restored { nemesis, dir: nemesis.cluster.folder.join("restored").to_string_lossy().into() };
        restored.hence(&[&["restore", backup, "--detach", "--port", &port], options].concat())?;
        Ok(restored)
    }

    fn hence(&self, arguments: &[&str]) -> Result<String> {
        self.nemesis.cluster.hence(&[arguments, &["--dir", &self.dir]].concat())
    }

    fn call<T: serde::de::DeserializeOwned>(&self, function: &str, arguments: Value) -> Result<T> {
        Ok(serde_json::from_str(&self.hence(&["call", APP, function, &arguments.to_string()])?)?)
    }

    fn target(&self, key: Option<String>) -> Result<Target> {
        let mut status: Value = serde_json::from_str(&self.hence(&["status", "--json"])?)?;
        let urls = serde_json::from_value(status["gateways"].take())?;
        Ok(Target { urls, key, app: APP.to_owned(), ca: None, http2: false, hence: None })
    }

    fn require_catalog(&self, generation: i64) -> Result<()> {
        let cold = Vec::from_iter((0..crate::catalog::ITEMS).step_by(97));
        let page: Page =
            self.call("browse", json!({"catalog": self.nemesis.clients.name(), "hot": 0, "cold": cold}))?;
        let is_whole = page.generations == [generation] && page.visits.iter().all(|&it| it == page.visits[0]);
        ensure!(is_whole, "the restored catalog should be of generation {generation}, and is {page:?}");
        Ok(())
    }

    /// Sends them all again, whether the backup had them or not.
    fn require_one_punch_each(&self, tickets: &[String]) -> Result<()> {
        tickets
            .iter()
            .try_for_each(|ticket| self.hence(&punch(ticket).each_ref().map(String::as_str)).map(drop))?;
        let punches: Vec<u64> = self.call("punches", json!(tickets))?;
        ensure!(
            punches.iter().all(|&count| count == 1),
            "after a retry each, the tickets have {punches:?} punches"
        );
        self.hence(&["verify"]).map(drop)
    }
}

impl Drop for Restored<'_> {
    fn drop(&mut self) {
        _ = self.hence(&["down"]);
        _ = std::fs::remove_dir_all(&self.dir);
    }
}
