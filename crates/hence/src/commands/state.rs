//! Looking at an app's state, straight from the stores.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use hence_causal::Signer;
use hence_lattice::{Family, Key, Kind, Selector, Value};
use hence_wire::message::admin::Status;
use hence_wire::message::read::Want;
use serde_json::json;

use super::call::SESSION;
use super::scans::check_snapshot;
use crate::cluster::{Cluster, app_named};
use crate::terminal::{print, table, wait};

const CATCH_UP: Duration = Duration::from_secs(10);

/// Lists an app's families, lists a family's ids, or prints one value as JSON
#[derive(clap::Args, serde::Deserialize)]
pub struct State {
    app: String,
    /// Leave it out to list the families
    family: Option<String>,
    /// Leave it out to list the ids
    id: Option<String>,
    /// The most ids, members, fields or entries to show
    #[arg(long, value_name = "N", default_value_t = 100)]
    limit: u32,
}

pub struct Shown {
    pub json: String,
    /// Whether the limit has left some out.
    pub has_more: bool,
}

impl State {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let (has_family, has_id) = (self.family.is_some(), self.id.is_some());
        let (app, limit) = (self.app.clone(), self.limit);
        let Shown { json, has_more } = self.read(cluster)?;
        if !has_family {
            let families: BTreeMap<String, String> = serde_json::from_str(&json)?;
            let map = cluster.status()?.map;
            let dropped = hence_control::dropped_families(app_named(&map, &app)?).map(|name| {
                (
                    name.to_string(),
                    format!("dropped, and kept until `{}`", hence_wire::advice::delete(&app, Some(name))),
                )
            });
            table(&Vec::from_iter(families.into_iter().chain(dropped).map(|(name, kind)| vec![name, kind])));
        } else if !has_id {
            serde_json::from_str::<Vec<String>>(&json)?.iter().for_each(print);
        } else {
            print(json);
        }
        if has_more {
            eprintln!("There are more than these {limit}: give a higher --limit, or see `hence export`");
        }
        Ok(())
    }

    /// The families with their kinds, a family's ids, or a value, as JSON.
    pub fn read(self, cluster: &Cluster) -> Result<Shown> {
        let (State { app, family, id, limit }, status) = (self, status_after_calls(cluster)?);
        let deployed = app_named(&status.map, &app)?;
        let families = &deployed.manifest.families;
        let Some(name) = family else {
            let kinds = families
                .iter()
                .filter(|(name, _)| {
                    !hence_jobs::Hidden::has_name(name) && !hence_wire::index::is_reserved(name)
                })
                .map(|(name, family)| (name.as_str(), format!("{:?}", family.kind).to_lowercase()));
            return Ok(Shown { json: serde_json::Value::from_iter(kinds).to_string(), has_more: false });
        };
        let declared = families.get(name.as_str()).map(|family| (family.kind, family.order));
        let (kind, order) =
            declared.with_context(|| format!("there is no family {name}; `hence state {app}` lists them"))?;
        let family = Family::new(status.map.namespace(&app), &name, kind);
        let failed = |why: String| anyhow!("{why}; see `hence status`");

        let one_more = limit.saturating_add(1);
        let Some(id) = id else {
            let list = hence_store::List::new(&status, family, one_more as usize);
            let mut ids = cluster.run(list, |machine| machine.outcome())?.map_err(failed)?;
            let has_more = ids.len() > limit as usize;
            ids.truncate(limit as usize);
            return Ok(Shown { json: json!(ids).to_string(), has_more });
        };
        let selector = match kind {
            Kind::Set | Kind::Map => Selector::Page { after: None, limit: one_more },
            Kind::Feed => Selector::Newest(one_more, order),
            _ => Selector::Whole,
        };
        let want = Want { key: Key { family, id: id.into() }, selector };
        let value = &look_up(cluster, &status, vec![want])?.remove(0).at(status.frontier);
        let json = to_json(value, limit);
        Ok(Shown { has_more: json != to_json(value, one_more), json })
    }
}

/// Reads at the frontier of a status.
pub fn look_up(cluster: &Cluster, status: &Status, wants: Vec<Want>) -> Result<Vec<Value>> {
    check_snapshot(status)?;
    cluster
        .run(hence_store::Lookup::of_all(status, wants), |machine| machine.values())?
        .map_err(|why| anyhow!(why))
}

/// A status whose frontier has passed all that `hence call` has seen and written from this folder.
pub fn status_after_calls(cluster: &Cluster) -> Result<Status> {
    let tokens = crate::cluster::read_file(&cluster.dir.join(SESSION))?.unwrap_or_default();
    let mut status = cluster.status()?;
    let seen = Signer::new(&status.map.secret).read(tokens.as_bytes()).unwrap_or_default().view.ceiling();
    let obstacle = |status: &Status| {
        let behind = (status.frontier < seen).then(|| "the frontier is behind `hence call`".into());
        check_snapshot(status).err().map(|why| why.to_string()).or(behind)
    };
    wait("Catching up", CATCH_UP, || {
        if obstacle(&status).is_some() {
            status = cluster.status()?;
        }
        Ok(obstacle(&status))
    })?;
    Ok(status)
}

/// What is stored is copied as it is. A parser here would refuse some of what JavaScript writes, such as half a character.
fn to_json(value: &Value, limit: u32) -> String {
    let array = |items: Vec<&str>| format!("[{}]", items.join(","));
    match value {
        Value::Dated(_) => unreachable!("its date has been judged"),
        Value::Register(held) => held.as_deref().unwrap_or("null").into(),
        Value::Versions(versions) => array(versions.values().map(|json| &**json).collect()),
        Value::Counter(count) => count.to_number().to_string(),
        Value::Max(held) => held.map_or("null".into(), |held| held.to_string()),
        Value::Set(set) => json!(Vec::from_iter(set.page(None, limit).map(|(member, _)| member))).to_string(),
        Value::Map(map) => {
            let fields = map.page(None, limit).map(|(field, value)| format!("{}:{value}", json!(field)));
            format!("{{{}}}", Vec::from_iter(fields).join(","))
        }
        Value::Feed(feed) => array(feed.held().take(limit as usize).collect()),
    }
}
