//! All that the rules need of the world: calls to partitions, a clock and random numbers.
//!
//! A call is linearizable, and one that fails as unavailable may still take effect, at any later time.
//! The rules keep nothing between calls that they could not read again.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shardroot_types::{
    Answer, Change, Commit, Condition, DEEDS_SHARD, Expect, Op, Origin, Read, Reads, Scan, Seq,
    ShardId,
};

use crate::keys::{self, Copy};
pub use crate::numbers::{Bookmark, NumberPage};
use crate::records::{self, HOLD, PARTS, Saved, Site, Survey};
use crate::{Ages, Positions, Spread, Weights};

/// The catalogue's number among the partitions.
pub const CATALOGUE: u32 = u32::MAX;

/// The result of a call, or of a step.
pub type Result<T, E = Fault> = std::result::Result<T, E>;

/// A cluster, as one of its nodes reaches it.
#[expect(async_fn_in_trait, reason = "each user knows its own futures")]
pub trait Fleet {
    /// A new copy gets a shard for each so many bytes.
    const SHARD_BYTES: u64 = 1_000_000_000;

    /// Asks the leader of `partition`, and gives its store and epoch with the reply.
    async fn call(&self, partition: u32, call: Call) -> Result<(Origin, Reply)>;

    /// Every partition but the catalogue, plain ones too, in order.
    fn partitions(&self) -> Vec<u32>;

    /// The highest generation of any partition. Each restore of the cluster raises it.
    fn generation(&self) -> u64 {
        0
    }

    /// The highest `seq` that the backups had when the cluster was last restored, even to before that.
    fn backed_up_seq(&self) -> shardroot_types::Seq {
        0
    }

    /// A level that the cluster has reached.
    fn level(&self) -> shardroot_types::Level {
        shardroot_types::Level::LOWEST
    }

    /// Whether this node is of `partition`, and callers' commits there wait for a second copy.
    fn awaits_copy(&self, _partition: u32) -> bool {
        false
    }

    /// A monotonic time.
    fn now(&self) -> Duration;

    /// Waits.
    async fn sleep(&self, span: Duration);

    /// Does long `work` where it holds up nothing else, such as the letters and timers of the same node.
    async fn aside<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        work()
    }

    /// A random number.
    fn random(&self) -> u64;
}

/// Work on this many operations is done [aside](Fleet::aside). One change may have hundreds of thousands.
pub const MANY_OPS: usize = 1024;

/// Why a call or a step failed, sorted by what to do next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Fault {
    /// Try again later.
    #[error("{0}")]
    Unavailable(String),
    /// What it rested on has changed. Look again.
    #[error("{0}")]
    Changed(String),
    /// To try again will not help.
    #[error("{0}")]
    Refused(String),
    /// That partition is not in the pool.
    #[error("partition {0} is plain, and holds no groups: give one that was made with --groups")]
    Plain(u32),
}

/// A request to one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// In any other store or epoch it fails as changed, and does nothing.
    pub origin: Option<Origin>,
    /// What it asks.
    pub ask: Ask,
}

/// What a [`Call`] asks. Each has the [`Reply`] of its name.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' docs cover their fields")]
pub enum Ask {
    /// Reads at one root.
    Read(Vec<Read>),
    /// A commit, and what it does to a copy's clients.
    Commit { conditions: Vec<Condition>, ops: Vec<Op>, carry: Carry },
    /// The next changes to `positions` of `copy`.
    Changes { after: Seq, copy: Copy, positions: Positions },
    /// What has changed of the clients of copy `from`, for copy `to`.
    Clients { from: u32, to: u32, after: Seq },
    /// How old the store's commits are.
    Ages,
    /// The size of these shards, and of the store's free space.
    Room(Range<ShardId>),
    /// The last commit that is on a sound disk of every replica, in any scheduled backup, and this old.
    Secured(Duration),
    /// A sum of the keys in `span`, in all shards of `copy`, or of about the first `budget` bytes.
    Digest { copy: Copy, span: Scan, budget: Option<usize> },
    /// The catalogue's records, but for the listings of stores with none of these. Its reply is a read's.
    Listings(Positions),
    /// Whether commits wait for room there, or a replica lags.
    Strained,
    /// Where the bytes of a copy lie.
    Spread(Copy),
    /// Its ranges, which `rest` so long after a move. Those over `large` bytes come with their spreads.
    Weigh { rest: Duration, large: u64 },
    /// No release that is heard asks this. It keeps the later ones' places in the encoding.
    Unused,
    /// The shards with damage that no peer can repair.
    Damaged,
    /// Has `senders` deliver again what `receivers` lack, since a lone node that may have gone back has begun this `run`.
    /// That goes too for receivers that have left its partition, `of`, since they had their letters.
    Recall { of: u32, run: u64, senders: Positions, receivers: Positions },
    /// Whether a lone node of 0.5.0 may have had any of its ranges, and gone back unnoticed.
    WasLone,
    /// Up to `limit` of the highest numbers that prefixes have had in `positions` of `copy`.
    Numbers { copy: Copy, positions: Positions, from: Bookmark, limit: u16 },
    /// The sound shards of a copy in which a prefix may have had a number above the `seq`.
    Ahead(Copy),
    /// The time on a copy's clock, unless no timer has started its partition's.
    Clock(Copy),
    /// Several commits, which are queued in this order and judged one by one.
    Commits(Vec<(Vec<Condition>, Vec<Op>)>),
    /// The last commit that is in any scheduled backup. Its reply is that of `Secured`.
    BackedUp,
}

impl Ask {
    /// The conditions and the operations of each commit that it asks for.
    pub fn commits(&self) -> Vec<(&[Condition], &[Op])> {
        match self {
            Self::Commit { conditions, ops, .. } => vec![(conditions, ops)],
            Self::Commits(all) => all.iter().map(|it| (&it.0[..], &it.1[..])).collect(),
            _ => Vec::new(),
        }
    }

    /// Whether it asks for any commit.
    pub fn writes(&self) -> bool {
        matches!(self, Self::Commit { .. } | Self::Commits(_))
    }

    /// Whether it changes or times callers' keys in a served range, as a letter's delivery does.
    pub fn is_delivery(&self) -> bool {
        // A timer is among its group's own keys.
        let is_callers = |op: &Op| {
            matches!(op, Op::PutWith { .. })
                || keys::of_op(op).is_some_and(|(_, key)| keys::lane_of(key).is_some())
        };
        self.commits()
            .into_iter()
            .any(|(conditions, ops)| rests_on_deed(conditions) && ops.iter().any(is_callers))
    }

    /// Whether it rests on a deed, sizes up a move's source, or changes a part and is no reconcile's verdict.
    pub fn is_step(&self) -> bool {
        let is_step = |(conditions, ops): (_, &[Op])| {
            let keys = || {
                ops.iter().filter_map(keys::of_op).filter(|it| it.0 == DEEDS_SHARD).map(|it| it.1)
            };
            rests_on_deed(conditions)
                || (keys().any(|key| key.starts_with(PARTS.as_bytes()))
                    && keys().all(|key| key != HOLD))
        };
        self.commits().into_iter().any(is_step)
            || matches!(self, Self::Room(shards) if !shards.is_empty())
    }
}

fn rests_on_deed(conditions: &[Condition]) -> bool {
    conditions.iter().any(|it| matches!(it.expect, Expect::Tenure(_)))
}

/// What a commit does to the table of clients.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Carry {
    /// Nothing.
    Nothing,
    /// It takes over a piece that another copy gave.
    Clients(Bytes),
    /// It forgets this copy's.
    Forget(u32),
}

/// The answer to the [`Ask`] of the same name.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "`Ask` has them")]
pub enum Reply {
    Read(Reads),
    Commit(Seq),
    /// There are no others up to `reached`.
    Changes {
        changes: Vec<Change>,
        reached: Seq,
    },
    /// They hold at `seq`.
    Clients {
        seq: Seq,
        pieces: Vec<Bytes>,
    },
    Ages(Ages),
    Room(Room),
    Secured(Seq),
    Digest(Digest),
    Strained(bool),
    Spread(Spread),
    Weigh(Box<Weights>),
    /// It is never given, and keeps the place of those that follow.
    Unused,
    Damaged(Vec<ShardId>),
    /// Some of the senders, each with the receivers that they have yet to do it for.
    Recall(Vec<[Positions; 2]>),
    WasLone(bool),
    Numbers(NumberPage),
    Ahead(Vec<ShardId>),
    Clock(Option<u64>),
    Commits(Vec<Result<Seq>>),
}

/// See [`Ask::Digest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Digest {
    /// The `seq` that it was read at.
    pub root: Seq,
    /// Of the hashes of each key, value and version. It is the same in any copy.
    pub sum: u128,
    /// How much that covers.
    pub bytes: usize,
    /// Where it ended, if that is before the end of the span.
    pub cursor: Option<Bytes>,
}

/// See [`Ask::Room`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Room {
    /// In the shards that were named.
    pub bytes: u64,
    /// What commits may still fill.
    pub free: u64,
    /// The store's shard count.
    pub shards: u32,
}

/// The pool, through a [`Fleet`]. Any node may take any step, and several may at once.
pub struct Pool<F>(pub F);

/// Takes the reply that an ask must have.
macro_rules! reply {
    ($reply:expr, $pattern:pat => $value:expr) => {
        match $reply {
            $pattern => $value,
            _ => return Err($crate::Fault::Unavailable("a reply is of the wrong kind".into())),
        }
    };
}
pub(crate) use reply;

/// Makes all the `calls` at once. It lets each end, so that a failure cuts no other short.
pub(crate) async fn together<T>(
    calls: impl IntoIterator<Item = impl Future<Output = Result<T>>>,
) -> Result<Vec<T>> {
    futures_util::future::join_all(calls).await.into_iter().collect()
}

impl<F: Fleet> Pool<F> {
    /// What `partition` holds now.
    pub async fn survey(&self, partition: u32) -> Result<Survey> {
        let (origin, reads) = self.read(partition, None, vec![Read::Scan(Survey::scan())]).await?;
        Ok(Survey::of(Site { partition, origin }, &reads)?)
    }

    /// The same for each pooled partition. All must answer.
    pub(crate) async fn survey_all(&self) -> Result<Vec<Survey>> {
        let mut surveys = Vec::new();
        for partition in self.0.partitions() {
            match self.survey(partition).await {
                Err(Fault::Plain(_)) => {}
                survey => surveys.push(survey?),
            }
        }
        Ok(surveys)
    }

    pub(crate) async fn ask(&self, site: Site, ask: Ask) -> Result<Reply> {
        Ok(self.0.call(site.partition, Call { origin: Some(site.origin), ask }).await?.1)
    }

    pub(crate) async fn read(
        &self,
        partition: u32,
        origin: Option<Origin>,
        reads: Vec<Read>,
    ) -> Result<(Origin, Reads)> {
        let (origin, reply) =
            self.0.call(partition, Call { origin, ask: Ask::Read(reads) }).await?;
        Ok((origin, reply!(reply, Reply::Read(reads) => reads)))
    }

    /// The record at `key`, and the store that it was read in.
    pub(crate) async fn record<T: DeserializeOwned>(
        &self,
        partition: u32,
        key: Bytes,
    ) -> Result<(Site, Option<Saved<T>>)> {
        let get = vec![Read::Get { shard: DEEDS_SHARD, key }];
        let (origin, mut reads) = self.read(partition, None, get).await?;
        let found = reply!(reads.answers.pop(), Some(Answer::Value(found)) => found);
        let saved = found.map(|it| records::saved(&it.value, it.version)).transpose()?;
        Ok((Site { partition, origin }, saved))
    }

    pub(crate) async fn room(&self, site: Site, shards: Range<ShardId>) -> Result<Room> {
        Ok(reply!(self.ask(site, Ask::Room(shards)).await?, Reply::Room(room) => room))
    }

    /// See [`Ask::Damaged`]. A store that does not say has none.
    pub(crate) async fn damaged(&self, site: Site) -> Vec<ShardId> {
        match self.ask(site, Ask::Damaged).await {
            Ok(Reply::Damaged(shards)) => shards,
            _ => Vec::new(),
        }
    }

    /// See [`Ask::Secured`].
    pub async fn secured(&self, site: Site, age: Duration) -> Result<Seq> {
        Ok(reply!(self.ask(site, Ask::Secured(age)).await?, Reply::Secured(seq) => seq))
    }

    /// Those of the versions in `copy`.
    pub(crate) async fn ages(&self, site: Site, copy: Copy) -> Result<Ages> {
        let (_, came) = self.record(site.partition, records::ages_key(copy)).await?;
        let own = reply!(self.ask(site, Ask::Ages).await?, Reply::Ages(ages) => ages);
        Ok(own.of_copy(came.as_ref()))
    }

    /// Has the leader of `site` save `commit`.
    pub async fn commit(&self, site: Site, commit: Commit, carry: Carry) -> Result<Seq> {
        let ask = Ask::Commit { conditions: commit.conditions, ops: commit.ops, carry };
        Ok(reply!(self.ask(site, ask).await?, Reply::Commit(seq) => seq))
    }

    /// Takes a step of a move, in the store that `survey` is of. A held store takes none.
    pub(crate) async fn step(&self, survey: &Survey, commit: Commit, carry: Carry) -> Result<Seq> {
        survey.check_settled()?;
        self.commit(survey.site, commit.when(DEEDS_SHARD, HOLD, Expect::Absent), carry).await
    }
}

impl From<shardroot_types::Error> for Fault {
    fn from(error: shardroot_types::Error) -> Self {
        use shardroot_types::Error::{Invalid, TooOld};
        match error {
            Invalid(_) | TooOld { .. } => Self::Refused(error.to_string()),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}
