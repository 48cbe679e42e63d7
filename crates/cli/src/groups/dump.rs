//! `shardroot dump --group`, of a cluster, a directory or a backup.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use shardroot_backup::Moment;
use shardroot_client::{Config, LaneEntries};
use shardroot_groups::records::{Part, Saved, State};
use shardroot_groups::timers::Timer;
use shardroot_groups::{Covers, Entry, Host, Letters, Observed, Position};
use shardroot_store::observer::Snapshot;
use shardroot_store::{Bytes, Group, Item, Retention, Seq};

use super::saved::Extract;
use super::watch::intervals;
use crate::args::Remote;
use crate::json::{Field, HeadLine, RuleField};
use crate::output::Output;
use crate::{progress, runtime};

/// How long a directory's letters may take to arrive, and how often it looks.
const PATIENCE: [Duration; 2] = [Duration::from_secs(2), Duration::from_millis(100)];
/// A root that is not stale has all that was saved this long ago.
pub const OBSERVER_LAG: Duration = Duration::from_secs(1);

/// What to print.
pub struct Dump {
    /// The lanes that it lists, or all. With none, every group of a directory.
    pub group: Option<Group>,
    /// With any, only keys that begin with one.
    pub prefixes: Vec<Bytes>,
    /// It goes on though letters wait.
    pub without_letters: bool,
    /// Whether it gives ages. By default it does for one group, if a rule holds there.
    pub ages: Option<bool>,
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
    #[serde(flatten)]
    cover: &'a Cover,
    /// How much it has of its one group.
    #[serde(skip_serializing_if = "Option::is_none")]
    covers: Option<Covers>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    last: bool,
}

/// What a reader needs to join the dumps of several directories, or to load one back.
#[derive(Default, Serialize)]
struct Cover {
    /// Those of a dump of all groups, so that a gap shows.
    #[serde(skip_serializing_if = "Option::is_none")]
    positions: Option<Vec<[String; 2]>>,
    /// With sealed copies, so that a group with no keys outranks its older copy.
    #[serde(skip_serializing_if = "Option::is_none")]
    tenures: Option<Vec<Tenure>>,
    /// Those of a dump of one group, unless they cannot be read.
    #[serde(skip_serializing_if = "Option::is_none")]
    rules: Option<Vec<RuleField>>,
    /// The `seq` at which that group's copy stopped serving. The group's later commits have higher ones, but
    /// perhaps none as high as the root's. It is 0 if the group has gone on from another copy.
    #[serde(skip_serializing_if = "Option::is_none")]
    sealed_at: Option<Seq>,
}

impl Cover {
    fn of_rules(rules: Option<Vec<Retention>>) -> Self {
        Self { rules: rules.map(|it| it.into_iter().map(RuleField).collect()), ..Self::default() }
    }

    /// The same, for a dump of one group out of this `part`.
    fn of_part(self, part: &Saved<Part>) -> Self {
        let sealed_at = match part.value.state {
            State::Sealed(_) => Some(part.version),
            State::Left(_) => Some(0),
            State::Owned | State::Incoming(_) => None,
        };
        Self { sealed_at, ..self }
    }

    fn may_have_rules(&self) -> bool {
        self.rules.as_ref().is_none_or(|it| !it.is_empty())
    }
}

#[derive(Serialize)]
struct Tenure {
    tenure: Seq,
    positions: Vec<[String; 2]>,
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
    value: Option<Field<'a>>,
    /// A timer's line has this in its place.
    #[serde(skip_serializing_if = "Option::is_none")]
    expire_after: Option<String>,
    /// That timer's id.
    #[serde(skip_serializing_if = "Option::is_none")]
    timer: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    age_s: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    tenure: Option<Seq>,
    /// So that `load` can miss it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    last: bool,
}

impl Dump {
    pub fn of_cluster(&self, remote: &Remote) -> Result<()> {
        let reader = runtime::block_on(remote.connect_to_show())?.group(self.named().clone());
        let (mut dump, began) =
            (runtime::block_on(reader.dump_with(self.is_timeless()))?, Instant::now());
        while dump.awaits_letters && !dump.has_letters && !self.without_letters {
            ensure!(
                began.elapsed() < remote.timeout.map_or(Config::default().timeout, |it| it.0),
                "the lone node of this group has started, and may lack letters until every pooled \
                 partition has delivered them again: bring those back and make room, or add \
                 --without-letters"
            );
            std::thread::sleep(PATIENCE[1]);
            dump = runtime::block_on(reader.dump_with(self.is_timeless()))?;
        }
        if dump.has_letters && !self.without_letters {
            return refuse("from this group");
        }
        let (head, partition) = (HeadLine::new(dump.head), Some(dump.partition));
        let has_ages = self.ages.unwrap_or(dump.has_rules);
        let cover = Cover::of_rules(match dump.has_rules {
            true => runtime::block_on(reader.all_retention()).ok().map(|it| it.concat()),
            false => Some(Vec::new()),
        });
        let line = |lane, item, timer, age| {
            Ok(Entry { group: Bytes::new(), lane, item, tenure: 0, timer, age })
        };
        let entry =
            |lane: &Bytes, (item, age)| line(lane.clone(), item, None, has_ages.then_some(age));
        let timer = |Timer { lane, key, left, id }| {
            line(lane, Item { key, value: Bytes::new(), version: 0 }, Some((left, id)), None)
        };
        let chunks = std::iter::from_fn(|| runtime::block_on(dump.next()).transpose());
        let entries = chunks.flat_map(|chunk| match chunk {
            Ok(LaneEntries { lane, entries, timers }) => {
                let entries = entries.into_iter().map(|it| entry(&lane, it));
                entries.chain(timers.into_iter().map(timer)).collect()
            }
            Err(error) => vec![Err(error.into())],
        });
        self.print(&head, partition, &cover, entries)
    }

    /// A dump of all groups belongs with those of other directories that began `within` this time
    /// before the command `started`.
    pub fn of_directory(
        &self,
        observe: impl Fn() -> Result<Snapshot>,
        all_saved: impl Fn() -> Result<Snapshot>,
        shows_sealed: bool,
        (within, started): (Option<Duration>, Instant),
    ) -> Result<()> {
        // Only that time can show that another dump has what this one leaves out.
        let has_others = self.group.is_none() && within.is_some_and(|it| !it.is_zero());
        let groups_of = |snapshot| {
            let all = Observed::new(snapshot, shows_sealed)?.timeless(self.is_timeless());
            match has_others && !self.without_letters {
                true => all.without_frozen_letters(),
                false => Ok(all),
            }
        };
        let refuse = |outbox| match shows_sealed && self.group.is_none() && !has_others {
            true => {
                refuse(format!("{outbox} (if their sender has moved, give --within 1s or more)"))
            }
            false => refuse(outbox),
        };
        let (mut snapshot, began) = (observe()?, Instant::now());
        // A lone store that was closed is not stale, and nor is a copy of it from long ago.
        let stands_alone = self.without_letters || within == Some(Duration::ZERO);
        ensure!(
            stands_alone || snapshot.has_node()? || groups_of(snapshot.clone())?.awaits_reconcile(),
            "no node runs here, so nothing shows that this directory has the letters that their \
             senders count as arrived: start its node, or add --without-letters"
        );
        // A receiver in this very dump must have its letters at this root.
        while !self.without_letters
            && let Some(outbox) = groups_of(snapshot.clone())?.waits_within(self.group.as_ref())?
        {
            if began.elapsed() >= PATIENCE[0] {
                return refuse(outbox);
            }
            std::thread::sleep(PATIENCE[1]);
            snapshot = observe()?;
        }
        let (head, groups) = (snapshot.status().into(), groups_of(snapshot.clone())?);
        if self.group.is_none()
            && let Some(age) = groups.last_departure()?
        {
            ensure!(
                within
                    .is_some_and(|it| it.is_zero() || it <= age.saturating_sub(started.elapsed())),
                "groups left this directory {} s ago or more, and a dump of their target from before \
                 then lacks them too. Give --within the time since the first of the pool's dumps \
                 began, or 0s if this one stands alone. If they left within that, dump all anew",
                age.as_secs()
            );
        }
        if !self.without_letters {
            let (last, began) = (snapshot.head().seq, Instant::now());
            let mut now = groups_of(snapshot)?;
            let outboxes = groups.outboxes(self.group.as_ref())?;
            // The news that a receiver has gone back returns no root, and takes a moment to show.
            if !outboxes.is_empty() {
                std::thread::sleep(OBSERVER_LAG);
            }
            let mut saved = groups_of(all_saved()?)?;
            let mut is_late = false;
            for outbox in outboxes {
                while !now.has_delivered(&outbox, last)? || saved.doubts(&outbox)? {
                    if is_late {
                        ensure!(
                            !now.awaits_reconcile(),
                            "this store was restored or recovered, so it cannot show that the \
                             letters {outbox} arrived. To dump it anyway, add --without-letters"
                        );
                        return refuse(outbox);
                    }
                    is_late = began.elapsed() >= PATIENCE[0];
                    std::thread::sleep(PATIENCE[1]);
                    now = groups_of(observe()?)?;
                    saved = groups_of(all_saved()?)?;
                }
            }
        }
        let cover = Cover::of_rules(self.group.as_ref().and_then(|it| groups.rules(it).ok()));
        let part = self.group.as_ref().and_then(|it| groups.part(it).ok());
        let cover = part.into_iter().fold(cover, Cover::of_part);
        let has_ages = self.ages.unwrap_or(self.group.is_some() && cover.may_have_rules());
        let entries = groups.entries(self.group.as_ref(), has_ages)?.map(|entry| Ok(entry?));
        let own = self.group.as_ref().map(|it| Position::of(&it.name));
        let tenures = groups.tenures().filter(|it| own.is_none_or(|own| it.1.contains(own)));
        let tenures = tenures.map(|(tenure, it)| Tenure { tenure, positions: intervals(&it) });
        let cover = Cover {
            positions: own.is_none().then(|| intervals(&groups.positions())),
            tenures: shows_sealed.then(|| tenures.collect()),
            ..cover
        };
        self.print(&head, None, &cover, entries)
    }

    /// Whether one root must always give the same bytes.
    fn is_timeless(&self) -> bool {
        self.ages == Some(false)
    }

    pub fn of_backups(&self, from: &str, at: Option<Moment>) -> Result<()> {
        let spinner = progress::spinner("reading the backups");
        let found = super::saved::find(from, at, self.named())?;
        if !self.without_letters {
            self.check_letters(&found, |receiver| super::saved::find(from, at, receiver))?;
        }
        drop(spinner);
        let (copy, name) = (found.part.value.copy, &self.named().name);
        let own = Host::rules_at(&found.snapshot, copy, name).ok();
        let cover = Cover::of_rules(own.map(|it| [it, found.calendar.pool_rules.clone()].concat()));
        let cover = cover.of_part(&found.part);
        let has_ages = self.ages.unwrap_or(cover.may_have_rules());
        let clock = if self.is_timeless() { found.clock_at_root } else { found.clock };
        let moment = found.calendar.at(clock, has_ages.then_some(&found.ages));
        let entries = Entry::all_of((&found.snapshot, moment), &found.part, self.named())?;
        let mut entries =
            entries.filter(|it| it.as_ref().map_or(true, |it| self.selects(it))).peekable();
        // The live group is erased next, and nothing tells an empty one from one that came later.
        ensure!(
            entries.peek().is_some(),
            "the backup at seq {} has no such key of group \"{}\", so there is nothing to restore: \
             check the name, and that the group is older than that backup",
            found.head.seq,
            self.named().name.escape_ascii()
        );
        let entries = entries.map(|entry| Ok(entry?));
        self.print(&HeadLine::new(found.head), found.partition, &cover, entries)
    }

    /// Fails unless each letter of the `sender` is in the backup that `find` gives of its receiver.
    fn check_letters(
        &self,
        sender: &Extract,
        find: impl Fn(&Group) -> Result<Extract>,
    ) -> Result<()> {
        let sent = Letters::new(sender.part.value.copy, |it| sender.snapshot.scan(it));
        let (mut outboxes, mut last) = (sent.outboxes_of(&self.named().name)?, None::<Extract>);
        outboxes.sort_by_key(|it| Position::of(&it.to).0);
        for outbox in outboxes {
            let is_in = |to: &Extract| {
                sent.are_in(&outbox, &Letters::new(to.part.value.copy, |it| to.snapshot.scan(it)))
            };
            if sent.first_waiting(&outbox)?.is_some() {
                return refuse(outbox);
            }
            last.take_if(|it| !it.part.value.positions.contains(Position::of(&outbox.to)));
            let is_known = last.as_ref().map_or(Ok(false), is_in)?;
            if !is_known && !is_in(last.insert(find(&Group::new(outbox.to.clone()))?))? {
                return refuse(outbox);
            }
        }
        Ok(())
    }

    fn named(&self) -> &Group {
        self.group.as_ref().expect("only a directory is dumped with no group")
    }

    fn selects(&self, entry: &Entry) -> bool {
        self.prefixes.is_empty() || self.prefixes.iter().any(|it| entry.item.key.starts_with(it))
    }

    fn print(
        &self,
        head: &HeadLine,
        partition: Option<u32>,
        cover: &Cover,
        entries: impl Iterator<Item = Result<Entry>>,
    ) -> Result<()> {
        let (mut lines, mut previous) = (self.out.lines(), None);
        let _spinner = progress::beside_results(progress::spinner("dump"));
        // A line is printed once it is known whether it is the last.
        let mut print = |entry: Option<Entry>, last| match entry {
            None => {
                let group = self.group.as_ref().map(|group| Field::Group(&group.name));
                let covers = self.group.as_ref().map(|it| match it.lanes.is_empty() {
                    _ if !self.prefixes.is_empty() => Covers::Keys,
                    false => Covers::Lanes,
                    true => Covers::Group,
                });
                lines.push(&FirstLine { head, group, partition, cover, covers, last })
            }
            Some(Entry { group, lane, item, tenure, timer, age }) => {
                let group = self.group.is_none().then_some(Field::Group(&group));
                let (lane, key) = (Field::Lane(&lane), Field::Key(&item.key));
                let value = timer.is_none().then_some(Field::Value(&item.value));
                let expire_after = timer.map(|it| format!("{}ms", it.0.as_micros().div_ceil(1000)));
                let timer = timer.and_then(|it| it.1).map(|id| format!("{id:016x}"));
                let (age_s, tenure) =
                    (age.map(|it| it.as_secs()), cover.tenures.as_ref().and(Some(tenure)));
                lines.push(&Line {
                    group,
                    lane,
                    key,
                    value,
                    expire_after,
                    timer,
                    age_s,
                    tenure,
                    last,
                })
            }
        };
        for entry in entries {
            let entry = entry?;
            if self.selects(&entry) {
                print(previous.replace(entry), false)?;
            }
        }
        print(previous, true)?;
        lines.flush()
    }
}

fn refuse(whose: impl std::fmt::Display) -> Result<()> {
    bail!(
        "there are letters on their way {whose}, and no dump has those: let them arrive, and dump \
         their receivers after their senders. To leave them out, add --without-letters"
    )
}
