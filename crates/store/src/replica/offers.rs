//! The sources of copies that are not stores: commands that have rebuilt some spans from a backup.

use std::collections::BTreeMap;

use hence_lattice::Span;
use hence_lattice::spans::Spans;
use hence_wire::{Io, Peer};

/// What each command that is connected has offered.
#[derive(Default)]
pub struct Offers(BTreeMap<Peer, Spans>);

impl Offers {
    /// Replaces whatever that peer has offered before.
    pub fn note(&mut self, peer: Peer, spans: Vec<Span>) {
        let spans = spans.into_iter().filter(|span| span.first <= span.last).collect();
        if self.0.insert(peer, spans).is_none() {
            tracing::info!("a command offers rows that it has rebuilt from a backup");
        }
    }

    pub fn withdraw(&mut self, peer: Peer) {
        self.0.remove(&peer);
    }

    /// A command to ask for some of `spans`. It is `None` if it is the stores' turn, which comes as often as each
    /// command's: one that is frozen must not keep a copy from its other sources.
    pub fn pick(&self, spans: &Spans, io: &mut dyn Io) -> Option<Peer> {
        let useful =
            Vec::from_iter(self.0.iter().filter(|(_, offered)| spans.iter().any(|it| offered.overlaps(it))));
        if useful.is_empty() {
            return None;
        }
        useful.get(io.random() as usize % (useful.len() + 1)).map(|(peer, _)| **peer)
    }
}
