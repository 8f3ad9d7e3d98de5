//! A **trial** runs a call that has ended again, to learn which ids it would write under. It has no effect.
//!
//! Its time and its random numbers are given, so two trials differ only in what they are meant to. What the call read may have
//! left the cache, or be on another machine. So the trials that stand for it fetch what is not at hand, and begin again. Others take a key
//! that those did not read for a new one, which is empty, unless they then fail.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Stamp, View};
use hence_lattice::{Family, Json, Op, Origin, Part, Selector, Text, Value, Write};
use hence_wire::auth::{Environment, User};
use hence_wire::message::invoke::Outcome;
use hence_wire::{Table, TableSet};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::call::{self, Call};
use crate::changes::Sharing;
use crate::engine::Engine;
use crate::id_values::{self, IdValue};
use crate::quickjs::{Breach, Draft, Usage};
use crate::replay::Replay;
use crate::running::{Current, Role};
use crate::sample::Sample;
use crate::{CallId, DecodedSlot, Host, MAX_CALL_DEPTH, MemoQuestion, Question, Recalled, Step, api};

/// The callees that a request spread over many machines may have read more than one can hold.
const MAX_MISSES: u32 = 256;
const MAX_FRESH_KEYS: usize = 1024;
/// That of a nanoid.
const MIN_RANDOM_ID_BYTES: usize = 21;
/// A function is costly if its calls take over one part in so many of a call's CPU time.
const COSTLY_SHARE: u32 = 8;
/// Nobody is billed for the outcomes that stand in for others.
const MAX_STAND_IN_BYTES: usize = 16 << 20;

/// What a trial does with the callees that it begins.
#[derive(Clone, Default)]
pub enum Callees {
    /// It runs only those whose outcomes were not kept.
    #[default]
    Replayed,
    Run,
    /// It also recalls all the memos that it can, and has half a call's CPU time.
    Sampled(Sample),
}

/// The trials of one call.
pub struct Trials {
    pub call: CallId,
    pub function: Text,
    pub arguments: Json,
    /// What [`Host::mark`] said as the call began.
    pub mark: u32,
    /// For `Date`, in Unix milliseconds.
    pub date: i64,
    /// Hashes of the keys that are fetched if they are not at hand.
    pub needed: TableSet<u64>,
    pub misses: u32,
    pub replay: Replay,
    pub has_replayed: bool,
    pub callees: Callees,
    /// If one has broken a limit, the functions that had most part in that.
    pub costly: Option<TableSet<Text>>,
    /// That of the trials which stand for the call itself.
    pub seed: u64,
    /// What they have taken so far.
    pub cpu: Duration,
}

/// What a trial made, as far as it came. Ids and memos are hashed.
#[derive(Default, PartialEq)]
pub struct Made {
    /// Each family with an id that was written, and its member or field.
    pub ids: BTreeSet<(u64, u64)>,
    /// Each family with a member or a field, and then its id, if that is short enough to be one of few.
    pub fields: BTreeSet<((u64, u64), u64)>,
    /// Those in what it stored, and in its result if a client gets that. Also the parts of its jobs' arguments.
    pub id_values: BTreeSet<IdValue>,
    /// The parts of the arguments of the callees that it did not run.
    pub arguments: BTreeSet<IdValue>,
    /// A hash of all that it wrote.
    pub writes: u64,
    /// The first result of each memo and argument.
    pub memos: Table<u64, u64>,
    pub result: Option<Json>,
    /// It broke a limit.
    pub is_cut_short: bool,
}

#[derive(Default)]
struct Notes {
    made: Made,
    /// How far the real call's writes had come at this point. Reads see those in place of the trial's own, unless they are of what it assigned.
    mark: u32,
    /// Those that the last step began.
    callees: Vec<(CallId, Text, Json)>,
    /// Whether the running function has `repeatsIds`.
    repeats_ids: bool,
    replay: Replay,
    has_replayed: bool,
    treatment: Callees,
    /// How the first call of each function ended, in a sample.
    stand_ins: Table<Text, Outcome>,
    stand_in_bytes: usize,
    /// The functions of which a real call is known to have ended as the stand-in did.
    confirmed: TableSet<Text>,
    has_left_out_mutation: bool,
    /// A call that was left out may have given it a value, which is then the same in every trial even if it is random.
    /// So its ids count no more.
    is_blind: bool,
    /// What each function's calls have taken, with their callees.
    cpu: Table<Text, Duration>,
}

impl Notes {
    /// The outcome of a callee that is not to be run.
    fn replay(&mut self, function: &Text, is_mutation: bool, arguments: &Json) -> Option<Outcome> {
        let (outcome, mark) = match &self.treatment {
            Callees::Run => return None,
            Callees::Replayed => {
                let replayed = self.replay.take(function, arguments)?;
                self.has_replayed = true;
                self.made.arguments.extend(id_values::parts(hash(function), arguments));
                replayed
            }
            Callees::Sampled(sample) => {
                let (replayed, stand_in) =
                    (self.replay.take(function, arguments), self.stand_ins.get(function));
                if !sample.leaves_out(function, stand_in.is_some()) {
                    return None;
                }
                let is_constant = match &replayed {
                    Some((Outcome::Returned(json), _)) if &**json == "null" => true,
                    Some((real, _)) => stand_in == Some(real),
                    None => self.confirmed.contains(function),
                };
                if replayed.as_ref().is_some_and(|it| stand_in == Some(&it.0)) {
                    self.confirmed.insert(function.clone());
                }
                let given = replayed.or_else(|| Some((stand_in?.clone(), self.mark)))?;
                self.is_blind |= !is_constant;
                self.has_left_out_mutation |= is_mutation;
                given
            }
        };
        self.mark = self.mark.max(mark);
        Some(outcome)
    }

    fn note_run(&mut self, function: Text, outcome: Option<&Outcome>, cpu: Duration) {
        if let (Callees::Sampled(_), Some(outcome)) = (&self.treatment, outcome)
            && self.stand_in_bytes < MAX_STAND_IN_BYTES
            && !self.stand_ins.contains_key(&function)
        {
            self.stand_in_bytes += outcome.weight();
            self.stand_ins.insert(function.clone(), outcome.clone());
        }
        let total = self.cpu.entry(function).or_default();
        *total = total.saturating_add(cpu);
    }
}

pub fn hash(it: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(it)
}

impl Trials {
    pub fn is_out_of_time(&self, engine: &Engine) -> bool {
        self.cpu > 4 * engine.app.limits.cpu
    }

    pub fn is_sampled(&self) -> bool {
        matches!(self.callees, Callees::Sampled(_))
    }

    /// If one has been cut short, has the next do less. Returns whether that is worth a try.
    pub fn lighten(&mut self, engine: &Engine) -> bool {
        let Some(costly) = self.costly.take() else { return false };
        if let Callees::Sampled(sample) = &mut self.callees {
            return sample.spare(costly) && self.cpu < engine.app.limits.cpu;
        }
        if self.is_out_of_time(engine) {
            return false;
        }
        let mut sample = Sample::default();
        sample.spare(costly);
        (self.callees, self.has_replayed, self.cpu) = (Callees::Sampled(sample), false, Duration::ZERO);
        true
    }

    /// Runs one from the top level as `draft` has it, and leaves its changes there. All of them together have one slice.
    pub fn run(
        &mut self,
        engine: &Engine,
        draft: &mut Draft,
        sharing: Sharing,
        seed: u64,
        real: &mut dyn Host,
    ) -> Result<Made, Step> {
        let (vm, limits, notes) = (
            &engine.vm,
            &engine.app.limits,
            RefCell::new(Notes {
                mark: self.mark,
                replay: self.replay.clone(),
                treatment: self.callees.clone(),
                ..Notes::default()
            }),
        );
        if vm.is_wrecked() {
            return Ok(Made::default());
        }
        let depth = u32::from(real.is_callee(self.call));
        let mut host = TrialHost {
            real,
            max_misses: if !self.is_out_of_time(engine) { MAX_MISSES.saturating_sub(self.misses) } else { 0 },
            is_for_call: seed == self.seed,
            needed: std::mem::take(&mut self.needed),
            misses: 0,
            notes: &notes,
            random: StdRng::seed_from_u64(seed),
            callees: 0,
            guess: None,
            assigned: Table::default(),
            fresh: Table::default(),
            empty: None,
            items: String::new(),
        };
        let current = Current { id: self.call, serial: engine.running.issue_serial(), role: Role::default() };
        let (mut used, slice) = (Usage::default(), limits.slice);
        let allowance = Usage { cpu: limits.cpu / (1 + u32::from(self.is_sampled())), ..limits.allowance() };
        engine.changes.sharing.set(sharing);
        let (outcome, breach) = engine.running.during(current, &mut host, || {
            let work = || run_call(engine, &notes, &self.function, &self.arguments, depth);
            vm.at_date(self.date, || vm.in_draft(draft, || vm.run(engine, &mut used, allowance, slice, work)))
        });
        engine.changes.sharing.set(Sharing::None);
        engine.broken_limit.take_complaint(vm);
        vm.take_overflow();
        self.cpu += used.cpu;
        let result = if let Some(Some(Outcome::Returned(json))) = outcome { Some(json) } else { None };
        if matches!(breach, Some(Breach::Slice)) || slice.is_some_and(|slice| self.cpu > slice) {
            return Err(Step::OverSlice);
        }
        let may_fetch = self.misses + host.misses < MAX_MISSES && !self.is_out_of_time(engine);
        if let Some((question, id)) = host.guess.take().filter(|_| result.is_none() && may_fetch) {
            host.misses += u32::from(host.real.read(&question, &id).is_none());
        }
        self.misses += host.misses;
        self.needed = std::mem::take(&mut host.needed);
        if host.misses > 0 && !vm.is_wrecked() {
            return Err(Step::Waiting);
        }
        let Notes { mut made, has_replayed, cpu, is_blind, .. } = notes.take();
        if breach.is_some() {
            let costly = cpu.into_iter().filter(|it| it.1 > limits.cpu / COSTLY_SHARE);
            self.costly = Some(costly.map(|it| it.0).collect());
        }
        self.has_replayed |= has_replayed;
        if let Some(json) = result.as_ref().filter(|_| depth == 0 && !is_blind) {
            made.id_values.extend(id_values::in_result(&self.function, json));
        }
        Ok(Made { result, is_cut_short: breach.is_some(), ..made })
    }
}

/// `None` if it waits for a fetch.
fn run_call(
    engine: &Engine,
    notes: &RefCell<Notes>,
    function: &str,
    arguments: &str,
    depth: u32,
) -> Option<Outcome> {
    let role = Role { is_mutation: engine.app.is_mutation(function), is_for_client: depth == 0 };
    let repeats_ids = engine.declarations.borrow().repeats_ids(function);
    let (mut call, mut callees) = (Call::new(engine, role), VecDeque::new());
    let mut ended: Option<(CallId, Outcome)> = None;
    while depth <= MAX_CALL_DEPTH && !engine.vm.has_broken_limit() {
        notes.borrow_mut().repeats_ids = repeats_ids;
        let result = call.nested_step(engine, |engine| match &ended {
            None => call::begin(engine, function, arguments).map(Some),
            Some((callee, outcome)) => api::settle_callee(engine, *callee, outcome).map(|()| None),
        });
        callees.extend(notes.borrow_mut().callees.drain(..));
        match result {
            Ok(Some(json)) => return Some(Outcome::Returned(json)),
            Err(report) => return Some(Outcome::Threw(report.encode())),
            Ok(None) => ended = None,
        }
        while ended.is_none() {
            let (callee, function, arguments) = callees.pop_front()?;
            let replayed =
                notes.borrow_mut().replay(&function, engine.app.is_mutation(&function), &arguments);
            let outcome = replayed.or_else(|| run_callee(engine, notes, function, &arguments, depth + 1));
            ended = outcome.map(|outcome| (callee, outcome));
        }
    }
    Some(Outcome::Threw("a limit has been broken".into()))
}

fn run_callee(
    engine: &Engine,
    notes: &RefCell<Notes>,
    function: Text,
    arguments: &str,
    depth: u32,
) -> Option<Outcome> {
    let before = engine.vm.burned();
    let outcome = run_call(engine, notes, &function, arguments, depth);
    // The limit may be that of memory.
    let cpu =
        if engine.vm.has_broken_limit() { Duration::MAX } else { engine.vm.burned().saturating_sub(before) };
    notes.borrow_mut().note_run(function, outcome.as_ref(), cpu);
    outcome
}

struct TrialHost<'a> {
    real: &'a mut dyn Host,
    notes: &'a RefCell<Notes>,
    max_misses: u32,
    /// The last key that was taken for empty.
    guess: Option<(Question, Text)>,
    is_for_call: bool,
    needed: TableSet<u64>,
    misses: u32,
    random: StdRng,
    callees: CallId,
    /// Registers and fields, by the hash of their family, id and field.
    assigned: Table<u64, Option<Json>>,
    /// What its writes make of an empty key, as one under a new random id is.
    fresh: Table<u64, Value>,
    /// These two hold the answer for a key that is not at hand.
    empty: Option<Value>,
    items: String,
}

fn empty(family: Family) -> Value {
    let mut value = Value::empty(family.kind());
    if let Value::Feed(feed) = &mut value {
        feed.widen(u32::MAX);
    }
    value
}

impl TrialHost<'_> {
    fn note_read(&self) {
        let notes = &mut *self.notes.borrow_mut();
        notes.is_blind |= notes.has_left_out_mutation;
    }

    fn note_write(&self, write: impl Hash) {
        let made = &mut self.notes.borrow_mut().made;
        made.writes = hash((made.writes, write));
    }

    fn note_values(&self, values: Vec<IdValue>) {
        let mut notes = self.notes.borrow_mut();
        if !notes.repeats_ids && !notes.is_blind {
            notes.made.id_values.extend(values);
        }
    }

    fn note_id(&self, family: u64, id: &str, field: Option<&Text>) {
        let mut notes = self.notes.borrow_mut();
        if !notes.repeats_ids && !notes.is_blind {
            notes.made.ids.insert((family, hash((id, field))));
            let field = field.filter(|_| id.len() < MIN_RANDOM_ID_BYTES);
            notes.made.fields.extend(field.map(|field| ((family, hash(field)), hash(id))));
        }
    }
}

impl Host for TrialHost<'_> {
    fn read(&mut self, question: &Question, id: &str) -> Option<(Part<'_>, Option<&DecodedSlot>)> {
        self.note_read();
        let &Question { family, ref selector, .. } = question;
        let field = if let Selector::Element(field) = selector { Some(field) } else { None };
        if let Some(json) = self.assigned.get(&hash((family, id, field))) {
            return Some((json.as_deref().map_or(Part::Absent, Part::Json), None));
        }
        let key = hash((family, id));
        self.needed.extend(self.is_for_call.then_some(key));
        let nothing = self.empty.insert(empty(family));
        match self.real.peek(question, id).map(|part| part == nothing.part(selector, &mut self.items)) {
            Some(true) => {}
            None if self.misses >= self.max_misses || !self.needed.contains(&key) => {
                self.guess = Some((Question { selector: selector.clone(), ..*question }, id.into()));
            }
            _ => {
                let found = self.real.read(question, id);
                self.misses += u32::from(found.is_none());
                return found.map(|(part, _)| (part, None));
            }
        }
        Some((self.fresh.get(&key).unwrap_or(nothing).part(selector, &mut self.items), None))
    }

    fn recall(&mut self, question: MemoQuestion, arguments: &[&str], found: &mut Recalled) {
        self.note_read();
        let is_sampled = matches!(self.notes.borrow().treatment, Callees::Sampled(_));
        self.real.recall(question, arguments, &mut |at, mut memo| {
            memo.changes_top_level &= !is_sampled;
            found(at, memo);
        });
    }

    fn remember(&mut self, question: MemoQuestion, memo: hence_memo::Memo) {
        let name = hash((question.function, memo.argument));
        self.notes.borrow_mut().made.memos.entry(name).or_insert(hash(memo.json));
    }

    fn mark(&self, _: CallId) -> u32 {
        self.notes.borrow().mark
    }

    fn write(&mut self, call: CallId, Write { family, op, ids }: Write) -> Result<(), String> {
        let mark = self.mark(call);
        self.notes.borrow_mut().mark = self.real.mark_after(call, mark, family).unwrap_or(mark);
        self.note_write((family, &ids[..], format!("{op:?}")));
        let element = match &op {
            Op::Insert(name) | Op::AssignField(name, _) => Some(name),
            _ => None,
        };
        let removes = matches!(
            op,
            Op::Assign(None) | Op::AssignField(_, None) | Op::Remove(_) | Op::RemoveSeen(..) | Op::Clear
        );
        if let Op::Assign(Some(json))
        | Op::AssignField(_, Some(json))
        | Op::Revise(json)
        | Op::ReviseSeen(json, _)
        | Op::Append { entry: json, .. } = &op
        {
            let found = id_values::in_stored(hash(family), element.map_or("", Text::as_str), json);
            self.note_values(found);
        }
        for id in ids.iter().map(Text::as_str) {
            if let Op::Assign(json) | Op::AssignField(_, json) = &op {
                self.assigned.insert(hash((family, id, element)), json.clone());
            }
            let key = hash((family, id));
            if self.fresh.len() < MAX_FRESH_KEYS || self.fresh.contains_key(&key) {
                let origin = Origin::new(Stamp::UNSAVED, View::default());
                self.fresh.entry(key).or_insert_with(|| empty(family)).apply(&op, &origin);
            }
            if !removes {
                self.note_id(hash(family), id, element);
            }
        }
        Ok(())
    }

    fn call(
        &mut self,
        _: CallId,
        function: &str,
        arguments: Json,
        _: Option<&str>,
    ) -> Result<CallId, String> {
        self.callees += 1;
        self.notes.borrow_mut().callees.push((self.callees, function.into(), arguments));
        Ok(self.callees)
    }

    fn user(&self, call: CallId) -> Option<&Arc<User>> {
        self.real.user(call)
    }

    fn environment(&self, call: CallId) -> Option<&Environment> {
        self.real.environment(call)
    }

    fn schedule(
        &mut self,
        _: CallId,
        function: &str,
        arguments: Json,
        _: Option<u64>,
    ) -> Result<String, String> {
        self.note_values(id_values::parts(hash(function), &arguments));
        self.note_write((function, &*arguments));
        Ok(self.random().to_string())
    }

    fn now(&self, call: CallId) -> u64 {
        self.real.now(call)
    }

    fn random(&mut self) -> u64 {
        self.random.next_u64()
    }

    fn log(&mut self, _: CallId, _: &str, _: &str) {}
}
