//! The manifest: one file that holds a [`Version`] twice, and is replaced whole by each commit.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hence_causal::{Reached, Time};
use hence_lattice::Span;
use hence_lattice::spans::Spans;
use hence_wire::map::Branch;
use hence_wire::message::control::MissingFile;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::files::{Claim, DataFile, file_name, file_number};
use super::pack::{put_twice, sound_copy};
use super::retired::{Newest, Standing, ThirdAppendix};
use super::roster::Roster;
use super::set_aside::{ClosedRun, SetAside, TableAddress};
use super::staging::{Imports, Staging};
use super::table::{Footer, Table};
use super::version::{Checkpoint, Merge, Purge, Run, Slice, Version};
use super::{Damage, FORMAT, Fault, Result, Shared, lock};
use crate::import::Progress;
use crate::lineage::Lineage;

pub const NAME: &str = "manifest";
/// The most ids in all of a manifest's rosters, as every commit writes them.
const MAX_ROSTER_IDS: usize = 8192;

#[derive(Serialize, Deserialize)]
struct Manifest {
    next_number: u64,
    checkpoint: Option<Checkpoint>,
    folds: u64,
    tables: Vec<TableAddress>,
    runs: Vec<ListedRun>,
    merges: Vec<Merge>,
    purge: Purge,
    set_aside: Vec<ListedSetAside>,
    staging: Option<ListedStaging>,
    imports: Imports,
}

impl Manifest {
    /// Those of all its tables, set aside or not.
    fn addresses(&mut self) -> impl Iterator<Item = &mut TableAddress> {
        let set_aside = self.set_aside.iter_mut().flat_map(|kept| &mut kept.runs).flatten();
        self.tables.iter_mut().chain(set_aside.map(|(address, _)| address))
    }
}

/// It follows the manifest, unless an earlier build of the same format wrote that.
#[derive(Default, Serialize, Deserialize)]
struct Appendix {
    /// Retired. For each entry of `set_aside`, the time of a discard that it has yet to finish.
    given_up: Vec<Option<Time>>,
    /// Retired.
    newest: Option<Newest>,
    lineage: Lineage,
    /// Those of the newest tables, by number.
    rosters: BTreeMap<u64, Roster>,
    /// Retired.
    newest_set_aside: Vec<Newest>,
}

/// It follows the appendix in the same way.
#[derive(Default, Serialize, Deserialize)]
struct SecondAppendix {
    /// Retired. For each entry of `set_aside`.
    standings: Vec<Standing>,
    /// Unused.
    unproven: Vec<Vec<Branch>>,
    /// By the number of the table.
    roster_checksums: BTreeMap<u64, u64>,
}

/// It is there only while it has anything to say.
#[derive(Default, Serialize, Deserialize)]
struct FourthAppendix {
    /// For each entry of `set_aside`.
    deletions: Vec<Option<Time>>,
    /// Those of `staging`.
    missing: Vec<ListedSetAside>,
}

/// The same holds for this one.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct FifthAppendix {
    /// That of `checkpoint`.
    reached: Reached,
}

#[derive(Serialize, Deserialize)]
struct ListedSetAside {
    spans: Spans,
    base: Option<Time>,
    runs: Vec<ClosedRun>,
    files: Vec<u64>,
    /// The manifest has this in its fourth appendix.
    #[serde(skip)]
    deletion: Option<Time>,
}

#[derive(Serialize, Deserialize)]
struct ListedStaging {
    import: Time,
    progress: BTreeMap<u32, Progress>,
    runs: Vec<ListedRun>,
    prepared: ListedRun,
    prepared_spans: Spans,
    /// The manifest has these in its fourth appendix.
    #[serde(skip)]
    missing: Vec<ListedSetAside>,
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
        missing: Vec::new(),
    };
    let set_aside = |kept: &SetAside| ListedSetAside {
        spans: kept.spans.clone(),
        base: kept.base,
        deletion: kept.deletion,
        runs: kept.runs.clone(),
        files: kept.files.iter().map(|file| file.number).collect(),
    };
    let mut manifest = Manifest {
        next_number: shared.next_number(),
        checkpoint: version.checkpoint.clone(),
        folds: version.folds,
        tables: version.all_tables().map(|table| TableAddress::of(table)).collect(),
        runs: version.runs.iter().map(run).collect(),
        merges: version.merges.clone(),
        purge: version.purge.clone(),
        set_aside: version.set_aside.iter().map(set_aside).collect(),
        staging: version.staging.as_ref().map(staging),
        imports: version.imports.clone(),
    };
    let appendix = Appendix {
        lineage: version.checkpoint.as_ref().map(|saved| saved.lineage.clone()).unwrap_or_default(),
        rosters: rosters(version),
        ..Appendix::default()
    };
    let second = SecondAppendix {
        standings: Vec::new(),
        unproven: Vec::new(),
        roster_checksums: manifest
            .addresses()
            .filter_map(|it| Some((it.number, it.roster_checksum?)))
            .collect(),
    };
    let mut bytes = Vec::new();
    let deletions = Vec::from_iter(manifest.set_aside.iter().map(|kept| kept.deletion));
    let body = (FORMAT, manifest, appendix, second);
    let missing = Vec::from_iter(version.staging.iter().flat_map(|it| &it.missing).map(set_aside));
    let fifth =
        FifthAppendix { reached: version.checkpoint.as_ref().map(|it| it.reached).unwrap_or_default() };
    if fifth != FifthAppendix::default() {
        let body = (body, ThirdAppendix::default(), FourthAppendix { deletions, missing }, fifth);
        put_twice(&mut bytes, &body, 0, shared.sector);
    } else if deletions.iter().any(Option::is_some) || !missing.is_empty() {
        put_twice(
            &mut bytes,
            &(body, ThirdAppendix::default(), FourthAppendix { deletions, missing }),
            0,
            shared.sector,
        );
    } else {
        put_twice(&mut bytes, &body, 0, shared.sector);
    }
    shared.folder.replace(NAME, &bytes)
}

/// The rosters of the newest tables that are each a whole run. All others are let go.
fn rosters(version: &Version) -> BTreeMap<u64, Roster> {
    let (mut rosters, mut room) = (BTreeMap::new(), MAX_ROSTER_IDS);
    for run in &version.runs {
        let tables =
            BTreeMap::from_iter(run.slices.iter().map(|slice| (slice.table.file.number(), &slice.table)));
        for (&number, table) in &tables {
            let mut roster = lock(&table.roster);
            *roster = roster.take().filter(|roster| tables.len() == 1 && roster.ids() <= room);
            room -= roster.as_deref().map_or(0, Roster::ids);
            rosters.extend(roster.as_deref().map(|roster| (number, roster.clone())));
        }
    }
    rosters
}

/// The claims on all the files that a version needs, by number.
pub fn claims(version: &Version) -> BTreeMap<u64, &Arc<Claim>> {
    let files = version.all_tables().flat_map(|table| table.blob_files.iter().chain([&table.file]));
    let closed = version.set_aside.iter().chain(version.staging.iter().flat_map(|it| &it.missing));
    let claims = files.map(|file| &file.claim).chain(closed.flat_map(|kept| &kept.files));
    claims.map(|claim| (claim.number, claim)).collect()
}

/// Opens all that the manifest lists, and removes the files that no rows may need. A table that cannot be
/// opened is set aside, and the places at which it may have had rows are no longer whole.
pub fn load(shared: &Shared) -> Result<(Version, Option<Damage>)> {
    let folder = &shared.folder;
    let numbers = BTreeSet::from_iter(folder.list()?.iter().filter_map(|name| file_number(name)));
    let Some(file) = folder.open(NAME)? else {
        if !numbers.is_empty() {
            return Err(Fault::Unreadable("its manifest is missing".into()));
        }
        return save(&Version::default(), shared).map(|()| (Version::default(), None));
    };
    // One copy is enough. But if the disk fails the reads of both, they may be sound all the same.
    let (bytes, failure) = match folder.read_exactly(NAME, 0..file.length()) {
        Err(fault @ Fault::Unavailable(_)) => (file.read(0..file.length())?, fault),
        bytes => (bytes?, Fault::Unreadable("both copies of its manifest are damaged".into())),
    };
    let (body, is_sound) = sound_copy(bytes).ok_or(failure)?;
    let (mut manifest, appendix, SecondAppendix { roster_checksums, .. }) = accept(&body)?;
    manifest.addresses().for_each(|it| it.roster_checksum = roster_checksums.get(&it.number).copied());
    if !is_sound {
        tracing::warn!("one copy of the store's manifest is damaged, so the other is used");
    }
    shared.skip_numbers_through(numbers.iter().copied().fold(manifest.next_number, u64::max));

    let mut opener =
        Opener { shared, rosters: &appendix.rosters, claims: BTreeMap::new(), blob_files: BTreeMap::new() };
    let mut tables = BTreeMap::new();
    // An import that was voted for may be committed, and nothing could then send its rows again. So the store does
    // not start without them while the disk fails their reads.
    let prepared = manifest.staging.iter().flat_map(|staging| &staging.prepared.slices);
    let prepared = BTreeSet::from_iter(prepared.map(|(number, ..)| *number));
    for &address in &manifest.tables {
        let table = if prepared.contains(&address.number) {
            opener.table(address)?
        } else {
            opener.table_if_available(address)?
        };
        tables.extend(table.map(|table| (address.number, Arc::new(table))));
    }
    let mut version = Version {
        checkpoint: manifest.checkpoint.map(|saved| Checkpoint { lineage: appendix.lineage, ..saved }),
        folds: manifest.folds,
        merges: manifest.merges,
        purge: manifest.purge,
        imports: manifest.imports,
        ..Version::default()
    };
    version.set_aside = manifest.set_aside.into_iter().map(|kept| opener.set_aside(kept)).collect();
    let addresses = BTreeMap::from_iter(manifest.tables.iter().map(|address| (address.number, *address)));
    let close = |run: &ListedRun| -> ClosedRun {
        run.slices.iter().filter_map(|(number, span, ..)| Some((*addresses.get(number)?, *span))).collect()
    };
    let runs = Vec::from_iter(manifest.runs.iter().map(close));
    let mut lost = Vec::new();
    version.runs = manifest.runs.into_iter().map(|run| run.open(&tables, &mut lost)).collect();
    version.staging = manifest.staging.map(|mut staging| {
        let mut closed = close(&staging.prepared);
        closed.retain(|(table, _)| !tables.contains_key(&table.number));
        if !closed.is_empty() {
            let (spans, files) = (closed.iter().map(|(_, span)| *span).collect(), Vec::new());
            staging.missing.push(ListedSetAside {
                spans,
                base: None,
                runs: vec![closed],
                files,
                deletion: None,
            });
        }
        // Any file may hold their blobs.
        let keeping_all = |kept| ListedSetAside { files: numbers.iter().copied().collect(), ..kept };
        let missing = staging.missing.drain(..).map(|kept| opener.set_aside(keeping_all(kept))).collect();
        staging.open(&tables, missing)
    });

    let all = Spans::from(Span::ALL);
    let listed =
        BTreeMap::from_iter(appendix.rosters.iter().map(|(&number, it)| (number, it.places(&all).0)));
    let with_rows = |&(number, span): &(u64, Span)| {
        listed.get(&number).unwrap_or(&all).within(span).map(move |span| (number, span))
    };
    let lost = Vec::from_iter(lost.iter().flat_map(with_rows));

    let mut damage = None;
    if let Some(&(first, _)) = lost.first() {
        let spans: Spans = lost.iter().map(|(_, span)| *span).collect();
        // Without a table's footer it is not known which files are its blobs, so all are kept. The claim on
        // `next_number` notes how high the numbers of those that are missing may be.
        let files =
            numbers.iter().chain([&manifest.next_number]).map(|&number| opener.claim(number)).collect();
        let mut kept = SetAside { spans: spans.clone(), base: None, deletion: None, runs, files };
        if let Some(Checkpoint { base, whole, .. }) = &version.checkpoint {
            kept.base = Some(*base);
            kept.remove(&whole.complement());
        }
        version.set_aside.push(kept);
        version.cut(&spans);
        damage = Some(Damage {
            spans,
            what: format!("{}, or a file that it refers to, cannot be opened", file_name(first)),
            unindexed: None,
        });
    }
    version.tidy();
    for unlisted in &numbers - &claims(&version).into_keys().collect() {
        let mut owners = version.set_aside.iter_mut().filter(|kept| kept.may_need(unlisted)).peekable();
        if owners.peek().is_none() {
            folder.remove_data(unlisted);
        }
        owners.for_each(|kept| kept.files.push(opener.claim(unlisted)));
    }
    Ok((version, damage))
}

/// Fails if [`load`] would refuse a manifest with this body.
pub fn check(body: &[u8]) -> Result<()> {
    accept(body).map(drop)
}

/// The body has passed its checksum. So what is refused is no damage, and the folder must not be set aside as if it were.
fn accept(body: &[u8]) -> Result<(Manifest, Appendix, SecondAppendix)> {
    let (manifest, first, second, _) = decode(body)
        .ok_or_else(|| Fault::Failed("another version of hence wrote it: run that one".into()))?;
    if first.given_up.iter().any(Option::is_some) || second.standings.iter().any(|it| *it != Standing::Agreed)
    {
        let advice = "an earlier version of hence has not finished a recovery on it, and nothing in it has been changed. \
                      Run that version until `hence verify` passes; or, if the other stores are whole, empty this folder";
        return Err(Fault::Failed(advice.into()));
    }
    Ok((manifest, first, second))
}

/// `None` unless every byte is understood. An appendix is absent only if the body ends where it would begin.
fn decode(body: &[u8]) -> Option<(Manifest, Appendix, SecondAppendix, ThirdAppendix)> {
    fn appendix<T: Default + DeserializeOwned>(rest: &[u8]) -> Option<(T, &[u8])> {
        if rest.is_empty() { Some((T::default(), rest)) } else { postcard::take_from_bytes(rest).ok() }
    }
    // The format comes first, so that a build of any format can read it.
    let (mut manifest, rest) = postcard::take_from_bytes::<Manifest>(body.strip_prefix(&[FORMAT])?).ok()?;
    let (first, rest) = appendix(rest)?;
    let (second, rest) = appendix(rest)?;
    let (third, rest) = appendix(rest)?;
    let (FourthAppendix { deletions, missing }, rest) = appendix(rest)?;
    let (FifthAppendix { reached }, rest) = appendix(rest)?;
    manifest.checkpoint.iter_mut().for_each(|checkpoint| checkpoint.reached = reached);
    if let Some(staging) = &mut manifest.staging {
        staging.missing = missing;
    }
    manifest.set_aside.iter_mut().zip(deletions).for_each(|(kept, deletion)| kept.deletion = deletion);
    rest.is_empty().then_some((manifest, first, second, third))
}

/// The tables that do not open or have lost a piece of their index, of some rows that were set aside.
#[derive(Default)]
pub struct Unopened {
    pub files: Vec<MissingFile>,
    /// Where they may have had rows.
    pub places: Spans,
    /// The part of that in which their ids are listed, but have yet to be told apart.
    pub untold: Spans,
}

/// Opens the runs that were set aside, and returns them with what is missing from them.
pub fn reopen(kept: &SetAside, suspects: &BTreeSet<String>, shared: &Shared) -> Result<(Vec<Run>, Unopened)> {
    let claims = kept.files.iter().map(|claim| (claim.number, claim.clone())).collect();
    let mut opener = Opener { shared, rosters: &BTreeMap::new(), claims, blob_files: BTreeMap::new() };
    let (mut tables, mut runs, mut lost) = (BTreeMap::new(), Vec::new(), BTreeMap::<_, Vec<Span>>::new());
    for closed in &kept.runs {
        let mut slices = Vec::new();
        for &(address, span) in closed {
            let table = match tables.entry(address.number) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(opener.table_if_available(address)?.map(Arc::new)),
            };
            let unknown = match table {
                Some(table) if suspects.contains(&table.file.name()) => table.unindexed(span),
                Some(_) => Spans::default(),
                None => span.into(),
            };
            if let Some(table) = table {
                let slice = |span| Slice { table: table.clone(), span, share: 1.0, table_width: 0 };
                slices.extend(unknown.complement().within(span).map(slice));
            }
            for span in unknown.iter() {
                lost.entry((address.number, address.roster_checksum)).or_default().push(span);
            }
        }
        runs.push(Run::new(0, slices));
    }
    let mut unopened = Unopened::default();
    for ((number, checksum), spans) in lost {
        unopened.files.extend(spans.iter().map(|&span| MissingFile { name: file_name(number), span }));
        let spans = kept.spans.intersection(&spans.into_iter().collect());
        let roster = checksum.and_then(|checksum| Roster::load(&*shared.folder, number, checksum));
        let (places, untold) =
            roster.map(|roster| roster.places(&spans)).unwrap_or((spans, Spans::default()));
        unopened.places = unopened.places.union(&places);
        unopened.untold = unopened.untold.union(&untold);
    }
    Ok((runs, unopened))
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
    /// Whatever has lost a table counts as never staged, unless it is among the `missing` and comes back.
    fn open(self, tables: &BTreeMap<u64, Arc<Table>>, missing: Vec<SetAside>) -> Staging {
        let mut lost = Vec::new();
        let prepared = self.prepared.open(tables, &mut lost);
        let prepared_spans = self.prepared_spans.difference(&lost.iter().map(|(_, span)| *span).collect());
        let runs = self.runs.into_iter().map(|run| run.open(tables, &mut lost)).collect();
        let mut staging =
            Staging { import: self.import, progress: self.progress, runs, prepared, prepared_spans, missing };
        if !lost.is_empty() {
            tracing::warn!(
                "a table of an import cannot be opened, so it must be put back, or its lines sent again"
            );
            staging.forget_unprepared();
        }
        staging
    }
}

/// Opens each file once.
struct Opener<'a> {
    shared: &'a Shared,
    rosters: &'a BTreeMap<u64, Roster>,
    claims: BTreeMap<u64, Arc<Claim>>,
    blob_files: BTreeMap<u64, Option<Arc<DataFile>>>,
}

impl Opener<'_> {
    fn claim(&mut self, number: u64) -> Arc<Claim> {
        let listed = || {
            let claim = Claim::new(&self.shared.folder, number);
            claim.set_listed(true);
            claim
        };
        self.claims.entry(number).or_insert_with(listed).clone()
    }

    fn set_aside(
        &mut self,
        ListedSetAside { spans, base, runs, files, deletion }: ListedSetAside,
    ) -> SetAside {
        SetAside {
            spans,
            base,
            deletion,
            runs,
            files: files.into_iter().map(|number| self.claim(number)).collect(),
        }
    }

    /// `None` if the file is missing.
    fn file(&mut self, number: u64) -> Result<Option<DataFile>> {
        let handle = self.shared.folder.open(&file_name(number))?;
        Ok(handle.map(|handle| DataFile { handle, claim: self.claim(number) }))
    }

    /// Like [`Opener::table`], but an error in reading gives `None` too.
    fn table_if_available(&mut self, address: TableAddress) -> Result<Option<Table>> {
        match self.table(address) {
            Err(Fault::Unavailable(_)) => Ok(None),
            table => table,
        }
    }

    /// `None` if it is missing or damaged, or a file of its blobs is missing.
    fn table(&mut self, address: TableAddress) -> Result<Option<Table>> {
        let Some(file) = self.file(address.number)? else { return Ok(None) };
        let extent = address.footer_offset..address.length;
        let mut footer = Footer::take(file.handle.read(extent.clone())?);
        if footer.is_none() {
            // That read gives zeroes for an error, and this one reports it.
            footer = Footer::take(self.shared.folder.read_exactly(&file.name(), extent)?);
        }
        let Some((footer, is_sound)) = footer else { return Ok(None) };
        let mut blob_files = Vec::new();
        for &(number, _) in &footer.blobs {
            if !self.blob_files.contains_key(&number) {
                let file = self.file(number)?;
                self.blob_files.insert(number, file.map(Arc::new));
            }
            let Some(file) = &self.blob_files[&number] else { return Ok(None) };
            blob_files.push(file.clone());
        }
        let table = Table::new(
            file,
            footer,
            blob_files,
            self.rosters.get(&address.number).cloned(),
            address.roster_checksum,
            self.shared.cache.clone(),
        );
        if !is_sound {
            table.note_damage("one copy of a footer");
        }
        Ok(Some(table))
    }
}

#[cfg(test)]
mod tests {
    use hence_lattice::{Family, Kind, Place};

    use super::*;
    use crate::engine::files::roster_name;
    use crate::engine::pack::{begin_frame, end_frame};
    use crate::engine::{Cell, Engine, MemoryDisk, RowKey};

    /// If this fails, a field has been added where an earlier build wrote another. Put it in a later appendix.
    #[test]
    fn a_manifest_that_ends_with_its_first_appendix_is_read_in_full() {
        let (disk, all) = (MemoryDisk::default(), Spans::from(Span::ALL));
        let engine = Engine::open(&disk, 0).unwrap();
        engine
            .commit(|version| {
                version.add_fold(
                    Vec::new(),
                    Checkpoint {
                        cluster: 0,
                        map_version: 0,
                        base: Time(1),
                        whole: all,
                        lineage: Lineage::default(),
                        reached: Reached::default(),
                    },
                )
            })
            .unwrap();
        let folder = &engine.shared.folder;
        let file = folder.open(NAME).unwrap().unwrap();
        let (start, _) =
            crate::engine::pack::take_either::<(u8, Manifest)>(file.read(0..file.length()).unwrap()).unwrap();
        let lineage = vec![(3u64, vec![Branch { first: 1, run: 7 }]); 2];
        let (newest, rosters) =
            ((Time(1), BTreeMap::from([(0u16, Time(1))])), BTreeMap::<u64, Roster>::new());
        let appendix = (vec![None::<Time>], Some(&newest), &lineage, rosters, vec![&newest]);
        let mut bytes = Vec::new();
        put_twice(&mut bytes, &(start, appendix), 0, engine.sizes.sector);
        folder.replace(NAME, &bytes).unwrap();

        let version = Engine::open(&disk, 0).unwrap().version();
        let read = &version.checkpoint.as_ref().unwrap().lineage;
        assert_eq!(postcard::to_stdvec(read), postcard::to_stdvec(&lineage));
    }

    #[test]
    fn a_sound_manifest_that_does_not_decode_is_refused_and_left_as_it_is() {
        let disk = MemoryDisk::default();
        let engine = Engine::open(&disk, 0).unwrap();
        engine.commit(|version| version.set_aside.push(SetAside::new(Span::ALL.into(), None, &[]))).unwrap();
        let folder = &engine.shared.folder;
        let read = || folder.read_exactly(NAME, 0..1 << 20).unwrap();
        let body = [&sound_copy(read()).unwrap().0[..], &[0]].concat();
        let opens = |&length: &usize| {
            let mut bytes = Vec::new();
            let start = begin_frame(&mut bytes);
            bytes.extend(&body[..length]);
            end_frame(&mut bytes, start, 0);
            folder.replace(NAME, &bytes).unwrap();
            let outcome = Engine::open(&disk, 0);
            assert!(matches!(outcome, Ok(_) | Err(Fault::Failed(_))), "it passes for damage at {length}");
            assert_eq!(read(), bytes);
            outcome.is_ok()
        };
        // It may end after the manifest itself, or after either appendix.
        assert_eq!((0..=body.len()).filter(opens).count(), 3);
    }

    #[test]
    fn a_recovery_that_an_earlier_release_has_not_finished_is_refused() {
        let engine = Engine::open(&MemoryDisk::default(), 0).unwrap();
        let bytes = engine.shared.folder.read_exactly(NAME, 0..1 << 20).unwrap();
        let (start, _) = crate::engine::pack::take_either::<(u8, Manifest)>(bytes).unwrap();
        let is_refused = |given_up, standing| {
            let first = Appendix { given_up: vec![given_up], ..Appendix::default() };
            let second = SecondAppendix { standings: vec![standing], ..SecondAppendix::default() };
            let third: ThirdAppendix = (vec![Some(Time(1))], vec![vec![(Time(2), 3)]]);
            let body = postcard::to_stdvec(&(&start, first, second, third)).unwrap();
            check(&body).inspect_err(|fault| assert!(fault.to_string().contains("not finished"))).is_err()
        };
        assert!(!is_refused(None, Standing::Agreed) && is_refused(Some(Time(1)), Standing::Agreed));
        assert!(is_refused(None, Standing::Disputed(1)) && is_refused(None, Standing::Chosen(Time(1), None)));
    }

    /// Replicas number their files alike, so an operator may well put one's in the place of another's.
    #[test]
    fn rule_146_a_lost_table_goes_by_no_roster_but_its_own() {
        let all = Spans::from(Span::ALL);
        let lose_table = |id: &str| {
            let disk = MemoryDisk::default();
            let engine = Engine::open(&disk, 0).unwrap();
            let (mut writer, family) = (engine.writer(), Family::new("test", "family", Kind::Register));
            writer.is_over_others = true;
            writer.push(RowKey::head(Place::of(id), family, id), Cell::Tombstone).unwrap();
            let slices = writer.finish(&all).unwrap();
            let number = slices[0].table.file.number();
            let slices = Vec::from_iter(slices.into_iter().map(|it| Slice { span: Span::ALL, ..it }));
            *lock(&slices[0].table.roster) = None;
            engine.commit(|version| version.ingest(&all, slices)).unwrap();
            engine.shared.folder.remove(&file_name(number));
            Engine::open(&disk, 0).unwrap().commit(|_| {}).unwrap();
            let file = engine.shared.folder.open(&roster_name(number)).unwrap().unwrap();
            (Engine::open(&disk, 0).unwrap(), roster_name(number), file.read(0..file.length()).unwrap())
        };
        let ((engine, name, own), (_, _, foreign)) = (lose_table("a"), lose_table("b"));
        let (torn, rotten) = (own.slice(..own.len() - 1), own.iter().map(|byte| byte ^ 1).collect());
        for (roster, is_own) in [(own, true), (foreign, false), (torn, false), (rotten, false)] {
            engine.shared.folder.replace(&name, &roster).unwrap();
            let (_, Unopened { places, .. }) =
                engine.reopen(&engine.version().set_aside[0], &BTreeSet::new()).unwrap();
            assert!(places.contains(Place::of("a")), "a lost id passes for an absent one");
            assert_eq!(places != all, is_own);
        }
    }
}
