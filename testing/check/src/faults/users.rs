//! The keys of users' JWTs change while some gateway cannot hear of that.

use anyhow::Result;
use rustix::process::Signal;

use super::Nemesis;
use super::cluster::Role;
use crate::errand::Errand;
use crate::history::Event;
use crate::record::Phase;
use crate::users::{ROTATING_KEYS, UserEvent};

pub fn rotate_users_keys(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.users_key = nemesis.users_key % ROTATING_KEYS + 1;
    let (key, began) = (nemesis.users_key, nemesis.recording.now());
    let trusted = nemesis.cluster.trust(key);
    let succeeded = trusted.is_ok().then(|| nemesis.recording.now());
    nemesis.recording.add(&Event::Errand(Errand::User(UserEvent::Rotation { key, began, succeeded })));
    trusted
}

/// Each gateway wakes to calls that were sent after the old key had been withdrawn.
pub fn rotate_behind_frozen_gateways(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.clients.set_phase(Phase::Watching);
    for gateway in nemesis.any(usize::MAX, Role::Gateway) {
        nemesis.signal(&[gateway], Signal::STOP);
        rotate_users_keys(nemesis)?;
        nemesis.pause(0.5..1.0);
        nemesis.signal(&[gateway], Signal::CONT);
        nemesis.pause(1.0..1.5);
    }
    Ok(())
}
