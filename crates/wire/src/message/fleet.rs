//! Controllers tell agents which executors to run, and agents say which are running.
//!
//! Every message states the whole of what its sender wants or has, so a lost one does no harm.

use std::collections::{BTreeMap, BTreeSet};

use hence_lattice::Text;
use serde::{Deserialize, Serialize};

use crate::Address;
use crate::map::{MachineId, NodeId};

/// By app, the places in its roster that one agent fills.
pub type Assignment = BTreeMap<Text, BTreeSet<u32>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fleet {
    Assign {
        controller: NodeId,
        assignment: Assignment,
    },
    /// A gateway has lost the controller whose assignments it passed on.
    LeaderLost,
    /// To every controller, when it changes and now and then.
    Roll(Roll),
    /// By app, how many cores this agent's executors have kept busy since the last of these. The
    /// gateways of its machine are told too.
    Load {
        agent: NodeId,
        busy: Vec<(Text, f32)>,
        /// The share of its whole machine that was busy meanwhile, whatever with.
        machine_busy: f32,
        /// The cores that its node's own process kept busy.
        node_busy: f32,
    },
    /// From a controller that does not hear these agents, to one that does.
    AskRolls(Vec<NodeId>),
    /// The answer.
    Rolls(Vec<Roll>),
}

/// An agent's executors.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roll {
    pub agent: NodeId,
    /// Its machine, if it has been told which that is.
    pub machine: Option<MachineId>,
    /// How many executors it can keep busy at once.
    pub cores: u32,
    /// How many it can run at all.
    pub room: u32,
    /// Whether it has lately been unable to start any.
    pub is_failing: bool,
    /// The apps whose executors have lately died young or hung here.
    pub failing_apps: Vec<Text>,
    pub apps: BTreeMap<Text, Vec<Berth>>,
}

/// A slot and its executor. The address outlives the process, so a death changes no roster.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Berth {
    pub slot: u32,
    pub address: Address,
    /// `None` while no process is ready.
    pub pid: Option<u32>,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    Starting,
    /// In the roster.
    Serving,
    /// Out of the roster, and finishing its requests.
    Leaving,
}
