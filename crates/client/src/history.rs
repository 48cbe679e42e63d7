//! The change feed, and proofs.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use shardroot_wire::{ChangeStream, Line, Malformed, parse_all, parse_cursor, pb};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::feed_lines::SnapshotTurns;
use crate::route::{Failure, Node, Route};
use crate::search::Want;
use crate::{Change, Client, Cursor, Error, Proof, Result, Selection, Seq, ShardId};

/// A feed that misses two heartbeats looks for another node.
const SILENCE: Duration = Duration::from_millis(500);
/// That no node answered is news for this long. A caller who is back later gets a new attempt.
const NEWS_FOR: Duration = Duration::from_secs(1);

/// The change feed. It never ends, and resumes by itself after a failover.
pub struct Watch {
    route: Arc<Route>,
    is_named: bool,
    cursor: Cursor,
    /// It has no header and no cursor.
    request: pb::WatchRequest,
    open: Option<Open>,
    /// It has a task of its own, so that a caller who keeps cancelling its wait still gets there.
    opening: Option<AbortOnDropHandle<(Opened, Instant)>>,
}

/// The feed holds its place on the node's line for as long as its stream.
type Open = (Node, ChangeStream, Arc<Line>);
type Opened = Result<(pb::ChangeBatch, Open)>;

impl Client {
    /// Follows the commits after `from` that change any of `shards`, or all if none is given.
    pub fn watch(&self, from: Cursor, shards: Vec<ShardId>) -> Watch {
        self.watch_keys(from, Selection { shards, prefixes: Vec::new() })
    }

    /// Follows the operations after `from` that may change a key of `selection`. With prefixes, its
    /// empty lists come less often once the node has hundreds of such feeds.
    pub fn watch_keys(&self, from: Cursor, selection: Selection) -> Watch {
        let (route, is_named) = (self.route().clone(), self.is_named);
        let Selection { shards, prefixes } = selection;
        let request = pb::WatchRequest { shards, prefixes, ..<_>::default() };
        Watch { route, is_named, cursor: from, request, open: None, opening: None }
    }

    /// Bounds the memory of later feeds, also its siblings'. `count` gets each batch's length before that
    /// has come. What it gives is kept for as long as any of the batch, and its error is the feed's.
    ///
    /// A node then sends only 64 KiB ahead, so it should be near. Only the first call has an effect.
    pub fn count_feeds(
        &self,
        count: impl Fn(usize) -> Result<Option<Box<dyn Send>>> + Send + Sync + 'static,
    ) {
        self.route().fleet.feed_lines.counter.get_or_init(|| Box::new(count));
    }

    /// Lets all later feeds together, also its siblings', read only `count` snapshots at once, and half
    /// as many of one partition. The others wait for their turn. Only the first call has an effect.
    pub fn limit_snapshots(&self, count: usize) {
        self.route().fleet.feed_lines.snapshots.get_or_init(|| SnapshotTurns::new(count));
    }

    /// The cursor after `seq`, which must come from an answer to this client. Unlike a bare `seq`
    /// it names the epoch, so it is the thing to keep. `None` until the client has had an answer.
    pub fn cursor(&self, seq: Seq) -> Option<Cursor> {
        let pb::Header { store_id, epoch, seen, .. } = self.route().header()?;
        let line = seen.filter(|seen| seen.seq >= seq && seq > 0).map_or(0, |seen| seen.line);
        let cursor = parse_cursor(&format!("{seq}@{store_id}.{epoch:x}.{line:x}")).ok()?;
        cursor.in_partition(partition_of(self.route())).ok()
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
    pub(crate) fn of_pool(route: Arc<Route>, cursor: Cursor, feed: pb::PoolFeed) -> Self {
        let request = pb::WatchRequest { pool: Some(feed), ..<_>::default() };
        Self { route, is_named: true, cursor, request, open: None, opening: None }
    }

    /// The next changes, and the cursor to resume from after them. While there are none, it gives
    /// an empty list a few times a second. After an error, calling again goes on from the same place,
    /// as it does after a cancellation.
    pub async fn next(&mut self) -> Result<(Vec<Change>, Cursor)> {
        self.next_with(|batch| parse_all(batch.changes)).await
    }

    pub(crate) async fn next_with<T>(
        &mut self,
        parse: impl FnOnce(pb::ChangeBatch) -> Result<T, Malformed>,
    ) -> Result<(T, Cursor)> {
        let batch = match self.receive().await? {
            Some(batch) => batch,
            None => self.reopen().await?,
        };
        // The stream is past this batch, so it is kept only if the cursor is too.
        let open = self.open.take();
        self.route.seen.check()?;
        let cursor = Cursor { line: batch.line, ..parse_cursor(&batch.cursor)? };
        let (cursor, changes) = (cursor.in_partition(partition_of(&self.route))?, parse(batch)?);
        let Cursor { seq, line, .. } = cursor;
        self.route.seen.reach((line != 0).then_some(pb::Waypoint { seq, line }));
        self.route.seen.saw(cursor.seq);
        (self.cursor, self.open) = (cursor, open);
        Ok((changes, cursor))
    }

    /// The open stream's next batch. A lasting failure shows again when the stream is reopened.
    async fn receive(&mut self) -> Result<Option<pb::ChangeBatch>> {
        self.open.take_if(|(node, ..)| node.line.is_outdated());
        let Some((node, batches, _)) = &mut self.open else { return Ok(None) };
        let rival = async {
            sleep(SILENCE).await;
            let is_narrow = !self.request.prefixes.is_empty()
                || self.request.pool.as_ref().is_some_and(|it| it.group.is_some());
            // Such feeds are often silent, and may be thousands. Their line's pings find a dead node.
            if is_narrow && self.route.reader(0) != Want::LEADER {
                return std::future::pending().await;
            }
            self.route.rival(node, self.route.reader(0)).await
        };
        let batch = tokio::select! {
            batch = next_of(batches, &self.route) => match batch {
                Ok(batch) => Ok(batch.filter(|it| it.after_seq == Some(self.cursor.seq))),
                Err(Failure::Status(_)) => Ok(None),
                Err(Failure::Other(no_room)) => Err(no_room),
            },
            _ = rival => Ok(None),
        };
        self.open.take_if(|_| !matches!(batch, Ok(Some(_))));
        batch?.map(|first| self.join_arrived(first)).transpose()
    }

    /// Adds the batches that have come behind `joined`, so that a consumer with a cost for each batch
    /// gets larger ones as it falls behind.
    fn join_arrived(&mut self, mut joined: pb::ChangeBatch) -> Result<pb::ChangeBatch> {
        let (most, mut bytes) = (self.route.fleet.feed_lines.joined_bytes(), joined.bytes());
        while bytes < most
            && let Some((_, batches, _)) = &mut self.open
            && let Some(next) = next_of(batches, &self.route).now_or_never()
        {
            match next {
                Ok(Some(next)) if next.after_seq == Some(parse_cursor(&joined.cursor)?.seq) => {
                    bytes += next.bytes();
                    let pb::ChangeBatch { changes, notes, cursor, line, after_seq: _ } = next;
                    joined.changes.extend(changes);
                    joined.notes.extend(notes);
                    (joined.cursor, joined.line) = (cursor, line);
                }
                _ => self.open = None,
            }
        }
        Ok(joined)
    }

    async fn reopen(&mut self) -> Result<pb::ChangeBatch> {
        let called = Instant::now();
        let (first, open) = loop {
            let opening = self.opening.get_or_insert_with(|| {
                let work =
                    open(self.route.clone(), self.is_named, self.cursor, self.request.clone());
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

async fn next_of(
    batches: &mut ChangeStream,
    route: &Route,
) -> Result<Option<pb::ChangeBatch>, Failure> {
    batches.next(|bytes| Ok(route.fleet.feed_lines.count(bytes)?)).await
}

/// A store outside any cluster may yet become any partition.
fn partition_of(route: &Route) -> Option<u32> {
    (route.fleet.known.nonce() != 0).then_some(route.partition)
}

async fn open(
    route: Arc<Route>,
    is_named: bool,
    cursor: Cursor,
    request: pb::WatchRequest,
) -> Opened {
    let (route, request, place) = (&route, &request, &Mutex::new(None));
    let connect = |node: Node| {
        let line = route.fleet.feed_line(&node.addr)?;
        Ok(Node { line: Line::clone(place.lock().insert(line)), ..node })
    };
    let call = |node: Node| async move {
        let (header, line) = (route.header(), cursor.line);
        cursor.in_partition(partition_of(route)).map_err(Error::from)?;
        let cursor = Cursor { line: 0, partition: None, ..cursor }.to_string();
        let request = pb::WatchRequest { header, cursor, line, ..request.clone() };
        let mut batches = ChangeStream::watch(node.line.channel.clone(), &request).await?;
        let first = next_of(&mut batches, route)
            .await?
            .ok_or(Error::Unavailable("the feed ended".into()))?;
        Ok((first, (node, batches, place.lock().take().expect("each call follows a connect"))))
    };
    route.retry_in_crowd(is_named, connect, call).await
}
