//! Wall clocks that jump, and are corrected.

use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use hence_machines::hardware::{self, Condition, Hardware};
use serde_json::{Value, json};

use crate::backups::now_ms;
use crate::harness::{Client, Cluster, eventually, succeeds};

const APP: &str = "import { counter, mutation, query } from 'hence';
    const counts = counter('counts');
    export const add = mutation((ctx, { id }) => counts.add(ctx, id, 1));
    export const keep = mutation((ctx) => {
      const at = ctx.now() + 30 * 86_400_000;
      counts.add(ctx, 'kept', 1), counts.clear(ctx, 'kept', { at }), ctx.schedule(add, { id: 'late' }, { at });
    });
    export const extend = mutation((ctx, { id }) => {
      counts.clear(ctx, 'kept', { at: +id }), ctx.schedule(add, { id: 'late' }, { at: +id });
    });
    export const soon = mutation((ctx) => ctx.schedule(add, { id: 'soon' }, { at: ctx.now() + 1500 }));
    export const later = mutation((ctx) => ctx.schedule(add, { id: 'later' }, { at: ctx.now() + 35_000 }));
    export const count = query((ctx, { id }) => counts.get(ctx, id));
    export const now = query((ctx) => ctx.now());";
const TIMER: &str = "export const tick = mutation({ every: 300 }, (ctx) => counts.add(ctx, 'ticks', 1));";
const FORTY_DAYS: i64 = 40 * 86_400;
const WITHOUT_NTP: Condition = Condition { is_synchronised: false, ..Condition::SOUND };

/// A cluster whose processes all have one wall clock, which can be set.
struct Clocked {
    cluster: Cluster,
    client: Client,
    hardware: Hardware,
    keys: std::ops::RangeFrom<u32>,
}

impl Clocked {
    fn serving(app: &str, options: &str) -> Clocked {
        let cluster = Cluster::unstarted();
        hardware::compile(cluster.scratch.path()).unwrap();
        let hardware = Hardware::new(cluster.scratch.path(), "all").unwrap();
        let mut up =
            cluster.command(&format!("up --detach --port {} --storage 3 {options}", cluster.ports.first));
        hardware.attach(&mut up);
        succeeds(&mut up);
        let client = cluster.deploy(&cluster.write_app("app", app));
        Clocked { cluster, client, hardware, keys: 0.. }
    }

    /// Its key has no date.
    fn call(&mut self, function: &str, id: &str) -> Value {
        self.client.send(function, &self.keys.next().unwrap().to_string(), json!({"id": id})).ok()
    }

    fn count(&mut self, id: &str) -> u64 {
        self.call("count", id).as_u64().unwrap()
    }

    fn set_clock(&mut self, clock_ahead_s: i64) {
        self.hardware.set(Condition { clock_ahead_s, ..WITHOUT_NTP }).unwrap();
        // Controllers read the clocks once a second.
        sleep(Duration::from_secs(2));
    }

    fn assert_now_is_ahead_by(&mut self, seconds: i64) {
        let before = now_ms() as i64;
        let now = self.call("now", "").as_i64().unwrap() - seconds * 1000;
        assert!((before - 2000..now_ms() as i64 + 2000).contains(&now), "it is out by {} ms", now - before);
    }

    /// Stops the cluster, and makes it look as if the machine had booted since.
    fn reboot(&mut self) {
        self.cluster.run("down");
        for node in std::fs::read_dir(self.cluster.dir().join("nodes")).unwrap() {
            let path = node.unwrap().path().join("date.json");
            if let Ok(json) = std::fs::read(&path) {
                let mut saved: Value = serde_json::from_slice(&json).unwrap();
                saved["boot"] = "another".into();
                std::fs::write(path, saved.to_string()).unwrap();
            }
        }
    }

    /// A command whose processes have this wall clock.
    fn command(&self, words: &str) -> Command {
        let mut command = self.cluster.command(words);
        self.hardware.attach(&mut command);
        command
    }

    fn await_a_timed_job(&mut self) {
        let before = self.count("soon");
        self.call("soon", "");
        eventually("the job has run", || (self.count("soon") > before).then_some(()));
    }
}

#[test]
fn nothing_comes_due_early_if_the_clocks_are_fast_or_slow_for_a_while() {
    let mut it = Clocked::serving(APP, "");
    for (at_first, then) in [(0, FORTY_DAYS), (-FORTY_DAYS, 0)] {
        it.set_clock(at_first);
        it.call("keep", "");
        it.set_clock(then);
        it.await_a_timed_job();
    }
    assert_eq!([it.count("kept"), it.count("late")], [2, 0]);
}

#[test]
fn a_right_date_that_is_given_under_wrong_clocks_is_kept_to() {
    let mut it = Clocked::serving(APP, "");
    it.call("keep", "");
    it.set_clock(FORTY_DAYS);
    it.call("extend", &(now_ms() + 31 * 86_400_000).to_string());
    it.await_a_timed_job();
    assert_eq!([it.count("kept"), it.count("late")], [1, 0]);
    it.set_clock(-FORTY_DAYS);
    it.call("extend", &(now_ms() + 1000).to_string());
    it.set_clock(0);
    eventually("that date has come", || ([it.count("kept"), it.count("late")] == [0, 1]).then_some(()));
}

#[test]
fn a_start_under_fast_clocks_is_taken_for_a_downtime_only_once_they_are_accepted() {
    let mut it = Clocked::serving(APP, "");
    it.call("keep", "");
    it.cluster.run("down");
    it.hardware.set(Condition { clock_ahead_s: FORTY_DAYS, ..Condition::SOUND }).unwrap();
    let mut up = it.command("up --detach");
    succeeds(&mut up);
    it.call("keep", "");
    it.assert_now_is_ahead_by(0);
    assert_eq!([it.count("kept"), it.count("late")], [2, 0]);
    eventually("it warns", || it.cluster.run("status").contains("hence clock accept").then_some(()));
    it.cluster.run("clock accept");
    it.assert_now_is_ahead_by(FORTY_DAYS);
    eventually("they are due", || ([it.count("kept"), it.count("late")] == [0, 2]).then_some(()));
    it.cluster.run("down");
    succeeds(&mut up);
    it.assert_now_is_ahead_by(FORTY_DAYS);
    it.await_a_timed_job();
}

#[test]
fn after_a_reboot_ntp_proves_the_downtime() {
    let mut it = Clocked::serving(APP, "");
    it.call("keep", "");
    it.reboot();
    it.hardware.set(Condition { clock_ahead_s: FORTY_DAYS, ..Condition::SOUND }).unwrap();
    succeeds(&mut it.command("up --detach"));
    it.assert_now_is_ahead_by(FORTY_DAYS);
    eventually("they are due", || ([it.count("kept"), it.count("late")] == [0, 1]).then_some(()));
}

#[test]
fn after_a_reboot_without_ntp_nothing_is_served_until_the_date_is_proven() {
    let mut it = Clocked::serving(APP, "");
    it.call("keep", "");
    for is_accepted in [false, true] {
        it.reboot();
        it.set_clock(FORTY_DAYS);
        let mut up = it.command("up --detach").spawn().unwrap();
        eventually("it says what it waits for", || {
            let status = it.cluster.command("status").output().unwrap();
            String::from_utf8_lossy(&status.stdout).contains("hence clock accept").then_some(())
        });
        sleep(Duration::from_secs(3));
        assert_eq!(it.client.post("now", None, b"{}").unwrap().status, 503);
        if is_accepted {
            it.cluster.run("clock accept");
        } else {
            // NTP puts the clocks right.
            it.hardware.set(Condition::SOUND).unwrap();
        }
        assert!(up.wait().unwrap().success());
        it.assert_now_is_ahead_by(if is_accepted { FORTY_DAYS } else { 0 });
        it.await_a_timed_job();
        let expected = if is_accepted { [0, 1] } else { [1, 0] };
        eventually("just what is due is done", || {
            ([it.count("kept"), it.count("late")] == expected).then_some(())
        });
    }
}

#[test]
fn a_sleep_that_the_monotonic_clock_counts_needs_no_operator() {
    let mut it = Clocked::serving(APP, "");
    it.call("keep", "");
    let nodes = it.cluster.status().nodes;
    nodes.iter().for_each(|node| node.freeze());
    it.hardware.set(Condition { clock_ahead_s: FORTY_DAYS, slept_s: FORTY_DAYS, ..WITHOUT_NTP }).unwrap();
    nodes.iter().for_each(|node| node.signal(libc::SIGCONT));
    it.assert_now_is_ahead_by(FORTY_DAYS);
    eventually("they are due", || ([it.count("kept"), it.count("late")] == [0, 1]).then_some(()));
}

/// A query that waits for a frozen executor counts that time in full, while cluster time runs at half speed.
#[test]
fn a_sessions_time_does_not_go_back_after_the_clocks_have_stepped_back() {
    let mut it = Clocked::serving(APP, "--serving 3");
    it.cluster.run("scale app --min 3 --max 3");
    it.cluster.wait_for_executors(3);
    it.set_clock(-20);
    let mut times = Vec::new();
    for executor in it.cluster.nodes("executor") {
        for signal in [libc::SIGSTOP, libc::SIGCONT] {
            executor.signal(signal);
            times.extend((0..9).map(|_| it.call("now", "").as_i64().unwrap()));
        }
    }
    assert!(times.is_sorted(), "{times:?}");
}

#[test]
fn the_lead_that_failovers_give_is_soon_gone() {
    let mut it = Clocked::serving(APP, "");
    for node in it.cluster.nodes("ledger") {
        node.kill();
        eventually("it is down", || {
            it.cluster.nodes("ledger").iter().all(|up| up.id != node.id).then_some(())
        });
        succeeds(&mut it.command(&format!("node start {}", node.id)));
        it.call("add", "paid");
    }
    sleep(Duration::from_secs(4));
    it.call("add", "paid");
    let ahead = it.call("now", "").as_i64().unwrap() - now_ms() as i64;
    assert!(ahead < 100, "it is {ahead} ms ahead");
}

#[test]
fn dev_needs_no_further_step_after_a_reboot_or_a_sleep() {
    let mut it = Clocked::serving(APP, "");
    it.reboot();
    it.set_clock(FORTY_DAYS);
    let mut dev = it.command("dev").arg(it.cluster.write_app("other", APP)).spawn().unwrap();
    for ahead in [FORTY_DAYS, 2 * FORTY_DAYS] {
        it.set_clock(ahead);
        eventually("it has followed", || {
            let shown = it.cluster.command("clock").output().unwrap();
            (String::from_utf8_lossy(&shown.stdout).lines().count() == 2).then_some(())
        });
        it.cluster.wait_until_whole();
        sleep(Duration::from_secs(1));
        it.assert_now_is_ahead_by(ahead);
    }
    dev.kill().unwrap();
    dev.wait().unwrap();
}

#[test]
fn a_job_whose_date_passed_in_a_downtime_runs_at_once_if_the_machine_has_not_booted() {
    let mut it = Clocked::serving(APP, "");
    it.call("later", "");
    it.cluster.run("down");
    sleep(Duration::from_secs(40));
    it.cluster.run("up --detach");
    it.assert_now_is_ahead_by(0);
    for _ in 0..3 {
        it.await_a_timed_job();
    }
    assert_eq!(it.count("later"), 1);
}

#[test]
fn nodes_that_start_under_fast_clocks_do_not_take_them_for_a_downtime() {
    let mut it = Clocked::serving(APP, "");
    it.call("keep", "");
    it.set_clock(FORTY_DAYS);
    for (role, kept) in [("gateway", 2), ("controller", 3), ("gateway", 4)] {
        for node in it.cluster.nodes(role) {
            node.kill();
            eventually("it is down", || {
                it.cluster.nodes(role).iter().all(|up| up.id != node.id).then_some(())
            });
            let mut start = it.cluster.command(&format!("node start {}", node.id));
            it.hardware.attach(&mut start);
            succeeds(&mut start);
            it.cluster.wait_until_whole();
        }
        it.call("keep", "");
        assert_eq!(it.count("kept"), kept, "it is cleared before its date");
    }
}

#[test]
fn a_timer_goes_on_once_fast_clocks_are_corrected() {
    let mut it = Clocked::serving(&[APP, TIMER].concat(), "");
    for ahead in [0, FORTY_DAYS, 0] {
        it.set_clock(ahead);
        let before = it.count("ticks");
        eventually("the timer runs", || (it.count("ticks") > before + 4).then_some(()));
    }
}

#[test]
fn a_fast_clock_neither_shortens_a_backup_nor_hides_its_dates() {
    let mut it = Clocked::serving(APP, "--receipt-life-s 4");
    it.cluster.back_up();
    let mut dates = Vec::new();
    for (ahead, seconds) in [(0, 1), (FORTY_DAYS, 8), (0, 1)] {
        it.set_clock(ahead);
        for _ in 0..2 * seconds {
            sleep(Duration::from_millis(500));
            it.call("add", "paid");
        }
        if ahead == 0 {
            let (paid, since) = (it.count("paid"), now_ms());
            let is_recent = |date: &u64| (since..=now_ms()).contains(date);
            dates.push((
                eventually("it is dated", || Some(it.cluster.wait_until_backed_up()).filter(is_recent)),
                paid,
            ));
        }
    }
    it.call("add", "paid");
    it.cluster.wait_until_backed_up();
    it.cluster.run("down");
    for (date, paid) in dates {
        let (_new, mut client) = it.cluster.restore(&it.client, &format!("--storage 3 --at {date}"));
        assert_eq!(client.call("count", json!({"id": "paid"})).ok(), paid);
    }
}

#[test]
fn a_cluster_that_is_ahead_of_its_clocks_imports_its_own_export() {
    let mut clocked = Clocked::serving(APP, "");
    clocked.call("add", "moved");
    clocked.set_clock(-3600);
    let mut copy = clocked.cluster.deploy(&clocked.cluster.write_app("copy", APP));
    succeeds(&mut clocked.command("export app out"));
    let files = crate::offline_export::files_of_lines(&clocked.cluster.scratch.path().join("out"));
    assert!(files.iter().any(|file| std::fs::read_to_string(file).unwrap().contains(r#""time":"#)));
    succeeds(clocked.command("import copy").args(files));
    assert_eq!(copy.send("count", "no date", json!({"id": "moved"})).ok(), 1);
}
