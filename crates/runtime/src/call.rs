//! A call in an engine: its steps, and when it is over.
//!
//! - No promise job outlasts its step, so all that runs in a step is the call's own, and is billed to it.
//! - A call that returns is not over until all the work that it began is, awaited or not. One that throws is over at once,
//!   since none of its writes count. A mutation fails if some of its work can never go on.

use hence_causal::rules;
use hence_lattice::Json;
use hence_wire::message::invoke::Outcome;

use crate::api::{self, Waits};
use crate::bill::Bill;
use crate::engine::Engine;
use crate::json::Unencodable;
use crate::quickjs::{Attempt, Breach, Draft, Js, Parked, Promise, Ref};
use crate::report::{Report, report_of, unencodable};
use crate::running::{Current, Role};
use crate::{CallId, Host, Step};

/// A call between its steps.
pub struct Call {
    /// What its `ctx` carries. Unlike a [`CallId`], it is never used again.
    serial: usize,
    role: Role,
    completion: Completion,
    pub waits: Waits,
    parked: Parked,
    draft: Draft,
    pub bill: Bill,
}

/// How far a call is from its result.
struct Completion {
    promise: Js,
    /// The result, once it has been encoded. A `toJSON` or a getter may have begun more work.
    result: Option<Json>,
}

/// How a step ended.
#[allow(clippy::large_enum_variant, reason = "it is only ever returned")]
pub enum Stepped {
    Waiting(Call),
    Over(Step),
    /// It broke a limit, but that may have been other calls' doing.
    InDoubt(Step),
}

impl Call {
    pub fn new(engine: &Engine, role: Role) -> Call {
        let serial = engine.running.issue_serial();
        Call {
            serial,
            role,
            completion: Completion { promise: Js::UNDEFINED, result: None },
            waits: Waits::default(),
            parked: Parked { call: serial, count: 0 },
            draft: engine.vm.draft(),
            bill: Bill::default(),
        }
    }

    /// Does `work`, which may return the call's promise, and all that follows from it.
    pub fn step(
        mut self,
        engine: &Engine,
        id: CallId,
        host: &mut dyn Host,
        work: impl FnOnce(&Engine) -> Attempt<Option<Js>>,
    ) -> Stepped {
        let current = Current { id, serial: self.serial, role: self.role };
        engine.waits.replace(self.waits);
        engine.vm.parked().set(self.parked);

        let limits = &engine.app.limits;
        let (result, breach) = engine.running.during(current, host, || {
            self.bill.add_step(&engine.vm, engine.top_level.bytes(), |used| {
                engine.vm.in_draft(&mut self.draft, || {
                    engine.vm.run(engine, used, limits.allowance(), limits.slice, || {
                        self.completion.advance(engine, work)
                    })
                })
            })
        });

        self.waits = engine.waits.take();
        self.parked = engine.vm.parked().get();
        engine.vm.take_overflow();
        let mut result = result.unwrap_or(Ok(None));
        // A caller may need a callee's words. Hence's own complaints, which follow, quote nothing of a call's.
        if result.is_err() && self.role.is_for_client && host.knows_secret(id) {
            result = result.map_err(Report::without_words);
        }
        if let Some(complaint) = engine.broken_limit.take_complaint(&engine.vm) {
            result = Err(result.err().unwrap_or_default().saying(complaint));
        }
        let threw = |report: Report| Step::Done(Outcome::Threw(report.encode()));
        match (result, breach.or((self.bill.used.cpu > limits.cpu).then_some(Breach::Cpu))) {
            (_, Some(Breach::Slice)) => Stepped::Over(Step::OverSlice),
            (result, Some(breach)) => {
                if engine.vm.was_cramped(breach) {
                    host.miss_memo(id);
                }
                let is_excused = host.excuse_breach(id, self.bill.used.cpu.div_duration_f64(limits.cpu));
                let complaint = format!("the function {}", limits.complaint(breach));
                let step = threw(result.err().unwrap_or_default().saying(complaint));
                if self.bill.is_in_doubt(breach) && !is_excused {
                    Stepped::InDoubt(step)
                } else {
                    Stepped::Over(step)
                }
            }
            (Ok(None), None) => Stepped::Waiting(self),
            (Ok(Some(json)), None) => Stepped::Over(Step::Done(Outcome::Returned(json))),
            (Err(report), None) => Stepped::Over(threw(report)),
        }
    }

    /// As [`Call::step`], for a call that runs inside the step of another, and at its expense. The outer
    /// call's promise jobs wait meanwhile, and its `ctx` does not work.
    pub fn nested_step(
        &mut self,
        engine: &Engine,
        work: impl FnOnce(&Engine) -> Attempt<Option<Js>>,
    ) -> Result<Option<Json>, Report> {
        let vm = &engine.vm;
        engine.running.nested(self.serial, self.role, || {
            let outer_parked = vm.parked().replace(self.parked);
            std::mem::swap(&mut *engine.waits.borrow_mut(), &mut self.waits);
            let advance = || self.completion.advance(engine, work);
            let result = vm.in_draft(&mut self.draft, || vm.in_isolation(advance));
            std::mem::swap(&mut *engine.waits.borrow_mut(), &mut self.waits);
            self.parked = vm.parked().replace(outer_parked);
            result
        })
    }
}

impl Completion {
    /// Does `work` and every promise job, and then sees how the call stands.
    fn advance(
        &mut self,
        engine: &Engine,
        work: impl FnOnce(&Engine) -> Attempt<Option<Js>>,
    ) -> Result<Option<Json>, Report> {
        let worked = work(engine).map(|begun| begun.map(|begun| self.promise = begun));
        let thrown = worked.err().map(|thrown| engine.vm.catch(thrown));
        let result = match thrown.or(engine.vm.drain_jobs()) {
            Some(error) => Err(report_of(engine, error.get())),
            None => self.conclude(engine),
        };
        if let Err(report) = &result {
            report.note_callers(engine);
            // Making a report may have run getters, which may have queued more.
            engine.vm.drain_jobs();
        }
        if !matches!(result, Ok(None)) {
            engine.vm.judge_end();
        }
        result
    }

    /// A call's result, or `None` if it must wait.
    fn conclude(&mut self, engine: &Engine) -> Result<Option<Json>, Report> {
        let is_waiting = || !engine.waits.borrow().is_empty();
        let report = |thrown| report_of(engine, engine.vm.catch(thrown).get());
        let value = match engine.vm.promise_state(self.promise.get()) {
            Some(Promise::Rejected(error)) => return Err(report_of(engine, error.get())),
            Some(Promise::Fulfilled(value)) => value,
            _ if is_waiting() => return Ok(None),
            _ => {
                check_rejections(engine)?;
                return Err(report(engine.vm.throw_error("the function waits on nothing, for ever")));
            }
        };
        let is_unfinished = || rules::holds(18) && is_waiting();
        if self.result.is_none() && !is_unfinished() {
            self.result = Some(encode_result(engine, value.get()).map_err(report)?);
            if let Some(error) = engine.vm.drain_jobs() {
                return Err(report_of(engine, error.get()));
            }
        }
        if is_unfinished() {
            return Ok(None);
        }
        let parked = engine.vm.parked().get();
        check_rejections(engine)?;
        if engine.running.role().is_mutation && parked.count > 0 && rules::holds(18) {
            return Err(report(
                engine.vm.throw_error("work that was not awaited waits on nothing, for ever"),
            ));
        }
        Ok(self.result.take())
    }
}

/// Calls the function, and returns the promise of its result.
pub fn begin(engine: &Engine, function: &str, arguments: &str) -> Attempt<Js> {
    let Some(handler) = engine.declarations.borrow().entry(function) else {
        return Err(engine.vm.throw_error(&format!("the app has no function named {function}")));
    };
    enter(engine, handler.get(), engine.codec.decode(&engine.vm, arguments)?.get())
}

/// Calls a function's body with the running call's `ctx`, and returns the promise of its result.
pub fn enter(engine: &Engine, body: Ref, arguments: Ref) -> Attempt<Js> {
    let serial = engine.running.serial().expect("a call begins in its first step");
    let context = api::new_context(engine, serial)?;
    engine.vm.resolved(engine.vm.call(body, Ref::UNDEFINED, &[context.get(), arguments])?)
}

fn encode_result(engine: &Engine, value: Ref) -> Attempt<Json> {
    let vm = &engine.vm;
    if engine.running.role().gives_json
        && let Some(json) = vm.text(value)?
    {
        return Ok((*json).into());
    }
    let max_bytes = engine.app.limits.result_bytes;
    let json = match engine.running.role().is_for_client {
        true => engine.codec.encode_for_client(vm, value, max_bytes),
        false => engine.memo.with_holes(|holes| engine.codec.encode_for_caller(vm, value, max_bytes, holes)),
    };
    match json {
        Ok(json) => Ok(json),
        Err(Unencodable::Nothing) => Ok("null".into()),
        Err(why) => Err(unencodable(vm, "the result", why, max_bytes)),
    }
}

/// Fails if some work threw and nothing caught the error, as that work stopped part of the way.
fn check_rejections(engine: &Engine) -> Result<(), Report> {
    match first_unhandled(engine) {
        Some(error) => Err(report_of(engine, error.get()).prefixed("work that was not awaited failed")),
        None => Ok(()),
    }
}

/// The error of the earliest rejected promise that has no handler.
pub fn first_unhandled(engine: &Engine) -> Option<Js> {
    let (_, promise) = engine.waits.borrow().unhandled.values().min_by_key(|(order, _)| *order).cloned()?;
    if let Promise::Rejected(error) = engine.vm.promise_state(promise.get())? { Some(error) } else { None }
}
