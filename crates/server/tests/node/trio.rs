//! Three nodes that share one store, where the test says who leads.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use futures_util::stream::{self, BoxStream};
use parking_lot::{Mutex, MutexGuard};
use shardroot_client::{Client, Config};
use shardroot_server::{Listener, Node, Replica, Standing};
use shardroot_store::{Options, Store};
use shardroot_wire::pb::{self, Role};
use tempfile::TempDir;
use tokio::sync::watch;

use crate::proxy::Proxy;
use crate::support::{loopback, open_store};

#[derive(Clone)]
pub struct Puppet {
    pub store: Store,
    pub standing: Arc<Announced>,
    pub map: Arc<Mutex<pb::PartitionMap>>,
    pub barriers: Arc<AtomicUsize>,
    /// No barrier ends while this is held for writing.
    pub behind: Arc<tokio::sync::RwLock<()>>,
    /// Every barrier fails while this is set.
    pub lags: Arc<AtomicBool>,
    /// Counts the requests of any kind.
    pub asked: Arc<AtomicUsize>,
}

/// A standing whose changes its node is told of.
pub struct Announced(Mutex<Standing>, watch::Sender<()>);

impl Announced {
    /// The node looks once this is unlocked.
    pub fn lock(&self) -> MutexGuard<'_, Standing> {
        let standing = self.0.lock();
        self.1.send_replace(());
        standing
    }
}

#[tonic::async_trait]
impl Replica for Puppet {
    fn store(&self) -> Option<Store> {
        Some(self.store.clone())
    }

    fn standing(&self) -> Standing {
        self.asked.fetch_add(1, SeqCst);
        self.standing.0.lock().clone()
    }

    fn changes(&self) -> BoxStream<'static, ()> {
        Box::pin(stream::unfold(self.standing.1.subscribe(), async |mut changes| {
            changes.changed().await.ok().map(|()| ((), changes))
        }))
    }

    async fn read_barrier(&self) -> Result<(), String> {
        self.barriers.fetch_add(1, SeqCst);
        drop(self.behind.read().await);
        if self.lags.load(SeqCst) { Err("too far behind its leader".into()) } else { Ok(()) }
    }

    fn map(&self) -> pb::PartitionMap {
        self.map.lock().clone()
    }
}

pub struct Trio {
    pub members: Vec<(Puppet, Proxy, Node)>,
    pub store: Store,
    pub dir: TempDir,
}

impl Trio {
    /// Node 0 leads.
    pub async fn start(partition: u32, map: &Arc<Mutex<pb::PartitionMap>>) -> Self {
        Self::with_memory(partition, map, Options::default().memory).await
    }

    pub async fn with_memory(
        partition: u32,
        map: &Arc<Mutex<pb::PartitionMap>>,
        memory: u64,
    ) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let store = open_store(&dir);
        let proxies = [Proxy::start().await, Proxy::start().await, Proxy::start().await];
        let addrs: Arc<[String]> = proxies.iter().map(|proxy| proxy.addr.clone()).collect();
        let listed = addrs.iter().map(|addr| pb::Member { addr: addr.clone(), zone: "z".into() });
        let members = listed.collect();
        map.lock().partitions.push(pb::Partition { id: partition, members, ..<_>::default() });

        let mut members = Vec::new();
        for proxy in proxies {
            let addr = proxy.addr.as_str().into();
            let standing =
                Standing { partition, addr, members: addrs.clone(), ..Default::default() };
            let (standing, map) =
                (Arc::new(Announced(standing.into(), <_>::default())), map.clone());
            let (barriers, behind, lags, asked) = Default::default();
            let store = store.clone();
            let puppet = Puppet { store, standing, map, barriers, behind, lags, asked };
            let listener = Listener::bind(loopback()).await.unwrap();
            let node = listener.memory(memory).serve(Arc::new(puppet.clone()));
            proxy.point_at(Some(node.addr()));
            members.push((puppet, proxy, node));
        }
        let trio = Self { members, store, dir };
        trio.elect(0, 1, &[0, 1, 2]);
        trio
    }

    /// Tells some nodes that `leader` leads in `term`.
    pub fn elect(&self, leader: usize, term: u64, told: &[usize]) {
        for &member in told {
            let mut standing = self.members[member].0.standing.lock();
            standing.role = if member == leader { Role::Leader } else { Role::Follower };
            (standing.term, standing.leader) =
                (term, Some(self.proxy(leader).addr.as_str().into()));
        }
    }

    /// Changes what all three say of themselves.
    pub fn set(&self, change: impl Fn(&mut Standing)) {
        self.members.iter().for_each(|member| change(&mut member.0.standing.lock()));
    }

    pub fn proxy(&self, member: usize) -> &Proxy {
        &self.members[member].1
    }

    pub fn client(&self, seed: usize, config: Config) -> Client {
        Client::new([&self.proxy(seed).addr], config).unwrap()
    }
}
