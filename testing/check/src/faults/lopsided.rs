//! Requests that are within every limit, but put all their weight on one spot.
//!
//! Each must get the right answer, and the clients must be served meanwhile. The functions are in
//! `app/witness/lopsided.ts`. They take a small part of a call's CPU time, so that a slow machine gives no 422.

use anyhow::Result;
use serde_json::json;

use super::Nemesis;

pub fn add_one_member_often(nemesis: &mut Nemesis) -> Result<()> {
    // With a longer id, the writes would be too large.
    let often = json!({"id": "h", "count": 300_000});
    nemesis.call("addOften", often.clone())?;
    nemesis.hold();
    nemesis.require_answer("heapSize", often, json!(1))
}

pub fn read_one_set_often(nemesis: &mut Nemesis) -> Result<()> {
    let (id, size, count) = (nemesis.new_id(), 100_000, 20_000);
    for first in (0..size).step_by(count) {
        nemesis.call("addMany", json!({"id": id, "first": first, "count": count}))?;
    }
    nemesis.hold();
    nemesis.require_answer("pageOften", json!({"id": id, "size": size, "count": count}), json!(count))
}

/// A thousand memos miss the same value at once. Together their copies of it would be over a call's limit.
pub fn miss_one_value_often(nemesis: &mut Nemesis) -> Result<()> {
    let (id, bytes, count) = (nemesis.new_id(), 100_000, 1000);
    nemesis.call("putTemplate", json!({"id": id, "count": bytes}))?;
    nemesis.hold();
    nemesis.require_answer("weighCards", json!({"id": id, "count": count}), json!(bytes * count))
}

/// The first look has a cache watch one of them.
pub fn fan_out_to_colliding_ids(nemesis: &mut Nemesis) -> Result<()> {
    let (id, count) = (nemesis.new_id(), 20_000);
    let look = json!({"id": id, "numbers": [0, count, 3 * count - 1, 3 * count]});
    nemesis.require_answer("inboxSizes", look.clone(), json!([0, 0, 0, 0]))?;
    for first in [0, count, 2 * count] {
        nemesis.call("fanOut", json!({"id": id, "first": first, "count": count}))?;
    }
    nemesis.hold();
    nemesis.require_answer("inboxSizes", look, json!([1, 1, 1, 0]))
}
