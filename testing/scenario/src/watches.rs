//! How soon live queries show a write when very many are open, and what they cost while nothing changes.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use h2::client::SendRequest;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

use crate::client::Crowd;
use crate::cluster::{APP, Cluster, folder_with_app};
use crate::{Options, show, show_times};

const SOURCE: &str = r#"
import { counter, mutation, query } from "hence";
const counts = counter("counts");
export const add = mutation((ctx, id: number) => counts.add(ctx, `${id}`, 1));
export const count = query((ctx, id: number) => counts.get(ctx, `${id}`));
"#;
const CLIENTS_A_CONNECTION: usize = 500;
/// As in the TypeScript client.
const MIN_GAP: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Watches {
    /// How many queries are watched, each of a counter of its own
    #[arg(long, default_value_t = 100_000)]
    watches: usize,
    /// How many of them share a call
    #[arg(long, default_value_t = 1)]
    batch: usize,
    /// Writes each second, to counters at random
    #[arg(long, default_value_t = 2000)]
    rate: u32,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
}

/// What writers and watchers share.
struct Board {
    key: String,
    /// For each counter, when the writes were sent that its watch has yet to show.
    unseen: RefCell<Vec<VecDeque<Instant>>>,
    delays: RefCell<Vec<Duration>>,
    refusals: Cell<u64>,
}

impl Watches {
    pub async fn run(self, options: &Options) -> Result<()> {
        let small = Watches { watches: 1000, batch: 4, rate: 100, seconds: 1 };
        let Watches { watches, batch, rate, seconds } = if options.small { small } else { self };
        let cluster =
            Cluster::start_with(options, "--storage 3", &folder_with_app(SOURCE)?.path().join(APP)).await?;
        cluster.scale(3).await?;
        let (crowd, idle) = (Crowd::new(&cluster)?, Duration::from_secs(seconds.into()) / 3);
        crowd.session().call::<u64>("count", json!(0), "").await?;
        show("cores used by the idle cluster", format!("{:.3}", cluster.cores_used(idle).await?));

        let key = format!("Bearer {}", cluster.target.key.as_ref().expect("it has just been made"));
        let unseen = RefCell::new(vec![VecDeque::new(); watches]);
        let board = Rc::new(Board { key, unseen, delays: RefCell::default(), refusals: Cell::default() });
        let (began, mut clients) = (Instant::now(), JoinSet::new());
        let firsts = Vec::from_iter((0..watches).step_by(batch));
        for (firsts, url) in firsts.chunks(CLIENTS_A_CONNECTION).zip(cluster.target.urls.iter().cycle()) {
            let socket = tokio::net::TcpStream::connect(url.trim_start_matches("http://")).await?;
            socket.set_nodelay(true)?;
            let (sender, connection) = h2::client::handshake(socket).await?;
            tokio::task::spawn_local(connection);
            for &first in firsts {
                sleep_until((began + Duration::from_micros(100) * first as u32).into()).await;
                clients.spawn_local(board.clone().watch(sender.clone(), first..watches.min(first + batch)));
            }
        }
        while cluster.total("waits").await? < firsts.len() as f64 {
            ensure!(
                began.elapsed().as_secs() < 120,
                "the calls do not all wait: {:?}",
                clients.try_join_next()
            );
            sleep(Duration::from_millis(100)).await;
        }
        show("watches opened", format!("{watches} in {} calls, in {:.1?}", firsts.len(), began.elapsed()));
        sleep(idle / 2).await;
        let (runs, cores) = (cluster.total("answered_total").await?, cluster.cores_used(idle).await?);
        let runs = cluster.total("answered_total").await? - runs;
        show("cores used while they are idle, and functions run", format!("{cores:.3}, {runs}"));

        let cpu = cluster.cpu().await?;
        board.write(&crowd, rate, seconds, &mut clients).await?;
        show_times("from sending a write until its watch shows it", &mut board.delays.take());
        show(
            "CPU for a write and its update",
            format!("{:.2?}", (cluster.cpu().await? - cpu) / (rate * seconds)),
        );

        let next = folder_with_app(&format!("{SOURCE} export const next = query(() => 1);"))?;
        let app = next.path().join(APP);
        tokio::try_join!(cluster.deploy(&app), board.write(&crowd, rate, seconds, &mut clients))?;
        show_times("the same, while a deploy has them all run again", &mut board.delays.take());
        show("waits that were refused, and sent again", board.refusals.get());
        Ok(())
    }
}

impl Board {
    /// Returns once every write has been shown.
    async fn write(
        &self,
        crowd: &Rc<Crowd>,
        rate: u32,
        seconds: u32,
        clients: &mut JoinSet<Result<()>>,
    ) -> Result<()> {
        let (began, mut writes) = (Instant::now(), JoinSet::new());
        for number in 0..rate * seconds {
            sleep_until((began + Duration::from_secs(1) * number / rate).into()).await;
            let (id, mut session) = (fastrand::usize(..self.unseen.borrow().len()), crowd.session());
            self.unseen.borrow_mut()[id].push_back(Instant::now());
            writes.spawn_local(async move { session.call::<()>("add", json!(id), "").await });
        }
        writes.join_all().await.into_iter().collect::<Result<()>>()?;
        let written = Instant::now();
        while self.delays.borrow().len() < (rate * seconds) as usize {
            clients.try_join_next().map_or(Ok(()), |ended| ended?)?;
            ensure!(written.elapsed().as_secs() < 60, "a watch never shows a write");
            sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    }

    /// Keeps one call waiting for these counters.
    async fn watch(self: Rc<Self>, sender: SendRequest<Bytes>, ids: Range<usize>) -> Result<()> {
        let mut queries = Value::from_iter(ids.clone().map(|id| json!({ "function": "count", "args": id })));
        let (mut counts, mut token, mut next) = (vec![0; ids.len()], String::new(), Instant::now());
        loop {
            sleep_until(next.into()).await;
            next = Instant::now() + MIN_GAP;
            for (place, mut item) in
                self.ask(sender.clone(), &queries, &mut token).await?.into_iter().enumerate()
            {
                let Some(count) = item["result"].as_u64() else { continue };
                queries[place]["unless"] = item["digest"].take();
                ensure!(count >= counts[place], "a watch has gone back");
                for _ in std::mem::replace(&mut counts[place], count)..count {
                    let sent = self.unseen.borrow_mut()[ids.start + place].pop_front();
                    self.delays
                        .borrow_mut()
                        .push(sent.context("a watch shows a write that nobody sent")?.elapsed());
                }
            }
        }
    }

    /// Returns no items unless there is a 200.
    async fn ask(
        &self,
        sender: SendRequest<Bytes>,
        queries: &Value,
        token: &mut String,
    ) -> Result<Vec<Value>> {
        let head = http::Request::post(format!("http://gateway/v1/apps/{APP}/watch"));
        let head = head
            .header("authorization", &self.key)
            .header("hence-wait", 300_000)
            .header("hence-session", &*token);
        let (response, mut upload) = sender.ready().await?.send_request(head.body(())?, false)?;
        upload.send_data(queries.to_string().into(), true)?;
        let (mut response, mut body) = (response.await?, Vec::new());
        while let Some(chunk) = response.body_mut().data().await.transpose()? {
            response.body_mut().flow_control().release_capacity(chunk.len())?;
            body.extend(chunk);
        }
        match response.status().as_u16() {
            200 => {
                *token = response.headers()["hence-session"].to_str()?.into();
                return Ok(serde_json::from_slice(&body)?);
            }
            204 => {}
            429 | 500.. => self.refusals.update(|refusals| refusals + 1),
            status => bail!("a watch got {status}: {}", String::from_utf8_lossy(&body)),
        }
        Ok(Vec::new())
    }
}
