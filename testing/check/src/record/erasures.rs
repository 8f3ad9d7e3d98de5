//! A client whose requests clear keys and send requests, and the outside that gets those and calls back.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinSet, spawn_local};

use super::errands::Errands;
use super::http::Request;
use crate::errand::{Erasure, Errand};
use crate::history::Event;

const IDS_A_REQUEST: usize = 100;
/// A request whose gateway has died is sent again after 30 s, and one that has had no answer a few times waits as long.
const TO_SETTLE: Duration = Duration::from_secs(60);

pub struct Erasures {
    errands: Rc<Errands>,
    acknowledged: RefCell<Vec<String>>,
    /// The highest `ctx.now()` so far, and whether the last was far lower. Jobs may then not be due for long.
    latest_date: Cell<i64>,
    were_clocks_put_back: Cell<bool>,
}

impl Erasures {
    pub fn open(
        errands: &Rc<Errands>,
        outside: &std::net::TcpListener,
        tasks: &mut JoinSet<()>,
    ) -> Result<Rc<Erasures>> {
        outside.set_nonblocking(true)?;
        let (origin, listener) =
            (format!("http://{}", outside.local_addr()?), TcpListener::from_std(outside.try_clone()?)?);
        let (acknowledged, latest_date, were_clocks_put_back) = Default::default();
        let erasures =
            Rc::new(Erasures { errands: errands.clone(), acknowledged, latest_date, were_clocks_put_back });
        let (server, client) = (erasures.clone(), erasures.clone());
        spawn_local(async move {
            while let Ok((stream, _)) = listener.accept().await {
                spawn_local(server.clone().call_back(stream));
            }
        });
        tasks.spawn_local(async move {
            while client.errands.rest(300).await {
                client.begin(&origin).await;
            }
        });
        Ok(erasures)
    }

    pub fn audit(self: &Rc<Self>, tasks: &mut JoinSet<()>) {
        let (erasures, all, began) = (self.clone(), self.acknowledged.borrow().clone(), Instant::now());
        tasks.spawn_local(async move {
            let is_pending = |found: Vec<Erasure>| found.iter().any(|it| it.answered == 0 || it.expiring > 0);
            for ids in all.chunks(IDS_A_REQUEST) {
                while began.elapsed() < TO_SETTLE
                    && !erasures.were_clocks_put_back.get()
                    && erasures.look_at(ids, false).await.is_some_and(is_pending)
                {
                    tokio::time::sleep(Duration::from_millis(500)).await;
                }
                erasures.look_at(ids, true).await;
            }
        });
    }

    async fn begin(&self, origin: &str) -> Option<()> {
        let id = format!("{}-{}", self.errands.name(), fastrand::u64(..));
        let arguments = &json!({"id": id, "origin": origin}).to_string();
        let (date, _) = self
            .errands
            .insist(Request { function: "beginErasure", arguments, ..Request::default() })
            .await?;
        self.latest_date.set(self.latest_date.get().max(date));
        self.acknowledged.borrow_mut().push(id.clone());
        self.look_at(&[id], false).await.map(drop)
    }

    /// Answers with the id in the path, if a call with no token finds that request.
    async fn call_back(self: Rc<Self>, mut stream: TcpStream) -> Option<()> {
        let mut lines = BufReader::new(&mut stream).lines();
        let id = lines.next_line().await.ok()??.split([' ', '/']).nth(2)?.to_owned();
        while !lines.next_line().await.ok()??.is_empty() {}
        let found = self.look_at(std::slice::from_ref(&id), false).await?;
        let body = if found.first()?.request == 1 { id.as_str() } else { "" };
        let response =
            format!("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        stream.write_all(response.as_bytes()).await.ok()
    }

    /// With no token.
    async fn look_at(&self, ids: &[String], is_audit: bool) -> Option<Vec<Erasure>> {
        let (sent, before) = (self.errands.recording().now(), self.latest_date.get());
        let request =
            Request { function: "erasures", arguments: &json!(ids).to_string(), ..Request::default() };
        let ((date, all), _) = self.errands.insist::<(i64, Vec<Erasure>)>(request).await?;
        self.latest_date.set(self.latest_date.get().max(date));
        self.were_clocks_put_back.set(date + 2000 < before);
        let is_settled = is_audit && !self.were_clocks_put_back.get();
        for (id, &found) in ids.iter().cloned().zip(&all) {
            self.errands.recording().add(&Event::Errand(Errand::Erasure { id, sent, is_settled, found }));
        }
        Some(all)
    }
}
