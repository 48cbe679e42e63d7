//! How much work the store may hold: as much as it answers within a target.
//!
//! The target lies above what a commit takes with no queue, so a slow disk or a long link costs no
//! throughput. Waits are weighed by cost, since a commit that is invalid or empty waits for little.

use std::time::Duration;

use tokio::time::Instant;

/// The queue that a commit may meet beside a light caller, and among equals. Longer ones make for
/// larger batches, which cost less a commit.
const SHORT_QUEUE: Duration = Duration::from_millis(5);
const LONG_QUEUE: Duration = Duration::from_millis(100);

const SPELL: Duration = Duration::from_millis(10);
/// A window that has grown fills at once, and the first work to enter it still meets the old queue.
const FILLING: Duration = Duration::from_millis(1);
/// Once in so many spells the queue is cut short, since a disk that has got faster shows only then.
const PROBE_EVERY: u32 = 50;
/// About 1,000 commits, which are too few to count as a queue. A busy machine is slow with no queue
/// too, and a smaller window would then starve a load that fits. See
/// journal/figures/thirty-machines.md.
///
/// A window that is not used shrinks to this, so that a flood's first instant cannot fill the store.
const SMALLEST: u64 = 2 << 20;

pub(super) struct Window {
    size: u64,
    /// What a commit takes with no queue.
    bare: Duration,
    /// Whether the last spell's work met more than a short queue.
    has_queue: bool,
    spell: Spell,
    spells: u32,
}

struct Spell {
    began: Instant,
    /// The most that the store has held.
    most: u64,
    /// Of the work that was taken and answered in it: the cost, and the sum of each cost times its wait.
    cost: u64,
    waits: f64,
}

impl Spell {
    fn new(began: Instant) -> Self {
        Self { began, most: 0, cost: 0, waits: 0.0 }
    }
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self {
            size: SMALLEST,
            bare: Duration::MAX,
            has_queue: false,
            spell: Spell::new(now),
            spells: 0,
        }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn has_queue(&self) -> bool {
        self.has_queue
    }

    /// Notes the answer to work of `cost` that was `taken` then. With it the store has `held` so much.
    pub fn answered(&mut self, cost: u64, taken: Instant, now: Instant, held: u64, is_short: bool) {
        let spell = &mut self.spell;
        spell.most = spell.most.max(held);
        // Earlier work says nothing of the present size.
        if taken < spell.began {
            return;
        }
        spell.cost += cost;
        spell.waits += cost as f64 * (now - taken).as_secs_f64();
        if now >= spell.began + SPELL && spell.cost >= held / 8 {
            let Spell { most, cost, waits, .. } =
                std::mem::replace(spell, Spell::new(now + FILLING));
            self.resize(Duration::from_secs_f64(waits / cost as f64), most, is_short);
        }
    }

    fn resize(&mut self, wait: Duration, most: u64, is_short: bool) {
        if wait < self.bare || most.min(self.size) <= SMALLEST {
            self.bare = wait;
        }
        self.has_queue = wait > self.bare * 3 / 2 + SHORT_QUEUE;
        let target = self.bare * 3 / 2 + if is_short { SHORT_QUEUE } else { LONG_QUEUE };
        self.spells = (self.spells + 1) % PROBE_EVERY;
        let is_probe = is_short && self.spells == 0 && self.bare > SHORT_QUEUE;
        let factor = match target.div_duration_f64(wait) {
            _ if is_probe => 0.33,
            // Batches make waits uneven, so once there is a queue, one quick spell counts for half.
            factor if factor > 1.0 && is_short && wait > self.bare * 5 / 4 => factor.sqrt(),
            factor => factor,
        };
        let factor = factor.clamp(0.25, 2.0);
        let used = if factor < 1.0 { self.size.min(most) } else { self.size };
        self.size = ((used as f64 * factor) as u64).clamp(SMALLEST, SMALLEST.max(2 * most));
        tracing::trace!(self.size, most, ?wait, ?self.bare, is_short);
    }
}
