//! A range's entry in the map: the stores that hold it, and those that it is moving between.

use hence_causal::Time;
use hence_lattice::{Place, Span};
use serde::{Deserialize, Serialize};

use super::NodeId;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Range {
    pub span: Span,
    /// The stores that answer for it. None leads.
    pub replicas: Vec<NodeId>,
    /// Stores that are copying it.
    pub joining: Vec<Move>,
    /// Former replicas, which still answer for the snapshots that their successors lack.
    pub leaving: Vec<NodeId>,
    /// The newest replica has no history below this.
    pub handover: Time,
}

impl Range {
    pub fn new(span: Span, replicas: Vec<NodeId>) -> Range {
        Range { span, replicas, joining: Vec::new(), leaving: Vec::new(), handover: Time::ZERO }
    }

    /// Finds a place among ranges that are in order.
    pub fn containing(place: Place, ranges: &[Range]) -> Option<&Range> {
        ranges.get(ranges.partition_point(|range| range.span.last < place))
    }

    /// Whether `node` must have a copy: it is a replica, or is to become one.
    pub fn needs(&self, node: NodeId) -> bool {
        self.replicas.contains(&node) || self.joining.iter().any(|joining| joining.to == node)
    }

    /// Whether `node` has any part in it.
    pub fn involves(&self, node: NodeId) -> bool {
        self.needs(node) || self.leaving.contains(&node)
    }
}

/// `to` takes the place of the replica `from` once it has a whole copy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move {
    pub from: NodeId,
    pub to: NodeId,
    /// The store that `to` first asks for the copy. Placement spreads these, so that none sends too many.
    pub source: NodeId,
    /// The last version of the map before the move. What `to` said by then does not count.
    pub after: u64,
    /// It was begun because `from` was down, so it is called off if that comes back with its copy.
    #[serde(default)]
    pub is_for_absence: bool,
}
