//! Notices a call to the disk that does not return, with no clock and no lock on its path.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

/// Counts the calls under way, in two generations.
#[derive(Default)]
pub struct CallWatch {
    generation: AtomicUsize,
    under_way: [AtomicUsize; 2],
}

impl CallWatch {
    /// Counts `call` as under way while it runs.
    pub fn during<T>(&self, call: impl FnOnce() -> T) -> T {
        let count = &self.under_way[self.generation.load(SeqCst) % 2];
        count.fetch_add(1, SeqCst);
        let result = call();
        count.fetch_sub(1, SeqCst);
        result
    }

    /// Whether every call has returned that began before this last said so, to anyone who asked.
    pub fn have_returned(&self) -> bool {
        let next = self.generation.load(SeqCst) + 1;
        let have_returned = self.under_way[next % 2].load(SeqCst) == 0;
        if have_returned {
            self.generation.store(next, SeqCst);
        }
        have_returned
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_read_that_hangs_shows_among_others_that_return() {
        let watch = CallWatch::default();
        watch.during(|| {
            assert!(watch.have_returned());
            for _ in 0..3 {
                watch.during(|| ());
                assert!(!watch.have_returned());
            }
        });
        assert!((0..3).all(|_| watch.have_returned()));
    }
}
