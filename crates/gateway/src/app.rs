//! What a gateway keeps for one app: its executors, and a lane for each function.
//!
//! Functions differ in cost and in what they wait for. With a lane each, writes that wait for a ledger
//! hold up no read, and a flood of one dear function is refused while the others are served.

use std::time::Duration;

use lattice::Text;
use wire::Moment;
use wire::message::control::Demand;
use wire::message::invoke::Request;

use crate::backlog::Backlog;
use crate::patience::Patience;
use crate::reach::Reach;
use crate::throttle::Throttle;

/// For the arguments of all an app's requests at one gateway, whether queued or running.
const MAX_BYTES: usize = 256 << 20;
const DEMAND_WHILE_NONE: Duration = Duration::from_millis(50);

pub struct Lane {
    function: Text,
    mutation: bool,
    pub throttle: Throttle,
    pub backlog: Backlog,
    pub patience: Patience,
}

impl Lane {
    fn admit(&mut self, now: Moment) -> bool {
        self.patience.called(now);
        let patience = self.patience.at(now);
        (self.throttle.patience, self.backlog.patience) = (patience, patience);
        self.backlog.admit(now)
    }
}

#[derive(Default)]
pub struct App {
    pub reach: Reach,
    /// None is ever removed, so a request can keep its lane's number.
    pub lanes: Vec<Lane>,
    bytes: usize,
    /// Calls since the last report of demand, and when that was.
    calls: u32,
    reported: Option<Moment>,
}

impl App {
    /// Counts a request in and returns its lane, unless it is to be refused.
    pub fn admit(&mut self, request: &Request, now: Moment) -> Option<usize> {
        self.calls = self.calls.saturating_add(1);
        let (function, mutation) = (&request.function, request.key.is_some());
        let known =
            self.lanes.iter().position(|lane| lane.function == *function && lane.mutation == mutation);
        let lane = known.unwrap_or_else(|| {
            let (throttle, backlog) = (Throttle::new(mutation, now), Backlog::default());
            self.lanes.push(Lane {
                function: function.clone(),
                mutation,
                throttle,
                backlog,
                patience: Patience::default(),
            });
            self.lanes.len() - 1
        });
        let bytes = self.bytes + request.arguments.len();
        (bytes <= MAX_BYTES && self.lanes[lane].admit(now)).then(|| {
            self.bytes = bytes;
            lane
        })
    }

    /// Counts a request out.
    pub fn release(&mut self, request: &Request, lane: usize) {
        self.bytes -= request.arguments.len();
        self.lanes[lane].backlog.release();
    }

    pub fn queued(&self) -> usize {
        self.lanes.iter().map(|lane| lane.backlog.queued()).sum()
    }

    /// Of the lanes whose throttles have room, the one whose head has waited the longest.
    pub fn next_lane(&mut self, now: Moment) -> Option<usize> {
        let heads = self.lanes.iter_mut().enumerate().filter_map(|(number, lane)| {
            let (_, arrived) = lane.backlog.front()?;
            lane.throttle.has_room(now).then_some((arrived, number))
        });
        heads.min().map(|(_, number)| number)
    }

    pub fn demand(&mut self, name: &Text, every: Duration, now: Moment) -> Option<Demand> {
        let held = self.queued();
        let period = if held > 0 && self.reach.is_empty() { DEMAND_WHILE_NONE } else { every };
        let is_due = self.reported.is_none_or(|reported| now.since(reported) >= period);
        (is_due && (self.calls > 0 || self.lanes.iter().any(|lane| lane.backlog.requests() > 0))).then(|| {
            self.reported = Some(now);
            Demand { app: name.clone(), requests: std::mem::take(&mut self.calls), held: held as u32 }
        })
    }
}
