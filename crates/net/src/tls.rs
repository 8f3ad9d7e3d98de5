//! Mutual TLS between the holders of one cluster's certificates.
//!
//! A certificate says only "I belong to this cluster", so addresses may change without a new one.
//! Their dates count for nothing: a node whose wall clock is wrong must not drop out.
//!
//! The curves are named, as both libraries default to P-384, whose handshakes cost milliseconds.

use std::sync::{Arc, RwLock};
use std::time::Duration;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig, ServerConnection};

/// The name that every member's certificate carries.
pub const MEMBER: &str = "member.hence.internal";

#[derive(Debug, thiserror::Error)]
pub enum BadCredentials {
    #[error("cannot make a certificate: {0}")]
    Making(#[from] rcgen::Error),
    #[error("not a certificate or key in PEM: {0}")]
    Pem(#[from] rustls::pki_types::pem::Error),
    #[error("unusable certificate or key: {0}")]
    Unusable(#[from] rustls::Error),
    #[error("unusable certificate authority: {0}")]
    Authority(#[from] rustls::server::VerifierBuilderError),
}

/// A cluster's certificate authority, in PEM. Whoever holds its key can admit members.
#[derive(Clone)]
pub struct Authority {
    pub certificate: String,
    pub key: String,
}

/// What one member holds, in PEM.
#[derive(Clone)]
pub struct Credentials {
    /// Every authority whose members it trusts.
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

impl Authority {
    pub fn generate() -> Result<Authority, BadCredentials> {
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        Ok(Authority { certificate: Self::parameters().self_signed(&key)?.pem(), key: key.serialize_pem() })
    }

    /// Admits a member. `hosts` (names or IP addresses) matter only to HTTPS clients and to etcd.
    pub fn issue(&self, name: &str, hosts: &[String]) -> Result<Credentials, BadCredentials> {
        let mut parameters = CertificateParams::new([&[MEMBER.to_owned()], hosts].concat())?;
        parameters.not_before = Self::parameters().not_before;
        // etcd complains of each request whose certificate has a common name.
        parameters.distinguished_name.remove(DnType::CommonName);
        parameters.distinguished_name.push(DnType::OrganizationalUnitName, name);
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        parameters.use_authority_key_identifier_extension = true;
        let (key, issuer) = (
            KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?,
            Issuer::new(Self::parameters(), KeyPair::from_pem(&self.key)?),
        );
        let certificate = parameters.signed_by(&key, &issuer)?.pem();
        Ok(Credentials { authority: self.certificate.clone(), certificate, key: key.serialize_pem() })
    }

    fn parameters() -> CertificateParams {
        let mut parameters = CertificateParams::default();
        // etcd and its clients go by the wall clock, which shows this day after a flat battery.
        parameters.not_before = rcgen::date_time_ymd(1970, 1, 1);
        parameters.distinguished_name.push(DnType::CommonName, "Hence cluster authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::DigitalSignature];
        parameters
    }
}

/// A date on which every cluster's certificates are valid, to stand for the wall clock.
#[derive(Debug)]
struct FixedDate;

impl TimeProvider for FixedDate {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(1_000_000_000)))
    }
}

/// Both sides of mutual TLS. Cheap to clone.
#[derive(Clone)]
pub struct Tls {
    client: Arc<ClientConfig>,
    server: Acceptor,
}

impl Tls {
    pub fn new(credentials: &Credentials) -> Result<Tls, BadCredentials> {
        let mut roots = RootCertStore::empty();
        for authority in CertificateDer::pem_slice_iter(credentials.authority.as_bytes()) {
            roots.add(authority?)?;
        }
        let (roots, provider) = (Arc::new(roots), provider());
        let (chain, key) = parse(&credentials.certificate, &credentials.key)?;

        let mut client = ClientConfig::builder_with_details(provider.clone(), Arc::new(FixedDate))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        // All members share one name, so a ticket would mostly be offered to the wrong one.
        client.resumption = rustls::client::Resumption::disabled();
        let mut server = ServerConfig::builder_with_details(provider.clone(), Arc::new(FixedDate))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(WebPkiClientVerifier::builder_with_provider(roots, provider).build()?)
            .with_single_cert(chain, key)?;
        server.send_tls13_tickets = 0;
        Ok(Tls { client: Arc::new(client), server: Acceptor::new(server) })
    }

    /// Returns the dialling end of a new connection.
    pub fn dial(&self) -> Connection {
        let name = ServerName::try_from(MEMBER).expect("a valid name");
        ClientConnection::new(self.client.clone(), name).expect("a valid configuration").into()
    }

    /// Returns the accepting end of a new connection.
    pub fn accept(&self) -> Connection {
        self.server.accept()
    }
}

/// The serving side of TLS.
#[derive(Clone)]
pub struct Acceptor {
    config: Arc<RwLock<Arc<ServerConfig>>>,
    /// Gives the certificate for clients that ask for [`MEMBER`], if they get another than the rest.
    member: Option<Arc<dyn ResolvesServerCert>>,
}

/// Chooses a certificate by the name that a client asks for.
#[derive(Debug)]
struct ByName {
    member: Arc<dyn ResolvesServerCert>,
    other: Arc<dyn ResolvesServerCert>,
}

impl ResolvesServerCert for ByName {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        if hello.server_name() == Some(MEMBER) { &self.member } else { &self.other }.resolve(hello)
    }
}

impl Acceptor {
    /// For HTTPS: it asks clients for no certificate. Both arguments are PEM.
    pub fn https(chain: &str, key: &str) -> Result<Acceptor, BadCredentials> {
        let (chain, key) = parse(chain, key)?;
        let mut server = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)?;
        server.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec(), b"http/1.0".to_vec()];
        Ok(Acceptor::new(server))
    }

    /// Has it and its clones answer new connections with the chain and key in `pem`. Open connections go on, and a
    /// failure changes nothing.
    pub fn renew(&self, pem: &str) -> Result<(), BadCredentials> {
        let renewed = Acceptor::https(pem, pem)?.config();
        check_dates(&CertificateDer::from_pem_slice(pem.as_bytes())?)?;
        self.serve(&renewed);
        Ok(())
    }

    /// Has it show the cluster's own certificate to clients that ask for [`MEMBER`], as the cluster's commands do.
    pub fn also_as_member(self, tls: &Tls) -> Acceptor {
        let both = Acceptor { member: Some(tls.server.config().cert_resolver.clone()), ..self };
        both.serve(&both.config());
        both
    }

    fn serve(&self, config: &ServerConfig) {
        let mut config = config.clone();
        if let Some(member) = self.member.clone() {
            config.cert_resolver = Arc::new(ByName { member, other: config.cert_resolver });
        }
        *self.config.write().expect("no holder panics") = Arc::new(config);
    }

    fn new(config: ServerConfig) -> Acceptor {
        Acceptor { config: Arc::new(RwLock::new(Arc::new(config))), member: None }
    }

    fn config(&self) -> Arc<ServerConfig> {
        self.config.read().expect("no holder panics").clone()
    }

    pub fn accept(&self) -> Connection {
        ServerConnection::new(self.config()).expect("a valid configuration").into()
    }
}

/// Whether the chain in `new` has fewer certificates than that in `served`, which has yet to expire. Both are PEM.
pub fn shortens_valid_chain(new: &str, served: &str) -> bool {
    let chain = |pem: &str| Vec::from_iter(CertificateDer::pem_slice_iter(pem.as_bytes()).flatten());
    let served = chain(served);
    chain(new).len() < served.len() && check_dates(&served[0]).is_ok()
}

/// Fails if a certificate has expired or is not valid yet. Whom to trust is for clients to say.
fn check_dates(certificate: &CertificateDer) -> Result<(), rustls::Error> {
    use rustls::CertificateError::{ExpiredContext, NotValidYetContext};
    // Dates are checked before the issuer, which is never found here.
    let (parsed, nobody) = (ParsedCertificate::try_from(certificate)?, RootCertStore::empty());
    match rustls::client::verify_server_cert_signed_by_trust_anchor(
        &parsed,
        &nobody,
        &[],
        UnixTime::now(),
        &[],
    ) {
        Err(error @ rustls::Error::InvalidCertificate(ExpiredContext { .. } | NotValidYetContext { .. })) => {
            Err(error)
        }
        _ => Ok(()),
    }
}

/// Gives this module's cryptography to the process's other users of rustls. HTTPS clients have none until then.
pub fn install_provider() {
    let mut provider = Arc::unwrap_or_clone(provider());
    // Others' servers may take no other group.
    provider.kx_groups.push(ring::kx_group::SECP384R1);
    // It fails only if the process has one already.
    let _ = provider.install_default();
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds with a C compiler alone")]
fn provider() -> Arc<CryptoProvider> {
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..ring::default_provider() })
}

fn parse(
    chain: &str,
    key: &str,
) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), BadCredentials> {
    let chain = CertificateDer::pem_slice_iter(chain.as_bytes()).collect::<Result<_, _>>()?;
    Ok((chain, PrivateKeyDer::from_pem_slice(key.as_bytes())?))
}
