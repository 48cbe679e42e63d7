//! Serves this node's store to a peer that fetches it. Each chunk tells the peer how fast it may go.

use std::sync::{Arc, OnceLock};

use futures_util::{Stream, StreamExt, stream};
use rayon::{ThreadPool, ThreadPoolBuilder};
use shardroot_replication::life::{self, Opening};
use shardroot_replication::{FIRST_GEAR, Input};
use shardroot_store::Error;
use shardroot_store::observer::give_way;
use shardroot_wire::pb::{Chunk, FetchRequest};
use shardroot_wire::status_of;
use tokio::sync::oneshot;
use tonic::{Status, Streaming};

use super::Shared;

/// How many chunks are read at once.
const READERS: usize = 2;

/// The roots that peers are fetching, and the threads that read them.
#[derive(Default)]
pub struct Pins {
    pins: life::Pins,
    readers: OnceLock<ThreadPool>,
}

impl Pins {
    pub fn is_held(&self) -> bool {
        self.pins.is_held()
    }

    /// Runs `work` at a low priority. On a node with no core to spare, the fetch slows down, and the
    /// commits do not.
    async fn read<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (answer, answered) = oneshot::channel();
        self.readers().spawn_fifo(move || drop(answer.send(work())));
        answered.await.expect("a reader's panic ends the process")
    }

    fn readers(&self) -> &ThreadPool {
        self.readers.get_or_init(|| {
            let threads = ThreadPoolBuilder::new().num_threads(READERS);
            let threads = threads.thread_name(|_| "source".into()).start_handler(|_| give_way());
            threads.build().expect("the system refuses to start threads")
        })
    }
}

/// A connection's reader. The last one of a pin frees the list of all the store's tables, which must
/// not hold up a network thread.
struct Reading(Option<life::Reader>, Arc<Shared>);

impl Reading {
    fn get(&self) -> &life::Reader {
        self.0.as_ref().expect("it is taken only to be dropped")
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        let reader = self.0.take();
        self.1.pins.readers().spawn_fifo(move || drop(reader));
    }
}

/// Answers `first`, and then each of `requests`.
pub async fn serve(
    shared: &Arc<Shared>,
    first: &FetchRequest,
    requests: Streaming<FetchRequest>,
) -> Result<impl Stream<Item = Result<Chunk, Status>> + use<>, Status> {
    let inbox = shared.inbox()?;
    let status = inbox.status().await.ok_or_else(|| Status::unavailable("its store is closed"))?;
    let FetchRequest { only_if_serving, pin, mended, term, .. } = *first;
    let opening = Opening { only_if_serving, pin, mended, term };
    let caller = first.hello.as_ref().map(|hello| hello.from.clone()).unwrap_or_default();
    let opener = shared.clone();
    let opened =
        shared.pins.read(move || opener.pins.pins.open(&opener.env, &status, &caller, opening));
    let (reader, offer) = opened.await.map_err(|error| report(shared, error))?;

    let start = (Reading(Some(reader), shared.clone()), requests, inbox, shared.clone());
    let answers = stream::try_unfold(start, |(reader, mut requests, inbox, shared)| async {
        let Some(FetchRequest { parts, .. }) = requests.message().await? else {
            return Ok(None);
        };
        let gear = inbox.ask(|reply| Input::Fetching(reader.get().fetcher(), reply)).await;
        let gear = gear.map_err(|refusal| Status::unavailable(refusal.to_string()))?;
        let (read, reader) = shared.pins.read(move || (reader.get().read(&parts), reader)).await;
        let data = read.map_err(|error| report(&shared, error))?.into();
        Ok(Some((Chunk { data, gear }, (reader, requests, inbox, shared))))
    });
    Ok(stream::iter([Ok(Chunk { data: offer.into(), gear: FIRST_GEAR })]).chain(answers))
}

/// Has any damage that `error` shows repaired, and words it for the peer.
fn report(shared: &Shared, error: Error) -> Status {
    let store = shared.view.borrow().store.clone();
    store.inspect(|store| store.report_damage(&error));
    status_of(error)
}
