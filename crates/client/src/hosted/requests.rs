//! Every request that a binding offers, and its reply, as plain data.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::TryFutureExt;
use tokio::sync::Mutex;

use super::{Fault, Hosted, Pending, Unforked};
use crate::{
    Bytes, Change, Client, Commit, Cursor, Leader, Page, Read, Reads, Receipt, Result, Scan,
    Selection, Seq, ShardId, Versioned, Watch,
};

/// In a read at one root, a scan ends after this much.
const PAGE_BYTES: usize = 1 << 20;

/// See the [`Client`] method of the same name.
#[expect(missing_docs, reason = "the methods have them")]
pub enum Request {
    /// It has no order with those whose callers still wait.
    Commit(Commit),
    Get(ShardId, Bytes),
    Scan(Scan),
    Read(Vec<Read>),
    /// A date in microseconds, and the time by the caller's clock, which a program may have replaced.
    SeqAt(u64, SystemTime),
    SeqOlderThan(Duration),
    Leader,
    Partitions,
    /// The feed's next changes.
    Next(Feed),
}

/// The reply to each [`Request`].
#[expect(missing_docs, reason = "their types have them")]
pub enum Reply {
    Receipt(Receipt),
    Value(Option<Versioned>),
    Page(Page),
    Reads(Reads),
    Seq(Seq),
    Leader(Leader),
    Partitions(Vec<u32>),
    Changes((Vec<Change>, Cursor)),
}

/// A change feed. Its stream ends when its last clone is dropped.
#[derive(Clone)]
pub struct Feed(Arc<Unforked<Mutex<Watch>>>);

impl Hosted {
    /// Starts `request`. `done` gets its reply exactly once.
    pub fn send(
        &self,
        request: Request,
        done: impl FnOnce(Result<Reply, Fault>) + Send + 'static,
    ) -> Pending {
        let client = self.client().clone();
        match request {
            Request::Commit(commit) => self.commit(commit, |it| done(it.map(Reply::Receipt))),
            Request::Get(shard, key) => {
                let get = move |client: Client, key| async move { client.get(shard, key).await };
                self.read(move |client| get(client, key.clone()).map_ok(Reply::Value), done)
            }
            Request::Scan(range) => {
                let scan = |client: Client, range| async move { client.scan(range).await };
                self.read(move |client| scan(client, range.clone()).map_ok(Reply::Page), done)
            }
            Request::Read(mut reads) => {
                for read in &mut reads {
                    if let Read::Scan(scan) = read {
                        scan.max_bytes = PAGE_BYTES;
                    }
                }
                let read = |client: Client, reads| async move { client.read(reads).await };
                self.read(move |client| read(client, reads.clone()).map_ok(Reply::Reads), done)
            }
            Request::SeqAt(micros, now) => {
                let system = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
                let then = system();
                let clock = move || now + system() - then;
                self.run(async move { client.seq_at_by(micros, clock).await.map(Reply::Seq) }, done)
            }
            Request::SeqOlderThan(age) => {
                self.run(async move { client.seq_older_than(age).await.map(Reply::Seq) }, done)
            }
            Request::Leader => {
                self.run(async move { client.leader().await.map(Reply::Leader) }, done)
            }
            Request::Partitions => self.run(partitions(client).map_ok(Reply::Partitions), done),
            Request::Next(Feed(watch)) => {
                let next = async move { watch.get().lock().await.next().await };
                self.run(next.map_ok(Reply::Changes), done)
            }
        }
    }

    /// A feed of `selection`, after the cursor that `after` spells.
    pub fn watch(&self, after: &str, selection: Selection) -> Result<Feed, Fault> {
        let why = || format!("{after:?} is no cursor: give a seq such as 0, or one from a feed");
        let after = after.parse().map_err(|_| Fault::Invalid(why()))?;
        Ok(Feed(Arc::new(Unforked::new(Mutex::new(self.client().watch_keys(after, selection))))))
    }
}

async fn partitions(client: Client) -> Result<Vec<u32>> {
    let numbers = Vec::from_iter(client.map().await?.partitions.iter().map(|it| it.id));
    // A lone node's map is empty.
    Ok(if numbers.is_empty() { vec![0] } else { numbers })
}
