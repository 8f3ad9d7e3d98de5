//! An import into the keys that clients are busy with, by commands that crash and freeze, while the nemesis
//! is at work.

use std::sync::Arc;
use std::time::Duration;

use hence_simnet::{Host, Random};
use hence_store::import::{Batch, ImportError, ImportRequest, Importer, Input, Next, Schema};
use hence_wire::import::{ImportEdit, Phase};
use hence_wire::message::admin::Edit;
use hence_wire::message::invoke::Outcome;
use serde_json::{Value, json};

use super::Simulation;
use crate::cluster::Cluster;
use crate::history::{Imported, Request, Run, RunId};
use crate::plan::Plan;
use crate::workload::program::{Change, Family, Function, Program, Step};
use crate::workload::{APP, Mix};

const LOOK_EVERY: Duration = Duration::from_millis(20);

/// The batches of one part, in memory.
struct Batches {
    texts: Arc<[String]>,
    /// A stream can be read only once.
    is_stream: bool,
    pass: Option<Pass>,
}

struct Pass {
    schema: Schema,
    skipped: u32,
    next: u32,
}

impl Input for Batches {
    fn rewind(&mut self, schema: Schema, skipped: u32) -> bool {
        self.pass.replace(Pass { schema, skipped, next: 0 }).is_none() || !self.is_stream
    }

    fn is_repeatable(&self) -> bool {
        !self.is_stream
    }

    fn next(&mut self) -> Next {
        let pass = self.pass.as_mut().expect("it has been rewound");
        let Some(text) = self.texts.get(pass.next as usize) else { return Next::End };
        pass.next += 1;
        if pass.next <= pass.skipped {
            return Next::Batch(Batch::skip(text.as_bytes()));
        }
        Batch::parse(text.as_bytes(), &pass.schema).map_or_else(|bad| Next::Failed(bad.why), Next::Batch)
    }
}

/// The command of one part.
struct Command {
    request: ImportRequest,
    texts: Arc<[String]>,
    /// `None` while it is not running.
    host: Option<Host>,
    /// When it is next started or woken.
    due: Duration,
    is_done: bool,
}

/// One round's import.
pub struct Importing {
    random: Random,
    commands: Vec<Command>,
    /// Commands are left alone from then on.
    calm_from: Duration,
    /// When the operator gives up, and aborts it if that can still be done.
    abort_at: Option<Duration>,
    is_over: bool,
    next_look: Duration,
}

impl Importing {
    /// Draws an import that begins within a round of this length, and enters it in the history.
    pub fn plan(mut random: Random, plan: &Plan, length: Duration, cluster: &Cluster) -> Importing {
        let (now, mut history) = (cluster.world.now(), cluster.history.borrow_mut());
        let run = RunId { request: history.requests.len(), nonce: 0 };
        let (lines, steps) = draw_lines(&plan.habits.mix, run, &mut random);
        let program =
            Program { function: Function::Mutation, request: run.request, guard: None, shift: None, steps };
        history.requests.push(Request { program, key: None, reuses_key: false, first_send: 0 });
        let outcome = Outcome::Returned(r#"{"reads":[]}"#.into());
        history.runs.insert(run, Run { view: Default::default(), seen: Default::default(), outcome });
        history.imports.push(Imported { run, id: None, done: None });

        let batches = Vec::from_iter(
            lines.chunks(random.pick(&[1, 4, 30]).max(lines.len() / 40)).map(|it| it.join("\n")),
        );
        let (parts, begins) = (random.pick(&[1, 1, 2, 3]), now + random.span(&(Duration::ZERO..length)));
        let command = |part: usize| Command {
            request: ImportRequest {
                may_repeat: true,
                app: APP.into(),
                name: run.request.to_string().into(),
                part: part as u32,
                parts: parts as u32,
                window_bytes: random.pick(&[1, 2 << 10, 1 << 20]),
            },
            texts: batches[part * batches.len() / parts..(part + 1) * batches.len() / parts].into(),
            host: None,
            due: begins + random.millis(0..300),
            is_done: false,
        };
        let commands = (0..parts).map(command).collect();
        let abort_at = random.one_in(5).then(|| begins + random.millis(300..2000));
        Importing { random, commands, calm_from: now + length, abort_at, is_over: false, next_look: begins }
    }

    /// When it next needs to act.
    pub fn next_due(&self) -> Duration {
        self.next_look
    }

    /// Starts, harms and reaps the commands.
    pub fn act(&mut self, cluster: &mut Cluster) {
        let now = cluster.world.now();
        if now < self.next_look {
            return;
        }
        self.next_look = now + LOOK_EVERY;
        let map = Arc::new(cluster.map());
        let import = map.import.as_ref().filter(|import| import.name == self.commands[0].request.name);
        if let (Some(import), Some(entry)) = (import, cluster.history.borrow_mut().imports.last_mut()) {
            entry.id.get_or_insert(import.id);
        }
        let committed = import.filter(|import| !matches!(import.phase, Phase::Staging | Phase::Aborted));
        if let Some(import) = committed.filter(|_| now < self.calm_from && self.random.one_in(50)) {
            cluster.repeat_import_record(import.id);
        }
        if let Some(import) = import.filter(|_| self.abort_at.is_some_and(|at| now >= at)) {
            self.commands
                .iter_mut()
                .filter_map(|it| it.host.take())
                .for_each(|host| cluster.world.kill(host));
            if import.phase == Phase::Staging && cluster.unfinished_edit().is_none() {
                cluster.edit(Edit::Import(ImportEdit::Abort { id: import.id }));
            }
            self.is_over = import.is_over();
            return;
        }
        for command in self.commands.iter_mut().filter(|command| !command.is_done && now >= command.due) {
            let Some(host) = command.host else {
                let input =
                    Batches { texts: command.texts.clone(), is_stream: self.random.one_in(3), pass: None };
                let host = *command.host.insert(cluster.world.add_host("import"));
                cluster.world.start(
                    host,
                    host.address(1),
                    Importer::new(map.clone(), command.request.clone(), input),
                );
                continue;
            };
            cluster.world.resume(host);
            let outcome = cluster.world.inspect(host.address(1)).and_then(Importer::<Batches>::outcome);
            let is_harmed = now < self.calm_from && self.random.one_in(40);
            match outcome {
                Some(Ok(_)) => {
                    command.is_done = true;
                    cluster
                        .history
                        .borrow_mut()
                        .imports
                        .last_mut()
                        .map(|entry| entry.done.get_or_insert(now));
                }
                Some(Err(ImportError::NeedsInputAgain)) => {}
                Some(Err(error)) => {
                    cluster.history.borrow_mut().complaints.push(format!("an import: {error}"))
                }
                None if !is_harmed => continue,
                None => command.due = now + self.random.millis(0..800),
            }
            if command.due > now && self.random.one_in(2) {
                cluster.world.pause(host);
            } else {
                cluster.world.kill(host);
                command.host = None;
            }
        }
        self.is_over = self.commands.iter().all(|command| command.is_done);
    }
}

impl Simulation {
    /// Whether the round's import, if it has one, is done or aborted.
    pub(super) fn has_imported(&mut self) -> Result<(), String> {
        self.importing.take_if(|importing| importing.is_over);
        let Some(Importing { commands, .. }) = &self.importing else { return Ok(()) };
        let running = commands.iter().filter_map(|it| self.cluster.world.inspect(it.host?.address(1)));
        let activities = Vec::from_iter(running.map(Importer::<Batches>::activity));
        Err(format!("the import is {:?}, and {activities:?}", self.cluster.map().import.map(|it| it.phase)))
    }
}

/// Lines for about half of the keys, and the steps of a request that would do the same.
fn draw_lines(mix: &Mix, run: RunId, random: &mut Random) -> (Vec<String>, Vec<Step>) {
    let mut keys = Vec::new();
    for key in mix.keys() {
        keys.extend(std::iter::repeat_n(key, random.pick(&[0, 0, 0, 1, 1, 4])));
    }
    random.shuffle(&mut keys);
    let (mut lines, mut steps) = (Vec::new(), Vec::new());
    for (index, (family, id)) in keys.iter().enumerate() {
        let mut write = |change: Change, random: &mut Random| {
            let tag = 100_000 * steps.len() as u32 + mix.draw_padding(random);
            steps.push(Step::Write { family: *family, ids: vec![id.clone()], change, tag });
            json!(format!("{}.{}.{tag}{}", run.request, run.nonce, "-".repeat(tag as usize % 100_000)))
        };
        let is_collection = matches!(family, Family::Set | Family::Map | Family::Feed);
        if !is_collection || !keys[..index].contains(&keys[index]) {
            write(Change::Clear, random);
        }
        let (amount, count) = (random.pick(&[0, -7, 1200]), random.pick(&[0, 1, 3, 12]));
        let names = Vec::from_iter((0..count).map(|_| mix.draw_name(random))).into_iter();
        let value: Value = match family {
            Family::Marks | Family::Register => write(Change::Put, random),
            Family::Versions => (0..count.min(1)).map(|_| write(Change::Put, random)).collect(),
            Family::Counter | Family::Max => {
                write(
                    if *family == Family::Max { Change::Raise { amount } } else { Change::Add { amount } },
                    random,
                );
                amount.into()
            }
            Family::Set => {
                names.clone().for_each(|name| drop(write(Change::Insert { name }, random)));
                names.map(|name| name.to_string()).collect()
            }
            Family::Map => {
                names.map(|name| (name.to_string(), write(Change::PutField { name }, random))).collect()
            }
            Family::Feed => (0..count).map(|_| write(Change::Append, random)).collect(),
        };
        lines.push(json!({"family": family, "id": id, "value": value}).to_string());
    }
    (lines, steps)
}
