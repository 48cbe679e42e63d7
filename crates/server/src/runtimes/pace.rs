//! Has a desk that serves a crowd work in turns.
//!
//! Each of a crowd's requests comes alone. A thread that waited on its sockets would be woken for
//! nearly each, which costs more than the request. So it sleeps out the rest of a short turn, and then
//! finds many at once. See journal/reads/turns-of-a-thread.md.
//!
//! Only streams that were long silent count toward a crowd. Callers that wait for each answer before
//! they ask again would lose more to a turn than the node gains.

use std::cell::RefCell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use shardroot_store::env::Urgency;

/// The most that a request or a reply waits for this.
const TURN: Duration = Duration::from_micros(300);
/// A message is lone if its stream has brought none for this long.
const LULL: Duration = Duration::from_millis(3);
/// So many of those in a spell make a crowd, and half as many keep it one.
const CROWD: u32 = 80;
const SPELL: Duration = Duration::from_millis(20);

static CROWDED_DESKS: AtomicUsize = AtomicUsize::new(0);

thread_local!(static PACE: RefCell<Pace> = RefCell::new(Pace::new(Instant::now())));

struct Pace {
    turn_began: Instant,
    spell_began: Instant,
    lone: u32,
    is_crowded: bool,
}

/// When one stream last brought a message.
#[derive(Default)]
pub(crate) struct Arrivals(Option<Instant>);

impl Arrivals {
    pub fn note(&mut self, now: Instant) {
        if self.0.replace(now).is_none_or(|last| now >= last + LULL) {
            PACE.with_borrow_mut(|pace| pace.lone = pace.lone.saturating_add(1));
        }
    }
}

/// Whether any desk had a crowd when it last woke.
pub(crate) fn has_crowd() -> bool {
    CROWDED_DESKS.load(Relaxed) > 0
}

pub(super) fn begin_turn() {
    // Threads that are prompt take a core from one that is not. Those of commits must, from a crowd's.
    match PACE.with_borrow_mut(|pace| pace.begin(Instant::now())) {
        Some(true) => {
            CROWDED_DESKS.fetch_add(1, Relaxed);
            Urgency::Usual.apply();
        }
        Some(false) => {
            CROWDED_DESKS.fetch_sub(1, Relaxed);
            Urgency::Prompt.apply();
        }
        None => {}
    }
}

pub(super) fn end_turn() {
    thread::sleep(PACE.with_borrow(|pace| pace.rest(Instant::now())));
}

impl Pace {
    fn new(now: Instant) -> Self {
        Self { turn_began: now, spell_began: now, lone: 0, is_crowded: false }
    }

    /// Says whether there is a crowd, if that has changed.
    fn begin(&mut self, now: Instant) -> Option<bool> {
        self.turn_began = now;
        let spells = (now - self.spell_began).div_duration_f64(SPELL);
        if spells < 1.0 {
            return None;
        }
        let least = if self.is_crowded { CROWD / 2 } else { CROWD };
        let is_crowded = f64::from(std::mem::take(&mut self.lone)) >= spells * f64::from(least);
        self.spell_began = now;
        (std::mem::replace(&mut self.is_crowded, is_crowded) != is_crowded).then_some(is_crowded)
    }

    /// What is left of the turn.
    fn rest(&self, now: Instant) -> Duration {
        if self.is_crowded { TURN.saturating_sub(now - self.turn_began) } else { Duration::ZERO }
    }
}

#[test]
fn only_many_streams_that_seldom_send_make_a_thread_wait() {
    let rest_after = |streams: usize, messages: u32| {
        let (began, mut streams) =
            (Instant::now(), Vec::from_iter((0..streams).map(|_| Arrivals(None))));
        PACE.set(Pace::new(began));
        let (count, mut now) = (streams.len(), began);
        for at in 0..3 * messages {
            now = began + SPELL * at / messages;
            streams[at as usize % count].note(now);
            PACE.with_borrow_mut(|pace| pace.begin(now));
        }
        PACE.with_borrow(|pace| [now, now + TURN].map(|it| pace.rest(it)))
    };
    assert_eq!(rest_after(250, 300), [TURN, Duration::ZERO]);
    assert_eq!([rest_after(250, 30), rest_after(16, 3000)], [[Duration::ZERO; 2]; 2]);
}
