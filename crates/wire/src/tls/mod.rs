//! Mutual TLS: one identity, and the authority that both sides must be signed by.

mod set;
mod trusted;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, fs, io};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

use self::set::Set;
pub use self::trusted::Trusted;

/// The files are read again when they are needed, but no more often than this.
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

type Pems = [Vec<u8>; 3];

struct Loaded {
    read_at: Instant,
    /// What `set` was made from.
    pems: Pems,
    set: Arc<Set>,
    is_for_node: bool,
    /// What the files hold now, if that is not in use. It is empty if they cannot be read.
    refused: Option<Pems>,
}

impl Tls {
    /// Reads and checks the files.
    pub fn load(files: TlsFiles) -> io::Result<Self> {
        let pems = files.read()?;
        let (read_at, set) = (Instant::now(), Arc::new(Set::parse(&files, &pems)?));
        set.warn_of_expired(&files);
        let loaded = Loaded { read_at, pems, set, is_for_node: false, refused: None };
        Ok(Self { files, loaded: Arc::new(Mutex::new(loaded)) })
    }

    /// From now on, takes up only certificates that a node can serve with.
    pub fn for_node(self) -> Self {
        self.loaded.lock().is_for_node = true;
        self
    }

    /// The server's side of a handshake. It requires a client certificate.
    pub async fn accept<S>(&self, socket: S) -> io::Result<Trusted<server::TlsStream<S>>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let set = self.current();
        let stream = TlsAcceptor::from(set.server.clone()).accept(socket).await?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        Ok(Trusted::new(stream, self.clone(), set, chain, None))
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
        let stream = TlsConnector::from(set.client.clone()).connect(name.clone(), socket).await?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        Ok(Trusted::new(stream, self.clone(), set, chain, Some(name)))
    }

    /// The certificate that new connections present, in DER form.
    pub fn certificate(&self) -> Arc<[u8]> {
        self.current().own().as_ref().into()
    }

    /// When that or an intermediate next expires, as a Unix time, or when one did that it needs.
    pub fn expiry(&self) -> Option<i64> {
        self.current().expiry()
    }

    /// Whether an earlier set is in use, because the files do not make a valid one.
    pub fn has_refused_files(&self) -> bool {
        self.current();
        self.loaded.lock().refused.is_some()
    }

    fn current(&self) -> Arc<Set> {
        let mut loaded = self.loaded.lock();
        if loaded.read_at.elapsed() >= RELOAD_AFTER {
            loaded.read_at = Instant::now();
            if loaded.set.is_outdated()
                && let Ok(set) = Set::parse(&self.files, &loaded.pems)
            {
                set.warn_of_expired(&self.files);
                loaded.set = Arc::new(set);
            }
            // Refused files are tried again, since time alone may make them valid.
            let pems = self.files.read();
            let found = pems.as_ref().ok().cloned().unwrap_or_default();
            let refusal = pems.and_then(|pems| loaded.take_up(&self.files, pems)).err();
            let refused = refusal.is_some().then_some(found);
            // A reason may quote the time, so it is logged once for each state of the files.
            if let Some(error) = refusal.as_ref().filter(|_| refused != loaded.refused) {
                tracing::warn!(%error, "keeping the previous TLS certificates");
            }
            loaded.refused = refused;
        }
        loaded.set.clone()
    }
}

impl fmt::Debug for Tls {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.files.fmt(formatter)
    }
}

impl Loaded {
    fn take_up(&mut self, files: &TlsFiles, pems: Pems) -> io::Result<()> {
        if pems != self.pems {
            let set = Set::parse(files, &pems)?;
            set.may_replace(&self.set, self.is_for_node).map_err(|why| blame(&files.cert, why))?;
            set.warn_of_expired(files);
            (self.pems, self.set) = (pems, Arc::new(set));
            tracing::info!(cert = %files.cert.display(), "reloaded the TLS certificates");
        }
        Ok(())
    }
}

impl TlsFiles {
    fn read(&self) -> io::Result<Pems> {
        let read = |path: &PathBuf| {
            let pem = fs::read(path).map_err(|error| blame(path, error))?;
            io::Result::Ok(pem.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&pem).to_vec())
        };
        Ok([read(&self.ca)?, read(&self.cert)?, read(&self.key)?])
    }
}

fn blame(path: &Path, error: impl fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, format!("TLS file {}: {error}", path.display()))
}
