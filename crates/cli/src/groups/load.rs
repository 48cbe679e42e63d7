//! `shardroot load --group`

use std::collections::{BTreeMap, BTreeSet};
use std::io::stdin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use shardroot_client::{Client, Error};
use shardroot_store::{
    Answer, Bytes, Commit, Expect, Group, Op, Read, Seq, ShardId, limits, timers,
};

use crate::args::{Remote, Span};
use crate::json::{CUT_SHORT, Failure, Input, Spelled, in_plain_words, key_mark};
use crate::output::Output;
use crate::progress;
use crate::task::Task;

const COMMIT_KEYS: usize = 1024;
const COMMIT_BYTES: usize = 4 << 20;
/// Keys with ages are gathered for so many commits, and then sorted by age.
const GATHERED: usize = 16;
/// A key's age is rounded down by at most one part in so many.
const AGE_STEPS: u32 = 34;
/// A thousand years.
const OLDEST_S: u64 = 1000 * 365 * 86_400;

const NO_SHARD: &str = "without `shard`, nothing shows whether this dump is whole: keep it beside \
    `lane`, or leave out the first line";

#[derive(Deserialize)]
struct RawLine {
    root: Option<IgnoredAny>,
    store: Option<IgnoredAny>,
    group: Option<String>,
    group_base64: Option<String>,
    ends_at: Option<String>,
    positions: Option<IgnoredAny>,
    shard: Option<ShardId>,
    lane: Option<String>,
    lane_base64: Option<String>,
    key: Option<String>,
    key_base64: Option<String>,
    value: Option<String>,
    value_base64: Option<String>,
    expire_after: Option<String>,
    age_s: Option<u64>,
    #[serde(default)]
    last: bool,
    error: Option<IgnoredAny>,
    message: Option<String>,
}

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
    First(Ending),
    /// It has a value with its age, a timer, or both.
    Entry {
        lane: Bytes,
        key: Bytes,
        value: Option<(Bytes, Duration)>,
        timer: Option<Duration>,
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

/// What is to be saved next, by lane and key. A timer comes after its key, so it cannot miss that.
#[derive(Default)]
struct Entries {
    /// With their ages.
    values: BTreeMap<(Bytes, Bytes), (Bytes, Duration)>,
    timers: Vec<((Bytes, Bytes), Duration)>,
}

impl Entries {
    /// Cuts it into commits. Their keys are of about one age, since the lowest counts for all.
    fn into_commits(mut self) -> Vec<Self> {
        let mut values = Vec::from_iter(self.values);
        values.sort_by_key(|(_, (_, age))| std::cmp::Reverse(*age));
        let (mut commits, mut bytes, mut least) = (Vec::<Self>::new(), 0, Duration::MAX);
        for (name, (value, age)) in values {
            let has_room = |it: &Self| it.values.len() < COMMIT_KEYS && bytes < COMMIT_BYTES;
            if age < least || !commits.last().is_some_and(has_room) {
                (bytes, least) = (0, age - age / AGE_STEPS);
                commits.push(Self::default());
            }
            bytes += name.1.len() + value.len();
            commits.last_mut().expect("there is one").values.insert(name, (value, age));
        }
        let places = commits
            .iter()
            .zip(0..)
            .flat_map(|(it, at)| it.values.keys().map(move |name| (name.clone(), at)));
        let places = BTreeMap::from_iter(places.filter(|_| !self.timers.is_empty()));
        // A key and its timer share a commit where they can.
        for timer in self.timers.extract_if(.., |it| places.contains_key(&it.0)) {
            commits[places[&timer.0]].timers.push(timer);
        }
        let rest = self.timers.chunks(COMMIT_KEYS);
        commits.extend(rest.map(|timers| Self { timers: timers.into(), ..Self::default() }));
        commits
    }
}

/// Saves a dump from standard input in `group`. Lines with no lane go to `lane`.
pub async fn run(
    remote: &Remote,
    (group, lane): (Group, Option<Bytes>),
    overwrites: bool,
    out: Output,
) -> Result<()> {
    let client = remote.connect().await?;
    Task::AllKeys(Some(&group)).begin(&client);
    client.group(group.clone()).locate().await?;
    let (_spinner, mut input) = (progress::spinner("loading"), Input::new(stdin()));
    let (mut summary, mut entries, mut bytes) = (Summary::default(), Entries::default(), 0);
    let (mut ending, mut may_end, mut is_empty, mut has_ages) =
        (Ending::Anywhere, true, true, false);
    while let Some(line) =
        input.read_with(|it| parse(it, &group, &lane)).context("cannot read standard input")?
    {
        is_empty = false;
        match line? {
            Line::First(next) => {
                ensure!(may_end, input.mistake(CUT_SHORT));
                may_end = matches!(next, Ending::Anywhere);
                ending = next;
            }
            Line::Entry { lane, key, value, timer, signs } => {
                may_end = ending.take(&key, signs).map_err(|why| anyhow!(input.mistake(why)))?;
                bytes += key.len() + value.as_ref().map_or(0, |it| it.0.len());
                has_ages |= value.as_ref().is_some_and(|it| !it.1.is_zero());
                entries.timers.extend(timer.map(|left| ((lane.clone(), key.clone()), left)));
                ensure!(
                    value.is_none_or(|value| entries.values.insert((lane, key), value).is_none()),
                    input.mistake("this key was given before")
                );
            }
        }
        let (count, commits) =
            (entries.values.len() + entries.timers.len(), if has_ages { GATHERED } else { 1 });
        if count >= commits * COMMIT_KEYS || bytes >= commits * COMMIT_BYTES {
            for entries in std::mem::take(&mut entries).into_commits() {
                save(&client, group.clone(), entries, overwrites, &mut summary).await?;
            }
            (bytes, has_ages) = (0, false);
        }
    }
    ensure!(!is_empty, "standard input is empty: give it what `dump` prints");
    ensure!(may_end, CUT_SHORT);
    // With no key, an empty commit gives the root.
    let nothing = (summary.root.is_empty() && entries.values.is_empty()).then(Entries::default);
    for entries in entries.into_commits().into_iter().chain(nothing) {
        save(&client, group.clone(), entries, overwrites, &mut summary).await?;
    }
    out.in_partition(Some(client.group(group).locate().await?.partition)).line(&summary)
}

fn parse(text: &[u8], target: &Group, usual_lane: &Option<Bytes>) -> Result<Line, String> {
    let raw: RawLine = serde_json::from_slice(text)
        .map_err(|error| format!("not a line that `dump` prints: {}", in_plain_words(&error)))?;
    if raw.error.is_some() {
        return Err(format!("the dump failed here: {}", raw.message.unwrap_or_default()));
    }
    let group = Spelled::new("group", raw.group, raw.group_base64)?.take().ok();
    if raw.root.is_some() {
        if !crate::json::is_first_of_a_dump(text) {
            return Err("this is not the first line of a dump: give what `dump` printed".into());
        }
        return Ok(Line::First(match raw.ends_at {
            _ if raw.last => Ending::Anywhere,
            _ if raw.store.is_some() || group.is_some() || raw.positions.is_some() => {
                Ending::Marked
            }
            Some(mark) => Ending::At(mark),
            None => Ending::Unsaid,
        }));
    }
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
    // One that was due, or nearly so, runs for as little as a timer can.
    let timer = raw.expire_after.map(|it| it.parse::<Span>()).transpose()?;
    let timer = timer.map(|Span(left)| left.max(*limits::TIMER.start()));
    timer.map_or(Ok(()), timers::check)?;
    let value = Spelled::new("value", raw.value, raw.value_base64)?.take();
    let value = value.map(|it| (it, Duration::from_secs(raw.age_s.unwrap_or(0).min(OLDEST_S))));
    Ok(Line::Entry {
        lane: lane.unwrap_or_default(),
        key: Spelled::new("key", raw.key, raw.key_base64)?.take()?,
        value: if timer.is_some() { value.ok() } else { Some(value?) },
        timer,
        signs,
    })
}

async fn save(
    client: &Client,
    mut group: Group,
    Entries { values, timers }: Entries,
    overwrites: bool,
    summary: &mut Summary,
) -> Result<()> {
    let age = values.values().map(|it| it.1).min().filter(|it| !it.is_zero());
    let entries = values
        .into_iter()
        .map(|((lane, key), (value, _))| (group.lane(lane.clone()), lane, key, value));
    let entries = Vec::from_iter(entries);
    let (reader, mut commit) = (client.group(group.clone()), Commit::new());
    let (mut rest, mut at_once) = (&entries[..], entries.len());
    while !rest.is_empty() {
        let (some, others) = rest.split_at(at_once.min(rest.len()));
        let gets =
            some.iter().map(|(shard, _, key, _)| Read::Get { shard: *shard, key: key.clone() });
        let found = match reader.read(Vec::from_iter(gets)).await {
            // The values that are there may be too large for one answer.
            Err(Error::Invalid(_)) if some.len() > 1 => {
                at_once = some.len().div_ceil(2);
                continue;
            }
            reads => reads?.answers,
        };
        for ((shard, lane, key, value), found) in some.iter().zip(found) {
            let which =
                || format!("key \"{}\" of lane \"{}\"", key.escape_ascii(), lane.escape_ascii());
            let expect = match found {
                Answer::Value(Some(found)) if summary.written.contains(&found.version) => bail!(
                    "{} was given before, so the load is incomplete: give each shard a `lane`",
                    which()
                ),
                Answer::Value(Some(found)) if found.value == value => {
                    Expect::Version(found.version)
                }
                Answer::Value(None) => Expect::Absent,
                _ if overwrites => Expect::Present,
                _ => bail!("{} has another value here: to replace it, add --overwrite", which()),
            };
            match expect {
                Expect::Version(_) => summary.unchanged += 1,
                _ => summary.loaded += 1,
            }
            if !overwrites {
                commit = commit.when(*shard, key.clone(), expect);
            }
            // An equal key is put too: its source may have renewed it, so it must not keep its age.
            commit = commit.put(*shard, key.clone(), value.clone());
        }
        rest = others;
    }
    for (lane, age) in entries.chunk_by(|a, b| a.1 == b.1).zip(age.into_iter().cycle()) {
        let (first, last) = (lane[0].2.clone(), lane[lane.len() - 1].2.clone());
        commit = commit.op(Op::Backdate { of_shard: lane[0].0, first, last, age });
    }
    summary.timers += timers.len();
    for ((lane, key), left) in timers {
        commit = commit.delete_after(group.lane(lane), key, left);
    }
    let saved = client.commit(commit.in_group(group)).await.map_err(Failure::from);
    let receipt = saved.context("the load is incomplete: run it again")?;
    summary.written.insert(receipt.seq);
    (summary.seq, summary.root) = (receipt.root_seq, receipt.root.to_string());
    Ok(())
}
