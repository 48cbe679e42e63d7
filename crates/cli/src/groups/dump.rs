//! `shardroot dump --group`

use anyhow::Result;
use serde::Serialize;
use shardroot_client::LaneEntries;
use shardroot_store::{Bytes, Group, Item};

use crate::args::Remote;
use crate::json::{Field, HeadLine};
use crate::output::Output;
use crate::progress;

#[derive(Serialize)]
struct FirstLine<'a> {
    #[serde(flatten)]
    head: HeadLine,
    #[serde(flatten)]
    group: Field<'a>,
    partition: u32,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    last: bool,
}

#[derive(Serialize)]
struct Entry<'a> {
    #[serde(flatten)]
    lane: Field<'a>,
    #[serde(flatten)]
    key: Field<'a>,
    #[serde(flatten)]
    value: Field<'a>,
    #[serde(skip_serializing_if = "Option::is_none")]
    age_s: Option<u64>,
    /// So that `load` can miss it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    last: bool,
}

/// Prints the lanes that `group` lists, or all. With `prefixes`, only keys that begin with one.
pub async fn print(
    remote: &Remote,
    group: Group,
    (prefixes, has_ages): (&[Bytes], bool),
    out: Output,
) -> Result<()> {
    let mut dump = remote.connect().await?.group(group.clone()).dump().await?;
    let (head, partition, mut lines) = (dump.head, dump.partition, out.lines());
    let _spinner = progress::beside_results(progress::spinner("dump"));
    // A line is printed once it is known whether it is the last.
    let mut print = |entry: Option<(Bytes, Item, u64)>, last| match entry {
        None => {
            let (head, group) = (HeadLine::new(head), Field::Group(&group.name));
            lines.push(&FirstLine { head, group, partition, last })
        }
        Some((lane, Item { key, value, .. }, age_s)) => {
            let (lane, key, value) = (Field::Lane(&lane), Field::Key(&key), Field::Value(&value));
            lines.push(&Entry { lane, key, value, age_s: has_ages.then_some(age_s), last })
        }
    };
    let mut previous = None;
    while let Some(LaneEntries { lane, entries }) = dump.next().await? {
        for (item, age) in entries {
            if prefixes.is_empty() || prefixes.iter().any(|prefix| item.key.starts_with(prefix)) {
                print(previous.replace((lane.clone(), item, age.as_secs())), false)?;
            }
        }
    }
    print(previous, true)?;
    lines.flush()
}
