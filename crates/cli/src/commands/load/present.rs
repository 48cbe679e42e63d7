//! What the destination of a load has already.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use anyhow::Result;
use shardroot_store::observer::{Observer, Selection};
use shardroot_store::{Answer, Bytes, Item, Read, Scan, Seq, ShardId, Versioned};

use crate::json::Dumped;
use crate::runtime::block_on;
use crate::writer::Writer;

/// Keys whose ages one dump is asked for.
const PREFIXES: usize = 256;
/// Ranges in one look for any key.
const SCANS: usize = 128;

/// Whether it is sure that no key lies from the first to the last of any of `ranges`.
pub fn has_none_in(writer: &Writer, ranges: &BTreeMap<ShardId, [Bytes; 2]>) -> bool {
    let scan = |(&shard, [first, last]): (&ShardId, &[Bytes; 2])| {
        let end = Some([&last[..], &[0]].concat().into());
        Read::Scan(Scan { start: first.clone(), end, ..Scan::all(shard).limit(1) })
    };
    let is_empty = |answer: &Answer| matches!(answer, Answer::Page(it) if it.entries.is_empty() && it.cursor.is_none());
    let scans = Vec::from_iter(ranges.iter().map(scan));
    let mut found = scans.chunks(SCANS).map(|some| block_on(writer.read(some.to_vec())));
    found.all(|reads| reads.is_ok_and(|it| it.answers.iter().all(is_empty)))
}

/// Gives `each` of `entries` with its key's value there. The values may be of any size.
pub fn values<'a>(
    writer: &Writer,
    entries: &'a [Dumped],
    each: &mut impl FnMut(&'a Dumped, Option<Versioned>) -> Result<()>,
) -> Result<()> {
    let gets = entries.iter().map(|it| Read::Get { shard: it.shard, key: it.key.clone() });
    let answers = match block_on(writer.read(gets.collect())) {
        // The keys are valid, so their values are too large for one answer.
        Err(failure) if failure.error == "invalid" && entries.len() > 1 => {
            let mut halves = entries.chunks(entries.len().div_ceil(2));
            return halves.try_for_each(|half| values(writer, half, each));
        }
        reads => reads?.answers,
    };
    entries.iter().zip(answers).try_for_each(|(entry, answer)| match answer {
        Answer::Value(found) => each(entry, found),
        Answer::Page(_) => unreachable!("a get is answered by a value"),
    })
}

/// The ages there of `entries`, which have these versions there.
pub fn ages(
    writer: &Writer,
    entries: &[(&Dumped, Seq)],
) -> Result<HashMap<(ShardId, Bytes), Duration>> {
    let mut ages = HashMap::new();
    match writer {
        _ if entries.is_empty() => {}
        Writer::Store(store, _) => {
            let known = Observer::of_saved(store, Default::default())?.snapshot()?.ages()?;
            for &(entry, version) in entries {
                let item = Item { key: entry.key.clone(), value: entry.value.clone(), version };
                let age = known.of_entry(entry.shard, &item);
                ages.insert((entry.shard, item.key), age);
            }
        }
        // Only a dump gives ages.
        Writer::Client { client, .. } => {
            for group in entries.chunks(PREFIXES) {
                let asked: BTreeSet<_> = group.iter().map(|(it, _)| (it.shard, &it.key)).collect();
                let (shards, prefixes) =
                    asked.iter().map(|&(shard, key)| (shard, key.clone())).unzip();
                let selection = Selection { shards, prefixes };
                let mut dump = block_on(client.dump_with_ages(&selection))?;
                while let Some((shard, Item { key, .. })) = block_on(dump.next())? {
                    let is_asked = asked.contains(&(shard, &key));
                    ages.extend(dump.age().filter(|_| is_asked).map(|age| ((shard, key), age)));
                }
            }
        }
    }
    Ok(ages)
}
