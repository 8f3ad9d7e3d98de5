//! A command exits with 0 only if it did what it said.

use std::fs::File;
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use crate::harness::{Cluster, transcript};

#[test]
fn a_command_that_cannot_print_does_not_succeed() {
    let (cluster, _) = Cluster::serving_with("--storage 3 --serving 1");
    cluster.nodes("store")[0].kill();
    for words in ["verify", "key contract --new"] {
        // It stands for a closed pipe, whose other end a child that another test is starting could hold open.
        let (closed, _) = UnixStream::pair().unwrap();
        closed.shutdown(Shutdown::Write).unwrap();
        for output in [Stdio::from(OwnedFd::from(closed)), File::create("/dev/full").unwrap().into()] {
            let mut command = cluster.command(words);
            let output = command.stdout(output).output().unwrap();
            assert!(!output.status.success(), "{}", transcript(&command, &output));
        }
    }
}

#[test]
fn a_drain_that_is_refused_half_way_says_what_it_has_begun() {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 4 --serving 1");
    let complaint = cluster.refuses("storage drain storage-4 storage-1");
    assert!(complaint.contains("too few") && complaint.ends_with("storage-4"), "{complaint}");
}
