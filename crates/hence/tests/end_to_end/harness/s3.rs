//! A real S3 server on loopback, behind a proxy that can make it misbehave.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tempfile::TempDir;

use super::{Client, Cluster, Ports, eventually};

/// What the proxy does to each request.
#[derive(Clone, Copy, PartialEq)]
pub enum Mishap {
    None,
    Delay(Duration),
    /// Each put of rows takes this long, as on a slow link.
    SlowRows(Duration),
    /// Every request gets 503 until then.
    BusyUntil(Instant),
    /// A put that has succeeded is answered with 500.
    LostAnswers,
    /// As servers that predate conditional writes do.
    IgnoredConditions,
}

/// MinIO, with an empty bucket named `bucket`. It is stopped when this is dropped.
pub struct S3 {
    pub folder: TempDir,
    ports: Ports,
    server: Option<Child>,
    endpoint: String,
    mishap: Arc<Mutex<Mishap>>,
}

impl S3 {
    pub const KEY_ID: &str = "Kq8TestKeyId";
    pub const SECRET_KEY: &str = "Zw3TestSecretKey";

    pub fn new() -> S3 {
        let (folder, ports) = (TempDir::with_prefix("hence-s3-").unwrap(), Ports::claim());
        std::fs::create_dir(folder.path().join("bucket")).unwrap();
        let (proxy, mishap) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Mutex::new(Mishap::None)));
        let (endpoint, port) = (format!("http://{}", proxy.local_addr().unwrap()), ports.first);
        let mut s3 = S3 { folder, ports, server: None, endpoint, mishap: mishap.clone() };
        std::thread::spawn(move || {
            for client in proxy.incoming().flatten() {
                let mishap = *mishap.lock().unwrap();
                std::thread::spawn(move || forward(client, port, mishap));
            }
        });
        s3.start();
        s3
    }

    pub fn start(&mut self) {
        let installed = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/tools/minio/bin/minio");
        let address = format!("127.0.0.1:{}", self.ports.first);
        let mut command = Command::new(if installed.exists() { installed } else { "minio".into() });
        command.args(["server", "--quiet", "--address", &address]).arg(self.folder.path());
        command.env("HOME", self.folder.path().join(".home")).stdout(Stdio::null()).stderr(Stdio::null());
        command.envs([("MINIO_ROOT_USER", S3::KEY_ID), ("MINIO_ROOT_PASSWORD", S3::SECRET_KEY)]);
        command.envs(["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"].map(|name| (name, "off")));
        self.server = Some(command.spawn().expect("scripts/install-tools has installed MinIO"));
        let http = Client::http().build().new_agent();
        eventually("MinIO serves", || {
            http.get(format!("http://{address}/minio/health/cluster"))
                .call()
                .ok()
                .filter(|it| it.status() == 200)
        });
    }

    pub fn kill(&mut self) {
        if let Some(mut server) = self.server.take() {
            server.kill().unwrap();
            server.wait().unwrap();
        }
    }

    pub fn signal(&self, signal: i32) {
        // SAFETY: `kill` takes no pointers.
        unsafe { libc::kill(self.server.as_ref().unwrap().id() as i32, signal) };
    }

    pub fn suffer(&self, mishap: Mishap) {
        *self.mishap.lock().unwrap() = mishap;
    }

    /// A command of that cluster's, with this server and its keys in the environment.
    pub fn command(&self, cluster: &Cluster, words: &str) -> Command {
        let mut command = cluster.command(words);
        command.env("AWS_ENDPOINT_URL", &self.endpoint);
        command.envs([("AWS_ACCESS_KEY_ID", S3::KEY_ID), ("AWS_SECRET_ACCESS_KEY", S3::SECRET_KEY)]);
        command
    }
}

impl Drop for S3 {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Passes one request on to the server at `port`, and its answer back.
fn forward(mut client: TcpStream, port: u16, mishap: Mishap) -> io::Result<()> {
    let (mut request, mut head) = (BufReader::new(&client), String::new());
    while request.read_line(&mut head)? > 2 {}
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    request.read_exact(&mut body)?;
    match mishap {
        Mishap::Delay(delay) => std::thread::sleep(delay),
        Mishap::SlowRows(delay) if head.starts_with("PUT") && head.contains("/rows/") => {
            std::thread::sleep(delay)
        }
        _ => {}
    }
    let (mut server, mut answer) = (TcpStream::connect(("127.0.0.1", port))?, Vec::new());
    server.write_all(&[head.trim_end().as_bytes(), b"\r\nconnection: close\r\n\r\n", &body].concat())?;
    server.read_to_end(&mut answer)?;
    let status = match mishap {
        Mishap::BusyUntil(end) if Instant::now() < end => 503,
        Mishap::LostAnswers if head.starts_with("PUT") && answer.starts_with(b"HTTP/1.1 200") => 500,
        Mishap::IgnoredConditions if answer.starts_with(b"HTTP/1.1 412") => 200,
        _ => return client.write_all(&answer),
    };
    write!(client, "HTTP/1.1 {status} -\r\netag: \"0\"\r\ncontent-length: 0\r\nconnection: close\r\n\r\n")
}
