//! Reads a load's input on a thread of its own, one chunk ahead of the one that is being saved.

use std::collections::BTreeSet;
use std::io::stdin;
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail, ensure};
use shardroot_store::{Bytes, Commit, Op, ShardId};

use super::weight;
use crate::json::{CUT_SHORT, DumpLine, DumpSource, Dumped, Input, key_mark};

const CHUNK_BYTES: usize = 64 << 20;

pub enum Piece {
    /// The first line of a dump.
    Source(DumpSource),
    /// Entries by shard and key, and a time by which all their ages were taken.
    Chunk(Vec<Dumped>, Option<Instant>),
}

#[derive(Default)]
struct Chunk {
    entries: Vec<Dumped>,
    /// Kept only once one has come out of order, as none of a single dump does.
    keys: Option<BTreeSet<(ShardId, Bytes)>>,
}

impl Chunk {
    /// Says whether its key is new.
    fn add(&mut self, entry: Dumped) -> bool {
        let key = |it: &Dumped| (it.shard, it.key.clone());
        if self.keys.is_none() && self.entries.last().is_some_and(|it| it.place() >= entry.place())
        {
            self.keys = Some(self.entries.iter().map(key).collect());
        }
        let is_new = self.keys.as_mut().is_none_or(|all| all.insert(key(&entry)));
        self.entries.push(entry);
        is_new
    }

    fn sorted(mut self) -> Vec<Dumped> {
        self.entries.sort_unstable_by(|left, right| left.place().cmp(&right.place()));
        self.entries
    }
}

/// The input for a store of so many `shards`, up to its first mistake. Nobody waits for the
/// thread, since it may wait for input for ever.
pub fn read_ahead(shards: u32) -> Result<Receiver<Result<Piece>>> {
    let (sender, pieces) = sync_channel(0);
    std::thread::Builder::new().name("input".into()).spawn(move || {
        let give = |piece| sender.send(Ok(piece)).map_err(|_| anyhow!("the load has ended"));
        read(shards, give).or_else(|mistake| sender.send(Err(mistake))).ok();
    })?;
    Ok(pieces)
}

fn read(shards: u32, give: impl Fn(Piece) -> Result<()>) -> Result<()> {
    let (mut input, mut chunk, mut bytes) = (Input::new(stdin()), Chunk::default(), 0);
    let mut put = Commit::new();
    let (mut is_empty, mut awaits_last) = (true, false);
    // A time by which all the ages so far were taken. Dumps may be joined, or lack a first line.
    let (mut made, mut awaited_key, mut dump) = (None, None::<String>, None);
    while let Some(parsed) =
        input.read_with(DumpLine::parse).context("cannot read standard input")?
    {
        is_empty = false;
        let DumpLine { entry, source, is_last, ends_at } = parsed?;
        let is_open = awaits_last || awaited_key.is_some();
        ensure!(entry.is_some() || !is_open, input.mistake(CUT_SHORT));
        if entry.is_some() && !awaits_last {
            (made, dump) = (Some(Instant::now()), None);
        }
        awaited_key = awaited_key.or(ends_at);
        awaits_last = (awaits_last || source.is_some()) && !is_last;
        if let Some(source) = source {
            // Its own clock proves no more: that may be a clone's, of the same boot.
            (made, dump) = (Some(Instant::now()), source.fingerprint());
            give(Piece::Source(source))?;
        }
        let Some(mut entry) = entry.map(|entry| Dumped { dump, ..entry }) else { continue };
        awaited_key.take_if(|mark| *mark == key_mark(entry.shard, &entry.key));
        // They are lent, since the first clone of each would allocate.
        put.ops.push(Op::Put { shard: entry.shard, key: entry.key, value: entry.value });
        put.validate(shards).map_err(|cause| input.mistake(cause))?;
        let Some(Op::Put { key, value, .. }) = put.ops.pop() else { unreachable!("it was pushed") };
        (entry.key, entry.value) = (key, value);
        bytes += weight(&entry);
        if !chunk.add(entry) {
            bail!(input.mistake("this key was given before"));
        }
        if bytes >= CHUNK_BYTES {
            give(Piece::Chunk(std::mem::take(&mut chunk).sorted(), made))?;
            bytes = 0;
        }
    }
    ensure!(!is_empty, "standard input is empty: give it what `dump` prints");
    ensure!(!awaits_last && awaited_key.is_none(), CUT_SHORT);
    give(Piece::Chunk(chunk.sorted(), made))
}
