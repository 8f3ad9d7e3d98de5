use std::time::Duration;

use hence_follow::Identity;
use hence_gateway::{Call, Gateway, Problem};
use hence_simnet::World;
use hence_wire::Address;
use hence_wire::message::invoke::Request;

use crate::stand_ins::{Controller, Executor, map};

pub const MILLISECOND: Duration = Duration::from_millis(1);

/// A gateway, three controllers and some executors, each on a host of its own.
pub struct Rig {
    pub world: World,
    pub gateway: Address,
    pub controllers: Vec<Address>,
    pub executors: Vec<Address>,
    /// By ticket.
    pub calls: Vec<Sent>,
    pub last_problem: Option<Problem>,
}

pub struct Sent {
    pub at: Duration,
    pub status: Option<u16>,
    pub took: Duration,
}

pub fn call<'a>(function: &'a str, affinity: Option<&'a str>) -> Call<&'a str> {
    Call { app: "app", bearer: "app", function, affinity, ..Call::default() }
}

impl Rig {
    /// Each executor takes `cost` for a request.
    pub fn new(executors: usize, cost: Duration) -> Rig {
        let mut world = World::new(1);
        let hosts: Vec<_> = (0..4 + executors).map(|number| world.add_host(number.to_string())).collect();
        let addresses: Vec<_> = hosts.iter().map(|host| host.address(1)).collect();
        let (gateway, controllers, executors) =
            (addresses[0], addresses[1..4].to_vec(), addresses[4..].to_vec());
        world.start(
            hosts[0],
            gateway,
            Gateway::new(Identity {
                node: 9,
                tenure: 0,
                guest: None,
                joins_again: false,
                pid: 0,
                controllers: controllers.clone(),
            }),
        );
        for (&host, &address) in hosts[1..].iter().zip(&controllers) {
            world.start(host, address, Controller::new(map(&controllers), &executors));
        }
        for (&host, &address) in hosts[4..].iter().zip(&executors) {
            world.start(host, address, Executor::default());
            world.drive(address, |executor: &mut Executor, _| executor.cost = cost);
        }
        world.run_for(100 * MILLISECOND);
        Rig { world, gateway, controllers, executors, calls: Vec::new(), last_problem: None }
    }

    pub fn send(&mut self, call: Call<&str>) -> usize {
        let ticket = self.calls.len();
        self.calls.push(Sent { at: self.world.now(), status: None, took: Duration::MAX });
        self.world.drive(self.gateway, |gateway: &mut Gateway, io| gateway.call(ticket as u64, call, io));
        ticket
    }

    pub fn run(&mut self, millis: u32) {
        for _ in 0..millis {
            self.world.run_for(MILLISECOND);
            while let Some((ticket, response)) =
                self.world.drive(self.gateway, |gateway: &mut Gateway, _| gateway.next_response()).flatten()
            {
                if let Err(problem) = &response {
                    self.last_problem = Some(problem.clone());
                }
                let sent = &mut self.calls[ticket as usize];
                assert_eq!(
                    sent.status.replace(response.map_or_else(|problem| problem.status(), |_| 200)),
                    None
                );
                sent.took = self.world.now() - sent.at;
            }
        }
    }

    /// Offers `rate` calls a millisecond from a thousand users, and returns their tickets.
    pub fn offer(&mut self, rate: usize, millis: u32) -> std::ops::Range<usize> {
        let first = self.calls.len();
        for _ in 0..millis {
            for _ in 0..rate {
                self.send(call("echo", Some(&(self.calls.len() % 1000).to_string())));
            }
            self.run(1);
        }
        first..self.calls.len()
    }

    /// The longest that any of the calls took. All must have been served.
    pub fn slowest(&self, tickets: std::ops::Range<usize>) -> Duration {
        self.calls[tickets]
            .iter()
            .inspect(|sent| assert_eq!(sent.status, Some(200)))
            .map(|sent| sent.took)
            .max()
            .unwrap()
    }

    pub fn seen(&self, executor: usize) -> &[Request] {
        &self.world.inspect::<Executor>(self.executors[executor]).unwrap().seen
    }

    pub fn set(&mut self, controllers: &[usize], change: impl Fn(&mut Controller)) {
        for &index in controllers {
            self.world.drive(self.controllers[index], |controller: &mut Controller, _| change(controller));
        }
    }
}
