//! What one read thread does. Each query runs on the thread's ring, where it is suspended while it
//! waits for the disk. Long ones take turns behind the others.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use prometheus_client::metrics::counter::Counter;
use shardroot_store::ring::{Kit, Ring};
use shardroot_store::{Read, Store};
use tokio::sync::OwnedSemaphorePermit;

use super::answer_room::unreserved;
use super::queries::{Queries, Query};
use super::read_line::Origin;
use super::read_stream::Later;
use super::read_threads::Inbox;
use super::reads::{Found, PATIENCE, Reply, disk_is_behind, found};
use super::replies::Outgoing;

/// Requests to the disk gather for this long, since each batch has a price.
const TURN: Duration = Duration::from_micros(300);
/// A busy thread's replies gather for this long. Their price is paid on the threads that commits need.
const GATHER: Duration = Duration::from_micros(800);
/// While the disk gives nothing, a thread looks for new jobs this often.
const SLOW_TURN: Duration = Duration::from_millis(1);

/// Once in so many queries, a thread looks whether their caller's turn is over.
const TIME_EVERY: usize = 8;

/// A query that may ask for more entries than this is long.
const LONG: usize = 256;
/// After a long one, quick ones go first for this many times as long.
const QUICK_SHARE: u32 = 3;

/// While commits are catching up, a thread rests this many times as long as it works:
/// journal/bugs/1602-large-node-stays-behind-after-a-crash.md.
const REST: u32 = 7;
/// Work that took longer has probably waited for a core, and counts as this.
const LONGEST_WORK: Duration = Duration::from_millis(2);

pub(super) enum Job {
    Share(Box<Share>),
    Lone(Lone),
    /// It may take long, but does not wait for the disk.
    Slow(Box<dyn FnOnce() + Send>),
}

/// Queries of one stream.
pub(super) struct Share {
    pub queries: Queries,
    /// Those that were set aside, and whether each has been too much for the ring.
    pub long: VecDeque<(Query, bool)>,
    pub _turn: OwnedSemaphorePermit,
}

/// A query that a task waits for.
pub(super) struct Lone {
    pub store: Store,
    pub reads: Arc<[Read]>,
    pub reply: Reply,
    pub since: Instant,
}

/// A lone query gives its own reply.
type Done = Option<(Query, Found)>;

pub(super) struct Answerer {
    inbox: Arc<Inbox>,
    most_suspended: usize,
    /// It takes the first store's way to the disk, which serves any later store too.
    ring: Option<Ring<Done>>,
    /// Whether the last wait for the disk gave anything.
    is_disk_quick: bool,
    /// They wait for room on the ring.
    lone: VecDeque<Lone>,
    outgoing: Outgoing,
    cold_reads: Counter,
}

impl Job {
    /// Single requests together count as one caller.
    pub fn origin(&self) -> Origin {
        if let Job::Share(share) = self { share.queries.cleared.outlet.origin } else { 0 }
    }

    fn store(&self) -> Option<&Store> {
        match self {
            Job::Share(share) => Some(&share.queries.cleared.store),
            Job::Lone(lone) => Some(&lone.store),
            Job::Slow(_) => None,
        }
    }

    pub fn quick_queries(&self) -> usize {
        match self {
            Job::Share(share) => share.queries.left(),
            Job::Lone(_) => 1,
            Job::Slow(_) => 0,
        }
    }
}

impl Answerer {
    pub fn new(inbox: Arc<Inbox>, most_suspended: usize, cold_reads: Counter) -> Self {
        let (ring, lone, outgoing) = Default::default();
        Self { inbox, most_suspended, ring, is_disk_quick: true, lone, outgoing, cold_reads }
    }

    pub fn run(mut self) {
        let mut now = Instant::now();
        let (mut turned, mut sent, mut slow_from) = (now, now, now);
        loop {
            if let Some(job) = self.inbox.take(now >= slow_from) {
                let (is_slow, began) = (job.quick_queries() == 0, now);
                if is_slow {
                    self.outgoing.send_all();
                }
                let gives_way = job.store().is_some_and(Store::is_catching_up);
                self.work(job);
                if gives_way {
                    self.turn(Duration::ZERO);
                    self.outgoing.send_all();
                    thread::sleep(began.elapsed().min(LONGEST_WORK) * REST);
                }
                now = Instant::now();
                if is_slow {
                    slow_from = now + (now - began) * QUICK_SHARE;
                }
                if now - turned < TURN {
                    continue;
                }
                self.turn(Duration::ZERO);
            } else if self.suspended() > 0 || !self.lone.is_empty() {
                self.wait_for_disk();
            } else {
                self.outgoing.send_all();
                if !self.inbox.sleep() {
                    return;
                }
                sent = Instant::now();
            }
            now = Instant::now();
            turned = now;
            if now - sent >= GATHER {
                self.outgoing.send_all();
                sent = now;
            }
        }
    }

    fn suspended(&self) -> usize {
        self.ring.as_ref().map_or(0, Ring::waiting)
    }

    fn wait_for_disk(&mut self) {
        if !self.is_disk_quick {
            self.outgoing.send_all();
        }
        self.is_disk_quick = self.turn(if self.is_disk_quick { TURN } else { SLOW_TURN });
    }

    /// As [`Ring::turn`].
    fn turn(&mut self, patience: Duration) -> bool {
        let (Some(ring), mut done) = (&mut self.ring, Vec::new()) else { return false };
        let mut has_moved = false;
        let mut turn = || has_moved = ring.turn(patience, &mut done);
        if patience == TURN {
            self.inbox.meanwhile(turn)
        } else {
            turn()
        }
        for (query, found) in done.into_iter().flatten() {
            match found.transpose() {
                Some(answer) => self.outgoing.add(&query, answer, false),
                None => query.answer_later(Later::OnAThread),
            }
        }
        self.start_lone();
        has_moved
    }

    fn work(&mut self, job: Job) {
        match job {
            Job::Share(share) => self.answer_share(share),
            Job::Slow(work) => work(),
            Job::Lone(lone) => {
                let has_room = self.ring(&lone.store).has_room();
                match (!has_room).then(|| found(lone.store.read_at_hand(&lone.reads))) {
                    None | Some(Ok(None)) => self.lone.push_back(lone),
                    Some(found) => drop(lone.reply.send(found)),
                }
                self.start_lone();
            }
        }
    }

    fn ring(&mut self, store: &Store) -> &mut Ring<Done> {
        let kit = || Kit::new(store.env().disk.queue(true), self.most_suspended);
        self.ring.get_or_insert_with(|| Ring::new(kit()))
    }

    fn start_lone(&mut self) {
        let Some(ring) = &mut self.ring else { return };
        while let Some(lone) = self.lone.front() {
            // With none suspended, only the lack of memory for a stack leaves no room.
            let has_room = ring.has_room();
            if !has_room && ring.waiting() > 0 && lone.since.elapsed() < PATIENCE {
                return;
            }
            let Lone { store, reads, reply, .. } = self.lone.pop_front().expect("it has a front");
            if !has_room {
                reply.send(Err(disk_is_behind())).ok();
            } else if !reply.is_closed() {
                let read = move || reply.send(found(store.read_on_ring(&reads))).ok().and(None);
                if ring.start(read).is_none() {
                    self.cold_reads.inc();
                }
            }
        }
    }

    /// Goes through its quick queries until another caller's turn, or else answers one long one.
    fn answer_share(&mut self, mut share: Box<Share>) {
        let (cleared, is_slow) = (share.queries.cleared.clone(), share.queries.left() == 0);
        if cleared.outlet.sender.is_closed() {
            return;
        }
        cleared.taken.get_or_init(Instant::now);
        self.outgoing.begin(&cleared, share.queries.left());
        let mut turn_ends = Instant::now() + TURN;
        while !cleared.outlet.is_held_up() {
            if is_slow {
                share.long.pop_front().into_iter().for_each(|it| self.answer_long(it));
                break;
            }
            match share.queries.next() {
                Ok(Some(query)) if is_long(query.reads()) => {
                    share.long.push_back((query.clone(), false));
                }
                Ok(Some(query)) if self.answer(query) => {}
                Ok(Some(query)) => share.long.push_back((query.clone(), true)),
                Ok(None) => break,
                Err(malformed) => return cleared.outlet.fail(malformed),
            }
            if share.queries.left() % TIME_EVERY == TIME_EVERY - 1 && Instant::now() > turn_ends {
                if self.inbox.has_others(cleared.outlet.origin) {
                    break;
                }
                turn_ends += TURN;
            }
        }
        if share.queries.left() == 0 && share.long.is_empty() {
            return;
        } else if !cleared.outlet.is_held_up() {
            return self.inbox.push(Job::Share(share));
        }
        let inbox = self.inbox.clone();
        tokio::spawn(async move {
            cleared.outlet.eased().await;
            inbox.push(Job::Share(share));
        });
    }

    /// False if the query is too much for the ring.
    fn answer(&mut self, query: &Query) -> bool {
        if self.outgoing.copy(query) {
            return true;
        } else if let Some(malformed) = query.malformed() {
            self.outgoing.add(query, Err(malformed), false);
            return true;
        }
        if !self.ring(query.store()).has_room() {
            // The way round a full ring is a task, on the threads that commits need.
            self.is_disk_quick = self.turn(if self.is_disk_quick { TURN } else { Duration::ZERO });
        }
        let (ring, own) = (self.ring(query.store()), query.clone());
        let has_room = ring.has_room();
        let found = match has_room {
            true => ring.start(move || {
                let found = found(own.store().read_on_ring(own.reads()));
                Some((own, found))
            }),
            false => Some(Some((own, found(query.store().read_at_hand(query.reads()))))),
        };
        match found.flatten().map(|(_, found)| found.transpose()) {
            None => _ = self.cold_reads.inc(),
            Some(Some(answer)) => self.outgoing.add(query, answer, true),
            Some(None) if has_room => return false,
            Some(None) => query.answer_later(Later::OnARing),
        }
        true
    }

    fn answer_long(&mut self, (query, was_too_much): (Query, bool)) {
        if !was_too_much && self.answer(&query) {
            return;
        }
        let most = unreserved(query.store().memory());
        match found(query.store().read_cached_up_to(query.reads(), most)).transpose() {
            Some(answer) => self.outgoing.add(&query, answer, true),
            None => query.answer_later(Later::OnAThread),
        }
    }
}

fn is_long(reads: &[Read]) -> bool {
    let entries = |read: &Read| if let Read::Scan(scan) = read { scan.limit } else { 1 };
    reads.iter().map(entries).sum::<usize>() > LONG
}
