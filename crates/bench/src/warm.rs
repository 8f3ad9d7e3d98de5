//! Fills the caches as hours of traffic would have: every present user reads a page, and opens one of its threads.
//!
//! It is a closed loop, so it goes as fast as the cluster answers and leaves nobody out. Absent users stay cold.
//! Each gateway's users have a loop of their own. In a shared one, all requests would end up waiting at the slowest gateway.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use serde_json::json;
use tokio::task::JoinSet;

use crate::args::{Args, Part};
use crate::client::Client;
use crate::http::Request;
use crate::population::Population;
use crate::{page, threads};

const REPORT_EVERY: Duration = Duration::from_secs(10);

/// How far a driver's threads have come.
struct Progress {
    users: u32,
    visited: u32,
    /// When it last reported, and how many had been visited then.
    reported: (Instant, u32),
}

impl Progress {
    /// Counts a visit, and returns a line for the operator if one is due.
    fn count(&mut self, now: Instant) -> Option<String> {
        self.visited += 1;
        let Progress { users, visited, reported: (then, before) } = *self;
        (now >= then + REPORT_EVERY).then(|| {
            self.reported = (now, visited);
            let rate = f64::from(visited - before) / (now - then).as_secs_f64();
            let left = f64::from(users - visited) / rate;
            format!("Warming: {visited} of {users} users, {rate:.0} a second, {left:.0} s left at that rate")
        })
    }
}

/// Visits as each of this driver's present users.
pub fn visit_all(args: &Args) -> Result<()> {
    let (driver, began) = (args.drivers.driver, Instant::now());
    let users = driver.size(args.present_users());
    let progress = Arc::new(Mutex::new(Progress { users, visited: 0, reported: (began, 0) }));
    threads::each(driver, args.drivers.threads.unwrap_or(1), async |part| {
        visit_part(args, part, &progress).await
    })?;
    eprintln!("Warmed {users} users in {:.1} s", began.elapsed().as_secs_f64());
    Ok(())
}

async fn visit_part(args: &Args, part: Part, progress: &Arc<Mutex<Progress>>) -> Result<()> {
    let client = Rc::new(Client::new(&args.target, args.drivers.loaders * 2)?);
    let _checks = client.check_health();
    let population = Rc::new(Population::new(&args.data));
    let stacks = Vec::from_iter(args.target.urls.iter().map(|_| Rc::new(RefCell::new(Vec::new()))));
    // The most active come off last, so they are the ones who stay if the caches cannot hold everyone.
    for slot in 0..part.size(args.present_users()) {
        let user = population.by_activity(part.member(slot));
        stacks[client.balancer.home(&population.name(user))].borrow_mut().push(user);
    }
    let mut workers = JoinSet::new();
    for stack in stacks.iter().cycle().take((args.drivers.loaders / stacks.len()).max(1) * stacks.len()) {
        let (client, population, progress) = (client.clone(), population.clone(), progress.clone());
        let stack = stack.clone();
        workers.spawn_local(async move {
            for user in std::iter::from_fn(|| stack.borrow_mut().pop()) {
                visit(&client, &population.name(user)).await?;
                if let Some(line) = progress.lock().expect("no holder panics").count(Instant::now()) {
                    eprintln!("{line}");
                }
            }
            anyhow::Ok(())
        });
    }
    while let Some(result) = workers.join_next().await {
        result??;
    }
    Ok(())
}

async fn visit(client: &Client, user: &str) -> Result<()> {
    let arguments = &json!({"user": user}).to_string();
    let request = Request { function: "timeline", arguments, affinity: user, ..Request::default() };
    let response = client.insist(request).await?;
    let items = page::timeline(response.body()).map_err(|anomaly| anyhow!("{anomaly:?}"))?;
    if let Some(item) = fastrand::choice(&items) {
        let arguments = &json!({"user": user, "post": item.id}).to_string();
        client.insist(Request { function: "thread", arguments, ..request }).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn progress_is_reported_now_and_then_at_the_rate_of_late() {
        let began = Instant::now();
        let mut progress = Progress { users: 100, visited: 0, reported: (began, 0) };
        let millis = (1..=10).map(|visit| visit * 1000).chain((1..=25).map(|visit| 10_000 + visit * 500));
        let lines = Vec::from_iter(millis.filter_map(|it| progress.count(began + Duration::from_millis(it))));
        let expected = [
            "Warming: 10 of 100 users, 1 a second, 90 s left at that rate",
            "Warming: 30 of 100 users, 2 a second, 35 s left at that rate",
        ];
        assert_eq!(lines, expected);
    }
}
