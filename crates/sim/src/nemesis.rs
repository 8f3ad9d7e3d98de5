//! Does harm, as much as the promises allow and no more.
//!
//! A round has a few *kinds* of fault, which strike at random, often in bursts and often just as a
//! ledger changes its epoch. Any number of processes may be dead, frozen or cut off at once. What is
//! bounded is lost data: only the round's *victims*, which are two computers or one zone, may lose
//! their disks or never come back. The next round picks others, once the cluster is whole again.

use std::collections::BTreeMap;
use std::time::Duration;

use wire::map::Role;
use world::{Host, Random};

use crate::cluster::{Cluster, Disks, DisksImage, ZONES};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    KillExecutor,
    PauseExecutor,
    Kill,
    Pause,
    PowerLoss,
    PowerLossInCommit,
    PowerLossEverywhere,
    DiskErrors,
    Slow,
    WipedDisk,
    OldDisk,
    CorruptDisk,
    Destroy,
    Partition,
    OneWayPartition,
    FlappingPartition,
    CutLink,
    SlowLink,
    BrokenConnections,
    RegistryDown,
    ClockJump,
    Scale,
    Deploy,
    AddStorage,
    Drain,
}

#[rustfmt::skip]
const KINDS: [Kind; 25] = {
    use Kind::*;
    [
        KillExecutor, PauseExecutor, Kill, Pause, PowerLoss, PowerLossInCommit, PowerLossEverywhere,
        DiskErrors, Slow, WipedDisk, OldDisk, CorruptDisk, Destroy,
        Partition, OneWayPartition, FlappingPartition, CutLink, SlowLink, BrokenConnections,
        RegistryDown, ClockJump, Scale, Deploy, AddStorage, Drain,
    ]
};

enum Action {
    Strike,
    Start(usize),
    Resume(Host),
    Recover(usize),
    Heal,
    Flap { side: Vec<Host>, times: u32 },
    RegistryUp,
}

pub struct Nemesis {
    random: Random,
    kinds: Vec<Kind>,
    mean_gap: Duration,
    /// Computers.
    victims: Vec<usize>,
    /// Past states of the victims' disks, by node.
    images: Vec<(usize, DisksImage)>,
    agenda: BTreeMap<(Duration, usize), Action>,
    planned: usize,
    pub strikes: usize,
}

impl Nemesis {
    pub fn new(mut random: Random, cluster: &Cluster) -> Nemesis {
        let mut kinds = KINDS.to_vec();
        random.shuffle(&mut kinds);
        kinds.truncate(random.pick(&[1, 2, 3, 4, 6, 10, KINDS.len()]));
        let victims = choose_victims(&mut random, cluster);
        let mean_gap = Duration::from_millis(random.pick(&[150, 400, 1000]));
        cluster.world.note(format_args!("a round of {kinds:?}; the victims are computers {victims:?}"));
        let (images, agenda) = (Vec::new(), BTreeMap::new());
        let mut nemesis =
            Nemesis { random, kinds, mean_gap, victims, images, agenda, planned: 0, strikes: 0 };
        nemesis.plan(cluster, mean_gap, Action::Strike);
        nemesis
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.agenda.keys().next().map(|(at, _)| *at)
    }

    /// A ledger is about to change its epoch, which is the worst time for another fault.
    pub fn notice_proposal(&mut self, cluster: &mut Cluster) {
        if self.random.one_in(12) {
            self.agenda.retain(|_, action| !matches!(action, Action::Strike));
            let wait = self.random.millis(0..15);
            self.plan(cluster, wait, Action::Strike);
        }
    }

    pub fn act(&mut self, cluster: &mut Cluster) {
        while let Some(due) = self.agenda.first_entry().filter(|entry| entry.key().0 <= cluster.world.now()) {
            match due.remove() {
                Action::Strike => {
                    self.take_images(cluster);
                    let kind = self.random.pick(&self.kinds);
                    cluster.world.note(format_args!("the nemesis tries {kind:?}"));
                    self.strikes += usize::from(self.strike(kind, cluster).is_some());
                    let burst = self.random.one_in(3);
                    let longest = if burst { Duration::from_millis(30) } else { 3 * self.mean_gap };
                    let gap = self.random.span(&(Duration::ZERO..longest));
                    self.plan(cluster, gap, Action::Strike);
                }
                Action::Start(node) => cluster.start(node),
                Action::Resume(host) => cluster.world.resume(host),
                Action::Recover(node) => cluster.set_pace(node, None),
                Action::Heal => cluster.world.heal(),
                Action::Flap { side, times } => self.flap(side, times, cluster),
                Action::RegistryUp => cluster.set_registry_down(false),
            }
        }
    }

    /// `None` if the fault has no target just now.
    fn strike(&mut self, kind: Kind, cluster: &mut Cluster) -> Option<()> {
        let (node, draw) = (self.any_node(cluster), self.random.bits());
        let (host, computer) = (cluster.nodes[node].host, cluster.nodes[node].computer);
        match kind {
            Kind::KillExecutor => cluster.kill_executor(self.choose(cluster.executors())?),
            Kind::PauseExecutor => self.pause(cluster.executors(), cluster)?,
            Kind::Pause if self.random.one_in(2) => self.pause(vec![host], cluster)?,
            Kind::Pause => {
                let (hosts, length) = (cluster.hosts_on(&[computer]), self.length());
                for host in hosts {
                    cluster.world.pause(host);
                    self.plan(cluster, length, Action::Resume(host));
                }
            }
            Kind::Kill => {
                let node = self.restartable(node, cluster)?;
                cluster.kill(node);
                self.undo(cluster, Action::Start(node));
            }
            Kind::PowerLoss => {
                let node = self.restartable(node, cluster)?;
                self.cut_power(&[cluster.nodes[node].computer], cluster);
            }
            Kind::PowerLossEverywhere if !self.destroys() => self.cut_power(&cluster.computers(), cluster),
            Kind::PowerLossEverywhere => return None,
            Kind::PowerLossInCommit | Kind::DiskErrors => {
                let node = self.restartable(node, cluster)?;
                let disks = cluster.nodes[node].disks.clone()?;
                cluster.nodes[node].may_halt = true;
                if kind == Kind::DiskErrors {
                    disks.fail(draw);
                } else {
                    cluster.world.cut_power_at_flush(cluster.nodes[node].host, move || disks.fail(draw));
                }
                self.undo(cluster, Action::Start(node));
            }
            Kind::Slow => {
                let role = self.choose(cluster.nodes[node].roles.keys().copied().collect())?;
                let turn = Duration::from_millis(self.random.pick(&[10, 100, 700]));
                cluster.set_pace(node, Some((role, turn)));
                self.undo(cluster, Action::Recover(node));
            }
            Kind::WipedDisk => self.harm_disks(cluster, |disks| disks.wipe())?,
            Kind::CorruptDisk => self.harm_disks(cluster, |disks| disks.corrupt(draw))?,
            Kind::OldDisk => {
                let (node, image) = self.choose(self.images.clone())?;
                cluster.kill(node);
                cluster.nodes[node].disks.as_ref()?.restore(image);
                self.undo(cluster, Action::Start(node));
            }
            Kind::Destroy => {
                let all = self.random.one_in(2);
                let doomed =
                    if all { self.victims.clone() } else { vec![self.choose(self.victims.clone())?] };
                cluster.nodes_on(&doomed).into_iter().for_each(|node| cluster.destroy(node));
            }
            Kind::Partition | Kind::OneWayPartition => {
                let side = self.side(computer, cluster);
                let rest = cluster.hosts_but(&side);
                match (kind, self.random.one_in(2)) {
                    (Kind::Partition, _) => cluster.world.partition(&side, &rest),
                    (_, true) => cluster.world.cut_one_way(&side, &rest),
                    (_, false) => cluster.world.cut_one_way(&rest, &side),
                }
                self.undo(cluster, Action::Heal);
            }
            Kind::FlappingPartition => {
                let side = self.side(computer, cluster);
                self.flap(side, 8, cluster);
            }
            Kind::CutLink | Kind::SlowLink | Kind::BrokenConnections => {
                self.harm_links(kind, computer, cluster)
            }
            Kind::RegistryDown => {
                cluster.set_registry_down(true);
                self.undo(cluster, Action::RegistryUp);
            }
            // Cluster time goes by the median, so most clocks must be right.
            Kind::ClockJump => {
                let (computer, hours) =
                    (self.choose(self.victims.clone())?, self.random.pick(&[-30, -2, 0, 2, 30]));
                let hosts = cluster.hosts_on(&[computer]);
                hosts.into_iter().for_each(|host| cluster.world.set_wall_error(host, hours * 3600));
            }
            Kind::Scale => cluster.scale(&mut self.random),
            Kind::Deploy => cluster.deploy(),
            Kind::AddStorage => {
                let node = cluster.join_storage(self.random.one_in(3))?;
                self.plan(cluster, Duration::from_millis(400), Action::Start(node));
            }
            Kind::Drain => cluster.toggle_draining(node)?,
        }
        Some(())
    }

    /// Half the time a member of a ledger, and most often its leader.
    fn any_node(&mut self, cluster: &Cluster) -> usize {
        let members = self.random.pick(&cluster.map().ledgers).members;
        let member = members.get(self.random.pick(&[0, 0, 1, 2])).filter(|_| self.random.one_in(2));
        let chosen = member.and_then(|member| cluster.node_with_id(member.node));
        chosen.unwrap_or_else(|| self.random.below(cluster.nodes.len()))
    }

    fn destroys(&self) -> bool {
        self.kinds.contains(&Kind::Destroy)
    }

    /// A ledger whose members have all restarted waits to hear from each, so if one of them is gone
    /// for good it needs an operator. Rounds that destroy therefore restart no other ledger nodes.
    fn restartable(&mut self, node: usize, cluster: &Cluster) -> Option<usize> {
        let neighbours = cluster.nodes_on(&[cluster.nodes[node].computer]);
        let keeps_ledgers =
            neighbours.iter().any(|&node| cluster.nodes[node].roles.contains_key(&Role::Ledger));
        if self.destroys() && keeps_ledgers {
            self.choose(cluster.nodes_on(&self.victims))
        } else {
            Some(node)
        }
    }

    fn pause(&mut self, hosts: Vec<Host>, cluster: &mut Cluster) -> Option<()> {
        let host = self.choose(hosts)?;
        cluster.world.pause(host);
        self.undo(cluster, Action::Resume(host));
        Some(())
    }

    fn cut_power(&mut self, computers: &[usize], cluster: &mut Cluster) {
        let outage = self.length();
        for node in cluster.nodes_on(computers) {
            cluster.cut_power(node);
            let boot = self.random.millis(0..200);
            self.plan(cluster, outage + boot, Action::Start(node));
        }
    }

    fn harm_disks(&mut self, cluster: &mut Cluster, harm: impl FnOnce(&Disks)) -> Option<()> {
        let node = self.choose(cluster.nodes_on(&self.victims))?;
        let disks = cluster.nodes[node].disks.clone()?;
        cluster.kill(node);
        harm(&disks);
        cluster.nodes[node].may_halt = true;
        self.undo(cluster, Action::Start(node));
        Some(())
    }

    fn take_images(&mut self, cluster: &Cluster) {
        if self.kinds.contains(&Kind::OldDisk) {
            for node in cluster.nodes_on(&self.victims) {
                self.images.extend(cluster.nodes[node].disks.as_ref().map(|disks| (node, disks.image())));
            }
        }
    }

    fn harm_links(&mut self, kind: Kind, computer: usize, cluster: &mut Cluster) {
        let other = cluster.nodes[self.any_node(cluster)].computer;
        let (hosts, others) = (cluster.hosts_on(&[computer]), cluster.hosts_on(&[other]));
        let delay = Duration::ZERO..Duration::from_millis(self.random.pick(&[30, 300, 1000]));
        for &host in &hosts {
            match kind {
                Kind::CutLink => cluster.world.partition(&[host], &others),
                Kind::SlowLink => {
                    others.iter().for_each(|&other| cluster.world.set_delay(host, other, delay.clone()))
                }
                _ => {
                    for other in cluster.hosts_but(&[]).into_iter().filter(|_| self.random.one_in(2)) {
                        cluster.world.break_connections(host, other);
                    }
                }
            }
        }
        self.undo(cluster, Action::Heal);
    }

    /// One computer, its zone, or it and any others.
    fn side(&mut self, computer: usize, cluster: &Cluster) -> Vec<Host> {
        let (mut computers, shape) = (cluster.computers(), self.random.below(3));
        computers.retain(|&other| match shape {
            0 => other == computer,
            1 => other % ZONES == computer % ZONES,
            _ => other == computer || self.random.one_in(3),
        });
        cluster.hosts_on(&computers)
    }

    fn flap(&mut self, side: Vec<Host>, times: u32, cluster: &mut Cluster) {
        if times.is_multiple_of(2) {
            cluster.world.partition(&side, &cluster.hosts_but(&side));
        } else {
            cluster.world.heal();
        }
        if times > 1 {
            let wait = self.random.millis(30..500);
            self.plan(cluster, wait, Action::Flap { side, times: times - 1 });
        }
    }

    fn choose<T: Clone>(&mut self, choices: Vec<T>) -> Option<T> {
        (!choices.is_empty()).then(|| self.random.pick(&choices))
    }

    /// Too short to be noticed, about long enough, or long enough for leases and history to run out.
    fn length(&mut self) -> Duration {
        let longest = self.random.pick(&[50, 600, 600, 2000, 5000]);
        self.random.millis(1..longest)
    }

    fn undo(&mut self, cluster: &Cluster, action: Action) {
        let length = self.length();
        self.plan(cluster, length, action);
    }

    fn plan(&mut self, cluster: &Cluster, after: Duration, action: Action) {
        self.planned += 1;
        self.agenda.insert((cluster.world.now() + after, self.planned), action);
    }
}

/// One zone or any two computers, so long as most controllers and a gateway are on others.
fn choose_victims(random: &mut Random, cluster: &Cluster) -> Vec<usize> {
    loop {
        let mut computers = cluster.computers();
        if random.one_in(4) {
            let zone = random.below(ZONES);
            computers.retain(|computer| computer % ZONES == zone);
        } else {
            // Two members of one ledger are the hardest pair to lose.
            let members = random.pick(&cluster.map().ledgers).members;
            if !random.one_in(3) {
                let nodes = members.iter().filter_map(|member| cluster.node_with_id(member.node));
                computers = nodes.map(|node| cluster.nodes[node].computer).collect();
            }
            random.shuffle(&mut computers);
            computers.truncate(2);
        }
        let count = |role, spared: bool| {
            let with_role = cluster.nodes.iter().filter(|node| node.roles.contains_key(&role));
            with_role.filter(|node| computers.contains(&node.computer) != spared).count()
        };
        if count(Role::Controller, true) > count(Role::Controller, false) && count(Role::Gateway, true) > 0 {
            return computers;
        }
    }
}
