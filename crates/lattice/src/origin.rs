use hence_causal::{Stamp, Time, View};
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::MAX_LATENESS;

/// Comes first in an encoded origin that has a time. No record has so low a stamp. One without a time is only its
/// stamp and its view, as in the logs and backups of earlier releases.
const TIMED: Stamp = Stamp(1);

/// Which record an op is in, what its request had seen, and when that was made.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Origin {
    pub stamp: Stamp,
    pub view: View,
    /// The request's `ctx.now()`, or zero if no request made the record.
    pub now: Time,
}

impl Origin {
    /// That of a record which carries no time.
    pub fn new(stamp: Stamp, view: View) -> Origin {
        Origin { stamp, view, now: Time::ZERO }
    }

    /// The same, for ops that do not depend on what their writer had seen.
    pub fn without_view(&self) -> Origin {
        Origin { view: View::default(), ..*self }
    }

    /// The time at which its ops are judged against their keys' dates.
    #[inline]
    pub fn time(&self) -> Time {
        match self.stamp < Stamp::FIRST_PROVISIONAL {
            true => self.now.max(self.stamp.time() - MAX_LATENESS),
            false => self.now,
        }
    }

    /// When its record was saved. One that has yet to be counts as saved at its request's time.
    #[inline]
    pub(crate) fn saved(&self) -> Time {
        if self.stamp < Stamp::FIRST_PROVISIONAL { self.stamp.time() } else { self.now }
    }

    /// Whether an op from here had seen an op from `stamp` that is folded before it.
    pub fn saw(&self, stamp: Stamp) -> bool {
        stamp == self.stamp || self.view.contains(stamp)
    }

    /// The token of a session that has written this record.
    pub fn token(&self) -> View {
        let mut token = self.view.clone();
        token.extend([self.stamp]);
        token
    }
}

impl Serialize for Origin {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.now {
            Time::ZERO => (self.stamp, &self.view).serialize(serializer),
            now => (TIMED, now, self.stamp, &self.view).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Origin {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Origin, D::Error> {
        deserializer.deserialize_tuple(4, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Origin;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a record's origin")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Origin, A::Error> {
        fn next<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(fields: &mut A) -> Result<T, A::Error> {
            fields.next_element()?.ok_or_else(|| de::Error::custom("an origin ends early"))
        }
        let (now, stamp) = match next(&mut fields)? {
            TIMED => (next(&mut fields)?, next(&mut fields)?),
            stamp => (Time::ZERO, stamp),
        };
        Ok(Origin { stamp, view: next(&mut fields)?, now })
    }
}
