//! Replays recorded requests.
//!
//! A trace's reads race with its commits, so no single answer is the right one. What can be known
//! is checked against the latest puts: a read returns no version older than one that was saved
//! before it left, a version has the value that was put, and a key vanishes only after a delete.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::iter::Peekable;
use std::time::Duration;

use shardroot_store::{Answer, Bytes, Commit, Op, Page, Read, Scan, Seq, ShardId};

use crate::lane::{Next, Traffic};
use crate::run::run;
use crate::{Control, Report, Request, Response, Target};

/// Puts are remembered in this many slots, by the hash of their key.
const SLOTS: usize = 1 << 18;
/// How many of the last keys that were put are read back at the end.
const READ_BACK: usize = 4096;

/// Sends each request at its time from the start, commits in order, then reads back the last puts.
pub fn replay(
    target: &dyn Target,
    trace: impl Iterator<Item = (Duration, Request)> + Send,
    control: Control,
) -> Report {
    let mut memory = Memory { puts: vec![Put::default(); SLOTS], ..Memory::default() };
    let timed = Replay { trace: trace.peekable(), memory: &mut memory, window: usize::MAX };
    let mut report = run(target, vec![timed], 1, control);

    let gets = std::mem::take(&mut memory.last_keys).into_iter();
    let gets = gets.map(|(shard, key)| Request::Reads(vec![Read::Get { shard, key }]));
    let trace = gets.map(|get| (Duration::ZERO, get)).peekable();
    let read_back = Replay { trace, memory: &mut memory, window: 64 };
    report.include_faults(run(target, vec![read_back], 1, Control::default()));
    report
}

struct Replay<'a, I: Iterator> {
    trace: Peekable<I>,
    memory: &'a mut Memory,
    window: usize,
}

#[derive(Default)]
struct Memory {
    hasher: RandomState,
    puts: Vec<Put>,
    commits: u64,
    /// For each shard, the place in the trace of the last commit that deleted anything from it.
    last_delete: HashMap<ShardId, u64>,
    last_keys: VecDeque<(ShardId, Bytes)>,
}

/// Hashes of a key and its value, the `seq` that put it, and that commit's place in the trace.
#[derive(Clone, Copy, Default)]
struct Put {
    key: u64,
    value: u64,
    seq: Seq,
    place: u64,
}

enum Ticket {
    Commit(Vec<Put>),
    /// Each read, with the saved put of its key when it left.
    Reads(Vec<(Read, Option<Put>)>),
}

impl<I: Iterator<Item = (Duration, Request)> + Send> Traffic for Replay<'_, I> {
    type Ticket = Ticket;

    fn next(&mut self, now: Duration, in_flight: usize) -> Next<Ticket> {
        let Some((due, request)) =
            self.trace.next_if(|(due, _)| *due <= now && in_flight < self.window)
        else {
            return self.trace.peek().map_or(Next::Done { unsent: 0 }, |(due, _)| Next::Wait(*due));
        };
        let ticket = match &request {
            Request::Commit(commit) => Ticket::Commit(self.memory.sent(commit)),
            Request::Reads(reads) => {
                let known = |read: &Read| match read {
                    Read::Get { shard, key } => self.memory.find(*shard, key),
                    Read::Scan(_) => None,
                };
                Ticket::Reads(reads.iter().map(|read| (read.clone(), known(read))).collect())
            }
        };
        Next::Send(due, request, ticket)
    }

    fn judge(&mut self, ticket: Ticket, response: &Response, _: bool) -> Option<String> {
        match (ticket, response) {
            (Ticket::Commit(puts), Response::Commit(Ok(receipt))) => {
                for put in puts {
                    let slot = &mut self.memory.puts[put.key as usize % SLOTS];
                    if slot.seq <= receipt.seq {
                        *slot = Put { seq: receipt.seq, ..put };
                    }
                }
                None
            }
            (Ticket::Reads(reads), Response::Reads(answers)) => {
                let right = |(index, (read, known)): (usize, &(Read, Option<Put>))| {
                    answers.get(index).is_some_and(|it| self.memory.allows(read, *known, it))
                };
                let (_, (read, _)) = reads.iter().enumerate().find(|&read| !right(read))?;
                Some(format!("{read:?} gave {answers:?}"))
            }
            _ => None,
        }
    }
}

impl Memory {
    /// Notes a commit's deletes, and gives the puts to remember if it is saved.
    fn sent(&mut self, commit: &Commit) -> Vec<Put> {
        self.commits += 1;
        let mut puts = Vec::new();
        for op in &commit.ops {
            match op {
                Op::Put { shard, key, value } => {
                    let (key_hash, value) = (self.hash(*shard, key), self.hasher.hash_one(value));
                    puts.push(Put { key: key_hash, value, seq: 0, place: self.commits });
                    if self.last_keys.len() == READ_BACK {
                        self.last_keys.pop_front();
                    }
                    self.last_keys.push_back((*shard, key.clone()));
                }
                Op::Delete { shard, .. } | Op::DeleteRange { shard, .. } => {
                    self.last_delete.insert(*shard, self.commits);
                }
                Op::Add { shard, key, .. } => puts.retain(|put| put.key != self.hash(*shard, key)),
                Op::Append { .. } => {}
            }
        }
        // Such a commit may leave a key at its old version, or be a retry that applies nothing.
        if commit.skip_unchanged || commit.id.is_some() { Vec::new() } else { puts }
    }

    fn hash(&self, shard: ShardId, key: &[u8]) -> u64 {
        self.hasher.hash_one((shard, key))
    }

    fn find(&self, shard: ShardId, key: &[u8]) -> Option<Put> {
        let hash = self.hash(shard, key);
        Some(self.puts[hash as usize % SLOTS]).filter(|put| put.key == hash)
    }

    fn allows(&self, read: &Read, known: Option<Put>, answer: &Answer) -> bool {
        match (read, answer) {
            (Read::Get { shard, .. }, Answer::Value(None)) => {
                known.is_none_or(|put| self.last_delete.get(shard) >= Some(&put.place))
            }
            (Read::Get { shard, key }, Answer::Value(Some(found))) => {
                known.is_none_or(|put| found.version >= put.seq)
                    && self.fits(*shard, key, &found.value, found.version)
            }
            (Read::Scan(scan), Answer::Page(page)) => {
                let fits = |item: &shardroot_store::Item| {
                    self.fits(scan.shard, &item.key, &item.value, item.version)
                };
                is_page_of(scan, page) && page.entries.iter().all(fits)
            }
            _ => false,
        }
    }

    fn fits(&self, shard: ShardId, key: &[u8], value: &Bytes, version: Seq) -> bool {
        let put = self.find(shard, key).filter(|put| put.seq == version);
        put.is_none_or(|put| put.value == self.hasher.hash_one(value))
    }
}

fn is_page_of(scan: &Scan, page: &Page) -> bool {
    let keys = || page.entries.iter().map(|item| &item.key);
    page.entries.len() <= scan.limit
        && keys().all(|key| *key >= scan.start && scan.end.as_ref().is_none_or(|end| key < end))
        && keys().is_sorted_by(|a, b| if scan.reverse { a > b } else { a < b })
}
