//! Patterns that log-structured stores are known to be slow at, each in a shard of its own.

use std::ops::Range;

use anyhow::{Result, ensure};
use serde_json::json;
use shardroot_store::{Commit, Scan, ShardId, Store};

use crate::Args;
use crate::meter::Waits;
use crate::reads::{US, timed};

/// Reads of each pattern, with a commit to its shard between each two.
const READS: u64 = 2000;

fn key(number: u64) -> String {
    format!("key/{number:010}")
}

/// Runs them all in a new store beside the other.
pub fn all(args: &Args) -> Result<()> {
    let args = Args { dir: args.dir.join("corners"), shards: 3, ..args.clone() };
    let store = args.open()?;
    queue(&store, 0)?;
    counter(&store, 1)?;
    range_deletes(&store, 2)?;
    store.close()?;
    Ok(std::fs::remove_dir_all(&args.dir)?)
}

/// Commits `op` for each of `numbers`, 500 at a time.
fn each(store: &Store, numbers: Range<u64>, op: impl Fn(Commit, u64) -> Commit) -> Result<()> {
    for first in numbers.step_by(500) {
        store.commit((first..first + 500).fold(Commit::new(), &op))?;
    }
    Ok(())
}

fn measure(
    name: &str,
    store: &Store,
    read: impl Fn(u64) -> Result<()>,
    commit: impl Fn(u64) -> Commit,
) -> Result<()> {
    let (first, mut waits) = (timed(0, &read)?, Waits::default());
    for round in 0..READS {
        waits.record(timed(round, &read)?);
        store.commit(commit(round))?;
    }
    println!(
        "{}",
        json!({ name: { "first_us": first.as_micros() as u64, "us": waits.quantiles(US) } })
    );
    Ok(())
}

/// The head of a queue whose first million entries were deleted one by one, with nobody reading.
fn queue(store: &Store, shard: ShardId) -> Result<()> {
    let (entries, deleted) = (4_000_000, 1_000_000);
    each(store, 0..entries, |commit, number| commit.put(shard, key(number), number.to_string()))?;
    each(store, 0..deleted, |commit, number| commit.delete(shard, key(number)))?;
    let head = |round| {
        let page = store.scan(Scan::all(shard).limit(1))?;
        ensure!(page.entries[0].key == key(deleted + round), "wrong head of the queue");
        Ok(())
    };
    let turn = |round| {
        Commit::new().delete(shard, key(deleted + round)).put(shard, key(entries + round), "")
    };
    measure("queue_head", store, head, turn)
}

/// A counter that was written 100,000 times.
fn counter(store: &Store, shard: ShardId) -> Result<()> {
    let writes = 100_000;
    each(store, 0..writes, |commit, _| commit.add(shard, "counter", 1))?;
    let read = |round: u64| {
        let found = store.get(shard, "counter")?;
        ensure!(found.is_some_and(|it| it.value == (writes + round).to_string()), "wrong count");
        Ok(())
    };
    measure("hot_counter", store, read, |_| Commit::new().add(shard, "counter", 1))
}

/// Ten keys among 100,000 range deletes.
fn range_deletes(store: &Store, shard: ShardId) -> Result<()> {
    let ranges = 100_000;
    let odd =
        |commit: Commit, at: u64| commit.delete_range(shard, key(2 * at + 1), key(2 * at + 2));
    each(store, 0..2 * ranges, |commit, number| commit.put(shard, key(number), "value"))?;
    each(store, 0..ranges, odd)?;
    let read = |round: u64| {
        let start = round * 97 % (ranges - 10) * 2;
        let page = store.scan(Scan::range(shard, key(start), key(start + 20)))?;
        let wanted = (start..start + 20).step_by(2).map(key);
        ensure!(
            page.entries.iter().map(|item| &item.key).eq(&Vec::from_iter(wanted)),
            "wrong keys"
        );
        Ok(())
    };
    measure("range_deletes", store, read, |round| odd(Commit::new(), round))
}
