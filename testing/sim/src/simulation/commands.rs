//! What all of an operator's commands do: ask nodes, perhaps while those fail.

use std::time::Duration;

use hence_wire::map::{Map, Role};
use hence_wire::message::admin::{Admin, Command, Reply, Status};
use hence_wire::{Address, Message};

use super::{LOOK_EVERY, Simulation, TO_CONVERGE};
use crate::nemesis::Nemesis;

pub const DISTURBANCE: Duration = Duration::from_secs(4);
const TO_ANSWER: Duration = Duration::from_secs(1);

impl Simulation {
    /// Does something while processes and links fail, and then heals those.
    pub(super) fn disturb(&mut self, act: impl FnOnce(&mut Self)) {
        self.nemesis = Some(Nemesis::harmless(self.random.fork(), &self.plan, &self.cluster, DISTURBANCE));
        act(self);
        self.nemesis = None;
        self.cluster.heal();
    }

    pub(super) fn status(&mut self) -> Result<Status, String> {
        let (id, draw) = (self.random.bits(), self.random.bits() as usize);
        let controller = |map: &Map| {
            let controllers = Vec::from_iter(map.with_role(Role::Controller));
            Some(controllers[draw % controllers.len()].1)
        };
        self.ask(controller, Admin::Ask { id, command: Box::new(Command::Status) }, |it| match it {
            Message::Admin(Admin::Answer { id: its, reply: Ok(Reply::Status(status)) }) if its == id => {
                Some(status)
            }
            _ => None,
        })
    }

    /// Asks until there is an answer that `read` accepts.
    pub(super) fn ask<T>(
        &mut self,
        whom: impl Fn(&Map) -> Option<Address>,
        question: impl Into<Message>,
        read: impl Fn(Message) -> Option<T>,
    ) -> Result<T, String> {
        let (question, deadline) = (question.into(), self.now() + TO_CONVERGE);
        while self.now() < deadline {
            whom(&self.cluster.map()).into_iter().for_each(|to| self.cluster.ask(to, question.clone()));
            let again = self.now() + TO_ANSWER;
            while self.now() < again {
                self.wait(LOOK_EVERY / 5);
                if let Some(answer) = self.cluster.answers().find_map(&read) {
                    return Ok(answer);
                }
            }
        }
        Err(format!("{question:?} has no answer"))
    }
}
