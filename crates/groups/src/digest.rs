//! Sums up a stretch of a copy where it lies, so that two copies compare whatever their shard counts.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use shardroot_store::{Answer, Bytes, Item, Read, Result, Scan, Store};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

use crate::fleet::Digest;
use crate::keys::{self, Copy};

/// The share of a stretch that is read from one shard at a time, while its end is sought.
const STEPS: usize = 16;

/// Of the keys in `span`, in all shards of `copy`. With a `budget`, it stops after about so many bytes.
pub(crate) fn digest(
    store: &Store,
    copy: Copy,
    span: Scan,
    budget: Option<usize>,
) -> Result<Digest> {
    let cursor = budget.map(|it| end_after(store, copy, &span, it)).transpose()?.flatten();
    let span = Scan { end: cursor.clone().or(span.end), ..span };
    let scans = copy.all_shards().map(|shard| Read::Scan(Scan { shard, ..span.clone() }));
    let (found, prefix) = (store.read(&Vec::from_iter(scans))?, copy.key(b"").len());
    let mut digest = Digest { root: found.head.seq, sum: 0, bytes: 0, cursor };
    for (shard, answer) in copy.all_shards().zip(found.answers) {
        let Answer::Page(page) = answer else { unreachable!("a scan gives a page") };
        for Item { key, value, version } in page.entries {
            let home = keys::split(&key).map(|(_, it)| copy.shard_of(keys::hash(it.stem)));
            let seed = xxh3_64_with_seed(&key[prefix..], version) ^ u64::from(home == Some(shard));
            digest.sum = digest.sum.wrapping_add(xxh3_128_with_seed(&value, seed));
            digest.bytes += key.len() + value.len();
        }
    }
    Ok(digest)
}

/// A key with at most about `budget` bytes before it, unless all of `span` has no more. A lane lies in
/// one shard, so it always reads on in the shard that has come least far.
fn end_after(store: &Store, copy: Copy, span: &Scan, budget: usize) -> Result<Option<Bytes>> {
    let mut cursors =
        BinaryHeap::from_iter(copy.all_shards().map(|it| Reverse((span.start.clone(), it))));
    let mut bytes = 0;
    while let Some(Reverse((start, shard))) = cursors.pop() {
        let is_first = start == span.start;
        if bytes >= budget && !is_first {
            return Ok(Some(start));
        }
        let limit = if is_first { 1 } else { usize::MAX };
        let page =
            store.scan(Scan { shard, start, limit, max_bytes: budget / STEPS, ..span.clone() })?;
        if !is_first || page.cursor.is_none() {
            bytes += page.entries.iter().map(|it| it.key.len() + it.value.len()).sum::<usize>();
        }
        cursors.extend(page.cursor.map(|cursor| Reverse((cursor, shard))));
    }
    Ok(None)
}
