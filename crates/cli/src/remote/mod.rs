//! A running cluster, as the target of a load.

mod roots;

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use shardroot_client::Client;
use shardroot_load::{Reply, Session, Target, Usage};
use shardroot_store::{Bytes, Commit, Read, ShardId};

pub(crate) use self::roots::Roots;
use crate::runtime;

/// A client of one partition.
#[derive(Clone)]
pub struct Remote {
    pub(crate) client: Client,
    /// A sample of those that its commits returned.
    pub(crate) roots: Arc<Roots>,
    /// Whether the load has reads, whose ways are then opened too.
    pub(crate) has_reads: bool,
}

impl From<Client> for Remote {
    fn from(client: Client) -> Self {
        Self { client, roots: Arc::new(Roots::new(None)), has_reads: false }
    }
}

/// For what a run can do without, so that a dead node does not cost a whole timeout for each.
pub(crate) async fn within_a_while<T>(call: impl Future<Output = T>) -> Option<T> {
    tokio::time::timeout(Duration::from_secs(5), call).await.ok()
}

/// The same, on this thread.
pub(crate) fn briefly<T>(call: impl Future<Output = T>) -> Option<T> {
    runtime::block_on(within_a_while(call))
}

/// A read that opens the way to the follower which has `shard`.
pub(crate) fn greeting(shard: ShardId) -> Vec<Read> {
    vec![Read::Get { shard, key: Bytes::from_static(b"bench") }]
}

impl Remote {
    /// Uses each way that a load will, and changes nothing. If this fails, the run will say why.
    async fn greet(self) {
        self.roots.note(&self.client.commit(Commit::new()).await, None);
        if self.has_reads {
            join_all([0, 1].map(|shard| self.client.read(greeting(shard)))).await;
        }
    }
}

impl Target for Remote {
    fn session(&self) -> Box<dyn Session> {
        let session = Self { client: self.client.fork(), ..self.clone() };
        // Connecting is not part of the first requests' waits.
        briefly(session.clone().greet());
        Box::new(session)
    }

    fn has_servers(&self) -> bool {
        true
    }

    fn server_usage(&self) -> Option<Usage> {
        let status = briefly(self.client.status())?.ok()?;
        let usages = status.nodes.into_iter().map(|node| {
            node.stats.map(|stats| Usage {
                cpu: Duration::from_micros(stats.cpu_micros),
                written_bytes: stats.written_bytes,
                resident_bytes: stats.resident_bytes,
            })
        });
        usages.sum()
    }
}

impl Session for Remote {
    fn commit(&mut self, commit: Commit, reply: Reply) {
        let roots = self.roots.clone();
        self.client.submit(commit, move |outcome| {
            roots.note(&outcome, None);
            reply.commit(outcome);
        });
    }

    fn read(&mut self, reads: Vec<Read>, reply: Reply) {
        self.client.submit_read(reads, move |reads| reply.reads(reads.map(|reads| reads.answers)));
    }

    fn keep_warm(&mut self) {
        runtime::get().spawn(self.clone().greet());
    }
}
