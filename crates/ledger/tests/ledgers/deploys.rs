//! Attempts of other code than a ledger's map has.

use hence_lattice::{Family, Kind, Op, Write};
use hence_ledger::Tuning;
use hence_wire::import::{Import, Phase};
use hence_wire::index::Index;
use hence_wire::level::Since;
use hence_wire::map::{App, CodeId, Declaration, Deploy, Function, Manifest, Scale};
use hence_wire::message::append::{Attempt, CodeOfRun, Commit, FunctionOfRun, Purpose, Verdict};

use crate::cluster::seconds;
use crate::script::Script;

#[test]
fn a_ledger_that_missed_a_first_redeploy_refuses_its_code_if_either_computes_a_guard() {
    // With `None` it has missed the first deploy too.
    for (old, new) in [None, Some(false), Some(true)].into_iter().flat_map(|old| [(old, false), (old, true)])
    {
        let mut script = Script::new(3, Tuning::default());
        if let Some(computes_guard) = old {
            let functions = [("claim".into(), Function { computes_guard, ..Function::default() })].into();
            let deploy = Deploy {
                code: CodeId(1),
                code_bytes: 0,
                manifest: Manifest { functions, ..Manifest::default() },
            };
            let app = App::new(deploy, Scale { min: 0, max: 1, idle: seconds(1) });
            script.edit(|map| map.apps.extend([("app".into(), app.clone())]));
            script.wait(seconds(1));
        }
        let code = Some(CodeOfRun {
            app: "app".into(),
            id: CodeId(2),
            computes_guards: new,
            function: Default::default(),
        });
        let writes = script.attempt(1).writes().to_vec();
        let attempt = Attempt {
            guard: Some(7),
            purpose: Purpose::Commit(Commit { writes, code, ..Commit::default() }),
            ..script.attempt(1)
        };
        let verdict = script.ask(attempt);
        assert_eq!(
            matches!(verdict, Verdict::OtherCode),
            old == Some(true) || new,
            "{old:?}, {new}: {verdict:?}"
        );
    }
}

#[test]
fn rule_671_code_that_the_map_has_forgotten_may_have_called_what_has_gained_a_guard() {
    let mut script = Script::new(3, Tuning::default());
    let deploy = Deploy { code: CodeId(2), code_bytes: 0, manifest: Manifest::default() };
    let mut app = App::new(deploy, Scale { min: 0, max: 1, idle: seconds(1) });
    app.retired.once_unguarded.insert("withdraw".into());
    script.edit(|map| map.apps.extend([("app".into(), app.clone())]));
    script.wait(seconds(1));
    for (key, has_callees) in [(1, false), (2, true)] {
        let function = Since(Some(FunctionOfRun { name: "other".into(), guard: None, has_callees }.into()));
        let code = Some(CodeOfRun { app: "app".into(), id: CodeId(1), computes_guards: false, function });
        let commit = Commit { writes: script.attempt(key).writes().to_vec(), code, ..Commit::default() };
        let attempt = Attempt { purpose: Purpose::Commit(commit), ..script.attempt(key) };
        assert_eq!(matches!(script.ask(attempt), Verdict::OtherCode), has_callees);
    }
}

/// An attempt of a function of the app's code 1.
fn attempt_of(script: &mut Script, key: u8, app: &str, name: &str, guard: Option<&str>) -> Attempt {
    let function = FunctionOfRun { name: name.into(), guard: guard.map(Into::into), has_callees: false };
    let function = Since(Some(function.into()));
    let code = Some(CodeOfRun { app: app.into(), id: CodeId(1), computes_guards: false, function });
    let plain = script.attempt(key.into());
    let commit = Commit { writes: plain.writes().to_vec(), code, ..Commit::default() };
    Attempt { guard: guard.map(|_| key.into()), purpose: Purpose::Commit(commit), ..plain }
}

#[test]
fn rule_671_a_route_that_has_gone_does_not_cross_the_guard_of_one_that_has_its_paths() {
    let mut script = Script::new(3, Tuning::default());
    let guarded = Function { mutation: true, guard: Some("id".into()), ..Function::default() };
    let functions = [
        ("POST /add/:id".into(), guarded.clone()),
        ("POST /free/:id".into(), Function::default()),
        ("DELETE /*rest".into(), guarded),
        ("DELETE /free/:id".into(), Function::default()),
    ]
    .into();
    let deploy =
        Deploy { code: CodeId(2), code_bytes: 0, manifest: Manifest { functions, ..Manifest::default() } };
    let app = App::new(deploy, Scale { min: 0, max: 1, idle: seconds(1) });
    script.edit(|map| map.apps.extend([("app".into(), app.clone())]));
    script.wait(seconds(1));
    let routes = [
        ("POST /add/:who", None, true),
        ("POST /add/:who", Some("who"), true),
        ("POST /add/ann", None, true),
        ("POST /*all", None, true),
        // This ledger may be the one that has not heard of a deploy.
        ("POST /free/:who", Some("who"), true),
        ("POST /free/:who", None, false),
        ("PUT /add/:who", None, false),
        ("POST /add/:who/more", None, false),
        ("POST /add", None, false),
        ("DELETE /free/:who", None, false),
        ("DELETE /add/:who", None, true),
    ];
    for (key, (name, guard, is_refused)) in (1..).zip(routes) {
        let attempt = attempt_of(&mut script, key, "app", name, guard);
        assert_eq!(matches!(script.ask(attempt), Verdict::OtherCode), is_refused, "{name}, {guard:?}");
    }
}

#[test]
fn rule_363_an_import_holds_its_apps_guards_whatever_they_write_and_no_other_apps() {
    let mut script = Script::new(3, Tuning::default());
    let (id, name, ends, earlier) = Default::default();
    let families = [("banned".into(), Declaration::of(Kind::Register))].into();
    let import = Import { id, app: "app".into(), name, families, ends, phase: Phase::Committing, earlier };
    script.edit(|map| map.import = Some(import.clone()));
    script.wait(seconds(1));
    for (key, app) in [(1, "app"), (2, "other")] {
        let attempt = attempt_of(&mut script, key, app, "order", Some("user"));
        assert_eq!(matches!(script.ask(attempt), Verdict::NotNow), app == "app");
    }
}

#[test]
fn only_code_with_the_maps_indexes_writes_to_an_indexed_family_or_to_an_index() {
    let mut script = Script::new(3, Tuning::default());
    let manifest = Manifest {
        families: [("posts".into(), Declaration::of(Kind::Register))].into(),
        indexes: [(
            "byTag".into(),
            Index { family: "posts".into(), definition: 1, reach: Default::default() },
        )]
        .into(),
        ..Manifest::default()
    };
    let (own, deploy) = (manifest.index_digest(), Deploy { code: CodeId(1), code_bytes: 0, manifest });
    let app = App::new(deploy, Scale { min: 0, max: 1, idle: seconds(1) });
    script.edit(|map| map.apps.extend([("app".into(), app.clone())]));
    script.wait(seconds(1));
    let cases = [
        ("posts", Kind::Register, Some(0), false),
        ("$index/byTag/entries", Kind::Set, Some(own + 1), false),
        ("posts", Kind::Register, Some(own), true),
        ("posts", Kind::Register, None, true),
        ("others", Kind::Register, Some(0), true),
    ];
    for (key, (name, kind, index_digest, is_taken)) in (1..).zip(cases) {
        let writes =
            vec![Write { family: Family::new("app", name, kind), op: Op::Clear, ids: ["id".into()].into() }];
        let purpose = Purpose::Commit(Commit { writes, index_digest, ..Commit::default() });
        let attempt = Attempt { purpose, ..script.attempt(key) };
        match script.ask(attempt) {
            Verdict::Saved(_) if is_taken => {}
            Verdict::OtherCode if !is_taken => {}
            verdict => panic!("{name}, {index_digest:?}: {verdict:?}"),
        }
    }
}
