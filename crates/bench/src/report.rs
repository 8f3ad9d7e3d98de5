//! What lanes measured, in a form that adds up: threads into a driver, drivers into a run.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::anomaly::Anomalies;
use crate::http::Stats;
use crate::latency::Latencies;
use crate::mix::Action;
use crate::proportions::Proportions;
use crate::steps::Timed;
use crate::tally::Tally;

/// What is timed.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    Read,
    Write,
    Barrier,
    Visibility,
    /// The driver's own lateness.
    SendLag,
    /// Those of the reads that were meant to be cold.
    Cold,
    /// How long a request of any class waited for a 429. It is a miss in its own class too.
    Refusal,
}

impl Class {
    pub fn of(action: Action) -> Class {
        match action {
            Action::Timeline | Action::Page | Action::Thread => Class::Read,
            Action::Post | Action::Reply | Action::React | Action::Follow | Action::Unfollow => Class::Write,
            Action::Hide | Action::Block => Class::Barrier,
        }
    }
}

/// By [`Class`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Window(pub [Latencies; 7]);

impl Window {
    pub fn merge(&mut self, other: &Window) {
        self.0.iter_mut().zip(&other.0).for_each(|(mine, theirs)| mine.merge(theirs));
    }
}

/// What all lanes of one run agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// When the warm-up began, in Unix milliseconds.
    pub start_ms: u64,
    pub warm_up_s: u32,
    /// Without the warm-up.
    pub seconds: u32,
    pub window_s: u32,
    pub rate: f64,
    pub lanes: u32,
    /// What `--traffic-seed` must be to draw the same traffic again.
    pub traffic_seed: u64,
    pub proportions: Proportions,
    /// A hash of the data and traffic options.
    pub options: u64,
}

/// How hard one lane worked.
#[derive(Clone, Serialize, Deserialize)]
pub struct Effort {
    pub lane: u32,
    pub cpu_s: f64,
    /// The share of a core that it used in its busiest second.
    pub busiest: f64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Totals {
    #[serde(flatten)]
    pub stats: Stats,
    pub answer_bytes: u64,
    pub retries: u64,
    /// Attempts that had to wait for a connection.
    pub held_back: u64,
    /// Got a 429.
    pub refused: u64,
    pub unanswered: u64,
    /// Due while too many others were in flight.
    pub unsent: u64,
    pub audited: u64,
    /// Should have been audited, but could not be read.
    pub unaudited: u64,
    /// Timelines of absent users, and of the others, that were asked for after the warm-up.
    pub cold_pages: Pages,
    pub other_pages: Pages,
    /// Posts on those timelines, and those of them that were made since the data was loaded.
    pub posts_shown: u64,
    pub new_posts_shown: u64,
    /// Cold pages, the warm-up's included, whose user had been used before because all the absent had been.
    pub absent_reused: u64,
}

/// How often some timelines missed the cache, as `Hence-Stats` says.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Pages {
    pub count: u64,
    /// How many of them missed at least once.
    pub that_missed: u64,
    pub misses: u64,
}

impl std::ops::AddAssign for Pages {
    fn add_assign(&mut self, other: Pages) {
        self.count += other.count;
        self.that_missed += other.that_missed;
        self.misses += other.misses;
    }
}

impl std::fmt::Display for Pages {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let mean = |sum: u64| sum as f64 / self.count.max(1) as f64;
        let (percent, misses) = (100.0 * mean(self.that_missed), mean(self.misses));
        write!(out, "{percent:.1}% missed the cache, with {misses:.1} misses a page")
    }
}

impl std::ops::AddAssign for Totals {
    fn add_assign(&mut self, other: Totals) {
        self.stats += other.stats;
        self.answer_bytes += other.answer_bytes;
        self.retries += other.retries;
        self.held_back += other.held_back;
        self.refused += other.refused;
        self.unanswered += other.unanswered;
        self.unsent += other.unsent;
        self.audited += other.audited;
        self.unaudited += other.unaudited;
        self.cold_pages += other.cold_pages;
        self.other_pages += other.other_pages;
        self.absent_reused += other.absent_reused;
        self.posts_shown += other.posts_shown;
        self.new_posts_shown += other.new_posts_shown;
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Report {
    pub run: Run,
    pub efforts: Vec<Effort>,
    pub windows: Vec<Window>,
    pub totals: Totals,
    pub anomalies: Anomalies,
    /// By the digest of the post's id.
    pub tallies: FxHashMap<u64, Tally>,
    #[serde(default)]
    pub timed: Vec<Timed>,
}

impl Report {
    pub fn new(run: Run) -> Report {
        Report {
            windows: vec![Window::default(); run.seconds.div_ceil(run.window_s) as usize],
            run,
            efforts: Vec::new(),
            totals: Totals::default(),
            anomalies: Anomalies::default(),
            tallies: FxHashMap::default(),
            timed: Vec::new(),
        }
    }

    pub fn combine(reports: Vec<Report>) -> Result<Report> {
        let mut whole = Report::new(reports.first().context("there is nothing to merge")?.run.clone());
        reports.into_iter().try_for_each(|report| whole.merge(report))?;
        Ok(whole)
    }

    fn merge(&mut self, other: Report) -> Result<()> {
        ensure!(self.run == other.run, "these are different runs: {:?} and {:?}", self.run, other.run);
        for effort in other.efforts {
            let lane = effort.lane;
            ensure!(self.efforts.iter().all(|known| known.lane != lane), "lane {lane} is there twice");
            self.efforts.push(effort);
        }
        self.windows.iter_mut().zip(&other.windows).for_each(|(mine, theirs)| mine.merge(theirs));
        self.anomalies.merge(other.anomalies);
        for (digest, tally) in other.tallies {
            self.tallies.entry(digest).and_modify(|known| known.merge(&tally)).or_insert(tally);
        }
        self.totals += other.totals;
        self.timed.extend(other.timed);
        Ok(())
    }

    /// Returns the same report, with each run of so many windows joined into one.
    pub fn widened(mut self, factor: u32) -> Report {
        let join = |windows: &[Window]| {
            let mut joined = Window::default();
            windows.iter().for_each(|window| joined.merge(window));
            joined
        };
        self.windows = self.windows.chunks(factor as usize).map(join).collect();
        self.run.window_s *= factor;
        self
    }

    pub fn has_every_lane(&self) -> bool {
        self.efforts.len() == self.run.lanes as usize
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        std::fs::write(path, serde_json::to_vec(self)?).with_context(|| format!("writing {path:?}"))
    }

    pub fn read(path: &Path) -> Result<Report> {
        let bytes = std::fs::read(path).with_context(|| format!("reading {path:?}"))?;
        serde_json::from_slice(&bytes).with_context(|| format!("{path:?} was not written by --out"))
    }
}
