//! Gives the commands of [`shardroot_control::admin`] this machine's network, clocks and terminal.

mod silence;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, anyhow};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use indicatif::ProgressBar;
use shardroot_control::admin::desk::{Bar, Counts, Desk, Folder, Surveys};
use shardroot_control::admin::fleet::{ASKING, Fleet};
use shardroot_control::admin::topology::{Mistake, Topology};
use shardroot_wire::pb::ClusterMap;
use shardroot_wire::{Line, Names, Tls};
use tonic::transport::Channel;

use crate::args::TlsArgs;
use crate::progress;

/// How to reach a cluster.
#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Seeds {
    /// Any nodes of the cluster
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    pub addr: Vec<String>,
    #[command(flatten)]
    pub tls: TlsArgs,
}

impl Seeds {
    /// As [`Fleet::map_from`].
    pub async fn connect(&self) -> Result<(Fleet, ClusterMap)> {
        let fleet = fleet(&self.tls)?;
        fleet.map_from(&self.addr, ASKING).await.map(|map| (fleet, map))
    }
}

pub fn fleet(tls: &TlsArgs) -> Result<Fleet> {
    shardroot_store::env::raise_descriptor_limit();
    Ok(Fleet::new(Arc::new(Here {
        tls: tls.load()?,
        names: Names::default(),
        began: Instant::now(),
    })))
}

/// Reads a topology file, and places its nodes.
pub fn read_topology(path: &Path) -> Result<Topology> {
    read_with(path, Topology::parse)
}

/// Reads a file, and names the line of any mistake in it.
pub fn read_with<T>(path: &Path, parse: fn(&str) -> Result<T, Mistake>) -> Result<T> {
    let text = crate::config::read_text(path)?;
    parse(&text).map_err(|(line, why)| anyhow!("{} line {line}: {why}", path.display()))
}

/// A [`Scratch`](shardroot_control::admin::desk::Scratch).
pub fn scratch() -> Result<Folder> {
    Ok(Box::new(crate::scratch::Scratch::new()?))
}

struct Here {
    tls: Option<Tls>,
    names: Names,
    began: Instant,
}

impl Desk for Here {
    fn channel(&self, addr: &str, is_timed: bool) -> Result<Channel> {
        let dial = if is_timed { Line::dial } else { Line::dial_untimed };
        Ok(dial(addr, self.tls.as_ref(), &self.names)?.channel)
    }

    fn look_up<'a>(&'a self, addr: &'a str) -> BoxFuture<'a, ()> {
        self.names.await_first(addr).boxed()
    }

    fn nodes_named<'a>(&'a self, addr: &'a str) -> BoxFuture<'a, Vec<String>> {
        self.names.spread(addr).boxed()
    }

    fn apart(&self, surveys: BoxFuture<'static, Surveys>) -> BoxFuture<'static, Result<Surveys>> {
        tokio::spawn(surveys).map(|ended| Ok(ended?)).boxed()
    }

    fn monotonic(&self) -> Duration {
        self.began.elapsed()
    }

    fn wall(&self) -> SystemTime {
        SystemTime::now()
    }

    fn sleep(&self, span: Duration) -> BoxFuture<'static, ()> {
        tokio::time::sleep(span).boxed()
    }

    fn silence(&self, span: Duration) -> BoxFuture<'static, ()> {
        silence::lasts(span).boxed()
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn bar(&self, label: &str, counts: Counts) -> Box<dyn Bar> {
        Box::new(Drawn(match counts {
            Counts::Bytes => progress::bytes(label, 0),
            Counts::Items(total) => progress::items(label, total),
            Counts::Nothing => progress::spinner(label),
        }))
    }
}

struct Drawn(ProgressBar);

impl Bar for Drawn {
    fn set(&self, done: u64, total: u64) {
        self.0.set_length(total);
        self.0.set_position(done);
    }

    fn add(&self, done: u64, total: u64) {
        self.0.inc_length(total);
        self.0.inc(done);
    }

    fn say(&self, note: String) {
        self.0.set_message(note);
    }
}
