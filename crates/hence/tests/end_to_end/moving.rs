//! The manual's steps for moving an app, as a shell runs them.

use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;

use serde_json::json;

use crate::harness::{Client, Cluster, eventually, hence, succeeds};
use crate::users::{ONE, key_set};

const PAGE: &str = include_str!("../../../../docs/operate/moving.md");
const APP: &str = r#"import { counter, index, mutation, query, register, route } from "hence";
const counts = counter("counts"), orders = register<number>("orders"), all = index("all", orders, () => [{ in: "" }]);
export const copy = mutation({ access: "internal", guard: "list" }, (ctx) => counts.add(ctx, "copies", 1));
export const rank = mutation({ access: "internal", every: 1000 }, (ctx) => void ctx.schedule(copy, { list: "all" }));
export const remind = mutation({ access: "internal" }, (ctx) => counts.add(ctx, "reminders", 1));
export const order = mutation((ctx, id: string) => {
  orders.put(ctx, id, 1);
  ctx.schedule(remind, {}, { at: ctx.now() + 86_400_000 });
});
export const home = route.get("/", () => ({ status: 204 }));
export const copies = query((ctx) => counts.get(ctx, "copies"));
export const listed = query(async (ctx) => (await all.page(ctx, "")).items.map((it) => it.id));"#;

#[test]
fn an_app_whose_timer_schedules_jobs_is_moved_by_the_manuals_commands() {
    let (old, new) = (Cluster::unstarted(), Cluster::unstarted());
    [&old, &new].iter().for_each(|it| it.up("--storage 3 --serving 1"));
    let (mut client, here) = (old.deploy(&old.write_app("shop", APP)), old.scratch.path());
    client.call("order", json!("first")).ok();
    let copies = |client: &mut Client| client.call("copies", json!({})).ok().as_u64().unwrap();
    let before = eventually("the timer's job has run", || Some(copies(&mut client)).filter(|&it| it > 0));

    symlink(old.dir(), here.join("old")).unwrap();
    symlink(new.dir(), here.join("new")).unwrap();
    std::fs::write(here.join("mail-key.txt"), "hunter2").unwrap();
    std::fs::write(here.join("jwks.json"), key_set(&[ONE])).unwrap();
    let steps = String::from_iter(PAGE.split("```sh\n").skip(1).filter_map(|rest| rest.split("```").next()));
    let script = format!("hence() {{ \"$0\" \"$@\"; }}\n{steps}");
    let program = Path::new(hence().get_program()).canonicalize().unwrap();
    let printed = succeeds(Command::new("sh").args(["-ec", &script]).arg(program).current_dir(here));

    let mut client = Client::new(new.status().gateways, "shop", printed.lines().last().unwrap().into());
    assert_eq!(client.call("listed", json!({})).ok(), json!(["first"]));
    assert!(copies(&mut client) >= before);
    let moved = copies(&mut client);
    eventually("the timer goes on", || (copies(&mut client) > moved).then_some(()));
    assert!(new.run("jobs shop").contains("1 later"));
    assert!(new.refuses("rollback shop").contains("no earlier deploy"));
}

#[test]
fn a_mistyped_name_does_not_pass_for_the_stop_of_an_app() {
    let (cluster, _) = Cluster::serving_with("--storage 3 --serving 1");
    assert!(cluster.refuses("scale contrct --max 0").contains("no app named contrct"));
    assert!(cluster.refuses("export contrct out").contains("contrct"));
    assert!(cluster.run("scale another --max 0 --new").contains("0 to 0 executors"));
}
