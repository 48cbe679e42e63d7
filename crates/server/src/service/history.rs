//! Long reads: dumps, proofs and the change feed. They go through an observer of the node's own
//! directory, which pins what it reads and so never holds up commits. Like other reads they show
//! all that is saved, and return no root.

use std::sync::{Arc, Weak};
use std::time::Duration;

use shardroot_store::observer::{Feed, Observer, ObserverOptions, Snapshot};
use shardroot_store::{Scan, Seq, ShardId, Store};
use shardroot_wire::{pb, repeated};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, sleep};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

use super::{Sender, Service, blocking, blocking_in_turn};

/// The size of a dump's chunks and of the feed's batches.
const CHUNK_BYTES: usize = 512 << 10;
const MEMORY: u64 = 64 << 20;
/// The most dumps, proofs and feeds that may be reading at one moment.
const READERS: usize = 8;
/// How long the observer may take to show what the store already does.
const CATCH_UP: Duration = Duration::from_secs(2);
/// A feed that is caught up looks again after the first of these, slowing to the second.
const POLL: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(25));
const HEARTBEAT: Duration = Duration::from_millis(250);

pub(super) struct History {
    /// The observer that calls share, for as long as any is using it.
    shared: Mutex<Weak<View>>,
    readers: Arc<Semaphore>,
}

struct View {
    observer: Observer,
    /// The store's fence when the observer was opened. The directory may be swapped under another.
    fence: u64,
}

impl View {
    fn is_of(&self, store: &Store) -> bool {
        self.fence == store.fence() && self.observer.info() == store.info()
    }
}

impl History {
    pub fn new() -> Self {
        Self { shared: Mutex::default(), readers: Arc::new(Semaphore::new(READERS)) }
    }

    async fn view(&self, store: &Store) -> Result<Arc<View>, Status> {
        let (mut shared, fence) = (self.shared.lock().await, store.fence());
        if let Some(view) = shared.upgrade().filter(|view| view.is_of(store)) {
            return Ok(view);
        }
        let options = ObserverOptions { memory: MEMORY };
        let store = store.clone();
        let observer = blocking(move || Observer::of_saved(&store, options)).await?;
        let view = Arc::new(View { observer, fence });
        *shared = Arc::downgrade(&view);
        Ok(view)
    }

    async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> shardroot_store::Result<T> + Send + 'static,
    ) -> Result<T, Status> {
        blocking_in_turn(&self.readers, work).await
    }
}

impl Service {
    pub(super) async fn dump(
        self: &Arc<Self>,
        request: pb::DumpRequest,
    ) -> Result<ReceiverStream<Result<pb::DumpChunk, Status>>, Status> {
        let snapshot = self.snapshot(request.header).await?;
        Ok(self.spawn_stream(async move |service, sender| {
            let head = Some(snapshot.head().into());
            sender.send(Ok(pb::DumpChunk { head, ..Default::default() })).await.ok();
            for shard in snapshot.written_shards() {
                service.dump_shard(&snapshot, shard, &sender).await?;
            }
            sender.send(Ok(pb::DumpChunk { last: true, ..Default::default() })).await.ok();
            Ok(())
        }))
    }

    pub(super) async fn prove(&self, request: pb::ProveRequest) -> Result<pb::Proof, Status> {
        let snapshot = self.snapshot(request.header).await?;
        Ok(self.history.read(move || snapshot.prove(request.shard)).await?.into())
    }

    pub(super) async fn watch(
        self: &Arc<Self>,
        pb::WatchRequest { header, cursor, shards }: pb::WatchRequest,
    ) -> Result<ReceiverStream<Result<pb::ChangeBatch, Status>>, Status> {
        let from = shardroot_wire::parse_cursor(&cursor)?;
        let header = header.unwrap_or_default();
        let (view, head) = self.view(&header).await?;
        from.check_reached(head).map_err(shardroot_wire::status_of)?;
        let observer = view.observer.clone();
        let feed = self.history.read(move || observer.feed(from, &shards)).await?;
        Ok(self.spawn_stream(async move |service, sender| {
            service.follow(&view, feed, &header, &sender).await
        }))
    }

    /// An observer, and the `seq` that it must reach to show everything saved before this call.
    async fn view(&self, header: &pb::Header) -> Result<(Arc<View>, Seq), Status> {
        let store = self.for_reads(header).await?;
        let seq = store.head().seq;
        let view = self.history.view(&store).await?;
        // The epoch may have ended while the observer was opened.
        self.serving(header)?;
        Ok((view, seq))
    }

    async fn snapshot(&self, header: Option<pb::Header>) -> Result<Snapshot, Status> {
        let (view, seq) = self.view(&header.unwrap_or_default()).await?;
        let deadline = Instant::now() + CATCH_UP;
        while Instant::now() < deadline {
            let observer = view.observer.clone();
            let snapshot = self.history.read(move || observer.snapshot()).await?;
            if snapshot.head().seq >= seq {
                return Ok(snapshot);
            }
            sleep(POLL.0).await;
        }
        Err(self.redirect(Status::unavailable("this replica is behind: try again, or the leader")))
    }

    async fn dump_shard(
        &self,
        snapshot: &Snapshot,
        shard: ShardId,
        sender: &Sender<pb::DumpChunk>,
    ) -> Result<(), Status> {
        // The limit keeps a page of tiny entries, with their framing, near the chunk's size too.
        let all = Scan { max_bytes: CHUNK_BYTES, limit: CHUNK_BYTES / 32, ..Scan::all(shard) };
        let mut next = Some(all.clone());
        while let Some(scan) = next {
            let snapshot = snapshot.clone();
            let page = self.history.read(move || snapshot.scan(scan)).await?;
            next = page.cursor.map(|cursor| all.clone().resume(cursor));
            let entries = repeated(page.entries);
            sender.send(Ok(pb::DumpChunk { shard, entries, ..Default::default() })).await.ok();
        }
        Ok(())
    }

    async fn follow(
        &self,
        view: &View,
        mut feed: Feed,
        header: &pb::Header,
        sender: &Sender<pb::ChangeBatch>,
    ) -> Result<(), Status> {
        let (mut pause, mut heartbeat) = (POLL.0, Instant::now());
        loop {
            let store = self.serving(header)?;
            if !view.is_of(&store) {
                return Err(Status::unavailable("the leader has changed: resume from the cursor"));
            }
            let mut changes = Vec::new();
            if store.head().seq > feed.cursor().seq {
                let next = move || Ok((feed.next(CHUNK_BYTES)?, feed));
                (changes, feed) = self.history.read(next).await?;
            }
            let caught_up = changes.is_empty();
            if !caught_up || Instant::now() >= heartbeat {
                let cursor = feed.cursor().to_string();
                let batch = pb::ChangeBatch { changes: repeated(changes), cursor };
                sender.send(Ok(batch)).await.ok();
                heartbeat = Instant::now() + HEARTBEAT;
            }
            if caught_up {
                sleep(pause).await;
            }
            pause = if caught_up { POLL.1.min(pause * 2) } else { POLL.0 };
        }
    }
}
