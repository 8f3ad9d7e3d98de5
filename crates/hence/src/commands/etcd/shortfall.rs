//! What `hence verify` has to say about etcd.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hence_registry::Members;
use hence_wire::message::admin::Command;

use super::{MAX_TURN, RETRY_AFTER};
use crate::cluster::{Cluster, EtcdMember};
use crate::terminal::print;

/// How long a member may answer nothing, from being admitted until its etcd has caught up and, if it is new, restarted.
const BETWEEN_STARTS: Duration = Duration::from_secs(4);

/// The members that answer no read.
pub struct Shortfall {
    /// Each `HOST:PORT`.
    silent: String,
    /// One at least is waiting, or is running and may only be starting or changing its leader.
    is_awaited: bool,
    /// One is waiting to be admitted.
    is_admitting: bool,
}

impl Shortfall {
    pub fn of(cluster: &Cluster) -> Option<Shortfall> {
        let etcd = cluster.description.etcd.as_ref()?;
        let members = Members::new(&cluster.etcd_config(etcd)).ok()?;
        let all = EtcdMember::all(etcd).into_iter().zip(members.answering());
        let silent = Vec::from_iter(all.filter(|(_, answers)| !answers).map(|(member, _)| member));
        let (running, rest): (Vec<_>, Vec<_>) =
            silent.iter().partition(|it| members.cluster_at(&it.peer_url()).is_some());
        let is_admitting = rest.iter().any(|it| it.ask(cluster, Command::Status).is_some());
        (!silent.is_empty()).then(|| Shortfall {
            silent: Vec::from_iter(silent.iter().map(EtcdMember::to_string)).join(", "),
            is_awaited: !running.is_empty() || is_admitting,
            is_admitting,
        })
    }

    /// Waits while members are being admitted. One that is down may be gone for good, so that is only a warning.
    pub fn await_repair(mut self, cluster: &Cluster) -> Result<()> {
        let (began, mut last_admitting) = (Instant::now(), Instant::now());
        let is_awaited = self.is_awaited;
        if is_awaited {
            print(format!("Waiting for etcd's repair at {}", self.silent));
        }
        while is_awaited && last_admitting.elapsed() < BETWEEN_STARTS {
            ensure!(began.elapsed() < MAX_TURN, "etcd's members at {} are not yet admitted", self.silent);
            std::thread::sleep(RETRY_AFTER);
            let Some(still) = Shortfall::of(cluster) else { return Ok(()) };
            self = still;
            if self.is_admitting {
                last_admitting = Instant::now();
            }
        }
        print(format!("Warning: {}", self.warning()));
        Ok(())
    }

    pub fn warning(&self) -> String {
        format!("etcd does not answer at {}; until it does, each such machine counts as lost", self.silent)
    }
}
