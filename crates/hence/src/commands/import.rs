//! `hence import`: reads and parses the input on threads, and leaves the rest to [`hence_store::import::Importer`].

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender, SyncSender, TryRecvError, channel, sync_channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hence_causal::Time;
use hence_store::import::{
    BadLine, Batch, ImportError, ImportRequest, Imported, Importer, Input, MAX_LINE_BYTES, Next, Schema,
};
use hence_wire::import::{ImportEdit, Position};
use hence_wire::message::admin::{Edit, Status};
use indicatif::{HumanBytes, HumanCount, ProgressBar};

use super::export_date::ExportDate;
use super::import_repeats::{REPEAT, Refusal, Repeats, keep_earlier};
use super::imported_jobs::JobsCheck;
use super::indexes;
use super::indexes::moved_streams::Ids;
use super::lost::has_cleared;
use crate::cluster::{Cluster, app_named};
use crate::terminal::{print, spinner, wait};

/// A batch ends with the line that brings it to this size. Changing it makes a resumed input look like another.
const BATCH_BYTES: usize = 4 << 20;
/// `EX_TEMPFAIL`: the same command, given the same input, will carry on.
const TRY_AGAIN: i32 = 75;
/// Where there is no terminal, progress is printed this often.
const LOG_EVERY: Duration = Duration::from_secs(10);

/// Loads an app's families from JSON lines, all at once or not at all
///
/// Each line is {"family": NAME, "id": STRING, "value": JSON}. A key that is named is replaced, and all others
/// are left alone. The app may go on running. Run the same command again to resume.
#[derive(clap::Args)]
pub struct Import {
    app: String,
    /// The files to read, in order. "-" is standard input
    #[arg(required_unless_present = "abort")]
    files: Vec<PathBuf>,
    /// Names the import. If the cluster's last import had this name and is done, nothing is imported
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    name: Option<String>,
    /// Imports lines that have been imported before, which undoes every write to their keys since
    #[arg(long, conflicts_with_all = ["name", "abort"])]
    again: bool,
    // Off by default, as one command already parses on several cores. Turn it on if its machine is full while the stores
    // are not. That gain was not measured apart. See journal/quicker-loading.md.
    /// This command's part, from 0/N to N-1/N, of an import that N commands make together
    #[arg(long, value_name = "I/N", requires = "name", value_parser = part)]
    part: Option<(u32, u32)>,
    /// How many threads parse lines [default: one for each core, up to 8]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=256))]
    threads: Option<u32>,
    /// The most that is kept in memory of lines that the stores have not synced
    #[arg(long, value_name = "MB", default_value_t = 256, value_parser = clap::value_parser!(u32).range(1..))]
    window_mb: u32,
    /// Gives up the app's unfinished import, so that the stores delete what they have of it
    #[arg(long, conflicts_with = "files")]
    abort: bool,
}

pub fn part(text: &str) -> Result<(u32, u32), &'static str> {
    let numbers = text.split_once('/').and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
    numbers.filter(|(index, count)| index < count).ok_or("write it as I/N, with I from 0 to N-1")
}

impl Import {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let (app, is_first) = (self.app.clone(), self.part.is_none_or(|(part, _)| part == 0));
        if !self.abort {
            let known_files =
                self.part.is_none_or(|(_, parts)| parts == 1) && total_bytes(&self.files)?.is_some();
            indexes::imports::close(cluster, &app, self.name.as_deref(), known_files.then_some(&self.files))?;
        }
        let imported = self.import(cluster);
        let builds = (is_first || imported.is_err())
            && cluster.controllers_map().is_ok_and(|map| indexes::imports::allow_builds(&map, &app));
        let built = if builds {
            indexes::build(cluster, &app).context("the lines are imported")
        } else {
            Ok(Vec::new())
        };
        imported.and(built).map(|report| report.into_iter().for_each(print))
    }

    fn import(self, cluster: &Cluster) -> Result<()> {
        let status = cluster.status()?;
        let (map, app) = (status.map.clone(), self.app.clone());
        app_named(&map, &app)?;
        if self.abort {
            let import = map.import.as_ref().filter(|import| import.app == app && !import.is_over());
            let import = import.with_context(|| format!("no import into {app} is under way"))?;
            abort(cluster, import.id)?;
            print(format!("Aborted the import into {app}; nothing of it was applied"));
            return Ok(());
        }

        let total_bytes = total_bytes(&self.files)?;
        let (part, parts) = self.part.unwrap_or((0, 1));
        let repeats = Repeats { cluster, app: &app, name: self.name.as_deref().unwrap_or_default() };
        repeats.check_name(&map, parts)?;
        keep_earlier(cluster, &status)?;
        let request = ImportRequest {
            app: app.as_str().into(),
            name: repeats.name.into(),
            part,
            parts,
            window_bytes: (self.window_mb as usize) << 20,
            // Streams are rewound before the part ends, as the import may then commit without this command.
            may_repeat: false,
        };
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = self.threads.map_or(cores.min(8), |threads| threads as usize);
        let (read, began) = (Arc::new(Counts::default()), Instant::now());
        let mut progress = Progress { bar: spinner("Importing"), read: &read, total_bytes, shown: began };
        let (export, jobs) = (Arc::new(ExportDate::new(&status)), Arc::new(JobsCheck::default()));
        let (tell_end, ends) = channel();
        let input = |waker| Files {
            paths: self.files.clone().into(),
            may_read: true,
            is_repeatable: total_bytes.is_some(),
            threads,
            waker,
            read: read.clone(),
            export: export.clone(),
            jobs: jobs.clone(),
            tell_end,
            parsed: Vec::new(),
            taken: 0,
        };
        cluster.outlast_restarts();
        let mut ended = cluster.run_with(
            |waker| Importer::new(map, request, input(waker)),
            |importer| {
                progress.show(|| importer.activity());
                if let Err(error) =
                    export.expire_keys(cluster, &app).and_then(|()| jobs.make_if_wanted(cluster, &app))
                {
                    return Some(Err(error));
                }
                if let Some((id, end)) = importer.unconfirmed() {
                    let is_repeat = if self.again || parts > 1 {
                        Ok(false)
                    } else {
                        cluster
                            .controllers_map()
                            .and_then(|map| repeats.is_done(&map, end, importer.families()))
                    };
                    match is_repeat {
                        Ok(false) => match export.save_streams(cluster, &app, Ids::rewinds) {
                            Ok(()) => importer.confirm(),
                            Err(error) => return Some(Err(error)),
                        },
                        verdict => return Some(abort_repeat(cluster, id, verdict).map(|()| None)),
                    }
                }
                importer.outcome().map(|outcome| Ok(Some((outcome, importer.unused_import()))))
            },
        )??;
        drop(progress);

        // An app refuses the jobs that it has imported already, before their input has been read to its end.
        if let Some((Err(ImportError::Input(_)), _)) = ended
            && jobs.has_refused()
            && !self.again
            && parts == 1
            && let map = cluster.controllers_map()?
            && let Some(import) = map.import.as_ref().filter(|it| it.app == app && it.name == repeats.name)
            && let Ok(end) = ends.recv()
        {
            match repeats.is_done(&map, end, None) {
                Ok(false) => {}
                verdict => ended = abort_repeat(cluster, import.id, verdict).map(|()| None)?,
            }
        }
        let Some((outcome, unused)) = ended else {
            // The command that made it may have ended before this.
            export.finish_streams(cluster, &app)?;
            await_barrier(cluster)?;
            print(format!("Nothing is left to do, as {REPEAT}"));
            return Ok(());
        };
        match (outcome, unused.filter(|_| parts == 1)) {
            (Ok(Imported::Earlier(time)), _) => {
                repeats.check_intact(&status.map, time, None)?;
                self.finish_streams(cluster, &status)?;
                print("An import of this name is done already")
            }
            (Ok(Imported::Now), _) => {
                // A named import that is resumed may be done before its input has been read through.
                let saved = if ends.try_recv().is_ok() {
                    export.finish_streams(cluster, &app)
                } else if total_bytes.is_some() || !has_streams(&status, &app)? {
                    self.finish_streams(cluster, &status)
                } else {
                    eprintln!(
                        "hence: the lines are imported, but the streams need them once more: send them again"
                    );
                    std::process::exit(TRY_AGAIN);
                };
                saved.context("the lines are imported, but run this again")?;
                let (lines, bytes) =
                    (HumanCount(read.lines.load(Relaxed)), HumanBytes(read.bytes.load(Relaxed)));
                let seconds = began.elapsed().as_secs_f64();
                print(format!("Imported {lines} lines ({bytes}) into {app} in {seconds:.1} s"));
            }
            (Err(ImportError::Input(why)), Some(id)) if abort(cluster, id).is_ok() => {
                bail!("{why}; nothing was imported")
            }
            (Err(ImportError::Input(why)), _) => bail!(
                "{why}; nothing is visible yet: mend it and run this again to resume, or `hence import {app} --abort`"
            ),
            (Err(error @ ImportError::NeedsInputAgain), _) => {
                eprintln!("hence: {error}");
                std::process::exit(TRY_AGAIN);
            }
            (Err(error), _) => return Err(error.into()),
        }
        Ok(())
    }

    /// Reads the input of an import that is done for its streams' ids, as the command that sent it may have ended before it saved them.
    fn finish_streams(&self, cluster: &Cluster, status: &Status) -> Result<()> {
        if !has_streams(status, &self.app)? {
            return Ok(());
        }
        let (export, mut end) = (ExportDate::new(status), Position::default());
        for path in &self.files {
            let mut fault = None;
            cut(path, &Counts::default(), |mut text| {
                fault = export.take_headers(&mut text.bytes).err().map(|bad| text.explain(bad));
                end = Batch::skip(&text.bytes).end(end);
                fault.is_none()
            })
            .with_context(|| format!("cannot read {}", path.display()))?;
            if let Some(why) = fault {
                bail!(why);
            }
        }
        // Another export's ids would pass for deletions, and a pipe may have run dry.
        if export.has_stream_lines() || total_bytes(&self.files)?.is_none() {
            let (name, part) = (self.name.as_deref().unwrap_or_default(), self.part.map_or(0, |it| it.0));
            let import = status.map.import.as_ref().filter(|it| it.app == self.app && it.name == name);
            ensure!(
                import.and_then(|it| *it.ends.get(part as usize)?) == Some(end),
                "an import of this name was made with other lines: give it those, as its streams may still need them"
            );
        }
        export.finish_streams(cluster, &self.app)
    }
}

fn has_streams(status: &Status, app: &str) -> Result<bool> {
    Ok(app_named(&status.map, app)?.streams().next().is_some())
}

/// Aborts the import `id`, unless it has been committed.
fn abort(cluster: &Cluster, id: Time) -> Result<()> {
    cluster.edit(Edit::Import(ImportEdit::Abort { id })).map(drop)
}

/// If a fault has kept the `verdict` from coming, the lines stay staged.
fn abort_repeat(cluster: &Cluster, id: Time, verdict: Result<bool>) -> Result<()> {
    match verdict {
        Err(fault) if !fault.is::<Refusal>() => Err(fault),
        verdict => abort(cluster, id).and(verdict.map(drop)),
    }
}

/// Returns once no request can miss what is below the frontier, such as an import that is done.
pub fn await_barrier(cluster: &Cluster) -> Result<()> {
    let done = cluster.status()?.frontier;
    wait("Waiting for the gateways", Duration::MAX, || {
        Ok((!has_cleared(cluster, &cluster.status()?, done)).then(|| "they may still miss the import".into()))
    })
}

/// The size of all the files, or `None` if one is a stream and so can be read only once.
fn total_bytes(paths: &[PathBuf]) -> Result<Option<u64>> {
    let size = |path: &PathBuf| {
        if path == Path::new("-") {
            return Ok(None);
        }
        let metadata = std::fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(!metadata.is_dir(), "{} is a folder; name the files in it", path.display());
        Ok(metadata.is_file().then_some(metadata.len()))
    };
    Ok(paths.iter().map(size).collect::<Result<Vec<_>>>()?.into_iter().sum())
}

/// How much of the input the current pass has read.
#[derive(Default)]
struct Counts {
    lines: AtomicU64,
    bytes: AtomicU64,
}

struct Progress<'a> {
    bar: ProgressBar,
    read: &'a Counts,
    total_bytes: Option<u64>,
    shown: Instant,
}

impl Progress<'_> {
    fn show(&mut self, activity: impl FnOnce() -> String) {
        if self.shown.elapsed() < if self.bar.is_hidden() { LOG_EVERY } else { Duration::from_millis(200) } {
            return;
        }
        self.shown = Instant::now();
        let (lines, bytes) = (self.read.lines.load(Relaxed), self.read.bytes.load(Relaxed));
        let share =
            self.total_bytes.map(|total| format!(", {}%", 100 * bytes / total.max(1))).unwrap_or_default();
        let text = format!("Read {} lines, {}{share}; {}", HumanCount(lines), HumanBytes(bytes), activity());
        if self.bar.is_hidden() { eprintln!("{text}") } else { self.bar.set_message(text) }
    }
}

/// One thread cuts the files into batches, and deals them out in turn to others that parse them.
struct Files {
    paths: Arc<[PathBuf]>,
    may_read: bool,
    is_repeatable: bool,
    threads: usize,
    waker: hence_net::Waker,
    read: Arc<Counts>,
    export: Arc<ExportDate>,
    jobs: Arc<JobsCheck>,
    /// Gets the position at which the input ends, each time that it has been read through.
    tell_end: Sender<Position>,
    /// What each parser has made. Dropping these ends the threads.
    parsed: Vec<Receiver<Result<Batch, String>>>,
    taken: usize,
}

/// A batch's text, and where it is from.
struct Text {
    bytes: Vec<u8>,
    file: String,
    first_line: u64,
    is_skipped: bool,
}

impl Input for Files {
    fn rewind(&mut self, schema: Schema, skipped: u32) -> bool {
        if !std::mem::replace(&mut self.may_read, self.is_repeatable) {
            return false;
        }
        self.read.lines.store(0, Relaxed);
        self.read.bytes.store(0, Relaxed);
        self.taken = 0;
        let start_parser = |_| {
            let ((give, texts), (deliver, batches)) = (sync_channel(1), sync_channel(1));
            let (schema, jobs, waker) = (schema.clone(), self.jobs.clone(), self.waker.clone());
            std::thread::spawn(move || {
                let parsed = texts.into_iter().map(|text: Result<Text, String>| text?.parse(&schema, &jobs));
                parsed.map_while(|batch| deliver.send(batch).ok()).for_each(|()| waker.wake());
                drop(deliver);
                waker.wake();
            });
            (give, batches)
        };
        let parsers: Vec<SyncSender<_>>;
        (parsers, self.parsed) = (0..self.threads).map(start_parser).unzip();
        let (paths, read) = (self.paths.clone(), self.read.clone());
        let (export, jobs, tell_end) = (self.export.clone(), self.jobs.clone(), self.tell_end.clone());
        std::thread::spawn(move || {
            let mut end = Position::default();
            let deal = |at: Position, text| parsers[at.batches as usize % parsers.len()].send(text).is_ok();
            for path in paths.iter() {
                let outcome = cut(path, &read, |mut text| {
                    if let Err(bad) = export.take_headers(&mut text.bytes) {
                        deal(end, Err(text.explain(bad)));
                        return false;
                    }
                    let start = end;
                    end = Batch::skip(&text.bytes).end(start);
                    // If its jobs are refused, only its end tells whether it is a repeat.
                    deal(start, Ok(Text { is_skipped: start.batches < skipped, ..text }))
                        || jobs.has_refused()
                });
                match outcome {
                    Ok(true) => {}
                    Ok(false) => return,
                    Err(error) => {
                        deal(end, Err(format!("cannot read {}: {error}", path.display())));
                        return;
                    }
                }
            }
            _ = tell_end.send(end);
        });
        true
    }

    fn is_repeatable(&self) -> bool {
        self.is_repeatable
    }

    fn next(&mut self) -> Next {
        match self.parsed[self.taken % self.threads].try_recv() {
            Ok(batch) => {
                self.taken += 1;
                batch.map_or_else(Next::Failed, Next::Batch)
            }
            Err(TryRecvError::Empty) => Next::Pending,
            Err(TryRecvError::Disconnected) if self.export.is_pending() => Next::Pending,
            Err(TryRecvError::Disconnected) => Next::End,
        }
    }
}

/// Gives `take` a file's batches until it returns false. Returns whether it has had them all.
fn cut(path: &Path, read: &Counts, mut take: impl FnMut(Text) -> bool) -> io::Result<bool> {
    let (file, source): (String, Box<dyn Read>) = match path.to_str() {
        Some("-") => ("standard input".into(), Box::new(io::stdin())),
        _ => (path.display().to_string(), Box::new(File::open(path)?)),
    };
    let (mut source, mut first_line) = (BufReader::new(source), 1);
    loop {
        let mut bytes = Vec::with_capacity(BATCH_BYTES + BATCH_BYTES / 16);
        source.by_ref().take(BATCH_BYTES as u64).read_to_end(&mut bytes)?;
        if bytes.last().is_some_and(|&last| last != b'\n') {
            // A line that is cut short here is too long, and the parser will say so.
            source.by_ref().take(MAX_LINE_BYTES as u64 + 1).read_until(b'\n', &mut bytes)?;
        }
        if first_line == 1 {
            match bytes[..] {
                // A byte order mark.
                [0xef, 0xbb, 0xbf, ..] => _ = bytes.drain(..3),
                [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => {
                    return Err(io::Error::other("it is UTF-16: save it as UTF-8"));
                }
                _ => {}
            }
        }
        let Some((_, rest)) = bytes.split_last() else { return Ok(true) };
        let lines = 1 + memchr::memchr_iter(b'\n', rest).count() as u64;
        read.lines.fetch_add(lines, Relaxed);
        read.bytes.fetch_add(bytes.len() as u64, Relaxed);
        if !take(Text { bytes, file: file.clone(), first_line, is_skipped: false }) {
            return Ok(false);
        }
        first_line += lines;
    }
}

impl Text {
    fn explain(&self, BadLine { index, why }: BadLine) -> String {
        format!("{}, line {}: {why}", self.file, self.first_line + index)
    }

    fn parse(self, schema: &Schema, jobs: &JobsCheck) -> Result<Batch, String> {
        if self.is_skipped {
            return Ok(Batch::skip(&self.bytes));
        }
        jobs.parse(&self.bytes, schema).map_err(|bad| self.explain(bad))
    }
}
