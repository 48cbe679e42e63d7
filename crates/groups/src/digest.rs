//! Sums up a stretch of a copy where it lies, so that two copies compare whatever their shard counts.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use shardroot_store::{Answer, Bytes, Item, Read, Scan, Store};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

use crate::fleet::Digest;
use crate::keys::{self, Copy};
use crate::{Fault, Result};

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
    let mut scans = Vec::from_iter(copy.all_shards().map(|shard| Scan { shard, ..span.clone() }));
    let (mut digest, prefix) = (Digest { root: 0, sum: 0, bytes: 0, cursor }, copy.key(b"").len());
    while !scans.is_empty() {
        let found = store.read(&Vec::from_iter(scans.iter().cloned().map(Read::Scan)))?;
        // Only its mover changes a target's copy, but a source's sum must be of one root.
        if budget.is_some() && digest.bytes > 0 && digest.root != found.head.seq {
            return Err(Fault::Changed("a stretch grew while it was summed".into()));
        }
        digest.root = found.head.seq;
        for (scan, answer) in std::mem::take(&mut scans).into_iter().zip(found.answers) {
            let Answer::Page(page) = answer else { unreachable!("a scan gives a page") };
            for Item { key, value, version } in page.entries {
                let home = keys::split(&key).map(|(_, it)| copy.shard_of(keys::hash(it.stem)));
                let seed = xxh3_64_with_seed(&key[prefix..], version)
                    ^ u64::from(home == Some(scan.shard));
                digest.sum = digest.sum.wrapping_add(xxh3_128_with_seed(&value, seed));
                digest.bytes += key.len() + value.len();
            }
            scans.extend(page.cursor.map(|cursor| scan.resume(cursor)));
        }
    }
    Ok(digest)
}

/// The first key with `budget` bytes before it, unless all of `span` has no more. It merges the shards,
/// so it counts each entry before that key, and no other.
fn end_after(store: &Store, copy: Copy, span: &Scan, budget: usize) -> Result<Option<Bytes>> {
    // An entry's key has its size. With none, its shard is to be read on from there.
    let starts = copy.all_shards().map(|shard| Reverse((span.start.clone(), None, shard)));
    let (mut ahead, mut bytes) = (BinaryHeap::from_iter(starts), 0);
    while let Some(Reverse((start, size, shard))) = ahead.pop() {
        let is_first = start == span.start;
        if bytes >= budget && !is_first {
            return Ok(Some(start));
        }
        if let Some(size) = size {
            bytes += size;
            continue;
        }
        let limit = if is_first { 1 } else { usize::MAX };
        let page =
            store.scan(Scan { shard, start, limit, max_bytes: budget / STEPS, ..span.clone() })?;
        let sizes = page.entries.iter().map(|it| (&it.key, Some(it.key.len() + it.value.len())));
        let found = sizes.chain(page.cursor.iter().map(|cursor| (cursor, None)));
        // A key may be a slice of the buffer that has its value.
        ahead.extend(found.map(|(key, size)| Reverse((Bytes::copy_from_slice(key), size, shard))));
    }
    Ok(None)
}
