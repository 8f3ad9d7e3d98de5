//! Mutual TLS for the client of etcd, on a machine whose clock may show 1970.
//!
//! Earlier releases made certificates that begin in 1975, so none is judged by a date before that. The HTTP client's own
//! TLS can only go by the wall clock.

use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, Either, LazyBuffers, NextTimeout, TcpConnector, Transport,
    TransportAdapter,
};

use super::Tls;

/// The start of 1975.
const EARLIEST_DATE: UnixTime = UnixTime::since_unix_epoch(Duration::from_secs(157_766_400));

pub fn agent(http: ureq::config::Config, files: &Tls) -> io::Result<ureq::Agent> {
    let naming = |path: &Path, error: pem::Error| io::Error::other(format!("{}: {error}", path.display()));
    let certificates = |path: &Path| {
        let all = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        all.map_err(|error| naming(path, error))
    };
    let key = PrivateKeyDer::from_pem_file(&files.key).map_err(|error| naming(&files.key, error))?;
    let (chain, mut roots) = (certificates(&files.certificate)?, RootCertStore::empty());
    roots.add_parsable_certificates(certificates(&files.ca)?);
    let provider =
        CryptoProvider::get_default().cloned().ok_or_else(|| io::Error::other("TLS has no provider"))?;
    let config = ClientConfig::builder_with_details(provider, Arc::new(WallClock))
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_root_certificates(roots).with_client_auth_cert(chain, key))
        .map_err(|error| io::Error::other(format!("{}: {error}", files.certificate.display())))?;
    let connector = Connector::<()>::chain(TcpConnector::default(), Encryptor(Arc::new(config)));
    Ok(ureq::Agent::with_parts(http, connector, DefaultResolver::default()))
}

#[derive(Debug)]
struct WallClock;

impl TimeProvider for WallClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::now().max(EARLIEST_DATE))
    }
}

#[derive(Debug)]
struct Encryptor(Arc<ClientConfig>);

impl<Plain: Transport> Connector<Plain> for Encryptor {
    type Out = Either<Plain, Encrypted>;

    fn connect(
        &self,
        details: &ConnectionDetails,
        plain: Option<Plain>,
    ) -> Result<Option<Self::Out>, ureq::Error> {
        let plain = match plain {
            Some(plain) if details.needs_tls() => plain,
            other => return Ok(other.map(Either::A)),
        };
        let host = details.uri.host().unwrap_or_default().trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let session = ClientConnection::new(self.0.clone(), name).map_err(io::Error::other)?;
        // The first write makes the handshake, within its own time limit.
        let stream =
            StreamOwned::new(session, TransportAdapter::new(plain.boxed(), details.current_time.clone()));
        let buffers =
            LazyBuffers::new(details.config.input_buffer_size(), details.config.output_buffer_size());
        Ok(Some(Either::B(Encrypted { stream, buffers })))
    }
}

struct Encrypted {
    stream: StreamOwned<ClientConnection, TransportAdapter>,
    buffers: LazyBuffers,
}

impl std::fmt::Debug for Encrypted {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.stream.sock.inner().fmt(formatter)
    }
}

impl Transport for Encrypted {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, bytes: usize, limit: NextTimeout) -> Result<(), ureq::Error> {
        self.stream.sock.set_timeout(limit);
        self.stream.write_all(&self.buffers.output()[..bytes])?;
        Ok(self.stream.flush()?)
    }

    fn await_input(&mut self, limit: NextTimeout) -> Result<bool, ureq::Error> {
        self.stream.sock.set_timeout(limit);
        let bytes = self.stream.read(self.buffers.input_append_buf())?;
        self.buffers.input_appended(bytes);
        Ok(bytes > 0)
    }

    fn is_open(&mut self) -> bool {
        self.stream.sock.get_mut().is_open()
    }

    fn is_tls(&self) -> bool {
        true
    }
}
