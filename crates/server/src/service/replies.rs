//! The replies of a stream of reads: gathered into messages, and sent within the stream's allowance.

use std::ops::Range;

use shardroot_store::{Bytes, Read, Reads, Scan, Store};
use shardroot_wire::read_stream::{put_failure, put_response, response_len, start_reply};
use tokio::sync::Semaphore;
use tonic::Status;

use super::Sender;
use crate::net::Framed;
use crate::net::outflow::{Allowance, Room, holding};

/// The most of one stream's reads that may wait for the disk at once.
const COLD_PER_STREAM: usize = 32;
/// The bytes that those and the ones in line behind them may take. Only beyond this does a slow
/// disk hold up the stream's other reads.
const COLD_BACKLOG: usize = 4 << 20;
/// The bytes of answers that one stream's caller may leave unread, or one larger answer.
const UNREAD_PER_STREAM: usize = 8 << 20;

/// How far back in its message a scan looks for one that asked the same.
const RECENT_SCANS: usize = 32;

/// Where a stream's replies go, and what those on their way may hold.
pub(super) struct Outlet {
    pub sender: Sender<Bytes>,
    pub unread: Allowance,
    pub backlog: Allowance,
    pub cold_turns: Semaphore,
}

/// Replies to queries of one barrier, on their way into one message.
pub(super) struct Replies {
    pub message: Framed,
    /// Where the response to each lone scan lies in it. All the queries came before the barrier, so
    /// it answers any other that asks the same, as the readers of a busy conversation do.
    scans: Vec<(Scan, Range<usize>)>,
}

/// The most that a reply adds to its response: a tag and two lengths, each with its key.
pub(super) const REPLY_OVERHEAD: usize = 33;

/// The size of a reply's response. A failure has none.
pub(super) fn size_of_reply(answer: &Result<Reads, Status>) -> usize {
    answer.as_ref().map_or(0, response_len)
}

impl Replies {
    pub fn new(capacity: usize) -> Self {
        Self { message: Framed::with_capacity(capacity), scans: Vec::new() }
    }

    /// Adds the `answer` to `reads`, whose [`size_of_reply`] is `len`.
    pub fn add(&mut self, tag: u64, reads: &[Read], answer: Result<Reads, Status>, len: usize) {
        let out = self.message.buffer();
        let answer = match answer {
            Ok(answer) => answer,
            Err(status) => return put_failure(out, tag, status),
        };
        start_reply(out, tag, len);
        put_response(out, &answer);
        if let [Read::Scan(scan)] = reads {
            self.scans.push((scan.clone(), out.len() - len..out.len()));
        }
    }

    /// Answers `reads` with a copy of an earlier response, if there is one.
    pub fn repeat(&mut self, tag: u64, reads: &[Read]) -> bool {
        let [Read::Scan(scan)] = reads else { return false };
        let mut recent = self.scans.iter().rev().take(RECENT_SCANS);
        let Some((_, response)) = recent.find(|(earlier, _)| earlier == scan) else { return false };
        start_reply(self.message.buffer(), tag, response.len());
        self.message.buffer().extend_from_within(response.clone());
        true
    }
}

impl Outlet {
    pub fn new(sender: Sender<Bytes>) -> Self {
        let (unread, backlog) = (Allowance::new(UNREAD_PER_STREAM), Allowance::new(COLD_BACKLOG));
        Self { sender, unread, backlog, cold_turns: Semaphore::new(COLD_PER_STREAM) }
    }

    pub async fn send_small(&self, store: &Store, mut replies: Replies) {
        if replies.message.len() > 0 {
            let room = self.unread.take_small(store.memory(), replies.message.buffer().capacity());
            self.send(replies, room.await).await;
        }
    }

    /// Sends `replies` as one message, which holds `room` until the caller has it.
    pub async fn send(&self, replies: Replies, room: Room) {
        self.sender.send(Ok(holding(replies.message.finish(), room))).await.ok();
    }
}
