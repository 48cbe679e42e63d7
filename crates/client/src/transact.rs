//! Read, decide and commit, again and again until nothing that was read has changed.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use shardroot_types::ALL_LANES;
use tokio::time::{Instant, sleep};

use crate::{
    Bytes, Cause, Client, Commit, CommitError, Condition, Error, Expect, Group, Op, Receipt,
    Result, ShardId, Versioned,
};

/// A pause is drawn from up to the time spent so far, so it grows as contention lasts.
const PAUSES: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(50)];
const OWN_ID: &str = "a transaction's commit takes no identity, since its retry would lack the reads' \
                      conditions: give those with `when`, and send it with `attempt`";
const OTHER_GROUP: &str = "a transaction's commit must be of the group that `transact` was given";

/// One try of [`Client::transact`].
pub struct Transaction {
    client: Client,
    group: Option<Group>,
    /// One for each read.
    guards: Vec<Condition>,
}

/// Judges how a try ended.
pub(crate) struct Referee {
    reads: usize,
    has_effects: bool,
    spent: Duration,
    timeout: Duration,
}

impl Client {
    /// Saves the commit that `body` gives, if no key that it has read has changed since. Otherwise
    /// it runs `body` again, until [`Config::timeout`](crate::Config::timeout). An error of `body`
    /// counts only if its reads still hold, since it may have seen them at different roots.
    ///
    /// The commit's lanes are those of [`Transaction::lane`], or with [`Commit::in_group`] that group's,
    /// which must have the same name.
    ///
    /// The commit may have no identity, since a retry under that would lack the reads' conditions. To
    /// settle an *unknown* one, read the keys, or write those conditions yourself with [`Commit::when`].
    ///
    /// ```no_run
    /// # use shardroot_client::{Client, Commit, Group};
    /// # async fn example(client: Client) -> Result<(), Box<dyn std::error::Error>> {
    /// let shout = async |it: &mut shardroot_client::Transaction| {
    ///     let chat = it.lane("c/9");
    ///     let title = it.get(chat, "title").await?.ok_or("no such chat")?;
    ///     Ok::<_, Box<dyn std::error::Error>>(Commit::new().put(chat, "title", title.value.to_ascii_uppercase()))
    /// };
    /// client.transact(Some(Group::new("acme")), shout).await?;
    /// # Ok(())
    /// # }
    /// ```
    pub async fn transact<E: From<CommitError>>(
        &self,
        group: Option<Group>,
        mut body: impl AsyncFnMut(&mut Transaction) -> Result<Commit, E>,
    ) -> Result<Receipt, E> {
        let began = Instant::now();
        loop {
            let mut run =
                Transaction { client: self.clone(), group: group.clone(), guards: vec![] };
            let (commit, failure) = match body(&mut run).await {
                Ok(commit) if commit.id.is_some() => {
                    return Err(CommitError::Invalid(OWN_ID.into()).into());
                }
                Ok(commit) => (commit, None),
                Err(failure) if run.guards.is_empty() => return Err(failure),
                Err(failure) => (Commit::new(), Some(failure)),
            };
            let mut commit = run.adopt(commit).map_err(CommitError::Invalid)?;
            let referee = Referee::new(self, &commit, run.guards.len(), began.elapsed());
            commit.conditions.splice(..0, run.guards);
            match self.commit(commit).await {
                Ok(receipt) => return failure.map_or(Ok(receipt), Err),
                Err(error) => {
                    sleep(referee.pause_after(&error).ok_or_else(|| referee.verdict(error))?).await
                }
            }
        }
    }
}

impl Transaction {
    /// The number that stands for a lane of its group, here and in the commit.
    ///
    /// # Panics
    /// If it has no group.
    pub fn lane(&mut self, name: impl Into<Bytes>) -> ShardId {
        self.group.as_mut().expect("only a group has lanes").lane(name)
    }

    /// Reads one key, which must then stay as it is until the commit.
    pub async fn get(
        &mut self,
        shard: ShardId,
        key: impl Into<Bytes>,
    ) -> Result<Option<Versioned>, Error> {
        let key = key.into();
        let found = match self.group.clone() {
            Some(group) => self.client.group(group).get(shard, key.clone()).await?,
            None => self.client.get(shard, key.clone()).await?,
        };
        let expect = found.as_ref().map_or(Expect::Absent, |it| Expect::Version(it.version));
        self.guards.push(Condition { shard, key, expect });
        Ok(found)
    }

    /// Gives `commit` a group in which both its own numbers and the guards' stand for what they did.
    fn adopt(&mut self, mut commit: Commit) -> Result<Commit, String> {
        let (read, mut own) = match (self.group.take(), commit.group.take()) {
            (read, None) => return Ok(read.into_iter().fold(commit, Commit::in_group)),
            (Some(read), Some(own)) if read.name == own.name => (read, *own),
            _ => return Err(OTHER_GROUP.into()),
        };
        if read.lanes.starts_with(&own.lanes) {
            return Ok(commit.in_group(read));
        }
        // A number that stands for no lane must not come to stand for a guard's.
        let of_op =
            |op: &Op| if let Op::Backdate { of_shard, .. } = op { *of_shard } else { op.shard() };
        let mut used =
            commit.ops.iter().map(of_op).chain(commit.conditions.iter().map(|it| it.shard));
        if let Some(lane) = used.find(|&it| it != ALL_LANES && own.lane_name(it).is_none()) {
            return Err(format!(
                "lane {lane} is out of range: the group lists {}",
                own.lanes.len()
            ));
        }
        for guard in &mut self.guards {
            guard.shard = own.number_of(read.lane_name(guard.shard).expect("it was read").clone());
        }
        Ok(commit.in_group(own))
    }
}

impl Referee {
    /// The first conditions of `commit` guard its `reads`. So one of the caller's own fails only if it
    /// was made from reads that still hold.
    pub fn new(client: &Client, commit: &Commit, reads: usize, spent: Duration) -> Self {
        let has_effects = commit.parts() > commit.conditions.len();
        Self { reads, has_effects, spent, timeout: client.route().fleet.config.timeout }
    }

    /// What the caller is told of the `error` that ends its transaction. A try with no operations can
    /// apply nothing. So it is never *unknown*, which would ask for what a failed body left to be sent.
    pub fn verdict(&self, error: CommitError) -> CommitError {
        match error {
            CommitError::Unknown(cause, why) if !self.has_effects => {
                CommitError::Refused(cause, why)
            }
            error => error,
        }
    }

    /// How long to wait before the next try, if `error` calls for one.
    pub fn pause_after(&self, error: &CommitError) -> Option<Duration> {
        let is_outdated = |it: crate::Conflict| it.condition().is_some_and(|at| at < self.reads);
        // A conflict whose answer was lost with its leader comes back as this.
        let is_lost = matches!(error, CommitError::Refused(Cause::Superseded, _));
        let share = RandomState::new().hash_one(()) as f64 / u64::MAX as f64;
        let pause = self.spent.clamp(PAUSES[0], PAUSES[1]).mul_f64(share);
        ((is_lost || error.conflict().is_some_and(is_outdated)) && self.spent < self.timeout)
            .then_some(pause)
    }
}
