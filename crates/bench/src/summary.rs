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
    /// Every reason why it did not pass.
    pub failures: Vec<String>,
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
    /// Why, if the run was too short for pages to turn over.
    too_short: Option<String>,
    driver_micros_per_request: f64,
    lanes_reported: usize,
    pub windows: Vec<Period>,
}

#[derive(Serialize)]
pub struct Period {
    pub at_s: u32,
    seconds: u32,
    offered_per_s: f64,
    /// Answered ones, by when they were due.
    pub requests_per_s: f64,
    /// Requests that got a 429.
    refused: u64,
    /// Requests that got neither an answer nor a 429, or that the driver could not send.
    lost: u64,
    pub within_limits: bool,
    pub reads: Percentiles,
    cold_reads: Percentiles,
    pub writes: Percentiles,
    barriers: Percentiles,
    refusals: Percentiles,
    visibility: Percentiles,
    send_lag: Percentiles,
}

impl Period {
    fn of(window: &Window, at_s: u32, seconds: u32, limits: &Limits) -> Period {
        let [reads, writes, barriers, visibility, send_lag, cold_reads, refusals] =
            window.0.each_ref().map(|latencies| latencies.percentiles());
        let answered = reads.answered + writes.answered + barriers.answered;
        let missed = reads.missed + writes.missed + barriers.missed;
        Period {
            at_s,
            seconds,
            offered_per_s: (answered + missed) as f64 / f64::from(seconds),
            requests_per_s: answered as f64 / f64::from(seconds),
            refused: refusals.answered,
            lost: missed - refusals.answered,
            within_limits: reads.p99 <= limits.read_ms && writes.p99 <= limits.write_ms,
            reads,
            cold_reads,
            writes,
            barriers,
            refusals,
            visibility,
            send_lag,
        }
    }
}

impl Summary {
    pub fn of(report: &Report, limits: &Limits) -> Summary {
        let run = report.run.clone();
        let mut whole = Window::default();
        report.windows.iter().for_each(|window| whole.merge(window));
        let overall = Period::of(&whole, 0, run.seconds, limits);
        let windows: Vec<Period> = (report.windows.iter().zip((0..).step_by(run.window_s as usize)))
            .map(|(window, at_s)| Period::of(window, at_s, run.window_s.min(run.seconds - at_s), limits))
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
        let requests = overall.requests_per_s * f64::from(run.seconds);
        let cpu_s: f64 = report.efforts.iter().map(|effort| effort.cpu_s).sum();
        let wrong = anomalies.0.iter().map(|(kind, found)| format!("{kind:?} × {}", found.count));
        let unaudited = report.totals.unaudited;
        let failures: Vec<String> = wrong
            .chain((requests == 0.0).then(|| "no request was answered".into()))
            .chain((unaudited > 0).then(|| format!("{unaudited} posts could not be read for the audit")))
            .chain(limits_missed.iter().filter(|_| !limits.no_limits).cloned())
            .collect();
        Summary {
            passed: failures.is_empty(),
            failures,
            calls_per_s: report.totals.stats.calls as f64 / f64::from(run.seconds),
            totals: report.totals,
            highest_window_rate: windows
                .iter()
                .take_while(|window| window.within_limits)
                .map(|w| w.requests_per_s)
                .fold(0.0, f64::max),
            drivers_were_the_limit: driver_trouble(report, &windows, limits),
            // Earlier runs on the same load may have turned the pages over.
            too_short: (run.proportions.warning(run.warm_up_s))
                .filter(|_| 2 * report.totals.new_posts_shown <= report.totals.posts_shown),
            driver_micros_per_request: cpu_s * 1e6 / requests,
            lanes_reported: report.efforts.len(),
            run,
            overall,
            anomalies,
            limits_missed,
            windows,
        }
    }

    pub fn table(&self, with_windows: bool) -> String {
        let mut out = String::new();
        if with_windows {
            self.write_windows(&mut out).expect("a string takes any write");
        }
        self.write_overall(&mut out).expect("a string takes any write");
        out
    }

    /// The p99s are of the requests that were answered. Whether a window kept the limits counts the others too.
    fn write_windows(&self, out: &mut String) -> std::fmt::Result {
        write!(out, "  at s  offered/s answered/s  refused     lost | p99 ms:")?;
        writeln!(out, "    reads     cold   writes barriers refusals  visible send lag")?;
        for window in &self.windows {
            let Period { at_s, offered_per_s, requests_per_s, refused, lost, .. } = window;
            write!(
                out,
                "{at_s:>6}{offered_per_s:>11.0}{requests_per_s:>11.0}{refused:>9}{lost:>9} |        "
            )?;
            let Period { reads, cold_reads, writes, barriers, refusals, visibility, send_lag, .. } = window;
            for class in [reads, cold_reads, writes, barriers, refusals, visibility, send_lag] {
                write!(out, "{:>9.1}", class.p99_answered)?;
            }
            writeln!(out, "{}", if window.within_limits { "" } else { "  over the limits" })?;
        }
        writeln!(out)
    }

    fn write_traffic(&self, out: &mut String) -> std::fmt::Result {
        let percent = |part: u64, whole: u64| 100.0 * part as f64 / whole.max(1) as f64;
        let (totals, Period { reads, cold_reads, writes, barriers, .. }) = (&self.totals, &self.overall);
        writeln!(out, "{}", self.run.proportions)?;
        let cold = percent(cold_reads.answered, reads.answered + writes.answered + barriers.answered);
        writeln!(out, "{cold:.1}% of requests were cold. Of cold pages, {}", totals.cold_pages)?;
        writeln!(out, "Of other pages, {}", totals.other_pages)?;
        let new = percent(totals.new_posts_shown, totals.posts_shown);
        writeln!(out, "{new:.0}% of the posts on pages were made since the load")?;
        if totals.absent_reused > 0 {
            let reused = totals.absent_reused;
            writeln!(
                out,
                "Warning: the absent users are used up, so {reused} cold pages were not their user's first"
            )?;
        }
        writeln!(out, "--traffic-seed {} draws this traffic again", self.run.traffic_seed)?;
        self.too_short.iter().try_for_each(|reason| writeln!(out, "Warning: {reason}"))
    }

    fn write_overall(&self, out: &mut String) -> std::fmt::Result {
        let Period { requests_per_s, reads, cold_reads, writes, barriers, visibility, send_lag, .. } =
            &self.overall;
        writeln!(out, "ms            answered  missed       p50       p90       p99     p99.9       max")?;
        let names = ["reads", "  cold ones", "writes", "barriers", "visibility", "send lag"];
        for (name, class) in
            names.into_iter().zip([reads, cold_reads, writes, barriers, visibility, send_lag])
        {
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
        self.write_traffic(out)?;
        if let Some(reason) = &self.drivers_were_the_limit {
            writeln!(out, "The drivers were the limit: {reason}. Add threads or drivers.")?;
        }
        for missed in &self.limits_missed {
            writeln!(out, "Slow: {missed}")?;
        }
        for (kind, found) in &self.anomalies.0 {
            writeln!(out, "WRONG: {kind:?} × {}, first: {}", found.count, found.example)?;
        }
        if self.passed {
            writeln!(out, "PASS: no wrong answer")
        } else {
            writeln!(out, "FAIL: {}", self.failures.join("; "))
        }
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
    let unsent = (report.totals.unsent > 0).then(|| {
        format!("{} requests were not sent, as too many of the --users awaited answers", report.totals.unsent)
    });
    [busiest, late, held, unsent].into_iter().flatten().reduce(|all, next| format!("{all}; {next}"))
}
