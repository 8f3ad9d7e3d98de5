//! The console: the page in `console/`, and the commands behind it.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;

use anyhow::{Context, Result};
use hence_wire::auth::Access;
use hence_wire::map::App;
use hence_wire::message::admin::Status;
use hence_wire::route;

use super::web::{self, Request, Response};
use crate::cluster::{Cluster, write_file};
use crate::commands::{Call, Report, State, Tail, Top};
use crate::terminal::print;

/// In the cluster's folder. Deleting it revokes the key.
const KEY: &str = "keys/.console";
/// The most that the page is sent at a time.
const LOG_LINES: usize = 200;

/// Prints the address of the console, with the operator's key. For a cluster on many machines, serves it
#[derive(clap::Args)]
pub struct Console {
    /// Serve it from this command, on this port of the loopback address
    #[arg(long)]
    port: Option<u16>,
}

impl Console {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let path = cluster.dir.join(KEY);
        if !path.exists() {
            write_file(&path, &crate::random_hex::<20>())?;
        }
        let key = std::fs::read_to_string(path)?;
        let announce = |address| print(format!("http://{address}/#{key}"));

        if let (Ok(local), None) = (crate::local::Local::of(cluster), self.port) {
            let is_running = |node: &&_| matches!(local.condition(node), crate::local::Condition::Running(_));
            let node =
                local.plan.nodes.iter().find(is_running).context("no node is running; see `hence up`")?;
            announce(local.plan.watch_address(node));
            return Ok(());
        }
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, self.port.unwrap_or(0)));
        let (listener, dir) =
            (listener.context("cannot listen; choose another --port")?, cluster.dir.clone());
        announce(listener.local_addr()?);
        eprintln!("Press Ctrl-C to stop.");
        web::serve(listener, move |request| answer(request, &dir));
        Ok(())
    }
}

#[derive(serde::Serialize)]
struct Overview<'a> {
    #[serde(flatten)]
    report: Report,
    /// The functions that each app's key can call, and whether each needs a user.
    callable: BTreeMap<&'a str, BTreeMap<&'a str, bool>>,
}

impl<'a> From<&'a Status> for Overview<'a> {
    fn from(status: &'a Status) -> Overview<'a> {
        let callable = |app: &'a App| {
            let all = app.manifest.functions.iter();
            all.filter(|(name, it)| it.access != Access::Internal && route::parts(name).is_none())
                .map(|(name, it)| (name.as_str(), it.access == Access::User))
                .collect()
        };
        Overview {
            report: Report::from(status).for_people(),
            callable: status.map.apps.iter().map(|(name, app)| (name.as_str(), callable(app))).collect(),
        }
    }
}

macro_rules! page {
    ($name:literal, $kind:literal) => {
        Response::new(
            200,
            concat!($kind, "; charset=utf-8"),
            include_str!(concat!("../../../../console/", $name)),
        )
    };
}

pub fn answer(request: &Request, dir: &Path) -> Response {
    let command: fn(&Cluster, &[u8]) -> Result<String> = match request.path.as_str() {
        _ if !request.from_loopback => {
            return Response::text(403, "For the console, run `hence console` on your own machine.");
        }
        "/" => return page!("index.html", "text/html"),
        "/console.css" => return page!("console.css", "text/css"),
        "/console.js" => return page!("console.js", "text/javascript"),
        "/functions.js" => return page!("functions.js", "text/javascript"),
        "/page.js" => return page!("page.js", "text/javascript"),
        "/plot.js" => return page!("plot.js", "text/javascript"),
        // Only from controllers. A node that opened and closed the file of presences would lose its own.
        "/api/status" => |cluster, _| Ok(serde_json::to_string(&Overview::from(&cluster.status()?))?),
        "/api/state" => |cluster, body| {
            let shown = serde_json::from_slice::<State>(body)?.read(cluster)?;
            Ok(format!(r#"{{"found":{},"has_more":{}}}"#, shown.json, shown.has_more))
        },
        "/api/call" => |cluster, body| serde_json::from_slice::<Call>(body)?.send(cluster),
        "/api/top" => {
            |cluster, body| Ok(serde_json::to_string(&serde_json::from_slice::<Top>(body)?.read(cluster)?)?)
        }
        "/api/logs" => |cluster, body| {
            let mut tail: Tail = serde_json::from_slice(body)?;
            let lines = tail.more(cluster);
            Ok(serde_json::json!({ "lines": lines[lines.len().saturating_sub(LOG_LINES)..], "tail": tail })
                .to_string())
        },
        _ => return Response::text(404, "There are /, /metrics, /health/live and /health/ready."),
    };
    // Hashes are compared in constant time.
    let key = std::fs::read(dir.join(KEY)).ok().filter(|key| !key.is_empty());
    if key.map(|key| blake3::hash(&key)) != Some(blake3::hash(request.bearer.as_bytes())) {
        return Response::text(
            401,
            "This needs the operator's key. Open the address that `hence console` prints.",
        );
    }
    match Cluster::open(dir).and_then(|cluster| command(&cluster, &request.body)) {
        Ok(json) => Response::new(200, "application/json", json),
        Err(error) => Response::text(422, &format!("{error:#}")),
    }
}
