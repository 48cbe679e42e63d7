//! What a follower that fetches an image asks of its leader's history.
//!
//! It goes on from the log, so the records after its image must last until it has caught up. Otherwise
//! it would be sent for one image after another. As for a mover, they must not fill the disk. Unlike a
//! mover, it holds up no purge.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Reclaimer;

/// It is silent while it installs its image, and opens that.
const PATIENCE: Duration = Duration::from_secs(60);

/// By a follower's id: the index of the last record that it has or is getting, and when it said so.
pub(super) type Followers = BTreeMap<u64, (u64, Duration)>;

impl Reclaimer {
    pub fn keep_for_follower(&self, id: u64, index: u64) {
        self.followers.lock().insert(id, (index, self.shared.now()));
    }

    pub fn note_follower(&self, id: u64, index: Option<u64>) {
        let mut followers = self.followers.lock();
        if followers.remove(&id).is_some() {
            followers.extend(index.map(|index| (id, (index, self.shared.now()))));
        }
    }

    /// The first record that any of them needs. A log is compared by its last, so that one counts.
    pub(super) fn needed_by_followers(&self) -> u64 {
        let (now, mut followers) = (self.shared.now(), self.followers.lock());
        followers.retain(|_, (_, at)| now < *at + PATIENCE);
        followers.values().map(|(index, _)| *index).min().unwrap_or(u64::MAX)
    }
}
