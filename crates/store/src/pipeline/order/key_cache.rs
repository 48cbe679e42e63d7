//! The keys that commits have lately read, as every ordered commit leaves them.
//!
//! Commits read the same few keys again and again: counters, heads of conversations, memberships.
//! Finding one in its tree takes a dozen cache misses in the serial stage, and once its log has
//! been flushed, perhaps the disk. Here it takes one probe. Every ordered write passes through, so
//! an entry is never stale.
//!
//! That holds for a key that another thread is still reading, too: its entry is made before the read
//! begins, and a write that is ordered meanwhile takes the answer's place.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::{Arc, OnceLock};

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use shardroot_tree::retention::pattern;
use shardroot_types::timers;

use crate::format::entry::LoggedOp;
use crate::governor::{Charge, Memory, Use};
use crate::pipeline::resolve::{COUNTER_BYTES, Need, Stored};
use crate::prefetch::prefetch;
use crate::{Seq, ShardId};

/// Of a longer value, only the version is kept.
const SHORT_VALUE: usize = COUNTER_BYTES;
/// What an entry takes beside its key's bytes, with the room that both indexes leave spare.
const ENTRY_BYTES: u64 = 176;
/// An eviction passes over at most this many entries that are in use.
const MOST_SPARED: usize = 4;
/// A full cache takes in one of this many keys that it is offered. Replacing an entry costs half as
/// much as the read that it may save, and a key that is read often is soon offered again.
const ADMIT_ONE_IN: u64 = 8;
/// The entries are spread over so many tables, since all commits wait while one doubles.
const TABLES: usize = 256;

type ShardKey = (ShardId, Arc<[u8]>);

/// Where a read on another thread leaves its answer. After a failure it stays empty.
pub(super) type Awaited = Arc<OnceLock<Known>>;

pub(super) struct KeyCache {
    tables: Box<[HashTable<Entry>; TABLES]>,
    hasher: RandomState,
    /// The same keys in order, for range deletes and eviction.
    names: BTreeSet<ShardKey>,
    /// The last name that eviction looked at.
    hand: ShardKey,
    /// How many keys it has been offered while full.
    offers: u64,
    bytes: u64,
    memory: Memory,
    charge: Charge,
    /// Lives until it is cleared, as it is when ordered commits are taken back.
    pub history: Arc<()>,
}

struct Entry {
    hash: u64,
    name: ShardKey,
    content: Content,
    /// It was read again since the hand last passed.
    is_used: bool,
}

enum Content {
    Known(Known),
    Awaited(Awaited),
}

/// What is known of a key.
#[derive(Clone, Copy)]
pub(super) enum Known {
    Absent,
    Short { version: Seq, len: u8, bytes: [u8; SHORT_VALUE] },
    Long { version: Seq, len: u32 },
}

impl Known {
    pub fn of(stored: Option<Stored<'_>>) -> Self {
        let Some(Stored { version, value }) = stored else { return Self::Absent };
        let mut bytes = [0; SHORT_VALUE];
        let Some(room) = bytes.get_mut(..value.len()) else {
            return Self::Long { version, len: value.len() as u32 };
        };
        room.copy_from_slice(value);
        Self::Short { version, len: value.len() as u8, bytes }
    }

    pub fn stored(&self) -> Option<Stored<'_>> {
        match *self {
            Self::Absent => None,
            Self::Short { version, len, ref bytes } => {
                Some(Stored { version, value: &bytes[..len.into()] })
            }
            Self::Long { version, .. } => Some(Stored { version, value: &[] }),
        }
    }

    pub fn value_bytes(&self) -> usize {
        match *self {
            Self::Absent => 0,
            Self::Short { len, .. } => len.into(),
            Self::Long { len, .. } => len as usize,
        }
    }

    fn meets(&self, need: Need) -> bool {
        need == Need::Version || !matches!(self, Self::Long { .. })
    }
}

impl Entry {
    fn is(&self, shard: ShardId, key: &[u8]) -> bool {
        self.name.0 == shard && *self.name.1 == *key
    }

    fn known(&mut self) -> Option<Known> {
        let known = match &self.content {
            Content::Known(known) => return Some(*known),
            Content::Awaited(answer) => *answer.get()?,
        };
        self.content = Content::Known(known);
        Some(known)
    }
}

impl KeyCache {
    pub fn new(memory: Memory) -> Self {
        Self {
            tables: Box::new([const { HashTable::new() }; TABLES]),
            hasher: RandomState::default(),
            names: BTreeSet::new(),
            hand: ShardKey::default(),
            offers: 0,
            bytes: 0,
            charge: memory.force(Use::Keys, 0),
            memory,
            history: Arc::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.memory.clone());
    }

    /// Prefetches the entries of `keys`, and gives those that surely have none.
    pub fn prefetch<'a>(
        &self,
        keys: impl Iterator<Item = (ShardId, &'a [u8])>,
    ) -> Vec<(ShardId, &'a [u8])> {
        let hashes: Vec<_> = keys.map(|name| (name, self.hasher.hash_one(name))).collect();
        let (mut likely, mut missed) = (Vec::with_capacity(hashes.len()), Vec::new());
        for (name, hash) in hashes {
            match self.tables[table_of(hash)].iter_hash(hash).next() {
                Some(entry) => prefetch(*likely.push_mut(entry)),
                None => missed.push(name),
            }
        }
        likely.iter().for_each(|entry| prefetch(&*entry.name.1));
        missed
    }

    /// What is known of the key, if that meets the `need`.
    pub fn get(&mut self, shard: ShardId, key: &[u8], need: Need) -> Option<Known> {
        let entry = self.find(shard, key)?;
        let known = entry.known().filter(|known| known.meets(need))?;
        entry.is_used = true;
        Some(known)
    }

    /// May keep what a tree said of a key, which must be as every ordered commit leaves it.
    pub fn offer(&mut self, shard: ShardId, key: &[u8], known: Known) {
        if let Some(entry) = self.find(shard, key) {
            entry.content = Content::Known(known);
            return;
        }
        if is_read_once(key) {
            return;
        }
        let is_full = self.bytes + weight(key) > self.memory.limit(Use::Keys);
        self.offers += u64::from(is_full);
        if !is_full || self.offers.is_multiple_of(ADMIT_ONE_IN) {
            self.insert(shard, key, Content::Known(known));
        }
    }

    /// Gives a place for the answer of a read that is yet to begin. The shard's tree must have all
    /// that is ordered.
    pub fn expect(&mut self, shard: ShardId, key: &[u8]) -> Awaited {
        let answer = Awaited::default();
        match self.find(shard, key).map(|entry| &entry.content) {
            Some(Content::Awaited(earlier)) => return earlier.clone(),
            // The value is too long to keep here, so the read only brings its block into memory.
            Some(Content::Known(_)) => {}
            None => self.insert(shard, key, Content::Awaited(answer.clone())),
        }
        answer
    }

    fn insert(&mut self, shard: ShardId, key: &[u8], content: Content) {
        let (hash, name) = (self.hasher.hash_one((shard, key)), (shard, Arc::from(key)));
        self.bytes += weight(key);
        while self.bytes > self.memory.limit(Use::Keys) {
            self.evict();
        }
        self.names.insert(name.clone());
        let is_used = matches!(content, Content::Awaited(_));
        let entry = Entry { hash, name, content, is_used };
        self.tables[table_of(hash)].insert_unique(hash, entry, |it| it.hash);
        if self.bytes > self.charge.bytes() {
            self.charge.resize(self.bytes);
        }
    }

    /// Takes in an operation of commit `seq`. What a range may have deleted is forgotten.
    pub fn apply(&mut self, shard: ShardId, op: LoggedOp<'_>, seq: Seq) {
        let (key, stored) = match op {
            LoggedOp::Put { key, value, version } => {
                (key, Some(Stored { version: version.unwrap_or(seq), value }))
            }
            LoggedOp::Delete { key } => (key, None),
            LoggedOp::DeleteRange { start, end, .. } => {
                return self.forget(shard, start, |key| end.is_none_or(|end| key < end));
            }
            LoggedOp::Expire { pattern, .. } => {
                let prefix = pattern::prefix(pattern);
                return self.forget(shard, prefix, |key| key.starts_with(prefix));
            }
            LoggedOp::SetRetention { .. } | LoggedOp::Backdate { .. } => return,
        };
        let Some(entry) = self.find(shard, key) else { return };
        entry.content = Content::Known(Known::of(stored));
        // It came in for a cold read. A flood of them would push out the keys that are in use.
        if stored.is_none() && is_read_once(key) {
            let name = entry.name.clone();
            self.remove(&name);
        }
    }

    fn find(&mut self, shard: ShardId, key: &[u8]) -> Option<&mut Entry> {
        let hash = self.hasher.hash_one((shard, key));
        self.tables[table_of(hash)].find_mut(hash, |entry| entry.is(shard, key))
    }

    /// Forgets a shard's keys from `start` on, for as long as they are `inside`.
    fn forget(&mut self, shard: ShardId, start: &[u8], inside: impl Fn(&[u8]) -> bool) {
        let names = self.names.range((shard, Arc::from(start))..);
        let names: Vec<_> =
            names.take_while(|it| it.0 == shard && inside(&it.1)).cloned().collect();
        names.iter().for_each(|name| self.remove(name));
    }

    /// The hand goes round in key order, so a simulation evicts the same keys in every run.
    fn evict(&mut self) {
        for _ in 0..=MOST_SPARED {
            let next = self.names.range((Excluded(&self.hand), Unbounded)).next();
            let name = next.or(self.names.first()).expect("any one key fits").clone();
            let entry = self.find(name.0, &name.1).expect("each name has its entry");
            let is_used = std::mem::take(&mut entry.is_used);
            self.hand = name;
            if !is_used {
                break;
            }
        }
        self.remove(&self.hand.clone());
    }

    fn remove(&mut self, name: &ShardKey) {
        let (shard, key) = (name.0, &*name.1);
        let hash = self.hasher.hash_one((shard, key));
        let entry = self.tables[table_of(hash)].find_entry(hash, |it| it.is(shard, key));
        entry.ok().expect("each name has its entry").remove();
        self.names.remove(name);
        self.bytes -= weight(key);
    }
}

/// Only the commit that ends a timer reads it, and nearly every mark that is looked for is absent.
fn is_read_once(key: &[u8]) -> bool {
    timers::split(key).is_some() || timers::index::is_mark(key)
}

/// A table itself goes by a hash's lowest bits and its highest.
fn table_of(hash: u64) -> usize {
    (hash >> 32) as usize % TABLES
}

fn weight(key: &[u8]) -> u64 {
    ENTRY_BYTES + key.len() as u64
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, VecDeque};

    use super::*;

    #[test]
    fn timers_that_have_run_out_take_no_room() {
        let mut cache = KeyCache::new(Memory::new(0));
        let key = b"1/0123456789abacme!x000000000000ff-00000000000007-00001";
        cache.offer(1, key, Known::Long { version: 7, len: 30 });
        assert!(cache.is_empty());
        cache.expect(1, key);
        cache.apply(1, LoggedOp::Delete { key }, 8);
        assert!(cache.is_empty() && cache.bytes == 0);
    }

    #[test]
    fn it_agrees_with_a_map_and_keeps_to_its_share() {
        let (memory, mut rng) = (Memory::new(0), fastrand::Rng::with_seed(1));
        let mut cache = KeyCache::new(memory.clone());
        let mut truth: BTreeMap<(ShardId, Vec<u8>), (Seq, Vec<u8>)> = BTreeMap::new();
        let (mut hits, mut most, mut reads) = (0, 0, VecDeque::<(Awaited, Known)>::new());
        for seq in 1..100_000 {
            let (shard, number) = (rng.u32(..3), rng.u32(..3000));
            let [key, end] = [number, number + 5].map(|it| format!("{it:04}").into_bytes());
            let (key, name) = (&key[..], (shard, key.clone()));
            match rng.u8(..100) {
                0 => {
                    let op = LoggedOp::DeleteRange { start: key, end: Some(&end), before_seq: seq };
                    cache.apply(shard, op, seq);
                    truth.retain(|it, _| it.0 != shard || !(key..&end).contains(&&it.1[..]));
                }
                1 => {
                    let pattern = &key[..3];
                    cache.apply(shard, LoggedOp::Expire { pattern, before_seq: seq }, seq);
                    truth.retain(|it, _| it.0 != shard || !it.1.starts_with(pattern));
                }
                2..10 => {
                    cache.apply(shard, LoggedOp::Delete { key }, seq);
                    truth.remove(&name);
                }
                10..40 => {
                    let value = vec![seq as u8; rng.usize(..2 * SHORT_VALUE)];
                    cache.apply(shard, LoggedOp::put(key, &value), seq);
                    truth.insert(name, (seq, value));
                }
                _ => {
                    let need = if rng.bool() { Need::Value } else { Need::Version };
                    let real = truth.get(&name).map(|it| Stored { version: it.0, value: &it.1 });
                    let Some(known) = cache.get(shard, key, need) else {
                        match rng.bool() {
                            true => cache.offer(shard, key, Known::of(real)),
                            false => reads.push_back((cache.expect(shard, key), Known::of(real))),
                        }
                        // Each answer comes after hundreds of later writes.
                        if reads.len() > 500 {
                            let (awaited, answer) = reads.pop_front().unwrap();
                            let _ = awaited.set(answer);
                        }
                        continue;
                    };
                    hits += 1;
                    assert_eq!(known.stored().map(|it| it.version), real.map(|it| it.version));
                    if need == Need::Value {
                        assert_eq!(known.stored().map(|it| it.value), real.map(|it| it.value));
                    }
                }
            }
            most = most.max(memory.held(Use::Keys));
        }
        assert!(hits > 1000, "{hits} hits");
        assert!(memory.limit(Use::Keys) - most < 2 * ENTRY_BYTES, "{most} bytes");
        cache.clear();
        assert_eq!(memory.held(Use::Keys), 0);
    }
}
