//! Keeps live queries, which hold a connection for as long as their page is open, from taking all of a worker's.
//!
//! Only connections that have shown a credential are counted, as the others are closed when room is needed.

use std::collections::BTreeMap;

use super::calls::slot_of;
use crate::Ticket;

pub struct WaitingPlaces {
    /// The calls that wait, by the slots of their connections.
    taken: BTreeMap<usize, Vec<Ticket>>,
    most: usize,
}

impl WaitingPlaces {
    /// An eighth of the connections are left for other calls and health checks.
    pub fn among(connections: usize) -> WaitingPlaces {
        WaitingPlaces { taken: BTreeMap::new(), most: connections - connections / 8 }
    }

    pub fn has_room_for(&self, slot: usize) -> bool {
        self.taken.len() < self.most || self.taken.contains_key(&slot)
    }

    pub fn take(&mut self, ticket: Ticket) {
        self.taken.entry(slot_of(ticket)).or_default().push(ticket);
    }

    /// Takes word that a call has been answered, as each is even if its connection has closed.
    pub fn release(&mut self, ticket: Ticket) {
        let Some(tickets) = self.taken.get_mut(&slot_of(ticket)) else { return };
        tickets.retain(|&other| other != ticket);
        if tickets.is_empty() {
            self.taken.remove(&slot_of(ticket));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::calls::new_ticket;
    use super::*;

    #[test]
    fn waits_leave_connections_free_and_share_those_that_they_have() {
        let mut places = WaitingPlaces::among(8);
        (0..7).for_each(|slot| places.take(new_ticket(1, 0, slot)));
        assert!(!places.has_room_for(7) && places.has_room_for(0));
        places.take(new_ticket(2, 0, 0));
        [1, 3].into_iter().for_each(|serial| places.release(new_ticket(serial, 0, 0)));
        assert!(!places.has_room_for(7));
        places.release(new_ticket(2, 0, 0));
        assert!(places.has_room_for(7));
    }
}
