//! Faults that take whole computers, or the registry, back in time. Only victims go back, but the registry does so at will.

use std::time::Duration;

use hence_registry::Memory;
use hence_simnet::Random;
use hence_wire::map::Role;

use super::{Action, Fault, Nemesis};
use crate::cluster::{Cluster, Image};

const KINDS: [(&str, Fault); 12] = [
    ("a computer returns from an image", Nemesis::return_from_image),
    ("a computer returns across a partition", Nemesis::strand_fellows),
    ("a computer returns empty", Nemesis::empty_computer),
    ("the partition shifts", Nemesis::shift_partition),
    ("the registry goes back", Nemesis::take_registry_back),
    ("the registry forks", Nemesis::fork_registry),
    ("all restart, the victims from images", Nemesis::restart_from_images),
    ("all restart, on an old registry", Nemesis::restart_on_old_registry),
    ("all restart in a failover, on an old registry", Nemesis::forget_failover),
    ("copies of the map are saved slowly", Nemesis::slow_copies),
    ("kill the controllers", Nemesis::kill_controllers),
    ("deploy", |_, cluster| cluster.deploy()),
];

pub fn kinds(random: &mut Random) -> Vec<(&'static str, Fault)> {
    let mut kinds = KINDS.to_vec();
    random.shuffle(&mut kinds);
    kinds.truncate(random.pick(&[1, 2, 3, 5, KINDS.len()]));
    kinds.push(("edit the keys", Nemesis::edit_keys));
    kinds
}

/// What there is to go back to.
#[derive(Default)]
pub struct Past {
    images: Vec<Image>,
    registries: Vec<Memory>,
}

impl Nemesis {
    pub(super) fn remember_present(&mut self, cluster: &Cluster) {
        if let Some(past) = &mut self.past {
            past.images.extend(self.victims.iter().map(|&computer| cluster.image(computer)));
            past.registries.push(cluster.registry_snapshot());
        }
    }

    fn old_image(&mut self, computer: usize) -> Option<Image> {
        let images = Vec::from_iter(self.past.as_ref()?.images.iter().filter(|it| it.computer == computer));
        Some(self.random.pick(&images).clone())
    }

    /// A snapshot of the registry, or an empty one.
    fn old_registry(&mut self) -> Option<Memory> {
        let snapshot = self.random.pick(&self.past.as_ref()?.registries);
        Some(if self.random.one_in(4) { Memory::default() } else { snapshot })
    }

    pub(super) fn edit_keys(&mut self, cluster: &mut Cluster) -> Option<()> {
        cluster.is_operator_idle().then(|| cluster.edit_keys())
    }

    fn take_back(&mut self, image: Image, cluster: &mut Cluster) {
        self.taken_back.extend(cluster.nodes_on(&[image.computer]));
        cluster.return_to(image);
    }

    fn return_from_image(&mut self, cluster: &mut Cluster) -> Option<()> {
        let computer = self.choose(self.victims.clone())?;
        let image = self.old_image(computer)?;
        self.take_back(image, cluster);
        self.black_out(&[computer], cluster);
        Some(())
    }

    fn empty_computer(&mut self, cluster: &mut Cluster) -> Option<()> {
        let computer = self.choose(self.victims.clone())?;
        self.black_out(&[computer], cluster);
        for node in cluster.nodes.iter().filter(|node| node.computer == computer) {
            node.controllers_disk.restore(&Memory::default());
            node.kept_ends.take();
            node.disks.iter().for_each(|disks| disks.wipe());
        }
        Some(())
    }

    /// Cuts off a gateway and two computers, if possible those that share a ledger with a victim. Once the rest have had
    /// time to go on without them, the victim returns on their side, as it was when they last heard of it.
    fn strand_fellows(&mut self, cluster: &mut Cluster) -> Option<()> {
        let victim = self.choose(self.victims.clone())?;
        let computer_of = |id| Some(cluster.nodes[cluster.node_with_id(id)?].computer);
        let ledgers = cluster.map().ledgers.into_iter();
        let trios = ledgers.map(|it| Vec::from_iter(it.members.iter().filter_map(|it| computer_of(it.node))));
        let mut side = trios.max_by_key(|trio| trio.contains(&victim))?;
        side.retain(|&computer| computer != victim);
        side.truncate(2);
        side.push(cluster.nodes[self.choose(cluster.nodes_with(Role::Gateway))?].computer);
        split(&side, cluster);

        side.push(victim);
        let apart = self.random.millis(300..2500);
        self.plan(cluster, apart, Action::Return { image: cluster.image(victim), side });
        // Otherwise the next fault would seldom leave either side the time to serve.
        if !self.random.one_in(3) {
            self.agenda.retain(|_, action| !matches!(action, Action::Heal | Action::Flap { .. }));
            self.rests_until = cluster.world.now() + 2 * apart;
        }
        Some(())
    }

    /// The computer's side of the partition has a registry too, which is as old as the image.
    pub(super) fn return_on(&mut self, side: &[usize], image: Image, cluster: &mut Cluster) {
        let computer = image.computer;
        cluster.fork_registry(side, &image.registry);
        self.take_back(image, cluster);
        split(side, cluster);
        cluster.nodes_on(&[computer]).into_iter().for_each(|node| cluster.start(node));
    }

    fn shift_partition(&mut self, cluster: &mut Cluster) -> Option<()> {
        let side = self.some_computers(cluster);
        split(&side, cluster);
        if self.random.one_in(2) {
            cluster.end_registry_fork(self.random.one_in(2));
            cluster.fork_registry(&side, &self.old_registry()?);
        }
        self.undo(cluster, Action::Heal)
    }

    fn take_registry_back(&mut self, cluster: &mut Cluster) -> Option<()> {
        self.old_registry().map(|snapshot| cluster.take_registry_back(&snapshot))
    }

    fn fork_registry(&mut self, cluster: &mut Cluster) -> Option<()> {
        cluster.fork_registry(&self.some_computers(cluster), &self.old_registry()?);
        self.undo(cluster, Action::EndFork)
    }

    fn restart_from_images(&mut self, cluster: &mut Cluster) -> Option<()> {
        self.cut_power_everywhere(cluster)?;
        for computer in self.victims.clone() {
            let image = self.old_image(computer)?;
            self.take_back(image, cluster);
        }
        Some(())
    }

    pub(super) fn restart_on_old_registry(&mut self, cluster: &mut Cluster) -> Option<()> {
        self.cut_power_everywhere(cluster)?;
        self.take_registry_back(cluster)
    }

    /// The new epoch may be in the registry alone.
    fn forget_failover(&mut self, cluster: &mut Cluster) -> Option<()> {
        self.slow_copies(cluster);
        self.cut_power(cluster)?;
        let later = self.random.millis(200..700);
        self.plan(cluster, later, Action::RestartOnOldRegistry);
        Some(())
    }

    fn slow_copies(&mut self, cluster: &mut Cluster) -> Option<()> {
        let least = self.random.pick(&[0, 150]);
        for node in &cluster.nodes {
            node.copy_lag.set(Duration::from_millis(least + self.random.pick(&[0, 20, 150, 800])));
        }
        Some(())
    }

    fn some_computers(&mut self, cluster: &Cluster) -> Vec<usize> {
        cluster.computers().into_iter().filter(|_| self.random.one_in(2)).collect()
    }
}

/// Cuts these computers off from the rest, in place of all earlier cuts.
fn split(side: &[usize], cluster: &mut Cluster) {
    let side = cluster.hosts_on(side);
    cluster.world.heal();
    cluster.world.partition(&side, &cluster.hosts_but(&side));
}
