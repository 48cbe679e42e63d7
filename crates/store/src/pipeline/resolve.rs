//! The part of a commit that reads: its conditions, its `add`s, `append`s and blanks, and `skip_unchanged`.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::Write;

use shardroot_types::stored::group_len;
use shardroot_types::{Conflict, once, preserved, timers};

use super::blanks::{Facts, ahead_of};
use super::counting::Counting;
use super::encoded::{Asked, Encoded, Entry};
use super::own_writes::OwnWrites;
use super::preserve;
use super::sweeps::{Planned, Sweep};
use super::tally::Tally;
use crate::catalog::Handover;
use crate::commit::{LAST_NUMBER, Number, numbered_key, split_number};
use crate::deed::check_tenure;
use crate::format::entry::LoggedOp;
use crate::table::Moment;
use crate::{
    Cause, CommitError, Condition, DEEDS_SHARD, Error, Expect, Page, Scan, Seq, ShardId, Versioned,
};

/// The most characters in a counter.
pub(super) const COUNTER_BYTES: usize = 20;

/// Each pass over a commit settles the appends that go after a key with an earlier pass's number. Other
/// commits wait meanwhile.
const MOST_PASSES: usize = 5;

/// A commit that waits to be ordered.
pub(super) struct Request {
    pub conditions: Vec<Condition>,
    pub ops: Encoded,
    pub skip_unchanged: bool,
    /// It has an [`Expect::Preserving`].
    pub is_held: bool,
    /// What a scout has found of its sweeps.
    pub planned: Option<Planned>,
    /// With its size.
    pub handover: Option<Box<(Handover, u64)>>,
}

/// The state that all earlier commits leave.
pub(super) trait Earlier {
    fn get(&mut self, shard: ShardId, key: &[u8], need: Need) -> Result<Option<Stored<'_>>, Stop>;

    fn scan(&mut self, scan: &Scan) -> Result<Page, Stop>;

    /// Whether the commit can still stop as [`Stop::Cold`].
    fn may_wait(&self) -> bool;

    /// The highest number under `prefix`, if it is `seq` or more.
    fn last_number(
        &mut self,
        shard: ShardId,
        prefix: &[u8],
        seq: Seq,
    ) -> Result<Option<Number>, Stop>;
}

/// How much of a key a read needs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    Version,
    Value,
}

/// A key that has a value.
#[derive(Clone, Copy)]
pub(super) struct Stored<'a> {
    pub version: Seq,
    /// It may be empty if only the version was needed.
    pub value: &'a [u8],
}

impl<'a> From<&'a Versioned> for Stored<'a> {
    fn from(found: &'a Versioned) -> Self {
        Self { version: found.version, value: &found.value }
    }
}

/// Why a commit could not be resolved.
pub(super) enum Stop {
    /// A key is not in memory.
    Cold,
    /// An earlier commit of its stream must be settled first.
    Early,
    /// It waits for room on a disk, and so do all behind it.
    Crowded,
    /// It must begin a batch: it skips `seq`s, or may preserve much behind much else.
    Skips,
    Failed(CommitError),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Stop::Failed(CommitError::Refused(Cause::of(&error), error.to_string()))
    }
}

impl Request {
    /// The stored keys that resolving it may read.
    pub fn keys_read(&self) -> impl Iterator<Item = (ShardId, &[u8], Need)> {
        let by_ops = self.ops_to_resolve().filter_map(|(shard, op)| match op {
            Asked::Add { key, .. } => Some((shard, key, Need::Value)),
            Asked::PutWith { blanks, .. } => Some((DEEDS_SHARD, blanks.key_read()?, Need::Value)),
            Asked::Logged(LoggedOp::Put { key, .. } | LoggedOp::Delete { key }) => {
                (self.skip_unchanged || self.is_held).then_some((shard, key, Need::Value))
            }
            _ => None,
        });
        self.conditions.iter().map(|it| (it.shard, &it.key[..], need_of(it))).chain(by_ops)
    }

    /// The own keys of its counters, which a hold has it read too.
    pub fn counters_read(&self) -> Vec<(ShardId, Vec<u8>)> {
        let Some(shelf) = self.shelf() else { return Vec::new() };
        let counters = self.ops.ops().filter_map(|(_, op)| match op {
            Asked::Add { key, .. } => Some((shelf.shard, preserved::counter_key(key))),
            _ => None,
        });
        counters.collect()
    }

    /// Its range deletes and expiries, if they must preserve.
    pub fn sweeps(&self) -> Vec<Sweep> {
        let of = |it: &Condition| Sweep::all(&self.ops, &it.key[..group_len(&it.key)]);
        self.shelf().map_or(Vec::new(), of)
    }

    /// Whether its sender knows that stored keys can fail it. What a node adds, it does not know of.
    pub fn may_fail_as_foreseen(&self) -> bool {
        let is_own = |it: &Condition| !matches!(it.expect, Expect::Tenure(_) | Expect::Preserving);
        self.skip_unchanged
            || self.conditions.iter().any(is_own)
            || self.ops.ops().any(|(_, op)| matches!(op, Asked::Add { .. }))
    }

    pub fn shelf(&self) -> Option<&Condition> {
        self.conditions.iter().find(|it| it.expect == Expect::Preserving)
    }

    /// The shard and prefix of each of its appends.
    pub fn appends(&self) -> impl Iterator<Item = (ShardId, &[u8])> {
        self.ops_to_resolve().filter_map(|(shard, op)| match op {
            Asked::Append { prefix, .. } => Some((shard, prefix)),
            _ => None,
        })
    }

    /// Refuses it as moved, unless each tenure that it names holds.
    pub fn check_tenures(&self, earlier: &mut impl Earlier) -> Result<(), Stop> {
        for Condition { shard, key, expect } in &self.conditions {
            if let Expect::Tenure(tenure) = *expect {
                let found = earlier.get(*shard, key, Need::Version)?.map(|it| it.version);
                check_tenure(key, tenure, found)
                    .map_err(|why| Stop::Failed(CommitError::Refused(Cause::Moved, why)))?;
            }
        }
        Ok(())
    }

    /// Checks the other conditions, and gives the entries to log if the commit becomes `seq`, at
    /// the time `now` on the partition's clock. That uses the request up. After a stop it is as it was.
    pub fn resolve(
        &mut self,
        (seq, now): (Seq, u64),
        is_pooled: bool,
        earlier: &mut impl Earlier,
    ) -> Result<Encoded, Stop> {
        self.check_key(earlier)?;
        let conditions = self.conditions.iter().enumerate();
        for (at, condition) in conditions.filter(|it| !matches!(it.1.expect, Expect::Tenure(_))) {
            check(
                at,
                condition,
                earlier.get(condition.shard, &condition.key, need_of(condition))?,
            )?;
        }
        if self.is_final() {
            return Ok(std::mem::take(&mut self.ops));
        }
        if !self.is_held {
            return self.fill((seq, now), is_pooled, earlier);
        }
        let logged = self.fill((seq, now), is_pooled, earlier)?;
        preserve::preserve((self, logged), seq, earlier)
    }

    /// The entries that its operations come to.
    fn fill(
        &self,
        (seq, now): (Seq, u64),
        is_pooled: bool,
        earlier: &mut impl Earlier,
    ) -> Result<Encoded, Stop> {
        // An append nearly always gets the `seq`, so blanks are first filled in as if all did.
        let mut facts = Facts { seq, now, ahead: BTreeMap::new() };
        for _ in 0..MOST_PASSES {
            let (out, ahead) = self.resolve_ops(&facts, is_pooled, earlier)?;
            if ahead == facts.ahead || !self.ops.has_blanks {
                return Ok(out);
            }
            facts.ahead = ahead;
        }
        let why = "an append cannot go after a key that has the append's own number, and at most three \
                   can each go after a key that has the last one's: split the commit";
        Err(Stop::Failed(CommitError::Invalid(why.into())))
    }

    /// Fails if its idempotency key has a record.
    fn check_key(&self, earlier: &mut impl Earlier) -> Result<(), Stop> {
        for Condition { shard, key, expect } in &self.conditions {
            if let Expect::Once(digest) = expect {
                let record = earlier.get(*shard, key, Need::Value)?;
                return once::judge(digest, record.map(|it| (it.value, it.version)))
                    .map_err(Stop::Failed);
            }
        }
        Ok(())
    }

    /// The entries, and what [`Facts::ahead`] should have been.
    fn resolve_ops(
        &self,
        facts: &Facts,
        is_pooled: bool,
        earlier: &mut impl Earlier,
    ) -> Result<(Encoded, BTreeMap<u32, Number>), Stop> {
        let (mut out, mut ahead) = (self.ops.blank(), BTreeMap::new());
        let mut markers = Vec::new();
        // With `skip_unchanged`: for each shard, whether each of its operations stays.
        let mut stays: BTreeMap<ShardId, VecDeque<bool>> = BTreeMap::new();
        let timed = LazyCell::new(|| self.keys_given_timers());
        for asked in self.ops.entries() {
            if !self.resolves(&asked) {
                out.copy(&self.ops, &asked);
                continue;
            }
            let shard = asked.shard;
            let mut entry = Resolving::begin(&mut out, shard, facts, self.skip_unchanged);
            entry.counting = Counting::of(is_pooled, facts.seq);
            for (nth, op) in asked.ops().enumerate() {
                let is_kept = match op {
                    Asked::Add { key, by }
                        if is_pooled && let Some(tally) = Tally::key_for(key) =>
                    {
                        entry.count_rule(&tally, key, by, earlier)?
                    }
                    // It ends that timer, even if the key is absent.
                    Asked::Logged(LoggedOp::Delete { key })
                        if self.skip_unchanged
                            && is_pooled
                            && timed.contains(&key[group_len(key)..]) =>
                    {
                        entry.out.push(op);
                        true
                    }
                    op => entry.take(nth, op, earlier)?,
                };
                if self.skip_unchanged {
                    stays.entry(shard).or_default().push_back(is_kept);
                }
            }
            markers.extend(entry.counting.take().map(|it| (shard, it.markers)));
            ahead.extend(entry.end().into_iter().map(|(nth, number)| ((shard, nth), number)));
        }
        let ahead = if ahead.is_empty() { BTreeMap::new() } else { out.by_place(&ahead) };
        out.ahead = ahead_of(&ahead);
        if self.skip_unchanged {
            out.retain_in_order(|shard| {
                stays.get_mut(&shard).and_then(VecDeque::pop_front) == Some(true)
            });
        }
        for (shard, keys) in markers.iter().filter(|it| !it.1.is_empty()) {
            out = out.with_ops(*shard, keys.iter().map(|key| LoggedOp::Delete { key }));
        }
        Ok((out, ahead))
    }

    /// What follows the group in each key that it sets a timer on.
    fn keys_given_timers(&self) -> BTreeSet<&[u8]> {
        let keys = self.ops.ops().filter_map(|(_, op)| match op {
            Asked::PutWith { key, value, .. } => {
                key[group_len(key)..].starts_with(&timers::QUEUE).then_some(value)
            }
            _ => None,
        });
        keys.collect()
    }

    /// Undoes a [`resolve`](Self::resolve) that gave `encoded`.
    pub fn take_back(&mut self, encoded: Encoded) {
        if self.is_final() {
            self.ops = encoded;
        }
    }

    /// Whether its operations are logged just as they were asked for.
    fn is_final(&self) -> bool {
        !self.ops.has_holes && !self.skip_unchanged && !self.is_held
    }

    fn ops_to_resolve(&self) -> impl Iterator<Item = (ShardId, Asked<'_>)> {
        let entries = self.ops.entries().take_while(|_| !self.is_final());
        entries.filter(|entry| self.resolves(entry) || self.is_held).flat_map(Entry::ops_with_shard)
    }

    /// Whether an entry of its own may be logged otherwise than it was asked for.
    fn resolves(&self, entry: &Entry<'_>) -> bool {
        entry.has_holes || self.skip_unchanged
    }
}

/// One shard's entry, while its operations are resolved in turn.
struct Resolving<'a> {
    out: &'a mut Encoded,
    start: usize,
    shard: ShardId,
    facts: &'a Facts,
    skip_unchanged: bool,
    /// The numbers of the commit's `seq` or more that the entry has put so far, by prefix.
    numbers: BTreeMap<Vec<u8>, Number>,
    /// Those above it that its appends have got, with their places in the entry.
    ahead: Vec<(usize, Number)>,
    /// Made when an operation first reads behind another.
    own: Option<Box<OwnWrites>>,
    counting: Option<Counting>,
}

impl<'a> Resolving<'a> {
    fn begin(out: &'a mut Encoded, shard: ShardId, facts: &'a Facts, skip_unchanged: bool) -> Self {
        let (start, (numbers, ahead, own, counting)) = (out.begin_entry(), Default::default());
        Self { out, start, shard, facts, skip_unchanged, numbers, ahead, own, counting }
    }

    fn end(self) -> Vec<(usize, Number)> {
        self.out.end_entry(self.shard, self.start);
        self.ahead
    }

    /// Logs what `asked` comes to, and says whether that is anything.
    fn take(
        &mut self,
        nth: usize,
        asked: Asked<'a>,
        earlier: &mut impl Earlier,
    ) -> Result<bool, Stop> {
        let Self { shard, facts: facts @ &Facts { seq, .. }, skip_unchanged, .. } = *self;
        if let Asked::Logged(LoggedOp::Put { key, .. }) | Asked::Add { key, .. } = asked {
            self.note_number(key);
        }
        let (mut counter, numbered, filled) =
            ([0; COUNTER_BYTES], &mut Vec::new(), &mut Vec::new());
        let op = match asked {
            Asked::Logged(op) => op,
            Asked::Add { key, by } => {
                let sum = add(shard, key, self.current(key, earlier)?, by)?;
                LoggedOp::put(key, decimal(sum, &mut counter))
            }
            Asked::Append { prefix, value } => {
                let own_last = self.numbers.get(prefix).copied();
                let last = earlier.last_number(shard, prefix, seq)?.max(own_last);
                let mut number = next_number(shard, prefix, seq, last)?;
                if let Some(counting) = &mut self.counting {
                    number = counting.settle((shard, prefix), number, earlier)?;
                }
                if number != seq.into() {
                    self.ahead.push((nth, number));
                }
                *numbered = numbered_key(prefix, number);
                LoggedOp::put(numbered, value)
            }
            Asked::PutWith { key, value, blanks } => {
                *numbered = blanks.fill((key, true), facts, earlier)?;
                *filled = blanks.fill((value, false), facts, earlier)?;
                self.note_number(numbered);
                self.out.is_timed |= blanks.are_timed();
                LoggedOp::put(numbered, filled)
            }
        };
        let is_kept = match op {
            _ if !skip_unchanged
                || matches!(asked, Asked::Append { .. } | Asked::PutWith { .. }) =>
            {
                true
            }
            LoggedOp::Put { key, value, version: None } => {
                self.current(key, earlier)? != Some(value)
            }
            LoggedOp::Delete { key } => self.current(key, earlier)?.is_some(),
            _ => true,
        };
        if is_kept {
            self.out.push(Asked::Logged(op));
        }
        Ok(is_kept)
    }

    fn note_number(&mut self, key: &[u8]) {
        if let Some((prefix, number)) = split_number(key).filter(|it| it.1 >= self.facts.seq.into())
        {
            let last = self.numbers.entry(prefix.into()).or_insert(number);
            *last = number.max(*last);
        }
    }

    /// As [`take`](Self::take), for an `add` to a group's `rule`, whose [`Tally`] is at `key`.
    fn count_rule(
        &mut self,
        key: &[u8],
        rule: &[u8],
        by: i64,
        earlier: &mut impl Earlier,
    ) -> Result<bool, Stop> {
        let exists = self.current(rule, earlier)?.is_some();
        if self.skip_unchanged && exists == (by > 0) {
            return Ok(false);
        }
        let before = self.current(key, earlier)?.and_then(Tally::parse).unwrap_or_default();
        let value = before.after(by, exists).map_err(Stop::Failed)?.value();
        let op =
            value.as_ref().map_or(LoggedOp::Delete { key }, |it| LoggedOp::put(key, it.as_bytes()));
        self.out.push(Asked::Logged(op));
        Ok(true)
    }

    /// The value of `key` after the operations so far.
    fn current<'b>(
        &'b mut self,
        key: &[u8],
        earlier: &'b mut impl Earlier,
    ) -> Result<Option<&'b [u8]>, Stop> {
        let (ops, seq) = (self.out.ops_from(self.start), self.facts.seq);
        if ops.is_empty() {
            return Ok(earlier.get(self.shard, key, Need::Value)?.map(|stored| stored.value));
        }
        let own = self.own.get_or_insert_default();
        own.index(ops, seq);
        let found = match own.last_write(ops, key, seq) {
            Some((moment, value)) => value.map(|value| (moment, value)),
            None => {
                let stored = earlier.get(self.shard, key, Need::Value)?;
                stored.map(|stored| (Moment::of(stored.version), stored.value))
            }
        };
        Ok(found.filter(|&(moment, _)| moment >= own.below(key, seq)).map(|(_, value)| value))
    }
}

fn need_of(condition: &Condition) -> Need {
    if let Expect::Value(_) | Expect::Once(_) | Expect::Preserving = condition.expect {
        Need::Value
    } else {
        Need::Version
    }
}

pub(super) fn conflict(shard: ShardId, key: &[u8], what: String) -> Stop {
    Stop::Failed(CommitError::Conflict(Conflict::in_store(shard, key, what).to_string()))
}

fn check(at: usize, condition: &Condition, found: Option<Stored<'_>>) -> Result<(), Stop> {
    let wanted = match (&condition.expect, &found) {
        (Expect::Tenure(_) | Expect::Once(_) | Expect::Preserving, _)
        | (Expect::Absent, None)
        | (Expect::Present, Some(_)) => {
            return Ok(());
        }
        (Expect::Version(version), Some(found)) if found.version == *version => return Ok(()),
        (Expect::Value(value), Some(found)) if found.value == &value[..] => return Ok(()),
        (Expect::Absent, _) => "it absent".into(),
        (Expect::Present, _) => "it present".into(),
        (Expect::Version(version), _) => format!("version {version}"),
        (Expect::Value(_), _) => "another value".into(),
    };
    let state =
        found.map_or("is absent".into(), |found| format!("is at version {}", found.version));
    Err(conflict(
        condition.shard,
        &condition.key,
        format!("{state}, and condition {at} wants {wanted}"),
    ))
}

/// The number for an append of commit `seq`, which must go after the number `last`.
fn next_number(
    shard: ShardId,
    prefix: &[u8],
    seq: Seq,
    last: Option<Number>,
) -> Result<Number, Stop> {
    let number = last.map_or(seq.into(), |last| last + 1);
    if number > LAST_NUMBER {
        let why = "has the highest number there is, so append cannot go after it".into();
        return Err(conflict(shard, &numbered_key(prefix, number - 1), why));
    }
    Ok(number)
}

fn add(shard: ShardId, key: &[u8], counter: Option<&[u8]>, by: i64) -> Result<i64, Stop> {
    let before = counter.map_or(Some(0), |text| str::from_utf8(text).ok()?.parse::<i64>().ok());
    let before = before
        .ok_or_else(|| conflict(shard, key, "is not a counter, so add cannot change it".into()))?;
    before
        .checked_add(by)
        .ok_or_else(|| conflict(shard, key, format!("is {before}; adding {by} overflows")))
}

fn decimal(number: i64, text: &mut [u8; COUNTER_BYTES]) -> &[u8] {
    let mut rest = &mut text[..];
    write!(rest, "{number}").expect("any counter fits");
    let len = COUNTER_BYTES - rest.len();
    &text[..len]
}
