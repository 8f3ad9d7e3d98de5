//! The serving machines that have lately gone, and whose places no others have taken. `hence upgrade wait` waits for these.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hence_wire::Moment;
use hence_wire::map::{Map, Node, NodeId};

/// After this long, a machine is taken to have gone for good.
const REMEMBERED: Duration = Duration::from_secs(3600);
const MOST: usize = 4096;

/// The oldest first.
#[derive(Default)]
pub struct Vacancies(VecDeque<Vacancy>);

struct Vacancy {
    guest: NodeId,
    node: Arc<Node>,
    since: Moment,
}

impl Vacancies {
    pub fn open(&mut self, guest: NodeId, node: Arc<Node>, now: Moment) {
        if self.0.len() == MOST {
            self.0.pop_front();
        }
        self.0.push_back(Vacancy { guest, node, since: now });
    }

    /// A newcomer takes the place of its namesake, or else of the last to leave its zone that had its roles.
    pub fn fill(&mut self, newcomer: &Node) {
        let is_alike =
            |it: &Vacancy| it.node.zone == newcomer.zone && it.node.roles.keys().eq(newcomer.roles.keys());
        let namesake = self.0.iter().rposition(|it| it.node.name == newcomer.name);
        if let Some(place) = namesake.or_else(|| self.0.iter().rposition(is_alike)) {
            self.0.remove(place);
        }
    }

    /// An operator has said that this guest is not to come back.
    pub fn cancel(&mut self, guest: NodeId) {
        self.0.retain(|it| it.guest != guest);
    }

    /// Drops the old ones, and those of machines that have come back with more roles, and so are in the map.
    pub fn sweep(&mut self, map: &Map, now: Moment) {
        if !self.0.is_empty() {
            let names = std::collections::BTreeSet::from_iter(map.nodes.values().map(|node| &node.name));
            self.0.retain(|it| now.since(it.since) < REMEMBERED && !names.contains(&it.node.name));
        }
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }
}
