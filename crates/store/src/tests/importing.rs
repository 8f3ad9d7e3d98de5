//! The import command, with the test for its controller.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use hence_causal::Time;
use hence_lattice::Kind;
use hence_simnet::Fate;
use hence_wire::import::{Import, Phase, Position};
use hence_wire::map::{App, CodeId, Declaration, Map, Node, Role, Scale};
use hence_wire::message::admin::{Admin, Command, Reply};
use hence_wire::message::import::Stage;
use hence_wire::{Address, Machine, Message, Moment, Peer, Settings};

use super::cluster::Cluster;
use super::damage::seconds;
use super::serving::Outbox;
use crate::import::{Batch, ImportError, ImportRequest, Imported, Importer, Input, Next, Schema};

/// An input of no lines, whose end comes when the test says.
struct Slow(Rc<Cell<bool>>);

impl Input for Slow {
    fn rewind(&mut self, _: Schema, _: u32) -> bool {
        true
    }

    fn is_repeatable(&self) -> bool {
        true
    }

    fn next(&mut self) -> Next {
        if self.0.get() { Next::End } else { Next::Pending }
    }
}

/// An input of this many batches, each of one line.
struct Lines(u32, Option<(Schema, u32)>);

impl Input for Lines {
    fn rewind(&mut self, schema: Schema, _: u32) -> bool {
        self.1 = Some((schema, 0));
        true
    }

    fn is_repeatable(&self) -> bool {
        true
    }

    fn next(&mut self) -> Next {
        let Some((schema, read)) = self.1.as_mut().filter(|(_, read)| *read < self.0) else {
            return Next::End;
        };
        *read += 1;
        let line = format!(r#"{{"family": "map", "id": "{read}", "value": {{"x": 1}}}}"#);
        Batch::parse(line.as_bytes(), schema).map_or_else(|bad| Next::Failed(bad.why), Next::Batch)
    }
}

/// An input with a batch of one line for each letter.
struct Letters {
    letters: &'static str,
    is_stream: bool,
    /// It waits here for ever.
    stops_at: Option<usize>,
    pass: Option<(Schema, usize)>,
    read: usize,
}

impl Letters {
    fn new(letters: &'static str, is_stream: bool) -> Letters {
        Letters { letters, is_stream, stops_at: None, pass: None, read: 0 }
    }
}

impl Input for Letters {
    fn rewind(&mut self, schema: Schema, skipped: u32) -> bool {
        self.read = 0;
        self.pass.replace((schema, skipped as usize)).is_none() || !self.is_stream
    }

    fn is_repeatable(&self) -> bool {
        !self.is_stream
    }

    fn next(&mut self) -> Next {
        if self.stops_at == Some(self.read) {
            return Next::Pending;
        }
        let Some(letter) = self.letters.chars().nth(self.read) else { return Next::End };
        let line = format!(r#"{{"family": "map", "id": "{letter}", "value": {{"x": 1}}}}"#);
        let (schema, skipped) = self.pass.as_ref().unwrap();
        self.read += 1;
        let is_skipped = self.read <= *skipped;
        Next::Batch(if is_skipped {
            Batch::skip(line.as_bytes())
        } else {
            Batch::parse(line.as_bytes(), schema).unwrap()
        })
    }
}

fn import(id: Time, end: Option<Position>, phase: Phase) -> Import {
    let families = [("map".into(), Declaration::of(Kind::Map))].into();
    Import { id, app: "test".into(), name: "".into(), families, ends: vec![end], phase, earlier: Vec::new() }
}

fn map_with(controller: Address) -> Map {
    let node = Node {
        name: "controller".into(),
        zone: "a".into(),
        roles: [(Role::Controller, controller)].into(),
        ..Node::default()
    };
    hence_control::found([0; 32], Settings::default(), 1, vec![node])
}

/// Has the controller of `map` say that the command's edit is done, and has made that map.
fn hear(importer: &mut Importer<Slow>, map: Map) {
    let (id, council) = (map.import.as_ref().unwrap().id, map.council());
    let (_, controller) = map.with_role(Role::Controller).next().unwrap();
    let status =
        Reply::Map { newer: None, frontier: id, cleared: Time::MAX, council, term: 0, taken: Moment(0) };
    for reply in [status, Reply::Done(Arc::new(map))] {
        let (answer, mut io) = (Admin::Answer { id: id.0, reply: Ok(reply) }, Outbox::default());
        importer.receive(Peer::At(controller), answer.into(), &mut io);
        importer.poll(&mut io);
    }
}

#[test]
fn an_edit_quotes_its_controllers_clock_so_that_it_is_not_made_late() {
    let mut world = hence_simnet::World::new(1);
    let (controller, host) = (world.add_probe("controller"), world.add_host("command"));
    let request = ImportRequest {
        app: "test".into(),
        name: "".into(),
        part: 0,
        parts: 1,
        window_bytes: 1,
        may_repeat: true,
    };
    world.start(
        host,
        host.address(1),
        Importer::new(map_with(controller).into(), request, Slow(Rc::default())),
    );
    world.run_for(Duration::from_millis(50));
    let (importer, _) = world.received(controller).pop().unwrap();
    let status = Reply::Map {
        newer: None,
        frontier: Time(1),
        cleared: Time::ZERO,
        council: 0,
        term: 0,
        taken: Moment(77),
    };
    world.send(controller, importer, Admin::Answer { id: 0, reply: Ok(status) });
    world.run_for(Duration::from_millis(50));
    assert!(world.received(controller).iter().any(|(_, message)| {
        let Message::Admin(Admin::Ask { command, .. }) = message else { return false };
        matches!(**command, Command::EditOnce(_, ticket) if ticket.sent_after == Moment(77))
    }));
}

#[test]
fn a_command_that_joined_an_import_of_other_lines_fails_even_once_that_has_left_the_map() {
    let controller = Address::from(([127, 0, 0, 1], 1));
    let mut map = map_with(controller);
    let request = ImportRequest {
        app: "test".into(),
        name: "".into(),
        part: 0,
        parts: 1,
        window_bytes: 1,
        may_repeat: true,
    };
    let (has_ended, mut io) = (Rc::new(Cell::new(false)), Outbox::default());
    let mut importer = Importer::new(Arc::new(map.clone()), request, Slow(has_ended.clone()));
    let id = Time(1000);
    let mut turn = |importer: &mut Importer<Slow>, import: Import| {
        map = Map { version: map.version + 1, import: Some(import), ..map.clone() };
        hear(importer, map.clone());
    };
    let end = Some(Position { batches: 1, hash: 1 });
    turn(&mut importer, import(id, end, Phase::Committing));
    turn(&mut importer, import(id, end, Phase::Done(id)));
    has_ended.set(true);
    importer.poll(&mut Outbox::default());
    assert!(importer.outcome().is_none());

    map = Map { version: map.version + 1, import: Some(import(Time(5000), None, Phase::Staging)), ..map };
    let answer = Admin::Answer { id: 0, reply: Ok(Reply::Done(Arc::new(map))) };
    importer.receive(Peer::At(controller), answer.into(), &mut io);
    importer.poll(&mut io);
    assert!(matches!(importer.outcome(), Some(Err(ImportError::OtherInput))), "{:?}", importer.outcome());
}

/// The outcome of a command with no lines that sees its import being staged, and then only a later import.
fn outcome_after(last: Import, successors: u64, is_slow: bool) -> Option<Result<Imported, ImportError>> {
    let map = map_with(Address::from(([127, 0, 0, 1], 1)));
    let request = ImportRequest {
        app: "test".into(),
        name: "".into(),
        part: 0,
        parts: 1,
        window_bytes: 1,
        may_repeat: true,
    };
    let has_ended = Rc::new(Cell::new(!is_slow));
    let mut importer = Importer::new(Arc::new(map.clone()), request, Slow(has_ended.clone()));
    let staging = import(last.id, None, Phase::Staging);
    hear(&mut importer, Map { version: 2, import: Some(staging), ..map.clone() });
    let latest = (0..successors).fold(last, |last, _| Import {
        earlier: last.history(),
        ..import(Time(last.id.0 + 1000), None, Phase::Aborted)
    });
    hear(&mut importer, Map { version: 3, import: Some(latest), ..map });
    has_ended.set(true);
    for _ in 0..2 {
        importer.poll(&mut Outbox::default());
    }
    importer.outcome()
}

#[test]
fn rule_360_a_command_learns_how_its_import_ended_though_others_have_begun() {
    let id = Time(1000);
    let done = |batches| import(id, Some(Position { batches, hash: 0 }), Phase::Done(id));
    for (successors, is_slow) in [(1, false), (1, true), (32, false)] {
        assert_eq!(outcome_after(done(0), successors, is_slow), Some(Ok(Imported::Now)));
        assert_eq!(outcome_after(done(1), successors, is_slow), Some(Err(ImportError::OtherInput)));
        let aborted = import(id, None, Phase::Aborted);
        assert_eq!(outcome_after(aborted, successors, is_slow), Some(Err(ImportError::Aborted)));
    }
    assert_eq!(outcome_after(done(0), 33, false), Some(Err(ImportError::Superseded)));
}

#[test]
fn a_map_with_a_field_twice_is_refused() {
    let schema = Schema::of(&import(Time::ZERO, None, Phase::Staging), "test");
    let line = br#"{"family": "map", "id": "a", "value": {"x": 1, "y": 2, "\u0078": 3}}"#;
    assert!(Batch::parse(line, &schema).is_err_and(|bad| bad.why.contains("twice")));
}

/// A cluster that stages an import of two parts.
fn with_an_import_begun() -> Cluster {
    let mut cluster = Cluster::new(1, 3, 3);
    let (map, id) = (cluster.map(), cluster.ledger().closed);
    let import =
        Some(Import { name: "name".into(), ends: vec![None; 2], ..import(id, None, Phase::Staging) });
    let app = App {
        code: CodeId(0),
        code_bytes: 0,
        manifest: Default::default(),
        earlier: Vec::new(),
        retired: Default::default(),
        keys: Vec::new(),
        scale: Scale { min: 0, max: 0, idle: Duration::ZERO },
        auth: None,
        secrets: Default::default(),
        origins: Default::default(),
        hosts: Default::default(),
        jobs_paused: false,
        has_old_expiries: false,
        index_phases: Default::default(),
        crons: Default::default(),
    };
    let apps = [("test".into(), app)].into();
    cluster.restore_registry(Map { version: map.version + 1, import, apps, ..map }, 0);
    cluster
}

fn resume_after(other: &'static str, is_stream: bool, window_bytes: usize) {
    resume_after_input(Letters::new(other, is_stream), window_bytes);
}

/// Interrupts an import when one store has none of it, tries `other` input, and resumes with the right one.
fn resume_after_input(other: Letters, window_bytes: usize) {
    let (is_stream, is_killed) = (!other.is_repeatable(), other.stops_at.is_some());
    let mut cluster = with_an_import_begun();
    let send = |cluster: &mut Cluster, input: Letters, window_bytes| {
        let request = ImportRequest {
            app: "test".into(),
            name: "name".into(),
            part: 0,
            parts: 2,
            window_bytes,
            may_repeat: true,
        };
        let (host, map) = (cluster.world.add_host("command"), cluster.map().into());
        cluster.world.start(host, host.address(1), Importer::new(map, request, input));
        cluster.world.run_for(seconds(4));
        let outcome = cluster.world.inspect::<Importer<Letters>>(host.address(1)).unwrap().outcome();
        cluster.world.kill(host);
        outcome
    };
    let mut laggard = None;
    cluster.world.set_filter(move |envelope| match envelope.message {
        Message::Stage(Stage::Piece(_)) if *laggard.get_or_insert(envelope.to) == envelope.to => Fate::Break,
        _ => Fate::Deliver,
    });
    let interrupted = Letters { stops_at: Some(4), ..Letters::new("abcdef", true) };
    assert_eq!(send(&mut cluster, interrupted, 1 << 20), None);
    cluster.world.clear_filter();

    let refusal = send(&mut cluster, other, window_bytes);
    assert_eq!(refusal, (!is_killed).then_some(Err(ImportError::OtherInput)));
    let mut outcome = send(&mut cluster, Letters::new("abcdef", is_stream), window_bytes);
    // A stream has gone past the first batches by the time that it finds a store to have others.
    if is_killed && outcome == Some(Err(ImportError::NeedsInputAgain)) {
        outcome = send(&mut cluster, Letters::new("abcdef", is_stream), window_bytes);
    }
    assert_eq!(outcome, None, "the right input is refused");
    assert_eq!(cluster.map().import.unwrap().ends[0].map(|end| end.batches), Some(6));
}

#[test]
fn rule_362_other_input_is_refused_before_a_store_that_lags_has_any_of_it() {
    for other in ["uvwxyz", "abxdef", "xy"] {
        resume_after(other, false, 1);
        resume_after(other, true, 1 << 20);
    }
}

#[test]
fn a_stream_resumes_though_a_store_lags_by_more_than_the_window() {
    resume_after("abcx", true, 1);
}

#[test]
fn another_stream_is_taken_back_from_a_store_that_lags_far_behind() {
    for other in ["uvwxyz", "abxdef", "xy"] {
        resume_after(other, true, 1);
    }
}

#[test]
fn another_stream_does_not_spoil_an_import_if_its_command_is_killed() {
    resume_after_input(Letters { stops_at: Some(2), ..Letters::new("uvwxyz", true) }, 1);
}

#[test]
fn of_two_inputs_that_begin_at_once_and_reach_different_stores_first_one_is_taken() {
    for (inputs, window_bytes) in
        [(["ab", "xy"], 1 << 20), (["abcdef", "uvw"], 1), (["abcd", "abxy"], 1), (["a", "x"], 1)]
    {
        let mut cluster = with_an_import_begun();
        let hosts = inputs.map(|letters| {
            let request = ImportRequest {
                app: "test".into(),
                name: "name".into(),
                part: 0,
                parts: 2,
                window_bytes,
                may_repeat: true,
            };
            let (host, map) = (cluster.world.add_host("command"), cluster.map().into());
            cluster.world.start(
                host,
                host.address(1),
                Importer::new(map, request, Letters::new(letters, false)),
            );
            host
        });
        // At first, one command's pieces reach only one store, and the other's only the rest.
        let mut first = None;
        cluster.world.set_filter(move |envelope| {
            let Message::Stage(Stage::Piece(_)) = envelope.message else { return Fate::Deliver };
            let (from, to) = *first.get_or_insert((envelope.from, envelope.to));
            if (envelope.from == from) == (envelope.to == to) { Fate::Deliver } else { Fate::Hold }
        });
        cluster.world.run_for(seconds(2));
        cluster.world.clear_filter();
        cluster.world.run_for(seconds(10));
        let outcomes =
            hosts.map(|it| cluster.world.inspect::<Importer<Letters>>(it.address(1)).unwrap().outcome());
        let taken = outcomes.iter().position(Option::is_none).expect("both are refused");
        assert_eq!(outcomes[1 - taken], Some(Err(ImportError::OtherInput)));
        assert_eq!(
            cluster.map().import.unwrap().ends[0].map(|end| end.batches as usize),
            Some(inputs[taken].len())
        );
    }
}

#[test]
fn a_longer_input_for_a_part_that_has_ended_does_not_spoil_the_import() {
    let mut cluster = with_an_import_begun();
    let mut send = |part, batches| {
        let request = ImportRequest {
            app: "test".into(),
            name: "name".into(),
            part,
            parts: 2,
            window_bytes: 1,
            may_repeat: true,
        };
        let (host, map) = (cluster.world.add_host("command"), cluster.map().into());
        cluster.world.start(host, host.address(1), Importer::new(map, request, Lines(batches, None)));
        cluster.world.run_for(seconds(4));
        let outcome = cluster.world.inspect::<Importer<Lines>>(host.address(1)).unwrap().outcome();
        cluster.world.kill(host);
        outcome
    };
    assert!(send(0, 1).is_none());
    assert!(matches!(send(0, 3), Some(Err(ImportError::OtherInput))));
    send(1, 0);
    assert_ne!(cluster.map().import.unwrap().phase, Phase::Staging, "the stores never prepare");
}
