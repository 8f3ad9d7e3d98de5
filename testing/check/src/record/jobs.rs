//! The clients whose requests schedule jobs, and the strangers who look at what those have done.

use std::cell::RefCell;
use std::rc::Rc;

use serde_json::json;
use tokio::task::JoinSet;

use super::errands::Errands;
use super::http::Request;
use crate::errand::{Errand, JobCounts};
use crate::history::Event;

const CLIENTS: usize = 3;
const IDS_A_REQUEST: usize = 100;

pub struct Jobs {
    errands: Rc<Errands>,
    /// The id and the `ctx.now()` of each request that got its 200.
    acknowledged: RefCell<Vec<(String, i64)>>,
}

impl Jobs {
    pub fn open(errands: &Rc<Errands>, tasks: &mut JoinSet<()>) -> Rc<Jobs> {
        let jobs = Rc::new(Jobs { errands: errands.clone(), acknowledged: RefCell::default() });
        for _ in 0..CLIENTS {
            let jobs = jobs.clone();
            tasks.spawn_local(async move {
                while jobs.errands.rest(100).await {
                    jobs.schedule().await;
                }
            });
        }
        jobs
    }

    pub fn audit(self: &Rc<Self>, tasks: &mut JoinSet<()>) {
        let (jobs, all) = (self.clone(), self.acknowledged.borrow().clone());
        tasks.spawn_local(async move {
            for requests in all.chunks(IDS_A_REQUEST) {
                let Some(()) = jobs.look_at(requests, true).await else { return };
            }
        });
    }

    async fn schedule(&self) -> Option<()> {
        let id = format!("{}/{}", self.errands.name(), fastrand::u64(..));
        let request =
            Request { function: "scheduleJobs", arguments: &json!(id).to_string(), ..Request::default() };
        let (date, _) = self.errands.insist(request).await?;
        self.acknowledged.borrow_mut().push((id.clone(), date));
        self.errands.rest(fastrand::u64(..60)).await;
        self.look_at(&[(id, date)], false).await
    }

    /// With no token.
    async fn look_at(&self, requests: &[(String, i64)], is_audit: bool) -> Option<()> {
        let (ids, sent) = (Vec::from_iter(requests.iter().map(|(id, _)| id)), self.errands.recording().now());
        let request =
            Request { function: "jobCounts", arguments: &json!(ids).to_string(), ..Request::default() };
        let ((now, all), _) = self.errands.insist::<(i64, Vec<JobCounts>)>(request).await?;
        for ((id, date), counts) in requests.iter().cloned().zip(all) {
            self.errands.recording().add(&Event::Errand(Errand::Jobs {
                id,
                sent,
                is_audit,
                age_ms: now - date,
                counts,
            }));
        }
        Some(())
    }
}
