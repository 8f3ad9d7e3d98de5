//! The clients who browse the [catalog](crate::catalog), and so keep it in caches and memos.

use std::rc::Rc;

use fastrand::Rng;
use serde_json::json;
use tokio::task::JoinSet;

use super::Phase;
use super::errands::Errands;
use super::http::Request;
use crate::catalog::{Browsing, HOT_ITEMS, ITEMS};
use crate::history::Event;

/// The only session that visits.
const VISITOR: usize = 0;
const MAX_WATCHERS: usize = 100;

pub fn open(errands: &Rc<Errands>, tasks: &mut JoinSet<()>, rng: &mut Rng) {
    for session in [Some(VISITOR), Some(VISITOR + 1), None, None] {
        let mut browser =
            Browser { errands: errands.clone(), session, token: String::new(), rng: rng.fork() };
        tasks.spawn_local(async move {
            let mut visits = 0;
            while browser.errands.rest(browser.rng.u64(..40)).await {
                let is_visit = session == Some(VISITOR) && browser.rng.bool();
                visits += i64::from(is_visit);
                let Some(()) = browser.browse(is_visit.then_some(visits)).await else { return };
            }
        });
    }
    tasks.spawn_local(watch(errands.clone()));
}

/// Browsers wait for their answers, and so get stuck at a gateway that is cut off just when it might serve a
/// stale page. These do not, and read only what it has cached.
async fn watch(errands: Rc<Errands>) {
    let mut under_way = JoinSet::new();
    while errands.rest(8).await {
        while under_way.try_join_next().is_some() {}
        if errands.phase() == Phase::Watching && under_way.len() < MAX_WATCHERS {
            let mut browser =
                Browser { errands: errands.clone(), session: None, token: String::new(), rng: Rng::new() };
            under_way.spawn_local(async move { browser.send(None, HOT_ITEMS, "").await });
        }
    }
    under_way.join_all().await;
}

/// All at once, as each may first try a gateway that is gone for good.
pub fn audit(errands: &Rc<Errands>, tasks: &mut JoinSet<()>) {
    for _ in 0..100 {
        let mut browser =
            Browser { errands: errands.clone(), session: None, token: String::new(), rng: Rng::new() };
        tasks.spawn_local(async move { browser.browse(None).await.unwrap_or_default() });
    }
}

struct Browser {
    errands: Rc<Errands>,
    session: Option<usize>,
    token: String,
    rng: Rng,
}

impl Browser {
    async fn browse(&mut self, visit: Option<i64>) -> Option<()> {
        let rng = &mut self.rng;
        // A request that misses nothing is the one that a stale cache gets wrong unnoticed.
        let items = if rng.bool() { ITEMS } else { HOT_ITEMS };
        let affinity = if rng.u8(..3) == 0 { rng.u8(..64).to_string() } else { String::new() };
        self.send(visit, items, &affinity).await
    }

    /// Reads some of the first `items`, and with an `affinity` reads them on a second executor too.
    async fn send(&mut self, visit: Option<i64>, items: u32, affinity: &str) -> Option<()> {
        let rng = &mut self.rng;
        let cold: Vec<_> = (0..3).map(|_| rng.u32(..items)).collect();
        let (catalog, hot) = (self.errands.name(), rng.u32(..HOT_ITEMS));
        let arguments =
            json!({"catalog": catalog, "hot": hot, "cold": cold, "affinity": affinity, "number": visit});
        let request = Request {
            function: if visit.is_some() { "visit" } else { "browse" },
            arguments: &arguments.to_string(),
            token: &self.token,
            ..Request::default()
        };
        let recording = self.errands.recording();
        let began = recording.now();
        let (page, token) = self.errands.insist(request).await?;
        let (session, ended) = (self.session, recording.now());
        recording.add(&Event::Browsing(Browsing { session, visit, began, ended, page }));
        if session.is_some() {
            self.token = token;
        }
        Some(())
    }
}
