//! Copies an import's rows once the stores have prepared them, as the log will have only its record.
//!
//! The controllers hold that record back until the backup has them all, unless the backup is stuck. So a restore can
//! replay an import like any other record, and the images from before it still serve.

use std::time::Duration;

use hence_causal::Time;
use hence_wire::import::Phase;
use hence_wire::map::Map;
use hence_wire::message::survey::Purpose;
use hence_wire::{Io, Moment};

use super::images::Images;
use crate::failure::Failure;
use crate::format::{ImageIndex, Link, Prepared};
use crate::reader::Objects;
use crate::uploads::Uploads;

/// Rows that stay incomplete are not dropped sooner than this.
const MIN_PATIENCE: Duration = Duration::from_secs(60);

pub struct ImportCopy {
    pub id: Time,
    pub images: Images,
    index: Option<Link>,
    patience: Duration,
}

impl ImportCopy {
    /// The id of the import whose rows the stores are preparing.
    pub fn wanted(map: &Map) -> Option<Time> {
        let import = map.import.as_ref()?;
        (import.phase == Phase::Staging && !import.ends.contains(&None)).then_some(import.id)
    }

    /// Goes on from the `index` of what has been copied, if there is one.
    pub fn open(
        id: Time,
        index: Option<Link>,
        objects: &Objects,
        renew_after: Duration,
        now: Moment,
    ) -> Result<ImportCopy, Failure> {
        let copied: ImageIndex = objects.get_or_default(index.as_ref())?;
        let images = Images::new(Purpose::Prepared(id), copied, renew_after, now);
        Ok(ImportCopy { id, images, index, patience: renew_after.max(MIN_PATIENCE) })
    }

    /// Whether no commit after `head` is likely to need it. One that is left incomplete would keep the log from expiring.
    pub fn is_obsolete(&self, map: &Map, head: Time, now: Moment) -> bool {
        match map.import.as_ref().and_then(|latest| latest.state_of(self.id, 0)) {
            Some((Phase::Staging, _)) => {
                !self.images.is_complete() && now.since(self.images.moved) > self.patience
            }
            Some((Phase::Committing, _)) => false,
            Some((Phase::Committed(time) | Phase::Done(time), _)) => time <= head,
            Some((Phase::Aborted, _)) => true,
            // A writer that has just taken over may have an older map.
            None => {
                map.import.as_ref().is_some_and(|it| it.id > self.id)
                    || now.since(self.images.moved) > self.patience
            }
        }
    }

    /// The share of all places that have been committed. It is one only if they all have.
    pub fn share(&self) -> f64 {
        if self.images.is_complete() { 1.0 } else { self.images.share().min(1f64.next_down()) }
    }

    /// Its part of a commit that ends at `end`.
    pub fn take(&mut self, end: Time, uploads: &mut Uploads, io: &mut dyn Io) -> Result<Prepared, Failure> {
        if let Some(index) = self.images.take(Time::ZERO, end) {
            self.index = Some(uploads.put(index, io)?);
        }
        Ok(Prepared { import: self.id, since: self.images.oldest(), images: self.index.clone() })
    }
}
