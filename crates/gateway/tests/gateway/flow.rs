//! Bottlenecks that no executor reports, and waits that are no bottleneck at all.

use std::collections::VecDeque;
use std::time::Duration;

use hence_gateway::{Call, Gateway};
use wire::flow::Resource;

use crate::rig::{MILLISECOND, Rig, call};
use crate::stand_ins::{Executor, STUCK};

/// One executor that takes all it is sent, as a real one does when requests wait for their misses.
fn rig(cost: Duration, delay: Duration) -> Rig {
    let mut rig = Rig::new(1, cost);
    rig.world.drive(rig.executors[0], |it: &mut Executor, _| {
        it.room = usize::MAX;
        it.delay = delay;
        it.bottleneck = Resource::Reads;
    });
    rig
}

#[test]
fn a_bottleneck_behind_the_executors_is_kept_busy_and_no_more() {
    for offered in [6, 8, 25] {
        let mut rig = rig(MILLISECOND / 5, Duration::ZERO);
        rig.offer(offered, 3000);
        let flood = rig.offer(offered, 2000);
        rig.offer(3, 500);
        let after = rig.offer(3, 500);
        rig.run(10);
        let served: Vec<_> = rig.calls[flood].iter().filter(|sent| sent.status == Some(200)).collect();
        assert!(served.len() > 9500 && served.iter().all(|sent| sent.took < 250 * MILLISECOND));
        assert!(rig.slowest(after) < 5 * MILLISECOND);
    }
}

#[test]
fn writes_that_are_stuck_hold_up_no_others() {
    let mut rig = rig(Duration::ZERO, Duration::ZERO);
    let mut others = Vec::new();
    for _ in 0..4000 {
        rig.send(Call { arguments: STUCK, ..call("key", None) });
        others.extend([rig.send(call("key", None)), rig.send(call("echo", None))]);
        rig.run(1);
    }
    rig.run(100);
    assert!(others.into_iter().all(|ticket| rig.slowest(ticket..ticket + 1) < 60 * MILLISECOND));
}

#[test]
fn a_function_that_is_slow_by_nature_is_not_held_back() {
    let mut rig = rig(Duration::ZERO, 300 * MILLISECOND);
    let (first, later) = (rig.offer(1, 4000), rig.offer(1, 4000));
    rig.run(400);
    rig.slowest(first);
    assert!(rig.slowest(later) < 360 * MILLISECOND);
}

#[test]
fn queries_whose_clients_have_gone_make_way() {
    let mut rig = rig(Duration::ZERO, Duration::ZERO);
    let stuck = Call { arguments: STUCK, ..call("echo", None) };
    let gone: Vec<_> = (0..200).map(|_| rig.send(stuck) as u64).collect();
    rig.run(200);
    let wanted = rig.send(call("echo", None));
    rig.world.drive(rig.gateway, |gateway: &mut Gateway, io| {
        gone.iter().for_each(|&it| gateway.abandon(it, io.now()))
    });
    rig.run(120);
    rig.slowest(wanted..wanted + 1);
    assert!(rig.seen(0).len() < 150);
}

#[test]
fn queues_shorten_for_clients_that_hang_up_soon() {
    let mut rig = rig(MILLISECOND / 5, Duration::ZERO);
    let mut offered = VecDeque::new();
    for _ in 0..5000 {
        offered.push_back(rig.offer(10, 1));
        if offered.len() > 160 {
            let gone = offered.pop_front().into_iter().flatten();
            rig.world.drive(rig.gateway, |gateway: &mut Gateway, io| {
                gone.for_each(|ticket| gateway.abandon(ticket as u64, io.now()))
            });
        }
    }
    let served: Vec<_> = rig.calls[30_000..].iter().filter(|sent| sent.status == Some(200)).collect();
    assert!(served.len() > 9500 && served.iter().all(|sent| sent.took < 80 * MILLISECOND));
}
