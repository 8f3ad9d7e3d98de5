//! Telling a damaged id's sound keys from the rest (rule 141).
//!
//! Where an id has several blocks, the index says at which key each ends. So a key is sound if a search for its rows
//! meets no damage in any run, from the newest down to one that hides the older ones. That goes for a key
//! with no rows too: it may have been deleted, and a merge has dropped the tombstone (rule 226).

use std::collections::{BTreeMap, BTreeSet};

use hence_lattice::spans::Spans;
use hence_lattice::{Family, Kind, Place, Span};

use crate::engine::pack::text;
use crate::engine::{
    Cell, Cursor, Engine, Fault, Mode, Reader, Result, RowKey, Rows, Run, SetAside, Sink, Slice,
};
use crate::export::Export;

/// Counting a key takes a read, and holds up rows that may be readable again. Other stores lend what the chosen one lacks.
const MAX_COUNTED_KEYS: u32 = 256;
/// This bounds the message that asks for a loan. Other ids wait for the next round.
const MAX_ASKED_KEYS: usize = 16_384;

type Key = (Place, Vec<u8>, Family);
/// Keys, in the order of their rows.
pub type Keys = BTreeSet<Key>;

/// Which keys of some damaged rows are sound.
#[derive(Default)]
pub struct Sound {
    /// Each key is judged once, as a read that fails may succeed later.
    verdicts: BTreeMap<Key, bool>,
    /// The damaged rows, by the spans that they hold.
    sources: Vec<(Spans, Vec<Run>)>,
}

impl Sound {
    /// Whether a key's rows have been kept, or it is certain to have none. This may read the disk.
    pub fn has(&mut self, head: RowKey) -> bool {
        let Some((_, runs)) = self.sources.iter().find(|(spans, _)| spans.contains(head.place)) else {
            return false;
        };
        *self
            .verdicts
            .entry((head.place, head.id.into(), head.family))
            .or_insert_with(|| is_absent(runs, head))
    }
}

/// Writes the sound keys in `spans` to new runs, one for each of `runs`, and adds them to `sound`.
pub fn sound_part(engine: &Engine, runs: &[Run], spans: &Spans, sound: &mut Sound) -> Result<Vec<Run>> {
    let reader = &Reader::new(Rows::default(), Mode::Scan);
    let (mut writers, mut written) = (Vec::from_iter(runs.iter().map(|_| engine.writer())), Keys::new());
    for key in legible_keys(runs, spans, reader)? {
        let head = RowKey::new(key.0, &key.1, key.2);
        let Some(depth) = depth(runs, head, reader)? else { continue };
        for (run, writer) in runs[..depth].iter().zip(&mut writers) {
            read_key(run, head, reader, &mut |key, cell| writer.push(key, cell))?;
        }
        written.insert(key);
    }
    // Rule 217. A read that fails looks like damage, and the other keys are about to be given up.
    if !engine.reads_back()? || sound_keys(runs, spans)? != written {
        return Err(Fault::Unavailable("reads fail while damaged rows are salvaged".into()));
    }
    sound.verdicts.extend(written.into_iter().map(|key| (key, true)));
    sound.sources.push((spans.clone(), runs.to_vec()));
    writers.into_iter().map(|writer| Ok(Run::new(0, writer.finish(spans)?))).collect()
}

/// The keys in `spans` that can be read in full.
pub fn sound_keys(runs: &[Run], spans: &Spans) -> Result<Keys> {
    let (reader, mut sound) = (&Reader::new(Rows::default(), Mode::Scan), Keys::new());
    for key in legible_keys(runs, spans, reader)? {
        if depth(runs, RowKey::new(key.0, &key.1, key.2), reader)?.is_some() {
            sound.insert(key);
        }
    }
    Ok(sound)
}

/// The sound keys that were set aside in `spans`, as an export. It fails unless it has all those rows (rule 217).
///
/// Rule 301. A merge may have dropped a key's tombstone, so it makes one anew for each that is `asked` about and has no rows.
pub fn lend(
    engine: &Engine,
    set_aside: &[SetAside],
    spans: &Spans,
    asked: &[hence_lattice::Key],
) -> Result<Export> {
    let (mut all, mut lacking, mut sound) = (Vec::new(), spans.clone(), Sound::default());
    for kept in set_aside {
        let (runs, missing) = engine.reopen(kept, &BTreeSet::new())?;
        let opened = kept.spans.intersection(spans).difference(&missing.places);
        all.extend(sound_part(engine, &runs, &opened, &mut sound)?.iter().map(|run| run.within(&opened)));
        lacking = lacking.difference(&opened);
    }
    if !lacking.is_empty() {
        return Err(Fault::Unavailable("rows that were offered for a salvage are not there".into()));
    }
    // They are the oldest run, so they hide no rows. A feed has no tombstone, as no op empties one.
    let asked = asked.iter().filter(|key| key.family.kind() != Kind::Feed);
    let heads = asked.map(|key| RowKey::head(Place::of(&key.id), key.family, &key.id));
    let mut tombstones = engine.scratch_writer();
    for head in BTreeSet::from_iter(heads.filter(|&head| sound.has(head))) {
        tombstones.push(head.resetting(), Cell::Tombstone)?;
    }
    all.push(tombstones.finish(spans)?);
    Export::with_tombstones(all)
}

/// The keys of some rows, for a lender to be asked about. It cuts `spans` short if they are too many.
pub fn keys_to_ask(rows: &[Slice], spans: &mut Spans) -> Result<Vec<hence_lattice::Key>> {
    let keys = legible_keys(&[Run::new(0, rows.to_vec())], spans, &Reader::new(Rows::default(), Mode::Scan))?;
    if let Some(&(last, ..)) = keys.iter().nth(MAX_ASKED_KEYS) {
        *spans = spans.within(Span { last, ..Span::ALL }).collect();
    }
    let asked = keys.into_iter().filter(|(place, ..)| spans.contains(*place));
    asked.map(|(_, id, family)| Ok(hence_lattice::Key { family, id: text(&id)?.into() })).collect()
}

/// The `own` rows of `spans`, in which each key that is `lent` has taken the place of the same, unless that is `kept`.
pub fn with_loan(
    engine: &Engine,
    spans: &Spans,
    own: Vec<Slice>,
    lent: Vec<Slice>,
    kept: &mut Sound,
) -> Result<Vec<Slice>> {
    let reader = &Reader::new(Rows::default(), Mode::Scan);
    let mut taken = legible_keys(&[Run::new(0, lent.clone())], spans, reader)?;
    taken.retain(|(place, id, family)| !kept.has(RowKey::new(*place, id, *family)));
    let write = |runs, wanted: &dyn Fn(RowKey) -> bool| {
        let (mut export, mut writer) = (Export::of_runs(runs)?, engine.writer());
        while export.step(&mut |key, cell| if wanted(key) { writer.push(key, cell) } else { Ok(()) })? {}
        writer.finish(spans)
    };
    let is_taken = |key: RowKey| taken.contains(&(key.place, key.id.to_vec(), key.family));
    write(vec![write(vec![lent], &is_taken)?, write(vec![own], &|key| !is_taken(key))?], &|_| true)
}

/// How many keys with sound values each place in `spans` has, up to a limit, if any of its rows can be read.
///
/// Tombstones and damaged keys take reads too, so it looks at no more than four times as many keys.
pub fn count_sound_keys(runs: &[Run], spans: &Spans) -> Result<BTreeMap<Place, u32>> {
    let (reader, mut counts) = (&Reader::new(Rows::default(), Mode::Scan), BTreeMap::new());
    let keys = Vec::from_iter(legible_keys(runs, spans, reader)?);
    let by_place = keys.chunk_by(|one, other| one.0 == other.0);
    for &(place, ref id, family) in by_place.flat_map(|keys| keys.iter().take(4 * MAX_COUNTED_KEYS as usize))
    {
        if counts.get(&place) >= Some(&MAX_COUNTED_KEYS) {
            continue;
        }
        let (head, mut has_value) = (RowKey::new(place, id, family), false);
        let count = counts.entry(place).or_default();
        let Some(depth) = depth(runs, head, reader)? else { continue };
        for run in &runs[..depth] {
            unless_damaged(read_key(run, head, reader, &mut |_, cell| {
                has_value |= !matches!(cell, Cell::Tombstone);
                Ok(())
            }))?;
        }
        *count += u32::from(has_value);
    }
    Ok(counts)
}

/// The keys of which some row can be read.
fn legible_keys(runs: &[Run], spans: &Spans, reader: &Reader) -> Result<Keys> {
    let mut keys = Keys::new();
    for slice in runs.iter().flat_map(|run| run.within(spans)) {
        let note = |key: RowKey, _: Cell| {
            keys.extend(key.part.is_none().then(|| (key.place, key.id.to_vec(), key.family)));
            false
        };
        unless_damaged(slice.table.any_sound_row(slice.span, reader, note))?;
    }
    Ok(keys)
}

/// How many of the newest runs make up a key's value, or `None` if some of that may be damaged.
fn depth(runs: &[Run], head: RowKey, reader: &Reader) -> Result<Option<usize>> {
    for (index, run) in runs.iter().enumerate() {
        let mut hides_older = false;
        let read = read_key(run, head, reader, &mut |key, cell| {
            hides_older |= key.resets || key.family.kind() == Kind::Register;
            if let Cell::Blob(blob) = cell { reader.read_blob(blob, key.place).map(drop) } else { Ok(()) }
        });
        match unless_damaged(read)? {
            None => return Ok(None),
            Some(()) if hides_older => return Ok(Some(index + 1)),
            Some(()) => {}
        }
    }
    Ok(Some(runs.len()))
}

/// Whether every run can be searched for a key, and none has a row of it.
fn is_absent(runs: &[Run], head: RowKey) -> bool {
    let (reader, mut has_row) = (&Reader::new(Rows::default(), Mode::Scan), false);
    let mut note = |_: RowKey, _: Cell| {
        has_row = true;
        Ok(())
    };
    runs.iter().all(|run| read_key(run, head, reader, &mut note).is_ok()) && !has_row
}

/// Shows `sink` the rows that a run has of a key. It reads no block in which the key can have none.
fn read_key(run: &Run, head: RowKey, reader: &Reader, sink: &mut Sink) -> Result<()> {
    let place = Span { first: head.place, last: head.place };
    let Some(slice) = run.within(&place.into()).pop() else { return Ok(()) };
    let Some(mut row) = Cursor::seek(&slice.table, head, head.place, reader)? else { return Ok(()) };
    let has_parts = !matches!(head.family.kind(), Kind::Register | Kind::Counter | Kind::Max);
    while row.key().is_same_key(head) {
        sink(row.key(), row.cell()?)?;
        if !has_parts || !row.advance(reader)? {
            break;
        }
    }
    Ok(())
}

fn unless_damaged<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(Fault::Damaged(_)) => Ok(None),
        outcome => outcome.map(Some),
    }
}
