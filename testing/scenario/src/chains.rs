//! Ten-function requests, checked. A chain is ten counters that are only ever raised together, and
//! each is read by a function on another executor.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;

use crate::client::{Crowd, Session};

pub const LINKS: usize = 10;

pub fn affinity(chain: usize, link: usize) -> String {
    format!("{chain}/{link}")
}

#[derive(Clone, Copy, Default)]
pub struct Chain {
    raises_sent: u64,
    pub in_flight: u64,
}

pub struct Chains {
    pub chains: RefCell<Vec<Chain>>,
    /// By function and by whether it was a long request.
    times: RefCell<BTreeMap<(&'static str, bool), Vec<Duration>>>,
}

impl Chains {
    pub fn new(count: usize) -> Rc<Chains> {
        Rc::new(Chains { chains: vec![Chain::default(); count].into(), times: RefCell::default() })
    }

    /// Each function of these sessions' requests counts up to `spins` before it calls the next.
    pub fn walk(self: &Rc<Chains>, crowd: &Rc<Crowd>, sessions: usize, pause: Duration, spins: u64) {
        let (chains, mut seen, mut chain) = (self.clone(), BTreeMap::new(), None);
        crowd.start(sessions, pause, async move |session| {
            // Mostly the same chain again, or a session would seldom read its own writes.
            chain.take_if(|_| fastrand::u8(..4) == 0);
            let chain = *chain.get_or_insert_with(|| fastrand::usize(..chains.chains.borrow().len()));
            let raises = fastrand::u8(..4) == 0;
            let count = chains.request(session, chain, raises, spins).await?;
            let least = seen.insert(chain, count).unwrap_or(0) + u64::from(raises);
            ensure!(count >= least, "WRONG: a session that had chain {chain} at {least} then read {count}");
            Ok(())
        });
    }

    async fn request(&self, session: &mut Session, chain: usize, raises: bool, spins: u64) -> Result<u64> {
        let (function, began) = (if raises { "raise" } else { "look" }, Instant::now());
        self.chains.borrow_mut()[chain].raises_sent += u64::from(raises);
        self.chains.borrow_mut()[chain].in_flight += 1;
        let arguments = json!({ "chain": chain, "link": 0, "spins": spins });
        let counts: [u64; LINKS] = session.call(function, arguments, &affinity(chain, 0)).await?;
        self.chains.borrow_mut()[chain].in_flight -= 1;
        self.times.borrow_mut().entry((function, spins > 0)).or_default().push(began.elapsed());

        ensure!(counts == [counts[0]; LINKS], "WRONG: chain {chain} was read in pieces: {counts:?}");
        let sent = self.chains.borrow()[chain].raises_sent;
        ensure!(counts[0] <= sent, "WRONG: chain {chain} is at {} after {sent} raises", counts[0]);
        Ok(counts[0])
    }

    /// Once the crowd has stopped, every raise must have counted exactly once.
    pub async fn audit(&self, crowd: &Rc<Crowd>) -> Result<()> {
        for ((function, long), mut times) in self.times.take() {
            crate::show_times(
                &format!("{}ten-function {function}s", if long { "long " } else { "" }),
                &mut times,
            );
        }
        let (mut auditor, began, chains) = (crowd.session(), Instant::now(), self.chains.borrow().clone());
        for (chain, Chain { raises_sent, .. }) in chains.iter().enumerate() {
            while self.request(&mut auditor, chain, false, 0).await? < *raises_sent {
                ensure!(began.elapsed().as_secs() < 120, "WRONG: chain {chain} has lost a raise");
            }
        }
        let raises: u64 = chains.iter().map(|chain| chain.raises_sent).sum();
        crate::show("raises, each applied whole and exactly once", raises);
        Ok(())
    }
}
