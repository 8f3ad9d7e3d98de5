//! The true dependency graph of a history, made only of what clients sent and got.
//!
//! A write depends on all that its own request read, and on all that is behind the tokens it sent.
//! Behind a token is all that its answer showed or wrote, and all that is behind the tokens which
//! that request sent. Tokens are never opened, and nothing is taken from the platform's metadata.

use rustc_hash::FxHashMap;
use serde_json::value::RawValue;

use super::Vector;
use crate::history::{Attempt, History, Id, Micros, Operation, Purpose};
use crate::plan::{Answer, Cell, Change, Look, Mark, REFUSAL, Seen, WRITERS};

pub struct Graph<'a> {
    pub history: &'a History,
    pub operations: FxHashMap<Id, &'a Operation>,
    /// By operation: the first attempt with a final answer.
    pub outcomes: FxHashMap<Id, &'a Attempt>,
    pub rooms: FxHashMap<&'a str, Room<'a>>,
    pub observations: Vec<Observation<'a>>,
    /// 200s that are not what the witness app returns.
    pub malformed: Vec<&'a Attempt>,
}

#[derive(Default)]
pub struct Room<'a> {
    /// By writer, then by number less one.
    pub writes: [Vec<Write<'a>>; WRITERS],
    /// By writer, in the order made.
    cells: FxHashMap<Cell, [Vec<Step>; WRITERS]>,
}

/// A write that was acknowledged, or that never got a final answer and so may have been applied.
pub struct Write<'a> {
    pub operation: &'a Operation,
    pub writer: usize,
    pub number: u32,
    /// Its causes. If it was blind it may have had more.
    pub saw: Vector,
    /// When, and the draw in that answer.
    pub acknowledged: Option<(Micros, i64)>,
}

/// One writer's change to one cell.
#[derive(Clone, Copy)]
pub struct Step {
    pub number: u32,
    pub change: Change,
    /// Of this writer's amounts so far.
    pub sum: i64,
    pub highest: i64,
}

/// A 200 that reports what its request read.
pub struct Observation<'a> {
    pub operation: &'a Operation,
    pub attempt: &'a Attempt,
    /// No part of the request ran before this.
    pub began: Micros,
    /// What is behind the tokens that it sent.
    pub floor: Vector,
    /// One for each function that looked, before the request wrote and after.
    pub before: Vec<View<'a>>,
    pub after: Vec<View<'a>>,
}

pub struct View<'a> {
    pub clocks: [Option<Mark>; WRITERS],
    pub vector: Vector,
    pub edition: u64,
    pub now: u64,
    pub id: &'a str,
    pub values: Vec<(Look, &'a RawValue)>,
}

impl<'a> Graph<'a> {
    pub fn of(history: &'a History) -> Graph<'a> {
        let mut graph = Graph {
            history,
            operations: history.operations.iter().map(|operation| (operation.id, operation)).collect(),
            outcomes: FxHashMap::default(),
            rooms: history
                .operations
                .iter()
                .map(|operation| (&*operation.plan.room, Room::default()))
                .collect(),
            observations: Vec::new(),
            malformed: Vec::new(),
        };
        let mut behind_token = FxHashMap::<Id, Vector>::default();
        let floor_of = |operation: &Operation, behind_token: &FxHashMap<Id, Vector>| {
            operation.tokens_from.iter().map(|from| behind_token[from]).fold(Vector::default(), Vector::join)
        };
        for attempt in history.attempts.iter().filter(|attempt| attempt.is_final()) {
            let operation = graph.operations[&attempt.operation];
            let floor = floor_of(operation, &behind_token);
            let first = *graph.outcomes.entry(operation.id).or_insert(attempt);
            let behind = match operation.purpose {
                _ if attempt.status == Some(422) => floor.join(seen_before_refusal(&attempt.body)),
                _ if attempt.status != Some(200) => floor,
                Purpose::Reuse(_) => floor,
                Purpose::Replay(original) if graph.outcomes[&original].status == Some(200) => {
                    floor.join(behind_token[&graph.outcomes[&original].id])
                }
                Purpose::Replay(_) => floor,
                Purpose::Write if first.id != attempt.id => behind_token[&first.id],
                Purpose::Write | Purpose::Read | Purpose::Audit | Purpose::Restored { .. } => {
                    graph.observe(operation, attempt, floor)
                }
            };
            behind_token.insert(attempt.id, behind);
        }
        for operation in history.operations.iter().filter(|operation| operation.purpose == Purpose::Write) {
            if !graph.outcomes.contains_key(&operation.id) {
                graph.add_write(operation, floor_of(operation, &behind_token), None);
            }
        }
        graph
    }

    /// Takes in a 200, and returns what is behind its token.
    fn observe(&mut self, operation: &'a Operation, attempt: &'a Attempt, floor: Vector) -> Vector {
        let Some((draw, before, after)) = parse(operation, &attempt.body) else {
            self.malformed.push(attempt);
            return self.add_write(operation, floor, None);
        };
        let saw = before.iter().map(|view| view.vector).fold(floor, Vector::join);
        // A write's answer may be the outcome of any earlier attempt.
        let began = if operation.purpose == Purpose::Write { operation.began } else { attempt.sent };
        if !before.is_empty() {
            self.observations.push(Observation { operation, attempt, began, floor, before, after });
        }
        self.add_write(operation, saw, draw.map(|draw| (attempt.ended, draw)))
    }

    /// Adds the operation's write, if it has one, and returns `saw` with it.
    fn add_write(
        &mut self,
        operation: &'a Operation,
        saw: Vector,
        acknowledged: Option<(Micros, i64)>,
    ) -> Vector {
        let Some(plan) = &operation.plan.write else { return saw };
        let (writer, number) = (plan.writer, plan.number);
        let room = self.rooms.entry(&operation.plan.room).or_default();
        room.writes[writer].push(Write { operation, writer, number, saw, acknowledged });
        for &change in &plan.changes {
            let steps = &mut room.cells.entry(change.cell).or_default()[writer];
            let (sum, highest) = steps.last().map_or((0, i64::MIN), |last| (last.sum, last.highest));
            steps.push(Step {
                number,
                change,
                sum: sum + change.amount,
                highest: highest.max(change.amount),
            });
        }
        saw.with(writer, number)
    }

    pub fn room(&self, observation: &Observation) -> &Room<'a> {
        &self.rooms[observation.operation.plan.room.as_str()]
    }

    /// The observations of the cluster itself. One that is restored from its backup is owed nothing recent.
    pub fn live_observations(&self) -> impl Iterator<Item = &Observation<'a>> {
        self.observations.iter().filter(|seen| !matches!(seen.operation.purpose, Purpose::Restored { .. }))
    }

    /// Every view whose writes are all known, so that its values can be worked out.
    pub fn known_views(&self) -> impl Iterator<Item = (&Observation<'a>, &Room<'a>, &View<'a>)> {
        self.observations.iter().flat_map(move |observation| {
            let room = self.room(observation);
            let is_known = move |&Mark(writer, number, _): &Mark| {
                room.write(writer, number).is_some_and(|write| write.acknowledged.is_some())
            };
            let views = observation.views().filter(move |view| view.clocks.iter().flatten().all(is_known));
            views.map(move |view| (observation, room, view))
        })
    }
}

impl<'a> Room<'a> {
    pub fn write(&self, writer: usize, number: u32) -> Option<&Write<'a>> {
        self.writes.get(writer)?.get((number as usize).checked_sub(1)?)
    }

    /// One writer's changes to the cell, among the writes in `vector`.
    pub fn steps(&self, cell: Cell, writer: usize, vector: Vector) -> &[Step] {
        let steps = self.cells.get(&cell).map_or(&[][..], |writers| &writers[writer]);
        &steps[..steps.partition_point(|step| step.number <= vector.0[writer])]
    }

    /// The acknowledged write that this view lacks and that was acknowledged first.
    pub fn oldest_missing(&self, vector: Vector) -> Option<(Micros, &Write<'a>)> {
        let next = (0..WRITERS).filter_map(|writer| self.write(writer, vector.0[writer] + 1));
        next.filter_map(|write| Some((write.acknowledged?.0, write))).min_by_key(|(when, _)| *when)
    }
}

impl Write<'_> {
    /// The value that it stored, if its answer is known.
    pub fn mark(&self) -> Option<Mark> {
        self.acknowledged.map(|(_, draw)| Mark(self.writer, self.number, draw))
    }

    pub fn is_in(&self, vector: Vector) -> bool {
        self.number <= vector.0[self.writer]
    }
}

impl std::fmt::Display for Write<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "write {} of writer {} (operation {})", self.number, self.writer, self.operation.id)
    }
}

impl<'a> Observation<'a> {
    pub fn views(&self) -> impl Iterator<Item = &View<'a>> {
        self.before.iter().chain(&self.after)
    }

    /// The writes in its snapshot.
    pub fn vector(&self) -> Vector {
        self.before[0].vector
    }
}

/// What a function says that it had read when it threw. A client is told this, so it has seen it.
fn seen_before_refusal(body: &str) -> Vector {
    let numbers = || {
        let said = body.split_once(REFUSAL)?.1;
        serde_json::from_str(said.get(said.find('[')?..=said.find(']')?)?).ok()
    };
    Vector(numbers().unwrap_or_default())
}

type Parsed<'a> = (Option<i64>, Vec<View<'a>>, Vec<View<'a>>);

/// Pairs each value with the look that asked for it.
fn parse<'a>(operation: &Operation, body: &'a str) -> Option<Parsed<'a>> {
    let (plan, answer) = (&operation.plan, serde_json::from_str::<Answer>(body).ok()?);
    let functions = plan.route.len() + 1;
    let views = |all: Vec<Seen<'a>>, looked: bool| {
        let expected = if looked { functions } else { 0 };
        let view = |(hop, Seen { clocks, edition, now, id, values }): (usize, Seen<'a>)| {
            let looks = plan.looks.iter().copied().skip(hop).step_by(functions);
            let whole = looks.len() == values.len();
            let vector = Vector::of(&clocks);
            whole.then(|| View { clocks, vector, edition, now, id, values: looks.zip(values).collect() })
        };
        (all.len() == expected).then(|| all.into_iter().enumerate().map(view).collect::<Option<Vec<_>>>())?
    };
    let blind = plan.write.as_ref().is_some_and(|write| write.blind);
    let (before, after) =
        (views(answer.before, !blind)?, views(answer.after, plan.write.is_some() && !blind)?);
    (answer.draw.is_some() == plan.write.is_some()).then_some((answer.draw, before, after))
}
