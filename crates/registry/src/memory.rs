//! A registry for simulations, which can be taken down.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use hence_wire::Moment;
use hence_wire::map::{CodeId, Map};
use hence_wire::message::invoke::Bundle;

use crate::{Backend, IsLate, Registry, Request, Response, require_in_time};

const LATENCY: Duration = Duration::from_millis(3);

/// Clones share one registry. The default is an empty one.
#[derive(Clone, Default)]
pub struct Memory(Arc<Mutex<Contents>>);

#[derive(Clone, Default)]
struct Contents {
    map: Option<Map>,
    code: BTreeMap<CodeId, Bundle>,
    down: bool,
}

impl Contents {
    fn version(&self) -> u64 {
        self.map.as_ref().map_or(0, |map| map.version)
    }
}

impl Memory {
    pub fn new(map: Map) -> Memory {
        Memory(Arc::new(Mutex::new(Contents { map: Some(map), ..Contents::default() })))
    }

    pub fn client(&self) -> Box<dyn Registry> {
        Box::new(Client { registry: self.clone(), responses: VecDeque::new() })
    }

    /// A swap that is under way when it goes down takes effect, but is reported as failed.
    pub fn set_down(&self, down: bool) {
        self.contents().down = down;
    }

    /// The true map, even while the registry is down.
    pub fn map(&self) -> Map {
        self.contents().map.clone().expect("it is not empty")
    }

    /// Another registry, which holds what this one does now.
    pub fn snapshot(&self) -> Memory {
        Memory(Arc::new(Mutex::new(Contents { down: false, ..self.contents().clone() })))
    }

    /// Makes it hold what another does.
    pub fn restore(&self, snapshot: &Memory) {
        let restored = snapshot.contents().clone();
        let mut contents = self.contents();
        *contents = Contents { down: contents.down, ..restored };
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().expect("nothing panics while holding it")
    }

    fn reach(&self) -> io::Result<MutexGuard<'_, Contents>> {
        Some(self.contents()).filter(|contents| !contents.down).ok_or_else(|| io::Error::other("it is down"))
    }
}

impl Backend for Memory {
    fn newer_than(&self, version: u64) -> io::Result<Option<Map>> {
        let contents = self.reach()?;
        Ok(crate::is_newer(contents.version(), version)?.then(|| contents.map.clone()).flatten())
    }

    fn replace(
        &self,
        expected: u64,
        map: &Map,
        new_code: Option<CodeId>,
        is_late: Option<IsLate>,
    ) -> io::Result<bool> {
        is_late.map_or(Ok(()), require_in_time)?;
        let mut contents = self.reach()?;
        let matches =
            contents.version() == expected && new_code.is_none_or(|id| contents.code.contains_key(&id));
        if matches {
            contents.map = Some(map.clone());
        }
        Ok(matches)
    }

    fn put_code(&self, id: CodeId, bundle: &Bundle) -> io::Result<()> {
        self.reach()?.code.insert(id, bundle.clone());
        Ok(())
    }

    fn stored_code(&self) -> io::Result<BTreeSet<CodeId>> {
        Ok(self.reach()?.code.keys().copied().collect())
    }

    fn delete_code(&self, id: CodeId, version: u64) -> io::Result<bool> {
        let mut contents = self.reach()?;
        let matches = contents.version() == version;
        if matches {
            assert!(
                contents.map.iter().all(|map| !map.named_code().contains(&id)),
                "code is deleted only if the map lacks it"
            );
            contents.code.remove(&id);
        }
        Ok(matches)
    }

    fn free_space(&self) -> io::Result<()> {
        Ok(())
    }

    fn code(&self, id: CodeId) -> io::Result<Option<Bundle>> {
        Ok(self.reach()?.code.get(&id).cloned())
    }
}

struct Client {
    registry: Memory,
    responses: VecDeque<(Moment, Response)>,
}

impl Registry for Client {
    fn submit(&mut self, request: Request, now: Moment) {
        self.responses.push_back((now + LATENCY, request.run(&self.registry, || now)));
    }

    fn next(&mut self, now: Moment) -> Option<Response> {
        let (_, response) = self.responses.pop_front_if(|(due, _)| *due <= now)?;
        Some(match (response, self.registry.reach().err()) {
            (Response::Swap(map, _), Some(error)) => Response::Swap(map, Err(error)),
            (response, _) => response,
        })
    }

    fn due(&self) -> Moment {
        self.responses.front().map_or(Moment::NEVER, |(due, _)| *due)
    }
}
