//! Registers, versions, counters and maxima: the head is the value.

use lattice::{Kind, Value};

use super::{Delta, Prefix, malformed};
use crate::engine::{Batch, Result, Rows};

pub fn load(rows: &dyn Rows, prefix: &Prefix, kind: Kind) -> Result<Value> {
    match rows.get(&prefix.0)? {
        Some(head) => postcard::from_bytes(&head).map_err(|_| malformed()),
        None => Ok(Value::empty(kind)),
    }
}

pub fn fold(rows: &dyn Rows, prefix: &Prefix, kind: Kind, deltas: &[Delta], batch: &mut Batch) -> Result<()> {
    let mut value = if kind == Kind::Register { Value::empty(kind) } else { load(rows, prefix, kind)? };
    deltas.iter().for_each(|delta| value.apply(delta.op, delta.origin));
    let head = (value != Value::empty(kind)).then(|| {
        postcard::to_extend(&value, Vec::with_capacity(24 + value.weight())).expect("a value serializes")
    });
    batch.push((prefix.head(), head.map(Into::into)));
    Ok(())
}
