//! What the log says of a call's changes to the top level, which end with the call.

use std::cell::RefCell;

use hence_wire::TableSet;

use crate::engine::Engine;
use crate::quickjs::Attempt;

/// Copying so many objects takes several times as long as a simple call.
const MANY_CHANGES: u32 = 100;

/// What an engine has warned of, so that it does so once.
#[derive(Default)]
pub struct Warnings(RefCell<Warned>);

#[derive(Default)]
struct Warned {
    variables: TableSet<String>,
    files: TableSet<String>,
    max_changes: u32,
}

impl Warnings {
    /// For a call or a memo's run that has made some, and is about to end.
    #[cold]
    pub fn warn_of_changes(&self, engine: &Engine) -> Attempt<()> {
        let has_named_variables = engine.app.bundle.is_for_dev && self.warn_of_variables(engine)?;
        match engine.app.bundle.is_for_dev || engine.running.role().is_mutation {
            true => self.warn_of_counters(engine, has_named_variables),
            false => Ok(()),
        }
    }

    fn warn_of_counters(&self, engine: &Engine, only_packages: bool) -> Attempt<()> {
        // Each call that changes such a top level has a seed of its own.
        if engine.top_level.seeded_file().is_some() {
            return Ok(());
        }
        for file in engine.vm.changing_files(true)? {
            let is_wanted = !only_packages || file.contains("node_modules/");
            if is_wanted && self.0.borrow_mut().files.insert(file.clone()) {
                warn(
                    engine,
                    &format!(
                        "{file} moved on a counter or a generator of the top level's. Each call begins with that as the deploy \
                         left it, so all get the same values. For an id, use ctx.uuid()"
                    ),
                )?;
            }
        }
        Ok(())
    }

    /// Returns whether any of the app's own has been changed.
    fn warn_of_variables(&self, engine: &Engine) -> Attempt<bool> {
        let (vm, changes) = (&engine.vm, engine.vm.count_changes());
        let found = vm.changed_variables()?;
        let text = |at| vm.display(vm.element(found.get(), at)?.get());
        for at in (0..vm.length(found.get())?).step_by(2) {
            let (name, module) = (text(at)?, text(at + 1)?);
            let variable = format!("`{name}` ({module})");
            // The bundler's own modules have a `?`.
            if !module.contains('?') && self.0.borrow_mut().variables.insert(variable.clone()) {
                warn(
                    engine,
                    &format!(
                        "it changed {variable}, which no later call, callee or memo will see: each begins with the top level \
                         as the deploy left it. Keep what must last in a family, and pass the rest as arguments"
                    ),
                )?;
            }
        }
        if changes >= MANY_CHANGES.max(2 * self.0.borrow().max_changes) {
            self.0.borrow_mut().max_changes = changes;
            warn(
                engine,
                &format!(
                    "it changed {changes} of the top level's objects and variables, and each call pays for that again. If a \
                     package prepares something on first use, use it once at the top level"
                ),
            )?;
        }
        Ok(vm.length(found.get())? > 0)
    }
}

fn warn(engine: &Engine, line: &str) -> Attempt<()> {
    let Some(call) = engine.running.id() else { return Ok(()) };
    engine.with_host(|host| {
        host.log(call, "warn", line);
        Ok(())
    })
}
