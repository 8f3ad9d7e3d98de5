//! `ctx.schedule`, and the options `every` and `cron`.

use hence_jobs::{Hidden, MAX_ARGUMENT_BYTES, MAX_DATE};
use hence_wire::map::{Manifest, Timer};

use crate::engine::Engine;
use crate::quickjs::{Attempt, ErrorKind, Js, Ref, Type};

impl Engine {
    pub(super) fn schedule(&self, this: Ref, function: Ref, arguments: Ref, options: Ref) -> Attempt<Js> {
        self.forbid_in_memo("schedule a job")?;
        let call = self.receiver(this)?;
        let manifest = self.app.manifest.get().filter(|it| it.families.contains_key(Hidden::Jobs.name()));
        let manifest = manifest.ok_or_else(|| {
            self.throw(
                "the app was deployed without jobs: write `ctx.schedule` in one piece, and deploy it again",
            )
        })?;
        let is_mutation = |name: &_| manifest.functions.get(name).is_some_and(|it| it.mutation);
        let name = self.exported_name(function).filter(is_mutation).ok_or_else(|| {
            self.must_be(ErrorKind::Type, "what ctx.schedule runs", "a mutation that the app exports")
        })?;
        let arguments = self.encode_arguments("the argument of a job", arguments, MAX_ARGUMENT_BYTES)?;
        let [at] = self.options(options, ["at"])?;
        let at = match at.get().as_number() {
            Some(at) if at.abs() <= MAX_DATE as f64 => Some(at.ceil() as u64),
            None if at.get().type_of() == Type::Undefined => None,
            _ => {
                return Err(self.must_be(
                    ErrorKind::Type,
                    "at",
                    "a date in Unix milliseconds, as ctx.now() gives",
                ));
            }
        };
        let id =
            self.with_host(|host| host.schedule(call, &name, arguments, at).map_err(|why| self.throw(&why)))?;
        self.vm.string(&id)
    }

    /// What a mutation's options `every` and `cron` ask for.
    pub(super) fn timer(&self, every: Ref, cron: Ref) -> Attempt<Option<Timer>> {
        match (every.type_of(), cron.type_of()) {
            (Type::Undefined, Type::Undefined) => Ok(None),
            (_, Type::Undefined) => {
                let period =
                    every.as_number().filter(|it| (1.0..=MAX_DATE as f64).contains(it) && it.fract() == 0.0);
                let wanted = || {
                    self.must_be(ErrorKind::Type, "every", "a whole number of milliseconds, and at least 1")
                };
                Ok(Some(Timer::Every(period.ok_or_else(wanted)? as u64)))
            }
            (Type::Undefined, _) => {
                let pattern = self.name("cron", cron)?;
                hence_jobs::timer::check_cron(&pattern).map_err(|why| {
                    let wanted = format!("five fields, such as \"30 4 * * MON\", and not {pattern:?}: {why}");
                    self.must_be(ErrorKind::Type, "cron", &wanted)
                })?;
                Ok(Some(Timer::Cron(pattern.into())))
            }
            _ => Err(self.throw("a mutation may have `every` or `cron`, but not both")),
        }
    }

    /// Adds the families that jobs and timers are kept in, if the app can have any. Stores look for them only then.
    pub(super) fn with_hidden_families(&self, mut manifest: Manifest) -> Manifest {
        if self.app.has_word("schedule") {
            manifest.families.extend([Hidden::Jobs, Hidden::Failed].map(Hidden::declaration));
        }
        if manifest.functions.values().any(|function| function.timer.is_some()) {
            manifest.families.extend([Hidden::Timers.declaration()]);
        }
        manifest
    }

    /// Fails a deploy that declares one of those.
    pub(super) fn check_family_name(&self, name: &str) -> Attempt<()> {
        match Hidden::has_name(name) && self.app.manifest.get().is_none() {
            true => Err(self.throw(&format!("jobs are kept in the family {name:?}: choose another name"))),
            false => Ok(()),
        }
    }
}
