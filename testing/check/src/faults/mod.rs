//! Injects one fault at a time into a cluster under load. After each it heals everything and waits
//! until `hence verify` passes, so that no more is ever wrong at once than Hence promises to survive.

mod aimed;
mod caches;
pub mod catalogue;
mod cluster;
mod disks;
mod floods;
mod gateways;
mod growth;
mod harms;
mod images;
pub mod imports;
mod lopsided;
mod losses;
mod machines;
mod membership;
mod operations;
mod registry;
mod restores;
mod slowness;
mod status;
pub mod upgrades;
mod users;

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use hence_machines::{hardware, network, process};
use itertools::Itertools;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

pub use cluster::{APP, Cluster, Layout};
pub use network::Network;
pub use process::output_of;

use crate::history::{Event, Fault, Micros, Recording, SECOND, Service, Verification};
use crate::promises::LONGEST_STALL;
use crate::record::{Clients, Phase};
use catalogue::Kind;
use cluster::{MACHINES, Node, Role};
use hardware::Condition;
use status::Ledger;

/// A cluster that is this much later than allowed in becoming whole is given up on.
const OVERTIME: Micros = 30 * SECOND;

pub struct Nemesis<'a> {
    cluster: Cluster,
    clients: &'a Clients,
    recording: &'a Recording,
    rng: Rng,
    /// Of the fault in progress.
    service: Service,
    victims: Vec<String>,
    frozen_executors: Vec<Pid>,
    /// Of the catalog's last import.
    generation: i64,
    /// A key of the app that no client uses, for a later fault to revoke.
    spare_key: Option<String>,
    /// The key of users' JWTs that the app was last told to trust.
    users_key: u8,
    /// Whether a ledger is added as each fault begins.
    pub grows: bool,
    growing: Option<growth::Growing>,
}

impl<'a> Nemesis<'a> {
    pub fn new(cluster: Cluster, clients: &'a Clients, recording: &'a Recording, rng: Rng) -> Nemesis<'a> {
        Nemesis {
            cluster,
            clients,
            recording,
            rng,
            service: Service::All,
            victims: vec![],
            frozen_executors: vec![],
            generation: 0,
            spare_key: None,
            users_key: crate::users::STEADY_KEY,
            grows: false,
            growing: None,
        }
    }

    /// Says whether the cluster became whole again, so that another fault may follow.
    pub fn inflict(&mut self, kind: &Kind) -> Result<bool> {
        let began = self.recording.now();
        eprint!("{:>6.1} s  {}", began as f64 / 1e6, kind.name);
        self.service = kind.service;
        let inflicted =
            if self.grows { growth::add_ledgers(self, kind.inflict) } else { (kind.inflict)(self) };
        self.heal()?;
        let (healed, detail) = (self.recording.now(), std::mem::take(&mut self.victims).join(" "));
        eprintln!(": {detail} ({:.1} s)", (healed - began) as f64 / 1e6);
        let (name, &Kind { service, bound, whole_within, .. }) = (kind.name.to_owned(), kind);
        self.recording.add(&Event::Fault(Fault {
            name,
            detail,
            began,
            healed,
            service,
            bound,
            whole_within,
        }));
        if let Err(error) = inflicted.and(self.growing.take().map_or(Ok(()), |growing| growing.finish(self)))
        {
            self.recording.add(&Event::Mishap(format!("{}: {error:#}", kind.name)));
        }
        let whole = self.verify(kind.whole_within);
        // Without this, one fault's outage would be put down to the next.
        self.wait_for_service(healed);
        if let Err(error) = losses::list_ids(self) {
            self.recording.add(&Event::Mishap(format!("{}: {error:#}", kind.name)));
        }
        self.pause(1.0..2.0);
        if !whole || self.waited_since(healed) > Duration::from_micros(LONGEST_STALL) {
            self.recording.add(&Event::Mishap(format!("the run was cut short after `{}`", kind.name)));
            eprintln!(
                "The cluster has not recovered.\n{}",
                self.cluster.hence(&["status"]).unwrap_or_default()
            );
            return Ok(false);
        }
        Ok(true)
    }

    /// Kills every process and starts them again, so that only what is on disk is left.
    pub fn restart_everything(&mut self) -> Result<()> {
        self.note_crashes();
        self.cluster.nodes.iter_mut().for_each(Node::kill);
        self.cluster.start_the_dead()
    }

    pub fn verify(&mut self, allowed: Micros) -> bool {
        let verification = verify(self.recording, allowed, || self.cluster.hence(&["verify"]));
        self.note_crashes();
        verification
    }

    fn heal(&mut self) -> Result<()> {
        self.note_crashes();
        self.cluster.network.heal()?;
        self.clients.set_phase(Phase::Usual);
        self.cluster.nodes.iter().try_for_each(|node| node.hardware.set(Condition::SOUND))?;
        self.cluster.nodes.iter().for_each(|node| node.signal(Signal::CONT));
        for pid in self.frozen_executors.drain(..) {
            // It may well have been killed and replaced by now.
            let _ = kill_process(pid, Signal::CONT);
        }
        self.cluster.start_the_dead()
    }

    fn note_crashes(&mut self) {
        for node in &mut self.cluster.nodes {
            if let Some(status) = node.crashed() {
                self.recording.add(&Event::Mishap(format!(
                    "{} ended by itself, with {status}; see its log",
                    node.name
                )));
            }
        }
    }

    fn pause(&mut self, seconds: std::ops::Range<f64>) {
        sleep(Duration::from_secs_f64(seconds.start + self.rng.f64() * (seconds.end - seconds.start)));
    }

    /// Lets the fault last a few seconds and, if service must go on, until it has been seen to.
    fn hold(&mut self) {
        self.pause(2.0..4.0);
        if self.service == Service::All {
            self.wait_for_service(0);
        }
    }

    /// Returns once no client is stuck, or one has been for so long that the judge will object.
    ///
    /// Under overload some request is always a second old. So it also returns once every request has been answered
    /// that was waiting at first, or began within the longest stall after that.
    fn wait_for_service(&self, owed_since: Micros) {
        let too_long = Duration::from_micros(LONGEST_STALL + SECOND);
        let last_watched = self.recording.now() + LONGEST_STALL;
        while self.clients.longest_wait() >= Duration::from_secs(1).max(self.recording.since(last_watched))
            && self.waited_since(owed_since) < too_long
        {
            sleep(Duration::from_millis(50));
        }
    }

    fn waited_since(&self, then: Micros) -> Duration {
        self.clients.longest_wait().min(self.recording.since(then))
    }

    /// A cluster that is holding requests up must say what it is waiting for.
    fn require_explanation(&self) -> Result<()> {
        let is_stuck = || self.clients.longest_wait() > Duration::from_secs(2);
        let unexplained = is_stuck() && self.cluster.waiting_for()?.is_empty() && is_stuck();
        ensure!(!unexplained, "requests were stuck, and `hence status` did not say why");
        Ok(())
    }

    /// Calls the app beside the clients, in one session of its own. It must be answered within the longest stall.
    fn call(&self, function: &str, arguments: Value) -> Result<Value> {
        let words = ["call", cluster::APP, function, &arguments.to_string()];
        let result = self.cluster.hence_within(Duration::from_micros(LONGEST_STALL), &words);
        Ok(serde_json::from_str(&result.with_context(|| format!("`{function}` failed, or took too long"))?)?)
    }

    fn require_answer(&self, function: &str, arguments: Value, right: Value) -> Result<()> {
        let answer = self.call(function, arguments)?;
        ensure!(answer == right, "`{function}` gave {answer}, and not {right}");
        Ok(())
    }

    /// An id that nothing has used.
    fn new_id(&mut self) -> String {
        format!("{}/{:x}", self.clients.name(), self.rng.u64(..))
    }

    /// The members that pass the test, by their places in the cluster.
    fn all(&self, test: impl Fn(&Node) -> bool) -> Vec<usize> {
        let nodes = self.cluster.nodes.iter().enumerate();
        nodes.filter(|(_, node)| node.member && test(node)).map(|(place, _)| place).collect()
    }

    fn any(&mut self, count: usize, role: Role) -> Vec<usize> {
        let mut nodes = self.all(|node| node.runs(role));
        self.rng.shuffle(&mut nodes);
        nodes.truncate(count);
        nodes
    }

    /// Some of the machines that have this role.
    fn machines_with(&mut self, count: usize, role: Role) -> Vec<usize> {
        let nodes = self.any(usize::MAX, role).into_iter();
        nodes.map(|place| self.cluster.nodes[place].machine).unique().take(count).collect()
    }

    fn any_zone(&mut self) -> Vec<usize> {
        (self.rng.usize(..cluster::ZONES.len())..MACHINES).step_by(cluster::ZONES.len()).collect()
    }

    /// Where a ledger is, by the cluster's own account. That is good enough for taking aim.
    fn any_ledger(&mut self) -> Result<Ledger> {
        let mut ledgers = self.cluster.ledgers()?;
        Ok(ledgers.swap_remove(self.rng.usize(..ledgers.len())))
    }

    /// Lets the writes that are under way end. No more begin until the phase changes.
    fn lull(&mut self) {
        self.clients.set_phase(Phase::Lull);
        self.pause(0.4..0.5);
    }

    fn tamper(&mut self, nodes: &[usize], condition: Condition) -> Result<()> {
        for &place in nodes {
            self.cluster.nodes[place].hardware.set(condition)?;
            self.name_victim(self.cluster.nodes[place].name.clone());
        }
        Ok(())
    }

    fn nodes_on(&self, machines: &[usize]) -> Vec<usize> {
        self.all(|node| machines.contains(&node.machine))
    }

    fn name_victim(&mut self, name: String) {
        if !self.victims.contains(&name) {
            self.victims.push(name);
        }
    }

    fn signal(&mut self, nodes: &[usize], signal: Signal) {
        for &place in nodes {
            self.cluster.nodes[place].signal(signal);
            self.name_victim(self.cluster.nodes[place].name.clone());
        }
    }

    /// All at the same moment, as nearly as can be.
    fn kill(&mut self, nodes: &[usize]) {
        self.note_crashes();
        self.signal(nodes, Signal::KILL);
        nodes.iter().for_each(|&place| self.cluster.nodes[place].kill());
    }

    fn signal_executors(&mut self, count: usize, signal: Signal) -> Result<()> {
        let mut executors = self.cluster.executors()?;
        self.rng.shuffle(&mut executors);
        for pid in executors.into_iter().take(count) {
            if kill_process(pid, signal).is_ok() {
                self.name_victim(pid.to_string());
                self.frozen_executors.extend((signal == Signal::STOP).then_some(pid));
            }
        }
        Ok(())
    }

    /// Loses what the machines send to all others, what they are sent, or both.
    fn cut_off(&mut self, machines: &[usize], sent: u8, received: u8) -> Result<()> {
        let others: Vec<usize> = (0..MACHINES).filter(|machine| !machines.contains(machine)).collect();
        self.name_victim(format!("machines {machines:?}"));
        for (from, to, percent) in [(machines, &others[..], sent), (&others[..], machines, received)] {
            if percent > 0 {
                self.cluster.network.cut(from, to, percent)?;
            }
        }
        Ok(())
    }
}

/// Runs `hence verify`, or what stands for it, until it passes. Says whether it ever did.
pub fn verify(recording: &Recording, allowed: Micros, run: impl Fn() -> Result<String>) -> bool {
    let mut verification =
        Verification { healed: recording.now(), allowed, last_failure: None, passed: None };
    while verification.passed.is_none() && recording.now() < verification.healed + allowed + OVERTIME {
        let began = recording.now();
        match run() {
            Ok(_) => verification.passed = Some(recording.now()),
            Err(error) => {
                verification.last_failure = Some((began, format!("{error:#}")));
                sleep(Duration::from_millis(200));
            }
        }
    }
    let passed = verification.passed.is_some();
    recording.add(&Event::Verification(verification));
    passed
}
