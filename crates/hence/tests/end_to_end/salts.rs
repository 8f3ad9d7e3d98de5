//! Keys that can be guessed: their receipts confirm no arguments to a reader of the backup, and still apply once.

use serde_json::json;

use crate::harness::{Client, Cluster};
use crate::restores::destroy;

fn deploy(cluster: &Cluster, guard: &str) -> Client {
    let source = format!(
        "import {{ counter, mutation }} from 'hence';
        const counts = counter('counts');
        const add = (ctx) => (counts.add(ctx, 'n', 1), counts.get(ctx, 'n'));
        export const plain = mutation((ctx) => add(ctx));
        export const computed = mutation({{ guard: {{ name: 'room', value: (args) => {guard} }} }}, (ctx) => add(ctx));"
    );
    cluster.deploy(&cluster.write_app("salts", &source))
}

#[test]
fn a_restored_cluster_confirms_no_guess_and_applies_no_retry_though_its_guard_has_changed() {
    let old = Cluster::unstarted();
    old.up("--storage 3 --ledgers 2");
    let mut client = deploy(&old, "args.room");
    old.back_up();
    let call = |client: &mut Client, function, key, room, password| {
        client.send(function, key, json!({ "room": room, "password": password }))
    };
    for _retry in 0..2 {
        assert_eq!(call(&mut client, "plain", "sign-up", 1, "right").ok(), 1);
        assert_eq!(call(&mut client, "computed", "log-in", 1, "right").ok(), 2);
        assert_eq!(call(&mut client, "computed", "log-in", 2, "right").ok(), 3);
        assert_eq!(call(&mut client, "plain", "sign-up", 1, "wrong").status, 409);
        assert_eq!(call(&mut client, "computed", "log-in", 1, "wrong").status, 409);
    }
    old.wait_until_backed_up();
    destroy(&old);

    let (new, mut client) = old.restore(&client, "--storage 3");
    for password in ["right", "wrong"] {
        assert_eq!(call(&mut client, "plain", "sign-up", 1, password).status, 410);
        assert_eq!(call(&mut client, "computed", "log-in", 1, password).status, 410);
    }
    let mut client = deploy(&new, "args.room + 10");
    assert_eq!(call(&mut client, "computed", "log-in", 1, "right").status, 410);
    assert_eq!(call(&mut client, "computed", "another", 1, "right").ok(), 4);
}
