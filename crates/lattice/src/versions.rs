use hence_causal::Stamp;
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
        Versions::revise_list(&mut self.0, value.clone(), op, origin);
    }

    /// Does the same to any list of puts, oldest first, whatever stands for their values.
    pub fn revise_list<T>(puts: &mut Vec<(Stamp, T)>, value: T, op: &Op, origin: &Origin) {
        if op.covers_others(origin, puts, |(stamp, _)| *stamp) {
            puts.retain(|(stamp, _)| !op.covers(origin, *stamp));
        }
        puts.pop_if(|(stamp, _)| *stamp == origin.stamp);
        puts.push((origin.stamp, value));
    }

    pub fn stamps(&self) -> impl Iterator<Item = Stamp> {
        self.0.iter().map(|(stamp, _)| *stamp)
    }

    pub fn values(&self) -> impl ExactSizeIterator<Item = &Json> + Clone {
        self.0.iter().map(|(_, value)| value)
    }
}
