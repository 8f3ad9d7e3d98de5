//! The receipts of one stretch, in a file that never changes.
//!
//! It is a hash table of small blocks, then their sums, then its keys' fingerprints, which go into the replica's
//! [index](super::index), and then a summary. Only the sums and the summary stay in memory.

use std::io;

use hence_wire::message::append::Issued;
use hence_wire::message::replicate::{Receipt, Stretch};
use hence_wire::{Dates, Moment, SecretTable};
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use super::files::Files;
use super::frames::{FRAME_HEADER, Kind, Name, decode};
use super::index::FINGERPRINT_BITS;
use crate::audit::sum_of_hashes;
use crate::context::Context;
use crate::expiry;

const BLOCK_BYTES: usize = 4096;
const FINGERPRINT_BYTES: usize = FINGERPRINT_BITS.div_ceil(8) as usize;

pub struct Table {
    pub name: Name,
    /// When this process came by it. Ages go by the monotonic clock, which no one can set.
    pub held_since: Moment,
    /// Whether a client's key in it may have no date. Its file does not say.
    pub may_hold_undated: bool,
    pub summary: Summary,
    /// Tables of earlier releases have none.
    pub sums: Option<Sums>,
}

/// What lets an audit judge a table without decoding it. They go with it from node to node.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sums {
    /// Of the receipts' hashes, so that it does not depend on where tables are cut.
    pub receipts: u64,
    /// Of the blocks that were made of those receipts. Unlike a frame's checksum, it is not made anew by a copy.
    blocks: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub stretch: Stretch,
    /// Covers the dates of the UUIDv7 keys here.
    pub dates: Dates,
    /// Where each block starts, and the last one ends.
    offsets: Vec<u64>,
    /// A short hash of each guard that was written under, in order.
    guards: Vec<u32>,
}

/// A claim's key or a guard, mixed: a receipt is filed under its key, and under its guard if it is that one's last.
#[derive(Clone, Copy)]
pub struct Hashed(u128);

impl Hashed {
    pub fn new(key: u128) -> Hashed {
        Hashed(xxh3_128(&key.to_le_bytes()))
    }

    fn block(self, blocks: usize) -> usize {
        (self.0 % blocks as u128) as usize
    }

    /// What the index knows a claim's key by.
    pub fn fingerprint(self) -> u64 {
        (self.0 >> (128 - FINGERPRINT_BITS)) as u64
    }

    fn short(self) -> u32 {
        (self.0 >> 96) as u32
    }
}

impl Table {
    /// `receipts` come oldest first. Returns the table, and the fingerprints of its keys.
    pub fn write(stretch: Stretch, receipts: &[Receipt], cx: &mut Context) -> (Table, Vec<u64>) {
        let weight: usize = receipts.iter().map(Receipt::weight).sum();
        let mut blocks = vec![Vec::<&Receipt>::new(); (weight / BLOCK_BYTES).min(receipts.len()) + 1];
        let (mut fingerprints, mut guards) = (Vec::with_capacity(receipts.len()), Vec::new());
        // Only a guard's last receipt is ever looked for. A busy one's others would make one block of the whole table.
        let last_of_guards =
            SecretTable::from_iter(receipts.iter().filter_map(|it| Some((it.guard?, it.time))));
        for receipt in receipts {
            let guard = receipt.guard.filter(|guard| last_of_guards[guard] == receipt.time);
            let (claim, guard) = (Hashed::new(receipt.claim.key), guard.map(Hashed::new));
            fingerprints.push(claim.fingerprint());
            guards.extend(guard.map(Hashed::short));
            for key in [claim].into_iter().chain(guard) {
                let place = key.block(blocks.len());
                if blocks[place].last().is_none_or(|last| last.time != receipt.time) {
                    blocks[place].push(receipt);
                }
            }
        }
        guards.sort_unstable();
        guards.dedup();
        guards.shrink_to_fit();

        let name = cx.files.new_name(cx.ledger, Kind::Receipts);
        let (mut bytes, mut offsets) = (Vec::with_capacity(weight), vec![0]);
        for block in &blocks {
            name.framing().append(block, &mut bytes);
            offsets.push(bytes.len() as u64);
        }
        let sums = Sums { receipts: sum_of_hashes(receipts), blocks: sum_of_blocks(&bytes, &offsets) };
        name.framing().append(&sums, &mut bytes);
        let summary = Summary { stretch, dates: expiry::cover(dates_of(receipts), cx), offsets, guards };
        let packed = fingerprints.iter().flat_map(|it| it.to_le_bytes().into_iter().take(FINGERPRINT_BYTES));
        name.framing().append(&ByteBuf::from(Vec::from_iter(packed)), &mut bytes);
        name.framing().append(&summary, &mut bytes);
        // A last, empty frame: a file that ends with it was written to the end.
        name.framing().append(&(), &mut bytes);
        cx.files.put(name, bytes);
        let may_hold_undated = receipts.iter().any(|it| matches!(it.claim.issued, Issued::Undated { .. }));
        (Table { name, held_since: cx.now(), may_hold_undated, summary, sums: Some(sums) }, fingerprints)
    }

    /// Its file, for another node to make a [copy](Table::copy) of. `None` if any of it is damaged.
    pub fn frames(&self, files: &mut Files) -> io::Result<Option<Vec<ByteBuf>>> {
        let bytes = files.read_whole(self.name)?;
        let frames = Vec::from_iter(self.name.framing().frames(&bytes).map(|(_, body)| ByteBuf::from(body)));
        Ok(frames.last().is_some_and(|last| last.is_empty()).then_some(frames))
    }

    /// Like [`Table::write`], from another node's frames. `None` unless they are a table whose stretch `fits`.
    pub fn copy(
        frames: &[ByteBuf],
        fits: impl FnOnce(Stretch) -> bool,
        cx: &mut Context,
    ) -> Option<(Table, Vec<u64>)> {
        let name = cx.files.new_name(cx.ledger, Kind::Receipts);
        let mut bytes = Vec::with_capacity(frames.iter().map(|body| FRAME_HEADER + body.len()).sum());
        frames.iter().for_each(|body| name.framing().append_encoded(body, &mut bytes));
        let copy = Table::decode(name, &bytes, cx.now()).filter(|(table, _)| fits(table.summary.stretch))?;
        cx.files.put(name, bytes);
        Some(copy)
    }

    /// `None` if any of the file is damaged.
    pub fn load(name: Name, cx: &mut Context) -> io::Result<Option<(Table, Vec<u64>)>> {
        let bytes = cx.files.read_whole(name)?;
        Ok(Table::decode(name, &bytes, cx.now()))
    }

    pub(super) fn decode(name: Name, bytes: &[u8], now: Moment) -> Option<(Table, Vec<u64>)> {
        let frames: Vec<&[u8]> = name.framing().frames(bytes).map(|(_, body)| body).collect();
        let [ref before @ .., fingerprints, summary, []] = frames[..] else { return None };
        let packed: &Bytes = postcard::from_bytes(fingerprints).ok()?;
        let fingerprints = packed.as_chunks::<FINGERPRINT_BYTES>().0.iter().map(|bytes| {
            bytes.iter().rev().fold(0, |bits, &byte| bits << 8 | u64::from(byte)) % (1 << FINGERPRINT_BITS)
        });
        let summary: Summary = decode(summary)?;
        let in_file = matches!(summary.offsets[..], [0, .., end] if end <= bytes.len() as u64);
        let sound = in_file && summary.offsets.is_sorted() && summary.guards.is_sorted();
        sound.then(|| {
            let sums = before.get(summary.offsets.len() - 1).and_then(|sums| decode(sums));
            (Table { name, held_since: now, may_hold_undated: true, summary, sums }, fingerprints.collect())
        })
    }

    /// Tells whether a file would load, and every receipt in it could then be read.
    pub fn is_readable(name: Name, bytes: &[u8]) -> bool {
        let Some((table, _)) = Table::decode(name, bytes, Moment(0)) else { return false };
        let offsets = &table.summary.offsets;
        match table.sums {
            Some(sums) => sums.blocks == sum_of_blocks(bytes, offsets),
            None => table.blocks(&bytes[..table.size() as usize]).count() == offsets.len() - 1,
        }
    }

    /// That of its blocks.
    pub fn size(&self) -> u64 {
        self.summary.offsets[self.summary.offsets.len() - 1]
    }

    /// Whether one of its receipts may be of a write under `guard`.
    pub fn may_hold_guard(&self, guard: Hashed) -> bool {
        self.summary.guards.binary_search(&guard.short()).is_ok()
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
        let blocks: Vec<_> = self.blocks(&bytes).collect();
        Ok((blocks.len() == count).then(|| blocks.into_iter().flatten().collect()))
    }

    /// Decodes blocks, as far as the first that is not sound.
    fn blocks(&self, bytes: &[u8]) -> impl Iterator<Item = Vec<Receipt>> {
        let belongs = |block: &Vec<Receipt>| block.iter().all(|it| self.summary.stretch.contains(it.time));
        self.name.framing().frames(bytes).map_while(move |(_, body)| decode(body).filter(belongs))
    }
}

/// The dates of those that have UUIDv7 keys.
pub fn dates_of(receipts: &[Receipt]) -> impl Iterator<Item = Stretch> {
    receipts.iter().filter_map(|receipt| match receipt.claim.issued {
        Issued::Dated(date) => Some(Dates::point(date)),
        Issued::Unknown | Issued::After(_) | Issued::Undated { .. } => None,
    })
}

/// Leaves out the frames' headers, which differ from file to file.
fn sum_of_blocks(bytes: &[u8], offsets: &[u64]) -> u64 {
    let bodies = offsets.windows(2).map(|ends| bytes.get(ends[0] as usize + FRAME_HEADER..ends[1] as usize));
    bodies.fold(0, |sum, body| xxh3_64_with_seed(body.unwrap_or_default(), sum))
}
