//! Makes an engine: runs the app's top level, and seals it.

use std::cell::Cell;
use std::hash::{BuildHasher, RandomState};
use std::rc::Rc;

use crate::api;
use crate::app::App;
use crate::engine::Engine;
use crate::quickjs::{Attempt, Breach, Embedder, Promise, Usage};
use crate::report::{missing_global, report_of};

/// What is known of an engine's top level.
#[derive(Default)]
pub struct TopLevel {
    salt: Cell<u64>,
    bytes: Cell<usize>,
    has_drawn: Cell<bool>,
}

impl TopLevel {
    /// A part of the name of each memo's result. It is 0 unless the top level looked at the clock or drew a random number.
    pub fn salt(&self) -> u64 {
        self.salt.get()
    }

    /// What the engine held once it was loaded.
    pub fn bytes(&self) -> usize {
        self.bytes.get()
    }

    /// A random number for the top level, which has no host.
    pub fn draw(&self) -> u64 {
        self.has_drawn.set(true);
        random()
    }
}

fn random() -> u64 {
    RandomState::new().hash_one(0)
}

/// The error is for the app's developer.
pub fn load(app: Rc<App>) -> Result<Rc<Engine>, String> {
    let engine = Engine::new(app)?;
    let before = engine.vm.clock_reads();
    at_top_level(&engine, run_top_level)?;
    let is_repeatable = engine.vm.clock_reads() == before && !engine.top_level.has_drawn.get();
    let salt = if is_repeatable { 0 } else { random() };
    engine.vm.take_overflow();
    engine.top_level.salt.set(salt);
    engine.top_level.bytes.set(engine.vm.memory());
    Ok(engine)
}

/// Does `work` outside any call. The error is for the app's developer.
pub fn at_top_level<T>(engine: &Engine, work: impl FnOnce(&Engine) -> Attempt<T>) -> Result<T, String> {
    let limits = &engine.app.limits;
    let work = || work(engine).map_err(|thrown| report_of(engine, engine.vm.catch(thrown).get()).to_string());
    let mut used = Usage::default();
    let ran = engine.vm.run(engine, &mut used, limits.allowance(), None, work);
    match ran {
        (Some(result), None) => result,
        (_, breach) => {
            Err(format!("the app's top level {}", limits.complaint(breach.unwrap_or(Breach::Cpu))))
        }
    }
}

fn run_top_level(engine: &Engine) -> Attempt<()> {
    let (vm, clock_reads, is_deployed) =
        (&engine.vm, engine.vm.clock_reads(), engine.app.manifest.get().is_some());
    api::install_globals(engine)?;
    let entry = engine.module(engine.app.bundle.modules.first().map_or("index.js", |module| &module.name))?;
    let evaluated = vm.evaluate(&entry)?;
    let stray = vm.drain_jobs();
    if let Some(complaint) = engine.broken_limit.take() {
        return Err(vm.throw_error(&complaint));
    }
    match (stray, vm.promise_state(evaluated.get())) {
        (Some(error), _) | (_, Some(Promise::Rejected(error))) => Err(vm.throw(error)),
        (_, Some(Promise::Pending)) => Err(vm.throw_error("the app's top level waits for ever")),
        _ => {
            check_globals(engine)?;
            check_rejections(engine)?;
            api::name_functions(engine, vm.exports(&entry)?.get())?;
            if is_deployed && (vm.clock_reads() != clock_reads || engine.top_level.has_drawn.get()) {
                api::compare_with_deploy(engine)?;
            }
            api::prepare_schemas(engine)?;
            compile_the_rest(engine)?;
            vm.link_all();
            vm.allow(&crate::fixed::allowed_files(&engine.app.bundle));
            vm.seal()
        }
    }
}

/// Node would have exited. What is already deployed still loads.
fn check_rejections(engine: &Engine) -> Attempt<()> {
    match crate::call::first_unhandled(engine).filter(|_| engine.app.bundle.manifest.is_none()) {
        Some(error) => Err(engine.vm.throw(error)),
        None => Ok(()),
    }
}

/// A module that a call loaded would be outside the seal. One that fails here fails again when it is imported.
fn compile_the_rest(engine: &Engine) -> Attempt<()> {
    let vm = &engine.vm;
    for module in engine.app.modules() {
        if !vm.has_module(&module.name)? {
            drop(vm.compile(&module.name, &module.code).map_err(|thrown| vm.catch(thrown)));
        }
    }
    Ok(())
}

/// An app's top level may try a global so as to supply it. A deploy fails if one was tried and is still missing.
fn check_globals(engine: &Engine) -> Attempt<()> {
    let vm = &engine.vm;
    while let Some(name) = vm.take_missed_global() {
        if engine.app.manifest.get().is_none() && vm.property(vm.global().get(), name)?.get().is_nullish() {
            return Err(vm.throw_error(&missing_global(name)));
        }
    }
    Ok(())
}
