//! Guarded requests that a ledger turns away, as a deploy has replaced their code.

use hence_causal::Time;
use hence_gateway::{Call, Gateway, Routed};
use hence_wire::auth::Access;
use hence_wire::map::{App, CodeId, Function, Timer};
use hence_wire::message::dispatch::{Action, Dispatch, Order, Step, Task};
use hence_wire::message::invoke::{Invoke, Refusal, Request};
use hence_wire::{Machine, Peer};

use crate::rig::{MILLISECOND, Rig, call};
use crate::stand_ins::Executor;

fn edit(rig: &mut Rig, change: impl Fn(&mut App)) {
    rig.set(&[0, 1, 2], |controller| {
        controller.map.version += 1;
        change(controller.map.apps.get_mut("app").unwrap());
    });
    rig.run(500);
}

fn function(app: &mut App) -> &mut Function {
    app.manifest.functions.get_mut("key").unwrap()
}

/// Has what `start` begins turned away for this deploy.
fn overtake(start: impl Fn(&mut Rig), deploy: impl Fn(&mut App)) -> Rig {
    let mut rig = Rig::new(1, MILLISECOND);
    let from = rig.executors[0];
    rig.world.drive(from, |executor: &mut Executor, _| executor.delay = 60_000 * MILLISECOND);
    start(&mut rig);
    edit(&mut rig, |app| {
        app.code = CodeId(2);
        deploy(app);
    });
    let reply =
        Invoke::Reply { id: rig.seen(0)[0].id, reply: Err(Refusal::OtherCode), load: Default::default() };
    rig.world.drive(rig.gateway, |it: &mut Gateway, io| it.receive(Peer::At(from), reply.into(), io));
    rig.run(500);
    rig
}

/// Its second attempt, if there is one.
fn rerun(start: impl Fn(&mut Rig), deploy: impl Fn(&mut App)) -> Option<Request> {
    overtake(start, deploy).seen(0).get(1).cloned().inspect(|again| assert_eq!(again.code, CodeId(2)))
}

fn a_call(rig: &mut Rig) {
    rig.send(call("key", None));
}

fn a_timer(rig: &mut Rig) {
    const TIMER: Timer = Timer::Every(1000);
    edit(rig, |app| function(app).timer = Some(TIMER));
    let action = Action::RunTimer { schedule: hence_jobs::timer::schedule(&TIMER), at: 0 };
    let step = Step { action, number: 0, progress: Default::default(), starter: 1, may_be_first: false };
    let task = Task { function: "key".into(), arguments: "{}".into(), user: None };
    let (app, namespace) = ("app".into(), "app".into());
    let order =
        Box::new(Order { app, namespace, task, step, snapshot: Time::ZERO, start: Default::default() });
    let (from, start) = (Peer::At(rig.controllers[0]), Dispatch::Start { id: 1, order });
    rig.world.drive(rig.gateway, |it: &mut Gateway, io| it.receive(from, start.into(), io));
}

#[test]
fn new_code_runs_with_the_secrets_that_were_set_for_it() {
    let again = rerun(a_call, |app| app.secrets = serde_json::from_str(r#"{"FEE_KEY": "sk_0123"}"#).unwrap());
    assert!(again.unwrap().secrets.is_some());
}

#[test]
fn a_timer_runs_again_only_if_its_schedule_is_the_same() {
    assert!(rerun(a_timer, |_| {}).is_some());
    assert!(rerun(a_timer, |app| function(app).timer = None).is_none());
    assert!(rerun(a_timer, |app| function(app).timer = Some(Timer::Cron("0 0 31 12 *".into()))).is_none());
}

#[test]
fn a_call_runs_again_if_the_new_access_lets_its_caller_in() {
    for access in [Access::Anyone, Access::User, Access::Internal] {
        let again = rerun(a_call, |app| function(app).access = access);
        assert_eq!(again.is_some(), access == Access::Anyone, "{access:?}");
    }
}

#[test]
fn a_call_that_the_new_code_does_not_take_is_answered_as_a_later_one_is() {
    let rename = |app: &mut App| {
        let function = app.manifest.functions.remove("key").unwrap();
        app.manifest.functions.insert("renamed".into(), function);
    };
    let for_users = |app: &mut App| function(app).access = Access::User;
    let internal = |app: &mut App| function(app).access = Access::Internal;
    for (deploy, status) in [(rename as fn(&mut App), 404), (for_users, 403), (internal, 404)] {
        let mut rig = overtake(a_call, deploy);
        a_call(&mut rig);
        rig.run(500);
        assert_eq!([rig.calls[0].status, rig.calls[1].status], [Some(status); 2]);
    }
}

#[test]
#[should_panic(expected = "left: Some(404)")]
fn known_issue_a_deploy_that_removes_a_guarded_mutation_ends_its_running_call() {
    let rig = overtake(a_call, |app| drop(app.manifest.functions.remove("key")));
    assert_eq!(rig.calls[0].status.filter(|&status| status != 200), None);
}

fn set_routes(app: &mut App, routes: &[(&str, Access)]) {
    let route = |&(name, access): &(&str, _)| {
        (name.into(), Function { mutation: true, access, ..Function::default() })
    };
    app.manifest.functions = routes.iter().map(route).collect();
    app.manifest.functions.insert("GET /".into(), Function::default());
    app.hosts.insert("app.test".into());
}

fn arguments(params: &str) -> String {
    format!(
        r#"{{"method":"POST","path":"/a/1","search":"","params":{params},"query":{{"":"","params":"1"}},"body":"","headers":{{"host":"app.test:80"}}}}"#
    )
}

fn a_request_for_a_route(rig: &mut Rig) {
    edit(rig, |app| set_routes(app, &[("POST /a/:x", Access::Key)]));
    let route = Some(Routed { host: "app.test:80", method: "POST", path: "/a/1", ..Routed::default() });
    rig.send(Call { route, arguments: &arguments(r#"{"x":"1"}"#), ..call("POST /a/:x", None) });
}

#[test]
fn a_request_whose_route_has_gone_runs_again_as_the_one_that_its_path_now_leads_to() {
    for (route, params) in
        [("POST /a/:y", r#"{"y":"1"}"#), ("POST /*all", r#"{"all":"a/1"}"#), ("POST /a/1", "{}")]
    {
        let rig = overtake(a_request_for_a_route, |app| set_routes(app, &[(route, Access::Anyone)]));
        let [first, again] = rig.seen(0) else { panic!("it has not run again as {route}") };
        assert_eq!(
            (again.code, &*again.function, &*again.arguments),
            (CodeId(2), route, &*arguments(params))
        );
        assert_ne!(again.key, first.key);
    }
}

#[test]
fn a_request_that_no_route_now_takes_is_answered_as_a_later_one_is() {
    for (route, status) in [
        (("POST /b", Access::Key), 404),
        (("PUT /a/:x", Access::Key), 405),
        (("POST /a/:y", Access::User), 403),
        (("POST /a/:x", Access::User), 403),
        // These would get the credential, which the gateway has not kept.
        (("POST /a/:y", Access::Unchecked), 503),
        (("POST /a/:x", Access::Unchecked), 503),
    ] {
        let rig = overtake(a_request_for_a_route, |app| set_routes(app, &[route]));
        assert_eq!((rig.calls[0].status, rig.seen(0).len()), (Some(status), 1), "{route:?}");
    }
}

#[test]
fn a_request_runs_again_as_a_new_route_only_if_that_fits_it_better() {
    for (new, expected) in [("POST /a/1", "POST /a/1"), ("POST /*all", "POST /a/:x")] {
        let routes = [("POST /a/:x", Access::Key), (new, Access::Key)];
        assert_eq!(rerun(a_request_for_a_route, |app| set_routes(app, &routes)).unwrap().function, expected);
    }
}
