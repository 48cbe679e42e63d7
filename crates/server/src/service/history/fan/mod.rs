//! The fan reads history once for all the feeds that have caught up, and deals each its changes.
//!
//! So an idle feed costs only its heartbeats. A feed can always read for itself instead. It does
//! whenever it is behind, and whenever the fan fails, so the fan reports no error and keeps no backlog.

mod index;
mod seat;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_store::observer::{Cursor, Feed, Sieve};
use shardroot_store::{Memory, Seq};
use shardroot_wire::pb;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};
use tonic::Status;

use self::index::Index;
pub(super) use self::seat::{Dealt, Seat};
use super::{CHUNK_BYTES, HEARTBEAT, View};
use crate::pool::Form;
use crate::service::Service;

/// It looks again after the first of these, slowing to the second while nothing is saved.
const POLL: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(25));
/// At each heartbeat, about this many of the feeds with prefixes get one. They take turns.
const BEATS: usize = 250;

/// The way to one view's fan, which runs while it has feeds.
#[derive(Default)]
pub(super) struct Door(Mutex<Option<mpsc::UnboundedSender<Arrival>>>);

type Arrival = ((Form, Sieve), oneshot::Sender<(Arc<Seat>, Seq)>);

struct Fan {
    feed: Feed,
    /// Never locked during a read, which may hang.
    seats: Arc<Mutex<Seats>>,
    dealt: Arc<AtomicU64>,
}

/// Dismisses all when it is dropped, though a read that hangs still has the fan.
struct Closing(Arc<Mutex<Seats>>);

#[derive(Default)]
struct Seats {
    all: Vec<Weak<Seat>>,
    index: Index,
}

impl Service {
    /// A seat, and the `seq` after which it gets its changes. A new fan starts at `head`.
    pub(super) async fn take_seat(
        self: &Arc<Self>,
        view: &Arc<View>,
        wanted: (Form, Sieve),
        head: Cursor,
    ) -> Option<(Arc<Seat>, Seq)> {
        let (reply, seated) = oneshot::channel();
        {
            let mut door = view.door.0.lock();
            door.take_if(|door| door.is_closed());
            let door = door.get_or_insert_with(|| {
                let (door, arrivals) = mpsc::unbounded_channel();
                let (service, view) = (self.clone(), view.clone());
                tokio::spawn(async move { service.fan(&view, head, arrivals).await });
                door
            });
            door.send((wanted, reply)).ok()?;
        }
        seated.await.ok()
    }

    async fn fan(
        &self,
        view: &View,
        from: Cursor,
        mut arrivals: mpsc::UnboundedReceiver<Arrival>,
    ) -> Result<(), Status> {
        let observer = view.observer.clone();
        let feed = self.read_history(move || observer.feed(from, &[])).await?;
        let closing = Closing(Arc::default());
        let mut fan = Fan { feed, seats: closing.0.clone(), dealt: Arc::new(from.seq.into()) };
        let (mut pause, mut beat, mut next_beat) = (POLL.0, 0, Instant::now() + HEARTBEAT);
        loop {
            while let Ok((wanted, reply)) = arrivals.try_recv() {
                let seat = Arc::new(Seat::new(wanted, fan.dealt.clone()));
                fan.seats.lock().add(&seat);
                reply.send((seat, fan.feed.cursor().seq)).ok();
            }
            let (memory, head) = self.vouch_for(view, &pb::Header::default()).await?;
            let is_idle = head <= fan.feed.cursor().seq;
            if !is_idle {
                let _turn = self.history.builders.acquire().await;
                fan = self.read_history(move || fan.step(&memory).map(|()| fan)).await?;
            }
            if Instant::now() >= next_beat {
                (beat, next_beat) = (beat + 1, Instant::now() + HEARTBEAT);
                if fan.seats.lock().beat(beat) == 0 {
                    return Ok(());
                }
            }
            if fan.feed.cursor().seq >= head || fan.feed.is_caught_up() {
                pause = if is_idle { POLL.1.min(pause * 2) } else { POLL.0 };
                sleep(pause).await;
            }
        }
    }
}

impl Fan {
    fn step(&mut self, memory: &Memory) -> shardroot_store::Result<()> {
        let (mut found, mut woken) = (Vec::new(), Vec::new());
        let changes = self.feed.advance(CHUNK_BYTES / 2)?;
        let Seats { all, index } = &*self.seats.lock();
        for change in changes {
            change.ops.iter().for_each(|op| index.find(op, &mut found));
            found.sort_unstable();
            found.dedup();
            let seats = found.iter().flat_map(|&at| all[at].upgrade());
            seats.for_each(|seat| seat.deal(&change, memory));
            woken.append(&mut found);
        }
        self.dealt.store(self.feed.cursor().seq, Ordering::Release);
        woken.sort_unstable();
        woken.dedup();
        woken.iter().flat_map(|&at| all[at].upgrade()).for_each(|seat| seat.wake());
        Ok(())
    }
}

impl Seats {
    fn add(&mut self, seat: &Arc<Seat>) {
        self.index.add(self.all.len(), &seat.sieve);
        self.all.push(Arc::downgrade(seat));
    }

    /// Wakes those whose turn it is for a heartbeat, forgets those who have left, and counts the rest.
    fn beat(&mut self, beat: usize) -> usize {
        let taken = Vec::from_iter(self.all.iter().flat_map(Weak::upgrade));
        let (prefixed, plain): (Vec<_>, Vec<_>) =
            taken.iter().partition(|seat| !seat.sieve.prefixes().is_empty());
        // Neighbours often share a connection, and so a packet.
        let turn = prefixed.chunks(BEATS).nth(beat % prefixed.len().div_ceil(BEATS).max(1));
        plain.iter().chain(turn.unwrap_or_default()).for_each(|seat| seat.wake());
        if self.all.len() > 2 * taken.len() {
            (self.all, self.index) = Default::default();
            taken.iter().for_each(|seat| self.add(seat));
        }
        taken.len()
    }
}

impl Drop for Closing {
    fn drop(&mut self) {
        self.0.lock().all.iter().flat_map(Weak::upgrade).for_each(|seat| seat.dismiss());
    }
}
