//! All that the checkers know of a run: what clients sent and got, and what crossed the wire.
//!
//! The wire supplies *witnesses*: the view on which the system says that each attempt ran, and the
//! stamp under which it published each record. None is taken on trust. Every read is worked out
//! again from its view, and every view is held against what its client had been shown.

mod chains;
pub mod jobs;
mod newcomers;
mod restored;
#[cfg(test)]
mod tests;
pub mod watches;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{LedgerId, Stamp, Time, View};
use hence_lattice::{Op, Record, Span, Text, Write};
use hence_wire::map::NodeId;
use hence_wire::message::append::{Append, Verdict};
use hence_wire::message::archive::Archive;
use hence_wire::message::dispatch::Dispatch;
use hence_wire::message::invoke::{Invoke, Outcome};
use hence_wire::message::oversee::Oversee;
use hence_wire::message::publish::Publish;
use hence_wire::message::replicate::{Entry, Piece, Replicate, Step};
use hence_wire::{Address, Message};
use serde::Deserialize;
use serde_json::Value;

use crate::workload::program::{Family, Program};
pub use newcomers::Described;

/// An import comes after all other records of its time, so its stamp here names this ledger. The first one saves it.
pub const IMPORTS: LedgerId = (Stamp::MAX_LEDGERS - 1) as LedgerId;

pub struct History {
    /// The requests of whose keys a ledger has said that they have expired.
    pub expired: BTreeSet<usize>,
    /// Those that have been refused for an old token, though none of its references had been traded.
    pub too_old: BTreeSet<usize>,
    /// The request of each attempt, by its executor and id.
    submitted: BTreeMap<(Address, u64), usize>,
    pub requests: Vec<Request>,
    pub sends: Vec<Send>,
    /// In the order that clients got them.
    pub answers: Vec<Answer>,
    /// Every attempt of a mutation that reached a ledger (or if it is [chained](chains), that counted), and every query that was answered.
    pub runs: BTreeMap<RunId, Run>,
    /// Every record that a ledger has shown to anyone.
    pub records: BTreeMap<Stamp, RunId>,
    /// What a leader has stamped for each run, saved or not.
    pub contents: BTreeMap<(Stamp, RunId), Arc<Record>>,
    /// Each time that a gateway sent a request to an executor, and with what token.
    pub placements: Vec<(usize, View)>,
    /// When gateways may have believed in leases that had ended. A query that is sent to one then may run, but gets no answer,
    /// so it is left out of the `placements`.
    pub unseen_pauses: Vec<(std::net::IpAddr, std::ops::Range<Duration>)>,
    /// The code that gateways have asked each request to be run with.
    pub code_of_requests: BTreeMap<usize, Vec<hence_wire::map::CodeId>>,
    /// By the id of a stream that is of all keys.
    pub stretches: BTreeMap<u64, Stretch>,
    pub inspections: Vec<Inspection>,
    /// In order.
    pub imports: Vec<Imported>,
    /// The spans that an operator has deleted, by the time of that.
    pub deletions: BTreeMap<Time, (hence_lattice::spans::Spans, Time)>,
    pub described: Described,
    /// `None` unless the app has any.
    pub jobs: Option<jobs::Jobs>,
    pub orders_feeds: bool,
    pub watches: Vec<watches::Watch>,
    /// What was wrong on sight.
    pub complaints: Vec<String>,
    /// Every record that a leader has sent to a member, saved or not.
    stamped: BTreeMap<Stamp, RunId>,
    /// By executor.
    unanswered: BTreeMap<Address, InHand>,
    chained: chains::Chained,
    marks: hence_lattice::Family,
}

/// What an executor was asked and has not answered, by gateway and id: the request, and its client's token.
type InHand = BTreeMap<(Address, u64), (usize, View)>;

pub struct Request {
    pub program: Program,
    pub key: Option<String>,
    /// It has the key of an earlier, answered request, and other arguments.
    pub reuses_key: bool,
    pub first_send: usize,
}

pub struct Send {
    pub request: usize,
    pub at: Duration,
    /// How many answers there had been, to all clients.
    pub answers_before: usize,
    /// The answers whose tokens it carries.
    pub tokens: Vec<usize>,
}

/// A 200 or a 422.
pub struct Answer {
    pub send: usize,
    pub at: Duration,
    pub run: RunId,
    pub outcome: Outcome,
    pub token: View,
    /// The part of the token that its client has seen.
    pub seen: View,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct RunId {
    pub request: usize,
    pub nonce: u64,
}

/// What a run's writes with `onlySeen` go by, if it has any.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Seen {
    pub token: View,
    /// The token could not tell what some write covers. So the run was to be refused, and only asked for a receipt.
    pub is_undecided: bool,
}

pub struct Run {
    pub view: View,
    pub seen: Seen,
    pub outcome: Outcome,
}

/// All that a ledger sent on one stream: by its word, every record in `after < time <= through`.
pub struct Stretch {
    pub ledger: LedgerId,
    pub after: Time,
    pub through: Time,
    pub stamps: Vec<Stamp>,
}

/// An import. To the checkers it is a request that clears some keys and writes them again.
pub struct Imported {
    pub run: RunId,
    /// It is known once the map has shown it.
    pub id: Option<Time>,
    /// When a command first said that it was done.
    pub done: Option<Duration>,
}

/// Whose copy of a key was inspected.
#[derive(Clone, Copy)]
pub enum Holder {
    Store(NodeId),
    /// That of the node with this index.
    Cache(usize),
    Relay(Address),
}

impl std::fmt::Display for Holder {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Holder::Store(node) => write!(f, "store {node}"),
            Holder::Cache(index) => write!(f, "the cache of the plan's node {index}"),
            Holder::Relay(address) => write!(f, "the relay at {address}"),
        }
    }
}

/// What one copy of a key held.
pub struct Inspection {
    pub holder: Holder,
    pub snapshot: Time,
    pub family: Family,
    pub id: Text,
    pub value: Value,
}

impl RunId {
    /// `None` for an error that the app did not throw.
    pub fn of(outcome: &Outcome) -> Option<RunId> {
        match outcome {
            Outcome::Returned(result) => serde_json::from_str(result).ok(),
            Outcome::Threw(error) => RunId::parse(error.split(['<', '>']).nth(1)?),
        }
    }

    fn parse(text: &str) -> Option<RunId> {
        let mut numbers = text.split('.');
        Some(RunId { request: numbers.next()?.parse().ok()?, nonce: numbers.next()?.parse().ok()? })
    }
}

impl History {
    pub fn new() -> History {
        History {
            requests: Vec::new(),
            sends: Vec::new(),
            orders_feeds: false,
            answers: Vec::new(),
            runs: BTreeMap::new(),
            records: BTreeMap::new(),
            contents: BTreeMap::new(),
            placements: Vec::new(),
            unseen_pauses: Vec::new(),
            expired: BTreeSet::new(),
            too_old: BTreeSet::new(),
            submitted: BTreeMap::new(),
            code_of_requests: BTreeMap::new(),
            stretches: BTreeMap::new(),
            inspections: Vec::new(),
            imports: Vec::new(),
            deletions: BTreeMap::new(),
            described: Described::default(),
            jobs: None,
            watches: Vec::new(),
            complaints: Vec::new(),
            stamped: BTreeMap::new(),
            unanswered: BTreeMap::new(),
            chained: chains::Chained::default(),
            marks: Family::Marks.stored(),
        }
    }

    /// The `ctx.now()` of a run that has returned.
    pub fn time_of(&self, run: RunId) -> Option<Time> {
        #[derive(serde::Deserialize)]
        struct Dated {
            now: u64,
        }
        let Outcome::Returned(result) = &self.runs.get(&run)?.outcome else { return None };
        serde_json::from_str(result).ok().map(|Dated { now }| Time::from_millis(now))
    }

    pub fn program(&self, run: RunId) -> &Program {
        &self.requests[run.request].program
    }

    /// The answer to the last request. Between rounds, and at the end, that is an audit.
    pub fn audit(&self) -> Option<&Answer> {
        self.answers.iter().rfind(|answer| answer.run.request + 1 == self.requests.len())
    }

    /// The id of each record's mark.
    pub fn marks(&self) -> Vec<Text> {
        self.records.values().map(|run| run.request.to_string().into()).collect()
    }

    pub fn overhear(&mut self, from: Address, to: Address, message: &Message) {
        match message {
            Message::Append(
                Append::Submit { id: number, attempt, .. } | Append::Detour { id: number, attempt, .. },
            ) => {
                if let Some(id) = RunId::of(&attempt.outcome) {
                    self.submitted.insert((from, *number), id.request);
                    let is_undecided = attempt.only_asks() && attempt.writes().is_empty();
                    let seen = Seen { is_undecided, ..self.note_seen(id, from, attempt.writes()) };
                    if attempt.follows().is_some() {
                        return self.chained.submitted(id, seen);
                    }
                    // Only the first submission is sure to come while its executor has the request.
                    let seen = self.runs.remove(&id).map_or(seen, |first| first.seen);
                    self.runs.insert(
                        id,
                        Run { view: attempt.view.clone(), seen, outcome: attempt.outcome.clone() },
                    );
                }
            }
            Message::Replicate(Replicate { step: Step::Batch(batch), .. }) => {
                self.note_stamped(&batch.entries);
                if let Some(jobs) = &mut self.jobs {
                    batch.entries.iter().for_each(|entry| jobs.note_stamped(&entry.record));
                }
                self.chained.stamped(batch);
            }
            Message::Replicate(Replicate { step: Step::Tail(tail) | Step::Handover(tail), .. }) => {
                self.note_stamped(&tail.entries);
                self.chained.stamped(tail)
            }
            Message::Append(Append::Fetched(_, Some(record))) => self.note_record(record),
            // Stores that were emptied just then get such a record only in the rows of a repair.
            Message::Archive(Archive::Piece { answer: Ok(excerpt), .. }) => {
                if let Piece::Records(_, entries) = &excerpt.piece {
                    entries.iter().for_each(|entry| self.note_record(&entry.record));
                }
            }
            Message::Dispatch(Dispatch::Start { id, order }) if id % 16 == 1 => {
                self.jobs.iter_mut().for_each(|jobs| jobs.orders.push(*order.clone()));
            }
            Message::Oversee(Oversee::Described { ledger, description }) => {
                self.described.note(*ledger, from, description.whole);
            }
            // The seeds that focus on indexes send no programs.
            Message::Invoke(_) if self.requests.is_empty() => {}
            Message::Invoke(Invoke::Request(request)) if request.step.is_none() && request.live.is_none() => {
                self.jobs.iter_mut().for_each(|jobs| jobs.date = request.date);
                let number = request.arguments.split([':', ',']).nth(1).and_then(|first| first.parse().ok());
                let number = number.expect("a program begins with its request");
                let mut pauses = self.unseen_pauses.iter().filter(|(gateway, _)| *gateway == from.ip());
                let was_sent_in = |span: &std::ops::Range<_>| {
                    self.sends.iter().any(|it| it.request == number && span.contains(&it.at))
                };
                if request.key.is_some() || !pauses.any(|(_, span)| was_sent_in(span)) {
                    self.placements.push((number, request.token.clone()));
                }
                self.code_of_requests.entry(number).or_default().push(request.code);
                self.unanswered
                    .entry(to)
                    .or_default()
                    .insert((from, request.id), (number, request.seen.clone()));
            }
            &Message::Invoke(Invoke::Reply { id, ref reply, .. }) => {
                self.runs
                    .extend(reply.as_ref().ok().and_then(|it| self.chained.counted(RunId::of(&it.outcome)?)));
                self.unanswered.entry(from).or_default().remove(&(to, id));
            }
            &Message::Publish(
                Publish::Follow { ledger, stream, ref spans, .. }
                | Publish::Detour { ledger, stream, ref spans, .. },
            ) if *spans == [Span::ALL] => {
                let (after, through) = (Time::MAX, Time::ZERO);
                self.stretches.insert(stream, Stretch { ledger, after, through, stamps: Vec::new() });
            }
            Message::Append(Append::Verdict { id, verdict: Verdict::KeyExpired, .. }) => {
                self.expired.extend(self.submitted.get(&(to, *id)))
            }
            Message::Publish(Publish::Records { stream, after, through, records, .. }) => {
                records.iter().for_each(|record| self.note_record(record));
                if let Some(stretch) = self.stretches.get_mut(stream) {
                    (stretch.after, stretch.through) =
                        (stretch.after.min(*after), stretch.through.max(*through));
                    stretch.stamps.extend(records.iter().map(|record| record.stamp()));
                }
            }
            _ => {}
        }
    }

    /// Each write with `onlySeen` must go by the tokens of some send of its request (rule 19). A remove may have
    /// traded their references for a snapshot. The model then lets it cover only what the token holds.
    ///
    /// A request's sends may have different tokens, and one may look like a trade of another. So a run is held to those
    /// that its executor had in hand, and of those to the one that it names, if it does.
    fn note_seen(&mut self, run: RunId, executor: Address, writes: &[Write]) -> Seen {
        let confined = || writes.iter().filter_map(|write| Some((write, write.op.seen()?)));
        let mut seen = Seen::default();
        if confined().next().is_none() {
            return seen;
        }
        let mut tokens = Vec::new();
        let sends = &self.sends[self.requests[run.request].first_send..];
        for send in sends.iter().filter(|send| send.request == run.request) {
            let mut token = View::default();
            send.tokens.iter().for_each(|&answer| token.unite(&self.answers[answer].seen));
            let is_trade = |view: &View| {
                view.references().is_empty()
                    && (token.snapshot()..=token.ceiling()).contains(&view.snapshot())
            };
            if confined()
                .all(|(write, view)| *view == token || write.op.element().is_some() && is_trade(view))
            {
                tokens.push(token);
            }
        }
        if tokens.is_empty() {
            let views = Vec::from_iter(confined().map(|(_, view)| view));
            self.complaints.push(format!("{run:?} covers {views:?}, which is not its client's token"));
        }
        let in_hand = || self.unanswered.get(&executor).into_iter().flat_map(BTreeMap::values);
        let is_in_hand = |token: &View| in_hand().any(|(request, it)| *request == run.request && it == token);
        if tokens.iter().any(is_in_hand) {
            tokens.retain(is_in_hand);
            if let Some(named) = tokens.iter().find(|&token| confined().all(|(_, view)| view == token)) {
                tokens = vec![named.clone()];
            }
        }
        tokens.iter().for_each(|token| seen.token.unite(token));
        seen
    }

    /// An import counts from its first record, and comes after all other records of that time.
    fn note_import(&mut self, id: Time, time: Time) {
        let import = self.imports.iter().find(|import| import.id.is_none_or(|own| own == id));
        let Some(run) = import.map(|import| import.run) else {
            return self.complaints.push(format!("the import {id:?} has a record, though nobody sent it"));
        };
        let earlier = self.records.extract_if(.., |_, other| *other == run).next();
        let stamp = Stamp::new(time, IMPORTS);
        self.records.insert(earlier.map_or(stamp, |(earlier, _)| earlier.min(stamp)), run);
    }

    fn note_stamped(&mut self, entries: &[Arc<Entry>]) {
        for record in entries.iter().map(|entry| &entry.record) {
            if let Some(run) = self.mark(record) {
                self.stamped.insert(record.stamp(), run);
                self.contents.insert((record.stamp(), run), record.clone());
            }
        }
    }

    fn mark(&self, record: &Record) -> Option<RunId> {
        let mark = record.writes.iter().find(|write| write.family == self.marks)?;
        let Op::Assign(Some(mark)) = &mark.op else { return None };
        Some(RunId::parse(mark.trim_matches('"')).expect("the app wrote the mark"))
    }

    /// A part of a record that lacks its mark is known by its stamp.
    fn note_record(&mut self, record: &Record) {
        self.jobs.iter_mut().for_each(|jobs| jobs.note(record));
        if let Some(id) = record.import() {
            return self.note_import(id, record.stamp().time());
        }
        if let Some(spans) = record.deleted_spans() {
            self.deletions.insert(record.stamp().time(), (spans, record.deleted_through()));
            return;
        }
        let Some(run) = self.mark(record).or(self.stamped.get(&record.stamp()).copied()) else { return };
        self.runs.extend(self.chained.counted(run));
        if let Some(other) = self.records.insert(record.stamp(), run).filter(|&other| other != run) {
            self.complaints.push(format!("{other:?} and {run:?} share the stamp {:?}", record.stamp()));
        }
    }
}
