//! Makes an engine: runs the app's top level, seals it, and [rehearses](Engine::rehearse) its schemas.

use std::rc::Rc;

use hence_wire::message::invoke::Module;

use crate::engine::{App, Engine};
use crate::quickjs::{Attempt, Breach, Embedder, Promise, Usage};
use crate::report::missing_global;

/// What is known of a top level once it has run.
#[derive(Clone, Copy, Default)]
pub struct TopLevel {
    /// A part of the name of each memo's result. It is 0 unless the top level looked at the clock or drew a random number.
    pub salt: u64,
    /// What the engine held then.
    pub bytes: usize,
}

/// Whether an app's engines rehearse.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum WarmUp {
    #[default]
    Tried,
    /// A rehearsal has gone wrong, and would only waste time again.
    GivenUp,
}

impl App {
    /// Whether its code has this name anywhere, other than as a part of a longer one.
    pub fn has_word(&self, word: &str) -> bool {
        let is_letter = |it: char| it.is_ascii_alphanumeric() || it == '_';
        self.bundle.modules.iter().any(|Module { code, .. }| {
            let begins = |at: usize| word.starts_with('.') || !code[..at].ends_with(is_letter);
            memchr::memmem::find_iter(code.as_bytes(), word)
                .any(|at| begins(at) && !code[at + word.len()..].starts_with(is_letter))
        })
    }

    /// Those that can be imported. The others are CommonJS scripts.
    pub fn modules(&self) -> impl Iterator<Item = &Module> {
        self.bundle.modules.iter().filter(|module| !module.name.ends_with("?script"))
    }
}

impl Engine {
    /// The error is for the app's developer.
    pub fn load(app: Rc<App>) -> Result<Rc<Engine>, String> {
        let engine = Engine::new(app.clone())?;
        let before = engine.uses_of_chance();
        engine.at_top_level(Engine::run_top_level)?;
        let salt = if engine.uses_of_chance() == before { 0 } else { engine.draw() };
        if app.warm_up.get() == WarmUp::Tried && engine.at_top_level(Engine::rehearse).is_err() {
            // It may have left anything half done.
            drop(engine);
            app.warm_up.set(WarmUp::GivenUp);
            return Engine::load(app);
        }
        engine.vm.take_overflow();
        engine.top_level.set(TopLevel { salt, bytes: engine.vm.memory() });
        Ok(engine)
    }

    /// It goes up whenever code outside any call looks at the clock or draws a random number.
    pub fn uses_of_chance(&self) -> u64 {
        self.vm.clock_reads() + self.draws.get()
    }

    /// Does `work` outside any call. The error is for the app's developer.
    pub fn at_top_level<T>(&self, work: impl FnOnce(&Engine) -> Attempt<T>) -> Result<T, String> {
        let limits = &self.app.limits;
        let work = || work(self).map_err(|thrown| self.report(self.vm.catch(thrown).get()).to_string());
        match self.vm.run(self, &mut Usage::default(), limits.allowance(), None, work) {
            (Some(result), None) => result,
            (_, breach) => {
                Err(format!("the app's top level {}", limits.complaint(breach.unwrap_or(Breach::Cpu))))
            }
        }
    }

    fn run_top_level(&self) -> Attempt<()> {
        self.install_globals()?;
        let entry = self.module(self.app.bundle.modules.first().map_or("index.js", |module| &module.name))?;
        let evaluated = self.vm.evaluate(&entry)?;
        let stray = self.vm.drain_jobs();
        if let Some(complaint) = self.take_broken_limit() {
            return Err(self.throw(&complaint));
        }
        match (stray, self.vm.promise_state(evaluated.get())) {
            (Some(error), _) | (_, Some(Promise::Rejected(error))) => Err(self.vm.throw(error)),
            (_, Some(Promise::Pending)) => Err(self.throw("the app's top level waits for ever")),
            _ => {
                self.check_globals_of_top_level()?;
                self.name_functions(self.vm.exports(&entry)?.get())?;
                self.compile_the_rest()?;
                self.vm.link_all();
                self.vm.seal()
            }
        }
    }

    /// A module that a call loaded would be outside the seal. One that fails here fails again when it is imported.
    fn compile_the_rest(&self) -> Attempt<()> {
        for module in self.app.modules() {
            if !self.vm.has_module(&module.name)? {
                drop(self.vm.compile(&module.name, &module.code).map_err(|thrown| self.vm.catch(thrown)));
            }
        }
        Ok(())
    }

    /// An app's top level may try a global so as to supply it. A deploy fails if one was tried and is still missing.
    fn check_globals_of_top_level(&self) -> Attempt<()> {
        while let Some(name) = self.vm.take_missed_global() {
            if self.app.manifest.get().is_none()
                && self.vm.property(self.vm.global().get(), name)?.get().is_nullish()
            {
                return Err(self.throw(&missing_global(name)));
            }
        }
        Ok(())
    }
}
