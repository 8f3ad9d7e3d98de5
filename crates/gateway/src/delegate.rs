//! A gateway's turn at asking its group for a controller: see [`hence_wire::message::floors`].
//!
//! **It passes on only what each gateway has said itself**, and says nothing of one that is silent.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_wire::message::floors::{FloorReport, Floors, Round};
use hence_wire::{Address, Io, Moment, Peer};

/// A barrier needs every gateway's report, so a part of them is worth sending only if the rest must come by another way.
const TIMEOUT: Duration = Duration::from_millis(150);

struct Gathering {
    reports: Vec<FloorReport>,
    expected: usize,
    due: Moment,
}

/// The reports that have yet to be sent to each controller.
#[derive(Default)]
pub struct Delegate(BTreeMap<Address, Gathering>);

impl Delegate {
    /// Asks the `others`. What it has of this controller's last round is sent as it is.
    pub fn begin(
        &mut self,
        controller: Address,
        round: Round,
        own: FloorReport,
        others: &[Address],
        io: &mut dyn Io,
    ) {
        others.iter().for_each(|&other| io.send(Peer::At(other), Floors::Raise { controller, round }.into()));
        let gathering = Gathering { reports: vec![own], expected: 1 + others.len(), due: io.now() + TIMEOUT };
        if let Some(last) = self.0.insert(controller, gathering) {
            io.send(Peer::At(controller), Floors::Reports(last.reports).into());
        }
    }

    /// One that comes too late is dropped, as a later round will have asked again.
    pub fn hear(&mut self, controller: Address, report: FloorReport) {
        self.0.entry(controller).and_modify(|gathering| gathering.reports.push(report));
    }

    /// Sends what is complete or overdue. Returns when more will be.
    pub fn poll(&mut self, now: Moment, io: &mut dyn Io) -> Moment {
        let is_over = |_: &Address, it: &mut Gathering| it.reports.len() >= it.expected || now >= it.due;
        for (controller, gathering) in self.0.extract_if(.., is_over) {
            io.send(Peer::At(controller), Floors::Reports(gathering.reports).into());
        }
        self.0.values().map(|gathering| gathering.due).min().unwrap_or(Moment::NEVER)
    }
}
