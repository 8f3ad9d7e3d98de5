//! Gathers some keys' [`Dates`] from the three maps in which each has a part.

use std::collections::{BTreeMap, BTreeSet};

use hence_causal::Time;
use hence_lattice::Text;
use uuid::Uuid;

use super::dates::{self, Dates};
use super::holds::{self, Holds};
use crate::queue::{Bucket, Field};

/// Old buckets may be large, so no more are fetched at once.
const OLD_BUCKETS_A_TRIP: usize = 32;

/// Is shown each name and value of a map.
pub type Visitor<'a> = &'a mut dyn FnMut(&str, &str);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Dates(Uuid),
    Holds(Bucket),
    /// It has the expiries from before keys had dates, which only a search can find. It never grows.
    Old(Bucket),
}

/// All of it must be read in one view.
pub struct Reading {
    unread: BTreeSet<Source>,
    dates: BTreeMap<Uuid, Dates>,
    holds: BTreeMap<Bucket, Holds>,
}

impl Reading {
    pub(super) fn new(keys: impl Iterator<Item = Uuid>) -> Reading {
        let dates = BTreeMap::from_iter(keys.map(|job| (job, Dates::default())));
        let sources = |&job| {
            [
                Source::Dates(job),
                Source::Holds(Bucket::of_expiry(job)),
                Source::Old(Bucket::of_old_expiry(job)),
            ]
        };
        Reading { unread: dates.keys().flat_map(sources).collect(), dates, holds: BTreeMap::new() }
    }

    /// `read` shows all of a map in the app's jobs, or returns false if that is not at hand yet. Once all have been, this returns
    /// the dates in the order of their keys. `ceiling` is the view's.
    pub fn go_on(
        &mut self,
        ceiling: Time,
        mut read: impl FnMut(&Text, Visitor) -> bool,
    ) -> Option<Vec<Dates>> {
        let (Reading { unread, dates, holds }, mut fetching) = (self, 0);
        unread.retain(|&source| match source {
            Source::Dates(job) => {
                !read(&dates::id(job), &mut |name, json| dates.entry(job).or_default().add(name, json))
            }
            Source::Holds(bucket) => {
                !read(&holds::id(bucket), &mut |name, json| holds.entry(bucket).or_default().add(name, json))
            }
            Source::Old(_) if fetching == OLD_BUCKETS_A_TRIP => true,
            Source::Old(bucket) => {
                let is_missed = !read(&bucket.id(), &mut |name, _| {
                    if let Some(field) = Field::parse(name)
                        && let Some(dates) = dates.get_mut(&field.job)
                    {
                        dates.add_old(field);
                    }
                });
                fetching += usize::from(is_missed);
                is_missed
            }
        });
        let complete = |(job, dates): (Uuid, Dates)| {
            dates.complete(holds.get(&Bucket::of_expiry(job)).map_or(Time::ZERO, |it| it.of(job)), ceiling)
        };
        unread.is_empty().then(|| std::mem::take(dates).into_iter().map(complete).collect())
    }
}
