//! Scaling by load: `hence bench` plays a shape, and the executors are counted meanwhile.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hence_wire::message::fleet::Stage;
use serde::Deserialize;

use crate::Options;
use crate::cluster::Cluster;
use crate::plot::{Panel, svg};

#[derive(clap::Args)]
pub struct Evening {
    /// Requests a second at the peak
    #[arg(long, default_value_t = 30_000)]
    rate: u32,
    #[arg(long, default_value_t = 120)]
    seconds: u32,
    /// As for `hence bench`: `step` is a tenfold step, a third of the way in
    #[arg(long, default_value = "evening")]
    shape: String,
    #[arg(long, default_value = "examples/murmurline")]
    app: PathBuf,
    /// Where to write an SVG
    #[arg(long)]
    plot: Option<PathBuf>,
}

#[derive(Deserialize)]
struct Summary {
    windows: Vec<Window>,
}

#[derive(Deserialize)]
struct Window {
    requests_per_s: f64,
    reads: Latency,
    writes: Latency,
}

#[derive(Deserialize)]
struct Latency {
    p99: Option<f64>,
    missed: u64,
}

impl Evening {
    pub async fn run(self, options: &Options) -> Result<()> {
        let Evening { rate, seconds, shape, app, plot } = self;
        let cluster = Cluster::start_with(options, "", &app).await?;
        cluster.hence("bench load").await?;
        cluster.hence(&format!("scale {} --min 0 --idle-s 2", cluster.target.app)).await?;
        cluster.await_executors(0).await?;

        let start_at = std::time::SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + 3;
        let start =
            Instant::now() + (Duration::from_secs(start_at) - std::time::SystemTime::UNIX_EPOCH.elapsed()?);
        let bench = format!(
            "bench run --rate {rate} --seconds {seconds} --shape {shape} --start-at {start_at} \
             --warm-up 0 --window 1 --no-limits --json"
        );
        let count = async {
            let mut counts = Vec::new();
            for second in 1..=seconds {
                tokio::time::sleep_until((start + Duration::from_secs(second.into())).into()).await;
                counts.push(
                    cluster.executors().await?.iter().filter(|berth| berth.stage == Stage::Serving).count()
                        as f64,
                );
            }
            Ok(counts)
        };
        let (summary, executors) = tokio::try_join!(cluster.hence(&bench), count)?;
        let Summary { windows } = serde_json::from_str(&summary).context("the bench's summary")?;

        let series = |figure: fn(&Window) -> Option<f64>| {
            windows.iter().map(|window| figure(window).unwrap_or(f64::INFINITY)).collect::<Vec<_>>()
        };
        let (load, reads, writes) =
            (series(|w| Some(w.requests_per_s)), series(|w| w.reads.p99), series(|w| w.writes.p99));
        println!("second  requests/s  executors  p99 ms: reads  writes  missed");
        for (at, window) in windows.iter().enumerate().take(executors.len()) {
            let missed = window.reads.missed + window.writes.missed;
            println!(
                "{at:>6}{:>12}{:>11}{:>15.1}{:>8.1}{missed:>8}",
                load[at], executors[at], reads[at], writes[at]
            );
        }
        if let Some(path) = plot {
            let panels = [
                Panel { title: "requests a second", lines: vec![("", load)] },
                Panel { title: "executors", lines: vec![("", executors)] },
                Panel { title: "p99 of each second, ms", lines: vec![("reads", reads), ("writes", writes)] },
            ];
            std::fs::write(path, svg(&panels, seconds))?;
        }
        Ok(())
    }
}
