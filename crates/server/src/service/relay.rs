//! Has another copy answer a read that met damage here, or needs history that is not here.
//!
//! The node does this itself, so it works for every client. The other copy goes through its own
//! read barrier, so its answer holds all that was saved before the call.

use std::collections::HashMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use prost::Message;
use shardroot_store::{Bytes, Memory, Store, Use};
use shardroot_wire::pb::store_client::StoreClient;
use shardroot_wire::{PROTOCOL_VERSION, pb};
use tokio::sync::Semaphore;
use tonic::transport::Channel;
use tonic::{Code, Response, Status, Streaming};

use super::admit::id_text;
use super::parcel::Parcel;
use super::{Sender, Service};
use crate::Standing;
use crate::net::frame;
use crate::peers::{NO_LIMIT, Purpose};

/// The most calls that wait for other copies at once. An answer can be 32 MiB.
const RELAYS: usize = 8;
const GATHER_BYTES: usize = 32 << 10;
/// How long a copy may be away before its history is given up. That covers a restart, and is within
/// a client's timeout.
const HISTORY_WAIT: Duration = Duration::from_secs(15);

pub(super) type Copy = StoreClient<Channel>;

/// What the calls to the partition's other nodes share.
pub(super) struct Relay {
    turns: Semaphore,
    /// When each copy was first and last asked for history in vain, since it last answered.
    away: Mutex<HashMap<String, Range<Instant>>>,
}

impl Relay {
    pub fn new() -> Self {
        Self { turns: Semaphore::new(RELAYS), away: Mutex::default() }
    }

    /// Notes that `addr` did not answer when it was `asked`, and says whether it may soon be back.
    fn may_return(&self, addr: &str, asked: Instant) -> bool {
        let mut away = self.away.lock();
        // It may have been back during a long gap.
        let lasting = away.get(addr).filter(|it| asked < it.end + HISTORY_WAIT);
        let since = lasting.map_or(asked, |it| it.start);
        away.insert(addr.to_owned(), since..Instant::now().max(asked));
        asked < since + HISTORY_WAIT
    }
}

fn copy(channel: Channel) -> Copy {
    Copy::new(channel).max_decoding_message_size(usize::MAX)
}

pub(super) fn is_damage(status: &Status) -> bool {
    status.code() == Code::DataLoss
}

/// Whether a feed failed for something that another copy may have. One that was rebuilt has no history.
pub(super) fn is_lack(status: &Status) -> bool {
    matches!(status.code(), Code::DataLoss | Code::OutOfRange)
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
        let ask = &ask;
        let shared = |addr: String, header| async move {
            self.peers.call(&addr, NO_LIMIT, |it| ask(copy(it), header)).await
        };
        self.ask_all(store, damage, shared).await
    }

    /// The same on connections of its own, since a few unread streams would block a shared one.
    pub(super) async fn relay_stream<T, F>(
        &self,
        store: &Store,
        lack: Status,
        ask: impl Fn(Copy, Option<pb::Header>) -> F,
    ) -> Result<T, Status>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        self.relay_on_channels(store, lack, |it, header| ask(copy(it), header)).await
    }

    /// The same for a stream of any service.
    pub(super) async fn relay_on_channels<T, F>(
        &self,
        store: &Store,
        lack: Status,
        ask: impl Fn(Channel, Option<pb::Header>) -> F,
    ) -> Result<T, Status>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let ask = &ask;
        let apart = |addr: String, header| async move {
            let channel = self.peers.open(&addr, Purpose::Relayed).await?;
            ask(channel, header).await.map(Response::into_inner)
        };
        self.ask_all(store, lack, apart).await
    }

    async fn ask_all<T, F: Future<Output = Result<T, Status>>>(
        &self,
        store: &Store,
        damage: Status,
        ask: impl Fn(String, Option<pb::Header>) -> F,
    ) -> Result<T, Status> {
        let _turn = self.relay.turns.acquire().await;
        let header = Some(self.relayed_header(store));
        let call = |addr: String| ask(addr.clone(), header.clone()).map(|it| (addr, it));
        let mut calls: FuturesUnordered<_> = self.others().into_iter().map(call).collect();
        let (mut failures, asked) = (Vec::new(), Instant::now());
        while let Some((addr, answer)) = calls.next().await {
            if answer.as_ref().err().is_none_or(is_lack) {
                self.relay.away.lock().remove(&addr);
            }
            match answer {
                Ok(answer) => {
                    self.metrics.relayed_reads.inc();
                    return Ok(answer);
                }
                Err(status) if is_lack(&status) => {}
                Err(status) => failures.push((addr, status)),
            }
        }
        // History is gone from all copies in time, and a node that is away must not hide that for long.
        failures.retain(|(addr, _)| is_damage(&damage) || self.relay.may_return(addr, asked));
        let Some((_, failure)) = failures.pop() else { return Err(damage) };
        let (damage, failure) = (damage.message(), failure.message());
        Err(Status::unavailable(format!("{damage}; another copy did not answer: {failure}")))
    }

    /// Only a copy of the same store will do, and none that shows less than this one.
    fn relayed_header(&self, store: &Store) -> pb::Header {
        let (standing, info) = (self.replica.standing(), store.info());
        pb::Header {
            max_stale_micros: None,
            version: PROTOCOL_VERSION,
            partition: Some(standing.partition),
            store_id: id_text(&info),
            epoch: info.epoch,
            seen_seq: store.head().seq,
            seen: Some(super::admit::reached(store)),
            generation: standing.generation,
            relayed: true,
            group: None,
        }
    }

    fn others(&self) -> Vec<String> {
        let Standing { members, addr, .. } = self.replica.standing();
        members.iter().filter(|&member| **member != *addr).cloned().collect()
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
        let mut framed = Vec::from(frame(&message));
        drop(message);
        // Small messages that came together leave together.
        let mut end = Ok(());
        while end.is_ok()
            && framed.len() < GATHER_BYTES
            && let Some(next) = stream.message().now_or_never().and_then(Result::transpose)
        {
            end = next.map(|message| framed.extend_from_slice(&frame(&message)));
        }
        Parcel::new(Bytes::from(framed), memory, memory.force(Use::Watchers, 0))
            .send(sender)
            .await?;
        end.map_err(cut)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_absence_starts_again_after_a_gap() {
        let (relay, start) = (Relay::new(), Instant::now() + Duration::from_hours(1));
        let is_awaited = |seconds| relay.may_return("db1", start + Duration::from_secs(seconds));
        assert_eq!([0, 10, 20, 60].map(is_awaited), [true, true, false, true]);
    }
}
