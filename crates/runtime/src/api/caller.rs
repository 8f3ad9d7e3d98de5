//! `ctx.user` and `ctx.secret`. A memo's `ctx` has neither, since its result is shared by all users and outlives a secret.

use super::memo::forbid_in_memo;
use super::{check, context};
use crate::engine::Engine;
use crate::quickjs::{Attempt, Js, Ref};

/// The object is made on first use, and then stays on its `ctx`.
pub(super) fn user(engine: &Engine, context: Ref) -> Attempt<Js> {
    let (vm, call) = (&engine.vm, context::receiver(engine, context)?);
    forbid_in_memo(engine, "use ctx.user")?;
    let Some(user) = engine.with_host(|host| Ok(host.user(call).cloned()))? else { return Ok(Js::NULL) };
    let object = vm.object()?;
    vm.define(object.get(), &vm.atom("id")?, vm.string(&user.id)?, false)?;
    vm.define(object.get(), &vm.atom("claims")?, engine.codec.decode_lazily(vm, &user.claims)?, false)?;
    vm.prevent_extensions(object.get())?;
    if vm.token_number(context).is_some() {
        vm.install(context, "user", object.clone())?;
    }
    Ok(object)
}

pub(super) fn secret(engine: &Engine, context: Ref, name: Ref) -> Attempt<Js> {
    let vm = &engine.vm;
    forbid_in_memo(engine, "use ctx.secret")?;
    let (call, name) = (context::receiver(engine, context)?, check::name(vm, "a secret's name", name)?);
    match engine.with_host(|host| Ok(host.secrets(call).and_then(|all| all.get(&*name).cloned())))? {
        Some(secret) => {
            if !(engine.app.bundle.is_for_dev && (engine.app.limits.is_dev_running)()) {
                engine.with_host(|host| {
                    host.note_secret(call);
                    Ok(())
                })?;
            }
            vm.string(secret.expose())
        }
        None => Err(vm.throw_error(&format!("the secret {name} is not set: see `hence secret`"))),
    }
}
