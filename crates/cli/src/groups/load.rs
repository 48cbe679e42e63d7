//! `shardroot load --group`

use std::collections::BTreeMap;
use std::io::stdin;

use anyhow::{Context, Result, bail, ensure};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use shardroot_client::Client;
use shardroot_store::{Answer, Bytes, Commit, Expect, Group, Read, Seq};

use crate::args::Remote;
use crate::json::{CUT_SHORT, Failure, Input, Spelled, in_plain_words, key_mark};
use crate::output::Output;
use crate::progress;

const COMMIT_KEYS: usize = 1024;
const COMMIT_BYTES: usize = 4 << 20;

#[derive(Deserialize)]
struct RawLine {
    root: Option<IgnoredAny>,
    store: Option<IgnoredAny>,
    group: Option<String>,
    group_base64: Option<String>,
    ends_at: Option<String>,
    shard: Option<IgnoredAny>,
    lane: Option<String>,
    lane_base64: Option<String>,
    key: Option<String>,
    key_base64: Option<String>,
    value: Option<String>,
    value_base64: Option<String>,
    age_s: Option<IgnoredAny>,
    #[serde(default)]
    last: bool,
    error: Option<IgnoredAny>,
    message: Option<String>,
}

/// How a dump's first line says that it will end.
enum Ending {
    Marked,
    /// With the key whose [`key_mark`] this is, in some shard.
    At(String),
}

enum Line {
    First(Option<Ending>),
    Entry { lane: Bytes, key: Bytes, value: Bytes, is_last: bool },
}

#[derive(Default, Serialize)]
struct Summary {
    seq: Seq,
    root: String,
    loaded: usize,
    /// Keys that had their value already, as after a load that was cut short.
    unchanged: usize,
}

/// By lane and key.
type Entries = BTreeMap<(Bytes, Bytes), Bytes>;

/// Saves a dump from standard input in `group`. Lines with no lane go to `lane`.
pub async fn run(
    remote: &Remote,
    (group, lane): (Group, Option<Bytes>),
    overwrites: bool,
    out: Output,
) -> Result<()> {
    let client = remote.connect().await?;
    client.group(group.clone()).locate().await?;
    let (_spinner, mut input) = (progress::spinner("loading"), Input::new(stdin()));
    let (mut summary, mut entries, mut bytes) = (Summary::default(), Entries::new(), 0);
    let (mut ending, mut is_empty) = (None, true);
    while let Some(line) =
        input.read_with(|it| parse(it, &group, &lane)).context("cannot read standard input")?
    {
        is_empty = false;
        match line? {
            Line::First(next) => {
                ensure!(std::mem::replace(&mut ending, next).is_none(), input.mistake(CUT_SHORT))
            }
            Line::Entry { lane, key, value, is_last } => {
                ending.take_if(|ending| match ending {
                    Ending::Marked => is_last,
                    Ending::At(mark) => mark.ends_with(key_mark(0, &key).trim_start_matches('0')),
                });
                bytes += key.len() + value.len();
                ensure!(
                    entries.insert((lane, key), value).is_none(),
                    input.mistake("this key was given before")
                );
            }
        }
        if entries.len() >= COMMIT_KEYS || bytes >= COMMIT_BYTES {
            save(&client, group.clone(), std::mem::take(&mut entries), overwrites, &mut summary)
                .await?;
            bytes = 0;
        }
    }
    ensure!(!is_empty, "standard input is empty: give it what `dump` prints");
    ensure!(ending.is_none(), CUT_SHORT);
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
        let marked =
            ((raw.store.is_some() || group.is_some()) && !raw.last).then_some(Ending::Marked);
        return Ok(Line::First(marked.or(raw.ends_at.map(Ending::At))));
    }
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
    Ok(Line::Entry {
        lane: lane.unwrap_or_default(),
        key: Spelled::new("key", raw.key, raw.key_base64)?.take()?,
        value: Spelled::new("value", raw.value, raw.value_base64)?.take()?,
        is_last: raw.last,
    })
}

async fn save(
    client: &Client,
    mut group: Group,
    entries: Entries,
    overwrites: bool,
    summary: &mut Summary,
) -> Result<()> {
    let gets = entries
        .keys()
        .map(|(lane, key)| Read::Get { shard: group.lane(lane.clone()), key: key.clone() });
    let gets = Vec::from_iter(gets);
    let found = client.group(group.clone()).read(gets.clone()).await?.answers;
    let mut commit = Commit::new();
    for ((((lane, key), value), get), found) in entries.into_iter().zip(gets).zip(found) {
        let expect = match found {
            Answer::Value(Some(found)) if found.value == value => Expect::Version(found.version),
            Answer::Value(None) => Expect::Absent,
            _ if overwrites => Expect::Present,
            _ => bail!(
                "key \"{}\" of lane \"{}\" has another value here: to replace it, add --overwrite",
                key.escape_ascii(),
                lane.escape_ascii()
            ),
        };
        match expect {
            Expect::Version(_) => summary.unchanged += 1,
            _ => summary.loaded += 1,
        }
        if !overwrites {
            commit = commit.when(get.shard(), key.clone(), expect);
        }
        // An equal key is put too: its source may have renewed it, so it must not keep its age.
        commit = commit.put(get.shard(), key, value);
    }
    let saved = client.commit(commit.in_group(group)).await.map_err(Failure::from);
    let receipt = saved.context("the load is incomplete: run it again")?;
    (summary.seq, summary.root) = (receipt.root_seq, receipt.root.to_string());
    Ok(())
}
