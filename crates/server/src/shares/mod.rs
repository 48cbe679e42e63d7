//! Shares the store among those who commit, by the cost of their commits.
//!
//! Whatever the store has taken is ahead of every later commit, in one log. So a flood must wait
//! outside it: the [`Window`] says how much the store may hold, and a [`Line`] whose work goes next.
//!
//! A share is a connection's, and its origin is the caller's process. A group that takes most of a
//! crowded node is one origin too, whoever sends its commits: see [`Usher`].

mod census;
mod line;
mod usher;
mod window;

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::futures::Notified;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};

use census::{Census, GroupId};
use line::{Id, Line, Ticket};
pub(crate) use usher::{Pass, Usher};
use window::Window;

/// A message of this cost holds every commit up, however few are ahead of it. So these have a line
/// of their own, and beside a light caller they go one at a time, and for half of the time.
const LARGE: u64 = 2 << 20;
/// How much of them the store may hold otherwise, as a part of its room for commits.
const LARGE_PART: u64 = 2;

/// A connection or a process is light if another has lately asked for this many times as much.
const LIGHTER: f64 = 3.0;
const HALF_LIFE: Duration = Duration::from_millis(250);
/// How long after its last commit a light caller is still made way for.
const LINGER: Duration = Duration::from_secs(2);

/// A heavy caller whose commits wait this long beside a light one is over its share.
const PATIENCE: Duration = Duration::from_millis(100);

/// All of a node's shares.
pub(crate) struct Shares {
    gate: Mutex<Gate>,
    opened: AtomicU64,
    origins: RandomState,
    large_answered: Notify,
    runtime: Handle,
}

struct Gate {
    window: Window,
    small: Line,
    large: Line,
    /// The store's room for commits.
    room: u64,
    /// What each origin has asked for, and how many shares it has.
    origins: HashMap<u64, (Usage, usize)>,
    heaviest: Usage,
    heaviest_origin: Usage,
    light_until: Instant,
    /// The connection that last set that, if one did.
    light: Option<Id>,
    /// Only while groups crowd the node.
    census: Option<Census>,
}

/// One caller's share.
#[derive(Clone)]
pub(crate) struct Share(Arc<Holder>);

struct Holder {
    shares: Arc<Shares>,
    id: Id,
    usage: Mutex<Usage>,
}

/// A sum of costs in which the old ones fade.
#[derive(Clone, Copy)]
struct Usage(f64, Instant);

/// A message's place, in line and then in the store. Drop it when the message is answered.
pub(crate) struct Turn {
    shares: Arc<Shares>,
    ticket: Ticket,
    /// Ends the wait in line.
    call: Option<oneshot::Receiver<()>>,
    began: Instant,
}

impl Shares {
    pub fn new() -> Arc<Self> {
        let now = Instant::now();
        let (small, large, room, origins, light, census) = Default::default();
        let (window, heaviest) = (Window::new(now), Usage(0.0, now));
        let gate = Mutex::new(Gate {
            window,
            small,
            large,
            room,
            origins,
            heaviest,
            heaviest_origin: heaviest,
            light_until: now,
            light,
            census,
        });
        Arc::new(Self {
            gate,
            opened: 0.into(),
            origins: RandomState::new(),
            large_answered: Notify::new(),
            runtime: Handle::current(),
        })
    }

    /// Whether any work waits for its turn.
    pub fn pushes_back(&self) -> bool {
        let gate = self.gate.lock();
        !(gate.small.is_empty() && gate.large.is_empty())
    }

    /// How many origins have sent a commit within the last `span`.
    pub fn origins_within(&self, span: Duration) -> u32 {
        let (gate, now) = (self.gate.lock(), Instant::now());
        let is_recent = |(Usage(used, at), _): &&(Usage, usize)| *used > 0.0 && now < *at + span;
        gate.origins.values().filter(is_recent).count() as u32
    }

    /// Stands for `origin` on this node.
    pub fn number_of(&self, origin: impl Hash) -> u64 {
        self.origins.hash_one(origin)
    }

    fn is_crowded(&self) -> bool {
        self.gate.lock().census.is_some()
    }

    fn group_id(&self, name: &[u8]) -> GroupId {
        self.origins.hash_one(name)
    }

    /// Counts what some groups ask for. Gives the hogs, and whether any of these groups is light.
    fn count(&self, costs: &[(GroupId, u64)]) -> (Vec<GroupId>, bool) {
        let (mut gate, now) = (self.gate.lock(), Instant::now());
        gate.census = gate.census.take().and_then(|census| census.at(now));
        let Some(census) = &mut gate.census else { return (Vec::new(), false) };
        costs.iter().for_each(|&(group, cost)| census.count(group, cost));
        let has_light = costs.iter().any(|&(group, _)| census.is_light(group));
        let hogs = Vec::from_iter(census.hogs());
        if !hogs.is_empty() {
            (gate.light, gate.light_until) = (None, now + LINGER);
        }
        (hogs, has_light)
    }

    /// The shares of one `origin` together get as much as those of any other.
    pub fn open(self: &Arc<Self>, origin: impl Hash) -> Share {
        let (origin, number) = (self.origins.hash_one(origin), self.opened.fetch_add(1, Relaxed));
        let (id, usage) = (Id { origin, number }, Usage(0.0, Instant::now()));
        self.gate.lock().origins.entry(origin).or_insert((usage, 0)).1 += 1;
        Share(Arc::new(Holder { shares: self.clone(), id, usage: usage.into() }))
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        let mut gate = self.shares.gate.lock();
        let (_, shares) = gate.origin_of(self.id);
        *shares -= 1;
        if *shares == 0 {
            gate.origins.remove(&self.id.origin);
        }
    }
}

impl Share {
    /// Joins the line with work of `cost`, for a store with `room` for commits.
    pub fn join(&self, cost: u64, room: u64) -> Turn {
        self.join_as(self.0.id, cost, room)
    }

    /// What a stream waits for after a message of `cost` whose turn has come. Reading its next large
    /// one meanwhile would keep this one in a light caller's way for longer.
    pub fn pause_after(&self, cost: u64) -> Option<Notified<'_>> {
        let shares = &self.0.shares;
        let pauses = cost >= LARGE && Instant::now() < shares.gate.lock().light_until;
        pauses.then(|| shares.large_answered.notified())
    }

    /// As [`join`](Self::join), for groups' work, which may be a `hog`'s.
    fn join_for(&self, hog: Option<GroupId>, cost: u64, room: u64) -> Turn {
        let turn = self.join_as(self.id_for(hog), cost, room);
        let mut gate = self.0.shares.gate.lock();
        // A node that cannot read its streams fast enough never fills a long window.
        if turn.call.is_some() || gate.window.has_queue() {
            gate.hold_back(cost, turn.began);
        }
        turn
    }

    fn id_for(&self, hog: Option<GroupId>) -> Id {
        hog.map_or(self.0.id, |origin| Id { origin, ..self.0.id })
    }

    fn join_as(&self, id: Id, cost: u64, room: u64) -> Turn {
        let (Holder { shares, usage, .. }, now) = (&*self.0, Instant::now());
        let used = usage.lock().add(cost, now);
        let mut gate = shares.gate.lock();
        gate.room = room;
        gate.weigh(self.0.id, cost, used, now);
        let (line, size) = gate.line(cost, now);
        let (ticket, call) = line.join(id, cost.max(1), size, now);
        Turn { shares: shares.clone(), ticket, call, began: now }
    }

    /// Joins with work that is held in memory while it waits, and that its caller can send again.
    /// If the caller or the `group` is over its share, this says instead how long to hold back.
    pub fn try_join(&self, cost: u64, room: u64, group: Option<&[u8]>) -> Result<Turn, Duration> {
        let (Holder { shares, usage, .. }, now) = (&*self.0, Instant::now());
        let group = group.map(|name| shares.group_id(name));
        let hog = group.filter(|&group| shares.count(&[(group, cost)]).0.contains(&group));
        let (id, used) = (self.id_for(hog), usage.lock().add(0, now));
        let mut gate = shares.gate.lock();
        let is_heavy = hog.is_some() || (now < gate.light_until && !gate.is_light(used, now));
        let (line, _) = gate.line(cost, now);
        let wait = line.wait_of(id);
        if (is_heavy && wait >= PATIENCE) || line.is_too_long_for(id, cost, room) {
            gate.census.iter_mut().for_each(|census| census.hold_back(cost));
            return Err(wait.max(PATIENCE));
        }
        drop(gate);
        Ok(if group.is_some() { self.join_for(hog, cost, room) } else { self.join(cost, room) })
    }
}

impl Gate {
    fn hold_back(&mut self, cost: u64, now: Instant) {
        self.census.get_or_insert_with(|| Census::new(now)).hold_back(cost);
    }

    fn is_light(&mut self, used: f64, now: Instant) -> bool {
        used * LIGHTER <= self.heaviest.add(0, now)
    }

    fn origin_of(&mut self, caller: Id) -> &mut (Usage, usize) {
        self.origins.get_mut(&caller.origin).expect("it stays while it has a share")
    }

    /// Notes that `caller` asks for `cost`, and with that has `used` so much.
    fn weigh(&mut self, caller: Id, cost: u64, used: f64, now: Instant) {
        let with_kin = self.origin_of(caller).0.add(cost, now);
        if with_kin * LIGHTER <= self.heaviest_origin.add(0, now) || self.is_light(used, now) {
            (self.light, self.light_until) = (Some(caller), now + LINGER);
        } else if self.light == Some(caller) {
            // Every caller is light at its start.
            (self.light, self.light_until) = (None, now);
        }
        self.heaviest.0 = self.heaviest.add(0, now).max(used);
        self.heaviest_origin.0 = self.heaviest_origin.0.max(with_kin);
    }

    /// The line for a message of `cost`, and how much of that line's work the store may hold.
    fn line(&mut self, cost: u64, now: Instant) -> (&mut Line, u64) {
        if cost < LARGE {
            (&mut self.small, self.window.size().min(self.room / LARGE_PART))
        } else {
            (&mut self.large, if now < self.light_until { 0 } else { self.room / LARGE_PART })
        }
    }

    fn leave(&mut self, ticket: Ticket, now: Instant) {
        let (line, size) = self.line(ticket.cost, now);
        line.leave(ticket, size, now);
    }
}

impl Usage {
    fn add(&mut self, cost: u64, now: Instant) -> f64 {
        let halvings = now.saturating_duration_since(self.1).div_duration_f64(HALF_LIFE);
        *self = Self(self.0 * (-halvings).exp2() + cost as f64, now.max(self.1));
        self.0
    }
}

impl Turn {
    /// Waits until the message may go to the store.
    pub async fn come(mut self) -> Self {
        if let Some(call) = &mut self.call {
            call.await.expect("only its turn takes a ticket out of line");
            (self.call, self.began) = (None, Instant::now());
        }
        self
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let (mut gate, now, ticket) = (self.shares.gate.lock(), Instant::now(), self.ticket);
        let (has_run, spares_the_light) = (self.call.is_none(), now < gate.light_until);
        if ticket.cost >= LARGE {
            self.shares.large_answered.notify_waiters();
        }
        if has_run && ticket.cost < LARGE {
            let held = gate.small.in_store();
            gate.window.answered(ticket.cost, self.began, now, held, spares_the_light);
        } else if has_run && spares_the_light {
            let (shares, took) = (self.shares.clone(), now - self.began);
            drop(gate);
            return drop(self.shares.runtime.spawn(async move {
                sleep(took.min(LINGER)).await;
                shares.gate.lock().leave(ticket, Instant::now());
            }));
        }
        gate.leave(ticket, now);
    }
}

#[cfg(test)]
mod tests;
