//! What a deploy or a rollback may not change, however many others come between.

use serde_json::json;

use crate::harness::{Client, Cluster, fails, succeeds};

const IMPORTS: &str = "import { query, mutation, counter, set, feed } from 'hence';
    export const ping = query(() => 1);";

struct App {
    cluster: Cluster,
    client: Client,
}

impl App {
    fn start(source: &str) -> App {
        let cluster = Cluster::unstarted();
        cluster.up("--storage 3");
        let client = cluster.deploy(&cluster.write_app("app", &format!("{IMPORTS}{source}")));
        App { cluster, client }
    }

    fn command(&self, flags: &str, source: &str) -> std::process::Command {
        let mut command = self.cluster.command(&format!("deploy {flags}"));
        command.arg(self.cluster.write_app("app", &format!("{IMPORTS}{source}")));
        command
    }

    #[track_caller]
    fn deploy(&self, source: &str) {
        succeeds(&mut self.command("", source));
    }

    #[track_caller]
    fn refuses(&self, source: &str, complaint: &str) {
        let refusal = fails(&mut self.command("", source));
        assert!(refusal.contains(complaint), "{refusal}");
    }
}

#[test]
fn a_mutation_that_is_dropped_comes_back_only_with_the_guard_that_it_had() {
    let add = |options| format!("export const add = mutation({options}, () => {{}});");
    let app = App::start(&add("{}"));
    app.deploy("");
    app.refuses(&add("{ guard: 'g' }"), "guard of add");
    app.refuses("export const add = query(() => 1);", "add");
    app.deploy(&add("{}"));
}

#[test]
fn a_family_changes_its_kind_only_if_the_command_names_it() {
    let as_set = "const hidden = set('hidden');
        export const hide = mutation((ctx) => hidden.add(ctx, 'post', 'ada'));
        export const size = query((ctx) => hidden.size(ctx, 'post'));";
    let mut app = App::start(as_set);
    app.client.call("hide", json!({})).ok();
    app.refuses("counter('hidden');", "--allow-loss hidden");
    app.deploy("");
    app.refuses("counter('hidden');", "--allow-loss hidden");
    fails(&mut app.command("--allow-loss other", "counter('hidden');"));
    succeeds(&mut app.command("--allow-loss hidden", "counter('hidden');"));
    succeeds(&mut app.command("--allow-loss hidden", as_set));
    assert_eq!(app.client.call("size", json!({})).ok(), 1);
}

#[test]
fn a_feed_keeps_less_only_if_the_command_names_it() {
    let app = App::start("feed('log', { keep: 10 });");
    app.refuses("feed('log', { keep: 9 });", "--allow-loss log");
    app.deploy("feed('log');");
    app.refuses("feed('log', { keep: 1000 });", "--allow-loss log");
    assert!(app.cluster.refuses("rollback app").contains("--allow-loss log"));
    app.cluster.run("rollback app --allow-loss log");
}
