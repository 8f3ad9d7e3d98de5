//! A gateway's turn at asking its group for a controller: see [`hence_wire::message::floors`].
//!
//! **It passes on only what each gateway has said itself**, and says nothing of one that is silent.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_wire::message::floors::{FloorReport, Floors, Round};
use hence_wire::{Address, Io, Moment, Peer};

/// A barrier needs every gateway's report, so a part of them is worth sending only if the rest must come by another way.
const TIMEOUT: Duration = Duration::from_millis(150);

/// A gateway that has been in none of its rounds for this long has left the group, and the link to it is closed.
const LINK_LASTS: Duration = Duration::from_secs(5);

struct Gathering {
    reports: Vec<FloorReport>,
    expected: usize,
    due: Moment,
}

#[derive(Default)]
pub struct Delegate {
    /// The reports that have yet to be sent to each controller.
    gatherings: BTreeMap<Address, Gathering>,
    /// When each gateway that it has a link to was last asked.
    asked: BTreeMap<Address, Moment>,
}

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
        let now = io.now();
        self.asked.extend(others.iter().map(|&other| (other, now)));
        self.close_idle_links(now, io);
        let gathering = Gathering { reports: vec![own], expected: 1 + others.len(), due: io.now() + TIMEOUT };
        if let Some(last) = self.gatherings.insert(controller, gathering) {
            io.send(Peer::At(controller), Floors::Reports(last.reports).into());
        }
    }

    pub fn close_idle_links(&mut self, now: Moment, io: &mut dyn Io) {
        for (former, _) in self.asked.extract_if(.., |_, asked| now.since(*asked) > LINK_LASTS) {
            io.close(Peer::At(former));
        }
    }

    /// One that comes too late is dropped, as a later round will have asked again.
    pub fn hear(&mut self, controller: Address, report: FloorReport) {
        self.gatherings.entry(controller).and_modify(|gathering| gathering.reports.push(report));
    }

    /// Sends what is complete or overdue. Returns when more will be.
    pub fn poll(&mut self, now: Moment, io: &mut dyn Io) -> Moment {
        let is_over = |_: &Address, it: &mut Gathering| it.reports.len() >= it.expected || now >= it.due;
        for (controller, gathering) in self.gatherings.extract_if(.., is_over) {
            io.send(Peer::At(controller), Floors::Reports(gathering.reports).into());
        }
        self.gatherings.values().map(|gathering| gathering.due).min().unwrap_or(Moment::NEVER)
    }
}
