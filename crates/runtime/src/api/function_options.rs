//! The options of `query` and `mutation`.

use hence_lattice::Text;
use hence_wire::auth::Access;
use hence_wire::map::{COMPUTED_GUARD, Function, USER_GUARD};

use super::check::must_be;
use super::declare::Declared;
use super::{Native, check, jobs};
use crate::engine::Engine;
use crate::json::Unencodable;
use crate::quickjs::{Attempt, ErrorKind, Js, Ref, Type, Vm};
use crate::report::unencodable;

/// A guard whose value only the app's code can tell.
pub(super) struct Computed {
    pub name: Text,
    /// If it is undefined, the value is the argument of that name, as the schema leaves it.
    pub value: Js,
}

pub(super) fn apply(engine: &Engine, mutation: bool, options: Ref, body: Ref) -> Attempt<Declared> {
    let vm = &engine.vm;
    let [access, schema, barrier, guard, every, cron, repeats_ids] = if mutation {
        check::options(vm, options, ["access", "args", "barrier", "guard", "every", "cron", "repeatsIds"])?
    } else {
        let [access, schema, repeats_ids] = check::options(vm, options, ["access", "args", "repeatsIds"])?;
        [access, schema, Js::UNDEFINED, Js::UNDEFINED, Js::UNDEFINED, Js::UNDEFINED, repeats_ids]
    };
    let has_schema = is_schema(vm, schema.get())?;
    let (guard, computed) = guard_from(vm, guard.get(), has_schema)?;
    let function = Function {
        mutation,
        barrier: check::flag(vm, "barrier", barrier.get())?,
        guard,
        computes_guard: computed.is_some(),
        access: access_from(vm, access.get(), Access::Key)?,
        timer: jobs::timer(vm, every.get(), cron.get())?,
        filed_as: None,
    };
    let is_plain = !has_schema && computed.is_none();
    let handler = if is_plain { vm.keep(body) } else { with_checks(engine, body, schema.get(), computed)? };
    // What is already deployed still loads.
    if !repeats_ids.get().is_nullish() && engine.app.bundle.manifest.is_none() {
        return Err(
            vm.throw_error("`repeatsIds` is gone: remove it, and declare the counter inside the function")
        );
    }
    Ok(Declared { handler, traits: function, name: None, route: None })
}

pub(super) fn access_from(vm: &Vm, access: Ref, default: Access) -> Attempt<Access> {
    match vm.text(access)?.as_deref() {
        None if access.type_of() == Type::Undefined => Ok(default),
        Some("key") => Ok(Access::Key),
        Some("user") => Ok(Access::User),
        Some("anyone") => Ok(Access::Anyone),
        Some("internal") => Ok(Access::Internal),
        _ => Err(must_be(vm, ErrorKind::Type, "access", r#""key", "user", "anyone" or "internal""#)),
    }
}

/// False if it was left out.
fn is_schema(vm: &Vm, schema: Ref) -> Attempt<bool> {
    if schema.type_of() == Type::Undefined {
        return Ok(false);
    }
    let member = |of: Ref, name| if of.is_nullish() { Ok(Js::UNDEFINED) } else { vm.property(of, name) };
    match vm.is_function(member(member(schema, "~standard")?.get(), "validate")?.get()) {
        true => Ok(true),
        false => {
            Err(must_be(vm, ErrorKind::Type, "args", "a Standard Schema, such as zod's z.object({...})"))
        }
    }
}

/// Returns the name of the guard that follows from a request alone, and the one that is computed.
pub(super) fn guard_from(vm: &Vm, guard: Ref, has_schema: bool) -> Attempt<(Option<Text>, Option<Computed>)> {
    if guard.is_nullish() {
        return Ok((None, None));
    }
    if guard.type_of() != Type::Object || guard.is_array() || vm.is_function(guard) {
        let name = Text::from(check::name(vm, "guard", guard)?);
        // A schema may trim the argument, or give it a default.
        let may_change = has_schema && name != USER_GUARD;
        return Ok((Some(name.clone()), may_change.then_some(Computed { name, value: Js::UNDEFINED })));
    }
    let [name, value] = check::options(vm, guard, ["name", "value"])?;
    if !vm.is_function(value.get()) {
        return Err(must_be(
            vm,
            ErrorKind::Type,
            "a guard's value",
            "a function of the arguments and the user",
        ));
    }
    Ok((
        Some(COMPUTED_GUARD.into()),
        Some(Computed { name: check::name(vm, "a guard's name", name.get())?.into(), value }),
    ))
}

pub(super) fn with_checks(engine: &Engine, body: Ref, schema: Ref, guard: Option<Computed>) -> Attempt<Js> {
    let vm = &engine.vm;
    let (name, value) = match guard {
        Some(Computed { name, value }) => (vm.string(&name)?, value),
        None => (Js::UNDEFINED, Js::UNDEFINED),
    };
    let known = engine.declarations.borrow().checks.clone();
    let [wrap, hold] = match known {
        Some(known) => known,
        None => [
            vm.run_script("hence?checks", include_str!("checks.js"))?,
            engine.natives.function(vm, "holdGuard", Native::HoldGuard)?,
        ],
    };
    let class = engine.built_ins().app_error.clone();
    let arguments = [class.get(), hold.get(), body, schema, name.get(), value.get()];
    let checked = vm.call(wrap.get(), Ref::UNDEFINED, &arguments);
    let mut declarations = engine.declarations.borrow_mut();
    declarations.checks = Some([wrap, hold]);
    declarations.schemas.extend((!schema.is_nullish()).then(|| vm.keep(schema)));
    checked
}

/// For the end of the top level. See `zod.js`.
pub fn prepare_schemas(engine: &Engine) -> Attempt<()> {
    let (vm, schemas) = (&engine.vm, std::mem::take(&mut engine.declarations.borrow_mut().schemas));
    if !schemas.is_empty() {
        let (prepare, schemas) =
            (vm.run_script("hence?zod", include_str!("zod.js"))?, vm.array_of(schemas.into_iter().map(Ok))?);
        vm.call(prepare.get(), Ref::UNDEFINED, &[schemas.get()])?;
        // A call that needs one will find that out for itself.
        while vm.take_missed_global().is_some() {}
    }
    Ok(())
}

/// Throws unless the request holds the guard with this name and value.
pub(super) fn hold_guard(engine: &Engine, context: Ref, name: Ref, value: Ref) -> Attempt<Js> {
    let vm = &engine.vm;
    let (call, name) = (engine.call_of(context)?, check::name(vm, "a guard's name", name)?);
    let max_bytes = engine.app.limits.result_bytes;
    let value = match engine.codec.encode_strictly(vm, value, max_bytes) {
        Err(Unencodable::Nothing) => "null".into(),
        encoded => encoded.map_err(|why| unencodable(vm, "a guard's value", why, max_bytes))?,
    };
    let held = engine.with_host(|host| Ok(host.hold_guard(call, &name, &value)))?;
    held.map(|()| Js::UNDEFINED).map_err(|complaint| vm.throw_error(&complaint))
}
