//! `shardroot serve`

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use serde::Serialize;
use shardroot_server::cluster::{self, Member, Settings};
use shardroot_server::{Config, Listener, Node};
use shardroot_store::Head;
use shardroot_store::disk::check_outlives_power_loss;
use shardroot_wire::pb::Seat;

use crate::args::{BackupArgs, Create, MemberArgs, ScrubArgs, Span, StoreArgs, TlsArgs};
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
    /// Log a request that takes this long, with its caller, group and stages; at most one a second
    /// [default: 100ms]
    #[arg(long, value_name = "DURATION")]
    slow_log: Option<Span>,
    /// If its partition was retired or went on without it, stay idle until stopped, in place of
    /// exiting with 78
    // It gains no speed. Off, because the exit shows that the machine is free. Turn it on under a
    // supervisor that starts it again whatever its status: journal/control/kubernetes.md.
    #[arg(long)]
    idle_when_retired: bool,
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
    #[command(flatten)]
    backups: BackupArgs,
}

/// Why a node has stopped that no supervisor should start again.
#[derive(Debug)]
pub struct LeftOver(String);

impl LeftOver {
    /// `EX_CONFIG`. `deploy/shardroot.service` names it.
    pub const STATUS: u8 = 78;
}

impl std::fmt::Display for LeftOver {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl std::error::Error for LeftOver {}

#[derive(Serialize)]
struct Ready {
    addr: String,
    #[serde(flatten)]
    head: HeadLine,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let args = Args { store: args.store.for_a_node(), ..args };
    let dir = args.dir.context("no directory to serve: give --dir, or `dir` in a --config file")?;
    local_cluster::end_with_parent()?;
    runtime::start_for_node()?;
    let stop = runtime::stop_signal()?;
    let tls = args.tls.load()?;
    let settings = args.member.settings(&args.listen, tls.clone())?;
    let (scrub, backups) = (args.scrub.settings()?, args.backups.settings()?);
    ensure!(
        settings.cluster.is_none() || !args.create.create,
        "leave out --create: `cluster init` makes a cluster's stores"
    );
    let config =
        Config { listen: args.listen, tls, insecure: args.insecure, metrics: args.metrics };
    runtime::block_on(async {
        // A mistake in the address must not leave a new store behind.
        let listener =
            Listener::bind(config).await?.memory(args.store.options(false).memory).scrub(scrub);
        let listener = listener.backups(backups).slow_log(args.slow_log.map(|span| span.0));
        let seat = cluster::seat_of(&dir);
        let settings = match settings.cluster {
            Some(_) => settings,
            None => without_flag(settings, listener.addr().to_string(), seat.as_ref(), &dir)?,
        };
        let addr = settings.advertise.clone();
        if let (Some(tls), Some(_)) = (&settings.tls, &settings.cluster) {
            tls.for_node_at(&addr)?;
        }
        let ready = |head: Head| {
            tracing::info!(addr, dir = %dir.display(), head.seq, %head.root, "serving");
            args.store.note_history(&dir);
            // The node neither waits for a reader nor stops for want of one.
            let line = Ready { addr, head: HeadLine::new(head) };
            std::thread::spawn(move || out.line(&line));
        };
        let stop = stop.map(|()| tracing::info!("stopping"));
        let options = args.store.options(false);
        let member = if settings.cluster.is_none() {
            Member::alone(args.store.open_as_node(&dir, args.create)?, options, settings)?
        } else {
            if seat.is_none() {
                // It would write only once it is given a seat, which is too late to say so.
                check_outlives_power_loss(&dir)
                    .with_context(|| format!("will not write to {}", dir.display()))?;
                tracing::info!(dir = %dir.display(), "blank: waiting for its peers, or for `cluster init`");
            }
            Member::open(args.store.env(&dir), options, settings)?
        };
        serve(listener, Arc::new(member), args.idle_when_retired, ready, stop).await
    })
}

/// Completes the settings of a node that was given no `--cluster`. One that grew while it ran goes
/// on starting with the command that it had, which is known by where it listens.
fn without_flag(
    settings: Settings,
    listen: String,
    seat: Option<&Seat>,
    dir: &Path,
) -> Result<Settings> {
    let Some(seat) = seat else { return Ok(Settings { advertise: listen, ..settings }) };
    let (name, advertise) = (seat.cluster.clone().unwrap_or_default().name, seat.addr.clone());
    ensure!(
        seat.listen == listen,
        "{} belongs to a cluster: serve it with --cluster {name}, as {advertise}",
        dir.display()
    );
    Ok(Settings { cluster: Some(name), advertise, ..settings })
}

async fn serve(
    listener: Listener,
    member: Arc<Member>,
    idles_when_left_over: bool,
    ready: impl FnOnce(Head),
    stop: impl Future<Output = ()>,
) -> Result<()> {
    let (mut node, told_to_stop) = (Some(listener.serve(member.clone())), stop.shared());
    let announce = async {
        ready(member.ready().await);
        std::future::pending().await
    };
    // A replica needs its connections to hand over. A sole voter's callers have nobody else to ask,
    // so they get their answers before the store closes.
    let stop = async {
        told_to_stop.clone().await;
        OptionFuture::from(node.take_if(|_| member.commits_alone()).map(Node::shutdown)).await;
    };
    let ended = tokio::select! {
        biased;
        never = announce => never,
        ended = member.run(stop) => ended,
    };
    let ended = match ended {
        Err(why) if idles_when_left_over && member.is_left_over() => {
            tracing::warn!("{why}. This node stays idle");
            told_to_stop.map(Ok).await
        }
        ended => ended,
    };
    OptionFuture::from(node.map(Node::shutdown)).await;
    ended.map_err(|error| match member.is_left_over() {
        true => LeftOver(error.to_string()).into(),
        false => error.into(),
    })
}
