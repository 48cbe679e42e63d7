//! The peers, as targets of the load generator. Each keeps a key as its shard's number, then the
//! key itself.

mod etcd;
mod grouped;
mod postgres;
pub mod rocks;
mod servers;
mod valkey;

use std::path::Path;

use anyhow::Result;
use shardroot_load::{Reply, Session, Target};
use shardroot_store::{Answer, Bytes, Commit, Op, Read, Receipt, Root, ShardId, Versioned};

pub use self::servers::Process;

/// The peers have neither `seq` nor root to put in a receipt.
const SAVED: Receipt =
    Receipt { seq: 0, root: Root([0; 32]), root_seq: 0, ahead: shardroot_store::Ahead::None };

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Peer {
    Rocksdb,
    Postgres,
    Valkey,
    Etcd,
    /// Answers each commit at once and keeps nothing: what the generator itself costs
    Nothing,
}

/// How the caller groups commits. Each peer's default is the best that `journal/figures/peers.md`
/// found.
#[derive(Default, clap::Args)]
pub struct Tuning {
    /// Threads or connections that write
    #[arg(long)]
    writers: Option<usize>,
    /// The most commits that one of them writes at once
    #[arg(long)]
    group: Option<usize>,
    /// Connections that read from PostgreSQL
    #[arg(long)]
    readers: Option<usize>,
    /// Hold each PostgreSQL server to this many cores, and the load to the rest
    #[arg(long)]
    cores: Option<usize>,
    /// Read from PostgreSQL's standbys. Each commit then waits until both have applied it
    #[arg(long)]
    standby_reads: bool,
    /// More settings for RocksDB or PostgreSQL, as NAME=VALUE;NAME=VALUE
    #[arg(long, default_value = "")]
    options: String,
    /// What RocksDB's flushes and compaction may write for each commit
    #[arg(long)]
    background_bytes: Option<f64>,
    /// RocksDB's `unordered_write`, under which a reader can see part of a commit
    #[arg(long)]
    unordered: bool,
}

struct Nothing;

impl Peer {
    /// Starts it, tuned for `rate` commits a second. At the peak that is infinite.
    pub fn start(self, dir: &Path, tuning: &Tuning, rate: f64) -> Result<Box<dyn Target>> {
        Ok(match self {
            Self::Rocksdb => {
                let db = rocks::open(dir, rocks::Use::Commits { rate, tuning })?;
                Box::new(rocks::start(db, tuning.or(writers_for(2.0 * rate, 8), 64), 8))
            }
            Self::Postgres => Box::new(postgres::start(dir, tuning, rate)?),
            Self::Valkey => Box::new(valkey::start(dir, tuning.or(writers_for(rate, 16), 2048))?),
            Self::Etcd => {
                Box::new(etcd::start(dir, tuning.or(if rate > 2500.0 { 16 } else { 4 }, 64))?)
            }
            Self::Nothing => Box::new(Nothing),
        })
    }
}

impl Tuning {
    fn or(&self, writers: usize, group: usize) -> (usize, usize) {
        (self.writers.unwrap_or(writers), self.group.unwrap_or(group))
    }
}

/// More writers raise the peak, and cost CPU below it.
fn writers_for(rate: f64, fewest: usize) -> usize {
    ((rate / 12_500.0) as usize).clamp(fewest, 64)
}

fn flat_key(shard: ShardId, key: &[u8]) -> Vec<u8> {
    [&(shard as u16).to_be_bytes(), key].concat()
}

/// A commit's puts. The comparison uses only workloads that every peer can run.
fn puts(commit: &Commit) -> impl Iterator<Item = (Vec<u8>, &Bytes)> {
    assert!(commit.conditions.is_empty(), "the peers take only unconditional commits");
    commit.ops.iter().map(|op| match op {
        Op::Put { shard, key, value } => (flat_key(*shard, key), value),
        other => panic!("the peers take only puts, not {other:?}"),
    })
}

/// Answers gets through `get`, for a peer that has no scans here.
fn gets(
    reads: &[Read],
    mut get: impl FnMut(Vec<u8>) -> Result<Option<Vec<u8>>>,
) -> Result<Vec<Answer>, String> {
    let answer = |read: &Read| match read {
        Read::Get { shard, key } => {
            get(flat_key(*shard, key)).map(found).map_err(|e| e.to_string())
        }
        Read::Scan(_) => Err("this peer runs no scans: give --scans 0".into()),
    };
    reads.iter().map(answer).collect()
}

fn found(value: Option<Vec<u8>>) -> Answer {
    Answer::Value(value.map(|value| Versioned { value: value.into(), version: 0 }))
}

impl Target for Nothing {
    fn session(&self) -> Box<dyn Session> {
        Box::new(Nothing)
    }

    fn numbers_commits(&self) -> bool {
        false
    }
}

impl Session for Nothing {
    fn commit(&mut self, commit: Commit, reply: Reply) {
        std::hint::black_box(commit);
        reply.commit(Ok(SAVED));
    }

    fn read(&mut self, _: Vec<Read>, reply: Reply) {
        reply.reads(Err("nothing is kept, so nothing can be read"));
    }
}
