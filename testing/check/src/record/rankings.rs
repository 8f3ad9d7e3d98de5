//! Clients who append to a few ordered feeds at once, and read them.

use std::cell::Cell;
use std::rc::Rc;

use fastrand::Rng;
use serde_json::json;
use tokio::task::JoinSet;

use super::errands::Errands;
use crate::errand::Errand;

const CLIENTS: usize = 3;
const WRITES_AN_ID: u32 = 15;

pub fn open(errands: &Rc<Errands>, tasks: &mut JoinSet<()>, rng: &mut Rng) {
    let writes = Rc::new(Cell::new(0));
    for _ in 0..CLIENTS {
        let (errands, writes, mut rng) = (errands.clone(), writes.clone(), rng.fork());
        tasks.spawn_local(async move {
            let id = |number| format!("{}/ranked/{number}", errands.name());
            while errands.rest(rng.u64(..400)).await {
                let newest = writes.replace(writes.get() + 1) / WRITES_AN_ID;
                let entries = [(); 3].map(|()| [rng.u8(..3), rng.u8(..40)]);
                // The stores have folded the older ones, and caches may have dropped them.
                let older = id(rng.u32(..=newest));
                let written = if rng.u8(..4) == 0 { older.clone() } else { id(newest) };
                for (function, arguments) in
                    [("rank", json!({ "id": written, "entries": entries })), ("ranked", json!(older))]
                {
                    if let Some((found, _)) = errands.attempt(function, arguments, "").await {
                        errands.note(Errand::Ranked(found));
                    }
                }
            }
        });
    }
}
