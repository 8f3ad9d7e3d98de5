//! The clients of one room: writers and readers with sessions, who pass tokens to each other, and a
//! stranger who has none, or only stale ones.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::{Duration, Instant};

use fastrand::Rng;
use tokio::task::{JoinSet, spawn_local};

use super::caller::{Call, Caller, Token};
use super::{Load, Phase, generate};
use crate::history::{Attempt, Id, Micros, NOT_A_UUID, Purpose};
use crate::plan::{Plan, WRITERS};

const READERS: usize = 2;
/// How many finished writes are kept to be sent again.
const ARCHIVE: usize = 256;
/// How many requests of one room a phase may have under way, and how often it adds one for each gateway.
const PESTERING: usize = 60;
const PESTER_EVERY: Duration = Duration::from_millis(20);

pub struct Room {
    name: String,
    caller: Rc<Caller>,
    pause: Duration,
    receipt_life: Duration,
    written: Cell<[u32; WRITERS]>,
    /// Each session's newest token, for others to take.
    tokens: RefCell<[Option<Token>; WRITERS + READERS]>,
    /// Replaced ever more rarely, so that it holds writes of every age.
    archive: RefCell<Vec<Finished>>,
}

struct Finished {
    operation: Id,
    call: Call,
    began: Instant,
    answered: Micros,
}

impl Room {
    pub fn new(name: String, caller: Rc<Caller>, load: &Load) -> Room {
        Room {
            name,
            caller,
            pause: Duration::from_millis(load.pause_ms),
            receipt_life: Duration::from_secs(load.receipt_life_s),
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
        tasks.spawn_local(self.clone().pester(rng.fork()));
        let (room, mut rng) = (self.clone(), rng.fork());
        tasks.spawn_local(async move {
            while room.rest(&mut rng).await {
                let mut call = room.stranger(&mut rng);
                // Someone who has been away, with a token that may be older than any history.
                if let Some(old) = room.archive.borrow().get(rng.usize(..ARCHIVE * 4)) {
                    call.tokens.clone_from(&old.call.tokens);
                }
                room.caller.call(&call).await;
            }
        });
    }

    /// Sessions wait for their answers, and so fall silent just when a fault gets interesting. This does not.
    async fn pester(self: Rc<Self>, mut rng: Rng) {
        let mut under_way = JoinSet::new();
        while !self.caller.is_stopping() {
            tokio::time::sleep(PESTER_EVERY).await;
            while under_way.try_join_next().is_some() {}
            for gateway in (0..self.caller.gateway_count()).take(PESTERING - under_way.len()) {
                let call = match self.caller.phase() {
                    Phase::Replaying => self.replay(rng.usize(..ARCHIVE), self.stranger(&mut rng)),
                    // Only the clocks, which an executor that is cut off still has.
                    Phase::Watching => {
                        let plan = Plan { room: self.name.clone(), ..Plan::default() };
                        Some(Call { plan, ..self.stranger(&mut rng) })
                    }
                    Phase::Usual
                    | Phase::Lull
                    | Phase::Racing
                    | Phase::Tallying
                    | Phase::ClockAhead { .. } => None,
                };
                if let Some(call) = call {
                    let caller = self.caller.clone();
                    under_way.spawn_local(async move { caller.call(&Call { gateway, ..call }).await });
                }
            }
        }
        under_way.join_all().await;
    }

    /// The write at this place in the archive, sent as `like` would be.
    fn replay(&self, place: usize, like: Call) -> Option<Call> {
        let archive = self.archive.borrow();
        let Finished { operation, call, began, .. } = archive.get(place)?;
        // Such a key counts as new once its receipt has gone, and the replay may have to wait.
        if call.key.starts_with(NOT_A_UUID) && began.elapsed() > self.receipt_life / 4 {
            return None;
        }
        let Call { function, key, plan, .. } = call.clone();
        Some(Call { purpose: Purpose::Replay(*operation), function, key, plan, ..like })
    }

    /// Reads everything twice, through different gateways and executors, and replays the whole archive.
    pub fn audit(self: &Rc<Self>, tasks: &mut JoinSet<()>) {
        let (room, mut rng) = (self.clone(), Rng::new());
        tasks.spawn_local(async move {
            for call in (0..ARCHIVE).filter_map(|place| room.replay(place, room.stranger(&mut rng))) {
                let Some(_) = room.caller.call(&call).await else { break };
            }
        });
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

    /// Sends a restored cluster the writes that it must have once more, and then reads everything there.
    pub async fn audit_restored(self: Rc<Self>, caller: Rc<Caller>, after: Micros, before: Micros) {
        let mut rng = Rng::new();
        let is_owed = |&place: &usize| self.archive.borrow().get(place).is_some_and(|it| it.answered < after);
        let replays =
            (0..ARCHIVE).filter(is_owed).filter_map(|place| self.replay(place, self.stranger(&mut rng)));
        let (mut calls, purpose) = (Vec::from_iter(replays), Purpose::Restored { after, before });
        let plans = generate::audit(&self.name, self.written.get()).into_iter();
        calls.extend(plans.map(|plan| Call { purpose, plan, ..self.stranger(&mut rng) }));
        for call in calls {
            let Some(_) = caller.call(&call).await else { break };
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
                0..55 if self.number < WRITERS && self.room.caller.phase() != Phase::Lull => {
                    self.write().await
                }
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
        let (function, plan) =
            generate::write(&mut self.rng, &room.name, room.written.get(), self.number, room.caller.phase());
        let began = Instant::now();
        let key = match self.rng.u8(..10) {
            0 => format!("{NOT_A_UUID} {}", fastrand::u64(..)),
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
        let finished = Finished { operation: answer.operation, call, began, answered: answer.ended };
        if archive.len() < ARCHIVE {
            archive.push(finished);
        } else if let Some(place) = archive.get_mut(self.rng.usize(..=total as usize / 4)) {
            *place = finished;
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
        let archived = self.room.archive.borrow().len();
        let (place, like) = (self.rng.usize(..archived.max(1)), self.read());
        let Some(mut call) = self.room.replay(place, like) else { return };
        if self.rng.bool() {
            call.tokens.clear();
        }
        if let Purpose::Replay(original) = call.purpose
            && self.rng.u8(..4) == 0
        {
            call.purpose = Purpose::Reuse(original);
            call.plan.parallel = !call.plan.parallel;
        }
        self.send(&call).await;
    }
}

fn token_of(answer: &Attempt) -> Option<Token> {
    (!answer.token.is_empty()).then(|| Token { from: answer.id, text: answer.token.clone() })
}
