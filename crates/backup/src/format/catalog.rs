//! The objects that say what a backup holds.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_causal::{LedgerId, StartId, Time};
use hence_lattice::Span;
use hence_lattice::spans::Spans;
use hence_wire::Dates;
use hence_wire::backup::Target;
use hence_wire::map::{CodeId, Map};
use hence_wire::message::archive::Held;
use hence_wire::message::invoke::Bundle;
use hence_wire::message::replicate::{Horizon, Stretch};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{BackupId, Clocks, Encoding, Link, Object, Sealed};
use crate::{Flaw, Result};

const COMMITS_A_FOLDER: u64 = 10_000;

/// The first object of a backup.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Label {
    pub backup: BackupId,
    /// See [`Label::cluster_of`].
    pub cluster: u64,
}

impl Label {
    /// As it is stored.
    pub fn sealed(&self) -> Sealed {
        self.seal_as(self.backup, Label::FOLDER.into())
    }

    /// Tells a cluster from every other, and from those that are restored from it. It gives no secret away.
    pub fn cluster_of(map: &Map) -> u64 {
        u64::from_le_bytes(blake3::derive_key("hence backup", &map.secret).as_chunks().0[0])
    }
}

impl Object for Label {
    const FOLDER: &str = "label";
}

/// A cut, and when it was.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    pub time: Time,
    /// By the wall clocks, in milliseconds since 1970. Every write that was acknowledged before then is in the cut.
    pub date_ms: u64,
}

/// The first and the last cut that can be restored. An interruption leaves a gap between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    pub earliest: Point,
    pub latest: Point,
}

/// Says how far the catalog goes at least. Each replaces the one before.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Head {
    pub number: u64,
    pub commit: Link,
    /// Nothing happened from the commit's end to here. So an idle cluster's backup does not grow.
    pub end: Point,
}

impl Head {
    /// A later head's name sorts after an earlier one's.
    pub fn name(&self) -> String {
        format!("{}/{:012}-{:016}-{}", Head::FOLDER, self.number, self.end.time.0, self.end.date_ms)
    }

    /// The number in a head's name, and the end unless an earlier release named it. `None` for any other name.
    pub fn parse_name(name: &str) -> Option<(u64, Option<Point>)> {
        let numbers = name.rsplit('/').next()?.split('-').map(|it| it.parse().ok());
        match numbers.collect::<Option<Vec<u64>>>()?[..] {
            [number, _] => Some((number, None)),
            [number, time, date_ms] => Some((number, Some(Point { time: Time(time), date_ms }))),
            _ => None,
        }
    }
}

impl Object for Head {
    const FOLDER: &str = "head";
}

/// Says that at the date in its name the cluster was running with another history. Each replaces the one before.
#[derive(Serialize, Deserialize)]
pub struct Fork;

impl Fork {
    /// The name of the one for this date.
    pub fn name(date_ms: u64) -> String {
        format!("{}/{date_ms:016}", Fork::FOLDER)
    }

    /// The date in such a name.
    pub fn date_of(name: &str) -> Option<u64> {
        Commit::number_of(name)
    }
}

impl Object for Fork {
    const FOLDER: &str = "fork";
}

/// What the operator chose. The backup keeps it, so that it outlasts a stop.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Options {
    pub keep: Duration,
    pub renew_after: Duration,
    pub hold_bytes: u64,
}

impl From<&Target> for Options {
    fn from(&Target { keep, renew_after, hold_bytes, .. }: &Target) -> Options {
        Options { keep, renew_after, hold_bytes }
    }
}

/// Adds all that every ledger saved in `after < time <= end.time`, and says what else a restore to then needs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    pub number: u64,
    pub previous: Option<Link>,
    /// The commits before this one have expired.
    pub oldest: u64,
    /// So have the objects that are named for a time before this, but for the maps and code of the window's cuts.
    #[serde(default)]
    pub expired: Time,
    /// Up to this time, if it is later, all has expired but commits, indexes and receipts.
    #[serde(default)]
    pub condensed: Time,
    /// The [`Receipts`](super::Receipts) of the log that this commit has added to what is `condensed`, in order.
    #[serde(default)]
    pub condensed_receipts: Vec<(LedgerId, Link)>,
    /// The cluster's latest cold start, unless an earlier release wrote this.
    #[serde(default)]
    pub start: Option<StartId>,
    /// Those that it was written with, unless an earlier release did that.
    #[serde(default)]
    pub options: Option<Options>,
    /// The log has no gap after this time.
    pub log_start: Time,
    /// The previous commit's end, or else `log_start`.
    pub after: Time,
    pub end: Point,
    /// By the ledger's id.
    pub ledgers: Vec<LedgerPart>,
    /// The times of the records in its interval that cannot be replayed, such as an import's whose rows it lacks.
    pub imports: Vec<Time>,
    /// The rows of an import whose record is in its interval, or is yet to come.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub prepared: Option<Prepared>,
    /// Each deletion that has not expired, in order: the time after which it spares writes, and its own. A restore that
    /// replays it goes through the log between those again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub deletions: Vec<(Time, Time)>,
    /// The log cannot bring an image from before this time up to `end`. It is the last of any `imports`, or `log_start`.
    pub images_from: Time,
    /// An [`ImageIndex`], with no snapshot above `end`.
    pub images: Option<Link>,
    /// A [`ReceiptIndex`], once there is one. It expires with the start of the log.
    pub receipts: Option<Link>,
    /// [`SavedMap`]s, in order, each with the time from which it holds. The first holds from `after` or before.
    pub maps: Vec<(Time, Link)>,
    /// That of the whole backup, up to this commit.
    pub window: Option<Window>,
    #[serde(default)]
    pub clocks: Clocks,
}

impl Commit {
    /// The name of the commit with this number.
    pub fn name(number: u64) -> String {
        format!("{}/{:08}/{number:012}", Commit::FOLDER, number / COMMITS_A_FOLDER)
    }

    /// The number in a commit's name.
    pub fn number_of(name: &str) -> Option<u64> {
        name.rsplit('/').next()?.parse().ok()
    }

    /// The [`SavedMap`] for a cut in its interval.
    pub fn map_at(&self, cut: Time) -> Result<&Link> {
        let map = self.maps.iter().rfind(|(from, _)| *from <= cut);
        map.map(|(_, link)| link).ok_or_else(|| Flaw::Damaged.of(&Commit::name(self.number)))
    }

    /// Whether the cluster with this map may have come by way of its end. A clone, or a cluster whose disks have gone back,
    /// has begun with a cold start. That follows another start than the commit's, or found the ledgers to end earlier.
    pub fn is_in_history_of(&self, map: &Map) -> bool {
        self.start.is_none_or(|start| map.starts.has(start, self.end.time, |_| false))
    }

    /// Its end, by a clock that counts only the time which is known to have passed.
    pub fn elapsed(&self) -> Time {
        self.end.time - self.clocks.skipped
    }

    /// The log, the images, the maps and the code from before this time are not needed.
    pub fn data_expired(&self) -> Time {
        self.expired.max(self.condensed)
    }

    /// Whether its end can be restored.
    pub fn is_restorable(&self) -> bool {
        self.window.is_some_and(|window| window.latest == self.end)
    }

    /// Moves its end on, over a time in which nothing happened.
    pub fn extend_to(&mut self, end: Point) {
        if self.is_restorable() {
            self.window = self.window.map(|window| Window { latest: end, ..window });
        }
        self.end = end;
    }
}

impl Object for Commit {
    const FOLDER: &str = "catalog";
}

/// What has been copied of the rows that the stores have prepared for an import.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prepared {
    /// The import's id.
    pub import: Time,
    /// Nothing that has been or is being copied is named for an earlier time.
    pub since: Option<Time>,
    /// An [`ImageIndex`], whose snapshots say only when each part was copied.
    pub images: Option<Link>,
}

/// One ledger's part of a commit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LedgerPart {
    /// [`Entries`](super::Entries), in order.
    pub log: Vec<Link>,
    /// The time of its last entry or receipt in the backup, if that has any since `log_start`.
    pub last_entry: Option<Time>,
    /// Its receipts up to this time have had their life.
    pub forgotten: Time,
    /// Covers the dates in those receipts' keys. Each pair stands for `first < date <= second`.
    pub forgotten_dates: Vec<(Time, Time)>,
}

impl LedgerPart {
    /// Its `forgotten` and `forgotten_dates`, as a ledger has them.
    pub fn horizon(&self) -> Horizon {
        let dates = self.forgotten_dates.iter().map(|&(after, through)| Stretch { after, through });
        let dates = Dates::covering(dates, Duration::ZERO, Time::ZERO);
        Horizon { trimmed: Time::ZERO, forgotten: self.forgotten, dates }
    }

    /// How the copy of the ledger's log ends, if the commit ends at `end`.
    pub fn held(&self, end: Time) -> Held {
        let last = self.last_entry.unwrap_or(self.forgotten.min(end));
        Held { last, is_entry: self.last_entry.is_some(), matched_by: None }
    }
}

/// The receipts that the ledgers held when the log began.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReceiptIndex {
    /// Each ledger's [`Receipts`](super::Receipts), in order.
    pub ledgers: Vec<Vec<Link>>,
}

impl Object for ReceiptIndex {
    const FOLDER: &str = "indexes";
}

/// The newest image of each place that has one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ImageIndex {
    /// In order, and disjoint.
    pub images: Vec<Image>,
}

impl Object for ImageIndex {
    const FOLDER: &str = "indexes";
}

/// The rows of a span at one snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Image {
    /// The part of [`Contents::span`] that counts. Newer images have replaced the rest.
    pub span: Span,
    pub snapshot: Time,
    /// Its [`Contents`].
    pub contents: Link,
}

impl Image {
    /// The parts of it that lie in `spans`.
    pub fn within(&self, spans: &Spans) -> impl Iterator<Item = Image> {
        spans.within(self.span).map(|span| Image { span, ..self.clone() })
    }
}

/// What a store sent in one installment of a copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    /// All its rows lie in this.
    pub span: Span,
    /// The version of the stores' format that its frames are in.
    pub store_format: u8,
    /// The id and the time of each import that the store had taken in, which rows may refer to.
    pub imports: Vec<(Time, Time)>,
    /// [`Rows`], in order.
    pub rows: Vec<Link>,
    /// The size of all the frames.
    pub bytes: u64,
}

impl Object for Contents {
    const FOLDER: &str = "images";
}

/// A few frames of an image, in order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rows(pub Vec<ByteBuf>);

impl Object for Rows {
    const FOLDER: &str = "rows";
    const ENCODING: Encoding = Encoding::Packed;
}

/// The cluster's map, as of a change to its apps, keys or settings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedMap {
    /// Its secret is zeroed.
    pub map: Map,
    /// The [`Bundle`] of all the code that it names.
    pub code: BTreeMap<CodeId, Link>,
    /// The date at which the writer heard of the change. That may be long after the time from which it is made to hold.
    #[serde(default)]
    pub heard_ms: u64,
}

impl Object for SavedMap {
    const FOLDER: &str = "maps";
}

impl Object for Bundle {
    const FOLDER: &str = "code";
}
