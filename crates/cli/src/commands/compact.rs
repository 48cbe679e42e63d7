//! `shardroot compact`

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use serde::Serialize;
use shardroot_client::Client;
use shardroot_client::pb::CompactResponse;
use shardroot_groups::Host;
use shardroot_store::{Commit, Compacted, Seq, ShardId, Store};

use crate::output::Output;
use crate::writer::{Writer, WriterArgs};
use crate::{progress, runtime};

#[derive(clap::Args)]
#[command(mut_arg("create", |create| create.hide(true)))]
pub struct Args {
    /// Only this shard
    #[arg(long, value_name = "N")]
    shard: Option<ShardId>,
    /// End all history too, and fail unless every copy is rid of the values. Feeds that are behind
    /// must start again
    // Gains the erasure of deleted values at once, in 0.9 to 6.2 s for the stores of
    // journal/retention.md. Off, because it ends all history, which feeds and backups need. Turn it
    // on when a value must be gone.
    #[arg(long)]
    purge: bool,
    #[command(flatten)]
    writer: WriterArgs,
}

/// One copy's result.
#[derive(Serialize)]
struct Line {
    #[serde(skip_serializing_if = "Option::is_none")]
    addr: Option<String>,
    /// What was deleted up to this root is gone.
    seq: Seq,
    root: String,
    shards: u64,
    bytes_before: u64,
    bytes_after: u64,
    held_by: Vec<String>,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let lines: Vec<Line> = args.writer.with(|writer| {
        let _spinner = progress::spinner("compacting");
        // Only a commit gives a root to print. Observers then go on to it, and lose nothing that they read.
        let receipt = runtime::block_on(writer.commit(Commit::new()))?;
        let (seq, root) = (receipt.root_seq, receipt.root.to_string());
        Ok(match writer {
            Writer::Store(store, _) => {
                let compact = if args.purge { Store::purge } else { Store::compact };
                let copies = Host::holders(store)?;
                let Compacted { shards, bytes_before, bytes_after, mut held_by, .. } =
                    compact(store, args.shard)?;
                held_by.extend(copies);
                vec![Line { addr: None, seq, root, shards, bytes_before, bytes_after, held_by }]
            }
            Writer::Client { client, .. } => {
                let line = |(addr, response)| {
                    let CompactResponse { shards, bytes_before, bytes_after, held_by } = response;
                    let (addr, root) = (Some(addr), root.clone());
                    Line { addr, seq, root, shards, bytes_before, bytes_after, held_by }
                };
                let reports = runtime::block_on(compact_copies(client, &args));
                reports?.into_iter().map(line).collect()
            }
        })
    })?;
    let out = out.in_partition(args.writer.target.partition());
    lines.iter().try_for_each(|line| out.line_as(line, || line.describe()))?;
    if args.purge {
        let is_done = lines.iter().all(|line| line.held_by.is_empty());
        ensure!(is_done, "deleted values are still held: end what is named, and purge again");
        tracing::info!("backups keep deleted values: make a new one, and prune those before it");
    }
    Ok(())
}

async fn compact_copies(client: &Client, args: &Args) -> Result<Vec<(String, CompactResponse)>> {
    if !args.purge {
        return Ok(client.compact(args.shard).await?);
    }
    let unpurged = |error| CompactResponse {
        held_by: vec![format!("copy: it was not purged: {error}")],
        ..CompactResponse::default()
    };
    let reports = client.purge(args.shard).await?.into_iter();
    Ok(reports.map(|(addr, report)| (addr, report.unwrap_or_else(unpurged))).collect())
}

impl Line {
    fn describe(&self) -> String {
        let addr = self.addr.as_ref().map(|addr| format!("{addr}: ")).unwrap_or_default();
        let (before, after) = (ByteSize(self.bytes_before), ByteSize(self.bytes_after));
        let held: String = self.held_by.iter().map(|it| format!("\n  still held: {it}")).collect();
        let (shards, Self { seq, root, .. }) = (self.shards, self);
        format!(
            "{addr}compacted {shards} shards from {before} to {after} at seq {seq}, root {root}{held}"
        )
    }
}
