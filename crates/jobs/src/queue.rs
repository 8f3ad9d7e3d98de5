//! Where jobs lie, and in what form. This is part of the disk format.

use std::fmt;

use hence_lattice::{Family, Json, Key, Op, Text, Write};
use hence_wire::message::dispatch::{Progress, Task};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// Level 1 stored sweeps for up to 31 s after the last date.
const LAST_FIELD: u64 = crate::MAX_DATE + 31_000;

/// One id of a hidden map. Ids are placed by their hashes, so an app's jobs are spread over all stores.
///
/// Jobs that wait for a date are in the odd buckets. All in the even ones are due, whatever the clocks say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Bucket(u16);

impl Bucket {
    const COUNT: u16 = 1 << 14;
    /// Every [`Bucket::index`] is below this.
    pub const INDEXES: usize = Bucket::COUNT as usize;

    pub fn all() -> impl Iterator<Item = Bucket> {
        (0..Bucket::COUNT).map(Bucket)
    }

    /// A failed job is not timed.
    pub fn of(job: Uuid, is_timed: bool) -> Bucket {
        Bucket((job.as_u128() as u16 % Bucket::COUNT) & !1 | u16::from(is_timed))
    }

    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }

    pub fn is_timed(self) -> bool {
        self.0 & 1 == 1
    }

    /// The two in which one job may lie.
    pub fn pair(self) -> [Bucket; 2] {
        [Bucket(self.0 & !1), Bucket(self.0 | 1)]
    }

    pub fn id(self) -> Text {
        format!("${:04x}", self.0).into()
    }

    pub fn with_id(id: &str) -> Option<Bucket> {
        u16::from_str_radix(id.strip_prefix('$')?, 16).ok().filter(|&it| it < Bucket::COUNT).map(Bucket)
    }

    pub fn key(self, family: Family) -> Key {
        Key { family, id: self.id() }
    }

    /// Puts a job in a field, or with `None` deletes the field.
    pub(crate) fn write(self, family: Family, field: impl fmt::Display, job: Option<Json>) -> Write {
        let op = Op::AssignField(field.to_string().into(), job);
        Write { family, op, ids: [self.id()].into() }
    }
}

/// Names one step of one job, within its bucket. They sort by date, as text too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Field {
    /// In milliseconds since 1970.
    pub at: u64,
    pub job: Uuid,
    pub step: u64,
}

impl Field {
    pub fn parse(text: &str) -> Option<Field> {
        let (at, rest) = text.split_once('/')?;
        let (job, step) = rest.split_once('/')?;
        let at = at.parse().ok().filter(|&at| at <= LAST_FIELD)?;
        Some(Field { at, job: job.parse().ok()?, step: step.parse().ok()? })
    }

    /// A page after this text begins with this field, if the bucket has it.
    pub fn just_before(self) -> Text {
        format!("{:016}/{}", self.at, self.job).into()
    }
}

impl fmt::Display for Field {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.just_before(), self.step)
    }
}

/// A field's value.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Stored {
    pub task: Task,
    #[serde(default, skip_serializing_if = "is_new")]
    pub progress: Progress,
    /// Only in `$failed`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure: Option<LastFailure>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct LastFailure {
    /// How many steps the job has taken.
    pub steps: u64,
    pub at: u64,
    pub message: String,
    /// That of an `AppError`.
    pub data: Option<Json>,
}

fn is_new(progress: &Progress) -> bool {
    *progress == Progress::default()
}

impl Stored {
    /// `None` for what only an import can have put there.
    pub fn parse(json: &str) -> Option<Stored> {
        serde_json::from_str(json).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_has_been_stored_still_reads() {
        let name = "0001800000000000/6fa459ea-ee8a-4ca4-894e-db77e160355e/3";
        let field = Field::parse(name).unwrap();
        assert_eq!((field.at, field.step, field.to_string()), (1_800_000_000_000, 3, name.into()));
        assert_eq!([false, true].map(|is_timed| Bucket::of(field.job, is_timed).id()), ["$355e", "$355f"]);
        for json in [
            r#"{"task":{"function":"f","arguments":"[\"\\ud800\"]","user":null}}"#,
            concat!(
                r#"{"task":{"function":"f","arguments":"1","user":{"id":"ada","claims":"{}"}},"#,
                r#""progress":{"guard":"00000000-0000-0000-0000-000000000007","moves":1,"tries":2},"#,
                r#""failure":{"steps":10,"at":5,"message":"no","data":"{}"}}"#
            ),
        ] {
            assert_eq!(&*crate::to_json(&Stored::parse(json).unwrap()), json);
        }
    }

    #[test]
    fn fields_sort_as_their_names_do() {
        let fields = [(9, 2), (9, 16), (10, 1), (crate::MAX_DATE, 0)].map(|(at, job)| Field {
            at,
            job: Uuid::from_u128(job),
            step: 10,
        });
        let names = fields.map(|field| [field.just_before().to_string(), field.to_string()]);
        assert!(fields.is_sorted() && names.as_flattened().is_sorted());
    }
}
