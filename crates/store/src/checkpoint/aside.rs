//! Carried parts that a checkpoint has set aside, since their log is short, or can be neither read
//! nor flushed.
//!
//! Their copies must leave the commit log, or one shard would hold up the checkpoints of all. But a
//! read error may pass, and a file be put back, so they are kept until their log takes them or is
//! flushed.

use crate::catalog::Catalog;
use crate::disk::{Files, Handle, Mode};
use crate::format::aside::{decode, list};
use crate::format::{Dir, Name, seal};
use crate::{Result, Seq, ShardId};

/// Bytes of a log, each run with its offset.
pub(super) type Runs = Vec<(u64, Vec<u8>)>;

/// Makes `runs` durable, which are of the log that holds `shard`'s commits from `first` to `last`.
pub(super) fn set_aside(
    files: &Files,
    shard: ShardId,
    [first, last]: [Seq; 2],
    runs: &Runs,
) -> Result<()> {
    files.write_whole(Name::Aside(shard, last), &seal(&(first, runs)))?;
    files.sync_dir(Dir::Top)
}

/// Removes those that `checkpointed` has in tables, and says whether any are left.
pub(super) fn remove_flushed(files: &Files, checkpointed: &Catalog) -> Result<bool> {
    let is_flushed =
        |&(shard, last): &(ShardId, Seq)| last <= checkpointed.shard(shard).flushed_seq;
    let (flushed, left): (Vec<_>, _) = list(files)?.partition(is_flushed);
    flushed.into_iter().try_for_each(|(shard, last)| files.remove(Name::Aside(shard, last)))?;
    Ok(!left.is_empty())
}

/// Moves them to each log that takes them. The others stay, and readers turn to them.
pub(crate) fn put_back(files: &Files) -> Result<()> {
    let put_back = |shard, last| {
        let name = Name::Aside(shard, last);
        let bytes = files.open(name, Mode::Read)?.read_all()?;
        let (log, runs) = decode(shard, last, &bytes)?;
        let log = files.open(log, Mode::Write)?;
        runs.iter().try_for_each(|(offset, run)| write_run(&log, run, *offset))?;
        log.sync()?;
        files.remove(name)
    };
    for (shard, last) in list(files)? {
        if let Err(error) = put_back(shard, last) {
            tracing::warn!(shard, %error, "some commits stay set aside from their log");
        }
    }
    Ok(())
}

/// Refuses a `log` that ends before `offset`. A hole would make it pass for whole, and take
/// commits that putting the real one back would lose.
pub(super) fn write_run(log: &Handle, run: &[u8], offset: u64) -> Result<()> {
    match if offset == 0 { 0 } else { log.size()? } {
        size if size < offset => Err(log.name().damaged(format!("it ends early at byte {size}"))),
        _ => log.write(run, offset),
    }
}
