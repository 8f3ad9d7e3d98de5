use causal::Stamp;
use serde::{Deserialize, Serialize};

use crate::{Json, Op, Origin};

/// A multi-value register: the puts that no later put has seen, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions(Vec<(Stamp, Json)>);

/// The puts must be oldest first.
impl FromIterator<(Stamp, Json)> for Versions {
    fn from_iter<I: IntoIterator<Item = (Stamp, Json)>>(puts: I) -> Versions {
        Versions(Vec::from_iter(puts))
    }
}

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
