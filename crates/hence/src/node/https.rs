//! A gateway's HTTPS certificate, which follows its file as that is renewed.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use hence_net::tls::{Acceptor, shortens_valid_chain};

/// A file is taken once two readings this far apart agree, as a chain that is being written can look whole.
const READ_EVERY: Duration = Duration::from_secs(1);
/// A chain that is shorter than the one served may be that of a writer which has stalled. It must be read so many times more.
const REPEATS_OF_SHORTER_CHAIN: u32 = 600;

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

fn follow(acceptor: &Acceptor, path: &Path, served: String) {
    let mut renewal = Renewal { previous: Ok(served.clone()), served, repeats: 0 };
    let mut is_logged = false;
    loop {
        std::thread::sleep(READ_EVERY);
        let verdict =
            renewal.take(std::fs::read_to_string(path).map_err(|error| error.to_string()), acceptor);
        match verdict {
            Ok(true) => tracing::info!("serving the new HTTPS certificate in {}", path.display()),
            Ok(false) => is_logged = false,
            Err(why) if !std::mem::replace(&mut is_logged, true) => {
                tracing::warn!("keeping the old HTTPS certificate, as {} is unusable: {why}", path.display());
            }
            Err(_) => {}
        }
    }
}

struct Renewal {
    served: String,
    /// The last reading of the file, and how many before it were the same.
    previous: Result<String, String>,
    repeats: u32,
}

impl Renewal {
    /// Takes a reading, and returns whether that is now served in place of another. A refused file is tried each time, as its
    /// first day may come.
    fn take(&mut self, reading: Result<String, String>, acceptor: &Acceptor) -> Result<bool, String> {
        self.repeats = if reading == self.previous { self.repeats.saturating_add(1) } else { 0 };
        self.previous = reading;
        if self.repeats == 0 || self.previous.as_ref() == Ok(&self.served) {
            return Ok(false);
        }
        let pem = self.previous.clone()?;
        if self.repeats < REPEATS_OF_SHORTER_CHAIN && shortens_valid_chain(&pem, &self.served) {
            return Err("its chain is shorter, and so is taken only if it stays so for ten minutes".into());
        }
        acceptor.renew(&pem).map_err(|error| error.to_string())?;
        self.served = pem;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_renewal_that_stalls_between_two_certificates_is_not_served() {
        let certified = || rcgen::generate_simple_self_signed(["a.test".into()]).unwrap();
        let [old, new] = [certified(), certified()].map(|it| it.signing_key.serialize_pem() + &it.cert.pem());
        let [old, whole] = [&old, &new].map(|start| format!("{start}{}", certified().cert.pem()));
        let acceptor = Acceptor::https(&old, &old).unwrap();
        let mut renewal = Renewal { previous: Ok(old.clone()), served: old, repeats: 0 };
        let mut readings_until_served =
            |pem: &str| (1..).find(|_| renewal.take(Ok(pem.into()), &acceptor) == Ok(true));
        assert_eq!([readings_until_served(&whole), readings_until_served(&new)], [Some(2), Some(601)]);
    }
}
