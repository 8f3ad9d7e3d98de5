//! The jobs that dispatchers hand to a gateway.

use hence_causal::Time;
use hence_wire::Peer;
use hence_wire::message::dispatch::{Action, Dispatch, Order, Progress, Step, Task};

use crate::rig::{MILLISECOND, Rig};
use crate::stand_ins::{BUSY, Executor};

/// `hence jobs --pause` may have returned meanwhile.
#[test]
fn a_gateway_whose_lease_has_run_out_starts_no_job_from_its_queue() {
    for (reachable_controllers, started) in [(3, 1), (0, 0)] {
        let mut rig = Rig::new(1, MILLISECOND);
        rig.world.drive(rig.executors[0], |executor: &mut Executor, _| executor.refusal = Some(BUSY));
        let order = Order {
            app: "app".into(),
            namespace: "app".into(),
            task: Task { function: "key".into(), arguments: "{}".into(), user: None },
            step: Step {
                action: Action::Run { job: Default::default(), at: 0, is_timed: false },
                number: 0,
                progress: Progress::default(),
                starter: 1,
                may_be_first: false,
            },
            snapshot: Time::ZERO,
            start: 0,
        };
        let dispatcher = rig.world.add_probe("dispatcher");
        rig.world.send(dispatcher, Peer::At(rig.gateway), Dispatch::Start { id: 0, order: order.into() });
        rig.run(100);
        for &controller in &rig.controllers[reachable_controllers..] {
            rig.world.kill(rig.world.host_of(controller));
        }
        rig.run(1300);
        rig.world.drive(rig.executors[0], |executor: &mut Executor, _| executor.refusal = None);
        rig.run(3000);
        assert_eq!(rig.seen(0).len(), started);
    }
}
