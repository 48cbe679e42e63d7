//! A running cluster, as the target of a load.

mod roots;

use std::sync::Arc;
use std::time::Duration;

use shardroot_client::Client;
use shardroot_load::{Reply, Session, Target, Usage};
use shardroot_store::{Commit, Read};

pub(crate) use self::roots::Roots;
use crate::runtime;

/// A client, and the sample of roots that its commits returned.
pub struct Remote(pub(crate) Client, pub(crate) Arc<Roots>);

impl From<Client> for Remote {
    fn from(client: Client) -> Self {
        Self(client, Arc::new(Roots::new(None)))
    }
}

/// For what a run can do without, so that a dead node does not cost a whole timeout for each.
pub(crate) fn briefly<T>(call: impl Future<Output = T>) -> Option<T> {
    runtime::block_on(async { tokio::time::timeout(Duration::from_secs(5), call).await.ok() })
}

impl Target for Remote {
    fn session(&self) -> Box<dyn Session> {
        let client = self.0.fork();
        // Connecting is not part of the first commit's wait. If this fails, the run will say why.
        briefly(client.commit(Commit::new())).inspect(|outcome| self.1.note(outcome, None));
        Box::new(Remote(client, self.1.clone()))
    }

    fn has_servers(&self) -> bool {
        true
    }

    fn server_usage(&self) -> Option<Usage> {
        let status = briefly(self.0.status())?.ok()?;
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
        let roots = self.1.clone();
        self.0.submit(commit, move |outcome| {
            roots.note(&outcome, None);
            reply.commit(outcome);
        });
    }

    fn read(&mut self, reads: Vec<Read>, reply: Reply) {
        self.0.submit_read(reads, move |reads| reply.reads(reads.map(|reads| reads.answers)));
    }
}
