//! End users, who call an app directly, and the app's secrets.

mod access;
mod faults;
mod functions;
#[path = "../../../../jwt/tests/tokens/issuer.rs"]
mod issuer;
mod live_queries;
mod rotation;
mod secrets;

use std::fs::File;

use issuer::SigningKey;
pub use issuer::key_set;
use serde_json::{Value, json};

use crate::harness::{Client, Cluster, succeeds};

pub const SOURCE: &str = include_str!("../../apps/club/index.ts");
pub const ONE: SigningKey = SigningKey(1);
pub const TWO: SigningKey = SigningKey(2);
const AUTH: &str = "auth club --issuer issuer --audience audience --jwks";

/// A cluster whose app takes tokens signed with [`ONE`], and a client with the app's key.
fn club() -> (Cluster, Client) {
    let cluster = Cluster::unstarted();
    cluster.up("--storage 3");
    let client = cluster.deploy(&cluster.write_app("club", SOURCE));
    cluster.run("scale club --min 3 --max 3");
    trust(&cluster, &[ONE]);
    cluster.wait_for_executors(3);
    (cluster, client)
}

pub fn trust(cluster: &Cluster, keys: &[SigningKey]) {
    std::fs::write(cluster.scratch.path().join("jwks.json"), key_set(keys)).unwrap();
    cluster.run(&format!("{AUTH} jwks.json"));
}

pub fn set_secret(cluster: &Cluster, name: &str, value: &str) {
    let path = cluster.scratch.path().join("secret");
    std::fs::write(&path, value).unwrap();
    let printed = succeeds(cluster.command(&format!("secret club {name}")).stdin(File::open(path).unwrap()));
    assert_eq!(printed, "");
}

fn bearing(client: &Client, bearer: String) -> Client {
    Client { key: bearer, ..client.stranger() }
}

fn signed_in(client: &Client, user: &str, claims: Value) -> Client {
    bearing(client, ONE.token(user, claims))
}

/// The status of a call for users, which must be the same at each of the client's gateways.
#[track_caller]
pub fn status_everywhere(client: &Client, key: SigningKey) -> u16 {
    let user = bearing(client, key.token("ada", json!({})));
    let at = |gateway: &String| {
        Client { gateways: vec![gateway.clone()], ..user.clone() }.call("user", json!({})).status
    };
    let statuses = Vec::from_iter(client.gateways.iter().map(at));
    assert!(statuses.iter().all(|&status| status == statuses[0]), "{statuses:?}");
    statuses[0]
}
