//! Faults aimed at the backup's writer and its storage.

use hence_simnet::Random;
use hence_wire::map::Role;

use super::{Action, Fault, Nemesis};
use crate::cluster::{Cluster, Condition};

const KINDS: [(&str, Fault); 10] = [
    ("kill the writer", Nemesis::kill_writer),
    ("pause the writer", Nemesis::pause_writer),
    ("cut the writer off", Nemesis::cut_writer_off),
    ("a deploy that the writer misses", |nemesis, cluster| {
        nemesis.cut_writer_from(Role::Controller, cluster)?;
        cluster.deploy()
    }),
    ("the backup is unmounted", |nemesis, cluster| nemesis.fail_backup(Condition::Unmounted, cluster)),
    ("the backup is full", |nemesis, cluster| nemesis.fail_backup(Condition::Full, cluster)),
    ("the backup is flaky", |nemesis, cluster| {
        let condition = Condition::Flaky(nemesis.random.pick(&[10, 40, 200]), nemesis.random.fork());
        nemesis.fail_backup(condition, cluster)
    }),
    ("a helper of the backup is slow", |nemesis, cluster| {
        let (node, turn) =
            (nemesis.random.pick(&cluster.nodes_with(Role::Store)), nemesis.random.millis(100..5000));
        cluster.slow_helper(node, turn);
        nemesis.undo(cluster, Action::MendBackup)
    }),
    ("stop the backup", |nemesis, cluster| {
        cluster.is_operator_idle().then(|| cluster.stop_backup())?;
        nemesis.undo(cluster, Action::StartBackup)
    }),
    ("start the backup", |_, cluster| cluster.is_operator_idle().then(|| cluster.start_backup())?),
];

/// Some of them.
pub fn kinds(random: &mut Random) -> Vec<(&'static str, Fault)> {
    KINDS.into_iter().filter(|_| random.one_in(2)).collect()
}

impl Nemesis {
    fn kill_writer(&mut self, cluster: &mut Cluster) -> Option<()> {
        let node = cluster.writing_node()?;
        cluster.kill(node);
        self.undo(cluster, Action::Start(node))
    }

    /// It wakes to find that another has gone on.
    fn pause_writer(&mut self, cluster: &mut Cluster) -> Option<()> {
        cluster.writing_node().map(|node| self.freeze(vec![cluster.nodes[node].host], cluster))
    }

    fn cut_writer_off(&mut self, cluster: &mut Cluster) -> Option<()> {
        let role = self.random.pick(&[Role::Controller, Role::Ledger]);
        self.cut_writer_from(role, cluster)
    }

    fn cut_writer_from(&mut self, role: Role, cluster: &mut Cluster) -> Option<()> {
        let writer = cluster.writing_node()?;
        let others = cluster.nodes_with(role).into_iter().filter(|&node| node != writer);
        let others = Vec::from_iter(others.map(|node| cluster.nodes[node].host));
        cluster.world.partition(&[cluster.nodes[writer].host], &others);
        self.undo(cluster, Action::Heal)
    }

    fn fail_backup(&mut self, condition: Condition, cluster: &mut Cluster) -> Option<()> {
        cluster.backup_folder.set(condition);
        self.undo(cluster, Action::MendBackup)
    }
}
