//! What an app finds when its top level begins: the globals, and the `hence` module.

use hence_lattice::Kind;

use super::{Native, context, declare, routes, web};
use crate::engine::Engine;
use crate::quickjs::{Attempt, Js, Ref, Template};

/// What natives need of the globals. It is taken before the app's code runs, so the app cannot replace it.
pub struct BuiltIns {
    pub promise: Js,
    /// The original `Promise.all`.
    pub all: Js,
    /// The templates of a function's `ctx` and of a memo's.
    pub context: Template,
    pub memo_context: Template,
    pub app_error: Js,
    /// The number of the native behind each `ctx.call`.
    pub call: u16,
    /// Keeps the shapes of a `ctx.call`, which the engine would otherwise forget after each call.
    pub _any_call: Js,
}

/// The global by which the bundler mends a package that numbers the names in the code which it generates.
const COUNT_FROM: &str = "__henceCountFrom";

/// Takes such a counter's value, and gives the one to go on from. Each call's count jumps to a random place of its own, once.
/// The top level's stays as it is, so that all executors agree. A name's number is no chance to a memo or an index.
fn count_from(arguments: &web::Arguments) -> Attempt<Js> {
    /// They have equally many digits, so names keep their order.
    const PLACES: std::ops::Range<u64> = 1_000_000_000_000_000..9_000_000_000_000_000;
    let (engine, count) = (arguments.engine, arguments.get(0));
    if engine.running.id().is_none() || count.as_number().is_none_or(|it| it >= PLACES.start as f64) {
        return Ok(engine.vm.keep(count));
    }
    engine
        .with_host(|host| Ok(Js::number((PLACES.start + host.random() % (PLACES.end - PLACES.start)) as f64)))
}

pub fn install_globals(engine: &Engine) -> Attempt<()> {
    let (vm, global) = (&engine.vm, engine.vm.global());
    let built_in = |name| vm.property(global.get(), name);

    let console = vm.object()?;
    for level in ["log", "info", "warn", "error", "debug", "trace"] {
        engine.natives.install(vm, console.get(), level, Native::Log(level))?;
    }
    let complete = vm.run_script("hence?console", include_str!("console.js"))?;
    vm.call(complete.get(), Ref::UNDEFINED, &[console.get()])?;
    vm.install(global.get(), "console", console)?;
    engine.natives.install(vm, built_in("Math")?.get(), "random", Native::Random)?;
    let strings = vm.property(built_in("String")?.get(), "prototype")?;
    engine.natives.install(vm, strings.get(), "localeCompare", Native::LocaleCompare)?;
    if engine.app.has_word(COUNT_FROM) {
        engine.natives.install(vm, global.get(), COUNT_FROM, Native::Web(count_from))?;
    }
    vm.refuse_locales()?;
    // These would run the app's code whenever an error is made, in the middle of any native.
    for hook in ["prepareStackTrace", "stackTraceLimit"] {
        vm.delete(built_in("Error")?.get(), hook)?;
    }

    let promise = built_in("Promise")?;
    let all = vm.property(promise.get(), "all")?;
    engine.natives.install(vm, promise.get(), "all", Native::PromiseAll)?;
    // It is made on first use, and until then `Promise.all` would go the long way.
    vm.property(vm.property(promise.get(), "prototype")?.get(), "then")?;

    let (context, memo_context) = (vm.object()?, vm.object()?);
    for (name, native) in [("uuid", Native::Uuid), ("now", Native::Now)] {
        engine.natives.install(vm, context.get(), name, native)?;
        engine.natives.install(vm, memo_context.get(), name, native)?;
    }
    engine.natives.install(vm, context.get(), "secret", Native::Secret)?;
    engine.natives.install(vm, context.get(), "schedule", Native::Schedule)?;
    engine.natives.install(vm, context.get(), "send", Native::Send)?;
    engine.natives.install(vm, context.get(), "maxLag", Native::MaxLag)?;
    engine.natives.install(vm, context.get(), "orderedId", Native::OrderedId)?;
    let script = vm.run_script("hence?AppError", include_str!("app_error.js"))?;
    let user = engine.natives.function(vm, "user", Native::User)?;
    let app_error = vm.call(script.get(), Ref::UNDEFINED, &[context.get(), user.get()])?;
    let call = engine.natives.number(vm, Native::Call)?;
    let _any_call = vm.bound_native(call, Ref::UNDEFINED)?;
    let context = context::template(vm, context.get())?;
    let memo_context = context::template(vm, memo_context.get())?;
    engine.built_ins.get_or_init(|| BuiltIns {
        promise,
        all,
        context,
        memo_context,
        app_error,
        call,
        _any_call,
    });
    web::install(engine)
}

pub fn hence_module(engine: &Engine) -> Attempt<Js> {
    let vm = &engine.vm;
    let families = Kind::ALL.map(|kind| (declare::name_of(kind), Native::Declare(kind)));
    let exports = [
        &[
            ("query", Native::Query),
            ("mutation", Native::Mutation),
            ("memo", Native::Memo),
            ("index", Native::Index),
            ("changes", Native::Changes),
            ("__literal", Native::DeclareLiteral),
            ("__script", Native::Script),
            ("__require", Native::Require),
            ("__fail", Native::Fail),
        ],
        &families[..],
    ]
    .concat();
    let names: Vec<_> = exports.iter().map(|(name, _)| *name).chain(["AppError", "route"]).collect();
    let module = vm.compile("hence", &format!("export const {{ {} }} = import.meta", names.join(",")))?;
    let meta = vm.import_meta(&module)?;
    vm.install(meta.get(), "AppError", engine.built_ins().app_error.clone())?;
    vm.install(meta.get(), "route", routes::makers(engine)?)?;
    exports
        .into_iter()
        .try_for_each(|(name, native)| engine.natives.install(vm, meta.get(), name, native))?;
    Ok(module)
}

pub(super) fn script(engine: &Engine, name: Ref) -> Attempt<Js> {
    let vm = &engine.vm;
    let name = vm.display(name)?;
    match engine.app.bundle.modules.iter().find(|module| module.name == name) {
        Some(script) => vm.run_script(&name, &script.code),
        None => Err(vm.throw_error("__script is for the bundler")),
    }
}

/// Reads that hit are fulfilled from the start, and waiting on each in turn would cost far more
/// than they did.
pub(super) fn promise_all(engine: &Engine, this: Ref, promises: Ref) -> Attempt<Js> {
    let (vm, built_ins) = (&engine.vm, engine.built_ins());
    if let Some(promises) = vm.plain_elements(promises).filter(|_| vm.is_same(this, built_ins.promise.get()))
        && let Some(all) = vm.promise_all(promises)?
    {
        return Ok(all);
    }
    vm.call(built_ins.all.get(), this, &[promises])
}
