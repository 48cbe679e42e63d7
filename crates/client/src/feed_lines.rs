//! The connections that a client's feeds share, and the count of their memory.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use shardroot_wire::{Counted, Line, STREAM_WINDOW};
use tokio::sync::Semaphore;

use crate::fleet::Fleet;
use crate::{Error, Result};

/// What a node may send ahead to a counted feed, in each round trip.
const COUNTED_WINDOW: u32 = 64 << 10;

type Counter = Box<dyn Fn(usize) -> Result<Option<Counted>> + Send + Sync>;

#[derive(Default)]
pub(crate) struct FeedLines {
    /// By address. Each feed holds its line once, and a line closes with its last feed.
    lines: Mutex<HashMap<String, Vec<Weak<Line>>>>,
    pub counter: OnceLock<Counter>,
    /// The turns of all feeds' snapshots, if they are limited.
    pub snapshots: OnceLock<SnapshotTurns>,
}

/// One partition may have only half, so that one which falls silent leaves some to the others.
pub(crate) struct SnapshotTurns {
    pub all: Arc<Semaphore>,
    half: usize,
    partitions: Mutex<HashMap<u32, Arc<Semaphore>>>,
}

impl SnapshotTurns {
    pub fn new(count: usize) -> Self {
        Self {
            all: Semaphore::new(count).into(),
            half: count.div_ceil(2),
            partitions: <_>::default(),
        }
    }

    /// Take one of these before one of `all`.
    pub fn of(&self, partition: u32) -> Arc<Semaphore> {
        let new = || Semaphore::new(self.half).into();
        self.partitions.lock().entry(partition).or_insert_with(new).clone()
    }

    /// Whether a snapshot of some partition must wait.
    pub fn are_short(&self) -> bool {
        self.partitions.lock().values().chain([&self.all]).any(|it| it.available_permits() == 0)
    }
}

impl FeedLines {
    pub fn count(&self, bytes: usize) -> Result<Option<Counted>> {
        self.counter.get().map_or(Ok(None), |count| count(bytes))
    }

    /// How large a batch may grow by joining others. A counted feed's small batches are not counted.
    pub fn joined_bytes(&self) -> usize {
        self.window() as usize / 8
    }

    fn window(&self) -> u32 {
        self.counter.get().map_or(STREAM_WINDOW, |_| COUNTED_WINDOW)
    }
}

impl Fleet {
    /// A connection to `addr` that has room for one more feed.
    pub fn feed_line(&self, addr: &str) -> Result<Arc<Line>> {
        let mut all = self.feed_lines.lines.lock();
        let lines = all.entry(addr.into()).or_default();
        lines.retain(|line| line.strong_count() > 0);
        let with_room = lines.iter().filter(|line| line.strong_count() < Line::FEEDS);
        if let Some(line) = with_room.flat_map(Weak::upgrade).find(|line| !line.is_outdated()) {
            return Ok(line);
        }
        let _runtime = self.runtime.enter();
        let window = self.feed_lines.window();
        let line = Line::dial_for_feeds(addr, self.config.tls.as_ref(), &self.names, window);
        let line = Arc::new(line.map_err(|error| Error::Invalid(error.to_string()))?);
        lines.push(Arc::downgrade(&line));
        Ok(line)
    }
}
