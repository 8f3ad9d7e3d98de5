//! The functions that Rust provides to an app. QuickJS knows each by a number, which keeps its meaning for as long as the
//! engine lives.

use std::cell::RefCell;

use hence_lattice::{Family, Kind};

use super::{
    caller, check, collation, context, declare, function_options, globals, index, jobs, memo, merge, read,
    routes, web, write,
};
use crate::engine::Engine;
use crate::quickjs::{Attempt, Js, Ref, Template, Vm};

#[derive(Clone, Copy)]
pub(super) enum Native {
    Query,
    Mutation,
    Memo,
    /// With its method.
    Route(&'static str),
    LookUp {
        function: u32,
        is_many: bool,
    },
    Declare(Kind),
    Index,
    Changes,
    /// Each method of a family that the deploy did not see.
    Refuse {
        complaint: usize,
    },
    Merge(Family, hence_lattice::Order),
    Read(Family, read::Method),
    Write(Family, write::Method),
    Clear {
        family: Family,
        is_retirable: bool,
    },
    Call,
    User,
    Secret,
    /// For `checks.js`.
    HoldGuard,
    Schedule,
    Send,
    Uuid,
    OrderedId,
    Now,
    MaxLag,
    Random,
    Log(&'static str),
    PromiseAll,
    LocaleCompare,
    Web(web::Method),
    /// For the bundler, which turns object literals into calls.
    DeclareLiteral,
    Literal(Template),
    /// For the bundler, which makes a script of each CommonJS file.
    Script,
    /// For the bundler, which runs an ES module only when CommonJS requires it.
    Require,
    /// For the bundler, which fails a `require` in a way that no `catch` can hide.
    Fail,
}

impl Native {
    /// With `ctx`, if that is one.
    #[inline]
    pub(super) fn max_arguments(self) -> usize {
        use {read::Method as Read, write::Method as Write};
        match self {
            Native::Query | Native::Memo => 1,
            Native::Mutation | Native::Declare(_) | Native::LookUp { .. } => 2,
            Native::Read(_, Read::Get | Read::GetMany | Read::Size) | Native::Write(_, Write::Delete) => 2,
            Native::Merge(..) | Native::Write(_, Write::Revise | Write::Remove | Write::PutField) => 4,
            Native::Read(..) | Native::Write(..) | Native::Call | Native::Schedule => 3,
            Native::Clear { .. } | Native::Send | Native::Index | Native::Changes => 3,
            _ => usize::MAX,
        }
    }
}

/// By number.
#[derive(Default)]
pub struct Natives(RefCell<Vec<Native>>);

impl Natives {
    pub(super) fn install(&self, vm: &Vm, object: Ref, name: &str, native: Native) -> Attempt<()> {
        vm.install(object, name, self.function(vm, name, native)?)
    }

    pub(super) fn function(&self, vm: &Vm, name: &str, native: Native) -> Attempt<Js> {
        vm.native(name, matches!(native, Native::PromiseAll).into(), self.number(vm, native)?)
    }

    pub(super) fn number(&self, vm: &Vm, native: Native) -> Attempt<u16> {
        let number = i16::try_from(self.0.borrow().len());
        let number = number.map_err(|_| vm.throw_error("the app declares too many families"))?;
        self.0.borrow_mut().push(native);
        Ok(number as u16)
    }

    pub(super) fn object_with(
        &self,
        vm: &Vm,
        methods: impl IntoIterator<Item = (&'static str, Native)>,
    ) -> Attempt<Js> {
        let object = vm.object()?;
        methods
            .into_iter()
            .try_for_each(|(method, native)| self.install(vm, object.get(), method, native))?;
        Ok(object)
    }
}

#[inline]
pub fn dispatch(engine: &Engine, number: u16, this: Ref, arguments: &[Ref]) -> Attempt<Js> {
    let vm = &engine.vm;
    let argument = |index: usize| arguments.get(index).copied().unwrap_or(Ref::UNDEFINED);
    let native = engine.natives.0.borrow()[usize::from(number)];
    if let Some(surplus @ [_, ..]) = arguments.get(native.max_arguments()..) {
        if matches!(native, Native::Query) && !vm.is_function(argument(0)) {
            check::refuse_surplus(engine, Native::Mutation, &surplus[1..])?;
            return declare::function(engine, false, argument(0), argument(1));
        }
        check::refuse_surplus(engine, native, surplus)?;
    }
    match native {
        Native::Read(family, method) => {
            read::begin(engine, engine.call_of(argument(0))?, family, method, argument(1), argument(2))
        }
        Native::LookUp { function, is_many } => {
            memo::look_up(engine, engine.call_of(argument(0))?, function, is_many, argument(1))
        }
        Native::Merge(family, order) => merge::begin(
            engine,
            engine.call_of(argument(0))?,
            (family, order),
            [argument(1), argument(2), argument(3)],
        ),
        Native::Write(family, method) => write::write(
            engine,
            engine.call_of(argument(0))?,
            family,
            method,
            argument(1),
            [argument(2), argument(3)],
        ),
        Native::Literal(template) => {
            vm.cast(template, (0..template.len()).map(|index| vm.keep(argument(index))), true)
        }
        Native::DeclareLiteral => declare::literal(engine, arguments),
        Native::Script => globals::script(engine, argument(0)),
        Native::Require => vm.require(argument(0)),
        Native::Fail => context::fail(engine, argument(0)),
        Native::PromiseAll => globals::promise_all(engine, this, argument(0)),
        Native::LocaleCompare => collation::locale_compare(vm, this, argument(0)),
        Native::Web(method) => method(&web::Arguments { engine, values: arguments }),
        Native::Query => declare::function(engine, false, Ref::UNDEFINED, argument(0)),
        Native::Mutation if arguments.len() < 2 => {
            declare::function(engine, true, Ref::UNDEFINED, argument(0))
        }
        Native::Mutation => declare::function(engine, true, argument(0), argument(1)),
        Native::Route(method) => routes::declare(engine, method, arguments),
        Native::Memo => declare::memo(engine, argument(0)),
        Native::Declare(kind) => declare::family(engine, kind, argument(0), argument(1)),
        Native::Changes => index::declare_changes(engine, argument(0), argument(1), argument(2)),
        Native::Index => index::declare(engine, argument(0), argument(1), argument(2)),
        Native::Refuse { complaint } => {
            Err(vm.throw_error(engine.declarations.borrow().complaint(complaint)))
        }
        Native::Call => context::call(engine, this, argument(0), argument(1), argument(2)),
        Native::User => caller::user(engine, this),
        Native::Secret => caller::secret(engine, this, argument(0)),
        Native::HoldGuard => function_options::hold_guard(engine, argument(0), argument(1), argument(2)),
        Native::Schedule => jobs::schedule(engine, this, argument(0), argument(1), argument(2)),
        Native::Send => jobs::send(engine, this, argument(0), argument(1), argument(2)),
        Native::Clear { is_retirable: true, .. } if argument(2).is_nullish() => Err(engine.vm.throw_error(
            "a retirable family has no plain clear, which would let a retired key be written again: use retire",
        )),
        Native::Clear { family, .. } => {
            jobs::clear(engine, engine.call_of(argument(0))?, family, argument(1), argument(2))
        }
        Native::Uuid => context::uuid(engine, this),
        Native::OrderedId => context::ordered_id(engine, this),
        Native::Now => context::now(engine, this).map(|now| Js::number(now as f64)),
        Native::MaxLag => context::max_lag(engine, this, argument(0)),
        Native::Random => context::random(engine),
        Native::Log(level) => context::log(engine, level, arguments),
    }
}
