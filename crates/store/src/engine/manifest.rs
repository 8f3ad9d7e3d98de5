//! The manifest: one file that holds a [`Version`] twice, and is replaced whole by each commit.

use std::collections::BTreeMap;
use std::sync::Arc;

use causal::Time;
use lattice::Span;
use serde::{Deserialize, Serialize};

use super::files::{Claim, DataFile, file_name, file_number};
use super::pack::{put_twice, take_either};
use super::staging::{Imports, Staging};
use super::table::{Footer, Table};
use super::version::{Checkpoint, Merge, Purge, Run, SetAside, Slice, Version};
use super::{Damage, FORMAT, Fault, Result, Shared};
use crate::import::Progress;
use crate::spans::Spans;

const NAME: &str = "manifest";

/// It comes first, so that a build of any format can read it.
type Format = u8;

#[derive(Serialize, Deserialize)]
struct Manifest {
    next_number: u64,
    checkpoint: Option<Checkpoint>,
    folds: u64,
    /// Each table's number, where its footers begin, and its length.
    tables: Vec<(u64, u64, u64)>,
    runs: Vec<ListedRun>,
    merges: Vec<Merge>,
    purge: Purge,
    set_aside: Vec<(Spans, Vec<u64>)>,
    staging: Option<ListedStaging>,
    imports: Imports,
}

#[derive(Serialize, Deserialize)]
struct ListedStaging {
    import: Time,
    progress: BTreeMap<u32, Progress>,
    runs: Vec<ListedRun>,
    prepared: ListedRun,
    prepared_spans: Spans,
}

#[derive(Serialize, Deserialize)]
struct ListedRun {
    id: u64,
    fold: u64,
    /// Each slice's table, span and share, and its table's width.
    slices: Vec<(u64, Span, f64, u64)>,
}

/// Replaces the manifest.
pub fn save(version: &Version, shared: &Shared) -> Result<()> {
    let slice = |slice: &Slice| (slice.table.file.number(), slice.span, slice.share, slice.table_width);
    let run = |run: &Arc<Run>| ListedRun {
        id: run.id,
        fold: run.fold,
        slices: run.slices.iter().map(slice).collect(),
    };
    let staging = |staging: &Staging| ListedStaging {
        import: staging.import,
        progress: staging.progress.clone(),
        runs: staging.runs.iter().map(run).collect(),
        prepared: run(&staging.prepared),
        prepared_spans: staging.prepared_spans.clone(),
    };
    let table = |table: &Arc<Table>| (table.file.number(), table.footer_offset(), table.file.handle.length());
    let set_aside =
        |kept: &SetAside| (kept.spans.clone(), kept.files.iter().map(|file| file.number).collect());
    let manifest = Manifest {
        next_number: shared.next_number(),
        checkpoint: version.checkpoint.clone(),
        folds: version.folds,
        tables: version.all_tables().map(table).collect(),
        runs: version.runs.iter().map(run).collect(),
        merges: version.merges.clone(),
        purge: version.purge.clone(),
        set_aside: version.set_aside.iter().map(set_aside).collect(),
        staging: version.staging.as_ref().map(staging),
        imports: version.imports.clone(),
    };
    let mut bytes = Vec::new();
    put_twice(&mut bytes, &(FORMAT, manifest));
    shared.folder.replace(NAME, &bytes)
}

/// The claims on all the files that a version needs, by number.
pub fn claims(version: &Version) -> BTreeMap<u64, &Arc<Claim>> {
    let files = version.all_tables().flat_map(|table| table.blob_files.iter().chain([&table.file]));
    let claims = files.map(|file| &file.claim).chain(version.set_aside.iter().flat_map(|kept| &kept.files));
    claims.map(|claim| (claim.number, claim)).collect()
}

/// Opens all that the manifest lists, and removes the files that it does not. A table that cannot be
/// opened is set aside, and its spans are no longer whole.
pub fn load(shared: &Shared) -> Result<(Version, Option<Damage>)> {
    let folder = &shared.folder;
    let numbers = Vec::from_iter(folder.list()?.iter().filter_map(|name| file_number(name)));
    let Some(file) = folder.open(NAME)? else {
        if !numbers.is_empty() {
            return Err(Fault::Unreadable("its manifest is missing".into()));
        }
        return save(&Version::default(), shared).map(|()| (Version::default(), None));
    };
    let (bytes, length) = (file.read(0..file.length())?, file.length() as usize);
    if take_either::<Format>(bytes.clone(), length).is_some_and(|(format, _)| format != FORMAT) {
        return Err(Fault::Failed("another version of hence wrote it: run that one".into()));
    }
    let ((_, manifest), is_sound) = take_either::<(Format, Manifest)>(bytes, length)
        .ok_or_else(|| Fault::Unreadable("both copies of its manifest are damaged".into()))?;
    if !is_sound {
        tracing::warn!("one copy of the store's manifest is damaged, so the other is used");
    }
    shared.skip_numbers_through(numbers.iter().copied().fold(manifest.next_number, u64::max));

    let mut opener = Opener { shared, claims: BTreeMap::new(), blob_files: BTreeMap::new() };
    let mut tables = BTreeMap::new();
    for (number, offset, length) in manifest.tables {
        tables.extend(opener.table(number, offset, length)?.map(|table| (number, Arc::new(table))));
    }
    let mut version = Version {
        checkpoint: manifest.checkpoint,
        folds: manifest.folds,
        merges: manifest.merges,
        purge: manifest.purge,
        imports: manifest.imports,
        ..Version::default()
    };
    for (spans, numbers) in manifest.set_aside {
        version
            .set_aside
            .push(SetAside { spans, files: numbers.into_iter().map(|it| opener.claim(it)).collect() });
    }
    let mut lost = Vec::new();
    version.runs = manifest.runs.into_iter().map(|run| run.open(&tables, &mut lost)).collect();
    version.staging = manifest.staging.map(|staging| staging.open(&tables));

    let mut damage = None;
    if let Some(&(first, _)) = lost.first() {
        let spans: Spans = lost.iter().map(|(_, span)| *span).collect();
        // Without a table's footer it is not known which files are its blobs, so all are kept.
        let files = numbers.iter().map(|&number| opener.claim(number)).collect();
        version.set_aside.push(SetAside { spans: spans.clone(), files });
        version.cut(&spans);
        damage = Some(Damage {
            spans,
            what: format!("{}, or a file that it refers to, cannot be opened", file_name(first)),
        });
    }
    version.tidy();
    let needed = claims(&version);
    numbers
        .iter()
        .filter(|number| !needed.contains_key(number))
        .for_each(|&number| folder.remove(&file_name(number)));
    Ok((version, damage))
}

impl ListedRun {
    /// Adds to `lost` the number and the span of each slice whose table could not be opened.
    fn open(self, tables: &BTreeMap<u64, Arc<Table>>, lost: &mut Vec<(u64, Span)>) -> Arc<Run> {
        let mut slices = Vec::new();
        for (number, span, share, table_width) in self.slices {
            match tables.get(&number) {
                Some(table) => slices.push(Slice { table: table.clone(), span, share, table_width }),
                None => lost.push((number, span)),
            }
        }
        Arc::new(Run { id: self.id, fold: self.fold, slices })
    }
}

impl ListedStaging {
    /// Whatever has lost a table counts as never staged.
    fn open(self, tables: &BTreeMap<u64, Arc<Table>>) -> Staging {
        let mut lost = Vec::new();
        let prepared = self.prepared.open(tables, &mut lost);
        let prepared_spans = self.prepared_spans.difference(&lost.iter().map(|(_, span)| *span).collect());
        let runs = self.runs.into_iter().map(|run| run.open(tables, &mut lost)).collect();
        let mut staging =
            Staging { import: self.import, progress: self.progress, runs, prepared, prepared_spans };
        if !lost.is_empty() {
            tracing::warn!("a table of an import cannot be opened, so its lines must be sent again");
            staging.forget_unprepared();
        }
        staging
    }
}

/// Opens each file once.
struct Opener<'a> {
    shared: &'a Shared,
    claims: BTreeMap<u64, Arc<Claim>>,
    blob_files: BTreeMap<u64, Option<Arc<DataFile>>>,
}

impl Opener<'_> {
    fn claim(&mut self, number: u64) -> Arc<Claim> {
        let claim = self.claims.entry(number).or_insert_with(|| Claim::new(&self.shared.folder, number));
        claim.set_listed(true);
        claim.clone()
    }

    fn file(&mut self, number: u64) -> Result<Option<DataFile>> {
        Ok(self
            .shared
            .folder
            .open(&file_name(number))?
            .map(|handle| DataFile { handle, claim: self.claim(number) }))
    }

    fn table(&mut self, number: u64, offset: u64, length: u64) -> Result<Option<Table>> {
        let Some(file) = self.file(number)? else { return Ok(None) };
        let footers = file.handle.read(offset..length)?;
        let Some((footer, is_sound)) = take_either::<Footer>(footers, (length - offset) as usize) else {
            return Ok(None);
        };
        let mut blob_files = Vec::new();
        for &(number, _) in &footer.blobs {
            if !self.blob_files.contains_key(&number) {
                let file = self.file(number)?;
                self.blob_files.insert(number, file.map(Arc::new));
            }
            let Some(file) = &self.blob_files[&number] else { return Ok(None) };
            blob_files.push(file.clone());
        }
        let table = Table::new(file, footer, blob_files, self.shared.cache.clone());
        if !is_sound {
            table.note_damage("one copy of a footer");
        }
        Ok(Some(table))
    }
}
