//! Finds what is due under the [rules](crate::rules), in the copies that one store serves.
//!
//! Each commit carries out one rule in one copy. It depends on the copy's parts and on the rule, so none
//! follows a seal, a legal hold, or the rule's removal.

mod lanes;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use shardroot_store::observer::Snapshot;
use shardroot_store::{Commit, DEEDS_SHARD, Op, Page, Read, Result, Retention, Scan, Store, Sweep};

use self::lanes::Lanes;
use crate::edits::Edits;
use crate::keys::{self, Copy};
use crate::loads::{self, Pass};
use crate::post::index;
use crate::records::{self, Part, Saved, Survey};
use crate::rules::{self, PoolRules};
use crate::{Host, Position, Positions};

/// The most pages that one call reads, beyond one for each rule.
const PAGES: usize = 512;
/// What a pass through a group's loads gets at least.
const LEAST_PAGES: usize = 4;
/// The most groups whose rules one call searches for.
const SEEKS: usize = 8192;
/// A search after the first finds only what was not [reported](Expirer::changed), and is so much slower.
const LATER_SEARCH: usize = 16;
/// What lies between a stored group and a rule's pattern.
const EACH_LANE: &[u8] = b"/*/";

/// How far a store's rules have been carried out. It keeps nothing that cannot be read again.
///
/// No change or failure undoes the progress of any rule but its own.
#[derive(Default)]
pub struct Expirer {
    copies: BTreeMap<u32, Work>,
    /// The copy that goes first next.
    turn: u32,
    /// The names of groups whose rules may have changed.
    changed: BTreeSet<Bytes>,
}

/// One copy's rules. Groups and patterns are as they are stored.
struct Work {
    copy: Copy,
    /// Those that it serves.
    positions: Positions,
    /// The version of [`rules::mark`] before the last search for its groups' rules.
    mark: Option<u64>,
    /// Where that goes on, and what each group counts for.
    unread: Option<(Bytes, usize)>,
    /// Groups whose rules are to be read out of turn.
    stale: BTreeSet<Bytes>,
    own: BTreeMap<Bytes, Sweep>,
    shared: BTreeMap<Bytes, Sweep>,
    /// The groups that have [`loads`], each with a pass for each rule that holds there.
    loaded: BTreeMap<Bytes, Vec<Pass>>,
    /// The pool's rules, while they go lane by lane, and the held groups that they have spared.
    lanes: Vec<Lanes>,
    held: BTreeSet<Bytes>,
}

/// What one call of [`Expirer::find`] works with.
struct Slice<'a> {
    store: &'a Store,
    survey: &'a Survey,
    pool: Option<Saved<PoolRules>>,
    pages: usize,
    seeks: usize,
}

impl Expirer {
    /// Does a slice of work, and gives each copy's commits. Report each that is not saved as
    /// [`failed`](Self::failed). `may_thaw` says whether a sealed part may yet serve again.
    pub fn find(
        &mut self,
        store: &Store,
        survey: &Survey,
        may_thaw: impl Fn(&Saved<Part>) -> bool,
    ) -> Result<Vec<Result<Vec<Commit>>>> {
        let served = survey.deeds().map(|it| (it.value.copy.number, it.value.copy));
        let (served, pool) = (BTreeMap::from_iter(served), Host::pool_rules(store)?);
        let pool = pool.filter(|it| it.value.origin == Some(survey.site.origin));
        self.copies.retain(|number, _| served.contains_key(number));
        let changed = std::mem::take(&mut self.changed).into_iter();
        let changed = Vec::from_iter(changed.map(|name| (Position::of(&name), name)));
        let (mut found, mut slice) =
            (Vec::new(), Slice { store, survey, pool, pages: PAGES, seeks: SEEKS });
        for (&number, &copy) in served.range(self.turn..).chain(served.range(..self.turn)) {
            if slice.pages > 0 && slice.seeks > 0 {
                self.turn = number + 1;
            }
            let parts = survey.parts.iter().filter(|it| it.value.copy == copy);
            let deeds = parts.clone().map(|it| &it.value).filter(|it| survey.serves(it));
            let mut work = self.copies.remove(&number).unwrap_or_else(|| Work::new(copy));
            work.serve(deeds.map(|it| &it.positions).collect());
            for (_, name) in changed.iter().filter(|it| work.positions.contains(it.0)) {
                work.stale.insert(group_of(&copy.group_prefix(name)));
            }
            let stands =
                |it: Commit, part: &Saved<Part>| it.unchanged(part.value.key(), Some(part));
            found.push(work.find(&mut slice, parts.clone().any(&may_thaw)).map(|commits| {
                self.copies.insert(number, work);
                commits.into_iter().map(|commit| parts.clone().fold(commit, stands)).collect()
            }));
        }
        Ok(found)
    }

    /// Says that a commit may have changed the rules of the group `name`.
    pub fn changed(&mut self, name: Bytes) {
        self.changed.insert(name);
    }

    /// Begins anew the rule of the commit whose first operation was `op`.
    pub fn failed(&mut self, op: &Op) {
        let (_, pattern) = keys::of_op(op).expect("it is an expiry");
        for work in self.copies.values_mut() {
            if let Op::Delete { .. } = op {
                work.loaded.get_mut(&group_of(pattern)).into_iter().for_each(Vec::clear);
                continue;
            }
            if work.copy.holds(pattern, &Positions::all()).is_some() {
                work.lanes.iter_mut().for_each(Lanes::repeat);
            }
            work.shared.remove(pattern);
            work.stale.extend(work.own.remove(pattern).map(|_| group_of(pattern)));
        }
    }

    /// Whether it knows that there is no rule.
    pub fn is_idle(&self) -> bool {
        self.copies.values().all(|it| {
            it.unread.is_none() && it.stale.is_empty() && it.own.is_empty() && it.shared.is_empty()
        })
    }
}

impl Work {
    fn new(copy: Copy) -> Self {
        let (positions, mark, unread, stale, own, shared, loaded, lanes, held) = Default::default();
        Self { copy, positions, mark, unread, stale, own, shared, loaded, lanes, held }
    }

    /// Takes in which `positions` it serves.
    fn serve(&mut self, positions: Positions) {
        if positions == self.positions {
            return;
        }
        if !self.positions.covers(&positions) {
            self.unread = Some((self.copy.key(b""), 1));
            self.lanes.iter_mut().for_each(Lanes::start_over);
        }
        self.own.retain(|pattern, _| self.copy.holds(pattern, &positions).is_some());
        self.loaded
            .retain(|group, _| self.copy.holds(&[group, &b"!"[..]].concat(), &positions).is_some());
        self.positions = positions;
    }

    /// Its commits, which do not depend on its parts yet.
    fn find(&mut self, slice: &mut Slice, may_thaw: bool) -> Result<Vec<Commit>> {
        let (Slice { store, survey, pool, pages, seeks }, copy) = (&mut *slice, self.copy);
        let by_group = may_thaw || survey.legal.at(copy, &Positions::all()).next().is_some();
        self.search(store, survey.listed.contains(&copy.number), seeks)?;
        let rules = pool.iter().flat_map(|it| &it.value.rules);
        let rules = rules.map(|(pattern, &after)| Retention { pattern: pattern.clone(), after });
        let everyone = copy.key(b"*");
        replace(&mut self.shared, copy, &everyone, rules.clone());
        self.choose_lanes(survey, rules.filter(|_| by_group));

        let (ages, mut commits) = (OnceCell::new(), Vec::new());
        // Without ages nothing is due.
        let seq_older_than = |age| {
            let ages = ages.get_or_init(|| Host::ages(store, copy));
            ages.as_ref().map_or(0, |ages| ages.seq_older_than(age))
        };
        let advance = |sweep: &mut Sweep, pages: &mut usize| -> Result<_> {
            // A long search for one rule must not hold up another.
            let mut granted = 1.max(*pages);
            let ops = sweep.advance(store, seq_older_than, &mut granted)?;
            *pages = granted.min(*pages);
            Ok((!ops.is_empty()).then(|| Commit { ops, ..Commit::new() }))
        };
        for sweep in self.own.values_mut().filter(|it| !survey.legal.cover(&it.rule().pattern)) {
            if let Some(commit) = advance(sweep, pages)? {
                let Retention { pattern, after } = sweep.rule();
                let (group, rest) = pattern.split_at(keys::group_len(pattern));
                let (key, as_read) = rules::stands(group, &rest[EACH_LANE.len()..], *after);
                commits.push(commit.when(copy.first_shard, key, as_read));
            }
        }
        let of_the_pool = |commit: Commit| commit.unchanged(rules::POOL, pool.as_ref());
        for sweep in self.shared.values_mut().filter(|_| !by_group) {
            // This tells feeds whom it is about.
            let key = format!("x/{:x}", copy.number);
            let tell =
                |it: Commit| it.record(key.clone(), &self.positions).delete(DEEDS_SHARD, key);
            commits.extend(advance(sweep, pages)?.map(tell).map(of_the_pool));
        }
        // A pattern for all groups would reach held ones, and sealed ones, whose feeds would never hear
        // of it.
        let spares =
            |group: &[u8]| !serves(copy, &self.positions, group) || survey.legal.cover(group);
        for lanes in &mut self.lanes {
            let found = lanes.advance((store, copy), seq_older_than, spares, (pages, seeks));
            commits.extend(found.into_iter().map(of_the_pool));
        }
        commits.extend(self.find_loaded(slice)?);
        Ok(commits)
    }

    /// Makes `rules` those that go lane by lane. The same ones keep their progress.
    fn choose_lanes(&mut self, survey: &Survey, rules: impl Iterator<Item = Retention>) {
        let mut earlier = std::mem::take(&mut self.lanes);
        for rule in rules {
            let kept = earlier.extract_if(.., |it| it.rule == rule).next();
            self.lanes.push(kept.unwrap_or_else(|| Lanes::new(rule)));
        }
        let held = survey.legal.at(self.copy, &self.positions).map(|it| it.name.clone());
        let before = std::mem::replace(&mut self.held, BTreeSet::from_iter(held));
        if !before.is_subset(&self.held) {
            self.lanes.iter_mut().for_each(Lanes::start_over);
        }
    }

    /// The commits that delete loaded keys, which are older than their versions.
    fn find_loaded(&mut self, slice: &mut Slice) -> Result<Vec<Commit>> {
        let (Slice { store, survey, pool, pages, .. }, copy) = (slice, self.copy);
        let (mut commits, clock) =
            (Vec::new(), || survey.skew(copy).to_copy(store.clock().unwrap_or(0)));
        for (group, passes) in self.loaded.iter_mut().filter(|it| !survey.legal.cover(it.0)) {
            let own = self.own.range(group.clone()..past(group)).map(|(pattern, sweep)| {
                (pattern.slice(group.len() + EACH_LANE.len()..), sweep.rule().after, true)
            });
            let shared = pool.iter().flat_map(|it| &it.value.rules);
            let shared = shared.map(|(pattern, &after)| (pattern.clone(), after, false));
            let mut earlier = std::mem::take(passes);
            for (pattern, after, is_own) in own.chain(shared) {
                let rule = Retention { pattern: pattern.clone(), after };
                let kept = earlier.extract_if(.., |it| it.rule == rule).next();
                let mut pass = kept.unwrap_or_else(|| Pass::new(rule));
                // As with sweeps, a long search must not hold up another.
                let mut granted = LEAST_PAGES.max(*pages);
                let commit = pass.advance(store, (copy, group), clock, &mut granted)?;
                *pages = granted.min(*pages);
                passes.push(pass);
                commits.extend((!commit.ops.is_empty()).then(|| match is_own {
                    true => {
                        let (key, as_read) = rules::stands(group, &pattern, after);
                        commit.when(copy.first_shard, key, as_read)
                    }
                    false => commit.unchanged(rules::POOL, pool.as_ref()),
                }));
            }
        }
        Ok(commits)
    }

    /// Reads its groups' rules. Unless its copy `is_listed`, that takes two seeks for each group that has none.
    /// A search is followed by another if any has changed since it began.
    fn search(&mut self, store: &Store, is_listed: bool, seeks: &mut usize) -> Result<()> {
        for group in std::mem::take(&mut self.stale) {
            self.read(store, &group)?;
        }
        let first = self.copy.key(b"");
        if self.unread.as_ref().is_none_or(|it| it.0 == first) {
            let mark = store.get(DEEDS_SHARD, rules::mark(self.copy))?.map(|it| it.version);
            if std::mem::replace(&mut self.mark, mark) != mark {
                self.unread.get_or_insert((first, LATER_SEARCH));
            }
        }
        while let Some((start, cost)) = self.unread.take_if(|_| *seeks > 0) {
            *seeks = seeks.saturating_sub(cost);
            let from =
                if is_listed { self.next_ruled(store, &start)? } else { Some(start.clone()) };
            let group =
                from.map_or(Ok(None), |it| self.next_in(store, self.copy.first_shard, &it))?;
            let keyless = start..group.clone().unwrap_or_else(|| self.copy.key(b"~"));
            self.own.extract_if(keyless, |_, _| true).for_each(drop);
            if let Some(group) = group {
                self.read(store, &group)?;
                self.unread = Some((past(&group), cost));
            }
        }
        Ok(())
    }

    fn read(&mut self, store: &Store, group: &[u8]) -> Result<()> {
        if serves(self.copy, &self.positions, group) {
            replace(&mut self.own, self.copy, group, rules_of(store, self.copy, group)?);
            let (first, group) = (loads::scan(self.copy, group).limit(1), group_of(group));
            // A load starts the clock.
            if store.clock().is_some() && !store.scan(first)?.entries.is_empty() {
                self.loaded.entry(group).or_default().iter_mut().for_each(Pass::hurry);
            } else {
                self.loaded.remove(&group);
            }
        }
        Ok(())
    }

    /// The first place from `start` on at which the index has a group with rules or loads.
    fn next_ruled(&self, store: &Store, start: &Bytes) -> Result<Option<Bytes>> {
        let entries = index::ruled_at(self.copy, start);
        let next =
            store.scan(entries.limit(1))?.entries.pop().and_then(|it| index::position_in(&it.key));
        Ok(next.map(|it| self.copy.key(it.to_string().as_bytes()).max(start.clone())))
    }

    /// The first group with a key in `shard` from `start` on.
    fn next_in(&self, store: &Store, shard: u32, start: &Bytes) -> Result<Option<Bytes>> {
        let all = Scan::prefix(shard, self.copy.key(b""));
        let next = Scan { start: start.max(&all.start).clone(), limit: 1, ..all };
        Ok(store.scan(next)?.entries.pop().map(|it| group_of(&it.key)))
    }
}

impl Host {
    /// The pool's rules, as `store` has them.
    pub fn pool_rules(store: &Store) -> Result<Option<Saved<PoolRules>>> {
        let found = store.get(DEEDS_SHARD, rules::POOL)?;
        found.map(|it| records::saved(&it.value, it.version)).transpose()
    }

    /// Whether any rule holds for the group `name`, which is in `copy`.
    pub fn has_rules(scan: impl Fn(Scan) -> Result<Page>, copy: Copy, name: &[u8]) -> Result<bool> {
        let own = rules::scan(copy, &group_of(&copy.group_prefix(name))).limit(1);
        Ok(!scan(own)?.entries.is_empty() || !Self::shared_rules(scan)?.is_empty())
    }

    /// The rules that hold for all groups, by pattern.
    pub fn shared_rules(scan: impl Fn(Scan) -> Result<Page>) -> Result<Vec<Retention>> {
        let found = scan(Scan::prefix(DEEDS_SHARD, rules::POOL))?.entries.pop();
        let rules = found.map(|it| records::decode::<PoolRules>(&it.value)).transpose()?;
        Ok(listed(rules.unwrap_or_default().rules))
    }

    /// As [`rules`](Self::rules), at the root of `snapshot`.
    pub fn rules_at(snapshot: &Snapshot, copy: Copy, name: &[u8]) -> Result<Vec<Retention>> {
        let items = snapshot.items(rules::scan(copy, &group_of(&copy.group_prefix(name))));
        items.map(|item| records::decode(&item?.value)).collect::<Result<_>>().map(listed)
    }

    /// The rules of the group `name`, which is in `copy`, by pattern.
    pub fn rules(store: &Store, copy: Copy, name: &[u8]) -> Result<Vec<Retention>> {
        rules_of(store, copy, &group_of(&copy.group_prefix(name)))
    }
}

fn rules_of(store: &Store, copy: Copy, group: &[u8]) -> Result<Vec<Retention>> {
    let found = store.read(&[Read::Scan(rules::scan(copy, group))])?;
    let rules = records::all_of(&found)?
        .iter()
        .map(|item| records::decode::<(Bytes, Duration)>(&item.value));
    rules.collect::<Result<_>>().map(listed)
}

fn listed(rules: BTreeMap<Bytes, Duration>) -> Vec<Retention> {
    rules.into_iter().map(|(pattern, after)| Retention { pattern, after }).collect()
}

/// Makes `rules` those of `group` among `sweeps`. The same ones keep their progress.
fn replace(
    sweeps: &mut BTreeMap<Bytes, Sweep>,
    copy: Copy,
    group: &[u8],
    rules: impl IntoIterator<Item = Retention>,
) {
    let span = Bytes::copy_from_slice(group)..past(group);
    let mut old = BTreeMap::from_iter(sweeps.extract_if(span, |_, _| true));
    for new in rules.into_iter().map(|rule| sweep(copy, group, rule)) {
        let same = old.remove(&new.rule().pattern).filter(|old| old.rule() == new.rule());
        let sweep = same.unwrap_or(new);
        sweeps.insert(sweep.rule().pattern.clone(), sweep);
    }
}

/// Whether the stored `group` is at `positions` of `copy`.
fn serves(copy: Copy, positions: &Positions, group: &[u8]) -> bool {
    copy.holds(&[group, b"!"].concat(), positions).is_some()
}

/// The start of a stored key or pattern that names its copy and group.
fn group_of(key: &[u8]) -> Bytes {
    Bytes::copy_from_slice(&key[..keys::group_len(key)])
}

/// The bound above the keys of `group`. Both `!` and `/` lie below `0`, and no byte of a name does.
fn past(group: &[u8]) -> Bytes {
    [group, b"0"].concat().into()
}

/// Carries out `rule` in every lane of the stored `group`.
fn sweep(copy: Copy, group: &[u8], rule: Retention) -> Sweep {
    let pattern = [group, EACH_LANE, &rule.pattern].concat().into();
    Sweep::new(Retention { pattern, ..rule }, copy.all_shards())
}
