//! What is promised about users holds while processes die and freeze.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use super::*;
use crate::harness::{eventually, together};

const USERS: usize = 6;

#[test]
fn a_gateway_that_was_frozen_uses_no_key_or_secret_that_was_replaced_meanwhile() {
    let (cluster, key) = club();
    set_secret(&cluster, "TOKEN", "old");
    assert_eq!(status_everywhere(&key, ONE), 200);
    let frozen = cluster.nodes("gateway").remove(0);
    let there = Client { gateways: vec![key.gateways[0].clone()], ..key };
    frozen.freeze();
    trust(&cluster, &[TWO]);
    set_secret(&cluster, "TOKEN", "new");
    // The calls lie in its sockets, so they are the first things that it sees.
    together(3, |task| match task {
        0 => assert_eq!(status_everywhere(&there, ONE), 401),
        1 => assert_eq!(there.clone().call("reveal", json!({ "name": "TOKEN" })).ok(), "new"),
        _ => {
            std::thread::sleep(std::time::Duration::from_millis(300));
            frozen.signal(libc::SIGCONT);
        }
    });
}

/// All users send the same idempotency keys and race for the same names, and each retries with other claims.
#[test]
fn users_calls_apply_once_and_see_the_latest_secret_while_nodes_die() {
    let (cluster, mut key) = club();
    set_secret(&cluster, "VERSION", "0");
    let (version, progress) = (AtomicU64::new(0), AtomicUsize::new(0));
    let act = |user: &str, round: usize| {
        let [mut first, mut renewed] =
            ["guest", "member"].map(|role| signed_in(&key, user, json!({ "role": role })));
        let outcome = first.send("byRole", &round.to_string(), json!({ "id": "total" })).ok();
        assert_eq!(outcome[0], user);
        assert_eq!(renewed.send("byRole", &round.to_string(), json!({ "id": "total" })).ok(), outcome);

        let least = version.load(SeqCst);
        let seen = key.stranger().call("revealEverywhere", json!({ "name": "VERSION" })).ok();
        let is_one_version = seen.as_array().unwrap().iter().all(|it| *it == seen[0]);
        assert!(
            is_one_version && seen[0].as_str().unwrap().parse::<u64>().unwrap() >= least,
            "{seen} after {least}"
        );

        let name = format!("{}{round}", if user < "3" { "Ada" } else { "aDA" });
        progress.fetch_add(1, SeqCst);
        (first.call("takeComputed", json!({ "name": name })).ok() == true, first)
    };
    let harm = || {
        for (step, role) in (1..).zip(["executor", "ledger", "gateway", "controller", "executor", "ledger"]) {
            let before = progress.load(SeqCst);
            eventually("the load goes on", || (progress.load(SeqCst) > before + 4 * USERS).then_some(()));
            let victim = eventually("a victim", || cluster.nodes(role).into_iter().nth(step as usize % 3));
            victim.kill();
            set_secret(&cluster, "VERSION", &step.to_string());
            version.store(step, SeqCst);
            if role != "executor" {
                cluster.run_until_it_succeeds(&format!("node start {}", victim.id));
            }
        }
    };
    let records = std::thread::scope(|scope| {
        let faults = scope.spawn(harm);
        together(USERS, |user| {
            Vec::from_iter(
                (0..).take_while(|_| !faults.is_finished()).map(|round| act(&user.to_string(), round)),
            )
        })
    });

    for round in 0..records.iter().map(Vec::len).max().unwrap() {
        let winners = records.iter().filter(|record| record.get(round).is_some_and(|(won, _)| *won));
        assert_eq!(winners.count(), 1, "round {round}");
    }
    let mut total = Value::Null;
    for (_, session) in records.iter().flatten() {
        key.join(session);
        total = key.call("count", json!({ "id": "total" })).ok();
    }
    assert_eq!(total, progress.load(SeqCst));
}
