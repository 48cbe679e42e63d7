//! Chat traffic in which everything follows from a commit's `seq`, so that any answer can be
//! checked with no memory of what was written.

use anyhow::{Result, ensure};
use fastrand::Rng;
use shardroot_store::{
    Answer, Bytes, Commit, Item, Op, Page, Read, Reads, Scan, Seq, ShardId, Store,
};

/// Bytes of keys and values in the mean commit: 3.5 keys of 24 bytes, and values of 250 and 40.
pub const COMMIT_BYTES: u64 = 434;

/// Expiry runs this many times while the live data turns over once.
const EXPIRIES: u64 = 100;

/// The keys that the mean conversation has.
const CONVERSATION_KEYS: u64 = 500;

const PREFIX_BYTES: usize = 12;

pub struct Traffic {
    /// How many of the latest commits are live.
    pub window: u64,
    overwrite: bool,
    /// The Zipf(0.99) weight of each shard and all before it.
    weights: Vec<f64>,
    conversations: u64,
}

/// One put.
pub struct Message {
    pub shard: ShardId,
    pub key: Bytes,
    seq: Seq,
    value_bytes: usize,
}

/// What to read of a message.
#[derive(Clone, Copy, Debug)]
pub enum Ask {
    Get,
    /// A key beside it that was never written.
    Absent,
    /// The latest so many keys of its conversation.
    Latest(usize),
}

fn seeded(seq: Seq, salt: u64) -> Rng {
    Rng::with_seed(Rng::with_seed(seq).u64(..) ^ salt)
}

fn value(seq: Seq, len: usize) -> Vec<u8> {
    let mut value = vec![0; len];
    seeded(seq, 1).fill(&mut value);
    value
}

impl Traffic {
    pub fn new(shards: u32, live_bytes: u64, overwrite: bool) -> Self {
        let weights = (1..=shards).scan(0.0, |sum, rank| {
            *sum += f64::from(rank).powf(-0.99);
            Some(*sum)
        });
        let window = (live_bytes / COMMIT_BYTES).max(EXPIRIES);
        let conversations = (window * 7 / 2 / u64::from(shards) / CONVERSATION_KEYS).max(1);
        Self { window, overwrite, weights: weights.collect(), conversations }
    }

    fn messages(&self, seq: Seq) -> impl Iterator<Item = Message> {
        let number = if self.overwrite { seq % self.window } else { seq };
        let mut rng = seeded(number, 0);
        (0..rng.usize(2..=5)).map(move |part| {
            let draw = rng.f64() * self.weights[self.weights.len() - 1];
            let shard = self.weights.partition_point(|&sum| sum < draw) as ShardId;
            let key = format!("c/{:07}/m/{number:011}{part}", rng.u64(..self.conversations)).into();
            Message { shard, key, seq, value_bytes: if part == 0 { 250 } else { 40 } }
        })
    }

    /// The commit that must become `seq`.
    pub fn commit(&self, seq: Seq) -> Commit {
        let put =
            |commit: Commit, it: Message| commit.put(it.shard, it.key, value(seq, it.value_bytes));
        let mut commit = self.messages(seq).fold(Commit::new(), put);
        if !self.overwrite && seq > self.window && seq.is_multiple_of(self.window / EXPIRIES) {
            commit.ops.extend((0..self.weights.len() as ShardId).map(|shard| Op::DeleteRange {
                shard,
                start: "c/".into(),
                end: Some("c0".into()),
                before_seq: Some(seq - self.window),
            }));
        }
        commit
    }

    /// A message out of the latest `share` of those that are live at `head`.
    pub fn pick(&self, rng: &mut Rng, head: Seq, share: f64) -> Message {
        // The very oldest may go before the read is answered.
        let count = (self.window as f64 * share.min(0.98)) as u64;
        let seq = head - rng.u64(..count.clamp(1, head));
        let mut messages = Vec::from_iter(self.messages(seq));
        messages.swap_remove(rng.usize(..messages.len()))
    }
}

impl Message {
    pub fn request(&self, ask: Ask) -> Read {
        let shard = self.shard;
        match ask {
            Ask::Get => Read::Get { shard, key: self.key.clone() },
            Ask::Absent => Read::Get { shard, key: [&self.key[..], b"x"].concat().into() },
            Ask::Latest(limit) => Read::Scan(
                Scan::prefix(shard, self.key.slice(..PREFIX_BYTES)).reverse().limit(limit),
            ),
        }
    }

    /// Checks all that can be known of an answer.
    pub fn check(&self, ask: Ask, reads: &Reads) -> Result<()> {
        let is_sound = match (ask, &reads.answers[..]) {
            (Ask::Get, [Answer::Value(Some(found))]) => {
                found.version == self.seq && found.value == value(self.seq, self.value_bytes)
            }
            (Ask::Absent, [Answer::Value(None)]) => true,
            (Ask::Latest(limit), [Answer::Page(Page { entries, .. })]) => {
                let is_intact = |item: &Item| item.value == value(item.version, item.value.len());
                let is_later = |item: &Item| item.key > self.key;
                entries.is_sorted_by(|left, right| left.key > right.key)
                    && entries.iter().all(is_intact)
                    && (entries.iter().any(|item| item.key == self.key)
                        || entries.len() == limit && entries.iter().all(is_later))
            }
            _ => false,
        };
        ensure!(is_sound, "wrong answer to {ask:?} of {:?}", self.key);
        Ok(())
    }

    /// Asks, waits and checks.
    pub fn read(&self, ask: Ask, store: &Store) -> Result<()> {
        self.check(ask, &store.read(&[self.request(ask)])?)
    }
}
