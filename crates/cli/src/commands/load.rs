//! `shardroot load`
//!
//! A commit's keys share one age, so the input is taken a chunk at a time, and each chunk is saved
//! oldest first, with a commit for each step of age.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::stdin;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use shardroot_store::{Answer, Bytes, Commit, Expect, Op, Read, Seq, ShardId};

use crate::json::{Dumped, Failure, Input};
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

#[derive(clap::Args)]
pub struct Args {
    /// Replace keys that have another value, where the load would otherwise fail
    #[arg(long)]
    overwrite: bool,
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

pub fn run(args: Args, out: Output) -> Result<()> {
    let line = args.writer.with(|writer| {
        let (_spinner, mut input) = (progress::spinner("loading"), Input::new(stdin()));
        let (mut line, mut chunk, mut bytes) = (Line::default(), BTreeMap::new(), 0);
        let (mut is_empty, mut lacks_ages) = (true, false);
        while let Some(parsed) =
            input.read_with(Dumped::parse).context("cannot read standard input")?
        {
            is_empty = false;
            let Some(entry) = parsed? else { continue };
            let put = Commit::new().put(entry.shard, entry.key.clone(), entry.value.clone());
            put.validate(writer.shards()).map_err(|cause| input.mistake(cause))?;
            (bytes, lacks_ages) = (bytes + weight(&entry), lacks_ages || entry.age_s.is_none());
            if chunk.insert((entry.shard, entry.key.clone()), entry).is_some() {
                bail!(input.mistake("this key was given before"));
            }
            if bytes >= CHUNK_BYTES {
                args.load(writer, std::mem::take(&mut chunk).into_values().collect(), &mut line)?;
                bytes = 0;
            }
        }
        ensure!(!is_empty, "standard input is empty: give it what `dump` prints");
        args.load(writer, chunk.into_values().collect(), &mut line)?;
        if lacks_ages {
            tracing::warn!("keys without `age_s` count as new: `dump --ages` gives it");
        }
        let receipt = runtime::block_on(writer.commit(Commit::new())).map_err(Failure::from)?;
        Ok(Line { seq: receipt.root_seq, root: receipt.root.to_string(), ..line })
    })?;
    out.in_partition(args.writer.target.partition()).line(&line)
}

impl Args {
    /// Saves a chunk that is sorted by shard and key.
    fn load(&self, writer: &Writer, chunk: Vec<Dumped>, line: &mut Line) -> Result<()> {
        let ranges = chunk.chunk_by(|left, right| left.shard == right.shard);
        let ranges: BTreeMap<ShardId, [Bytes; 2]> = ranges
            .map(|all| (all[0].shard, [all[0].key.clone(), all[all.len() - 1].key.clone()]))
            .collect();
        let mut new = self.without_unchanged(writer, &chunk)?;
        line.unchanged += chunk.len() - new.len();
        new.sort_by_key(|entry| Reverse(rounded_age(entry)));
        let (mut from, mut bytes) = (0, 0);
        for (at, entry) in new.iter().enumerate() {
            bytes += weight(entry) + ranges[&entry.shard].iter().map(Bytes::len).sum::<usize>();
            let is_last =
                new.get(at + 1).is_none_or(|next| rounded_age(next) != rounded_age(entry));
            if is_last || bytes >= COMMIT_BYTES {
                let saved = runtime::block_on(writer.commit(self.commit(&new[from..=at], &ranges)));
                saved.map_err(Failure::from).context("the load is incomplete: run it again")?;
                (from, bytes) = (at + 1, 0);
            }
        }
        line.loaded += new.len();
        Ok(())
    }

    fn without_unchanged<'a>(
        &self,
        writer: &Writer,
        chunk: &'a [Dumped],
    ) -> Result<Vec<&'a Dumped>> {
        let mut new = Vec::with_capacity(chunk.len());
        // What is there is mostly the same or nothing, so the answers are no larger than the entries.
        let largest = chunk.iter().map(weight).max().unwrap_or(1);
        for entries in chunk.chunks((COMMIT_BYTES / largest).clamp(1, READ_KEYS)) {
            let gets = entries.iter().map(|it| Read::Get { shard: it.shard, key: it.key.clone() });
            let answers = runtime::block_on(writer.read(gets.collect()))?.answers;
            for (entry, answer) in entries.iter().zip(answers) {
                match answer {
                    Answer::Value(Some(found)) if found.value == entry.value => {}
                    Answer::Value(Some(_)) if !self.overwrite => bail!(
                        "key \"{}\" of shard {} has another value here: to replace it, add --overwrite",
                        entry.key.escape_ascii(),
                        entry.shard
                    ),
                    _ => new.push(entry),
                }
            }
        }
        Ok(new)
    }

    /// A commit of `entries`, which have one rounded age.
    fn commit(&self, entries: &[&Dumped], ranges: &BTreeMap<ShardId, [Bytes; 2]>) -> Commit {
        let mut commit = Commit::new();
        for Dumped { shard, key, value, .. } in entries {
            commit = commit.put(*shard, key.clone(), value.clone());
            if !self.overwrite {
                commit = commit.when(*shard, key.clone(), Expect::Absent);
            }
        }
        let age = rounded_age(entries[0]);
        let shards: BTreeSet<ShardId> = entries.iter().map(|entry| entry.shard).collect();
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
