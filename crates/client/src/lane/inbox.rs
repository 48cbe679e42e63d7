//! Requests on their way from the callers' threads to a lane's task.

use std::task::{Context, Poll, Waker};

use parking_lot::{Mutex, MutexGuard};

/// A list keeps room for so many once it is empty.
const KEPT: usize = 1024;

/// A queue that wakes its reader only when as many wait as the reader asked for. One task reads it.
pub(super) struct Inbox<T>(Mutex<State<T>>);

struct State<T> {
    waiting: Vec<T>,
    wanted: usize,
    /// Set from when the reader has found too few until it is woken.
    reader: Option<Waker>,
    closed: bool,
}

impl<T> Inbox<T> {
    pub fn new() -> Self {
        Self(Mutex::new(State { waiting: Vec::new(), wanted: 1, reader: None, closed: false }))
    }

    /// Gives `item` back if the inbox is closed.
    pub fn push(&self, item: T) -> Result<(), T> {
        let mut state = self.0.lock();
        if state.closed {
            return Err(item);
        }
        state.waiting.push(item);
        if state.waiting.len() >= state.wanted {
            wake(state);
        }
        Ok(())
    }

    /// Swaps everything `into` an empty list once `count` items wait, or the inbox is closed. Says
    /// whether more can come.
    pub fn poll_gather(&self, cx: &mut Context, count: usize, into: &mut Vec<T>) -> Poll<bool> {
        debug_assert!(into.is_empty());
        into.shrink_to(KEPT);
        let mut state = self.0.lock();
        if state.waiting.len() >= count || state.closed {
            std::mem::swap(&mut state.waiting, into);
            return Poll::Ready(!state.closed);
        }
        state.wanted = count;
        state.reader.get_or_insert_with(|| cx.waker().clone());
        Poll::Pending
    }

    /// Takes no more items. Those that wait stay.
    pub fn close(&self) {
        let mut state = self.0.lock();
        state.closed = true;
        wake(state);
    }

    pub fn take(&self) -> Vec<T> {
        std::mem::take(&mut self.0.lock().waiting)
    }
}

/// Outside the lock, since it may take a system call.
fn wake<T>(mut state: MutexGuard<State<T>>) {
    let reader = state.reader.take();
    drop(state);
    reader.into_iter().for_each(Waker::wake);
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::task::Wake;

    use super::*;

    #[derive(Default)]
    struct Wakes(AtomicUsize);

    impl Wake for Wakes {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn the_reader_waits_for_its_count_or_for_the_end() {
        let (inbox, wakes) = (Inbox::new(), Arc::<Wakes>::default());
        let gather = |count| {
            let (waker, mut items) = (wakes.clone().into(), Vec::new());
            let has_more = inbox.poll_gather(&mut Context::from_waker(&waker), count, &mut items);
            has_more.map(|has_more| (items, has_more))
        };
        let push = |item| inbox.push(item).map(|()| wakes.0.load(Relaxed));
        assert_eq!(gather(2), Poll::Pending);
        assert_eq!([1, 2, 3].map(push), [Ok(0), Ok(1), Ok(1)]);
        assert_eq!(gather(2), Poll::Ready((vec![1, 2, 3], true)));

        inbox.push(4).unwrap();
        assert_eq!(gather(2), Poll::Pending);
        inbox.close();
        assert_eq!((push(5), wakes.0.load(Relaxed)), (Err(5), 2));
        assert_eq!(gather(2), Poll::Ready((vec![4], false)));
    }
}
