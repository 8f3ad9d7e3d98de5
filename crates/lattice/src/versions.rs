use causal::Stamp;
use serde::{Deserialize, Serialize};

use crate::{Json, Op, Origin};

/// A multi-value register: the puts that no later put has seen, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions(Vec<(Stamp, Json)>);

impl Versions {
    /// Adds the value that `op` puts, in place of those that it covers.
    pub(crate) fn revise(&mut self, value: &Json, op: &Op, origin: &Origin) {
        self.0.retain(|(stamp, _)| !op.covers(origin, *stamp));
        self.0.push((origin.stamp, value.clone()));
    }

    pub fn values(&self) -> impl ExactSizeIterator<Item = &Json> + Clone {
        self.0.iter().map(|(_, value)| value)
    }
}
