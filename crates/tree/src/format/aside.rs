//! Reads the carried parts that a checkpoint has set aside from their log.
//!
//! Until the log takes them or is flushed, they are the only sure copy of those bytes.

use std::collections::BTreeMap;

use super::{Dir, Extent, Name, unseal};
use crate::disk::{Files, Mode};
use crate::{Error, Result, Seq, ShardId};

/// Bytes of a log, each run with its offset.
pub type Runs<'a> = Vec<(u64, &'a [u8])>;

/// The log that the `bytes` of [`Name::Aside`] with `shard` and `last` belong in, and their runs.
pub fn decode(shard: ShardId, last: Seq, bytes: &[u8]) -> Result<(Name, Runs<'_>)> {
    let damaged = || Name::Aside(shard, last).damaged("it is not whole");
    let (first_seq, runs) = unseal(bytes).ok_or_else(damaged)?;
    Ok((Name::Log { shard, first_seq }, runs))
}

/// What is in the name of each such file.
pub fn list(files: &Files) -> Result<impl Iterator<Item = (ShardId, Seq)>> {
    let key = |name| if let Name::Aside(shard, last) = name { Some((shard, last)) } else { None };
    Ok(files.list(Dir::Top)?.into_iter().filter_map(key))
}

/// `extents`, with the runs that are set aside in place of those bytes of `shard`'s logs.
pub fn overlay(files: &Files, shard: ShardId, extents: &[Extent]) -> Result<Vec<Extent>> {
    let (runs, mut overlaid) = (locate(files, shard)?, Vec::new());
    for &Extent { file, mut offset, len } in extents {
        let end = offset + len;
        for (&(_, start, _), run) in runs.range((file, 0, 0)..(file, end, 0)) {
            let (from, to) = (start.max(offset), end.min(start + run.len));
            if from < to {
                overlaid.push(Extent { file, offset, len: from - offset });
                overlaid.push(Extent { offset: run.offset + from - start, len: to - from, ..*run });
                offset = to;
            }
        }
        overlaid.push(Extent { file, offset, len: end - offset });
    }
    overlaid.retain(|extent| extent.len > 0);
    Ok(overlaid)
}

/// After `read` of `extents` gave `error`, tries it on their [`overlay`], if that could do better.
pub fn read_again<T>(
    files: &Files,
    shard: ShardId,
    extents: &[Extent],
    error: Error,
    read: impl FnOnce(&[Extent]) -> Result<T>,
) -> Result<T> {
    if !matches!(error, Error::Damaged { .. }) || error.is_unreadable() {
        return Err(error);
    }
    let overlaid = overlay(files, shard, extents)?;
    if overlaid == extents { Err(error) } else { read(&overlaid) }
}

/// Where each of `shard`'s runs lies, by its log, its offset there and its length.
fn locate(files: &Files, shard: ShardId) -> Result<BTreeMap<(Name, u64, u64), Extent>> {
    let mut located = BTreeMap::new();
    for (_, last) in list(files)?.filter(|&(owner, _)| owner == shard) {
        // An open may have just moved it to its log.
        let Some(file) = files.try_open(Name::Aside(shard, last), Mode::Read)? else { continue };
        let bytes = file.read_all()?;
        let (log, runs) = decode(shard, last, &bytes)?;
        for (start, run) in runs {
            let (offset, len) =
                ((run.as_ptr().addr() - bytes.as_ptr().addr()) as u64, run.len() as u64);
            located.insert((log, start, len), Extent { file: file.name(), offset, len });
        }
    }
    Ok(located)
}
