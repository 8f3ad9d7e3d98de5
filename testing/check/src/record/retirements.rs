//! Clients who write to a few keys and give them dates, while one of them retires those. Then they all move on.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use fastrand::Rng;
use serde_json::json;
use tokio::task::JoinSet;

use super::errands::Errands;
use super::http::Request;
use crate::errand::{Errand, Retirement};

const CLIENTS: usize = 3;
const IDS_A_REQUEST: usize = 100;

pub struct Retirements {
    errands: Rc<Errands>,
    /// The clients use the ids with this number and the two before.
    newest: Cell<u32>,
    acknowledged: RefCell<BTreeSet<String>>,
}

impl Retirements {
    pub fn open(errands: &Rc<Errands>, tasks: &mut JoinSet<()>, rng: &mut Rng) -> Rc<Retirements> {
        let (newest, acknowledged) = (Cell::new(2), RefCell::default());
        let retirements = Rc::new(Retirements { errands: errands.clone(), newest, acknowledged });
        for _ in 0..CLIENTS {
            let (retirements, mut rng) = (retirements.clone(), rng.fork());
            tasks.spawn_local(async move {
                while retirements.errands.rest(rng.u64(..300)).await {
                    retirements.take_turn(&mut rng).await;
                }
            });
        }
        retirements
    }

    pub fn audit(self: &Rc<Self>, tasks: &mut JoinSet<()>) {
        let (retirements, all) =
            (self.clone(), Vec::from_iter((0..=self.newest.get()).map(|it| self.id(it))));
        tasks.spawn_local(async move {
            for ids in all.chunks(IDS_A_REQUEST) {
                let is_owed = |id: &str| retirements.acknowledged.borrow().contains(id);
                let Some(_) = retirements.ask("retiringKeys", json!(ids), ids, is_owed).await else { return };
            }
        });
    }

    async fn take_turn(&self, rng: &mut Rng) -> Option<()> {
        let id = [self.id(self.newest.get() - rng.u32(..3))];
        let step = |_| match rng.u8(..12) {
            0 => "retire",
            1..3 => "date",
            _ => "write",
        };
        let todo = [(); 2].map(step);
        let retires = todo.contains(&"retire");
        self.ask("changeRetiring", json!({ "id": id[0], "todo": todo }), &id, |_| retires).await?;
        if retires && self.acknowledged.borrow_mut().insert(id[0].clone()) || rng.u8(..10) == 0 {
            self.newest.set(self.newest.get() + 1);
        }
        self.errands.rest(rng.u64(..40)).await;
        self.ask("retiringKeys", json!(id), &id, |_| false).await
    }

    /// With no token.
    async fn ask(
        &self,
        function: &str,
        arguments: serde_json::Value,
        ids: &[String],
        is_owed: impl Fn(&str) -> bool,
    ) -> Option<()> {
        let sent = self.errands.recording().now();
        let request = Request { function, arguments: &arguments.to_string(), ..Request::default() };
        let (all, _) = self.errands.insist::<Vec<Retirement>>(request).await?;
        for (id, found) in ids.iter().cloned().zip(all) {
            self.errands.note(Errand::Retirement { is_owed: is_owed(&id), id, sent, found });
        }
        Some(())
    }

    fn id(&self, number: u32) -> String {
        format!("{}/retiring/{number}", self.errands.name())
    }
}
