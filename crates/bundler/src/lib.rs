//! Turns a folder of TypeScript into a bundle.

use std::path::Path;

use wire::map::Manifest;
use wire::message::invoke::Bundle;

/// The types of the `hence` module, for editors and `tsc`.
pub const DECLARATIONS: &str = "";

/// Why an app cannot be deployed, as one line that begins with the file and line at fault.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);

/// Compiles `folder/index.ts` (or `index.js`) with all that it imports, and runs its top level to
/// learn what it exports.
pub fn bundle(_folder: &Path) -> Result<(Bundle, Manifest), Error> {
    Err(Error("bundling is not written yet".into()))
}
