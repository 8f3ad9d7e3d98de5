//! What batches of live queries may take of the gateway and the executors.

use std::time::Duration;

use hence_causal::Time;
use hence_gateway::{Call, Gateway, Problem};
use hence_wire::map::{Node, Role};
use hence_wire::message::wake::Wait;
use hence_wire::{Address, Io, Machine, Message, Moment, Peer};

use crate::rig::{MILLISECOND, Rig, call};
use crate::stand_ins::{Executor, GREEDY, LARGE, STUCK};

fn send_batch(rig: &mut Rig, arguments: &[&str]) -> usize {
    let items = Vec::from_iter(arguments.iter().map(|it| format!(r#"{{"function":"echo","args":{it}}}"#)));
    rig.send(Call { is_batch: true, arguments: &format!("[{}]", items.join(",")), ..call("", None) })
}

fn hang_up(rig: &mut Rig, ticket: usize) {
    rig.world.drive(rig.gateway, |gateway: &mut Gateway, io| gateway.abandon(ticket as u64, io.now()));
}

#[test]
fn results_that_wait_for_the_rest_of_their_batches_take_limited_memory() {
    let mut rig = Rig::new(1, Duration::ZERO);
    let mut send = |rest: &[&str]| {
        let ticket = send_batch(&mut rig, &[&[LARGE], rest].concat());
        rig.run(20);
        rig.calls[ticket].status
    };
    // Those that are over keep nothing.
    (0..18).for_each(|_| assert_eq!(send(&["1"]), Some(200)));
    (0..17).for_each(|_| assert_eq!(send(&[STUCK]), None));
    assert_eq!([send(&["1"]), send(&[])], [Some(429), Some(200)]);
    assert!(matches!(rig.last_problem, Some(Problem::TooManyWaits)));
}

#[test]
fn a_batch_whose_client_has_hung_up_is_answered_only_if_it_is_quick() {
    let mut rig = Rig::new(1, 5 * MILLISECOND);
    for (queries, status) in [(10, 200), (256, 504)] {
        let ticket = send_batch(&mut rig, &vec!["1"; queries]);
        hang_up(&mut rig, ticket);
        rig.run(2000);
        assert_eq!(rig.calls[ticket].status, Some(status));
    }
    assert!(rig.seen(0).len() <= 10 + 31, "{} queries ran", rig.seen(0).len());
}

struct CacheServer {
    /// Whether it wakes each wait as soon as it has gone to sleep.
    wakes: bool,
    keys: usize,
}

impl Machine for CacheServer {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match message {
            Message::Wait(Wait::Begin { id, snapshot, tags, .. }) if self.wakes => {
                self.keys += tags.len();
                io.send(from, Wait::Woken { id, time: Time(snapshot.0 + 1), is_certain: true }.into());
            }
            Message::Wait(Wait::Probe) => io.send(from, Wait::Fed(Time(u64::MAX)).into()),
            _ => {}
        }
    }

    fn lost(&mut self, _: Peer, _: &mut dyn Io) {}

    fn poll(&mut self, _: &mut dyn Io) -> Moment {
        Moment::NEVER
    }
}

/// Each query reads so many keys. Returns the cache server's address too.
fn with_cache(keys: u64, wakes: bool) -> (Rig, Address) {
    let mut rig = Rig::new(1, Duration::ZERO);
    rig.world.drive(rig.executors[0], |executor: &mut Executor, _| executor.keys = keys);
    let host = rig.world.add_host("cache");
    rig.world.start(host, host.address(1), CacheServer { wakes, keys: 0 });
    rig.set(&[0, 1, 2], |controller| {
        controller.map.version += 1;
        controller
            .map
            .nodes
            .insert(8, Node { roles: [(Role::Cache, host.address(1))].into(), ..Node::default() });
    });
    rig.run(500);
    (rig, host.address(1))
}

/// That of what `echo` answers to no arguments.
fn digest() -> String {
    blake3::Hasher::new().update(&200u16.to_le_bytes()).update(b"{}").finalize().to_hex()[..32].into()
}

fn unchanged(digest: &str) -> Call<&str> {
    Call { wait: Some("60000"), unless: Some(digest), ..call("echo", None) }
}

/// The executors say that the queries cost them nothing. Four reruns a second would be 12 million keys a second.
#[test]
fn reruns_are_paced_by_the_keys_that_the_gateway_and_its_cache_must_handle() {
    let (mut rig, cache) = with_cache(10_000, true);
    (0..300).for_each(|_| _ = rig.send(unchanged(&digest())));
    let mut keys_after = |millis| {
        rig.run(millis);
        rig.world.inspect::<CacheServer>(cache).unwrap().keys
    };
    let (before, after) = (keys_after(1500), keys_after(1000));
    assert!((2_000_000..=3_000_000).contains(&(after - before)), "{}", after - before);
    assert!(rig.calls.iter().all(|call| call.status.is_none()));
}

/// The executor can run 20 batches a second, and 100 come.
#[test]
fn an_overload_of_batches_is_refused_before_it_runs_and_the_rest_are_answered() {
    let mut rig = Rig::new(1, MILLISECOND);
    for _ in 0..1000 {
        send_batch(&mut rig, &["1"; 50]);
        rig.run(10);
    }
    let count = |status| rig.calls.iter().filter(|call| call.status == Some(status)).count();
    assert!(
        count(200) >= 170 && count(429) >= 300,
        "{} of {} queries' batches",
        count(200),
        rig.seen(0).len()
    );
}

#[test]
fn first_runs_that_are_stuck_keep_out_no_others() {
    let mut rig = Rig::new(1, Duration::ZERO);
    (0..100).for_each(|_| _ = send_batch(&mut rig, &[STUCK]));
    let other = send_batch(&mut rig, &["1"]);
    rig.run(1000);
    assert_eq!(rig.calls[other].status, Some(200));
}

/// Each takes eight of the 64 places.
#[test]
fn wide_reruns_that_are_stuck_keep_out_others_only_as_narrow_ones_do() {
    for (waits, reruns) in [(20, 20), (100, 64)] {
        let (mut rig, _) = with_cache(10_000, true);
        (0..waits).for_each(|_| _ = rig.send(unchanged(&digest())));
        rig.run(1000);
        let before = rig.seen(0).len();
        rig.world.drive(rig.executors[0], |executor: &mut Executor, _| executor.delay = 60_000 * MILLISECOND);
        rig.run(20_000);
        assert_eq!(rig.seen(0).len() - before, reruns);
    }
}

/// An app has room for about 560 such waits.
#[test]
fn a_wait_that_has_found_no_room_for_its_keys_does_not_run_again_to_be_told_so() {
    let (mut rig, _) = with_cache(10_000, false);
    (0..570).for_each(|_| _ = rig.send(unchanged(&digest())));
    rig.run(1000);
    let again = rig.send(unchanged(&digest()));
    rig.run(100);
    assert_eq!((rig.calls[again].status, rig.seen(0).len()), (Some(429), 570));
}

#[test]
fn a_batch_that_runs_out_of_time_says_which_of_its_queries_did() {
    let mut rig = Rig::new(1, Duration::ZERO);
    send_batch(&mut rig, &["1", STUCK, "2", STUCK]);
    rig.run(31_000);
    let Some(Problem::QueriesTimedOut(mut queries)) = rig.last_problem else {
        panic!("{:?}", rig.last_problem)
    };
    queries.sort_unstable();
    assert_eq!(queries, [1, 3]);
}

#[test]
fn a_query_that_reads_too_much_fails_only_itself() {
    for (batch, status) in [(&[GREEDY, "1"][..], 200), (&[GREEDY], 503), (&["1", STUCK], 504)] {
        let mut rig = Rig::new(1, Duration::ZERO);
        let ticket = send_batch(&mut rig, batch);
        rig.run(31_000);
        assert_eq!(rig.calls[ticket].status, Some(status), "{batch:?}");
    }
}
