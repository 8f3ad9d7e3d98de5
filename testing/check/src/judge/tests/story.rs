//! How the tests write a history by hand.

use serde_json::{Value, json};

use crate::history::{Attempt, History, Id, Operation, Purpose, SECOND};
use crate::judge::{Graph, findings};
use crate::plan::{Cell, Change, Look, Mark, Plan, WRITERS, WritePlan};
use crate::promises::PROMISES;

pub const DRAW: i64 = 7;
pub const ANN: usize = 0;
pub const BOB: usize = 1;

/// Two writers matter here, Ann and Bob. Operations run one after another, a second apart.
#[derive(Default)]
pub struct Story {
    pub history: History,
    pub written: [u32; WRITERS],
}

pub fn mark(writer: usize, number: u32) -> Mark {
    Mark(writer, number, DRAW)
}

pub fn put(cell: Cell, amount: i64) -> Change {
    Change { cell, amount, removes: false }
}

pub fn remove(cell: Cell) -> Change {
    Change { cell, amount: 0, removes: true }
}

pub fn view(seen: [u32; 2], values: &[Value]) -> Value {
    let clock =
        |writer: usize| seen.get(writer).filter(|&&number| number > 0).map(|&number| mark(writer, number));
    let clocks: Vec<_> = (0..WRITERS).map(clock).collect();
    json!({"clocks": clocks, "edition": 0, "now": 0, "id": uuid::Uuid::now_v7().to_string(), "values": values})
}

impl Story {
    pub fn add(&mut self, purpose: Purpose, function: &str, plan: Plan, body: Value) -> Id {
        let id = self.history.operations.len() as Id;
        let (began, function) = (id * SECOND, function.to_owned());
        self.history.operations.push(Operation {
            id,
            began,
            purpose,
            function,
            key: String::new(),
            plan,
            tokens_from: vec![],
            to_restored: false,
        });
        let (status, token, body) = (Some(200), "token".to_owned(), body.to_string());
        self.history.attempts.push(Attempt {
            id,
            operation: id,
            gateway: 0,
            sent: began,
            ended: began + 1,
            status,
            token,
            body,
        });
        id
    }

    pub fn call(&mut self, function: &str, writer: usize, seen: [u32; 2], changes: &[Change]) -> Id {
        self.written[writer] += 1;
        let write = WritePlan {
            writer,
            number: self.written[writer],
            changes: changes.to_vec(),
            ..Default::default()
        };
        let mut after = seen;
        after[writer] = write.number;
        let plan =
            Plan { write: Some(write), guard: (function == "guarded").then(String::new), ..Plan::default() };
        self.add(
            Purpose::Write,
            function,
            plan,
            json!({"draw": DRAW, "before": [view(seen, &[])], "after": [view(after, &[])]}),
        )
    }

    pub fn write(&mut self, writer: usize, seen: [u32; 2], changes: &[Change]) -> Id {
        self.call("write", writer, seen, changes)
    }

    pub fn read(&mut self, seen: [u32; 2]) -> Id {
        self.add(Purpose::Read, "read", Plan::default(), json!({"before": [view(seen, &[])]}))
    }

    pub fn look(&mut self, seen: [u32; 2], look: Look, value: Value) {
        let plan = Plan { looks: vec![look], ..Plan::default() };
        self.add(Purpose::Read, "read", plan, json!({"before": [view(seen, &[value])]}));
    }

    pub fn last_attempt(&mut self) -> &mut Attempt {
        self.history.attempts.last_mut().unwrap()
    }

    pub fn answer_instead(&mut self, status: u16, code: &str, detail: &str) {
        self.last_attempt().status = Some(status);
        self.last_attempt().body = json!({"code": code, "detail": detail, "retryable": false}).to_string();
    }

    pub fn send_tokens(&mut self, operation: Id, from: &[Id]) {
        self.history.operations[operation as usize].tokens_from = from.to_vec();
    }

    pub fn broken(&self) -> Vec<&'static str> {
        let all = findings(&Graph::of(&self.history));
        PROMISES
            .iter()
            .zip(all)
            .filter(|(_, found)| found.broken > 0)
            .map(|(promise, _)| promise.name)
            .collect()
    }
}

/// Tells the story, then ends it as a good run ends, and lists the promises that it broke.
pub fn broken_by(tell: impl FnOnce(&mut Story)) -> Vec<&'static str> {
    let mut story = Story::default();
    tell(&mut story);
    let all = |story: &Story| [story.written[ANN], story.written[BOB]];
    for function in ["write", "barrier", "guarded"] {
        story.call(function, ANN, all(&story), &[]);
    }
    story.add(Purpose::Audit, "read", Plan::default(), json!({"before": [view(all(&story), &[])]}));
    story.broken()
}

/// Ann and Bob make these changes concurrently, and readers who see both get these values.
pub fn merged(ann: Change, bob: Change, look: Look, values: &[Value]) -> Vec<&'static str> {
    broken_by(|story| {
        story.write(ANN, [0, 0], &[ann]);
        story.write(BOB, [0, 0], &[bob]);
        values.iter().for_each(|value| story.look([1, 1], look, value.clone()));
    })
}

/// The same, but Bob saw Ann's change.
pub fn in_turn(ann: Change, bob: Change, look: Look, value: Value) -> Vec<&'static str> {
    broken_by(|story| {
        story.write(ANN, [0, 0], &[ann]);
        story.write(BOB, [1, 0], &[bob]);
        story.look([1, 1], look, value);
    })
}
