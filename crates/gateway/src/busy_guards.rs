//! The values of guards that executors have called busy, so that further calls on them go straight to the one that has their queue.
//!
//! This only saves a hop, so a value is known by its spelling, and a wrong guess costs one race.

use std::collections::BTreeMap;
use std::time::Duration;

use hence_lattice::Text;
use hence_wire::map::Map;
use hence_wire::message::invoke::{BUSY_GUARD_LASTS, Request};
use hence_wire::{Moment, SecretTable};
use serde_json::value::RawValue;

/// Longer arguments are not worth the gateway's time.
const MAX_ARGUMENT_BYTES: usize = 4 << 10;
const SWEEP_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct BusyGuards {
    /// By app, function and value: what the executor said, and until when that stands.
    known: SecretTable<[Text; 3], (u64, Moment)>,
    next_sweep: Moment,
}

impl BusyGuards {
    /// Notes the guard of a request that has had to go to another executor.
    pub fn learn(&mut self, request: &Request, map: &Map, now: Moment) {
        if let Some(guard) = request.busy_guard
            && let Some(value) = value_of(request, map)
        {
            self.known.entry(value).or_insert((guard, now + BUSY_GUARD_LASTS));
        }
    }

    /// The busy guard of a new request, if it has one. That then stays busy for longer.
    pub fn find(&mut self, request: &Request, map: &Map, now: Moment) -> Option<u64> {
        if self.known.is_empty() || request.key.is_none() {
            return None;
        }
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_EVERY;
            self.known.retain(|_, (_, until)| now < *until);
        }
        let (guard, until) = self.known.get_mut(&value_of(request, map)?)?;
        *until = now + BUSY_GUARD_LASTS;
        Some(*guard)
    }
}

fn value_of(Request { app, function, arguments, .. }: &Request, map: &Map) -> Option<[Text; 3]> {
    let name = map.apps.get(app.as_str())?.manifest.functions.get(function)?.guard.as_deref()?;
    let text = Some(&**arguments).filter(|text| text.len() <= MAX_ARGUMENT_BYTES)?;
    let fields: BTreeMap<&str, &RawValue> = serde_json::from_str(text).ok()?;
    Some([app.clone(), function.clone(), fields.get(name)?.get().into()])
}
