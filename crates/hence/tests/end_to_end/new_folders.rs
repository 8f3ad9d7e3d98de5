//! A data folder outlasts a loss of power only if every folder on its path has been synced.

use std::path::Path;

use crate::machines::{Fleet, Foreground, host};

#[test]
fn the_whole_paths_of_a_nodes_and_of_etcds_folders_are_synced_before_they_serve() {
    let fleet = Fleet::init("etcds", 1);
    let scratch = fleet.cluster.scratch.path().canonicalize().unwrap();
    let (library, syncs) = (fleet.cluster.compile_library("noted_syncs.c"), scratch.join("syncs"));
    std::fs::create_dir_all(scratch.join("made/by/hand")).unwrap();

    let join = format!("join --zone a --port {} --roles controller", fleet.cluster.ports.first);
    let _running = [("etcd", "new/etcd"), (&join, "made/by/hand/new/node")].map(|(words, data)| {
        let mut command = fleet.cluster.command(&format!("{words} --address {} --data {data}", host(0)));
        Foreground::start(command.env("LD_PRELOAD", &library).env("SYNCS", &syncs), &scratch.join("log"))
    });
    fleet.cluster.run_until_it_succeeds("status");

    let synced = std::fs::read_to_string(syncs).unwrap();
    for path in ["new/etcd/member", "made/by/hand/new"].map(|path| scratch.join(path)) {
        for folder in path.ancestors().take_while(|folder| folder.starts_with(&scratch)) {
            assert!(synced.lines().any(|line| Path::new(line) == folder), "{folder:?} is not synced");
        }
    }
}
