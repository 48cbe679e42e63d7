//! `--addr` beside `--dir`: has a directory's node return its last root before the directory is read.
//!
//! An observer shows only roots that a caller has had. After an expiry there is none that it may show,
//! since the last has the expired values. A node never returns a root to itself, so this is its caller.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use shardroot_store::Commit;
use shardroot_store::observer::{Observer, POLL_INTERVAL};

use super::{Remote, Span, TlsArgs};
use crate::runtime;

/// How long the directory gets to show that root. After that it is read as it is, and says if it is stale.
const PATIENCE: Duration = Duration::from_secs(5);

/// For a command that reads only directories.
#[derive(Clone, Debug, clap::Args)]
pub struct Freshen {
    /// A node of its cluster. It is first sent an empty commit, so that a quiet directory is not stale
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    addr: Vec<String>,
    /// How long to keep retrying that [default: 30s, and 3s for the first answer]
    #[arg(long, value_name = "DURATION", requires = "addr")]
    timeout: Option<Span>,
    #[command(flatten)]
    tls: TlsArgs,
}

impl Freshen {
    /// See [`Remote::freshen`].
    pub fn run(&self, dir: &Path) -> Result<()> {
        let Self { addr, timeout, tls } = self.clone();
        Remote { addr, timeout, tls, partition: None, follower_reads: false, max_stale: None }
            .freshen(dir)
    }
}

impl Remote {
    /// Sends an empty commit to the partition of `dir`, and waits until that shows its root. With no
    /// address it does nothing.
    pub fn freshen(&self, dir: &Path) -> Result<()> {
        if self.addr.is_empty() {
            return Ok(());
        }
        let observer = Observer::open(dir)?;
        let client =
            runtime::block_on(Self { partition: observer.partition(), ..self.clone() }.connect())?;
        let receipt = runtime::block_on(client.commit(Commit::new())).context(
            "its node took no empty commit: leave out --addr to read the directory as it is",
        )?;
        ensure!(
            client
                .cursor(receipt.root_seq)
                .and_then(|it| it.origin)
                .is_none_or(|it| it.id == observer.info().id),
            "that address has another store than {}: give a node of its own cluster",
            dir.display()
        );
        let began = Instant::now();
        let shows_it = || {
            observer.poll().is_ok_and(|it| it.stale.is_none() && it.head.seq >= receipt.root_seq)
        };
        while !shows_it() && began.elapsed() < PATIENCE {
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }
}
