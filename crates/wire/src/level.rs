//! Levels, which let two neighbouring releases run in one cluster.
//!
//! A **level** names the messages and formats of one release. A build knows its own level and the one before. The
//! [map](crate::map::Map::level) says which the cluster is at, and only `hence upgrade finalise` raises that.
//!
//! **Nothing of a level is sent or stored until the cluster has reached it.** So until then the older build can take any node's place.
//!
//! **A process that has heard anything of a level speaks that level.** Each map, greeting and frame passes on that the cluster has
//! [reached](reach) it. So what a process forwards loses no field, even if it has no map, or an old one.

use std::cell::Cell;
use std::fmt;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use serde::de::{Error, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u8);

/// This release's level. docs/internals/levels.md says when to raise it.
const RELEASE: u8 = 2;
/// The level of the stand-in for the next release, which tests upgrade to.
#[cfg(feature = "next-level")]
pub const NEXT: u8 = RELEASE + 1;

impl Level {
    /// That of a map from before there were levels.
    pub const FIRST: Level = Level(1);
    pub const NEWEST: Level = Level(RELEASE + cfg!(feature = "next-level") as u8);
    pub const OLDEST: Level = if Level::NEWEST.0 > 1 { Level(Level::NEWEST.0 - 1) } else { Level::FIRST };

    pub fn is_known(self) -> bool {
        (Level::OLDEST..=Level::NEWEST).contains(&self)
    }

    /// Runs `code`, in which values are encoded and decoded at this level. Elsewhere they are at the newest.
    #[inline]
    pub fn apply<T>(self, code: impl FnOnce() -> T) -> T {
        let outer = IN_FORCE.replace(self);
        let result = code();
        IN_FORCE.set(outer);
        result
    }

    pub(crate) fn in_force() -> Level {
        IN_FORCE.get()
    }

    /// Decodes a map's level, and has the rest of the map decoded at it. A build must never take a map of a later level, as it would
    /// write that back without the fields that it does not know.
    pub(crate) fn of_map<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Level, D::Error> {
        let level = Level::deserialize(deserializer)?;
        if level > Level::NEWEST {
            return Err(D::Error::custom(UnknownLevel(level)));
        }
        IN_FORCE.set(level);
        Ok(level)
    }
}

impl Default for Level {
    fn default() -> Level {
        Level::NEWEST
    }
}

impl fmt::Display for Level {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "level {}", self.0)
    }
}

/// The cluster is at a level that this build does not know.
#[derive(Debug, thiserror::Error)]
#[error("the cluster is at {0}, and this build {advice}", advice = if *.0 > Level::NEWEST {
    format!("knows none above {}: use the release that the upgrade was finalised with", Level::NEWEST)
} else {
    format!("knows none below {}: upgrade one release at a time, and finalise each", Level::OLDEST)
})]
pub struct UnknownLevel(pub Level);

thread_local! {
    static IN_FORCE: Cell<Level> = const { Cell::new(Level::NEWEST) };
}

/// Zero until this process has heard of any.
static REACHED: AtomicU8 = AtomicU8::new(0);

/// The highest level that this process knows its cluster to have reached. While it knows of none, it speaks the oldest.
pub fn reached() -> Option<Level> {
    Some(Level(REACHED.load(Relaxed))).filter(|level| level.0 > 0)
}

/// Notes that this process's cluster has reached a level.
#[inline]
pub fn reach(level: Level) {
    if reached() < Some(level) && level.is_known() {
        REACHED.fetch_max(level.0, Relaxed);
    }
}

/// A field, or the contents of an enum's last variant, that `LEVEL` has added.
///
/// Below that level a field takes no bytes, and arrives as its default. Such a variant must not be sent at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Since<const LEVEL: u8, T>(pub T);

/// The name by which the [shape](crate::shape) of a type tells a part that is left out.
pub(crate) const ABSENT: &str = "absent at this level";

impl<const LEVEL: u8, T: Serialize> Serialize for Since<LEVEL, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // JSON names its fields, and an older build passes over those that it does not know.
        if serializer.is_human_readable() || Level::in_force() >= Level(LEVEL) {
            self.0.serialize(serializer)
        } else {
            serializer.serialize_unit_struct(ABSENT)
        }
    }
}

impl<'de, const LEVEL: u8, T: Deserialize<'de> + Default> Deserialize<'de> for Since<LEVEL, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() || Level::in_force() >= Level(LEVEL) {
            T::deserialize(deserializer).map(Since)
        } else {
            deserializer.deserialize_unit_struct(ABSENT, Nothing).map(|()| Since::default())
        }
    }
}

struct Nothing;

impl Visitor<'_> for Nothing {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("nothing")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::Map;

    #[test]
    fn a_field_is_left_out_below_its_level() {
        type Later = (u8, Since<9, String>, u8);
        let value: Later = (1, Since("new".into()), 2);
        let bytes = Level(8).apply(|| postcard::to_stdvec(&value)).unwrap();
        assert_eq!(bytes, postcard::to_stdvec(&(1u8, 2u8)).unwrap());
        assert_eq!(Level(8).apply(|| postcard::from_bytes::<Later>(&bytes)), Ok((1, Since::default(), 2)));
        assert_eq!(Level(9).apply(|| postcard::from_bytes(&postcard::to_stdvec(&value)?)), Ok(value));
    }

    #[test]
    fn a_maps_level_holds_only_within_it_and_a_later_one_is_refused() {
        type Both = (Map, Since<9, u8>);
        let round_trip = |both: &Both| Level(9).apply(|| postcard::from_bytes(&postcard::to_stdvec(both)?));
        let mut both = (Map::new([0; 32], Default::default()), Since(7));
        assert_eq!(round_trip(&both), Ok(both.clone()));
        both.0.level.0 += 1;
        assert!(round_trip(&both).is_err());
    }
}
