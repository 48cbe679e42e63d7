//! Decides which outbox has the next round. It does no I/O, and remembers only so many.
//!
//! Each receiving partition has a line, and in it each [`Class`] takes turns with the others. So a lone letter
//! passes a backlog. What does not fit is forgotten but for where its receiver is, and the
//! [search](super::search) finds it again. A silent partition gets one round at a time, and none is searched for.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use shardroot_groups::{Filed, Outbox, Position, Positions};
use tokio::time::Instant;

use super::TICK;
use crate::pool::shares::Holder;

/// About the most outboxes in all lines. A queue takes up to a fifth of what others leave.
const MOST: usize = 32_768;
/// What a queue may have in any case.
const LEAST: usize = 16;
/// The most outboxes that a search adds at a time, and that are tried again at a time.
const PAGE: usize = 256;
/// So many that have failed are tried again after one tick, and more after longer.
const FEW: usize = 32;

/// Why an outbox is in line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Class {
    /// A commit has posted to it and to few others.
    Prompt,
    /// It is one of many that were posted to or asked for at once.
    Wide,
    /// A search has found that its letters wait.
    Found,
    /// Its kept letters may go, or their receiver may have lost them.
    Kept,
    Failed,
}

const CLASSES: [Class; 5] = [Class::Prompt, Class::Wide, Class::Found, Class::Kept, Class::Failed];

/// What is known of where receivers are.
pub(super) trait Atlas {
    /// Who may serve `position`, and which that follow it too.
    fn guess_from(&self, position: u64) -> (Holder, Range<u64>);
    fn is_silent(&self, holder: Holder) -> bool;
}

/// An outbox, and its receiver's position.
#[derive(Clone)]
pub(super) struct Ticket {
    pub outbox: Outbox,
    to: u64,
}

/// A round that has begun.
pub(super) struct Turn {
    pub ticket: Ticket,
    holder: Holder,
    class: Class,
}

#[derive(Default)]
pub(super) struct Lines {
    known: HashMap<Outbox, State>,
    lines: BTreeMap<Holder, Line>,
    /// How many tickets those have. One is void if its outbox has since joined a better queue.
    tickets: usize,
    /// The receivers whose waiting letters are yet to be searched for, and the same for kept ones.
    unsearched: [Positions; 2],
}

struct State {
    /// The queue that it is in, or none while its round runs.
    queue: Option<Class>,
    /// The best class of what has come since that round began.
    news: Option<Class>,
    /// It may have no entry among the waiting ones.
    is_kept: bool,
}

#[derive(Default)]
struct Line {
    queues: [VecDeque<Ticket>; CLASSES.len()],
    turn: usize,
    running: usize,
    /// How many of those rounds had failed before.
    retrying: usize,
    /// How many that have failed it may try now, and when it gets more.
    retries: usize,
    next_retry: Option<Instant>,
    may_probe: bool,
    /// A round has failed since it last got retries, and a search has added a page since then.
    has_failed: bool,
    has_searched: bool,
    /// Since when some of its outboxes have failed, and the last cause.
    trouble: Option<(Instant, String)>,
}

impl Lines {
    /// Puts `outbox` in line, unless it is in one as good.
    pub fn add(&mut self, atlas: &impl Atlas, outbox: Outbox, class: Class) {
        let fresh = || State { queue: Some(Class::Failed), news: None, is_kept: false };
        let is_new = !self.known.contains_key(&outbox);
        let state = self.known.entry(outbox.clone()).or_insert_with(fresh);
        state.is_kept |= class == Class::Kept;
        match state.queue {
            None => state.news = state.news.into_iter().chain([class]).min(),
            Some(queue) if is_new || (class < queue && queue != Class::Failed) => {
                let to = Position::of(&outbox.to).0;
                self.queue(atlas, Ticket { outbox, to }, class);
            }
            Some(_) => {}
        }
    }

    /// A full queue forgets its oldest, so news never waits behind more than that holds.
    fn queue(&mut self, atlas: &impl Atlas, ticket: Ticket, class: Class) {
        self.known.get_mut(&ticket.outbox).expect("it is known").queue = Some(class);
        let line = self.lines.entry(atlas.guess_from(ticket.to).0).or_default();
        let queue = &mut line.queues[class as usize];
        let least = if matches!(class, Class::Found | Class::Kept) { 2 * PAGE } else { LEAST };
        let is_full = queue.len() >= least && 4 * queue.len() + self.tickets >= MOST;
        queue.push_back(ticket);
        let Some(oldest) = queue.pop_front_if(|_| is_full) else { return self.tickets += 1 };
        if self.known.get(&oldest.outbox).is_some_and(|it| it.queue == Some(class)) {
            let is_kept = self.known.remove(&oldest.outbox).is_some_and(|it| it.is_kept);
            let receivers = Positions::from_iter([atlas.guess_from(oldest.to).1]);
            for filed in [Filed::Waiting].into_iter().chain(is_kept.then_some(Filed::Kept)) {
                self.unsearched(filed).add(&receivers);
            }
        }
    }

    /// Begins every round that may begin, and for which there is a `courier`.
    pub fn begin<C>(
        &mut self,
        atlas: &impl Atlas,
        mut courier: impl FnMut(Holder) -> Option<C>,
    ) -> Vec<(Turn, C)> {
        let mut turns = Vec::new();
        for (&holder, line) in self.lines.iter_mut().filter(|it| !it.1.is_empty()) {
            let is_silent = atlas.is_silent(holder);
            while let Some(class) = line.next_class(is_silent)
                && let Some(courier) = courier(holder)
            {
                let ticket = line.queues[class as usize].pop_front().expect("it is not empty");
                (self.tickets, line.turn) = (self.tickets - 1, class as usize + 1);
                let state = self.known.get_mut(&ticket.outbox);
                if state.and_then(|it| it.queue.take_if(|it| *it == class)).is_some() {
                    let retry = usize::from(class == Class::Failed);
                    line.retries = line.retries.saturating_sub(retry);
                    line.retrying += retry;
                    (line.running, line.may_probe) = (line.running + 1, false);
                    turns.push((Turn { ticket, holder, class }, courier));
                }
            }
        }
        turns
    }

    /// Takes in whether a round has left more, or why it failed.
    pub fn end(&mut self, atlas: &impl Atlas, turn: Turn, has_more: Result<bool, String>) {
        let Turn { ticket, holder, class } = turn;
        let line = self.lines.get_mut(&holder).expect("a line stays while it has a round");
        let news = self.known.get_mut(&ticket.outbox).expect("it has a round").news.take();
        line.running -= 1;
        line.retrying -= usize::from(class == Class::Failed);
        let next = match has_more {
            Ok(has_more) => {
                // So all of them follow soon, once what kept them has passed.
                line.retries += if class == Class::Failed { 2 } else { 0 };
                let rest = if class == Class::Prompt { class } else { Class::Wide };
                news.into_iter().chain(has_more.then_some(rest)).min()
            }
            Err(why) => {
                let since = line.trouble.take().map_or_else(Instant::now, |it| it.0);
                (line.has_failed, line.trouble) = (true, Some((since, why)));
                Some(Class::Failed)
            }
        };
        match next {
            Some(class) => self.queue(atlas, ticket, class),
            None => drop(self.known.remove(&ticket.outbox)),
        }
    }

    /// Call it at each [`TICK`], unless it [is idle](Self::is_idle).
    pub fn tick(&mut self, now: Instant) {
        for line in self.lines.values_mut() {
            let failed = line.queues[Class::Failed as usize].len().min(PAGE);
            line.may_probe = true;
            if line.next_retry.is_none_or(|at| at <= now) {
                line.trouble.take_if(|_| failed == 0 && !line.has_failed && line.retrying == 0);
                line.next_retry = Some(now + TICK * (failed / FEW) as u32);
                (line.retries, line.has_failed, line.has_searched) = (failed, false, false);
            }
        }
        self.lines.retain(|_, it| it.running > 0 || !it.is_empty());
        if self.known.is_empty() {
            self.known = HashMap::new();
        }
    }

    /// Moves the outboxes of silent and unknown partitions to the lines that their receivers have now.
    pub fn sort(&mut self, atlas: &impl Atlas) {
        let mut moved = Vec::new();
        let is_lost = |it: Holder| it.is_none() || atlas.is_silent(it);
        for (&holder, line) in self.lines.iter_mut().filter(|it| is_lost(*it.0)) {
            for (queue, class) in line.queues.iter_mut().zip(CLASSES) {
                queue.retain(|it| {
                    let stays = atlas.guess_from(it.to).0 == holder;
                    moved.extend((!stays).then(|| (it.clone(), class)));
                    stays
                });
            }
        }
        self.tickets -= moved.len();
        for (ticket, class) in moved {
            if self.known.get(&ticket.outbox).is_some_and(|it| it.queue == Some(class)) {
                self.queue(atlas, ticket, class);
            }
        }
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.known.len() * 384
    }

    pub fn is_idle(&self) -> bool {
        self.lines.is_empty()
    }

    pub fn unsearched(&mut self, filed: Filed) -> &mut Positions {
        &mut self.unsearched[usize::from(filed == Filed::Kept)]
    }

    /// How many outboxes of `class` a search may add for `holder` now. Ask only to do so.
    pub fn room(&mut self, atlas: &impl Atlas, holder: Holder, class: Class) -> usize {
        let page = if self.tickets < MOST { PAGE } else { LEAST };
        let Some(line) = self.lines.get_mut(&holder) else { return page };
        let is_troubled = line.has_failed || !line.queues[Class::Failed as usize].is_empty();
        let has_room = match atlas.is_silent(holder) {
            // Only a round finds out that it is back.
            true => line.is_empty() && line.running == 0,
            false => {
                line.queues[class as usize].len() < page && !(is_troubled && line.has_searched)
            }
        };
        line.has_searched |= has_room;
        if has_room { page } else { 0 }
    }

    /// Whether a walk, which finds letters for any partition, should wait for the couriers.
    pub fn has_backlog(&self, atlas: &impl Atlas) -> bool {
        let found = |line: &Line| {
            line.queues[Class::Found as usize].len() + line.queues[Class::Kept as usize].len()
        };
        let answering = self.lines.iter().filter(|it| !atlas.is_silent(*it.0));
        answering.map(|it| found(it.1)).sum::<usize>() > 8 * PAGE
    }

    /// The partitions that some letters have failed to reach for at least so `long`, and the last causes.
    pub fn troubles(&self, long: Duration) -> impl Iterator<Item = (Holder, &str)> {
        self.lines.iter().filter_map(move |(&holder, line)| {
            let (since, why) = line.trouble.as_ref()?;
            (since.elapsed() >= long).then_some((holder, why.as_str()))
        })
    }
}

impl Line {
    fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    fn next_class(&self, is_silent: bool) -> Option<Class> {
        let has_any = |class: &Class| !self.queues[*class as usize].is_empty();
        if is_silent {
            let may_probe = self.may_probe && self.running == 0;
            return CLASSES.into_iter().rfind(has_any).filter(|_| may_probe);
        }
        let in_turn = CLASSES.into_iter().cycle().skip(self.turn).take(CLASSES.len());
        in_turn.filter(has_any).find(|it| *it != Class::Failed || self.retries > 0)
    }
}

#[cfg(test)]
mod tests;
