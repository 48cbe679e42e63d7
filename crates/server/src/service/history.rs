//! Long reads: what dumps share with proofs and the change feed. They go through an observer of the node's own
//! directory, which pins what it reads and so never holds up commits. Like other reads they show
//! all that is saved, and return no root.

mod fan;
mod feeds;

use std::ops::{Deref, RangeInclusive};
use std::sync::{Arc, Weak};
use std::time::Duration;

use shardroot_store::observer::{Observer, ObserverOptions, Snapshot};
use shardroot_store::{Memory, Seq, Store, Use};
use shardroot_wire::{pb, status_of};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, sleep};
use tonic::Status;

use super::parcel::Parcel;
use super::relay::{Copy, is_damage};
use super::rope::Rope;
use super::{Service, blocking_in_turn};

/// The size of a dump's chunks and of the feed's batches.
pub(super) const CHUNK_BYTES: usize = 512 << 10;
const MEMORY: RangeInclusive<u64> = 16 << 20..=64 << 20;
/// The most dumps, proofs and feeds that may be reading at one moment.
const READERS: usize = 8;
/// The most of those that may be building a message. Its size is known only then, so each may take
/// the watchers' share past its limit by one commit.
const BUILDERS: usize = 4;
/// How long the observer may take to show what the store already does.
const CATCH_UP: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(1);
const HEARTBEAT: Duration = Duration::from_millis(250);

pub(super) struct History {
    /// The observer that calls share, for as long as any is using it.
    shared: Mutex<Weak<View>>,
    readers: Arc<Semaphore>,
    builders: Semaphore,
}

struct View {
    observer: Observer,
    /// The store's fence when the observer was opened. The directory may be swapped under another.
    fence: u64,
    door: fan::Door,
}

/// A snapshot that keeps its observer shared. Otherwise each slow reader would hold caches of its own.
#[derive(Clone)]
pub(crate) struct SharedSnapshot {
    snapshot: Snapshot,
    _view: Arc<View>,
}

impl Deref for SharedSnapshot {
    type Target = Snapshot;

    fn deref(&self) -> &Snapshot {
        &self.snapshot
    }
}

/// An observer's caches come on top of the budget of its `store`, so a small one gets small ones.
fn options_beside(store: &Store) -> ObserverOptions {
    let memory = 4 * store.memory().limit(Use::Watchers);
    ObserverOptions { memory: memory.clamp(*MEMORY.start(), *MEMORY.end()) }
}

impl View {
    fn is_of(&self, store: &Store) -> bool {
        self.fence == store.fence() && self.observer.info() == store.info()
    }
}

impl History {
    pub fn new() -> Self {
        let (readers, builders) = (Arc::new(Semaphore::new(READERS)), Semaphore::new(BUILDERS));
        Self { shared: Mutex::default(), readers, builders }
    }

    async fn view(&self, store: &Store) -> Result<Arc<View>, Status> {
        let (mut shared, fence) = (self.shared.lock().await, store.fence());
        if let Some(view) = shared.upgrade().filter(|view| view.is_of(store)) {
            return Ok(view);
        }
        let options = options_beside(store);
        let store = store.clone();
        let open = move || {
            Observer::of_saved(&store, options).inspect_err(|error| store.report_damage(error))
        };
        let observer = blocking_in_turn(&self.readers, open).await?;
        let view = Arc::new(View { observer, fence, door: <_>::default() });
        *shared = Arc::downgrade(&view);
        Ok(view)
    }
}

impl Service {
    pub(super) async fn prove(
        &self,
        pb::ProveRequest { header, shard }: pb::ProveRequest,
    ) -> Result<pb::Proof, Status> {
        let header = header.unwrap_or_default();
        let proof = async {
            let snapshot = self.snapshot(&header).await?;
            self.read_history(move || snapshot.prove(shard)).await
        };
        match proof.await {
            Err(damage) if is_damage(&damage) && self.may_relay(&header) => {
                let ask = |mut copy: Copy, header| async move {
                    copy.prove(pb::ProveRequest { header, shard }).await
                };
                self.relay(&self.for_reads(&header).await?, damage, ask).await
            }
            proof => Ok(proof?.into()),
        }
    }

    /// The last commit that is dated at or before `wall_micros`, if history shows which that is.
    pub(super) async fn seq_in_history(
        &self,
        header: &pb::Header,
        wall_micros: u64,
    ) -> Result<Seq, Status> {
        let store = self.for_reads(header).await?;
        // Not the shared one. Only the latest manifest can date the last commit that a purge took.
        let open = move || Observer::of_saved(&store, options_beside(&store));
        let seq = self.read_history(move || open()?.seq_at(wall_micros)).await?;
        // The epoch may have ended meanwhile.
        self.serving(header).map(|_| seq)
    }

    /// Runs an observer's `work` in its turn, and tells the store of any damage that it meets.
    pub(crate) async fn read_history<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> shardroot_store::Result<T> + Send + 'static,
    ) -> Result<T, Status> {
        let done = self.unless_hung(blocking_in_turn(&self.history.readers, || Ok(work()))).await?;
        done.inspect_err(|error| self.report_damage(error)).map_err(status_of)
    }

    /// Runs `work`, which gives a framed message, once there is room for a usual one.
    pub(super) async fn build<F: Into<Rope> + Send + 'static, T: Send + 'static>(
        &self,
        memory: &Memory,
        work: impl FnOnce() -> shardroot_store::Result<(F, T)> + Send + 'static,
    ) -> Result<(Parcel, T), Status> {
        let _turn = self.history.builders.acquire().await;
        let charge = memory.charge(Use::Watchers, 2 * CHUNK_BYTES as u64).await;
        let (framed, rest) = self.read_history(work).await?;
        Ok((Parcel::new(framed, memory, charge), rest))
    }

    /// An observer, and the `seq` that it must reach to show everything saved before this call.
    async fn view(&self, header: &pb::Header) -> Result<(Arc<View>, Seq), Status> {
        let store = self.for_reads(header).await?;
        let seq = store.head().seq;
        let view = self.unless_hung(self.history.view(&store)).await?;
        // The epoch may have ended while the observer was opened.
        self.serving(header)?;
        Ok((view, seq))
    }

    pub(crate) async fn snapshot(&self, header: &pb::Header) -> Result<SharedSnapshot, Status> {
        let (view, seq) = self.view(header).await?;
        let deadline = Instant::now() + CATCH_UP;
        while Instant::now() < deadline {
            let observer = view.observer.clone();
            let snapshot = self.read_history(move || observer.snapshot()).await?;
            if snapshot.head().seq >= seq {
                return Ok(SharedSnapshot { snapshot, _view: view });
            }
            sleep(POLL).await;
        }
        Err(self.redirect(Status::unavailable("this replica is behind: try again, or the leader")))
    }
}

#[cfg(test)]
mod tests {
    use shardroot_store::Options;

    use super::*;
    use crate::{Replica, Standing};

    #[derive(Default)]
    struct Stalling(parking_lot::Mutex<Standing>);

    #[tonic::async_trait]
    impl Replica for Stalling {
        fn store(&self) -> Option<Store> {
            None
        }

        fn standing(&self) -> Standing {
            self.0.lock().clone()
        }

        async fn read_barrier(&self) -> Result<(), String> {
            Ok(())
        }
    }

    #[tokio::test]
    async fn a_read_that_does_not_return_is_given_up_once_the_node_has_stalled() {
        let replica = Arc::new(Stalling::default());
        let service =
            Service::new(replica.clone(), None, Options::default().memory, crate::monitor::SLOW);
        let (_held, hang) = std::sync::mpsc::channel::<()>();
        let mut read = std::pin::pin!(service.read_history(move || Ok(hang.recv())));
        // It may only be slow.
        tokio::time::timeout(Duration::from_secs(3), &mut read).await.unwrap_err();
        replica.0.lock().stall = Some("a read has hung".into());
        let ended = tokio::time::timeout(Duration::from_secs(30), read).await.unwrap();
        assert_eq!(ended.unwrap_err().code(), tonic::Code::Unavailable);
    }
}
