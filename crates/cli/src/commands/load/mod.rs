//! `shardroot load`
//!
//! A commit's keys share one age, so the input is taken a chunk at a time, and each chunk is saved
//! oldest first, with a commit for each step of age.

mod input;
mod overlap;
mod present;
mod seal;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use shardroot_store::{Bytes, Commit, Expect, Op, Seq, ShardId};

use self::input::Piece;
use self::overlap::overlap;
use self::seal::Seal;
use crate::groups::load::Accepts;
use crate::groups::{self, GroupArgs};
use crate::json::{DumpSource, Dumped, Failure};
use crate::output::Output;
use crate::task::Task;
use crate::writer::{Writer, WriterArgs};
use crate::{progress, runtime};

const COMMIT_BYTES: usize = 4 << 20;
/// A commit's conditions may read this many times as much.
const READ_SHARE: usize = 16;
/// What an entry counts as beyond its key and value, which also bounds a commit's operations.
const ENTRY_BYTES: usize = 256;
/// Keys in one look for those that are there already.
const READ_KEYS: usize = 1024;
/// A look at a shard's range costs about as much as one at so many keys.
const KEYS_A_SCAN: usize = 16;
/// Keys share a commit if their ages agree in this many leading bits, and so within 1/32.
const AGE_BITS: u32 = 6;

#[derive(clap::Args)]
#[command(mut_arg("group", |group| group.conflicts_with("dir")))]
pub struct Args {
    /// Replace keys that have another value, where the load would otherwise fail
    // It gains no speed. Off, because nothing saved is replaced unasked. Turn it on to repeat a
    // load after its source has changed: journal/groups/retention.md.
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
    /// Succeed though a retention rule has come since a group's own dump that deletes its keys sooner
    // It gains no speed. Off, because that rule may be the mistake that the load is to undo. Turn it on
    // when the rule is meant: journal/bugs/1812-group-recipe-keeps-the-rule-that-emptied-it.md.
    #[arg(long, requires = "group")]
    accept_new_rules: bool,
    #[command(flatten)]
    writer: WriterArgs,
    #[command(flatten)]
    tenant: GroupArgs,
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
    /// In seconds. It is never more than the time since the key was last written, here or there.
    age_s: u64,
    /// The version that the key was found with. Its age holds only while it has that.
    found: Option<Seq>,
    /// It had the value already.
    is_equal: bool,
    /// The bytes of another value that it had, which its condition reads.
    replaces: usize,
    /// The version that it got with `age_s`.
    saved: Option<Seq>,
}

/// A chunk was taken to be fresh, and one of its keys is there.
#[derive(Debug, thiserror::Error)]
#[error("a key is there")]
struct Misjudged;

impl<'a> Put<'a> {
    fn new(entry: &'a Dumped) -> Self {
        let age_s = entry.age_s.unwrap_or(0);
        Self { entry, age_s, found: None, is_equal: false, replaces: 0, saved: None }
    }

    fn step_of_age(&self) -> u64 {
        let low_bits = (u64::BITS - self.age_s.leading_zeros()).saturating_sub(AGE_BITS);
        self.age_s >> low_bits << low_bits
    }
}

pub fn run(args: Args, out: Output) -> Result<()> {
    if let Some(group) = args.tenant.group() {
        let (remote, place) = (&args.writer.target.remote, (group, args.tenant.lane()));
        let accepts = Accepts { overwrites: args.overwrite, new_rules: args.accept_new_rules };
        return runtime::block_on(groups::load::run(remote, place, accepts, out));
    }
    let line = args.writer.with(|writer| {
        Task::AllKeys(None).begin_in(writer);
        let (_spinner, mut line) = (progress::spinner("loading"), Line::default());
        let (mut lacks_ages, mut is_fresh) = (false, false);
        for piece in input::read_ahead(writer.shards())? {
            match piece? {
                Piece::Source(source) => args.check_source(writer, &source)?,
                Piece::Chunk(chunk, made) => {
                    lacks_ages |= chunk.iter().any(|entry| entry.age_s.is_none());
                    is_fresh = args.load(writer, (chunk, made), is_fresh, &mut line)?;
                }
            }
        }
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

    /// Saves a chunk that is sorted by shard and key, and says whether none of its keys was there.
    ///
    /// After such a chunk the next likely `is_fresh` too. Its conditions show that, so it is read only
    /// once one of those has failed.
    fn load(
        &self,
        writer: &Writer,
        (chunk, made): (Vec<Dumped>, Option<Instant>),
        is_fresh: bool,
        line: &mut Line,
    ) -> Result<bool> {
        let ranges = chunk.chunk_by(|left, right| left.shard == right.shard);
        let ranges: BTreeMap<ShardId, [Bytes; 2]> = ranges
            .map(|all| (all[0].shard, [all[0].key.clone(), all[all.len() - 1].key.clone()]))
            .collect();
        let is_dense = chunk.len() >= KEYS_A_SCAN * ranges.len().max(READ_KEYS / KEYS_A_SCAN);
        let mut new = match is_fresh || (is_dense && present::has_none_in(writer, &ranges)) {
            true => chunk.iter().map(Put::new).collect(),
            false => self.to_put(writer, &chunk, made)?,
        };
        let were_absent = new.len() == chunk.len() && new.iter().all(|put| put.found.is_none());
        new.sort_by_key(|put| Reverse(put.step_of_age()));
        // Commits of one age have different keys, and need no order.
        for mut rest in new.chunk_by_mut(|left, right| left.step_of_age() == right.step_of_age()) {
            let commits = std::iter::from_fn(|| {
                let mut bytes = 0;
                let fills = |Put { entry, replaces, .. }: &Put| {
                    bytes += weight(entry) + replaces / READ_SHARE;
                    bytes += ranges[&entry.shard].iter().map(Bytes::len).sum::<usize>();
                    bytes >= COMMIT_BYTES
                };
                let count = rest.iter().position(fills).map_or(rest.len(), |last| last + 1);
                rest.split_off_mut(..count).filter(|puts| !puts.is_empty())
            });
            let saved = overlap(commits.collect(), |puts| match is_fresh {
                true => match Self::try_save(writer, puts, &ranges) {
                    // The values that are there may be too large for one commit's conditions.
                    Err(it) if matches!(it.error, "conflict" | "invalid") => bail!(Misjudged),
                    saved => Ok(saved?),
                },
                false => self.save(writer, puts, &ranges),
            });
            if saved.as_ref().is_err_and(|it| it.is::<Misjudged>()) {
                let left = new.iter().filter(|put| put.saved.is_none());
                let mut left = Vec::from_iter(left.map(|put| put.entry.clone()));
                left.sort_by(|left, right| left.place().cmp(&right.place()));
                line.loaded += chunk.len() - left.len();
                return self.load(writer, (left, made), false, line).map(|_| false);
            }
            saved.context("the load is incomplete: run it again")?;
        }
        let loaded = new.iter().filter(|put| !put.is_equal).count();
        let version = |put: &Put| put.saved.filter(|_| put.entry.dump.is_some());
        let versions = new.iter().map(|put| Some((put.entry, version(put)?)));
        if let Some(seal) = versions.collect::<Option<_>>().and_then(Seal::of) {
            seal.save(writer);
        }
        line.loaded += loaded;
        line.unchanged += chunk.len() - loaded;
        Ok(were_absent)
    }

    fn to_put<'a>(
        &self,
        writer: &Writer,
        chunk: &'a [Dumped],
        made: Option<Instant>,
    ) -> Result<Vec<Put<'a>>> {
        // What is there is mostly the same or nothing, so the answers are no larger than the entries.
        let mut rest = chunk;
        let reads =
            std::iter::from_fn(|| rest.split_off(..one_read(rest)).filter(|it| !it.is_empty()));
        let found = overlap(reads.collect(), |entries| {
            let (mut new, mut equal) = (Vec::with_capacity(entries.len()), Vec::new());
            present::values(writer, entries, &mut |entry, found| {
                match found {
                    Some(found) if found.value == entry.value => equal.push((entry, found.version)),
                    Some(_) if !self.overwrite => bail!(
                        "key \"{}\" of shard {} has another value here: to replace it, add --overwrite",
                        entry.key.escape_ascii(),
                        entry.shard
                    ),
                    _ => {
                        let replaces = found.as_ref().map_or(0, |it| it.value.len());
                        new.push(Put {
                            found: found.map(|it| it.version),
                            replaces,
                            ..Put::new(entry)
                        });
                    }
                }
                Ok(())
            })?;
            Ok((new, equal))
        })?;
        let (mut new, mut equal) = (Vec::with_capacity(chunk.len()), Vec::new());
        for (some_new, some_equal) in found {
            new.extend(some_new);
            equal.extend(some_equal);
        }
        if new.is_empty() && Seal::of(equal.clone()).is_some_and(|seal| seal.is_saved(writer)) {
            return Ok(new);
        }
        // The source may have written the same value again since an earlier load. An age here is only
        // the least that the key has, and another copy may count more, so none shows that it has not.
        let aged = Vec::from_iter(equal.iter().copied().filter(|it| it.0.age_s.is_some()));
        let ages = present::ages(writer, &aged)?;
        let elapsed = made.map_or(0, |made| made.elapsed().as_secs());
        new.extend(equal.into_iter().map(|(entry, version)| {
            let there = entry.age_s.map_or(0, |age_s| age_s.saturating_add(elapsed));
            let here = ages.get(&(entry.shard, entry.key.clone())).map_or(there, Duration::as_secs);
            let (age_s, found) = (there.min(here), Some(version));
            Put { entry, age_s, found, is_equal: true, replaces: 0, saved: None }
        }));
        Ok(new)
    }

    fn try_save(
        writer: &Writer,
        puts: &mut [Put],
        ranges: &BTreeMap<ShardId, [Bytes; 2]>,
    ) -> Result<(), Failure> {
        let seq = runtime::block_on(writer.commit(Self::commit(puts, ranges)))?.seq;
        puts.iter_mut().for_each(|put| put.saved = Some(seq));
        Ok(())
    }

    /// Commits `puts`. A key that has gone since it was found, as by expiry, is put as a new one. One
    /// that was written since is put with no age.
    fn save(
        &self,
        writer: &Writer,
        puts: &mut [Put],
        ranges: &BTreeMap<ShardId, [Bytes; 2]>,
    ) -> Result<()> {
        let conflict = match Self::try_save(writer, puts, ranges) {
            Err(conflict) if conflict.error == "conflict" => conflict,
            saved => return Ok(saved?),
        };
        let mut versions = Vec::new();
        for group in puts.chunks(READ_KEYS) {
            let entries = Vec::from_iter(group.iter().map(|put| put.entry.clone()));
            present::values(writer, &entries, &mut |_, found| {
                versions.push(found.map(|it| it.version));
                Ok(())
            })?;
        }
        let (mut written, mut left, mut any_gone) = (Commit::new(), 0, false);
        // A key may have come and gone again, which shows only once it is alone in a conflict.
        let is_alone = self.overwrite && puts.len() == 1;
        for (at, version) in versions.into_iter().enumerate() {
            let put = &mut puts[at];
            if (is_alone && put.found.is_none()) || (version.is_some() && version != put.found) {
                let Dumped { shard, key, value, .. } = put.entry;
                written = written.put(*shard, key.clone(), value.clone());
                if !self.overwrite {
                    written = written.when(*shard, key.clone(), Expect::Value(value.clone()));
                }
                continue;
            }
            if version != put.found {
                (put.found, put.is_equal, any_gone) = (None, false, true);
            }
            puts.swap(left, at);
            left += 1;
        }
        if written.ops.is_empty() {
            ensure!(any_gone || (self.overwrite && left > 1), conflict);
        } else {
            runtime::block_on(writer.commit(written)).map_err(Failure::from)?;
        }
        // Fewer keys are less likely to change again before their commit.
        let mut halves = puts[..left].chunks_mut(left.div_ceil(2).max(1));
        halves.try_for_each(|half| self.save(writer, half, ranges))
    }

    /// A commit of `entries`, which all get the age of the youngest.
    fn commit(entries: &[Put], ranges: &BTreeMap<ShardId, [Bytes; 2]>) -> Commit {
        let mut commit = Commit::new();
        for Put { entry: Dumped { shard, key, value, .. }, found, .. } in entries {
            let expect = found.map_or(Expect::Absent, Expect::Version);
            commit =
                commit.put(*shard, key.clone(), value.clone()).when(*shard, key.clone(), expect);
        }
        let age = Duration::from_secs(entries.iter().map(|put| put.age_s).min().unwrap_or(0));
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

/// How many of the first `entries` to look for at once.
fn one_read(entries: &[Dumped]) -> usize {
    let mut bytes = 0;
    let has_room = |entry: &&Dumped| {
        let before = bytes;
        bytes += weight(entry);
        before < COMMIT_BYTES
    };
    entries.iter().take(READ_KEYS).take_while(has_room).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_value_ends_one_read_and_shortens_no_other() {
        let entry = |size| Dumped {
            shard: 0,
            key: "k".into(),
            value: vec![0; size].into(),
            age_s: None,
            dump: None,
        };
        let sizes = [1, 8 << 20].into_iter().chain([1; 2000]).chain([8 << 20]);
        let entries = Vec::from_iter(sizes.map(entry));
        assert_eq!([0, 1, 2].map(|from| one_read(&entries[from..])), [2, 1, READ_KEYS]);
    }
}
