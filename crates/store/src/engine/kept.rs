//! The files that had ids which an operator has deleted. Only an operator removes them, as they may yet be read.
//!
//! ```text
//! rows-1/                   in use
//! kept/TIME/rows-1/         hard links to its files
//! kept/TIME/rows-1/*.spans  what they are kept for
//! ```
//!
//! They also have other ids, whose data must go when it is deleted. So once the store is done with such a file, it is
//! **sifted**: what is sound and has only other ids is overwritten with zeroes. That is done in place, as what cannot be
//! read cannot be copied. Zeroes fail their checksum, so if the files are put back, no row passes for absent.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use hence_lattice::spans::Spans;
use hence_lattice::{Place, Span};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use super::Result;
use super::files::file_name;
use super::pack::{begin_frame, end_frame, take_frame};
use super::row::BlockDecoder;
use super::table::Footer;

const KEPT: &str = "kept";
/// The kind of the notes that say which spans a folder is kept for.
const SPANS: &str = "spans";
/// The extension of an empty file beside each table that has been sifted.
const SIFTED: &str = "sifted";
const ZEROES_AT_A_TIME: usize = 512 << 10;

/// Where each of some blobs begins and ends in their file, and the place of its id.
type Blobs = Vec<(u64, u64, Place)>;

/// Keeps under this number those of the files `names` in `rows` that exist, for their rows in `spans`. It also moves
/// there the folders that were `set_aside`, which are never sifted, as any of their ids may be lost.
pub fn keep(rows: &Path, names: &[String], spans: &Spans, set_aside: &[PathBuf], number: u64) -> Result<()> {
    let kept = rows.with_file_name(KEPT).join(number.to_string());
    let links = within(&kept, rows);
    fs::create_dir_all(&links)?;
    write_note(&links, SPANS, spans)?;
    let linked = names.iter().map(|name| fs::hard_link(rows.join(name), links.join(name)));
    for outcome in linked.chain(set_aside.iter().map(|folder| fs::rename(folder, within(&kept, folder)))) {
        match outcome {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists) => {}
            outcome => outcome?,
        }
    }
    links.ancestors().take(4).try_for_each(|folder| File::open(folder)?.sync_all())?;
    tracing::warn!(folder = ?kept, "the files that had rows of the deleted ids are kept, until an operator removes them");
    Ok(())
}

/// Sifts whatever a crash has left unsifted.
pub fn sift_all(rows: &Path) {
    let mut names = Vec::from_iter(folders_of(rows).flat_map(|it| entries(&it)).map(|it| it.file_name()));
    names.sort();
    names.dedup();
    names.iter().for_each(|name| sift(rows, name));
}

/// Sifts the file that had this name in `rows`, if it is kept and has no link elsewhere.
pub fn sift(rows: &Path, name: &OsStr) {
    if Path::new(name).extension().is_some_and(|it| it == "data")
        && let Err(error) = try_to_sift(rows, name)
    {
        tracing::warn!(%error, ?name, "a kept file still has other ids' rows; the next start tries again");
    }
}

fn try_to_sift(rows: &Path, name: &OsStr) -> Result<()> {
    let folders = Vec::from_iter(folders_of(rows).filter(|folder| folder.join(name).exists()));
    let Some(path) = folders.first().map(|first| first.join(name)) else { return Ok(()) };
    let is_in_use = fs::exists(rows.join(name))? || fs::metadata(&path)?.nlink() != folders.len() as u64;
    if is_in_use || fs::exists(path.with_extension(SIFTED))? {
        return Ok(());
    }
    let mut spans = Spans::default();
    for folder in &folders {
        // An earlier release wrote no notes.
        let notes = Option::<Vec<Spans>>::from_iter(read_notes(folder, SPANS)?).filter(|it| !it.is_empty());
        let Some(notes) = notes else { return Ok(()) };
        spans = notes.iter().fold(spans, |all, note| all.union(note));
    }

    let file = OpenOptions::new().read(true).write(true).open(&path)?;
    let Some(footer) = footer_of(&file)? else {
        let mut blobs = Blobs::new();
        for folder in &folders {
            blobs.extend(read_notes::<Blobs>(folder, &blobs_kind(name))?.into_iter().flatten().flatten());
        }
        return Ok(erase(&file, spare_blobs(blobs, file.metadata()?.len(), &spans))?);
    };
    let mut blobs = BTreeMap::new();
    let spare = spare_blocks(&file, &footer, &spans, &mut blobs)?;
    // A file of blobs may be in use for longer, and only these blocks say whose they are.
    for (&number, blobs) in &blobs {
        write_note(&folders[0], &blobs_kind(file_name(number).as_ref()), blobs)?;
    }
    erase(&file, spare)?;
    restrict_index(&file, footer, &spans)?;
    File::create(path.with_extension(SIFTED))?;
    blobs.into_keys().for_each(|number| sift(rows, file_name(number).as_ref()));
    Ok(())
}

/// `None` unless the file is a table whose last copy of its footer is sound.
fn footer_of(file: &File) -> Result<Option<Footer>> {
    let body = take_frame(&mut read(file, last_footer(file)?)?, 0);
    Ok(body.and_then(|body| postcard::from_bytes(&body).ok()))
}

/// Where that copy is, by the file's last four bytes.
fn last_footer(file: &File) -> Result<Range<u64>> {
    let end = file.metadata()?.len().saturating_sub(4);
    let size = read(file, end..end + 4)?.first_chunk().map_or(0, |size| u32::from_le_bytes(*size));
    Ok(end.checked_sub(size.into()).unwrap_or(end)..end)
}

/// The sound blocks of a table that have no row in `spans`. It adds the blobs of all sound blocks to `blobs`.
fn spare_blocks(
    file: &File,
    footer: &Footer,
    spans: &Spans,
    blobs: &mut BTreeMap<u64, Blobs>,
) -> Result<Vec<Range<u64>>> {
    let mut spare = Vec::new();
    for number in 0..footer.segments.len() {
        let Some((segment, _)) = footer.load_segment(number, |extent| read(file, extent))? else { continue };
        let start = footer.blocks_offset(number);
        for extent in (0..segment.block_count()).map(|block| segment.extent(block..block + 1)) {
            let extent = start + extent.start..start + extent.end;
            let Some(body) = take_frame(&mut read(file, extent.clone())?, extent.start) else { continue };
            let (mut rows, mut is_wanted) = (BlockDecoder::new(body), false);
            while rows.advance()? {
                is_wanted |= spans.contains(rows.place());
                if let Some([number, offset, length, _]) = rows.pointer()? {
                    blobs.entry(number).or_default().push((offset, offset + length, rows.place()));
                }
            }
            spare.extend((!is_wanted).then_some(extent));
        }
    }
    Ok(spare)
}

/// A table's index has the keys at which large ids are cut. This writes it again without those outside `spans`.
fn restrict_index(file: &File, mut footer: Footer, spans: &Spans) -> Result<()> {
    for (number, handle) in footer.segments.iter().enumerate() {
        if let Some((mut segment, true)) = footer.load_segment(number, |extent| read(file, extent))?
            && segment.restrict_splits(spans)
        {
            let mut bytes = frame(&segment, handle.extent.start);
            bytes.resize((handle.extent.end - handle.extent.start) as usize, 0);
            file.write_all_at(&bytes, handle.extent.start)?;
        }
    }
    let splits = footer.segments.iter_mut().map(|handle| &mut handle.split);
    if splits.filter_map(|split| split.take_if(|key| !spans.contains(key.get().place))).count() > 0 {
        let (copy, first, second) =
            (frame(&footer, 0), footer.blocks_offset(footer.segments.len()), last_footer(file)?);
        let padding = |room: u64| vec![0; (room as usize).saturating_sub(copy.len())];
        // One at a time, so that a crash tears only one. The second is found from the file's end.
        file.write_all_at(&[&copy[..], &padding(second.start.saturating_sub(first))].concat(), first)?;
        file.sync_data()?;
        let size = (copy.len() as u32).to_le_bytes();
        let end = [&padding(second.end - second.start)[..], &copy, &size].concat();
        file.write_all_at(&end, file.metadata()?.len() - end.len() as u64)?;
    }
    Ok(file.sync_data()?)
}

fn frame(value: &impl Serialize, offset: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    let start = begin_frame(&mut bytes);
    postcard::to_io(value, &mut bytes).expect("a Vec takes every write");
    end_frame(&mut bytes, start, offset);
    bytes
}

/// The parts of a file of blobs that have no id in `spans`. Blobs lie in the order of their places, so the `known` ones
/// bound those between them, which are dead or belong to blocks that cannot be read.
fn spare_blobs(mut known: Blobs, length: u64, spans: &Spans) -> Vec<Range<u64>> {
    known.retain(|&(_, end, _)| end <= length);
    known.sort_unstable();
    known.push((length, length, Span::ALL.last));
    let (mut spare, mut offset, mut first) = (Vec::new(), 0, Span::ALL.first);
    for (start, end, last) in known {
        spare.extend((first <= last && !spans.overlaps(Span { first, last })).then_some(offset..start));
        spare.extend((!spans.contains(last)).then_some(start..end));
        (offset, first) = (end, last);
    }
    spare
}

/// Overwrites some extents, which are in order.
fn erase(file: &File, mut extents: Vec<Range<u64>>) -> io::Result<()> {
    extents.retain(|extent| !extent.is_empty());
    let zeroes = vec![0; ZEROES_AT_A_TIME];
    for adjacent in extents.chunk_by(|one, next| one.end == next.start) {
        let end = adjacent[adjacent.len() - 1].end;
        for start in (adjacent[0].start..end).step_by(ZEROES_AT_A_TIME) {
            let piece = start..end.min(start + ZEROES_AT_A_TIME as u64);
            let zeroes = &zeroes[..(piece.end - start) as usize];
            if read(file, piece.clone()).is_ok_and(|bytes| bytes == zeroes) {
                continue;
            }
            file.write_all_at(zeroes, start)?;
            hence_disk::write_behind(file, piece)?;
        }
    }
    file.sync_data()
}

/// It is empty unless all of it can be read.
fn read(file: &File, extent: Range<u64>) -> Result<Bytes> {
    let mut bytes = vec![0; (extent.end - extent.start) as usize];
    match file.read_exact_at(&mut bytes, extent.start) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof || hence_disk::is_read_error(&error) => {
            Ok(Bytes::new())
        }
        outcome => Ok(outcome.map(|()| bytes.into())?),
    }
}

/// The kind of the notes that say whose blobs the file with this name has.
fn blobs_kind(name: &OsStr) -> String {
    format!("{}.blobs", name.display())
}

/// A note is named by its checksum, so none replaces another.
fn note_name(bytes: &[u8], kind: &str) -> String {
    format!("{:016x}.{kind}", xxh3_64(bytes))
}

fn write_note(folder: &Path, kind: &str, value: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(value).expect("a Vec takes every write");
    let draft = folder.join(format!("{kind}.new"));
    let mut file = File::create(&draft)?;
    file.write_all(&bytes)?;
    file.sync_data()?;
    fs::rename(draft, folder.join(note_name(&bytes, kind)))?;
    File::open(folder)?.sync_all()
}

/// Each is `None` if it is damaged.
fn read_notes<T: DeserializeOwned>(folder: &Path, kind: &str) -> io::Result<Vec<Option<T>>> {
    let mut notes = Vec::new();
    for entry in fs::read_dir(folder)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if name.ends_with(kind) {
            let bytes = fs::read(folder.join(&name))?;
            notes.push(postcard::from_bytes(&bytes).ok().filter(|_| name == note_name(&bytes, kind)));
        }
    }
    Ok(notes)
}

/// The folders that may have links to the files of `rows`. One that it misses shows in a file's count of links.
fn folders_of(rows: &Path) -> impl Iterator<Item = PathBuf> {
    entries(&rows.with_file_name(KEPT)).map(|kept| within(&kept.path(), rows))
}

fn entries(folder: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(folder).into_iter().flatten().map_while(Result::ok)
}

fn within(kept: &Path, rows: &Path) -> PathBuf {
    kept.join(rows.file_name().expect("it is named by its number"))
}
