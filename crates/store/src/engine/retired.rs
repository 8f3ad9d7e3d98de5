//! What earlier releases noted in a manifest while an operator gave up data. The format is positional, so these types
//! must stay as they are for the fields after them to be found. Nothing writes them any more.

use std::collections::BTreeMap;

use hence_causal::{LedgerId, Time};
use hence_wire::map::NodeId;
use serde::{Deserialize, Serialize};

/// The time of each ledger's newest record in some rows.
pub type Newest = (Time, BTreeMap<LedgerId, Time>);

/// For each set of rows that was set aside: the last import before a discard, and the stores that lent to a salvage.
pub type ThirdAppendix = (Vec<Option<Time>>, Vec<Vec<(Time, NodeId)>>);

/// Whether rows that were set aside were what any replica had at their time.
#[derive(PartialEq, Serialize, Deserialize)]
pub enum Standing {
    Agreed,
    Disputed(u32),
    Chosen(Time, Option<Time>),
}
