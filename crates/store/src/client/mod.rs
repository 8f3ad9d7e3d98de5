//! What an operator's commands ask of stores. Each is a machine to drive until it has an `outcome`.

mod errand;
mod list;
mod lookup;
mod lost;
mod scan;
mod verify;

pub use list::List;
pub use lookup::Lookup;
pub use lost::Lost;
pub use scan::{Page, Scan, ScanFailure};
pub use verify::{Findings, Verify};
