//! Feeds. The head holds the newest entries. When they fill a block they become a numbered row, which
//! is never written again, and is deleted once all its entries are older than the feed keeps.

use std::collections::VecDeque;

use lattice::Op;
use smallvec::SmallVec;

use super::pack::{Packed, Rest, put_chunk, put_number, text};
use super::{Delta, Prefix, malformed};
use crate::engine::{Batch, Bytes, Result, Rows};

/// Larger blocks make a fold write more, and smaller ones make a read look up more.
const BLOCK_BYTES: usize = 1024;

#[derive(Default)]
pub struct Head {
    pub size: u64,
    /// The entries in the blocks and the tail. The oldest block may hold some too many.
    stored: u64,
    blocks: std::ops::Range<u64>,
    /// How many entries the oldest block has, or zero if there is none.
    oldest: u64,
    /// Oldest first, as in a block.
    tail: Rest,
}

fn block(rows: &dyn Rows, prefix: &Prefix, number: u64) -> Result<Bytes> {
    rows.get(&prefix.part(&number.to_be_bytes()))?.ok_or_else(malformed)
}

impl Head {
    pub fn load(rows: &dyn Rows, prefix: &Prefix) -> Result<Head> {
        let Some(head) = rows.get(&prefix.0)? else { return Ok(Head::default()) };
        let mut packed = Packed(&head);
        let head = Head {
            size: packed.number()?,
            stored: packed.number()?,
            blocks: packed.number()?..packed.number()?,
            oldest: packed.number()?,
            tail: Rest::of(&head, packed),
        };
        if head.blocks.start <= head.blocks.end { Ok(head) } else { Err(malformed()) }
    }

    /// Shows `visit` the entries, newest first, until it returns false.
    pub fn scan(&self, rows: &dyn Rows, prefix: &Prefix, mut visit: impl FnMut(&str) -> bool) -> Result<()> {
        let mut show = |block: Packed| -> Result<bool> {
            for entry in block.collect::<SmallVec<[&[u8]; 64]>>().into_iter().rev() {
                if !visit(text(entry)?) {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        let (mut going, mut numbers) = (show(self.tail.packed())?, self.blocks.clone());
        while going && let Some(number) = numbers.next_back() {
            going = show(Packed(&block(rows, prefix, number)?))?;
        }
        Ok(())
    }
}

pub fn fold<'a>(
    rows: &dyn Rows,
    prefix: &Prefix,
    deltas: impl Iterator<Item = Delta<'a>>,
    batch: &mut Batch,
) -> Result<()> {
    let mut head = Head::load(rows, prefix)?;
    let on_disk = head.blocks.end;
    let mut tail = Vec::with_capacity(2 * BLOCK_BYTES);
    tail.extend_from_slice(head.tail.packed().0);
    let mut filled = VecDeque::new();
    for delta in deltas {
        let Op::Append { entry, keep } = delta.op else { continue };
        put_chunk(&mut tail, entry.as_bytes());
        head.size = (head.size + 1).min(*keep);
        head.stored += 1;
        if tail.len() >= BLOCK_BYTES {
            filled.push_back(Bytes::from(&tail[..]));
            head.blocks.end += 1;
            tail.clear();
        }
    }

    let head_at = batch.len();
    batch.push((prefix.head(), None));
    let key = |number: u64| Bytes::from(&prefix.part(&number.to_be_bytes())[..]);
    while !head.blocks.is_empty() {
        let number = head.blocks.start;
        if head.oldest == 0 {
            let oldest = if number < on_disk { block(rows, prefix, number)? } else { filled[0].clone() };
            head.oldest = Packed(&oldest).count() as u64;
        }
        if head.stored.checked_sub(head.oldest).ok_or_else(malformed)? < head.size {
            break;
        }
        head.stored -= std::mem::take(&mut head.oldest);
        head.blocks.start += 1;
        if number < on_disk {
            batch.push((key(number), None));
        } else {
            filled.pop_front();
        }
    }
    let numbers = on_disk.max(head.blocks.start)..;
    batch.extend(numbers.zip(filled).map(|(number, block)| (key(number), Some(block))));

    let mut numbers = Vec::with_capacity(32);
    for number in [head.size, head.stored, head.blocks.start, head.blocks.end, head.oldest] {
        put_number(&mut numbers, number);
    }
    tail.splice(..0, numbers);
    batch[head_at].1 = Some(tail[..].into());
    Ok(())
}
