//! Fills the caches as hours of traffic would have: every present user reads a page, and opens one of its threads.
//!
//! It is a closed loop, so it goes as fast as the cluster answers and leaves nobody out. Absent users stay cold.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Instant;

use anyhow::{Result, anyhow};
use serde_json::json;
use tokio::task::JoinSet;

use crate::args::{Args, Part};
use crate::client::Client;
use crate::http::Request;
use crate::population::Population;
use crate::{page, threads};

/// Visits as each of this driver's present users.
pub fn visit_all(args: &Args) -> Result<()> {
    let (driver, began) = (args.drivers.driver, Instant::now());
    threads::each(driver, args.drivers.threads.unwrap_or(1), async |part| visit_part(args, part).await)?;
    eprintln!("Warmed {} users in {:.1} s", driver.size(args.present_users()), began.elapsed().as_secs_f64());
    Ok(())
}

async fn visit_part(args: &Args, part: Part) -> Result<()> {
    let client = Rc::new(Client::new(&args.target, args.drivers.loaders * 2)?);
    let _checks = client.check_health();
    let population = Rc::new(Population::new(&args.data));
    // The most active come last, so they are the ones who stay if the caches cannot hold everyone.
    let slots_left = Rc::new(Cell::new(part.size(args.present_users())));
    let mut workers = JoinSet::new();
    for _ in 0..args.drivers.loaders {
        let (client, population, slots_left) = (client.clone(), population.clone(), slots_left.clone());
        workers.spawn_local(async move {
            while let Some(slot) = slots_left.get().checked_sub(1) {
                slots_left.set(slot);
                visit(&client, &population.name(population.by_activity(part.member(slot)))).await?;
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
