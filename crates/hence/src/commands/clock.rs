//! Showing the cluster's time beside its machines' wall clocks, and telling it that those are right.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hence_causal::Time;
use hence_wire::clock::{ClockStatus, MAX_STEP, agree, distance};
use hence_wire::message::admin::{Command, Reply};

use super::logs::date;
use crate::cluster::{Cluster, ask, controllers_in, in_parallel};
use crate::terminal::{print, wait};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// Controllers that have just started need a moment to hear the clocks.
const ACCEPTS_WITHIN: Duration = Duration::from_secs(20);
/// Controllers read the clocks once a second, and other nodes hear of that with their next heartbeat.
const SPREADS_WITHIN: Duration = Duration::from_millis(1500);

/// Shows the cluster's time and what its machines' wall clocks say
#[derive(clap::Args)]
pub struct Clock {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Tells the cluster that the wall clocks are right, after they have jumped or every machine has booted
    ///
    /// Check the date that `hence clock` shows first. Every job and expiry up to that date comes due, and the cluster's time
    /// can never be put back.
    Accept,
}

impl Clock {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        if let Some(Action::Accept) = self.action {
            // The clocks may have been set just now.
            std::thread::sleep(SPREADS_WITHIN);
            wait("Accepting the clocks", ACCEPTS_WITHIN, || {
                Ok(accept(cluster).err().map(|it| it.to_string()))
            })?;
            std::thread::sleep(SPREADS_WITHIN);
        }
        show(status(cluster)?, cluster.status()?.frontier);
        Ok(())
    }
}

fn show(ClockStatus { date: today, walls }: ClockStatus, frontier: Time) {
    let text = |time: Option<Time>| time.map_or("unknown".into(), |time| date(time).to_string());
    let time = today.map(|today| today.max(frontier));
    print(format!("Cluster time  {}\nWall clocks   {}", text(time), text(walls)));
    let Some(walls) = walls else {
        return print(
            "Too few controllers and storage nodes have been heard, or their wall clocks disagree.",
        );
    };
    match today.zip(time) {
        None => print(
            "The cluster waits for proof of the date. If the wall clocks are right, run `hence clock accept`.",
        ),
        Some((today, _)) if !agree(today, walls) => print(format!(
            "The wall clocks have jumped by {} s. If they are wrong, set them. If they are right, run `hence clock accept`.",
            distance(today, walls).as_secs()
        )),
        Some((_, time)) if !agree(time, walls) => {
            print("Cluster time never goes back, so it runs a sixteenth slow until the wall clocks meet it.")
        }
        Some(_) => {}
    }
}

/// The answers of most controllers or more, in the order of their dates.
fn ask_controllers(cluster: &Cluster, accept: Option<Time>) -> Result<Vec<ClockStatus>> {
    let controllers = controllers_in(&cluster.status()?.map);
    let replies = in_parallel(&controllers, |&address| {
        ask(&mut cluster.connect(address)?, Command::Clock { accept }, ANSWER_TIMEOUT)
    });
    let mut answers = Vec::from_iter(
        replies.iter().filter_map(|reply| if let Ok(Reply::Clock(it)) = reply { Some(*it) } else { None }),
    );
    let reason = replies.iter().find_map(|reply| reply.as_ref().err()).map(ToString::to_string);
    ensure!(
        2 * answers.len() > controllers.len(),
        "most controllers are needed: {}",
        reason.unwrap_or_default()
    );
    answers.sort_by_key(|answer| answer.date);
    Ok(answers)
}

fn status(cluster: &Cluster) -> Result<ClockStatus> {
    ask_controllers(cluster, None).map(|answers| answers[answers.len() / 2])
}

fn accept(cluster: &Cluster) -> Result<()> {
    let walls = status(cluster)?.walls.context("too few wall clocks have been heard, or they disagree")?;
    ask_controllers(cluster, Some(walls)).map(drop)
}

/// Has the local cluster in `dir` follow this machine's clock forward for as long as the process runs. A laptop may have been
/// restarted, or may sleep with its monotonic clock stopped, and `hence dev` should need no further step after either.
pub fn follow_this_machine(dir: &Path) {
    let dir = dir.to_owned();
    let lags = |it: ClockStatus| it.walls > it.date.map(|date| date + MAX_STEP);
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(Duration::from_millis(500));
            if let Ok(cluster) = Cluster::open(&dir)
                && cluster.description.local.is_some()
                && status(&cluster).is_ok_and(lags)
            {
                // It is tried again in a moment.
                _ = accept(&cluster);
            }
        }
    });
}
