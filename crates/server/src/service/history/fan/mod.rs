//! A fan reads history once for many feeds, and deals each its changes. So an idle feed costs only its
//! heartbeats, and feeds that have fallen behind together catch up together.
//!
//! | File | Job |
//! |---|---|
//! | `hall` | Says which fan takes a feed up, and when a new one starts |
//! | `table`, `index` | Finds the seats that a change is for |
//! | `seat` | Holds what one feed has yet to send |
//!
//! A fan waits for room in the watchers' share, but never for one feed.

mod hall;
mod index;
mod seat;
mod table;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use shardroot_store::observer::{Cursor, Feed, Sieve};
use shardroot_store::{Memory, Seq, Use};
use shardroot_wire::pb;
use tokio::time::{Instant, sleep};
use tonic::{Code, Status};

use self::hall::{Arrival, FanId, Hall};
pub(super) use self::seat::{Card, Dealt, End, Seat};
use self::table::{Hand, Table};
use super::{CHUNK_BYTES, HEARTBEAT, View};
use crate::pool::Form;
use crate::service::{Service, blocking};

/// The live fan looks again after the first of these, slowing to the second while nothing is saved.
const POLL: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(25));
/// The bytes of one read. No feed that is being read finds the live fan's too much for its tray.
const LIVE_STEP: usize = CHUNK_BYTES / 2;
const PASS_STEP: usize = 2 * CHUNK_BYTES;

/// The way to one view's fans, which run while they have feeds.
#[derive(Default)]
pub(super) struct Door {
    hall: Mutex<Hall<Seat>>,
    /// Whether the task that runs the passes does. It changes only while the hall is locked.
    has_passes: AtomicBool,
}

/// Counts a feed as behind, until it is dropped.
pub(super) struct Behind(Gauge);

struct Fan {
    service: Arc<Service>,
    view: Arc<View>,
    id: FanId,
    /// How far it has read.
    at: Seq,
    /// `None` until its first read.
    feed: Option<Feed>,
    /// It is locked while a hand is dealt, and never during a read, which may hang.
    table: Arc<Mutex<Table>>,
    next_beat: Instant,
}

impl Service {
    /// A seat that gets the changes `after` a `seq`, which the store's `head` has reached. It is first
    /// woken once history is known to reach back so far.
    pub(super) fn take_seat(
        self: &Arc<Self>,
        view: &Arc<View>,
        wanted: (Form, Sieve),
        (after, head): (Seq, Seq),
    ) -> Arc<Seat> {
        let seat = Arc::new(Seat::new(wanted, after, self.count_as_behind()));
        if after >= head {
            seat.wake(after);
        }
        let mut hall = view.door.hall.lock();
        hall.enter(Arc::downgrade(&seat), after);
        if !hall.is_ahead_of_live(after) {
            self.start_passes(view, head, &mut hall);
        }
        seat
    }

    pub(super) fn count_as_behind(&self) -> Behind {
        self.metrics.feeds_behind.inc();
        Behind(self.metrics.feeds_behind.clone())
    }

    fn start_passes(self: &Arc<Self>, view: &Arc<View>, head: Seq, _locked: &mut Hall<Seat>) {
        if !view.door.has_passes.swap(true, Relaxed) {
            tokio::spawn(self.clone().run_passes(view.clone(), head));
        }
    }

    /// Gives the passes their turns, until nobody needs one. So they take one core at most from commits.
    async fn run_passes(self: Arc<Self>, view: Arc<View>, mut head: Seq) {
        let mut passes = HashMap::new();
        loop {
            let mut fan = {
                let mut hall = view.door.hall.lock();
                for (id, at) in hall.launch(head, Instant::now()) {
                    passes.insert(id, Fan::new(&self, &view, id, at));
                }
                let Some(id) = hall.next_turn() else {
                    return view.door.has_passes.store(false, Relaxed);
                };
                passes.remove(&id).expect("the hall knows the passes")
            };
            match fan.pass(&mut passes).await {
                Ok(seen) => head = seen,
                Err(status) => {
                    fan.end(Err(status));
                    continue;
                }
            }
            match fan.is_at(head).then(|| fan.arrive()) {
                Some(Arrival::Stays) => drop(tokio::spawn(fan.stay())),
                _ if fan.table.lock().is_empty() => fan.end(Ok(())),
                _ => drop(passes.insert(fan.id, fan)),
            }
        }
    }
}

impl Fan {
    fn new(service: &Arc<Service>, view: &Arc<View>, id: FanId, at: Seq) -> Self {
        let (service, view, table) = (service.clone(), view.clone(), Table::new(at).into());
        let next_beat = Instant::now() + HEARTBEAT;
        Self { service, view, id, at, feed: None, table: Arc::new(table), next_beat }
    }

    /// One turn of a pass, which takes up those of the `others` that it comes to. Gives the store's head.
    async fn pass(&mut self, others: &mut HashMap<FanId, Fan>) -> Result<Seq, Status> {
        let (from, (memory, head)) = (self.at, self.vouch().await?);
        let mut hand = self.read(head, PASS_STEP).await?;
        let overtaken = self.view.door.hall.lock().overtake(self.id, from..=self.at);
        for other in overtaken.iter().flat_map(|id| others.remove(id)) {
            hand.newcomers.extend(other.table.lock().clear());
        }
        self.deal(hand, memory).await?;
        self.beat();
        Ok(head)
    }

    /// Runs the live fan, until it has no seats left.
    async fn stay(mut self) {
        let mut pause = POLL.0;
        let serve = async {
            loop {
                let (memory, head) = self.vouch().await?;
                let is_idle = head <= self.at;
                let hand = self.read(head, LIVE_STEP).await?;
                hand.newcomers.iter().for_each(|seat| seat.note_current());
                self.deal(hand, memory).await?;
                if self.beat() && self.table.lock().is_empty() {
                    return Ok(());
                }
                if self.is_at(head) {
                    pause = if is_idle { POLL.1.min(pause * 2) } else { POLL.0 };
                    sleep(pause).await;
                }
            }
        };
        let ended = serve.await;
        self.end(ended);
    }

    fn end(self, ended: Result<(), Status>) {
        let mut hall = self.view.door.hall.lock();
        if let Err(status) = ended {
            let (waiting, end) = match status.code() {
                Code::Unavailable => (hall.clear(), End::Failed(status)),
                _ => (hall.board(self.id, self.at..=self.at), End::Alone),
            };
            let own = self.table.lock().clear();
            own.iter().chain(&waiting).for_each(|seat| seat.dismiss(end.clone()));
        }
        hall.end(self.id);
        // Some may have been waiting for this one.
        self.service.start_passes(&self.view, self.at, &mut hall);
    }

    async fn vouch(&self) -> Result<(Memory, Seq), Status> {
        // A standby's fan too: each of its feeds shows with its own header that it may be there.
        let header = pb::Header { max_stale_micros: Some(0), ..<_>::default() };
        self.service.vouch_for(&self.view, &header).await
    }

    fn is_at(&self, head: Seq) -> bool {
        self.at >= head || self.feed.as_ref().is_some_and(Feed::is_caught_up)
    }

    /// Says whether a heartbeat was due.
    fn beat(&mut self) -> bool {
        let is_due = Instant::now() >= self.next_beat;
        if is_due {
            self.next_beat = Instant::now() + HEARTBEAT;
            self.table.lock().beat();
        }
        is_due
    }

    /// Reads about so many `bytes` unless it is at `head`, and takes up those whose cursors that passes.
    async fn read(&mut self, head: Seq, bytes: usize) -> Result<Hand, Status> {
        let (from, mut changes, mut line) = (self.at, Vec::new(), 0);
        if head > from {
            let (feed, observer) = (self.feed.take(), self.view.observer.clone());
            let read = move || {
                let open = || observer.feed(Cursor::at(observer.info(), from), &[]);
                let mut feed = feed.map_or_else(open, Ok)?;
                Ok((feed.advance(bytes)?, feed))
            };
            let feed;
            (changes, feed) = self.service.read_history(read).await?;
            Cursor { seq: self.at, line, .. } = self.feed.insert(feed).cursor();
            self.service.metrics.feed_commits_read.inc_by(self.at - from);
        }
        let newcomers = self.view.door.hall.lock().board(self.id, from..=self.at);
        Ok(Hand { changes: changes.into(), line, from, through: self.at, newcomers })
    }

    async fn deal(&self, mut hand: Hand, memory: Memory) -> Result<(), Status> {
        if hand.through == hand.from && hand.newcomers.is_empty() {
            return Ok(());
        }
        let mut credit = memory.force(Use::Watchers, 0);
        loop {
            let (table, share) = (self.table.clone(), memory.clone());
            let deal = move || Ok((table.lock().deal(&mut hand, &share, credit), hand));
            let (lack, rest) = blocking(deal).await?;
            hand = rest;
            let Some(bytes) = lack else { return Ok(()) };
            // This wait is what makes callers that have stopped reading give up their room.
            credit = memory.charge(Use::Watchers, bytes.max(CHUNK_BYTES as u64)).await;
        }
    }

    /// Has a pass that is at the head become the live fan, or leave its seats to that.
    fn arrive(&self) -> Arrival {
        let (mut hall, mut table) = (self.view.door.hall.lock(), self.table.lock());
        let arrival = hall.arrive(self.id, self.at);
        match arrival {
            Arrival::Stays => table.taken().for_each(|seat| {
                seat.note_current();
                seat.wake(self.at);
            }),
            Arrival::HandsOver => {
                table.clear().iter().for_each(|seat| hall.enter(Arc::downgrade(seat), self.at))
            }
            Arrival::GoesOn => {}
        }
        arrival
    }
}

impl Drop for Behind {
    fn drop(&mut self) {
        self.0.dec();
    }
}
