//! What all partitions share: the first addresses, the connections, and the map.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::stream::{self, StreamExt};
use parking_lot::Mutex;
use shardroot_wire::pb::{self, store_client::StoreClient};
use tokio::runtime::Handle;
use tonic::transport::Channel;

use crate::{Config, Error, Result};

pub(crate) type Rpc = StoreClient<Channel>;

pub(crate) fn rpc(channel: Channel) -> Rpc {
    StoreClient::new(channel).max_decoding_message_size(usize::MAX)
}

/// A node that takes longer than this to say what it is counts as down.
pub(crate) const ASK_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Fleet {
    /// The caller's addresses.
    pub seeds: Vec<String>,
    pub config: Config,
    pub runtime: Handle,
    connections: Mutex<HashMap<String, Channel>>,
    map: Mutex<Arc<pb::PartitionMap>>,
    /// When the map was last asked for.
    map_asked: Mutex<Option<Instant>>,
    /// The highest generation that was seen of each partition that has been created again.
    generations: Mutex<HashMap<u32, u64>>,
    /// The members of the partition that was last heard from. They outlive the seeds.
    recent: Mutex<Vec<String>>,
}

impl Fleet {
    pub fn new(seeds: Vec<String>, config: Config, runtime: Handle) -> Arc<Self> {
        let (connections, map, map_asked, generations, recent) = Default::default();
        Arc::new(Self { seeds, config, runtime, connections, map, map_asked, generations, recent })
    }

    /// Addresses that lead into the cluster, and so to any partition.
    pub fn entrances(&self) -> Vec<String> {
        let mut addrs = self.seeds.clone();
        addrs.extend(self.recent.lock().iter().filter(|addr| !self.seeds.contains(addr)).cloned());
        addrs
    }

    /// Every address that was ever dialled, or is in the map.
    pub fn everyone(&self) -> Vec<String> {
        let map = self.map.lock().clone();
        let mapped = map.partitions.iter().flat_map(|it| &it.members).map(|it| &it.addr);
        self.connections.lock().keys().chain(mapped).cloned().collect()
    }

    /// Nodes of an earlier generation than this must not answer for `partition`.
    pub fn generation(&self, partition: u32) -> u64 {
        self.generations.lock().get(&partition).copied().unwrap_or_default()
    }

    fn note_generation(&self, partition: u32, generation: u64) {
        if generation > 0 {
            let mut generations = self.generations.lock();
            let known = generations.entry(partition).or_default();
            *known = generation.max(*known);
        }
    }

    pub fn note_members(&self, members: &[String]) {
        members.clone_into(&mut self.recent.lock());
    }

    /// The same cluster, with connections of its own.
    pub fn fork(&self) -> Arc<Self> {
        let fork = Self::new(self.seeds.clone(), self.config.clone(), self.runtime.clone());
        fork.note_members(&self.recent.lock());
        *fork.generations.lock() = self.generations.lock().clone();
        fork
    }

    pub fn rpc(&self, addr: &str) -> Result<Rpc> {
        self.channel(addr).map(rpc)
    }

    /// The connection to `addr`, which is made when it is first used.
    pub fn channel(&self, addr: &str) -> Result<Channel> {
        let mut connections = self.connections.lock();
        if let Some(channel) = connections.get(addr) {
            return Ok(channel.clone());
        }
        let _runtime = self.runtime.enter();
        let channel = shardroot_wire::dial(addr, self.config.tls.as_ref())
            .map_err(|error| Error::Invalid(error.to_string()))?;
        connections.insert(addr.to_owned(), channel.clone());
        Ok(channel)
    }

    /// Asks `addr` what it is.
    pub async fn locate(&self, addr: &str) -> Result<pb::NodeInfo> {
        let info = ask(addr, self.rpc(addr)?.locate(pb::LocateRequest {})).await?;
        shardroot_wire::check_version(info.version)?;
        self.note_generation(info.partition, info.generation);
        Ok(info)
    }

    /// Asks `addr` for the map, and keeps it.
    pub async fn fetch_map(&self, addr: &str) -> Result<Arc<pb::PartitionMap>> {
        *self.map_asked.lock() = Some(Instant::now());
        let map = Arc::new(ask(addr, self.rpc(addr)?.map(pb::MapRequest {})).await?);
        map.partitions.iter().for_each(|it| self.note_generation(it.id, it.generation));
        *self.map.lock() = map.clone();
        Ok(map)
    }

    /// Whether the map was not asked for within `span`.
    pub fn map_is_older_than(&self, span: Duration) -> bool {
        self.map_asked.lock().is_none_or(|asked| asked.elapsed() > span)
    }

    /// The addresses that the last map gave for `partition`.
    pub fn members(&self, partition: u32) -> Vec<String> {
        let map = self.map.lock().clone();
        let found = map.partitions.iter().filter(|found| found.id == partition);
        found.flat_map(|found| &found.members).map(|member| member.addr.clone()).collect()
    }

    /// The first seed to answer. Each is asked once.
    pub async fn any_seed(&self) -> Result<String> {
        let ask = |addr: String| async { self.locate(&addr).await.map(|_| addr) };
        let mut answers = stream::iter(self.seeds.clone()).map(ask).buffer_unordered(3);
        let mut reasons = Vec::new();
        while let Some(answer) = answers.next().await {
            match answer {
                Err(Error::Unavailable(why)) => reasons.push(why),
                answer => return answer,
            }
        }
        let tls = match self.config.tls {
            Some(_) => "uses TLS with the same authority",
            None => "does not need TLS (--tls-ca, --tls-cert, --tls-key)",
        };
        Err(Error::Unavailable(format!(
            "no node answered ({}): check the address, and that the node runs and {tls}",
            reasons.join("; ")
        )))
    }
}

/// Waits for a call that any live node answers at once.
pub(crate) async fn ask<T>(
    addr: &str,
    call: impl Future<Output = tonic::Result<tonic::Response<T>>>,
) -> Result<T> {
    match tokio::time::timeout(ASK_TIMEOUT, call).await {
        Ok(Ok(response)) => Ok(response.into_inner()),
        Ok(Err(status)) => Err(Error::from(status).at(addr)),
        Err(_) => Err(Error::Unavailable(format!("no answer in {ASK_TIMEOUT:?}")).at(addr)),
    }
}
