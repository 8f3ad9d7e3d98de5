//! Retries, as the reference asks of a client: the same key again, at any gateway.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tokio::task::JoinSet;

use crate::Target;
use crate::balancer::{Balancer, Route};
use crate::http::{Gateway, Request, Response};

/// The longest that the platform works on a request.
const GIVE_UP: Duration = Duration::from_secs(30);
const MAX_PAUSE: Duration = Duration::from_millis(500);
/// As in `deploy/haproxy.cfg`.
const CHECK_EVERY: Duration = Duration::from_millis(500);
const CHECK_TIMEOUT: Duration = Duration::from_millis(700);
/// Each call earns a unit of [`Budget`], and to give a slow attempt up costs this many.
const PRICE: u32 = 20;
/// Enough for the calls that one silent gateway holds until its health check fails.
const MOST_SAVED: u32 = 1000 * PRICE;

/// Why a request has no final answer. Whether it was applied is unknown.
#[derive(Debug)]
pub enum Miss {
    /// A 429. Sending it again would only add to the load that caused it.
    Refused,
    /// With the last attempt's trouble.
    Unanswered(String),
}

/// Limits the attempts that are given up for being slow to one in [`PRICE`] calls. A driver that fell behind would
/// otherwise send everything twice, and never catch up.
struct Budget(Cell<u32>);

impl Budget {
    fn earn(&self) {
        self.0.update(|saved| MOST_SAVED.min(saved + 1));
    }

    /// Waits for `patience`, which then doubles. Without the budget to give up it waits on, until `deadline`.
    async fn wait<T>(
        &self,
        attempt: impl Future<Output = T>,
        patience: &mut Duration,
        deadline: Instant,
    ) -> Option<T> {
        let mut attempt = pin!(attempt);
        loop {
            if let Ok(result) = tokio::time::timeout(*patience, &mut attempt).await {
                return Some(result);
            }
            *patience *= 2;
            if self.0.get() >= PRICE || Instant::now() >= deadline {
                self.0.update(|saved| saved.saturating_sub(PRICE));
                return None;
            }
        }
    }
}

pub struct Client {
    budget: Budget,
    gateways: Vec<Gateway>,
    pub balancer: Balancer,
    pub retries: Cell<u64>,
    /// Attempts that had to wait for a connection.
    pub held_back: Cell<u64>,
}

impl Client {
    pub fn new(target: &Target, connections: usize) -> Result<Client> {
        let gateways = Gateway::all(target, connections)?;
        Ok(Client {
            budget: Budget(Cell::new(MOST_SAVED)),
            gateways,
            balancer: Balancer::new(&target.urls),
            retries: Cell::new(0),
            held_back: Cell::new(0),
        })
    }

    /// Checks the gateways' health as a load balancer does, until the result is dropped.
    #[must_use]
    pub fn check_health(self: &Rc<Self>) -> JoinSet<()> {
        let mut checks = JoinSet::new();
        for index in (0..self.gateways.len()).filter(|_| self.gateways.len() > 1) {
            let (client, mut connection) = (self.clone(), Default::default());
            checks.spawn_local(async move {
                loop {
                    let check = client.gateways[index].is_healthy(&mut connection);
                    let passed = matches!(tokio::time::timeout(CHECK_TIMEOUT, check).await, Ok(Ok(true)));
                    client.balancer.checked(index, passed);
                    tokio::time::sleep(CHECK_EVERY).await;
                }
            });
        }
        checks
    }

    /// An attempt is given up after `patience`, if the [`Budget`] allows.
    pub async fn call(
        &self,
        request: Request<'_>,
        mut route: Route,
        mut patience: Duration,
    ) -> Result<Response, Miss> {
        let deadline = Instant::now() + GIVE_UP;
        let mut pause = Duration::ZERO;
        self.budget.earn();
        loop {
            let attempt = self.balancer.choose(&mut route, Instant::now());
            let (place, gateway) = (attempt.gateway, &self.gateways[attempt.gateway]);
            self.held_back.update(|count| count + u64::from(gateway.is_full()));
            let result = self.budget.wait(gateway.send(request), &mut patience, deadline).await;
            match &result {
                Some(Ok(response)) if response.status < 500 => {
                    attempt.answered(response.load, Instant::now())
                }
                _ => attempt.failed(Instant::now()),
            }
            let trouble = match result {
                Some(Ok(response)) if response.status == 429 => return Err(Miss::Refused),
                Some(Ok(response)) if response.status < 500 => {
                    let mut response = response;
                    response.gateway = place;
                    return Ok(response);
                }
                Some(Ok(response)) => format!("{} {}", response.status, response.text()),
                Some(Err(error)) => error.to_string(),
                None => "timed out".to_owned(),
            };
            if Instant::now() >= deadline {
                return Err(Miss::Unanswered(trouble));
            }
            self.retries.set(self.retries.get() + 1);
            tokio::time::sleep(pause.mul_f64(fastrand::f64())).await;
            pause = (pause * 2 + Duration::from_millis(10)).min(MAX_PAUSE);
        }
    }

    /// For work that is not timed and must succeed: waits out refusals, and wants a 200.
    pub async fn insist(&self, request: Request<'_>) -> Result<Response> {
        let deadline = Instant::now() + GIVE_UP * 4;
        let function = request.function;
        loop {
            match self.call(request, Route::patient(request.affinity), GIVE_UP / 3).await {
                Ok(response) if response.status == 200 => return Ok(response),
                Ok(response) => bail!("`{function}` answered {} {}", response.status, response.text()),
                Err(Miss::Unanswered(trouble)) => bail!("`{function}` got no answer: {trouble}"),
                Err(Miss::Refused) if Instant::now() > deadline => bail!("`{function}` is always refused"),
                Err(Miss::Refused) => tokio::time::sleep(MAX_PAUSE.mul_f64(fastrand::f64())).await,
            }
        }
    }

    /// Insists on a call outside any session.
    pub async fn ask(&self, function: &str, arguments: &str) -> Result<Response> {
        self.insist(Request { function, arguments, key: &new_key(), ..Request::default() }).await
    }
}

pub fn new_key() -> String {
    uuid::Uuid::now_v7().to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_slow_attempt_is_given_up_only_while_the_budget_lasts() {
        let budget = Budget(Cell::new(PRICE));
        let try_slowly = async || {
            let slow = async {
                tokio::time::sleep(Duration::from_millis(300)).await;
                tokio::time::sleep(Duration::from_millis(10)).await;
            };
            budget.wait(slow, &mut Duration::from_millis(1), Instant::now() + GIVE_UP).await
        };
        assert_eq!(try_slowly().await, None);
        assert_eq!(try_slowly().await, Some(()));
        (0..PRICE).for_each(|_| budget.earn());
        assert_eq!(try_slowly().await, None);
    }
}
