//! `shardroot compact`

use anyhow::Result;
use bytesize::ByteSize;
use serde::Serialize;
use shardroot_client::pb::CompactResponse;
use shardroot_store::{Commit, Compacted, Seq, ShardId};

use crate::output::Output;
use crate::writer::{Writer, WriterArgs};
use crate::{progress, runtime};

#[derive(clap::Args)]
#[command(mut_arg("create", |create| create.hide(true)))]
pub struct Args {
    /// Only this shard
    #[arg(long, value_name = "N")]
    shard: Option<ShardId>,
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
        // Only what has been returned can be compacted, and this command is the commit's caller.
        let receipt = runtime::block_on(writer.commit(Commit::new()))?;
        let (seq, root) = (receipt.root_seq, receipt.root.to_string());
        Ok(match writer {
            Writer::Store(store, _) => {
                let Compacted { shards, bytes_before, bytes_after, held_by, .. } =
                    store.compact(args.shard)?;
                vec![Line { addr: None, seq, root, shards, bytes_before, bytes_after, held_by }]
            }
            Writer::Client { client, .. } => {
                let line = |(addr, response)| {
                    let CompactResponse { shards, bytes_before, bytes_after, held_by } = response;
                    Line {
                        addr: Some(addr),
                        seq,
                        root: root.clone(),
                        shards,
                        bytes_before,
                        bytes_after,
                        held_by,
                    }
                };
                runtime::block_on(client.compact(args.shard))?.into_iter().map(line).collect()
            }
        })
    })?;
    let out = out.in_partition(args.writer.target.partition());
    lines.iter().try_for_each(|line| out.line_as(line, || line.describe()))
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
