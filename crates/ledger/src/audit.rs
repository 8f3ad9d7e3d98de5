//! Comparing a ledger's members, for `hence verify`.
//!
//! Members cut their files in different places, so files cannot be compared. Instead each one adds up
//! the hashes of what it holds of a stretch that all have saved. A whole table of receipts has its sum
//! ready. Much of that comes from memory, so each then scrubs its files, which reads every
//! byte from the disk, and gives no sum if they needed mending.
//!
//! Records are trimmed and receipts forgotten all the while, oldest first. So the sum is made in that
//! order, and before any ledger's scrub: it then has only to outrun them.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{LedgerId, Time, rules};
use hence_wire::map::{Epoch, Map, NodeId, Role};
use hence_wire::message::oversee::{Description, Oversee};
use hence_wire::message::replicate::{Horizon, Part, Piece, Stretch};
use hence_wire::{Io, Machine, Message, Moment, Peer};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::context::Context;
use crate::replica::{Progress, Replica, Scrub};

const RETRY: Duration = Duration::from_millis(250);
/// A ledger that is changing epoch, or trims what is being read, gets this many tries.
const TRIES: u32 = 12;
const DISK_PAUSE: Duration = Duration::from_millis(1);
/// Someone waits for this scrub, and each handful costs a few turns.
const HANDFUL_BYTES: u64 = 8 << 20;
const DIGEST_TIMEOUT: Duration = Duration::from_secs(120);

/// A member's side: a sum that is worked out a piece at a time.
pub struct Digest {
    horizon: Horizon,
    through: Time,
    left: [(Part, Stretch); 2],
    sum: u64,
    scrub: Option<Scrub>,
}

impl Digest {
    pub fn new(horizon: Horizon, through: Time) -> Digest {
        let parts = [(Part::Records, horizon.trimmed), (Part::Receipts, horizon.forgotten)];
        Digest {
            horizon,
            through,
            left: parts.map(|(part, after)| (part, Stretch { after, through })),
            sum: 0,
            scrub: None,
        }
    }

    /// Whether it has yet to come to its scrub.
    pub fn is_summing(&self) -> bool {
        self.left.iter().any(|(_, left)| !left.is_empty())
    }

    /// How long it can do nothing more.
    pub fn pause(&self) -> Duration {
        if self.is_summing() { Duration::ZERO } else { DISK_PAUSE }
    }

    /// Returns the answer once there is one.
    pub fn advance(&mut self, replica: &mut Replica, cx: &mut Context) -> io::Result<Option<Oversee>> {
        let (ledger, horizon, through) = (cx.ledger, self.horizon, self.through);
        let answer = |digest| Ok(Some(Oversee::Digested { ledger, horizon, through, digest }));
        let Some((part, left)) = self.left.iter_mut().find(|(_, left)| !left.is_empty()) else {
            let scrub = self.scrub.get_or_insert_with(|| Scrub::new(replica, HANDFUL_BYTES));
            return match scrub.advance(replica, cx)? {
                Progress::Finished => {
                    answer((!scrub.found_damage && replica.gap().is_none()).then_some(self.sum))
                }
                Progress::Began(_) | Progress::Reading => Ok(None),
            };
        };
        if *part == Part::Receipts && rules::holds(193) {
            for table in replica.receipts.after(left.after) {
                let held = table.summary.stretch;
                let is_next = held.after == left.after && held.through <= left.through;
                let Some(sums) = table.sums.filter(|_| is_next) else { break };
                (left.after, self.sum) = (held.through, self.sum.wrapping_add(sums.receipts));
            }
            if left.is_empty() {
                return Ok(None);
            }
        }
        let (read, sum) = match replica.oldest_piece(*part, *left, cx)? {
            Some(Piece::Records(read, entries)) => (read, sum_of_hashes(entries)),
            Some(Piece::Receipts(read, receipts)) => (read, sum_of_hashes(receipts)),
            Some(Piece::Table(_)) | None => return answer(None),
        };
        (left.after, self.sum) = (read.through, self.sum.wrapping_add(sum));
        Ok(None)
    }
}

pub fn sum_of_hashes(items: impl IntoIterator<Item = impl Serialize>) -> u64 {
    let mut bytes = Vec::new();
    let hashes = items.into_iter().map(|item| {
        bytes.clear();
        xxh3_64(postcard::to_io(&item, &mut bytes).expect("entries serialize"))
    });
    hashes.fold(0, u64::wrapping_add)
}

/// Checks that every ledger has three whole members, and that they hold the same.
pub struct Auditor {
    map: Arc<Map>,
    audits: Vec<Audit>,
}

#[derive(Default)]
struct Audit {
    epoch: Epoch,
    descriptions: BTreeMap<NodeId, Description>,
    /// What digests have been asked for. A late one from an earlier try may be of another stretch.
    asked: Option<(Horizon, Time)>,
    digests: BTreeMap<NodeId, u64>,
    tries: u32,
    due: Moment,
    finding: Option<Result<(), String>>,
}

impl Auditor {
    pub fn new(map: Arc<Map>) -> Auditor {
        let audits =
            map.ledgers.iter().map(|epoch| Audit { epoch: epoch.clone(), ..Audit::default() }).collect();
        Auditor { map, audits }
    }

    /// What is wrong, once every ledger has been looked at.
    pub fn outcome(&self) -> Option<Vec<String>> {
        let findings: Option<Vec<_>> = self.audits.iter().map(|audit| audit.finding.clone()).collect();
        Some(findings?.into_iter().filter_map(Result::err).collect())
    }

    /// What is wrong with some ledger, if anything has been found yet.
    pub fn first_problem(&self) -> Option<String> {
        self.audits.iter().find_map(|audit| audit.finding.clone()?.err())
    }

    fn node_at(&self, peer: Peer) -> Option<NodeId> {
        self.map.with_role(Role::Ledger).find(|&(_, address)| Peer::At(address) == peer).map(|(node, _)| node)
    }
}

impl Audit {
    fn members(&self) -> impl Iterator<Item = NodeId> {
        self.epoch.members.iter().map(|member| member.node)
    }

    fn ask(&self, question: Oversee, map: &Map, io: &mut dyn Io) {
        for address in self.members().filter_map(|node| map.address(node, Role::Ledger)) {
            io.send(Peer::At(address), question.clone().into());
        }
    }

    fn poll(&mut self, ledger: LedgerId, map: &Map, io: &mut dyn Io) {
        let now = io.now();
        if self.digests.len() == 3 {
            let agree = self.digests.values().min() == self.digests.values().max();
            self.finding =
                Some(if agree { Ok(()) } else { Err(format!("the members of ledger {ledger} differ")) });
        } else if self.descriptions.len() == 3 && self.asked.is_none() {
            let mut horizon = Horizon::default();
            self.descriptions.values().for_each(|description| horizon.join(description.horizon));
            let through =
                self.descriptions.values().map(|description| description.saved).min().unwrap_or_default();
            self.ask(Oversee::Digest { ledger, horizon, through }, map, io);
            (self.asked, self.due) = (Some((horizon, through)), now + DIGEST_TIMEOUT);
        } else if now >= self.due && self.tries < TRIES {
            // Members whose turns are longer than a try seldom all answer within one.
            let descriptions = std::mem::take(&mut self.descriptions);
            *self = Audit {
                epoch: self.epoch.clone(),
                descriptions: if self.asked.is_none() { descriptions } else { BTreeMap::new() },
                tries: self.tries + 1,
                due: now + RETRY,
                ..Audit::default()
            };
            self.ask(Oversee::Describe(ledger), map, io);
        } else if now >= self.due {
            let whole = if self.asked.is_some() { self.digests.len() } else { self.descriptions.len() };
            self.finding = Some(Err(format!("ledger {ledger} has {whole} of its 3 copies")));
        }
    }
}

impl Machine for Auditor {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        let (Some(node), Message::Oversee(message)) = (self.node_at(from), message) else { return };
        let (Oversee::Described { ledger, .. } | Oversee::Digested { ledger, .. }) = message else { return };
        let Some(audit) = self.audits.get_mut(usize::from(ledger)) else { return };
        match message {
            Oversee::Described { description, .. } if description.epoch.number > audit.epoch.number => {
                *audit = Audit { epoch: description.epoch, tries: audit.tries, ..Audit::default() };
            }
            // A former member's late answer must not stand in for its successor's.
            _ if audit.members().all(|member| member != node) => {}
            Oversee::Described { description, .. }
                if description.whole && description.epoch == audit.epoch =>
            {
                audit.descriptions.insert(node, *description);
            }
            Oversee::Digested { horizon, through, digest, .. } if audit.asked == Some((horizon, through)) => {
                match digest {
                    Some(digest) => drop(audit.digests.insert(node, digest)),
                    None => audit.due = io.now() + RETRY,
                }
            }
            _ => {}
        }
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        let node = self.node_at(peer);
        for audit in self.audits.iter_mut().filter(|audit| audit.members().any(|member| Some(member) == node))
        {
            audit.due = audit.due.min(io.now() + RETRY);
        }
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        for (ledger, audit) in (0..).zip(&mut self.audits).filter(|(_, audit)| audit.finding.is_none()) {
            audit.poll(ledger, &self.map, io);
        }
        let unfinished = self.audits.iter().filter(|audit| audit.finding.is_none());
        unfinished.map(|audit| audit.due).min().unwrap_or(Moment::NEVER)
    }
}
