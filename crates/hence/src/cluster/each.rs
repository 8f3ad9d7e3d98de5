//! Asks every node that has a role, many at a time.

use std::time::Duration;

use hence_wire::Address;
use hence_wire::map::Role;
use hence_wire::message::admin::{Command, Reply, Status};

use super::{Cluster, ask};

const THREADS: usize = 32;
const TIMEOUT: Duration = Duration::from_secs(1);

/// A role's address and pid, since one that restarts counts from zero again.
pub type Process = (Address, Option<u32>);

pub struct Answer {
    /// The node's.
    pub name: String,
    pub role: Role,
    pub process: Process,
    /// One that is down is not asked.
    pub is_up: bool,
    pub reply: Option<Reply>,
}

impl Cluster {
    pub fn ask_each(
        &self,
        status: &Status,
        roles: &[Role],
        command: impl Fn(Process) -> Command + Sync,
    ) -> Vec<Answer> {
        let listed = status.roles.iter().filter(|it| roles.contains(&it.role));
        let mut answers = Vec::from_iter(listed.filter_map(|it| {
            let process = (status.map.address(it.node, it.role)?, it.pid);
            Some(Answer {
                name: status.map.nodes[&it.node].name.clone(),
                role: it.role,
                process,
                is_up: it.up,
                reply: None,
            })
        }));
        let ask_in_turn = |answers: &mut [Answer]| {
            for Answer { process, reply, .. } in answers.iter_mut().filter(|it| it.is_up) {
                *reply = self
                    .connect(process.0)
                    .and_then(|mut node| ask(&mut node, command(*process), TIMEOUT))
                    .ok();
            }
        };
        let each = answers.len().div_ceil(THREADS).max(1);
        std::thread::scope(|scope| {
            answers.chunks_mut(each).for_each(|some| _ = scope.spawn(|| ask_in_turn(some)))
        });
        answers
    }
}
