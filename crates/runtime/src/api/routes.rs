//! `route.get`, `route.post` and the rest, which make [HTTP routes](hence_wire::route).
//!
//! Invariant: a response is checked within its call, so one that cannot be sent saves no write.

use base64::prelude::{BASE64_STANDARD, Engine as _};
use hence_wire::auth::Access;
use hence_wire::map::{COMPUTED_GUARD, Function, USER_GUARD};
use hence_wire::route::{self, METHODS};
use http::{HeaderName, HeaderValue};

use super::check::{self, must_be};
use super::declare::{self, Declared};
use super::function_options::{Computed, access_from, guard_from, with_checks};
use super::{Native, web::Arguments};
use crate::engine::Engine;
use crate::quickjs::{Attempt, ErrorKind, Js, Ref, Type, Vm};

/// Proxies take no more than these.
const MAX_HEADERS: usize = 64;
const MAX_HEADER_BYTES: usize = 15 << 10;

/// The object `route`.
pub(super) fn makers(engine: &Engine) -> Attempt<Js> {
    let (vm, object) = (&engine.vm, engine.vm.object()?);
    for method in METHODS {
        engine.natives.install(vm, object.get(), &method.to_lowercase(), Native::Route(method))?;
    }
    Ok(object)
}

pub(super) fn declare(engine: &Engine, method: &str, arguments: &[Ref]) -> Attempt<Js> {
    let vm = &engine.vm;
    let (pattern, options, body) = match *arguments {
        [pattern, body] => (pattern, Ref::UNDEFINED, body),
        [pattern, options, body] => (pattern, options, body),
        _ => {
            return Err(
                vm.throw_new(ErrorKind::Type, "a route takes a path, perhaps options, and a function")
            );
        }
    };
    let pattern = check::name(vm, "a route's path", pattern)?;
    if !pattern.starts_with('/') || pattern.starts_with("/v1/apps/") {
        return Err(must_be(vm, ErrorKind::Type, "a route's path", "begun with /, and not with /v1/apps/"));
    }
    declare::add_function(engine, body, || with_options(engine, method, &pattern, options, body))
}

fn with_options(engine: &Engine, method: &str, pattern: &str, options: Ref, body: Ref) -> Attempt<Declared> {
    let (vm, mutation) = (&engine.vm, !matches!(method, "GET" | "HEAD"));
    let [access, barrier, guard] = match mutation {
        true => check::options(vm, options, ["access", "barrier", "guard"])?,
        false => check::options(vm, options, ["access"]).map(|[it]| [it, Js::UNDEFINED, Js::UNDEFINED])?,
    };
    let (guard, computed) = match guard_from(vm, guard.get(), false)? {
        (Some(name), None) if name != USER_GUARD => {
            if !route::parameters(pattern).any(|parameter| parameter == name) {
                let wanted = r#"a parameter of its path, "$user" or { name, value }"#;
                return Err(must_be(vm, ErrorKind::Type, "a route's guard", wanted));
            }
            let value = call_script(engine, "parameter", guard.get())?;
            (Some(COMPUTED_GUARD.into()), Some(Computed { name, value }))
        }
        other => other,
    };
    let traits = Function {
        mutation,
        barrier: check::flag(vm, "barrier", barrier.get())?,
        guard,
        computes_guard: computed.is_some(),
        access: access_from(vm, access.get(), Access::Unchecked)?,
        ..Function::default()
    };
    let body = match computed {
        Some(_) => with_checks(engine, body, Ref::UNDEFINED, computed)?,
        None => vm.keep(body),
    };
    let handler = call_script(engine, "wrap", body.get())?;
    let route = Some(format!("{method} {pattern}").into());
    Ok(Declared { handler, traits, name: None, route })
}

/// Calls a function of `routes.js`, which is loaded only for an app with routes.
fn call_script(engine: &Engine, function: &str, argument: Ref) -> Attempt<Js> {
    let vm = &engine.vm;
    let known = engine.declarations.borrow().route_script.clone();
    let script = known.map(Ok).unwrap_or_else(|| {
        let natives = [
            ("bytesOf", Native::Web(|it| it.engine.vm.byte_array(&request_body(it)?))),
            ("textOf", Native::Web(text_of)),
            ("respond", Native::Web(respond)),
            ("noteProxyHeader", Native::Web(note_proxy_header)),
        ];
        let make = vm.run_script("hence?routes", include_str!("routes.js"))?;
        let proxy_headers = vm.array_of(route::PROXY_HEADERS.map(|name| vm.ascii(name)))?;
        vm.call(
            make.get(),
            Ref::UNDEFINED,
            &[engine.natives.object_with(vm, natives)?.get(), proxy_headers.get()],
        )
    })?;
    engine.declarations.borrow_mut().route_script = Some(script.clone());
    vm.call(vm.property(script.get(), function)?.get(), Ref::UNDEFINED, &[argument])
}

fn note_proxy_header(Arguments { engine, .. }: &Arguments) -> Attempt<Js> {
    engine.with_host(|host| {
        engine.running.id().into_iter().for_each(|call| host.note_proxy_header(call));
        Ok(Js::UNDEFINED)
    })
}

fn request_body(arguments: &Arguments) -> Attempt<Vec<u8>> {
    let bytes = BASE64_STANDARD.decode(arguments.text(0)?);
    bytes.map_err(|_| arguments.engine.vm.throw_error("a route can be reached only by HTTP"))
}

fn text_of(arguments: &Arguments) -> Attempt<Js> {
    arguments.engine.vm.string(&encoding_rs::UTF_8.decode_with_bom_removal(&request_body(arguments)?).0)
}

/// Turns what a route returned into `[status, [name, value, ...], body, whether the body is Base64]`.
fn respond(arguments: &Arguments) -> Attempt<Js> {
    let (vm, response) = (&arguments.engine.vm, arguments.get(0));
    if !response.is_nullish() && (response.type_of() != Type::Object || response.is_array()) {
        return Err(must_be(vm, ErrorKind::Type, "a route's response", "{ status, headers, body }"));
    }
    let [status, headers, body] = check::options(vm, response, ["status", "headers", "body"])?;
    let status = match status.get().as_number() {
        Some(status) if (200.0..600.0).contains(&status) && status.fract() == 0.0 => status,
        None if status.get().is_nullish() && body.get().is_nullish() => 204.0,
        None if status.get().is_nullish() => 200.0,
        _ => return Err(must_be(vm, ErrorKind::Range, "a response's status", "a number from 200 to 599")),
    };
    let (body, is_base64) = match body.get().type_of() {
        _ if body.get().is_nullish() => (vm.ascii("")?, false),
        Type::String => (vm.call(vm.property(body.get(), "toWellFormed")?.get(), body.get(), &[])?, false),
        _ => {
            let wanted = "a string or bytes: use JSON.stringify for anything else";
            let bytes = vm.bytes(body.get())?;
            let bytes = bytes.ok_or_else(|| must_be(vm, ErrorKind::Type, "a response's body", wanted))?;
            arguments.admit(bytes.len())?;
            (vm.ascii(&BASE64_STANDARD.encode(bytes))?, true)
        }
    };
    if [204.0, 205.0, 304.0].contains(&status) && vm.length(body.get())? > 0 {
        return Err(vm.throw_new(ErrorKind::Type, format!("a response with status {status} has no body")));
    }
    let headers = header_lines(vm, headers.get())?;
    vm.array_of([Js::number(status), headers, body, Js::boolean(is_base64)].map(Ok))
}

fn header_lines(vm: &Vm, headers: Ref) -> Attempt<Js> {
    if headers.is_nullish() {
        return vm.array_of([]);
    }
    if headers.type_of() != Type::Object || headers.is_array() || vm.opaque_kind(headers).is_some() {
        return Err(must_be(vm, ErrorKind::Type, "a response's headers", "a plain object"));
    }
    let (mut lines, mut bytes) = (Vec::new(), 0);
    for name in vm.keys(headers)? {
        if !HeaderName::try_from(&name).is_ok_and(|name| !name.as_str().starts_with("hence-")) {
            return Err(
                vm.throw_new(ErrorKind::Type, format!("a response cannot have a header named {name:?}"))
            );
        }
        let given = vm.property(headers, &name)?;
        let count =
            if given.get().is_array() { vm.length(given.get())? } else { (!given.get().is_nullish()).into() };
        for index in 0..count {
            let value = if given.get().is_array() { vm.element(given.get(), index)? } else { given.clone() };
            let Some(text) = vm.text(value.get())?.filter(|text| HeaderValue::from_str(text).is_ok()) else {
                return Err(must_be(
                    vm,
                    ErrorKind::Type,
                    &format!("the header {name}"),
                    "one line of ASCII text",
                ));
            };
            bytes += name.len() + text.len();
            if bytes > MAX_HEADER_BYTES || lines.len() == MAX_HEADERS {
                return Err(must_be(
                    vm,
                    ErrorKind::Range,
                    "a response's headers",
                    "15 KiB and 64 lines at most",
                ));
            }
            lines.push([vm.ascii(&name)?, value.clone()]);
        }
    }
    vm.array_of(lines.into_iter().flatten().map(Ok))
}
