//! Which executors are attached, for which apps, and how long an app's rows outlive the last of them.

use std::time::Duration;

use hence_cache::{Cache, RegionId, Regions};
use hence_causal::Time;
use hence_lattice::{Family, Kind, MAX_NAME_BYTES, Text};
use hence_wire::message::read::Want;
use hence_wire::{Moment, Peer, Table};

/// An app that nobody calls keeps its rows for this long, and for longer the more it has to lose.
/// Meanwhile the machine takes a relay's ticks and changes.
const LINGER: Duration = Duration::from_secs(2);
const LINGER_A_MEGABYTE: Duration = Duration::from_secs(5);
const MAX_LINGER: Duration = Duration::from_secs(600);
/// Far more than all the versions of an app declare.
const MAX_FAMILIES: usize = 1 << 16;

struct App {
    region: RegionId,
    executors: usize,
    families: usize,
    /// When its rows go, unless an executor is attached.
    expires: Moment,
}

pub struct Attached {
    app: Text,
    region: RegionId,
    /// It is to be told when the frontier reaches this.
    pub awaits: Option<Time>,
    /// How many of its reads are under way.
    pub reads: usize,
}

impl Attached {
    /// Whether all these keys are of families that its own app has declared.
    pub fn may_read(&self, wants: &[Want], cache: &Cache) -> bool {
        let is_its_own = |Want { key, .. }: &Want| {
            cache.region_of(key.family) == Some(self.region) && key.id.len() <= MAX_NAME_BYTES
        };
        wants.iter().all(is_its_own)
    }
}

pub struct Apps {
    pub regions: Regions,
    apps: Table<Text, App>,
    pub executors: Table<Peer, Attached>,
    last_region: RegionId,
    /// The size that memo tables were last given, and the last region that was there to get it.
    memos_sized: (usize, RegionId),
}

impl Apps {
    pub fn new(regions: Regions) -> Apps {
        Apps {
            regions,
            apps: Table::default(),
            executors: Table::default(),
            last_region: 0,
            memos_sized: (0, 0),
        }
    }

    /// Whether any app has rows here, or an executor that wants some.
    pub fn is_empty(&self) -> bool {
        self.apps.is_empty()
    }

    /// Gives each app's memo table the size that goes with their number.
    pub fn resize_memos(&mut self, size_for: impl FnOnce(usize) -> usize) {
        let sized @ (bytes, _) = (size_for(self.apps.len()), self.last_region);
        if std::mem::replace(&mut self.memos_sized, sized) != sized {
            self.apps
                .keys()
                .filter_map(|app| self.regions.get(app))
                .for_each(|region| region.resize_memos(bytes));
        }
    }

    pub fn region_of(&self, app: &str) -> Option<RegionId> {
        self.apps.get(app).map(|app| app.region)
    }

    /// `None` if the peer has not been handed the app's region, as one that a former process started has not.
    pub fn attach(&mut self, peer: Peer, name: Text, secret: u64, cache: &mut Cache) -> Option<()> {
        let region = self.regions.get(&name).filter(|region| region.secret() == secret)?;
        if self.executors.contains_key(&peer) {
            return None;
        }
        let app = self.apps.entry(name.clone()).or_insert_with(|| {
            self.last_region += 1;
            cache.add_region(self.last_region, region);
            App { region: self.last_region, executors: 0, families: 0, expires: Moment::NEVER }
        });
        app.executors += 1;
        app.expires = Moment::NEVER;
        self.executors.insert(peer, Attached { app: name, region: app.region, awaits: None, reads: 0 });
        Some(())
    }

    pub fn detach(&mut self, peer: Peer, cache: &Cache, now: Moment) {
        let Some(app) = self.executors.remove(&peer).and_then(|it| self.apps.get_mut(&it.app)) else {
            return;
        };
        app.executors -= 1;
        if app.executors == 0 {
            let megabytes = (cache.bytes_of(app.region) >> 20) as u32;
            app.expires = now + MAX_LINGER.min(LINGER + LINGER_A_MEGABYTE * megabytes);
        }
    }

    /// `None` if the peer is not attached. A family that the app may not have is left out, so its reads are refused.
    pub fn declare(
        &mut self,
        peer: Peer,
        families: &[(Text, Kind)],
        namespace: Option<Text>,
        cache: &mut Cache,
    ) -> Option<()> {
        let name = &self.executors.get(&peer)?.app;
        let app = self.apps.get_mut(name)?;
        let namespace = namespace.as_ref().filter(|it| hence_wire::deletion::is_namespace_of(name, it));
        for (family, kind) in families {
            let family = Family::new(namespace.unwrap_or(name), family, *kind);
            if app.families < MAX_FAMILIES && cache.region_of(family).is_none() {
                app.families += usize::from(cache.add_family(app.region, family));
            }
        }
        Some(())
    }

    /// Drops a few more rows of the apps that have lingered long enough. Returns when one next will have.
    pub fn expire(&mut self, cache: &mut Cache, now: Moment) -> Moment {
        self.apps.retain(|name, app| {
            let is_gone = app.expires <= now && cache.remove_region(app.region);
            if is_gone {
                tracing::debug!("{name} is idle, so its cached rows have been dropped");
            }
            !is_gone
        });
        self.apps.values().map(|app| app.expires).min().unwrap_or(Moment::NEVER)
    }
}
