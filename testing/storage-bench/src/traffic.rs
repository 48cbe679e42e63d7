//! Chat traffic in which everything follows from a commit's `seq`, so that any answer can be
//! checked with no memory of what was written.

use std::path::Path;
use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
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

/// However keys are spelled, a conversation's messages share this much, and its keys two bytes less.
const PREFIX_BYTES: usize = 12;

/// Ids have eleven digits.
const IDS: u64 = 100_000_000_000;

/// Of so many commits that may be revised, four are edited, one is deleted and two are imports.
const FATES: u64 = 40;

const LONGEST_VALUE: usize = 250;

/// What values are cut from. Without it they are random bytes.
static TEXT: OnceLock<Vec<u8>> = OnceLock::new();

/// What the traffic does.
#[derive(Clone, Copy, clap::Args)]
pub struct Habits {
    /// How messages are numbered.
    #[arg(long, value_enum, default_value_t = Ids::Rising)]
    ids: Ids,
    /// How keys are spelled.
    #[arg(long, value_enum, default_value_t = Keys::Separated)]
    keys: Keys,
    /// Old keys are overwritten, and not expired.
    #[arg(long, conflicts_with = "revise")]
    overwrite: bool,
    /// Nothing expires.
    #[arg(long)]
    keep: bool,
    /// Of all messages 10% are edited, 2.5% deleted and 5% imported. Half of the edits come late.
    #[arg(long)]
    revise: bool,
    /// Each commit also overwrites its conversation's counter.
    #[arg(long)]
    counters: bool,
    /// Messages expire by a pattern, which spares counters, and not by a range.
    #[arg(long, conflicts_with = "keys")]
    by_pattern: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Ids {
    /// With time, across conversations.
    Rising,
    /// Each conversation counts from a start of its own.
    Counted,
    /// In no order.
    Scattered,
}

#[derive(Clone, Copy, ValueEnum)]
enum Keys {
    /// As `c/0000081/m/000000012340`.
    Separated,
    /// In letters and digits alone.
    Plain,
    /// With big-endian numbers.
    Binary,
}

impl Keys {
    /// Each spelling takes 24 bytes.
    fn message(self, conversation: u64, id: u64, part: usize) -> Vec<u8> {
        match self {
            Keys::Separated => format!("c/{conversation:07}/m/{id:011}{part}").into(),
            Keys::Plain => format!("c{conversation:09}ms{id:011}{part}").into(),
            Keys::Binary => {
                let [conversation, id] = [conversation, id].map(u64::to_be_bytes);
                [&b"c\0"[..], &conversation, b"m\0", &id, &(part as u32).to_be_bytes()].concat()
            }
        }
    }
}

/// An edit or a delete, so many commits after the put.
#[derive(Clone, Copy)]
struct Revision {
    after: u64,
    is_edit: bool,
}

pub struct Traffic {
    /// How many of the latest commits are live.
    pub window: u64,
    habits: Habits,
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
    revision: Option<Revision>,
}

/// What to read of a message.
#[derive(Clone, Copy, Debug)]
pub enum Ask {
    Get,
    /// A key beside it that was never written.
    Absent,
    /// The latest so many keys of its conversation.
    Latest(usize),
    /// So many keys of its conversation, from it downward.
    Earlier(usize),
}

fn seeded(seq: Seq, salt: u64) -> Rng {
    Rng::with_seed(Rng::with_seed(seq).u64(..) ^ salt)
}

/// Has every value be a piece of the file at `path`.
pub fn cut_values_from(path: &Path) -> Result<()> {
    let text = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    // The pieces in one block would overlap, and compress better than the text does.
    ensure!(text.len() >= 1 << 20, "{} must have a megabyte at least", path.display());
    TEXT.get_or_init(|| text);
    Ok(())
}

fn value(seq: Seq, len: usize) -> Vec<u8> {
    let mut rng = seeded(seq, 1);
    if let Some(text) = TEXT.get() {
        return text[rng.usize(..text.len() - LONGEST_VALUE)..][..len].into();
    }
    let mut value = vec![0; len];
    rng.fill(&mut value);
    value
}

impl Traffic {
    pub fn new(shards: u32, live_bytes: u64, habits: Habits) -> Self {
        let weights = (1..=shards).scan(0.0, |sum, rank| {
            *sum += f64::from(rank).powf(-0.99);
            Some(*sum)
        });
        let window = (live_bytes / COMMIT_BYTES).max(EXPIRIES);
        let conversations = (window * 7 / 2 / u64::from(shards) / CONVERSATION_KEYS).max(1);
        Self { window, habits, weights: weights.collect(), conversations }
    }

    /// Bytes of keys and values in the mean commit.
    pub fn commit_bytes(&self) -> u64 {
        let (counter, revisions) = (15 + 8, (4 * (24 + 250) + 24) / FATES);
        COMMIT_BYTES
            + u64::from(self.habits.counters) * counter
            + u64::from(self.habits.revise) * revisions
    }

    /// The id of what commit `number` puts in `conversation`.
    fn id(&self, number: u64, conversation: u64) -> u64 {
        let is_import = self.habits.revise && number % FATES >= FATES - 2;
        let time = if is_import { IDS / 10 - number } else { IDS / 10 + number };
        match self.habits.ids {
            Ids::Rising => time,
            Ids::Counted => time + seeded(conversation, 2).u64(..IDS / 2),
            Ids::Scattered => (u128::from(time) * 61_803_398_873 % u128::from(IDS)) as u64,
        }
    }

    fn messages(&self, seq: Seq) -> impl Iterator<Item = Message> {
        let number = if self.habits.overwrite { seq % self.window } else { seq };
        let mut rng = seeded(number, 0);
        (0..rng.usize(2..=5)).map(move |part| {
            let draw = rng.f64() * self.weights[self.weights.len() - 1];
            let shard = self.weights.partition_point(|&sum| sum < draw) as ShardId;
            let conversation = rng.u64(..self.conversations);
            let key = self.habits.keys.message(conversation, self.id(number, conversation), part);
            let revision = self.revisions().nth((seq % FATES) as usize).filter(|_| part == 0);
            let value_bytes = if part == 0 { LONGEST_VALUE } else { 40 };
            Message { shard, key: key.into(), seq, value_bytes, revision }
        })
    }

    /// What befalls the first few of every [`FATES`] commits' messages.
    fn revisions(&self) -> impl Iterator<Item = Revision> {
        let all = [(1000, true), (100, true), (4, true), (2, true), (3, false)];
        let revision = |(share, is_edit)| Revision { after: 1 + self.window / share, is_edit };
        all.map(revision).into_iter().filter(|_| self.habits.revise)
    }

    /// The commit that must become `seq`.
    pub fn commit(&self, seq: Seq) -> Commit {
        let mut commit = Commit::new();
        for (part, it) in self.messages(seq).enumerate() {
            if part == 0 && self.habits.counters {
                let key = [&it.key[..PREFIX_BYTES - 2], b"count"].concat();
                commit = commit.put(it.shard, key, value(seq, 8));
            }
            commit = commit.put(it.shard, it.key, value(seq, it.value_bytes));
        }
        for (fate, Revision { after, is_edit }) in (0..).zip(self.revisions()) {
            if seq > after && (seq - after) % FATES == fate {
                let old = self.messages(seq - after).next().expect("a commit has messages");
                commit = match is_edit {
                    true => commit.put(old.shard, old.key, value(seq, old.value_bytes)),
                    false => commit.delete(old.shard, old.key),
                };
            }
        }
        let expires = seq > self.window && seq.is_multiple_of(self.window / EXPIRIES);
        if expires && !self.habits.overwrite && !self.habits.keep {
            let shards = 0..self.weights.len() as ShardId;
            commit.ops.extend(shards.map(|shard| self.expiry(shard, seq - self.window)));
        }
        commit
    }

    fn expiry(&self, shard: ShardId, before_seq: Seq) -> Op {
        if self.habits.by_pattern {
            return Op::Expire { shard, pattern: "c/*/m/".into(), before_seq };
        }
        let (start, end) = ("c".into(), Some("d".into()));
        Op::DeleteRange { shard, start, end, before_seq: Some(before_seq) }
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
        let page =
            |limit| Scan::prefix(shard, self.key.slice(..PREFIX_BYTES)).reverse().limit(limit);
        let beside = || [&self.key[..], b"x"].concat().into();
        match ask {
            Ask::Get => Read::Get { shard, key: self.key.clone() },
            Ask::Absent => Read::Get { shard, key: beside() },
            Ask::Latest(limit) => Read::Scan(page(limit)),
            Ask::Earlier(limit) => Read::Scan(Scan { end: Some(beside()), ..page(limit) }),
        }
    }

    /// Its version as of `head`, unless it is deleted by then.
    fn version(&self, head: Seq) -> Option<Seq> {
        match self.revision.filter(|revision| self.seq + revision.after <= head) {
            Some(Revision { after, is_edit }) => is_edit.then_some(self.seq + after),
            None => Some(self.seq),
        }
    }

    /// Checks all that can be known of an answer.
    pub fn check(&self, ask: Ask, reads: &Reads) -> Result<()> {
        let version = self.version(reads.head.seq);
        let is_sound = match (ask, &reads.answers[..]) {
            (Ask::Get, [Answer::Value(found)]) => {
                let expected = version.map(|seq| (seq, value(seq, self.value_bytes)));
                found.as_ref().map(|found| (found.version, found.value.to_vec())) == expected
            }
            (Ask::Absent, [Answer::Value(None)]) => true,
            (Ask::Latest(limit) | Ask::Earlier(limit), [Answer::Page(Page { entries, .. })]) => {
                let is_intact = |item: &Item| item.value == value(item.version, item.value.len());
                let is_later = |item: &Item| item.key > self.key;
                let own = entries.iter().find(|item| item.key == self.key);
                entries.is_sorted_by(|left, right| left.key > right.key)
                    && entries.iter().all(is_intact)
                    && (own.map(|item| item.version) == version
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
