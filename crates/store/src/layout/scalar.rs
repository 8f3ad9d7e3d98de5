//! Registers, counters and maxima. Each is a head alone, which a fold writes without reading.

use hence_lattice::{Count, Kind, Op, Value};

use super::Delta;
use crate::engine::pack::text;
use crate::engine::{Cell, Fault, Reader, Result, RowKey, Sink};

/// What some runs, or some ops, make of a counter or a max.
#[derive(Clone, Copy)]
pub enum Number {
    Sum(Count),
    Highest(Option<f64>),
}

impl Number {
    /// What no run makes of a key of this kind.
    pub fn new(kind: Kind) -> Number {
        if kind == Kind::Counter { Number::Sum(Count(0)) } else { Number::Highest(None) }
    }

    /// Takes in a row that is older than all so far.
    pub fn add_older(&mut self, cell: Cell) -> Result<()> {
        let bytes = match cell {
            Cell::Inline(bytes) => bytes,
            Cell::Tombstone => return Ok(()),
            Cell::Blob(_) => return Err(Fault::Malformed),
        };
        match self {
            Number::Sum(sum) => *sum += postcard::from_bytes(bytes).map_err(|_| Fault::Malformed)?,
            Number::Highest(highest) => {
                let older = f64::from_le_bytes(bytes.try_into().map_err(|_| Fault::Malformed)?);
                // Of the two zeroes, which are equal, the older stays.
                *highest = highest.filter(|&newer| newer > older).or(Some(older));
            }
        }
        Ok(())
    }

    /// Whether it is that of a key that was never written.
    pub fn is_empty(self) -> bool {
        matches!(self, Number::Sum(Count(0)) | Number::Highest(None))
    }

    /// Writes it as a head, unless it would change nothing.
    pub fn write(self, head: RowKey, sink: &mut Sink) -> Result<()> {
        match self {
            Number::Sum(Count(0)) | Number::Highest(None) if head.resets => sink(head, Cell::Tombstone),
            Number::Sum(Count(0)) | Number::Highest(None) => Ok(()),
            Number::Sum(sum) => sink(
                head,
                Cell::Inline(postcard::to_slice(&sum, &mut [0; 19]).expect("128 bits fit in 19 bytes")),
            ),
            Number::Highest(Some(highest)) => sink(head, Cell::Inline(&highest.to_le_bytes())),
        }
    }
}

/// Reads a register, a counter or a max.
pub fn load(reader: &Reader, head: RowKey) -> Result<Value> {
    if head.family.kind() == Kind::Register {
        let json = reader.get(head)?.map(|json| text(&json).map(Into::into));
        return json.transpose().map(Value::Register);
    }
    let mut number = Number::new(head.family.kind());
    reader.each(head, |row| number.add_older(row.cell()?).map(|()| true))?;
    Ok(match number {
        Number::Sum(sum) => Value::Counter(sum),
        Number::Highest(highest) => Value::Max(highest),
    })
}

/// Writes the row for a key's deltas, which are in order of stamp.
pub fn fold<'a>(
    head: RowKey,
    deltas: impl DoubleEndedIterator<Item = Delta<'a>>,
    sink: &mut Sink,
) -> Result<()> {
    let mut number = Number::new(head.family.kind());
    for delta in deltas.rev() {
        match (delta.op, &mut number) {
            (Op::Assign(Some(json)), _) => return sink(head, Cell::Inline(json.as_bytes())),
            (Op::Assign(None), _) => return sink(head, Cell::Tombstone),
            (Op::Add(amount), Number::Sum(sum)) => *sum += *amount,
            (Op::Raise(older), _) => number.add_older(Cell::Inline(&older.to_le_bytes()))?,
            _ => {}
        }
    }
    number.write(head, sink)
}
