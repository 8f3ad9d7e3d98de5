//! `ctx.schedule`, `ctx.send`, a `clear` with a date, and the options `every` and `cron`.

use hence_jobs::expiry::Expiry;
use hence_jobs::outgoing::{self, Exchange, Outgoing};
use hence_jobs::{Hidden, MAX_ARGUMENT_BYTES, MAX_DATE};
use hence_lattice::{Family, Json, Text};
use hence_wire::auth::Environment;
use hence_wire::map::{Manifest, Timer};

use super::write;
use crate::CallId;
use crate::engine::Engine;
use crate::quickjs::{Attempt, ErrorKind, Js, Ref, Type};

impl Engine {
    pub(super) fn schedule(&self, this: Ref, function: Ref, arguments: Ref, options: Ref) -> Attempt<Js> {
        self.require_jobs("schedule a job", "ctx.schedule")?;
        let call = self.receiver(this)?;
        let (name, arguments) = self.task("what ctx.schedule runs", function, arguments)?;
        self.add_job(call, &name, arguments, self.date(options)?)
    }

    pub(super) fn send(&self, this: Ref, request: Ref, then: Ref, arguments: Ref) -> Attempt<Js> {
        self.require_jobs("send a request", "ctx.send")?;
        let (call, request) = (self.receiver(this)?, self.outgoing(request)?);
        let has_then = !then.is_nullish() || !arguments.is_nullish();
        let then = has_then.then(|| self.task("what gets the response", then, arguments)).transpose()?;
        if then
            .as_ref()
            .is_some_and(|(_, it)| !it.starts_with('{') || crate::json::field(it, "response").is_some())
        {
            return Err(self.must_be(
                ErrorKind::Type,
                "its argument",
                "an object, to which `response` can be added",
            ));
        }
        self.with_host(|host| {
            let none = Environment::default();
            let Environment { secrets, origins } = host.environment(call).unwrap_or(&none);
            request.prepare(secrets, origins).map_err(|why| self.throw(&why))
        })?;
        self.add_job(call, outgoing::FUNCTION, Exchange { request, then, response: None }.to_json(), None)
    }

    fn outgoing(&self, request: Ref) -> Attempt<Outgoing> {
        let json = self.encode_arguments("a request", request, MAX_ARGUMENT_BYTES)?;
        let request: Outgoing = serde_json::from_str(&json).map_err(|error| {
            self.vm.throw_new(ErrorKind::Type, format!("the request cannot be sent: {error}"))
        })?;
        let url = ada_url::Url::parse(&request.url, None).ok();
        let url = url.filter(|url| ["http:", "https:"].contains(&url.protocol()) && !url.has_credentials());
        let url = url.ok_or_else(|| {
            self.must_be(ErrorKind::Type, "url", "a URL with http or https, and no user or password")
        })?;
        Ok(Outgoing { url: url.href().into(), ..request })
    }

    pub(super) fn clear(&self, call: CallId, family: Family, id: Ref, options: Ref) -> Attempt<Js> {
        let Some(at) = self.date(options)? else {
            return self.write(call, family, write::Method::Clear, id, [Ref::UNDEFINED; 2]);
        };
        self.require_jobs("write", "family.clear(ctx, id, { at })")?;
        let name = self.declarations.borrow().family_name(family);
        let expiry = Expiry { family: name, kind: family.kind(), id: self.name("an id", id)?.into() };
        self.with_host(|host| host.expire(call, &expiry, at).map_err(|why| self.throw(&why)))?;
        Ok(Js::UNDEFINED)
    }

    /// Throws unless stores look for the app's jobs, and the caller is no memo.
    fn require_jobs(&self, deed: &str, spelling: &str) -> Attempt<()> {
        self.forbid_in_memo(deed)?;
        match self.app.manifest.get().is_some_and(|it| it.families.contains_key(Hidden::Jobs.name())) {
            true => Ok(()),
            false => Err(self.throw(&format!(
                "the app was deployed without jobs: write `{spelling}` in one piece, and deploy it again"
            ))),
        }
    }

    fn task(&self, what: &str, function: Ref, arguments: Ref) -> Attempt<(Text, Json)> {
        let is_mutation = |name: &Text| {
            self.app.manifest.get().and_then(|it| it.functions.get(name)).is_some_and(|it| it.mutation)
        };
        let name = self.exported_name(function).filter(is_mutation);
        let name =
            name.ok_or_else(|| self.must_be(ErrorKind::Type, what, "a mutation that the app exports"))?;
        Ok((name, self.encode_arguments("the argument of a job", arguments, MAX_ARGUMENT_BYTES)?))
    }

    /// The option `at`.
    fn date(&self, options: Ref) -> Attempt<Option<u64>> {
        let [at] = self.options(options, ["at"])?;
        match at.get().as_number() {
            Some(at) if at.abs() <= MAX_DATE as f64 => Ok(Some(at.ceil() as u64)),
            None if at.get().type_of() == Type::Undefined => Ok(None),
            _ => Err(self.must_be(ErrorKind::Type, "at", "a date in Unix milliseconds, as ctx.now() gives")),
        }
    }

    fn add_job(&self, call: CallId, function: &str, arguments: Json, at: Option<u64>) -> Attempt<Js> {
        let id = self
            .with_host(|host| host.schedule(call, function, arguments, at).map_err(|why| self.throw(&why)))?;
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
        let has = |word| self.app.has_word(word);
        if has("schedule") || has(".send") || has(".clear") && has("at") {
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
