//! Multi-value registers. The values are promised in no order.

use super::readings;
use crate::judge::{Findings, Graph};
use crate::plan::{Family, Look, Mark};

pub fn check(graph: &Graph, findings: &mut Findings) {
    for reading in readings(graph) {
        let Look::Versions { id } = reading.look else { continue };
        let kept = reading.concurrent(Family::Versions.key(id));
        let kept: Vec<Mark> = kept.iter().filter_map(|(write, _)| write.mark()).collect();
        let is_all =
            |found: Vec<Mark>| found.len() == kept.len() && kept.iter().all(|mark| found.contains(mark));
        reading.require(findings, reading.parsed().is_some_and(is_all), &kept);
    }
}
