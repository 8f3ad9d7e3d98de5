//! `hence changes`, a reader of a stream. [`hence_wire::index`] has the design, and `sdk/src/changes.ts` the client's reader.
//!
//! Invariant: **a batch is finished only once its receiver has succeeded, and with just the token of its own read.**

use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hence_causal::Time;
use hence_lattice::Text;
use hence_wire::index::{FINISH_CHANGES, READ_CHANGES, Stream};
use hence_wire::message::admin::Status;
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;

use super::client::{Client, Request, Session, has_code, may_be_too_large};
use super::import::await_barrier;
use super::indexes;
use super::indexes::rewound::Receiver;
use super::scans::status_after_all_writes;
use super::way::Way;
use crate::cluster::{Cluster, app_named, in_parallel};
use crate::terminal::print;

/// Between looks at shards that have been read to their ends.
const IDLE: Duration = Duration::from_millis(250);
/// How long a single pass waits for a stream that is being built.
const AWAIT_BUILD: Duration = Duration::from_secs(20);

/// Hands a stream's changes to a program, a batch at a time, or prints those that are waiting
#[derive(clap::Args)]
pub struct Changes {
    app: String,
    stream: String,
    /// Read only these, separated by commas [default: all]
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',')]
    shards: Vec<u32>,
    /// The most changes in a batch
    #[arg(long, value_name = "N", default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..=5000))]
    limit: u32,
    /// The most copies of the program to run at once
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=1024))]
    parallel: u16,
    /// Exit after one pass, which has every change that was in the stream when the command began
    #[arg(long)]
    once: bool,
    /// After a restore, says that the receiver has no record above this version any more. Readers then get every record again
    #[arg(long, value_name = "VERSION", conflicts_with_all = ["program", "shards", "once"])]
    rewound: Option<u64>,
    /// After ids have been lost, takes those that the receiver has, as a JSON string on each line. Readers then get every record again,
    /// and a deletion for each of these that has none
    #[arg(long, value_name = "FILE", conflicts_with_all = ["program", "shards", "once", "rewound"])]
    ids: Option<PathBuf>,
    #[command(flatten)]
    way: Way,
    /// Is run for each batch, and gets a line of JSON for each change. The batch comes again unless it exits with 0
    #[arg(last = true)]
    program: Vec<String>,
}

#[derive(Deserialize)]
struct Batch<'a> {
    #[serde(borrow)]
    items: Vec<&'a RawValue>,
    version: u64,
    members: Vec<&'a RawValue>,
    shards: u32,
}

/// How far one shard has been read.
struct Place {
    shard: u32,
    /// It goes round the shard, so that ids which keep changing cannot keep the others waiting.
    after: Option<Box<RawValue>>,
    limit: u32,
    /// It must have no writes of the app's, as a version tells of a snapshot alone.
    session: Session,
}

#[derive(PartialEq)]
enum Found {
    /// The shard may go on.
    Part,
    /// All that was left of a pass.
    Rest,
    /// The whole shard, in one batch.
    All,
}

impl Changes {
    pub fn run(mut self, cluster: &Cluster) -> Result<()> {
        let rewound = self.rewound.map(|version| Receiver::HasNothingAbove(Time(version)));
        if let Some(receiver) = rewound.or(self.ids.as_deref().map(Receiver::HasIdsIn)) {
            let stream = Stream { app: self.app.into(), name: self.stream.into() };
            return indexes::rewound::resume(cluster, stream, receiver);
        }
        self.once |= self.program.is_empty();
        let status = if self.once { status_after_all_writes(cluster)? } else { cluster.status()? };
        let has_streams = app_named(&status.map, &self.app)?.manifest.functions.contains_key(READ_CHANGES);
        ensure!(has_streams, "{} has no stream of changes", self.app);
        let is_whole = !self.once || self.await_build(cluster, &status)?;
        if self.once {
            await_barrier(cluster)?;
        }
        let mut client = Client::new(cluster, &status, &self.app, true, std::mem::take(&mut self.way))?;
        let place = |shard, limit| Place { shard, after: None, limit, session: Session::default() };
        self.shards.sort_unstable();
        self.shards.dedup();
        if self.shards.is_empty() {
            let empty = self.read(&mut client, &mut place(0, 0))?;
            self.shards = (0..serde_json::from_str::<Batch>(&empty)?.shards).collect();
        }
        let (workers, has_failed) = (self.shards.len().min(self.parallel.into()), AtomicBool::new(false));
        let work = |&worker: &usize| {
            let shards = self.shards.iter().skip(worker).step_by(workers);
            let places = shards.map(|&shard| place(shard, self.limit)).collect();
            self.follow(client.worker(worker), places, &has_failed)
                .inspect_err(|_| has_failed.store(true, Relaxed))
        };
        in_parallel(&Vec::from_iter(0..workers), work).into_iter().collect::<Result<()>>()?;
        ensure!(
            is_whole,
            "{} is not built yet, so it lacks older records: see `hence indexes {}`",
            self.stream,
            self.app
        );
        Ok(())
    }

    /// Returns whether the stream is built, after waiting a little for that. The first read refuses a name that is no stream's.
    fn await_build(&self, cluster: &Cluster, status: &Status) -> Result<bool> {
        let (name, began) = (Text::from(self.stream.as_str()), Instant::now());
        let mut is_built = !app_named(&status.map, &self.app)?.manifest.indexes.contains_key(&name)
            || indexes::is_built(cluster, status, &self.app, &name)?;
        while !is_built && began.elapsed() < AWAIT_BUILD {
            std::thread::sleep(IDLE);
            is_built = indexes::is_built(cluster, &cluster.status()?, &self.app, &name)?;
        }
        Ok(is_built)
    }

    fn follow(&self, mut client: Client, mut places: Vec<Place>, has_failed: &AtomicBool) -> Result<()> {
        while !places.is_empty() && !has_failed.load(Relaxed) {
            let found = places.iter_mut().map(|place| self.take_batch(&mut client, place));
            let found = found.collect::<Result<Vec<_>>>()?;
            if self.once {
                let mut found = found.into_iter();
                places.retain(|_| found.next() == Some(Found::Part));
            } else if found.iter().all(|found| *found == Found::All) {
                std::thread::sleep(IDLE);
            }
        }
        Ok(())
    }

    fn take_batch(&self, client: &mut Client, place: &mut Place) -> Result<Found> {
        let body = self.read(client, place)?;
        let Batch { items, version, members, .. } = serde_json::from_str(&body)?;
        let line = |item: &&RawValue| format!(r#"{{"version":{version},{}"#, &item.get()[1..]);
        if self.program.is_empty() {
            items.iter().map(line).for_each(print);
        } else if !items.is_empty() {
            self.hand_over(&String::from_iter(items.iter().map(|item| line(item) + "\n")))?;
            let arguments =
                &json!({ "name": self.stream, "shard": place.shard, "members": members }).to_string();
            let request =
                Request { function: FINISH_CHANGES, arguments, is_idempotent: true, ..Request::default() };
            // Such a batch just comes again.
            let unless_too_old = |error| if has_code(&error, "token_too_old") { Ok(()) } else { Err(error) };
            client.call(request, &mut place.session).map(drop).or_else(unless_too_old)?;
        }
        let last = members.last().filter(|_| members.len() == place.limit as usize);
        let began_after = std::mem::replace(&mut place.after, last.map(|&it| it.to_owned()));
        place.limit = self.limit.min(2 * place.limit);
        Ok(match (last, began_after) {
            (Some(_), _) => Found::Part,
            (None, Some(_)) => Found::Rest,
            (None, None) => Found::All,
        })
    }

    /// Large values may not fit in one answer, so it lowers the place's limit until they do.
    fn read(&self, client: &mut Client, place: &mut Place) -> Result<String> {
        loop {
            let Place { shard, after, limit, session } = place;
            let arguments =
                &json!({ "name": self.stream, "shard": shard, "after": after, "limit": limit }).to_string();
            let request = Request {
                function: READ_CHANGES,
                arguments,
                is_idempotent: true,
                is_divisible: *limit > 1,
                ..Request::default()
            };
            match client.call(request, session) {
                Err(error) if *limit > 1 && may_be_too_large(&error) => *limit = limit.div_ceil(4),
                outcome => return outcome,
            }
        }
    }

    fn hand_over(&self, lines: &str) -> Result<()> {
        let name = &self.program[0];
        let child = Command::new(name).args(&self.program[1..]).stdin(Stdio::piped()).spawn();
        let mut child = child.with_context(|| format!("cannot run {name}"))?;
        let written = child.stdin.take().expect("it is piped").write_all(lines.as_bytes());
        let status = child.wait()?;
        ensure!(status.success(), "{name} failed ({status}), so its batch stays in the stream");
        written.with_context(|| format!("{name} did not read all of its batch, which stays in the stream"))
    }
}
