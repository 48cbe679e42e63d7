//! A pool, as the target of a load: `bench --groups`.
//!
//! Each conversation belongs to one group, and each shard that it would use becomes a lane.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use futures_util::future::join_all;
use shardroot_client::Client;
use shardroot_groups::{Position, Positions, keys};
use shardroot_load::{Reply, Session, Target, Usage};
use shardroot_store::{Bytes, Commit, Group, Outcome, Read, ShardId};
use shardroot_wire::pb::RangeState;
use tokio::sync::oneshot;

use crate::remote::{Remote, Roots, briefly, greeting, within_a_while};
use crate::runtime;

/// The shards that the load is made for.
pub const LANES: u32 = 4096;
/// A conversation's keys begin with so many hex digits that were drawn for it.
const DRAWN_DIGITS: usize = 8;
/// The names that are tried, in search of groups that one partition holds.
const NAMES: u32 = 1 << 24;
/// The busiest groups, whose partitions each client calls before the load begins.
const GREETED: usize = 256;

/// A client, and the names of the groups and lanes.
#[derive(Clone)]
pub struct Tenants {
    client: Client,
    /// The partition that held all the groups at the start, if one was chosen.
    home: Option<u32>,
    roots: Arc<Roots>,
    has_reads: bool,
    /// Of the groups, and of the lanes.
    names: Arc<[Vec<Bytes>; 2]>,
    /// A group of each of those partitions.
    greeted: Arc<[Bytes]>,
}

impl Tenants {
    pub fn new(remote: Remote, groups: u32, home: Option<u32>) -> Result<Self> {
        let Remote { client, roots, has_reads } = remote;
        let held = home.map_or(Ok(Positions::all()), |home| owned(&client.partition(home)))?;
        let names = |prefix, count| (0..count).map(move |it| Bytes::from(format!("{prefix}{it}")));
        let chosen = names("bench", NAMES).filter(|name| held.contains(Position::of(name)));
        let chosen: Vec<_> = chosen.take(groups as usize).collect();
        ensure!(
            chosen.len() == groups as usize,
            "that partition holds too little of the pool for {groups} groups"
        );
        let locate = async |name: &Bytes| {
            anyhow::Ok((
                client.group(Group::new(name.clone())).locate().await?.partition,
                name.clone(),
            ))
        };
        let mut greeted = BTreeMap::from([runtime::block_on(locate(&chosen[0]))?]);
        let others = join_all(chosen.iter().take(GREETED).map(|name| within_a_while(locate(name))));
        greeted.extend(runtime::block_on(others).into_iter().flatten().flatten());
        let greeted = greeted.into_values().collect();
        let names = Arc::new([chosen, names("", LANES).collect()]);
        Ok(Self { client, home, roots, has_reads, names, greeted })
    }

    /// Uses each way that a load will, and changes nothing. If this fails, the run will say why.
    async fn greet(self) {
        let greet = async |name: &Bytes| {
            let (group, (done, answered)) = (Group::new(name.clone()), oneshot::channel());
            self.submit(Commit::new().in_group(group.clone()), |it| drop(done.send(it)));
            answered.await.ok();
            let read = |mut lane| {
                let mut group = group.clone();
                self.relabel(&mut group, &mut lane);
                self.client.group(group).read(greeting(lane))
            };
            if self.has_reads {
                join_all([0, 1].map(read)).await;
            }
        };
        join_all(Vec::from_iter(self.greeted.iter().map(greet))).await;
    }

    /// The group of the conversation that has `key`. The `n`th gets a share of about 1 / `n`.
    fn group_of(&self, key: &[u8]) -> Group {
        let digits = key.get(..DRAWN_DIGITS).and_then(|it| str::from_utf8(it).ok());
        let drawn = digits.and_then(|it| u32::from_str_radix(it, 16).ok()).unwrap_or(0);
        let rank = (self.names[0].len() as f64 + 1.0).powf(f64::from(drawn) / 2f64.powi(32));
        Group::new(self.names[0][(rank as usize - 1).min(self.names[0].len() - 1)].clone())
    }

    fn submit(&self, commit: Commit, done: impl FnOnce(Outcome) + Send + 'static) {
        let roots = self.roots.clone();
        self.client.submit_located(commit, move |outcome, partition| {
            roots.note(&outcome, partition);
            done(outcome);
        });
    }

    fn relabel(&self, group: &mut Group, shard: &mut ShardId) {
        *shard = group.number_of(self.names[1][*shard as usize].clone());
    }
}

/// The positions that the client's partition serves.
fn owned(client: &Client) -> Result<Positions> {
    let ranges = runtime::block_on(client.ranges(false))?.ranges;
    let mut owned = Positions::default();
    for range in ranges.iter().filter(|it| it.state() == RangeState::Owned) {
        owned.add(&range.positions.parse().map_err(|cause| anyhow!("{cause}"))?);
    }
    ensure!(!owned.is_empty(), "that partition holds no groups");
    Ok(owned)
}

impl Target for Tenants {
    fn session(&self) -> Box<dyn Session> {
        let session = Self { client: self.client.fork(), ..self.clone() };
        // Finding the partitions is not part of the first requests' waits.
        briefly(session.clone().greet());
        Box::new(session)
    }

    fn is_one_store(&self) -> bool {
        false
    }

    fn has_servers(&self) -> bool {
        true
    }

    fn server_usage(&self) -> Option<Usage> {
        let map = runtime::block_on(self.client.map()).ok()?;
        map.partitions
            .iter()
            .filter(|it| self.home.is_none_or(|home| home == it.id))
            .map(|it| Remote::from(self.client.partition(it.id)).server_usage())
            .sum()
    }
}

impl Session for Tenants {
    fn commit(&mut self, mut commit: Commit, reply: Reply) {
        let mut group =
            self.group_of(commit.ops.iter().find_map(keys::of_op).map_or(&[], |it| it.1));
        let lanes = commit.ops.iter_mut().filter_map(keys::of_op_mut).map(|(shard, _)| shard);
        let lanes = lanes.chain(commit.conditions.iter_mut().map(|it| &mut it.shard));
        lanes.for_each(|shard| self.relabel(&mut group, shard));
        self.submit(commit.in_group(group), move |outcome| reply.commit(outcome));
    }

    fn read(&mut self, mut reads: Vec<Read>, reply: Reply) {
        let mut group = None;
        for read in &mut reads {
            let (shard, key) = match read {
                Read::Get { shard, key } => (shard, key),
                Read::Scan(scan) => (&mut scan.shard, &mut scan.start),
            };
            self.relabel(group.get_or_insert_with(|| self.group_of(key)), shard);
        }
        let reader = self.client.group(group.expect("the load makes no empty read"));
        reader.submit_read(reads, move |reads, _| reply.reads(reads.map(|it| it.answers)));
    }

    fn keep_warm(&mut self) {
        runtime::get().spawn(self.clone().greet());
    }
}
