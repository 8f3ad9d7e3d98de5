//! The nodes of a local cluster. Ports and folders are relative, so the cluster can be moved.

use std::net::Ipv4Addr;
use std::path::Path;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use wire::Address;
use wire::map::{Node, Role};

use crate::node::{Config, cores};

const ZONES: [&str; 3] = ["a", "b", "c"];
/// Each agent's executors have a loopback address of their own, so all can count from here.
const FIRST_EXECUTOR_OFFSET: u16 = 100;
const EXECUTORS_PER_AGENT: u16 = 4000;

#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub port: u16,
    pub nodes: Vec<Planned>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Planned {
    pub kind: Kind,
    /// Counts from 1 within its kind.
    pub number: u16,
    /// Of its first port. No two nodes have the same.
    pub offset: u16,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    Gateway,
    Controller,
    Storage,
}

impl Plan {
    pub fn new(port: u16, gateways: u16, storage: u16) -> Result<Plan> {
        let mut plan = Plan { port, nodes: Vec::new() };
        for (kind, count) in [(Kind::Gateway, gateways), (Kind::Controller, 3), (Kind::Storage, storage)] {
            for _ in 0..count {
                plan.add(kind)?;
            }
        }
        Ok(plan)
    }

    pub fn add(&mut self, kind: Kind) -> Result<Planned> {
        let numbers = self.nodes.iter().filter(|node| node.kind == kind).map(|node| node.number);
        let planned = Planned { kind, number: numbers.max().unwrap_or(0) + 1, offset: self.ports_used() };
        self.nodes.push(planned.clone());
        self.move_to(self.port)?;
        Ok(planned)
    }

    pub fn move_to(&mut self, port: u16) -> Result<()> {
        let room = port.checked_add(self.ports_used() + FIRST_EXECUTOR_OFFSET);
        ensure!(port > 0 && room.is_some(), "there are too few ports from {port} up; choose another --port");
        self.port = port;
        Ok(())
    }

    pub fn count(&self, kind: Kind) -> usize {
        self.nodes.iter().filter(|node| node.kind == kind).count()
    }

    pub fn named(&self, name: &str) -> Option<&Planned> {
        self.nodes.iter().find(|node| node.name() == name)
    }

    pub fn nodes(&self, cluster: &Path) -> impl Iterator<Item = Node> {
        self.nodes.iter().map(move |planned| self.node(planned, cluster))
    }

    pub fn node(&self, planned: &Planned, cluster: &Path) -> Node {
        let roles = planned.kind.roles().iter().copied();
        let mut addresses = self.addresses(planned);
        let url = (planned.kind == Kind::Gateway).then(|| addresses.next()).flatten();
        Node {
            name: planned.name(),
            zone: ZONES[usize::from(planned.number - 1) % ZONES.len()].into(),
            dir: cluster.join("nodes").join(planned.name()).display().to_string(),
            url: url.map(|address| format!("http://{address}")),
            roles: roles.zip(addresses).collect(),
            draining: false,
            spare: false,
        }
    }

    /// All that a node listens on. A gateway's first is for HTTP, and every node's last is for operators.
    pub fn addresses(&self, planned: &Planned) -> impl Iterator<Item = Address> + use<> {
        let first = self.port + planned.offset;
        (first..first + planned.kind.ports()).map(|port| (Ipv4Addr::LOCALHOST, port).into())
    }

    pub fn watch_address(&self, planned: &Planned) -> Address {
        self.addresses(planned).last().expect("every node has one")
    }

    pub fn config(&self, planned: &Planned, cluster: &Path) -> Config {
        let first = self.port + FIRST_EXECUTOR_OFFSET;
        Config {
            node: self.node(planned, cluster),
            listen_everywhere: false,
            pace: None,
            watch: self.watch_address(planned),
            http: self
                .addresses(planned)
                .next()
                .filter(|_| planned.kind == Kind::Gateway)
                .map(|at| (at, None)),
            executors: control::AgentConfig {
                host: Ipv4Addr::new(127, 0, 1, planned.number as u8).into(),
                ports: (first..first.saturating_add(EXECUTORS_PER_AGENT)).collect(),
                cores: cores().div_ceil(self.count(Kind::Controller) as u32),
            },
        }
    }

    fn ports_used(&self) -> u16 {
        self.nodes.last().map_or(0, |last| last.offset + last.kind.ports())
    }
}

impl Planned {
    pub fn name(&self) -> String {
        let kind = match self.kind {
            Kind::Gateway => "gateway",
            Kind::Controller => "controller",
            Kind::Storage => "storage",
        };
        format!("{kind}-{}", self.number)
    }
}

impl Kind {
    fn roles(self) -> &'static [Role] {
        match self {
            Kind::Gateway => &[Role::Gateway],
            Kind::Controller => &[Role::Controller, Role::Agent],
            Kind::Storage => &[Role::Ledger, Role::Store, Role::Relay],
        }
    }

    fn ports(self) -> u16 {
        self.roles().len() as u16 + u16::from(self == Kind::Gateway) + 1
    }
}
