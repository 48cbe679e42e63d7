//! The batches between two backups: copied from the store's history, and replayed by a restore.
//!
//! They are the bytes that a leader sends to its followers, and a restore takes them as a follower
//! does. So it checks each root, keeps times and receipts, and needs little memory for a long run.

use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use rayon::prelude::*;
use shardroot_store::env::Env;
use shardroot_store::format::batch::Batch;
use shardroot_store::format::entry::{put_bytes, take_bytes};
use shardroot_store::image::Image;
use shardroot_store::observer::{Cursor, Snapshot};
use shardroot_store::{self as store, Event, Head, LogEntry, Options, Seq, Store};

use crate::pack::{self, Chunk, Class, Packer};
use crate::record::History;
use crate::work::Meter;
use crate::{Error, Place, Result};

/// Batches are gathered into runs of about this size.
const RUN_BYTES: usize = 8 << 20;

/// The seconds between tries at history that the disk will not give.
const READ_PAUSES: [u64; 3] = [1, 3, 6];

/// Adds every later batch to the history that has been `begun`. The inner error says why the store
/// cannot give them all, which must not keep its state from being backed up.
pub fn copy(
    snapshot: &Snapshot,
    begun: History,
    packer: &Packer,
    meter: &Meter,
) -> Result<Result<History, String>> {
    let is_unreadable = |error: &Error| matches!(error, Error::Store(it) if it.is_unreadable());
    match patiently(|| copy_runs(snapshot, begun.end(), packer, meter), is_unreadable) {
        Ok(runs) => Ok(Ok(History { runs: [begun.runs, runs].concat(), ..begun })),
        Err(Error::Store(store::Error::TooOld { oldest })) => Ok(Err(format!(
            "history starts after seq {oldest}; back up more often, or keep more (--history)"
        ))),
        Err(Error::Store(error @ store::Error::Damaged { .. })) => Ok(Err(error.to_string())),
        Err(error) => Err(error),
    }
}

/// The lowest `seq` after which the store still has every commit.
pub fn start(snapshot: &Snapshot) -> Result<Seq> {
    match next_batch(snapshot, 0) {
        Err(store::Error::TooOld { oldest }) => Ok(oldest),
        Ok(_) | Err(store::Error::Damaged { .. }) => Ok(0),
        Err(error) => Err(error.into()),
    }
}

/// The batch with the commit after `seq`, unless history has lost it or there is none.
pub fn batch_after(snapshot: &Snapshot, seq: Seq) -> Result<Option<Batch>> {
    match next_batch(snapshot, seq) {
        Err(store::Error::TooOld { .. } | store::Error::Damaged { .. }) => Ok(None),
        next => Ok(next?),
    }
}

fn next_batch(snapshot: &Snapshot, seq: Seq) -> store::Result<Option<Batch>> {
    let read = || snapshot.feed(Cursor::at(snapshot.info(), seq), &[])?.next_batch();
    Ok(patiently(read, store::Error::is_unreadable)?.map(|(_, batch)| batch))
}

/// Gives a read error time to pass, since a backup goes on without history that is damaged.
fn patiently<T, E>(read: impl Fn() -> Result<T, E>, may_pass: impl Fn(&E) -> bool) -> Result<T, E> {
    for pause in READ_PAUSES {
        match read() {
            Err(error) if may_pass(&error) => std::thread::sleep(Duration::from_secs(pause)),
            read => return read,
        }
    }
    read()
}

/// Whether the store is at the root of `earlier`, or its history goes on from there.
pub fn goes_on_from(snapshot: &Snapshot, earlier: &Image) -> Result<bool> {
    let next = batch_after(snapshot, earlier.head().seq)?;
    Ok(snapshot.head() == earlier.head() || next.is_some_and(|it| earlier.is_followed_by(&it)))
}

fn copy_runs(
    snapshot: &Snapshot,
    after: Seq,
    packer: &Packer,
    meter: &Meter,
) -> Result<Vec<(Seq, Chunk)>> {
    let mut feed = snapshot.feed(Cursor::at(snapshot.info(), after), &[])?;
    let mut next_run = || -> Result<Option<(Seq, Vec<u8>)>> {
        let mut run = Vec::new();
        while run.len() < RUN_BYTES
            && let Some((_, batch)) = feed.next_batch()?
        {
            let bytes = batch.encode();
            put_bytes(&mut run, &bytes);
            meter.expect(bytes.len() as u64);
            meter.count(bytes.len() as u64);
        }
        Ok((!run.is_empty()).then(|| (feed.cursor().seq, run)))
    };
    let runs = std::iter::from_fn(|| next_run().transpose()).par_bridge();
    let store = |(seq, bytes): (Seq, Vec<u8>)| Ok((seq, packer.add(Class::History, &bytes)?));
    let mut runs: Vec<_> = runs.map(|run| run.and_then(store)).collect::<Result<_>>()?;
    runs.sort_unstable_by_key(|&(seq, _)| seq);
    Ok(runs)
}

impl History {
    /// The runs that lead to `seq`, which is after the base and not after the end.
    pub fn runs_to(&self, seq: Seq) -> &[(Seq, Chunk)] {
        &self.runs[..=self.runs.partition_point(|&(last_seq, _)| last_seq < seq)]
    }

    /// The root that the store had at `seq`. Inside a batch it had none.
    pub fn root_at(&self, place: &Place, seq: Seq, shards: u32) -> Result<Head> {
        let (_, chunk) = self.runs_to(seq).last().expect("it has at least the run with `seq`");
        let mut before = None;
        for (batch, _) in read_run(place, chunk, shards)? {
            match batch.summary.head {
                head if head.seq == seq => return Ok(head),
                head if head.seq > seq => {
                    before = before.or(Some((batch.summary.base_seq(), head)))
                }
                _ => {}
            }
        }
        let (earlier, Head { seq: later, .. }) =
            before.ok_or_else(|| Error::damaged(chunk.pack, "a run of history ends early"))?;
        Err(Error::Invalid(format!(
            "commit {seq} shared a batch, and so has no root of its own: \
             restore seq {earlier}, which is before it, or {later}, which has it"
        )))
    }

    /// Takes the closed store in `env` from the base to `head`, whose commits have `ages`.
    pub fn replay(
        &self,
        place: &Place,
        env: &Env,
        (head, ages): (Head, &[u8]),
        meter: &Meter,
        options: Options,
    ) -> Result<()> {
        let (sender, events) = mpsc::channel();
        // Every part is carried, so a batch costs one sync however many shards it changed.
        let options = Options { history: Some(0), carry_limit: u64::MAX, ..options };
        let (store, log) =
            Store::open_replica(env.clone(), options, move |it| _ = sender.send(it))?;
        let mut index = log.bounds().last_index;
        let term = log.term(index).unwrap_or_default();
        let mut saved = index;
        let mut settle = |index| {
            wait_until_saved(&events, &mut saved, index).map(|()| log.release(store.head().seq))
        };
        for (_, chunk) in self.runs_to(head.seq) {
            let earlier = index;
            let batches = read_run(place, chunk, store.shards())?.into_iter();
            let batches = batches.take_while(|(batch, _)| batch.summary.head.seq <= head.seq);
            let entries = batches.map(|(_, batch)| {
                index += 1;
                LogEntry { index, term, note: None, batch }
            });
            log.append(entries.collect());
            log.commit(index);
            // The store works on this run while the next is fetched.
            settle(earlier)?;
            meter.count(chunk.len);
        }
        settle(index)?;
        log.adopt_ages(ages);
        Ok(store.close()?)
    }
}

fn wait_until_saved(events: &mpsc::Receiver<Event>, saved: &mut u64, wanted: u64) -> Result<()> {
    while *saved < wanted {
        match events.recv().unwrap_or_else(|_| Event::Failed("the store closed".into())) {
            Event::Saved { index } => *saved = index,
            Event::Failed(why) => {
                let why = format!("replaying the backup's history failed: {why}");
                return Err(store::Error::Unavailable(why).into());
            }
            _ => {}
        }
    }
    Ok(())
}

/// Each batch of a run, also as it was encoded.
pub fn read_run(place: &Place, chunk: &Chunk, shards: u32) -> Result<Vec<(Batch, Bytes)>> {
    let run = pack::read(place, &[*chunk])?.remove(0);
    let (mut rest, mut batches) = (&run[..], Vec::new());
    while !rest.is_empty() {
        let bytes = take_bytes(&mut rest).map(|bytes| run.slice_ref(bytes));
        let batch = bytes.and_then(|bytes| Some((Batch::decode(&bytes, shards)?, bytes)));
        batches.push(batch.ok_or_else(|| Error::damaged(chunk.pack, "a batch is not whole"))?);
    }
    Ok(batches)
}
