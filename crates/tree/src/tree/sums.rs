//! Sums of logs, by which a restart checks a long log thirty times as fast as by its chain.
//!
//! A sum is the CRC-64 of the shard's root before the log, the log's bytes, and its root after them.
//! It is taken of bytes in memory that are known to lead from the one root to the other. So a file with
//! that sum has those bytes, whatever manifest the sum has strayed into, and a wrong one only costs time.

use crc_fast::{CrcAlgorithm, Digest};

use super::log::Log;
use super::{Forest, Tree};
use crate::Root;
use crate::catalog::ShardState;

/// The bytes that are summed under one hold of the memtable's lock: some tens of microseconds.
const SLICE: u64 = if cfg!(test) { 1000 } else { 256 << 10 };

/// Says that the first `bytes` of a shard's log lead to `root` if they have this `sum`.
#[derive(Clone, Copy)]
pub struct Voucher {
    pub(super) bytes: u64,
    pub(super) root: Root,
    pub(super) sum: u64,
}

/// The sum so far of the start of a log.
#[derive(Clone, Copy)]
pub(super) struct Summing {
    state: u64,
    bytes: u64,
    /// The chunk that it has come to, and how much of that it has taken.
    next: (usize, usize),
}

impl Voucher {
    /// For all the logs of `state`.
    pub fn new(state: &ShardState, sum: u64) -> Self {
        Self { bytes: state.log_bytes(), root: state.root, sum }
    }
}

fn digest(state: u64, bytes: &[u8]) -> u64 {
    let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc64Nvme, state);
    digest.update(bytes);
    digest.get_state()
}

impl Summing {
    pub fn new(start: Root) -> Self {
        Self { state: digest(u64::MAX, &start.0), bytes: 0, next: (0, 0) }
    }

    /// Takes in all of the next chunk.
    pub fn add_chunk(&mut self, chunk: &[u8]) {
        self.add(chunk);
        self.next = (self.next.0 + 1, 0);
    }

    fn add(&mut self, bytes: &[u8]) {
        (self.state, self.bytes) = (digest(self.state, bytes), self.bytes + bytes.len() as u64);
        self.next.1 += bytes.len();
    }

    /// Goes on to the first `bytes` of `log`. `None` if it has passed those, or the log has fewer.
    fn advance(&mut self, log: &Log, bytes: u64) -> Option<()> {
        while let left @ 1.. = bytes.checked_sub(self.bytes)? {
            match &log.nth_chunk(self.next.0)?[self.next.1..] {
                [] => self.next = log.nth_chunk(self.next.0 + 1).map(|_| (self.next.0 + 1, 0))?,
                rest => self.add(&rest[..rest.len().min(left as usize)]),
            }
        }
        Some(())
    }

    pub fn finish(self, end: Root) -> u64 {
        !digest(self.state, &end.0)
    }
}

impl Tree {
    /// The sum of the logs of `saved`, a saved state of this shard, if they are the start of its log in
    /// memory. It goes on from where the last call ended, with a `pause` between slices.
    pub fn sum_log(&self, forest: &Forest, saved: &ShardState, pause: impl Fn()) -> Option<u64> {
        let state = Some(self.state.read());
        let state = state.filter(|it| it.cold.is_none() && it.flushed == saved.flushed_seq)?;
        let memtable = state.memtable(forest, self.shard).clone();
        drop(state);
        loop {
            let locked = memtable.read();
            let mut summing = locked.summing.lock();
            let sum = summing.get_or_insert_with(|| Summing::new(saved.flushed_root));
            sum.advance(&locked.log, saved.log_bytes().min(sum.bytes + SLICE))?;
            if sum.bytes == saved.log_bytes() {
                return Some(sum.finish(saved.root));
            }
            drop(summing);
            drop(locked);
            pause();
        }
    }
}
