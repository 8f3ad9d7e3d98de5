//! What functions have printed, which agents keep for a while; the slow calls, which gateways keep; and local nodes' own logs.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hence_causal::Time;
use hence_wire::map::Role;
use hence_wire::message::admin::{Command, LogLine, Reply};
use serde::{Deserialize, Serialize};

use crate::cluster::{Cluster, Process, app_named};
use crate::local::Local;
use crate::terminal::{print, wait};

const AGENTS_TIMEOUT: Duration = Duration::from_secs(20);

/// Shows what an app's functions have lately printed and thrown, and which calls were slow
#[derive(clap::Args)]
pub struct Logs {
    /// Leave it out for the logs of a local cluster's own nodes
    app: Option<String>,
    /// Go on showing lines as they come
    #[arg(long, short, requires = "app")]
    follow: bool,
    /// How many to begin with
    #[arg(long, value_name = "N", default_value_t = 50)]
    lines: usize,
    /// Show only the lines that have this text, such as a request's id or "post: error". Repeat it to require several
    #[arg(long, value_name = "TEXT")]
    with: Vec<String>,
}

impl Logs {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let is_wanted = |line: &str| self.with.iter().all(|text| line.contains(text));
        let Some(app) = &self.app else {
            let local =
                Local::of(cluster).ok().context("name an app; a node's own log is its standard error")?;
            for node in &local.plan.nodes {
                let log = std::fs::read_to_string(local.log(node)).unwrap_or_default();
                let lines: Vec<_> = log.lines().filter(|line| is_wanted(line)).collect();
                last(&lines, self.lines).iter().for_each(|line| print(format!("{}  {line}", node.name())));
            }
            return Ok(());
        };
        app_named(&cluster.status()?.map, app)?;
        let mut tail = Tail::new(app);
        let more =
            |tail: &mut Tail| Vec::from_iter(tail.more(cluster).into_iter().filter(|line| is_wanted(line)));
        last(&more(&mut tail), self.lines).iter().for_each(print);
        if self.follow {
            loop {
                std::thread::sleep(Duration::from_millis(250));
                more(&mut tail).iter().for_each(print);
            }
        }
        // What agents that were slow to answer have is still part of the result.
        wait("Asking the agents", AGENTS_TIMEOUT, || {
            if tail.unanswered.is_some() {
                last(&more(&mut tail), self.lines).iter().for_each(print);
            }
            Ok(tail.unanswered.clone())
        })?;
        let down = tail.down.join(", ");
        ensure!(down.is_empty(), "the lines of machines that are down are missing: {down}");
        Ok(())
    }
}

fn last<T>(lines: &[T], count: usize) -> &[T] {
    &lines[lines.len().saturating_sub(count)..]
}

/// How far each node's lines have been read.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Tail {
    app: String,
    /// That of the app whose lines have been `read`.
    namespace: String,
    read: Vec<(Process, u64)>,
    /// Why the last call may have left lines out.
    unanswered: Option<String>,
    /// The names of the agents that it did not ask, as they were down.
    down: Vec<String>,
}

impl Tail {
    pub fn new(app: &str) -> Tail {
        Tail { app: app.into(), ..Tail::default() }
    }

    /// The lines that are new since the last call, from the nodes that answer.
    pub fn more(&mut self, cluster: &Cluster) -> Vec<String> {
        let status = cluster.status();
        self.unanswered = status.as_ref().err().map(|error| error.to_string());
        let Ok(status) = status else { return Vec::new() };
        let namespace = status.map.namespace(&self.app);
        if std::mem::replace(&mut self.namespace, namespace.into()) != namespace {
            self.read.clear();
        }
        let mut read = BTreeMap::from_iter(self.read.drain(..));
        let command =
            |node| Command::Logs { app: namespace.into(), after: read.get(&node).copied().unwrap_or(0) };
        let answers = cluster.ask_each(&status, &[Role::Agent, Role::Gateway], command);
        let mut all: Vec<LogLine> = Vec::new();
        self.down.clear();
        for answer in answers {
            if let Some(Reply::Logs { lines, next }) = answer.reply {
                all.extend(lines);
                read.insert(answer.process, next);
            } else if answer.is_up {
                self.unanswered = Some(format!("{} does not answer", answer.name));
            } else if answer.role == Role::Agent {
                self.down.push(answer.name);
            }
        }
        self.read.extend(read);
        all.sort_by_key(|line| line.at);
        all.iter().map(|line| format!("{}  {}", date(line.at), line.text)).collect()
    }
}

pub fn date(time: Time) -> impl std::fmt::Display {
    humantime::format_rfc3339_millis(std::time::UNIX_EPOCH + Duration::from_micros(time.0))
}
