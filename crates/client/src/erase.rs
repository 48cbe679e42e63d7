//! The erasure of a group: its letters arrive, its keys are deleted, and its shards are compacted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use shardroot_wire::pb::{self, RangeState};
use tokio::time::{Instant, sleep};

use crate::{
    Cause, Client, Commit, CommitError, Error, Group, Position, Positions, Receipt, Result, ShardId,
};

const UNDER_WAY: &str = "letters from or to this group may still be on their way";
const PAUSE: Duration = Duration::from_millis(100);
/// How often a release is tried, as ranges move and leaders change.
const TRIES: u32 = 5;
/// How often it looks whether a move has ended.
const POLL: Duration = Duration::from_millis(250);

/// An erasure whose [commit](Commit::erasing) may be sent.
pub struct Erasure {
    client: Client,
    group: Group,
    drained: Result<Option<bool>>,
}

/// Where a group's values may lie.
pub struct Tour {
    /// Partitions, each with one of its shards or all.
    pub visits: BTreeSet<(u32, Option<ShardId>)>,
    /// Those of the group and of its senders.
    pub positions: Positions,
    /// A move's target is among them, which may have copied a key and not yet its delete.
    is_early: bool,
}

impl Client {
    /// Deletes every key of `group`, and removes the values from every copy's tables. They leave history
    /// and backups in their time, so no other group loses either. It needs the admin role. After an
    /// error some of that may be done: call it again.
    pub async fn erase(&self, group: &Group) -> Result<Receipt> {
        let erasure = self.begin_erasure(group).await?;
        let receipt = self.commit(Commit::erasing(group.clone())).await.map_err(|it| match it {
            CommitError::Invalid(why) => Error::Invalid(why),
            CommitError::Refused(Cause::Held, _) => Error::Invalid(it.to_string()),
            error => Error::Unavailable(error.to_string()),
        })?;
        erasure.finish().await.map(|_| receipt)
    }

    /// The part of [`erase`](Self::erase) before its commit. It changes nothing.
    pub async fn begin_erasure(&self, group: &Group) -> Result<Erasure> {
        self.group(group.clone()).locate().await?;
        match self.await_letters(group).await {
            Err(error @ (Error::Denied(_) | Error::Invalid(_))) => Err(error),
            // The keys go all the same, since that may be what makes room for the letters.
            drained => Ok(Erasure { client: self.clone(), group: group.clone(), drained }),
        }
    }

    /// Returns once each letter from or to `group` that was sent before now has arrived, or fails after a
    /// timeout in which none did. It says whether the group then had any key, if that is known.
    pub async fn await_letters(&self, group: &Group) -> Result<Option<bool>> {
        let (mut rest, mut has_keys) = (Positions::all(), None);
        // By partition, the `seq` that its letters count up to, and how far they had come.
        let (mut heard, mut stirred) = (BTreeMap::<u32, (u64, u64)>::new(), Instant::now());
        loop {
            let map = self.map().await.map_err(|it| after(UNDER_WAY, it))?;
            let asks = live(&map).into_iter().map(|at| {
                let up_to = heard.get(&at).map(|it| it.0);
                async move { (at, self.partition(at).drain(group, up_to).await) }
            });
            let mut causes = BTreeSet::new();
            for (at, reply) in join_all(asks).await {
                match reply {
                    Ok(reply) => {
                        rest = rest.without(&reply.positions.parse().unwrap_or_default());
                        has_keys = has_keys.max(reply.has_keys);
                        let now = (reply.up_to, reply.progress);
                        if heard.insert(at, now).is_some_and(|before| before != now) {
                            stirred = Instant::now();
                        }
                        causes.extend(reply.waiting.iter().map(|it| format!("those {it} wait")));
                    }
                    Err(error @ (Error::Denied(_) | Error::Invalid(_))) => return Err(error),
                    Err(error) => _ = causes.insert(format!("partition {at}: {error}")),
                }
            }
            if rest.is_empty() {
                return Ok(has_keys);
            }
            if stirred.elapsed() >= self.route().fleet.config.timeout {
                causes.extend(causes.is_empty().then(|| format!("no partition serves {rest}")));
                let why = format!("{UNDER_WAY}: {}", Vec::from_iter(causes).join("; "));
                return Err(Error::Unavailable(why));
            }
            sleep(PAUSE).await;
        }
    }

    /// Has their senders delete those that have arrived: now, or in their time if `group` `is_erased`. It
    /// gives the positions of all who ever wrote to it.
    pub async fn release_letters(&self, group: &Group, is_erased: bool) -> Result<Positions> {
        let request = pb::ReleaseRequest { group: group.name.clone(), is_erased, ..<_>::default() };
        let senders = self.release_everywhere(&request).await?;
        if !is_erased {
            self.release_everywhere(&pb::ReleaseRequest { converts_marks: true, ..request })
                .await?;
        }
        Ok(senders)
    }

    /// The shards that serve `group`, and those of its `senders`' outboxes, once no move is copying them
    /// or its time is up. One that `purges` takes the whole pool, since nothing records which partitions
    /// once had a copy.
    pub async fn tour(&self, group: &Group, senders: &Positions, purges: bool) -> Result<Tour> {
        let (position, began) = (Position::of(&group.name), Instant::now());
        loop {
            let (mut visits, mut is_early) = (BTreeSet::new(), false);
            for partition in self.map().await?.created() {
                let list = self.partition(partition).ranges(false).await?;
                if purges {
                    visits.extend((!list.plain).then_some((partition, None)));
                    continue;
                }
                for range in list.ranges {
                    let positions: Positions =
                        range.positions.parse().map_err(|why: &str| Error::Failed(why.into()))?;
                    // Outboxes lie in a copy's first shard.
                    let first = u32::from(positions.overlaps(senders));
                    let shards = if positions.contains(position) { range.shards } else { first };
                    is_early |= shards > 0 && range.state() == RangeState::Incoming;
                    visits.extend((0..shards).map(|it| (partition, Some(range.first_shard + it))));
                }
            }
            if !is_early || began.elapsed() >= self.route().fleet.config.timeout {
                let positions = Positions::from_iter([senders, &position.into()]);
                return Ok(Tour { visits, positions, is_early });
            }
            sleep(POLL).await;
        }
    }

    async fn release_everywhere(&self, request: &pb::ReleaseRequest) -> Result<Positions> {
        let (mut rest, mut senders, mut cause) = (Positions::all(), Positions::default(), None);
        for tried in 0..TRIES {
            sleep(PAUSE * tried * tried).await;
            let live = live(&self.map().await?).into_iter();
            let asks =
                live.map(|at| async move { self.partition(at).release(request.clone()).await });
            for reply in join_all(asks).await {
                match reply {
                    Ok(pb::Released { held_by: Some(why), .. }) => {
                        return Err(Error::Unavailable(why));
                    }
                    Ok(reply) => {
                        rest = rest.without(&reply.positions.parse().unwrap_or_default());
                        senders.add(&reply.senders.iter().map(|&it| it..it + 1).collect());
                    }
                    Err(error) => cause = Some(error.to_string()),
                }
            }
            if rest.is_empty() {
                return Ok(senders);
            }
        }
        let cause = cause.unwrap_or_else(|| format!("no partition serves {rest}"));
        Err(Error::Unavailable(format!("letters from or to this group may still be kept: {cause}")))
    }
}

impl Erasure {
    /// Whether the group had any key, unless its node could not say.
    pub fn has_keys(&self) -> Option<bool> {
        self.drained.clone().ok().flatten()
    }

    /// The part after the commit. It gives the address and the report of each copy, for each shard.
    pub async fn finish(self) -> Result<Vec<(String, pb::CompactResponse)>> {
        let Self { client, group, drained } = self;
        drained.map_err(|it| {
            after("its keys are deleted, but more may arrive: run `erase` again", it)
        })?;
        let compacted = async {
            let senders = client.release_letters(&group, true).await?;
            let (tour, mut reports) = (client.tour(&group, &senders, false).await?, Vec::new());
            for &(partition, shard) in &tour.visits {
                let client = client.partition(partition);
                // Observers go on to its root, and let go of the one that has the values.
                client
                    .commit(Commit::new())
                    .await
                    .map_err(|it| Error::Unavailable(it.to_string()))?;
                reports.extend(client.compact_for(shard, Some(&tour.positions)).await?);
            }
            tour.check(reports.iter().flat_map(|it| &it.1.held_by))?;
            Ok(reports)
        };
        let what = "its keys are deleted, but not yet gone from disk: run `compact --group`";
        compacted.await.map_err(|it| after(what, it))
    }
}

impl Tour {
    /// Fails unless all that its copies' values are `held_by` lets go by itself.
    pub fn check<'a>(&self, mut held_by: impl Iterator<Item = &'a String>) -> Result<()> {
        // A lone node logs no order that it could carry out later.
        let why = if held_by.any(|it| it.starts_with("copy:")) {
            "a copy was not compacted, and keeps the values: bring it back first"
        } else if self.is_early {
            "a move's target may keep the values: let it end, or cancel it, first"
        } else {
            return Ok(());
        };
        Err(Error::Unavailable(why.into()))
    }
}

fn live(map: &pb::PartitionMap) -> Vec<u32> {
    map.partitions.iter().filter(|it| it.version > 0).map(|it| it.id).collect()
}

/// Says how far it had come. A second try can go on from there.
fn after(what: &str, error: Error) -> Error {
    match error {
        Error::Denied(_) => error,
        _ => Error::Unavailable(format!("{what}: {error}")),
    }
}
