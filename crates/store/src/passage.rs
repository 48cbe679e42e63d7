//! Where a batch's time went, so that a slow commit can say what it waited for.

use std::time::Duration;

/// The time that a batch took in each of [`Passage::STAGES`], with its wait for that stage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Passage(pub [Duration; Passage::STAGES.len()]);

impl Passage {
    /// `write` has the roots, the shard logs and the syncs of parts that are too large to carry.
    /// `sync` has a lone store's mark. `agree` is the wait for other copies once this one is durable.
    pub const STAGES: [&str; 5] = ["order", "write", "record", "sync", "agree"];
}

/// When a batch began, and when it left each stage but the last.
#[derive(Clone, Copy, Default)]
pub(crate) struct Stamps {
    pub began: Duration,
    pub ordered: Duration,
    pub written: Duration,
    pub recorded: Duration,
    pub durable: Duration,
}

impl Stamps {
    /// A stamp that is missing, or earlier than the one before it, gives its stage no time.
    pub fn until(self, saved: Duration) -> Passage {
        let Self { began: mut last, ordered, written, recorded, durable } = self;
        Passage([ordered, written, recorded, durable, saved].map(|end| {
            let took = end.saturating_sub(last);
            last += took;
            took
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stages_add_up_even_if_some_were_passed_before_a_commit_came() {
        let [began, ordered, written, recorded, durable] = [5, 6, 0, 4, 9].map(Duration::from_secs);
        let stamps = Stamps { began, ordered, written, recorded, durable };
        let took = stamps.until(Duration::from_secs(11)).0.map(|it| it.as_secs());
        assert_eq!(took, [1, 0, 0, 3, 2]);
    }
}
