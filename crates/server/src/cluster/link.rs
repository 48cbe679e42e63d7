//! Sends replication messages to the partition's other nodes.
//!
//! Each peer gets two connections, so that a heartbeat never waits behind a large batch, not even
//! in a socket's buffer. Replication allows for lost messages, so nothing here waits or retries: a
//! message that meets a full queue or a broken connection is dropped.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use shardroot_replication::{Message, NodeId};
use shardroot_wire::pb::peer_client::PeerClient;
use shardroot_wire::pb::{Envelope, Hello, Seat};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinHandle;
use tonic::{Code, Status};

use super::Shared;

/// The most bytes queued for one peer: entries, and everything else.
const BULK_BYTES: usize = 128 << 20;
const CONTROL_BYTES: usize = 1 << 20;
/// What a queued message costs beyond its bytes.
const OVERHEAD: usize = 256;

/// How long to leave a peer alone after a connection failed, or after it refused us.
const AFTER_FAILURE: Duration = Duration::from_millis(50);
const AFTER_REFUSAL: Duration = Duration::from_secs(1);

/// A replica's outgoing connections.
pub struct Links {
    shared: Arc<Shared>,
    seat: Seat,
    /// By peer, and by whether they carry entries.
    lanes: HashMap<(NodeId, bool), Lane>,
}

/// One attempt at one connection. Dropping it lets what is queued go out first.
struct Lane {
    queue: mpsc::UnboundedSender<(Message, OwnedSemaphorePermit)>,
    room: Arc<Semaphore>,
    task: JoinHandle<()>,
}

impl Links {
    pub fn new(shared: Arc<Shared>, seat: Seat) -> Self {
        Self { shared, seat, lanes: HashMap::new() }
    }

    pub fn send(&mut self, to: NodeId, addr: String, message: Message) {
        let key = (to, message.is_bulk());
        if self.lanes.get(&key).is_none_or(|lane| lane.task.is_finished()) {
            let hello = super::hello(&self.seat, to, &addr);
            let bytes = if message.is_bulk() { BULK_BYTES } else { CONTROL_BYTES };
            self.lanes.insert(key, Lane::open(self.shared.clone(), addr, hello, bytes));
        }
        let lane = &self.lanes[&key];
        let bytes = message.batches.iter().chain([&message.head]).map(|it| it.len()).sum::<usize>();
        if let Ok(room) = lane.room.clone().try_acquire_many_owned((bytes + OVERHEAD) as u32) {
            let _ = lane.queue.send((message, room));
        }
    }

    /// Hangs up on every node but those that `keep` names.
    pub fn retain(&mut self, keep: impl Fn(NodeId) -> bool) {
        self.lanes.retain(|&(id, _), _| keep(id));
    }
}

impl Lane {
    fn open(shared: Arc<Shared>, addr: String, hello: Hello, bytes: usize) -> Self {
        let (queue, mut queued) = mpsc::unbounded_channel();
        let messages = stream::poll_fn(move |context| queued.poll_recv(context))
            .map(|(Message { head, batches }, _room)| Envelope { hello: None, head, batches });
        let opening = Envelope { hello: Some(hello), ..Envelope::default() };
        let envelopes = stream::iter([opening]).chain(messages);
        let task = tokio::spawn(async move {
            let carried = async {
                let mut answers = PeerClient::new(shared.dial(&addr)?).link(envelopes).await?;
                answers.get_mut().message().await
            };
            if let Err(status) = carried.await {
                tokio::time::sleep(report(&addr, &status)).await;
            }
        });
        Self { queue, room: Arc::new(Semaphore::new(bytes)), task }
    }
}

/// Logs why a link ended, and says how long to wait before the next.
fn report(addr: &str, status: &Status) -> Duration {
    match status.code() {
        Code::FailedPrecondition | Code::PermissionDenied | Code::Unimplemented => {
            tracing::warn!("{addr} refuses this node: {}", status.message());
            AFTER_REFUSAL
        }
        _ => {
            tracing::debug!("no link to {addr}: {status}");
            AFTER_FAILURE
        }
    }
}
