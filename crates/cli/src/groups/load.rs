//! `shardroot load --group`

use std::collections::{BTreeMap, BTreeSet};
use std::io::stdin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use shardroot_client::{Client, Error};
use shardroot_store::{Answer, Bytes, Commit, Expect, Group, Read, Seq, ShardId, limits, timers};

use crate::args::{Remote, Span};
use crate::json::{CUT_SHORT, Failure, Input, Spelled, in_plain_words, key_mark};
use crate::output::Output;
use crate::progress;
use crate::task::Task;

const COMMIT_KEYS: usize = 1024;
const COMMIT_BYTES: usize = 4 << 20;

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
    age_s: Option<IgnoredAny>,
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
    /// It has a value, a timer, or both.
    Entry {
        lane: Bytes,
        key: Bytes,
        value: Option<Bytes>,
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

/// What the next commit is to save, by lane and key. A timer comes after its key, so it cannot miss that.
#[derive(Default)]
struct Entries {
    values: BTreeMap<(Bytes, Bytes), Bytes>,
    timers: Vec<((Bytes, Bytes), Duration)>,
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
    let (mut ending, mut may_end, mut is_empty) = (Ending::Anywhere, true, true);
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
                bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
                entries.timers.extend(timer.map(|left| ((lane.clone(), key.clone()), left)));
                ensure!(
                    value.is_none_or(|value| entries.values.insert((lane, key), value).is_none()),
                    input.mistake("this key was given before")
                );
            }
        }
        if entries.values.len() + entries.timers.len() >= COMMIT_KEYS || bytes >= COMMIT_BYTES {
            save(&client, group.clone(), std::mem::take(&mut entries), overwrites, &mut summary)
                .await?;
            bytes = 0;
        }
    }
    ensure!(!is_empty, "standard input is empty: give it what `dump` prints");
    ensure!(may_end, CUT_SHORT);
    save(&client, group.clone(), entries, overwrites, &mut summary).await?;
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
    if raw.age_s.is_some() {
        return Err(
            "a group cannot take ages yet: leave `age_s` out, and the keys count as new".into()
        );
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
    let entries =
        values.into_iter().map(|((lane, key), value)| (group.lane(lane.clone()), lane, key, value));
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
