//! Wakes and polls that cost little when a thread has a thousand streams.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{DESKS, desk_number};

/// The tasks of a desk that other threads want woken. tokio makes a system call for each such wake.
#[derive(Default)]
pub(super) struct Bell {
    wakers: Mutex<Vec<Waker>>,
    rung: Notify,
}

/// A task that waits for another thread, which may wake many such at once.
pub(crate) struct Sleeper {
    waker: Waker,
    desk: usize,
}

impl Bell {
    fn ring(&self, waker: Waker) {
        let mut wakers = self.wakers.lock();
        wakers.push(waker);
        if wakers.len() == 1 {
            drop(wakers);
            self.rung.notify_one();
        }
    }

    /// Runs on the desk for good.
    pub async fn answer(&self) {
        let mut taken = Vec::new();
        loop {
            self.rung.notified().await;
            std::mem::swap(&mut taken, &mut self.wakers.lock());
            taken.drain(..).for_each(Waker::wake);
        }
    }
}

impl Sleeper {
    pub fn new(context: &Context<'_>) -> Self {
        Self { waker: context.waker().clone(), desk: desk_number() }
    }

    pub fn wake(self) {
        let desk = self.desk.checked_sub(1).filter(|_| self.desk != desk_number());
        match desk.and_then(|at| DESKS.get()?.get(at)) {
            Some(desk) => desk.bell.ring(self.waker),
            None => self.waker.wake(),
        }
    }
}

#[derive(Default)]
struct Alarm {
    is_quiet: AtomicBool,
    task: AtomicWaker,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.is_quiet.store(false, SeqCst);
        self.task.wake();
    }
}

/// Polls `future` only when that itself has asked for it. Use it for a rare event in a busy task: each
/// look at a cancellation token or a channel's end takes locks that other threads want.
pub(crate) async fn seldom<F: Future>(future: F) -> F::Output {
    let (mut future, alarm, mut task) =
        (pin!(future), Arc::<Alarm>::default(), Waker::noop().clone());
    let waker = Waker::from(alarm.clone());
    poll_fn(|context| {
        if alarm.is_quiet.load(SeqCst) && task.will_wake(context.waker()) {
            return Poll::Pending;
        }
        task.clone_from(context.waker());
        alarm.is_quiet.store(true, SeqCst);
        alarm.task.register(&task);
        future.as_mut().poll(&mut Context::from_waker(&waker))
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use futures_util::{FutureExt, poll};

    use super::*;

    #[derive(Default)]
    struct Count(AtomicUsize);

    impl Wake for Count {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, SeqCst);
        }
    }

    #[test]
    fn many_tasks_wake_their_thread_once() {
        let (bell, [thread, tasks]) = (Bell::default(), <[Arc<Count>; 2]>::default());
        let (mut answer, waker) = (pin!(bell.answer()), Waker::from(thread.clone()));
        for round in 0..3 {
            assert!(answer.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
            assert_eq!([&thread, &tasks].map(|it| it.0.load(SeqCst)), [round, 40 * round]);
            (0..40).for_each(|_| bell.ring(tasks.clone().into()));
        }
    }

    #[tokio::test]
    async fn a_rare_event_is_looked_for_only_once_it_has_come() {
        let ((sender, mut receiver), looks) = (tokio::sync::oneshot::channel(), Count::default());
        let mut event = pin!(seldom(poll_fn(|context| {
            looks.0.fetch_add(1, SeqCst);
            receiver.poll_unpin(context)
        })));
        for _ in 0..9 {
            assert!(poll!(&mut event).is_pending());
        }
        tokio::spawn(async { sender.send(7) });
        assert_eq!((event.await, looks.0.load(SeqCst)), (Ok(7), 2));
    }
}
