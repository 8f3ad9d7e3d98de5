//! The record of a run: gzipped lines of JSON, one [`Event`] each. It holds no verdicts.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};

use crate::catalog::{Browsing, Import};
use crate::errand::Errand;
use crate::faults::catalogue::HEALED;
use crate::plan::Plan;

/// Since the history began, on the recorder's monotonic clock.
pub type Micros = u64;
pub const SECOND: Micros = 1_000_000;
/// Names an operation or an attempt.
pub type Id = u64;
/// How a key begins if it is no UUID.
pub const NOT_A_UUID: &str = "not a uuid";

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Event {
    Began {
        unix_s: f64,
    },
    /// How long the cluster is set to remember a key.
    ReceiptLife(Micros),
    Operation(Operation),
    Attempt(Attempt),
    Errand(Errand),
    Import(Import),
    Browsing(Browsing),
    Fault(Fault),
    Drought(Drought),
    /// The time for which `hence storage delete` ran.
    Deletion(Range<Micros>),
    Verification(Verification),
    Comparison(Comparison),
    /// A process ended without being killed, or an operator's command failed.
    Mishap(String),
}

/// Something that a client wants done. It sends attempts until one gets a final answer.
#[derive(Clone, Serialize, Deserialize)]
pub struct Operation {
    pub id: Id,
    pub began: Micros,
    pub purpose: Purpose,
    pub function: String,
    pub key: String,
    pub plan: Plan,
    /// The attempts whose answers' tokens it sends.
    pub tokens_from: Vec<Id>,
    /// It is sent to another cluster, which was restored from a backup.
    #[serde(default)]
    pub to_restored: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Purpose {
    Read,
    Write,
    /// A read without a token, once everything has healed and settled.
    Audit,
    /// The same, of another cluster that was restored from a backup, to a date between these two.
    Restored {
        after: Micros,
        before: Micros,
    },
    /// The key and arguments of this earlier write, again.
    Replay(Id),
    /// The key of this earlier write, with other arguments.
    Reuse(Id),
}

impl Operation {
    pub fn is_barrier(&self) -> bool {
        self.plan.is_barrier(&self.function)
    }

    /// Whether it repeats a write where the receipt is a backup's, which can confirm the arguments only for a random key.
    pub fn cannot_be_confirmed(&self) -> bool {
        self.to_restored && matches!(self.purpose, Purpose::Replay(_)) && self.key.starts_with(NOT_A_UUID)
    }
}

/// Written when it ends.
#[derive(Clone, Serialize, Deserialize)]
pub struct Attempt {
    pub id: Id,
    pub operation: Id,
    pub gateway: usize,
    pub sent: Micros,
    pub ended: Micros,
    /// `None` without an answer; the body then says what went wrong.
    pub status: Option<u16>,
    pub token: String,
    pub body: String,
}

impl Attempt {
    /// Whether it tells what became of the request.
    pub fn is_final(&self) -> bool {
        matches!(self.status, Some(200 | 409 | 410 | 422))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Fault {
    pub name: String,
    /// Whom it hit.
    pub detail: String,
    pub began: Micros,
    pub healed: Micros,
    pub service: Service,
    pub bound: Option<Bound>,
    /// How soon after the healing the replicas must agree.
    pub whole_within: Micros,
}

/// What is promised to go on while a fault lasts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Service {
    Nothing,
    Reads,
    All,
}

/// The sorts of fault for which a limit on time is promised.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bound {
    ExecutorKilled,
    ExecutorFrozen,
    MemberFailed,
}

/// A time in which there were not three disks in two zones that could sync.
#[derive(Clone, Serialize, Deserialize)]
pub struct Drought {
    pub from: Micros,
    pub until: Micros,
}

/// One run of `hence verify` by a recorder that does not know when the faults were.
#[derive(Clone, Serialize, Deserialize)]
pub struct Comparison {
    pub began: Micros,
    pub ended: Micros,
    pub failure: Option<String>,
}

/// `hence verify`, run again and again after a healing until it passed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Verification {
    pub healed: Micros,
    pub allowed: Micros,
    /// When the last run that failed began, and what it printed.
    pub last_failure: Option<(Micros, String)>,
    /// When the run that passed ended.
    pub passed: Option<Micros>,
}

#[derive(Default)]
pub struct History {
    pub unix_s: f64,
    pub receipt_life: Micros,
    pub operations: Vec<Operation>,
    /// In the order in which they ended.
    pub attempts: Vec<Attempt>,
    pub errands: Vec<Errand>,
    pub imports: Vec<Import>,
    pub browsings: Vec<Browsing>,
    pub faults: Vec<Fault>,
    pub droughts: Vec<Drought>,
    pub deletions: Vec<Range<Micros>>,
    pub verifications: Vec<Verification>,
    pub comparisons: Vec<Comparison>,
    pub mishaps: Vec<String>,
}

impl History {
    pub fn read(path: &Path) -> Result<History> {
        let mut history = History::default();
        let file = File::open(path).with_context(|| format!("reading {path:?}"))?;
        for line in BufReader::new(GzDecoder::new(file)).lines() {
            match serde_json::from_str(&line.with_context(|| format!("{path:?} is not a whole history"))?)? {
                Event::Began { unix_s } => history.unix_s = unix_s,
                Event::Operation(operation) => history.operations.push(operation),
                Event::Attempt(attempt) => history.attempts.push(attempt),
                Event::ReceiptLife(life) => history.receipt_life = life,
                Event::Errand(errand) => history.errands.push(errand),
                Event::Import(import) => history.imports.push(import),
                Event::Browsing(browsing) => history.browsings.push(browsing),
                Event::Drought(drought) => history.droughts.push(drought),
                Event::Deletion(time) => history.deletions.push(time),
                Event::Fault(fault) => history.faults.push(fault),
                Event::Verification(verification) => history.verifications.push(verification),
                Event::Comparison(comparison) => history.comparisons.push(comparison),
                Event::Mishap(what) => history.mishaps.push(what),
            }
        }
        Ok(history)
    }

    /// Adds faults that were injected from outside: lines of `BEGAN HEALED NAME`, in Unix seconds.
    /// The words `within=SECONDS` and `stops` say that less is promised than usual.
    pub fn add_faults(&mut self, lines: &str) -> Result<()> {
        for line in lines.lines().filter(|line| !line.trim().is_empty()) {
            let mut words = line.split_whitespace();
            let mut time = || Some(((words.next()?.parse::<f64>().ok()? - self.unix_s) * 1e6) as Micros);
            let (began, healed) =
                time().zip(time()).with_context(|| format!("not BEGAN HEALED NAME: {line}"))?;
            let (mut name, mut service, mut whole_within) = (Vec::new(), Service::All, HEALED);
            for word in words {
                match word.strip_prefix("within=") {
                    Some(seconds) => whole_within = seconds.parse::<Micros>()? * SECOND,
                    None if word == "stops" => service = Service::Nothing,
                    None => name.push(word),
                }
            }
            let (name, detail) = (name.join(" "), String::new());
            self.faults.push(Fault { name, detail, began, healed, service, bound: None, whole_within });
        }
        self.faults.sort_by_key(|fault| fault.began);
        Ok(())
    }

    /// The first comparison that began after the healing, and passed.
    pub fn agreement_after(&self, fault: &Fault) -> Option<&Comparison> {
        let agrees = |run: &&Comparison| run.began >= fault.healed && run.failure.is_none();
        self.comparisons.iter().filter(agrees).min_by_key(|run| run.began)
    }
}

/// A history being written, by the clients and by whoever injects the faults.
pub struct Recording {
    began: Instant,
    file: Mutex<BufWriter<GzEncoder<File>>>,
}

impl Recording {
    pub fn create(path: &Path) -> Result<Recording> {
        let file = File::create(path).with_context(|| format!("creating {path:?}"))?;
        let file = Mutex::new(BufWriter::with_capacity(1 << 16, GzEncoder::new(file, Compression::fast())));
        let recording = Recording { began: Instant::now(), file };
        recording.add(&Event::Began { unix_s: SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs_f64() });
        Ok(recording)
    }

    pub fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }

    pub fn since(&self, then: Micros) -> Duration {
        Duration::from_micros(self.now().saturating_sub(then))
    }

    pub fn add(&self, event: &Event) {
        let mut line = serde_json::to_vec(event).expect("events are plain data");
        line.push(b'\n');
        // A history with a gap would convict the innocent, so there is no carrying on.
        self.file.lock().expect("no writer panics").write_all(&line).expect("the history cannot be written");
    }

    pub fn finish(&self) -> Result<()> {
        let mut file = self.file.lock().expect("no writer panics");
        file.flush()?;
        Ok(file.get_mut().try_finish()?)
    }
}
