//! The timers of a load. Each waits here for the commit that puts its key, so no key is ever without it.
//!
//! A key ends with its earliest timer, so only that one counts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use shardroot_client::GroupReader;
use shardroot_groups::timers::Timer;
use shardroot_store::Bytes;

/// A timer that is there stands for one of the dump if it has at most so much longer to run.
const SLACK: Duration = Duration::from_secs(1);

/// A lane and a key.
pub type Name = (Bytes, Bytes);

#[derive(Default)]
pub struct Timers {
    /// The dump's, until their keys are saved.
    given: BTreeMap<Name, Duration>,
    run_out: BTreeSet<Name>,
    /// Those that the group had when the first was given, as after a load that was cut short.
    there: Option<BTreeMap<Name, Duration>>,
}

impl Timers {
    /// Takes one of the dump's, which is for `group`.
    pub async fn add(&mut self, group: &GroupReader, name: Name, left: Duration) -> Result<()> {
        if left.is_zero() || self.run_out.contains(&name) {
            self.given.remove(&name);
            self.run_out.insert(name);
            return Ok(());
        }
        keep_earliest(&mut self.given, name, left);
        if self.there.is_none() {
            let (there, mut dump) = (self.there.insert(BTreeMap::new()), group.dump().await?);
            while let Some(chunk) = dump.next().await?.filter(|it| it.entries.is_empty()) {
                for Timer { lane, key, left } in chunk.timers {
                    keep_earliest(there, (lane, key), left);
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
        self.given.get(name).copied()
    }

    /// Whether a timer of that key had no time left, so that the key must not come back.
    pub fn has_run_out(&self, lane: &Bytes, key: &Bytes) -> bool {
        self.run_out.contains(&(lane.clone(), key.clone()))
    }

    /// The same as [`given`](Self::given), unless a timer there stands for it.
    pub fn lacking(&self, name: &Name) -> Option<Duration> {
        let there = self.there.as_ref().and_then(|it| it.get(name));
        self.given(name).filter(|left| there.is_none_or(|it| *it > *left + SLACK))
    }

    /// Forgets that of `name`, which is saved.
    pub fn end(&mut self, name: &Name) {
        self.given.remove(name);
    }
}

fn keep_earliest(timers: &mut BTreeMap<Name, Duration>, name: Name, left: Duration) {
    timers.entry(name).and_modify(|it| *it = left.min(*it)).or_insert(left);
}
