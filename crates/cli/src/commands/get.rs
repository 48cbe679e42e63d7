//! `shardroot get` and `shardroot scan`

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;

use anyhow::Result;
use serde::Serialize;
use shardroot_groups::Observed;
use shardroot_store::observer::Observer;
use shardroot_store::{Answer, Bytes, Group, Read, Scan, ShardId};

use crate::args::{Durable, Place, Target, refuse_less_than_was_lost};
use crate::groups::{GroupArgs, Sealed};
use crate::json::{AnswerLine, HeadLine};
use crate::output::Output;
use crate::runtime;

#[derive(clap::Args)]
pub struct GetArgs {
    /// The key's shard
    #[arg(long, value_name = "N", required_unless_present = "group", conflicts_with = "group")]
    shard: Option<ShardId>,
    /// The key
    key: OsString,
    #[command(flatten)]
    sealed: Sealed,
    #[command(flatten)]
    durable: Durable,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    tenant: GroupArgs,
}

#[derive(clap::Args)]
pub struct ScanArgs {
    /// The shard to scan
    #[arg(long, value_name = "N", required_unless_present = "group", conflicts_with = "group")]
    shard: Option<ShardId>,
    /// Only keys that begin with this
    #[arg(long, conflicts_with_all = ["start", "end"])]
    prefix: Option<OsString>,
    /// The lowest key
    #[arg(long, value_name = "KEY")]
    start: Option<OsString>,
    /// The key above the range
    #[arg(long, value_name = "KEY")]
    end: Option<OsString>,
    /// Start from the highest key
    #[arg(long)]
    reverse: bool,
    /// The most entries to print
    #[arg(long, value_name = "N", default_value_t = 100)]
    limit: usize,
    /// Go on from the cursor that the same scan printed
    #[arg(long, value_name = "KEY")]
    cursor: Option<OsString>,
    #[command(flatten)]
    sealed: Sealed,
    #[command(flatten)]
    durable: Durable,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    tenant: GroupArgs,
}

#[derive(Serialize)]
struct Line<'a> {
    #[serde(flatten)]
    head: HeadLine,
    #[serde(flatten)]
    answer: AnswerLine<'a>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tenure: Option<u64>,
}

pub fn get(args: GetArgs, out: Output) -> Result<()> {
    let (group, shard) = args.tenant.or_shard(args.shard);
    print(
        (&args.target, args.durable),
        (group, args.sealed),
        Read::Get { shard, key: bytes(args.key) },
        out,
    )
}

pub fn scan(args: ScanArgs, out: Output) -> Result<()> {
    let (group, shard) = args.tenant.or_shard(args.shard);
    let range = match args.prefix {
        Some(prefix) => Scan::prefix(shard, bytes(prefix)),
        None => {
            let (start, end) = (bytes(args.start.unwrap_or_default()), args.end.map(bytes));
            Scan { start, end, ..Scan::all(shard) }
        }
    };
    let scan = Scan { reverse: args.reverse, limit: args.limit, ..range };
    let scan = args.cursor.map(bytes).into_iter().fold(scan, Scan::resume);
    print((&args.target, args.durable), (group, args.sealed), Read::Scan(scan), out)
}

fn bytes(argument: OsString) -> Bytes {
    argument.into_vec().into()
}

fn print(
    (target, durable): (&Target, Durable),
    (group, Sealed { sealed }): (Option<Group>, Sealed),
    read: Read,
    out: Output,
) -> Result<()> {
    let (mut partition, mut tenure) = (target.partition(), None);
    let (head, answers): (_, Vec<Answer>) = match target.place_to_read()? {
        Place::Dir(dir) if let Some(group) = &group => {
            let snapshot = durable.snapshot(dir)?;
            let (status, groups) = (snapshot.status(), Observed::new(snapshot, sealed)?);
            tenure = groups.part(group)?.tenure();
            (HeadLine::from(status), groups.read(group, vec![read])?)
        }
        Place::Dir(dir) if durable.is_given() => {
            let snapshot = durable.snapshot(dir)?;
            (HeadLine::from(snapshot.status()), snapshot.read(&[read])?.answers)
        }
        Place::Dir(dir) => {
            let observed = Observer::open(dir)?.read(&[read])?;
            refuse_less_than_was_lost(dir, observed.status)?;
            (HeadLine::from(observed.status), observed.value)
        }
        Place::Remote(remote) => {
            let client = runtime::block_on(remote.connect_to_show())?;
            let reads = match group {
                Some(group) => {
                    let (done, found) = tokio::sync::oneshot::channel();
                    client.group(group).submit_read(vec![read], |it, at| drop(done.send((it, at))));
                    let reads;
                    (reads, partition) = runtime::block_on(found)?;
                    reads?
                }
                None => runtime::block_on(client.read(vec![read]))?,
            };
            (HeadLine::new(reads.head), reads.answers)
        }
    };
    out.in_partition(partition).line(&Line { head, answer: AnswerLine(&answers[0]), tenure })
}
