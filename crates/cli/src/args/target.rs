//! What a command works on: a directory, or a running cluster.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use shardroot_client::{Client, Config, Error, Tls, TlsFiles};

use super::Span;

/// How long to wait for any address to answer, unless told. It covers a node's restart, and still
/// reports a wrong address quickly.
const FIRST_CONTACT: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(50);

/// `--dir DIR`, or `--addr HOST:PORT[,…] [--partition P]`.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Target")]
#[command(group(clap::ArgGroup::new("target").required(true).multiple(true).args(["dir", "addr"])))]
#[command(group(clap::ArgGroup::new("connection").multiple(true).requires("addr")
    .args(["timeout", "tls_ca", "tls_cert", "tls_key", "tls_crl"])))]
pub struct Target {
    /// A store's directory. A command that only reads it takes --addr too, and first sends that an empty
    /// commit, so that a quiet directory is not stale
    #[arg(long, conflicts_with_all = ["partition", "follower_reads", "max_stale"])]
    pub dir: Option<PathBuf>,
    /// The cluster, when there is no `dir`.
    #[command(flatten)]
    pub remote: Remote,
}

/// How to reach a running cluster.
#[derive(Clone, Debug, clap::Args)]
pub struct Remote {
    /// Any nodes of a running cluster
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    pub addr: Vec<String>,
    /// The partition to work on [default: 0, if one of the addresses is its node]
    #[arg(long, value_name = "P", value_parser = shardroot_control::admin::number::parse)]
    pub partition: Option<u32>,
    /// How long to keep retrying a request, through failovers [default: 30s, and 3s for the first answer]
    #[arg(long, value_name = "DURATION")]
    pub timeout: Option<Span>,
    /// Spread reads over all of a partition's replicas. They stay linearizable
    // See `Config::follower_reads` for its gain, and journal/reads/reads-beside-commits.md.
    #[arg(long)]
    pub follower_reads: bool,
    /// Read from the nearest copy, such as a standby, which may lack the commits of this long
    // See `Config::max_stale` for its gain, and journal/replication/standby-region.md.
    #[arg(long, value_name = "DURATION", conflicts_with = "follower_reads")]
    pub max_stale: Option<Span>,
    /// Certificates.
    #[command(flatten)]
    pub tls: TlsArgs,
}

/// PEM files for TLS.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct TlsArgs {
    /// Use TLS, and trust the certificates that this authority signed
    #[arg(long, value_name = "FILE", help_heading = "TLS")]
    pub tls_ca: Option<PathBuf>,
    /// The certificate to present
    #[arg(long, value_name = "FILE", help_heading = "TLS")]
    pub tls_cert: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, value_name = "FILE", help_heading = "TLS")]
    pub tls_key: Option<PathBuf>,
    /// Refuse the certificates that these revocation lists name
    #[arg(long, value_name = "FILE", help_heading = "TLS")]
    pub tls_crl: Option<PathBuf>,
}

/// Which of the two a [`Target`] is.
pub enum Place<'a> {
    /// A store's directory.
    Dir(&'a Path),
    /// A running cluster.
    Remote(&'a Remote),
}

impl Target {
    /// The partition that a command works on. A directory has none.
    pub fn partition(&self) -> Option<u32> {
        self.dir.is_none().then(|| self.remote.partition.unwrap_or(0))
    }

    /// As [`place`](Self::place), for a command that only reads. A directory is first [freshened](Remote::freshen).
    pub fn place_to_read(&self) -> Result<Place<'_>> {
        self.dir.iter().try_for_each(|dir| self.remote.freshen(dir))?;
        Ok(self.place())
    }

    /// The directory or the cluster.
    pub fn place(&self) -> Place<'_> {
        self.dir.as_deref().map_or(Place::Remote(&self.remote), Place::Dir)
    }
}

impl Remote {
    /// Reaches the cluster, or fails if none of the addresses answers in time. Its reads are never
    /// stale, so a command may act on them.
    pub async fn connect(&self) -> Result<Client> {
        Self { max_stale: None, ..self.clone() }.connect_to_show().await
    }

    /// The same with `--max-stale`, for a command that only hands on what it reads.
    pub async fn connect_to_show(&self) -> Result<Client> {
        let usual = Config::default();
        let config = Config {
            partition: self.partition,
            tls: self.tls.load()?,
            timeout: self.timeout.map_or(usual.timeout, |span| span.0),
            follower_reads: self.follower_reads,
            max_stale: self.max_stale.map(|span| span.0),
            ..usual
        };
        let (started, patience) =
            (Instant::now(), self.timeout.map_or(FIRST_CONTACT, |span| span.0));
        loop {
            match Client::connect(self.addr.iter().map(|addr| addr.trim()), config.clone()).await {
                Err(Error::Unavailable(_)) if started.elapsed() < patience => {
                    tokio::time::sleep(RETRY).await;
                }
                client => return Ok(client?),
            }
        }
    }
}

impl TlsArgs {
    /// Reads the files, if any were given.
    pub fn load(&self) -> Result<Option<Tls>> {
        match self.clone() {
            Self { tls_ca: Some(ca), tls_cert: Some(cert), tls_key: Some(key), tls_crl } => {
                Ok(Some(Tls::load_with_crl(TlsFiles { ca, cert, key }, tls_crl)?))
            }
            Self { tls_ca: None, tls_cert: None, tls_key: None, tls_crl: None } => Ok(None),
            _ => bail!("TLS needs all of --tls-ca, --tls-cert and --tls-key"),
        }
    }
}
