//! Mutual TLS: one identity, and the authority that both sides must be signed by.

mod grants;
mod reload;
mod revoked;
mod set;
mod trusted;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, fs, io};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::rustls::pki_types::{ServerName, UnixTime};
use tokio_rustls::rustls::{Error, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

pub use self::grants::{Grants, Right};
use self::reload::Loaded;
pub use self::set::hosts_of;
use self::set::{Holder, Set};
pub use self::trusted::Trusted;
use crate::Target;

/// Longer than a node waits between two tries of a peer.
const DISTRUST_LASTS: Duration = Duration::from_secs(10);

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

/// All that is read. The list of revocations is apart, since programs build a [`TlsFiles`] whole.
#[derive(Clone, Debug)]
struct Paths {
    files: TlsFiles,
    crl: Option<PathBuf>,
}

/// What the files held at one reading.
#[derive(Clone, Default, PartialEq)]
struct Pems {
    ca: Vec<u8>,
    cert: Vec<u8>,
    key: Vec<u8>,
    crl: Vec<u8>,
}

/// Settings for both ends of a connection. Each new connection uses the last set of files that
/// was whole and valid. A thread reads them five times a second, and nothing else waits for them.
#[derive(Clone)]
pub struct Tls {
    paths: Paths,
    loaded: Arc<Mutex<Loaded>>,
    /// When a node that it dialed last showed a certificate that does not pass, and why.
    distrust: Arc<Mutex<Option<(Instant, String)>>>,
}

impl Tls {
    /// Reads and checks the files.
    pub fn load(files: TlsFiles) -> io::Result<Self> {
        Self::load_with_crl(files, None)
    }

    /// The same, and refuses the certificates that the revocation lists in `crl` name.
    pub fn load_with_crl(files: TlsFiles, crl: Option<PathBuf>) -> io::Result<Self> {
        let paths = Paths { files, crl };
        Ok(Self { loaded: reload::start(paths.clone())?, paths, distrust: Arc::default() })
    }

    /// From now on, takes up only certificates that a node can serve with.
    pub fn for_node(self) -> Self {
        let mut loaded = self.loaded.lock();
        if matches!(loaded.holder, Holder::Caller) {
            loaded.holder = Holder::Node;
        }
        drop(loaded);
        self
    }

    /// The same for a node that is dialed at `addr`. It fails if the present one lacks that name.
    pub fn for_node_at(&self, addr: &str) -> io::Result<()> {
        let (name, mut loaded) = (Target::parse(addr)?.name, self.loaded.lock());
        let checked = loaded.current(&self.paths).check_name(&name);
        checked.map_err(|why| blame(&self.paths.files.cert, why))?;
        loaded.holder = Holder::NodeCalled(name);
        Ok(())
    }

    /// The server's side of a handshake. It requires a client certificate.
    pub async fn accept<S>(&self, socket: S) -> io::Result<Trusted<server::TlsStream<S>>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        self.accept_as(socket, |config| config).await
    }

    /// The same for a caller that is to speak HTTP/1.1.
    pub async fn accept_http1<S>(&self, socket: S) -> io::Result<Trusted<server::TlsStream<S>>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        self.accept_as(socket, |mut config| {
            Arc::make_mut(&mut config).alpn_protocols = vec![b"http/1.1".to_vec()];
            config
        })
        .await
    }

    async fn accept_as<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
        adjust: fn(Arc<ServerConfig>) -> Arc<ServerConfig>,
    ) -> io::Result<Trusted<server::TlsStream<S>>> {
        let set = self.current();
        let stream = TlsAcceptor::from(adjust(set.server.clone())).accept(socket).await?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        Ok(Trusted::new(stream, self.clone(), set, chain, None))
    }

    /// Whether a handshake failed because the other side showed no certificate that passes.
    pub fn has_denied(error: &io::Error) -> bool {
        let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
        matches!(cause, Some(Error::InvalidCertificate(_) | Error::NoCertificatesPresented))
    }

    pub(crate) async fn connect<S>(
        &self,
        name: ServerName<'static>,
        socket: S,
    ) -> io::Result<Trusted<client::TlsStream<S>>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let set = self.current();
        let stream = TlsConnector::from(set.client.clone()).connect(name.clone(), socket).await;
        let stream = stream.inspect_err(|error| self.note_distrust(&name, error))?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        Ok(Trusted::new(stream, self.clone(), set, chain, Some(name)))
    }

    fn note_distrust(&self, name: &ServerName<'_>, error: &io::Error) {
        if Self::has_denied(error) {
            let why = format!("it does not accept the certificate of {}: {error}", name.to_str());
            *self.distrust.lock() = Some((Instant::now(), why));
        }
    }

    /// Why this side's files may keep it from nodes that run, if it knows of a reason.
    pub fn trouble(&self) -> Option<String> {
        let lately = self.distrust.lock().clone().filter(|(at, _)| at.elapsed() < DISTRUST_LASTS);
        let has_expired = || self.expiry().is_some_and(|it| it < UnixTime::now().as_secs() as i64);
        lately
            .map(|it| it.1)
            .or_else(|| has_expired().then(|| "its own certificate has expired".into()))
    }

    /// The certificate that new connections present, in DER form.
    pub fn certificate(&self) -> Arc<[u8]> {
        self.current().own().as_ref().into()
    }

    /// Fails if that is limited to groups, and lacks `right` for `group`.
    pub fn check_grant(&self, right: Right, group: Option<&[u8]>) -> Result<(), String> {
        self.current().grants.as_ref().map_or(Ok(()), |it| it.check(right, group))
    }

    /// When that or an authority next expires, as a Unix time, or when one did that it needs.
    pub fn expiry(&self) -> Option<i64> {
        self.current().expiry()
    }

    /// When the first revocation list is due for renewal, as a Unix time.
    pub fn lists_due(&self) -> Option<i64> {
        self.current().lists_due
    }

    /// Whether an earlier set is in use, because the files do not make a valid one, or hang.
    pub fn has_refused_files(&self) -> bool {
        self.loaded.lock().has_refused_files(&self.paths)
    }

    fn current(&self) -> Arc<Set> {
        self.loaded.lock().current(&self.paths)
    }
}

impl fmt::Debug for Tls {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.paths.fmt(formatter)
    }
}

impl Paths {
    fn read(&self) -> io::Result<Pems> {
        let TlsFiles { ca, cert, key } = &self.files;
        Ok(Pems { ca: read(ca)?, cert: read(cert)?, key: read(key)?, crl: self.read_crl()? })
    }

    fn read_crl(&self) -> io::Result<Vec<u8>> {
        self.crl.as_deref().map_or(Ok(Vec::new()), read)
    }
}

fn read(path: &Path) -> io::Result<Vec<u8>> {
    let pem = fs::read(path).map_err(|error| blame(path, error))?;
    Ok(pem.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&pem).to_vec())
}

fn blame(path: &Path, error: impl fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, format!("TLS file {}: {error}", path.display()))
}
