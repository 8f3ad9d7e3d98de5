//! After the load: is everything that was acknowledged there, for a reader with no token?
//!
//! Such a reader may be given an old snapshot. So what it misses is *late*, and is *lost* only if it is also missing
//! for a token that covers it. Either fails the run.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use rustc_hash::FxHashMap;
use serde_json::json;
use tokio::task::JoinSet;

use crate::anomaly::{Anomaly, Kind, require};
use crate::args::Part;
use crate::client::new_key;
use crate::http::{Request, Response};
use crate::lane::Lane;
use crate::page::{self, THREAD_LENGTH, digest};
use crate::session::Session;
use crate::text::Nonce;

/// How many posts, hides and blocks all lanes together look at again.
const SAMPLE: u32 = 20_000;
const AUDITORS: usize = 16;
const AUDITOR: &str = "auditor";
/// Tallies count what is acknowledged until this long after the load, so no lane may audit sooner.
pub const GRACE: Duration = Duration::from_millis(500);
/// Their header then has at most 17 KB.
const JOINED_AT_ONCE: usize = 64;
/// How long a lane waits for the others, whose last requests may each be retried for 30 s.
const SLOWEST_LANE: Duration = Duration::from_secs(120);

pub enum Expected {
    Present {
        id: Box<str>,
        nonce: Nonce,
        /// From the answer that acknowledged it.
        token: String,
    },
    Hidden {
        id: Box<str>,
        from: String,
    },
    /// Its counts are judged once all lanes' tallies are merged.
    Tallied {
        id: Box<str>,
    },
}

/// A uniform sample of a lane's acknowledged writes.
#[derive(Default)]
pub struct Written {
    sample: Vec<Expected>,
    room: usize,
    offered: usize,
    /// The token that covers the viral posts.
    pub began_with: String,
    /// The latest token of each user who added to a tally.
    tokens: FxHashMap<u32, String>,
}

impl Written {
    pub fn new(lane: Part) -> Written {
        Written { room: SAMPLE.div_ceil(lane.count) as usize, ..Written::default() }
    }

    /// Makes the audit's token cover all that this session has seen and written so far.
    pub fn cover(&mut self, session: &Session) {
        self.tokens.entry(session.user).or_default().clone_from(&session.token);
    }

    pub fn add(&mut self, expected: Expected) {
        self.offered += 1;
        if self.sample.len() < self.room {
            self.sample.push(expected);
        } else if let Some(place) = self.sample.get_mut(fastrand::usize(..self.offered)) {
            *place = expected;
        }
    }
}

pub async fn audit(lane: &Rc<Lane>) {
    let mut expected = std::mem::take(&mut lane.written.borrow_mut().sample);
    expected.extend(tallied(lane));
    look_at_all(lane, expected, "").await;
    // No lane knows alone whether a count fell short, so all are read again.
    let expected = tallied(lane);
    match token_of_all_lanes(lane).await {
        Ok(token) => look_at_all(lane, expected, &token).await,
        Err(error) => {
            eprintln!("The audit cannot tell late writes from lost ones: {error:#}");
            lane.report.borrow_mut().totals.unaudited += expected.len() as u64;
        }
    }
}

fn tallied(lane: &Lane) -> Vec<Expected> {
    lane.report.borrow().tallies.values().map(|tally| Expected::Tallied { id: tally.id.clone() }).collect()
}

/// A token that covers all that any lane has tallied.
async fn token_of_all_lanes(lane: &Lane) -> Result<String> {
    let tokens = Vec::from_iter(lane.written.borrow_mut().tokens.drain().map(|(_, token)| token));
    let mut joined = lane.written.borrow().began_with.clone();
    for some in tokens.chunks(JOINED_AT_ONCE) {
        joined = open(lane, AUDITOR, "none", &format!("{joined},{}", some.join(","))).await?.token;
    }
    let (run, now) = (lane.report.borrow().run.clone(), Instant::now());
    let met = lane.meet(&run, "auditors", &joined, now..now + SLOWEST_LANE).await?;
    met.map_err(|ready| anyhow!("only {ready} of {} driver threads have finished", run.lanes))
}

async fn look_at_all(lane: &Rc<Lane>, queue: Vec<Expected>, token: &str) {
    let queue = Rc::new(RefCell::new(queue));
    let mut auditors = JoinSet::new();
    for _ in 0..AUDITORS {
        let (lane, queue, token) = (lane.clone(), queue.clone(), token.to_owned());
        auditors.spawn_local(async move {
            let next = || queue.borrow_mut().pop();
            while let Some(expected) = next() {
                match look(&lane, &expected, &token).await {
                    Ok(verdict) => {
                        lane.report.borrow_mut().totals.audited += u64::from(token.is_empty());
                        verdict.unwrap_or_else(|found| lane.note(found));
                    }
                    // Each of the rest would wait just as long in vain.
                    Err(_) => lane.report.borrow_mut().totals.unaudited += 1 + queue.take().len() as u64,
                }
            }
        });
    }
    auditors.join_all().await;
}

/// Fails if the post cannot be read, and otherwise returns the verdict on it.
async fn look(lane: &Lane, expected: &Expected, token: &str) -> Result<Result<(), Anomaly>> {
    let (user, id) = match expected {
        Expected::Hidden { id, from } => (from.as_str(), id),
        Expected::Present { id, .. } | Expected::Tallied { id } => (AUDITOR, id),
    };
    let verdict = judge(lane, expected, id, open(lane, user, id, token).await?.body(), token);
    if !token.is_empty() || !verdict.as_ref().is_err_and(|found| found.kind == Kind::LostWrite) {
        return Ok(verdict);
    }
    let late = Err(Kind::LateWrite.because(format!("{id} is not shown with no token")));
    Ok(match expected {
        Expected::Present { token, .. } => {
            judge(lane, expected, id, open(lane, user, id, token).await?.body(), token).and(late)
        }
        // If it is lost too, the second reading of the tallies will say so.
        _ => late,
    })
}

async fn open(lane: &Lane, user: &str, id: &str, token: &str) -> Result<Response> {
    let arguments = &json!({"user": user, "post": id, "recount": true}).to_string();
    let key = &new_key();
    lane.client.insist(Request { function: "thread", arguments, token, key, ..Request::default() }).await
}

fn judge(lane: &Lane, expected: &Expected, id: &str, body: &[u8], token: &str) -> Result<(), Anomaly> {
    let found = page::thread(body, id)?;
    if let Expected::Hidden { from, .. } = expected {
        require!(found.is_none(), Privacy, "{from} is shown {id} in the audit");
        return Ok(());
    }
    let Some(page::Thread { post, replies }) = found else {
        return Err(Kind::LostWrite.because(format!("{id} is gone")));
    };
    if let Expected::Present { nonce, .. } = expected {
        require!(post.nonce == *nonce, Corrupt, "{id} has another post's text");
    }
    // Nothing is hidden from the auditor.
    let (counted, listed) = (post.counts.replies as usize, replies.len());
    require!(counted.min(THREAD_LENGTH) == listed, ReplyCount, "{id} counts {counted} and lists {listed}");
    if let Some(tally) = lane.report.borrow_mut().tallies.get_mut(&digest(id)) {
        tally.saw(post.counts);
        match expected {
            _ if token.is_empty() => tally.audited = Some(post.counts),
            Expected::Tallied { .. } => tally.confirmed = Some(post.counts),
            // Its author's token need not cover what others added.
            _ => {}
        }
    }
    Ok(())
}
