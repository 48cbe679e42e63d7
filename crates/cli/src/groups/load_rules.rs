//! Keeps a load from passing for done, when it has put a group's keys back under a rule that is new to them.
//!
//! That rule may be the mistake that the load is to undo. The keys are saved all the same, since the
//! group may just have been erased, and the rule may be meant.

use anyhow::{Result, bail};
use shardroot_client::GroupReader;
use shardroot_store::{Retention, matched};

use crate::args::Span;

/// A group's rules, its own and the pool's.
#[derive(Default)]
pub struct Rules {
    /// Those of its dump.
    then: Vec<Retention>,
    /// Those that it has now, and had not then.
    new: Vec<Retention>,
    /// One of those that deletes a key of the dump sooner than any did then.
    sooner: Option<Retention>,
}

impl Rules {
    /// Takes the rules that a dump of `group` was made under.
    pub async fn begin(&mut self, group: &GroupReader, then: Vec<Retention>) -> Result<()> {
        self.new = group.all_retention().await?.concat();
        self.new.retain(|it| !then.contains(it));
        self.then = then;
        Ok(())
    }

    /// Takes one of the dump's keys.
    pub fn note(&mut self, key: &[u8]) {
        let holds = |it: &&Retention| matched(&it.pattern, key).is_some();
        if self.sooner.is_none()
            && let Some(new) = self.new.iter().filter(holds).min_by_key(|it| it.after)
            && self.then.iter().filter(holds).all(|it| new.after < it.after)
        {
            self.sooner = Some(new.clone());
        }
    }

    /// Fails if any of those now goes sooner.
    pub fn check(&self) -> Result<()> {
        let Some(Retention { pattern, after }) = &self.sooner else { return Ok(()) };
        bail!(
            "the keys are loaded, but the rule for \"{}\" now deletes some after {}, sooner than \
             when the dump was made. If that was the mistake, change it with `shardroot retention`, \
             and load again. If it is meant, nothing is left to do, and --accept-new-rules says so",
            pattern.escape_ascii(),
            Span(*after)
        )
    }
}
