//! Many long requests.

use std::time::Duration;

use hence_lattice::Value;
use hence_runtime::Limits;
use hence_wire::Machine;
use hence_wire::flow::{Flow, Resource, Timing, Wait};
use hence_wire::message::invoke::{Invoke, Refusal};
use hence_wire::message::miss::Miss;

use crate::rig::{Outbox, address, connect_cache, request, start};

const APP: &str = "import { query, register } from 'hence';
    const pages = register('pages');
    const scan = () => query(async (ctx) => { for (let page = 0; ; page++) await pages.get(ctx, `${page}`) });
    export const eight = query(async (ctx) => { for (const page of '01234567') await pages.get(ctx, page) });";
const TRIP: Duration = Duration::from_millis(25);

/// For ten seconds, 10 requests a second begin to read page after page. Each read queues for so long. Returns how many
/// have not been refused by the end.
fn left_running(time: Duration, functions: u64) -> usize {
    let others = (0..functions).map(|it| format!("export const scan{it} = scan();"));
    let app = others.fold(APP.to_owned(), |app, line| app + &line);
    let io = &mut Outbox::default();
    let mut executor = start(&app, Limits { cpu: Duration::from_secs(60), ..Limits::default() }, io);
    for trip in 0..400 {
        if trip % 4 == 0 {
            request(&mut executor, trip, &format!("scan{}", trip / 4 % functions), io);
            connect_cache(&mut executor, io);
        }
        make_trip(&mut executor, TRIP, time, io);
    }
    100 - refusals(io)
}

/// Runs what is ready. Each read that it makes `took` so long, and queued for `time`.
fn make_trip(executor: &mut impl Machine, took: Duration, time: Duration, io: &mut Outbox) {
    let timing =
        Timing { held: took, wait: Some(Wait { node: address(30), resource: Resource::Reads, time }) };
    while executor.poll(io) == io.now {}
    io.now = io.now + took;
    for (server, message) in std::mem::take(&mut io.misses) {
        let Miss::Read { id, .. } = message else { continue };
        let values = Ok(vec![Some(Value::Register(None))]);
        executor.receive(server, Miss::Filled { id, values, timing }.into(), io);
    }
}

fn refusals(io: &Outbox) -> usize {
    let is_refusal =
        |(_, it): &&(_, Invoke)| matches!(it, Invoke::Reply { reply: Err(Refusal::Overloaded(_)), .. });
    io.sent.iter().filter(is_refusal).count()
}

#[test]
fn long_requests_that_queue_at_each_step_make_way_for_the_oldest_few() {
    assert_eq!(left_running(Duration::from_millis(20), 1), 4);
}

#[test]
fn those_that_are_long_by_nature_all_run() {
    assert_eq!(left_running(Duration::from_millis(1), 1), 100);
    assert_eq!(left_running(Duration::from_millis(1), 20), 100);
}

#[test]
fn a_crowd_that_is_spread_over_many_functions_makes_way_too() {
    assert_eq!(left_running(Duration::from_millis(20), 20), 4);
}

/// A request begins with each trip, and makes eight. Those are slow for four seconds, and then quick, but always queue.
#[test]
fn a_limit_widens_once_its_requests_are_short_though_they_still_queue() {
    let io = &mut Outbox::default();
    let mut executor = start(APP, Limits::default(), io);
    let mut id = 0;
    let refused = [(20, 8 * TRIP), (200, TRIP), (100, TRIP)].map(|(trips, took)| {
        io.sent.clear();
        for _ in 0..trips {
            id += 1;
            request(&mut executor, id, "eight", io);
            connect_cache(&mut executor, io);
            make_trip(&mut executor, took, took * 4 / 5, io);
        }
        refusals(io)
    });
    assert!(refused[0] > 0 && refused[2] == 0, "{refused:?}");
}

/// A read does not join the fetch of a later snapshot, so in the other order equal misses would each go to a store.
#[test]
fn requests_that_miss_in_one_turn_ask_in_that_order() {
    let io = &mut Outbox::default();
    let mut executor = start(&format!("{APP} export const later = scan();"), Limits::default(), io);
    let functions = ["eight", "later"];
    (1..).zip(functions).for_each(|(id, function)| request(&mut executor, id, function, io));
    connect_cache(&mut executor, io);
    while executor.poll(io) == io.now {}
    let flow = |(_, it): &(_, Miss)| if let Miss::Read { query, .. } = it { Some(query.flow) } else { None };
    assert_eq!(Vec::from_iter(io.misses.iter().filter_map(flow)), functions.map(|it| Flow::of("app", it)));
}
