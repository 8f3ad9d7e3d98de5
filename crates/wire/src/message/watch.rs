//! An executor reads through its relay, which from then on sends it the changes to those keys.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Watch {}
