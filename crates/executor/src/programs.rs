//! The versions of the app's code that are loaded. A request names its version by hash and runs on
//! that alone, wherever its calls go, so a deploy restarts nothing and mixes nothing.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use hence_lattice::Text;
use hence_runtime::{Limits, Runtime};
use hence_wire::map::{CodeId, Manifest};
use hence_wire::message::invoke::{Bundle, Invoke};
use hence_wire::{Io, Moment, Peer};

use crate::work::Work;

const ASK_AGAIN: Duration = Duration::from_millis(100);

struct Program {
    code: CodeId,
    bundle: Arc<Bundle>,
    manifest: Rc<Manifest>,
    runtime: Runtime,
}

pub struct Programs {
    pub app: Text,
    limits: Limits,
    /// The newest last.
    loaded: Vec<Program>,
    asked: Vec<(CodeId, Moment)>,
    /// The last that failed to load. It is still tried again, as that may have been for want of time or memory.
    failed: Option<CodeId>,
}

impl Programs {
    pub fn new(app: Text, limits: Limits) -> Programs {
        Programs { app, limits, loaded: Vec::new(), asked: Vec::new(), failed: None }
    }

    fn find(&self, code: CodeId) -> Option<&Program> {
        self.loaded.iter().rfind(|program| program.code == code)
    }

    pub fn runtime(&mut self, code: CodeId) -> Option<&mut Runtime> {
        self.loaded.iter_mut().rfind(|program| program.code == code).map(|program| &mut program.runtime)
    }

    /// See [`Runtime::overbilled`].
    pub fn overbilled(&self) -> usize {
        self.loaded.iter().map(|program| program.runtime.overbilled()).sum()
    }

    /// That of code which has been loaded for a job, and so is kept for as long as the job lasts.
    pub fn namespace(&self, code: CodeId) -> &str {
        self.find(code).expect("a job is admitted only once its code is loaded").manifest.namespace(&self.app)
    }

    pub fn bundle(&self, code: CodeId) -> Option<Arc<Bundle>> {
        self.find(code).map(|program| program.bundle.clone())
    }

    pub fn has_failed_to_load(&self, code: CodeId) -> bool {
        self.failed == Some(code)
    }

    /// If the code is not loaded, asks `source` for it.
    pub fn manifest(&mut self, code: CodeId, source: Peer, io: &mut dyn Io) -> Option<Rc<Manifest>> {
        if let Some(program) = self.find(code) {
            return Some(program.manifest.clone());
        }
        let now = io.now();
        self.asked.retain(|&(_, at)| now.since(at) < ASK_AGAIN);
        if self.asked.iter().all(|&(asked, _)| asked != code) {
            self.asked.push((code, now));
            io.send(source, Invoke::AskCode(code).into());
        }
        None
    }

    pub fn load(&mut self, code: CodeId, bundle: Option<Arc<Bundle>>, work: &mut Work) {
        let Some(bundle) = bundle.filter(|_| self.find(code).is_none()) else { return };
        // The one before stays, since gateways do not all switch at the same instant.
        let previous = self.loaded.last().map(|program| program.code);
        let needed = |code| Some(code) == previous || work.jobs.values().any(|job| job.scope.code == code);
        self.loaded.retain(|program| needed(program.code));
        match Runtime::load(&self.app, &bundle, self.limits) {
            Ok(runtime) => {
                let manifest = Rc::new(runtime.manifest().clone());
                self.loaded.push(Program { code, bundle, manifest, runtime });
            }
            Err(error) => {
                self.failed = Some(code);
                (work.log)("", "error", &format!("the deployed code does not load: {error}"));
            }
        }
    }
}
