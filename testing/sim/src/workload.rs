//! Seeded commits and reads over so few keys that they keep meeting one another.

use std::time::Duration;

use fastrand::Rng;
use shardroot_store::observer::Change;
use shardroot_store::{Bytes, Commit, DEEDS_SHARD, Expect, Op, Read, Scan, Seq, ShardId};

const PATTERNS: [&str; 5] = ["*/1", "log/*/", "key/*", "*", "*/*/0"];
/// An age that no run reaches, so that the store makes no commit of its own.
const NEVER: Duration = Duration::from_secs(1 << 40);

/// Draws valid commits and reads. Set its fields to change the mix.
#[derive(Clone, Debug)]
pub struct Workload {
    rng: Rng,
    drawn: u64,
    /// It uses the shards below this, the low ones most.
    pub shards: u32,
    /// How many plain keys each shard can have.
    pub keys: u32,
    /// Most values are under 60 bytes. One in eight is up to this long.
    pub long_value_bytes: usize,
    /// The shard that takes another store's commits, and that store's last `seq`.
    source: Option<(ShardId, Seq)>,
}

impl Workload {
    /// A workload for a store of `shards` shards.
    pub fn new(seed: u64, shards: u32) -> Self {
        Self {
            rng: Rng::with_seed(seed),
            drawn: 0,
            shards,
            keys: 12,
            long_value_bytes: 1500,
            source: None,
        }
    }

    /// From now on its last shard takes only the replayed commits of another store, whose `seq`s are
    /// now behind and now far ahead. Those must be sent in order. Commits also name and end tenures.
    pub fn start_moves(&mut self) {
        self.shards -= 1;
        self.source = Some((self.shards, 0));
    }

    fn with_move(
        &mut self,
        mut commit: Commit,
        (shard, last): (ShardId, Seq),
        near: Seq,
    ) -> Commit {
        match self.rng.u8(..4) {
            0 => commit = commit.put(DEEDS_SHARD, "deed", ""),
            1 => commit = commit.under("deed", near.saturating_sub(self.rng.u64(..3))),
            _ => {}
        }
        if self.rng.bool() {
            return commit;
        }
        let seq = match self.rng.u8(..12) {
            0 => last.max(near) + (1 << self.rng.u32(..37)),
            1 | 2 => last.max(near) + self.rng.u64(1..20),
            _ => last + 1,
        };
        self.source = Some((shard, seq));
        let ops = (0..self.rng.usize(1..8)).filter_map(|_| match self.op(0, seq) {
            Op::Put { key, value, .. } => Some(Op::Put { shard, key, value }),
            Op::Delete { key, .. } => Some(Op::Delete { shard, key }),
            Op::DeleteRange { start, end, before_seq, .. } => {
                Some(Op::DeleteRange { shard, start, end, before_seq })
            }
            Op::Expire { pattern, before_seq, .. } => {
                Some(Op::Expire { shard, pattern, before_seq })
            }
            _ => None,
        });
        commit.replay(&Change { seq, wall_micros: 0, ops: ops.collect() })
    }

    /// Two to five puts of values never used before. It always takes a `seq`.
    pub fn puts(&mut self) -> Commit {
        (0..self.rng.usize(2..=5))
            .fold(Commit::new(), |commit, _| commit.put(self.shard(), self.key(), self.value()))
    }

    /// Any mix of operations and conditions, with no identity. It may conflict, or change nothing.
    /// Versions in it are drawn from just below `near`.
    pub fn commit(&mut self, near: Seq) -> Commit {
        let mut commit = Commit { skip_unchanged: self.rng.u8(..8) == 0, ..Commit::new() };
        let count = if self.rng.u8(..25) == 0 { 0 } else { self.rng.usize(1..=5) };
        commit.ops = (0..count).map(|position| self.op(position, near)).collect();
        while self.rng.u8(..6) == 0 {
            let expect = match self.rng.u8(..6) {
                0 | 1 => Expect::Absent,
                2 | 3 => Expect::Present,
                4 => Expect::Version(self.version(near)),
                _ => Expect::Value("same".into()),
            };
            commit = commit.when(self.shard(), self.key(), expect);
        }
        match self.source {
            Some(source) => self.with_move(commit, source, near),
            None => commit,
        }
    }

    /// A get or a scan.
    pub fn read(&mut self) -> Read {
        let moved = self.source.filter(|_| self.rng.bool());
        let shard = moved.map_or_else(|| self.shard(), |(shard, _)| shard);
        if self.rng.bool() {
            return Read::Get { shard, key: self.key() };
        }
        let (start, end) = self.range();
        let limit = if self.rng.bool() { self.rng.usize(1..6) } else { usize::MAX };
        Read::Scan(Scan { start, end, limit, reverse: self.rng.bool(), ..Scan::all(shard) })
    }

    fn op(&mut self, position: usize, near: Seq) -> Op {
        let shard = self.shard();
        match self.rng.u8(..42) {
            0..20 => Op::Put { shard, key: self.key(), value: self.value() },
            20..23 => Op::Put { shard, key: self.key(), value: "same".into() },
            23 => Op::Put { shard, key: self.key(), value: Bytes::new() },
            24..29 => Op::Delete { shard, key: self.key() },
            29..31 => {
                let (start, end) = self.range();
                let before_seq = self.rng.bool().then(|| self.version(near));
                let pattern = PATTERNS[self.drawn as usize / 4 % PATTERNS.len()].into();
                match (self.drawn % 4, before_seq) {
                    (0 | 1, Some(before_seq)) => Op::Expire { shard, pattern, before_seq },
                    (0, None) => Op::SetRetention { pattern, after: end.and(Some(NEVER)) },
                    _ => Op::DeleteRange { shard, start, end, before_seq },
                }
            }
            31..35 => {
                let key = format!("count/{}", self.rng.u8(..2)).into();
                Op::Add { shard, key, by: self.rng.i64(-5..20) }
            }
            35 => Op::Add { shard, key: self.key(), by: 1 },
            40 => Op::Put { shard, key: self.numbered_key(near), value: self.value() },
            41 => Op::Delete { shard, key: self.numbered_key(near) },
            _ => {
                Op::Append { shard, prefix: format!("log/{position}/").into(), value: self.value() }
            }
        }
    }

    fn shard(&mut self) -> ShardId {
        let bound = self.rng.u32(1..=self.shards);
        self.rng.u32(..bound)
    }

    fn key(&mut self) -> Bytes {
        match self.rng.u32(..self.keys) {
            0 => Bytes::new(),
            1 => Bytes::from_static(b"key/\xff\x00"),
            number => format!("key/{number}").into(),
        }
    }

    /// A key where appends go, mostly of their form, with a number that may still be ahead.
    fn numbered_key(&mut self, near: Seq) -> Bytes {
        let (position, number) = (self.rng.u8(..3), near + self.rng.u64(..60));
        let digits = format!("{number:020}");
        match self.rng.u8(..8) {
            0 => format!("log/{position}/{digits}0"),
            1 => format!("log/{position}/{}", &digits[..19]),
            2 => format!("log/{position}/{}x", &digits[..19]),
            _ => format!("log/{position}/{digits}"),
        }
        .into()
    }

    fn range(&mut self) -> (Bytes, Option<Bytes>) {
        let mut bounds = [self.key(), self.key()];
        bounds.sort();
        let [start, end] = bounds;
        (start, (self.rng.u8(..4) > 0).then_some(end))
    }

    fn version(&mut self, near: Seq) -> Seq {
        (near + 2).saturating_sub(self.rng.u64(..12))
    }

    fn value(&mut self) -> Bytes {
        self.drawn += 1;
        let mut value = format!("<{}>", self.drawn).into_bytes();
        let most = if self.rng.u8(..8) == 0 { self.long_value_bytes } else { 50 };
        let start = value.len();
        value.resize(start + self.rng.usize(..=most), 0);
        // Runs of zeros look like holes, and like the end of a log.
        if self.rng.u8(..8) > 0 {
            self.rng.fill(&mut value[start..]);
        }
        value.into()
    }
}
