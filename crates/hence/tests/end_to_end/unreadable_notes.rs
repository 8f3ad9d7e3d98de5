//! A node takes none of the files that say whose folder it has for absent, when they are damaged or fail to read.

use std::fs;

use crate::harness::eventually;
use crate::machines::Fleet;

/// Starts the controller `n`, and checks that it says `why` it does not join.
#[track_caller]
fn assert_stays_out(fleet: &Fleet, label: &str, why: &str) {
    let _node = fleet.spawn_n("n", 0, label);
    let log = eventually("it joins, or says why not", || {
        Some(fleet.log(label)).filter(|log| log.contains("is node") || log.contains(why))
    });
    assert!(!log.contains("is node"), "{log}");
}

#[test]
fn a_node_does_not_start_while_a_file_about_its_folder_fails_to_read() {
    let fleet = Fleet::init("etcd", 1);
    let _etcd = fleet.start("etcd", 0);
    assert!(fleet.start_n("n", 0, "first").1);
    let scratch = fleet.cluster.scratch.path();
    for (turn, name) in ["owner.json", "tenure.json", "controller-map/map"].into_iter().enumerate() {
        let (path, kept) = (scratch.join("n").join(name), scratch.join("kept"));
        fs::rename(&path, &kept).unwrap();
        // Not even root can read a link to itself, but it can be written over.
        std::os::unix::fs::symlink(&path, &path).unwrap();
        assert_stays_out(&fleet, &format!("unreadable-{turn}"), name);
        assert!(path.is_symlink(), "{name} was written over");
        fs::rename(&kept, &path).unwrap();
        assert!(fleet.start_n("n", 0, &format!("readable-{turn}")).1);
    }
}

#[test]
fn a_folder_whose_owner_is_damaged_founds_no_cluster() {
    let fleet = Fleet::init("etcd", 1);
    let etcd = fleet.start("etcd", 0);
    assert!(fleet.start_n("n", 0, "first").1);
    drop(etcd);
    fleet.wipe("etcd-0");
    for name in ["founding.json", "controllers.json"] {
        fs::remove_file(fleet.cluster.dir().join(name)).unwrap();
    }
    for name in ["n/owner.json", "n/controller-map/map"] {
        fs::write(fleet.cluster.scratch.path().join(name), [0xff; 64]).unwrap();
    }
    let _etcd = fleet.start("etcd", 0);
    assert_stays_out(&fleet, "damaged", "has lost this cluster's map");
}
