//! Carries replication messages between the partition's nodes.
//!
//! A node opens two links to each peer, so that a heartbeat never waits behind a large batch, not
//! even in a socket's buffer. An answer goes back on the link that brought what it answers, where it
//! carries TCP's acknowledgement too. Replication allows for lost messages, so nothing here waits or
//! retries: a message that meets a full queue or a broken connection is dropped.

mod uncopied;

use std::collections::HashMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shardroot_replication::{Input, Message, NodeId, Packets, Traffic};
use shardroot_wire::pb::{Envelope, Hello, Seat};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinHandle;
use tonic::{Code, Status, Streaming};

use super::{Shared, hello};
use crate::peers::{Meter, Purpose};

/// The most bytes queued on one link: entries, and everything else.
const BULK_BYTES: usize = 128 << 20;
const CONTROL_BYTES: usize = 1 << 20;
/// What a queued message costs beyond its bytes.
const OVERHEAD: usize = 256;

/// How long to leave a peer alone after a connection failed, or after it refused us.
const AFTER_FAILURE: Duration = Duration::from_millis(50);
const AFTER_REFUSAL: Duration = Duration::from_secs(1);
/// A blank peer may take its seat as soon as this node has a leader.
const AFTER_UNSEATED: Duration = Duration::from_millis(250);

/// A replica's ways to its peers.
pub struct Links {
    shared: Arc<Shared>,
    seat: Seat,
    dialled: HashMap<(NodeId, Traffic), Dialled>,
    /// For each peer's address, the links that last brought entries and calls from there.
    accepted: HashMap<(Arc<str>, Traffic), Arc<Accepted>>,
}

/// One attempt at one connection. Dropping it lets what is queued go out first.
struct Dialled {
    queue: Queue,
    task: JoinHandle<()>,
    meter: Arc<Mutex<Meter>>,
}

/// A link that a peer opened.
pub struct Accepted {
    from: Arc<str>,
    answers: Queue,
}

/// The messages that wait to leave on one link.
struct Queue {
    sender: mpsc::UnboundedSender<(Message, OwnedSemaphorePermit)>,
    room: Arc<Semaphore>,
}

impl Links {
    pub fn new(shared: Arc<Shared>, seat: Seat) -> Self {
        Self { shared, seat, dialled: HashMap::new(), accepted: HashMap::new() }
    }

    /// Notes that `link` has brought `message`.
    pub fn heard(&mut self, link: Arc<Accepted>, message: &Message) {
        self.accepted.insert((link.from.clone(), message.traffic()), link);
    }

    /// Notes that `link` has ended. Gives its peer's address, if that has no other. A live leader
    /// drops one link at a time, so only the last says anything of its process.
    pub fn forget(&mut self, link: &Arc<Accepted>) -> Option<String> {
        let was_used = self.accepted.extract_if(|_, it| Arc::ptr_eq(it, link)).count() > 0;
        let is_last = was_used && self.accepted.keys().all(|(from, _)| *from != link.from);
        is_last.then(|| link.from.to_string())
    }

    /// `vouches` is asked only for a new link: see [`Hello::vouches`].
    pub fn send(&mut self, to: NodeId, addr: String, message: Message, vouches: impl Fn() -> bool) {
        let traffic = message.traffic();
        if let Some(asked) = traffic.answers() {
            if let Some(link) = self.accepted.get(&(addr.into(), asked)) {
                link.answers.push(message);
            }
            return;
        }
        if self.dialled.get(&(to, traffic)).is_none_or(|link| link.task.is_finished()) {
            let floor = self.shared.view.borrow().levels.floor;
            let hello = Hello { vouches: vouches(), ..hello::to(&self.seat, to, &addr, floor) };
            let link = Dialled::open(self.shared.clone(), addr, hello, traffic == Traffic::Entries);
            self.dialled.insert((to, traffic), link);
        }
        self.dialled[&(to, traffic)].queue.push(message);
    }

    /// Gives up the link that carries entries to `peer`, with all that is queued on it.
    pub fn redial(&mut self, peer: NodeId) {
        self.dialled.remove(&(peer, Traffic::Entries)).inspect(|link| link.task.abort());
    }

    /// The packets that each peer has been sent since the last call.
    pub fn take_packets(&mut self) -> HashMap<NodeId, Packets> {
        let mut all = HashMap::<_, Packets>::new();
        for (&(peer, _), link) in &self.dialled {
            let (sum, Packets { sent, lost }) =
                (all.entry(peer).or_default(), link.meter.lock().take());
            (sum.sent, sum.lost) = (sum.sent.saturating_add(sent), sum.lost.saturating_add(lost));
        }
        all
    }

    /// Hangs up on every node but those that `keep` names.
    pub fn retain(&mut self, keep: impl Fn(NodeId) -> bool) {
        self.dialled.retain(|&(id, _), _| keep(id));
    }
}

impl Dialled {
    fn open(shared: Arc<Shared>, addr: String, hello: Hello, is_bulk: bool) -> Self {
        let (queue, queued) = Queue::new(if is_bulk { BULK_BYTES } else { CONTROL_BYTES });
        let peer = hello.to.as_ref().map_or(0, |seat| seat.id);
        let opening = Envelope { hello: Some(hello), ..Envelope::default() };
        let envelopes = stream::iter([opening]).chain(queued);
        let meter = Arc::<Mutex<Meter>>::default();
        let metered = meter.clone();
        let task = tokio::spawn(async move {
            let carried = async {
                let purpose = if is_bulk { Purpose::Entries } else { Purpose::Heartbeats };
                let (channel, meter) = shared.peers.open_metered(&addr, purpose).await?;
                *metered.lock() = meter;
                let answers = uncopied::link(channel, envelopes).await?;
                deliver(&shared, answers.into_inner(), None).await
            };
            if let Err(status) = carried.await {
                if let (Code::Aborted, Ok(inbox)) = (status.code(), shared.inbox()) {
                    inbox.post(Input::Unseated(peer));
                }
                tokio::time::sleep(report(&addr, &status)).await;
            }
        });
        Self { queue, task, meter }
    }
}

impl Queue {
    fn new(bytes: usize) -> (Self, impl Stream<Item = Envelope>) {
        let (sender, mut queued) = mpsc::unbounded_channel();
        let envelopes = stream::poll_fn(move |context| queued.poll_recv(context))
            .map(|(Message { head, batches }, _room)| Envelope { hello: None, head, batches });
        (Self { sender, room: Arc::new(Semaphore::new(bytes)) }, envelopes)
    }

    fn push(&self, message: Message) {
        let bytes = message.batches.iter().chain([&message.head]).map(|it| it.len()).sum::<usize>();
        if let Ok(room) = self.room.clone().try_acquire_many_owned((bytes + OVERHEAD) as u32) {
            let _ = self.sender.send((message, room));
        }
    }
}

/// Serves a link from the peer at `from`, and gives the answers to it. They end when it does.
pub fn accept(
    shared: Arc<Shared>,
    from: String,
    envelopes: Streaming<Envelope>,
) -> impl Stream<Item = Envelope> {
    let (answers, queued) = Queue::new(CONTROL_BYTES);
    let link = Arc::new(Accepted { from: from.into(), answers });
    let served = Served { shared, link };
    queued.take_until(async move { served.deliver(envelopes).await })
}

/// Reports the end of a link, also if its connection drops the call.
struct Served {
    shared: Arc<Shared>,
    link: Arc<Accepted>,
}

impl Served {
    async fn deliver(self, envelopes: Streaming<Envelope>) -> Result<(), Status> {
        deliver(&self.shared, envelopes, Some(self.link.clone())).await
    }
}

impl Drop for Served {
    fn drop(&mut self) {
        self.shared.inbox().into_iter().for_each(|inbox| inbox.note_closed(self.link.clone()));
    }
}

async fn deliver(
    shared: &Shared,
    envelopes: Streaming<Envelope>,
    link: Option<Arc<Accepted>>,
) -> Result<(), Status> {
    let post = |Envelope { head, batches, .. }| {
        // While the store is closed this node is as good as down.
        if let Some(inbox) = &shared.view.borrow().inbox {
            inbox.deliver(Message { head, batches }, link.clone());
        }
        ready(Ok(()))
    };
    envelopes.try_for_each(post).await
}

/// Logs why a link ended, and says how long to wait before the next.
fn report(addr: &str, status: &Status) -> Duration {
    match status.code() {
        Code::FailedPrecondition | Code::PermissionDenied | Code::Unimplemented => {
            tracing::warn!("{addr} refuses this node: {}", status.message());
            AFTER_REFUSAL
        }
        Code::Aborted => AFTER_UNSEATED,
        _ => {
            tracing::debug!("no link to {addr}: {status}");
            AFTER_FAILURE
        }
    }
}
