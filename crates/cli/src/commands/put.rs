//! `shardroot put` and `shardroot delete`

use std::ffi::OsString;
use std::io::{Read, stdin};
use std::os::unix::ffi::OsStringExt;

use anyhow::{Context, Result};
use shardroot_store::{Bytes, Commit, Expect, Seq, ShardId, limits};

use crate::args::Span;
use crate::groups::GroupArgs;
use crate::json::{Failure, ResultLine};
use crate::output::Output;
use crate::runtime;
use crate::task::Task;
use crate::writer::WriterArgs;

#[derive(clap::Args)]
pub struct PutArgs {
    #[command(flatten)]
    change: Change,
    /// The value; without it, all of standard input
    #[arg(allow_negative_numbers = true, help_heading = None)]
    value: Option<OsString>,
    /// Only if the key has no value
    #[arg(long, conflicts_with = "if_version", help_heading = None)]
    if_absent: bool,
    /// Deletes the key that long from now, whatever is written to it meanwhile
    #[arg(long, value_name = "DURATION", conflicts_with = "shard", help_heading = None)]
    expire_after: Option<Span>,
}

#[derive(clap::Args)]
pub struct DeleteArgs {
    #[command(flatten)]
    change: Change,
    /// Deletes it only that long from now, whatever is written to it meanwhile
    #[arg(long, value_name = "DURATION", conflicts_with = "shard", help_heading = None)]
    after: Option<Span>,
}

#[derive(clap::Args)]
#[command(mut_arg("group", |group| group.conflicts_with("dir")))]
struct Change {
    /// The key's shard
    #[arg(long, value_name = "N", required_unless_present = "group", conflicts_with = "group")]
    shard: Option<ShardId>,
    /// The key
    key: OsString,
    /// Only if this `seq` last wrote the key
    #[arg(long, value_name = "SEQ")]
    if_version: Option<Seq>,
    #[command(flatten)]
    writer: WriterArgs,
    #[command(flatten)]
    tenant: GroupArgs,
}

pub fn put(args: PutArgs, out: Output) -> Result<()> {
    let value = args.value.map_or_else(read_value, |value| Ok(value.into_vec()))?;
    let (shard, key) = (args.change.shard(), args.change.key());
    let put = Commit::new().put(shard, key.clone(), value);
    let put = args.expire_after.into_iter().fold(put, |put, Span(after)| put.expire_after(after));
    args.change.save(if args.if_absent { put.when(shard, key, Expect::Absent) } else { put }, out)
}

pub fn delete(DeleteArgs { change, after }: DeleteArgs, out: Output) -> Result<()> {
    let commit = match after {
        Some(Span(after)) => Commit::new().delete_after(change.shard(), change.key(), after),
        None => Commit::new().delete(change.shard(), change.key()),
    };
    change.save(commit, out)
}

fn read_value() -> Result<Vec<u8>> {
    let mut value = Vec::new();
    let one_too_many = limits::VALUE_BYTES as u64 + 1;
    stdin().take(one_too_many).read_to_end(&mut value).context("cannot read standard input")?;
    Ok(value)
}

impl Change {
    fn shard(&self) -> ShardId {
        self.tenant.or_shard(self.shard).1
    }

    fn key(&self) -> Bytes {
        self.key.clone().into_vec().into()
    }

    fn save(&self, mut commit: Commit, out: Output) -> Result<()> {
        if let Some(version) = self.if_version {
            commit = commit.when(self.shard(), self.key(), Expect::Version(version));
        }
        commit.group = self.tenant.or_shard(self.shard).0.map(Box::new);
        let named = self.writer.target.partition().filter(|_| commit.group.is_none());
        let has_group = commit.group.is_some();
        self.writer.with_groups(
            |_| has_group,
            |writer| {
                Task::Key(commit.group.as_deref(), self.shard(), &self.key()).begin_in(writer);
                let (outcome, found) = runtime::block_on(writer.commit_located(commit));
                let out = out.in_partition(found.or(named));
                match outcome.map_err(Failure::from) {
                    Ok(receipt) => out.line(&ResultLine::Saved(receipt, <_>::default())),
                    Err(failure) if out.is_json() => out.line(&failure).and(Err(failure.into())),
                    Err(failure) => Err(failure.into()),
                }
            },
        )
    }
}
