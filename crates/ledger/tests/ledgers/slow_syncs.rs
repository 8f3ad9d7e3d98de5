//! Every disk is slow at once, as when they are one disk. Nothing has failed, and no other node would do better.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use hence_causal::View;
use hence_ledger::{Chore, Disk, FreeSpace, MemoryDisk, Tuning};
use hence_simnet::Meter;
use hence_wire::message::append::{Append, Verdict};
use hence_wire::{Message, Peer};

use crate::client::attempt;
use crate::cluster::{Cluster, millis, seconds};

// A disk must be `Send`, and a meter is not.
thread_local!(static SYNC: RefCell<(Meter, Duration)> = RefCell::default());

// While there is a set, each disk is slow only once, and is then put in it.
thread_local!(static STALLED: RefCell<Option<BTreeSet<*const TimedDisk>>> = RefCell::default());

thread_local!(pub static CHORES_WAIT: Cell<bool> = const { Cell::new(false) });

/// A disk whose commits take as long as [`set_sync_time`] has said, and which does no chore while [`CHORES_WAIT`].
pub struct TimedDisk(pub MemoryDisk);

impl Disk for TimedDisk {
    fn list(&mut self) -> io::Result<Vec<String>> {
        self.0.list()
    }
    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.0.read(name, offset, length)
    }
    fn unread(&self) -> Vec<std::ops::Range<u64>> {
        self.0.unread()
    }

    fn commit(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if STALLED.with_borrow_mut(|stalled| stalled.as_mut().is_none_or(|disks| disks.insert(self))) {
            SYNC.with_borrow(|(meter, time)| meter.spend(*time));
        }
        self.0.commit(name, offset, bytes)
    }
    fn write_unsynced(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.0.write_unsynced(name, bytes)
    }
    fn queue(&mut self, chore: Chore) {
        self.0.queue(chore)
    }
    fn chores_done(&mut self) -> io::Result<u64> {
        if CHORES_WAIT.get() { Ok(self.0.chores_finished()) } else { self.0.chores_done() }
    }
    fn free_space(&mut self) -> FreeSpace {
        self.0.free_space()
    }
}

/// Slows the disks down by degrees, so that the detectors keep up.
fn set_sync_time(cluster: &mut Cluster, time: Duration) {
    for step in 1..=20 {
        SYNC.set((cluster.world.meter(), time * step / 20));
        cluster.world.run_for(seconds(2));
    }
}

fn epochs(cluster: &Cluster) -> u64 {
    cluster.map().ledgers.iter().map(|epoch| epoch.number).sum()
}

#[test]
fn ledgers_that_share_their_nodes_do_not_fail_over_because_all_syncs_are_slow() {
    for sync in [150, 300, 600, 1500].map(millis) {
        let mut cluster = Cluster::new(1, 3, 4, Tuning::default());
        set_sync_time(&mut cluster, sync);
        let before = epochs(&cluster);
        cluster.world.run_for(seconds(60));
        assert_eq!(epochs(&cluster), before, "with syncs of {sync:?}");
    }
}

#[test]
fn a_leader_whose_commits_are_slow_is_not_taken_for_deaf() {
    let mut cluster = Cluster::new(1, 6, 4, Tuning::default());
    set_sync_time(&mut cluster, millis(1900));
    let (before, executor) = (epochs(&cluster), cluster.world.add_probe("executor"));
    let backup = Peer::At(cluster.address(cluster.map().ledgers[0].members[1].node));
    for id in 0..60 {
        let attempt = attempt(id, id, None, View::default()).into();
        cluster.world.send(executor, backup, Append::Detour { id, ledger: 0, attempt });
        cluster.world.run_for(seconds(if id % 6 == 5 { 12 } else { 1 }));
    }
    assert_eq!(epochs(&cluster), before);
}

#[test]
fn an_audit_passes_though_members_answer_at_different_times() {
    let mut cluster = Cluster::new(1, 3, 4, Tuning::default());
    set_sync_time(&mut cluster, millis(400));
    for _ in 0..5 {
        assert_eq!(cluster.audit(), [""; 0]);
    }
}

#[test]
fn an_audit_does_not_wait_for_a_sync_between_every_two_pieces() {
    let mut cluster = Cluster::new(1, 3, 4, Tuning { table_bytes: 64, ..Tuning::default() });
    let (executor, leader) = (cluster.world.add_probe("executor"), cluster.map().ledgers[0].members[0].node);
    for id in 0..200 {
        let attempt = attempt(id, id, None, View::default()).into();
        cluster.world.send(
            executor,
            Peer::At(cluster.address(leader)),
            Append::Submit { id, ledger: 0, attempt },
        );
        cluster.world.run_for(millis(20));
    }
    set_sync_time(&mut cluster, millis(300));
    let began = cluster.world.now();
    assert_eq!(cluster.audit(), [""; 0]);
    assert!(cluster.world.now() - began < seconds(60), "{:?}", cluster.world.now() - began);
}

#[test]
#[should_panic(expected = "the audit passes in time")]
fn known_issue_an_audit_is_late_if_every_sync_is_slow() {
    let mut cluster = Cluster::new(1, 3, 4, Tuning::default());
    set_sync_time(&mut cluster, millis(1500));
    let began = cluster.world.now();
    assert!(
        cluster.audit().is_empty() && cluster.world.now() < began + seconds(10),
        "the audit passes in time"
    );
}

#[test]
fn ledgers_do_not_fail_over_when_all_syncs_jump_to_seconds() {
    let mut cluster = Cluster::new(1, 6, 4, Tuning::default());
    let before = epochs(&cluster);
    SYNC.set((cluster.world.meter(), seconds(2)));
    cluster.world.run_for(seconds(60));
    assert_eq!(epochs(&cluster), before, "failovers that cannot help");
}

/// Each node stalls for 1.5 s of every 1.8, though its syncs are quick.
#[test]
fn ledgers_do_not_fail_over_when_all_turns_jump_to_seconds() {
    let mut cluster = Cluster::new(1, 6, 4, Tuning::default());
    let (before, hosts) = (epochs(&cluster), Vec::from_iter((0..6).map(|node| cluster.host(node))));
    hosts.iter().for_each(|&host| cluster.world.pause(host));
    for &host in hosts.iter().cycle().take(200) {
        cluster.world.resume(host);
        cluster.world.run_for(millis(300));
        cluster.world.pause(host);
    }
    hosts.iter().for_each(|&host| cluster.world.resume(host));
    cluster.world.run_for(seconds(10));
    assert_eq!(epochs(&cluster), before, "failovers that cannot help");
}

#[test]
fn ledgers_go_on_within_a_second_of_a_stall_of_every_disk() {
    for (seed, ledgers) in (0..10).flat_map(|seed| [(seed, 1), (seed, 4)]) {
        let mut cluster = Cluster::new(seed, 6, ledgers, Tuning::default());
        cluster.world.run_for(seconds(10) + millis(13 * seed));
        let (before, end) = (epochs(&cluster), cluster.world.now() + seconds(5));
        STALLED.set(Some(BTreeSet::new()));
        while cluster.world.now() < end {
            SYNC.set((cluster.world.meter(), end - cluster.world.now()));
            cluster.world.run_for(millis(5));
        }
        SYNC.take();
        let executor = cluster.world.add_probe("executor");
        for (ledger, epoch) in (0..).zip(cluster.map().ledgers) {
            let (id, leader) = (u64::from(ledger), Peer::At(cluster.address(epoch.members[0].node)));
            let attempt = attempt(id, id, None, View::default()).into();
            cluster.world.send(executor, leader, Append::Submit { id, ledger, attempt });
        }
        cluster.world.run_for(seconds(1));
        let is_saved = |(_, message): &(Peer, Message)| {
            matches!(message, Message::Append(Append::Verdict { verdict: Verdict::Saved(_), .. }))
        };
        assert_eq!(cluster.world.received(executor).into_iter().filter(is_saved).count(), ledgers);
        cluster.world.run_for(seconds(10));
        assert_eq!(epochs(&cluster), before, "seed {seed}, with {ledgers} ledgers");
    }
}

#[test]
fn a_frozen_node_is_replaced_within_a_second_though_it_has_many_ledgers() {
    let mut cluster = Cluster::new(1, 4, 16, Tuning::default());
    set_sync_time(&mut cluster, millis(4));
    cluster.world.pause(cluster.host(0));
    cluster.world.run_for(seconds(1));
    let map = cluster.map();
    assert!(map.ledgers.iter().flat_map(|epoch| &epoch.members).all(|member| member.node != 0));
}

#[test]
fn a_node_that_has_died_is_replaced_though_the_others_have_stalled_twice() {
    for place in 0..3 {
        let mut cluster = Cluster::new(1, 6, 1, Tuning::default());
        let victim = cluster.map().ledgers[0].members[place].node;
        for _ in 0..2 {
            cluster.world.run_for(millis(20));
            (0..6).for_each(|node| cluster.world.pause(cluster.host(node)));
            cluster.world.run_for(seconds(8));
            (0..6).filter(|&node| node != victim).for_each(|node| cluster.world.resume(cluster.host(node)));
        }
        cluster.world.run_for(seconds(5));
        assert!(cluster.map().ledgers[0].members.iter().all(|it| it.node != victim), "at place {place}");
    }
}

/// Each node runs for 100 to 500 ms at a time, and then stalls for a span from this range.
#[test]
#[ignore = "prints a table for journal/bugs/failovers-feed-each-other.md"]
fn epochs_under_random_stalls() {
    for stalls in [100..500, 500..2500, 2000..8000] {
        let epochs = [1, 2, 3].map(|seed| {
            let mut cluster = Cluster::new(seed, 6, 4, Tuning::default());
            let (before, mut turns) = (epochs(&cluster), [(Duration::ZERO, true); 6]);
            for _ in 0..6000 {
                for (node, (until, is_stalled)) in (0..).zip(&mut turns) {
                    let (host, now) = (cluster.host(node), cluster.world.now());
                    if now >= *until {
                        *is_stalled = !*is_stalled;
                        let span = if *is_stalled { stalls.clone() } else { 100..500 };
                        *until = now + millis(cluster.world.random().within(span));
                        if *is_stalled { cluster.world.pause(host) } else { cluster.world.resume(host) }
                    }
                }
                cluster.world.run_for(millis(10));
            }
            epochs(&cluster) - before
        });
        println!("stalls of {stalls:?} ms: {epochs:?}");
    }
}
