//! A lane's work while it has a stream: sending, taking answers, and checking on what is late.
//!
//! Most requests come alone, and then each wakeup costs more than the request does. So one that is
//! answered in good time wakes the task twice, to be sent and to be answered, and no timer fires for it.

use std::future::poll_fn;
use std::ops::ControlFlow::{self, Break, Continue};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{Fuse, FusedFuture};
use shardroot_wire::{Call, trailers};
use tokio::task::coop;
use tokio::time::{Instant, Sleep, sleep_until};
use tonic::Status;

use super::overload::Backlog;
use super::watch::{Alarm, Watch};
use super::{Pump, TICK, Traffic};
use crate::route::{Backoff, Node, Route};
use crate::window::Slot;
use crate::{Error, Result};

/// A batch holds requests up to this cost, or one larger request.
const BATCH_COST: usize = 256 << 10;
/// With fewer requests in flight, each is sent at once.
const BUSY: usize = 8;

#[cfg(test)]
thread_local!(pub(crate) static TICKS: std::cell::Cell<u128> = const { std::cell::Cell::new(0) });

/// Why a stream was left.
pub(super) enum Left {
    /// Its lease ran out, or there is nothing more to do.
    Freely,
    Failed(Error),
    For(Box<Node>),
}

struct Stream<'a, T: Traffic> {
    pump: &'a mut Pump<T>,
    route: &'a Route,
    node: &'a Node,
    pause: &'a mut Backoff,
    /// After a fault nothing more is sent. The node answers what it took, and ends the stream.
    fault: Option<Error>,
    call: Call<T::Batch>,
    watch: Watch<'a>,
    /// Set while, and only while, the window holds a request.
    tick: Timer<'a>,
    /// Set while new requests gather.
    gathering: Timer<'a>,
}

struct Timer<'a>(Pin<&'a mut Fuse<Sleep>>);

impl<T: Traffic> Pump<T> {
    pub(super) async fn stream(
        &mut self,
        route: &Arc<Route>,
        node: &Node,
        pause: &mut Backoff,
    ) -> Left {
        self.window.rewind();
        self.traffic.restart(node, &mut self.window);
        self.release();
        let call = Call::open(&node.line, self.traffic.task(route));
        let (tick, gathering) = (pin!(Fuse::terminated()), pin!(Fuse::terminated()));
        let mut stream = Stream {
            watch: Watch::new(route, node, self.want, T::CONFIRMS),
            pump: self,
            route,
            node,
            pause,
            fault: None,
            call,
            tick: Timer(tick),
            gathering: Timer(gathering),
        };
        poll_fn(|cx| stream.poll(cx)).await
    }
}

impl<T: Traffic> Stream<'_, T> {
    fn poll(&mut self, cx: &mut Context) -> Poll<Left> {
        // A call that has had nothing will wake the task, and need not be asked again.
        let mut may_have_answers = true;
        loop {
            let budget = ready!(coop::poll_proceed(cx));
            match self.turn(cx, &mut may_have_answers) {
                Break(left) => return Poll::Ready(left),
                Continue(true) => budget.made_progress(),
                Continue(false) => return Poll::Pending,
            }
        }
    }

    /// Does a step of each kind that is ready, so that none starves another. Says whether any was.
    fn turn(&mut self, cx: &mut Context, may_have_answers: &mut bool) -> ControlFlow<Left, bool> {
        self.check()?;
        let has_sent = self.send(cx);
        *may_have_answers = *may_have_answers && self.take_answer(cx)?;
        let has_gathered = self.gathering.has_fired(cx);
        let has_received = self.receive(cx);
        self.follow_window();
        let has_ticked = self.tick.has_fired(cx);
        if has_ticked {
            self.check_on_late()?;
        }
        match self.watch.poll_alarm(cx) {
            Poll::Ready(Alarm::Confirmed) => Continue(true),
            Poll::Ready(Alarm::LeaseEnded) => Break(Left::Freely),
            Poll::Ready(Alarm::Rival(found)) => Break(found.map_or_else(Left::Failed, Left::For)),
            Poll::Pending => Continue(
                has_sent || *may_have_answers || has_gathered || has_received || has_ticked,
            ),
        }
    }

    /// Starts the tick for a first request, and stops it after the last.
    fn follow_window(&mut self) {
        match (self.pump.window.is_empty(), self.tick.is_set()) {
            (false, false) => {
                let now = Instant::now();
                self.watch.note_request(now);
                self.tick.set(now + self.pump.traffic.first_tick());
            }
            (true, true) => {
                self.watch.note_idle();
                self.tick.clear();
            }
            _ => {}
        }
    }

    /// Ends a stream that has no more to do, or on which no more may be sent.
    fn check(&self) -> ControlFlow<Left> {
        let Pump { window, has_callers, .. } = &*self.pump;
        if !has_callers && window.is_empty() {
            return Break(Left::Freely);
        }
        if let Err(error) = self.route.seen.check() {
            return Break(Left::Failed(error));
        }
        let is_held = || window.peek().is_some_and(|slot| !is_meant(slot, self.route));
        let is_outdated = self.watch.is_outdated();
        match window.in_flight() == 0 && (is_outdated || is_held()) || is_outdated && !T::DRAINS {
            true => Break(Left::Freely),
            false => Continue(()),
        }
    }

    /// Sends one batch, if there is one and room for it.
    fn send(&mut self, cx: &mut Context) -> bool {
        let is_open = self.fault.is_none() && self.watch.may_send();
        if !(is_open && self.pump.may_send(self.route) && self.call.poll_ready(cx).is_ready()) {
            return false;
        }
        self.call.send(self.pump.batch(self.route, self.node));
        if self.pump.window.in_flight() >= BUSY {
            let now = Instant::now();
            self.gathering
                .set(now + T::LONGEST_HOLD.min(self.pump.longest_wait(now) / T::MESSAGES));
        }
        true
    }

    /// Settles one message of answers, if one has come.
    fn take_answer(&mut self, cx: &mut Context) -> ControlFlow<Left, bool> {
        let answers = match self.call.poll_next(cx) {
            Poll::Pending => return Continue(false),
            Poll::Ready(Some(Ok(answers))) => answers,
            Poll::Ready(end) => return Break(Left::Failed(self.ended(end.and_then(Result::err)))),
        };
        let now = Instant::now();
        self.watch.note_answer(now);
        self.pump.link.note_answer();
        let has_rejection = T::has_rejection(&answers);
        if let Err(error) = self.pump.settle(answers, self.route, now)
            && self.fault.is_none()
        {
            self.fault = Some(error);
            self.call.close();
        }
        if has_rejection || self.fault.is_none() {
            *self.pause = Backoff::default();
        }
        if self.pump.window.in_flight() < BUSY {
            self.gathering.clear();
        }
        Continue(true)
    }

    /// Takes new requests, once enough have gathered. The callers' leaving counts as news too.
    fn receive(&mut self, cx: &mut Context) -> bool {
        let share = self.pump.window.in_flight() / T::MESSAGES as usize;
        let wanted = if self.gathering.is_set() { T::ENOUGH.min(1 + share) } else { 1 };
        self.pump.has_callers && self.pump.poll_receive(cx, wanted).is_ready()
    }

    /// Ends the waits that have run out of time, hedges late ones, and sets the next tick.
    fn check_on_late(&mut self) -> ControlFlow<Left> {
        #[cfg(test)]
        TICKS.set(TICKS.get() + 1);
        let has_expired = self.pump.expire(self.route);
        if self.pump.should_leave(has_expired, self.watch.silence()) {
            return Break(Left::Freely);
        }
        let Pump { traffic, window, .. } = self.pump;
        let next = if self.route.has_copies() { traffic.hedge(window) } else { TICK };
        if !window.is_empty() {
            self.watch.note_tick();
        }
        self.tick.set(Instant::now() + next);
        Continue(())
    }

    /// Why the stream ended. A node that turns one down has run none of its unanswered requests.
    fn ended(&mut self, status: Option<Status>) -> Error {
        self.pump.link.note_break(self.watch.silence());
        // A proxy can end a stream with any status, also after it has passed requests on.
        let is_from_node =
            status.as_ref().is_some_and(|it| it.metadata().contains_key(trailers::ERROR));
        let error = status.map(|status| self.route.failure_at(self.node, status));
        if let Some(fault) = self.fault.take() {
            return fault;
        }
        let error = error.unwrap_or(Error::Unavailable("the stream ended".into()));
        if is_from_node && matches!(error, Error::Denied(_) | Error::Failed(_)) {
            self.pump.window.unsend();
        }
        error
    }
}

impl<T: Traffic> Pump<T> {
    fn should_leave(&mut self, has_expired: bool, silence: Duration) -> bool {
        let hollow = self.window.oldest().filter(|it| T::is_hollow(&it.request));
        hollow.is_some_and(|it| self.link.leaves(it.cost, silence, self.timeout))
            || has_expired
                && self.link.is_stuck(self.window.cost_in_flight(), silence, self.timeout)
    }

    fn longest_wait(&self, now: Instant) -> Duration {
        self.window.oldest().map_or(Duration::ZERO, |slot| now - (slot.deadline - self.timeout))
    }

    fn settle(&mut self, answers: T::Answers, route: &Route, now: Instant) -> Result<()> {
        let backlog = Backlog { count: self.window.len(), cost: self.load.cost() };
        let longest_wait = self.longest_wait(now);
        let oldest = self.window.first_index();
        // An answer that makes no sense says nothing of its request, so that is sent again too.
        let settled = self.traffic.settle(answers, &mut self.window, route, now);
        let settled = settled.map_err(|error| Error::Unavailable(error.to_string()));
        if self.window.first_index() > oldest {
            self.advanced = Some(now);
        }
        if self.load.answered(self.window.take_freed(), backlog, longest_wait, now) {
            // They would wait for seconds, and keep all that come after them waiting too.
            self.window.take_never_sent().into_iter().for_each(T::shed);
            self.release();
        }
        settled
    }

    fn may_send(&mut self, route: &Route) -> bool {
        let next = self.window.peek().filter(|slot| is_meant(slot, route));
        next.is_some_and(|slot| self.traffic.may_send(&slot.request, &self.window))
    }

    fn batch(&mut self, route: &Route, node: &Node) -> T::Batch {
        let mut batch = T::new_batch(route, node);
        let mut cost = 0;
        while let Some(next) = self.window.peek().map(|slot| slot.cost)
            && (cost == 0 || cost + next <= BATCH_COST)
            && self.may_send(route)
        {
            cost += next;
            self.traffic.add(&mut self.window, &mut batch);
        }
        batch
    }
}

impl Timer<'_> {
    fn is_set(&self) -> bool {
        !self.0.is_terminated()
    }

    fn set(&mut self, at: Instant) {
        self.0.set(sleep_until(at).fuse());
    }

    /// Takes it off the runtime's wheel. One that was only put off would still wake that thread.
    fn clear(&mut self) {
        self.0.set(Fuse::terminated());
    }

    /// True once for each time that it is set. Until then it is to wake the task.
    fn has_fired(&mut self, cx: &mut Context) -> bool {
        self.0.as_mut().poll(cx).is_ready()
    }
}

/// Whether the partition is sure to be the one that a request's caller means. If not, a search tells.
fn is_meant<R>(slot: &Slot<R>, route: &Route) -> bool {
    slot.is_named || route.fleet.unnamed.is_confirmed()
}
