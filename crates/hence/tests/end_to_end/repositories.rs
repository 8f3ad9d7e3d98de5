//! A cluster's folder within a git repository.

use std::process::Command;

use crate::harness::{Cluster, succeeds};
use crate::machines::{EVERYTHING, Fleet};

#[test]
fn git_takes_nothing_of_a_cluster_and_all_else_in_its_folder() {
    for (own, expected) in [(&[][..], ""), (&[".gitignore", "notes"], "cluster/.gitignore\ncluster/notes")] {
        let cluster = Cluster::unstarted();
        let git = |words: &[&str]| succeeds(Command::new("git").current_dir(&cluster.scratch).args(words));
        std::fs::create_dir(cluster.dir()).unwrap();
        own.iter().for_each(|name| std::fs::write(cluster.dir().join(name), "dist").unwrap());
        cluster.up("--storage 3");
        git(&["init", "--quiet"]);
        assert_eq!(git(&["ls-files", "--others", "--exclude-per-directory=.gitignore"]), expected);
    }
}

#[test]
fn git_takes_no_map_or_data_from_the_folder_of_a_node_or_of_etcd() {
    let fleet = Fleet::init("etcds", 1);
    let _etcd = fleet.start("etcd", 0);
    let _nodes = Vec::from_iter((0..3).map(|machine| fleet.join(machine, EVERYTHING)));
    fleet.wait_until_serving(3);
    let git = |words: &[&str]| succeeds(Command::new("git").current_dir(&fleet.cluster.scratch).args(words));
    git(&["init", "--quiet"]);
    assert_eq!(
        git(&["ls-files", "--others", "--exclude-per-directory=.gitignore", "join-0/*/*", "etcd-0/*/*"]),
        ""
    );
}
