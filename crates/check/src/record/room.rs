//! The clients of one room: writers and readers with sessions, who pass tokens to each other, and a
//! stranger who has none, or only stale ones.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use tokio::task::{JoinSet, spawn_local};

use super::caller::{Call, Caller, Token};
use super::generate;
use crate::history::{Attempt, Id, Purpose};
use crate::plan::WRITERS;

const READERS: usize = 2;
/// How many finished writes are kept to be sent again.
const ARCHIVE: usize = 256;

pub struct Room {
    name: String,
    caller: Rc<Caller>,
    pause: Duration,
    written: Cell<[u32; WRITERS]>,
    /// Each session's newest token, for others to take.
    tokens: RefCell<[Option<Token>; WRITERS + READERS]>,
    /// Replaced ever more rarely, so that it holds writes of every age.
    archive: RefCell<Vec<(Id, Call)>>,
}

impl Room {
    pub fn new(name: String, caller: Rc<Caller>, pause_ms: u64) -> Room {
        let pause = Duration::from_millis(pause_ms);
        Room {
            name,
            caller,
            pause,
            written: Cell::default(),
            tokens: RefCell::default(),
            archive: RefCell::default(),
        }
    }

    pub fn open(self: &Rc<Self>, tasks: &mut JoinSet<()>, rng: &mut Rng) {
        for number in 0..WRITERS + READERS {
            tasks.spawn_local(
                Session { room: self.clone(), number, tokens: Vec::new(), rng: rng.fork() }.run(),
            );
        }
        let (room, mut rng) = (self.clone(), rng.fork());
        tasks.spawn_local(async move {
            while room.rest(&mut rng).await {
                let mut call = room.stranger(&mut rng);
                // Someone who has been away, with a token that may be older than any history.
                if let Some((_, old)) = room.archive.borrow().get(rng.usize(..ARCHIVE * 4)) {
                    call.tokens.clone_from(&old.tokens);
                }
                room.caller.call(&call).await;
            }
        });
    }

    /// Reads everything twice, through different gateways and executors.
    pub fn audit(self: &Rc<Self>, tasks: &mut JoinSet<()>) {
        for _ in 0..2 {
            let (room, mut rng) = (self.clone(), Rng::new());
            tasks.spawn_local(async move {
                for plan in generate::audit(&room.name, room.written.get()) {
                    let call = Call { purpose: Purpose::Audit, plan, ..room.stranger(&mut rng) };
                    let Some(_) = room.caller.call(&call).await else { break };
                }
            });
        }
    }

    /// Half of all requests follow the last at once, which is when races are closest.
    async fn rest(&self, rng: &mut Rng) -> bool {
        if rng.bool() {
            tokio::time::sleep(self.pause.mul_f64(4.0 * rng.f64())).await;
        }
        !self.caller.is_stopping()
    }

    /// A read without a token, on a random route.
    fn stranger(&self, rng: &mut Rng) -> Call {
        Call {
            purpose: Purpose::Read,
            function: "read",
            key: String::new(),
            plan: generate::read(rng, &self.name, self.written.get()),
            tokens: Vec::new(),
            gateway: rng.usize(..self.caller.gateway_count()),
            affinity: rng.u16(..).to_string(),
            copies: 1,
        }
    }
}

struct Session {
    room: Rc<Room>,
    /// The writers come first.
    number: usize,
    tokens: Vec<Token>,
    rng: Rng,
}

impl Session {
    async fn run(mut self) {
        while self.room.rest(&mut self.rng).await {
            while self.rng.u8(..4) == 0 && self.tokens.len() < 4 {
                self.tokens.extend(self.room.tokens.borrow()[self.rng.usize(..WRITERS + READERS)].clone());
            }
            match self.rng.u8(..100) {
                0..55 if self.number < WRITERS => self.write().await,
                55..60 => self.send_again().await,
                60..65 => self.read_twice_at_once().await,
                _ => {
                    let call = self.read();
                    self.send(&call).await;
                }
            }
        }
    }

    /// A read in this session, mostly by its usual route.
    fn read(&mut self) -> Call {
        let mut call = Call { tokens: self.tokens.clone(), ..self.room.stranger(&mut self.rng) };
        if self.rng.u8(..3) > 0 {
            (call.gateway, call.affinity) = (self.number, format!("{}/{}", self.room.name, self.number));
        }
        call
    }

    async fn send(&mut self, call: &Call) -> Option<Attempt> {
        let answer = self.room.caller.call(call).await?;
        if let Some(token) = token_of(&answer) {
            // An answer's token replaces those that were sent, and only those.
            self.tokens.retain(|held| call.tokens.iter().all(|sent| sent.from != held.from));
            self.tokens.push(token.clone());
            self.room.tokens.borrow_mut()[self.number] = Some(token);
        }
        Some(answer)
    }

    async fn read_twice_at_once(&mut self) {
        let (first, second, caller) = (self.read(), self.read(), self.room.caller.clone());
        let (_, other) = tokio::join!(self.send(&first), caller.call(&second));
        self.tokens.extend(other.as_ref().and_then(token_of));
    }

    async fn write(&mut self) {
        let room = self.room.clone();
        let (function, plan) = generate::write(&mut self.rng, &room.name, room.written.get(), self.number);
        let key = match self.rng.u8(..10) {
            0 => format!("not a uuid {}", fastrand::u64(..)),
            _ => uuid::Uuid::now_v7().to_string(),
        };
        let copies = if self.rng.u8(..8) == 0 { 3 } else { 1 };
        let call = Call { purpose: Purpose::Write, function, key, plan, copies, ..self.read() };
        let Some(answer) = self.send(&call).await else { return };
        if answer.status == Some(200) {
            let mut written = room.written.get();
            written[self.number] += 1;
            room.written.set(written);
            if call.plan.is_barrier(function) {
                self.look_everywhere();
            }
        }
        let (archive, total) = (&mut room.archive.borrow_mut(), room.written.get().iter().sum::<u32>());
        if archive.len() < ARCHIVE {
            archive.push((answer.operation, call));
        } else if let Some(place) = archive.get_mut(self.rng.usize(..=total as usize / 4)) {
            *place = (answer.operation, call);
        }
    }

    /// The moment a barrier is acknowledged, strangers look through every gateway.
    fn look_everywhere(&mut self) {
        for gateway in 0..self.room.caller.gateway_count() {
            let (caller, call) =
                (self.room.caller.clone(), Call { gateway, ..self.room.stranger(&mut self.rng) });
            spawn_local(async move { caller.call(&call).await });
        }
    }

    /// Sends a finished write of any age and any writer once more, with or without a token.
    async fn send_again(&mut self) {
        let Some((id, old)) = self.rng.choice(&*self.room.archive.borrow()).cloned() else { return };
        let Call { function, key, plan, .. } = old;
        let mut call = Call { purpose: Purpose::Replay(id), function, key, plan, ..self.read() };
        if self.rng.bool() {
            call.tokens.clear();
        }
        if self.rng.u8(..4) == 0 {
            call.purpose = Purpose::Reuse(id);
            call.plan.parallel = !call.plan.parallel;
        }
        self.send(&call).await;
    }
}

fn token_of(answer: &Attempt) -> Option<Token> {
    (!answer.token.is_empty()).then(|| Token { from: answer.id, text: answer.token.clone() })
}
