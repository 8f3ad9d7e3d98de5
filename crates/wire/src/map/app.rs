//! An app's entry in the map: its code and what that declares, its keys, and how many executors it has.

use std::collections::{BTreeMap, BTreeSet};

use hence_causal::Time;
use hence_lattice::{Kind, Order, Text};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};

use crate::auth::{Access, Auth, Origins, Secrets};
use crate::level::Since;
use crate::route;

/// A hash of a bundle of code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CodeId(pub u128);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct App {
    pub code: CodeId,
    /// Roughly the room that the code takes in the registry.
    pub code_bytes: u64,
    pub manifest: Manifest,
    /// Earlier deploys, the newest last.
    pub earlier: Vec<Deploy>,
    pub retired: Retired,
    pub keys: Vec<AppKey>,
    pub scale: Scale,
    #[serde(default)]
    pub auth: Option<Auth>,
    #[serde(default)]
    pub secrets: Secrets,
    #[serde(default)]
    pub origins: Origins,
    /// Those at which its routes are served.
    #[serde(default)]
    pub hosts: BTreeSet<Text>,
    /// None of its jobs is started.
    #[serde(default)]
    pub jobs_paused: bool,
    #[serde(default)]
    pub crons: Crons,
    /// Whether its jobs may include expiries of an earlier release. Every app that such a release stored may.
    #[serde(default = "yes")]
    pub has_old_expiries: bool,
    /// An index that has none has not been built for this code.
    #[serde(default)]
    pub index_phases: BTreeMap<Text, crate::index::Phase>,
}

fn yes() -> bool {
    true
}

/// When an app's `cron` timers were set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Crons {
    /// The date of the deploy that set each function's, in milliseconds since 1970, if that is known.
    pub since: BTreeMap<Text, u64>,
    /// Whether none has ever been changed or removed. A state from before its deploy has then been imported.
    pub are_unbroken: bool,
}

/// How far an app has passed from its earlier code, which may have had other guards (rule 671) or options (rule 674).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum GuardChange {
    /// The code was replaced after this version of the map. Some ledger may not have heard.
    Begun(u64),
    /// No attempt of earlier code that disagrees with the present is stamped above this time.
    Done(Time),
}

impl App {
    /// The name under which the present code has the function that a job names.
    pub fn present_name<'a>(&'a self, function: &'a Text) -> &'a Text {
        let mut names =
            std::iter::once(function).chain(self.retired.aliases.get(function).into_iter().flatten());
        names
            .find(|&name| self.manifest.functions.get(name).is_some_and(|it| it.mutation))
            .unwrap_or(function)
    }

    /// One that has had only this deploy, and has no keys.
    pub fn new(Deploy { code, code_bytes, manifest }: Deploy, scale: Scale) -> App {
        App {
            code,
            code_bytes,
            manifest,
            earlier: Vec::new(),
            retired: Retired::default(),
            keys: Vec::new(),
            scale,
            auth: None,
            secrets: Secrets::new(),
            origins: Origins::new(),
            hosts: BTreeSet::new(),
            jobs_paused: false,
            crons: Default::default(),
            has_old_expiries: false,
            index_phases: BTreeMap::new(),
        }
    }
}

/// One version of an app's code.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deploy {
    pub code: CodeId,
    /// Roughly the room that the code takes in the registry.
    pub code_bytes: u64,
    pub manifest: Manifest,
}

/// What earlier code declared and the current code does not. Later code must agree with it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Retired {
    /// The namespaces of the apps whose exports have brought it used idempotency keys, the latest last.
    #[serde(default)]
    pub namespaces: Vec<Text>,
    /// Each is kept until no request to it can be retried.
    pub mutations: BTreeMap<Text, RetiredMutation>,
    /// The other names that each mutation has had at the same time. Its jobs run under one of those once its own is gone.
    #[serde(default)]
    pub aliases: BTreeMap<Text, BTreeSet<Text>>,
    /// These are kept for good, as their data is.
    pub families: BTreeMap<Text, Declaration>,
    /// How often an operator has let each family lose data.
    #[serde(default)]
    pub losses: BTreeMap<Text, u64>,
    /// The imports that took effect before each family's last loss did so by this time.
    #[serde(default)]
    pub imports_before_loss: BTreeMap<Text, Time>,
    /// The feeds among `families` that are declared there for code which is yet to go live (rule 311).
    #[serde(default)]
    pub announced: BTreeSet<Text>,
    /// Present once a deploy has had to shut out earlier code: for its guards, or for its families' options.
    #[serde(default)]
    pub guard_change: Option<GuardChange>,
    /// The mutations, current or retired, that have gained a guard. Their requests go on beginning under none, where the first
    /// outcomes are, and move to their guards from there (rule 1060).
    #[serde(default)]
    pub once_unguarded: BTreeSet<Text>,
    /// Whether a feed has become ordered, or a family retirable, since the last `guard_change` was done (rule 674).
    #[serde(default)]
    pub has_new_options: Since<2, bool>,
    /// The streams whose receivers may have lost records above some version: a restore's cut, or zero if ids have been lost. Their
    /// readers are refused until an operator has seen to the receivers.
    #[serde(default)]
    pub rewound_streams: Since<2, BTreeMap<Text, Time>>,
}

/// A mutation that is no longer exported, but whose receipts may still be asked for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RetiredMutation {
    /// The name of the argument that it guarded on.
    pub guard: Option<Text>,
    /// The last version of the map in which it was exported.
    pub version: u64,
    #[serde(default)]
    pub access: Access,
}

/// What a bundle exports and declares.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub functions: BTreeMap<Text, Function>,
    pub families: BTreeMap<Text, Declaration>,
    /// Its app's [namespace](crate::deletion), if that is not the app's name.
    #[serde(default)]
    pub namespace: Option<Text>,
    #[serde(default)]
    pub indexes: BTreeMap<Text, crate::index::Index>,
    /// The families whose keys can be retired. It is empty for code that was deployed below level 2.
    #[serde(default)]
    pub retirable: Since<2, BTreeSet<Text>>,
}

impl Manifest {
    pub fn computes_guards(&self) -> bool {
        self.functions.values().any(|function| function.computes_guard)
    }

    /// Whether this code may give another guard to the requests of a function of other code, which has that name and guard.
    pub fn guards_otherwise(&self, name: &str, guard: &Option<Text>) -> bool {
        if let Some(same) = self.functions.get(name) {
            return same.guard != *guard;
        }
        let is_guarded = |heir: &Function| heir.guard.is_some() || guard.is_some();
        let heirs = self.functions.iter().filter(|(other, _)| route::overlap(name, other));
        match heirs.clone().find(|(other, _)| route::shape(other).eq(route::shape(name))) {
            Some((_, renamed)) => is_guarded(renamed),
            None => heirs.into_iter().any(|(_, heir)| is_guarded(heir)),
        }
    }

    /// What stands for its `app` in the names of families, guards and receipts.
    pub fn namespace<'a>(&'a self, app: &'a str) -> &'a str {
        self.namespace.as_deref().unwrap_or(app)
    }
}

/// How a bundle declares a family.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Declaration {
    pub kind: Kind,
    /// How many entries a feed keeps. It is `u64::MAX` for one that keeps everything, and for other kinds.
    pub keep: u64,
    /// Which those are.
    #[serde(default)]
    pub order: Order,
}

impl Declaration {
    /// A family with no options.
    pub fn of(kind: Kind) -> Declaration {
        Declaration { kind, keep: u64::MAX, order: Order::Appended }
    }
}

/// As for a [`Function`], JSON leaves out what few use.
impl Serialize for Declaration {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let is_whole = !serializer.is_human_readable() || self.order != Order::default();
        let mut fields = serializer.serialize_struct("Declaration", 2 + usize::from(is_whole))?;
        fields.serialize_field("kind", &self.kind)?;
        fields.serialize_field("keep", &self.keep)?;
        if is_whole {
            fields.serialize_field("order", &self.order)?;
        }
        fields.end()
    }
}

/// A field that is added must have a default, which must leave the id of stored code as it is.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Function {
    pub mutation: bool,
    pub barrier: bool,
    /// The name of the argument that it guards on, [`USER_GUARD`] or [`COMPUTED_GUARD`]. That guard names its receipts.
    pub guard: Option<Text>,
    /// Whether its code says which guard it needs, which may be another than that one.
    #[serde(default)]
    pub computes_guard: bool,
    #[serde(default)]
    pub access: Access,
    #[serde(default)]
    pub timer: Option<Timer>,
    /// The other name of this mutation under which its jobs are stored, if it has one.
    #[serde(default)]
    pub filed_as: Option<Text>,
}

/// The map's size is bounded as JSON, so there the options that few functions use are left out. Postcard needs them all.
impl Serialize for Function {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Function { mutation, barrier, guard, computes_guard, access, timer, filed_as } = self;
        let is_whole = !serializer.is_human_readable() || self.has_later_options() || filed_as.is_some();
        let mut fields = serializer.serialize_struct("Function", if is_whole { 7 } else { 3 })?;
        fields.serialize_field("mutation", mutation)?;
        fields.serialize_field("barrier", barrier)?;
        fields.serialize_field("guard", guard)?;
        if is_whole {
            fields.serialize_field("computes_guard", computes_guard)?;
            fields.serialize_field("access", access)?;
            fields.serialize_field("timer", timer)?;
            fields.serialize_field("filed_as", filed_as)?;
        }
        fields.end()
    }
}

impl Function {
    /// Whether it uses any option that format 7 of the registry lacked.
    pub fn has_later_options(&self) -> bool {
        self.computes_guard || self.access != Access::default() || self.timer.is_some()
    }
}

/// The guard whose value is the user's id.
pub const USER_GUARD: &str = "$user";
/// The guard under which a request finds the one that it computes. Its value is the user's id and all the arguments, so a key
/// that is used again with others may lead to another guard, and count as new there.
pub const COMPUTED_GUARD: &str = "{ name, value }";

/// When a mutation runs by itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Timer {
    /// In milliseconds.
    Every(u64),
    Cron(Text),
}

/// A key that may call an app. Only its hash is kept.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AppKey {
    /// The key's first few characters, to list and revoke it by.
    pub label: Text,
    /// BLAKE3 of the key's text.
    pub hash: [u8; 32],
    pub made: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scale {
    pub min: u32,
    pub max: u32,
    /// How long the last executor outlives the last call.
    pub idle: std::time::Duration,
}
