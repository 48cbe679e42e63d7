//! `shardroot load`
//!
//! A commit's keys share one age, so the input is taken a chunk at a time, and each chunk is saved
//! oldest first, with a commit for each step of age.

mod present;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::stdin;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use shardroot_store::{Bytes, Commit, Expect, Op, Seq, ShardId};

use crate::json::{DumpLine, DumpSource, Dumped, Failure, Input, key_mark};
use crate::output::Output;
use crate::writer::{Writer, WriterArgs};
use crate::{progress, runtime};

const CHUNK_BYTES: usize = 64 << 20;
const COMMIT_BYTES: usize = 4 << 20;
/// What an entry counts as beyond its key and value, which also bounds a commit's operations.
const ENTRY_BYTES: usize = 256;
/// Keys in one look for those that are there already.
const READ_KEYS: usize = 1024;
/// Ages are rounded down to this many leading bits, which is by less than 1/32.
const AGE_BITS: u32 = 6;

const CUT_SHORT: &str = "the dump lacks its last line, so the load is incomplete: make the dump again. \
    To load only some of its lines, leave out the first too";

#[derive(clap::Args)]
pub struct Args {
    /// Replace keys that have another value, where the load would otherwise fail
    // It gains no speed. Off, because nothing saved is replaced unasked. Turn it on to repeat a
    // load after its source has changed: journal/retention.md.
    #[arg(long)]
    overwrite: bool,
    /// Load a dump into the store that it is of, as to bring deleted keys back
    // This and the next gain no speed. Off, because each is most often a slip, after which the
    // operator deletes the source. Turn one on when it is meant:
    // journal/bugs/027-load-cannot-tell-a-failed-move.md.
    #[arg(long)]
    same_store: bool,
    /// Load a dump of a store with another shard count. Keys keep their shards' numbers
    #[arg(long)]
    other_shards: bool,
    #[command(flatten)]
    writer: WriterArgs,
}

#[derive(Default, Serialize)]
struct Line {
    seq: Seq,
    root: String,
    loaded: usize,
    /// Keys that had their value already, as after a load that was cut short.
    unchanged: usize,
}

/// A key to put.
struct Put<'a> {
    entry: &'a Dumped,
    /// The version of a key that has the value already, and is put again to make it younger.
    renews: Option<Seq>,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let line = args.writer.with(|writer| {
        let (_spinner, mut input) = (progress::spinner("loading"), Input::new(stdin()));
        let (mut line, mut chunk, mut bytes) = (Line::default(), BTreeMap::new(), 0);
        let (mut is_empty, mut lacks_ages, mut awaits_last) = (true, false, false);
        let (mut latest, mut awaited_key): (Option<DumpSource>, Option<String>) = (None, None);
        while let Some(parsed) =
            input.read_with(DumpLine::parse).context("cannot read standard input")?
        {
            is_empty = false;
            let DumpLine { entry, source, is_last, ends_at } = parsed?;
            let is_open = awaits_last || awaited_key.is_some();
            ensure!(entry.is_some() || !is_open, input.mistake(CUT_SHORT));
            awaited_key = awaited_key.or(ends_at);
            awaits_last = (awaits_last || source.is_some()) && !is_last;
            if let Some(source) = source {
                args.check_source(writer, &source)?;
                // Of several dumps that were joined, the latest gives the least time for all.
                if latest.as_ref().is_none_or(|latest| source.elapsed() < latest.elapsed()) {
                    latest = Some(source);
                }
            }
            let Some(entry) = entry else { continue };
            awaited_key.take_if(|mark| *mark == key_mark(entry.shard, &entry.key));
            let put = Commit::new().put(entry.shard, entry.key.clone(), entry.value.clone());
            put.validate(writer.shards()).map_err(|cause| input.mistake(cause))?;
            (bytes, lacks_ages) = (bytes + weight(&entry), lacks_ages || entry.age_s.is_none());
            if chunk.insert((entry.shard, entry.key.clone()), entry).is_some() {
                bail!(input.mistake("this key was given before"));
            }
            if bytes >= CHUNK_BYTES {
                args.load(
                    writer,
                    std::mem::take(&mut chunk).into_values().collect(),
                    latest.as_ref(),
                    &mut line,
                )?;
                bytes = 0;
            }
        }
        ensure!(!is_empty, "standard input is empty: give it what `dump` prints");
        ensure!(!awaits_last && awaited_key.is_none(), CUT_SHORT);
        args.load(writer, chunk.into_values().collect(), latest.as_ref(), &mut line)?;
        if lacks_ages {
            tracing::warn!("keys without `age_s` count as new: `dump --ages` gives it");
        }
        let receipt = runtime::block_on(writer.commit(Commit::new())).map_err(Failure::from)?;
        Ok(Line { seq: receipt.root_seq, root: receipt.root.to_string(), ..line })
    })?;
    out.in_partition(args.writer.target.partition()).line(&line)
}

impl Args {
    /// Refuses a load after which the keys would not be where the operator takes them to be.
    fn check_source(&self, writer: &Writer, source: &DumpSource) -> Result<()> {
        let origin = match writer {
            Writer::Store(store, _) => Some(store.info().into()),
            Writer::Client { client, .. } => client.cursor(0).and_then(|cursor| cursor.origin),
        };
        let (shards, partition) = (writer.shards(), self.writer.target.partition());
        ensure!(
            self.same_store
                || origin.is_none_or(|it| !DumpSource::new(it, shards, partition).is(source)),
            "this dump is of the store that it would be loaded into, so nothing would move: name \
             another with --partition, or add --same-store"
        );
        ensure!(
            self.other_shards || source.shards == shards,
            "this dump is of a store with {} shards, and this one has {shards}, so a hash would \
             look for the keys in other shards: if that is meant, add --other-shards",
            source.shards
        );
        Ok(())
    }

    /// Saves a chunk that is sorted by shard and key.
    fn load(
        &self,
        writer: &Writer,
        chunk: Vec<Dumped>,
        source: Option<&DumpSource>,
        line: &mut Line,
    ) -> Result<()> {
        let ranges = chunk.chunk_by(|left, right| left.shard == right.shard);
        let ranges: BTreeMap<ShardId, [Bytes; 2]> = ranges
            .map(|all| (all[0].shard, [all[0].key.clone(), all[all.len() - 1].key.clone()]))
            .collect();
        let mut new = self.to_put(writer, &chunk, source)?;
        let loaded = new.iter().filter(|put| put.renews.is_none()).count();
        new.sort_by_key(|put| Reverse(rounded_age(put.entry)));
        let (mut from, mut bytes) = (0, 0);
        for (at, Put { entry, .. }) in new.iter().enumerate() {
            bytes += weight(entry) + ranges[&entry.shard].iter().map(Bytes::len).sum::<usize>();
            let is_last =
                new.get(at + 1).is_none_or(|next| rounded_age(next.entry) != rounded_age(entry));
            if is_last || bytes >= COMMIT_BYTES {
                let saved = runtime::block_on(writer.commit(self.commit(&new[from..=at], &ranges)));
                saved.map_err(Failure::from).context("the load is incomplete: run it again")?;
                (from, bytes) = (at + 1, 0);
            }
        }
        line.loaded += loaded;
        line.unchanged += chunk.len() - loaded;
        Ok(())
    }

    fn to_put<'a>(
        &self,
        writer: &Writer,
        chunk: &'a [Dumped],
        source: Option<&DumpSource>,
    ) -> Result<Vec<Put<'a>>> {
        let (mut new, mut equal) = (Vec::with_capacity(chunk.len()), Vec::new());
        // What is there is mostly the same or nothing, so the answers are no larger than the entries.
        let largest = chunk.iter().map(weight).max().unwrap_or(1);
        for entries in chunk.chunks((COMMIT_BYTES / largest).clamp(1, READ_KEYS)) {
            present::values(writer, entries, &mut |entry, found| {
                match found {
                    Some(found) if found.value == entry.value => equal.push((entry, found.version)),
                    Some(_) if !self.overwrite => bail!(
                        "key \"{}\" of shard {} has another value here: to replace it, add --overwrite",
                        entry.key.escape_ascii(),
                        entry.shard
                    ),
                    _ => new.push(Put { entry, renews: None }),
                }
                Ok(())
            })?;
        }
        // The source may have written the same value again since an earlier load.
        let (mut equal, ageless): (Vec<_>, Vec<_>) =
            equal.into_iter().partition(|(entry, _)| entry.age_s.is_some());
        let ages = present::ages(writer, &equal)?;
        let elapsed = source.map_or(Duration::ZERO, DumpSource::elapsed);
        equal.retain(|(entry, _)| {
            let age = ages.get(&(entry.shard, entry.key.clone()));
            age.is_none_or(|age| Some(age.saturating_sub(elapsed).as_secs()) > entry.age_s)
        });
        // With no age, nothing shows that it has not.
        equal.extend(ageless);
        new.extend(equal.into_iter().map(|(entry, version)| Put { entry, renews: Some(version) }));
        Ok(new)
    }

    /// A commit of `entries`, which have one rounded age.
    fn commit(&self, entries: &[Put], ranges: &BTreeMap<ShardId, [Bytes; 2]>) -> Commit {
        let mut commit = Commit::new();
        for Put { entry: Dumped { shard, key, value, .. }, renews } in entries {
            commit = commit.put(*shard, key.clone(), value.clone());
            if !self.overwrite {
                commit = commit.when(
                    *shard,
                    key.clone(),
                    renews.map_or(Expect::Absent, Expect::Version),
                );
            }
        }
        let age = rounded_age(entries[0].entry);
        let shards: BTreeSet<ShardId> = entries.iter().map(|put| put.entry.shard).collect();
        for of_shard in shards.into_iter().filter(|_| !age.is_zero()) {
            let [first, last] = ranges[&of_shard].clone();
            commit = commit.op(Op::Backdate { of_shard, first, last, age });
        }
        commit
    }
}

fn weight(entry: &Dumped) -> usize {
    entry.key.len() + entry.value.len() + ENTRY_BYTES
}

fn rounded_age(entry: &Dumped) -> Duration {
    let seconds = entry.age_s.unwrap_or(0);
    let low_bits = (u64::BITS - seconds.leading_zeros()).saturating_sub(AGE_BITS);
    Duration::from_secs(seconds >> low_bits << low_bits)
}
