//! The copies that a reader with `max_stale` goes to last, however near they are.
//!
//! One that has stopped following still answers a search first, and may be fresh enough for hours. But
//! it never gets what the client has saved since, and passes no barrier.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_wire::pb::{self, Role};
use tokio::time::Instant;

use crate::Seq;

/// How long a refusal counts. A search for the nearest copy then tries that one again.
const REFUSED_FOR: Duration = Duration::from_secs(10);
/// A standby that lags by more is not about to get what it lacks.
const FOLLOWING_MS: u64 = 1000;

/// By address, the term in which each copy last refused, and when.
#[derive(Default)]
pub(crate) struct Laggards(Mutex<HashMap<String, (u64, Instant)>>);

impl Laggards {
    pub fn note_refusal(&self, info: &pb::NodeInfo) {
        let mut all = self.0.lock();
        all.retain(|_, (_, at)| at.elapsed() < REFUSED_FOR);
        all.insert(info.addr.clone(), (info.term, Instant::now()));
    }

    /// Whether this copy is one, to a client that has been `shown` that `seq`. All refuse during an
    /// election, so a new term forgives them.
    pub fn include(&self, info: &pb::NodeInfo, shown: Seq) -> bool {
        let refusal = self.0.lock().get(&info.addr).copied();
        let has_refused =
            refusal.is_some_and(|(term, at)| term == info.term && at.elapsed() < REFUSED_FOR);
        let is_behind = info.head.as_ref().is_some_and(|head| head.seq < shown)
            && info.lag_ms.is_some_and(|lag| lag > FOLLOWING_MS);
        info.role() != Role::Leader && (has_refused || is_behind)
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_is_one_while_it_lacks_what_was_shown_or_has_just_refused() {
    let (all, head) = (Laggards::default(), Some(pb::Head { seq: 7, ..<_>::default() }));
    let role = Role::Standby.into();
    let following = pb::NodeInfo { role, head, lag_ms: Some(90), ..<_>::default() };
    let stopped = pb::NodeInfo { lag_ms: Some(5000), ..following.clone() };
    assert!(all.include(&stopped, 8) && !all.include(&stopped, 7) && !all.include(&following, 8));
    all.note_refusal(&following);
    assert!(all.include(&following, 0));
    assert!(!all.include(&pb::NodeInfo { term: 1, ..following.clone() }, 0));
    tokio::time::sleep(REFUSED_FOR).await;
    assert!(!all.include(&following, 0));
}
