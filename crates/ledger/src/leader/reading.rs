//! A stretch of the log, divided among the followers that want parts of it.
//!
//! Each id is hashed once, however many stores there are. Followers that want the same spans, as the
//! replicas of a range and all relays do, are given one share, which is encoded once.

use std::sync::Arc;

use hence_causal::Time;
use hence_lattice::{Place, Record, Span};
use hence_wire::message::publish::Shipment;
use hence_wire::message::replicate::Entry;

pub struct Reading<'a> {
    entries: &'a [Arc<Entry>],
    /// Of every id of every entry, in order. Left empty until some follower wants less than all.
    places: Vec<Place>,
    /// Where each entry's places end.
    ends: Vec<usize>,
    shares: Vec<(usize, Vec<Span>, Share)>,
}

#[derive(Clone, Default)]
pub struct Share {
    pub records: Shipment,
    pub bytes: usize,
}

impl<'a> Reading<'a> {
    pub fn of(entries: &'a [Arc<Entry>]) -> Reading<'a> {
        Reading { entries, places: Vec::new(), ends: Vec::new(), shares: Vec::new() }
    }

    /// The parts of the records later than `after` that lie in `spans`.
    pub fn share(&mut self, after: Time, spans: &[Span]) -> Share {
        let first = self.entries.partition_point(|entry| entry.time() <= after);
        if first == self.entries.len() {
            return Share::default();
        }
        if let Some((.., share)) = self.shares.iter().find(|(from, of, _)| *from == first && of == spans) {
            return share.clone();
        }
        let records: Vec<Arc<Record>> = if spans == [Span::ALL] {
            let records = self.entries[first..].iter().map(|entry| &entry.record);
            records.filter(|record| !record.writes.is_empty()).cloned().collect()
        } else {
            self.find_places();
            (first..self.entries.len()).filter_map(|index| self.part(index, spans)).collect()
        };
        let share =
            Share { bytes: records.iter().map(|record| record.weight()).sum(), records: records.into() };
        self.shares.push((first, spans.to_vec(), share.clone()));
        share
    }

    fn find_places(&mut self) {
        for entry in &self.entries[self.ends.len()..] {
            self.places
                .extend(entry.record.writes.iter().flat_map(|write| &write.ids).map(|id| Place::of(id)));
            self.ends.push(self.places.len());
        }
    }

    fn part(&self, index: usize, spans: &[Span]) -> Option<Arc<Record>> {
        let places = &self.places[index.checked_sub(1).map_or(0, |last| self.ends[last])..self.ends[index]];
        let mut wanted = places.iter().map(|&place| {
            spans
                .get(spans.partition_point(|span| span.last < place))
                .is_some_and(|span| span.contains(place))
        });
        // Most records touch one id, and are wanted whole or not at all: those need no copy.
        match wanted.clone().filter(|&wanted| wanted).count() {
            0 if !self.entries[index].record.is_bulk() => None,
            count if count == places.len() => Some(self.entries[index].record.clone()),
            _ => self.entries[index].record.filtered(|_, _| wanted.next() == Some(true)).map(Arc::new),
        }
    }
}
