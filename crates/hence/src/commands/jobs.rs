//! `hence jobs`: counts an app's jobs, straight from the stores, and pauses, retries or discards them.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use hence_causal::Time;
use hence_jobs::Hidden;
use hence_jobs::queue::{Bucket, Field, Stored};
use hence_lattice::{Elements, Json, Selector, Text, Value};
use hence_runtime::SecretIndex;
use hence_wire::Message;
use hence_wire::map::{NodeId, Role};
use hence_wire::message::admin::{Edit, Status};
use hence_wire::message::dispatch::{Action, Dispatch, NotSaved, Order, Step, Task};
use hence_wire::message::read::Want;
use serde::Serialize;
use serde_json::value::RawValue;
use uuid::Uuid;

use super::state::{look_up, status_after_calls};
use crate::cluster::{Cluster, app_named};
use crate::terminal::{print, table, wait};

/// A job may take 128 KiB and more, so with these a read is seldom too large for a store.
const BUCKETS_A_READ: usize = 256;
/// Each read makes new connections, and all must end while their snapshot lasts.
const SIZES_A_READ: usize = 4096;
const FIRST_PAGE: u32 = 1;
const MAX_PAGE: u32 = 64;
/// Stand for the starters of an operator's steps, which are no nodes.
const RETRIER: NodeId = NodeId::MAX;
const DISCARDER: NodeId = NodeId::MAX - 1;
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(5);

/// Counts an app's jobs, pauses or resumes them, or shows and retries those that have failed
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("action"))]
pub struct Jobs {
    app: String,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Start no more jobs or timers. They can still be scheduled
    #[arg(long, group = "action")]
    pause: bool,
    /// Start them again
    #[arg(long, group = "action")]
    resume: bool,
    /// List the jobs that have thrown ten times, the latest first
    #[arg(long, group = "action")]
    failed: bool,
    /// Give a failed job ten more tries
    #[arg(long, value_name = "ID", group = "action")]
    retry: Option<Uuid>,
    /// Delete a failed job
    #[arg(long, value_name = "ID", group = "action")]
    discard: Option<Uuid>,
}

#[derive(Default, Serialize)]
struct Counts {
    due: u64,
    later: u64,
    failed: u64,
    /// How long the oldest has been due. Zero if none is.
    oldest_due_ms: u64,
    paused: bool,
}

#[derive(Serialize)]
struct Failed {
    id: String,
    function: Text,
    args: Box<RawValue>,
    user: Option<Text>,
    failed_ms: u64,
    error: String,
    data: Option<Box<RawValue>>,
}

impl Failed {
    /// A response may have echoed a secret into its arguments.
    fn parse(id: &str, json: &str, secrets: &SecretIndex) -> Option<Failed> {
        let raw = |json: Json| {
            let text = hence_runtime::redact(json.to_string(), secrets);
            RawValue::from_string(text.clone()).or_else(|_| serde_json::value::to_raw_value(&text)).ok()
        };
        let Stored { task, failure: Some(failure), progress } = Stored::parse(json)? else { return None };
        Some(Failed {
            id: id.into(),
            function: task.function,
            args: raw(if progress.knows_secret.0 {
                hence_runtime::NOT_SHOWN.into()
            } else {
                task.arguments
            })?,
            user: task.user.map(|user| user.id.clone()),
            failed_ms: failure.at,
            error: failure.message,
            data: failure.data.and_then(raw),
        })
    }
}

impl Jobs {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        if self.pause || self.resume {
            cluster.edit(Edit::PauseJobs { app: self.app.as_str().into(), paused: self.pause })?;
            print(format!("The jobs of {} are {}", self.app, if self.pause { "paused" } else { "running" }));
            return Ok(());
        }
        let mut reader = Reader { cluster, status: status_after_calls(cluster)?, app: &self.app };
        let paused = app_named(&reader.status.map, &self.app)?.jobs_paused;
        match (self.retry, self.discard) {
            (Some(job), _) => reader.take_step(job, Action::Retry { job }, RETRIER),
            (_, Some(job)) => reader.take_step(job, Action::Discard { job }, DISCARDER),
            _ if self.failed => self.show_failed(&reader.list_failed()?),
            _ => self.show_counts(&Counts { paused, ..reader.count()? }),
        }
    }

    fn show_counts(&self, counts: &Counts) -> Result<()> {
        let Counts { due, later, failed, oldest_due_ms, paused } = *counts;
        if self.json {
            print(serde_json::to_string(counts)?);
            return Ok(());
        }
        let age = (due > 0).then(|| format!(" (the oldest for {:.1} s)", oldest_due_ms as f64 / 1e3));
        print(format!("{due} due{}, {later} later, {failed} failed", age.unwrap_or_default()));
        if paused {
            print(format!("They are paused, until `hence jobs {} --resume`", self.app));
        }
        Ok(())
    }

    fn show_failed(&self, failed: &[Failed]) -> Result<()> {
        let row = |job: &Failed| {
            let date = super::logs::date(Time::from_millis(job.failed_ms)).to_string();
            vec![job.id.clone(), date, job.function.escape_debug().to_string(), format!("{:?}", job.error)]
        };
        match self.json {
            true => print(serde_json::to_string(failed)?),
            false => table(&Vec::from_iter(failed.iter().map(row))),
        }
        Ok(())
    }
}

/// Whether an app has a job that waits or has failed, at the frontier of `status`.
pub fn has_any(cluster: &Cluster, status: Status, app: &str) -> Result<bool> {
    let reader = Reader { cluster, status, app };
    Ok(!reader.sizes(Hidden::Jobs)?.is_empty() || !reader.sizes(Hidden::Failed)?.is_empty())
}

/// Reads one app's hidden maps, at the frontier of a status.
pub struct Reader<'a> {
    pub cluster: &'a Cluster,
    pub status: Status,
    pub app: &'a str,
}

impl Reader<'_> {
    /// Reads a part of some buckets. `visit` may ask for another part of each, and so on.
    fn read(
        &self,
        hidden: Hidden,
        parts: impl Iterator<Item = (Bucket, Selector)>,
        mut visit: impl FnMut(Bucket, &Selector, &Elements<Json>) -> Option<Selector>,
    ) -> Result<()> {
        let (family, mut unread) =
            (hidden.family(self.status.map.namespace(self.app)), Vec::from_iter(parts));
        while !unread.is_empty() {
            let count = if unread[0].1 == Selector::Size { SIZES_A_READ } else { BUCKETS_A_READ };
            let parts = unread.split_off(unread.len().saturating_sub(count));
            let wants =
                parts.iter().map(|(bucket, it)| Want { key: bucket.key(family), selector: it.clone() });
            for ((bucket, selector), value) in
                parts.iter().zip(look_up(self.cluster, &self.status, wants.collect())?)
            {
                let Value::Map(fields) = value else {
                    bail!("a store has answered with something else than a map")
                };
                unread.extend(visit(*bucket, selector, &fields).map(|next| (*bucket, next)));
            }
        }
        Ok(())
    }

    /// The size of each bucket that is not empty.
    pub fn sizes(&self, hidden: Hidden) -> Result<Vec<(Bucket, u64)>> {
        let mut sizes = Vec::new();
        self.read(hidden, Bucket::all().map(|bucket| (bucket, Selector::Size)), |bucket, _, fields| {
            sizes.extend(fields.size().filter(|&size| size > 0).map(|size| (bucket, size)));
            None
        })?;
        Ok(sizes)
    }

    /// Shows `visit` the fields of each of these buckets in order, until it returns false for that bucket.
    pub fn scan(
        &self,
        hidden: Hidden,
        buckets: &[(Bucket, u64)],
        mut visit: impl FnMut(Bucket, &str, &str) -> bool,
    ) -> Result<()> {
        let firsts =
            buckets.iter().map(|&(bucket, _)| (bucket, Selector::Page { after: None, limit: FIRST_PAGE }));
        self.read(hidden, firsts, |bucket, selector, fields| {
            let &Selector::Page { ref after, limit } = selector else { return None };
            let wanted =
                fields.page(after.as_deref(), limit).take_while(|(name, json)| visit(bucket, name, json));
            let (count, (last, _)) = (1..).zip(wanted).last()?;
            (count == limit)
                .then(|| Selector::Page { after: Some(last.into()), limit: MAX_PAGE.min(8 * limit) })
        })
    }

    fn count(&self) -> Result<Counts> {
        let total = |sizes: &[(Bucket, u64)], is_timed| {
            sizes.iter().filter(|(bucket, _)| bucket.is_timed() == is_timed).map(|(_, size)| size).sum()
        };
        let (sizes, now) = (self.sizes(Hidden::Jobs)?, std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64);
        let failed = total(&self.sizes(Hidden::Failed)?, false);
        let mut counts =
            Counts { due: total(&sizes, false), later: total(&sizes, true), failed, ..Counts::default() };
        self.scan(Hidden::Jobs, &sizes, |bucket, name, _| {
            let Some(age) = Field::parse(name).and_then(|field| now.checked_sub(field.at)) else {
                return false;
            };
            counts.oldest_due_ms = counts.oldest_due_ms.max(age);
            counts.due += u64::from(bucket.is_timed());
            counts.later -= u64::from(bucket.is_timed());
            bucket.is_timed()
        })?;
        Ok(counts)
    }

    fn list_failed(&self) -> Result<Vec<Failed>> {
        let (mut failed, secrets) =
            (Vec::new(), &SecretIndex::of(&app_named(&self.status.map, self.app)?.secrets));
        self.scan(Hidden::Failed, &self.sizes(Hidden::Failed)?, |_, id, json| {
            failed.extend(Failed::parse(id, json, secrets));
            true
        })?;
        failed.sort_by_key(|job| std::cmp::Reverse(job.failed_ms));
        Ok(failed)
    }

    fn find_failed(&self, job: Uuid) -> Result<Option<Stored>> {
        let (name, mut found) = (job.to_string(), None);
        let part = (Bucket::of(job, false), Selector::Element(name.as_str().into()));
        self.read(Hidden::Failed, [part].into_iter(), |_, _, fields| {
            found = fields.get(&name).and_then(Stored::parse);
            None
        })?;
        Ok(found)
    }

    /// Takes a failed job's next step, and returns once the stores show that.
    fn take_step(&mut self, job: Uuid, action: Action, starter: NodeId) -> Result<()> {
        let Some(Stored { task, progress, failure: Some(failure), .. }) = self.find_failed(job)? else {
            bail!("{0} has no failed job {job}; `hence jobs {0} --failed` lists them", self.app);
        };
        let order =
            self.order(task, Step { action, number: failure.steps, progress, starter, may_be_first: false });
        let first =
            self.submit(&order).context("it may not have been done; see `hence status`, and try again")?;
        let done = if first == RETRIER { "retried" } else { "discarded" };
        ensure!(first == starter, "someone else has just {done} {job}");
        wait("Waiting for the stores", self.status.map.settings.request_limit, || {
            self.status = self.cluster.status()?;
            let is_unchanged = |job: Stored| job.failure.is_some_and(|it| it.steps == failure.steps);
            Ok(self.find_failed(job)?.is_some_and(is_unchanged).then(|| "the frontier is behind".into()))
        })?;
        print(format!("{job} has been {done}"));
        Ok(())
    }

    /// For a step that has not been taken at its frontier.
    pub fn order(&self, task: Task, step: Step) -> Order {
        let Status { map, frontier, .. } = &self.status;
        let namespace = map.namespace(self.app).into();
        Order { app: self.app.into(), namespace, task, step, snapshot: *frontier, start: map.starts.latest() }
    }

    /// Asks each gateway in turn, those that are up first. Returns the starter of the step that is saved.
    pub fn submit(&self, order: &Order) -> Result<NodeId> {
        let mut gateways = Vec::from_iter(self.status.map.with_role(Role::Gateway));
        let is_down =
            |node| self.status.roles.iter().any(|it| (it.node, it.role) == (node, Role::Gateway) && !it.up);
        gateways.sort_by_cached_key(|&(node, _)| is_down(node));
        let mut result = Err(anyhow!("the cluster has no gateway"));
        for (_, gateway) in gateways {
            result = result.or_else(|_| self.send(gateway, order));
        }
        result
    }

    fn send(&self, gateway: hence_wire::Address, order: &Order) -> Result<NodeId> {
        let mut client = self.cluster.connect(gateway)?;
        client.send(Dispatch::Start { id: 0, order: order.clone().into() });
        match client.receive(GATEWAY_TIMEOUT)? {
            Message::Dispatch(Dispatch::Ended { result: Ok(taken), .. }) => Ok(taken.starter),
            Message::Dispatch(Dispatch::Ended { result: Err(NotSaved::Refused(why)), .. }) => bail!(why),
            _ => bail!("the gateway at {gateway} is not ready"),
        }
    }
}
