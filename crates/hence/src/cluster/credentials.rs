//! A cluster's own certificate authority, and the certificate that its members share.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use hence_net::tls::Authority;

use super::write_file;

const AUTHORITY: &str = "authority.pem";
const AUTHORITY_KEY: &str = "authority.key";
const MEMBER: &str = "member.pem";
const MEMBER_KEY: &str = "member.key";

pub struct Credentials {
    folder: PathBuf,
}

impl Credentials {
    pub fn of(cluster: &Path) -> Credentials {
        Credentials { folder: cluster.join("credentials") }
    }

    /// `etcd_hosts` may serve as the registry with the members' certificate.
    pub fn create(&self, etcd_hosts: &[String]) -> Result<()> {
        let authority = Authority::generate()?;
        let member = authority.issue("Hence member", etcd_hosts)?;
        let files = [
            (AUTHORITY, authority.certificate),
            (AUTHORITY_KEY, authority.key),
            (MEMBER, member.certificate),
            (MEMBER_KEY, member.key),
        ];
        let write =
            |folder: &Path| files.iter().try_for_each(|(name, text)| write_file(&folder.join(name), text));
        if self.exist() {
            return write(&self.folder);
        }
        // They appear all at once, as `hence up` would neither use nor complete a folder with some of them.
        let draft = tempfile::tempdir_in(self.folder.parent().expect("it is in a cluster's folder"))?;
        write(draft.path())?;
        std::fs::rename(draft.path(), &self.folder)
            .with_context(|| format!("cannot make {}", self.folder.display()))
    }

    pub fn exist(&self) -> bool {
        super::may_exist(&self.folder)
    }

    /// `None` for a local cluster that an earlier build made without any, until `hence up` has run.
    pub fn tls(&self) -> Result<Option<hence_net::Tls>> {
        if !self.exist() {
            return Ok(None);
        }
        let (authority, certificate, key) =
            (self.read(AUTHORITY)?, self.read(MEMBER)?, self.read(MEMBER_KEY)?);
        Ok(Some(hence_net::Tls::new(&hence_net::tls::Credentials { authority, certificate, key })?))
    }

    /// A certificate for HTTPS that clients trust by way of [`Credentials::authority`].
    pub fn https(&self, hosts: &[String]) -> Result<hence_net::tls::Acceptor> {
        let authority = Authority { certificate: self.read(AUTHORITY)?, key: self.read(AUTHORITY_KEY)? };
        let issued = authority.issue("Hence gateway", hosts)?;
        Ok(hence_net::tls::Acceptor::https(&issued.certificate, &issued.key)?)
    }

    pub fn authority(&self) -> Option<PathBuf> {
        Some(self.folder.join(AUTHORITY)).filter(|path| super::may_exist(path))
    }

    pub fn paths(&self) -> hence_registry::Tls {
        let [ca, certificate, key] = [AUTHORITY, MEMBER, MEMBER_KEY].map(|name| self.folder.join(name));
        hence_registry::Tls { ca, certificate, key }
    }

    fn read(&self, name: &str) -> Result<String> {
        let path = self.folder.join(name);
        let advice = || format!("cannot read {}; copy it from where `hence init` ran", path.display());
        std::fs::read_to_string(&path).with_context(advice)
    }
}
