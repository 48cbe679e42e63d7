//! Makes room for a write that finds the disk full.

use std::sync::OnceLock;

use super::Files;
use crate::Result;
use crate::format::Name;

/// What makes room when a commit's own write finds the disk full.
#[derive(Default)]
pub(super) struct Relief(OnceLock<Box<dyn Fn() + Send + Sync>>);

impl Relief {
    /// Runs `call`, which must be safe to repeat: a sync is not.
    pub fn retry<T>(&self, name: Name, call: impl Fn() -> Result<T>) -> Result<T> {
        let is_commits = matches!(name, Name::Log { .. } | Name::Segment { .. });
        match (call(), self.0.get()) {
            (Err(error), Some(make_room)) if is_commits && error.is_disk_full() => {
                make_room();
                call()
            }
            (result, _) => result,
        }
    }
}

impl Files {
    /// From now on, a write to a log that finds no space calls `make_room`, and tries once more.
    pub(crate) fn when_full(&self, make_room: impl Fn() + Send + Sync + 'static) {
        self.relief.0.get_or_init(|| Box::new(make_room));
    }
}
