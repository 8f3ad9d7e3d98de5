//! `hence changes` and `psql` keep a table equal to a register, while the reader, the database, an executor and a storage node are killed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tokio::process::{Child, Command};
use tokio::time::{sleep, sleep_until};

use crate::client::Crowd;
use crate::cluster::{APP, Cluster, folder_with_app, kill};
use crate::{Options, show};

const TABLE: &str = "hence_scenario_posts";
/// As in `docs/guide/changes.md`, for text that PostgreSQL can store.
const STORE: &str = r"create temp table batch (line jsonb);
    copy batch from stdin (format csv, quote e'\x01', delimiter e'\x02');
    insert into posts select line->>'id', line->'value', (line->'version')::bigint from batch
    on conflict (id) do update set value = excluded.value, version = excluded.version where posts.version <= excluded.version";
const SESSIONS: usize = 64;
const TO_CATCH_UP: Duration = Duration::from_secs(300);

/// It uses the database that `psql` reaches with no arguments, and replaces the table `hence_scenario_posts` there.
#[derive(clap::Args)]
pub struct Stream {
    /// Changes a second. Each call makes a hundred, of which ten delete what its session's last call put
    #[arg(long, default_value_t = 50_000)]
    rate: u32,
    #[arg(long, default_value_t = 30)]
    seconds: u32,
    /// A shell command that crashes the database and starts it again, such as `pg_ctl restart -m immediate -l log`
    #[arg(long, value_name = "COMMAND")]
    crash: String,
}

impl Stream {
    pub async fn run(self, options: &Options) -> Result<()> {
        let columns = "id text primary key, value jsonb, version bigint not null";
        psql(&format!("drop table if exists {TABLE}; create table {TABLE} ({columns})")).await?;
        let app = folder_with_app(include_str!("../stream/index.ts"))?;
        let cluster = Cluster::start_with(options, "--storage 4", &app.path().join(APP)).await?;
        cluster.scale(6).await?;

        let (crowd, live, calls) =
            (Crowd::new(&cluster)?, Rc::new(RefCell::new(BTreeSet::new())), Rc::new(Cell::new(0)));
        let (began, length) = (Instant::now(), Duration::from_secs(self.seconds.into()));
        let (model, made, mut last) = (live.clone(), calls.clone(), None);
        crowd.start(SESSIONS, Duration::ZERO, async move |session| {
            let call = made.replace(made.get() + 1);
            sleep_until((began + Duration::from_secs(100) * call / self.rate).into()).await;
            let (first, deleted) = (90 * call, last.replace(90 * call).map_or(0..0, |it| it..it + 10));
            let deletes = json!({"first": deleted.start, "count": deleted.len()});
            session
                .call::<()>("change", json!({"puts": {"first": first, "count": 90}, "deletes": deletes}), "")
                .await?;
            model.borrow_mut().extend(first..first + 90);
            deleted.for_each(|n| _ = model.borrow_mut().remove(&n));
            Ok(())
        });

        let (mut reader, mut restarts) = (Reader::start(&cluster)?, 0);
        let mut supervise = async |until: Instant, then_kill: bool| {
            while Instant::now() < until {
                sleep(Duration::from_millis(100)).await;
                if reader.0.try_wait()?.is_some() {
                    (reader, restarts) = (Reader::start(&cluster)?, restarts + 1);
                }
            }
            if then_kill {
                reader.kill();
            }
            crowd.check()
        };
        for sixth in 1..=6 {
            supervise(began + length * sixth / 6, sixth < 6).await?;
            match sixth {
                2 => ensure!(
                    Command::new("sh").args(["-c", &self.crash]).status().await?.success(),
                    "--crash failed"
                ),
                3 => ensure!(kill(&cluster.executors().await?[0]), "no executor was there to kill"),
                4 => kill_storage(&cluster).await?,
                _ => {}
            }
        }
        crowd.stop().await?;
        let (written, changes) = (began.elapsed(), 100 * calls.get() - 10 * SESSIONS as u32);
        let rate = |took: Duration| {
            format!("{took:.1?}, or {:.0} a second", f64::from(changes) / took.as_secs_f64())
        };
        show(&format!("writing {changes} changes"), rate(written));

        // Counting a table takes the database's time, so it waits until the stream is nearly empty.
        let (expected, rows) = (live.take(), format!("from {TABLE} where value is not null"));
        let waiting = async || cluster.hence(&format!("state {APP} $index/out/entries")).await;
        let equal = loop {
            supervise(Instant::now() + Duration::from_millis(100), false).await?;
            ensure!(began.elapsed() < written + TO_CATCH_UP, "the table never came to equal the register");
            if waiting().await?.is_empty() {
                let at = began.elapsed();
                let found = psql(&format!("select value->'n' {rows}")).await?;
                let mut found = found.lines().map(str::parse).collect::<Result<Vec<u32>, _>>()?;
                found.sort_unstable();
                if found.iter().eq(&expected) {
                    break at;
                }
            }
        };
        show(&format!("until the table had just the {} rows that are left", expected.len()), rate(equal));
        show("times that the reader was started again", restarts);
        Ok(())
    }
}

/// The command, in a group with its copies of `psql`.
struct Reader(Child);

impl Reader {
    fn start(cluster: &Cluster) -> Result<Reader> {
        let store = STORE.replace("posts", TABLE);
        let words = ["changes", APP, "out", "--", "psql", "-Xq", "-c", &store];
        Ok(Reader(
            cluster.command().args(words).stderr(std::process::Stdio::null()).process_group(0).spawn()?,
        ))
    }

    fn kill(&self) {
        // SAFETY: a signal touches none of this process's memory.
        self.0.id().map(|group| unsafe { libc::killpg(group as libc::pid_t, libc::SIGKILL) });
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.kill();
    }
}

async fn kill_storage(cluster: &Cluster) -> Result<()> {
    let status: Value = serde_json::from_str(&cluster.hence("status --json").await?)?;
    let stores =
        |node: &&Value| node["roles"].as_array().is_some_and(|roles| roles.contains(&"store".into()));
    let node = status["nodes"].as_array().and_then(|nodes| nodes.iter().rfind(stores));
    let pid = node.and_then(|node| node["pid"].as_i64()).context("no storage node is running")?;
    // SAFETY: as above.
    ensure!(unsafe { libc::kill(pid as libc::pid_t, libc::SIGKILL) } == 0, "the storage node had gone");
    Ok(())
}

async fn psql(statement: &str) -> Result<String> {
    let output =
        Command::new("psql").args(["-XAtq", "-c", statement]).output().await.context("cannot run psql")?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}
