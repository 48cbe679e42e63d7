//! Makes room for a write that finds the disk full.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use super::Files;
use crate::names::Name;
use crate::{Error, Result};

/// What makes room when a commit's own write finds the disk full.
#[derive(Default)]
pub(super) struct Relief {
    make_room: OnceLock<Mutex<Box<dyn Fn() -> bool + Send>>>,
    /// How often it has made any.
    made: AtomicU64,
}

/// How often one write has room made for it. Another program may take some first.
const TRIES: usize = 4;

impl Relief {
    /// Runs `call`, which must be safe to repeat: a sync is not.
    pub fn retry<T>(&self, name: Name, call: impl Fn() -> Result<T>) -> Result<T> {
        let is_commits =
            matches!(name, Name::Log { .. } | Name::Mark { .. } | Name::Segment { .. });
        let (mut made, mut result) = (self.made.load(Relaxed), call());
        let Some(make_room) = self.make_room.get().filter(|_| is_commits) else { return result };
        for tries in 0..TRIES {
            if !result.as_ref().is_err_and(Error::is_disk_full) {
                break;
            }
            // Writes that fail together share the room that the first of them has made.
            let make_room = make_room.lock();
            if self.made.load(Relaxed) == made && make_room() {
                self.made.fetch_add(1, Relaxed);
            }
            drop(make_room);
            // Other work may just have emptied the reserve, so it tries again once anyway.
            if std::mem::replace(&mut made, self.made.load(Relaxed)) == made && tries > 0 {
                break;
            }
            result = call();
        }
        result
    }
}

impl Files {
    /// From now on, a write to a log that finds no space calls `make_room`, which says whether it
    /// made any, and tries again.
    pub fn when_full(&self, make_room: impl Fn() -> bool + Send + Sync + 'static) {
        self.relief.make_room.get_or_init(|| Mutex::new(Box::new(make_room)));
    }
}
