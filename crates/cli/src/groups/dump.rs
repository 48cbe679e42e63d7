//! `shardroot dump --group`, of a cluster, a directory or a backup.

use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use shardroot_backup::Moment;
use shardroot_client::LaneEntries;
use shardroot_groups::records::{Part, Saved};
use shardroot_groups::{Entry, Observed, Outbox};
use shardroot_store::observer::Snapshot;
use shardroot_store::{Bytes, Group, Seq};

use crate::args::Remote;
use crate::json::{Field, HeadLine};
use crate::output::Output;
use crate::{progress, runtime};

const LETTERS_WAIT: &str = "this group has letters on their way, which no dump has: to leave this \
    cluster, stop its writes, and dump their receivers once this warning has ended";

/// What to print.
pub struct Dump {
    /// The lanes that it lists, or all. With none, every group of a directory.
    pub group: Option<Group>,
    /// With any, only keys that begin with one.
    pub prefixes: Vec<Bytes>,
    pub out: Output,
}

#[derive(Serialize)]
struct FirstLine<'a> {
    #[serde(flatten)]
    head: &'a HeadLine,
    #[serde(flatten)]
    group: Option<Field<'a>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    partition: Option<u32>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    last: bool,
}

#[derive(Serialize)]
struct Line<'a> {
    #[serde(flatten)]
    group: Option<Field<'a>>,
    #[serde(flatten)]
    lane: Field<'a>,
    #[serde(flatten)]
    key: Field<'a>,
    #[serde(flatten)]
    value: Field<'a>,
    #[serde(flatten)]
    extra: Extra,
    /// So that `load` can miss it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    last: bool,
}

#[derive(Default, Serialize)]
struct Extra {
    #[serde(skip_serializing_if = "Option::is_none")]
    age_s: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tenure: Option<Seq>,
}

impl Dump {
    pub fn of_cluster(&self, remote: &Remote, has_ages: bool) -> Result<()> {
        let reader = runtime::block_on(remote.connect())?.group(self.named().clone());
        let mut dump = runtime::block_on(reader.dump())?;
        if dump.has_letters {
            tracing::warn!("{LETTERS_WAIT}");
        }
        let (head, partition) = (HeadLine::new(dump.head), Some(dump.partition));
        let entry = |lane: &Bytes, (item, age): (_, Duration)| {
            let extra = Extra { age_s: has_ages.then_some(age.as_secs()), tenure: None };
            Ok((Entry { group: Bytes::new(), lane: lane.clone(), item, tenure: 0 }, extra))
        };
        let chunks = std::iter::from_fn(|| runtime::block_on(dump.next()).transpose());
        let entries = chunks.flat_map(|chunk| match chunk {
            Ok(LaneEntries { lane, entries }) => {
                entries.into_iter().map(|it| entry(&lane, it)).collect()
            }
            Err(error) => vec![Err(error.into())],
        });
        self.print(&head, partition, entries)
    }

    pub fn of_directory(&self, snapshot: Snapshot, shows_sealed: bool) -> Result<()> {
        let (head, groups) =
            (snapshot.status().into(), Observed::new(snapshot.clone(), shows_sealed)?);
        if let Some(group) = &self.group {
            self.look_for_letters(&snapshot, groups.part(group)?)?;
        }
        let entries = groups.entries(self.group.as_ref())?.map(|entry| {
            let entry = entry?;
            let tenure = shows_sealed.then_some(entry.tenure);
            Ok((entry, Extra { age_s: None, tenure }))
        });
        self.print(&head, None, entries)
    }

    pub fn of_backups(&self, from: &str, at: Option<Moment>) -> Result<()> {
        let spinner = progress::spinner("reading the backups");
        let found = super::saved::find(from, at, self.named())?;
        drop(spinner);
        self.look_for_letters(&found.snapshot, &found.part)?;
        let entries = Entry::all_of(&found.snapshot, &found.part, self.named())?;
        let entries = entries.map(|entry| Ok((entry?, Extra::default())));
        self.print(&HeadLine::new(found.head), found.partition, entries)
    }

    fn look_for_letters(&self, snapshot: &Snapshot, part: &Saved<Part>) -> Result<()> {
        let first = Outbox::first_letter(part.value.copy, &self.named().name);
        if !snapshot.scan(first)?.entries.is_empty() {
            tracing::warn!("{LETTERS_WAIT}");
        }
        Ok(())
    }

    fn named(&self) -> &Group {
        self.group.as_ref().expect("only a directory is dumped with no group")
    }

    fn print(
        &self,
        head: &HeadLine,
        partition: Option<u32>,
        entries: impl Iterator<Item = Result<(Entry, Extra)>>,
    ) -> Result<()> {
        let (mut lines, mut previous) = (self.out.lines(), None);
        let _spinner = progress::beside_results(progress::spinner("dump"));
        // A line is printed once it is known whether it is the last.
        let mut print = |entry: Option<(Entry, Extra)>, last| match entry {
            None => {
                let group = self.group.as_ref().map(|group| Field::Group(&group.name));
                lines.push(&FirstLine { head, group, partition, last })
            }
            Some((Entry { group, lane, item, .. }, extra)) => {
                let group = self.group.is_none().then_some(Field::Group(&group));
                let (key, value) = (Field::Key(&item.key), Field::Value(&item.value));
                lines.push(&Line { group, lane: Field::Lane(&lane), key, value, extra, last })
            }
        };
        for entry in entries {
            let entry = entry?;
            let has = |prefix: &Bytes| entry.0.item.key.starts_with(prefix);
            if self.prefixes.is_empty() || self.prefixes.iter().any(has) {
                print(previous.replace(entry), false)?;
            }
        }
        print(previous, true)?;
        lines.flush()
    }
}
