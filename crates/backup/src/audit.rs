//! Reading back every object that the catalog leads to, and that has not expired.

use std::collections::BTreeSet;

use hence_causal::Time;
use hence_wire::message::invoke::Bundle;
use itertools::Itertools;

use crate::format::{
    Commit, Contents, Entries, ImageIndex, Link, Object, ReceiptIndex, Receipts, Rows, SavedMap,
};
use crate::reader::COMMITS_AHEAD;
use crate::{Backup, Result};

struct Audit<'a> {
    backup: &'a Backup,
    /// Those that have been read, of the objects that several commits may lead to.
    seen: BTreeSet<Link>,
    objects: u64,
}

impl Backup {
    /// Checks that no object is missing or changed, and returns how many there are.
    pub fn audit(&self) -> Result<u64> {
        let (mut backup, mut next, mut objects) = (self.clone(), 0, 0);
        loop {
            let mut audit = Audit { backup: &backup, seen: BTreeSet::new(), objects };
            let numbers = next.max(backup.last.oldest)..=self.last.number;
            let read =
                backup.commits(numbers).chunks(8 * COMMITS_AHEAD).into_iter().try_for_each(|commits| {
                    let commits: Vec<Commit> = commits.try_collect()?;
                    (next, objects) = (commits[0].number, audit.objects);
                    audit.commits(commits)
                });
            match read {
                Ok(()) => return Ok(audit.objects),
                Err(error) => backup = backup.after_expiry(error)?,
            }
        }
    }
}

impl Audit<'_> {
    fn commits(&mut self, commits: Vec<Commit>) -> Result<()> {
        self.each::<Receipts>(
            commits.iter().flat_map(|commit| &commit.condensed_receipts).map(|(_, link)| link),
        )?;
        let logged = commits.iter().filter(|commit| commit.end.time > self.backup.last.condensed);
        self.each::<Entries>(logged.flat_map(|commit| &commit.ledgers).flat_map(|part| &part.log))?;
        commits.iter().try_for_each(|commit| self.commit(commit))
    }

    fn commit(&mut self, commit: &Commit) -> Result<()> {
        self.objects += 1;
        let prepared = commit.prepared.iter().filter(|it| it.since >= Some(self.backup.last.data_expired()));
        prepared.flat_map(|it| &it.images).try_for_each(|index| self.images(index))?;
        // Once cuts have expired, the commits before the window are kept only for their log.
        if self.backup.last.expired > Time::ZERO && commit.end.time < self.backup.window()?.earliest.time {
            return Ok(());
        }
        for (_, map) in &commit.maps {
            self.once(map, |audit, map: SavedMap| {
                map.code.values().try_for_each(|code| audit.once(code, |_, _: Bundle| Ok(())))
            })?;
        }
        if let Some(index) = self.backup.early_receipts(commit) {
            self.once(index, |audit, index: ReceiptIndex| {
                audit.each::<Receipts>(index.ledgers.iter().flatten())
            })?;
        }
        commit.images.iter().try_for_each(|index| self.images(index))
    }

    fn images(&mut self, index: &Link) -> Result<()> {
        let image = |audit: &mut Self, contents: Contents| audit.each::<Rows>(&contents.rows);
        self.once(index, |audit, index: ImageIndex| {
            index.images.iter().try_for_each(|it| audit.once(&it.contents, image))
        })
    }

    fn each<'a, T: Object>(&mut self, links: impl IntoIterator<Item = &'a Link>) -> Result<()> {
        let mut objects = self.backup.objects.get_each::<T>(COMMITS_AHEAD, links.into_iter().cloned());
        objects.try_for_each(|object| object.map(|_| self.objects += 1))
    }

    /// Reads an object and goes `on` to what it names, unless that has been done.
    fn once<T: Object>(&mut self, link: &Link, on: impl FnOnce(&mut Self, T) -> Result<()>) -> Result<()> {
        if !self.seen.insert(link.clone()) {
            return Ok(());
        }
        self.read(link).and_then(|object| on(self, object))
    }

    fn read<T: Object>(&mut self, link: &Link) -> Result<T> {
        self.objects += 1;
        self.backup.objects.get(link)
    }
}
