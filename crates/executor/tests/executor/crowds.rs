//! Many long requests.

use std::time::Duration;

use hence_lattice::Value;
use hence_runtime::Limits;
use hence_wire::Machine;
use hence_wire::flow::{Resource, Timing, Wait};
use hence_wire::message::invoke::{Invoke, Refusal};
use hence_wire::message::miss::Miss;

use crate::rig::{Outbox, address, connect_cache, request, start};

const APP: &str = "import { query, register } from 'hence';
    const pages = register('pages');
    const scan = () => query(async (ctx) => { for (let page = 0; ; page++) await pages.get(ctx, `${page}`) });";
const TRIP: Duration = Duration::from_millis(25);

/// For ten seconds, 10 requests a second begin to read page after page. Each read queues for so long. Returns how many
/// have not been refused by the end.
fn left_running(time: Duration, functions: u64) -> usize {
    let others = (0..functions).map(|it| format!("export const scan{it} = scan();"));
    let app = others.fold(APP.to_owned(), |app, line| app + &line);
    let io = &mut Outbox::default();
    let mut executor = start(&app, Limits { cpu: Duration::from_secs(60), ..Limits::default() }, io);
    let timing =
        Timing { held: TRIP, wait: Some(Wait { node: address(30), resource: Resource::Reads, time }) };
    for trip in 0..400 {
        if trip % 4 == 0 {
            request(&mut executor, trip, &format!("scan{}", trip / 4 % functions), io);
            connect_cache(&mut executor, io);
        }
        while executor.poll(io) == io.now {}
        io.now = io.now + TRIP;
        for (server, message) in std::mem::take(&mut io.misses) {
            let Miss::Read { id, .. } = message else { continue };
            let values = Ok(vec![Some(Value::Register(None))]);
            executor.receive(server, Miss::Filled { id, values, timing }.into(), io);
        }
    }
    let is_refusal =
        |(_, it): &&(_, Invoke)| matches!(it, Invoke::Reply { reply: Err(Refusal::Overloaded(_)), .. });
    100 - io.sent.iter().filter(is_refusal).count()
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
