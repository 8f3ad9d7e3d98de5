//! The stretch of an index that a page's options ask for.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine as _};
use hence_lattice::MAX_NAME_BYTES;

use super::entries::spell_parts;
use super::order;
use crate::api::check::{self, must_be};
use crate::api::web::Arguments;
use crate::quickjs::{Attempt, ErrorKind, Js, Ref, Type, Vm};

/// Takes a page's `in` and options. Gives `[after, limit, reverse, low, high]`, of which the bounds are exclusive.
pub fn plan(arguments: &Arguments) -> Attempt<Js> {
    let vm = &arguments.engine.vm;
    check::name(vm, "an index's `in`", arguments.get(0))?;
    let [after, limit, reverse, prefix, from, to] =
        check::options(vm, arguments.get(1), ["after", "limit", "reverse", "prefix", "from", "to"])?;
    let (limit, reverse) =
        (check::limit(vm, "limit", limit.get())?, check::flag(vm, "reverse", reverse.get())?);
    if limit == 0 {
        return Err(must_be(vm, ErrorKind::Range, "limit", "at least 1"));
    }
    let mut begun = bound(vm, "prefix", prefix.get())?;
    if prefix.get().type_of() == Type::String {
        // The string does not end here.
        begun.as_mut().and_then(String::pop);
    }
    let mut lows = vec![bound(vm, "from", from.get())?, begun.clone()];
    let mut highs = vec![bound(vm, "to", to.get())?, begun.as_deref().and_then(order::above)];
    if reverse { &mut highs } else { &mut lows }.push(member_at(vm, after.get())?);
    let (low, high) = (lows.into_iter().flatten().max(), highs.into_iter().flatten().min());
    let text = |bound: &Option<String>| bound.as_deref().map_or(Ok(Js::UNDEFINED), |it| vm.string(it));
    let (limit, start) = (Js::number(limit as f64), text(if reverse { &high } else { &low }));
    vm.array_of([start, Ok(limit), Ok(Js::boolean(reverse)), text(&low), text(&high)])
}

/// A member is longer than its parts, so it never equals this.
fn bound(vm: &Vm, what: &str, parts: Ref) -> Attempt<Option<String>> {
    if parts.type_of() == Type::Undefined {
        return Ok(None);
    }
    match spell_parts(vm, what, parts)? {
        bound if bound.len() < MAX_NAME_BYTES => Ok(Some(bound)),
        _ => Err(must_be(vm, ErrorKind::Range, what, "no longer than an entry's `by` can be")),
    }
}

fn member_at(vm: &Vm, cursor: Ref) -> Attempt<Option<String>> {
    if cursor.is_nullish() {
        return Ok(None);
    }
    let member =
        vm.text(cursor)?.and_then(|it| String::from_utf8(BASE64_URL_SAFE_NO_PAD.decode(&*it).ok()?).ok());
    let member = member.filter(|it| order::record_of(it).is_some());
    member.map(Some).ok_or_else(|| must_be(vm, ErrorKind::Type, "after", "the `next` of an earlier page"))
}

pub fn cursor(arguments: &Arguments) -> Attempt<Js> {
    arguments.engine.vm.ascii(&BASE64_URL_SAFE_NO_PAD.encode(arguments.text(0)?))
}

/// Takes members and two bounds. Gives `[ids, fields]` for those before the first that is not between them.
pub fn within(arguments: &Arguments) -> Attempt<Js> {
    let vm = &arguments.engine.vm;
    let (low, high) = (vm.text(arguments.get(1))?, vm.text(arguments.get(2))?);
    let (mut ids, mut fields) = (vm.array(), vm.array());
    for at in 0..vm.length(arguments.get(0))? {
        let member = vm.element(arguments.get(0), at)?;
        let member = check::name(vm, "an entry", member.get())?;
        if !order::is_between(&member, low.as_deref(), high.as_deref()) {
            break;
        }
        let (id, field) =
            order::record_of(&member).ok_or_else(|| vm.throw_error("an index has a bad entry"))?;
        ids.push(vm.string(&id)?);
        fields.push(vm.string(&field)?);
    }
    vm.array_of([ids.finish(), fields.finish()])
}
