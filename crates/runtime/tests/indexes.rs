//! What an engine does for an index. This host schedules no sweep for a put, so a record's dead entries pile up.

mod support;

use hence_jobs::Hidden;
use hence_jobs::queue::Stored;
use hence_lattice::{Family, Kind, Value};
use support::App;

/// How many lists have an entry, and the arguments of each job.
fn state(app: &App) -> (usize, Vec<String>) {
    let of = |family| {
        app.host.values.iter().filter(move |((it, _), _)| *it == family).map(|(_, (value, _))| value)
    };
    let lists = of(Family::new("app", "$index/all/entries", Kind::Set));
    let jobs = of(Hidden::Jobs.family("app")).flat_map(|bucket| match bucket {
        Value::Map(jobs) => Vec::from_iter(jobs.page(None, 100).map(|(_, job)| Stored::parse(job).unwrap())),
        _ => Vec::new(),
    });
    (
        lists.filter(|list| matches!(list, Value::Set(members) if members.page(None, 1).count() > 0)).count(),
        jobs.map(|job| job.task.arguments.to_string()).collect(),
    )
}

#[test]
fn the_sweeps_of_a_busy_record_leave_its_backlog_to_one() {
    for puts in [20, 200] {
        let mut app = App::new(
            "import { index } from 'hence';
             index('all', registers, (list) => [{ in: `${list}` }]);
             export const put = mutation((ctx, list) => registers.put(ctx, 'busy', list));",
        );
        (0..puts).for_each(|list| drop(app.call("put", &list.to_string())));
        (0..puts).for_each(|_| drop(app.call("$sweep", r#"{"family": "r", "keys": [["busy", null]]}"#)));
        let (lists, jobs) = state(&app);
        assert_eq!((lists, jobs.len()), (puts, 1));

        app.host.now += 3000;
        app.call("$sweep", &jobs[0]);
        assert_eq!(state(&app), (1, jobs));
    }
}

/// A slow ledger stamps an overwrite below the first put, whose record has no sweep.
#[test]
fn a_put_that_comes_below_a_new_ids_first_leaves_no_entry() {
    for maker in ["ctx.uuid()", "(ctx.now() * 1000).toString(16).padStart(14, 0).padEnd(40, 0)"] {
        let mut app = App::new(&format!(
            "import {{ index }} from 'hence';
             index('all', registers, (list) => [{{ in: list }}]);
             export const make = mutation((ctx) => {maker});
             export const put = mutation((ctx, [id, list]) => registers.put(ctx, id, list));"
        ));
        let id = app.call("make", "{}");
        let sweep = format!(r#"{{"family": "r", "keys": [[{id}, null]]}}"#);
        for _ in 0..2 {
            app.call("put", &format!(r#"[{id}, "loser"]"#));
            app.call("$sweep", &sweep);
        }
        app.call("put", &format!(r#"[{id}, "first"]"#));
        let (lists, jobs) = state(&app);
        assert_eq!((lists, jobs.len()), (2, 1), "{maker}");

        app.host.now += 31_000;
        app.call("$sweep", &jobs[0]);
        assert_eq!(state(&app), (1, jobs), "{maker}");
    }
}

/// A deploy refuses most such code, but not that whose chance gives the same twice, nor what is deployed already.
#[test]
fn an_engine_whose_top_level_gives_an_index_another_constant_refuses_its_puts() {
    let mut bundle = support::bundle(
        "import { index } from 'hence';
         const seed = Math.random();
         index('all', registers, () => [{ in: '', by: seed }]);
         export const put = mutation((ctx) => registers.put(ctx, 'id', 1));",
    );
    bundle.manifest = Some(App::as_deployed(&bundle, Default::default()).runtime.manifest().clone());
    let mut app = App::as_deployed(&bundle, Default::default());
    let answer = app.call("put", "{}");
    assert!(answer.contains("random number of the top level"), "{answer}");
    assert!(app.host.values.is_empty());
}

/// A deploy has counted the globals only for the code that has such a name.
#[test]
fn an_indexs_function_compiles_code_only_under_a_name_that_a_deploy_looks_for() {
    let hidden = "zone.at['constr' + 'uctor']('return rate_' + zone)()";
    for (used, is_refused) in [
        (hidden.into(), true),
        (format!("(() => {{ try {{ return {hidden} }} catch {{}} }})()"), true),
        ("Compiler('return rate_a')()".into(), true),
        ("run('rate_a')".into(), true),
        ("zone.at.constructor('return rate_' + zone)()".into(), false),
        ("((text) => eval(text))('rate_a')".into(), false),
        ("Function('return rate_a')()".into(), false),
        ("compiled()".into(), false),
    ] {
        let mut app = App::new(&format!(
            "import {{ index }} from 'hence';
             globalThis.rate_a = 1;
             const Compiler = Function.bind(null), run = eval, compiled = Function('return rate_a');
             index('all', registers, (zone) => [{{ get in() {{ return `${{{used}}}` }} }}]);
             export const put = mutation((ctx, zone) => (Function('')(), registers.put(ctx, 'id', zone), {hidden}));"
        ));
        let answer = app.call("put", r#""a""#);
        assert!(
            if is_refused { answer.contains("by another name") } else { answer == "1" },
            "{used}: {answer}"
        );
    }
}

#[test]
fn a_stream_fetches_few_large_values_before_it_asks_for_a_lower_limit() {
    let mut app = App::new(
        "import { changes } from 'hence';
         changes('out', registers);
         export const put = mutation((ctx, id) => registers.put(ctx, `${id}`, 'x'.repeat(500_000)));",
    );
    (0..100).for_each(|id| drop(app.call("put", &id.to_string())));
    app.host.cached = Some(Default::default());
    let answer = app.call("$index/read", r#"{"name": "out", "shard": 0, "after": null, "limit": 100}"#);
    assert!(answer.contains("give a lower limit"), "{answer}");
    let fetched = app.host.cached.iter().flatten().filter(|it| it.0.kind() == Kind::Register).count();
    assert!(fetched <= 8, "{fetched}");
}
