//! Stand-ins for executors, each with a connection of its own and a part of the load.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use hence_causal::{Time, View};
use hence_lattice::{Count, Family, Op, Text, Write};
use hence_wire::message::append::{Append, Attempt, Claim, Issued, Purpose, Verdict};
use hence_wire::{Io, Machine, Message, Moment, Peer, Table};

use crate::{Keys, Shared};

/// Arrivals are rounded up to this, as a gateway's window does.
const GRAIN: Duration = Duration::from_millis(1);
const RETRY: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub enum Mix {
    /// One register, of so many bytes.
    Register(usize),
    /// Murmurline's mutations in the evening. A post goes to 100 inboxes on average.
    Evening,
}

impl Mix {
    fn draw(&self, io: &mut dyn Io) -> Vec<Write> {
        let one =
            |family: u64, op, id: &Text| Write { family: Family(!family), op, ids: [id.clone()].into() };
        let user = |draw: u64| {
            Text::from_iter((0..7).map(|digit| char::from(b'0' + (draw >> (8 * digit)) as u8 % 10)))
        };
        let (author, post) = (user(io.random()), Text::from(format!("{:021x}", io.random())));
        match (self, io.random() % 100) {
            (&Mix::Register(bytes), _) => {
                vec![one(0, Op::Assign(Some("7".repeat(bytes).as_str().into())), &post)]
            }
            (_, 0..70) => vec![one(1, Op::Add(Count(1)), &post)],
            (_, 70..85) => vec![one(2, Op::Insert(user(io.random())), &author)],
            _ => {
                let text = String::from_iter((0..10).map(|_| format!("{:x} ", io.random())));
                let append = Op::Append { entry: format!("{post:?}").as_str().into(), keep: 200 };
                let ids = (0..1 + io.random() % 199).map(|_| user(io.random())).collect();
                vec![
                    one(3, Op::Assign(Some(text.as_str().into())), &post),
                    one(4, append.clone(), &author),
                    Write { family: Family(!5), op: append, ids },
                    one(6, Op::Raise(1e12), &author),
                ]
            }
        }
    }
}

/// Real keys are hashes, and take all of their 16 bytes.
pub fn attempt(issued: Issued, writes: Vec<Write>, io: &mut dyn Io) -> Arc<Attempt> {
    let key = u128::from(io.random()) << 64 | u128::from(io.random());
    Arc::new(Attempt::new(
        Claim { key, fingerprint: io.random(), issued },
        View::at(Time(io.wall().0 / 2)),
        Purpose::commit(writes),
    ))
}

pub struct Writer {
    shared: Arc<Mutex<Shared>>,
    rate: f64,
    /// Arrivals are dropped while this many are unanswered.
    window: usize,
    mix: Mix,
    next: Moment,
    /// Each attempt, and when it was due.
    pending: Table<u64, (Arc<Attempt>, Moment)>,
    latencies: Vec<(Instant, Duration)>,
    epoch: u64,
    retry_at: Moment,
}

impl Writer {
    pub fn new(shared: Arc<Mutex<Shared>>, rate: f64, window: usize, mix: Mix) -> Writer {
        let (pending, latencies) = Default::default();
        Writer {
            shared,
            rate,
            window,
            mix,
            next: Moment(0),
            pending,
            latencies,
            epoch: 0,
            retry_at: Moment::NEVER,
        }
    }
}

impl Machine for Writer {
    fn receive(&mut self, _: Peer, message: Message, io: &mut dyn Io) {
        match message {
            Message::Append(Append::Verdict { verdict: Verdict::NotNow, .. }) => {
                self.retry_at = io.now() + RETRY
            }
            Message::Append(Append::Verdict { id, .. }) => {
                let took = self.pending.remove(&id).map(|(_, due)| io.now().since(due));
                self.latencies.extend(took.map(|took| (Instant::now() - took, took)));
            }
            _ => {}
        }
    }

    fn lost(&mut self, _: Peer, io: &mut dyn Io) {
        self.retry_at = io.now() + RETRY;
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        let (now, mut shared) = (io.now(), self.shared.lock().unwrap());
        shared.receipts += self.latencies.len() as u64;
        shared.unanswered -= self.latencies.len();
        shared.latencies.append(&mut self.latencies);
        let (keys, epoch) = (shared.keys, shared.map.ledgers[0].number);
        let Some(leader) = shared.map.leader(0).map(Peer::At) else { return now + RETRY };
        drop(shared);

        if std::mem::replace(&mut self.epoch, epoch) != epoch || now >= self.retry_at {
            self.retry_at = Moment::NEVER;
            for (&id, (attempt, _)) in &self.pending {
                io.send(leader, Append::Submit { id, ledger: 0, attempt: attempt.clone() }.into());
            }
        }
        let Some(keys) = keys else {
            self.next = now + 10 * RETRY;
            return self.next;
        };
        let before = self.pending.len();
        if self.next == Moment(0) {
            self.next = now;
        }
        while self.next <= now && self.pending.len() < self.window {
            let issued = if let Keys::Dated = keys { Issued::Dated(io.wall()) } else { Issued::Unknown };
            let (id, attempt) = (io.random(), attempt(issued, self.mix.draw(io), io));
            self.pending.insert(id, (attempt.clone(), self.next));
            io.send(leader, Append::Submit { id, ledger: 0, attempt }.into());
            let gap = -(1.0 - io.random() as f64 / 2f64.powi(64)).ln() / self.rate;
            self.next = self.next + Duration::from_secs_f64(gap.min(1.0));
        }
        self.shared.lock().unwrap().unanswered += self.pending.len() - before;
        self.next = self.next.max(now);
        Moment((self.next.0 + 1).next_multiple_of(GRAIN.as_micros() as u64)).min(self.retry_at)
    }
}
