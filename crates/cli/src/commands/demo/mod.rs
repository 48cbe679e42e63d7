//! `shardroot demo`

mod chat;
mod pool;
mod witness;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use serde::Serialize;
use shardroot_client::{Client, Config, pb};
use shardroot_store::Commit;
use tokio::time::sleep;

use self::pool::Moved;
use self::witness::Witness;
use crate::args::StoreArgs;
use crate::json::HeadLine;
use crate::local_cluster::{LocalCluster, Shape};
use crate::output::Output;
use crate::runtime;

#[derive(clap::Args)]
pub struct Args {
    /// Messages to send, over about four seconds
    #[arg(long, value_name = "N", default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(100..=1_000_000))]
    messages: u32,
    /// Where to make the temporary directory [default: $TMPDIR, or /tmp]
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    store: StoreArgs,
}

/// Printed only when every check has passed.
#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    crash: Crash,
    #[serde(flatten)]
    moved: Moved,
}

#[derive(Serialize)]
struct Crash {
    nodes: usize,
    messages: u32,
    p50_ms: u128,
    longest_wait_ms: u128,
    roots_observed: usize,
    #[serde(flatten)]
    head: HeadLine,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let mut stop = std::pin::pin!(runtime::stop_signal()?);
    let parent = args.dir.unwrap_or_else(std::env::temp_dir);
    let dir = tempfile::Builder::new().prefix("shardroot-demo-").tempdir_in(&parent);
    let dir = dir.context("cannot make a temporary directory; choose a place with --dir")?;
    let started = Instant::now();
    let say = |step: String| eprintln!("{:>5.1} s  {step}", started.elapsed().as_secs_f64());
    let open = |name, shape| LocalCluster::open(&dir.path().join(name), shape, &args.store);
    let crash = stage(open("plain", Shape::default())?, &mut stop, async |it| {
        perform(it, args.messages, say).await
    })?;
    let moved = stage(open("pool", Shape::SMALL_POOL)?, &mut stop, async |it| {
        pool::perform(it, say).await
    })?;
    let report = Report { crash, moved };
    dir.close().context("cannot remove the demo's directory")?;
    out.line_as(&report, || {
        let Crash { messages, p50_ms, longest_wait_ms, roots_observed, .. } = report.crash;
        let Moved { moved_messages, longest_wait_in_move_ms } = moved;
        format!(
            "\nAll {messages} messages were saved exactly once, each with its unread counters.\n\
             Half waited at most {p50_ms} ms. The longest wait, across the crash, was \
             {longest_wait_ms} ms.\n\
             The observer saw {roots_observed} roots, in order, each one returned by a commit.\n\
             Every node ended at the same root.\n\
             The group kept its {moved_messages} messages, and the feed gave each once. The longest \
             wait, across the move, was {longest_wait_in_move_ms} ms.\n\
             The clusters are stopped and their files are gone."
        )
    })
}

/// Runs `part` unless it is stopped, and then stops `cluster`.
fn stage<T>(
    mut cluster: LocalCluster,
    stop: impl Future<Output = ()>,
    part: impl AsyncFnOnce(&mut LocalCluster) -> Result<T>,
) -> Result<T> {
    runtime::block_on(async {
        let report = tokio::select! {
            () = stop => Err(anyhow!("interrupted")),
            report = part(&mut cluster) => report,
        };
        cluster.stop().await;
        report
    })
}

async fn perform(cluster: &mut LocalCluster, messages: u32, say: impl Fn(String)) -> Result<Crash> {
    cluster.start().await?;
    let client = Client::connect(cluster.addrs(), Config::default()).await?;
    let empty = client.commit(Commit::new()).await?;
    let status = client.status().await?;
    say(format!("started {} with {} shards", cluster.addrs().join(", "), status.shards));

    let leader = status.nodes.iter().find(|node| node.role == pb::Role::Leader);
    let victim =
        cluster.nodes.iter_mut().find(|node| leader.is_some_and(|it| it.addr == node.addr));
    let victim = victim.context("the cluster has no leader")?;
    let witness = Witness::start(&victim.dir)?;
    say(format!("observing the directory of the leader, {}, read-only", victim.addr));

    say(format!("sending {messages} messages; each is one commit on 2 to 5 shards"));
    let crash = async {
        sleep(chat::SENDING / 3).await;
        victim.kill().await?;
        say(format!("killed {} with SIGKILL, in mid-traffic", victim.addr));
        sleep(Duration::from_millis(500)).await;
        victim.restart()?;
        victim.ready().await?;
        say(format!("restarted {}; it can serve again", victim.addr));
        anyhow::Ok(())
    };
    let (sent, ()) = tokio::try_join!(chat::send(&client, status.shards, messages), crash)?;

    let head = chat::check(&client, status.shards, &sent).await?;
    say("read everything back: each message and counter is right".into());
    let returned = sent.iter().map(|sent| sent.receipt).chain([empty]);
    let roots_observed = witness.finish(head, returned).await?;
    witness::all_nodes_reach(&client, head).await?;

    let mut waits: Vec<_> = sent.iter().map(|sent| sent.wait.as_micros().div_ceil(1000)).collect();
    waits.sort_unstable();
    Ok(Crash {
        nodes: cluster.nodes.len(),
        messages,
        p50_ms: waits[waits.len() / 2],
        longest_wait_ms: waits[waits.len() - 1],
        roots_observed,
        head: HeadLine::new(head),
    })
}
