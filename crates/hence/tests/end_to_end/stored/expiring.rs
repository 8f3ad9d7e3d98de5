//! Keys whose expiries were waiting in a folder, a backup or an export keep their dates, in every kind of family.

use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};

use self::Date::{Far, Soon, Undated};
use crate::harness::{Client, Cluster, eventually};

const SOURCE: &str = include_str!("../../apps/expiring/index.ts");
/// The second has since been deployed with code that sets no dates.
pub const APPS: [&str; 2] = ["expiring", "forgetful"];
/// The first round's keys are in the stores' files, and the second's only in the ledgers' logs.
pub const ROUNDS: [&str; 2] = ["folded", "logged"];
/// In the year 2200.
const FAR_MS: u64 = 7_258_118_400_000;

#[derive(Clone, Copy)]
enum Date {
    Undated,
    /// It has passed whenever the archive is opened.
    Soon,
    Far,
}

/// One request: the number that it writes, unless that is 0, and the date that it asks for.
type Step = (i32, Date);
const CLEAR: Step = (0, Undated);

/// Each id, its requests, and the numbers that it holds in the end.
const HISTORIES: [(&str, &[Step], &[i32]); 13] = [
    ("undated", &[(1, Undated)], &[1]),
    ("past", &[(1, Soon)], &[]),
    ("future", &[(1, Far)], &[1]),
    ("only a date", &[(0, Far)], &[]),
    ("renewed", &[(1, Soon), (2, Far)], &[1, 2]),
    ("renewed with no write", &[(1, Soon), (0, Far)], &[1]),
    ("renewed too little", &[(1, Soon), (2, Soon)], &[]),
    ("shortened", &[(1, Far), (2, Soon)], &[]),
    ("cancelled", &[(1, Soon), CLEAR, (2, Undated)], &[2]),
    ("written before a past date", &[(1, Soon), (2, Undated)], &[]),
    ("written before a future date", &[(1, Far), (2, Undated), (3, Far)], &[1, 2, 3]),
    (ENDED[0], &[(2, Undated)], &[2]),
    (ENDED[1], &[(2, Far)], &[2]),
];
/// These ids had already expired once.
const ENDED: [&str; 2] = ["begun again", "begun again with a date"];

pub fn deploy(cluster: &Cluster, app: &str) -> Client {
    let lines = SOURCE.lines().filter(|line| app == APPS[0] || !line.contains("clear"));
    cluster.deploy(&cluster.write_app(app, &Vec::from_iter(lines).join("\n")))
}

fn write(client: &mut Client, id: &str, (n, date): Step, soon_ms: u64) {
    let at = match date {
        Undated => 0,
        Soon => SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64 + soon_ms,
        Far => FAR_MS,
    };
    client.call("step", json!({"id": id, "n": n, "at": at})).ok();
}

/// What `read` gives for an id that holds these numbers, which were written in rising order.
fn holding(numbers: &[i32]) -> Value {
    json!([
        numbers.last(),
        Vec::from_iter(numbers.last()),
        numbers.iter().sum::<i32>(),
        numbers.first().map(|n| -n),
        Vec::from_iter(numbers.iter().map(i32::to_string)),
        Vec::from_iter(numbers.iter().map(|n| (n.to_string(), n))),
        Vec::from_iter(numbers.iter().rev()),
    ])
}

/// Deploys an app for a recording, lets some keys expire, and then pauses its jobs.
pub fn begin(cluster: &Cluster, app: &str) -> Client {
    let mut client = cluster.deploy(&cluster.write_app(app, SOURCE));
    for id in ROUNDS.iter().flat_map(|round| ENDED.map(|id| format!("{round}, {id}"))) {
        write(&mut client, &id, (1, Soon), 500);
        eventually("it expires", || (client.call("read", json!(id)).ok() == holding(&[])).then_some(()));
    }
    cluster.run(&format!("jobs {app} --pause"));
    client
}

pub fn write_round(client: &mut Client, round: &str, soon_ms: u64) {
    for (id, steps, _) in HISTORIES {
        steps.iter().for_each(|&step| write(client, &format!("{round}, {id}"), step, soon_ms));
    }
}

#[track_caller]
pub fn assert_dates_are_kept(app: &str, client: &mut Client) {
    client.call("step", json!({"id": "since", "n": 1})).ok();
    for round in ROUNDS {
        for (id, _, numbers) in HISTORIES {
            let id = format!("{round}, {id}");
            assert_eq!(client.call("read", json!(id)).ok(), holding(numbers), "{app}: {id}");
            // A new write brings nothing back, and no old date wipes it.
            write(client, &id, (9, Undated), 0);
            let numbers = [numbers, &[9]].concat();
            assert_eq!(client.call("read", json!(id)).ok(), holding(&numbers), "{app}: {id}, written again");
        }
    }
}
