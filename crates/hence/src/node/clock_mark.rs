//! A reading of the wall clock that outlasts the process. Until the machine boots again, its monotonic clock tells how long
//! ago that was, which shows a downtime to have been one.

use std::path::Path;

use hence_dispatcher::ClockMark;
use hence_wire::message::control::Jump;

use crate::cluster::write_json;

const FILE: &str = "clock.json";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// The mark in a node's folder, which is made anew if the clock has been set since. Without one, jobs are only late.
pub fn keep(dir: &Path) -> Option<ClockMark> {
    let (path, boot) = (dir.join(FILE), std::fs::read_to_string(BOOT_ID).ok()?);
    let now = ClockMark { date: hence_net::wall(), moment: hence_net::now() };
    if let Ok(json) = std::fs::read(&path)
        && let Ok((its_boot, date, moment)) = serde_json::from_slice::<(String, _, _)>(&json)
        && let mark = (ClockMark { date, moment })
        && its_boot == boot
        && (now.date - Jump::LEAST..now.date + Jump::LEAST).contains(&mark.date_at(now.moment))
    {
        return Some(mark);
    }
    write_json(&path, &(boot, now.date, now.moment)).ok().map(|()| now)
}
