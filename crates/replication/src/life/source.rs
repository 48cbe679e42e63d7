//! Serves this node's store to a peer that fetches it. It pins one root and goes on committing.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardroot_store::env::Env;
use shardroot_store::image::{BlobKind, Piece, Request, Source};
use shardroot_store::observer::Observer;
use shardroot_store::{Error, Result, Root, ShardId};

use crate::{MemberStatus, Role, Status};

/// What a peer says when it connects.
#[derive(Clone, Copy, Debug)]
pub struct Opening {
    /// Refuse unless this node leads or follows.
    pub only_if_serving: bool,
    /// The pin that another of its connections was given, or 0 for a new one.
    pub pin: u64,
}

/// The answer to an [`Opening`].
#[derive(Serialize, Deserialize)]
pub(super) struct Offer<'a> {
    pub pin: u64,
    /// Two nodes besides the caller are known to be healthy.
    pub is_replicated: bool,
    /// Encoded. Only a new pin comes with it.
    pub image: &'a [u8],
}

/// The roots that peers are fetching. Each pin lasts as long as a [`Reader`] uses it.
#[derive(Default)]
pub struct Pins(Mutex<BTreeMap<u64, Weak<Pin>>>);

/// One root of the store.
struct Pin {
    source: Source,
    /// The blobs that are logs, each with its bytes while some connection holds them.
    logs: BTreeMap<(ShardId, Root), Mutex<Weak<Vec<u8>>>>,
}

/// Reads pieces for one connection.
///
/// A piece of a log by itself would have to be gathered from the commit log, a hundred bytes at a
/// time. A whole log can be checked against its root, so it is read straight from its files.
pub struct Reader {
    pin: Arc<Pin>,
    /// The log of the last piece, which is likely that of the next.
    last: Option<Arc<Vec<u8>>>,
}

impl<'a> Offer<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self> {
        postcard::from_bytes(bytes).map_err(|_| Error::Invalid("its answer cannot be read".into()))
    }
}

impl Pins {
    /// Answers the peer at `caller`, for a node with `status` whose store is in `env`. It reads the
    /// disk. Pass any error, here or from the reader, to
    /// [`Store::report_damage`](shardroot_store::Store::report_damage).
    pub fn open(
        &self,
        env: &Env,
        status: &Status,
        caller: &str,
        opening: Opening,
    ) -> Result<(Reader, Vec<u8>)> {
        if opening.only_if_serving && !matches!(status.role, Role::Leader | Role::Follower) {
            return Err(Error::Unavailable("it is recovering too".into()));
        }
        let (name, pin, image) = match opening.pin {
            0 => {
                let (name, pin) = ((env.random)().max(1), Arc::new(Pin::new(env.clone())?));
                let mut pins = self.0.lock();
                pins.retain(|_, pin| pin.strong_count() > 0);
                pins.insert(name, Arc::downgrade(&pin));
                drop(pins);
                let image = pin.source.image().encode();
                (name, pin, image)
            }
            name => {
                let pin = self.0.lock().get(&name).and_then(Weak::upgrade);
                (name, pin.ok_or_else(|| Error::Unavailable("its pin is gone".into()))?, Vec::new())
            }
        };
        let is_copy = |it: &&MemberStatus| it.healthy == Some(true) && it.member.address != caller;
        let is_replicated = !status.damaged && status.members.iter().filter(is_copy).count() >= 2;
        let offer = postcard::to_stdvec(&Offer { pin: name, is_replicated, image: &image });
        Ok((Reader { pin, last: None }, offer.expect("an offer always serializes")))
    }
}

impl Pin {
    fn new(env: Env) -> Result<Self> {
        let snapshot = Observer::open_in(env, Default::default())?.snapshot()?;
        let source = Source::new(snapshot.in_turns()?);
        let logs = source.image().blobs().filter(|blob| blob.kind == BlobKind::Log);
        let logs = logs.map(|blob| ((blob.shard, blob.id), Mutex::default())).collect();
        Ok(Self { source, logs })
    }
}

impl Reader {
    /// The bytes that the peer's `request` asks for. It reads the disk. The replica must have
    /// agreed to an [`Input::Fetching`](crate::Input::Fetching) first.
    pub fn read(&mut self, request: &[u8]) -> Result<Vec<u8>> {
        let (request, mut bytes) = (Request::decode(request)?, Vec::new());
        self.pin.source.prefetch(&request);
        for piece in request.0 {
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
