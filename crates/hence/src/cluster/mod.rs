//! A cluster's folder: how to find it, and the right to talk to it.
//!
//! ```text
//! cluster.json      its name, its registry and, if it is local, its nodes
//! credentials/      its certificates, if it uses TLS
//! controllers.json  where they last were, for when the registry is down
//! keys/  session    what `hence call` needs to act as one client
//! ```
//!
//! A local cluster keeps its nodes' folders, logs and registry here too. One on many machines does
//! not, and each machine and operator has a copy of the folder.

mod controllers;
mod credentials;
mod errand;
mod health;
#[cfg(test)]
pub mod tests;
mod tuning;

use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use wire::Address;
use wire::map::{App, Map, NodeId, Role};

pub use controllers::ask;
pub use credentials::Credentials;
pub use health::{
    complaints, lost_keys, mixed_builds, obstacle_to_serving, obstacle_to_writing, stuck_roles, warnings,
};
pub use tuning::Tuning;

use crate::local::Plan;

/// Builds of format 1 know nothing of the marks in data folders, and would delete what they cannot read.
/// Those of format 2 ran a local cluster's agents on its controllers' nodes.
const FORMAT: u32 = 3;
const DESCRIPTION: &str = "cluster.json";
const CONTROLLERS: &str = "controllers.json";

pub struct Cluster {
    pub dir: PathBuf,
    pub description: Description,
    pub tls: Option<net::Tls>,
}

#[derive(Serialize, Deserialize)]
pub struct Description {
    format: u32,
    /// Random, so that clusters can share an etcd.
    pub name: String,
    /// `None` for the one embedded in the folder.
    pub etcd: Option<Etcd>,
    /// These two matter only until the cluster has a map.
    pub ledgers: u16,
    pub tuning: Tuning,
    pub local: Option<Plan>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Etcd {
    /// Whether it speaks TLS with the cluster's own certificates.
    pub tls: bool,
    pub members: Vec<(String, u16)>,
}

impl Description {
    pub fn new(etcd: Option<Etcd>, ledgers: u16, tuning: Tuning, local: Option<Plan>) -> Description {
        Description { format: FORMAT, name: crate::random_hex::<8>(), etcd, ledgers, tuning, local }
    }
}

impl Cluster {
    pub fn exists(dir: &Path) -> bool {
        dir.join(DESCRIPTION).exists()
    }

    pub fn described(dir: &Path, description: Description) -> Result<Cluster> {
        Ok(Cluster { dir: dir.to_owned(), description, tls: Credentials::of(dir).tls()? })
    }

    pub fn open(dir: &Path) -> Result<Cluster> {
        let Some(description) = read_json::<Description>(&dir.join(DESCRIPTION))? else {
            bail!(
                "there is no cluster in {}; start one with `hence up`, or name its folder with --dir",
                dir.display()
            );
        };
        ensure!(
            description.format == FORMAT,
            "{} was made by another version of hence; use that one",
            dir.display()
        );
        Cluster::described(dir, description)
    }

    pub fn save(&self) -> Result<()> {
        write_json(&self.dir.join(DESCRIPTION), &self.description)
    }

    pub fn credentials(&self) -> Credentials {
        Credentials::of(&self.dir)
    }

    pub fn registry(&self) -> Result<Box<dyn registry::Backend>> {
        let location = match &self.description.etcd {
            None => registry::Location::File(self.dir.join("registry")),
            Some(etcd) => registry::Location::Etcd(registry::EtcdConfig {
                endpoints: etcd.members.iter().map(|(host, port)| format!("{host}:{port}")).collect(),
                cluster: self.description.name.clone(),
                tls: etcd.tls.then(|| self.credentials().paths()),
            }),
        };
        registry::open(&location).context("cannot open the registry")
    }

    /// The map of a cluster that has just been made.
    pub fn first_map(&self, nodes: Vec<wire::map::Node>) -> Result<Map> {
        let settings = self.description.tuning.applied_to(wire::Settings::default())?;
        Ok(control::found(crate::random(), settings, self.description.ledgers.into(), nodes))
    }

    pub fn connect(&self, address: Address) -> Result<net::Client> {
        Ok(net::Client::new(address, self.tls.clone())?)
    }

    /// Where the controllers are, or were when this folder last heard.
    pub fn controllers(&self) -> Vec<Address> {
        match &self.description.local {
            Some(plan) => {
                plan.nodes(&self.dir).filter_map(|node| node.roles.get(&Role::Controller).copied()).collect()
            }
            None => read_json(&self.dir.join(CONTROLLERS)).ok().flatten().unwrap_or_default(),
        }
    }

    pub fn remember_controllers(&self, map: &Map) {
        let controllers = controllers_in(map);
        if self.description.local.is_none() && controllers != self.controllers() {
            // The folder may be read-only. Then the registry is asked each time.
            let _ = write_json(&self.dir.join(CONTROLLERS), &controllers);
        }
    }
}

impl std::str::FromStr for Etcd {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Etcd> {
        let Some((scheme @ ("etcd" | "etcds"), members)) = text.split_once("://") else {
            bail!("write it as etcd://HOST:PORT,HOST:PORT or, for TLS, etcds://HOST:PORT,HOST:PORT");
        };
        let member = |member: &str| {
            let member = member.rsplit("://").next().unwrap_or(member);
            let (host, port) = member.rsplit_once(':').unwrap_or((member, "2379"));
            Ok((host.to_owned(), port.parse().with_context(|| format!("{port} is not a port"))?))
        };
        Ok(Etcd { tls: scheme == "etcds", members: members.split(',').map(member).collect::<Result<_>>()? })
    }
}

pub fn controllers_in(map: &Map) -> Vec<Address> {
    map.with_role(Role::Controller).map(|(_, address)| address).collect()
}

pub fn node_named(map: &Map, name: &str) -> Result<NodeId> {
    let found = map.nodes.iter().find(|(_, node)| node.name == name);
    Ok(*found.with_context(|| format!("there is no node {name}; `hence status` lists them"))?.0)
}

pub fn app_named<'a>(map: &'a Map, name: &str) -> Result<&'a App> {
    map.apps
        .get(name)
        .with_context(|| format!("there is no app {name}; deploy it with `hence deploy FOLDER`"))
}

/// `None` if there is no such file.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => (|| anyhow::Ok(serde_json::from_slice(&read?)?))()
            .with_context(|| format!("cannot read {}", path.display())),
    }
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write_file(path, &serde_json::to_string_pretty(value)?)
}

/// Durably, all at once, and for its owner's eyes only.
pub fn write_file(path: &Path, text: &str) -> Result<()> {
    let write = || -> std::io::Result<()> {
        let folder = path.parent().expect("a file's path");
        std::fs::create_dir_all(folder)?;
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        std::fs::File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
