//! Looks inside a healed cluster: are all the copies there, and what does each hold?

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::{Key, Place, Selector, Span, Text, Value};
use hence_wire::flow::Flow;
use hence_wire::map::{Map, NodeId, Role};
use hence_wire::message::control::{Detail, Heartbeat};
use hence_wire::message::read::{Query, Read, Want};
use hence_wire::message::watch::Watch;
use hence_wire::{Address, Message, Peer};
use serde_json::json;

use super::Cluster;
use crate::history::{History, Holder, Inspection};
use crate::workload::program::Family;

const ALL: u32 = 1000;
/// A replica that has not reached the snapshot in this long says `Behind`, which fails the inspection.
const TO_REACH: Duration = Duration::from_millis(30);
/// That, and a round trip on the slowest network.
const TO_ANSWER: Duration = Duration::from_millis(50);
/// The longest that a store's simulated worker takes over a read from the disk.
const TO_READ_DISK: Duration = Duration::from_millis(60);
/// A read also ends if it has waited `TO_REACH` for the disk, as it does behind about 900 others.
const KEYS_AT_ONCE: usize = 600;

impl Cluster {
    /// Every ledger and every range has three whole copies on live nodes, in two zones or more.
    pub fn is_whole(&self) -> Result<(), String> {
        let map = self.map();
        for (ledger, epoch) in (0..).zip(&map.ledgers) {
            let members: Vec<NodeId> = epoch.members.iter().map(|member| member.node).collect();
            let holds = |detail: &Detail| {
                let Detail::Ledger(reports) = detail else { return false };
                reports
                    .iter()
                    .any(|report| (report.ledger, report.epoch, report.whole) == (ledger, epoch.number, true))
            };
            self.has_copies(&map, &members, Role::Ledger, holds)
                .map_err(|why| format!("ledger {ledger} {why}: {epoch:?}"))?;
        }
        if map.growths.iter().any(|growth| growth.cutover.is_none()) {
            return Err("ledgers are still being added".into());
        }
        for range in &map.ranges {
            let holds = |detail: &Detail| {
                let Detail::Store(reports) = detail else { return false };
                let covers = |span: Span| span.contains(range.span.first) && span.contains(range.span.last);
                reports.iter().any(|report| covers(report.span) && report.durable.is_some())
            };
            self.has_copies(&map, &range.replicas, Role::Store, holds)
                .map_err(|why| format!("a range {why}: {range:?}"))?;
        }
        if map.ranges.is_empty() { Err("there are no ranges".into()) } else { Ok(()) }
    }

    fn has_copies(
        &self,
        map: &Map,
        holders: &[NodeId],
        role: Role,
        holds: impl Fn(&Detail) -> bool,
    ) -> Result<(), String> {
        let zones: BTreeSet<&str> = holders.iter().map(|holder| map.nodes[holder].zone.as_str()).collect();
        if BTreeSet::from_iter(holders).len() < 3 || zones.len() < 2 {
            return Err("lacks three copies in two zones".into());
        }
        for &holder in holders {
            let node = &self.nodes[self.node_with_id(holder).ok_or("is on a node that has not started")?];
            let mailbox = self.mailbox.borrow();
            let beat = mailbox.heartbeats.get(&(holder, role));
            let beat = beat.filter(|beat| beat.pid == node.pid && self.world.is_up(node.host));
            if !beat.is_some_and(|beat| holds(&beat.report.detail)) {
                return Err(format!("is not whole on {}", node.name));
            }
        }
        Ok(())
    }

    /// What the storage nodes say that they are waiting for.
    pub fn excuses(&self) -> Vec<String> {
        let mailbox = self.mailbox.borrow();
        let beats = mailbox.heartbeats.values();
        let excuses = beats.filter(|beat| self.is_running(beat) && !beat.report.waiting_for.is_empty());
        excuses.map(|beat| format!("{:?} {}: {:?}", beat.role, beat.node, beat.report.waiting_for)).collect()
    }

    /// What each role of each running process last said that a gauge reads.
    pub fn gauges(&self, name: &str) -> BTreeMap<(u32, Role), f64> {
        let mailbox = self.mailbox.borrow();
        let reading = |beat: &Heartbeat| {
            let (_, reading) = beat.report.gauges.iter().find(|(gauge, _)| gauge == name)?;
            Some(((beat.pid, beat.role), *reading))
        };
        mailbox.heartbeats.values().filter(|beat| self.is_running(beat)).filter_map(reading).collect()
    }

    /// A store may find damage only if some was done. Its repair would otherwise hide a missing sync.
    pub fn crashes_left_no_damage(&self) -> Result<(), String> {
        let found = self.gauges("damages");
        let is_wrong = |node: &&super::Node| {
            found.get(&(node.pid, Role::Store)).is_some_and(|&count| count > 0.0)
                && !node.disks.as_ref().is_some_and(super::Disks::were_ever_damaged)
        };
        let wrong = self.nodes.iter().find(is_wrong);
        wrong.map_or(Ok(()), |node| Err(format!("{} found damage that nothing had done", node.name)))
    }

    fn is_running(&self, beat: &Heartbeat) -> bool {
        self.nodes.iter().any(|node| node.pid == beat.pid && self.world.is_up(node.host))
    }

    /// Notes what each cache would answer, at its frontier and a little before. Most wrong rows are never read.
    pub fn inspect_caches(&self, keys: &[(Family, Text)]) {
        for (node, region) in self.executors.regions() {
            let mut reader = hence_cache::Reader::new(region);
            for snapshot in [0, 17, 60].map(|millis| reader.frontier() - Duration::from_millis(millis)) {
                for (family, id) in keys {
                    let key = Key { family: family.stored(), id: id.clone() };
                    let value = reader.peek((key.tag(), key.family, id), snapshot);
                    let Some(value) = value.filter(|value| value.answers(&everything(*family))) else {
                        continue;
                    };
                    let (holder, family, id) = (Holder::Cache(node), *family, id.clone());
                    let inspection =
                        Inspection { holder, snapshot, family, id, value: as_read(&value, snapshot) };
                    self.history.borrow_mut().inspections.push(inspection);
                }
            }
        }
    }

    /// Asks every replica for the whole of each key. It fails unless all of them answer.
    pub fn inspect_replicas(&mut self, keys: &[(Family, Text)], snapshot: Time) -> Result<(), String> {
        keys.chunks(KEYS_AT_ONCE).try_for_each(|keys| self.inspect_at_once(keys, snapshot))
    }

    fn inspect_at_once(&mut self, keys: &[(Family, Text)], snapshot: Time) -> Result<(), String> {
        let (map, batch) = (self.map(), self.world.random().within(0..1 << 32) << 20);
        let mut asked = Vec::new();
        for (family, id) in keys {
            for &store in &map.range_of(Place::of(id)).ok_or("there are no ranges")?.replicas {
                let want = Want {
                    key: Key { family: family.stored(), id: id.clone() },
                    selector: everything(*family),
                };
                let id_of_get = batch + asked.len() as u64;
                let query = Query { flow: inspectors_flow(), ..Query::new(snapshot, [want]) };
                let get = Read::Get { id: id_of_get, query, time_left: TO_REACH };
                self.world.send(self.inspector, Peer::At(map.nodes[&store].roles[&Role::Store]), get);
                asked.push((store, *family, id));
            }
        }
        self.world.run_for(TO_ANSWER + TO_READ_DISK);

        let mut answered = 0;
        for (_, message) in self.world.received(self.inspector) {
            let Message::Read(Read::Got { id, results, .. }) = message else { continue };
            let Some(&(store, family, id)) = asked.get(id.wrapping_sub(batch) as usize) else { continue };
            let fill =
                results[0].as_ref().map_err(|unable| format!("store {store} says {unable:?} of {id}"))?;
            let inspection = Inspection {
                holder: Holder::Store(store),
                snapshot,
                family,
                id: id.clone(),
                value: as_read(&fill.value, snapshot),
            };
            self.history.borrow_mut().inspections.push(inspection);
            answered += 1;
        }
        if answered == asked.len() {
            Ok(())
        } else {
            Err(format!("a replica has not answered for {snapshot:?}"))
        }
    }
}

/// Notes what a relay claims of the rows that it pushes.
pub(super) fn inspect_pushes(relay: Address, message: &Message, history: &mut History) {
    let Message::Watch(Watch::Pushed { rows, .. }) = message else { return };
    for row in rows {
        let family = Family::SHARED.into_iter().find(|family| family.stored() == row.key.family);
        let Some(family) = family.filter(|&family| row.fill.value.answers(&everything(family))) else {
            continue;
        };
        let (id, value) = (row.key.id.clone(), as_read(&row.fill.value, row.fill.through));
        history.inspections.push(Inspection {
            holder: Holder::Relay(relay),
            snapshot: row.fill.through,
            family,
            id,
            value,
        });
    }
}

/// The inspector asks for every key at once and is no part of the load, so its reads take a store no time.
pub(super) fn inspectors_flow() -> Flow {
    Flow::of("", "inspector")
}

fn everything(family: Family) -> Selector {
    match family {
        Family::Set | Family::Map => Selector::Page { after: None, limit: ALL },
        Family::Feed => Selector::Newest(ALL, hence_lattice::Order::Appended),
        _ => Selector::Whole,
    }
}

/// The value as a function would read it.
fn as_read(value: &Value, now: Time) -> serde_json::Value {
    let parse = |json: &str| serde_json::from_str(json).unwrap_or(json!("not JSON"));
    match value.clone().at(now) {
        Value::Dated(_) => unreachable!("its date has been judged"),
        Value::Register(held) => json!(held.as_deref().map(parse)),
        Value::Versions(versions) => versions.values().map(|json| parse(json)).collect(),
        Value::Counter(count) => json!(count.to_number() as i64),
        Value::Max(held) => json!(held.map(|number| number as i64)),
        Value::Set(set) => set.page(None, ALL).map(|(member, _)| member).collect(),
        Value::Map(map) => map.page(None, ALL).map(|(field, value)| json!([field, parse(value)])).collect(),
        Value::Feed(feed) => feed.held().map(parse).collect(),
    }
}
