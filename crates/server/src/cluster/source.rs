//! Serves this node's store to a peer that fetches it. Each chunk tells the peer how fast it may go.

use std::sync::Arc;

use futures_util::{Stream, StreamExt, stream};
use shardroot_replication::life::{self, Opening};
use shardroot_replication::{FIRST_GEAR, Input};
use shardroot_store::Error;
use shardroot_wire::pb::{Chunk, FetchRequest};
use shardroot_wire::status_of;
use tokio::sync::Semaphore;
use tonic::{Status, Streaming};

use super::{Shared, blocking};

/// How many chunks are read at once. The other cores are the commits'.
const READERS: usize = 2;

/// The roots that peers are fetching, and the turns to read them.
pub struct Pins {
    pins: life::Pins,
    readers: Semaphore,
}

impl Default for Pins {
    fn default() -> Self {
        Self { pins: life::Pins::default(), readers: Semaphore::new(READERS) }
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
    let opening = Opening { only_if_serving: first.only_if_serving, pin: first.pin };
    let caller = first.hello.as_ref().map(|hello| hello.from.clone()).unwrap_or_default();
    let (opener, name) = (shared.clone(), caller.clone());
    let opened = blocking(move || opener.pins.pins.open(&opener.env, &status, &name, opening));
    let (reader, offer) = opened.await.map_err(|error| report(shared, error))?;

    let start = (reader, requests, inbox, shared.clone(), caller);
    let answers =
        stream::try_unfold(start, |(mut reader, mut requests, inbox, shared, caller)| async {
            let Some(FetchRequest { parts, .. }) = requests.message().await? else {
                return Ok(None);
            };
            let gear = inbox.ask(|reply| Input::Fetching(caller.clone(), reply)).await;
            let gear = gear.map_err(|refusal| Status::unavailable(refusal.to_string()))?;
            let turn = shared.pins.readers.acquire().await;
            let (read, reader) = blocking(move || (reader.read(&parts), reader)).await;
            drop(turn);
            let data = read.map_err(|error| report(&shared, error))?.into();
            Ok(Some((Chunk { data, gear }, (reader, requests, inbox, shared, caller))))
        });
    Ok(stream::iter([Ok(Chunk { data: offer.into(), gear: FIRST_GEAR })]).chain(answers))
}

/// Has any damage that `error` shows repaired, and words it for the peer.
fn report(shared: &Shared, error: Error) -> Status {
    let store = shared.view.borrow().store.clone();
    store.inspect(|store| store.report_damage(&error));
    status_of(error)
}
