//! Backups to S3, against a real server.

use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::backups::{assert_says, await_output, now_ms};
use crate::full_disks::BRISK;
use crate::harness::{Client, Cluster, Mishap, S3, Tallies, eventually, fails, succeeds};
use crate::machines::Foreground;
use crate::restores::{destroy, files_in, read_every_kind, write_every_kind};

const TO: &str = "s3://bucket/backups/first";

fn date(cluster: &Cluster, which: &str) -> u64 {
    let window: Value = serde_json::from_str(&cluster.run_until_it_succeeds("backup status --json")).unwrap();
    window[which].as_u64().unwrap()
}

fn wait_until_backed_up(cluster: &Cluster) -> u64 {
    let now = now_ms();
    eventually("the backup has caught up", || Some(date(cluster, "latest_ms")).filter(|&it| it > now))
}

fn restore(s3: &S3, client: &Client, options: &str) -> (Cluster, Client) {
    let new = Cluster::unstarted();
    let words = format!("restore {TO} --detach --storage 3 --port {} {options}", new.ports.first);
    succeeds(&mut s3.command(&new, &words));
    let client = new.welcome(client);
    (new, client)
}

#[track_caller]
fn assert_has_no_key(text: &str) {
    assert!(!text.contains(S3::KEY_ID) && !text.contains(S3::SECRET_KEY), "{text}");
}

#[test]
fn a_server_that_is_slow_forgetful_frozen_or_dead_stops_nothing_and_leaves_no_gap() {
    let (mut s3, (cluster, mut client)) = (S3::new(), Cluster::serving_with("--storage 3 --ledgers 2"));
    write_every_kind(&mut client, 1);
    let (mut meanwhile, mut values_meanwhile) = (0, Value::Null);
    let tallies = Tallies::during(&client.stranger(), || {
        succeeds(&mut s3.command(&cluster, &format!("backup start {TO} --renew-s 5")));
        for mishap in [Mishap::Delay(Duration::from_millis(200)), Mishap::LostAnswers, Mishap::None] {
            s3.suffer(mishap);
            wait_until_backed_up(&cluster);
        }
        s3.signal(libc::SIGSTOP);
        write_every_kind(&mut client, 2);
        values_meanwhile = read_every_kind(&client);
        meanwhile = now_ms() + 4000;
        await_output(&cluster, "status", "the backup is behind");
        s3.kill();
        await_output(&cluster, "status", "the backup is behind: on controller-");
        eventually("that date is well past", || (now_ms() > meanwhile + 4000).then_some(()));
        write_every_kind(&mut client, 3);
        s3.start();
        wait_until_backed_up(&cluster);
        // No node has ever had the keys in its environment.
        cluster.run("down");
        cluster.up("");
    });
    wait_until_backed_up(&cluster);
    cluster.wait_until_whole();
    assert_says(cluster.run(&format!("backup verify {TO}")), "the same as the cluster's");
    for words in ["status", "status --json", "backup status", "settings", "logs --lines 10000"] {
        assert_has_no_key(&cluster.run(words));
    }
    let grep =
        Command::new("grep").args(["-rq", S3::SECRET_KEY]).arg(s3.folder.path().join("bucket")).status();
    assert!(!grep.unwrap().success(), "the backup holds its own keys");
    let values = read_every_kind(&client);
    destroy(&cluster);

    let (_new, latest) = restore(&s3, &client, "");
    assert!(read_every_kind(&latest) == values);
    tallies.assert_none_is_lost(&latest);
    let (_new, earlier) = restore(&s3, &client, &format!("--at {meanwhile}"));
    assert!(read_every_kind(&earlier) == values_meanwhile);
}

#[test]
fn old_objects_expire_and_a_missing_one_is_named() {
    let s3 = S3::new();
    let (cluster, mut client) = Cluster::serving_with(&format!("--storage 3 --receipt-life-s 4 {BRISK}"));
    write_every_kind(&mut client, 1);
    succeeds(&mut s3.command(&cluster, &format!("backup start {TO}")));
    // MinIO keeps each object as a folder of its name.
    let rows = s3.folder.path().join("bucket/backups/first/rows");
    let (first_rows, earliest) = (files_in(&rows), date(&cluster, "earliest_ms"));
    cluster.run(&format!("backup start {TO} --keep-s 2 --renew-s 1"));
    eventually("the first images have gone", || first_rows.iter().all(|it| !it.exists()).then_some(()));
    assert!(!first_rows.is_empty());
    assert!(date(&cluster, "earliest_ms") > earliest);
    destroy(&cluster);

    let verify = || s3.command(&cluster, &format!("backup verify {TO} --offline"));
    assert_says(succeeds(&mut verify()), "is whole");
    std::fs::remove_dir_all(rows).unwrap();
    let refusal = fails(&mut verify());
    assert!(refusal.contains("file rows/") && refusal.ends_with("is missing"), "{refusal}");
}

#[test]
fn a_bucket_that_cannot_hold_a_backup_is_refused_with_the_reason() {
    let (s3, cluster) = (S3::new(), Cluster::unstarted());
    cluster.up("--storage 3 --serving 1");
    let start = |to: &str| s3.command(&cluster, &format!("backup start {to}"));
    let cases = [
        (fails(start(TO).env_remove("AWS_ACCESS_KEY_ID")), "set AWS_ACCESS_KEY_ID"),
        (fails(start(TO).env_remove("AWS_SECRET_ACCESS_KEY")), "set AWS_SECRET_ACCESS_KEY"),
        (fails(start(TO).env("AWS_SECRET_ACCESS_KEY", "wrong")), "403 Forbidden (SignatureDoesNotMatch)"),
        (fails(start(TO).env("AWS_ACCESS_KEY_ID", "two\nlines")), "AWS_ACCESS_KEY_ID must be one word"),
        (fails(start(TO).env("AWS_ENDPOINT_URL", "127.0.0.1")), "use https"),
        (fails(&mut start("s3://other/prefix")), "NoSuchBucket"),
        (fails(&mut start("s3://bucket/../prefix")), "s3://BUCKET/PREFIX"),
    ];
    for (refusal, reason) in cases {
        assert_has_no_key(&refusal);
        assert_says(refusal, reason);
    }
    s3.suffer(Mishap::IgnoredConditions);
    assert_says(fails(&mut start(TO)), "ignores If-None-Match");
    s3.suffer(Mishap::None);
    assert_says(fails(&mut start("s3://bucket")), "not empty");
    assert_says(cluster.run("backup stop"), "No backup is running");
    succeeds(start(&format!("{TO}/")).env("AWS_ACCESS_KEY_ID", format!("{}\r", S3::KEY_ID)));
}

#[test]
fn images_that_take_long_to_upload_are_kept() {
    let (s3, (cluster, mut client)) = (S3::new(), Cluster::serving_with("--storage 3"));
    write_every_kind(&mut client, 1);
    s3.suffer(Mishap::SlowRows(Duration::from_secs(6)));
    let log = cluster.scratch.path().join("start.log");
    let _start = Foreground::start(&mut s3.command(&cluster, &format!("backup start {TO}")), &log);
    eventually("a slow image counts", || {
        let status = cluster.run("status");
        (status.contains("% of the keys") && !status.contains("copied 0%")).then_some(())
    });
    s3.suffer(Mishap::None);
    wait_until_backed_up(&cluster);
    assert_says(cluster.run(&format!("backup verify {TO}")), "the same as the cluster's");
}

#[test]
fn a_restore_waits_for_a_busy_server() {
    let (s3, (cluster, mut client)) = (S3::new(), Cluster::serving_with("--storage 3"));
    write_every_kind(&mut client, 1);
    succeeds(&mut s3.command(&cluster, &format!("backup start {TO}")));
    let values = read_every_kind(&client);
    destroy(&cluster);
    s3.suffer(Mishap::BusyUntil(Instant::now() + Duration::from_secs(6)));
    let (_new, restored) = restore(&s3, &client, "");
    assert!(read_every_kind(&restored) == values);
}
