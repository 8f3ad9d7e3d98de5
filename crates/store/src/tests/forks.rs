//! A ledger has forked, and a store has folded a write of the other branch (rule 72).

use hence_wire::map::{Branch, Epoch};

use super::backup::repair;
use super::cluster::Cluster;
use super::damage::{assert_whole, has_value, put_extra, restart, seconds, start_all};
use super::rows::open;
use crate::MemoryDisk;

const FOUNDING: Branch = Branch { first: 1, run: 1 };
const KNOWING: usize = 2;

/// Puts a changed epoch into the registry, and restarts so many stores.
fn change_epoch(cluster: &mut Cluster, restarted: usize, change: impl FnOnce(&mut Epoch)) {
    let mut map = cluster.map();
    change(&mut map.ledgers[0]);
    map.version += 1;
    cluster.restore_registry(map, restarted);
}

/// The last store folds a write while the others are down, and the ledger then goes on without it. Those others
/// have heard of the same epoch only if `all_know`.
fn fork(restarted: usize, all_know: bool) -> Cluster {
    let mut cluster = Cluster::new(1, 3, 3);
    change_epoch(&mut cluster, 0, |epoch| {
        epoch.branches.push(FOUNDING);
        epoch.number = if all_know { 2 } else { 1 };
    });
    cluster.run(seconds(3));
    cluster.with_ledger(|ledger| (ledger.is_idle, ledger.trims) = (true, false));
    cluster.run(seconds(2));
    (0..KNOWING).for_each(|store| cluster.world.kill(cluster.stores[store].0));
    let parting = cluster.ledger().closed;
    change_epoch(&mut cluster, 0, |epoch| epoch.number = 2);
    put_extra(&mut cluster, &["doomed"]);
    assert!(cluster.stores[KNOWING].1.holds(b"value of doomed"));

    cluster.with_ledger(|ledger| {
        ledger.fork_at(parting);
        (ledger.is_idle, ledger.trims) = (false, true);
    });
    change_epoch(&mut cluster, restarted, |epoch| epoch.branches.push(Branch { first: 2, run: 2 }));
    start_all(&mut cluster);
    cluster.run(seconds(1));
    cluster
}

#[test]
fn rule_72_a_store_from_another_branch_objects_and_keeps_its_rows_until_an_operator_empties_its_folder() {
    for restarted in [2, 3] {
        let mut cluster = fork(restarted, false);
        let checkpoint =
            |cluster: &Cluster| open(&cluster.stores[KNOWING].1.fork()).version().checkpoint.clone();
        let before = checkpoint(&cluster);
        cluster.run(seconds(10));
        assert_eq!(checkpoint(&cluster), before);
        assert!(cluster.ledger().objections > 0);

        restart(&mut cluster, KNOWING, MemoryDisk::wipe);
        cluster.run(seconds(15));
        assert_whole(&mut cluster);
        assert_eq!(has_value(&mut cluster, "doomed"), Some(false));
    }
}

/// No store has a copy from the registry's branch, so all are emptied, and then repaired from its backup.
#[test]
fn replicas_that_all_knew_the_other_branch_are_alike_after_a_repair() {
    let mut cluster = fork(3, true);
    assert_eq!(has_value(&mut cluster, "doomed"), None);
    (0..3).for_each(|store| restart(&mut cluster, store, MemoryDisk::wipe));
    cluster.run(seconds(7));
    repair(&mut cluster);
    cluster.run(seconds(8));
    assert_eq!(cluster.run(seconds(1)), 0);
    assert!(cluster.problems().is_empty(), "the replicas differ");
    assert_eq!(has_value(&mut cluster, "doomed"), Some(false));
    assert_whole(&mut cluster);
}

/// Stores are at work under the restored map, and may restart, before its ledger begins the epoch that shows the fork.
#[test]
fn rule_143_a_store_does_not_forget_its_branch_under_a_map_from_before_it() {
    for restarted in [0, 3] {
        let mut cluster = Cluster::new(1, 3, 3);
        let begin = |cluster: &mut Cluster, restarted, branches: &[Branch]| {
            let number = branches.len() as u64;
            change_epoch(cluster, restarted, |epoch| {
                (epoch.number, epoch.branches) = (number, branches.into())
            });
            cluster.world.run_for(seconds(3));
        };
        begin(&mut cluster, 0, &[FOUNDING, Branch { first: 2, run: 2 }]);
        (0..2).for_each(|_| begin(&mut cluster, restarted, &[FOUNDING]));
        assert_eq!(cluster.ledger().objections, 0);
        change_epoch(&mut cluster, 0, |epoch| {
            epoch.number = 2;
            epoch.branches.push(Branch { first: 2, run: 3 });
        });
        cluster.world.run_for(seconds(1));
        assert!(cluster.ledger().objections > 0);
    }
}
