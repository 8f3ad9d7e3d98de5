//! What builds and sweeps schedule. [`hence_jobs::sweeps`] says when those jobs run.

use hence_jobs::MAX_ARGUMENT_BYTES;
use hence_jobs::sweeps::Planner;
use hence_lattice::{MAX_LATENESS, Tag, Write};
use serde::de::DeserializeOwned;
use uuid::{Builder, Uuid};

use super::index_at;
use crate::api::context;
use crate::api::web::Arguments;
use crate::quickjs::{Attempt, Js};

/// Takes a `ctx` and a sweep's arguments.
pub fn sweep_later(arguments: &Arguments) -> Attempt<Js> {
    let sweep = parsed(arguments, 1)?;
    schedule(arguments, |planner, job| planner.own(job, &sweep))
}

/// Takes a `ctx`, an index and a sweep's key.
pub fn sweep_busy(arguments: &Arguments) -> Attempt<Js> {
    let (index, key) = (index_at(arguments, 1)?, parsed(arguments, 2)?);
    schedule(arguments, |planner, _| planner.of_busy_key(index.source_name.clone(), key))
}

/// Takes the same, for a key that keeps some lines.
pub fn sweep_if_new(arguments: &Arguments) -> Attempt<Js> {
    let (engine, index, key) = (arguments.engine, index_at(arguments, 1)?, parsed(arguments, 2)?);
    let call = engine.call_of(arguments.get(0))?;
    let snapshot = engine.with_host(|host| Ok(host.snapshot(call)))?;
    match planner(arguments)?.of_new_key(index.source_name.clone(), key, snapshot) {
        Some(write) => schedule(arguments, |_, _| write),
        None => Ok(Js::UNDEFINED),
    }
}

/// Takes a `ctx`, an index, an id that has been read, and a sweep's `follows`. Gives whether the key has a date and has not lapsed.
///
/// If so it schedules the key's next sweep. A sweep with no `follows` does that only if just its snapshot has kept the key from lapsing.
pub fn follow_date(arguments: &Arguments) -> Attempt<Js> {
    let (engine, index, id) = (arguments.engine, index_at(arguments, 1)?, arguments.text(2)?);
    let (call, key) = (engine.call_of(arguments.get(0))?, Tag::of(index.source, &id));
    let (date, now) = engine.with_host(|host| Ok((host.date_read(call, key), host.now(call))))?;
    let Some(date) = date else { return Ok(Js::boolean(false)) };
    let follows = arguments.get(3).as_number().map(|it| it as u64);
    if let Some(last_before) = follows.or(((date + MAX_LATENESS).as_millis() <= now).then_some(0)) {
        let family = index.source_name.clone();
        schedule(arguments, |planner, job| planner.of_date(job, family, id.into(), date, last_before))?;
    }
    Ok(Js::boolean(true))
}

/// Takes a `ctx`. Gives whether the cluster may have executors of level 1, whose builds leave sweeps to find what they have added.
pub fn may_race_builds(arguments: &Arguments) -> Attempt<Js> {
    Ok(Js::boolean(!planner(arguments)?.may_follow))
}

fn planner(arguments: &Arguments) -> Attempt<Planner> {
    let (engine, call) = (arguments.engine, arguments.engine.call_of(arguments.get(0))?);
    engine
        .with_host(|host| host.planner(call).ok_or_else(|| engine.vm.throw_error("this host keeps no jobs")))
}

fn schedule(arguments: &Arguments, plan: impl FnOnce(Planner, Uuid) -> Write) -> Attempt<Js> {
    let (engine, planner) = (arguments.engine, planner(arguments)?);
    let call = engine.call_of(arguments.get(0))?;
    engine.with_host(|host| {
        let random = Uuid::from_u64_pair(host.random(), host.random());
        let write = plan(planner, Builder::from_random_bytes(random.into_bytes()).into_uuid());
        host.write(call, write).map_err(|why| engine.vm.throw_error(&why))
    })?;
    Ok(Js::UNDEFINED)
}

fn parsed<T: DeserializeOwned>(arguments: &Arguments, at: usize) -> Attempt<T> {
    let json =
        context::encode_arguments(arguments.engine, "a sweep", arguments.get(at), 8 * MAX_ARGUMENT_BYTES)?;
    serde_json::from_str(&json).map_err(|why| arguments.engine.vm.throw_error(&why.to_string()))
}
