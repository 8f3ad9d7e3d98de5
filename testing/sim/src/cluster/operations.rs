//! What an operator does to a running cluster.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use hence_causal::{LedgerId, Time, View};
use hence_lattice::Write;
use hence_simnet::{GENESIS, Random};
use hence_wire::map::{self, AppKey, Epoch, Manifest, Role};
use hence_wire::message::admin::Edit;
use hence_wire::message::append::{Append, Attempt, Claim, Issued, Purpose};
use hence_wire::message::oversee::Oversee;
use hence_wire::{Address, Message, Peer, Settings};

use super::executors::LIMITS;
use super::{Cluster, Operator, UNJOINED};
use crate::workload::{self, APP};

pub const BEARER: &str = "a key for the simulation";

impl Cluster {
    pub fn install_app(&mut self, random: &mut Random) {
        self.deploy();
        self.add_key("key", BEARER);
        if self.plan.sends {
            self.allow_sends();
        }
        self.scale(random);
    }

    pub(super) fn allow_sends(&mut self) {
        self.edit(Edit::Allow { app: APP.into(), origin: "http://outside".into(), allowed: true });
    }

    /// Deploys other code in place of the workload's, with no executor yet.
    pub fn install(&mut self, bundle: hence_wire::message::invoke::Bundle) {
        self.replace_code(bundle);
        self.add_key("key", BEARER);
    }

    pub fn replace_code(&mut self, bundle: hence_wire::message::invoke::Bundle) {
        let manifest = hence_runtime::Runtime::load(APP, &Arc::new(bundle.clone()), LIMITS)
            .expect("the app loads")
            .manifest()
            .clone();
        self.edit(Edit::Deploy {
            app: APP.into(),
            bundle: Arc::new(bundle),
            manifest,
            allow_loss: Vec::new(),
        });
    }

    #[cfg(test)]
    pub fn scale_to(&mut self, executors: u32) {
        self.edit(Edit::Scale { app: APP.into(), min: Some(executors), max: Some(executors), idle: None });
    }

    /// Otherwise the operator also tries the controller that has yet to join, and waits 400 ms each time.
    #[cfg(test)]
    pub fn ask_only_founding_controllers(&mut self) {
        let founders = super::addresses(&self.nodes[..self.nodes.len() - UNJOINED], Role::Controller);
        self.world.drive(self.operator, |operator: &mut Operator, _| operator.controllers = founders);
    }

    pub(super) fn add_key(&mut self, label: &str, bearer: &str) {
        let key =
            AppKey { label: label.into(), hash: *blake3::hash(bearer.as_bytes()).as_bytes(), made: GENESIS };
        self.edit(Edit::AddKey { app: APP.into(), key });
    }

    pub fn deploy(&mut self) -> Option<()> {
        static MANIFESTS: [OnceLock<Manifest>; 8] = [const { OnceLock::new() }; 8];
        self.deploys += 1;
        let bundle = Arc::new(workload::bundle(self.deploys, &self.plan));
        let load =
            || hence_runtime::Runtime::load(APP, &bundle, LIMITS).expect("the app loads").manifest().clone();
        let manifest = MANIFESTS[usize::from(self.plan.jobs)
            + 2 * usize::from(self.plan.watches)
            + 4 * usize::from(self.plan.sends)]
        .get_or_init(load)
        .clone();
        self.edit(Edit::Deploy { app: APP.into(), bundle, manifest, allow_loss: Vec::new() })
    }

    /// The number of each deploy so far.
    pub fn deployed_code(&self) -> BTreeMap<map::CodeId, u32> {
        (1..=self.deploys)
            .map(|number| (hence_control::code_id(&workload::bundle(number, &self.plan)), number))
            .collect()
    }

    /// From a minimum of zero, the last executor goes within a pause between requests.
    pub fn scale(&mut self, random: &mut Random) -> Option<()> {
        let min = random.pick(&[0, 1, 2, 3, 3, 5]);
        // A hedge takes a caller and two other executors.
        let min = if self.plan.focus == crate::Focus::Callees { min.max(3) } else { min };
        let (max, idle) = (min.max(1) + random.pick(&[0, 2]), random.millis(20..500));
        self.edit(Edit::Scale { app: APP.into(), min: Some(min), max: Some(max), idle: Some(idle) })
    }

    /// Asks for another number of shards, which a cluster with too few relays will not reach.
    pub fn reshard(&mut self, random: &mut Random) -> Option<()> {
        let settings = Settings { shards: random.pick(&[1, 2, 3]), ..self.map().settings };
        self.edit(Edit::Settings { from: self.map().settings.into(), to: settings.into() })
    }

    /// Relays join a key's changes within a tick, so for a moment they join them differently.
    pub fn change_tick(&mut self, random: &mut Random) -> Option<()> {
        let tick = std::time::Duration::from_millis(random.pick(&[10, 25, 40]));
        let settings = Settings { tick, ..self.map().settings };
        self.edit(Edit::Settings { from: self.map().settings.into(), to: settings.into() })
    }

    pub fn unjoined(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&node| !self.nodes[node].invited).collect()
    }

    /// The node can be started once the controllers have let it in. A spare store takes ranges only
    /// when they find that the load calls for it.
    pub fn join(&mut self, node: usize, spare: bool) {
        let spare = spare && self.nodes[node].disks.is_some();
        self.nodes[node].invited = true;
        self.nodes[node].disks.iter().for_each(super::Disks::note_joining);
        self.edit(Edit::Join(map::Node { spare, draining: spare, ..self.nodes[node].entry() }));
    }

    pub fn toggle_draining(&mut self, index: usize) -> Option<()> {
        let node = self.nodes[index].id.filter(|_| self.nodes[index].disks.is_some())?;
        self.edit(Edit::Drain { node, draining: !self.map().nodes.get(&node)?.draining })
    }

    /// Takes a founder out of the map, and leaves it running, as a careless operator would.
    pub fn remove(&mut self, index: usize) -> Option<()> {
        let node = self.nodes[index].id.filter(|_| index < self.nodes.len() - UNJOINED)?;
        self.edit(Edit::Remove { node })
    }

    /// Does what `hence status` advises, for each ledger that says that it cannot be sure.
    pub fn recover_ledgers(&mut self) {
        let excuses = self.excuses().concat();
        self.recover(|ledger, _| excuses.contains(&format!("`hence ledger recover {ledger}` goes on")));
    }

    /// Orders every ledger to go on, whatever it says.
    pub fn recover_all(&mut self) {
        self.recover(|_, _| true);
    }

    /// Returns whether there was any such ledger.
    pub(super) fn recover(&mut self, is_wanted: impl Fn(LedgerId, &Epoch) -> bool) -> bool {
        let map = self.map();
        // The real command is a new process. An old connection to a node that has lost power would swallow it.
        for (_, node) in map.with_role(Role::Ledger) {
            self.world.hang_up(self.inspector, Peer::At(node));
        }
        let wanted = Vec::from_iter((0..).zip(&map.ledgers).filter(|&(ledger, it)| is_wanted(ledger, it)));
        for &(ledger, epoch) in &wanted {
            for (_, node) in map.with_role(Role::Ledger) {
                self.world.send(
                    self.inspector,
                    Peer::At(node),
                    Oversee::Recover { ledger, epoch: epoch.number },
                );
            }
        }
        !wanted.is_empty()
    }

    /// Sends a message as a new command would.
    pub fn ask(&mut self, node: Address, question: Message) {
        self.world.hang_up(self.inspector, Peer::At(node));
        self.world.send(self.inspector, Peer::At(node), question);
    }

    /// What has come back since it was last asked.
    pub fn answers(&mut self) -> impl Iterator<Item = Message> {
        self.world.received(self.inspector).into_iter().map(|(_, message)| message)
    }

    /// Appends an import's record once more, as a controller would whose receipt had been forgotten.
    pub fn repeat_import_record(&mut self, id: Time) {
        let attempt = Arc::new(Attempt::new(
            Claim { key: self.world.random().bits().into(), fingerprint: 0, issued: Issued::Unknown },
            View::at(id),
            Purpose::barrier(vec![Write::import(id)]),
        ));
        if let Some(leader) = self.map().leader(0) {
            self.world.send(self.inspector, Peer::At(leader), Append::Submit { id: 0, ledger: 0, attempt });
        }
    }

    pub fn unfinished_edit(&self) -> Option<&Edit> {
        self.world.inspect::<Operator>(self.operator)?.edits.front()
    }

    pub fn is_operator_idle(&mut self) -> bool {
        self.world.drive(self.operator, |operator: &mut Operator, _| operator.edits.is_empty()) == Some(true)
    }

    /// Has the operator make an edit, after those that are waiting.
    pub fn edit(&mut self, edit: Edit) -> Option<()> {
        self.world.drive(self.operator, |operator: &mut Operator, _| operator.edits.push_back(edit))
    }
}
