//! The timers of a load. Each waits here for the commit that puts its key, so no key is ever without it.
//!
//! A key ends with its earliest timer, so only that one counts. A dump's count from when its first load
//! into the group began, or else a rerun would bring back the keys that they have deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use shardroot_client::GroupReader;
use shardroot_groups::timers::Timer;
use shardroot_store::{Bytes, Seq, limits};

/// A timer that is there stands for one of the dump if it has at most so much longer to run.
const SLACK: Duration = Duration::from_secs(1);

/// A lane and a key.
pub type Name = (Bytes, Bytes);

/// What the timers that come next count from.
#[derive(Clone, Copy, Default)]
enum Start {
    /// Their keys' commits, as for lines that are of no dump.
    #[default]
    Put,
    /// The first load of the dump whose first line has this hash.
    Unasked(blake3::Hash),
    /// That had begun so long before this moment.
    Known(Duration, Instant),
}

/// The time that a timer has left, since when it runs, if it does, and its id, if its dump has one.
#[derive(Clone, Copy)]
struct Given(Duration, Option<Instant>, Option<u64>);

impl Given {
    fn left(self) -> Duration {
        self.0.saturating_sub(self.1.map_or(Duration::ZERO, |it| it.elapsed()))
    }
}

#[derive(Default)]
pub struct Timers {
    start: Start,
    /// The dump's, until their keys are saved.
    given: BTreeMap<Name, Given>,
    run_out: BTreeSet<Name>,
    /// Those that the group had when the first was given, as after a load that was cut short. A key has
    /// the time left and the id of its earliest.
    there: Option<BTreeMap<Name, (Duration, Option<u64>)>>,
    /// The `seq` of that moment.
    listed: Seq,
}

impl Timers {
    /// Takes the hash of a dump's first line and of the group that gets it, if that line names a root.
    pub fn begin(&mut self, first: Option<blake3::Hash>) {
        self.start = first.map_or(Start::Put, Start::Unasked);
    }

    /// Takes one of the dump's, which is for `group`.
    pub async fn add(
        &mut self,
        group: &GroupReader,
        name: Name,
        (left, id): (Duration, Option<u64>),
    ) -> Result<()> {
        if left.is_zero() || self.run_out.contains(&name) {
            self.given.remove(&name);
            self.run_out.insert(name);
            return Ok(());
        }
        if let Start::Unasked(first) = self.start {
            // Dumps of one root have one first line, and only a running timer tells their moments apart.
            let mut dump = blake3::Hasher::new_keyed(first.as_bytes());
            dump.update(&left.as_nanos().to_be_bytes()).update(&name.0).update(&name.1);
            let dump = *dump.finalize().as_bytes().first_chunk().expect("it has 32");
            let ago = group.begin_load(dump).await?;
            self.start = ago.map_or(Start::Put, |ago| Start::Known(ago, Instant::now()));
        }
        let new = match self.start {
            Start::Known(ago, at) => Given(left.saturating_sub(ago), Some(at), id),
            _ => Given(left, None, id),
        };
        let old = self.given.entry(name).or_insert(new);
        if new.left() < old.left() {
            *old = new;
        }
        if self.there.is_none() {
            let (there, mut dump) = (self.there.insert(BTreeMap::new()), group.dump().await?);
            self.listed = dump.head.seq;
            while let Some(chunk) = dump.next().await?.filter(|it| it.entries.is_empty()) {
                for Timer { lane, key, left, id } in chunk.timers {
                    let least = there.entry((lane, key)).or_insert((left, id));
                    *least = (left, id).min(*least);
                }
            }
        }
        Ok(())
    }

    /// The first `count` keys whose timers still wait.
    pub fn waiting(&self, count: usize) -> Vec<Name> {
        self.given.keys().take(count).cloned().collect()
    }

    /// The one that waits for `name`.
    pub fn given(&self, name: &Name) -> Option<Duration> {
        self.given.get(name).map(|it| it.left().max(*limits::TIMER.start()))
    }

    /// Whether a timer of that key has no time left, so that the key must not come back.
    fn has_run_out(&self, name: &Name) -> bool {
        self.run_out.contains(name) || self.given.get(name).is_some_and(|it| it.left().is_zero())
    }

    /// The same as [`given`](Self::given), unless a timer there stands for it.
    pub fn lacking(&self, name: &Name) -> Option<Duration> {
        let there = self.there.as_ref().and_then(|it| it.get(name));
        self.given(name).filter(|left| there.is_none_or(|it| it.0 > *left + SLACK))
    }

    /// Whether the key `name`, which is at `version`, still has the very timer that was dumped with it.
    pub fn still_runs(&self, name: &Name, version: Seq) -> bool {
        let there = self.there.as_ref().and_then(|it| it.get(name)?.1);
        version <= self.listed
            && there.is_some()
            && there == self.given.get(name).and_then(|it| it.2)
    }

    /// Forgets that of `name`, which is saved.
    pub fn end(&mut self, name: &Name) {
        self.given.remove(name);
    }

    /// Ends that of `name` if it has run out, and says whether it has.
    pub fn end_if_run_out(&mut self, name: &Name) -> bool {
        let has_run_out = self.has_run_out(name);
        if has_run_out && self.given.remove(name).is_some() {
            self.run_out.insert(name.clone());
        }
        has_run_out
    }
}
