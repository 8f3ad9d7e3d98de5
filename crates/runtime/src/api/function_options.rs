//! The options of `query` and `mutation`.

use hence_lattice::Text;
use hence_wire::auth::Access;
use hence_wire::map::{COMPUTED_GUARD, Function, USER_GUARD};

use super::Native;
use crate::engine::Engine;
use crate::json::Unencodable;
use crate::quickjs::{Attempt, ErrorKind, Js, Ref, Type};

/// A guard whose value only the app's code can tell.
struct Computed {
    name: Text,
    /// If it is undefined, the value is the argument of that name, as the schema leaves it.
    value: Js,
}

impl Engine {
    /// Returns what the manifest is to say of a function, and its body with the checks that its options ask for.
    pub(super) fn apply_options(&self, mutation: bool, options: Ref, body: Ref) -> Attempt<(Function, Js)> {
        let [access, schema, barrier, guard, every, cron] = if mutation {
            self.options(options, ["access", "args", "barrier", "guard", "every", "cron"])?
        } else {
            let [access, schema] = self.options(options, ["access", "args"])?;
            [access, schema, Js::UNDEFINED, Js::UNDEFINED, Js::UNDEFINED, Js::UNDEFINED]
        };
        let has_schema = self.is_schema(schema.get())?;
        let (guard, computed) = self.guard(guard.get(), has_schema)?;
        let function = Function {
            mutation,
            barrier: self.flag("barrier", barrier.get())?,
            guard,
            computes_guard: computed.is_some(),
            access: self.access(access.get())?,
            timer: self.timer(every.get(), cron.get())?,
        };
        let is_plain = !has_schema && computed.is_none();
        Ok((
            function,
            if is_plain { self.vm.keep(body) } else { self.with_checks(body, schema.get(), computed)? },
        ))
    }

    fn access(&self, access: Ref) -> Attempt<Access> {
        match self.vm.text(access)?.as_deref() {
            None if access.type_of() == Type::Undefined => Ok(Access::Key),
            Some("key") => Ok(Access::Key),
            Some("user") => Ok(Access::User),
            Some("anyone") => Ok(Access::Anyone),
            Some("internal") => Ok(Access::Internal),
            _ => Err(self.must_be(ErrorKind::Type, "access", r#""key", "user", "anyone" or "internal""#)),
        }
    }

    /// False if it was left out.
    fn is_schema(&self, schema: Ref) -> Attempt<bool> {
        if schema.type_of() == Type::Undefined {
            return Ok(false);
        }
        let member =
            |of: Ref, name| if of.is_nullish() { Ok(Js::UNDEFINED) } else { self.vm.property(of, name) };
        match self.vm.is_function(member(member(schema, "~standard")?.get(), "validate")?.get()) {
            true => Ok(true),
            false => {
                Err(self.must_be(ErrorKind::Type, "args", "a Standard Schema, such as zod's z.object({...})"))
            }
        }
    }

    /// Returns the name of the guard that follows from a request alone, and the one that is computed.
    fn guard(&self, guard: Ref, has_schema: bool) -> Attempt<(Option<Text>, Option<Computed>)> {
        if guard.is_nullish() {
            return Ok((None, None));
        }
        if guard.type_of() != Type::Object || guard.is_array() || self.vm.is_function(guard) {
            let name = Text::from(self.name("guard", guard)?);
            // A schema may trim the argument, or give it a default.
            let may_change = has_schema && name != USER_GUARD;
            return Ok((Some(name.clone()), may_change.then_some(Computed { name, value: Js::UNDEFINED })));
        }
        let [name, value] = self.options(guard, ["name", "value"])?;
        if !self.vm.is_function(value.get()) {
            return Err(self.must_be(
                ErrorKind::Type,
                "a guard's value",
                "a function of the arguments and the user",
            ));
        }
        Ok((
            Some(COMPUTED_GUARD.into()),
            Some(Computed { name: self.name("a guard's name", name.get())?.into(), value }),
        ))
    }

    fn with_checks(&self, body: Ref, schema: Ref, guard: Option<Computed>) -> Attempt<Js> {
        let (name, value) = match guard {
            Some(Computed { name, value }) => (self.vm.string(&name)?, value),
            None => (Js::UNDEFINED, Js::UNDEFINED),
        };
        let known = self.declarations.borrow().checks.clone();
        let [wrap, hold] = match known {
            Some(known) => known,
            None => [
                self.vm.run_script("hence?checks", include_str!("checks.js"))?,
                self.function("holdGuard", Native::HoldGuard)?,
            ],
        };
        let class = self.app_error_class();
        let arguments = [class.get(), hold.get(), body, schema, name.get(), value.get()];
        let checked = self.vm.call(wrap.get(), Ref::UNDEFINED, &arguments);
        self.declarations.borrow_mut().checks = Some([wrap, hold]);
        checked
    }

    /// Throws unless the request holds the guard with this name and value.
    pub(super) fn hold_guard(&self, context: Ref, name: Ref, value: Ref) -> Attempt<Js> {
        let (call, name) = (self.call_of(context)?, self.name("a guard's name", name)?);
        let max_bytes = self.app.limits.result_bytes;
        let value = match self.codec.encode_strictly(&self.vm, value, max_bytes) {
            Err(Unencodable::Nothing) => "null".into(),
            encoded => encoded.map_err(|why| self.unencodable("a guard's value", why, max_bytes))?,
        };
        let held = self.with_host(|host| Ok(host.hold_guard(call, &name, &value)))?;
        held.map(|()| Js::UNDEFINED).map_err(|complaint| self.throw(&complaint))
    }
}
