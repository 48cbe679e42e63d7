//! The change feed, and proofs.

use std::sync::Arc;
use std::time::Duration;

use shardroot_wire::{parse_all, parse_cursor, pb};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use tonic::Streaming;

use crate::route::{Node, Route};
use crate::{Change, Client, Cursor, Error, Proof, Result, Seq, ShardId};

/// A feed that misses two heartbeats looks for another node.
const SILENCE: Duration = Duration::from_millis(500);
/// That no node answered is news for this long. A caller who is back later gets a new attempt.
const NEWS_FOR: Duration = Duration::from_secs(1);

/// The change feed. It never ends, and resumes by itself after a failover.
pub struct Watch {
    route: Arc<Route>,
    is_named: bool,
    cursor: Cursor,
    shards: Vec<ShardId>,
    open: Option<Open>,
    /// It has a task of its own, so that a caller who keeps cancelling its wait still gets there.
    opening: Option<AbortOnDropHandle<(Opened, Instant)>>,
}

type Open = (Node, Streaming<pb::ChangeBatch>);
type Opened = Result<(pb::ChangeBatch, Open)>;

impl Client {
    /// Follows the commits after `from` that change any of `shards`, or all if none is given.
    pub fn watch(&self, from: Cursor, shards: Vec<ShardId>) -> Watch {
        let (route, is_named) = (self.route().clone(), self.is_named);
        Watch { route, is_named, cursor: from, shards, open: None, opening: None }
    }

    /// The cursor after `seq`, which must come from an answer to this client. Unlike a bare `seq`
    /// it names the epoch, so it is the thing to keep. `None` until the client has had an answer.
    pub fn cursor(&self, seq: Seq) -> Option<Cursor> {
        let pb::Header { store_id, epoch, .. } = self.route().header()?;
        parse_cursor(&format!("{seq}@{store_id}.{epoch:x}")).ok()
    }

    /// Fetches and checks the proof that a shard's root is part of the latest global root.
    pub async fn prove(&self, shard: ShardId) -> Result<Proof> {
        let route = self.route();
        let call = |node: Node| async move {
            let request = pb::ProveRequest { header: route.header(), shard };
            let proof = Proof::try_from(node.rpc().prove(request).await?.into_inner())?;
            if proof.shard != shard || !proof.holds() {
                let why =
                    format!("{} gave a proof that does not hold: verify its store", node.addr);
                return Err(Error::Failed(why).into());
            }
            route.seen.saw(proof.head.seq);
            Ok(proof)
        };
        self.retry(route.reader(0), call).await
    }
}

impl Watch {
    /// The next changes, and the cursor to resume from after them. While there are none, it gives
    /// an empty list a few times a second. After an error, calling again goes on from the same place,
    /// as it does after a cancellation.
    pub async fn next(&mut self) -> Result<(Vec<Change>, Cursor)> {
        let batch = match self.receive().await {
            Some(batch) => batch,
            None => self.reopen().await?,
        };
        // The stream is past this batch, so it is kept only if the cursor is too.
        let open = self.open.take();
        self.route.seen.check()?;
        let (changes, cursor) = (parse_all(batch.changes)?, parse_cursor(&batch.cursor)?);
        self.route.seen.saw(cursor.seq);
        (self.cursor, self.open) = (cursor, open);
        Ok((changes, cursor))
    }

    /// The open stream's next batch. A lasting failure shows again when the stream is reopened.
    async fn receive(&mut self) -> Option<pb::ChangeBatch> {
        self.open.take_if(|(node, _)| node.line.is_outdated());
        let (node, batches) = self.open.as_mut()?;
        let rival = async {
            sleep(SILENCE).await;
            self.route.rival(node, self.route.reader(0)).await
        };
        let batch = tokio::select! {
            batch = batches.message() => batch.ok().flatten(),
            _ = rival => None,
        };
        let batch = batch.filter(|it| it.after_seq == Some(self.cursor.seq));
        self.open.take_if(|_| batch.is_none());
        batch
    }

    async fn reopen(&mut self) -> Result<pb::ChangeBatch> {
        let called = Instant::now();
        let (first, open) = loop {
            let opening = self.opening.get_or_insert_with(|| {
                let work =
                    open(self.route.clone(), self.is_named, self.cursor, self.shards.clone());
                let timed = async { (work.await, Instant::now()) };
                AbortOnDropHandle::new(self.route.fleet.runtime.spawn(timed))
            });
            let opened = opening.await;
            self.opening = None;
            match opened.map_err(|_| Error::stopped())? {
                (Err(Error::Unavailable(_)), ended) if ended + NEWS_FOR < called => {}
                (opened, _) => break opened?,
            }
        };
        self.open = Some(open);
        Ok(first)
    }
}

async fn open(route: Arc<Route>, is_named: bool, cursor: Cursor, shards: Vec<ShardId>) -> Opened {
    let (route, shards) = (&route, &shards);
    let call = |node: Node| async move {
        let (cursor, shards) = (cursor.to_string(), shards.clone());
        let request = pb::WatchRequest { header: route.header(), cursor, shards };
        let mut batches = node.rpc().watch(request).await?.into_inner();
        let first = batches.message().await?;
        Ok((first.ok_or(Error::Unavailable("the feed ended".into()))?, (node, batches)))
    };
    route.stream(is_named, call).await
}
