//! Point-in-time recovery from a backup: of a whole new cluster, or of the rows that a running one has lost.
//!
//! Both are one mechanism. A **restore** founds a cluster that has lost everything up to the cut, and repairs it.
//!
//! ```text
//!             ┌─ images, log ─► rebuild_rows ─► Supply ─ ordinary copies ─► stores
//!   backup ───┼─ receipts ────────────────────► Supply ─ ordinary pieces ─► ledgers      a restore only
//!             └─ apps, keys ──► first_map ────────────────────────────────► registry     a restore only
//! ```
//!
//! Only the command reads the backup, and nodes get it over their usual connections. So it makes no difference where
//! they run or how many they are, and any of them may fail meanwhile.
//!
//! Nothing here has to finish for the cluster to be safe. A store answers only for rows that it has, and a ledger
//! judges nothing without all its receipts. Those are sent last, so an interrupted restore serves no request.

mod error;
mod first_map;
mod holders;
mod receipts;
mod repair;
mod rows;
mod supply;

pub use error::{Error, Result};
pub use first_map::first_map;
pub use receipts::check_receipts;
pub use repair::{LogMatch, plan_repair};
pub use rows::rebuild_rows;
pub use supply::{Progress, Supply};
