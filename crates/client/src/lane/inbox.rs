//! Requests on their way from the callers' threads to a lane's task.

use parking_lot::Mutex;
use tokio::sync::Notify;

/// A queue that wakes its reader only when as many wait as the reader asked for.
pub(super) struct Inbox<T> {
    state: Mutex<State<T>>,
    filled: Notify,
}

struct State<T> {
    waiting: Vec<T>,
    wanted: usize,
    closed: bool,
}

impl<T> Inbox<T> {
    pub fn new() -> Self {
        let state = State { waiting: Vec::new(), wanted: 1, closed: false };
        Self { state: Mutex::new(state), filled: Notify::new() }
    }

    /// Gives `item` back if the inbox is closed.
    pub fn push(&self, item: T) -> Result<(), T> {
        let mut state = self.state.lock();
        if state.closed {
            return Err(item);
        }
        state.waiting.push(item);
        if state.waiting.len() == state.wanted {
            drop(state);
            self.filled.notify_one();
        }
        Ok(())
    }

    /// Takes everything once `count` items wait, or the inbox is closed. Says whether more can
    /// come. Cancelling it loses nothing.
    pub async fn gather(&self, count: usize) -> (Vec<T>, bool) {
        loop {
            {
                let mut state = self.state.lock();
                if state.waiting.len() >= count || state.closed {
                    return (std::mem::take(&mut state.waiting), !state.closed);
                }
                state.wanted = count;
            }
            self.filled.notified().await;
        }
    }

    /// Takes no more items. Those that wait stay.
    pub fn close(&self) {
        self.state.lock().closed = true;
        self.filled.notify_one();
    }

    pub fn take(&self) -> Vec<T> {
        std::mem::take(&mut self.state.lock().waiting)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn the_reader_waits_for_its_count_or_for_the_end() {
        let inbox = Inbox::new();
        let mut gathering = Box::pin(inbox.gather(2));
        inbox.push(1).unwrap();
        assert_eq!(gathering.as_mut().now_or_never(), None);
        inbox.push(2).unwrap();
        assert_eq!(gathering.now_or_never(), Some((vec![1, 2], true)));

        inbox.push(3).unwrap();
        assert_eq!(inbox.gather(2).now_or_never(), None);
        inbox.close();
        assert_eq!(inbox.push(4), Err(4));
        assert_eq!(inbox.gather(2).now_or_never(), Some((vec![3], false)));
    }
}
