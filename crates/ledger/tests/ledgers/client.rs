//! A machine that writes as executors do and follows as stores do, and the history that judges it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use hence_causal::{LedgerId, Stamp, Time, View};
use hence_follow::{Follower, Uplink};
use hence_lattice::{Family, Kind, Op, Record, Span, Write};
use hence_wire::map::{NodeId, Role};
use hence_wire::message::append::{Append, Attempt, Claim, Issued, Purpose, Verdict};
use hence_wire::message::invoke::Outcome;
use hence_wire::{Io, Machine, Message, Moment, Peer};

use crate::cluster::{Cluster, millis};

const IN_FLIGHT: usize = 8;

/// An attempt at request `key`. Its record and its outcome both say which attempt it was.
pub fn attempt(key: u64, mark: u64, guard: Option<u128>, view: View) -> Attempt {
    let mark = mark.to_string();
    let op = Op::Assign(Some(mark.as_str().into()));
    let family = Family::new("app", "marks", Kind::Register);
    Attempt {
        guard,
        outcome: Outcome::Returned(mark.as_str().into()),
        ..Attempt::new(
            Claim { key: key.into(), fingerprint: key, issued: Issued::Unknown },
            view,
            Purpose::commit(vec![Write { family, op, ids: [key.to_string().into()].into() }]),
        )
    }
}

pub fn key_of(record: &Record) -> u64 {
    record.writes[0].ids[0].parse().expect("ids are keys")
}

fn guard_of(key: u64) -> Option<u128> {
    key.is_multiple_of(5).then_some(u128::from(key % 3))
}

#[derive(Default)]
pub struct History {
    /// The stamp that each request was told that it has.
    pub acknowledged: BTreeMap<u64, Stamp>,
    /// What each client has been handed by its follower, and how far.
    streams: Vec<(Time, Vec<Arc<Record>>)>,
    pub stopped: bool,
    pub unanswered: usize,
}

impl History {
    pub fn frontier(&self) -> Time {
        self.streams.iter().map(|(frontier, _)| *frontier).min().unwrap_or_default()
    }

    fn acknowledge(&mut self, key: u64, stamp: Stamp) {
        assert_eq!(*self.acknowledged.entry(key).or_insert(stamp), stamp, "request {key} was applied twice");
    }

    /// To be called once every request has been answered and every follower has caught up.
    pub fn check(&self) {
        let mut expected: Vec<(Stamp, u64)> = self.acknowledged.iter().map(|(&key, &at)| (at, key)).collect();
        expected.sort();
        for (_, records) in &self.streams {
            let published: Vec<_> = records.iter().map(|record| (record.stamp(), key_of(record))).collect();
            let difference = published.iter().zip(&expected).find(|(one, other)| one != other);
            assert_eq!((difference, published.len()), (None, expected.len()), "published, and acknowledged");
            assert!(*records == self.streams[0].1, "followers differ");
        }
        let mut guards = BTreeMap::new();
        for record in &self.streams[0].1 {
            assert!(record.stamp().time() > record.origin.view.ceiling());
            let last = guard_of(key_of(record)).and_then(|guard| guards.insert(guard, record.stamp()));
            assert!(last.is_none_or(|last| record.origin.view.contains(last)), "{record:?} missed {last:?}");
        }
    }
}

pub struct Client {
    index: usize,
    history: Rc<RefCell<History>>,
    uplink: Uplink,
    follower: Follower,
    token: View,
    /// By key: when to send it again.
    pending: BTreeMap<u64, Moment>,
    done: Vec<u64>,
    fetching: BTreeMap<Stamp, u64>,
    next_request: Moment,
    epochs: u64,
}

impl Client {
    pub fn start(cluster: &mut Cluster, history: &Rc<RefCell<History>>) -> hence_simnet::Host {
        let index = history.borrow().streams.len();
        history.borrow_mut().streams.push(Default::default());
        let client = Client {
            index,
            history: history.clone(),
            uplink: Uplink::new(cluster.identity(1000 + index as NodeId), Role::Store),
            follower: Follower::new(Some(Time::ZERO), vec![Span::ALL]),
            token: View::default(),
            pending: BTreeMap::new(),
            done: Vec::new(),
            fetching: BTreeMap::new(),
            next_request: Moment(0),
            epochs: 0,
        };
        let host = cluster.world.add_host(format!("client{index}"));
        cluster.world.start(host, host.address(1), client);
        host
    }

    fn verdict(&mut self, key: u64, verdict: Verdict, io: &mut dyn Io) {
        let stamp = match verdict {
            Verdict::Saved(stamp) => stamp,
            Verdict::Earlier { token, .. } => *token.references().last().expect("its own record"),
            Verdict::Behind(token) => {
                self.token.join(&token);
                return self.send_again(key, io.now());
            }
            Verdict::NotNow => return self.send_again(key, io.now() + millis(10)),
            other => panic!("request {key} got {other:?}"),
        };
        self.history.borrow_mut().acknowledge(key, stamp);
        if self.pending.remove(&key).is_some() {
            self.history.borrow_mut().unanswered -= 1;
            self.done.push(key);
            self.token.include(stamp);
        }
        // Any node at all must answer with this very record, or with nothing.
        let nodes: Vec<_> = self.uplink.map().expect("it has sent").with_role(Role::Ledger).collect();
        self.fetching.insert(stamp, key);
        let (_, address) = nodes[io.random() as usize % nodes.len()];
        io.send(Peer::At(address), Append::Fetch(stamp).into());
    }

    fn send_again(&mut self, key: u64, when: Moment) {
        self.pending.entry(key).and_modify(|due| *due = when);
    }

    fn begin_request(&mut self, io: &mut dyn Io) {
        let draw = io.random();
        let old =
            self.done.get((draw >> 8) as usize % (self.done.len() + 1)).filter(|_| draw.is_multiple_of(6));
        if self.pending.insert(old.copied().unwrap_or(draw >> 8), io.now()).is_none() {
            self.history.borrow_mut().unanswered += 1;
        }
    }
}

impl Machine for Client {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match message {
            Message::Control(message) => drop(self.uplink.receive(from, message, io)),
            Message::Publish(message) => self.follower.receive(message, io),
            Message::Append(Append::Verdict { id, verdict, .. }) => self.verdict(id, verdict, io),
            Message::Append(Append::Fetched(stamp, Some(record))) => {
                assert_eq!((record.stamp(), key_of(&record)), (stamp, self.fetching[&stamp]));
            }
            _ => {}
        }
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.follower.lost(peer, io);
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let (now, next) = (io.now(), self.uplink.poll(io, Default::default));
        let Some(map) = self.uplink.map().cloned() else { return next };
        assert!(!self.follower.trimmed(), "records were trimmed that a follower still needs");
        if let Some(advance) = self.follower.advance() {
            let (frontier, records) = &mut self.history.borrow_mut().streams[self.index];
            *frontier = advance.frontier;
            records.extend(advance.records);
            self.token.raise(advance.frontier);
        }
        if now >= self.next_request {
            self.next_request = now + millis(io.random() % 24);
            for _ in 0..1 + io.random() % 2 {
                if self.pending.len() < IN_FLIGHT && !self.history.borrow().stopped {
                    self.begin_request(io);
                }
            }
        }

        let epochs = map.ledgers.iter().map(|epoch| epoch.number).sum();
        let moved = std::mem::replace(&mut self.epochs, epochs) != epochs;
        for (&key, due) in self.pending.iter_mut().filter(|(_, due)| moved || now >= **due) {
            *due = now + millis(200);
            let ledger = (guard_of(key).unwrap_or(key.into()) % map.ledgers.len() as u128) as LedgerId;
            let attempt = Arc::new(attempt(key, io.random(), guard_of(key), self.token.clone()));
            let leader = Peer::At(map.leader(ledger).expect("the ledgers have been founded"));
            io.send(leader, Append::Submit { id: key, ledger, attempt }.into());
        }
        let next = next.min(self.follower.poll(&map, io)).min(self.next_request);
        self.pending.values().copied().fold(next, Moment::min)
    }
}
