//! The groups or the lanes that have keys in a copy.
//!
//! A name costs one seek in each shard that has it, however many keys it has. Names come in the order
//! of their stored spelling, which is the same in every copy, so a cursor outlives a move.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use bytes::Bytes;
use shardroot_types::stored::{OWN, POSITION_DIGITS};
use shardroot_types::{Error, Page, Result, Scan, ShardId, prefix_end};

use crate::keys::{self, Copy};
use crate::{Position, Positions};

/// A page ends after so many seeks, besides one in each shard.
const SEEKS: usize = 1024;

/// Some names, and the cursor of the next if there may be more.
pub type Names = (Vec<Bytes>, Option<Bytes>);

/// Where a listing of groups is at `cursor`. The empty one is the start.
pub fn position_of(cursor: &[u8]) -> Result<Position> {
    let position = cursor.get(..POSITION_DIGITS).and_then(keys::hex);
    let bad = || Error::Invalid("that is no cursor of a listing of groups".into());
    position.or(cursor.is_empty().then_some(0)).map(Position).ok_or_else(bad)
}

/// Those that begin with `prefix` among the groups at `positions`, from `cursor` on. The last page's
/// cursor leads to the positions that follow.
pub fn groups(
    (copy, positions): (Copy, Range<u64>),
    (prefix, cursor): (&[u8], &[u8]),
    scan: impl Fn(Scan) -> Result<Page>,
) -> Result<Names> {
    let beyond = Position(positions.end);
    let Scan { start, end, .. } = copy.span(0, positions);
    let (spelled, rest) =
        list(copy, (start.max(copy.key(cursor)), end), copy.key(b"").len(), scan)?;
    let names = spelled.iter().filter_map(keys::group_in).map(|it| it.1);
    let next = || Positions::all().contains(beyond).then(|| beyond.to_string().into());
    Ok((names.filter(|name| name.starts_with(prefix)).collect(), rest.or_else(next)))
}

/// Those that begin with `prefix` among the lanes of `group`, from `cursor` on.
pub fn lanes(
    (copy, group): (Copy, &[u8]),
    (prefix, cursor): (&[u8], &[u8]),
    scan: impl Fn(Scan) -> Result<Page>,
) -> Result<Names> {
    let mut first = copy.group_prefix(group).to_vec();
    let (depth, from) = (first.len(), [&first, cursor].concat());
    keys::put_name(&mut first, prefix);
    let range = (first.clone().max(from).into(), prefix_end(first));
    let (spelled, rest) = list(copy, range, depth, scan)?;
    Ok((spelled.iter().filter_map(keys::name_in).collect(), rest))
}

/// The distinct pieces that keys in a range have from byte `depth` up to their next `/`, and the next one.
fn list(
    copy: Copy,
    (start, end): (Bytes, Option<Bytes>),
    depth: usize,
    scan: impl Fn(Scan) -> Result<Page>,
) -> Result<Names> {
    // The start of a shard's next key, through the byte that ends its piece.
    let seek = |shard: ShardId, start: Bytes| -> Result<Option<Reverse<(Bytes, ShardId)>>> {
        let range = Scan { start, end: end.clone(), limit: 1, ..Scan::all(shard) };
        Ok(scan(range)?.entries.pop().map(|item| {
            let length = item.key[depth..].iter().position(|&byte| byte == b'/' || byte == OWN);
            let stem = &item.key[..length.map_or(item.key.len(), |it| depth + it + 1)];
            Reverse((Bytes::copy_from_slice(stem), shard))
        }))
    };
    if end.as_ref().is_some_and(|end| start >= end) {
        return Ok((Vec::new(), None));
    }
    let heads = copy.all_shards().filter_map(|shard| seek(shard, start.clone()).transpose());
    let mut heads = heads.collect::<Result<BinaryHeap<_>>>()?;
    let (mut pieces, mut last, mut seeks) = (Vec::new(), Bytes::new(), 0);
    while let Some(Reverse((stem, shard))) = heads.pop() {
        if stem != last {
            if seeks >= SEEKS {
                return Ok((pieces, Some(stem.slice(depth..))));
            }
            // A group's own keys do not make it one that has keys.
            pieces.extend(stem.ends_with(b"/").then(|| stem.slice(depth..stem.len() - 1)));
        }
        heads.extend(seek(shard, prefix_end(stem.to_vec()).expect("a stored key is text"))?);
        (last, seeks) = (stem, seeks + 1);
    }
    Ok((pieces, None))
}
