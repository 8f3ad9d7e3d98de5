//! `ctx.schedule`, `ctx.send`, a `clear` with a date, and the options `every` and `cron`.

use hence_causal::Time;
use hence_jobs::outgoing::{self, Exchange, Outgoing};
use hence_jobs::{Hidden, MAX_ARGUMENT_BYTES, MAX_DATE};
use hence_lattice::{Family, Json, Text};
use hence_wire::auth::Environment;
use hence_wire::map::{Manifest, Timer};

use super::check::must_be;
use super::memo::forbid_in_memo;
use super::{check, context, write};
use crate::CallId;
use crate::app::App;
use crate::engine::Engine;
use crate::quickjs::{Attempt, ErrorKind, Js, Ref, Type, Vm};

pub(super) fn schedule(
    engine: &Engine,
    this: Ref,
    function: Ref,
    arguments: Ref,
    options: Ref,
) -> Attempt<Js> {
    require_jobs(engine, "schedule a job", "ctx.schedule")?;
    let call = context::receiver(engine, this)?;
    let (name, arguments) = task(engine, "what ctx.schedule runs", function, arguments)?;
    add_job(engine, call, &name, arguments, date(&engine.vm, options)?)
}

pub(super) fn send(engine: &Engine, this: Ref, request: Ref, then: Ref, arguments: Ref) -> Attempt<Js> {
    require_jobs(engine, "send a request", "ctx.send")?;
    let (call, request) = (context::receiver(engine, this)?, outgoing_from(engine, request)?);
    let has_then = !then.is_nullish() || !arguments.is_nullish();
    let then = has_then.then(|| task(engine, "what gets the response", then, arguments)).transpose()?;
    if then
        .as_ref()
        .is_some_and(|(_, it)| !it.starts_with('{') || crate::json::field(it, "response").is_some())
    {
        return Err(must_be(
            &engine.vm,
            ErrorKind::Type,
            "its argument",
            "an object, to which `response` can be added",
        ));
    }
    engine.with_host(|host| {
        let none = Environment::default();
        let Environment { secrets, origins } = host.environment(call).unwrap_or(&none);
        request.prepare(secrets, origins).map_err(|why| engine.vm.throw_error(&why))
    })?;
    if !request.is_named() {
        let advice = "ctx.send needs an Idempotency-Key, by which the receiver can drop repeats. Name what the request is for, \
                      as in: headers: { \"Idempotency-Key\": `charge-${order}` }";
        return Err(engine.vm.throw_new(ErrorKind::Type, advice));
    }
    add_job(
        engine,
        call,
        outgoing::FUNCTION,
        Exchange { request, then, turned_away: None, response: None, withheld: None }.to_json(),
        None,
    )
}

fn outgoing_from(engine: &Engine, request: Ref) -> Attempt<Outgoing> {
    let json = context::encode_arguments(engine, "a request", request, MAX_ARGUMENT_BYTES)?;
    let request: Outgoing = serde_json::from_str(&well_formed(&json)).map_err(|error| {
        engine.vm.throw_new(ErrorKind::Type, format!("the request cannot be sent: {error}"))
    })?;
    let url = ada_url::Url::parse(&request.url, None).ok();
    let url = url.filter(|url| ["http:", "https:"].contains(&url.protocol()) && !url.has_credentials());
    let url = url.ok_or_else(|| {
        must_be(&engine.vm, ErrorKind::Type, "url", "a URL with http or https, and no user or password")
    })?;
    Ok(Outgoing { url: url.href().into(), ..request })
}

/// Puts U+FFFD for each half of a surrogate pair that stands alone, as `fetch` does.
fn well_formed(json: &str) -> String {
    let unit = |text: &str| u16::from_str_radix(text.strip_prefix("\\u")?.get(..4)?, 16).ok();
    let (mut mended, mut rest) = (String::new(), json);
    while let Some(at) = rest.find('\\') {
        let (before, escape) = rest.split_at(at);
        let (text, length) = match unit(escape) {
            Some(0xd800..0xdc00) if matches!(unit(&escape[6..]), Some(0xdc00..0xe000)) => (&escape[..12], 12),
            Some(0xd800..0xe000) => ("\u{fffd}", 6),
            _ => (&escape[..2], 2),
        };
        mended.extend([before, text]);
        rest = &escape[length..];
    }
    mended + rest
}

pub(super) fn clear(engine: &Engine, call: CallId, family: Family, id: Ref, options: Ref) -> Attempt<Js> {
    let vm = &engine.vm;
    if options.is_nullish() {
        return write::write(engine, call, family, write::Method::Clear, id, [Ref::UNDEFINED; 2]);
    }
    // A date that has gone missing must not erase the key now.
    let wanted = "a date in Unix milliseconds; to clear the key now, give no options";
    let at = date(vm, options)?.ok_or_else(|| must_be(vm, ErrorKind::Type, "at", wanted))?;
    write::write(engine, call, family, write::Method::Expire(Time::from_millis(at)), id, [Ref::UNDEFINED; 2])
}

/// Throws unless stores look for the app's jobs, and the caller is no memo.
fn require_jobs(engine: &Engine, deed: &str, spelling: &str) -> Attempt<()> {
    forbid_in_memo(engine, deed)?;
    match engine.app.manifest.get().is_some_and(|it| it.families.contains_key(Hidden::Jobs.name())) {
        true => Ok(()),
        false => Err(engine.vm.throw_error(&format!(
            "the app was deployed without jobs: write `{spelling}` in one piece, and deploy it again"
        ))),
    }
}

fn task(engine: &Engine, what: &str, function: Ref, arguments: Ref) -> Attempt<(Text, Json)> {
    let is_mutation = |name: &Text| {
        engine.app.manifest.get().and_then(|it| it.functions.get(name)).is_some_and(|it| it.mutation)
    };
    let name = context::exported_name(engine, function).filter(is_mutation);
    let name =
        name.ok_or_else(|| must_be(&engine.vm, ErrorKind::Type, what, "a mutation that the app exports"))?;
    Ok((name, context::encode_arguments(engine, "the argument of a job", arguments, MAX_ARGUMENT_BYTES)?))
}

fn add_job(engine: &Engine, call: CallId, function: &str, arguments: Json, at: Option<u64>) -> Attempt<Js> {
    let id = engine.with_host(|host| {
        host.schedule(call, function, arguments, at).map_err(|why| engine.vm.throw_error(&why))
    })?;
    engine.vm.string(&id)
}

/// Fails a deploy that declares one of those.
pub(super) fn check_family_name(engine: &Engine, name: &str) -> Attempt<()> {
    if hence_wire::index::is_reserved(name) && engine.app.manifest.get().is_none() {
        return Err(engine.vm.throw_error(&format!("indexes use the name {name:?}: choose another")));
    }
    match Hidden::has_name(name) && engine.app.manifest.get().is_none() {
        true => {
            Err(engine.vm.throw_error(&format!("jobs are kept in the family {name:?}: choose another name")))
        }
        false => Ok(()),
    }
}

/// The option `at`.
fn date(vm: &Vm, options: Ref) -> Attempt<Option<u64>> {
    let [at] = check::options(vm, options, ["at"])?;
    match at.get().as_number() {
        Some(at) if at.abs() <= MAX_DATE as f64 => Ok(Some(at.ceil() as u64)),
        None if at.get().type_of() == Type::Undefined => Ok(None),
        _ => Err(must_be(vm, ErrorKind::Type, "at", "a date in Unix milliseconds, as ctx.now() gives")),
    }
}

/// What a mutation's options `every` and `cron` ask for.
pub(super) fn timer(vm: &Vm, every: Ref, cron: Ref) -> Attempt<Option<Timer>> {
    match (every.type_of(), cron.type_of()) {
        (Type::Undefined, Type::Undefined) => Ok(None),
        (_, Type::Undefined) => {
            let period =
                every.as_number().filter(|it| (1.0..=MAX_DATE as f64).contains(it) && it.fract() == 0.0);
            let wanted =
                || must_be(vm, ErrorKind::Type, "every", "a whole number of milliseconds, and at least 1");
            Ok(Some(Timer::Every(period.ok_or_else(wanted)? as u64)))
        }
        (Type::Undefined, _) => {
            let pattern = check::name(vm, "cron", cron)?;
            hence_jobs::timer::check_cron(&pattern).map_err(|why| {
                let wanted = format!("five fields, such as \"30 4 * * MON\", and not {pattern:?}: {why}");
                must_be(vm, ErrorKind::Type, "cron", &wanted)
            })?;
            Ok(Some(Timer::Cron(pattern.into())))
        }
        _ => Err(vm.throw_error("a mutation may have `every` or `cron`, but not both")),
    }
}

/// Adds the families that jobs and timers are kept in, if the app can have any. Stores look for them only then.
pub(super) fn with_hidden_families(app: &App, mut manifest: Manifest) -> Manifest {
    let has = |word| app.has_word(word);
    if has("schedule") || has(".send") {
        manifest.families.extend([Hidden::Jobs, Hidden::Failed].map(Hidden::declaration));
    }
    if manifest.functions.values().any(|function| function.timer.is_some()) {
        manifest.families.extend([Hidden::Timers.declaration()]);
    }
    manifest
}
