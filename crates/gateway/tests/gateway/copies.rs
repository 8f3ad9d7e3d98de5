//! Clients that send each late call again, many times.

use hence_causal::{Signer, Time, View};
use hence_gateway::{Call, Gateway};

use crate::rig::{MILLISECOND, Rig, call};
use crate::stand_ins::{BARRIER, Executor};

/// Four executors that answer after a second.
fn slow_rig() -> Rig {
    let mut rig = Rig::new(4, MILLISECOND);
    for address in rig.executors.clone() {
        rig.world.drive(address, |executor: &mut Executor, _| executor.delay = 1000 * MILLISECOND);
    }
    rig
}

fn token(time: u64) -> String {
    let mut token = String::new();
    Signer::new(&[7; 32]).sign(&View::at(Time(time)), &mut token);
    token
}

impl Rig {
    fn send_eight_times(&mut self, call: Call<&str>, hangs_up: bool) {
        for _ in 0..8 {
            let ticket = self.send(call) as u64;
            self.run(100);
            if hangs_up {
                self.world.drive(self.gateway, |gateway: &mut Gateway, io| gateway.abandon(ticket, io.now()));
            }
        }
    }

    /// How many calls each executor has had, if any.
    fn runs(&self) -> Vec<usize> {
        (0..4).map(|executor| self.seen(executor).len()).filter(|&runs| runs > 0).collect()
    }
}

#[test]
fn two_copies_of_a_mutation_run_on_different_executors_and_all_are_answered() {
    for affinity in [None, Some("ann")] {
        let mut rig = slow_rig();
        rig.send_eight_times(Call { key: Some("k"), ..call("key", affinity) }, false);
        rig.run(400);
        assert!(rig.slowest(0..8) < 1010 * MILLISECOND);
        assert_eq!(rig.runs(), [1, 1]);
    }
}

#[test]
fn a_copy_that_did_not_run_waits_for_the_barrier_and_keeps_what_its_own_token_had() {
    let mut rig = slow_rig();
    let (hide, later) = (Call { key: Some("k"), ..call("hide", None) }, token(5000));
    rig.send_eight_times(hide, false);
    let last = rig.send(Call { session: Some(&later), ..hide }) as u64;
    rig.run(1000);
    assert!(rig.calls.iter().all(|sent| sent.status.is_none()));
    rig.set(&[0, 1, 2], |controller| controller.cleared = BARRIER);
    rig.world.run_for(200 * MILLISECOND);
    let next = || rig.world.drive(rig.gateway, |gateway: &mut Gateway, _| gateway.next_response()).flatten();
    let (_, response) = std::iter::from_fn(next).find(|(ticket, _)| *ticket == last).unwrap();
    assert_eq!(response.unwrap().token, later);
}

#[test]
fn calls_that_differ_in_key_arguments_or_user_are_not_copies() {
    let mut rig = slow_rig();
    for (key, arguments) in [("1", "23"), ("1", "23"), ("12", "3"), ("1", "4"), ("2", "23")] {
        rig.send(Call { key: Some(key), arguments, ..call("key", None) });
    }
    rig.send(Call { key: Some("1"), arguments: "23", user: Some("bob"), ..call("key", None) });
    rig.send_eight_times(call("key", None), false);
    assert_eq!(rig.runs().iter().sum::<usize>(), 14);
}

#[test]
fn copies_of_a_late_query_take_turns_and_each_gets_a_run_of_its_own() {
    let mut rig = slow_rig();
    rig.send_eight_times(Call { session: Some(&token(1)), ..call("echo", Some("ann")) }, false);
    assert_eq!(rig.runs(), [1, 1]);
    rig.run(4000);
    rig.slowest(0..8);
    assert_eq!(rig.runs().iter().sum::<usize>(), 8);
}

#[test]
fn equal_queries_without_a_token_are_copies_only_if_their_clients_hang_up() {
    for (hangs_up, runs) in [(false, 8), (true, 2)] {
        let mut rig = slow_rig();
        rig.send_eight_times(call("echo", None), hangs_up);
        rig.run(2000);
        assert_eq!(rig.runs().iter().sum::<usize>(), runs);
    }
}

#[test]
fn a_copy_that_waits_is_answered_though_those_that_ran_time_out_or_lose_their_executors() {
    for timeout in [None, Some(200 * MILLISECOND)] {
        let (mut rig, write) = (slow_rig(), Call { key: Some("k"), ..call("key", None) });
        for timeout in [timeout, timeout, None] {
            rig.send(Call { timeout, ..write });
        }
        rig.run(100);
        for executor in Vec::from_iter((0..4).filter(|&it| !rig.seen(it).is_empty())) {
            rig.world.kill(rig.world.host_of(rig.executors[executor]));
        }
        rig.run(1500);
        assert_eq!(rig.calls[2].status, Some(200));
    }
}
