//! `shardroot cluster up`

use std::path::PathBuf;

use anyhow::Result;
use futures_util::future::join_all;
use serde_json::json;
use shardroot_control::map;

use crate::args::StoreArgs;
use crate::local_cluster::{LocalCluster, Node, Shape};
use crate::output::Output;
use crate::runtime;

#[derive(clap::Args)]
pub struct Args {
    /// Where the nodes keep their data and logs. A cluster that is already there starts again
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    store: StoreArgs,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let stop = runtime::stop_signal()?;
    let mut cluster = LocalCluster::open(&args.dir, args.shape, &args.store)?;
    runtime::block_on(async {
        let ended = tokio::select! {
            () = stop => Ok(()),
            failed = serve(&mut cluster, out) => failed,
        };
        cluster.stop().await;
        ended
    })
}

/// Returns only if the cluster cannot start.
async fn serve(cluster: &mut LocalCluster, out: Output) -> Result<()> {
    cluster.start().await?;
    let (catalogue, nodes): (Vec<_>, Vec<_>) =
        cluster.nodes.iter().partition(|node| node.partition.0 == map::CATALOGUE);
    out.line_as(&json!({ "nodes": nodes, "catalogue": catalogue }), || describe(&cluster.nodes))?;
    // Reaping a dead node at once lets a script see that its pid is gone.
    let reap = async |node: &mut Node| {
        if let Ok(status) = node.ended().await {
            tracing::warn!(node.addr, log = %node.log.display(), "a node ended: {status}");
        }
    };
    join_all(cluster.nodes.iter_mut().map(reap)).await;
    std::future::pending().await
}

fn describe(nodes: &[Node]) -> String {
    let line = |Node { partition, addr, pid, dir, .. }: &Node| {
        format!("{}  {addr}  pid {pid}  {}\n", map::name(partition.0), dir.display())
    };
    let lines: String = nodes.iter().map(line).collect();
    format!("{lines}\nTry `shardroot status --addr {}`. Ctrl-C stops the cluster.", nodes[0].addr)
}
