//! Clients of live queries. Each keeps one call waiting for a few queries, and asks again with every answer.
//!
//! The next write to a key would hide that the last one woke nobody. So most of them watch one request's mark, which
//! is written once, and begin just as that request does. Most wait for longer than a run lasts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hence_causal::Signer;
use hence_simnet::Random;
use hence_wire::message::invoke::Outcome;
use serde_json::{Value, json};

use super::program::{self, Family, Function, Part, Step};
use super::{Call, Mix, Response};
use crate::history::History;
use crate::history::watches::{Delivery, Watch};

/// Their sends are numbered from here, apart from the other clients'.
pub const FIRST_SEND: usize = 1 << 40;
const MAX_OPEN: usize = 60;

struct Watcher {
    token: String,
    digests: Vec<Value>,
    gateway: usize,
    /// It leaves after so many changes.
    changes_left: usize,
    /// How many answers the other clients had had when it last asked.
    answers_before: usize,
}

pub struct Watchers {
    mix: Mix,
    signer: Signer,
    random: Random,
    /// By their places among the history's watches.
    open: BTreeMap<usize, Watcher>,
    agenda: BTreeSet<(Duration, usize)>,
    /// Whose each send was.
    sends: Vec<usize>,
    /// The last that another client got.
    pub latest_token: String,
}

impl Watchers {
    pub fn new(mix: Mix, signer: Signer, random: Random) -> Watchers {
        let mix = Mix { functions: vec![Function::Query], ..mix };
        let (open, agenda, sends, latest_token) = Default::default();
        Watchers { mix, signer, random, open, agenda, sends, latest_token }
    }

    /// The watches that have not been stopped.
    pub fn open(&self) -> Vec<usize> {
        self.open.keys().copied().collect()
    }

    /// Now and then begins to watch, as another client sends this request.
    pub fn notice(&mut self, request: usize, now: Duration, history: &mut History) {
        let writes = matches!(history.requests[request].program.steps.last(), Some(Step::Write { .. }));
        if self.open.len() >= MAX_OPEN {
            return;
        }
        if self.random.one_in(60) {
            let count = 1 + self.random.below(4);
            let queries = (0..count).map(|_| self.mix.program(0, &mut self.random).steps).collect();
            let changes = self.random.pick(&[5, usize::MAX]);
            self.begin(queries, changes, now, history);
        } else if writes && self.random.one_in(3) {
            let query = self.read_mark(request);
            self.begin(vec![vec![query]], 2, now, history);
        }
    }

    fn read_mark(&mut self, request: usize) -> Step {
        let (family, ids, part) = (Family::Marks, vec![request.to_string().into()], Part::Whole);
        let read = match self.random.below(3) {
            0 => Step::Memo { family, ids, part, nested: self.random.one_in(2), looks_at_clock: false },
            _ => Step::Read { family, ids, part },
        };
        if !self.random.one_in(3) {
            return read;
        }
        let affinity = Some(request.to_string().into());
        Step::Calls { calls: vec![program::Call { callee: Function::Query, affinity, steps: vec![read] }] }
    }

    /// Begins to watch the mark of a request that may be long in coming.
    pub fn await_mark(&mut self, request: usize, now: Duration, history: &mut History) {
        let query = self.read_mark(request);
        self.begin(vec![vec![query]], usize::MAX, now, history);
    }

    pub fn begin(
        &mut self,
        queries: Vec<Vec<Step>>,
        changes_left: usize,
        now: Duration,
        history: &mut History,
    ) {
        let token = if self.random.one_in(2) { self.latest_token.clone() } else { String::new() };
        let (digests, gateway) = (vec![Value::Null; queries.len()], self.random.below(6));
        self.open.insert(
            history.watches.len(),
            Watcher { token, digests, gateway, changes_left, answers_before: 0 },
        );
        self.agenda.insert((now, history.watches.len()));
        history.watches.push(Watch { queries, deliveries: Vec::new() });
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.agenda.first().map(|&(at, _)| at)
    }

    /// Returns what is to be sent.
    pub fn act(&mut self, now: Duration, history: &History) -> Vec<Call> {
        let mut calls = Vec::new();
        for (_, number) in self.agenda.extract_if(..=(now, usize::MAX), |_| true) {
            let watcher = self.open.get_mut(&number).expect("only those that are open ask");
            let queries = history.watches[number].queries.iter().zip(&watcher.digests);
            let queries =
                queries.map(|(steps, unless)| json!({ "function": "Watched", "args": { "steps": steps }, "unless": unless }));
            watcher.answers_before = history.answers.len();
            calls.push(Call {
                send: FIRST_SEND + self.sends.len(),
                gateway: watcher.gateway,
                function: String::new(),
                arguments: Value::from_iter(queries).to_string(),
                session: watcher.token.clone(),
                key: None,
                affinity: None,
                wait: Some(self.random.pick(&["0", "150", "300000", "300000", "300000", "300000"])),
            });
            self.sends.push(number);
        }
        calls
    }

    pub fn receive(&mut self, send: usize, response: Response, now: Duration, history: &mut History) {
        let number = self.sends[send - FIRST_SEND];
        let watcher = self.open.get_mut(&number).expect("each has one call at a time");
        let (body, token) = match response {
            Ok((Outcome::Returned(body), token)) => (body, token),
            Err(problem) if problem.is_retryable() => {
                watcher.gateway += 1;
                self.agenda.insert((now + self.random.millis(5..500), number));
                return;
            }
            other => return history.complaints.push(format!("watch {number} got {other:?} at {now:?}")),
        };
        let view_of = |token: &str| self.signer.read(token.as_bytes()).expect("a gateway signed it").view;
        let deliveries = &mut history.watches[number].deliveries;
        let mut results = deliveries.last().map_or(watcher.digests.clone(), |last| last.results.clone());
        let items: Option<Vec<Value>> = serde_json::from_str(&body).expect("a batch's answer is JSON");
        watcher.changes_left -= usize::from(items.is_some());
        for (query, mut item) in items.into_iter().flatten().enumerate().filter(|(_, item)| !item.is_null()) {
            watcher.digests[query] = item["digest"].take();
            results[query] = item.get("result").unwrap_or(&item).clone();
        }
        let (asked_with, view) = (view_of(&watcher.token), view_of(&token));
        deliveries.push(Delivery {
            at: now,
            answers_before: watcher.answers_before,
            asked_with,
            view,
            results,
        });
        watcher.token = token;
        if watcher.changes_left == 0 {
            self.open.remove(&number);
        } else {
            let pause =
                if deliveries.len() == 1 { self.random.millis(0..30) } else { self.random.millis(0..400) };
            self.agenda.insert((now + pause, number));
        }
    }
}
