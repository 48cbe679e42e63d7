//! What a store should hold, worked out in the plainest way.
//!
//! It shares no encoding or hashing code with the store: it follows `docs/reference/format.md`, as
//! an outsider would.

use std::collections::BTreeMap;
use std::time::Duration;

use imbl::OrdMap;
use shardroot_store::{
    Answer, Bytes, Commit, Condition, Expect, Head, Item, Op, Page, Read, Retention, Root, Scan,
    Seq, ShardId, Versioned,
};

/// A store's contents and roots after some commits. It ignores identities. A clone is cheap, so
/// keep one for each `seq` that matters.
#[derive(Clone)]
pub struct Model {
    shards: u32,
    seq: Seq,
    keys: OrdMap<(ShardId, Bytes), Versioned>,
    roots: OrdMap<ShardId, Root>,
    rules: OrdMap<Bytes, Duration>,
    /// The highest number that was ever put under each prefix.
    numbers: OrdMap<(ShardId, Bytes), u128>,
}

/// What a commit does to a [`Model`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It took this `seq`.
    Changed(Seq),
    /// It is saved, and changed nothing.
    Unchanged,
    /// A condition failed, or an `add` or an `append` could not be done.
    Conflict,
    /// It named a tenure that does not hold.
    Moved,
}

impl Model {
    /// A new store of `shards` shards.
    pub fn new(shards: u32) -> Self {
        Self {
            shards,
            seq: 0,
            keys: OrdMap::new(),
            roots: OrdMap::new(),
            rules: OrdMap::new(),
            numbers: OrdMap::new(),
        }
    }

    /// The shard count.
    pub fn shards(&self) -> u32 {
        self.shards
    }

    /// The last commit's `seq`.
    pub fn seq(&self) -> Seq {
        self.seq
    }

    /// The last `seq`, and the global root. It hashes every written shard's path.
    pub fn head(&self) -> Head {
        let mut level: BTreeMap<ShardId, Root> = self.roots.clone().into_iter().collect();
        let mut empty = Root::default();
        for _ in 0..self.shards.next_power_of_two().ilog2() {
            let child = |index| level.get(&index).unwrap_or(&empty).0;
            let parent = |index: u32| hash("node", &[&child(2 * index), &child(2 * index + 1)]);
            let mut parents = BTreeMap::new();
            for index in level.keys().map(|index| index / 2) {
                parents.entry(index).or_insert_with(|| parent(index));
            }
            (level, empty) = (parents, hash("node", &[&empty.0, &empty.0]));
        }
        let top = level.get(&0).unwrap_or(&empty);
        Head { seq: self.seq, root: hash("global", &[&self.shards.to_le_bytes(), &top.0]) }
    }

    /// One shard's root.
    pub fn shard_root(&self, shard: ShardId) -> Root {
        self.roots.get(&shard).copied().unwrap_or_default()
    }

    /// The shards that some commit changed, in order.
    pub fn written_shards(&self) -> impl Iterator<Item = ShardId> {
        self.roots.keys().copied()
    }

    /// Applies a valid commit, all or not at all.
    pub fn apply(&mut self, commit: &Commit) -> Verdict {
        let mut tenures =
            commit.conditions.iter().filter(|it| matches!(it.expect, Expect::Tenure(_)));
        if !tenures.all(|tenure| self.holds(tenure)) {
            return Verdict::Moved;
        }
        if !commit.conditions.iter().all(|condition| self.holds(condition)) {
            return Verdict::Conflict;
        }
        let version = |op: &Op| if let Op::PutAt { version, .. } = *op { version } else { 0 };
        let seq = commit.ops.iter().map(version).fold(self.seq, Seq::max) + 1;
        let mut next = Self { seq, ..self.clone() };
        let mut logs = BTreeMap::<ShardId, Vec<u8>>::new();
        for op in &commit.ops {
            let Some(plain) = next.resolve(op) else { return Verdict::Conflict };
            if let Op::Put { shard, key, .. } | Op::PutAt { shard, key, .. } = &plain {
                next.note_number(*shard, key);
            }
            let may_skip = commit.skip_unchanged && !matches!(op, Op::Append { .. });
            if !(may_skip && next.is_idle(&plain)) {
                next.perform(&plain, logs.entry(op.shard()).or_default());
            }
        }
        if logs.is_empty() {
            return Verdict::Unchanged;
        }
        for (shard, ops) in logs {
            let (previous, digest) = (self.shard_root(shard), hash("ops", &[&ops]));
            let root = hash("chain", &[&previous.0, &next.seq.to_le_bytes(), &digest.0]);
            next.roots.insert(shard, root);
        }
        *self = next;
        Verdict::Changed(self.seq)
    }

    fn holds(&self, condition: &Condition) -> bool {
        match (self.get(condition.shard, &condition.key), &condition.expect) {
            (_, Expect::Preserving) => unreachable!("only a node adds it"),
            (None, expect) => *expect == Expect::Absent,
            (Some(_), Expect::Absent | Expect::Once(_)) => false,
            (Some(_), Expect::Present) => true,
            (Some(found), Expect::Version(version) | Expect::Tenure(version)) => {
                found.version == *version
            }
            (Some(found), Expect::Value(value)) => found.value == value,
        }
    }

    fn note_number(&mut self, shard: ShardId, key: &Bytes) {
        let Some(start) = key.len().checked_sub(20) else { return };
        if key[start..].iter().all(u8::is_ascii_digit) {
            let number = key[start..].iter().fold(0, |sum, it| 10 * sum + u128::from(it - b'0'));
            let highest = self.numbers.entry((shard, key.slice(..start))).or_insert(0);
            *highest = number.max(*highest);
        }
    }

    /// Turns `add` and `append` into puts. `None` for one that cannot be done.
    fn resolve(&self, op: &Op) -> Option<Op> {
        Some(match op.clone() {
            Op::Add { shard, key, by } => {
                let count: i64 = match self.get(shard, &key) {
                    Some(found) => str::from_utf8(&found.value).ok()?.parse().ok()?,
                    None => 0,
                };
                Op::Put { shard, key, value: count.checked_add(by)?.to_string().into() }
            }
            Op::Append { shard, prefix, value } => {
                let last = self.numbers.get(&(shard, prefix.clone()));
                let number = last.map_or(0, |last| last + 1).max(self.seq.into());
                let digits = Some(format!("{number:020}")).filter(|digits| digits.len() == 20)?;
                let key = [&prefix[..], digits.as_bytes()].concat();
                Op::Put { shard, key: key.into(), value }
            }
            plain => plain,
        })
    }

    fn is_idle(&self, op: &Op) -> bool {
        match op {
            Op::Put { shard, key, value } => {
                self.get(*shard, key).is_some_and(|found| found.value == value)
            }
            Op::Delete { shard, key } => self.get(*shard, key).is_none(),
            _ => false,
        }
    }

    /// Applies a plain operation, and appends its encoding to `log`.
    fn perform(&mut self, op: &Op, log: &mut Vec<u8>) {
        match op.clone() {
            Op::Put { shard, key, value } => {
                encode(log, 1, [&key, &value]);
                self.keys.insert((shard, key), Versioned { value, version: self.seq });
            }
            Op::PutAt { shard, key, value, version } => {
                encode(log, 8, [&key, &value]);
                varint(log, version);
                self.keys.insert((shard, key), Versioned { value, version });
            }
            Op::Delete { shard, key } => {
                encode(log, 2, [&key]);
                self.keys.remove(&(shard, key));
            }
            Op::DeleteRange { shard, start, end, before_seq } => {
                let before_seq = before_seq.unwrap_or(Seq::MAX);
                encode(log, if end.is_some() { 3 } else { 4 }, [&start].into_iter().chain(&end));
                varint(log, before_seq);
                for item in self.scan(&Scan { start, end, ..Scan::all(shard) }).entries {
                    if item.version < before_seq {
                        self.keys.remove(&(shard, item.key));
                    }
                }
            }
            Op::Expire { shard, pattern, before_seq } => {
                encode(log, 5, [&pattern]);
                varint(log, before_seq);
                for item in self.scan(&Scan::all(shard)).entries {
                    if item.version < before_seq.min(self.seq) && begins(&item.key, &pattern, None)
                    {
                        self.keys.remove(&(shard, item.key));
                    }
                }
            }
            Op::SetRetention { pattern, after } => {
                encode(log, 6, [&pattern]);
                varint(log, after.unwrap_or_default().as_micros() as u64);
                self.rules = self.rules.alter(|_| after, pattern);
            }
            Op::Backdate { of_shard, first, last, age } => {
                encode(log, 7, [&first, &last]);
                varint(log, of_shard.into());
                varint(log, age.as_micros() as u64);
            }
            Op::Add { .. } | Op::Append { .. } => unreachable!("resolved into puts"),
            Op::DeleteAfter { .. } | Op::PutWith { .. } => unreachable!("no workload has them"),
        }
    }

    /// The retention rules. The model does not carry them out: apply the commits that do.
    pub fn retention(&self) -> Vec<Retention> {
        self.rules
            .clone()
            .into_iter()
            .map(|(pattern, after)| Retention { pattern, after })
            .collect()
    }

    /// One key's value.
    pub fn get(&self, shard: ShardId, key: &[u8]) -> Option<Versioned> {
        self.keys.get(&(shard, Bytes::copy_from_slice(key))).cloned()
    }

    /// The page that a store should give for `scan`.
    pub fn scan(&self, scan: &Scan) -> Page {
        let in_range = |(shard, key): &(ShardId, Bytes)| {
            *shard == scan.shard && scan.end.as_ref().is_none_or(|end| key < end)
        };
        let from_start = self.keys.range((scan.shard, scan.start.clone())..);
        let mut found: Vec<_> = from_start.take_while(|(place, _)| in_range(place)).collect();
        if scan.reverse {
            found.reverse();
        }
        let (mut page, mut bytes) = (Page::default(), 0);
        for ((_, key), Versioned { value, version }) in found {
            if page.entries.len() == scan.limit || bytes > scan.max_bytes {
                page.cursor = Some(key.clone());
                break;
            }
            bytes += key.len() + value.len();
            page.entries.push(Item { key: key.clone(), value: value.clone(), version: *version });
        }
        page
    }

    /// The answer that a store should give to `read`.
    pub fn answer(&self, read: &Read) -> Answer {
        match read {
            Read::Get { shard, key } => Answer::Value(self.get(*shard, key)),
            Read::Scan(scan) => Answer::Page(self.scan(scan)),
        }
    }
}

/// Whether `key` begins with `pattern`, which follows the byte `before`. It tries every length of part.
fn begins(key: &[u8], pattern: &[u8], before: Option<&u8>) -> bool {
    match pattern {
        [] => true,
        [b'*', rest @ ..] => (0..=key.len()).any(|len| {
            let is_inside = |byte| Some(byte) != before && Some(byte) != rest.first();
            key[..len].iter().all(is_inside) && begins(&key[len..], rest, None)
        }),
        [byte, rest @ ..] => key.first() == Some(byte) && begins(&key[1..], rest, Some(byte)),
    }
}

fn hash(domain: &str, parts: &[&[u8]]) -> Root {
    let key = format!("{:\0<32}", format!("shardroot 1 {domain}"));
    let key = key.as_bytes().try_into().expect("32 bytes");
    Root(blake3::keyed_hash(key, &parts.concat()).into())
}

fn encode<'a>(log: &mut Vec<u8>, tag: u8, fields: impl IntoIterator<Item = &'a Bytes>) {
    log.push(tag);
    for field in fields {
        varint(log, field.len() as u64);
        log.extend_from_slice(field);
    }
}

fn varint(log: &mut Vec<u8>, number: u64) {
    let rest = number / 128;
    log.push((number % 128) as u8 + if rest > 0 { 128 } else { 0 });
    if rest > 0 {
        varint(log, rest);
    }
}
