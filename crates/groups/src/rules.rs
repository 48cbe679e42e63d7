//! Where retention rules are kept.
//!
//! A group's are [its own keys](crate::keys), and move with it. Each change of one also writes `r/COPY`
//! in [`DEEDS_SHARD`], so that one read shows whether any has changed.
//!
//! The pool's are in `r/pool` of every partition. The catalogue has none, since its recovery would then
//! bring back a removed rule in partitions that had no fault.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardroot_types::retention::{check_age, pattern};
use shardroot_types::{Commit, DEEDS_SHARD, Op, Origin, limits};
#[cfg(feature = "host")]
use shardroot_types::{Expect, Scan};
use xxhash_rust::xxh3::xxh3_128;

use crate::edits::Edits;
use crate::fleet::Carry;
use crate::keys::Copy;
use crate::records::{self, Saved, Site, Survey};
use crate::{Fault, Fleet, Pool, Position, Result};

/// The key of the [`PoolRules`].
pub const POOL: &str = "r/pool";
/// What the keys of a group's rules have after the `!`. A value is a pattern and an age.
pub const OWN: &str = "r";
const MOST_OF_THE_POOL: usize = 256;
/// An edition's low bits count changes. Above them is the generation of the last restore.
const EDITION_BITS: u32 = 24;

/// The rules that hold for every group, as one partition has them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolRules {
    /// Ages, by pattern.
    pub rules: BTreeMap<Bytes, Duration>,
    /// Rises with each call that sets or removes a rule.
    edition: u64,
    /// The store and epoch that they were written in. In any other they may be out of date.
    pub(crate) origin: Option<Origin>,
}

/// Refuses a pattern that would mean something else behind a stored key's prefix.
pub fn check(pattern: &[u8]) -> Result<(), String> {
    pattern::check(pattern)?;
    let (length, most) = (pattern.len(), limits::GROUP_KEY_BYTES);
    match pattern {
        // That prefix ends in `/`, at which such a star would then stop too.
        [pattern::STAR, next, ..] if *next != b'/' => {
            Err("in a group, a leading `*` must be followed by `/`".into())
        }
        _ if length > most => {
            Err(format!("pattern too large: {length} bytes, and the limit in a group is {most}"))
        }
        _ => Ok(()),
    }
}

/// The key whose version changes with any rule of a group in `copy`.
pub fn mark(copy: Copy) -> Bytes {
    format!("r/{:x}", copy.number).into()
}

/// The rules of a `group` of `copy`, which is given as its stored keys begin.
#[cfg(feature = "host")]
pub fn scan(copy: Copy, group: &[u8]) -> Scan {
    Scan::prefix(copy.first_shard, [group, b"!", OWN.as_bytes()].concat())
}

/// The key of a rule of such a `group`, and what requires that it is still this one.
#[cfg(feature = "host")]
pub fn stands(group: &[u8], pattern: &[u8], after: Duration) -> (Bytes, Expect) {
    let key = [group, b"!", own(pattern).as_bytes()].concat();
    (key.into(), Expect::Value(records::encode(&(pattern, after))))
}

fn own(pattern: &[u8]) -> String {
    format!("{OWN}{:032x}", xxh3_128(pattern))
}

/// What has the store count a rule of the group `name`, what makes, replaces or removes it, and its mark.
pub(crate) fn change(
    copy: Copy,
    (name, position): (&[u8], Position),
    pattern: &Bytes,
    after: Option<Duration>,
) -> Result<[Op; 3], String> {
    check(pattern).and(after.map_or(Ok(()), check_age))?;
    let key = copy.own_key(position, name, own(pattern).as_bytes());
    let shard = copy.first_shard;
    let length = pattern.len() as i64;
    let count = Op::Add { shard, key: key.clone(), by: after.map_or(-length, |_| length) };
    let op = match after {
        Some(after) => Op::Put { shard, key, value: records::encode(&(pattern, after)) },
        None => Op::Delete { shard, key },
    };
    // `skip_unchanged` would leave out a put of the same value.
    Ok([count, op, Op::Add { shard: DEEDS_SHARD, key: mark(copy), by: 1 }])
}

impl<F: Fleet> Pool<F> {
    /// Makes, replaces or removes a rule in every pooled partition. After a failure, call it again.
    pub async fn retain(&self, pattern: &Bytes, after: Option<Duration>) -> Result<()> {
        self.retain_in(None, pattern, after).await.map(drop)
    }

    /// The same, but it changes no other `edition` of the rules. It gives such a one, if it meets it.
    pub async fn retain_in(
        &self,
        edition: Option<u64>,
        pattern: &Bytes,
        after: Option<Duration>,
    ) -> Result<Option<u64>> {
        check(pattern).and(after.map_or(Ok(()), check_age)).map_err(Fault::Refused)?;
        // A call that changes no rule makes an edition too, which shuts out those that were given up.
        let mut is_first = true;
        loop {
            let (all, mut wanted) = self.editions().await?;
            let before = match after {
                Some(after) => wanted.rules.insert(pattern.clone(), after),
                None => wanted.rules.remove(pattern),
            };
            if std::mem::take(&mut is_first) || before != after {
                if edition.is_some_and(|it| it != wanted.edition) {
                    return Ok(Some(wanted.edition));
                }
                wanted.edition += 1;
            }
            if all.is_empty() {
                return Err(Fault::Refused("the partitions were made without --groups".into()));
            }
            if wanted.rules.len() > MOST_OF_THE_POOL {
                return Err(Fault::Refused(format!("a pool can have {MOST_OF_THE_POOL} rules")));
            }
            let mut has_written = false;
            // Rivals write in the same order, so the first partition decides between them.
            for (site, seen) in &all {
                has_written |= self.give(*site, seen.as_ref(), &wanted).await?;
            }
            if !has_written {
                return Ok(None);
            }
        }
    }

    /// Gives the pool's rules to a partition that was added or recovered. All must then answer.
    pub async fn inherit(&self, survey: &Survey) -> Result<()> {
        let (site, seen, is_current) = self.own_rules(survey).await?;
        if !is_current {
            self.give(site, seen.as_ref(), &self.editions().await?.1).await?;
        }
        Ok(())
    }

    /// The pool's rules. A partition that has yet to inherit them must ask all the others.
    pub async fn rules(&self, survey: &Survey) -> Result<PoolRules> {
        match self.own_rules(survey).await? {
            (_, seen, true) => Ok(seen.map(|it| it.value).unwrap_or_default()),
            _ => Ok(self.editions().await?.1),
        }
    }

    /// The rules of the surveyed partition, and whether they are current.
    async fn own_rules(&self, survey: &Survey) -> Result<(Site, Option<Saved<PoolRules>>, bool)> {
        let (site, seen) = self.record::<PoolRules>(survey.site.partition, POOL.into()).await?;
        let is_current = match &seen {
            Some(seen) => seen.value.origin == Some(site.origin),
            None => survey.founders.as_ref().is_some_and(|it| it.value.contains(&site)),
        };
        Ok((site, seen, is_current))
    }

    /// Each pooled partition's rules, and the latest.
    async fn editions(&self) -> Result<(Vec<(Site, Option<Saved<PoolRules>>)>, PoolRules)> {
        let (asked, mut all) = (self.0.partitions(), Vec::new());
        for &partition in &asked {
            match self.record::<PoolRules>(partition, POOL.into()).await {
                Err(Fault::Plain(_)) => {}
                found => all.push(found?),
            }
        }
        // This node's map may lack a partition. The catalogue lists each that has groups or rules.
        for (partition, it) in self.catalogue().await?.listings {
            let counts = it.origin.is_some() && !(it.is_retiring && it.holds.is_empty());
            if counts && !asked.contains(&partition) {
                let why = format!("this node has yet to hear of partition {partition}");
                return Err(Fault::Unavailable(why));
            }
        }
        // A record from before its partition's recovery may be of a history that a restore has undone.
        let records = all.iter().filter_map(|(site, seen)| {
            seen.as_ref().map(|it| (it.value.origin == Some(site.origin), &it.value))
        });
        let latest = records.max_by_key(|&(is_current, it)| (is_current, it.edition));
        let (is_current, mut latest) = latest.map(|it| (it.0, it.1.clone())).unwrap_or_default();
        if !is_current {
            // What a restore has chosen must outrank what it undid, even once neither is current.
            latest.edition = latest.edition.max(self.0.generation() << EDITION_BITS);
        }
        Ok((all, latest))
    }

    /// Puts `wanted` in the place of what was `seen`. It says whether they differed.
    async fn give(
        &self,
        site: Site,
        seen: Option<&Saved<PoolRules>>,
        wanted: &PoolRules,
    ) -> Result<bool> {
        let wanted = PoolRules { origin: Some(site.origin), ..wanted.clone() };
        // That there are no rules is written too, since only a record can outweigh an undone one.
        if seen.is_some_and(|seen| seen.value == wanted) {
            return Ok(false);
        }
        self.list(site.partition).await?;
        let commit = Commit::new().unchanged(POOL, seen).record(POOL, &wanted);
        self.commit(site, commit, Carry::Nothing).await.map(|_| true)
    }
}
