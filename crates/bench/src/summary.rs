//! A report judged against the limits, as a table or as JSON.

use std::fmt::Write;

use serde::Serialize;

use crate::anomaly::Anomalies;
use crate::args::Limits;
use crate::latency::Percentiles;
use crate::report::{Report, Run, Totals, Window};

/// A thread busier than this queues its own answers.
const SATURATED: f64 = 0.85;

#[derive(Serialize)]
pub struct Summary {
    passed: bool,
    run: Run,
    #[serde(flatten)]
    pub overall: Period,
    calls_per_s: f64,
    totals: Totals,
    pub anomalies: Anomalies,
    pub limits_missed: Vec<String>,
    /// Of the windows before the first that missed a limit. With `--shape stairs`, the capacity.
    highest_window_rate: f64,
    /// Why, if the drivers and not the cluster may have set the figures.
    pub drivers_were_the_limit: Option<String>,
    driver_micros_per_request: f64,
    lanes_reported: usize,
    windows: Vec<Period>,
}

#[derive(Serialize)]
pub struct Period {
    at_s: u32,
    /// Answered ones, by when they were due.
    pub requests_per_s: f64,
    pub reads: Percentiles,
    pub writes: Percentiles,
    barriers: Percentiles,
    visibility: Percentiles,
    send_lag: Percentiles,
}

impl Period {
    fn of(window: &Window, at_s: u32, seconds: u32) -> Period {
        let [reads, writes, barriers, visibility, send_lag] = window.0.each_ref().map(|l| l.percentiles());
        let requests_per_s =
            (reads.answered + writes.answered + barriers.answered) as f64 / f64::from(seconds);
        Period { at_s, requests_per_s, reads, writes, barriers, visibility, send_lag }
    }
}

impl Summary {
    pub fn of(report: &Report, limits: &Limits) -> Summary {
        let run = report.run.clone();
        let mut whole = Window::default();
        report.windows.iter().for_each(|window| whole.merge(window));
        let overall = Period::of(&whole, 0, run.seconds);
        let windows: Vec<Period> = (report.windows.iter().zip((0..).step_by(run.window_s as usize)))
            .map(|(window, at_s)| Period::of(window, at_s, run.window_s.min(run.seconds - at_s)))
            .collect();

        let mut anomalies = report.anomalies.clone();
        if report.has_every_lane() {
            report
                .tallies
                .values()
                .filter_map(|tally| tally.check().err())
                .for_each(|found| anomalies.note(found));
        }
        let limits_missed = limits_missed(&overall, &windows, limits);
        let kept =
            |window: &&Period| window.reads.p99 <= limits.read_ms && window.writes.p99 <= limits.write_ms;
        let requests = overall.requests_per_s * f64::from(run.seconds);
        let cpu_s: f64 = report.efforts.iter().map(|effort| effort.cpu_s).sum();
        Summary {
            passed: anomalies.0.is_empty()
                && requests > 0.0
                && report.totals.unaudited == 0
                && (limits.no_limits || limits_missed.is_empty()),
            calls_per_s: report.totals.stats.calls as f64 / f64::from(run.seconds),
            totals: report.totals,
            highest_window_rate: windows
                .iter()
                .take_while(kept)
                .map(|w| w.requests_per_s)
                .fold(0.0, f64::max),
            drivers_were_the_limit: driver_trouble(report, &windows, limits),
            driver_micros_per_request: cpu_s * 1e6 / requests,
            lanes_reported: report.efforts.len(),
            run,
            overall,
            anomalies,
            limits_missed,
            windows,
        }
    }

    pub fn passed(&self) -> bool {
        self.passed
    }

    pub fn table(&self, with_windows: bool) -> String {
        let mut out = String::new();
        if with_windows {
            self.write_windows(&mut out).expect("a string takes any write");
        }
        self.write_overall(&mut out).expect("a string takes any write");
        out
    }

    fn write_windows(&self, out: &mut String) -> std::fmt::Result {
        write!(out, "  at s  requests/s  missed | p99 ms: reads    writes  barriers   visible  send lag")?;
        writeln!(out, " | answered: reads    writes")?;
        for Period { at_s, requests_per_s, reads, writes, barriers, visibility, send_lag } in &self.windows {
            let missed = reads.missed + writes.missed + barriers.missed;
            write!(out, "{at_s:>6}{requests_per_s:>12.0}{missed:>8} |    ")?;
            for class in [reads, writes, barriers, visibility, send_lag] {
                write!(out, "{:>10.2}", class.p99)?;
            }
            writeln!(out, " |{:>16.2}{:>10.2}", reads.p99_answered, writes.p99_answered)?;
        }
        writeln!(out)
    }

    fn write_overall(&self, out: &mut String) -> std::fmt::Result {
        let Period { requests_per_s, reads, writes, barriers, visibility, send_lag, .. } = &self.overall;
        writeln!(out, "ms            answered  missed       p50       p90       p99     p99.9       max")?;
        let names = ["reads", "writes", "barriers", "visibility", "send lag"];
        for (name, class) in names.into_iter().zip([reads, writes, barriers, visibility, send_lag]) {
            write!(out, "{name:<12}{:>10}{:>8}", class.answered, class.missed)?;
            for value in [class.p50, class.p90, class.p99, class.p999, class.max] {
                write!(out, "{value:>10.2}")?;
            }
            writeln!(out)?;
        }
        let Totals { stats, answer_bytes, retries, refused, unanswered, unsent, audited, unaudited, .. } =
            self.totals;
        writeln!(
            out,
            "\n{requests_per_s:.0} requests/s and {:.0} function calls/s for {} s; \
             {:.1} KB an answer; {:.1}% cache hits",
            self.calls_per_s,
            self.run.seconds,
            answer_bytes as f64 / (requests_per_s * f64::from(self.run.seconds)) / 1e3,
            100.0 * stats.hits as f64 / (stats.hits + stats.misses).max(1) as f64,
        )?;
        writeln!(out, "{retries} retries, {refused} refused, {unanswered} unanswered, {unsent} unsent")?;
        writeln!(out, "{audited} posts audited, {unaudited} could not be")?;
        let (lanes, micros) = (self.run.lanes, self.driver_micros_per_request);
        writeln!(out, "{} of {lanes} driver threads, {micros:.0} µs of CPU a request", self.lanes_reported)?;
        if let Some(reason) = &self.drivers_were_the_limit {
            writeln!(out, "The drivers were the limit: {reason}. Add threads or drivers.")?;
        }
        for missed in &self.limits_missed {
            writeln!(out, "Slow: {missed}")?;
        }
        for (kind, found) in &self.anomalies.0 {
            writeln!(out, "WRONG: {kind:?} × {}, first: {}", found.count, found.example)?;
        }
        writeln!(out, "{}", if self.passed { "PASS: no wrong answer" } else { "FAIL" })
    }
}

fn limits_missed(overall: &Period, windows: &[Period], limits: &Limits) -> Vec<String> {
    let worst = |p99: fn(&Period) -> f64| windows.iter().map(p99).fold(0.0, f64::max);
    let figures = [
        ("reads in the worst window", worst(|window| window.reads.p99), limits.read_ms),
        ("writes in the worst window", worst(|window| window.writes.p99), limits.write_ms),
        ("barriers", overall.barriers.p99, limits.barrier_ms),
        ("visibility", overall.visibility.p99, limits.visibility_ms),
    ];
    let missed = figures.into_iter().filter(|(_, p99, limit)| p99 > limit);
    missed.map(|(what, p99, limit)| format!("p99 of {what} is {p99:.1} ms, over {limit}")).collect()
}

fn driver_trouble(report: &Report, windows: &[Period], limits: &Limits) -> Option<String> {
    let saturated: Vec<_> = report.efforts.iter().filter(|effort| effort.busiest > SATURATED).collect();
    let busiest = saturated.iter().max_by(|one, other| one.busiest.total_cmp(&other.busiest)).map(|effort| {
        let (count, lane, percent) = (saturated.len(), effort.lane, effort.busiest * 100.0);
        format!("{count} threads were saturated, and thread {lane} used {percent:.0}% of a core")
    });
    let lags = || windows.iter().map(|window| window.send_lag.p99).filter(|&lag| lag > limits.read_ms / 2.0);
    let late = lags().reduce(f64::max).map(|lag| {
        format!("in {} of {} windows, 1% was sent up to {lag:.1} ms late", lags().count(), windows.len())
    });
    let (sent, held_back) =
        (windows.iter().map(|w| w.send_lag.answered).sum::<u64>(), report.totals.held_back);
    let held =
        (held_back > sent / 100).then(|| format!("{held_back} attempts waited for one of --connections"));
    [busiest, late, held].into_iter().flatten().reduce(|all, next| format!("{all}; {next}"))
}
