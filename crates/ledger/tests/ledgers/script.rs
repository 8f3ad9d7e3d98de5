//! The steps that short tests are written in: one ledger, one writer and one follower, all by hand.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{LedgerId, Stamp, Time, View};
use hence_lattice::Span;
use hence_ledger::Tuning;
use hence_simnet::Fate;
use hence_wire::map::{Epoch, NodeId};
use hence_wire::message::append::{Append, Attempt, Verdict};
use hence_wire::message::oversee::Oversee;
use hence_wire::message::publish::Publish;
use hence_wire::message::replicate::{Replicate, Step};
use hence_wire::{Address, Message, Peer};

use crate::client::{attempt, key_of};
use crate::cluster::{Cluster, millis, seconds};

pub struct Script {
    cluster: Cluster,
    writer: Address,
    follower: Address,
    attempts: u64,
}

/// What the follower has been sent.
#[derive(Debug, Default, PartialEq)]
pub struct Published {
    pub keys: Vec<u64>,
    pub closed: Time,
    pub trimmed: bool,
}

/// Files that fill after a few entries.
pub fn small() -> Tuning {
    Tuning { segment_bytes: 2048, table_bytes: 1024, recent_bytes: 256, ..Tuning::default() }
}

impl Script {
    pub fn new(nodes: u32, tuning: Tuning) -> Script {
        Script::with_ledgers(nodes, 1, tuning)
    }

    pub fn with_ledgers(nodes: u32, ledgers: usize, tuning: Tuning) -> Script {
        let mut cluster = Cluster::new(1, nodes, ledgers, tuning);
        let [writer, follower] = ["writer", "follower"].map(|name| cluster.world.add_probe(name));
        Script { cluster, writer, follower, attempts: 0 }
    }

    pub fn epoch(&self) -> Epoch {
        self.map().ledgers[0].clone()
    }

    /// The leader first.
    pub fn members(&self) -> [NodeId; 3] {
        std::array::from_fn(|place| self.epoch().members[place].node)
    }

    pub fn wait(&mut self, span: Duration) {
        self.world.run_for(span);
    }

    pub fn wall(&self) -> Time {
        hence_simnet::GENESIS + self.world.now()
    }

    pub fn await_next_epoch(&mut self) {
        let (registry, current) = (self.registry.clone(), self.epoch().number);
        assert!(self.world.run_until(seconds(5), |_| registry.borrow().map.ledgers[0].number > current));
    }

    /// Holds back the steps on their way to a node that `held` picks, until `release`.
    pub fn hold(&mut self, held: impl Fn(NodeId, &Step) -> bool + 'static) {
        let hosts = self.hosts.clone();
        self.world.set_filter(move |envelope| {
            let to = hosts.iter().position(|host| host.address(1) == envelope.to);
            match (to, envelope.message) {
                (Some(to), Message::Replicate(Replicate { step, .. })) if held(to as NodeId, step) => {
                    Fate::Hold
                }
                _ => Fate::Deliver,
            }
        });
    }

    pub fn release(&mut self) {
        self.world.clear_filter();
    }

    pub fn destroy(&mut self, node: NodeId) {
        let host = self.host(node);
        self.world.cut_power(host);
        self.disk(node).wipe();
    }

    pub fn tell(&mut self, node: NodeId, message: impl Into<Message>) {
        let (follower, to) = (self.follower, Peer::At(self.address(node)));
        self.world.send(follower, to, message);
    }

    /// `hence ledger recover 0`.
    pub fn recover(&mut self) {
        self.order_recovery();
        self.await_next_epoch();
    }

    /// Checks that the ledger asks for an operator because two of its disks are lost or old, and then gives the order.
    #[track_caller]
    pub fn recover_from_the_last_disk(&mut self) {
        self.wait(seconds(2));
        let waiting_for = self.waiting_for();
        assert!(waiting_for.iter().any(|it| it.contains("has lost the latest disks")), "{waiting_for:?}");
        self.recover();
    }

    pub fn order_recovery(&mut self) {
        let epoch = self.epoch().number;
        (0..self.hosts.len() as NodeId)
            .for_each(|node| self.tell(node, Oversee::Recover { ledger: 0, epoch }));
    }

    /// `hence found`, which repeats its order for as long as it waits.
    pub fn try_to_found(&mut self, patience_s: u32) {
        for _ in 0..patience_s {
            (0..self.hosts.len() as NodeId).for_each(|node| self.tell(node, Oversee::Found));
            self.wait(seconds(1));
        }
    }

    /// A new attempt at request `key`, which has seen nothing.
    pub fn attempt(&mut self, key: u64) -> Attempt {
        self.attempts += 1;
        attempt(key, self.attempts, None, View::default())
    }

    pub fn submit(&mut self, node: NodeId, attempt: Attempt) {
        let (writer, to) = (self.writer, Peer::At(self.address(node)));
        self.world.send(writer, to, Append::Submit { id: 0, ledger: 0, attempt: Arc::new(attempt) });
    }

    /// Sends an attempt to the leader of any ledger.
    pub fn submit_to(&mut self, ledger: LedgerId, attempt: Attempt) {
        let leader = self.map().ledgers[usize::from(ledger)].members[0].node;
        let (writer, to) = (self.writer, Peer::At(self.address(leader)));
        self.world.send(writer, to, Append::Submit { id: 0, ledger, attempt: Arc::new(attempt) });
    }

    pub fn verdicts(&mut self) -> Vec<Verdict> {
        let verdict = |(_, message)| match message {
            Message::Append(Append::Verdict { verdict, .. }) => verdict,
            other => panic!("the writer got {other:?}"),
        };
        self.cluster.world.received(self.writer).into_iter().map(verdict).collect()
    }

    /// Sends an attempt to whoever leads, again and again. `NotNow` if two seconds bring no better.
    pub fn ask(&mut self, attempt: Attempt) -> Verdict {
        self.verdicts();
        for _ in 0..100 {
            self.submit(self.members()[0], attempt.clone());
            for _ in 0..10 {
                self.wait(millis(2));
                if let Some(verdict) = self
                    .verdicts()
                    .into_iter()
                    .find(|it| !matches!(it, Verdict::NotNow | Verdict::DateUnchecked))
                {
                    return verdict;
                }
            }
        }
        Verdict::NotNow
    }

    pub fn request(&mut self, key: u64) -> Verdict {
        let attempt = self.attempt(key);
        self.ask(attempt)
    }

    #[track_caller]
    pub fn write(&mut self, key: u64) -> Stamp {
        stamp_of(self.request(key))
    }

    #[track_caller]
    pub fn expect_receipt(&mut self, key: u64, stamp: Stamp) {
        let verdict = self.request(key);
        assert!(matches!(&verdict, Verdict::Earlier { token, .. } if token.contains(stamp)), "{verdict:?}");
    }

    /// Keys from zero were saved with these stamps. All must still be there, and one more write must
    /// succeed with no registry and no further epoch.
    pub fn expect_second_epoch_to_carry_on(&mut self, stamps: Vec<Stamp>) {
        let next = stamps.len() as u64;
        self.registry.borrow_mut().down = true;
        self.write(next);
        (0..).zip(stamps).for_each(|(key, stamp)| self.expect_receipt(key, stamp));
        assert_eq!(self.replay().keys, Vec::from_iter(0..=next));
        assert_eq!((self.epoch().number, self.audit()), (2, Vec::new()));
    }

    /// Follows the leader from the very start.
    pub fn follow(&mut self, spans: Vec<Span>) {
        self.tell(
            self.members()[0],
            Publish::Follow {
                ledger: 0,
                ledgers: 1,
                epoch: u64::MAX,
                stream: 0,
                after: Some(Time::ZERO),
                spans,
            },
        );
    }

    pub fn published(&mut self) -> Published {
        let mut published = Published::default();
        for (_, message) in self.cluster.world.received(self.follower) {
            match message {
                Message::Publish(Publish::Records { through, records, .. }) => {
                    published.keys.extend(records.iter().map(|record| key_of(record)));
                    published.closed = through;
                }
                Message::Publish(Publish::Trimmed { .. }) => published.trimmed = true,
                _ => {}
            }
        }
        published
    }

    pub fn replay(&mut self) -> Published {
        self.published();
        self.follow(vec![Span::ALL]);
        self.wait(millis(100));
        self.published()
    }
}

#[track_caller]
pub fn stamp_of(verdict: Verdict) -> Stamp {
    match verdict {
        Verdict::Saved(stamp) => stamp,
        Verdict::Earlier { token, .. } => *token.references().last().expect("its own record"),
        other => panic!("not saved: {other:?}"),
    }
}

impl Deref for Script {
    type Target = Cluster;
    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Script {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}
