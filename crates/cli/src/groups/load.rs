//! `shardroot load --group`

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::stdin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Serialize;
use shardroot_client::{Client, CommitError, Error, GroupReader};
use shardroot_groups::Covers;
use shardroot_store::{
    Answer, Bytes, Commit, Expect, Group, Op, Read, Retention, Seq, ShardId, Versioned, limits,
    split_number, timers,
};

use super::load_keys::Recorded;
use super::load_rules::Rules;
use super::load_timers::{Name, Timers};
use crate::args::{Remote, Span};
use crate::json::{CUT_SHORT, Failure, Input, RawLine, Spelled, key_mark};
use crate::output::Output;
use crate::progress;
use crate::task::Task;

const COMMIT_KEYS: usize = 1024;
const COMMIT_BYTES: usize = 4 << 20;
/// Keys with ages are gathered for so many commits, and then sorted by age.
const GATHERED: usize = 16;
/// A key's age is rounded down by at most one part in so many.
const AGE_STEPS: u32 = 34;
/// How often a commit is built from what the group has.
const TRIES: usize = 10;
/// A thousand years.
const OLDEST_S: u64 = 1000 * 365 * 86_400;

const NO_SHARD: &str = "without `shard`, nothing shows whether this dump is whole: keep it beside \
    `lane`, or leave out the first line";

/// How a dump's first line says that it will end.
enum Ending {
    /// There is no first line, or its dump has ended.
    Anywhere,
    /// It does not say. Release 0.4.0 marks the end of `--groups` all the same.
    Unsaid,
    Marked,
    /// With the key whose [`key_mark`] this is.
    At(String),
}

/// What an entry's line shows of its place in a dump.
struct Signs {
    shard: Option<ShardId>,
    has_group: bool,
    is_last: bool,
}

enum Line {
    /// With its `seq` and the rules that held then, if the dump is of the group that is loaded, and
    /// what [`Timers::begin`] takes. Beside the `seq` is how much of the group the dump has.
    First(Ending, Option<(Seq, Covers)>, Option<Vec<Retention>>, Option<blake3::Hash>),
    /// It has a value with its age, a timer, or both.
    Entry {
        lane: Bytes,
        key: Bytes,
        value: Option<(Bytes, Duration)>,
        timer: Option<(Duration, Option<u64>)>,
        signs: Signs,
    },
}

impl Ending {
    /// Takes the line of `key`, and says whether the dump may end there.
    fn take(
        &mut self,
        key: &[u8],
        Signs { shard, has_group, is_last }: Signs,
    ) -> Result<bool, &'static str> {
        let has_ended = match (&*self, shard) {
            (Self::Anywhere, _) => true,
            (Self::Unsaid, _) => is_last || !has_group,
            (Self::Marked, _) => is_last,
            // Any shard before the last may have a namesake of the last key.
            (Self::At(mark), None) if !mark.starts_with("0.") => return Err(NO_SHARD),
            (Self::At(mark), shard) => *mark == key_mark(shard.unwrap_or(0), key),
        };
        if has_ended {
            *self = Self::Anywhere;
        }
        Ok(has_ended)
    }
}

#[derive(Default, Serialize)]
struct Summary {
    seq: Seq,
    root: String,
    loaded: usize,
    /// Keys that had their value already, as after a load that was cut short.
    unchanged: usize,
    #[serde(skip_serializing_if = "is_zero")]
    timers: usize,
    /// The `seq`s of its commits. A key with such a version was given before.
    #[serde(skip)]
    written: BTreeSet<Seq>,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

/// Keys with their values and ages.
type Entries = BTreeMap<Name, (Bytes, Duration)>;

type Found = HashMap<Name, Versioned>;

/// One commit's keys. Those with no value have only timers.
#[derive(Default)]
struct Part {
    keys: BTreeMap<Name, Option<Bytes>>,
    /// The lowest of theirs.
    age: Duration,
}

/// Cuts `entries` into commits. Their keys are of about one age, since the lowest counts for all.
fn parts(entries: Entries) -> Vec<Part> {
    let mut values = Vec::from_iter(entries);
    values.sort_by_key(|(_, (_, age))| std::cmp::Reverse(*age));
    let (mut parts, mut bytes, mut least) = (Vec::<Part>::new(), 0, Duration::MAX);
    for (name, (value, age)) in values {
        let has_room = |it: &Part| it.keys.len() < COMMIT_KEYS && bytes < COMMIT_BYTES;
        if age < least || !parts.last().is_some_and(has_room) {
            (bytes, least) = (0, age - age / AGE_STEPS);
            parts.push(Part::default());
        }
        bytes += name.1.len() + value.len();
        let part = parts.last_mut().expect("there is one");
        part.keys.insert(name, Some(value));
        part.age = age;
    }
    parts
}

struct Load {
    client: Client,
    group: Group,
    overwrites: bool,
    timers: Timers,
    /// By version, once they have been needed.
    ages: Option<HashMap<Seq, Duration>>,
    /// While it is at a dump of this very group.
    own: Option<Recorded>,
    summary: Summary,
}

/// What the operator has allowed.
pub struct Accepts {
    pub overwrites: bool,
    pub new_rules: bool,
}

/// Saves a dump from standard input in `group`. Lines with no lane go to `lane`.
pub async fn run(
    remote: &Remote,
    (group, lane): (Group, Option<Bytes>),
    Accepts { overwrites, new_rules }: Accepts,
    out: Output,
) -> Result<()> {
    let client = remote.connect().await?;
    Task::AllKeys(Some(&group)).begin(&client);
    client.group(group.clone()).locate().await?;
    let _spinner = progress::spinner("loading");
    let (reader, (timers, summary)) = (client.group(group.clone()), Default::default());
    let mut load = Load { client, group, overwrites, timers, ages: None, own: None, summary };
    let mut rules = Rules::default();
    let saved = load.save_all((&reader, &lane), (!new_rules).then_some(&mut rules)).await;
    // After a failure of the cluster, a commit may still come.
    let is_over = |error: &anyhow::Error| !error.is::<Failure>() && !error.is::<Error>();
    let mut ended = Ok(());
    if let Some(own) = load.own.take().filter(|_| saved.as_ref().err().is_none_or(is_over)) {
        ended = own.end(&reader, saved.is_ok()).await;
    }
    saved.and(ended)?;
    rules.check()?;
    out.in_partition(Some(reader.locate().await?.partition)).line(&load.summary)
}

fn parse(text: &[u8], target: &Group, usual_lane: &Option<Bytes>) -> Result<Line, String> {
    let raw = match RawLine::parse(text)? {
        RawLine::First(first) => {
            let group = Spelled::new("group", first.group, first.group_base64)?.take().ok();
            let ending = match first.ends_at {
                _ if first.last => Ending::Anywhere,
                _ if first.store.is_some() || group.is_some() || first.positions.is_some() => {
                    Ending::Marked
                }
                Some(mark) => Ending::At(mark),
                None => Ending::Unsaid,
            };
            let is_own = group.as_ref() == Some(&target.name);
            let rules = first.rules.map(|it| it.into_iter().map(|it| it.0).collect());
            let hash = |_| blake3::hash(&[text.trim_ascii(), &target.name].concat());
            // No history has a `seq` that high.
            let seq = first.sealed_at.map(|it| if it == 0 { Seq::MAX } else { it }).or(first.seq);
            let (own_seq, hash) =
                (seq.filter(|_| is_own).zip(Some(first.covers)), first.seq.map(hash));
            return Ok(Line::First(ending, own_seq, rules.filter(|_| is_own), hash));
        }
        RawLine::Key(raw) => raw,
    };
    let group = Spelled::new("group", raw.group, raw.group_base64)?.take().ok();
    let signs = Signs { shard: raw.shard, has_group: group.is_some(), is_last: raw.last };
    if let Some(other) = group.filter(|it| *it != target.name) {
        let other = other.escape_ascii();
        return Err(format!("this key is of group \"{other}\": give the dump of one --group"));
    }
    let lane = Spelled::new("lane", raw.lane, raw.lane_base64)?.take().ok().or(usual_lane.clone());
    if usual_lane.is_some() && lane != *usual_lane {
        return Err("this key is of another lane than --lane: give the dump of that lane".into());
    }
    if lane.is_none() && raw.shard.is_some() {
        return Err("a group has no shards: give this line a `lane`, or all of them --lane".into());
    }
    // One that was nearly due runs for as little as a timer can.
    let timer = raw.expire_after.map(|it| it.parse::<Span>()).transpose()?.map(|Span(it)| it);
    timer.map_or(Ok(()), |it| timers::check(it.max(*limits::TIMER.start())))?;
    let id = raw.timer.map(|it| u64::from_str_radix(&it, 16)).transpose();
    let id = id.map_err(|_| "`timer` is not as `dump` prints it: leave it out")?;
    let value = Spelled::new("value", raw.value, raw.value_base64)?.take();
    let value = value.map(|it| (it, Duration::from_secs(raw.age_s.unwrap_or(0).min(OLDEST_S))));
    Ok(Line::Entry {
        lane: lane.unwrap_or_default(),
        key: Spelled::new("key", raw.key, raw.key_base64)?.take()?,
        value: if timer.is_some() { value.ok() } else { Some(value?) },
        timer: timer.map(|left| (left, id)),
        signs,
    })
}

impl Part {
    /// Adds its later half to `due`, unless it has only one key.
    fn halve(&mut self, due: &mut Vec<Part>) -> bool {
        let middle = self.keys.keys().nth(self.keys.len() / 2).cloned();
        let Some(middle) = middle.filter(|_| self.keys.len() > 1) else { return false };
        due.push(Part { keys: self.keys.split_off(&middle), age: self.age });
        true
    }
}

impl Load {
    /// Saves standard input. Lines with no lane go to `lane`.
    async fn save_all(
        &mut self,
        (reader, lane): (&GroupReader, &Option<Bytes>),
        mut rules: Option<&mut Rules>,
    ) -> Result<()> {
        let (mut entries, mut bytes, mut input) = (Entries::new(), 0, Input::new(stdin()));
        let (mut ending, mut may_end, mut is_empty, mut has_ages) =
            (Ending::Anywhere, true, true, false);
        while let Some(line) = input
            .read_with(|it| parse(it, &self.group, lane))
            .context("cannot read standard input")?
        {
            is_empty = false;
            match line? {
                Line::First(next, own, then, hash) => {
                    ensure!(may_end, input.mistake(CUT_SHORT));
                    // A record speaks only of its own dump's keys.
                    if own.is_some() || self.own.is_some() {
                        self.save(parts(std::mem::take(&mut entries))).await?;
                    }
                    if let Some(earlier) = self.own.take() {
                        earlier.end(reader, true).await?;
                    }
                    self.timers.begin(hash);
                    if let Some((rules, then)) = rules.as_mut().zip(then) {
                        rules.begin(reader, then).await?;
                    }
                    if let Some(own) = own {
                        self.own = Recorded::begin(reader, own, self.overwrites).await?;
                    }
                    may_end = matches!(next, Ending::Anywhere);
                    ending = next;
                }
                Line::Entry { lane, key, value, timer, signs } => {
                    may_end =
                        ending.take(&key, signs).map_err(|why| anyhow!(input.mistake(why)))?;
                    rules.iter_mut().for_each(|it| it.note(&key));
                    bytes += value.as_ref().map_or(0, |it| key.len() + it.0.len());
                    has_ages |= value.as_ref().is_some_and(|it| !it.1.is_zero());
                    if let Some(timer) = timer {
                        self.timers.add(reader, (lane.clone(), key.clone()), timer).await?;
                    }
                    let value =
                        value.filter(|_| !self.timers.end_if_run_out(&(lane.clone(), key.clone())));
                    ensure!(
                        value.is_none_or(|value| entries.insert((lane, key), value).is_none()),
                        input.mistake("this key was given before")
                    );
                }
            }
            let commits = if has_ages { GATHERED } else { 1 };
            if entries.len() >= commits * COMMIT_KEYS || bytes >= commits * COMMIT_BYTES {
                self.save(parts(std::mem::take(&mut entries))).await?;
                (bytes, has_ages) = (0, false);
            }
        }
        ensure!(!is_empty, "standard input is empty: give it what `dump` prints");
        ensure!(may_end, CUT_SHORT);
        self.save(parts(entries)).await?;
        // The timers of deleted keys are left. With no key, an empty commit gives the root.
        while let names = self.timers.waiting(COMMIT_KEYS)
            && (!names.is_empty() || self.summary.root.is_empty())
        {
            let keys = names.into_iter().map(|name| (name, None)).collect();
            self.save(vec![Part { keys, age: Duration::ZERO }]).await?;
        }
        Ok(())
    }

    async fn save(&mut self, mut due: Vec<Part>) -> Result<()> {
        due.reverse();
        while let Some(part) = due.pop() {
            self.save_most(part, &mut due).await?;
        }
        Ok(())
    }

    /// Saves `part`, but for the keys that need a commit of their own, which it adds to `due`.
    async fn save_most(&mut self, mut part: Part, due: &mut Vec<Part>) -> Result<()> {
        let mut tries = 0;
        let (receipt, counts) = loop {
            let mut found = self.find(&part).await?;
            // This comes after the read, since an earlier run's timer may have deleted a key just before.
            part.keys.retain(|name, _| !self.timers.end_if_run_out(name));
            found.retain(|name, _| part.keys.contains_key(name));
            // Under a legal hold, the values that a commit replaces count toward its size.
            let replaced: usize = found.values().map(|it| it.value.len()).sum();
            if self.overwrites && replaced > limits::VALUE_BYTES && part.halve(due) {
                continue;
            }
            due.extend(parts(self.take_younger(&mut part, &mut found).await?));
            let (commit, counts) = self.commit_of(&part, found)?;
            let is_aged = !part.age.is_zero();
            tries += 1;
            match self.client.commit(commit).await {
                // A key that others keep writing must neither stop the load nor cost the rest their age.
                Err(CommitError::Conflict(_)) if self.overwrites && is_aged => {
                    if !part.halve(due) {
                        part.age = Duration::ZERO;
                    }
                    tries = 0;
                }
                // A timer of an earlier run may have deleted a key just then.
                Err(CommitError::Conflict(_)) if tries < TRIES => {}
                saved => {
                    let saved = saved.map_err(Failure::from);
                    break (saved.context("the load is incomplete: run it again")?, counts);
                }
            }
        };
        part.keys.keys().for_each(|name| self.timers.end(name));
        let all = &mut self.summary;
        all.loaded += counts.loaded;
        all.unchanged += counts.unchanged;
        all.timers += counts.timers;
        // A commit that puts nothing has the `seq` of an earlier one.
        let keys = counts.loaded + counts.unchanged;
        all.written.extend((keys > 0).then_some(receipt.seq));
        if let Some(own) = &mut self.own {
            own.note(receipt.seq, keys, part.keys.keys().map(|name| &name.0));
        }
        (all.seq, all.root) = (receipt.root_seq, receipt.root.to_string());
        Ok(())
    }

    /// What the group has now under the keys of `part`.
    async fn find(&self, part: &Part) -> Result<Found> {
        let mut group = self.group.clone();
        let get =
            |(lane, key): &Name| Read::Get { shard: group.lane(lane.clone()), key: key.clone() };
        let gets = Vec::from_iter(part.keys.keys().map(get));
        let (reader, mut answers, mut at_once) = (self.client.group(group), Vec::new(), gets.len());
        while let Some(some) = gets[answers.len()..].chunks(at_once.max(1)).next() {
            match reader.read(some.to_vec()).await {
                // The values that are there may be too large for one answer.
                Err(Error::Invalid(_)) if some.len() > 1 => at_once = some.len().div_ceil(2),
                reads => answers.extend(reads?.answers),
            }
        }
        let value = |(name, answer): (&Name, _)| match answer {
            Answer::Value(found) => Some((name.clone(), found?)),
            _ => unreachable!("a get is answered by a value"),
        };
        Ok(part.keys.keys().zip(answers).filter_map(value).collect())
    }

    /// Takes out the keys that the group has with an equal value and a lower age, each with that age.
    /// A caller may have renewed one, so the dump's age could delete it early.
    async fn take_younger(&mut self, part: &mut Part, found: &mut Found) -> Result<Entries> {
        let mut younger = Entries::new();
        for (name, it) in found.iter().filter(|_| !part.age.is_zero()) {
            if part.keys[name].as_ref() == Some(&it.value)
                && let age = self.age_of(it.version).await?
                && age < part.age
            {
                part.keys.remove(name);
                younger.insert(name.clone(), (it.value.clone(), age));
            }
        }
        found.retain(|name, _| !younger.contains_key(name));
        Ok(younger)
    }

    /// The least age of the group's keys of this `version`. Only a dump gives ages, so it takes one, once.
    async fn age_of(&mut self, version: Seq) -> Result<Duration> {
        if self.ages.is_none() {
            let (mut dump, mut ages) =
                (self.client.group(self.group.clone()).dump().await?, HashMap::new());
            while let Some(lane) = dump.next().await? {
                ages.extend(lane.entries.into_iter().map(|(item, age)| (item.version, age)));
            }
            self.ages = Some(ages);
        }
        Ok(self.ages.as_ref().and_then(|it| it.get(&version)).copied().unwrap_or_default())
    }

    /// The commit that saves `part` over what was `found`, and what it counts for.
    fn commit_of(&self, Part { keys, age }: &Part, mut found: Found) -> Result<(Commit, Summary)> {
        let (mut group, mut commit, mut counts) =
            (self.group.clone(), Commit::new(), Summary::default());
        let entries = Vec::from_iter(
            keys.iter().map(|(name, value)| (group.lane(name.0.clone()), name, value)),
        );
        for &entry in &entries {
            commit = self.add(commit, (entry, *age), found.remove(entry.1), &mut counts)?;
        }
        for lane in entries.chunk_by(|a, b| a.0 == b.0).filter(|_| !age.is_zero()) {
            let (first, last) = (lane[0].1.1.clone(), lane[lane.len() - 1].1.1.clone());
            commit = commit.op(Op::Backdate { of_shard: lane[0].0, first, last, age: *age });
        }
        Ok((commit.in_group(group), counts))
    }

    /// Adds what saves one key and its timers, where it has been `found`.
    fn add(
        &self,
        mut commit: Commit,
        ((shard, name @ (lane, key), value), age): ((ShardId, &Name, &Option<Bytes>), Duration),
        found: Option<Versioned>,
        counts: &mut Summary,
    ) -> Result<Commit> {
        let which =
            || format!("key \"{}\" of lane \"{}\"", key.escape_ascii(), lane.escape_ascii());
        let is_written =
            found.as_ref().is_some_and(|it| self.summary.written.contains(&it.version));
        let given = self.timers.given(name);
        // A put alone is an edit, which keeps the timer that is there. Even an equal value's may be of
        // another life.
        let is_another_life = |it: &Versioned| !self.timers.still_runs(name, it.version);
        let ends_life =
            self.overwrites && value.is_some() && found.as_ref().is_some_and(is_another_life);
        let timer = match (value, &found) {
            (Some(_), _) if ends_life || found.is_none() => given,
            // Its key had ended when the dump was made, so this one is of another life.
            (None, Some(_)) if self.overwrites && !is_written => None,
            _ => self.timers.lacking(name),
        };
        match (value, &found) {
            (Some(_), _) if is_written => bail!(
                "{} was given before, so the load is incomplete: give each shard a `lane`",
                which()
            ),
            (Some(value), Some(found)) if found.value == value => counts.unchanged += 1,
            (Some(_), Some(_)) if !self.overwrites => {
                bail!("{} has another value here: to replace it, add --overwrite", which())
            }
            (Some(_), _) => counts.loaded += 1,
            (None, Some(_)) => ensure!(
                is_written || timer.is_none(),
                "{} has a value here, and only a timer in the dump: to leave that timer out, add \
                 --overwrite",
                which()
            ),
            (None, None) => {}
        }
        // An age must not fall on what a caller has written since.
        if !self.overwrites || given.is_some() || !age.is_zero() {
            let expect = found.as_ref().map_or(Expect::Absent, |it| Expect::Version(it.version));
            commit = commit.when(shard, key.clone(), expect);
        }
        if ends_life {
            commit = commit.delete(shard, key.clone());
        }
        commit = match value {
            // An equal key is put too: its source may have renewed it, so it must not keep its age.
            Some(value) => commit.put(shard, key.clone(), value.clone()),
            // This uses up its number, or else the timer would delete the append that got it.
            None if found.is_none() && timer.is_some() && split_number(key).is_some() => {
                commit.put(shard, key.clone(), Bytes::new()).delete(shard, key.clone())
            }
            None => commit,
        };
        counts.timers += usize::from(timer.is_some());
        Ok(timer
            .into_iter()
            .fold(commit, |commit, left| commit.delete_after(shard, key.clone(), left)))
    }
}
