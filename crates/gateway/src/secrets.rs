//! The apps' secrets and origins, for the executors that ask. A request names those of the map that gave it its code, so all its
//! calls see the same ones, wherever they run.

use std::collections::BTreeMap;
use std::sync::Arc;

use hence_wire::Moment;
use hence_wire::auth::{Environment, SecretsId};
use hence_wire::map::{App, Map};

/// `None` if the app has none. Nobody can work it out, or test a guess by it, without the cluster's secret.
pub fn id_of(map: &Map, app: &App) -> Option<SecretsId> {
    (!app.secrets.is_empty() || !app.origins.is_empty()).then(|| {
        let json = serde_json::to_vec(&(&app.secrets, &app.origins)).expect("they are plain text");
        let hash = blake3::keyed_hash(&blake3::derive_key("hence secrets", &map.secret), &json);
        SecretsId(u128::from_le_bytes(hash.as_bytes().as_chunks().0[0]))
    })
}

/// Each version that a request may name, and until when one may.
#[derive(Default)]
pub struct SecretVersions(BTreeMap<SecretsId, (Arc<Environment>, Moment)>);

impl SecretVersions {
    /// Takes a new map. No request that is under way outlasts `last_deadline`.
    pub fn follow(&mut self, map: &Map, last_deadline: Moment, now: Moment) {
        self.0.retain(|_, (_, until)| {
            *until = last_deadline.min(*until);
            now < *until
        });
        for app in map.apps.values() {
            let environment = || Environment { secrets: app.secrets.clone(), origins: app.origins.clone() };
            self.0.extend(id_of(map, app).map(|id| (id, (Arc::new(environment()), Moment::NEVER))));
        }
    }

    pub fn get(&self, id: SecretsId) -> Option<Arc<Environment>> {
        self.0.get(&id).map(|(secrets, _)| secrets.clone())
    }
}
