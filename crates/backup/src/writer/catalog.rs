//! The writer's end of the storage: it makes objects count by a commit and a head.
//!
//! Nothing is written to a folder that is not this backup's, and no commit to one that lacks the commit before.

use std::io::ErrorKind;
use std::sync::Arc;

use hence_causal::{Time, rules};

use crate::failure::Failure;
use crate::format::{Commit, Fork, Head, Label, LedgerPart, Link, Object, Point, Sealed};
use crate::reader::{Objects, unless_missing};
use crate::storage::Storage;
use crate::uploads::Uploads;
use crate::{Backup, Error, Flaw, Result};

pub struct Catalog {
    pub objects: Objects,
    tip: Option<Tip>,
    /// The objects that have been put since a commit was last tried.
    pub uploads: Uploads,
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
        let mut catalog = Catalog { uploads: Uploads::new(objects.clone(), Time::ZERO), objects, tip: None };
        catalog.uploads.check_label()?;
        // A head that is missing or damaged is about to be replaced. One that cannot be read may tell of a lost commit.
        let head = match catalog.objects.head() {
            Err(error @ Error::Object { flaw: Flaw::Unreadable(_), .. }) => return Err(error.into()),
            head => head.ok().flatten(),
        };
        catalog.tip = catalog.objects.last_stored()?.map(|(commit, link)| Tip {
            stored_end: commit.end.time,
            commit,
            link,
        });
        match (head, &mut catalog.tip) {
            (Some(head), Some(tip)) if head.commit == tip.link => tip.commit.extend_to(head.end),
            (Some(head), tip) if tip.as_ref().is_none_or(|tip| head.number >= tip.commit.number) => {
                return Err(Flaw::Missing.of(&head.commit.name).into());
            }
            _ => {}
        }
        Ok(catalog)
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
            condensed_receipts: Vec::new(),
            maps: commit.maps.last().cloned().into_iter().collect(),
            ..commit.clone()
        }
    }

    /// Appends a commit that was made from the [draft](Catalog::draft).
    pub fn append(&mut self, commit: Commit) -> Result<(), Failure> {
        assert!(
            commit.after <= commit.end.time && self.last().is_none_or(|it| it.end.time <= commit.end.time)
        );
        self.check_tip()?;
        if rules::holds(831) {
            self.uploads.wait_until(0)?;
            // The volume may have been replaced by a copy that was made before they were put.
            self.objects.begin_find(&self.uploads.names)()?;
        }
        let sealed = commit.seal_as(self.objects.label.backup, Commit::name(commit.number));
        // It may be stored even if that seems to fail.
        let uncommitted = std::mem::take(&mut self.uploads.names);
        self.create(&sealed).inspect_err(|failure| {
            if matches!(failure, Failure::Overtaken) {
                self.uploads.names = uncommitted;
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

    /// Leaves word for a restore that the cluster is running at this date, with a history that the backup lacks.
    pub fn note_fork(&self, date_ms: u64) -> Result<(), Failure> {
        self.replace(Fork::FOLDER, &Fork.seal_as(self.objects.label.backup, Fork::name(date_ms)))
    }

    fn replace_head(&self) -> Result<(), Failure> {
        let Tip { commit, link, .. } = self.tip.as_ref().expect("a head follows its commit");
        let head = Head { number: commit.number, commit: link.clone(), end: commit.end };
        self.replace(Head::FOLDER, &head.seal_as(self.objects.label.backup, head.name()))
    }

    /// Stores an object, and removes those that sort before it in its `folder`.
    fn replace(&self, folder: &str, sealed: &Sealed) -> Result<(), Failure> {
        self.create(sealed)?;
        let names = self.objects.list(folder)?;
        names.iter().take_while(|&name| *name < sealed.link.name).try_for_each(|name| self.remove(name))
    }

    fn remove(&self, name: &str) -> Result<(), Failure> {
        self.objects.storage.remove(name).map_err(Failure::Unwritable)
    }

    fn create(&self, Sealed { link, bytes }: &Sealed) -> Result<(), Failure> {
        self.uploads.check_label()?;
        self.objects.storage.create(&link.name, bytes).map_err(|error| match error.kind() {
            ErrorKind::AlreadyExists => Failure::Overtaken,
            _ => Failure::Unwritable(error),
        })
    }

    /// The volume may have been replaced by an earlier copy of itself.
    fn check_tip(&self) -> Result<(), Failure> {
        let reading = self.tip.as_ref().map(|tip| self.objects.begin_get::<Commit>(tip.link.clone()));
        self.uploads.check_label()?;
        Ok(reading.map_or(Ok(()), |finish| finish().map(drop))?)
    }
}
