//! `shardroot compact`

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use futures_util::future::try_join_all;
use serde::Serialize;
use shardroot_client::pb::{CompactResponse, LegalHold};
use shardroot_client::{Client, Config, Tour};
use shardroot_groups::{Host, Positions};
use shardroot_store::{Commit, Compacted, Group, Seq, ShardId, Store};

use crate::output::Output;
use crate::writer::{Writer, WriterArgs};
use crate::{progress, runtime};

const POLL: Duration = Duration::from_millis(250);
const STILL_HELD: &str = "deleted values are still held: end what is named, and purge again";
const PRESERVED: &str =
    "the group's legal holds preserve what was deleted under them, until the last is removed";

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
    // journal/groups/retention.md. Off, because it ends all history, which feeds and backups need.
    // Turn it on when a value must be gone.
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

/// What keeps a purge from beginning.
#[derive(Serialize)]
struct Obstacle {
    addr: String,
    held_by: Vec<String>,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    if let Some(name) = args.group {
        let remote = &args.writer.target.remote;
        let client = runtime::block_on(remote.connect())?;
        let patience = remote.timeout.map_or(Config::default().timeout, |span| span.0);
        let purges = args.purge.then_some(patience);
        return runtime::block_on(group(&client, &Group::new(name.into_vec()), purges, out));
    }
    let lines = args.writer.with(|writer| match writer {
        Writer::Store(store, _) => Ok(vec![of_store(store, args.shard, args.purge)?]),
        Writer::Client { client, .. } => {
            runtime::block_on(of_copies(client, args.shard, args.purge, None))
        }
    })?;
    end(args.purge, print(&lines, out.in_partition(args.writer.target.partition()))?)
}

/// Compacts where the values of `group` may lie. One that `purges` has that much patience.
async fn group(
    client: &Client,
    group: &Group,
    purges: Option<Duration>,
    out: Output,
) -> Result<()> {
    let reader = client.group(group.clone());
    let of_holds = out.in_partition(Some(reader.locate().await?.partition));
    if purges.is_some() && print_holds(&reader.legal_holds().await?, of_holds)? {
        bail!("{STILL_HELD}. No history was ended");
    }
    client.await_letters(group).await?;
    let spinner = progress::spinner("waiting until its letters are backed up");
    let senders = client.release_letters(group, false).await?;
    drop(spinner);
    let tour = client.tour(group, &senders, purges.is_some()).await?;
    if let Some(patience) = purges {
        check_purge(client, &tour, patience, out).await?;
    }
    let mut held_by = Vec::new();
    for &(partition, shard) in &tour.visits {
        let lines =
            of_copies(&client.partition(partition), shard, purges.is_some(), Some(&tour.positions))
                .await?;
        print(&lines, out.in_partition(Some(partition)))?;
        held_by.extend(lines.into_iter().flat_map(|it| it.held_by));
    }
    // Unlike all else that it reports, these do not let go by themselves.
    let mut holds = reader.legal_holds().await?;
    holds.retain(|it| it.preserved_bytes > 0);
    ensure!(!print_holds(&holds, of_holds)?, PRESERVED);
    end(purges.is_some(), held_by.is_empty())?;
    Ok(tour.check(held_by.iter())?)
}

/// It says whether there are any.
fn print_holds(holds: &[LegalHold], out: Output) -> Result<bool> {
    let held_by = Vec::from_iter(holds.iter().map(|it| format!("legal_hold: {}", it.name)));
    if !held_by.is_empty() {
        let line = serde_json::json!({ "held_by": held_by });
        out.line_as(&line, || format!("the group:{}", list(&held_by)))?;
    }
    Ok(!held_by.is_empty())
}

/// Fails if any copy can tell that its purge would, since the others' would end feeds for nothing.
async fn check_purge(client: &Client, tour: &Tour, patience: Duration, out: Output) -> Result<()> {
    let (_spinner, began) = (progress::spinner("checking that it can purge"), Instant::now());
    let found = loop {
        let checks = tour.visits.iter().map(async |&(partition, _)| {
            let reports = client.partition(partition).check_purge(&tour.positions).await?;
            let obstacles = reports.into_iter().map(move |(addr, report)| {
                let why = |error| vec![format!("copy: it cannot be purged: {error}")];
                (partition, Obstacle { addr, held_by: report.map_or_else(why, |it| it.held_by) })
            });
            anyhow::Ok(obstacles.filter(|it| !it.1.held_by.is_empty()))
        });
        let found = Vec::from_iter(try_join_all(checks).await?.into_iter().flatten());
        // What a move has read goes in seconds.
        let will_pass =
            found.iter().flat_map(|it| &it.1.held_by).all(|it| it.starts_with("history:"));
        if found.is_empty() || !will_pass || began.elapsed() >= patience {
            break found;
        }
        tokio::time::sleep(POLL).await;
    };
    for (partition, it) in &found {
        out.in_partition(Some(*partition))
            .line_as(it, || format!("{}:{}", it.addr, list(&it.held_by)))?;
    }
    ensure!(found.is_empty(), "{STILL_HELD}. No history was ended");
    Ok(())
}

pub fn list<'a>(held_by: impl IntoIterator<Item = &'a String>) -> String {
    held_by.into_iter().map(|it| format!("\n  still held: {it}")).collect()
}

/// It says whether nothing is still held.
fn print(lines: &[Line], out: Output) -> Result<bool> {
    lines.iter().try_for_each(|line| out.line_as(line, || line.describe()))?;
    Ok(lines.iter().all(|line| line.held_by.is_empty()))
}

fn end(purges: bool, is_done: bool) -> Result<()> {
    if purges {
        ensure!(is_done, STILL_HELD);
        tracing::info!("backups keep deleted values: make a new one, and prune those before it");
    }
    Ok(())
}

fn of_store(store: &Store, shard: Option<ShardId>, purges: bool) -> Result<Line> {
    let _spinner = progress::spinner("compacting");
    // Only a commit gives a root to print. Observers then go on to it, and lose nothing that they read.
    let receipt = store.commit(Commit::new())?;
    let (seq, root) = (receipt.root_seq, receipt.root.to_string());
    let (compact, copies) = (
        if purges { Store::purge } else { Store::compact },
        Host::holders(store, &Positions::all())?,
    );
    let Compacted { shards, bytes_before, bytes_after, mut held_by, .. } = compact(store, shard)?;
    held_by.extend(copies);
    held_by.extend(Host::legal_holder(store)?);
    if Host::keeps_letters(store)? {
        held_by.push("letters: it keeps some for their receivers: purge it with --addr".into());
    }
    Ok(Line { addr: None, seq, root, shards, bytes_before, bytes_after, held_by })
}

async fn of_copies(
    client: &Client,
    shard: Option<ShardId>,
    purges: bool,
    of_group: Option<&Positions>,
) -> Result<Vec<Line>> {
    let _spinner = progress::spinner("compacting");
    let receipt = client.commit(Commit::new()).await?;
    let line = |(addr, CompactResponse { shards, bytes_before, bytes_after, held_by })| {
        let (addr, seq, root) = (Some(addr), receipt.root_seq, receipt.root.to_string());
        Line { addr, seq, root, shards, bytes_before, bytes_after, held_by }
    };
    if !purges {
        return Ok(client.compact_for(shard, of_group).await?.into_iter().map(line).collect());
    }
    let unpurged = |error| CompactResponse {
        held_by: vec![format!("copy: it was not purged: {error}")],
        ..CompactResponse::default()
    };
    let reports = match of_group {
        Some(positions) => client.purge_drained(positions).await?.into_iter(),
        None => client.purge(shard).await?.into_iter(),
    };
    Ok(reports.map(|(addr, report)| line((addr, report.unwrap_or_else(unpurged)))).collect())
}

impl Line {
    fn describe(&self) -> String {
        let addr = self.addr.as_ref().map(|addr| format!("{addr}: ")).unwrap_or_default();
        let (before, after) = (ByteSize(self.bytes_before), ByteSize(self.bytes_after));
        let held = list(&self.held_by);
        let (shards, Self { seq, root, .. }) = (self.shards, self);
        format!(
            "{addr}compacted {shards} shards from {before} to {after} at seq {seq}, root {root}{held}"
        )
    }
}
