//! Runs each node's real [`life`] on the simulated timeline, as a server runs it on its runtime.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::FutureExt;
use futures_util::future::Shared;
use parking_lot::Mutex;
use shardroot_replication::life::{self, Exit, Host, Opening};
use shardroot_replication::{Member, Status};
use shardroot_sim::Process;
use shardroot_store::{Bytes, Result, ShardId};

use crate::Cluster;
use crate::Release;
use crate::cluster::{Agenda, Task};
use crate::lines::Line;

/// A node's life, while its process runs.
pub(crate) struct Life {
    future: Pin<Box<dyn Future<Output = Result<()>>>>,
    host: SimHost,
    /// Dropping it tells the node to stop.
    pub stop: Option<oneshot::Sender<()>>,
}

/// What one process's life has of the world.
#[derive(Clone)]
pub(crate) struct SimHost {
    pub node: usize,
    pub release: Release,
    process: Process,
    agenda: Agenda,
    /// What the present poll has asked of the cluster.
    calls: Arc<Mutex<Vec<Task>>>,
    stopping: Shared<oneshot::Receiver<()>>,
}

impl Cluster {
    /// Starts a replica's life in the process that `node` has, and runs it up to its first wait.
    pub(crate) fn begin_replica(&mut self, node: usize) -> Result<()> {
        let (process, agenda) = (self.nodes[node].process.clone(), self.agenda.clone());
        let (stop, stopping) = oneshot::channel();
        let host = SimHost {
            node,
            release: self.nodes[node].release,
            process,
            agenda,
            calls: Arc::default(),
            stopping: stopping.shared(),
        };
        let (own, fetching) = (host.clone(), self.fetching);
        let future = Box::pin(async move { life::live(&own, &own.process.env(), fetching).await });
        self.nodes[node].life = Some(Life { future, host, stop: Some(stop) });
        self.poll_life(node)
    }

    /// Gives the error that a life ended with. Its process ends with it.
    fn poll_life(&mut self, node: usize) -> Result<()> {
        let _span = tracing::info_span!("life", node, at = ?self.world.now()).entered();
        while let Some(Life { future, host, .. }) = &mut self.nodes[node].life {
            let (waker, is_alive) = (Waker::from(Arc::new(host.clone())), host.process.is_alive());
            if !is_alive {
                self.kill(node);
            } else if let Poll::Ready(end) = future.as_mut().poll(&mut Context::from_waker(&waker))
            {
                self.kill(node);
                return end;
            } else {
                let calls = std::mem::take(&mut *host.calls.lock());
                if calls.is_empty() {
                    break;
                }
                calls.into_iter().for_each(|call| call(self));
            }
        }
        Ok(())
    }

    fn wake_life(&mut self, node: usize) {
        if self.nodes[node].paused {
            return self.in_process(node, Duration::ZERO, move |cluster| cluster.wake_life(node));
        }
        let is_stopping = self.nodes[node].life.as_ref().is_some_and(|life| life.stop.is_none());
        match self.poll_life(node) {
            Err(error) if !is_stopping => panic!("node {node} needs an operator: {error}"),
            _ => {}
        }
    }
}

impl Wake for SimHost {
    fn wake(self: Arc<Self>) {
        let node = self.node;
        self.agenda.callback(&self.process, move |cluster, ()| cluster.wake_life(node))(());
    }
}

impl SimHost {
    /// Has the cluster do `task` at once, and waits for what that sends, now or later.
    pub async fn call<T: Send + 'static>(
        &self,
        task: impl FnOnce(&mut Cluster, oneshot::Sender<T>) + Send + 'static,
    ) -> T {
        let (reply, answer) = oneshot::channel();
        self.calls.lock().push(Box::new(move |cluster| task(cluster, reply)));
        match answer.await {
            Ok(answer) => answer,
            // The process is dead.
            Err(oneshot::Canceled) => std::future::pending().await,
        }
    }

    /// Has the process do `task` after `delay`.
    pub async fn after<T: Send + 'static>(
        &self,
        delay: Duration,
        task: impl FnOnce(&mut Cluster) -> T + Send + 'static,
    ) -> T {
        let node = self.node;
        self.call(move |cluster, reply| {
            cluster.in_process(node, delay, |cluster| drop(reply.send(task(cluster))));
        })
        .await
    }

    fn tell(&self, task: impl FnOnce(&mut Cluster, usize) + Send + 'static) {
        let node = self.node;
        self.calls.lock().push(Box::new(move |cluster| task(cluster, node)));
    }
}

impl Host for SimHost {
    type Line = Line;

    async fn sleep(&self, span: Duration) {
        self.after(span, |_| ()).await;
    }

    async fn blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let delay = Duration::from_micros((self.process.env().random)() % 1000);
        self.after(delay, |_| work()).await
    }

    async fn stopping(&self) {
        let _ = self.stopping.clone().await;
    }

    async fn drive(&self) -> Result<Exit> {
        let node = self.node;
        self.call(move |cluster, exit| cluster.open(node, exit)).await
    }

    async fn status(&self) -> Option<Status> {
        let node = self.node;
        self.after(Duration::ZERO, move |cluster| cluster.nodes[node].status()).await
    }

    async fn peers(&self) -> Vec<Member> {
        let all = self.after(Duration::ZERO, |cluster| {
            Vec::from_iter(cluster.nodes.iter().map(|node| node.config.me.clone()))
        });
        let mut peers = all.await;
        peers.remove(self.node);
        peers
    }

    async fn connect(&self, peer: &Member, opening: Opening) -> Result<(Line, Bytes), String> {
        Line::open(self.clone(), peer.address.parse().expect("an address is a place"), opening)
            .await
    }

    fn show(&self, why: String) {
        self.tell(|cluster, node| cluster.nodes[node].why_closed = why);
    }

    fn show_progress(&self, detail: String, _: u64) {
        self.show(detail);
    }

    fn installed(&self, repaired: &[ShardId]) {
        let repaired = repaired.to_vec();
        self.tell(move |cluster, node| {
            cluster.count("images installed");
            cluster.nodes[node].damage.take_if(|shard| repaired.contains(shard));
        });
    }
}
