//! Mutual TLS: one identity, and the authority that both sides must be signed by.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{error::Error, fmt, fs, io};

use parking_lot::Mutex;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio_rustls::rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use tokio_rustls::rustls::version::TLS13;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// The files are read again for a new connection, but no more often than this.
const RELOAD_AFTER: Duration = Duration::from_millis(200);

/// Where a node's or a client's PEM files are.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The authorities to trust: one or more certificates.
    pub ca: PathBuf,
    /// This side's certificate, then any intermediates.
    pub cert: PathBuf,
    /// This side's private key.
    pub key: PathBuf,
}

/// Settings for both ends of a connection. Each new connection uses the files as they are now, or
/// the last set that was whole and valid.
#[derive(Clone)]
pub struct Tls {
    files: TlsFiles,
    loaded: Arc<Mutex<Loaded>>,
}

struct Loaded {
    read_at: Instant,
    pems: [Vec<u8>; 3],
    configs: Configs,
}

#[derive(Clone)]
struct Configs {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    own: Arc<[u8]>,
}

impl Tls {
    /// Reads and checks the files.
    pub fn load(files: TlsFiles) -> io::Result<Self> {
        let pems = files.read()?;
        let configs = files.parse(&pems)?;
        let loaded = Loaded { read_at: Instant::now(), pems, configs };
        Ok(Self { files, loaded: Arc::new(Mutex::new(loaded)) })
    }

    /// The server's side of a handshake. It requires a client certificate.
    pub fn acceptor(&self) -> TlsAcceptor {
        self.current().server.into()
    }

    /// The certificate that new connections present, in DER form.
    pub fn certificate(&self) -> Arc<[u8]> {
        self.current().own
    }

    pub(crate) fn connector(&self) -> TlsConnector {
        self.current().client.into()
    }

    fn current(&self) -> Configs {
        let mut loaded = self.loaded.lock();
        if loaded.read_at.elapsed() >= RELOAD_AFTER {
            loaded.read_at = Instant::now();
            if let Err(error) = loaded.reload(&self.files) {
                tracing::warn!(%error, "keeping the previous TLS certificates");
            }
        }
        loaded.configs.clone()
    }
}

impl fmt::Debug for Tls {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.files.fmt(formatter)
    }
}

impl Loaded {
    fn reload(&mut self, files: &TlsFiles) -> io::Result<()> {
        let pems = files.read()?;
        if pems != self.pems {
            self.pems = pems;
            self.configs = files.parse(&self.pems)?;
            tracing::info!(cert = %files.cert.display(), "reloaded the TLS certificates");
        }
        Ok(())
    }
}

impl TlsFiles {
    fn read(&self) -> io::Result<[Vec<u8>; 3]> {
        let read = |path: &PathBuf| {
            let pem = fs::read(path).map_err(|error| blame(path, error))?;
            io::Result::Ok(pem.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&pem).to_vec())
        };
        Ok([read(&self.ca)?, read(&self.cert)?, read(&self.key)?])
    }

    fn parse(&self, [ca, cert, key]: &[Vec<u8>; 3]) -> io::Result<Configs> {
        let mut roots = RootCertStore::empty();
        for authority in certificates(&self.ca, ca)? {
            roots.add(authority).map_err(|error| blame(&self.ca, error))?;
        }
        let chain = certificates(&self.cert, cert)?;
        let key = PrivateKeyDer::from_pem_slice(key)
            .map_err(|error| blame(&self.key, format!("no private key in PEM form: {error}")))?;
        configs(Arc::new(roots), chain, key).map_err(|error| {
            blame(&self.key, format!("not a usable key for {}: {error}", self.cert.display()))
        })
    }
}

fn configs(
    roots: Arc<RootCertStore>,
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<Configs, Box<dyn Error>> {
    #[allow(deprecated, reason = "it lacks post-quantum key exchange, but needs only a C compiler")]
    let (provider, x25519) = (Arc::new(ring::default_provider()), ring::kx_group::X25519);
    // Offered P-384 too, a node would choose it, and a handshake would cost over twice as much.
    let offered = CryptoProvider { kx_groups: vec![x25519], ..(*provider).clone() };
    let own = chain[0].as_ref().into();
    let mut client = ClientConfig::builder_with_provider(offered.into())
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(chain.clone(), key.clone_key())?;
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain, key)?;
    // A resumed session skips the certificate check, and so would outlive the certificate.
    server.session_storage = Arc::new(NoServerSessionStorage {});
    client.alpn_protocols = vec![b"h2".to_vec()];
    server.alpn_protocols = vec![b"h2".to_vec()];
    Ok(Configs { client: Arc::new(client), server: Arc::new(server), own })
}

fn certificates(path: &Path, pem: &[u8]) -> io::Result<Vec<CertificateDer<'static>>> {
    match CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>() {
        Ok(found) if found.is_empty() => Err(blame(path, "no certificate in PEM form")),
        found => found.map_err(|error| blame(path, error)),
    }
}

fn blame(path: &Path, error: impl fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, format!("TLS file {}: {error}", path.display()))
}
