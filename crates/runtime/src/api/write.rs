//! Writes. Each is checked, encoded at once, and handed to the host.
//!
//! The host limits the sum of a request's writes. The same limit here keeps one from growing without bound first.

use hence_causal::{Time, View};
use hence_lattice::{Count, Family, Kind, MAX_WRITE_BYTES, Op, Order, Text, Write};
use smallvec::SmallVec;

use super::check;
use super::check::must_be;
use super::memo::forbid_in_memo;
use crate::CallId;
use crate::engine::Engine;
use crate::quickjs::{Attempt, ErrorKind, Js, Ref};
use crate::report::{size, unencodable};

#[derive(Clone, Copy)]
pub enum Method {
    Put,
    Delete,
    Revise,
    Add,
    Raise,
    Insert,
    Remove,
    PutField,
    DeleteField,
    Clear,
    Expire(Time),
    Append { keep: u64, order: Order },
    AppendMany { keep: u64, order: Order },
}

pub(super) fn write(
    engine: &Engine,
    call: CallId,
    family: Family,
    method: Method,
    target: Ref,
    operands: [Ref; 2],
) -> Attempt<Js> {
    let vm = &engine.vm;
    forbid_in_memo(engine, "write")?;
    let mut ids = SmallVec::new();
    if let Method::AppendMany { .. } = method {
        let mut bytes = 0;
        check::for_each_id(vm, target, |id, _| {
            ids.push(Text::from(id));
            bytes += 1 + id.len();
            let too_many = || format!("at most {} in all", size(MAX_WRITE_BYTES));
            if bytes > MAX_WRITE_BYTES {
                Err(must_be(vm, ErrorKind::Range, "the ids", &too_many()))
            } else {
                Ok(())
            }
        })?;
    } else {
        ids.push(Text::from(check::name(vm, "an id", target)?));
    }
    let write = Write { family, op: op(engine, call, method, operands)?, ids };
    if !write.ids.is_empty() {
        super::index::before_write(engine, call, &write)?;
        engine.with_host(|host| host.write(call, write).map_err(|refusal| vm.throw_error(&refusal)))?;
    }
    Ok(Js::UNDEFINED)
}

/// What the client had seen, if the options confine a write to that.
fn only_seen(engine: &Engine, call: CallId, kind: Kind, options: Ref) -> Attempt<Option<Box<View>>> {
    let [only_seen] = check::options(&engine.vm, options, ["onlySeen"])?;
    let is_confined = check::flag(&engine.vm, "onlySeen", only_seen.get())?;
    is_confined.then(|| engine.with_host(|host| Ok(Box::new(host.seen(call, kind))))).transpose()
}

fn op(engine: &Engine, call: CallId, method: Method, [first, second]: [Ref; 2]) -> Attempt<Op> {
    let vm = &engine.vm;
    let name = |what| check::name(vm, what, first).map(Text::from);
    let json = |value| {
        let json = engine.codec.encode_strictly(vm, value, MAX_WRITE_BYTES);
        json.map_err(|why| unencodable(vm, "a value", why, MAX_WRITE_BYTES))
    };
    let number = || {
        let number = first.as_number().filter(|number| number.is_finite());
        number.ok_or_else(|| must_be(vm, ErrorKind::Type, "the amount", "a finite number"))
    };
    Ok(match method {
        Method::Put => Op::Assign(Some(json(first)?)),
        Method::Delete => Op::Assign(None),
        Method::Revise => match only_seen(engine, call, Kind::Versions, second)? {
            Some(seen) => Op::ReviseSeen(json(first)?, seen),
            None => Op::Revise(json(first)?),
        },
        Method::Add => Op::Add(
            Count::from_number(number()?)
                .map_err(|wanted| must_be(vm, ErrorKind::Range, "the amount", wanted))?,
        ),
        Method::Raise => Op::Raise(number()?),
        Method::Insert => Op::Insert(name("a member")?),
        Method::Remove => match only_seen(engine, call, Kind::Set, second)? {
            Some(seen) => Op::RemoveSeen(name("a member")?, seen),
            None => Op::Remove(name("a member")?),
        },
        Method::PutField => Op::AssignField(name("a field")?, Some(json(second)?)),
        Method::DeleteField => Op::AssignField(name("a field")?, None),
        Method::Clear => Op::Clear,
        Method::Expire(at) => Op::Expire(at),
        Method::Append { keep, order } | Method::AppendMany { keep, order } => {
            Op::append(json(first)?, keep, order)
        }
    })
}
