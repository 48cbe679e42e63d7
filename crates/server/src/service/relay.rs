//! Has another copy answer a read that met damage here.
//!
//! The node does this itself, so it works for every client. The other copy goes through its own
//! read barrier, so its answer holds all that was saved before the call.

use std::collections::HashMap;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use prost::Message;
use shardroot_store::{Bytes, Memory, Store};
use shardroot_wire::pb::store_client::StoreClient;
use shardroot_wire::{MAX_MESSAGE_BYTES, PROTOCOL_VERSION, pb};
use tokio::sync::Semaphore;
use tonic::transport::Channel;
use tonic::{Code, Response, Status, Streaming};

use super::admit::id_text;
use super::parcel::Parcel;
use super::{Sender, Service};

/// The most calls that wait for other copies at once. An answer can be 32 MiB.
const RELAYS: usize = 8;

pub(super) type Copy = StoreClient<Channel>;

/// The ways to the partition's other nodes. None is dialled until there is damage.
pub(super) struct Relay {
    channels: Mutex<HashMap<String, Channel>>,
    turns: Semaphore,
}

impl Relay {
    pub fn new() -> Self {
        Self { channels: Mutex::default(), turns: Semaphore::new(RELAYS) }
    }
}

pub(super) fn is_damage(status: &Status) -> bool {
    status.code() == Code::DataLoss
}

impl Service {
    /// Whether a request with `header` may be passed on. One that was passed on never is again.
    pub(super) fn may_relay(&self, header: &pb::Header) -> bool {
        !header.relayed && self.replica.standing().members.len() > 1
    }

    /// The first good answer that another copy gives to `ask`. All are asked at once, so that one
    /// which is down costs no wait. `damage` is the answer if no copy can ever give a better.
    pub(super) async fn relay<T, F>(
        &self,
        store: &Store,
        damage: Status,
        ask: impl Fn(Copy, Option<pb::Header>) -> F,
    ) -> Result<T, Status>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let _turn = self.relay.turns.acquire().await;
        let header = Some(self.relayed_header(store));
        let copies = self.other_copies()?.into_iter();
        let mut calls: FuturesUnordered<_> = copies.map(|copy| ask(copy, header.clone())).collect();
        let mut failure = None;
        while let Some(answer) = calls.next().await {
            match answer {
                Ok(answer) => {
                    self.metrics.relayed_reads.inc();
                    return Ok(answer.into_inner());
                }
                Err(status) if matches!(status.code(), Code::DataLoss | Code::OutOfRange) => {}
                Err(status) => failure = Some(status),
            }
        }
        let Some(failure) = failure else { return Err(damage) };
        let (damage, failure) = (damage.message(), failure.message());
        Err(Status::unavailable(format!("{damage}; another copy did not answer: {failure}")))
    }

    /// Only a copy of the same store will do, and none that shows less than this one.
    fn relayed_header(&self, store: &Store) -> pb::Header {
        let (standing, info) = (self.replica.standing(), store.info());
        pb::Header {
            version: PROTOCOL_VERSION,
            partition: Some(standing.partition),
            store_id: id_text(&info),
            epoch: info.epoch,
            seen_seq: store.head().seq,
            generation: standing.generation,
            relayed: true,
        }
    }

    fn other_copies(&self) -> Result<Vec<Copy>, Status> {
        let (standing, mut channels) = (self.replica.standing(), self.relay.channels.lock());
        channels.retain(|addr, _| standing.members.contains(addr));
        for addr in standing.members.iter().filter(|&addr| **addr != *standing.addr) {
            if !channels.contains_key(addr) {
                channels.insert(addr.clone(), shardroot_wire::dial(addr, self.tls.as_ref())?);
            }
        }
        let copy = |channel| Copy::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
        Ok(channels.values().cloned().map(copy).collect())
    }
}

/// Passes another copy's stream on, no faster than the caller reads it.
pub(super) async fn pass_on(
    mut stream: Streaming<impl Message>,
    memory: &Memory,
    sender: &Sender<Bytes>,
) -> Result<(), Status> {
    // A broken connection can have any code, and to the caller it means "try again".
    let cut = |status: Status| match std::error::Error::source(&status) {
        Some(_) => {
            Status::unavailable(format!("another copy stopped answering: {}", status.message()))
        }
        None => status,
    };
    while let Some(message) = stream.message().await.map_err(cut)? {
        let parcel = Parcel::of(&message, memory);
        drop(message);
        parcel.send(sender).await?;
    }
    Ok(())
}
