//! Does harm, as much as the promises allow and no more.
//!
//! A round has a few *kinds* of fault, which strike at random, often in bursts and often just as a
//! ledger changes its epoch. Any number of processes may be dead, frozen or cut off at once. What is
//! bounded is lost data: only the round's *victims*, which are two computers or one zone, may lose
//! their disks or never come back. The next round picks others, once the cluster is whole again.

mod backups;
mod clocks;
mod gateways;
mod growth;
mod images;
mod network;
mod processes;
mod reads;
mod trials;
mod victims;

use std::collections::BTreeMap;
use std::time::Duration;

use hence_simnet::{Host, Random};

use crate::Focus;
use crate::cluster::{Cluster, Disks, DisksImage, Image};
use crate::plan::Plan;
pub use trials::{begin_trial, stop_all_but_some};
pub use victims::choose as choose_victims;

/// `None` if the fault has no target just now.
type Fault = fn(&mut Nemesis, &mut Cluster) -> Option<()>;

const ROT: &str = "disk rot";
const DESTROY: &str = "destroy";
const CORRUPT: &str = "corrupt disk";
const UNREADABLE: &str = "unreadable files";
const POWER_LOSS_EVERYWHERE: &str = "power loss everywhere";
const CLOCK_JUMP: &str = "clock jump";
const REMOVE: &str = "remove a node";
const OLD_DISK: &str = "old disk";

const KINDS: [(&str, Fault); 41] = [
    ("kill an executor", Nemesis::kill_executor),
    ("pause an executor", Nemesis::pause_executor),
    ("kill", Nemesis::kill),
    ("kill the controllers", Nemesis::kill_controllers),
    ("pause", Nemesis::pause),
    ("stop a gateway and its clocks", Nemesis::pause_unseen),
    ("slow", Nemesis::slow),
    ("power loss", Nemesis::cut_power),
    ("power loss in a commit", Nemesis::cut_power_in_commit),
    ("crash in a store's job", Nemesis::crash_in_store_job),
    (POWER_LOSS_EVERYWHERE, Nemesis::cut_power_everywhere),
    ("disk errors", Nemesis::fail_disks),
    ("full disk", Nemesis::fill_disks),
    ("wiped disk", Nemesis::wipe_disks),
    (OLD_DISK, Nemesis::roll_back_disks),
    (CORRUPT, Nemesis::corrupt_disks),
    (UNREADABLE, Nemesis::make_files_unreadable),
    (ROT, Nemesis::rot_disks),
    ("read errors", Nemesis::fail_store_reads),
    (DESTROY, Nemesis::destroy),
    (CLOCK_JUMP, Nemesis::jump_clocks),
    ("all clocks jump together", Nemesis::jump_all_clocks),
    ("all clocks jump but a ledger's", Nemesis::jump_other_clocks),
    ("all clocks jump apart", Nemesis::scatter_clocks),
    ("restart with other clocks", Nemesis::restart_with_other_clocks),
    ("partition", Nemesis::partition),
    ("one-way partition", Nemesis::partition_one_way),
    ("flapping partition", Nemesis::start_flapping),
    ("cut a link", Nemesis::cut_link),
    ("cut a gateway from the controllers", Nemesis::cut_gateway),
    ("slow link", Nemesis::slow_link),
    ("lost packets", Nemesis::lose_packets),
    ("broken connections", Nemesis::break_connections),
    ("registry down", Nemesis::stop_registry),
    ("slow registry", Nemesis::slow_registry),
    ("scale", |nemesis, cluster| cluster.scale(&mut nemesis.random)),
    ("reshard", |nemesis, cluster| cluster.reshard(&mut nemesis.random)),
    ("deploy", |_, cluster| cluster.deploy()),
    ("join a node", Nemesis::join),
    ("drain a node", |nemesis, cluster| cluster.toggle_draining(nemesis.any_node(cluster))),
    (REMOVE, Nemesis::remove),
];

enum Action {
    Strike,
    Start(usize),
    ReplaceByGuest(usize),
    Resume(Host),
    ResumeUnaware(Host),
    SetWallClock(Host),
    Recover(usize),
    AddRoom(usize),
    MendReads(usize),
    Heal,
    Hasten(Vec<(Host, Host)>),
    Flap { side: Vec<Host>, times: u32 },
    RegistryUp,
    Return { image: Image, side: Vec<usize> },
    EndFork,
    RestartOnOldRegistry,
    MendBackup,
    StartBackup,
    CorrectClocks,
    AddLedgers,
    CutPowerEverywhere,
}

pub struct Nemesis {
    random: Random,
    kinds: Vec<(&'static str, Fault)>,
    mean_gap: Duration,
    slow_motion: u32,
    /// That of a healthy link.
    delay: std::ops::Range<Duration>,
    /// Computers.
    victims: Vec<usize>,
    /// The nodes whose disks may be rolled back, or damaged without a trace. They are the victims, or only one of them
    /// where `recover_after` is set, as that setting assumes that two disks do not both lose their end.
    pub unsound: Vec<usize>,
    /// The nodes that have returned from an image.
    pub taken_back: Vec<usize>,
    /// A ledger whose members have all restarted waits to hear from each, so if one of them is gone
    /// for good it needs an operator. Where there is one, most rounds that destroy restart no other
    /// ledger nodes, and get no such help.
    spares_other_ledgers: bool,
    /// Past states of the victims' disks, by node.
    images: Vec<(usize, DisksImage)>,
    /// Past states of whole computers and of the registry, if this round goes back to any.
    past: Option<images::Past>,
    agenda: BTreeMap<(Duration, usize), Action>,
    planned: usize,
    pub strikes: usize,
    /// It strikes no more from then on.
    calm_from: Duration,
    /// Nor does it before then.
    rests_until: Duration,
}

impl Nemesis {
    pub fn new(mut random: Random, plan: &Plan, cluster: &Cluster) -> Nemesis {
        let slow_motion = plan.slow_motion;
        let mut kinds = KINDS.to_vec();
        random.shuffle(&mut kinds);
        kinds.truncate(random.pick(&[2, 3, 4, 6, 10, 15, KINDS.len()]));
        // Together these two test recovery with no operator, and by chance they would seldom meet.
        if plan.unattended && random.one_in(3) {
            kinds.extend(KINDS.iter().filter(|(name, _)| [DESTROY, POWER_LOSS_EVERYWHERE].contains(name)));
        }
        if plan.focus == Focus::Caches {
            kinds.truncate(random.pick(&[0, 0, 1, 3]));
            kinds.extend(reads::kinds(&mut random));
        }
        if plan.focus == Focus::Callees {
            kinds.truncate(random.pick(&[0, 0, 1, 3]));
            let is_aimed = |name: &str| name.ends_with("an executor") || name == "broken connections";
            kinds.extend(KINDS.iter().filter(|(name, _)| is_aimed(name)));
        }
        if plan.focus == Focus::Barriers {
            kinds.truncate(random.pick(&[0, 1, 3, 6]));
            kinds.extend(gateways::kinds(&mut random));
        }
        if plan.focus == Focus::Brokers {
            kinds.truncate(random.pick(&[0, 1, 3, 6]));
            kinds.extend(gateways::kinds_with_brokers(&mut random));
        }
        if plan.focus == Focus::LedgerReads {
            kinds.truncate(random.pick(&[0, 1, 3, 6]));
            kinds.extend([("ledgers' read errors", Nemesis::fail_ledger_reads as Fault); 2]);
        }
        if plan.focus == Focus::Images {
            kinds.truncate(random.pick(&[0, 0, 1, 3, 6]));
            kinds.extend(images::kinds(&mut random));
        }
        if plan.backup.is_some() {
            kinds.extend(backups::kinds(&mut random));
        }
        let victims = victims::choose(&mut random, cluster);
        let names: Vec<&str> = kinds.iter().map(|(name, _)| *name).collect();
        cluster.world.note(format_args!("a round of {names:?}; the victims are computers {victims:?}"));
        let mut unsound = victims.clone();
        if ![OLD_DISK, CORRUPT, UNREADABLE, ROT].iter().any(|kind| names.contains(kind)) {
            unsound.clear();
        } else if !plan.settings.recover_after.is_zero() {
            unsound.truncate(1);
        }
        let mut nemesis = Nemesis {
            unsound: cluster.nodes_on(&unsound),
            taken_back: Vec::new(),
            spares_other_ledgers: names.contains(&DESTROY) && !plan.unattended && !random.one_in(4),
            mean_gap: Duration::from_millis(random.pick(&[100, 300, 800])) * slow_motion,
            slow_motion,
            delay: plan.network.delay.clone(),
            random,
            kinds,
            victims,
            images: Vec::new(),
            past: (plan.focus == Focus::Images).then(images::Past::default),
            agenda: BTreeMap::new(),
            planned: 0,
            strikes: 0,
            calm_from: Duration::MAX,
            rests_until: Duration::ZERO,
        };
        if matches!(plan.focus, Focus::Caches | Focus::Callees) {
            nemesis.mean_gap /= 5;
        } else if matches!(plan.focus, Focus::Guards | Focus::Brokers) {
            nemesis.mean_gap /= 2;
        }
        nemesis.plan(cluster, nemesis.mean_gap, Action::Strike);
        nemesis
    }

    /// Has it add ledgers once or twice in a round of this length.
    pub fn with_growth(mut self, cluster: &Cluster, length: Duration) -> Nemesis {
        for _ in 0..self.random.pick(&[1, 2]) {
            let wait = self.random.span(&(Duration::ZERO..length));
            self.plan(cluster, wait, Action::AddLedgers);
        }
        self
    }

    /// One that strikes only for so long, and harms no disk.
    pub fn harmless(random: Random, plan: &Plan, cluster: &Cluster, length: Duration) -> Nemesis {
        let is_harmless = |name: &str| {
            ["kill", "pause", "power", "partition", "registry"].iter().any(|it| name.contains(it))
        };
        Nemesis {
            kinds: KINDS.into_iter().filter(|(name, _)| is_harmless(name)).collect(),
            spares_other_ledgers: false,
            calm_from: cluster.world.now() + length,
            ..Nemesis::new(random, plan, cluster)
        }
    }

    /// Whether this round can leave a ledger that rightly waits for `hence ledger recover`.
    pub fn may_need_operator(&self) -> bool {
        self.has(DESTROY) && !self.spares_other_ledgers
    }

    /// Whether this round can leave damage that its node does not know of.
    pub fn may_hide_damage(&self) -> bool {
        self.has(ROT)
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
                Action::Strike => self.strike(cluster),
                Action::Start(node) => cluster.start(node),
                Action::ReplaceByGuest(node) => cluster.replace_by_guest(node),
                Action::Resume(host) => cluster.world.resume(host),
                Action::ResumeUnaware(host) => cluster.world.resume_unaware(host),
                Action::SetWallClock(host) => {
                    cluster.world.set_wall_error(host, cluster.clocks.common_error.unwrap_or(0))
                }
                Action::Recover(node) => cluster.set_pace(node, None),
                Action::AddRoom(node) => cluster.nodes[node].disks.iter().for_each(Disks::add_room),
                Action::MendReads(node) => cluster.nodes[node].disks.iter().for_each(Disks::mend_reads),
                Action::Heal => cluster.world.heal(),
                Action::Hasten(links) => links
                    .into_iter()
                    .for_each(|(from, to)| cluster.world.set_delay(from, to, self.delay.clone())),
                Action::Flap { side, times } => self.flap(side, times, cluster),
                Action::RegistryUp => cluster.restore_registry(),
                Action::Return { image, side } => self.return_on(&side, image, cluster),
                Action::EndFork => cluster.end_registry_fork(self.random.one_in(2)),
                Action::RestartOnOldRegistry => _ = self.restart_on_old_registry(cluster),
                Action::MendBackup => cluster.mend_backup(),
                Action::StartBackup => _ = cluster.start_backup(),
                Action::AddLedgers => self.add_ledgers(cluster),
                Action::CutPowerEverywhere => _ = self.cut_power_everywhere(cluster),
                Action::CorrectClocks => cluster.set_all_clocks(0, true),
            }
        }
    }

    fn strike(&mut self, cluster: &mut Cluster) {
        if cluster.world.now() >= self.calm_from {
            return;
        }
        if cluster.world.now() < self.rests_until {
            return self.plan(cluster, self.rests_until - cluster.world.now(), Action::Strike);
        }
        self.remember_present(cluster);
        if self.has(OLD_DISK) {
            self.take_images(cluster);
        }
        let (name, fault) = self.random.pick(&self.kinds);
        cluster.world.note(format_args!("the nemesis tries: {name}"));
        self.strikes += usize::from(fault(self, cluster).is_some());
        let longest = if self.random.one_in(3) { Duration::from_millis(30) } else { 3 * self.mean_gap };
        let gap = self.random.span(&(Duration::ZERO..longest));
        self.plan(cluster, gap, Action::Strike);
    }

    fn join(&mut self, cluster: &mut Cluster) -> Option<()> {
        let node = self.choose(cluster.unjoined())?;
        cluster.join(node, self.random.one_in(3));
        self.plan(cluster, Duration::from_millis(400), Action::Start(node));
        Some(())
    }

    fn has(&self, kind: &str) -> bool {
        self.kinds.iter().any(|(name, _)| *name == kind)
    }

    /// Half the time a member of a ledger, and most often its leader.
    fn any_node(&mut self, cluster: &Cluster) -> usize {
        let members = self.random.pick(&cluster.map().ledgers).members;
        let member = members.get(self.random.pick(&[0, 0, 1, 2])).filter(|_| self.random.one_in(2));
        let chosen = member.and_then(|member| cluster.node_with_id(member.node));
        chosen.unwrap_or_else(|| self.random.below(cluster.nodes.len()))
    }

    fn any_computer(&mut self, cluster: &Cluster) -> usize {
        cluster.nodes[self.any_node(cluster)].computer
    }

    fn choose<T: Clone>(&mut self, choices: Vec<T>) -> Option<T> {
        (!choices.is_empty()).then(|| self.random.pick(&choices))
    }

    /// Too short to be noticed, about long enough, or long enough for leases and history to run out.
    fn length(&mut self) -> Duration {
        let longest = self.random.pick(&[50, 600, 600, 2000, 5000]);
        self.random.millis(1..longest) * self.slow_motion
    }

    fn undo(&mut self, cluster: &Cluster, action: Action) -> Option<()> {
        let length = self.length();
        self.plan(cluster, length, action);
        Some(())
    }

    fn plan(&mut self, cluster: &Cluster, after: Duration, action: Action) {
        self.planned += 1;
        self.agenda.insert((cluster.world.now() + after, self.planned), action);
    }
}
