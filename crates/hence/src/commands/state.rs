//! Looking at an app's state, straight from the stores.

use anyhow::{Context, Result, anyhow};
use lattice::{Family, Key, Kind, Selector, Value};
use serde_json::json;
use wire::message::read::Want;

use crate::cluster::{Cluster, app_named};
use crate::terminal::{print, table};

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

impl State {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let listing = self.id.is_none();
        let text = |value: &serde_json::Value| value.as_str().unwrap_or_default().to_owned();
        match self.read(cluster)? {
            serde_json::Value::Object(families) if listing => {
                table(
                    &families.iter().map(|(name, kind)| vec![name.clone(), text(kind)]).collect::<Vec<_>>(),
                );
            }
            serde_json::Value::Array(ids) if listing => ids.iter().map(text).for_each(print),
            value => print(value),
        }
        Ok(())
    }

    /// The families with their kinds, a family's ids, or a value.
    pub fn read(self, cluster: &Cluster) -> Result<serde_json::Value> {
        let (State { app, family, id, limit }, status) = (self, cluster.status()?);
        let families = &app_named(&status.map, &app)?.manifest.families;
        let Some(name) = family else {
            return Ok(families
                .iter()
                .map(|(name, family)| (name.as_str(), format!("{:?}", family.kind).to_lowercase()))
                .collect());
        };
        let kind = families.get(name.as_str()).map(|family| family.kind);
        let kind =
            kind.with_context(|| format!("there is no family {name}; `hence state {app}` lists them"))?;
        let family = Family::new(&app, &name, kind);
        let failed = |why: String| anyhow!("{why}; see `hence status`");

        let Some(id) = id else {
            let ids = cluster
                .run(store::List::new(&status, family, limit as usize), |machine| machine.outcome())?;
            return Ok(json!(ids.map_err(failed)?));
        };
        let selector = match kind {
            Kind::Set | Kind::Map => Selector::Page { after: None, limit },
            Kind::Feed => Selector::Newest(limit),
            _ => Selector::Whole,
        };
        let want = Want { key: Key { family, id: id.into() }, selector };
        let value =
            cluster.run(store::Lookup::new(&status, want), |machine| machine.outcome())?.map_err(failed)?;
        Ok(to_json(&value, limit))
    }
}

fn to_json(value: &Value, limit: u32) -> serde_json::Value {
    let parse = |text: &str| serde_json::from_str(text).unwrap_or_else(|_| json!(text));
    let number = |number: f64| parse(&number.to_string());
    match value {
        Value::Register(held) => held.as_deref().map(parse).into(),
        Value::Versions(versions) => versions.values().map(|json| parse(json)).collect(),
        Value::Counter(count) => number(count.to_number()),
        Value::Max(held) => held.map(number).into(),
        Value::Set(set) => set.page(None, limit).map(|(member, _)| member.as_str()).collect(),
        Value::Map(map) => {
            map.page(None, limit).map(|(field, value)| (field.as_str(), parse(value))).collect()
        }
        Value::Feed(feed) => feed.newest(limit).map(parse).collect(),
    }
}
