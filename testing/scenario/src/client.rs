//! Sessions that call the app, and a count of how their calls went.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use hence_bench::http::{Gateway, Request};
use serde::de::DeserializeOwned;
use tokio::task::JoinSet;

use crate::cluster::Cluster;

/// What all sessions share.
pub struct Crowd {
    gateways: Vec<Gateway>,
    stopping: Cell<bool>,
    sessions: RefCell<JoinSet<Result<()>>>,
    pub calls: Cell<u64>,
    /// Calls whose first attempt failed, by how.
    pub failures: RefCell<BTreeMap<String, u64>>,
}

impl Crowd {
    pub fn new(cluster: &Cluster) -> Result<Rc<Crowd>> {
        let (stopping, sessions, calls, failures) = Default::default();
        Ok(Rc::new(Crowd {
            gateways: Gateway::all(&cluster.target, 1024)?,
            stopping,
            sessions,
            calls,
            failures,
        }))
    }

    pub fn session(self: &Rc<Crowd>) -> Session {
        Session { crowd: self.clone(), token: String::new() }
    }

    /// Starts sessions that each do `step` again and again, with about `pause` in between.
    pub fn start(
        self: &Rc<Crowd>,
        sessions: usize,
        pause: Duration,
        step: impl AsyncFnMut(&mut Session) -> Result<()> + Clone + 'static,
    ) {
        for _ in 0..sessions {
            let (mut session, mut step) = (self.session(), step.clone());
            self.sessions.borrow_mut().spawn_local(async move {
                while !session.crowd.stopping.get() {
                    tokio::time::sleep(pause.mul_f64(2.0 * fastrand::f64())).await;
                    step(&mut session).await?;
                }
                Ok(())
            });
        }
    }

    /// Fails if a session has.
    pub fn check(&self) -> Result<()> {
        self.sessions.borrow_mut().try_join_next().map_or(Ok(()), |ended| ended?)
    }

    /// Lets the calls under way finish.
    pub async fn stop(&self) -> Result<()> {
        self.stopping.set(true);
        self.sessions.take().join_all().await.into_iter().collect()
    }

    /// Shows the calls that needed their client to try again, and returns how many did.
    pub fn show_failures(&self) -> u64 {
        let failed = self.failures.borrow().values().sum();
        let how = if failed > 0 { format!(" {:?}", self.failures.borrow()) } else { String::new() };
        crate::show(
            "requests that failed at the first attempt",
            format!("{failed} of {}{how}", self.calls.get()),
        );
        failed
    }
}

pub struct Session {
    crowd: Rc<Crowd>,
    pub token: String,
}

impl Session {
    /// Through any gateway, and again under the same key until it is answered.
    pub async fn call<T: DeserializeOwned>(
        &mut self,
        function: &str,
        arguments: serde_json::Value,
        affinity: &str,
    ) -> Result<T> {
        let Crowd { gateways, calls, failures, .. } = &*self.crowd;
        let (arguments, key, began) = (arguments.to_string(), fastrand::u128(..).to_string(), Instant::now());
        calls.update(|calls| calls + 1);
        let mut first = true;
        loop {
            let request = Request {
                function,
                arguments: &arguments,
                token: &self.token,
                key: &key,
                affinity,
                is_traced: false,
            };
            let failure = match gateways[fastrand::usize(..gateways.len())].send(request).await {
                Ok(response) if response.status == 200 => {
                    let result = serde_json::from_slice(response.body())?;
                    self.token = response.token;
                    return Ok(result);
                }
                Ok(response) if response.status == 429 || response.status >= 500 => {
                    response.status.to_string()
                }
                Ok(response) => bail!("{function} got {}: {}", response.status, response.text()),
                Err(error) => error.to_string(),
            };
            ensure!(began.elapsed().as_secs() < 120, "{function} is never answered: {failure}");
            if std::mem::take(&mut first) {
                *failures.borrow_mut().entry(failure).or_default() += 1;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
}
