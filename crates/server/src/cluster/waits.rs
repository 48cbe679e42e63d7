//! What a leader's own work waits for, to tell operators.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A shorter wait is usual, as during an election.
const NOTABLE: Duration = Duration::from_secs(5);
/// Work that has not failed again for so long has gone on, or is no longer this node's.
const FORGOTTEN: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Waits(Mutex<BTreeMap<&'static str, Wait>>);

struct Wait {
    /// When the work first failed, and when it last did.
    span: [Instant; 2],
    why: String,
}

impl Waits {
    /// With no `why`, the wait is over.
    pub fn note(&self, what: &'static str, why: Option<String>, now: Instant) {
        let mut all = self.0.lock();
        let earlier = all.remove(what).filter(|it| now < it.span[1] + FORGOTTEN);
        let span = [earlier.map_or(now, |it| it.span[0]), now];
        all.extend(why.map(|why| (what, Wait { span, why })));
    }

    pub fn lasting(&self, now: Instant) -> Vec<String> {
        let line = |(what, Wait { span: [first, last], why }): (_, &Wait)| {
            (*last >= *first + NOTABLE && now < *last + FORGOTTEN).then(|| format!("{what}: {why}"))
        };
        self.0.lock().iter().filter_map(line).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_is_told_once_it_has_lasted_and_until_it_ends_or_is_no_longer_renewed() {
        let (waits, began) = (Waits::default(), Instant::now());
        let after = |seconds, why: Option<&str>| {
            let now = began + Duration::from_secs(seconds);
            waits.note("a move waits", why.map(Into::into), now);
            waits.lasting(now)
        };
        assert!(after(0, Some("one")).is_empty());
        assert_eq!(after(5, Some("two")), ["a move waits: two"]);
        assert!(waits.lasting(began + NOTABLE + FORGOTTEN).is_empty());
        assert!(after(30, Some("anew")).is_empty() && !after(35, Some("anew")).is_empty());
        assert!(after(36, None).is_empty() && after(37, Some("anew")).is_empty());
    }
}
