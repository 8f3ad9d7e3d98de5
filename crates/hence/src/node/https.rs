//! A gateway's HTTPS certificate, which follows its file as that is renewed.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use hence_net::tls::Acceptor;

/// A file is taken once two readings this far apart agree, as a chain that is being written can look whole.
const READ_EVERY: Duration = Duration::from_secs(1);

pub struct Https {
    acceptor: Acceptor,
    /// The certificate's file, and what it held when it was last taken.
    file: Option<(PathBuf, String)>,
}

impl Https {
    pub fn fixed(acceptor: Acceptor) -> Https {
        Https { acceptor, file: None }
    }

    pub fn from_file(path: &Path, members: &hence_net::Tls) -> Result<Https> {
        let pem = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Https {
            acceptor: Acceptor::https(&pem, &pem)?.also_as_member(members),
            file: Some((path.to_owned(), pem)),
        })
    }

    /// Starts the thread that follows the file, if there is one.
    pub(super) fn start(self) -> std::io::Result<Acceptor> {
        if let Some((path, pem)) = self.file {
            let acceptor = self.acceptor.clone();
            std::thread::Builder::new()
                .name("certificate".into())
                .spawn(move || follow(&acceptor, &path, pem))?;
        }
        Ok(self.acceptor)
    }
}

fn follow(acceptor: &Acceptor, path: &Path, mut served: String) {
    let (mut previous, mut logged) = (Ok(served.clone()), false);
    loop {
        std::thread::sleep(READ_EVERY);
        let reading = std::fs::read_to_string(path).map_err(|error| error.to_string());
        if reading != previous {
            (previous, logged) = (reading, false);
            continue;
        }
        if reading.as_ref() == Ok(&served) {
            continue;
        }
        // A refused file is tried each time, as its first day may come.
        match reading.and_then(|pem| acceptor.renew(&pem).map(|()| pem).map_err(|error| error.to_string())) {
            Ok(pem) => {
                served = pem;
                tracing::info!("serving the new HTTPS certificate in {}", path.display());
            }
            Err(error) if !logged => {
                logged = true;
                tracing::warn!(
                    "keeping the old HTTPS certificate, as {} is unusable: {error}",
                    path.display()
                );
            }
            Err(_) => {}
        }
    }
}
