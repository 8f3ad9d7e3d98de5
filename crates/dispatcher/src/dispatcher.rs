//! The machine: a store, and beside it all that starts its jobs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::{Time, rules};
use hence_follow::{Tail, Tailed, Uplink};
use hence_lattice::spans::Spans;
use hence_lattice::{Family, Place, Text};
use hence_wire::map::{Map, NodeId};
use hence_wire::message::dispatch::{Dispatch, NotSaved, Taken};
use hence_wire::message::read::Read;
use hence_wire::{Io, Machine, Message, Moment, Peer, Table};

use crate::app::{App, Context, SWEEP_EVERY, Started};
use crate::gateways::Gateways;
use crate::layout::Layout;

/// A store that is further behind than this would mostly show jobs that are done. It leaves them to the other replicas.
const MAX_LAG: Duration = Duration::from_secs(1);

/// Runs a store, on that store's own thread and port, and starts the jobs that it holds.
pub struct Dispatcher<S> {
    store: S,
    /// Only those that may have jobs or timers.
    apps: BTreeMap<Text, App>,
    app_of_family: Table<Family, Text>,
    gateways: Gateways<Started>,
    /// What the apps' agendas go by: a map, the spans that the store answers for, and its changes up to this time.
    map: Option<Arc<Map>>,
    whole: Spans,
    frontier: Time,
    /// `None` until an app needs it.
    layout: Option<Arc<Layout>>,
}

/// `None` until the controllers have been heard.
fn context<'a>(
    uplink: &'a Uplink,
    frontier: Time,
    gateways: &'a mut Gateways<Started>,
    io: &'a mut dyn Io,
) -> Option<Context<'a>> {
    let (map, date) = (uplink.map()?, uplink.time(io.now())?.max(frontier).as_millis());
    Some(Context { map, node: uplink.node(), frontier, date, down: &uplink.pulse().lacking, gateways, io })
}

/// The replicas that start the jobs of a place before this node does. `None` if it is no replica.
fn replicas_ahead(map: &Map, node: NodeId, place: Place) -> Option<Vec<NodeId>> {
    // The map lists each range's replicas by zone. So that all share the work, each place has an order of its own.
    let mut replicas = map.range_of(place)?.replicas.clone();
    let first = place.0.checked_rem(replicas.len() as u64)?;
    replicas.rotate_left(first as usize);
    replicas.truncate(replicas.iter().position(|&replica| replica == node)?);
    (replicas.is_empty() || rules::holds(684)).then_some(replicas)
}

impl<S: Tailed> Dispatcher<S> {
    pub fn beside(store: S) -> Dispatcher<S> {
        Dispatcher {
            store,
            apps: BTreeMap::new(),
            app_of_family: Table::default(),
            gateways: Gateways::default(),
            map: None,
            whole: Spans::default(),
            frontier: Time::ZERO,
            layout: None,
        }
    }

    /// Brings the agendas up to the store's map and frontier. `None` if the store has neither.
    fn follow_store(&mut self) -> Option<()> {
        let (map, node) = (self.store.uplink().map()?, self.store.uplink().node());
        let is_new = self.map.as_ref().is_none_or(|earlier| earlier.version != map.version);
        if !is_new && self.apps.is_empty() {
            return Some(());
        }
        let map = map.clone();
        let (frontier, whole, tail) = self.store.tail()?;
        let records = tail.take(frontier).filter(|records| !records.iter().any(|record| record.is_bulk()));
        if is_new && !map.apps.values().any(hence_jobs::are_used_by) {
            *tail = Tail::default();
        }
        if records.is_none() {
            self.apps.values_mut().for_each(App::forget_cursors);
        }
        if records.is_none() || *whole != self.whole {
            self.whole = whole.clone();
            self.map = None;
        }
        if is_new || self.map.is_none() {
            self.follow_map(map, node);
        }
        let records = records.iter().flatten();
        for write in records.flat_map(|it| &it.writes) {
            if let Some(app) = self.app_of_family.get(&write.family).and_then(|name| self.apps.get_mut(name))
            {
                app.note(write);
            }
        }
        self.frontier = frontier;
        Some(())
    }

    /// Gives each app the keys that are this store's, unless nothing that decides those has changed.
    fn follow_map(&mut self, map: Arc<Map>, node: NodeId) {
        let earlier = self.map.take().filter(|earlier| earlier.ranges == map.ranges);
        let ahead = |id: &str| {
            replicas_ahead(&map, node, Some(Place::of(id)).filter(|&place| self.whole.contains(place))?)
        };
        self.layout.take_if(|_| earlier.is_none());
        self.apps.retain(|name, app| {
            map.apps.get(name).is_some_and(hence_jobs::are_used_by) && app.namespace == map.namespace(name)
        });
        for (name, declared) in map.apps.iter().filter(|(_, app)| hence_jobs::are_used_by(app)) {
            let app = self.apps.entry(name.clone()).or_insert_with(|| App::new(name, map.namespace(name)));
            self.app_of_family.extend([app.jobs, app.timer_states].map(|family| (family, name.clone())));
            if earlier.as_ref().is_none_or(|earlier| earlier.apps.get(name) != Some(declared)) {
                let layout = self.layout.get_or_insert_with(|| Layout::new(|it| ahead(&it.id())).into());
                app.follow(declared, layout, ahead);
            }
        }
        self.gateways.follow(&map, node, &self.store.uplink().guests().gateways);
        self.map = Some(map);
    }

    /// Hands the end of a step to its app. There is no result if the gateway was lost.
    fn end(&mut self, started: Started, result: Option<Result<Taken, NotSaved>>, io: &mut dyn Io) {
        let cx = context(self.store.uplink(), self.frontier, &mut self.gateways, io);
        if let Some((app, mut cx)) = self.apps.get_mut(&started.app).zip(cx) {
            app.ended(started, result, &mut cx);
        }
    }

    /// Returns when it next needs a turn.
    fn dispatch(&mut self, io: &mut dyn Io) -> Moment {
        let is_following = self.follow_store().is_some();
        let has_work = self.apps.values().any(|app| app.due != Moment::NEVER);
        if !has_work && !self.gateways.is_anything_owed() {
            return Moment::NEVER;
        }
        let uplink = self.store.uplink();
        if let Some(map) = uplink.map().filter(|_| self.gateways.guests() != uplink.guests().gateways) {
            self.gateways.follow(map, uplink.node(), &uplink.guests().gateways);
        }
        for started in self.gateways.sweep(io) {
            self.end(started, None, io);
        }
        let (now, uplink) = (io.now(), self.store.uplink());
        let is_current = is_following && uplink.closed().since(self.frontier) < MAX_LAG;
        let Some(mut cx) = context(uplink, self.frontier, &mut self.gateways, io).filter(|_| is_current)
        else {
            return now + SWEEP_EVERY;
        };
        self.apps.values_mut().filter(|app| app.due <= now).for_each(|app| app.poll(&mut cx));
        self.apps.values().map(|app| app.due).fold(now + SWEEP_EVERY, Moment::min)
    }
}

impl<S: Machine + Tailed> Machine for Dispatcher<S> {
    fn receive(&mut self, from: Peer, message: Message, io: &mut dyn Io) {
        match (from, message) {
            (Peer::At(gateway), Message::Dispatch(Dispatch::Ended { id, result })) => {
                let was_ready = !matches!(result, Err(NotSaved::NotReady));
                if let Some(started) = self.gateways.ended(gateway, id, was_ready, io.now()) {
                    self.end(started, Some(result), io);
                }
            }
            (Peer::At(gateway), Message::Dispatch(Dispatch::Pong)) => self.gateways.pong(gateway, io.now()),
            (_, Message::Read(Read::Got { id, results, .. })) => {
                let Some(app) = self.apps.values_mut().find(|app| app.awaits(id)) else { return };
                match context(self.store.uplink(), self.frontier, &mut self.gateways, io) {
                    Some(mut cx) => app.got(&results, &mut cx),
                    None => app.abandon_read(),
                }
            }
            (_, message) => self.store.receive(from, message, io),
        }
    }

    fn lost(&mut self, peer: Peer, io: &mut dyn Io) {
        self.store.lost(peer, io);
        let Peer::At(address) = peer else { return };
        if self.store.uplink().address() == Some(address) {
            self.apps.values_mut().for_each(App::abandon_read);
        }
        for started in self.gateways.lost(address, io.now()) {
            self.end(started, None, io);
        }
    }

    fn poll(&mut self, io: &mut dyn Io) -> Moment {
        self.store.poll(io).min(self.dispatch(io))
    }

    fn can_sleep_until(&self) -> Moment {
        self.store.can_sleep_until()
    }
}
