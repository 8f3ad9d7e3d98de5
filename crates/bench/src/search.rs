//! The highest rate within the limits: double, bisect in short runs, then confirm at full length.

use anyhow::{Result, ensure};

use crate::args::Args;
use crate::lane;
use crate::report::Report;
use crate::summary::Summary;

const TRIAL_SECONDS: u32 = 10;
/// The search ends when the highest pass and the lowest failure are this close.
const PRECISION: f64 = 1.06;
const LOWEST_RATE: f64 = 50.0;

/// The report of the confirming run, or of the first run that gave a wrong answer.
pub fn highest_rate(args: &Args) -> Result<Report> {
    ensure!(args.drivers.driver.count == 1, "several drivers cannot search together: use --shape stairs");
    let (mut passed, mut failed) = (0.0, f64::INFINITY);
    let mut rate = args.traffic.rate;
    let mut seeds = args.traffic.traffic_seed.map(|first| first..);
    loop {
        let confirming = failed <= passed * PRECISION;
        let mut trial = args.clone();
        trial.traffic.rate = rate.round();
        // A trial that repeated the last one's traffic would find it all cached.
        trial.traffic.traffic_seed = seeds.as_mut().and_then(Iterator::next);
        if !confirming {
            trial.traffic.seconds = TRIAL_SECONDS.min(args.traffic.seconds);
        }
        let report = lane::run_all(&trial)?;
        let summary = Summary::of(&report, &args.limits);
        let kept = summary.limits_missed.is_empty();
        eprintln!(
            "{rate:>8.0} requests/s for {} s: p99 {:.1} ms for reads, {:.1} for writes: {}{}",
            trial.traffic.seconds,
            summary.overall.reads.p99,
            summary.overall.writes.p99,
            summary.limits_missed.first().map_or("within the limits", String::as_str),
            if summary.drivers_were_the_limit.is_some() { " (the drivers were the limit)" } else { "" },
        );
        if !summary.anomalies.0.is_empty() || (confirming && kept) || rate < LOWEST_RATE {
            return Ok(report);
        }
        match (confirming, kept) {
            (true, _) => (failed, passed) = (rate * 0.92, rate * 0.92),
            (false, true) => passed = rate,
            (false, false) => failed = rate,
        }
        rate = if failed <= passed * PRECISION {
            passed
        } else {
            (rate * 2.0).min(f64::midpoint(passed, failed))
        };
    }
}
