//! After the load: is everything that was acknowledged there, for a reader with no token?

use std::cell::RefCell;
use std::rc::Rc;

use serde_json::json;
use tokio::task::JoinSet;

use crate::anomaly::{Anomaly, Kind, require};
use crate::args::Part;
use crate::lane::Lane;
use crate::page::{self, THREAD_LENGTH, digest};
use crate::text::Nonce;

/// How many posts, hides and blocks all lanes together look at again.
const SAMPLE: u32 = 20_000;
const AUDITORS: usize = 16;

pub enum Expected {
    Present {
        id: Box<str>,
        nonce: Nonce,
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
pub struct Written {
    sample: Vec<Expected>,
    room: usize,
    offered: usize,
}

impl Written {
    pub fn new(lane: Part) -> Written {
        Written { sample: Vec::new(), room: SAMPLE.div_ceil(lane.count) as usize, offered: 0 }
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
    let mut queue = std::mem::take(&mut lane.written.borrow_mut().sample);
    queue.extend(
        lane.report.borrow().tallies.values().map(|tally| Expected::Tallied { id: tally.id.clone() }),
    );
    let queue = Rc::new(RefCell::new(queue));
    let mut auditors = JoinSet::new();
    for _ in 0..AUDITORS {
        let (lane, queue) = (lane.clone(), queue.clone());
        auditors.spawn_local(async move {
            let next = || queue.borrow_mut().pop();
            while let Some(expected) = next() {
                let (user, id) = match &expected {
                    Expected::Hidden { id, from } => (from.as_str(), id),
                    Expected::Present { id, .. } | Expected::Tallied { id } => ("auditor", id),
                };
                match lane.client.ask("thread", &json!({"user": user, "post": id}).to_string()).await {
                    Ok(response) => {
                        lane.report.borrow_mut().totals.audited += 1;
                        judge(&lane, &expected, id, response.body()).unwrap_or_else(|found| lane.note(found));
                    }
                    // Each of the rest would wait just as long in vain.
                    Err(_) => lane.report.borrow_mut().totals.unaudited += 1 + queue.take().len() as u64,
                }
            }
        });
    }
    auditors.join_all().await;
}

fn judge(lane: &Lane, expected: &Expected, id: &str, body: &[u8]) -> Result<(), Anomaly> {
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
        tally.audited = Some(post.counts);
    }
    Ok(())
}
