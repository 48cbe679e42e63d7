//! A cluster on this machine, each node a child process.

mod cores;
mod layout;
mod node;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow};
use futures_util::future::{join_all, try_join_all};
use shardroot_server::cluster::map::{self, CATALOGUE};
use shardroot_store::disk::{Disk, OsDisk};

pub use self::cores::Cores;
use self::layout::Layout;
pub use self::layout::Shape;
pub use self::node::{Node, end_with_parent};
use crate::args::{StoreArgs, TlsArgs};
use crate::progress;
use shardroot_control::admin::fleet::{ASKING, Fleet, Patience};
use shardroot_control::admin::init::init;
use shardroot_control::admin::number::Number;

/// Running nodes. Call [`stop`](Self::stop) on every path.
pub struct LocalCluster {
    pub nodes: Vec<Node>,
    dir: PathBuf,
    layout: Layout,
    store: StoreArgs,
    /// Keeps a second cluster out of the directory.
    _lock: File,
}

impl LocalCluster {
    /// Takes `dir`, and lays out a new cluster in it unless it has one. Nothing runs yet.
    pub fn open(dir: &Path, shape: Shape, store: &StoreArgs) -> Result<Self> {
        let dir = std::path::absolute(dir)?;
        let lock = OsDisk::new(&dir).create_dir("".as_ref()).and_then(|()| File::open(&dir));
        let lock = lock.with_context(|| format!("cannot use {}", dir.display()))?;
        lock.try_lock().ok().with_context(|| {
            format!("a cluster is running in {}: stop it, or use another --dir", dir.display())
        })?;
        let layout = Layout::open(&dir, shape, store.shards)?;
        Ok(Self { nodes: Vec::new(), dir, layout, store: store.clone(), _lock: lock })
    }

    /// Starts every node, and waits until all can serve.
    pub async fn start(&mut self) -> Result<()> {
        let maps = [0, 1, 2].map(|it| map::saved_in(&self.dir.join(format!("catalogue-r{it}"))));
        let is_retired = |partition| {
            maps.iter()
                .any(|map| map::placement(map, partition).is_some_and(|it| it.retired.is_some()))
        };
        let groups =
            (0..).zip(&self.layout.partitions).chain([(CATALOGUE, &self.layout.catalogue)]);
        let groups = groups.filter(|(partition, _)| !is_retired(*partition));
        let count: usize = groups.clone().map(|(_, addrs)| addrs.len()).sum();
        let cores = Cores::share_among(count)?;
        for (partition, addrs) in groups.clone() {
            let name =
                if partition == CATALOGUE { "catalogue".into() } else { format!("p{partition}") };
            for (replica, addr) in addrs.iter().enumerate() {
                let dir = self.dir.join(format!("{name}-r{replica}"));
                let mut flags = self.store.argv();
                flags.extend(["--cluster".into(), self.layout.name.clone()]);
                let start = || Node::start(Number(partition), addr, dir, flags);
                self.nodes.push(cores.lend(self.nodes.len(), start)?);
            }
        }
        let bar = progress::items("nodes", count as u64);
        let (fleet, created) = (crate::admin::fleet(&TlsArgs::default())?, self.layout.created);
        let groups = Vec::from_iter(groups.map(|(_, addrs)| addrs.clone()));
        let ready = self.nodes.iter_mut().map(async |node| {
            let addr = node.addr.clone();
            tokio::select! {
                ready = node.ready() => ready.map(|()| bar.inc(1)),
                lost = explain_wait(&fleet, &addr, &groups), if created => Err(lost),
            }
        });
        let create = async {
            if !created {
                init(&fleet, &self.layout.topology(), &Default::default(), Patience::default())
                    .await?;
                self.layout.created = true;
                self.layout.save(&self.dir)?;
            }
            Ok(())
        };
        tokio::try_join!(try_join_all(ready), create).map(drop)
    }

    /// Every node's address.
    pub fn addrs(&self) -> Vec<String> {
        self.layout.partitions.concat()
    }

    /// Stops the nodes that this process started.
    pub async fn stop(mut self) {
        join_all(self.nodes.iter_mut().map(Node::stop)).await;
    }
}

/// Says now and then why a node cannot serve yet. It ends if the node is empty and nothing fills it.
async fn explain_wait(fleet: &Fleet, addr: &String, groups: &[Vec<String>]) -> Error {
    loop {
        tokio::time::sleep(Duration::from_secs(10)).await;
        let group = groups.iter().filter(|group| group.contains(addr)).flatten();
        let peers = join_all(group.map(|peer| fleet.describe(peer, ASKING))).await;
        let is_lost = peers.iter().flatten().all(|peer| peer.seat.is_none());
        match fleet.describe(addr, ASKING).await {
            Ok(_) if is_lost => {
                return anyhow!(
                    "the directory of node {addr} is empty, and no other node has its partition: \
                     put the data back, or use another --dir"
                );
            }
            Ok(node) => tracing::warn!(addr, "a node cannot serve yet: {}", node.detail),
            Err(_) => {}
        }
    }
}
