//! What a gateway keeps for one app: its executors, and two lanes for each function.

use std::time::Duration;

use lattice::Text;
use wire::Moment;
use wire::message::control::Demand;
use wire::message::invoke::Request;

use crate::lane::Lane;
use crate::reach::Reach;

/// For all an app's requests at one gateway, whether queued or running.
const MAX_BYTES: usize = 256 << 20;
/// What a request holds besides its arguments.
const REQUEST_BYTES: usize = 2 << 10;
const DEMAND_WHILE_NONE: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct App {
    pub reach: Reach,
    /// Each function's warm lane, and then its cold one. None is ever removed, so a request can keep
    /// its lane's number.
    pub lanes: Vec<Lane>,
    /// The sum of the lanes' deficits.
    pub deficit: u64,
    bytes: usize,
    /// Calls since the last report of demand, and when that was.
    calls: u32,
    reported: Option<Moment>,
}

impl App {
    /// Counts a call, and returns the number of its lane.
    pub fn lane_for(&mut self, request: &Request, is_cold: bool, now: Moment) -> usize {
        self.calls = self.calls.saturating_add(1);
        let (function, is_mutation) = (&request.function, request.key.is_some());
        let is_its = |lane: &Lane| lane.is_mutation == is_mutation && lane.function == *function;
        let warm = self.lanes.iter().step_by(2).position(is_its).map_or(self.lanes.len(), |pair| 2 * pair);
        if warm == self.lanes.len() {
            self.lanes
                .extend([false, true].map(|is_cold| Lane::new(function.clone(), is_mutation, is_cold, now)));
        }
        warm + usize::from(is_cold)
    }

    /// Whether there is the memory to hold a request.
    pub fn can_hold(&self, request: &Request) -> bool {
        self.bytes + request.arguments.len() <= MAX_BYTES
    }

    /// Counts a request in.
    pub fn hold(&mut self, request: &Request, lane: usize) {
        self.bytes += REQUEST_BYTES + request.arguments.len();
        self.lanes[lane].deficit += 1;
        self.deficit += 1;
    }

    /// Counts a request out. One that was not served stays in the deficit.
    pub fn release(&mut self, request: &Request, lane: usize, was_served: bool) {
        self.bytes -= REQUEST_BYTES + request.arguments.len();
        self.lanes[lane].deficit -= u64::from(was_served);
        self.deficit -= u64::from(was_served);
    }

    pub fn queued(&self) -> usize {
        self.lanes.iter().map(|lane| lane.queue.len()).sum()
    }

    /// Returns what controllers are to be told of the calls, if that is due.
    pub fn demand(&mut self, name: &Text, every: Duration, now: Moment) -> Option<Demand> {
        let held = self.queued();
        let period = if held > 0 && self.reach.is_empty() { DEMAND_WHILE_NONE } else { every };
        let is_due = self.reported.is_none_or(|reported| now.since(reported) >= period);
        (is_due && (self.calls > 0 || self.bytes > 0)).then(|| {
            self.reported = Some(now);
            Demand { app: name.clone(), requests: std::mem::take(&mut self.calls), held: held as u32 }
        })
    }
}
