//! Turns fully merged rows into the lines that `hence import` reads. Importing them gives every key the value that it had.
//!
//! A key of any size takes bounded memory: a large one goes on several lines.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use hence_lattice::{Family, Json, Kind, Text};

use crate::engine::pack::{Packed, text};
use crate::engine::{Cell, Fault, Result, RowKey};
use crate::import::has_raw_value;
use crate::layout::scalar::Number;
use crate::layout::{self, collection, feed};

/// A key goes on to another line before it passes this size.
const LINE_BYTES: usize = 1 << 20;

/// Writes the lines of some families. It must be shown rows in their order.
pub struct Lines<W> {
    families: BTreeMap<Family, Text>,
    out: W,
    /// The key whose rows it is being shown, unless that is of another family.
    key: Option<Key>,
    /// The JSON of the elements that have yet to be written, and their size with commas.
    items: Vec<String>,
    item_bytes: usize,
    /// Rows have a feed's newest entries first and lines its oldest, so a long feed's lines wait here.
    spill: File,
    spilled: Vec<Range<u64>>,
    summary: Summary,
}

struct Key {
    kind: Kind,
    /// How each of its lines begins.
    names: String,
    /// How many elements its lines have had so far.
    written: usize,
}

/// What has been written.
#[derive(Default)]
pub struct Summary {
    pub keys: u64,
}

impl<W: Write> Lines<W> {
    /// `spill` is an empty file, open for reading and writing.
    pub fn new(families: BTreeMap<Family, Text>, out: W, spill: File) -> Lines<W> {
        let (key, items, item_bytes, spilled, summary) = Default::default();
        Lines { families, out, key, items, item_bytes, spill, spilled, summary }
    }

    /// Takes the next row, which must be inline.
    pub(crate) fn push(&mut self, row: RowKey, cell: Cell) -> Result<()> {
        let kind = row.family.kind();
        if row.part.is_none() {
            self.end_key()?;
            if let Some(family) = self.families.get(&row.family) {
                let mut names = format!(r#""family":{},"id":{}"#, quoted(family), quoted(text(row.id)?));
                if row.life()?.is_retired() {
                    return Ok(writeln!(self.out, r#"{{{names},"retired":true}}"#)?);
                }
                let until = row.life()?.until();
                names.extend(until.map(|until| format!(r#","expires":{}"#, until.as_millis())));
                if !layout::is_key(row, cell) {
                    // It holds nothing yet, but what it is given will expire.
                    return Ok(until.map_or(Ok(()), |_| writeln!(self.out, "{{{names}}}"))?);
                }
                self.key = Some(Key { kind, names, written: 0 });
                self.summary.keys += 1;
            }
        }
        if self.key.is_none() {
            return Ok(());
        }
        let Cell::Inline(bytes) = cell else { return Err(Fault::Malformed) };
        match (kind, row.part) {
            (Kind::Versions, None) => Ok(()),
            (Kind::Register | Kind::Versions, _) => self.add(text(bytes)?.into()),
            (Kind::Counter | Kind::Max, _) => {
                let mut number = Number::new(kind);
                number.add_older(cell)?;
                self.add(match number {
                    Number::Sum(count) => count.to_string(),
                    Number::Highest(highest) => serde_json::json!(highest).to_string(),
                })
            }
            (Kind::Set | Kind::Map, Some(name)) => self.add(element(kind, name, bytes)?),
            (Kind::Set | Kind::Map, None) => {
                let mut head = Packed(bytes);
                let (_size, _bytes) = (head.number()?, head.number()?);
                collection::pairs(head)
                    .try_for_each(|pair| pair.and_then(|(name, value)| self.add(element(kind, name, value)?)))
            }
            (Kind::Feed, part) => {
                let mut entries = if part.is_some() { bytes } else { feed::Head::unpack(cell)?.1 };
                while !entries.is_empty() {
                    self.add(text(feed::take_entry(&mut entries)?.1)?.into())?;
                }
                Ok(())
            }
        }
    }

    /// Writes the last key, and gives back the writer.
    pub fn finish(mut self) -> Result<(W, Summary)> {
        self.end_key()?;
        Ok((self.out, self.summary))
    }

    fn add(&mut self, item: String) -> Result<()> {
        let Key { kind, .. } = self.key.as_ref().expect("rows of other families are passed over");
        if self.item_bytes + item.len() > LINE_BYTES && !self.items.is_empty() {
            let (is_feed, line) = (*kind == Kind::Feed, self.take_line());
            if is_feed {
                let start = self.spill.stream_position()?;
                self.spill.write_all(line.as_bytes())?;
                self.spilled.push(start..start + line.len() as u64);
            } else {
                self.out.write_all(line.as_bytes())?;
            }
        }
        self.item_bytes += item.len() + 1;
        self.items.push(item);
        Ok(())
    }

    fn take_line(&mut self) -> String {
        let Some(Key { kind, names, written }) = &mut self.key else { return String::new() };
        if *kind == Kind::Feed {
            self.items.reverse();
        }
        let line = line(*kind, names, *written, &self.items);
        *written += self.items.len();
        self.items.clear();
        self.item_bytes = 0;
        line
    }

    fn end_key(&mut self) -> Result<()> {
        let last = self.take_line();
        self.out.write_all(last.as_bytes())?;
        while let Some(extent) = self.spilled.pop() {
            let mut line = vec![0; (extent.end - extent.start) as usize];
            self.spill.read_exact_at(&mut line, extent.start)?;
            self.spill.rewind()?;
            self.out.write_all(&line)?;
        }
        self.key = None;
        Ok(())
    }
}

fn line(kind: Kind, names: &str, written: usize, items: &[String]) -> String {
    let (open, close) = match kind {
        Kind::Register | Kind::Counter | Kind::Max => ("", ""),
        Kind::Versions | Kind::Set | Kind::Feed => ("[", "]"),
        Kind::Map => ("{", "}"),
    };
    let after =
        if kind == Kind::Versions && written > 0 { format!(r#","after":{written}"#) } else { String::new() };
    let holds_json = !matches!(kind, Kind::Counter | Kind::Max | Kind::Set);
    let raw =
        if holds_json && items.iter().any(|item| has_raw_value(item)) { r#","rawNumbers":true"# } else { "" };
    ["{", names, &after, raw, r#","value":"#, open, &items.join(","), close, "}\n"].concat()
}

/// A set's member, or a map's field with its value.
fn element(kind: Kind, name: &[u8], value: &[u8]) -> Result<String> {
    let name = quoted(text(name)?);
    if kind == Kind::Set {
        return Ok(name);
    }
    let value: Json = postcard::from_bytes(value).map_err(|_| Fault::Malformed)?;
    Ok([&name, ":", &value].concat())
}

fn quoted(text: &str) -> String {
    serde_json::to_string(text).expect("any string is JSON")
}
