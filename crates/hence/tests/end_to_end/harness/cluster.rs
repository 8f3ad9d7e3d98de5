use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use hence_ports::Ports;
use serde::Deserialize;
use tempfile::TempDir;

use super::{Client, eventually};

/// This build's program, unless `HENCE_TEST_PROGRAM` names another.
pub fn hence() -> Command {
    let program = std::env::var_os("HENCE_TEST_PROGRAM").unwrap_or(env!("CARGO_BIN_EXE_hence").into());
    let mut command = Command::new(program);
    command.env_remove("HENCE_DIR");
    // No test may reach a developer's own buckets.
    for (name, _) in std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"AWS_")) {
        command.env_remove(name);
    }
    command
}

/// How a command ended and all that it wrote, for the message of a test that fails.
pub fn transcript(command: &Command, output: &Output) -> String {
    let [printed, complaint] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    format!("{command:?} ended with {}\n{printed}{complaint}", output.status)
}

/// Gives what it printed.
#[track_caller]
pub fn succeeds(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", transcript(command, &output));
    String::from_utf8(output.stdout).unwrap().trim_end().into()
}

/// Gives its complaint.
#[track_caller]
pub fn fails(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{}", transcript(command, &output));
    String::from_utf8(output.stderr).unwrap().trim_end().into()
}

#[derive(Debug, Deserialize)]
pub struct Status {
    pub gateways: Vec<String>,
    pub nodes: Vec<Node>,
}

#[derive(Debug, Deserialize)]
pub struct Node {
    pub id: String,
    pub roles: Vec<String>,
    pub zone: String,
    pub up: bool,
    pub pid: Option<i32>,
    pub dir: Option<PathBuf>,
    /// Those of which it is a member.
    #[serde(default)]
    pub ledgers: Vec<u32>,
}

impl Node {
    pub fn signal(&self, signal: i32) {
        // SAFETY: `kill` takes no pointers.
        unsafe { libc::kill(self.pid.unwrap(), signal) };
    }

    /// Returns once every thread has stopped, which on a busy machine is some time after the signal.
    pub fn freeze(&self) {
        self.signal(libc::SIGSTOP);
        self.await_freeze();
    }

    pub fn await_freeze(&self) {
        eventually("the node has stopped", || {
            let mut threads = std::fs::read_dir(format!("/proc/{}/task", self.pid.unwrap())).unwrap();
            let stat = |thread: std::fs::DirEntry| std::fs::read_to_string(thread.path().join("stat")).ok();
            threads.all(|it| it.ok().and_then(stat).is_some_and(|stat| stat.contains(") T "))).then_some(())
        });
    }

    pub fn kill(&self) {
        self.signal(libc::SIGKILL);
    }

    pub fn thread(&self, name: &str) -> Option<Thread> {
        let mut threads = std::fs::read_dir(format!("/proc/{}/task", self.pid.unwrap())).unwrap().flatten();
        let is_it = |it: &std::fs::DirEntry| {
            std::fs::read_to_string(it.path().join("comm")).is_ok_and(|own| own.trim_end() == name)
        };
        threads.find(is_it).map(|it| Thread(it.file_name().to_str().unwrap().parse().unwrap()))
    }
}

pub struct Thread(libc::pid_t);

impl Thread {
    /// Stops this thread alone. Returns whether that is allowed.
    pub fn freeze(&self) -> bool {
        let is_allowed = self.trace(libc::PTRACE_SEIZE);
        match is_allowed {
            true => assert!(self.trace(libc::PTRACE_INTERRUPT)),
            false => eprintln!("skipped: only ptrace can stop one thread, and it is not allowed here"),
        }
        is_allowed
    }

    pub fn thaw(self) {
        assert!(self.trace(libc::PTRACE_DETACH));
    }

    fn trace(&self, request: libc::c_uint) -> bool {
        // SAFETY: none of the three requests reads or writes any memory.
        unsafe { libc::ptrace(request, self.0, 0usize, 0usize) == 0 }
    }
}

/// A cluster's folder. Its processes are stopped when this is dropped.
pub struct Cluster {
    pub scratch: TempDir,
    pub ports: Ports,
}

impl Cluster {
    /// Nothing is running yet.
    pub fn unstarted() -> Cluster {
        Cluster { scratch: TempDir::with_prefix("hence-test-").unwrap(), ports: Ports::claim() }
    }

    /// Three storage nodes, serving the app in `tests/apps/contract` on three executors.
    pub fn serving() -> (Cluster, Client) {
        let (cluster, client) = Cluster::serving_with("--storage 3");
        // If some agents are late, all three start on one machine, and are then moved.
        eventually("an executor in each zone", || {
            let mut zones = Vec::from_iter(cluster.nodes("executor").into_iter().map(|node| node.zone));
            zones.sort();
            (zones == ["a", "b", "c"]).then_some(())
        });
        (cluster, client)
    }

    pub fn serving_with(options: &str) -> (Cluster, Client) {
        let cluster = Cluster::unstarted();
        cluster.up(options);
        let client = cluster.deploy_contract();
        (cluster, client)
    }

    pub fn up(&self, options: &str) {
        self.run(&format!("up --detach --port {} {options}", self.ports.first));
    }

    /// Compiles a C file among these tests into a library to preload.
    pub fn compile_library(&self, source: &str) -> PathBuf {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/end_to_end").join(source);
        let library = self.scratch.path().join(source.with_extension("so").file_name().unwrap());
        succeeds(Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(source).arg("-ldl"));
        library
    }

    pub fn deploy_contract(&self) -> Client {
        let client = self.deploy(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/apps/contract"));
        self.run("scale contract --min 3 --max 3");
        self.wait_for_executors(3);
        client
    }

    pub fn deploy(&self, folder: &Path) -> Client {
        succeeds(self.command("deploy").arg(folder));
        let app = folder.file_name().unwrap().to_str().unwrap();
        Client::new(self.status().gateways, app, self.run(&format!("key {app}")))
    }

    /// Writes an app of one file, and gives its folder.
    pub fn write_app(&self, name: &str, source: &str) -> PathBuf {
        let folder = self.scratch.path().join(name);
        std::fs::create_dir_all(&folder).unwrap();
        std::fs::write(folder.join("index.ts"), source).unwrap();
        folder
    }

    pub fn dir(&self) -> PathBuf {
        self.scratch.path().join("cluster")
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = hence();
        command.current_dir(&self.scratch).args(words.split_whitespace()).arg("--dir").arg(self.dir());
        command
    }

    #[track_caller]
    pub fn run(&self, words: &str) -> String {
        succeeds(&mut self.command(words))
    }

    /// Gives what it printed in the end. A test that fails shows each different way in which it failed meanwhile.
    #[track_caller]
    pub fn run_until_it_succeeds(&self, words: &str) -> String {
        let (mut command, mut last) = (self.command(words), String::new());
        eventually(&format!("`hence {words}` succeeds"), || {
            let output = command.output().unwrap();
            if output.status.success() {
                return Some(String::from_utf8(output.stdout).unwrap().trim_end().into());
            }
            let failure = transcript(&command, &output);
            if failure != last {
                eprintln!("{failure}");
                last = failure;
            }
            None
        })
    }

    #[track_caller]
    pub fn refuses(&self, words: &str) -> String {
        fails(&mut self.command(words))
    }

    pub fn status(&self) -> Status {
        serde_json::from_str(&self.run("status --json")).unwrap()
    }

    /// Those that are up.
    pub fn nodes(&self, role: &str) -> Vec<Node> {
        self.status()
            .nodes
            .into_iter()
            .filter(|node| node.up && node.roles.iter().any(|its| its == role))
            .collect()
    }

    pub fn wait_for_executors(&self, count: usize) {
        eventually(&format!("{count} executors"), || (self.nodes("executor").len() == count).then_some(()));
    }

    pub fn wait_until_whole(&self) {
        self.run_until_it_succeeds("verify");
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for words in ["status", "logs --lines 15"] {
                let mut command = self.command(words);
                let output = command.output().unwrap();
                eprintln!("{}", transcript(&command, &output));
            }
            // The logs of processes that the test ran in the foreground.
            for entry in self.scratch.path().read_dir().unwrap().flatten() {
                if entry.path().extension().is_some_and(|it| it == "log") {
                    let log = std::fs::read_to_string(entry.path()).unwrap_or_default();
                    let lines = Vec::from_iter(log.lines());
                    eprintln!(
                        "{:?}:\n{}",
                        entry.file_name(),
                        lines[lines.len().saturating_sub(15)..].join("\n")
                    );
                }
            }
        }
        let _ = self.command("down").output();
    }
}
