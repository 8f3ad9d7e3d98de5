//! The sockets on which a gateway takes connections.
//!
//! A gateway on loopback also listens at each app's [local address](hence_wire::route::local_address), on the same port.
//! So each app of a local cluster has an origin of its own, with no names to set up.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;

use hence_net::{Listener, Poller, Socket};
use hence_wire::Moment;

use super::routes::Sites;

/// That of all their events.
pub const TOKEN: u64 = u64::MAX;

pub struct Listeners {
    own: Listener,
    of_apps: BTreeMap<IpAddr, Listener>,
    poller: Poller,
}

impl Listeners {
    pub fn new(mut own: Listener, poller: &Poller) -> io::Result<Listeners> {
        own.watch(poller, TOKEN)?;
        Ok(Listeners { own, of_apps: BTreeMap::new(), poller: poller.clone() })
    }

    pub fn follow(&mut self, sites: &Sites) {
        let own = self.own.address();
        let addresses = sites.hosts().filter_map(|host| host.parse::<IpAddr>().ok());
        let wanted = BTreeSet::from_iter(addresses.filter(|ip| ip.is_loopback() && own.ip().is_loopback()));
        self.of_apps.retain(|ip, _| wanted.contains(ip));
        for ip in wanted {
            if self.of_apps.contains_key(&ip) {
                continue;
            }
            let bound = Listener::bind_public((ip, own.port()).into());
            match bound.and_then(|mut listener| listener.watch(&self.poller, TOKEN).map(|()| listener)) {
                Ok(listener) => _ = self.of_apps.insert(ip, listener),
                Err(error) => tracing::warn!("cannot serve routes at {ip}:{}: {error}", own.port()),
            }
        }
    }

    /// The connections that are waiting.
    pub fn accept(&mut self) -> impl Iterator<Item = Socket> {
        self.all().flat_map(|listener| std::iter::from_fn(|| listener.accept()))
    }

    /// Returns when to call again.
    pub fn poll(&mut self, now: Moment) -> Moment {
        self.all().map(|listener| listener.poll(now)).min().unwrap_or(Moment::NEVER)
    }

    fn all(&mut self) -> impl Iterator<Item = &mut Listener> {
        std::iter::once(&mut self.own).chain(self.of_apps.values_mut())
    }
}
