//! Clients who add to a key that keeps expiring, some of them slowly, and others who read it.

use std::cell::Cell;
use std::rc::Rc;

use fastrand::Rng;
use serde_json::json;
use tokio::task::JoinSet;

use super::errands::Errands;
use crate::errand::Errand;

const WRITERS: usize = 3;
const WRITES_AN_ID: u32 = 24;

pub fn open(errands: &Rc<Errands>, tasks: &mut JoinSet<()>, rng: &mut Rng) {
    for is_window in [false, true] {
        let writes = Rc::new(Cell::new(0));
        for client in 0..=WRITERS {
            let (errands, writes, mut rng) = (errands.clone(), writes.clone(), rng.fork());
            tasks.spawn_local(async move {
                while errands.rest(if client == WRITERS { rng.u64(..80) } else { rng.u64(..900) }).await {
                    let id = format!("{}/dated/{is_window}/{}", errands.name(), writes.get() / WRITES_AN_ID);
                    let mut token = String::new();
                    if client < WRITERS {
                        writes.set(writes.get() + 1);
                        let reads = [0, 0, 20, 100][rng.usize(..4)];
                        let arguments = json!({ "id": id, "isWindow": is_window, "reads": reads });
                        token.extend(errands.attempt::<()>("addDated", arguments, "").await.map(|it| it.1));
                    }
                    if let Some((found, _)) = errands.attempt("datedMembers", json!(id), &token).await {
                        errands.note(Errand::Dated { id, is_window, found });
                    }
                }
            });
        }
    }
}
