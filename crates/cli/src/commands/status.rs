//! `shardroot status`

use std::path::Path;

use anyhow::Result;
use bytesize::ByteSize;
use serde::Serialize;
use shardroot_client::{NodeStatus, pb};
use shardroot_store::disk::{Disk, OsDisk};
use shardroot_store::observer::Observer;
use shardroot_store::{Head, Seq};

use crate::args::{Place, Remote, Target};
use crate::json::HeadLine;
use crate::output::Output;
use crate::runtime;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
}

#[derive(Serialize)]
struct Directory {
    #[serde(flatten)]
    head: HeadLine,
    shards: u32,
    epoch: u64,
    free_bytes: u64,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unmet_assumptions: Vec<String>,
}

#[derive(Serialize)]
struct Partition {
    #[serde(flatten)]
    head: HeadLine,
    shards: u32,
    /// The leader's, as text, since most readers of JSON keep only 53 bits of a number.
    fence: Option<String>,
    nodes: Vec<Node>,
}

/// A node with no store open has `null` for its `seq`, `root` and `lag`.
#[derive(Serialize)]
struct Node {
    addr: String,
    role: &'static str,
    seq: Option<Seq>,
    root: Option<String>,
    /// Commits that it is behind the furthest node.
    lag: Option<u64>,
    #[serde(skip_serializing_if = "String::is_empty")]
    detail: String,
    #[serde(flatten)]
    stats: Option<pb::Stats>,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    match args.target.place_to_read()? {
        Place::Dir(dir) => of_directory(dir, out),
        Place::Remote(remote) => of_partition(remote, out.in_partition(args.target.partition())),
    }
}

fn of_directory(dir: &Path, out: Output) -> Result<()> {
    let observer = Observer::open(dir)?;
    let (info, space) = (observer.info(), rustix::fs::statvfs(dir)?);
    out.line(&Directory {
        head: observer.poll()?.into(),
        shards: info.shards,
        epoch: info.epoch,
        free_bytes: space.f_bavail * space.f_frsize,
        unmet_assumptions: OsDisk::new(dir).unmet_assumptions(),
    })
}

fn of_partition(remote: &Remote, out: Output) -> Result<()> {
    let status =
        runtime::block_on(async { anyhow::Ok(remote.connect_to_show().await?.status().await?) })?;
    let (head @ Head { seq, root }, shards) = (status.head, status.shards);
    let nodes = status.nodes.into_iter().map(|node| Node::new(node, seq)).collect();
    let fence = status.fence.map(|fence| fence.to_string());
    let partition = Partition { head: HeadLine::new(head), shards, fence, nodes };
    out.line_as(&partition, || {
        let nodes: String = partition.nodes.iter().map(Node::describe).collect();
        format!("seq {seq}  root {root}  {shards} shards{nodes}")
    })
}

impl Node {
    fn new(NodeStatus { addr, role, head, detail, stats }: NodeStatus, furthest: Seq) -> Self {
        let (seq, root) = head.map(|head| (head.seq, head.root.to_string())).unzip();
        Self {
            addr,
            role: role.name(),
            seq,
            root,
            lag: seq.map(|seq| furthest - seq),
            detail,
            stats,
        }
    }

    fn describe(&self) -> String {
        let Self { addr, role, detail, .. } = self;
        let detail = detail.strip_prefix(&format!("{addr}: ")).unwrap_or(detail);
        let mut lines = vec![format!("\n\n{addr}  {role}  {detail}").trim_end().to_owned()];
        if let (Some(lag), Some(stats)) = (self.lag, &self.stats) {
            lines.extend(describe_stats(lag, stats));
            lines.extend(stats.unmet_assumptions.iter().map(|what| format!("unsafe   {what}")));
            lines.extend(stats.damage.iter().map(|what| format!("damage   {what}")));
        }
        lines.join("\n  ")
    }
}

fn describe_stats(lag: u64, stats: &pb::Stats) -> [String; 7] {
    let pb::Stats { queued, saved, conflicts, refused, connections, pins, .. } = stats;
    let [free, disk, memory] =
        [stats.free_bytes, stats.disk_bytes, stats.resident_bytes].map(ByteSize);
    let [tables, logs, debt] = [stats.table_bytes, stats.log_bytes, stats.debt_bytes].map(ByteSize);
    let [history, replay, pinned] =
        [stats.history_bytes, stats.replay_bytes, stats.pinned_bytes].map(ByteSize);
    let fsync_ms = stats.sync_latency_micros as f64 / 1e3;
    let ranking = |shards: &[pb::ShardStats], figure: fn(&pb::ShardStats) -> String| {
        let each: Vec<_> =
            shards.iter().map(|it| format!("{} ({})", it.shard, figure(it))).collect();
        if each.is_empty() { "none".into() } else { each.join(", ") }
    };
    let largest = ranking(&stats.largest, |it| ByteSize(it.bytes).to_string());
    let busiest = ranking(&stats.busiest, |it| format!("{}/s", ByteSize(it.bytes_per_second)));
    [
        format!(
            "commits  {saved} saved, {conflicts} conflicts, {refused} refused, {queued} queued, lag {lag}"
        ),
        format!("disk     {free} free of {disk}; fsync takes {fsync_ms:.2} ms"),
        format!("data     {tables} in tables, {logs} in logs; compaction debt {debt}"),
        format!("kept     {history} of history, {replay} to replay, {pinned} for {pins} pins"),
        format!("largest  {largest}"),
        format!("busiest  {busiest}"),
        format!("process  {memory} of memory, {connections} connections"),
    ]
}
