//! A bound on the answers that wait to be printed.
//!
//! An answer's size is known only when it has come, and refusing to receive could hold up the very
//! one that is next to print. So an answer that finds no room is dropped, and read again when its
//! turn comes. No commit of this command runs meanwhile. To make that rare, fewer reads start at
//! once while their answers are large.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use shardroot_store::{Answer, Read, Reads, Scan};
use tokio::sync::{Semaphore, oneshot};

use crate::json::{Failure, ResultLine, size_of_reads};
use crate::writer::Writer;

const ROOM_BYTES: usize = 64 << 20;
/// A scan that is longer than this waits for its turn too, since it may have any size.
const SHORT_SCAN: usize = 1 << 20;

pub struct Unprinted {
    room: Arc<Semaphore>,
    /// The size of the last answer, or less and less of a larger one before it.
    expected: AtomicUsize,
}

impl Unprinted {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { room: Arc::new(Semaphore::new(ROOM_BYTES)), expected: SHORT_SCAN.into() })
    }

    /// The bytes that the next answer is likely to have.
    pub fn expected(&self) -> usize {
        self.expected.load(Relaxed)
    }

    /// Starts reads at one root. Poll the future only when its line is next to print.
    pub fn read(self: &Arc<Self>, writer: &Writer, reads: Vec<Read>) -> Pending {
        let (writer, early) = (writer.clone(), self.read_early(writer, reads.clone(), |_| true));
        line(async move {
            let found = match early.await {
                Some(found) => found,
                None => writer.read(reads).await,
            };
            found.map(ResultLine::Reads)
        })
    }

    /// The same for one read. A scan runs to its limit.
    pub fn answer(self: &Arc<Self>, writer: &Writer, read: Read) -> Pending {
        let (limit, short) = match read.clone() {
            Read::Scan(scan) => {
                (scan.limit, Read::Scan(Scan { max_bytes: scan.max_bytes.min(SHORT_SCAN), ..scan }))
            }
            get => (1, get),
        };
        // A page's size proves nothing, since a node counts its keys as they are stored.
        let is_whole = move |found: &Reads| match &found.answers[..] {
            [Answer::Page(page)] => page.cursor.is_none() || page.entries.len() >= limit,
            _ => true,
        };
        let (writer, early) = (writer.clone(), self.read_early(writer, vec![short], is_whole));
        line(async move {
            let found = match early.await {
                Some(found) => found.map(|mut found| found.answers.remove(0)),
                None => writer.answer(read).await,
            };
            found.map(ResultLine::Answer)
        })
    }

    /// Gives `None` if the answers were not kept.
    fn read_early<W: FnOnce(&Reads) -> bool + Send + 'static>(
        self: &Arc<Self>,
        writer: &Writer,
        reads: Vec<Read>,
        is_whole: W,
    ) -> impl Future<Output = Option<Result<Reads, Failure>>> + use<W> {
        let (this, (sender, kept)) = (self.clone(), oneshot::channel());
        writer.submit_read(reads, move |found| {
            let bytes = found.as_ref().map_or(0, size_of_reads);
            this.expected.store(bytes.max(this.expected() / 4 * 3), Relaxed);
            let room = this.room.clone().try_acquire_many_owned(bytes.min(ROOM_BYTES) as u32);
            if let (Ok(room), true) = (room, found.as_ref().map_or(true, is_whole)) {
                sender.send((found, room)).ok();
            }
        });
        async { kept.await.ok().map(|(found, _room)| found) }
    }
}

pub type Pending = BoxFuture<'static, ResultLine>;

pub fn line(result: impl Future<Output = Result<ResultLine, Failure>> + Send + 'static) -> Pending {
    result.map(|result| result.unwrap_or_else(ResultLine::Failed)).boxed()
}

#[cfg(test)]
mod tests {
    use shardroot_store::{Commit, Options, Store};

    use super::*;

    #[tokio::test]
    async fn answers_beyond_the_room_and_long_scans_are_read_when_their_turn_comes() {
        let dir = tempfile::tempdir().unwrap();
        let options = Options { shards: Some(1), ..Options::creating() };
        let store = Store::open(dir.path(), options).unwrap();
        let put = |key: &'static str| store.commit(Commit::new().put(0, key, vec![0; 1 << 20]));
        let [old, ..] = ["a", "b", "c"].map(|key| put(key).unwrap().seq);
        let writer = Writer::of_store(store.clone());

        let unprinted = Unprinted::new();
        let scan = unprinted.answer(&writer, Read::Scan(Scan::all(0)));
        let get = |_| unprinted.answer(&writer, Read::Get { shard: 0, key: "a".into() });
        let gets = Vec::from_iter((0..100).map(get));
        // The version tells an answer that was kept from one that was read again.
        let (new, mut versions) = (put("a").unwrap().seq, Vec::new());
        let ResultLine::Answer(Answer::Page(page)) = scan.await else { panic!("no page") };
        assert_eq!((page.entries.len(), page.cursor), (3, None));
        for get in gets {
            let ResultLine::Answer(Answer::Value(found)) = get.await else { panic!("no value") };
            versions.push(found.unwrap().version);
        }
        assert_eq!(versions, [vec![old; 63], vec![new; 37]].concat());
        assert_eq!(unprinted.room.available_permits(), ROOM_BYTES);
    }
}
