//! A pool, as the target of a load: `bench --groups`.
//!
//! Each conversation belongs to one group, and each shard that it would use becomes a lane.

use std::sync::Arc;

use futures_util::future::join_all;
use shardroot_client::Client;
use shardroot_groups::keys;
use shardroot_load::{Reply, Session, Target, Usage};
use shardroot_store::{Bytes, Commit, Group, Read, ShardId};

use crate::remote::Remote;
use crate::runtime;

/// The shards that the load is made for.
pub const LANES: u32 = 4096;
/// A conversation's keys begin with so many hex digits that were drawn for it.
const DRAWN_DIGITS: usize = 8;

/// A client, and the names of the groups and lanes.
#[derive(Clone)]
pub struct Tenants {
    client: Client,
    /// Of the groups, and of the lanes.
    names: Arc<[Vec<Bytes>; 2]>,
}

impl Tenants {
    pub fn new(client: Client, groups: u32) -> anyhow::Result<Self> {
        runtime::block_on(client.group(Group::new("bench0")).locate())?;
        let names = |prefix, count| (0..count).map(|it| format!("{prefix}{it}").into()).collect();
        Ok(Self { client, names: Arc::new([names("bench", groups), names("", LANES)]) })
    }

    /// The group of the conversation that has `key`. The `n`th gets a share of about 1 / `n`.
    fn group_of(&self, key: &[u8]) -> Group {
        let digits = key.get(..DRAWN_DIGITS).and_then(|it| str::from_utf8(it).ok());
        let drawn = digits.and_then(|it| u32::from_str_radix(it, 16).ok()).unwrap_or(0);
        let rank = (self.names[0].len() as f64 + 1.0).powf(f64::from(drawn) / 2f64.powi(32));
        Group::new(self.names[0][(rank as usize - 1).min(self.names[0].len() - 1)].clone())
    }

    fn relabel(&self, group: &mut Group, shard: &mut ShardId) {
        *shard = group.lane(self.names[1][*shard as usize].clone());
    }
}

impl Target for Tenants {
    fn session(&self) -> Box<dyn Session> {
        let client = self.client.fork();
        // Finding the partitions is not part of the first commits' waits.
        let names = self.names[0].iter().take(256);
        let commits = names.map(|it| client.commit(Commit::new().in_group(Group::new(it.clone()))));
        crate::remote::briefly(join_all(commits));
        Box::new(Self { client, ..self.clone() })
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
        self.client.submit(commit.in_group(group), move |outcome| reply.commit(outcome));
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
}
