//! Serves this node's store to a peer that fetches it.
//!
//! It pins one root and goes on committing. Each chunk tells the peer how fast it may go.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};

use futures_util::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use shardroot_replication::FIRST_GEAR;
use shardroot_store::env::Env;
use shardroot_store::image::{BlobKind, Piece, Request, Source};
use shardroot_store::observer::Observer;
use shardroot_store::{Error, Result, Root, ShardId};
use shardroot_wire::pb::{Chunk, FetchRequest};
use shardroot_wire::status_of;
use tokio::sync::Semaphore;
use tonic::{Status, Streaming};

use super::{Shared, blocking};

/// How many chunks of one root are read at once. The other cores are the commits'.
const READERS: usize = 2;

/// Each pin lasts as long as a connection uses it.
pub type Pins = Mutex<HashMap<u64, Weak<Pin>>>;

/// One root of the store.
pub struct Pin {
    source: Source,
    /// The blobs that are logs, each with its bytes while some connection holds them.
    logs: BTreeMap<(ShardId, Root), Mutex<Weak<Vec<u8>>>>,
    readers: Semaphore,
}

/// Reads pieces for one connection.
///
/// A piece of a log by itself would have to be gathered from the commit log, a hundred bytes at a
/// time. A whole log can be checked against its root, so it is read straight from its files.
struct Reader {
    pin: Arc<Pin>,
    /// The log of the last piece, which is likely that of the next.
    last: Option<Arc<Vec<u8>>>,
}

/// Answers `opening`, and then each of `requests`.
pub async fn serve(
    shared: &Arc<Shared>,
    opening: &FetchRequest,
    requests: Streaming<FetchRequest>,
) -> Result<impl Stream<Item = Result<Chunk, Status>> + use<>, Status> {
    let inbox = shared.inbox()?;
    if opening.only_if_serving && shared.view.borrow().serving().is_none() {
        return Err(Status::unavailable("it is recovering too"));
    }
    let (pin, first) = pin(shared, opening.pin).await?;
    let start = (Reader { pin, last: None }, requests, inbox);
    let answers = stream::try_unfold(start, |(mut reader, mut requests, inbox)| async {
        let Some(FetchRequest { parts, .. }) = requests.message().await? else { return Ok(None) };
        let pin = reader.pin.clone();
        let _turn = pin.readers.acquire().await;
        let (read, reader) = blocking(move || (reader.read(&parts), reader)).await;
        if let Err(Error::Damaged { shard: Some(shard), .. }) = read {
            inbox.repair(shard);
        }
        let gear = inbox.status().await.map_or(FIRST_GEAR, |status| status.gear);
        let chunk = Chunk { data: read.map_err(status_of)?.into(), gear, ..Chunk::default() };
        Ok(Some((chunk, (reader, requests, inbox))))
    });
    Ok(stream::iter([Ok(first)]).chain(answers))
}

/// Finds the pin with this `name`. For 0 it makes one, and also gives its image.
async fn pin(shared: &Shared, name: u64) -> Result<(Arc<Pin>, Chunk), Status> {
    if name != 0 {
        let pin = shared.pins.lock().get(&name).and_then(Weak::upgrade);
        return Ok((pin.ok_or_else(|| Status::unavailable("its pin is gone"))?, Chunk::default()));
    }
    let (env, name) = (shared.env.clone(), (shared.env.random)().max(1));
    let made = move || Pin::new(env).map(|pin| (pin.source.image().encode(), Arc::new(pin)));
    let (image, pin) = blocking(made).await.map_err(status_of)?;
    let mut pins = shared.pins.lock();
    pins.retain(|_, pin| pin.strong_count() > 0);
    pins.insert(name, Arc::downgrade(&pin));
    Ok((pin, Chunk { data: image.into(), pin: name, ..Chunk::default() }))
}

impl Pin {
    fn new(env: Env) -> Result<Self> {
        let snapshot = Observer::open_in(env, Default::default())?.snapshot()?;
        let source = Source::new(snapshot.in_turns()?);
        let logs = source.image().blobs().filter(|blob| blob.kind == BlobKind::Log);
        let logs = logs.map(|blob| ((blob.shard, blob.id), Mutex::default())).collect();
        Ok(Self { source, logs, readers: Semaphore::new(READERS) })
    }
}

impl Reader {
    fn read(&mut self, request: &[u8]) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        for piece in Request::decode(request)?.0 {
            match self.log_piece(&piece)? {
                Some(part) => bytes.extend_from_slice(part),
                None => self.pin.source.read_piece(&piece, &mut bytes)?,
            }
        }
        Ok(bytes)
    }

    /// The bytes of `piece`, if it lies in a log.
    fn log_piece(&mut self, &Piece { shard, blob, offset, len }: &Piece) -> Result<Option<&[u8]>> {
        let mut shared = self.pin.logs.get(&(shard, blob)).map(Mutex::lock);
        // This lets go of the last log before the next is read.
        self.last = shared.as_ref().and_then(|shared| shared.upgrade());
        if let (Some(shared), None) = (&mut shared, &self.last) {
            **shared = Arc::downgrade(self.last.insert(self.pin.source.read_log(shard)?.into()));
        }
        Ok(self.last.as_ref().and_then(|log| log.get(offset as usize..)?.get(..len as usize)))
    }
}

#[cfg(test)]
mod tests {
    use shardroot_store::{Commit, Options, Store};

    use super::*;

    #[test]
    fn connections_hold_one_copy_of_a_log_and_only_while_they_are_in_it() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(dir.path(), Options::creating()).unwrap();
        store.commit(Commit::new().put(0, "key", "value").put(1, "key", "value")).unwrap();
        store.close().unwrap();
        let pin = Arc::new(Pin::new(Env::os(dir.path())).unwrap());
        let logs = Vec::from_iter(pin.logs.keys());
        let start_of = |at: usize| Piece { shard: logs[at].0, blob: logs[at].1, offset: 0, len: 8 };
        let holders = || Vec::from_iter(pin.logs.values().map(|log| log.lock().strong_count()));

        let mut readers = [(); 2].map(|()| Reader { pin: pin.clone(), last: None });
        for (at, wanted) in [(0, [2, 0]), (1, [0, 2])] {
            readers
                .iter_mut()
                .for_each(|it| assert!(it.log_piece(&start_of(at)).unwrap().is_some()));
            assert_eq!(holders(), wanted);
        }
    }
}
