//! The seven kinds of value, and the records that change them.
//!
//! The state of a key is a base plus a set of deltas, each named by its record's stamp. Two states
//! merge by union ([`Deltas`]), so records may arrive in any order, any number of times. The value
//! is the fold of that set in stamp order ([`Value::apply`]), and once a frontier says that no
//! earlier delta can still come, the fold replaces the deltas. That is why a stored value needs no
//! tombstones and nothing for each writer.
//!
//! A [`Value`] may be a part of a large collection. It knows which [`Selector`]s it can answer, and
//! stays right about that as deltas are applied to it. A value of any kind may have a [`Life`], which says when it expires.

mod change;
mod counter;
mod dates;
mod deltas;
mod elements;
pub mod feed;
mod json;
mod key;
mod life;
mod limits;
mod origin;
mod packed_map;
mod part;
mod prefetch;
mod record;
mod set;
pub mod spans;
mod value;
mod versions;

pub use change::Change;
pub use counter::Count;
pub use dates::MAX_DATES;
pub use deltas::Deltas;
pub use elements::{Element, Elements, Stretch};
pub use feed::{Feed, Order};
pub use json::Json;
pub use key::{Family, Key, Kind, Place, Span, Tag};
pub use life::{Dating, Effect, Life, MAX_LATENESS, put_dates_first};
pub use limits::{MAX_JSON_DEPTH, MAX_NAME_BYTES, MAX_READ_BYTES, MAX_WRITE_BYTES, max_value_bytes};
pub use origin::Origin;
pub use packed_map::PackedMap;
pub use part::{Items, Part};
pub use prefetch::{prefetch, prefetch_whole};
pub use record::{Op, Record, Salvage, Write};
pub use set::Adds;
pub use value::{Selector, Value};
pub use versions::Versions;

/// An id, member, field or name. Short ones need no allocation.
pub type Text = compact_str::CompactString;
