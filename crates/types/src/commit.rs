//! What a caller asks to have saved, and what it gets back.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::moves::{INHERITED, SCOPED};
use crate::retention::{self, RULES_SHARD, pattern};
use crate::{Blank, CommitError, Group, Root, Scope, Seq, ShardId, blanks, stored, timers};

/// The largest requests that a store accepts.
pub mod limits {
    use std::ops::RangeInclusive;
    use std::time::Duration;

    /// Bytes in a key.
    pub const KEY_BYTES: usize = 4 << 10;
    /// Bytes in a value.
    pub const VALUE_BYTES: usize = 8 << 20;
    /// Bytes of keys and values in a commit, its conditions included.
    pub const COMMIT_BYTES: usize = 32 << 20;
    /// Operations in a commit, and separately its conditions.
    pub const COMMIT_OPS: usize = 100_000;
    /// Bytes of stored values that a commit's conditions, `add`s and `skip_unchanged` read. Other
    /// commits wait for those reads.
    pub const COMMIT_READ_BYTES: usize = 1 << 30;
    /// Bytes of keys and values in the answers to one list of reads.
    pub const READ_BYTES: usize = 64 << 20;
    /// Bytes in a client's name.
    pub const CLIENT_BYTES: usize = 128;
    /// Bytes in a group's name.
    pub const GROUP_BYTES: usize = 64;
    /// Bytes in a lane's name.
    pub const LANE_BYTES: usize = 255;
    /// Bytes in a group's key. The rest of a stored key is for the two names.
    pub const GROUP_KEY_BYTES: usize = 3 << 10;
    /// Retention rules in a store.
    pub const RULES: usize = 4096;
    /// Bytes in the patterns of all those rules.
    pub const RULE_BYTES: usize = 1 << 20;
    /// The version in a `put_at`. Any `seq` that can follow is exact in JSON.
    pub const VERSION: u64 = 1 << 52;
    /// How long a timer runs.
    pub const TIMER: RangeInclusive<Duration> =
        Duration::from_secs(1)..=Duration::from_hours(3653 * 24);
    /// Shards in a store.
    pub const SHARDS: u32 = 65_536;
}

/// The most operations in a commit that a node has placed in a copy. A rule becomes three, a letter up to
/// two beside its entry in the index, and an idempotency key two.
pub(crate) const PLACED_OPS: usize = 4 * limits::COMMIT_OPS;
/// Its tenure, its idempotency key, and its hold.
const ADDED_CONDITIONS: usize = 3;
/// More than an idempotency key adds to a commit, as it is sent or with its record.
const KEYED_BYTES: usize = 512;

/// Digits that [`Op::Append`] adds to its prefix: enough for any `seq`.
pub const NUMBER_DIGITS: usize = 20;

/// What the last [`NUMBER_DIGITS`] of a key spell. It can be more than a `seq` holds.
pub type Number = u128;

/// The highest number that a key can have.
pub const LAST_NUMBER: Number = Number::pow(10, NUMBER_DIGITS as u32) - 1;

/// A number is handled as two halves of ten digits, which each fit in a word.
const HALF_NUMBER: Number = 10_000_000_000;

/// Conditions and operations on any shards of one store, applied all or not at all.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Commit {
    /// With an identity, a retry applies once and returns the original receipt.
    pub id: Option<Identity>,
    /// Checked against every earlier commit, before any of `ops` applies.
    pub conditions: Vec<Condition>,
    /// Applied in order.
    pub ops: Vec<Op>,
    /// Pays a read per key to drop puts of the same value and deletes of absent keys. An `add` counts
    /// as the put that it becomes, so adding 0 to a counter is dropped. An `append` never is.
    // Saves the write and the sync of a commit that changes nothing; that gain was not measured.
    // Off, because every key is read first, and a dropped put does not renew its key's version or
    // age. Turn it on where most writes repeat what is there. journal/commits/ordering.md has the
    // cost of such reads.
    pub skip_unchanged: bool,
    /// With one, a client finds its partition, and its shards are the numbers of that group's lanes.
    pub group: Option<Box<Group>>,
    /// What it sends to other groups.
    pub letters: Vec<crate::Letter>,
}

/// Names a commit across retries. An identity is decided once: after a conflict or a refusal, the
/// next try needs a higher number. A different commit under a used identity is invalid.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Identity {
    /// The client's name.
    pub client: Bytes,
    /// Rises with each of the client's commits. Gaps are fine.
    pub number: u64,
    /// The client will never again ask about numbers below this one, so their receipts can go.
    pub settled_below: u64,
    /// A `seq` that the store had reached before this commit was first sent. It lets the store
    /// tell a new client from one that it has forgotten, so short-lived clients should set it.
    pub since: Option<Seq>,
    /// The store's fence when this attempt was sent. An attempt under an older fence does not run.
    pub fence: Option<u64>,
    /// The only fence under which this commit may run. Under any other it is only looked up: it gets
    /// its receipt, or is refused. So it can be repeated at any time, even if it changed nothing.
    /// Its sender may move this to a newer fence while no attempt has been answered or given up.
    ///
    /// With none, a commit that applies nothing is *unknown* until a later record has its number.
    ///
    /// In a group it is the wrapping sum of the fence and the tenure, so a move ends it too.
    pub born: Option<u64>,
    /// Where a client has sent the commit, or will. Only that store can say that it was not saved.
    pub home: Option<Box<str>>,
    /// Set by a client, if `born` is a group's. Otherwise an identity with `born` stays in its store.
    pub is_born_in_group: bool,
    /// Set by a client from `home`: the `revived` of the group's range before the first attempt.
    pub revived: Seq,
    /// Set by a client that moves `born` on, if the commit has letters: whether it has done so.
    pub is_resent: Option<bool>,
    /// Set by a node, if the commit has letters or a `born`, and its group has another `revived` now. A
    /// recovery may then have taken back an attempt's receipt, but not its letters or every copy of it.
    pub may_have_posted: bool,
    /// Set by a node. Unless it is a retry, the commit is invalid for this reason, and uses up no number.
    pub flaw: Option<Box<str>>,
    /// Set by a node, if the sender may write only some groups. Its numbers then count in this one alone.
    pub is_confined: bool,
    /// Set by the process that has the store, if the commit's keys may move. It does not travel.
    pub scope: Option<Scope>,
}

/// One change to one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' docs cover their fields")]
pub enum Op {
    /// Sets `key` to `value`.
    Put { shard: ShardId, key: Bytes, value: Bytes },
    /// Sets `key` to `value`, at the `version` that it had in another store. The store skips `seq`s
    /// if it must, so that the commit's own is higher. No node takes this from the network.
    ///
    /// The store assumes that later writes have later versions, and cannot check that. So the key
    /// must never have had a higher version here, no earlier range delete or expiry may cover it at
    /// this one, and no retention rule may match it. Otherwise reads of it may be wrong. Move keys
    /// under a prefix that was never used, with [`Commit::replay`].
    PutAt { shard: ShardId, key: Bytes, value: Bytes, version: Seq },
    /// Removes `key`.
    Delete { shard: ShardId, key: Bytes },
    /// Removes the keys from `start` up to but not including `end`, or to the shard's end. With
    /// `before_seq`, it removes only keys whose version is lower.
    DeleteRange { shard: ShardId, start: Bytes, end: Option<Bytes>, before_seq: Option<Seq> },
    /// Adds `by` to a counter: a signed 64-bit number in decimal text, 0 when absent. Any other
    /// value, or an overflow, is a conflict.
    Add { shard: ShardId, key: Bytes, by: i64 },
    /// Puts `value` under `prefix` and a number of 20 digits, after every key of that form. The
    /// number is the commit's `seq`, as in [`appended_key`], unless such a key already has that
    /// number or a higher one. Then it is one more than the highest. What this commit has put so
    /// far counts, and so do keys that it has deleted. A commit may append to each prefix once.
    Append { shard: ShardId, prefix: Bytes, value: Bytes },
    /// Removes the keys that begin with `pattern` and that an earlier commit, below `before_seq`,
    /// last wrote. In a pattern, `*` stands for one part between separators, as in `c/*/m/`.
    Expire { shard: ShardId, pattern: Bytes, before_seq: Seq },
    /// Makes, replaces or, with no `after`, removes a [`Retention`](crate::Retention) rule. A rule
    /// holds for all shards, and is logged in shard 0.
    SetRetention { pattern: Bytes, after: Option<Duration> },
    /// Says that the keys which this commit puts were moved here, and are already `age` old.
    /// Retention then expires those from `first` through `last` in `of_shard` that much sooner.
    /// Of several ages in one commit, the lowest counts. It is logged in shard 0. In a group,
    /// `of_shard` is a lane, and the commit may write nothing but puts within such spans.
    Backdate { of_shard: ShardId, first: Bytes, last: Bytes, age: Duration },
    /// Removes `key` once `after` has passed, whatever is written to it meanwhile. If it
    /// `is_appended`, `key` is the prefix of one of the commit's appends, and stands for the key
    /// that this gets. Only a group has such [timers].
    DeleteAfter { shard: ShardId, key: Bytes, is_appended: bool, after: Duration },
    /// A put whose `blanks` the store fills in. They are in order, with those of the key first.
    /// `skip_unchanged` never drops it.
    PutWith { shard: ShardId, key: Bytes, value: Bytes, blanks: Box<[Blank]> },
}

/// Something that must hold of one key for a commit to apply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// The key's shard.
    pub shard: ShardId,
    /// The key.
    pub key: Bytes,
    /// What must hold.
    pub expect: Expect,
}

/// What a [`Condition`] expects of its key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expect {
    /// It has no value.
    Absent,
    /// It has a value.
    Present,
    /// It has a value, last written by this `seq`.
    Version(Seq),
    /// It has this value.
    Value(Bytes),
    /// It is a [deed](crate::DEEDS_SHARD) with this version. Otherwise the commit is refused as
    /// [`Moved`](crate::Cause::Moved), and its identity stays free for the same commit under another
    /// tenure. This is checked before other conditions, but a retry gets its receipt first.
    Tenure(Seq),
    /// It is the commit's idempotency key, which `Client::commit_keyed` adds. In a store it is that
    /// one's [record](crate::once), which must be absent, and these bytes are the commit's digest,
    /// and then why it is invalid even so, if it is.
    /// This is checked before the caller's conditions.
    Once(Bytes),
    /// It is where a group under a legal hold [keeps](crate::preserved) the values that the commit
    /// ends. Only a node adds this. It refuses an erasure as [`Held`](crate::Cause::Held).
    Preserving,
}

/// Says that a commit is saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The commit's own `seq`, or `root_seq` if it changed nothing.
    pub seq: Seq,
    /// The global root after the commit's batch.
    pub root: Root,
    /// The last `seq` in that batch.
    pub root_seq: Seq,
    /// See [`Commit::appends`].
    pub ahead: crate::Ahead,
}

/// How a commit ended.
pub type Outcome = Result<Receipt, CommitError>;

/// The key that [`Op::Append`] writes, unless a key under its prefix was put with a higher number:
/// `prefix`, then `seq` as 20 decimal digits.
pub fn appended_key(prefix: &[u8], seq: Seq) -> Vec<u8> {
    numbered_key(prefix, seq.into())
}

/// `prefix`, then `number` spelled so that it sorts.
pub fn numbered_key(prefix: &[u8], number: Number) -> Vec<u8> {
    let mut key = Vec::with_capacity(prefix.len() + NUMBER_DIGITS);
    key.extend_from_slice(prefix);
    key.resize(prefix.len() + NUMBER_DIGITS, 0);
    let (high, low) = key[prefix.len()..].split_at_mut(NUMBER_DIGITS / 2);
    for (digits, half) in [(high, number / HALF_NUMBER), (low, number % HALF_NUMBER)] {
        let mut rest = half as u64;
        for digit in digits.iter_mut().rev() {
            (*digit, rest) = (b'0' + (rest % 10) as u8, rest / 10);
        }
    }
    key
}

/// The prefix and the number of a key that has the form of an appended one.
pub fn split_number(key: &[u8]) -> Option<(&[u8], Number)> {
    let (prefix, digits) = key.split_last_chunk::<NUMBER_DIGITS>()?;
    let value = |half: &[u8]| half.iter().fold(0, |sum, digit| 10 * sum + u64::from(digit - b'0'));
    // Without an early exit, the compiler checks all the digits at once.
    digits.iter().fold(true, |all, byte| all & byte.is_ascii_digit()).then(|| {
        let (high, low) = digits.split_at(NUMBER_DIGITS / 2);
        (prefix, Number::from(value(high)) * HALF_NUMBER + Number::from(value(low)))
    })
}

/// The number of `key` if that is above `version`, and otherwise 0. It stops at `Seq::MAX`.
pub fn number_ahead(key: &[u8], version: Seq) -> Seq {
    let ahead = split_number(key).filter(|&(_, number)| number > version.into());
    ahead.map_or(0, |(_, number)| number.try_into().unwrap_or(Seq::MAX))
}

impl Identity {
    /// The `born` that asks about a commit which was first sent with none. It starts no commit, and
    /// proves nothing of that one's repeats, so it is told only what a bare identity would be.
    pub const FINDS_OUT: u64 = 1;

    /// The random bytes that a client of this project draws for its own name, which spells them in hex.
    pub const DRAWN_BYTES: usize = 12;

    /// Whether `name` has the form of such a one, as a store may have [inherited](Scope::inherited_name) it.
    pub fn is_drawn(name: &[u8]) -> bool {
        let name = name.strip_suffix(INHERITED).unwrap_or(name);
        name.len() == 2 * Self::DRAWN_BYTES && name.iter().all(u8::is_ascii_hexdigit)
    }

    /// Commit `number` of `client`.
    pub fn new(client: impl Into<Bytes>, number: u64) -> Self {
        Self { client: client.into(), number, ..Self::default() }
    }

    /// Gives it the name that a store knows it by, if it has a copy's scope.
    pub fn enter_scope(&mut self) {
        let Some(scope) = self.scope.filter(|it| it.copy != Scope::STAYS) else { return };
        let own = || [SCOPED, &scope.group, &self.client].concat().into();
        let name = if self.is_confined { own() } else { self.client.clone() };
        // A `since` speaks of one store's `seq`s, so a scoped client leaves a trace instead.
        (self.client, self.since) = (Scope::name(scope.copy, &name), None);
    }

    /// What it would have become there with the other kind of sender, which may have made an attempt.
    pub fn twin(&self) -> Option<Self> {
        self.scope.filter(|it| it.copy != Scope::STAYS)?;
        let client = self.client.slice_ref(Scope::given_name(&self.client));
        let mut twin = Self { client, is_confined: !self.is_confined, ..self.clone() };
        twin.enter_scope();
        Some(twin)
    }

    /// Whether its commit was first sent with no `born`.
    pub fn is_bare(&self) -> bool {
        self.born.is_none_or(|born| born == Self::FINDS_OUT)
    }

    /// Whether its receipt moves with the commit's group.
    pub fn follows_group(&self) -> bool {
        self.born.is_none() || self.is_born_in_group
    }
}

impl Op {
    /// Removes the keys that begin with `prefix`.
    pub fn delete_prefix(shard: ShardId, prefix: Bytes) -> Self {
        let end = crate::prefix_end(prefix.to_vec());
        Op::DeleteRange { shard, start: prefix, end, before_seq: None }
    }

    /// The shard that this operation changes.
    pub fn shard(&self) -> ShardId {
        match *self {
            Op::Put { shard, .. }
            | Op::PutAt { shard, .. }
            | Op::Delete { shard, .. }
            | Op::DeleteRange { shard, .. }
            | Op::Add { shard, .. }
            | Op::Append { shard, .. }
            | Op::DeleteAfter { shard, .. }
            | Op::PutWith { shard, .. }
            | Op::Expire { shard, .. } => shard,
            Op::SetRetention { .. } | Op::Backdate { .. } => RULES_SHARD,
        }
    }

    /// Bytes of keys and values.
    pub fn bytes(&self) -> usize {
        self.lengths().iter().sum()
    }

    /// The lengths of its key, of a range's end key, and of its value.
    pub fn lengths(&self) -> [usize; 3] {
        match self {
            Op::Put { key, value, .. } | Op::PutAt { key, value, .. } => {
                [key.len(), 0, value.len()]
            }
            Op::Delete { key, .. } | Op::Add { key, .. } => [key.len(), 0, 0],
            Op::DeleteRange { start, end, .. } => {
                [start.len(), end.as_ref().map_or(0, Bytes::len), 0]
            }
            Op::Append { prefix, value, .. } => [prefix.len() + NUMBER_DIGITS, 0, value.len()],
            Op::Expire { pattern, .. } | Op::SetRetention { pattern, .. } => [pattern.len(), 0, 0],
            Op::Backdate { first, last, .. } => [first.len(), last.len(), 0],
            Op::DeleteAfter { key, is_appended, .. } => {
                [key.len() + if *is_appended { NUMBER_DIGITS } else { 0 }, 0, 0]
            }
            Op::PutWith { key, value, blanks, .. } => {
                let added = |in_key| Blank::length(blanks, in_key);
                [key.len() + added(true), 0, value.len() + added(false)]
            }
        }
    }
}

impl Condition {
    fn lengths(&self) -> [usize; 3] {
        let value = if let Expect::Value(value) = &self.expect { value.len() } else { 0 };
        [self.key.len(), 0, value]
    }
}

impl Commit {
    /// A commit with no conditions and no operations.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds an [`Op::Put`].
    pub fn put(self, shard: ShardId, key: impl Into<Bytes>, value: impl Into<Bytes>) -> Self {
        self.op(Op::Put { shard, key: key.into(), value: value.into() })
    }

    /// Adds an [`Op::Delete`].
    pub fn delete(self, shard: ShardId, key: impl Into<Bytes>) -> Self {
        self.op(Op::Delete { shard, key: key.into() })
    }

    /// Adds an [`Op::DeleteRange`] of every version from `start` up to but not including `end`.
    pub fn delete_range(
        self,
        shard: ShardId,
        start: impl Into<Bytes>,
        end: impl Into<Bytes>,
    ) -> Self {
        self.op(Op::DeleteRange {
            shard,
            start: start.into(),
            end: Some(end.into()),
            before_seq: None,
        })
    }

    /// Adds an [`Op::delete_prefix`].
    pub fn delete_prefix(self, shard: ShardId, prefix: impl Into<Bytes>) -> Self {
        self.op(Op::delete_prefix(shard, prefix.into()))
    }

    /// Adds an [`Op::Add`].
    pub fn add(self, shard: ShardId, key: impl Into<Bytes>, by: i64) -> Self {
        self.op(Op::Add { shard, key: key.into(), by })
    }

    /// Adds an [`Op::Append`].
    pub fn append(self, shard: ShardId, prefix: impl Into<Bytes>, value: impl Into<Bytes>) -> Self {
        self.op(Op::Append { shard, prefix: prefix.into(), value: value.into() })
    }

    /// Adds any operation.
    pub fn op(mut self, op: Op) -> Self {
        self.ops.push(op);
        self
    }

    /// Adds a condition.
    pub fn when(mut self, shard: ShardId, key: impl Into<Bytes>, expect: Expect) -> Self {
        self.conditions.push(Condition { shard, key: key.into(), expect });
        self
    }

    /// Sets the identity.
    pub fn id(mut self, client: impl Into<Bytes>, number: u64) -> Self {
        self.id = Some(Identity::new(client, number));
        self
    }

    /// Bytes of keys and values, as [`limits::COMMIT_BYTES`] counts them.
    pub fn bytes(&self) -> usize {
        self.items().flat_map(|(_, lengths)| lengths).sum()
    }

    /// Whether it may change nothing now, and something when it is repeated. A node forgets the first
    /// when it restarts, so an identity for such a commit needs [`born`](Identity::born).
    pub fn needs_born(&self) -> bool {
        (self.skip_unchanged || !self.conditions.is_empty()) && self.parts() > self.conditions.len()
    }

    /// Checks the commit against the [`limits`] and a store of `shards` shards.
    pub fn validate(&self, shards: u32) -> Result<(), CommitError> {
        self.check(shards).map_err(CommitError::Invalid)
    }

    fn items(&self) -> impl Iterator<Item = (ShardId, [usize; 3])> {
        let conditions =
            self.conditions.iter().map(|condition| (condition.shard, condition.lengths()));
        let ops = self.ops.iter().chain(self.letters.iter().flat_map(|letter| &letter.ops));
        conditions.chain(ops.map(|op| (op.shard(), op.lengths())))
    }

    /// Checks how many operations and conditions its caller has given it. A node does so before it adds any.
    pub fn check_counts(&self) -> Result<(), String> {
        self.check_counts_within(
            limits::COMMIT_OPS,
            limits::COMMIT_OPS + usize::from(self.is_keyed()),
        )
    }

    fn check_counts_within(&self, ops: usize, conditions: usize) -> Result<(), String> {
        within("commit", self.ops.len(), ops, "operations")?;
        within("commit", self.conditions.len(), conditions, "conditions")
    }

    /// The count and the bytes of the [entries](stored::ENTRIES) that it writes. A node adds those, so
    /// they use up none of its caller's limits.
    fn index_entries(&self) -> (usize, usize) {
        let is_entry = |op: &&Op| matches!(op, Op::Put { key, .. } | Op::Add { key, .. } if stored::flag_of_entry(key).is_some());
        self.ops.iter().filter(is_entry).fold((0, 0), |sum, op| (sum.0 + 1, sum.1 + op.bytes()))
    }

    fn check(&self, shards: u32) -> Result<(), String> {
        let is_placed = self.conditions.iter().any(|it| matches!(it.expect, Expect::Tenure(_)));
        let (entries, entry_bytes) = if is_placed { self.index_entries() } else { (0, 0) };
        match is_placed {
            true => self.check_counts_within(
                PLACED_OPS + entries.min(PLACED_OPS),
                limits::COMMIT_OPS + ADDED_CONDITIONS,
            )?,
            false => self.check_counts()?,
        }
        if self.group.is_none() && !self.letters.is_empty() {
            return Err("only a group's commit can send to another group".into());
        }
        if let Some(id) = &self.id {
            within("client name", id.client.len(), limits::CLIENT_BYTES, "bytes")?;
            if id.client.starts_with(SCOPED) {
                return Err(format!(
                    "a client name may not begin with \"{}\"",
                    SCOPED.escape_ascii()
                ));
            }
            if id.scope.is_some() && !is_placed {
                return Err("an identity with a scope needs a tenure".into());
            }
        }
        let mut total = 0;
        for (shard, [key, end, value]) in self.items() {
            check_key(shard, key.max(end), shards)?;
            within("value", value, limits::VALUE_BYTES, "bytes")?;
            total += key + end + value;
        }
        // An entry is shorter than its letter, and a store relies on no commit having over twice the limit.
        let added = entry_bytes.min(total / 2) + if self.is_keyed() { KEYED_BYTES } else { 0 };
        within("commit", total.saturating_sub(added), limits::COMMIT_BYTES, "bytes")?;

        let mut appends = BTreeSet::new();
        for op in &self.ops {
            match op {
                Op::DeleteRange { start, end: Some(end), .. } if start > end => {
                    return Err("delete_range has its start after its end; swap them".into());
                }
                Op::Append { shard, prefix, .. } if !appends.insert((shard, prefix)) => {
                    return Err(format!(
                        "two appends to prefix \"{}\" of shard {shard}: a commit may have one; \
                         use two commits or two prefixes",
                        prefix.escape_ascii()
                    ));
                }
                Op::PutAt { version, .. } if !(1..=limits::VERSION).contains(version) => {
                    return Err(format!("put_at needs a version from 1 to {}", limits::VERSION));
                }
                Op::Backdate { first, last, .. } if first > last => {
                    return Err("backdate has its first key after its last; swap them".into());
                }
                Op::Backdate { of_shard, age, .. } => {
                    check_key(*of_shard, 0, shards)?;
                    u64::try_from(age.as_micros()).or(Err("backdate's age is too long"))?;
                }
                Op::DeleteAfter { after, .. } => timers::check(*after)?,
                Op::PutWith { key, value, blanks, .. } => {
                    blanks::check(blanks, [key, value], &self.ops)?;
                }
                Op::Expire { pattern, .. } => pattern::check(pattern)?,
                Op::SetRetention { pattern, after } => {
                    pattern::check(pattern)?;
                    after.map_or(Ok(()), retention::check_age)?;
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// Checks that `shard` exists and that a key of `key_bytes` is within its limit.
pub fn check_key(shard: ShardId, key_bytes: usize, shards: u32) -> Result<(), String> {
    if shard >= shards {
        return Err(format!(
            "shard {shard} is out of range: this store has shards 0 to {}",
            shards - 1
        ));
    }
    within("key", key_bytes, limits::KEY_BYTES, "bytes")
}

fn within(what: &str, size: usize, limit: usize, unit: &str) -> Result<(), String> {
    if size > limit {
        return Err(format!("{what} too large: {size} {unit}, and the limit is {limit}"));
    }
    Ok(())
}
