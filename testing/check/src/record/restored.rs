//! Has the rooms audit a second cluster, restored from the first one's backup, while their sessions stay with the first.

use std::rc::Rc;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use anyhow::{Context, Result};
use hence_bench::Target;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;

use super::caller::Caller;
use super::room::Room;
use crate::history::Micros;

const TIMEOUT: Duration = Duration::from_secs(120);

struct Order {
    target: Target,
    after: Micros,
    before: Micros,
    done: Sender<Result<()>>,
}

/// The director's end.
pub struct Auditor(UnboundedSender<Order>);

/// The clients' end.
pub struct Orders(UnboundedReceiver<Order>);

impl Auditor {
    pub fn new() -> (Auditor, Orders) {
        let (sender, receiver) = unbounded_channel();
        (Auditor(sender), Orders(receiver))
    }

    /// Returns once every room has been audited.
    pub fn audit(&self, target: Target, after: Micros, before: Micros) -> Result<()> {
        let (done, outcome) = channel();
        self.0.send(Order { target, after, before, done }).ok().context("the clients have gone")?;
        outcome.recv_timeout(TIMEOUT).context("the restored cluster does not answer")?
    }
}

impl Orders {
    pub async fn serve(mut self, caller: Rc<Caller>, rooms: Vec<Rc<Room>>) {
        while let Some(Order { target, after, before, done }) = self.0.recv().await {
            let audits = async {
                let caller = Rc::new(caller.aimed_at(&target)?);
                let audit = |room: &Rc<Room>| room.clone().audit_restored(caller.clone(), after, before);
                let mut tasks = JoinSet::new();
                rooms.iter().for_each(|room| _ = tasks.spawn_local(audit(room)));
                tasks.join_all().await;
                Ok(())
            };
            _ = done.send(audits.await);
        }
    }
}
