//! The versions of the app's secrets and origins that are at hand. As with code, a request names its version by hash, and an
//! executor that lacks it asks the sender. So nothing has to be told of a change, and nothing can be stale.

use std::sync::Arc;
use std::time::Duration;

use hence_wire::auth::{Environment, SecretsId};
use hence_wire::message::invoke::Invoke;
use hence_wire::{Io, Moment, Peer};

const ASK_AGAIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct SecretCache {
    /// The newest last.
    known: Vec<(SecretsId, Arc<Environment>)>,
    asked: Vec<(SecretsId, Peer, Moment)>,
}

impl SecretCache {
    pub fn get(&self, id: SecretsId) -> Option<&Arc<Environment>> {
        self.known.iter().rfind(|(known, _)| *known == id).map(|(_, secrets)| secrets)
    }

    /// Whether that version is here. If not, `source` is asked for it.
    pub fn fetch(&mut self, id: SecretsId, source: Peer, io: &mut dyn Io) -> bool {
        if self.get(id).is_some() {
            return true;
        }
        self.asked.retain(|&(.., at)| io.now().since(at) < ASK_AGAIN);
        if !self.asked.iter().any(|&(asked, of, _)| (asked, of) == (id, source)) {
            self.asked.push((id, source, io.now()));
            io.send(source, Invoke::AskSecrets(id).into());
        }
        false
    }

    /// Adds a version, and drops those that are not in use, but for the last: gateways do not all switch at once.
    pub fn insert(
        &mut self,
        id: SecretsId,
        secrets: Arc<Environment>,
        is_in_use: impl Fn(SecretsId) -> bool,
    ) {
        if self.get(id).is_none() {
            let last = self.known.pop();
            self.known.retain(|&(known, _)| is_in_use(known));
            self.known.extend(last.into_iter().chain([(id, secrets)]));
        }
    }
}
