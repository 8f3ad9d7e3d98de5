//! The writer's end of the storage: it puts objects, and makes them count by a commit and a head.
//!
//! Nothing is written to a folder that is not this backup's, and no commit to one that lacks the commit before.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::sync::Arc;

use hence_causal::{Time, rules};
use hence_wire::Io;

use super::Failure;
use crate::format::{Commit, Head, Label, LedgerPart, Link, Object, Point, Sealed};
use crate::reader::{Objects, unless_missing};
use crate::storage::{Pending, Storage};
use crate::{Backup, Flaw, Result};

const MAX_UPLOADS: usize = 32;

pub struct Catalog {
    pub objects: Objects,
    tip: Option<Tip>,
    /// Goes in the names of new objects.
    pub time: Time,
    /// The objects that have been put since a commit was last tried. Nothing can lead to them.
    uncommitted: Vec<String>,
    /// Those of them that are still on their way, oldest first.
    uploads: VecDeque<Pending<()>>,
}

/// The last commit.
struct Tip {
    /// It is extended to the head's end.
    commit: Commit,
    link: Link,
    /// Where it ends as it is stored.
    stored_end: Time,
}

impl Catalog {
    pub fn open(storage: Arc<dyn Storage>, label: Label) -> Result<Catalog, Failure> {
        let objects = Objects { storage, label };
        let mut catalog = Catalog {
            objects,
            tip: None,
            time: Time::ZERO,
            uncommitted: Vec::new(),
            uploads: VecDeque::new(),
        };
        catalog.check_label()?;
        // A head that is missing or damaged is about to be replaced.
        let head = catalog.objects.head().ok().flatten();
        catalog.tip =
            catalog.last_stored()?.map(|(commit, link)| Tip { stored_end: commit.end.time, commit, link });
        match (head, &mut catalog.tip) {
            (Some(head), Some(tip)) if head.commit == tip.link => tip.commit.extend_to(head.end),
            (Some(head), tip) if tip.as_ref().is_none_or(|tip| head.number >= tip.commit.number) => {
                return Err(Flaw::Missing.of(&head.commit.name).into());
            }
            _ => {}
        }
        Ok(catalog)
    }

    fn last_stored(&self) -> Result<Option<(Commit, Link)>> {
        for folder in self.objects.list(Commit::FOLDER)?.iter().rev() {
            if let Some(number) = self.objects.list(folder)?.iter().rev().find_map(|it| Commit::number_of(it))
            {
                return self.objects.named(&Commit::name(number)).map(Some);
            }
        }
        Ok(None)
    }

    /// The last commit, extended to the head's end.
    pub fn last(&self) -> Option<&Commit> {
        self.tip.as_ref().map(|tip| &tip.commit)
    }

    /// A reader of all that has been committed.
    pub fn backup(&self) -> Option<Backup> {
        let Tip { commit, link, .. } = self.tip.as_ref()?;
        Some(Backup {
            objects: self.objects.clone(),
            last: Arc::new(commit.clone()),
            last_link: link.clone(),
        })
    }

    /// A next commit that adds nothing.
    pub fn draft(&self) -> Commit {
        let Some(Tip { commit, link, stored_end }) = &self.tip else { return Commit::default() };
        Commit {
            number: commit.number + 1,
            previous: Some(link.clone()),
            after: *stored_end,
            ledgers: commit.ledgers.iter().map(|it| LedgerPart { log: Vec::new(), ..it.clone() }).collect(),
            imports: Vec::new(),
            maps: commit.maps.last().cloned().into_iter().collect(),
            ..commit.clone()
        }
    }

    /// Begins to store an object, for a later commit to name.
    pub fn put(&mut self, object: &impl Object, io: &mut dyn Io) -> Result<Link, Failure> {
        let sealed = object.seal(self.objects.label.backup, self.time, io.random());
        self.uncommitted.push(sealed.link.name.clone());
        if self.uploads.is_empty() {
            self.check_label()?;
        }
        self.await_uploads(MAX_UPLOADS - 1)?;
        match self.objects.storage.begin_create(&sealed.link.name, sealed.bytes) {
            Pending::Done(outcome) => outcome.map_err(Failure::Unwritable)?,
            upload => self.uploads.push_back(upload),
        }
        Ok(sealed.link)
    }

    /// Waits until no more than so many are `left`.
    fn await_uploads(&mut self, left: usize) -> Result<(), Failure> {
        let awaited = self.uploads.len().saturating_sub(left);
        self.uploads.drain(..awaited).try_for_each(Pending::wait).map_err(Failure::Unwritable)
    }

    /// Appends a commit that was made from the [draft](Catalog::draft).
    pub fn append(&mut self, commit: Commit) -> Result<(), Failure> {
        assert!(
            commit.after <= commit.end.time && self.last().is_none_or(|it| it.end.time <= commit.end.time)
        );
        self.check_tip()?;
        if rules::holds(831) {
            self.await_uploads(0)?;
        }
        let sealed = commit.seal_as(self.objects.label.backup, Commit::name(commit.number));
        // It may be stored even if that seems to fail.
        let uncommitted = std::mem::take(&mut self.uncommitted);
        self.create(&sealed).inspect_err(|failure| {
            if matches!(failure, Failure::Overtaken) {
                self.uncommitted = uncommitted;
            }
        })?;
        self.tip = Some(Tip { stored_end: commit.end.time, commit, link: sealed.link });
        self.replace_head()
    }

    /// Says that nothing has happened from the last commit to `end`.
    pub fn extend_to(&mut self, end: Point) -> Result<(), Failure> {
        self.check_tip()?;
        let tip = self.tip.as_mut().expect("there is a commit to extend");
        if unless_missing(self.objects.named::<Commit>(&Commit::name(tip.commit.number + 1)))?.is_some() {
            return Err(Failure::Overtaken);
        }
        tip.commit.extend_to(end);
        self.replace_head()
    }

    /// Puts in a commit what only the head says. The next commit would say it too, unless it follows a gap.
    pub fn close_log(&mut self) -> Result<(), Failure> {
        let draft = self.draft();
        if draft.after < draft.end.time { self.append(draft) } else { Ok(()) }
    }

    /// Removes what it can of the objects that no commit names.
    pub fn close(self) {
        _ = self.objects.storage.remove_all(&self.uncommitted);
    }

    fn replace_head(&self) -> Result<(), Failure> {
        let Tip { commit, link, .. } = self.tip.as_ref().expect("a head follows its commit");
        let head = Head { number: commit.number, commit: link.clone(), end: commit.end };
        self.create(&head.seal_as(self.objects.label.backup, head.name()))?;
        let heads = self.objects.list(Head::FOLDER)?;
        heads.iter().take_while(|&name| *name < head.name()).try_for_each(|name| self.remove(name))
    }

    fn remove(&self, name: &str) -> Result<(), Failure> {
        self.objects.storage.remove(name).map_err(Failure::Unwritable)
    }

    fn create(&self, Sealed { link, bytes }: &Sealed) -> Result<(), Failure> {
        self.check_label()?;
        self.objects.storage.create(&link.name, bytes).map_err(|error| match error.kind() {
            ErrorKind::AlreadyExists => Failure::Overtaken,
            _ => Failure::Unwritable(error),
        })
    }

    /// A volume may be unmounted at any time, and another put in its place.
    fn check_label(&self) -> Result<(), Failure> {
        match unless_missing(Objects::open(self.objects.storage.clone()))? {
            Some(found) if found.label == self.objects.label => Ok(()),
            _ => Err(Failure::OtherFolder),
        }
    }

    /// That may be an earlier copy of this one.
    fn check_tip(&self) -> Result<(), Failure> {
        let reading = self.tip.as_ref().map(|tip| self.objects.begin_get::<Commit>(tip.link.clone()));
        self.check_label()?;
        Ok(reading.map_or(Ok(()), |finish| finish().map(drop))?)
    }
}
