//! One result as it is kept, in one piece so that one trip to memory brings all of it.
//!
//! ```text
//! │ head │ a row handle for each key │ holes │ argument │ read set │ result │ room for longer numbers │
//! ```
//!
//! **The result is what a run would give in every snapshot from `since` to `through`.** Each handle is of no row, or of
//! one that has its key's value in some of those snapshots. An entry says all that by itself, so any whole copy is right for good, whoever made it.

use bytemuck::{Pod, Zeroable};
use hence_cache::{Name, Reader, RowHandle};
use hence_causal::Time;
use hence_lattice::Tag;
use hence_wire::dates_read::ALWAYS;
use smallvec::SmallVec;

use crate::Function;
use crate::inputs::{self, Hole, Memo};

/// How much longer a number may get, at the least, before its result is computed again.
const SPARE_DIGITS: usize = 2;
/// Of one result's keys. More could push the first out of the processor's cache before they are checked.
const MAX_PREFETCHED: usize = 16;

type PackedHandle = [u32; 3];

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Head {
    since: u64,
    through: u64,
    /// See [`Memo::times`].
    times: [u64; 2],
    code: [u8; 16],
    /// The query's place among the code's memos.
    place: u32,
    /// These three are places in the text.
    argument_end: u32,
    keys_end: u32,
    json_end: u32,
    key_count: u32,
    hole_count: u16,
    height: u8,
    padding: u8,
}

pub struct Entry<'a> {
    head: &'a mut Head,
    handles: &'a mut [PackedHandle],
    holes: &'a mut [Hole],
    text: &'a mut [u8],
}

/// What is known of a result in some snapshot.
#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    Holds,
    /// It holds, and has been given newer handles or numbers.
    Renewed,
    InDoubt,
}

/// Takes whole parts of an entry's text.
#[inline]
#[expect(unsafe_code)]
fn text(bytes: &[u8]) -> &str {
    debug_assert!(str::from_utf8(bytes).is_ok());
    // SAFETY: an entry is made of `str`s, and its holes of digits. The ring gives out only copies that have their checksum, which
    // takes the region's secret to make.
    unsafe { str::from_utf8_unchecked(bytes) }
}

/// The read set that lies in an entry's text.
fn names<'a>(head: &Head, bytes: &'a [u8]) -> impl Iterator<Item = Name<'a>> + use<'a> {
    let (argument, keys) = text(&bytes[..head.keys_end as usize]).split_at(head.argument_end as usize);
    inputs::unpack(argument, keys).map(|(family, id)| (Tag::of(family, id), family, id))
}

impl<'a> Entry<'a> {
    /// The bytes that a result needs. `None` if it has too many keys or holes to be worth checking.
    pub fn size(memo: Memo) -> Option<usize> {
        let handles = usize::from(u16::try_from(memo.key_count).ok()?) * size_of::<PackedHandle>();
        let holes = usize::from(u8::try_from(memo.holes.len()).ok()?) * (size_of::<Hole>() + SPARE_DIGITS);
        let text = memo.argument.len() + memo.packed_keys.len() + memo.json.len();
        Some(size_of::<Head>() + handles + holes + text).filter(|&size| i32::try_from(size).is_ok())
    }

    /// Lays out a result that was computed in `snapshot`. There must be room for its [size](Entry::size).
    pub fn write(record: &mut [u8], (code, place): Function, memo: Memo, snapshot: Time) {
        let keys_end = memo.argument.len() + memo.packed_keys.len();
        *bytemuck::from_bytes_mut(&mut record[..size_of::<Head>()]) = Head {
            since: snapshot.0,
            through: snapshot.0,
            times: [memo.times.0.0, memo.times.1.0],
            code: code.0.to_le_bytes(),
            place,
            argument_end: memo.argument.len() as u32,
            keys_end: keys_end as u32,
            json_end: (keys_end + memo.json.len()) as u32,
            key_count: memo.key_count,
            hole_count: memo.holes.len() as u16,
            height: memo.height,
            padding: 0,
        };
        let Entry { handles, holes, mut text, .. } = Entry::of(record);
        handles.fill(RowHandle::default().into());
        holes.copy_from_slice(memo.holes);
        for part in [memo.argument, memo.packed_keys, memo.json] {
            text.split_off_mut(..part.len()).expect("there is room").copy_from_slice(part.as_bytes());
        }
    }

    #[inline]
    pub fn of(record: &'a mut [u8]) -> Entry<'a> {
        let (head, rest) = record.split_at_mut(size_of::<Head>());
        let head: &mut Head = bytemuck::from_bytes_mut(head);
        let (handles, rest) = rest.split_at_mut(head.key_count as usize * size_of::<PackedHandle>());
        let (holes, text) = rest.split_at_mut(usize::from(head.hole_count) * size_of::<Hole>());
        Entry {
            head,
            handles: bytemuck::cast_slice_mut(handles),
            holes: bytemuck::cast_slice_mut(holes),
            text,
        }
    }

    /// To a memo that uses this one its numbers are plain inputs, so it has no holes.
    #[inline]
    pub fn memo(&self) -> Memo<'_> {
        let Head { argument_end, keys_end, json_end, key_count, height, .. } = *self.head;
        let (inputs, json) = text(&self.text[..json_end as usize]).split_at(keys_end as usize);
        let (argument, packed_keys) = inputs.split_at(argument_end as usize);
        Memo {
            argument,
            packed_keys,
            key_count,
            height,
            json,
            holes: &[],
            times: self.head.times.map(Time).into(),
        }
    }

    #[inline]
    pub fn is(&self, (code, place): Function, argument: &str) -> bool {
        (self.head.code, self.head.place) == (code.0.to_le_bytes(), place)
            && self.text[..self.head.argument_end as usize] == *argument.as_bytes()
    }

    pub fn through(&self) -> Time {
        Time(self.head.through)
    }

    /// The first handles that [`Entry::check_handles`] will ask about.
    #[inline]
    pub fn handles_to_check(&self, snapshot: Time) -> impl Iterator<Item = RowHandle> {
        let count = if self.through() < snapshot { MAX_PREFETCHED } else { 0 };
        self.handles.iter().take(count).map(|&handle| handle.into())
    }

    /// Whether the result is known to hold in `snapshot`, or does because no row that it read has been replaced.
    #[inline]
    pub fn check_handles(&self, cache: &Reader, snapshot: Time) -> Verdict {
        let holds = match self.through() < snapshot {
            true => cache.are_current(self.handles.iter().map(|&handle| handle.into()), snapshot),
            false => self.head.since <= snapshot.0,
        };
        if holds { Verdict::Holds } else { Verdict::InDoubt }
    }

    /// The tags of the first keys that [`Entry::verify`] will look up.
    pub fn tags_in_doubt(&self, cache: &Reader, snapshot: Time) -> impl Iterator<Item = Tag> {
        let keys = names(self.head, self.text).zip(&*self.handles);
        let keys = keys.filter(move |(_, handle)| !is_settled(self.head, **handle, cache, snapshot));
        keys.map(|((tag, ..), _)| tag).take(MAX_PREFETCHED)
    }

    /// Looks up each key that may differ in `snapshot`, and writes the numbers that it finds there into their holes.
    /// `None` if anything else may have changed.
    pub fn verify(&mut self, cache: &Reader, snapshot: Time) -> Option<()> {
        let known = Time(snapshot.0.clamp(self.head.since, self.head.through));
        let mut numbers = SmallVec::<[(u32, i64, RowHandle); 4]>::new();
        for ((key, name), handle) in (0..).zip(names(self.head, self.text)).zip(&mut *self.handles) {
            if is_settled(self.head, *handle, cache, snapshot) {
                continue;
            } else if self.holes.iter().any(|hole| hole.key == key)
                && self.head.times == [ALWAYS.start.0, ALWAYS.end.0]
            {
                let (number, handle) = cache.number(name, snapshot)?;
                numbers.push((key, Hole::integer(number)?, handle));
            } else {
                *handle = cache.find_unchanged(name, known, snapshot)?.into();
            }
        }
        if numbers.is_empty() {
            self.head.since = self.head.since.min(snapshot.0);
            self.head.through = self.head.through.max(snapshot.0);
            return Some(());
        }
        let growth: usize = numbers.iter().map(|&(key, number, _)| self.growth(key, number)).sum();
        (self.head.json_end as usize + growth <= self.text.len()).then_some(())?;
        for (key, number, handle) in numbers {
            self.fill_holes(key, itoa::Buffer::new().format(number));
            self.handles[key as usize] = handle.into();
        }
        self.head.since = snapshot.0;
        self.head.through = snapshot.0;
        Some(())
    }

    /// How much longer the result gets if this key's holes have this number.
    fn growth(&self, key: u32, number: i64) -> usize {
        let length = itoa::Buffer::new().format(number).len();
        self.holes.iter().filter(|it| it.key == key).map(|it| length.saturating_sub(it.length as usize)).sum()
    }

    fn fill_holes(&mut self, key: u32, digits: &str) {
        let mut shift = 0;
        for hole in &mut *self.holes {
            hole.start = hole.start.wrapping_add_signed(shift);
            if hole.key != key {
                continue;
            }
            let (start, growth) =
                ((self.head.keys_end + hole.start) as usize, digits.len() as i32 - hole.length as i32);
            if growth != 0 {
                self.text.copy_within(
                    start + hole.length as usize..self.head.json_end as usize,
                    start + digits.len(),
                );
                self.head.json_end = self.head.json_end.wrapping_add_signed(growth);
                hole.length = digits.len() as u32;
                shift += growth;
            }
            self.text[start..start + digits.len()].copy_from_slice(digits.as_bytes());
        }
    }
}

/// Whether its handle alone shows that a key is the same in `snapshot`.
#[inline]
fn is_settled(head: &Head, handle: PackedHandle, cache: &Reader, snapshot: Time) -> bool {
    head.through < snapshot.0 && cache.are_current([handle.into()], snapshot)
}
