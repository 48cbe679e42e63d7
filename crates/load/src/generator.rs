//! Made-up traffic, in phases that build on one another.

use std::sync::Arc;
use std::time::Duration;

use rand::prelude::*;
use shardroot_store::CommitError;

use crate::arrivals::{Arrivals, Rhythm};
use crate::chat::{Chat, Script, Ticket};
use crate::lane::{Next, Traffic};
use crate::run::run_on;
use crate::sessions::Sessions;
use crate::workload::Traits;
use crate::{Control, Mix, Report, Response, Target, Workload};

/// How long after a phase's end a lane that is behind goes on sending.
const GRACE: Duration = Duration::from_secs(1);

/// What a [`Generator`] writes.
#[derive(Clone, Debug)]
pub struct Plan {
    /// What commits look like.
    pub workload: Workload,
    /// Commits go to the shards below this number.
    pub shards: u32,
    /// Threads.
    pub lanes: usize,
    /// Sessions over all lanes. Each lane has at least one, and draws one of its own for each request.
    pub connections: usize,
    /// Conversations over all lanes. Each has at most one commit in flight.
    pub conversations: usize,
    /// Decides arrival times, shards, sizes and values.
    pub seed: u64,
    /// Decides the keys. Generators that share a store, at any time, need different ones.
    pub namespace: u64,
    /// Names the room that members post to, which generators may share. By default the namespace does.
    pub room: Option<u64>,
    /// With one, every second message that is put has a timer of that length.
    pub expire_after: Option<Duration>,
}

/// One stretch of load.
#[derive(Clone, Copy, Debug)]
pub struct Phase {
    /// How fast requests come.
    pub pace: Pace,
    /// When they stop.
    pub length: Length,
    /// Which of them are reads.
    pub mix: Mix,
}

/// How fast requests come.
#[derive(Clone, Copy, Debug)]
pub enum Pace {
    /// Open loop: this many commits a second, or reads if there are no commits.
    Rate(f64),
    /// Closed loop: as fast as the target answers, with this many requests in flight.
    InFlight(usize),
}

/// When requests stop.
#[derive(Clone, Copy, Debug)]
pub enum Length {
    /// After this long, not counting the warm-up.
    Time(Duration),
    /// After this many.
    Requests(u64),
}

/// Makes traffic, and remembers enough to check reads of all that it has written.
pub struct Generator {
    chats: Vec<Chat>,
    rng: SmallRng,
    rhythm: Rhythm,
    connections: usize,
}

/// One lane's share of a phase.
struct Paced<'a> {
    chat: &'a mut Chat,
    mix: Mix,
    arrivals: Option<Arrivals>,
    window: usize,
    end: Duration,
    left: u64,
    /// Requests in a row that got no answer.
    unanswered: usize,
}

impl Plan {
    /// `workload` on one lane, with the same requests for the same `seed`.
    pub fn new(workload: Workload, shards: u32, seed: u64) -> Self {
        let conversations = workload.conversations();
        let (namespace, expire_after) = (seed, None);
        Self {
            workload,
            shards,
            lanes: 1,
            connections: 1,
            conversations,
            seed,
            namespace,
            room: None,
            expire_after,
        }
    }
}

impl Generator {
    /// A generator that has written nothing.
    pub fn new(plan: &Plan) -> Self {
        let mut rng = SmallRng::seed_from_u64(plan.seed);
        let mut names = SmallRng::seed_from_u64(!plan.namespace);
        let traits = Traits { expire_after: plan.expire_after, ..plan.workload.traits() };
        let room = plan.room.unwrap_or(names.random());
        let script = Arc::new(Script::new(traits, plan.shards, room));
        let each = plan.conversations.div_ceil(plan.lanes);
        let chat = |_| Chat::new(script.clone(), rng.random(), names.random(), each);
        let chats = (0..plan.lanes).map(chat).collect();
        Self { chats, rng, rhythm: traits.rhythm, connections: plan.connections }
    }

    /// Runs one phase. `target` must hold what the earlier ones wrote.
    pub fn run(&mut self, target: &dyn Target, phase: Phase, control: Control) -> Report {
        self.run_on(target, &mut self.connect(target), phase, control)
    }

    pub(crate) fn connect(&self, target: &dyn Target) -> Vec<Sessions> {
        Sessions::open(target, self.chats.len(), self.connections)
    }

    pub(crate) fn run_on(
        &mut self,
        target: &dyn Target,
        sessions: &mut [Sessions],
        phase: Phase,
        control: Control,
    ) -> Report {
        let lanes = self.chats.len() as u64;
        let Phase { pace, length, mix } = phase;
        let paced = self.chats.iter_mut().zip(0..).map(|(chat, lane)| {
            let share = |total: u64| total / lanes + u64::from(lane < total % lanes);
            let (arrivals, window) = match pace {
                Pace::Rate(rate) => {
                    let rate = mix.requests_per_s(rate) / lanes as f64;
                    (Some(Arrivals::new(self.rng.random(), rate, self.rhythm)), usize::MAX)
                }
                Pace::InFlight(total) => (None, share(total as u64) as usize),
            };
            let (end, left) = match length {
                _ if window == 0 => (Duration::ZERO, 0),
                Length::Time(time) => (control.warmup + time, u64::MAX),
                Length::Requests(total) => (Duration::MAX, share(total)),
            };
            Paced { chat, mix, arrivals, window, end, left, unanswered: 0 }
        });
        run_on(target, paced.collect(), sessions, control)
    }

    /// Checks `reads` reads of the kinds in `mix`, spread evenly over everything written so far.
    pub fn read_back(&mut self, target: &dyn Target, reads: u64, mix: Mix) -> Report {
        self.run(target, self.reading_back(reads, mix), Control::default())
    }

    pub(crate) fn reading_back(&self, reads: u64, mix: Mix) -> Phase {
        let mix = Mix { reads_per_commit: f64::INFINITY, recent: 0.0, ..mix };
        let pace = Pace::InFlight(16 * self.chats.len());
        Phase { pace, length: Length::Requests(reads), mix }
    }
}

impl Traffic for Paced<'_> {
    type Ticket = Ticket;

    fn next(&mut self, now: Duration, in_flight: usize) -> Next<Ticket> {
        let due = self.arrivals.as_ref().map_or(now, Arrivals::due);
        if self.left == 0 || (due >= self.end && now >= self.end) {
            return Next::Done { unsent: 0 };
        }
        // With no end in time, each window that is left would wait out a dead target's timeout.
        // So those that got no answer keep their places in the window, until one gets an answer.
        let unanswered = if self.end == Duration::MAX { self.unanswered } else { 0 };
        if unanswered >= self.window {
            return Next::Done { unsent: self.left };
        }
        if let Some(arrivals) = &self.arrivals
            && now > self.end.saturating_add(GRACE)
        {
            return Next::Done { unsent: arrivals.left_before(self.end) };
        }
        if due > now || in_flight + unanswered >= self.window {
            return Next::Wait(due.min(self.end));
        }
        let Some((request, ticket)) = self.chat.request(&self.mix) else { return Next::Wait(now) };
        self.left -= 1;
        self.arrivals.iter_mut().for_each(Arrivals::advance);
        Next::Send(due, request, ticket)
    }

    fn judge(&mut self, ticket: Ticket, response: &Response, numbered: bool) -> Option<String> {
        let is_unanswered = matches!(
            response,
            Response::Failed(_) | Response::Commit(Err(CommitError::Unknown(..)))
        );
        self.unanswered = if is_unanswered { self.unanswered + 1 } else { 0 };
        self.chat.judge(ticket, response, numbered)
    }
}
