//! Runs an app's functions in a sandbox.
//!
//! All of an app's calls share one QuickJS context, and take turns in it. A **step** runs one call
//! until it has nothing left to do but wait, for a read that missed or for a callee. No promise job
//! outlasts its step, so whatever runs in a step belongs to that call: that is how CPU time and
//! memory are billed, and why one call's `ctx` is of no use in another.
//!
//! The runtime has no state of its own worth keeping. Values, writes and callees are the [`Host`]'s.
//!
//! The QuickJS here is not quite the stock one: `build.rs` compiles it with some short cuts.

mod api;
mod decoded;
mod engine;
mod host;
mod json;
mod quickjs;
mod report;

use std::cell::OnceCell;
use std::rc::Rc;

use wire::Table;
use wire::map::Manifest;
use wire::message::invoke::{Bundle, Outcome};

pub use decoded::DecodedSlot;
use engine::{App, Call, Engine};
pub use host::{BATCH, CallId, Found, Host, Limits, MemoQuestion, Question, Recalled, Step};
use quickjs::{Attempt, Js};

/// One bundle, loaded. It needs a thread with 2 MiB of stack, and takes `SIGVTALRM` for its timer.
pub struct Runtime {
    /// Where new calls start. Waiting calls may be in an earlier one.
    engine: Rc<Engine>,
    waiting: Table<CallId, (Call, Rc<Engine>)>,
}

impl Runtime {
    /// Runs the bundle's top level. The error is for the app's developer.
    pub fn load(app: &str, bundle: &Bundle, limits: Limits) -> Result<Runtime, String> {
        let manifest = bundle.manifest.clone().map_or_else(OnceCell::new, OnceCell::from);
        let app = App { name: app.into(), bundle: bundle.clone(), manifest, limits };
        Ok(Runtime { engine: Engine::load(Rc::new(app))?, waiting: Table::default() })
    }

    /// The bundle's manifest if it has one, or else what its top level declared.
    pub fn manifest(&self) -> &Manifest {
        self.engine.app.manifest.get().expect("the top level has run")
    }

    pub fn start(&mut self, call: CallId, function: &str, arguments: &str, host: &mut dyn Host) -> Step {
        let engine = self.engine.clone();
        self.step(call, engine.new_call(), engine, host, |engine| engine.begin(function, arguments).map(Some))
    }

    /// Tries again the reads that the call is waiting for.
    pub fn resume(&mut self, call: CallId, host: &mut dyn Host) -> Step {
        self.carry_on(call, host, Engine::retry_misses)
    }

    /// Hands the call the outcome of one of its callees.
    pub fn settle(&mut self, call: CallId, callee: CallId, outcome: Outcome, host: &mut dyn Host) -> Step {
        self.carry_on(call, host, |engine| engine.settle_callee(callee, &outcome))
    }

    /// What a waiting call holds, in bytes.
    pub fn memory(&self, call: CallId) -> usize {
        self.waiting.get(&call).map_or(0, |(call, _)| call.used.memory)
    }

    /// Forgets a waiting call. None of its code runs again.
    pub fn abandon(&mut self, call: CallId) {
        self.waiting.remove(&call);
    }

    /// A call that is over or unknown has nothing more to report, so it counts as waiting.
    fn carry_on(
        &mut self,
        id: CallId,
        host: &mut dyn Host,
        wake: impl FnOnce(&Engine) -> Attempt<()>,
    ) -> Step {
        let Some((call, engine)) = self.waiting.remove(&id) else { return Step::Waiting };
        self.step(id, call, engine, host, |engine| wake(engine).map(|()| None))
    }

    fn step(
        &mut self,
        id: CallId,
        call: Call,
        engine: Rc<Engine>,
        host: &mut dyn Host,
        work: impl FnOnce(&Engine) -> Attempt<Option<Js>>,
    ) -> Step {
        let (step, unfinished) = engine.step(id, call, host, work);
        if let Some(call) = unfinished {
            self.waiting.insert(id, (call, engine));
        } else if self.is_engine_worn() {
            // It loaded once. If it will not load again, the old engine is better than none.
            self.engine = Engine::load(self.engine.app.clone()).unwrap_or_else(|_| self.engine.clone());
        }
        step
    }

    /// What calls leave in global variables is billed to nobody, and only a new engine is rid of it.
    fn is_engine_worn(&self) -> bool {
        let (used, allowed) = (self.engine.vm.memory(), 2 * self.engine.app.limits.memory_bytes);
        let billed = || self.waiting.values().map(|(call, _)| call.used.memory).sum::<usize>();
        self.engine.vm.is_wrecked()
            || self.engine.ran_out_of_memory.get()
            || (used > allowed && used > allowed + billed())
    }
}
