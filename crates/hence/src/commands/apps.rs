//! Changes to an app, or to the settings that all apps share.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hence_lattice::Text;
use hence_wire::map::{CodeId, Manifest};
use hence_wire::message::admin::{Declined, Edit};
use hence_wire::message::invoke::Bundle;

use super::indexes;
use crate::cluster::{Cluster, Tuning, app_named};
use crate::terminal::{print, spinner, table};
use hence_wire::{advice, index};

/// Deploys FOLDER/index.ts and what it imports, as the app named after the folder
#[derive(clap::Args)]
pub struct Deploy {
    folder: PathBuf,
    #[command(flatten)]
    consent: Consent,
}

/// The losses that a deploy or a rollback may cause.
#[derive(clap::Args)]
struct Consent {
    // Off by default, as the deploy that it lets through hides or destroys data. Give it only for a family whose old
    // data you no longer need. It has no gain to measure. See journal/what-a-deploy-may-change.md.
    /// Goes ahead though this family changes its kind, which hides its data, or is a feed that will
    /// keep less, which destroys entries. May be repeated
    #[arg(long, value_name = "FAMILY")]
    allow_loss: Vec<String>,
}

impl Consent {
    fn families(self) -> Vec<Text> {
        self.allow_loss.into_iter().map(Text::from).collect()
    }
}

impl Deploy {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let (app, purpose) =
            (app_in(&self.folder)?, Purpose::Serving { allow_loss: self.consent.families() });
        let code = super::bundle::bundle(&self.folder)?;
        deploy(cluster, &app, code, purpose).map(print)
    }
}

pub fn app_in(folder: &Path) -> Result<String> {
    let shown = folder.display();
    ensure!(!folder.is_file(), "{shown} is a file; give the app's folder");
    ensure!(folder.is_dir(), "there is no folder {shown}; `hence new` makes an app");
    named_after(folder, "rename it, or give the folder that has the app")
}

/// The name that an app in `folder` has, or would have.
pub fn named_after(folder: &Path, advice: &str) -> Result<String> {
    // A link's own name counts, but `..` has none.
    let path = if folder.file_name().is_some() { folder.to_owned() } else { folder.canonicalize()? };
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    ensure!(
        is_an_apps_name(&name),
        "an app is named after its folder, and {name:?} is not letters and digits joined by - or _; {advice}"
    );
    Ok(name.into())
}

fn is_an_apps_name(name: &str) -> bool {
    let fits_a_url = name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_.".contains(letter));
    fits_a_url && !name.starts_with('-') && !matches!(name, "" | "." | "..")
}

/// Why an app is deployed.
pub enum Purpose {
    /// By `hence deploy`, which may lose the data of these families.
    Serving { allow_loss: Vec<Text> },
    /// By `hence dev`, which shows more of what functions print. A save is no consent to lose data: the edit may be half made,
    /// and the cluster a real one.
    Developing,
}

/// Says what was deployed.
pub fn deploy(cluster: &Cluster, app: &str, code: (Bundle, Manifest), purpose: Purpose) -> Result<String> {
    let _spinner = spinner(format!("Deploying {app}"));
    let (mut bundle, mut manifest) = code;
    let before = cluster.controllers_map()?;
    if before.level == hence_wire::level::Level::FIRST {
        hence_wire::route::Routes::check_for_level_1(manifest.functions.keys())
            .map_err(anyhow::Error::msg)?;
    }
    manifest.namespace = before.deletions.namespace_for(app);
    indexes::keep_unchanged(cluster, &before, app, &mut manifest);
    bundle.manifest = Some(manifest.clone());
    bundle.is_for_dev = matches!(purpose, Purpose::Developing);
    let allow_loss = match purpose {
        Purpose::Serving { allow_loss } => allow_loss,
        Purpose::Developing => Vec::new(),
    };
    let functions = manifest.functions.keys().map(|name| name.as_str()).filter(|it| !index::is_reserved(it));
    let (functions, next) = (functions.collect::<Vec<_>>().join(", "), manifest.clone());
    let edit = Edit::Deploy { app: app.into(), bundle: Arc::new(bundle), manifest, allow_loss };
    let (map, built) = indexes::switch_code(cluster, &before, app, &next, &[], edit)?;
    let deployed = app_named(&map, app)?;
    indexes::rewound::announce(app, deployed);
    let mut report = format!("Deployed {app} {}: {functions}", short(deployed.code));
    if deployed.routes().next().is_some()
        && let Ok(urls) = cluster.status().and_then(|status| super::routes::urls(&status, app))
    {
        report += &match urls.first() {
            Some(url) => format!("\nIts routes are at {url}"),
            None => format!("\nTo serve its routes, run `hence routes {app} --add-host HOST`"),
        };
    }
    report.extend(built.iter().map(|line| format!("\n{line}")));
    for name in hence_control::dropped_families(deployed) {
        report += &format!(
            "\nIt no longer declares {name}, whose data stays until `{}`",
            advice::delete(app, Some(name))
        );
    }
    Ok(report)
}

pub fn short(code: CodeId) -> String {
    format!("{:08x}", code.0 >> 96)
}

/// Goes back to the app's previous deploy. Its state stays as it is
#[derive(clap::Args)]
pub struct Rollback {
    app: String,
    #[command(flatten)]
    consent: Consent,
}

impl Rollback {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let before = cluster.status()?.map;
        let app = app_named(&before, &self.app)?;
        let (from, to) = (app.code, app.earlier.last().map(|deploy| deploy.code));
        let edit =
            Edit::Rollback { app: self.app.as_str().into(), from, allow_loss: self.consent.families() };
        ensure!(
            app.earlier.last().is_none_or(|it| !it.manifest.functions.is_empty()),
            "there is no earlier deploy to go back to"
        );
        let next = app.earlier.last().map_or(&app.manifest, |deploy| &deploy.manifest);
        let changed = indexes::changed_by_rollback(cluster, &before, app);
        let (map, built) = indexes::switch_code(cluster, &before, &self.app, next, &changed, edit)?;
        let now = app_named(&map, &self.app)?.code;
        ensure!(
            Some(now) == to,
            "another command changed {} meanwhile, and it now runs {}",
            self.app,
            short(now)
        );
        print(format!("{} went back from {} to {}", self.app, short(from), short(now)));
        built.into_iter().for_each(print);
        Ok(())
    }
}

/// Forgets the deploys that an app could roll back to, which frees their room in the registry
#[derive(clap::Args)]
pub struct Prune {
    app: String,
}

impl Prune {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        cluster.edit(Edit::Prune { app: self.app.as_str().into() })?;
        print(format!("{} has only its current deploy", self.app));
        Ok(())
    }
}

/// Bounds how many executors an app has. Between the bounds they follow the load
#[derive(clap::Args)]
pub struct Scale {
    app: String,
    // It is 0 by default, so that an idle app costs no process. With more, no call waits for a start: such a call took
    // a median of 6.0 ms (docs/internals/scaling.md). Raise it before a sudden load: a step from 1,600 to 16,000 requests/s on
    // one executor had a p99 of 193 ms in its first second. The same step with a higher minimum was not measured. See
    // journal/scaling-by-cpu-time.md.
    /// With 0, an idle app has none, and the next call starts one
    #[arg(long, value_name = "N")]
    min: Option<u32>,
    /// With 0, calls are refused as retryable
    #[arg(long, value_name = "N")]
    max: Option<u32>,
    /// How many seconds the last executor outlives the last call
    #[arg(long, value_name = "N")]
    idle_s: Option<u32>,
    /// With --max 0, stops an app that has yet to be deployed. A cluster's first app does not need it
    #[arg(long, requires = "max")]
    new: bool,
}

impl Scale {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let Scale { app, min, max, idle_s, new } = self;
        let idle = idle_s.map(|seconds| Duration::from_secs(seconds.into()));
        let map = cluster.status()?.map;
        let before = map.apps.get(app.as_str()).map(|it| it.scale);
        if before.is_none() && max == Some(0) && min.is_none_or(|min| min == 0) {
            // A mistyped name must not pass for the stop of an app that goes on serving.
            ensure!(
                new || map.apps.is_empty(),
                "there is no app named {app}. To stop one before its first deploy, give --new"
            );
            make_blank(cluster, &app)?;
        }
        let was_stopped = before.is_some_and(|it| it.max == 0);
        let map = cluster.edit(Edit::Scale { app: app.as_str().into(), min, max, idle })?;
        let scale = app_named(&map, &app)?.scale;
        print(format!("{app} is to have {} to {} executors", scale.min, scale.max));
        if was_stopped && scale.max > 0 && indexes::imports::allow_builds(&map, &app) {
            indexes::build(cluster, &app).context("the app is started")?.into_iter().for_each(print);
        }
        Ok(())
    }
}

/// Makes an app that has no code, unless a deploy has made it meanwhile.
fn make_blank(cluster: &Cluster, app: &str) -> Result<()> {
    ensure!(
        is_an_apps_name(app),
        "there is no app {app:?}, and a name is letters and digits joined by - or _"
    );
    let namespace = cluster.controllers_map()?.deletions.namespace_for(app);
    let manifest = Manifest { namespace, ..Manifest::default() };
    let bundle = Arc::new(Bundle { manifest: Some(manifest.clone()), ..Bundle::of("") });
    let map = cluster.edit(Edit::Deploy { app: app.into(), bundle, manifest, allow_loss: Vec::new() })?;
    if app_named(&map, app)?.manifest.functions.is_empty() {
        eprintln!(
            "There was no app {app}. It now exists with no functions, and stays stopped when you deploy it"
        );
    }
    Ok(())
}

/// Shows the cluster's settings, after changing those that are given
#[derive(clap::Args)]
pub struct Settings {
    #[command(flatten)]
    tuning: Tuning,
}

impl Settings {
    pub fn run(self, cluster: &Cluster) -> Result<()> {
        let flags = Tuning::flags(&tune(cluster, &self.tuning)?);
        table(&flags.into_iter().map(|(flag, value)| vec![flag, value]).collect::<Vec<_>>());
        Ok(())
    }
}

pub fn tune(cluster: &Cluster, tuning: &Tuning) -> Result<hence_wire::Settings> {
    let mut from = cluster.status()?.map.settings.clone();
    while *tuning != Tuning::default() {
        let to = tuning.applied_to(from.clone())?;
        let Err(error) = cluster.edit(Edit::Settings { from: from.clone().into(), to: to.clone().into() })
        else {
            return Ok(to);
        };
        if error.downcast_ref() != Some(&Declined::Invalid(hence_control::SETTINGS_CHANGED.into())) {
            return Err(error);
        }
        // Another command has changed some setting meanwhile.
        from = cluster.status()?.map.settings.clone();
    }
    Ok(from)
}

#[cfg(test)]
mod tests {
    use hence_wire::message::admin::{Command, Reply};

    use super::*;
    use crate::cluster::tests::with_controller;

    #[test]
    fn a_change_of_settings_whose_controller_falls_silent_has_an_unknown_outcome() {
        let mut is_gone = false;
        let answer = move |command, status| {
            is_gone |= matches!(command, Command::EditOnce(..));
            if is_gone { Err(Declined::NotNow("stopping".into())) } else { Ok(Reply::Status(status)) }
        };
        let tuning: Tuning = serde_json::from_str(r#"{"cache_mb": 64}"#).unwrap();
        let error = with_controller(answer, |cluster| tune(cluster, &tuning)).unwrap_err();
        assert!(error.to_string().contains("outcome unknown"), "{error}");
    }
}
