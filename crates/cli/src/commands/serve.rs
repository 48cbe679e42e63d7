//! `shardroot serve`

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures_util::FutureExt;
use serde::Serialize;
use shardroot_server::cluster::{self, Member};
use shardroot_server::{Config, Listener, Lone};
use shardroot_store::{Head, Store};

use crate::args::{Create, MemberArgs, ScrubArgs, StoreArgs, TlsArgs};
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
    #[command(flatten)]
    member: MemberArgs,
    #[command(flatten)]
    scrub: ScrubArgs,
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
    let tls = args.tls.load()?;
    let settings = args.member.settings(&args.listen, tls.clone())?;
    let scrub = args.scrub.settings()?;
    let belongs_to = cluster::cluster_of(&dir);
    if settings.is_some() {
        ensure!(!args.create.create, "leave out --create: `cluster init` makes a cluster's stores");
    } else if let Some(name) = &belongs_to {
        bail!("{} belongs to a cluster: serve it with --cluster {name}", dir.display());
    }
    let config =
        Config { listen: args.listen, tls, insecure: args.insecure, metrics: args.metrics };
    runtime::block_on(async {
        // A mistake in the address must not leave a new store behind.
        let listener =
            Listener::bind(config).await?.memory(args.store.options(false).memory).scrub(scrub);
        let addr = settings.as_ref().map_or(listener.addr().to_string(), |it| it.advertise.clone());
        let ready = |head: Head| {
            tracing::info!(addr, dir = %dir.display(), head.seq, %head.root, "serving");
            // The node neither waits for a reader nor stops for want of one.
            let line = Ready { addr, head: HeadLine::new(head) };
            std::thread::spawn(move || out.line(&line));
        };
        let stop = stop.map(|()| tracing::info!("stopping"));
        match settings {
            Some(settings) => {
                let member =
                    Member::open(args.store.env(&dir), args.store.options(false), settings)?;
                if belongs_to.is_none() {
                    tracing::info!(dir = %dir.display(), "blank: waiting for its peers, or for `cluster init`");
                }
                serve_member(listener, Arc::new(member), ready, stop).await
            }
            None => serve_lone(listener, args.store.open(&dir, args.create)?, ready, stop).await,
        }
    })
}

async fn serve_lone(
    listener: Listener,
    store: Store,
    ready: impl FnOnce(Head),
    stop: impl Future<Output = ()>,
) -> Result<()> {
    let node = listener.serve(Arc::new(Lone::new(store.clone())));
    ready(store.head());
    stop.await;
    node.shutdown().await;
    store.close().context("cannot close the store cleanly; the next start will recover it")
}

async fn serve_member(
    listener: Listener,
    member: Arc<Member>,
    ready: impl FnOnce(Head),
    stop: impl Future<Output = ()>,
) -> Result<()> {
    let node = listener.serve(member.clone());
    let announce = async {
        ready(member.ready().await);
        std::future::pending().await
    };
    let ended = tokio::select! {
        ended = member.run(stop) => ended,
        never = announce => never,
    };
    node.shutdown().await;
    Ok(ended?)
}
