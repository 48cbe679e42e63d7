//! Finds what is due under the [rules](crate::rules), in the copies that one store serves.
//!
//! Each commit carries out one rule in one copy. It depends on the copy's parts and on the rule, so none
//! follows a seal, or the rule's removal.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use shardroot_store::{Commit, DEEDS_SHARD, Result, Retention, Scan, Store, Sweep};

use crate::edits::Edits;
use crate::keys::{self, Copy};
use crate::records::{self, Part, Saved, Survey};
use crate::rules::{self, PoolRules};
use crate::{Host, Positions};

/// The most that one call reads, in pages and seeks.
const PAGES: usize = 512;

/// How far a store's rules have been carried out. It keeps nothing that cannot be read again.
#[derive(Default)]
pub struct Expirer {
    copies: BTreeMap<u32, Work>,
    /// The copy whose turn is next.
    turn: u32,
}

/// One copy's rules, for as long as its parts stay as they are.
struct Work {
    parts: Vec<Saved<Part>>,
    /// What [`rules::mark`] was before its groups' rules were read.
    mark: Option<Saved<()>>,
    /// Where the search for those goes on.
    unread: Option<Bytes>,
    own: Vec<Sweep>,
    shared: Vec<Sweep>,
}

impl Expirer {
    /// Does a slice of work. Each commit must be saved, or else the expirer dropped. The pool's rules
    /// reach sealed parts too, so they are left out while any seal `may_thaw`.
    pub fn find(&mut self, store: &Store, survey: &Survey, may_thaw: bool) -> Result<Vec<Commit>> {
        let served = survey.deeds().map(|it| (it.value.copy.number, it.value.copy));
        let (served, pool) = (BTreeMap::from_iter(served), Host::pool_rules(store)?);
        let pool = pool.filter(|it| it.value.origin == Some(survey.site.origin));
        self.copies.retain(|number, _| served.contains_key(number));
        let (mut commits, mut pages) = (Vec::new(), PAGES);
        for (&number, &copy) in served.range(self.turn..).chain(served.range(..self.turn)) {
            if pages == 0 {
                break;
            }
            self.turn = number + 1;
            let parts = survey.parts.iter().filter(|it| it.value.copy == copy);
            let known = self.copies.remove(&number).filter(|it| parts.clone().eq(&it.parts));
            let work = known.unwrap_or_else(|| Work::new(copy, parts.cloned().collect()));
            let work = self.copies.entry(number).or_insert(work);
            let deeds = work.parts.iter().filter(|it| survey.serves(&it.value));
            let positions = Positions::from_iter(deeds.map(|it| &it.value.positions));
            work.read_own(store, copy, &positions, &mut pages)?;
            work.share(copy, pool.as_ref());

            let (mut ages, own) = (None, work.own.len());
            let shared = work.shared.iter_mut().filter(|_| !may_thaw);
            for (index, sweep) in work.own.iter_mut().chain(shared).enumerate() {
                // Without ages nothing is due.
                let seq_older_than = |age| {
                    let ages = ages.get_or_insert_with(|| Host::ages(store, copy));
                    ages.as_ref().map_or(0, |ages| ages.seq_older_than(age))
                };
                // A long search for one rule must not hold up another.
                pages = pages.max(1);
                let ops = sweep.advance(store, seq_older_than, &mut pages)?;
                if ops.is_empty() {
                    continue;
                }
                let stands =
                    |it: Commit, part: &Saved<Part>| it.unchanged(part.value.key(), Some(part));
                let commit = work.parts.iter().fold(Commit { ops, ..Commit::new() }, stands);
                commits.push(if index < own {
                    commit.unchanged(rules::mark(copy), work.mark.as_ref())
                } else {
                    // This tells feeds whom it is about.
                    let key = format!("x/{number:x}");
                    let commit = commit.record(key.clone(), &positions).delete(DEEDS_SHARD, key);
                    commit.unchanged(rules::POOL, pool.as_ref())
                });
            }
        }
        Ok(commits)
    }

    /// Whether it knows that there is no rule.
    pub fn is_idle(&self) -> bool {
        let is_idle = |it: &Work| it.unread.is_none() && it.own.is_empty() && it.shared.is_empty();
        self.copies.values().all(is_idle)
    }
}

impl Work {
    fn new(copy: Copy, parts: Vec<Saved<Part>>) -> Self {
        Self { parts, mark: None, unread: Some(copy.key(b"")), own: Vec::new(), shared: Vec::new() }
    }

    /// Reads its groups' rules, with two seeks a group, and again once any has changed.
    fn read_own(
        &mut self,
        store: &Store,
        copy: Copy,
        positions: &Positions,
        pages: &mut usize,
    ) -> Result<()> {
        let mark = store.get(DEEDS_SHARD, rules::mark(copy))?;
        let mark = mark.map(|it| Saved { value: (), version: it.version });
        if mark != self.mark {
            (self.mark, self.unread, self.own) = (mark, Some(copy.key(b"")), Vec::new());
        }
        while let Some(start) = self.unread.clone().filter(|_| *pages > 0) {
            *pages -= 1;
            let next = Scan { start, limit: 1, ..Scan::prefix(copy.first_shard, copy.key(b"")) };
            let found = store.scan(next)?.entries.pop();
            let Some(group) = found.map(|it| it.key.slice(..keys::group_len(&it.key))) else {
                self.unread = None;
                break;
            };
            let prefix = Bytes::from([&group[..], b"!", rules::OWN.as_bytes()].concat());
            if copy.holds(&prefix, positions).is_some() {
                let rules = rules_under(store, copy, prefix)?.into_iter();
                self.own.extend(rules.map(|rule| sweep(copy, &group, rule)));
            }
            // Both `!` and `/` lie below this, and no byte of a name does.
            self.unread = Some([&group[..], b"0"].concat().into());
        }
        Ok(())
    }

    /// Takes in the pool's rules. Those that have not changed keep their progress.
    fn share(&mut self, copy: Copy, pool: Option<&Saved<PoolRules>>) {
        let mut old = std::mem::take(&mut self.shared);
        for (pattern, &after) in pool.iter().flat_map(|it| &it.value.rules) {
            let new = sweep(copy, &copy.key(b"*"), Retention { pattern: pattern.clone(), after });
            let kept = old.extract_if(.., |old| old.rule() == new.rule()).next();
            self.shared.push(kept.unwrap_or(new));
        }
    }
}

impl Host {
    /// The pool's rules, as `store` has them.
    pub fn pool_rules(store: &Store) -> Result<Option<Saved<PoolRules>>> {
        let found = store.get(DEEDS_SHARD, rules::POOL)?;
        found.map(|it| records::saved(&it.value, it.version)).transpose()
    }

    /// The rules of the group `name`, which is in `copy`, by pattern.
    pub fn rules(store: &Store, copy: Copy, name: &[u8]) -> Result<Vec<Retention>> {
        let prefix = copy.own_key(crate::Position::of(name), name, rules::OWN.as_bytes());
        rules_under(store, copy, prefix)
    }
}

fn rules_under(store: &Store, copy: Copy, prefix: Bytes) -> Result<Vec<Retention>> {
    let found = store.scan(Scan::prefix(copy.first_shard, prefix))?.entries;
    let rules = found.iter().map(|item| records::decode::<(Bytes, Duration)>(&item.value));
    let rules = rules.collect::<Result<BTreeMap<_, _>>>()?.into_iter();
    Ok(rules.map(|(pattern, after)| Retention { pattern, after }).collect())
}

/// Carries out `rule` in every lane of the stored `group`.
fn sweep(copy: Copy, group: &[u8], rule: Retention) -> Sweep {
    let pattern = [group, b"/*/", &rule.pattern].concat().into();
    Sweep::new(Retention { pattern, ..rule }, copy.all_shards())
}
