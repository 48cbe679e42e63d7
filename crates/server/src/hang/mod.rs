//! Tells a disk that hangs from one that is slow.

use std::sync::Arc;
use std::time::Duration;

use shardroot_store::Store;
use tokio::time::Instant;

/// How often to look.
pub const POLL: Duration = Duration::from_millis(500);
/// A replica gives a read as long.
const HUNG_READ: Duration = Duration::from_secs(5);

/// Since when every look has found something stuck.
#[derive(Default)]
pub struct Hang(Option<Instant>);

impl Hang {
    /// Takes one look's finding, and says whether it has lasted for `span`.
    pub fn has_lasted(&mut self, is_stuck: bool, span: Duration) -> bool {
        self.0 = is_stuck.then(|| self.0.unwrap_or_else(Instant::now));
        self.0.is_some_and(|since| since.elapsed() >= span)
    }

    /// Takes a look at a store that has no replica to watch its reads, and gives its stall.
    pub fn of_reads(&mut self, store: &Store) -> Option<Arc<str>> {
        let is_hung = self.has_lasted(!store.have_reads_returned(), HUNG_READ);
        is_hung.then(|| "a read of its disk has not returned for seconds".into())
    }
}

#[cfg(test)]
mod tests;
