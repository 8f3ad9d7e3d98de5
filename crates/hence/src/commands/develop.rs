//! Starting an app, and the loop of saving a file and seeing what it does.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use hence_wire::message::admin::Declined;
use hence_wire::message::invoke::Bundle;
use itertools::Itertools;

use super::apps::{Purpose, app_in, deploy, named_after};
use super::indexes::CodeIsLive;
use super::logs::Tail;
use super::up::{Up, down};
use crate::cluster::{Cluster, DevLock};
use crate::local::Local;
use crate::terminal::{catch_interrupts, interrupted, print, shell_word, unless_interrupted};

/// Between tries of a deploy that the cluster could not take.
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Makes a folder with a small typed app in it
#[derive(clap::Args)]
pub struct New {
    /// The app is named after it
    folder: PathBuf,
    /// Makes a chat room with a React page, in its folder `web`
    #[arg(long)]
    react: bool,
}

impl New {
    pub fn run(self) -> Result<()> {
        let shown = self.folder.display();
        ensure!(!self.folder.exists(), "{shown} exists already; choose another name");
        let app = named_after(&self.folder, "choose another name")?;
        let common = [
            ("tsconfig.json", include_str!("../../template/tsconfig.json")),
            ("hence.d.ts", hence_bundler::DECLARATIONS),
            (".gitignore", ".hence\nnode_modules\nweb/dist\n"),
        ];
        let own: &[_] = if self.react {
            &[
                ("index.ts", include_str!("../../template/react/index.ts")),
                ("web/index.html", include_str!("../../template/react/web/index.html")),
                ("web/main.tsx", include_str!("../../template/react/web/main.tsx")),
                ("web/tsconfig.json", include_str!("../../template/react/web/tsconfig.json")),
            ]
        } else {
            &[("index.ts", include_str!("../../template/index.ts"))]
        };
        for (name, text) in common.iter().chain(own) {
            let path = self.folder.join(name);
            path.parent()
                .map_or(Ok(()), std::fs::create_dir_all)
                .with_context(|| format!("cannot make {shown}"))?;
            std::fs::write(path, text.replace("APP_NAME", &app))?;
        }
        let folder = shell_word(&self.folder);
        print(format!("Made {shown}. Run it with `hence dev {folder}`, then from another terminal:"));
        if self.react {
            print("  npm install react react-dom vite @types/react @types/react-dom");
            print(format!("  npx vite {}", shell_word(&self.folder.join("web"))));
            print(
                "The page imports Hence's npm package, which this project must have installed from its file.",
            );
        } else {
            print(format!("  hence call {app} visit '{{\"name\": \"Ada\"}}'"));
        }
        Ok(())
    }
}

/// Deploys an app at every save and shows what it prints, on a cluster that it starts if need be
///
/// While it runs, it also shows the text that a request logs after it has read a secret.
#[derive(clap::Args)]
pub struct Dev {
    #[arg(default_value = ".")]
    folder: PathBuf,
    /// The gateway's port [default: as before, or 7700]
    #[arg(long)]
    port: Option<u16>,
}

impl Dev {
    pub fn run(self, dir: &Path) -> Result<()> {
        let app = app_in(&self.folder)?;
        catch_interrupts();
        super::clock::follow_this_machine(dir);
        if let Some(cluster) = Cluster::open(dir).ok().filter(may_be_running) {
            return self.watch(&cluster, &app);
        }
        let (cluster, _started) = Up::small(dir, self.port).start(dir)?;
        self.watch(&cluster, &app).and(down(dir))
    }

    fn watch(&self, cluster: &Cluster, app: &str) -> Result<()> {
        let gateway = super::way::gateways(&cluster.status()?)?.swap_remove(0);
        print(format!(
            "Serving {gateway}/v1/apps/{app}/call/FUNCTION. `hence key {app}` prints a key; Ctrl-C stops."
        ));
        let (mut tail, mut deployed, mut imported) = (Tail::new(app), None, Vec::new());
        let (mut was_running, mut last_report) = (true, String::new());
        let mut failed_at: Option<Instant> = None;
        tail.more(cluster);
        let mut lock = None;
        while !interrupted() {
            lock = lock.or_else(|| DevLock::of(cluster, app).take());
            let is_running = may_be_running(cluster);
            if was_running && !is_running {
                print("The cluster has stopped. Start it with `hence up`, or run this command again.");
            }
            was_running = is_running;
            let paths = files_in(&self.folder, &cluster.dir).into_iter().chain(imported.clone());
            let sources = Some(BTreeMap::from_iter(paths.filter_map(with_last_change)));
            let is_saved = sources != deployed;
            if is_saved || failed_at.is_some_and(|then| then.elapsed() > RETRY_AFTER) {
                (deployed, failed_at) = (sources, None);
                let outcome = super::bundle::bundle(&self.folder).and_then(|code| {
                    imported = files_of(&code.0, &self.folder);
                    let (cluster, app) = (Cluster::open(&cluster.dir)?, app.to_owned());
                    let deployed =
                        unless_interrupted(move || deploy(&cluster, &app, code, Purpose::Developing));
                    deployed.unwrap_or(Ok(String::new())).inspect_err(|error| {
                        let is_refused = matches!(error.downcast_ref(), Some(Declined::Invalid(_)));
                        failed_at = (!is_refused && !error.is::<CodeIsLive>()).then(Instant::now);
                    })
                });
                match outcome {
                    Ok(report) => {
                        // A report's first line is always news. Its notes last from one save to the next.
                        let is_new = |line: &&str| !last_report.lines().skip(1).any(|note| note == *line);
                        report.lines().filter(is_new).for_each(print);
                        last_report = report;
                    }
                    Err(error) if error.is::<CodeIsLive>() => {
                        print(format!("Deployed {app}, but {}", error.chain().skip(1).join(": ")))
                    }
                    Err(error) if is_saved || failed_at.is_none() => {
                        print(format!("Not deployed: {error:#}"))
                    }
                    Err(_) => {}
                }
            }
            tail.more(cluster).iter().for_each(print);
            std::thread::sleep(Duration::from_millis(150));
        }
        Ok(())
    }
}

/// Only a local cluster's processes can be seen from here.
fn may_be_running(cluster: &Cluster) -> bool {
    Local::of(cluster).map_or(true, |local| local.is_running())
}

fn with_last_change(path: PathBuf) -> Option<(PathBuf, SystemTime)> {
    let changed = path.metadata().and_then(|metadata| metadata.modified()).ok()?;
    Some((path, changed))
}

/// Those that an app is made of, which may lie outside its folder, less its packages.
fn files_of(bundle: &Bundle, folder: &Path) -> Vec<PathBuf> {
    let names = bundle.modules.iter().filter_map(|module| module.name.split('?').next());
    names
        .filter(|name| !name.is_empty() && !name.contains("node_modules"))
        .map(|name| folder.join(name))
        .collect()
}

/// A change to `node_modules` shows in its lock file.
fn files_in(folder: &Path, cluster: &Path) -> Vec<PathBuf> {
    let mut found = Vec::new();
    for entry in std::fs::read_dir(folder).into_iter().flatten().flatten() {
        let (name, path) = (entry.file_name(), entry.path());
        if name.as_encoded_bytes().starts_with(b".") || name == "node_modules" {
            continue;
        } else if !entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            found.push(path);
        } else if path.canonicalize().ok() != cluster.canonicalize().ok() {
            found.extend(files_in(&path, cluster));
        }
    }
    found
}
