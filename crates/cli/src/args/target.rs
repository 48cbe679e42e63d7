//! What a command works on: a directory, or a running cluster.

use std::path::{Path, PathBuf};

use super::Span;

/// `--dir DIR`, or `--addr HOST:PORT[,…] [--partition P]`.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Target")]
#[command(group(clap::ArgGroup::new("target").required(true).args(["dir", "addr"])))]
pub struct Target {
    /// A store's directory
    #[arg(long, conflicts_with_all = ["partition", "timeout", "tls_ca", "tls_cert"])]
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
    /// The partition to work on [default: 0]
    #[arg(long, value_name = "P")]
    pub partition: Option<u32>,
    /// How long to keep retrying a request, through failovers
    #[arg(long, value_name = "DURATION")]
    pub timeout: Option<Span>,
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
    #[arg(long, value_name = "FILE", requires = "tls_key", help_heading = "TLS")]
    pub tls_cert: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, value_name = "FILE", requires = "tls_cert", help_heading = "TLS")]
    pub tls_key: Option<PathBuf>,
}

/// Which of the two a [`Target`] is.
pub enum Place<'a> {
    /// A store's directory.
    Dir(&'a Path),
    /// A running cluster.
    Remote(&'a Remote),
}

impl Target {
    /// The directory or the cluster.
    pub fn place(&self) -> Place<'_> {
        self.dir.as_deref().map_or(Place::Remote(&self.remote), Place::Dir)
    }
}
