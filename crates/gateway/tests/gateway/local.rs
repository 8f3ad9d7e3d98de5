//! Local routing: two executors share the gateway's address, and twenty do not.

use std::time::Duration;

use hence_wire::map::{Node, Role};
use hence_wire::message::invoke::{Invoke, Refusal};
use hence_wire::{Message, Routing};

use crate::rig::{MILLISECOND, Rig};
use crate::stand_ins::{BUSY, Executor};

const COST: Duration = Duration::from_micros(200);
const OTHERS: usize = 20;

fn rig() -> Rig {
    let mut rig = Rig::new(OTHERS, COST);
    for port in [100, 101] {
        let (host, address) = (rig.world.add_host(port.to_string()), (rig.gateway.ip(), port).into());
        rig.world.start(host, address, Executor::default());
        rig.world.drive(address, |executor: &mut Executor, _| executor.cost = COST);
        rig.executors.push(address);
    }
    let (gateway, executors) = (rig.gateway, rig.executors.clone());
    rig.set(&[0, 1, 2], |controller| {
        let map = &mut controller.map;
        map.nodes.insert(9, Node { roles: [(Role::Gateway, gateway)].into(), ..map.nodes[&1].clone() });
        (map.version, map.settings.routing) = (2, Routing::Local);
        controller.rosters.insert("app", executors.clone());
    });
    rig.run(500);
    rig
}

fn others_used(rig: &Rig) -> usize {
    (0..OTHERS).filter(|&index| !rig.seen(index).is_empty()).count()
}

#[test]
fn requests_stay_on_the_machine_while_one_executor_there_lives() {
    let mut rig = rig();
    rig.offer(4, 200);
    rig.world.kill(rig.world.host_of(rig.executors[OTHERS]));
    let all = 0..rig.offer(4, 200).end;
    rig.run(10);
    assert!(rig.slowest(all) < 10 * MILLISECOND);
    assert_eq!(others_used(&rig), 0);
}

#[test]
fn overload_spills_to_the_neighbours_and_no_further() {
    let mut rig = rig();
    let spilled = rig.offer(25, 500);
    rig.run(50);
    assert!(rig.slowest(spilled) < 40 * MILLISECOND);
    rig.offer(100, 2000);
    assert_eq!(others_used(&rig), 6);
}

#[test]
fn the_last_executor_that_can_serve_is_found() {
    for refuses in [false, true] {
        let mut rig = rig();
        for executor in rig.executors.clone().into_iter().skip(1) {
            match refuses {
                true => {
                    _ = rig
                        .world
                        .drive(executor, |it: &mut Executor, _| it.refusal = Some(Refusal::Unavailable))
                }
                false => rig.world.kill(rig.world.host_of(executor)),
            }
        }
        let calls = rig.offer(2, 500);
        rig.run(5000);
        rig.slowest(calls);
    }
}

#[test]
fn neighbours_that_are_full_too_are_seldom_asked() {
    let mut rig = rig();
    for executor in rig.executors[..OTHERS].iter().copied() {
        rig.world.drive(executor, |it: &mut Executor, _| it.refusal = Some(BUSY));
    }
    let asked = std::rc::Rc::new(std::cell::Cell::new(0));
    let count = asked.clone();
    let others = rig.executors[..OTHERS].to_vec();
    rig.world.set_filter(move |envelope| {
        let is_busy = matches!(envelope.message, Message::Invoke(Invoke::Reply { reply: Err(_), .. }));
        count.update(|count| count + usize::from(is_busy && others.contains(&envelope.from)));
        hence_simnet::Fate::Deliver
    });
    rig.offer(15, 3000);
    assert!(asked.get() < 450, "{} of 45,000", asked.get());
}
