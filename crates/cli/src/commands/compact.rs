//! `shardroot compact`

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use serde::Serialize;
use shardroot_client::pb::{CompactResponse, RangeState};
use shardroot_client::{Client, Config};
use shardroot_groups::{Host, Position, Positions};
use shardroot_store::{Commit, Compacted, Group, Seq, ShardId, Store};

use crate::args::Remote;
use crate::groups::letters::{drain, release};
use crate::output::Output;
use crate::writer::{Writer, WriterArgs};
use crate::{progress, runtime};

const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[command(mut_arg("create", |create| create.hide(true)))]
pub struct Args {
    /// Only this shard
    #[arg(long, value_name = "N")]
    shard: Option<ShardId>,
    /// Only this group's shards. With --purge, all of every pooled partition, since any may once have had it
    #[arg(long, value_name = "G", conflicts_with_all = ["shard", "dir", "partition"])]
    group: Option<OsString>,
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

/// Where a group's values may lie.
struct Tour {
    /// Partitions, each with one of its shards or all.
    visits: BTreeSet<(u32, Option<ShardId>)>,
    /// A move's target is among them, which may have copied a key and not yet its delete.
    is_early: bool,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    if let Some(name) = args.group {
        let remote = &args.writer.target.remote;
        let client = runtime::block_on(remote.connect())?;
        let named = Group::new(name.into_vec());
        return runtime::block_on(async {
            client.group(named.clone()).locate().await?;
            drain(&client, &named, remote).await?;
            let senders = release(&client, &named, false).await?;
            group(&client, (&named, &senders), args.purge, remote, out).await
        });
    }
    let lines = args.writer.with(|writer| match writer {
        Writer::Store(store, _) => Ok(vec![of_store(store, args.shard, args.purge)?]),
        Writer::Client { client, .. } => {
            runtime::block_on(of_copies(client, args.shard, args.purge, false))
        }
    })?;
    end(args.purge, print(&lines, out.in_partition(args.writer.target.partition()))?)
}

/// Compacts the shards that serve `group`, and those of its `senders`' outboxes. A purge takes the whole
/// pool, since nothing records which partitions once had a copy.
pub async fn group(
    client: &Client,
    (group, senders): (&Group, &Positions),
    purges: bool,
    remote: &Remote,
    out: Output,
) -> Result<()> {
    let deadline = Instant::now() + remote.timeout.map_or(Config::default().timeout, |span| span.0);
    let Tour { visits, is_early } = loop {
        let tour = Tour::plan(client, (group, senders), purges).await?;
        if !tour.is_early || Instant::now() >= deadline {
            break tour;
        }
        tokio::time::sleep(POLL).await;
    };
    let (mut is_done, mut is_missed) = (true, false);
    for (partition, shard) in visits {
        let lines = of_copies(&client.partition(partition), shard, purges, true).await?;
        is_done &= print(&lines, out.in_partition(Some(partition)))?;
        is_missed |= lines.iter().flat_map(|it| &it.held_by).any(|it| it.starts_with("copy:"));
    }
    end(purges, is_done)?;
    // All else lets go by itself. Only a partition that is being upgraded from 0.5.0 has such a copy.
    ensure!(!is_missed, "a copy was not compacted, and keeps the values: bring it back first");
    ensure!(!is_early, "a move's target may keep the values: let it end, or cancel it, first");
    Ok(())
}

impl Tour {
    async fn plan(
        client: &Client,
        (group, senders): (&Group, &Positions),
        purges: bool,
    ) -> Result<Self> {
        let (position, mut visits, mut is_early) =
            (Position::of(&group.name), BTreeSet::new(), false);
        for partition in client.map().await?.created() {
            let list = client.partition(partition).ranges(false).await?;
            if purges {
                visits.extend((!list.plain).then_some((partition, None)));
                continue;
            }
            for range in list.ranges {
                let positions: Positions = range.positions.parse().map_err(anyhow::Error::msg)?;
                // Outboxes lie in a copy's first shard.
                let first = u32::from(positions.overlaps(senders));
                let shards = if positions.contains(position) { range.shards } else { first };
                is_early |= shards > 0 && range.state() == RangeState::Incoming;
                visits.extend((0..shards).map(|it| (partition, Some(range.first_shard + it))));
            }
        }
        Ok(Self { visits, is_early })
    }
}

/// It says whether nothing is still held.
fn print(lines: &[Line], out: Output) -> Result<bool> {
    lines.iter().try_for_each(|line| out.line_as(line, || line.describe()))?;
    Ok(lines.iter().all(|line| line.held_by.is_empty()))
}

fn end(purges: bool, is_done: bool) -> Result<()> {
    if purges {
        ensure!(is_done, "deleted values are still held: end what is named, and purge again");
        tracing::info!("backups keep deleted values: make a new one, and prune those before it");
    }
    Ok(())
}

fn of_store(store: &Store, shard: Option<ShardId>, purges: bool) -> Result<Line> {
    let _spinner = progress::spinner("compacting");
    // Only a commit gives a root to print. Observers then go on to it, and lose nothing that they read.
    let receipt = store.commit(Commit::new())?;
    let (seq, root) = (receipt.root_seq, receipt.root.to_string());
    let (compact, copies) =
        (if purges { Store::purge } else { Store::compact }, Host::holders(store)?);
    let Compacted { shards, bytes_before, bytes_after, mut held_by, .. } = compact(store, shard)?;
    held_by.extend(copies);
    if Host::keeps_letters(store)? {
        held_by.push("letters: it keeps some for their receivers: purge it with --addr".into());
    }
    Ok(Line { addr: None, seq, root, shards, bytes_before, bytes_after, held_by })
}

async fn of_copies(
    client: &Client,
    shard: Option<ShardId>,
    purges: bool,
    is_drained: bool,
) -> Result<Vec<Line>> {
    let _spinner = progress::spinner("compacting");
    let receipt = client.commit(Commit::new()).await?;
    let line = |(addr, CompactResponse { shards, bytes_before, bytes_after, held_by })| {
        let (addr, seq, root) = (Some(addr), receipt.root_seq, receipt.root.to_string());
        Line { addr, seq, root, shards, bytes_before, bytes_after, held_by }
    };
    if !purges {
        return Ok(client.compact(shard).await?.into_iter().map(line).collect());
    }
    let unpurged = |error| CompactResponse {
        held_by: vec![format!("copy: it was not purged: {error}")],
        ..CompactResponse::default()
    };
    let reports =
        if is_drained { client.purge_drained().await } else { client.purge(shard).await }?
            .into_iter();
    Ok(reports.map(|(addr, report)| line((addr, report.unwrap_or_else(unpurged)))).collect())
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
