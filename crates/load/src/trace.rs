//! Replays recorded requests.
//!
//! A trace's reads race with its commits, so no single answer is the right one. What can be known
//! is checked against the latest puts: a read returns no version older than one that was saved
//! before it left, a version has the value that was put, and a key vanishes only after a delete.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::thread;
use std::time::Duration;

use crossbeam_channel::TryRecvError;
use parking_lot::Mutex;
use shardroot_store::{Answer, Bytes, Commit, Op, Page, Read, Scan, Seq, ShardId};

use crate::ahead::{Dealer, Hand, Timed};
use crate::lane::{Next, Traffic};
use crate::run::run;
use crate::{Control, Report, Request, Response, Target};

/// Puts are remembered in this many slots, by the hash of their key.
const SLOTS: usize = 1 << 18;
/// How many of the last keys that were put are read back at the end.
const READ_BACK: usize = 4096;

/// Sends each request at its time from the start, commits in order, then reads back the last puts.
///
/// It takes about 512 MiB of the trace before it starts, and stays that far ahead. An error in that
/// first part is returned before anything is sent.
pub fn replay<E: Send>(
    target: &dyn Target,
    trace: impl Iterator<Item = Result<(Duration, Request), E>> + Send,
    control: Control,
) -> Result<Report, E> {
    let memory =
        Memory { puts: (0..SLOTS).map(|_| Mutex::default()).collect(), ..Memory::default() };
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let mut report = send(target, trace, &memory, cores.div_ceil(4), usize::MAX, control)?;

    let last_keys = std::mem::take(&mut memory.sent.lock().last_keys);
    let gets = last_keys.into_iter().map(|(shard, key)| Read::Get { shard, key });
    let gets = gets.map(|get| Ok((Duration::ZERO, Request::Reads(vec![get]))));
    report.include_faults(send(target, gets, &memory, 1, 64, Control::default())?);
    Ok(report)
}

/// Runs one lane of commits and `readers` of reads, each with at most `window` in flight.
fn send<E: Send>(
    target: &dyn Target,
    trace: impl Iterator<Item = Result<Timed, E>> + Send,
    memory: &Memory,
    readers: usize,
    window: usize,
    control: Control,
) -> Result<Report, E> {
    let (mut dealer, hands) = Dealer::new(trace.fuse(), readers);
    dealer.fill()?;
    thread::scope(|scope| {
        let dealing = scope.spawn(|| dealer.finish());
        let lanes = hands.into_iter().map(|hand| Replay { hand, memory, window }).collect();
        let report = run(target, lanes, 1, control);
        dealing.join().expect("reading a trace does not panic").map(|()| report)
    })
}

struct Replay<'a> {
    hand: Hand,
    memory: &'a Memory,
    window: usize,
}

/// What the lane of commits has done, for the lanes of reads to judge by.
#[derive(Default)]
struct Memory {
    hasher: RandomState,
    puts: Vec<Mutex<Put>>,
    sent: Mutex<Sent>,
}

#[derive(Default)]
struct Sent {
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

impl Traffic for Replay<'_> {
    type Ticket = Ticket;

    fn next(&mut self, now: Duration, in_flight: usize) -> Next<Ticket> {
        let (due, request) = match self.hand.due() {
            Ok(due) if due <= now && in_flight < self.window => (due, self.hand.take()),
            Ok(due) => return Next::Wait(due),
            Err(TryRecvError::Empty) => return Next::Wait(now),
            Err(TryRecvError::Disconnected) => return Next::Done { unsent: 0 },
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
                    let mut slot = self.memory.puts[put.key as usize % SLOTS].lock();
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
    fn sent(&self, commit: &Commit) -> Vec<Put> {
        let sent = &mut *self.sent.lock();
        sent.commits += 1;
        let mut puts = Vec::new();
        for op in &commit.ops {
            match op {
                Op::Put { shard, key, value } => {
                    let (key_hash, value) = (self.hash(*shard, key), self.hasher.hash_one(value));
                    puts.push(Put { key: key_hash, value, seq: 0, place: sent.commits });
                    if sent.last_keys.len() == READ_BACK {
                        sent.last_keys.pop_front();
                    }
                    sent.last_keys.push_back((*shard, key.clone()));
                }
                Op::Delete { shard, .. }
                | Op::DeleteRange { shard, .. }
                | Op::PutWith { shard, .. }
                | Op::Expire { shard, .. } => {
                    let last = sent.last_delete.entry(*shard).or_default();
                    *last = sent.commits.max(*last);
                }
                Op::Add { shard, key, .. } | Op::PutAt { shard, key, .. } => {
                    puts.retain(|put| put.key != self.hash(*shard, key))
                }
                // Its key may go at any later time.
                Op::DeleteAfter { shard, .. } => _ = sent.last_delete.insert(*shard, u64::MAX),
                Op::Append { .. } | Op::SetRetention { .. } | Op::Backdate { .. } => {}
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
        Some(*self.puts[hash as usize % SLOTS].lock()).filter(|put| put.key == hash)
    }

    fn allows(&self, read: &Read, known: Option<Put>, answer: &Answer) -> bool {
        match (read, answer) {
            (Read::Get { shard, .. }, Answer::Value(None)) => {
                known.is_none_or(|put| self.sent.lock().last_delete.get(shard) >= Some(&put.place))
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
