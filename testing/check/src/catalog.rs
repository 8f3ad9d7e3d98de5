//! A catalog that `hence import` replaces again and again, while clients browse it and count their visits.
//!
//! Each import is a *generation*: it gives every key that number, in every kind of family, and sets the
//! visits back to none. The functions are in `app/witness/catalog.ts`.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::history::Micros;

/// Enough to span many ranges, and for most to be in no cache.
pub const ITEMS: u32 = 20_000;
/// The first items, which have a key in every kind of family, and which caches and memos always hold.
pub const HOT_ITEMS: u32 = 8;

/// One generation's commands, from the start of the first to the end of the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Import {
    pub generation: i64,
    pub began: Micros,
    pub ended: Micros,
    pub outcome: Outcome,
}

/// What the operator was told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Outcome {
    Done,
    /// The input had a bad line, and the import was then given up.
    Aborted,
    Unknown,
}

/// A 200 from `browse` or `visit`. A session makes one after another, and always sends its token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Browsing {
    /// `None` for a request without a token.
    pub session: Option<usize>,
    /// The number of the visit that this request made. Only one session visits, counting from 1.
    pub visit: Option<i64>,
    pub began: Micros,
    pub ended: Micros,
    pub page: Page,
}

/// What a request read, before it wrote anything.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    /// The distinct generations of all the keys that it read.
    pub generations: Vec<i64>,
    /// How many visits there have been since the import, by a counter, a memo, a set, a feed and merged feeds.
    pub visits: Vec<i64>,
    /// The number of the last of them, or 0.
    pub last: i64,
}

/// Writes the input of one generation.
pub fn write_input(path: &Path, catalog: &str, generation: i64) -> Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    let mut line = |family: &str, id: &str, value: Value| {
        writeln!(file, "{}", json!({"family": family, "id": id, "value": value}))
    };
    for item in 0..ITEMS {
        let id = format!("{catalog}/{item}");
        line("items", &id, json!({"generation": generation, "padding": format!("{item:x<100}")}))?;
        if item < HOT_ITEMS {
            line("itemVersions", &id, json!([generation]))?;
            line("itemCounts", &id, json!(generation))?;
            // Negative, so that a merge with the older value would keep the older value.
            line("itemMaxima", &id, json!(-generation))?;
            line("itemSets", &id, json!([generation.to_string()]))?;
            line("itemMaps", &id, json!({generation.to_string(): generation}))?;
            line("itemFeeds", &id, json!([generation]))?;
        }
    }
    line("visitCount", catalog, json!(0))?;
    line("visitSet", catalog, json!([]))?;
    line("visitFeed", catalog, json!([]))?;
    (0..3).try_for_each(|lane| line("visitLanes", &format!("{catalog}/{lane}"), json!([])))?;
    line("lastVisit", catalog, json!(0))?;
    Ok(file.flush()?)
}
