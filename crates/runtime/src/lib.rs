//! Runs an app's functions in a sandbox.

mod host;

pub use host::{CallId, Host, Limits, Step};
use wire::map::Manifest;
use wire::message::invoke::{Bundle, Outcome};

#[derive(Clone, Debug, Default)]
pub struct Memo(std::marker::PhantomData<*const ()>);

impl Memo {
    pub fn weight(value: &lattice::Value) -> usize {
        value.weight()
    }
}

pub struct Runtime(Manifest, std::marker::PhantomData<*const ()>);

impl Runtime {
    pub fn load(_app: &str, _bundle: &Bundle, _limits: Limits) -> Result<Runtime, String> {
        Err("functions cannot run yet".into())
    }
    pub fn manifest(&self) -> &Manifest {
        &self.0
    }
    pub fn start(&mut self, _call: CallId, _function: &str, _arguments: &str, _host: &mut dyn Host) -> Step {
        Step::Waiting
    }
    pub fn resume(&mut self, _call: CallId, _host: &mut dyn Host) -> Step {
        Step::Waiting
    }
    pub fn settle(
        &mut self,
        _call: CallId,
        _callee: CallId,
        _outcome: Outcome,
        _host: &mut dyn Host,
    ) -> Step {
        Step::Waiting
    }
    pub fn abandon(&mut self, _call: CallId) {}
}
