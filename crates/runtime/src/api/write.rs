//! Writes. Each is checked, encoded at once, and handed to the host.
//!
//! The host limits the sum of a request's writes. The same limit here keeps one from growing without bound first.

use hence_causal::View;
use hence_lattice::{Count, Family, Kind, MAX_WRITE_BYTES, Op, Text, Write};
use smallvec::SmallVec;

use crate::CallId;
use crate::engine::Engine;
use crate::quickjs::{Attempt, ErrorKind, Js, Ref};
use crate::report::size;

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
    Append { keep: u64 },
    AppendMany { keep: u64 },
}

impl Engine {
    pub(super) fn write(
        &self,
        call: CallId,
        family: Family,
        method: Method,
        target: Ref,
        operands: [Ref; 2],
    ) -> Attempt<Js> {
        self.forbid_in_memo("write")?;
        let mut ids = SmallVec::new();
        if let Method::AppendMany { .. } = method {
            let mut bytes = 0;
            self.for_each_id(target, |id, _| {
                ids.push(Text::from(id));
                bytes += 1 + id.len();
                let too_many = || format!("at most {} in all", size(MAX_WRITE_BYTES));
                if bytes > MAX_WRITE_BYTES {
                    Err(self.must_be(ErrorKind::Range, "the ids", &too_many()))
                } else {
                    Ok(())
                }
            })?;
        } else {
            ids.push(Text::from(self.name("an id", target)?));
        }
        let write = Write { family, op: self.op(call, method, operands)?, ids };
        if !write.ids.is_empty() {
            self.with_host(|host| host.write(call, write).map_err(|refusal| self.throw(&refusal)))?;
        }
        Ok(Js::UNDEFINED)
    }

    /// What the client had seen, if the options confine a write to that.
    fn only_seen(&self, call: CallId, kind: Kind, options: Ref) -> Attempt<Option<Box<View>>> {
        let [only_seen] = self.options(options, ["onlySeen"])?;
        let is_confined = self.flag("onlySeen", only_seen.get())?;
        is_confined.then(|| self.with_host(|host| Ok(Box::new(host.seen(call, kind))))).transpose()
    }

    fn op(&self, call: CallId, method: Method, [first, second]: [Ref; 2]) -> Attempt<Op> {
        let name = |what| self.name(what, first).map(Text::from);
        let json = |value| {
            let json = self.codec.encode_strictly(&self.vm, value, MAX_WRITE_BYTES);
            json.map_err(|why| self.unencodable("a value", why, MAX_WRITE_BYTES))
        };
        let number = || {
            let number = first.as_number().filter(|number| number.is_finite());
            number.ok_or_else(|| self.must_be(ErrorKind::Type, "the amount", "a finite number"))
        };
        Ok(match method {
            Method::Put => Op::Assign(Some(json(first)?)),
            Method::Delete => Op::Assign(None),
            Method::Revise => match self.only_seen(call, Kind::Versions, second)? {
                Some(seen) => Op::ReviseSeen(json(first)?, seen),
                None => Op::Revise(json(first)?),
            },
            Method::Add => Op::Add(
                Count::from_number(number()?)
                    .map_err(|wanted| self.must_be(ErrorKind::Range, "the amount", wanted))?,
            ),
            Method::Raise => Op::Raise(number()?),
            Method::Insert => Op::Insert(name("a member")?),
            Method::Remove => match self.only_seen(call, Kind::Set, second)? {
                Some(seen) => Op::RemoveSeen(name("a member")?, seen),
                None => Op::Remove(name("a member")?),
            },
            Method::PutField => Op::AssignField(name("a field")?, Some(json(second)?)),
            Method::DeleteField => Op::AssignField(name("a field")?, None),
            Method::Clear => Op::Clear,
            Method::Append { keep } | Method::AppendMany { keep } => Op::Append { entry: json(first)?, keep },
        })
    }
}
