//! Voters that have restarted, and wait to be admitted: how an operator sees them, and releases them.

use std::fmt;
use std::time::Duration;

use anyhow::Result;
use hence_wire::Address;
use hence_wire::map::Role;
use hence_wire::message::admin::{Command, Reply, Status};
use hence_wire::message::control::Detail;

use super::{Cluster, EtcdMember, ask, in_parallel};
use crate::terminal::{print, wait};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// One that is just starting, or in an election, is absent for less than this.
const ABSENT_FOR: Duration = Duration::from_secs(2);
const SERVES_WITHIN: Duration = Duration::from_secs(30);

/// It is shown as a line of `hence status`.
pub struct WaitingVoter {
    /// What comes before its name in a sentence.
    kind: &'static str,
    /// As other voters have it in `absent`.
    name: String,
    absent: Vec<String>,
}

impl WaitingVoter {
    pub fn of_etcd(member: &EtcdMember, absent: Vec<String>) -> WaitingVoter {
        WaitingVoter { kind: "etcd at", name: member.to_string(), absent }
    }
}

impl fmt::Display for WaitingVoter {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {} has restarted, and ", self.kind, self.name)?;
        if self.absent.is_empty() {
            return write!(f, "is being admitted");
        }
        write!(
            f,
            "waits for {}, which may know of later changes; if they are gone for good, `hence ledger recover` goes on \
             without them",
            self.absent.join(", ")
        )
    }
}

/// The controllers that run, and have yet to be admitted. Each also says so in its report.
fn waiting_controllers(status: &Status) -> Vec<(Address, WaitingVoter)> {
    let waiting = status.roles.iter().filter(|role| role.up).filter_map(|role| {
        let Detail::Unadmitted(absent) = role.report.detail.clone() else { return None };
        let node = &status.map.nodes[&role.node];
        Some((
            node.roles[&role.role],
            WaitingVoter { kind: "the controller", name: node.name.clone(), absent },
        ))
    });
    waiting.collect()
}

/// Whether some controller waits for a node that is down.
pub fn awaits_absent_nodes(status: &Status) -> bool {
    let mut down = status.roles.iter().filter(|role| !role.up).map(|role| &status.map.nodes[&role.node].name);
    let waiting = waiting_controllers(status);
    down.any(|name| waiting.iter().any(|(_, voter)| voter.absent.contains(name)))
        && lack_of_controllers(status).is_some()
}

/// Says so if no majority of the controllers is up and admitted.
pub fn lack_of_controllers(status: &Status) -> Option<String> {
    let controllers = || status.roles.iter().filter(|it| it.role == Role::Controller);
    let admitted = controllers().filter(|it| it.up).count() - waiting_controllers(status).len();
    (2 * admitted <= controllers().count())
        .then(|| "most controllers are down, or have yet to be admitted".into())
}

impl Cluster {
    /// Those that no controller's status shows. It needs neither a controller nor the registry.
    pub fn waiting_voters(&self) -> Vec<WaitingVoter> {
        self.waiting_etcd_members().into_iter().map(|(_, voter)| voter).collect()
    }

    /// Has the voters that wait go on without those that are absent. Returns, once they serve, whether there were any.
    pub fn release_voters(&self) -> Result<bool> {
        let registry = self.registry()?;
        let obstacle = || registry.stored_code().err().map(|error| error.to_string());
        let is_etcd_released = self.release(|| self.waiting_etcd_members(), obstacle)?;
        if is_etcd_released {
            // A controller with an empty disk starts only now. If none does, the next step says so.
            _ = wait("Listening for the controllers", SERVES_WITHIN, || {
                Ok(self.status().err().map(|it| it.to_string()))
            });
        }
        let waiting = || self.status().map(|status| waiting_controllers(&status)).unwrap_or_default();
        let obstacle =
            || self.status().map_or_else(|error| Some(error.to_string()), |it| lack_of_controllers(&it));
        Ok(self.release(waiting, obstacle)? | is_etcd_released)
    }

    /// Returns once every controller that runs has been admitted, so that others can be restarted.
    pub fn await_controllers(&self) -> Result<()> {
        wait("Waiting for the controllers to be admitted", SERVES_WITHIN, || {
            Ok(waiting_controllers(&self.status()?).first().map(|(_, voter)| voter.to_string()))
        })
    }

    /// `Settings::recover_after` by the newest map that a controller has saved, unless that says to wait for ever.
    pub fn recover_after(&self) -> Option<Duration> {
        let maps = in_parallel(&self.controllers(), |&controller| {
            match ask(&mut self.connect(controller).ok()?, Command::Map { newer_than: 0 }, ANSWER_TIMEOUT) {
                Ok(Reply::Map { newer, .. }) => newer,
                _ => None,
            }
        });
        let newest = maps.into_iter().flatten().max_by_key(|map| map.rank())?;
        Some(newest.settings.recover_after).filter(|limit| !limit.is_zero())
    }

    fn waiting_etcd_members(&self) -> Vec<(Address, WaitingVoter)> {
        let members = self.description.etcd.as_ref().map(EtcdMember::all).unwrap_or_default();
        let waiting = in_parallel(&members, |member| {
            let Reply::Waiting(waiting) =
                member.refuses_clients().then(|| member.ask(self, Command::Status))??
            else {
                return None;
            };
            Some((member.peer_address().ok()?, WaitingVoter::of_etcd(member, waiting.absent)))
        });
        waiting.into_iter().flatten().collect()
    }

    /// `obstacle` says why no majority of this kind of voter serves. While one does, only it admits any.
    fn release(
        &self,
        waiting: impl Fn() -> Vec<(Address, WaitingVoter)>,
        obstacle: impl Fn() -> Option<String>,
    ) -> Result<bool> {
        let before = waiting();
        if before.is_empty() || obstacle().is_none() {
            return Ok(false);
        }
        std::thread::sleep(ABSENT_FOR);
        let (voters, mut is_released) = (waiting(), false);
        // One that has answered this command is not gone, though some may not reach it.
        let is_gone = |name: &&String| {
            before.iter().any(|(_, voter)| voter.absent.contains(name))
                && before.iter().chain(&voters).all(|(_, voter)| voter.name != **name)
        };
        for (address, WaitingVoter { kind, name, absent }) in &voters {
            let without = Vec::from_iter(absent.iter().filter(is_gone).cloned());
            if !without.is_empty() {
                print(format!("Releasing {kind} {name}, which goes on without {}", without.join(", ")));
                // It may have been admitted meanwhile. All that counts is that a majority serves.
                _ = ask(&mut self.connect(*address)?, Command::Release { without }, ANSWER_TIMEOUT);
                is_released = true;
            }
        }
        if is_released {
            wait("Releasing", SERVES_WITHIN, || Ok(obstacle()))?;
        }
        Ok(is_released)
    }
}
