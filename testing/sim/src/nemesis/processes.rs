//! Faults that stop or slow processes. They lose nothing that was synced, so any node may have them.

use std::time::Duration;

use hence_simnet::Host;
use hence_wire::map::Role;

use super::{Action, Nemesis};
use crate::cluster::Cluster;

impl Nemesis {
    pub(super) fn kill_executor(&mut self, cluster: &mut Cluster) -> Option<()> {
        self.choose(cluster.executors()).map(|executor| cluster.kill_executor(executor))
    }

    pub(super) fn pause_executor(&mut self, cluster: &mut Cluster) -> Option<()> {
        self.choose(cluster.executors()).map(|executor| self.freeze(vec![executor], cluster))
    }

    pub(super) fn kill(&mut self, cluster: &mut Cluster) -> Option<()> {
        let node = self.restartable(cluster)?;
        cluster.kill(node);
        self.undo(cluster, Action::Start(node))
    }

    /// They are back while their leases still run.
    pub(super) fn kill_controllers(&mut self, cluster: &mut Cluster) -> Option<()> {
        for node in cluster.nodes_with(Role::Controller) {
            if !self.random.one_in(4) {
                cluster.kill(node);
                let boot = self.random.millis(0..50);
                self.plan(cluster, boot, Action::Start(node));
            }
        }
        Some(())
    }

    /// One process, or its whole computer.
    pub(super) fn pause(&mut self, cluster: &mut Cluster) -> Option<()> {
        let node = &cluster.nodes[self.any_node(cluster)];
        let hosts = if self.random.one_in(2) { vec![node.host] } else { cluster.hosts_on(&[node.computer]) };
        self.freeze(hosts, cluster);
        Some(())
    }

    /// Pauses a gateway for longer than its lease, and so that neither of its clocks shows it. It then takes calls for a while
    /// before it hears a controller. Only one is paused so at a time.
    pub(super) fn pause_unseen(&mut self, cluster: &mut Cluster) -> Option<()> {
        let only_serves = |&node: &usize| cluster.nodes[node].roles.keys().all(|role| role.is_numerous());
        let node =
            self.choose(cluster.nodes_with(Role::Gateway).into_iter().filter(only_serves).collect())?;
        if cluster.unaware_host().is_some() {
            return None;
        }
        let (host, lease) = (cluster.nodes[node].host, cluster.map().settings.lease);
        let controllers =
            Vec::from_iter(cluster.nodes_with(Role::Controller).iter().map(|&node| cluster.nodes[node].host));
        cluster.world.cut_one_way(&controllers, &[host]);
        cluster.world.pause(host);
        let length = lease + self.length();
        let now = cluster.world.now();
        cluster.unaware = Some((host, now + length + 2 * lease));
        cluster
            .history
            .borrow_mut()
            .unseen_pauses
            .push((cluster.nodes[node].roles[&Role::Gateway].ip(), now..now + length + lease));
        self.plan(cluster, length, Action::ResumeUnaware(host));
        self.plan(cluster, length + lease / 2, Action::Heal);
        self.plan(cluster, length + 2 * lease, Action::SetWallClock(host));
        Some(())
    }

    /// Pauses a controller so that neither of its clocks shows it. It wakes with an old date, map and list of leases, and takes them for new.
    pub(super) fn pause_controller_unseen(&mut self, cluster: &mut Cluster) -> Option<()> {
        let node = self.choose(cluster.nodes_with(Role::Controller))?;
        if cluster.unaware_host().is_some() || cluster.nodes[node].roles.contains_key(&Role::Gateway) {
            return None;
        }
        let (host, lease) = (cluster.nodes[node].host, cluster.map().settings.lease);
        let length = lease + self.length();
        cluster.world.pause(host);
        cluster.unaware = Some((host, cluster.world.now() + length + 2 * lease));
        self.plan(cluster, length, Action::ResumeUnaware(host));
        self.plan(cluster, length + 2 * lease, Action::SetWallClock(host));
        Some(())
    }

    /// For a ledger or a store, this is a slow disk. A store's sender thread is slow too, and half the time a ledger's.
    pub(super) fn slow(&mut self, cluster: &mut Cluster) -> Option<()> {
        let node = self.any_node(cluster);
        let role = self.choose(cluster.nodes[node].roles.keys().copied().collect())?;
        let longest = Duration::from_millis(self.random.pick(&[10, 100, 700]));
        cluster.set_pace(node, Some((role, longest)));
        if role == Role::Store {
            cluster.world.set_offload_time(cluster.nodes[node].roles[&role], Duration::ZERO..longest);
        }
        if let Some(&ledger) = cluster.nodes[node].roles.get(&Role::Ledger)
            && self.random.one_in(2)
        {
            cluster.world.set_offload_time(ledger, Duration::ZERO..longest);
        }
        self.undo(cluster, Action::Recover(node))
    }

    pub(super) fn cut_power(&mut self, cluster: &mut Cluster) -> Option<()> {
        self.restartable(cluster).map(|node| self.black_out(&[cluster.nodes[node].computer], cluster))
    }

    pub(super) fn cut_power_everywhere(&mut self, cluster: &mut Cluster) -> Option<()> {
        (!self.spares_other_ledgers).then(|| self.black_out(&cluster.computers(), cluster))
    }

    /// The batch has gone to the backups, and is torn on the leader's own disk.
    pub(super) fn cut_power_in_commit(&mut self, cluster: &mut Cluster) -> Option<()> {
        let (node, draw) = (self.restartable(cluster)?, self.random.bits());
        let disks = cluster.nodes[node].disks.clone()?;
        cluster.world.cut_power_at_flush(cluster.nodes[node].host, move || {
            disks.fail(draw);
            disks.cut_power();
        });
        self.undo(cluster, Action::Start(node))
    }

    /// A store stops at any file operation of a job. Mostly it also loses what it had not synced.
    pub(super) fn crash_in_store_job(&mut self, cluster: &mut Cluster) -> Option<()> {
        let node = self.restartable(cluster)?;
        let disks = cluster.nodes[node].disks.as_ref()?;
        disks.stop_store_after(self.random.within(0..24));
        if !self.random.one_in(4) {
            disks.cut_power();
        }
        self.undo(cluster, Action::Start(node))
    }

    pub(super) fn fail_disks(&mut self, cluster: &mut Cluster) -> Option<()> {
        let node = self.restartable(cluster)?;
        cluster.nodes[node].disks.as_ref()?.fail(self.random.bits());
        self.undo(cluster, Action::Start(node))
    }

    /// One store's reads, or those of all. No data is lost, so any number may be struck.
    pub(super) fn fail_store_reads(&mut self, cluster: &mut Cluster) -> Option<()> {
        let nodes = if self.random.one_in(2) {
            cluster.nodes_with(Role::Store)
        } else {
            vec![self.any_node(cluster)]
        };
        for node in nodes {
            cluster.nodes[node].disks.as_ref()?.fail_store_reads(true);
            self.undo(cluster, Action::MendReads(node));
        }
        Some(())
    }

    /// The same for every node's ledgers, which read most of their files only when they start.
    pub(super) fn fail_ledger_reads(&mut self, cluster: &mut Cluster) -> Option<()> {
        for node in cluster.nodes_with(Role::Ledger) {
            cluster.nodes[node].disks.as_ref()?.fail_ledger_reads(&mut self.random);
            self.undo(cluster, Action::MendReads(node));
        }
        if self.random.one_in(2) { self.cut_power_everywhere(cluster) } else { Some(()) }
    }

    /// One node's disks, or everyone's.
    pub(super) fn fill_disks(&mut self, cluster: &mut Cluster) -> Option<()> {
        let nodes = if self.random.one_in(4) {
            cluster.nodes_with(Role::Store)
        } else {
            vec![self.any_node(cluster)]
        };
        for node in nodes {
            cluster.nodes[node].disks.as_ref()?.fill(self.random.pick(&[0, 0, 1 << 10, 8 << 10]));
            self.undo(cluster, Action::AddRoom(node));
        }
        Some(())
    }

    fn restartable(&mut self, cluster: &Cluster) -> Option<usize> {
        let node = self.any_node(cluster);
        let neighbours = cluster.nodes_on(&[cluster.nodes[node].computer]);
        let keeps_ledgers = cluster.nodes_with(Role::Ledger).iter().any(|other| neighbours.contains(other));
        if self.spares_other_ledgers && keeps_ledgers { self.victim(cluster) } else { Some(node) }
    }

    pub(super) fn freeze(&mut self, hosts: Vec<Host>, cluster: &mut Cluster) {
        let length = self.length();
        for host in hosts {
            cluster.world.pause(host);
            self.plan(cluster, length, Action::Resume(host));
        }
    }

    pub(super) fn black_out(&mut self, computers: &[usize], cluster: &mut Cluster) {
        let outage = self.length();
        for node in cluster.nodes_on(computers) {
            cluster.cut_power(node);
            let boot = self.random.millis(0..200);
            self.plan(cluster, outage + boot, Action::Start(node));
        }
    }
}
