//! Reads a file again after a read error, until that passes.
//!
//! A repair ends a copy's history, and storage can fail for a moment on all copies, at once or in
//! turn. So a replica asks for one only if the error lasts, and it goes on working meanwhile.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use super::{Key, is_in_images};
use crate::env::Pool;
use crate::event::Event;
use crate::shared::{Part, Shared};

/// How long a file must stay unreadable before it needs a repair.
const PATIENCE: Duration = Duration::from_secs(10);

/// The pause between tries is a tenth of the error's age, within these bounds.
const PAUSE: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(60);

/// An error that comes back this long after it had passed needs a repair too. One that is
/// reported sooner is from a read that failed before.
const RELAPSE: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Rereads {
    due: Option<Duration>,
    is_running: bool,
    /// When each file could lately be read again.
    passed_at: BTreeMap<PathBuf, Duration>,
}

impl Rereads {
    /// Hears that `file` has begun to fail, and says whether that is a relapse.
    pub fn begin(&mut self, file: &Path, now: Duration) -> bool {
        self.due = Some(now);
        self.passed_at.remove(file).is_some_and(|at| RELAPSE.contains(&now.saturating_sub(at)))
    }
}

impl Shared {
    pub fn reread_if_due(self: &Arc<Self>) {
        let (now, mut rereads) = (self.now(), self.damage.rereads.lock());
        if !rereads.is_running && rereads.due.take_if(|due| *due <= now).is_some() {
            rereads.is_running = true;
            self.spawn(Pool::Background, |it| it.reread());
        }
    }

    /// Forgets the read errors that have passed, and tells replication of the others.
    fn reread(&self) {
        let start = self.now();
        for (key, _) in self.unreadable() {
            if !self.is_closing() && self.env.disk.is_readable(&key.1) {
                let mut found = self.damage.found.lock();
                // Wrong bytes may have been found meanwhile.
                if found.get(&key).is_some_and(|it| it.error.is_unreadable()) {
                    found.remove(&key);
                    self.damage.rereads.lock().passed_at.insert(key.1, self.now());
                }
            }
        }
        let (left, mut shards) = (self.unreadable(), BTreeMap::new());
        for ((shard, _), since) in left.iter().filter(|((_, file), _)| is_in_images(file)) {
            *shards.entry(*shard).or_default() |= start >= *since + PATIENCE;
        }
        self.emit(Event::Unreadable(shards));

        let (now, mut rereads) = (self.now(), self.damage.rereads.lock());
        let pause = |since| (now.saturating_sub(since) / 10).clamp(PAUSE.start, PAUSE.end);
        rereads.due = left.iter().map(|(_, since)| now + pause(*since)).chain(rereads.due).min();
        rereads.passed_at.retain(|_, at| now < *at + RELAPSE.end);
        rereads.is_running = false;
    }

    /// The files that could not be read, and since when.
    fn unreadable(&self) -> Vec<(Key, Duration)> {
        let found = self.damage.found.lock();
        let unreadable = found.iter().filter(|(_, it)| it.error.is_unreadable());
        unreadable.map(|(key, it)| (key.clone(), it.since)).collect()
    }
}
