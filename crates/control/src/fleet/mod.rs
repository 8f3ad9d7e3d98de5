//! Which executors run where.
//!
//! An app's executors fill the numbered slots of its roster. The leading controller decides how
//! many slots there are ([`scaler`]) and which agent fills each ([`plan`]). Agents tell every
//! controller what they run, and a roster is a function of those rolls alone. So all controllers
//! arrive at the same one without talking, and a new leader takes the rolls as its first plan.
//! One that does not hear an agent gets its roll from the others, as the leader may still be using it.

mod ejections;
mod plan;
mod scaler;

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault};
use std::sync::Arc;
use std::time::Duration;

use hence_lattice::Text;
use hence_wire::cadence::MISSED;
use hence_wire::guest::is_guest;
use hence_wire::map::{MachineId, Map, NodeId, Role, Scale};
use hence_wire::message::admin::ExecutorStatus;
use hence_wire::message::control::Demand;
use hence_wire::message::fleet::{self, Assignment, Berth, Roll, Stage};
use hence_wire::message::invoke::{Invoke, Roster};
use hence_wire::{Io, Moment, Peer};
use xxhash_rust::xxh3::Xxh3Default;

use ejections::Ejections;
use plan::{Offer, Plan};
use scaler::{Calls, Scaler};

use crate::liveness::{Liveness, SlowCaches};
use crate::sizing::ServingLoad;

const ROUND: Duration = Duration::from_millis(250);
/// A round takes time in proportion to the fleet, and may end in a message to every gateway. So a
/// large fleet's news is gathered for longer.
const GATHER_A_SLOT: Duration = Duration::from_micros(80);
const GATHER_AN_AGENT: Duration = Duration::from_micros(330);
/// A silent agent's executors may be well. They stay in the roster this long, unless replaced.
const REMEMBERED: Duration = Duration::from_secs(5);
/// Meanwhile other controllers are asked this often for its roll.
const ASK_FOR_ROLL: Duration = Duration::from_secs(1);
/// The most silent agents that advice names.
const NAMED: usize = 5;

struct Agent {
    peer: Peer,
    roll: Roll,
    busy: Vec<(Text, f32)>,
    machine_busy: f32,
    /// The cores that the node's own process has kept busy.
    node_busy: f32,
    gone_at: Moment,
    /// What it was last told to run, unless it has sent a roll since.
    told: Option<Assignment>,
}

impl Agent {
    /// The share of its cores that the node and its executors have kept busy.
    fn share_busy(&self) -> f32 {
        let executors: f32 = self.busy.iter().map(|(_, cores)| cores).sum();
        (self.node_busy + executors) / self.roll.cores.max(1) as f32
    }

    fn berths(&self, app: &str) -> impl Iterator<Item = &Berth> {
        self.roll.apps.get(app).into_iter().flatten()
    }
}

struct App {
    scaler: Scaler,
    roster: Option<Arc<Roster>>,
    /// Only while this controller leads.
    plan: Option<Plan>,
}

/// An app's calls since the last round: at any gateway, and on each machine if routing is local.
#[derive(Default)]
struct Called {
    anywhere: Calls,
    machines: BTreeMap<NodeId, Calls>,
}

pub struct Fleet {
    controller: NodeId,
    /// The time between an agent's reports, and between a gateway's.
    heartbeat: Duration,
    agents: BTreeMap<NodeId, Agent>,
    apps: BTreeMap<Text, App>,
    ejections: Ejections,
    load: ServingLoad,
    called: BTreeMap<Text, Called>,
    /// The agent of each machine.
    hosts: BTreeMap<MachineId, NodeId>,
    /// The agents whose rolls it asks other controllers for, as of the last round.
    silent: Vec<NodeId>,
    listening_since: Moment,
    /// Until then it may be hearing some agents again and not yet others.
    recovered: Moment,
    /// When the next round is, and the earliest that news may bring it forward to.
    due: Moment,
    rested: Moment,
}

impl Fleet {
    pub fn new(controller: NodeId, liveness: &Liveness, now: Moment) -> Fleet {
        let (agents, apps, called) = Default::default();
        Fleet {
            controller,
            heartbeat: liveness.serving_period(),
            agents,
            apps,
            ejections: Ejections::default(),
            load: ServingLoad::default(),
            called,
            hosts: BTreeMap::new(),
            silent: Vec::new(),
            listening_since: now,
            recovered: now,
            due: now,
            rested: now,
        }
    }

    /// Takes the executors of a node that has surely gone out of the rosters.
    pub fn forget(&mut self, node: NodeId) {
        self.agents.remove(&node);
        self.reconsider();
    }

    /// How long an agent may be silent before its slots go to others.
    fn silence(&self) -> Duration {
        MISSED * self.heartbeat + Duration::from_millis(500)
    }

    /// The same once its connection has broken: time to dial again, if it is alive.
    fn reconnection(&self) -> Duration {
        self.heartbeat + Duration::from_millis(150)
    }

    /// How long a new controller waits to hear every agent: time for each one's regular roll. No app wakes meanwhile.
    fn roll_call(&self) -> Duration {
        2 * self.heartbeat + Duration::from_secs(1)
    }

    /// Cut off from most controllers, it has likely missed calls, and another's plans.
    pub fn cut_off(&mut self, now: Moment) {
        self.apps.clear();
        self.called.clear();
        self.load = ServingLoad::default();
        self.recovered = now + self.silence();
    }

    pub fn wanted_machines(&self) -> Option<usize> {
        self.load.wanted()
    }

    pub fn due(&self) -> Moment {
        self.due
    }

    pub fn reconsider(&mut self) {
        self.due = self.rested;
    }

    pub fn demand(&mut self, demand: &Demand) {
        if demand.requests == 0 && demand.held == 0 {
            return;
        }
        let agent = demand.host.and_then(|host| self.hosts.get(&host).copied());
        let calls = if demand.held >= Demand::BACKLOG { Calls::Backlog } else { Calls::Some };
        let Called { anywhere, machines } = self.called.entry(demand.app.clone()).or_default();
        for known in agent.map(|agent| machines.entry(agent).or_default()).into_iter().chain([anywhere]) {
            *known = calls.max(*known);
        }
        let is_first = |scaler: &Scaler| {
            scaler.target() == 0
                || agent
                    .is_some_and(|agent| self.agents.contains_key(&agent) && scaler.local_need(agent) == 0)
        };
        if calls == Calls::Backlog || self.apps.get(&demand.app).is_none_or(|app| is_first(&app.scaler)) {
            self.reconsider();
        }
    }

    /// Asks a controller, which finds the nodes `down`, about the agents that are silent only here.
    pub fn ask_for_missed_rolls(&self, controller: Peer, down: &[NodeId], io: &mut dyn Io) {
        let missed = Vec::from_iter(self.silent.iter().copied().filter(|node| !down.contains(node)));
        if !missed.is_empty() {
            io.send(controller, fleet::Fleet::AskRolls(missed).into());
        }
    }

    fn find_silent(&mut self, map: &Map, liveness: &Liveness, now: Moment) {
        let listed = map.with_role(Role::Agent).chain(liveness.guests.with_role(Role::Agent));
        let is_overdue = now >= self.listening_since + self.roll_call() + ASK_FOR_ROLL;
        let unheard =
            listed.map(|(node, _)| node).filter(|node| is_overdue && !self.agents.contains_key(node));
        // A guest that is forgotten here may still be heard there.
        let is_known = |node| is_guest(node) || map.address(node, Role::Agent).is_some();
        let gone =
            self.agents.iter().filter(|&(&node, it)| now >= it.gone_at + ASK_FOR_ROLL && is_known(node));
        self.silent = unheard.chain(gone.map(|(&node, _)| node)).collect();
    }

    pub fn receive(&mut self, peer: Peer, message: fleet::Fleet, io: &mut dyn Io) {
        let now = io.now();
        let gone_at = now + self.silence();
        match message {
            fleet::Fleet::Roll(roll) => {
                let before = self.agents.remove(&roll.agent);
                if before.as_ref().is_none_or(|before| before.roll != roll) {
                    self.reconsider();
                }
                let (busy, machine_busy, node_busy) =
                    before.map(|it| (it.busy, it.machine_busy, it.node_busy)).unwrap_or_default();
                self.agents.insert(
                    roll.agent,
                    Agent { peer, roll, busy, machine_busy, node_busy, gone_at, told: None },
                );
            }
            fleet::Fleet::Load { agent, busy, machine_busy, node_busy } => {
                if let Some(agent) = self.agents.get_mut(&agent).filter(|agent| agent.peer == peer) {
                    let used: f32 = busy.iter().map(|(_, cores)| cores).sum();
                    self.ejections.observe_load(agent.roll.agent, used / agent.roll.cores.max(1) as f32, now);
                    (agent.busy, agent.machine_busy, agent.gone_at) = (busy, machine_busy, gone_at);
                    agent.node_busy = node_busy;
                }
            }
            fleet::Fleet::AskRolls(agents) => {
                let heard =
                    agents.iter().filter_map(|node| self.agents.get(node)).filter(|it| now < it.gone_at);
                io.send(peer, fleet::Fleet::Rolls(heard.map(|it| it.roll.clone()).collect()).into());
            }
            // Such an agent counts as having just gone: it is in the rosters, and in no plan.
            fleet::Fleet::Rolls(rolls) => {
                for roll in rolls {
                    let known = self.agents.get(&roll.agent);
                    if known.is_none_or(|agent| now >= agent.gone_at) {
                        let peer = known.map_or(peer, |agent| agent.peer);
                        let agent = Agent {
                            peer,
                            roll,
                            busy: Vec::new(),
                            machine_busy: 0.0,
                            node_busy: 0.0,
                            gone_at: now,
                            told: None,
                        };
                        self.agents.insert(agent.roll.agent, agent);
                    }
                }
            }
            fleet::Fleet::Assign { .. } | fleet::Fleet::LeaderLost => {}
        }
    }

    pub fn lost(&mut self, peer: Peer, now: Moment) {
        let gone_at = now + self.reconnection();
        for agent in self.agents.values_mut().filter(|agent| agent.peer == peer) {
            agent.gone_at = agent.gone_at.min(gone_at);
            self.due = self.due.min(agent.gone_at.max(self.rested));
        }
    }

    /// Whether an app may have an executor, even under an agent that has fallen silent or has yet to be heard.
    pub fn may_run(&self, app: &Text, now: Moment) -> bool {
        now < self.listening_since + self.roll_call()
            || self.agents.values().any(|agent| agent.berths(app).next().is_some())
    }

    pub fn rosters(&self) -> impl Iterator<Item = &Arc<Roster>> {
        self.apps.values().filter_map(|app| app.roster.as_ref())
    }

    pub fn executors(&self, of_guests: bool, now: Moment) -> Vec<ExecutorStatus> {
        let mut executors = Vec::new();
        for (agent, Agent { roll, .. }) in self.present(now).filter(|&(node, _)| of_guests || !is_guest(node))
        {
            for (app, berths) in &roll.apps {
                executors.extend(berths.iter().map(|&berth| ExecutorStatus {
                    app: app.clone(),
                    agent,
                    berth,
                }));
            }
        }
        executors
    }

    pub fn shortfalls(&self, map: &Map, liveness: &Liveness, now: Moment) -> impl Iterator<Item = String> {
        let is_heard = |node: &NodeId| self.agents.get(node).is_some_and(|agent| now < agent.gone_at);
        let silent =
            liveness.nodes(map).filter(|(id, it)| it.roles.contains_key(&Role::Agent) && !is_heard(id));
        let silent = Vec::from_iter(silent.take(NAMED).map(|(_, node)| node.name.as_str())).join(", ");
        let advice = match silent.is_empty() {
            true => "join a machine with an agent".into(),
            false => format!(
                "this controller does not hear the agents of {silent}, whose executors may still be serving; \
                 start them or mend the network, or replace machines that are gone for good"
            ),
        };
        self.apps.iter().filter_map(move |(name, app)| {
            let unplaced = app.plan.as_ref()?.unplaceable();
            (unplaced > 0).then(|| format!("room for {unplaced} executors of {name}: {advice}"))
        })
    }

    /// A round, given the nodes whose cache servers are `slow`. Returns what gateways must be told of
    /// the rosters.
    pub fn poll(
        &mut self,
        map: &Map,
        liveness: &Liveness,
        leads: bool,
        slow: &SlowCaches,
        io: &mut dyn Io,
    ) -> Vec<Invoke> {
        let now = io.now();
        let slots: usize = self.rosters().map(|roster| roster.slots.len()).sum();
        let gathering = GATHER_AN_AGENT * self.agents.len().max(liveness.guests.census().gateways) as u32;
        (self.due, self.rested) =
            (now + ROUND.max(gathering), now + gathering.max(GATHER_A_SLOT * slots as u32));
        self.find_silent(map, liveness, now);
        self.heartbeat = liveness.serving_period();
        let agents = liveness.nodes(map).filter(|(_, node)| node.roles.contains_key(&Role::Agent));
        self.hosts = agents.filter_map(|(id, node)| Some((node.home()?, id))).collect();
        let heard_all = !liveness.expects_guests(map)
            && map.with_role(Role::Agent).all(|(node, _)| self.agents.contains_key(&node));
        if now < self.recovered || (!heard_all && now < self.listening_since + self.roll_call()) {
            return Vec::new();
        }
        // If every agent is silent, the fault is more likely here.
        if self.agents.values().any(|agent| now < agent.gone_at) {
            self.agents.retain(|_, agent| now < agent.gone_at + REMEMBERED);
        }

        let mut changed = Vec::new();
        // One that has been deleted stays until gateways have heard that its last executor has gone.
        self.apps.retain(|name, app| {
            map.apps.contains_key(name) || app.roster.as_ref().is_some_and(|it| !it.slots.is_empty())
        });
        let deleted = Vec::from_iter(self.apps.keys().filter(|name| !map.apps.contains_key(*name)).cloned());
        for name in map.apps.keys().chain(&deleted) {
            let roster = self.roster(name, now);
            let running = self.present(now).flat_map(|(_, agent)| agent.berths(name));
            let running =
                running.filter(|berth| berth.stage != Stage::Leaving).map(|berth| berth.slot + 1).max();
            let scaler = || Scaler::new(running.unwrap_or(0), now);
            let app = self.apps.entry(name.clone()).or_insert_with(|| App {
                scaler: scaler(),
                roster: None,
                plan: None,
            });
            if app.roster.as_deref() != Some(&roster) {
                let roster = Arc::new(roster);
                changed.push(match app.roster.replace(roster.clone()) {
                    Some(old) => Invoke::Revision(Arc::new(old.revision_to(&roster))),
                    None => Invoke::Roster(roster),
                });
            }
        }
        self.scale(map, now);
        self.load.observe(self.agents.values().filter(|it| now < it.gone_at).map(Agent::share_busy), now);
        if leads {
            self.assign(map, liveness, slow, io);
        } else {
            self.apps.values_mut().for_each(|app| app.plan = None);
        }
        changed
    }

    fn present(&self, now: Moment) -> impl Iterator<Item = (NodeId, &Agent)> {
        self.agents.iter().filter(move |(_, agent)| now < agent.gone_at).map(|(&node, agent)| (node, agent))
    }

    /// Where two serve one slot, as they do while it moves, a present agent's comes first.
    fn roster(&self, app: &Text, now: Moment) -> Roster {
        let (mut slots, mut named) = (Vec::new(), BTreeMap::new());
        let gone = self.agents.values().filter(|agent| now >= agent.gone_at);
        for agent in self.present(now).map(|(_, agent)| agent).chain(gone) {
            for berth in agent.berths(app).filter(|berth| berth.stage == Stage::Serving) {
                slots.resize(slots.len().max(berth.slot as usize + 1), None);
                if *slots[berth.slot as usize].get_or_insert(berth.address) == berth.address {
                    named.extend(agent.roll.machine.map(|machine| (berth.address, machine)));
                }
            }
        }
        let version = BuildHasherDefault::<Xxh3Default>::default().hash_one((&slots, &named));
        Roster { app: app.clone(), version, slots, named }
    }

    /// Every controller does this, so that the next to lead knows the recent load.
    fn scale(&mut self, map: &Map, now: Moment) {
        for (name, app) in &mut self.apps {
            let ready = map.apps.get(name).filter(|app| !hence_jobs::old_expiries::may_be_in(app));
            let scale = ready.map_or(Scale { min: 0, max: 0, idle: Duration::ZERO }, |it| it.scale);
            let called = self.called.remove(name).unwrap_or_default();
            let load = |node, agent: &Agent| scaler::Load {
                calls: called.machines.get(node).copied().unwrap_or_default(),
                busy: agent.busy.iter().find(|(app, _)| app == name).map_or(0.0, |(_, cores)| *cores),
                serving: agent.berths(name).filter(|berth| berth.stage == Stage::Serving).count() as u32,
                cores: if self.ejections.contains(*node) { 0 } else { agent.roll.cores },
            };
            let present = self.agents.iter().filter(|(_, agent)| now < agent.gone_at);
            let machines = present.map(|(node, agent)| (*node, load(node, agent))).collect();
            // A shorter wait than a few of the gateways' reports could end between two of them.
            let idle = scale.idle.max(MISSED * self.heartbeat);
            app.scaler.observe(Scale { idle, ..scale }, called.anywhere, &machines, now);
        }
        self.called.clear();
    }

    fn assign(&mut self, map: &Map, liveness: &Liveness, slow: &SlowCaches, io: &mut dyn Io) {
        let now = io.now();
        let present = || self.agents.iter().filter(|(_, agent)| now < agent.gone_at);
        let offer = |agent: &Agent| Offer::new(&agent.roll, agent.machine_busy);
        let known = present().filter(|(node, _)| liveness.node(map, **node).is_some());
        let mut offers: BTreeMap<NodeId, Offer> = known.map(|(&node, agent)| (node, offer(agent))).collect();
        // One that cannot run executors, or those of the app, or is draining, is used only if there is none better.
        let rank = |node: &NodeId, app: Option<&Text>| {
            let (roll, node) = (&self.agents[node].roll, map.nodes.get(node));
            let fails_app = app.is_some_and(|app| roll.failing_apps.contains(app));
            (roll.is_failing, fails_app, node.is_some_and(|node| node.draining && !node.spare))
        };
        let best = offers.keys().map(|node| rank(node, None)).min();
        let preferred = Vec::from_iter(offers.keys().copied().filter(|node| Some(rank(node, None)) == best));
        self.ejections.revise(&preferred, slow, now);
        offers.retain(|&node, _| !self.ejections.contains(node));

        let mut assignments = BTreeMap::<NodeId, Assignment>::new();
        for (name, app) in &mut self.apps {
            let berths: Vec<(NodeId, Berth)> = present()
                .flat_map(|(&node, agent)| agent.berths(name).map(move |&berth| (node, berth)))
                .collect();
            let plan = app.plan.get_or_insert_with(|| Plan::adopt(&berths, now));
            let rank = |node: &NodeId| Some(rank(node, Some(name)));
            let best = offers.keys().filter_map(rank).min();
            let withheld = Vec::from_iter(offers.extract_if(.., |node, _| rank(node) != best));
            plan.revise(&app.scaler, &berths, &mut offers, now);
            offers.extend(withheld);
            for (node, slot) in plan.holders(&berths) {
                assignments.entry(node).or_default().entry(name.clone()).or_default().insert(slot);
            }
        }
        for (node, agent) in self.agents.iter_mut().filter(|(_, agent)| now < agent.gone_at) {
            let assignment = assignments.remove(node).unwrap_or_default();
            if agent.told.as_ref() != Some(&assignment) {
                agent.told = Some(assignment.clone());
                io.send(agent.peer, fleet::Fleet::Assign { controller: self.controller, assignment }.into());
            }
        }
    }
}
