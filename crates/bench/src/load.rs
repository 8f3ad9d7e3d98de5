//! Puts what [`population`](crate::population) and [`archive`] describe into a cluster.
//!
//! Each driver pipes its share of the [`lines`](crate::lines) into `hence import`, as one part of one import.
//!
//! A driver that has only HTTP calls the app instead, which is far slower: the archive, then the follows, then a
//! post that followers see. It announces a finished stage with a post under a name of its own, and waits for
//! the others' announcements. So a load that was interrupted resumes at the stage where it stopped.

use std::cell::Cell;
use std::io::{self, Write};
use std::process::{Command, Stdio};
use std::rc::Rc;
use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use indicatif::ProgressBar;
use serde_json::{Value, json};
use tokio::task::JoinSet;

use crate::archive::{self, OldPost, OldThread};
use crate::args::{Args, Hence, Part};
use crate::client::Client;
use crate::lines::Lines;
use crate::page;
use crate::population::{Population, scatter};
use crate::text::{self, LOADED, Nonce};
use crate::threads;

/// A timeline may leave out posts from within a second after a follow.
pub const FOLLOW_TAKES_EFFECT: Duration = Duration::from_millis(1500);
/// The name under which a finished load is announced.
pub const ALL_LOADED: &str = "loaded";
/// With this exit code, `hence import` asks for the same lines again.
const TRY_AGAIN: i32 = 75;
/// Batches of old threads run one at a time, so each has those of many users.
const BATCH_BYTES: u32 = 512 << 10;
const BATCH_POSTS: u32 = 500;
const BATCH_FOLLOWS: usize = 250;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Archive,
    Follows,
    Posts,
}

/// Loads the data, unless it is there already.
pub fn ensure_loaded(args: &Args) -> Result<()> {
    match &args.target.hence {
        _ if has_announced(args, ALL_LOADED)? => Ok(()),
        Some(hence) if !args.drivers.through_calls => import(args, hence),
        _ => call(args),
    }
}

fn import(args: &Args, hence: &Hence) -> Result<()> {
    let (driver, population) = (args.drivers.driver, Population::new(&args.data));
    let (name, part) =
        (format!("bench-{}", population.fingerprint()), format!("{}/{}", driver.index, driver.count));
    let lines = Lines::new(population, driver, args.drivers.most_subscribers);
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    loop {
        let mut command = Command::new(&hence.program);
        command
            .args(["import", &args.target.app, "-", "--name", &name, "--part", &part, "--dir"])
            .arg(&hence.dir);
        let mut child =
            command.stdin(Stdio::piped()).stdout(io::stderr()).spawn().context("cannot run hence")?;
        let mut pipe = child.stdin.take().expect("it is piped");
        // The usual 64 KiB would have the two processes wake each other all the time.
        let _ = rustix::pipe::fcntl_setpipe_size(&pipe, 1 << 20);
        // If the command stops reading, its exit code says why.
        let _ = write_lines(&lines, threads, &mut pipe);
        drop(pipe);
        let status = child.wait()?;
        if status.code() != Some(TRY_AGAIN) {
            ensure!(status.success(), "`hence import` failed");
            return Ok(());
        }
    }
}

/// Threads make the blocks in turn, and they are written in order.
fn write_lines(lines: &Lines, threads: usize, out: &mut impl Write) -> io::Result<()> {
    let blocks = &lines.blocks();
    std::thread::scope(|scope| {
        let start = |thread| {
            let (sender, made) = sync_channel(1);
            let mut own = blocks.iter().skip(thread).step_by(threads);
            scope.spawn(move || own.try_for_each(|block| sender.send(lines.make(block.clone()))).is_ok());
            made
        };
        let makers: Vec<_> = (0..threads).map(start).collect();
        let mut turns = makers.iter().cycle().take(blocks.len());
        turns.try_for_each(|maker| out.write_all(&maker.recv().expect("a panic aborts")))
    })
}

fn call(args: &Args) -> Result<()> {
    let (driver, began) = (args.drivers.driver, Instant::now());
    for stage in [Stage::Archive, Stage::Follows, Stage::Posts] {
        let announcer = |index| format!("{stage:?}-{index}-of-{}", driver.count);
        if !has_announced(args, &announcer(driver.index))? {
            let bar = threads::progress_bar(args.data.users.div_ceil(driver.count).into());
            bar.set_message(format!("Loading {stage:?}").to_lowercase());
            let threads = args.drivers.threads.unwrap_or(1);
            threads::each(driver, threads, async |part| load_part(args, part, stage, &bar).await)?;
            bar.finish_and_clear();
            announce(args, &announcer(driver.index))?;
        }
        (0..driver.count).try_for_each(|other| wait_for(args, &announcer(other)))?;
        eprintln!("{stage:?} loaded after {:.1} s", began.elapsed().as_secs_f64());
        if stage == Stage::Follows {
            std::thread::sleep(FOLLOW_TAKES_EFFECT);
        }
    }
    announce(args, ALL_LOADED)?;
    wait_for(args, ALL_LOADED)
}

fn wait_for(args: &Args, announcer: &str) -> Result<()> {
    while !has_announced(args, announcer)? {
        std::thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}

fn announce(args: &Args, announcer: &str) -> Result<()> {
    let user = Population::new(&args.data).name(announcer);
    let text = text::compose(Nonce::new(LOADED, fastrand::u64(..)), &user, "", 0);
    ask_once(args, "post", json!({"user": user, "text": text})).map(drop)
}

pub fn has_announced(args: &Args, announcer: &str) -> Result<bool> {
    let body = ask_once(args, "timeline", json!({"user": Population::new(&args.data).name(announcer)}))?;
    Ok(!page::timeline(body.as_bytes()).map_err(|anomaly| anyhow!("{anomaly:?}"))?.is_empty())
}

fn ask_once(args: &Args, function: &str, arguments: Value) -> Result<String> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(runtime.block_on(Client::new(&args.target, 1)?.ask(function, &arguments.to_string()))?.text())
}

async fn load_part(args: &Args, part: Part, stage: Stage, bar: &ProgressBar) -> Result<()> {
    let slots = part.size(args.data.users);
    let loader = Rc::new(Loader {
        client: Client::new(&args.target, args.drivers.loaders * 2)?,
        population: Population::new(&args.data),
        slots_left: Cell::new(slots),
    });
    let mut workers = JoinSet::new();
    for _ in 0..if stage == Stage::Archive { 1 } else { args.drivers.loaders } {
        let (loader, bar) = (loader.clone(), bar.clone());
        workers.spawn_local(async move {
            let mut batch = Batch::default();
            while let Some(slot) = loader.slots_left.get().checked_sub(1) {
                loader.slots_left.set(slot);
                loader.load_user(part.member(scatter(slot, slots)), stage, &mut batch).await?;
                bar.inc(1);
            }
            loader.send(&mut batch).await
        });
    }
    while let Some(result) = workers.join_next().await {
        result??;
    }
    Ok(())
}

struct Loader {
    client: Client,
    population: Population,
    slots_left: Cell<u32>,
}

/// Old threads that have yet to be sent.
#[derive(Default)]
struct Batch {
    threads: Vec<Value>,
    posts: u32,
}

impl Loader {
    async fn send(&self, batch: &mut Batch) -> Result<()> {
        let Batch { threads, .. } = std::mem::take(batch);
        if !threads.is_empty() {
            self.client.ask("addOldThreads", &json!({"threads": threads}).to_string()).await?;
        }
        Ok(())
    }

    async fn load_user(&self, number: u32, stage: Stage, batch: &mut Batch) -> Result<()> {
        let (population, user) = (&self.population, self.population.name(number));
        match stage {
            Stage::Archive => {
                let bytes = population.data.archive_bytes.unwrap_or(population.data.text_bytes);
                for thread in archive::threads_of(population, number) {
                    batch.threads.push(self.thread(&thread));
                    batch.posts += 1 + thread.replies.len() as u32;
                    if batch.posts >= BATCH_POSTS.min(BATCH_BYTES / bytes.max(1)) {
                        self.send(batch).await?;
                    }
                }
            }
            Stage::Follows => {
                for batch in population.follows(number).chunks(BATCH_FOLLOWS) {
                    let targets: Vec<_> = batch.iter().map(|target| population.name(target)).collect();
                    self.client.ask("follow", &json!({"user": user, "targets": targets}).to_string()).await?;
                }
            }
            Stage::Posts => {
                let arguments = json!({"user": user, "text": population.latest_text(number)});
                self.client.ask("post", &arguments.to_string()).await?;
            }
        }
        Ok(())
    }

    fn thread(&self, OldThread { post, reactions, replies }: &OldThread) -> Value {
        let (population, id) = (&self.population, post.id());
        let reply = |reply: &OldPost| json!({"id": reply.id(), "author": population.name(reply.author), "text": reply.text(population, &id)});
        let replies: Vec<_> = replies.iter().map(reply).collect();
        let (author, text) = (population.name(post.author), post.text(population, ""));
        json!({"id": id, "author": author, "text": text, "reactions": reactions, "replies": replies})
    }
}
