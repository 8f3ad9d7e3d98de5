//! The receipts of one stretch, in a file that never changes.
//!
//! It is a hash table of small blocks, followed by a summary. Only the summary stays in memory:
//! where the blocks start, and a Bloom filter of two bytes a key.

use std::io;

use serde::{Deserialize, Serialize};
use wire::message::append::Issued;
use wire::message::replicate::{Receipt, Stretch};
use wire::{Dates, Moment};
use xxhash_rust::xxh3::xxh3_128;

use super::files::Files;
use super::frames::{Kind, Name, decode};
use crate::context::Context;
use crate::expiry;

const BLOCK_BYTES: usize = 4096;
/// Large writes leave many tables with few receipts each, and every one of them is probed.
const LEAST_FILTER_WORDS: usize = 64;

pub struct Table {
    pub name: Name,
    /// Ages go by the monotonic clock, which no one can set. A restart makes them start again.
    pub held_since: Moment,
    pub summary: Summary,
}

#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub stretch: Stretch,
    /// Covers the dates of the UUIDv7 keys here. Fresh keys are newer, and skip the table.
    pub dates: Dates,
    /// Where each block starts, and the last one ends.
    offsets: Vec<u64>,
    filter: Vec<u64>,
}

/// A claim's key or a guard, mixed: a receipt is filed under both.
#[derive(Clone, Copy)]
pub struct Hashed(u128);

impl Hashed {
    pub fn new(key: u128) -> Hashed {
        Hashed(xxh3_128(&key.to_le_bytes()))
    }

    fn block(self, blocks: usize) -> usize {
        (self.0 % blocks as u128) as usize
    }

    /// Five bits in each of two words: one false hit in about a thousand, and mostly one cache miss.
    fn filter_bits(self, words: usize) -> [(usize, u64); 2] {
        [self.0 as u64, (self.0 >> 64) as u64].map(|half| {
            let word = ((half >> 32) * words as u64) >> 32;
            (word as usize, (0..5).fold(0, |bits, draw| bits | 1 << (half >> (6 * draw) & 63)))
        })
    }
}

impl Table {
    /// `receipts` come oldest first.
    pub fn write(stretch: Stretch, receipts: &[Receipt], cx: &mut Context) -> Table {
        let weight: usize = receipts.iter().map(Receipt::weight).sum();
        let mut blocks = vec![Vec::<&Receipt>::new(); (weight / BLOCK_BYTES).min(receipts.len()) + 1];
        let keys = receipts.iter().map(|receipt| 1 + usize::from(receipt.guard.is_some())).sum::<usize>();
        let mut filter = vec![0; (keys / 4).max(LEAST_FILTER_WORDS)];
        for receipt in receipts {
            for key in [receipt.claim.key].into_iter().chain(receipt.guard).map(Hashed::new) {
                key.filter_bits(filter.len()).into_iter().for_each(|(word, bits)| filter[word] |= bits);
                let place = key.block(blocks.len());
                if blocks[place].last().is_none_or(|last| last.time != receipt.time) {
                    blocks[place].push(receipt);
                }
            }
        }

        let name = cx.files.new_name(cx.ledger, Kind::Receipts);
        let (mut bytes, mut offsets) = (Vec::with_capacity(weight), vec![0]);
        for block in &blocks {
            name.framing().append(block, &mut bytes);
            offsets.push(bytes.len() as u64);
        }
        let dates = receipts.iter().filter_map(|receipt| match receipt.claim.issued {
            Issued::Dated(date) => Some(Dates::point(date)),
            Issued::Unknown | Issued::After(_) => None,
        });
        let summary = Summary { stretch, dates: expiry::cover(dates, cx), offsets, filter };
        name.framing().append(&summary, &mut bytes);
        // A last, empty frame: a file that ends with it was written to the end.
        name.framing().append(&(), &mut bytes);
        cx.files.put(name, bytes);
        Table { name, held_since: cx.now(), summary }
    }

    /// `None` if any of the file is damaged.
    pub fn load(name: Name, cx: &mut Context) -> io::Result<Option<Table>> {
        let bytes = cx.files.read_whole(name)?;
        Ok(Table::decode(name, &bytes, cx.now()))
    }

    pub(super) fn decode(name: Name, bytes: &[u8], now: Moment) -> Option<Table> {
        let frames: Vec<&[u8]> = name.framing().frames(bytes).map(|(_, body)| body).collect();
        let [.., summary, []] = frames[..] else { return None };
        let summary: Summary = decode(summary)?;
        let in_file = matches!(summary.offsets[..], [0, .., end] if end <= bytes.len() as u64);
        let sound = in_file && summary.offsets.is_sorted() && !summary.filter.is_empty();
        sound.then_some(Table { name, held_since: now, summary })
    }

    /// Tells whether a file would load, and every receipt in it could then be read.
    pub fn is_readable(name: Name, bytes: &[u8]) -> bool {
        let Some(table) = Table::decode(name, bytes, Moment(0)) else { return false };
        blocks(name, &bytes[..table.size() as usize]).count() == table.summary.offsets.len() - 1
    }

    /// That of its blocks.
    pub fn size(&self) -> u64 {
        self.summary.offsets[self.summary.offsets.len() - 1]
    }

    pub fn may_hold(&self, key: Hashed) -> bool {
        let filter = &self.summary.filter;
        key.filter_bits(filter.len()).into_iter().all(|(word, bits)| filter[word] & bits == bits)
    }

    /// The receipts filed under `key` and some others, oldest first. `None` if they are damaged.
    pub fn block(&self, key: Hashed, files: &mut Files) -> io::Result<Option<Vec<Receipt>>> {
        self.read(self.bounds(key), files)
    }

    /// Where the block for `key` starts and ends.
    pub(super) fn bounds(&self, key: Hashed) -> &[u64] {
        let block = key.block(self.summary.offsets.len() - 1);
        &self.summary.offsets[block..=block + 1]
    }

    /// Every receipt, oldest first. `None` if any is damaged.
    pub fn all(&self, files: &mut Files) -> io::Result<Option<Vec<Receipt>>> {
        Ok(self.read(&self.summary.offsets, files)?.map(|mut receipts| {
            receipts.sort_unstable_by_key(|receipt| receipt.time);
            receipts.dedup_by_key(|receipt| receipt.time);
            receipts
        }))
    }

    fn read(&self, offsets: &[u64], files: &mut Files) -> io::Result<Option<Vec<Receipt>>> {
        let count = offsets.len() - 1;
        let bytes = files.read(self.name, offsets[0]..offsets[count])?;
        let blocks: Vec<_> = blocks(self.name, &bytes).collect();
        Ok((blocks.len() == count).then(|| blocks.into_iter().flatten().collect()))
    }
}

fn blocks(name: Name, bytes: &[u8]) -> impl Iterator<Item = Vec<Receipt>> {
    name.framing().frames(bytes).map_while(|(_, body)| decode(body))
}
