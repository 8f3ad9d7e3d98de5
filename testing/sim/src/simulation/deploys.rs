//! The seeds that focus on a deploy under load, which gives a mutation a guard and makes a family retirable. They have an app of their own.

use std::time::Duration;

use hence_wire::message::invoke::Bundle;

use super::{LOOK_EVERY, Simulation, TO_CONVERGE};
use crate::nemesis::Nemesis;
use crate::workload::deploy_users::DeployUsers;
use crate::{Failure, Summary};

const APP: &str = include_str!("../workload/deploys.js");

fn failure(why: String) -> Failure {
    Failure::new("deploys", why)
}

impl Simulation {
    pub fn run_with_a_deploy(mut self) -> Result<Summary, Failure> {
        self.cluster.install(Bundle::of(APP));
        self.cluster.scale(&mut self.random);
        self.await_until(TO_CONVERGE, Self::is_settled)?;

        let (before, after) = (self.random.millis(500..3000), self.random.millis(2000..5000));
        let mut users = DeployUsers::new(self.random.fork());
        let mut nemesis = Nemesis::harmless(self.random.fork(), &self.plan, &self.cluster, before + after);
        self.serve(&mut users, Some(&mut nemesis), before).map_err(failure)?;
        self.cluster.replace_code(Bundle::of(APP.replace("IS_SECOND = false", "IS_SECOND = true")));
        let calm = self.now() + after;
        while self.now() < calm {
            self.serve(&mut users, Some(&mut nemesis), LOOK_EVERY).map_err(failure)?;
            if self.cluster.unfinished_edit().is_none() {
                users.note_deploy_has_returned();
            }
        }
        self.cluster.heal();
        self.serve(&mut users, None, Duration::from_secs(2)).map_err(failure)?;
        users.is_writing = false;
        self.serve(&mut users, None, 2 * TO_CONVERGE).map_err(failure)?;
        users.check_line().map_err(failure)?;
        Ok(Summary {
            simulated: self.now(),
            answers: users.answers,
            faults: nemesis.strikes,
            hash: self.cluster.world.hash(),
            ..Summary::default()
        })
    }
}
