//! What batches of live queries may take of the gateway and the executors.

use std::time::Duration;

use hence_gateway::{Call, Gateway, Problem};

use crate::rig::{MILLISECOND, Rig, call};
use crate::stand_ins::{LARGE, STUCK};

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
