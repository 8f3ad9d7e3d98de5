//! Impatient clients, which send a call again under its key until any copy is answered.

use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::Result;
use hence_bench::http::{Gateway, Request};
use tokio::task::JoinSet;

use super::fleet::Fleet;
use crate::cluster::{APP, target};

const TIMEOUT: Duration = Duration::from_millis(20);
const MAX_COPIES: usize = 50;
/// About a tenth of a second.
const ARGUMENTS: &str = r#"{"spins": 10000000}"#;

pub fn send_until(fleet: &Fleet, end: Instant) -> Result<String> {
    let key = fleet.hence(&format!("key {APP}"))?;
    let urls = vec![format!("http://{}", fleet.gateways()[0])];
    let (calls, copies, longest) = crate::block_on(async {
        let gateway = Rc::new(Gateway::all(&target(urls, APP, Some(key)), 1024)?.remove(0));
        let (mut calls, mut copies, mut longest) = (0, 0, Duration::ZERO);
        while Instant::now() < end {
            let began = Instant::now();
            calls += 1;
            copies += call(&gateway, calls).await;
            longest = longest.max(began.elapsed());
        }
        Ok((calls, copies, longest))
    })?;
    Ok(format!("{calls} calls were sent {copies} times, and the longest took {longest:.0?}"))
}

/// Returns how many copies it sent.
async fn call(gateway: &Rc<Gateway>, key: u32) -> usize {
    let (mut copies, mut sent) = (JoinSet::new(), 0);
    loop {
        if copies.len() < MAX_COPIES {
            let gateway = gateway.clone();
            copies.spawn_local(async move {
                let key = &key.to_string();
                let request = Request { function: "ponder", arguments: ARGUMENTS, key, ..Request::default() };
                gateway.send(request).await.is_ok_and(|response| response.status == 200)
            });
            sent += 1;
        }
        tokio::time::sleep(TIMEOUT).await;
        if std::iter::from_fn(|| copies.try_join_next()).any(|answered| answered.is_ok_and(|it| it)) {
            copies.detach_all();
            return sent;
        }
    }
}
