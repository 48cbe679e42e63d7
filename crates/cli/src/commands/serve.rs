//! `shardroot serve`

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use serde::Serialize;
use shardroot_server::{Config, Listener, Lone};

use crate::args::{Create, StoreArgs, TlsArgs};
use crate::json::HeadLine;
use crate::output::Output;
use crate::{local_cluster, runtime};

#[derive(clap::Args)]
pub struct Args {
    /// A TOML file whose keys are these flags' names. Flags override it
    #[arg(long, value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// The store's directory
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Where to listen. Port 0 picks a port
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7400")]
    listen: String,
    /// Serve Prometheus metrics, liveness and readiness over HTTP here
    #[arg(long, value_name = "HOST:PORT")]
    metrics: Option<String>,
    /// Listen beyond loopback without TLS, open to anyone who can connect
    #[arg(long, help_heading = "TLS")]
    insecure: bool,
    #[command(flatten)]
    tls: TlsArgs,
    #[command(flatten)]
    create: Create,
    #[command(flatten)]
    store: StoreArgs,
}

#[derive(Serialize)]
struct Ready {
    addr: String,
    #[serde(flatten)]
    head: HeadLine,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let dir = args.dir.context("no directory to serve: give --dir, or `dir` in a --config file")?;
    local_cluster::end_with_parent()?;
    let stop = runtime::stop_signal()?;
    let config = Config {
        listen: args.listen,
        tls: args.tls.load()?,
        insecure: args.insecure,
        metrics: args.metrics,
    };
    runtime::block_on(async {
        // A mistake in the address must not leave a new store behind.
        let listener = Listener::bind(config).await?;
        let store = args.store.open(&dir, args.create)?;
        let node = listener.serve(Arc::new(Lone::new(store.clone())));
        let (addr, head) = (node.addr().to_string(), store.head());
        tracing::info!(addr, dir = %dir.display(), head.seq, %head.root, "serving");
        out.line(&Ready { addr, head: HeadLine::new(head) })?;

        stop.await;
        tracing::info!("stopping");
        node.shutdown().await;
        store.close().context("cannot close the store cleanly; the next start will recover it")
    })
}
