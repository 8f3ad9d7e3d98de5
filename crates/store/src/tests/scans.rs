//! Scans that outlast the stores' histories.

use std::collections::VecDeque;
use std::time::Duration;

use hence_wire::message::survey::{Digest, Selection};
use hence_wire::{Io, Machine, Message, Moment, Peer, Settings};

use super::cluster::Cluster;
use super::faults::seeds;
use crate::{Scan, ScanFailure};

/// A scan that takes only so many messages until it is allowed more.
struct Slow {
    scan: Scan,
    allowed: usize,
    waiting: VecDeque<(Peer, Message)>,
    digest: Digest,
}

impl Slow {
    fn new(scan: Scan, allowed: usize) -> Slow {
        Slow { scan, allowed, waiting: VecDeque::new(), digest: Digest::default() }
    }

    fn outcome(&self) -> Option<Result<Digest, ScanFailure>> {
        self.scan.outcome().map(|outcome| outcome.map(|()| self.digest))
    }
}

impl Machine for Slow {
    fn receive(&mut self, from: Peer, message: Message, _: &mut dyn Io) {
        self.waiting.push_back((from, message));
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.scan.lost(peer, io);
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        while let Some((from, message)) = self.waiting.pop_front_if(|_| self.allowed > 0) {
            self.allowed -= 1;
            self.scan.receive(from, message, io);
        }
        self.scan.take_pages().iter().for_each(|page| page.add_to(&mut self.digest).unwrap());
        self.scan.poll(io).min(io.now() + Duration::from_millis(10))
    }
}

#[test]
fn a_scan_goes_on_at_its_snapshot_while_two_replicas_of_three_restart() {
    for seed in seeds(2) {
        let mut cluster = Cluster::new(seed, 3, 3);
        cluster.set(Settings { store_memory_bytes: Some(200 << 10), ..cluster.map().settings });
        cluster.run(Duration::from_secs(3));
        let (status, host) = (cluster.status(), cluster.world.add_host("export"));
        let scan = |allowed| Slow::new(Scan::new(&status, Selection::ALL), allowed);
        cluster.world.start(host, host.address(1), scan(3));
        let expected = cluster.operate(scan(usize::MAX), Slow::outcome).unwrap();

        for (store, allowed) in [(0, 2), (1, usize::MAX)] {
            // That is long enough for a sweep to replace the snapshot's tables.
            cluster.run(Duration::from_secs(6));
            cluster.world.kill(cluster.stores[store].0);
            cluster.start(store);
            cluster.run(Duration::from_secs(1));
            cluster.world.drive(host.address(1), |slow: &mut Slow, _| {
                assert!(slow.outcome().is_none() && slow.digest.keys > 0 && slow.digest != expected);
                slow.allowed = allowed;
            });
        }
        cluster.run(Duration::from_secs(2));
        assert_eq!(cluster.world.inspect(host.address(1)).and_then(Slow::outcome), Some(Ok(expected)));
        assert!(cluster.operate(scan(usize::MAX), Slow::outcome).is_err(), "the histories still have it");
    }
}
