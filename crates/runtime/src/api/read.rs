//! Reads. One that hits is answered with a promise that is already fulfilled. One that misses is
//! put aside with what it has found so far, and the host is asked again when the call is resumed.
//! The call is billed for that, so it is kept small: whether a call fits should not depend on the cache.

use hence_lattice::{Family, Kind, Order, Part, Selector, Text};
use smallvec::SmallVec;

use super::{check, memo};
use crate::decoded::{decode_list, decode_one};
use crate::engine::Engine;
use crate::quickjs::{Attempt, Js, Pending, Ref, Trace, Vm};
use crate::{BATCH, CallId, DecodedSlot, Question};

/// The most members, fields or entries that one read may give. Far more could not be fetched before
/// storage is given up on, and that would look like a fault that is worth a retry.
pub const MAX_ELEMENTS: u32 = 250_000;

#[derive(Clone, Copy)]
pub enum Method {
    Get,
    GetMany,
    Element,
    ElementOfMany,
    Size,
    Page,
    Newest(Order),
}

/// An id as the function gave it, with its place among the answers, and the trace that its number is to have.
type Miss = (u32, Js, Option<Trace>);
type Missing = SmallVec<[Miss; 1]>;

pub struct Waiting {
    question: Question,
    /// An array of the answers so far, if many ids were asked for.
    answers: Option<Js>,
    missing: Missing,
    promise: Pending,
    /// Whether a value is to stay JSON.
    is_text: bool,
}

impl Waiting {
    /// What it holds outside the engine, apart from its misses.
    fn weight(&self) -> usize {
        size_of::<Waiting>() + 2 * self.question.selector.name().map_or(0, Text::len)
    }
}

#[inline]
pub(super) fn begin(
    engine: &Engine,
    call: CallId,
    family: Family,
    method: Method,
    ids: Ref,
    part: Ref,
) -> Attempt<Js> {
    let selector = selector_for(&engine.vm, family, method, part)?;
    ask(engine, Question { call, mark: memo::mark(engine, call)?, family, selector }, method, ids)
}

#[inline]
pub(super) fn ask(engine: &Engine, question: Question, method: Method, ids: Ref) -> Attempt<Js> {
    let (vm, family) = (&engine.vm, question.family);
    let mut missing = Missing::new();
    let many = matches!(method, Method::GetMany | Method::ElementOfMany);
    let answer = match many {
        true => ask_many(engine, &question, ids, &mut missing)?,
        false => {
            let id = check::name(vm, "an id", ids)?;
            let trace = engine.memo.next_key().and_then(Trace::new);
            engine.memo.depend_on(vm, family, &id)?;
            ask_or_note(engine, &question, (0, ids, trace), &id, &mut missing)?
        }
    };
    if missing.is_empty() {
        return vm.fulfilled(answer);
    }
    wait(engine, |promise| Waiting {
        question,
        answers: many.then_some(answer),
        missing,
        promise,
        is_text: false,
    })
}

/// Reads a register or a field as its JSON, which is never too large or too deep to decode. No memo may do this.
pub(super) fn ask_for_text(engine: &Engine, question: Question, id: Ref) -> Attempt<Js> {
    let (vm, mut missing) = (&engine.vm, Missing::new());
    if let Some(text) = text_from_host(engine, &question, &check::name(vm, "an id", id)?)? {
        return vm.fulfilled(text);
    }
    missing.push((0, vm.keep(id), None));
    vm.charge(size_of::<Miss>())?;
    wait(engine, |promise| Waiting { question, answers: None, missing, promise, is_text: true })
}

fn text_from_host(engine: &Engine, question: &Question, id: &str) -> Attempt<Option<Js>> {
    engine.with_host(|host| match host.read(question, id) {
        Some((Part::Json(json), _)) => engine.vm.string(json).map(Some),
        found => Ok(found.map(|_| Js::UNDEFINED)),
    })
}

fn wait(engine: &Engine, with: impl FnOnce(Pending) -> Waiting) -> Attempt<Js> {
    let (promise, pending) = engine.vm.promise()?;
    let waiting = with(pending);
    engine.vm.charge(waiting.weight())?;
    engine.waits.borrow_mut().reads.push(waiting);
    Ok(promise)
}

fn ask_many(engine: &Engine, question: &Question, ids: Ref, missing: &mut Missing) -> Attempt<Js> {
    let vm = &engine.vm;
    let mut answers = vm.array();
    let Some((plain, elements)) = check::plain_ids(vm, ids)?.zip(ids.elements()) else {
        check::for_each_id(vm, ids, |id, given| {
            let trace = engine.memo.next_key().and_then(Trace::new);
            engine.memo.depend_on(vm, question.family, id)?;
            let answer = ask_or_note(engine, question, (answers.len(), given, trace), id, missing);
            answer.map(|answer| answers.push(answer))
        })?;
        return answers.finish();
    };
    let first_key = engine.memo.next_key();
    let trace = |place: usize| Trace::new(first_key? + place as u32);
    plain.iter().try_for_each(|id| engine.memo.depend_on(vm, question.family, id))?;
    for batch in plain.chunks(BATCH) {
        let mut found = [const { None }; BATCH];
        engine.with_host(|host| {
            let mut failure = Ok(());
            host.read_batch(question, batch, &mut |at, part, slot| {
                if failure.is_ok() {
                    failure = answer_from(engine, part, slot, trace(answers.len() + at))
                        .map(|it| found[at] = Some(it));
                }
            });
            failure
        })?;
        for (id, found) in batch.iter().zip(&mut found) {
            let place = answers.len();
            let ask = || ask_or_note(engine, question, (place, elements[place], trace(place)), id, missing);
            answers.push(found.take().map_or_else(ask, Ok)?);
        }
    }
    answers.finish()
}

#[inline]
fn ask_or_note(
    engine: &Engine,
    question: &Question,
    (place, given, trace): (usize, Ref, Option<Trace>),
    id: &str,
    missing: &mut Missing,
) -> Attempt<Js> {
    if let Some(answer) = ask_host(engine, question, id, trace)? {
        return Ok(answer);
    }
    missing.push((place as u32, engine.vm.keep(given), trace));
    engine.vm.charge(size_of::<Miss>()).map(|()| Js::UNDEFINED)
}

pub fn retry_all(engine: &Engine) -> Attempt<()> {
    let reads = std::mem::take(&mut engine.waits.borrow_mut().reads);
    for mut read in reads {
        match read.retry(engine)? {
            Some(answer) => {
                engine.vm.refund(read.weight());
                engine.vm.settle(read.promise, Ok(answer));
            }
            None => engine.waits.borrow_mut().reads.push(read),
        }
    }
    Ok(())
}

#[inline]
fn ask_host(engine: &Engine, question: &Question, id: &str, trace: Option<Trace>) -> Attempt<Option<Js>> {
    engine.with_host(|host| {
        let found = host.read(question, id);
        found.map(|(part, slot)| answer_from(engine, part, slot, trace)).transpose()
    })
}

#[inline]
fn answer_from(engine: &Engine, part: Part, slot: Option<&DecodedSlot>, trace: Option<Trace>) -> Attempt<Js> {
    engine.vm.check_time()?;
    let elements = match &part {
        Part::List(entries) => entries.len(),
        Part::Members(pairs) | Part::Entries(pairs) => pairs.len() / 2,
        _ => 0,
    };
    if elements > MAX_ELEMENTS as usize {
        return Err(engine.break_limit(format!(
            "a read may give at most {MAX_ELEMENTS} elements: page through a set or a map with `after` and \
             `limit`, and give a feed's `newest` a limit"
        )));
    }
    let vm = &engine.vm;
    match part {
        Part::Absent => Ok(Js::UNDEFINED),
        Part::Number(number) => Ok(trace.map_or_else(|| Js::number(number), |it| Js::traced(number, it))),
        Part::Boolean(is_member) => Ok(Js::boolean(is_member)),
        Part::Json(json) => decode_one(engine, json, slot),
        Part::List(entries) => decode_list(engine, entries, slot),
        Part::Members(members) => vm.array_of(members.pairs().map(|(member, _)| vm.string(member))),
        Part::Entries(entries) => vm.array_of(
            entries
                .pairs()
                .map(|(field, json)| vm.array_of([vm.string(field), engine.codec.decode_frozen(vm, json)])),
        ),
    }
}

#[inline]
pub(super) fn selector_for(vm: &Vm, family: Family, method: Method, part: Ref) -> Attempt<Selector> {
    // One element more than is allowed shows that there are too many.
    let limit = |limit: Ref| {
        check::limit(vm, "limit", limit).map(|limit| limit.min(u64::from(MAX_ELEMENTS) + 1) as u32)
    };
    Ok(match method {
        Method::Get | Method::GetMany => Selector::Whole,
        Method::Element | Method::ElementOfMany => {
            let what = if family.kind() == Kind::Set { "a member" } else { "a field" };
            Selector::Element(check::name(vm, what, part)?.into())
        }
        Method::Size => Selector::Size,
        Method::Newest(order) => Selector::Newest(limit(part)?, order),
        Method::Page => {
            let [after, length, reverse] = check::options(vm, part, ["after", "limit", "reverse"])?;
            let after =
                (!after.get().is_nullish()).then(|| check::name(vm, "after", after.get())).transpose()?;
            let (after, limit) = (after.map(Text::from), limit(length.get())?);
            match check::flag(vm, "reverse", reverse.get())? {
                true => Selector::PageDown { before: after, limit },
                false => Selector::Page { after, limit },
            }
        }
    })
}

impl Waiting {
    fn retry(&mut self, engine: &Engine) -> Attempt<Option<Js>> {
        for (index, id, trace) in std::mem::take(&mut self.missing) {
            let name = check::name(&engine.vm, "an id", id.get())?;
            let answer = match self.is_text {
                true => text_from_host(engine, &self.question, &name)?,
                false => ask_host(engine, &self.question, &name, trace)?,
            };
            let Some(answer) = answer else {
                self.missing.push((index, id, trace));
                continue;
            };
            engine.vm.refund(size_of::<Miss>());
            match &self.answers {
                Some(answers) => engine.vm.set_element(answers.get(), index, answer)?,
                None => return Ok(Some(answer)),
            }
        }
        Ok(self.answers.take_if(|_| self.missing.is_empty()))
    }
}
