//! Makes room for a write that finds the disk full.

use std::sync::OnceLock;

use super::Files;
use crate::names::Name;
use crate::{Error, Result};

/// What makes room when a commit's own write finds the disk full.
#[derive(Default)]
pub(super) struct Relief(OnceLock<Box<dyn Fn() -> bool + Send + Sync>>);

/// How often one write has room made for it. Another program may take some first.
const TRIES: usize = 4;

impl Relief {
    /// Runs `call`, which must be safe to repeat: a sync is not.
    pub fn retry<T>(&self, name: Name, call: impl Fn() -> Result<T>) -> Result<T> {
        let is_commits =
            matches!(name, Name::Log { .. } | Name::Mark { .. } | Name::Segment { .. });
        let mut result = call();
        let Some(make_room) = self.0.get().filter(|_| is_commits) else { return result };
        for tries in 0..TRIES {
            // Another write may just have had the reserve given up, so it tries again once anyway.
            if !result.as_ref().is_err_and(Error::is_disk_full) || !(make_room() || tries == 0) {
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
        self.relief.0.get_or_init(|| Box::new(make_room));
    }
}
