//! Opening a backup, and finding things in its catalog. Nothing is handed out before its checksum has been checked.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use hence_causal::Time;
use hence_wire::map::Map;

use crate::format::{Commit, Fork, Head, Label, Link, Object, Point, Window};
use crate::storage::{Pending, Storage};
use crate::{Error, Flaw, Result};

/// A restore reads a commit for each second of the log, and a round trip to a bucket takes tens of milliseconds.
pub(crate) const COMMITS_AHEAD: usize = 32;
/// The same for objects that may have megabytes each.
pub(crate) const OBJECTS_AHEAD: usize = 4;

/// A backup as it was when it was opened. Its writer may be going on meanwhile.
#[derive(Clone)]
pub struct Backup {
    pub(crate) objects: Objects,
    /// The last commit, extended to the head's end.
    pub(crate) last: Arc<Commit>,
    pub(crate) last_link: Link,
}

impl Backup {
    /// Reads the label and the end of the catalog.
    pub fn open(storage: Arc<dyn Storage>) -> Result<Backup> {
        let objects = Objects::open(storage)?;
        let head = objects.head()?.ok_or_else(|| Flaw::Missing.of(&format!("{}/*", Head::FOLDER)))?;
        let mut last: Commit = objects.get(&head.commit)?;
        last.extend_to(head.end);
        let mut last_link = head.commit;
        // A writer may have stopped between a commit and its head. One that goes on may be faster than this reader.
        let newest = objects.last_number()?;
        while Some(last.number) < newest
            && let Some((next, link)) =
                unless_missing(objects.named::<Commit>(&Commit::name(last.number + 1)))?
        {
            if next.previous != Some(last_link) {
                return Err(Flaw::Foreign.of(&link.name));
            }
            last = next;
            last_link = link;
        }
        Ok(Backup { objects, last: Arc::new(last), last_link })
    }

    /// The backup as it is now, if its writer may have caused the `error` by removing what has expired meanwhile.
    pub(crate) fn after_expiry(&self, error: Error) -> Result<Backup> {
        if !matches!(error, Error::Object { flaw: Flaw::Missing, .. }) {
            return Err(error);
        }
        let start = |it: &Backup| (it.last.window.map(|it| it.earliest), it.last.data_expired());
        let now = Backup::open(self.objects.storage.clone())?;
        if start(&now) == start(self) { Err(error) } else { Ok(now) }
    }

    /// Tells it from every other backup.
    pub fn id(&self) -> u64 {
        self.objects.label.backup.0
    }

    /// Whether it was taken of the cluster that has this map.
    pub fn is_of(&self, map: &Map) -> bool {
        self.objects.label.cluster == Label::cluster_of(map)
    }

    /// Whether that cluster has come by way of the backup's end, as a clone or one whose disks have gone back has not.
    pub fn is_in_history_of(&self, map: &Map) -> bool {
        self.last.is_in_history_of(map)
    }

    /// The last date at which its cluster was running with another history, if it ever was.
    pub fn other_history_ran_at(&self) -> Result<Option<u64>> {
        let dates = self.objects.list(Fork::FOLDER)?.into_iter().filter_map(|name| Fork::date_of(&name));
        Ok(dates.max())
    }

    /// The first and the last cut that can be restored.
    pub fn window(&self) -> Result<Window> {
        self.last.window.ok_or(Error::Incomplete)
    }

    /// How far its log goes. That is past the window while new images are being taken.
    pub fn head(&self) -> Point {
        self.last.end
    }

    pub(crate) fn check_cut(&self, cut: Time) -> Result<()> {
        let is_kept = (self.window()?.earliest.time..=self.head().time).contains(&cut);
        if is_kept { Ok(()) } else { Err(self.outside_window()) }
    }

    pub(crate) fn outside_window(&self) -> Error {
        self.last.window.map_or(Error::Incomplete, |Window { earliest, latest }| Error::OutsideWindow {
            earliest_ms: earliest.date_ms,
            latest_ms: latest.date_ms,
        })
    }

    pub(crate) fn commit(&self, number: u64) -> Result<(Commit, Link)> {
        if number == self.last.number {
            return Ok((Commit::clone(&self.last), self.last_link.clone()));
        }
        self.objects.named(&Commit::name(number))
    }

    /// A commit as it was written, without what a head has added.
    pub(crate) fn stored(&self, number: u64) -> Result<Commit> {
        Ok(self.objects.named(&Commit::name(number))?.0)
    }

    /// The receipts from before a commit's log, unless all had had their life by the start of the window.
    pub(crate) fn early_receipts<'a>(&self, commit: &'a Commit) -> Option<&'a Link> {
        commit.receipts.as_ref().filter(|_| commit.log_start >= self.last.expired)
    }

    /// The first commit that passes a test which all later ones pass too, or else the last.
    pub(crate) fn first_commit(&self, passes: impl Fn(&Commit) -> bool) -> Result<Commit> {
        let (mut low, mut found) = (self.last.oldest, Commit::clone(&self.last));
        while low < found.number {
            let (middle, _) = self.commit(low.midpoint(found.number))?;
            if passes(&middle) {
                found = middle;
            } else {
                low = middle.number + 1;
            }
        }
        Ok(found)
    }

    /// Reads commits in order, and checks that each follows from the one before.
    pub(crate) fn commits(&self, numbers: RangeInclusive<u64>) -> impl Iterator<Item = Result<Commit>> {
        let mut previous: Option<Link> = None;
        let begin =
            |number| (number != self.last.number).then(|| self.objects.begin_named(Commit::name(number)));
        ahead(COMMITS_AHEAD, numbers.map(begin)).map(move |reading| {
            let (commit, link) = reading.map_or_else(|| self.commit(self.last.number), |finish| finish())?;
            match previous.replace(link) {
                Some(read) if commit.previous.as_ref() != Some(&read) => Err(Flaw::Foreign.of(&read.name)),
                _ => Ok(commit),
            }
        })
    }
}

/// The commit that a writer would go on from.
pub fn last_commit(storage: Arc<dyn Storage>) -> Result<Option<Commit>> {
    Ok(Objects::open(storage)?.last_stored()?.map(|(commit, _)| commit))
}

/// Reads the objects of one backup.
#[derive(Clone)]
pub(crate) struct Objects {
    pub storage: Arc<dyn Storage>,
    pub label: Label,
}

impl Objects {
    pub fn open(storage: Arc<dyn Storage>) -> Result<Objects> {
        let (label, _) =
            Label::unseal(&finish(storage.begin_read(Label::FOLDER), Label::FOLDER)?, None, Label::FOLDER)?;
        Ok(Objects { storage, label })
    }

    pub fn named<T: Object>(&self, name: &str) -> Result<(T, Link)> {
        self.begin_named(name.into())()
    }

    /// Begins to read an object. What it returns waits for that, and decodes it.
    fn begin_named<T: Object>(&self, name: String) -> impl FnOnce() -> Result<(T, Link)> + use<T> {
        let (reading, backup) = (self.storage.begin_read(&name), self.label.backup);
        move || T::unseal(&finish(reading, &name)?, Some(backup), &name)
    }

    pub fn get<T: Object>(&self, link: &Link) -> Result<T> {
        self.begin_get(link.clone())()
    }

    /// Does for [`Objects::get`] what [`Objects::begin_named`] does.
    pub fn begin_get<T: Object>(&self, link: Link) -> impl FnOnce() -> Result<T> + use<T> {
        let finish = self.begin_named(link.name.clone());
        move || {
            let (object, found) = finish()?;
            if found == link { Ok(object) } else { Err(Flaw::Foreign.of(&link.name)) }
        }
    }

    /// Gets objects in order. From this call on, so many `more` are being read beside the one that is waited for.
    pub fn get_each<T: Object>(
        &self,
        more: usize,
        links: impl IntoIterator<Item = Link>,
    ) -> impl Iterator<Item = Result<T>> {
        ahead(more, links.into_iter().map(|link| self.begin_get(link))).map(|finish| finish())
    }

    pub fn get_or_default<T: Object + Default>(&self, link: Option<&Link>) -> Result<T> {
        link.map_or(Ok(T::default()), |link| self.get(link))
    }

    /// Begins to check that these objects are there. What it returns waits for that.
    pub fn begin_find(&self, names: &[String]) -> impl FnOnce() -> Result<()> + use<> {
        let searches = Vec::from_iter(names.iter().map(|name| (name.clone(), self.storage.begin_find(name))));
        || searches.into_iter().try_for_each(|(name, search)| finish(search, &name))
    }

    pub fn list(&self, folder: &str) -> Result<Vec<String>> {
        self.storage.list(folder).map_err(|error| Flaw::from(error).of(folder))
    }

    /// The last commit, whatever the head says.
    pub fn last_stored(&self) -> Result<Option<(Commit, Link)>> {
        self.last_number()?.map(|number| self.named(&Commit::name(number))).transpose()
    }

    fn last_number(&self) -> Result<Option<u64>> {
        for folder in self.list(Commit::FOLDER)?.iter().rev().filter(|it| Commit::number_of(it).is_some()) {
            if let Some(number) = self.list(folder)?.iter().rev().find_map(|it| Commit::number_of(it)) {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }

    /// The newest head. If a writer replaces it between the listing and the reading, its name says enough.
    pub fn head(&self) -> Result<Option<Head>> {
        let mut names = self.list(Head::FOLDER)?.into_iter().rev();
        let Some(((number, end), name)) = names.find_map(|name| Some((Head::parse_name(&name)?, name)))
        else {
            return Ok(None);
        };
        Ok(match (unless_missing(self.named(&name))?, end) {
            (Some((head, _)), _) => Some(head),
            (None, Some(end)) => {
                Some(Head { number, commit: self.named::<Commit>(&Commit::name(number))?.1, end })
            }
            (None, None) => None,
        })
    }
}

/// Takes `count` of the items at once, and from then on stays that far ahead of its consumer.
pub(crate) fn ahead<I: Iterator>(count: usize, items: I) -> impl Iterator<Item = I::Item> {
    let mut items = items.fuse();
    let mut taken = VecDeque::from_iter(items.by_ref().take(count));
    std::iter::from_fn(move || {
        taken.extend(items.next());
        taken.pop_front()
    })
}

fn finish<T>(reading: Pending<T>, name: &str) -> Result<T> {
    reading.wait().map_err(|error| Flaw::from(error).of(name))
}

pub(crate) fn unless_missing<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Object { flaw: Flaw::Missing, .. }) => Ok(None),
        result => result.map(Some),
    }
}
