//! `hence bench` must say why it fails, and must not report what its own drivers caused.

use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use crate::harness::{Cluster, fails, succeeds, transcript};

const SMALL: &str = "--users 200 --follows 5 --posts 2 --rate 100 --warm-up 0 --seconds 2";

fn loaded() -> Cluster {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    cluster.deploy(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/murmurline"));
    cluster.run(&format!("bench load {SMALL}"));
    cluster
}

#[test]
fn a_failed_run_says_why_and_keeps_its_report() {
    let cluster = loaded();
    let mut run = cluster.command(&format!("bench run {SMALL} --read-ms 0 --json"));
    let complaint = fails(run.env("TMPDIR", cluster.scratch.path()));
    assert!(complaint.contains("p99 of reads"), "{complaint}");
    let report = complaint.split_whitespace().last().unwrap();
    let written = || std::fs::metadata(report).unwrap().modified().unwrap();
    let (before, mut merge) = (written(), cluster.command(&format!("bench merge {report} --read-ms 0")));
    let output = merge.env("TMPDIR", cluster.scratch.path()).output().unwrap();
    assert_eq!(written(), before, "a merge that fails must leave its files alone");
    let table = String::from_utf8_lossy(&output.stdout);
    assert!(
        table.lines().last().is_some_and(|verdict| verdict.starts_with("FAIL: p99 of reads")),
        "{}",
        transcript(&merge, &output)
    );
}

#[test]
fn the_audit_catches_an_app_that_counts_nothing() {
    let cluster = loaded();
    let app = cluster.scratch.path().join("murmurline");
    std::fs::create_dir(&app).unwrap();
    let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/murmurline")).unwrap();
    for file in files.map(Result::unwrap).filter(|it| it.path().is_file()) {
        let source = std::fs::read_to_string(file.path()).unwrap();
        let source = source.replace("state.replyCounts.add(ctx, parent, 1);", "");
        // The drivers find each other by their reactions.
        let source = source
            .replace("state.reactionCounts.add(", "user.includes('drivers') && state.reactionCounts.add(");
        std::fs::write(app.join(file.file_name()), source).unwrap();
    }
    cluster.deploy(&app);
    // Nobody opens a thread, so only the audit compares a count with its list.
    let options = "--mix timeline=40,reply=20,react=40 --reread 0 --old-threads 0 --threads 2 --no-limits";
    let mut run = cluster.command(&format!("bench run {SMALL} {options}"));
    let complaint = fails(run.env("TMPDIR", cluster.scratch.path()));
    assert!(complaint.contains("ReplyCount") && complaint.contains("LostWrite"), "{complaint}");
    assert!(!complaint.contains("LateWrite") && !complaint.contains("could not be read"), "{complaint}");
}

#[test]
fn a_merge_shows_how_many_drivers_kept_the_limits() {
    let cluster = loaded();
    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 15;
    let reports =
        [0, 1].map(|index| cluster.scratch.path().join(format!("{index}.run")).display().to_string());
    std::thread::scope(|scope| {
        for (index, report) in reports.iter().enumerate() {
            let options = format!("--no-limits --driver {index}/2 --start-at {start} --out {report}");
            let mut driver = cluster.command(&format!("bench run {SMALL} {options}"));
            scope.spawn(move || succeeds(&mut driver));
        }
    });
    for (limit, verdict) in [(0, "| 0 of 2"), (60_000, "| 2 of 2")] {
        let limits = format!("--read-ms {limit} --write-ms {limit} --no-limits");
        let table = cluster.run(&format!("bench merge {} --windows {limits}", reports.join(" ")));
        assert!(table.lines().nth(1).is_some_and(|row| row.ends_with(verdict)), "{table}");
    }
}

#[test]
fn drivers_run_only_if_they_start_together() {
    let cluster = loaded();
    let both = |apart: u64, run: fn(&mut std::process::Command) -> String| {
        let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 15;
        let mut drivers = [0, 1].map(|index| {
            let start = start + index * apart;
            cluster.command(&format!("bench run {SMALL} --no-limits --driver {index}/2 --start-at {start}"))
        });
        std::thread::scope(|scope| {
            drivers.each_mut().map(|driver| scope.spawn(move || run(driver))).map(|it| it.join().unwrap())
        })
    };
    assert!(both(1, fails).iter().all(|complaint| complaint.contains("only 1 of 2")));
    assert!(both(0, succeeds).iter().all(|table| table.ends_with("PASS: no wrong answer")));
}

#[test]
fn runs_over_http2_go_on_with_the_absent_users_that_are_left() {
    let cluster = loaded();
    // Of 100 absent users, a run uses about 40 and reserves 66.
    let options = format!("{SMALL} --http2 --absent 0.5 --cold 0.2 --no-limits");
    cluster.run(&format!("bench warm {options}"));
    let tables = [(); 3].map(|()| cluster.run(&format!("bench run {options}")));
    assert!(tables.iter().all(|table| table.ends_with("PASS: no wrong answer")), "{tables:?}");
    assert!(!tables[0].contains("used up") && tables[2].contains("used up"), "{tables:?}");
}
