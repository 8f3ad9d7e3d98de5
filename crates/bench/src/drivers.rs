//! The drivers of one run, side by side. Among many machines one is always slow, and it sets the p99 of the whole.

use std::fmt::{self, Display};

use crate::summary::{Period, Summary};

/// Each driver's own summary.
pub struct Drivers(pub Vec<Summary>);

impl Drivers {
    /// Returns the median and the highest of their figures for a window.
    fn spread(&self, window: usize, figure: fn(&Period) -> f64) -> [f64; 2] {
        let mut figures = Vec::from_iter(self.0.iter().map(|driver| figure(&driver.windows[window])));
        figures.sort_by(f64::total_cmp);
        [figures[figures.len() / 2], figures[figures.len() - 1]]
    }
}

/// A row for each window. A request with no answer counts as infinitely slow.
impl Display for Drivers {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let [first, _, ..] = &self.0[..] else { return Ok(()) };
        writeln!(
            out,
            "  at s | p99 ms by driver: reads, median    worst writes, median    worst | within the limits"
        )?;
        for (index, window) in first.windows.iter().enumerate() {
            let [reads, worst_reads] = self.spread(index, |it| it.reads.p99);
            let [writes, worst_writes] = self.spread(index, |it| it.writes.p99);
            let within = self.0.iter().filter(|driver| driver.windows[index].within_limits).count();
            write!(
                out,
                "{:>6} |{reads:>32.1}{worst_reads:>9.1}{writes:>15.1}{worst_writes:>9.1}",
                window.at_s
            )?;
            writeln!(out, " | {within} of {}", self.0.len())?;
        }
        writeln!(out)
    }
}
