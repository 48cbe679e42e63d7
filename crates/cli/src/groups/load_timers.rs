//! The timers of a load. Each waits here for the commit that puts its key, so no key is ever without it.

use std::collections::BTreeMap;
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
    given: BTreeMap<Name, Vec<Duration>>,
    /// Those that the group had when the first was given, as after a load that was cut short.
    there: Option<BTreeMap<Name, Vec<Duration>>>,
}

impl Timers {
    /// Takes one of the dump's, which is for `group`.
    pub async fn add(&mut self, group: &GroupReader, name: Name, left: Duration) -> Result<()> {
        self.given.entry(name).or_default().push(left);
        if self.there.is_none() {
            let (there, mut dump) = (self.there.insert(BTreeMap::new()), group.dump().await?);
            while let Some(chunk) = dump.next().await?.filter(|it| it.entries.is_empty()) {
                for Timer { lane, key, left } in chunk.timers {
                    there.entry((lane, key)).or_default().push(left);
                }
            }
        }
        Ok(())
    }

    /// The first `count` keys whose timers still wait.
    pub fn waiting(&self, count: usize) -> Vec<Name> {
        self.given.keys().take(count).cloned().collect()
    }

    /// All that wait for `name`.
    pub fn given(&self, name: &Name) -> &[Duration] {
        self.given.get(name).map_or(&[], |it| it)
    }

    /// Those of them that no timer there stands for.
    pub fn lacking(&self, name: &Name) -> Vec<Duration> {
        let mut given = self.given(name).to_vec();
        given.sort();
        // A dump lists them by deadline.
        let there = self.there.iter().filter_map(|it| it.get(name)).flatten();
        let mut there = there.peekable();
        given.retain(|left| there.next_if(|it| **it <= *left + SLACK).is_none());
        given
    }

    /// Forgets those of `name`, which are saved.
    pub fn end(&mut self, name: &Name) {
        self.given.remove(name);
    }
}
