//! All that a restore to one cut needs. Rows, records and receipts are streamed, an object at a time.
//!
//! A stream that has given an error is incomplete, and all that was built from it must be thrown away.

use std::collections::BTreeMap;
use std::sync::Arc;

use hence_causal::{LedgerId, Time};
use hence_lattice::Record;
use hence_lattice::spans::Spans;
use hence_wire::map::{CodeId, Map};
use hence_wire::message::archive::Held;
use hence_wire::message::invoke::Bundle;
use hence_wire::message::replicate::{Entry, Horizon, Receipt, Stretch};
use itertools::Itertools;

use crate::format::{
    Commit, Contents, Entries, Image, ImageIndex, Link, ReceiptIndex, Receipts, Rows, SavedMap,
};
use crate::reader::{COMMITS_AHEAD, OBJECTS_AHEAD, ahead};
use crate::{Backup, Error, Result};

/// How to restore some spans to a cut. Any number of threads may read from it at once.
pub struct Plan {
    pub cut: Time,
    /// The cluster's map, with the apps, keys and settings that it had at the cut. Its secret is zeroed.
    pub map: Map,
    /// They are in order, cover just the spans that were asked for, and have no snapshot above the cut.
    /// Every record between any of them and the cut can be replayed.
    pub images: Vec<Image>,
    backup: Backup,
    /// The one whose interval holds the cut.
    commit: Commit,
    code: BTreeMap<CodeId, Link>,
    early_receipts: ReceiptIndex,
}

impl Backup {
    /// What it takes to restore `spans` as they were at `cut`.
    pub fn plan(&self, cut: Time, spans: &Spans) -> Result<Plan> {
        self.plan_some(cut, spans, spans)
    }

    /// The same for as much of `spans` as it has images of, which must include all that is `needed`.
    pub fn plan_some(&self, cut: Time, spans: &Spans, needed: &Spans) -> Result<Plan> {
        self.check_cut(cut)?;
        Plan::new(self.clone(), cut, spans, needed)
    }
}

impl Plan {
    fn new(backup: Backup, cut: Time, spans: &Spans, needed: &Spans) -> Result<Plan> {
        let objects = &backup.objects;
        let commit = backup.first_commit(|commit| commit.end.time >= cut)?;
        let mut base = commit.clone();
        let mut all: ImageIndex = objects.get_or_default(base.images.as_ref())?;
        let is_too_new = commit.images_from > cut || all.images.iter().any(|image| image.snapshot > cut);
        if let Some(previous) = commit.previous.as_ref().filter(|_| is_too_new) {
            base = objects.get(previous)?;
            all = objects.get_or_default(base.images.as_ref())?;
        }
        let imports = commit.imports.iter().copied().filter(|&time| time <= cut);
        let usable = imports.fold(base.images_from.max(commit.log_start), Time::max)..=cut;
        let images = all.images.iter().filter(|image| usable.contains(&image.snapshot));
        let images = Vec::from_iter(images.flat_map(|image| image.within(spans)));
        if cut < commit.after
            || commit.receipts.is_none()
            || !needed.difference(&images.iter().map(|it| it.span).collect()).is_empty()
        {
            let earlier = commit.previous.as_ref().map(|it| objects.get::<Commit>(it)).transpose()?;
            let windows = [commit.window, earlier.and_then(|it| it.window)];
            let window = windows.into_iter().flatten().find(|it| it.latest.time < cut);
            return Err(window.map_or(Error::Incomplete, |it| Error::Gap { earlier_ms: it.latest.date_ms }));
        }

        let SavedMap { map, code, .. } = objects.get(commit.map_at(cut)?)?;
        let early_receipts = objects.get_or_default(backup.early_receipts(&commit))?;
        Ok(Plan { cut, map, images, backup, commit, code, early_receipts })
    }

    /// All the code that the map names.
    pub fn code(&self) -> impl Iterator<Item = Result<(CodeId, Bundle)>> {
        self.code.iter().map(|(&id, link)| Ok((id, self.backup.objects.get(link)?)))
    }

    /// What one of its images holds. That may be more than the image's span, and the rest must be left out.
    pub fn contents(&self, image: &Image) -> Result<Contents> {
        self.backup.objects.get(&image.contents)
    }

    /// An image's frames of rows, in order, as a store sent them.
    pub fn frames(&self, contents: &Contents) -> impl Iterator<Item = Result<Vec<u8>>> {
        let parts = self.backup.objects.get_each(OBJECTS_AHEAD, contents.rows.iter().cloned());
        parts.map_ok(|Rows(frames)| frames.into_iter().map(|frame| frame.into_vec())).flatten_ok()
    }

    /// The images of the rows that an import's record at this time brings in. There are none if they were not copied.
    pub fn imported(&self, id: Time, time: Time) -> Result<Vec<Image>> {
        let commit = self.backup.first_commit(|commit| commit.end.time >= time)?;
        let index = commit.prepared.filter(|it| it.import == id).and_then(|it| it.images);
        Ok(self.backup.objects.get_or_default::<ImageIndex>(index.as_ref())?.images)
    }

    /// Every ledger's records in `after < time <= cut` that write anything, in the order of their stamps.
    /// But a bulk record comes after the others of its time. The log must go back to `after`, as it does to each image.
    pub fn records(&self, after: Time) -> impl Iterator<Item = Result<Arc<Record>>> {
        self.logs(after).flatten_ok().map(Result::flatten)
    }

    /// The same records, a commit at a time. Each commit's are checked and decoded by the thread that goes through them.
    pub fn logs(
        &self,
        after: Time,
    ) -> impl Iterator<Item = Result<impl Iterator<Item = Result<Arc<Record>>> + Send>> {
        assert!(after >= self.commit.log_start, "the log does not go back to {after:?}");
        let order = |entry: &Result<Entry>| {
            entry.as_ref().ok().map(|it| (it.time(), it.record.is_bulk(), it.record.stamp()))
        };
        let logs = self.commits(after, self.backup.clone()).map_ok(move |commit| {
            let logs = Vec::from_iter(commit.ledgers.into_iter().map(|part| self.entries(part.log, after)));
            let merged = [logs]
                .into_iter()
                .flat_map(move |it| it.into_iter().kmerge_by(move |a, b| order(a) < order(b)));
            merged.map_ok(|entry| entry.record).filter_ok(|record| !record.writes.is_empty())
        });
        ahead(COMMITS_AHEAD.div_ceil(self.commit.ledgers.len().max(1)), logs)
    }

    /// How the copy of a ledger's log ends, unless that was added later. The cut must be the end of a commit, as the backup's head is.
    pub fn held(&self, ledger: LedgerId) -> Option<Held> {
        assert_eq!(self.cut, self.commit.end.time, "a commit says only how its own log ends");
        Some(self.commit.ledgers.get(usize::from(ledger))?.held(self.cut))
    }

    /// What a restored ledger need not hold: any record, and the receipts that had had their life.
    pub fn horizon(&self, ledger: LedgerId) -> Horizon {
        let horizon =
            self.commit.ledgers.get(usize::from(ledger)).map(|part| part.horizon()).unwrap_or_default();
        Horizon { trimmed: self.cut, forgotten: horizon.forgotten.min(self.cut), ..horizon }
    }

    /// All of a ledger's receipts from its [horizon](Plan::horizon) to the cut, oldest first.
    pub fn receipts(&self, ledger: LedgerId) -> impl Iterator<Item = Result<Receipt>> {
        let (mut after, mut newest) = (self.horizon(ledger).forgotten, self.backup.clone());
        let mut receipts = self.receipts_after(after, ledger.into(), newest.clone());
        std::iter::from_fn(move || {
            loop {
                match receipts.next()? {
                    Ok(receipt) => {
                        after = receipt.time;
                        return Some(Ok(receipt));
                    }
                    // The writer may have condensed that part of the log.
                    Err(error) => match newest.after_expiry(error) {
                        Ok(now) => newest = now,
                        Err(error) => return Some(Err(error)),
                    },
                }
                // It drops no receipt that a cut of its window needs.
                if newest.last.expired > after.max(self.commit.log_start).max(self.backup.last.expired)
                    && let Err(error) = newest.check_cut(self.cut)
                {
                    return Some(Err(error));
                }
                receipts = self.receipts_after(after, ledger.into(), newest.clone());
            }
        })
    }

    /// Reads them from where the `newest` state of the backup has them.
    fn receipts_after(
        &self,
        after: Time,
        ledger: usize,
        newest: Backup,
    ) -> impl Iterator<Item = Result<Receipt>> {
        let are_kept = newest.early_receipts(&self.commit).is_some();
        let early = self.early_receipts.ledgers.get(ledger).filter(|_| are_kept).into_iter().flatten();
        let early =
            self.backup.objects.get_each(OBJECTS_AHEAD, early.cloned()).map_ok(Receipts::unpack).flatten_ok();
        let through = newest.last.condensed;
        let condensed = self.condensed_receipts(
            ledger,
            Stretch { after: after.max(self.commit.log_start), through },
            newest.clone(),
        );
        let logged = self.commits(after.max(self.commit.log_start).max(through), newest);
        let logged = logged.filter_map_ok(move |commit| commit.ledgers.into_iter().nth(ledger));
        let logged = logged.map_ok(move |part| self.entries(part.log, after));
        let logged = ahead(OBJECTS_AHEAD, logged).flatten_ok().map(|entry| Ok(entry??.receipt()));
        early.filter_ok(move |receipt| receipt.time > after).chain(condensed).chain(logged)
    }

    /// The commits that name them come later than the stretch, and may come after the cut.
    fn condensed_receipts(
        &self,
        ledger: usize,
        stretch: Stretch,
        newest: Backup,
    ) -> impl Iterator<Item = Result<Receipt>> {
        let first = (!stretch.is_empty()).then(|| newest.first_commit(|it| it.condensed > stretch.after));
        let commits =
            first.into_iter().map_ok(move |first| self.backup.commits(first.number..=newest.last.number));
        let links = commits.flatten_ok().map(|commit| Ok(commit??.condensed_receipts)).flatten_ok();
        let own = links.filter_ok(move |(own, _)| usize::from(*own) == ledger);
        let objects = ahead(OBJECTS_AHEAD, own.map_ok(|(_, link)| self.backup.objects.begin_get(link)));
        let receipts = objects.map(|finish: Result<_>| finish?().map(Receipts::unpack)).flatten_ok();
        receipts.filter_ok(move |receipt| stretch.contains(receipt.time))
    }

    /// The commits that hold the log from `after` to the cut.
    fn commits(&self, after: Time, newest: Backup) -> impl Iterator<Item = Result<Commit>> {
        let first = newest.first_commit(|commit| commit.end.time > after);
        let commits = first.map(|first| self.backup.commits(first.number..=self.commit.number));
        [commits].into_iter().flatten_ok().map(Result::flatten)
    }

    fn entries(&self, log: Vec<Link>, after: Time) -> impl Iterator<Item = Result<Entry>> {
        let wanted = Stretch { after, through: self.cut };
        let entries = self.backup.objects.get_each(1, log).map_ok(Entries::unpack);
        entries.flatten_ok().filter_ok(move |entry| wanted.contains(entry.time()))
    }
}
