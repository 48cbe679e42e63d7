//! What a client may spend on questions that no request is sure to need.
//!
//! All of its searches share one budget, and one pause for each address that fails. An answer gives
//! back what its question cost. So a client whose guesses are right is never held up, and one that
//! hears nothing dials at a fixed rate, however many partitions it waits for.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Mutex as Turn, Notify, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::{Error, Result};

/// The budget gains one question in this time, and holds so many.
const EARNED_IN: Duration = Duration::from_millis(50);
const BURST: u32 = 64;
/// What polls, and addresses that fail, must leave. A dead partition then delays no other's failover.
const RESERVE: u32 = BURST / 2;
/// An address's pause grows by an eighth with each failure, from the first of these to the second.
const PAUSE: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(500)];
/// A question that takes longer keeps no other from its address.
const LONGEST_TURN: Duration = Duration::from_millis(500);
/// An older failure says nothing of its address.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);
/// A client that has lost its way tries so many other nodes of the cluster, and then one in this time.
const DETOURS: u32 = 5;
const DETOUR_IN: Duration = Duration::from_secs(1);

/// Why an address is asked. One that fails costs a question in any case.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Why {
    /// A request needs its answer, or nothing else is left to ask.
    Needed,
    /// The same for one that was asked before. If it fails, this waits out its pause.
    Again,
    /// Another node is slow.
    Guess,
    /// It may have news by now. Its answer gives nothing back.
    Poll,
}

pub(crate) struct Budget {
    runtime: Handle,
    questions: Mutex<Bucket>,
    refunded: Notify,
    /// Those that wait for the reserve, and those that must leave it.
    lines: [Turn<()>; 2],
    addrs: Mutex<HashMap<String, Arc<Address>>>,
    /// With the addresses that have yet to have their turn.
    detours: Mutex<(Bucket, Vec<String>)>,
}

#[derive(Default)]
struct Address {
    /// Held by the one question that is paid for. The others wait, and share how it ends.
    turn: Turn<()>,
    record: Mutex<Record>,
}

#[derive(Clone, Default)]
struct Record {
    outcomes: u64,
    failure: Option<Failure>,
}

#[derive(Clone)]
struct Failure {
    why: String,
    at: Instant,
    pause: Duration,
}

impl Address {
    fn record(&self) -> Record {
        let mut record = self.record.lock();
        record.failure.take_if(|it| it.at.elapsed() >= FORGOTTEN_AFTER);
        record.clone()
    }
}

/// It gains one in each `period`, and is full at `full_at`.
struct Bucket {
    period: Duration,
    full_at: Instant,
}

impl Bucket {
    fn new(period: Duration) -> Self {
        Self { period, full_at: Instant::now() }
    }

    /// Takes one unless it lacks `most` already, and otherwise says when it could.
    fn take(&mut self, most: u32) -> Result<(), Instant> {
        let (now, owed) = (Instant::now(), self.period * (most - 1));
        if self.full_at > now + owed {
            return Err(self.full_at - owed);
        }
        self.full_at = self.full_at.max(now) + self.period;
        Ok(())
    }
}

impl Budget {
    pub fn new(runtime: Handle) -> Arc<Self> {
        let (refunded, lines, addrs) = Default::default();
        let questions = Mutex::new(Bucket::new(EARNED_IN));
        let detours = Mutex::new((Bucket::new(DETOUR_IN), Vec::new()));
        Arc::new(Self { runtime, questions, refunded, lines, addrs, detours })
    }

    /// Runs `question` once `addr` may be asked, unless another has failed there meanwhile.
    pub async fn ask<T>(
        self: &Arc<Self>,
        addr: &str,
        why: Why,
        question: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let address = self.address(addr);
        let before = address.record();
        if before.failure.is_none() && matches!(why, Why::Needed | Why::Again) {
            return question.await;
        }
        // On a task, since a caller may leave this unpolled, as one does that is slow to read a feed.
        let (go, may_go) = oneshot::channel();
        let turn = self.runtime.spawn(self.clone().take_turn(address, before, why, go));
        let _turn = AbortOnDropHandle::new(turn);
        let is_paid = may_go.await.unwrap_or_else(|_| Err(Error::stopped()))?;
        let answer = question.await;
        if is_paid && answer.is_ok() && why != Why::Poll {
            self.questions.lock().full_at -= EARNED_IN;
            self.refunded.notify_waiters();
        }
        answer
    }

    /// Says when a question may `go`, and whether it is paid for. It then keeps the others waiting.
    async fn take_turn(
        self: Arc<Self>,
        address: Arc<Address>,
        before: Record,
        why: Why,
        go: oneshot::Sender<Result<bool>>,
    ) {
        if let Some(failure) = before.failure.as_ref().filter(|_| why == Why::Again) {
            sleep_until(failure.at + failure.pause).await;
        }
        let _turn = address.turn.lock().await;
        let pays = match address.record() {
            now if now.outcomes == before.outcomes => Ok(true),
            Record { failure: Some(failure), .. } => Err(Error::Unavailable(failure.why)),
            _ => Ok(why == Why::Poll),
        };
        if pays != Ok(true) {
            go.send(pays).ok();
            return;
        }
        self.spend(before.failure.is_some() || why == Why::Poll).await;
        go.send(pays).ok();
        sleep(LONGEST_TURN).await;
    }

    async fn spend(&self, leaves_reserve: bool) {
        let _head = self.lines[usize::from(leaves_reserve)].lock().await;
        loop {
            let refunded = self.refunded.notified();
            let most = BURST - if leaves_reserve { RESERVE } else { 0 };
            let Err(until) = self.questions.lock().take(most) else { return };
            timeout_at(until, refunded).await.ok();
        }
    }

    /// Notes how a question to `addr` has ended, whoever asked it.
    pub fn note(&self, addr: &str, error: Option<&Error>) {
        let address = self.address(addr);
        let last = address.record().failure.map_or(Duration::ZERO, |it| it.pause);
        let (at, pause) = (Instant::now(), (last + last / 8 + PAUSE[0]).min(PAUSE[1]));
        let mut record = address.record.lock();
        record.outcomes += 1;
        record.failure = match error {
            Some(Error::Unavailable(why)) => Some(Failure { why: why.clone(), at, pause }),
            _ => None,
        };
    }

    pub fn fails(&self, addr: &str) -> bool {
        self.address(addr).record().failure.is_some()
    }

    fn address(&self, addr: &str) -> Arc<Address> {
        let mut addrs = self.addrs.lock();
        let known = addrs.get(addr).cloned();
        known.unwrap_or_else(|| addrs.entry(addr.into()).or_default().clone())
    }

    /// The next of `everyone` that `is_new` to its caller, if one is due. They come at random, since
    /// neighbours in the map often fail together.
    pub fn detour(
        &self,
        everyone: impl FnOnce() -> HashSet<String>,
        is_new: impl Fn(&String) -> bool,
    ) -> Option<String> {
        let (bucket, left) = &mut *self.detours.lock();
        bucket.take(DETOURS).ok()?;
        let next = |left: &mut Vec<String>| std::iter::from_fn(|| left.pop()).find(&is_new);
        next(left).or_else(|| {
            left.extend(everyone());
            next(left)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;
    use tokio::time::timeout;

    use super::*;

    const SPAN: Duration = Duration::from_secs(20);

    /// How often so many `searches` dial in all, when each of their `addrs` refuses.
    async fn dials(budget: &Arc<Budget>, addrs: usize, searches: usize) -> u32 {
        let count = Cell::new(0);
        let search = async |number| {
            let addr = format!("node-{}", number % addrs);
            loop {
                let dial = async {
                    count.set(count.get() + 1);
                    let refusal = Error::Unavailable("refused".into());
                    budget.note(&addr, Some(&refusal));
                    Err::<(), _>(refusal)
                };
                budget.ask(&addr, Why::Again, dial).await.ok();
            }
        };
        timeout(SPAN, join_all((0..searches).map(search))).await.ok();
        count.get()
    }

    #[tokio::test(start_paused = true)]
    async fn dials_follow_neither_the_searches_nor_the_pool() {
        let alone = dials(&Budget::new(Handle::current()), 1, 1).await;
        assert!((40..80).contains(&alone), "{alone}");
        assert_eq!(dials(&Budget::new(Handle::current()), 1, 100).await, alone);
        let again = dials(&Budget::new(Handle::current()), 900, 900).await - 900;
        assert!(again <= RESERVE + SPAN.div_duration_f64(EARNED_IN) as u32, "{again}");
    }

    #[tokio::test(start_paused = true)]
    async fn dead_addresses_hold_up_no_guess_that_is_answered() {
        let budget = Budget::new(Handle::current());
        let guesses = async {
            sleep(SPAN / 2).await;
            let began = Instant::now();
            for number in 0..1000 {
                budget.ask(&format!("live-{number}"), Why::Guess, async { Ok(()) }).await.unwrap();
            }
            assert_eq!(began.elapsed(), Duration::ZERO);
        };
        tokio::join!(dials(&budget, 300, 300), guesses);
    }

    #[tokio::test(start_paused = true)]
    async fn a_question_that_is_left_unpolled_holds_up_no_other() {
        let budget = Budget::new(Handle::current());
        let mut left =
            Box::pin(budget.ask("node", Why::Guess, std::future::pending::<Result<()>>()));
        timeout(PAUSE[0], &mut left).await.unwrap_err();
        timeout(SPAN, budget.ask("node", Why::Guess, async { Ok(()) })).await.unwrap().unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn detours_reach_everyone_at_one_a_second() {
        let (budget, mut drawn) = (Budget::new(Handle::current()), HashSet::new());
        let everyone = || (0..20).map(|it| it.to_string()).collect();
        for second in 0..=20 - DETOURS {
            drawn.extend(std::iter::from_fn(|| budget.detour(everyone, |_| true)));
            assert_eq!(drawn.len() as u32, DETOURS + second);
            sleep(DETOUR_IN).await;
        }
    }
}
