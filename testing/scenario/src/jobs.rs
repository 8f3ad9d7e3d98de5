//! How many jobs a cluster runs, how late they begin, and what those that wait for a later date cost.

use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tokio::task::JoinSet;

use crate::client::Crowd;
use crate::cluster::{APP, Cluster, folder_with_app};
use crate::{Options, show};

const DAY_MS: u64 = 86_400_000;
const IDLE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Jobs {
    /// How many are scheduled each second, a hundred to a request
    #[arg(long, default_value_t = 20_000)]
    rate: u64,
    /// For how long, at that rate
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// How many are then left waiting for tomorrow
    #[arg(long, default_value_t = 10_000_000)]
    waiting: u64,
}

struct Trial {
    cluster: Cluster,
    crowd: Rc<Crowd>,
    rate: u64,
    seconds: u64,
}

impl Jobs {
    pub async fn run(self, options: &Options) -> Result<()> {
        let Jobs { rate, seconds, waiting } =
            if options.small { Jobs { rate: 500, seconds: 1, waiting: 5000 } } else { self };
        let app = folder_with_app(include_str!("../jobs/index.ts"))?;
        let cluster = Cluster::start_with(options, "--storage 3", &app.path().join(APP)).await?;
        cluster.scale(3).await?;
        let trial = Trial { crowd: Crowd::new(&cluster)?, cluster, rate, seconds };
        let idle = if options.small { IDLE / 10 } else { IDLE };

        let at_rest = trial.measure_idle("with no jobs", idle).await?;
        trial.measure_rate("immediate", None).await?;
        trial.measure_rate("timed", Some(500)).await?;
        trial.measure_backlog().await?;
        trial.measure_share(idle / 2).await?;
        let took = trial.enqueue_all("waiting", waiting, Some(DAY_MS)).await?;
        show("scheduling for tomorrow", format!("{waiting} in {took:.1?}"));
        // The stores have yet to fold and merge those writes.
        let began = Instant::now();
        while trial.cluster.cores_used(idle).await? > at_rest + 0.25 && began.elapsed() < 12 * idle {}
        show("until the stores were at rest, or the wait was given up", format!("{:.1?}", began.elapsed()));
        trial.measure_idle("with those waiting", idle).await?;
        trial.measure_rate("timed, beside those", Some(500)).await?;

        let began = Instant::now();
        let counts: Value = serde_json::from_str(&trial.cluster.hence(&format!("jobs {APP} --json")).await?)?;
        show("`hence jobs`", format!("{counts}, in {:.1?}", began.elapsed()));
        ensure!(
            counts["later"] == waiting && counts["due"] == 0 && counts["failed"] == 0,
            "jobs are missing or left"
        );
        Ok(())
    }
}

impl Trial {
    async fn measure_idle(&self, when: &str, length: Duration) -> Result<f64> {
        let cores = self.cluster.cores_used(length).await?;
        show(&format!("cores used by the idle cluster, {when}"), format!("{cores:.3}"));
        Ok(cores)
    }

    fn enqueue(&self, phase: &str, count: u64, delay: Option<u64>, calls: &mut JoinSet<Result<()>>) {
        let (mut session, batch) =
            (self.crowd.session(), json!({"phase": phase, "count": count, "delay": delay, "spread": delay}));
        calls.spawn_local(async move { session.call("enqueue", batch, "").await });
    }

    /// As fast as a few clients can.
    async fn enqueue_all(&self, phase: &str, count: u64, delay: Option<u64>) -> Result<Duration> {
        let (began, mut calls) = (Instant::now(), JoinSet::new());
        for first in (0..count).step_by(1000) {
            self.enqueue(phase, 1000.min(count - first), delay, &mut calls);
            if calls.len() == 4 {
                calls.join_next().await.expect("there are four")??;
            }
        }
        calls.join_all().await.into_iter().collect::<Result<()>>().map(|()| began.elapsed())
    }

    /// Requests leave on time, whether or not earlier ones have been answered.
    async fn measure_rate(&self, phase: &str, delay: Option<u64>) -> Result<()> {
        let (before, requests, mut calls) =
            (self.cluster.cpu().await?, self.rate * self.seconds / 100, JoinSet::new());
        let mut pace = tokio::time::interval(Duration::from_secs(100) / self.rate as u32);
        for _ in 0..requests {
            pace.tick().await;
            self.enqueue(phase, 100, delay, &mut calls);
        }
        calls.join_all().await.into_iter().collect::<Result<()>>()?;
        let (count, histogram) = (100 * requests, self.await_jobs(phase, 100 * requests).await?);
        let within = |percent: u64| {
            (0..histogram.len())
                .take_while(|&ms| 100 * histogram[..=ms].iter().sum::<u64>() < percent * count)
                .count()
        };
        let each = self.cluster.cpu().await?.saturating_sub(before) / count as u32;
        let [median, tail, worst] = [50, 99, 100].map(within);
        show(
            &format!("{} jobs a second, {phase}", self.rate),
            format!("late by: median {median} ms, p99 {tail} ms, worst {worst} ms; {each:.1?} of CPU each"),
        );
        Ok(())
    }

    async fn measure_backlog(&self) -> Result<()> {
        let count = 2 * self.rate * self.seconds;
        self.cluster.hence(&format!("jobs {APP} --pause")).await?;
        self.enqueue_all("backlog", count, None).await?;
        let began = Instant::now();
        self.cluster.hence(&format!("jobs {APP} --resume")).await?;
        self.await_jobs("backlog", count).await?;
        show(
            &format!("a backlog of {count}"),
            format!("{:.0} jobs a second", count as f64 / began.elapsed().as_secs_f64()),
        );
        Ok(())
    }

    /// One executor has clients who keep it busy, first alone and then beside a backlog of jobs.
    async fn measure_share(&self, length: Duration) -> Result<()> {
        let batches = (self.rate / 2000).max(1);
        self.cluster.scale(1).await?;
        let clients = Crowd::new(&self.cluster)?;
        clients.start(32, Duration::ZERO, async |session| {
            session.call::<u64>("busyCall", json!({}), "").await.map(drop)
        });
        let count = async || {
            let jobs: Vec<u64> = self.crowd.session().call("histogram", json!("busy"), "").await?;
            anyhow::Ok([clients.calls.get(), jobs[0]])
        };
        for (when, batches) in [("alone", 0), ("beside a backlog", batches)] {
            for _ in 0..batches {
                self.crowd.session().call::<()>("enqueueBusy", json!({}), "").await?;
            }
            tokio::time::sleep(length / 2).await;
            let before = count().await?;
            tokio::time::sleep(length).await;
            let after = count().await?;
            let [calls, jobs] =
                [0, 1].map(|at| after[at].saturating_sub(before[at]) as f64 / length.as_secs_f64());
            show(
                &format!("a busy executor's clients, {when}"),
                format!("{calls:.0} calls and {jobs:.0} jobs a second"),
            );
        }
        clients.stop().await?;
        self.cluster.scale(3).await?;
        self.await_jobs("busy", 1000 * batches).await.map(drop)
    }

    /// Returns how many began each number of milliseconds late, once exactly `count` have run.
    async fn await_jobs(&self, phase: &str, count: u64) -> Result<Vec<u64>> {
        let began = Instant::now();
        loop {
            let histogram: Vec<u64> = self.crowd.session().call("histogram", json!(phase), "").await?;
            let done: u64 = histogram.iter().sum();
            ensure!(done <= count && began.elapsed().as_secs() < 300, "{done} of {count} jobs have run");
            if done == count {
                return Ok(histogram);
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}
