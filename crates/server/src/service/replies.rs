//! The replies of a stream of reads: gathered into messages, and sent within the stream's allowance.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use futures_util::FutureExt;
use shardroot_store::{Memory, Read, Reads, Store};
use shardroot_wire::read_stream::{
    put_failure, put_page_reply, put_reached, put_response, put_swamped, put_value_reply,
    response_len, start_reply,
};
use tokio::sync::{Notify, Semaphore};
use tonic::Status;

use super::admit::reached;
use super::queries::{Cleared, Query};
use super::read_line::Origin;
use super::read_stream::Later;
use super::reply_queue::ReplyQueue;
use crate::net::outflow::{Allowance, Room, SMALL_ANSWER, holding};
use crate::net::{Framed, Who};

/// The most that a stream's unanswered batches may take, unless there is only one.
pub(super) const HELD_BYTES: usize = 256 << 10;
/// The shares of a stream that may be with the read threads. With only one for each, a stream could
/// go no faster than its thread gets a core to hand over the next.
const SHARES: usize = 24;
/// The most of one stream's reads that tasks may have under way at once.
const COLD_PER_STREAM: usize = 32;
/// The bytes that those and the ones in line behind them may take.
const COLD_BACKLOG: usize = 4 << 20;
/// The bytes of answers that one stream's caller may leave unread, or one larger answer.
const UNREAD_PER_STREAM: usize = 8 << 20;

/// How far back in its message a scan looks for one that asked the same.
const RECENT_SCANS: usize = 32;
/// About what a reply takes, among gets and a few pages.
pub(super) const USUAL_REPLY: usize = 1000;
/// The most that a reply adds to its response: a tag, two lengths and a waypoint, with their keys.
const REPLY_OVERHEAD: usize = 55;

/// Where a stream's replies go, and what those on their way may hold.
pub(super) struct Outlet {
    pub sender: ReplyQueue,
    pub origin: Origin,
    pub who: Who,
    pub unanswered: Semaphore,
    pub unread: Allowance,
    pub backlog: Allowance,
    pub turns: Arc<Semaphore>,
    pub cold_turns: Semaphore,
    /// Tasks that wait for room. The stream's queries wait until there is none.
    holdups: AtomicUsize,
    eased: Notify,
}

/// The messages that one thread is gathering, one for each stream.
#[derive(Default)]
pub(super) struct Outgoing {
    messages: Vec<Message>,
}

struct Message {
    to: Arc<Cleared>,
    framed: Framed,
    /// Where the response to each lone scan of the share in hand lies. All its queries came before
    /// their barrier, so that answers any other that asks the same, as a busy conversation's readers do.
    scans: Vec<(Query, Range<usize>)>,
}

/// The size of a reply's response. A failure has none.
pub(super) fn size_of_reply(answer: &Result<Reads, Status>) -> usize {
    answer.as_ref().map_or(0, response_len)
}

/// Appends the reply whose [`size_of_reply`] is `len`.
pub(super) fn put_reply(out: &mut Vec<u8>, tag: u64, answer: Result<Reads, Status>, len: usize) {
    match answer {
        Ok(answer) => {
            start_reply(out, tag, len);
            put_response(out, answer);
        }
        Err(status) => put_failure(out, tag, status),
    }
}

/// Appends the reply to a lone `read`, if that is a mere copy of a recent value or of a kept page.
pub(super) fn put_copy(out: &mut Vec<u8>, tag: u64, store: &Store, read: &Read) -> bool {
    store.peek(read, |head, value, version| put_value_reply(out, tag, &head, value, version))
        || store.peek_page(read, |head, page| {
            let entries = page.entries.iter().map(|it| (it.suffix, it.value, it.version));
            put_page_reply(out, (tag, &head), page.prefix, entries, page.cursor);
        })
}

/// A message of that reply alone.
pub(super) fn lone_reply(
    store: &Store,
    tag: u64,
    answer: Result<Reads, Status>,
    len: usize,
) -> Framed {
    let mut framed = Framed::with_capacity(len + REPLY_OVERHEAD);
    put_reply(framed.buffer(), tag, answer, len);
    put_reached(framed.buffer(), &reached(store));
    framed
}

impl Outgoing {
    /// Starts on a share of so many `queries`.
    pub fn begin(&mut self, to: &Arc<Cleared>, queries: usize) {
        let at = self.place(to);
        let message = &mut self.messages[at];
        message.framed.buffer().reserve(SMALL_ANSWER.min(queries * USUAL_REPLY));
        message.scans.clear();
    }

    fn place(&mut self, to: &Arc<Cleared>) -> usize {
        let place = self.messages.iter().rposition(|it| Arc::ptr_eq(&it.to.outlet, &to.outlet));
        place.unwrap_or_else(|| {
            let (to, framed) = (to.clone(), Framed::with_capacity(USUAL_REPLY));
            self.messages.push(Message { to, framed, scans: Vec::new() });
            self.messages.len() - 1
        })
    }

    /// Adds an answer. Only one that `is_new`, which was read since its share began, may be repeated.
    pub fn add(&mut self, query: &Query, answer: Result<Reads, Status>, is_new: bool) {
        let (len, to) = (size_of_reply(&answer), query.cleared());
        if len > SMALL_ANSWER {
            // Nothing waits for room with the answer in hand.
            let Some(room) = to.outlet.unread.try_take(to.store.memory(), len) else {
                return query.answer_later(Later::WithRoomFor(len));
            };
            let (outlet, reply) =
                (to.outlet.clone(), lone_reply(query.store(), query.tag(), answer, len));
            return to.outlet.soon(async move { outlet.send(reply, room).await });
        }
        let (at, may_repeat) = (self.place(to), is_new && answer.is_ok());
        let Message { framed, scans, .. } = &mut self.messages[at];
        let out = framed.buffer();
        put_reply(out, query.tag(), answer, len);
        if may_repeat && let [Read::Scan(_)] = query.reads() {
            scans.push((query.clone(), out.len() - len..out.len()));
        }
        self.send_if_full(at);
    }

    /// Answers `query` with a mere copy, if it can: of a recent value, a kept page, or an
    /// earlier response.
    pub fn copy(&mut self, query: &Query) -> bool {
        let [read] = query.reads() else { return false };
        let (at, tag) = (self.place(query.cleared()), query.tag());
        let Message { framed, scans, .. } = &mut self.messages[at];
        let out = framed.buffer();
        let looked_at = if let Read::Scan(_) = read { RECENT_SCANS } else { 0 };
        let mut recent = scans.iter().rev().take(looked_at);
        let repeat = |(_, response): &(_, Range<usize>)| {
            start_reply(out, tag, response.len());
            out.extend_from_within(response.clone());
        };
        let is_copied = recent.find(|(earlier, _)| earlier.asks_as(query)).map(repeat).is_some()
            || put_copy(out, tag, query.store(), read);
        self.send_if_full(at);
        is_copied
    }

    fn send_if_full(&mut self, at: usize) {
        if self.messages[at].framed.len() >= SMALL_ANSWER {
            self.messages.swap_remove(at).send();
        }
    }

    pub fn send_all(&mut self) {
        self.messages.drain(..).for_each(Message::send);
    }
}

impl Message {
    fn send(mut self) {
        if self.framed.len() > 0 && self.to.was_swamped() {
            put_swamped(self.framed.buffer());
        }
        self.to.outlet.post(&self.to.store, self.framed);
    }
}

impl Outlet {
    pub fn new(sender: ReplyQueue, origin: Origin, who: Who) -> Self {
        let (unread, backlog) = (Allowance::new(UNREAD_PER_STREAM), Allowance::new(COLD_BACKLOG));
        let (cold_turns, holdups, eased) =
            (Semaphore::new(COLD_PER_STREAM), 0.into(), Notify::new());
        let (turns, unanswered) = (Arc::new(Semaphore::new(SHARES)), Semaphore::new(HELD_BYTES));
        Self { sender, origin, who, unanswered, unread, backlog, turns, cold_turns, holdups, eased }
    }

    /// Does `work` here, unless it must wait. Then it [holds the stream up](Self::hold_up).
    pub fn soon(self: &Arc<Self>, work: impl Future<Output = ()> + Send + 'static) {
        let mut work = Box::pin(work);
        if (&mut work).now_or_never().is_none() {
            self.hold_up(work);
        }
    }

    /// Leaves `work` to a task, and has the stream's queries wait for it.
    pub fn hold_up(self: &Arc<Self>, work: impl Future<Output = ()> + Send + 'static) {
        self.holdups.fetch_add(1, SeqCst);
        let outlet = self.clone();
        tokio::spawn(async move {
            work.await;
            outlet.holdups.fetch_sub(1, SeqCst);
            outlet.eased.notify_waiters();
        });
    }

    pub fn is_held_up(&self) -> bool {
        self.holdups.load(SeqCst) > 0
    }

    /// Waits until it is not held up.
    pub async fn eased(&self) {
        while let eased = self.eased.notified()
            && self.is_held_up()
        {
            eased.await;
        }
    }

    /// Ends the stream.
    pub fn fail(&self, status: Status) {
        self.sender.end(Err(status));
    }

    /// Sends any `replies`, which are small and came from `store`, as one message.
    pub fn post(self: &Arc<Self>, store: &Store, mut replies: Framed) {
        if replies.len() == 0 {
            return;
        }
        put_reached(replies.buffer(), &reached(store));
        let Some(room) = self.unread.try_take(store.memory(), replies.buffer().capacity()) else {
            let (outlet, memory) = (self.clone(), store.memory().clone());
            return self.soon(async move { outlet.send_small(&memory, replies).await });
        };
        if let Err(message) = self.sender.try_send(holding(replies.into_vec(), room)) {
            let outlet = self.clone();
            self.hold_up(async move { outlet.sender.send(message).await });
        }
    }

    pub async fn send_small(&self, memory: &Memory, mut replies: Framed) {
        let room = self.unread.take_small(memory, replies.buffer().capacity());
        self.send(replies, room.await).await;
    }

    /// Sends what [`with_room`](super::answer_room::with_room) gave for the query `tag`.
    pub async fn send_answer(
        &self,
        (store, tag): (&Store, u64),
        answer: Result<(Framed, Option<Room>), Status>,
    ) {
        match answer.unwrap_or_else(|why| (lone_reply(store, tag, Err(why), 0), None)) {
            (reply, Some(room)) => self.send(reply, room).await,
            (reply, None) => self.send_small(store.memory(), reply).await,
        }
    }

    /// Sends `replies` as one message, which holds `room` until the caller has it.
    pub async fn send(&self, replies: Framed, room: Room) {
        self.sender.send(holding(replies.into_vec(), room)).await;
    }
}
