//! How old a range's versions are, wherever they were written.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardroot_types::Seq;

use crate::records::Saved;

/// Ages are sampled this far apart, as a share of the age. So a move may take that much off one.
const STEPS: u32 = 128;

/// For some ages, the last `seq` that has at least that one. Ages rise, and `seq`s fall.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ages(Vec<(Duration, Seq)>);

impl Ages {
    /// Those of a store's own commits.
    pub fn sample(seq_older_than: impl Fn(Duration) -> Seq) -> Self {
        let next = |age: &Duration| age.checked_add((*age / STEPS).max(Duration::from_secs(1) / 4));
        let ages = std::iter::successors(Some(Duration::ZERO), next);
        let mut all = Self::default();
        ages.map(|age| (age, seq_older_than(age)))
            .take_while(|it| it.1 > 0)
            .for_each(|it| all.push(it));
        all
    }

    /// Those of a copy in this store. What it `came` with has aged as much as its take has.
    pub fn of_copy(self, came: Option<&Saved<Ages>>) -> Self {
        let Some(Saved { value: earlier, version: take }) = came else { return self };
        let (since, mut all) = (self.of(*take), Self::default());
        self.0.into_iter().filter(|(_, seq)| seq >= take).for_each(|it| all.push(it));
        earlier.0.iter().for_each(|&(age, seq)| all.push((age + since, seq)));
        all
    }

    /// The least age of `version`.
    pub fn of(&self, version: Seq) -> Duration {
        let older = &self.0[..self.0.partition_point(|&(_, seq)| seq >= version)];
        older.last().map_or(Duration::ZERO, |&(age, _)| age)
    }

    /// A `seq` up to which all versions are at least `age` old.
    pub fn seq_older_than(&self, age: Duration) -> Seq {
        self.0.iter().find(|it| it.0 >= age).map_or(0, |&(_, seq)| seq)
    }

    fn push(&mut self, (age, seq): (Duration, Seq)) {
        while self.0.pop_if(|last| last.1 <= seq).is_some() {}
        self.0.push((age, seq));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moved_version_has_the_age_that_it_came_with_and_its_takes() {
        let at = |now: u64, pace: u64| Ages::sample(|age| now.saturating_sub(age.as_secs()) * pace);
        // The source wrote 10 a second for 20 s. The target, which writes 100, took over 5 s ago.
        let came = Saved { value: at(20, 10), version: 99_500 };
        let ages = at(1000, 100).of_copy(Some(&came));
        let seconds = [1, 100, 200, 99_500, 99_900, 100_001].map(|seq| ages.of(seq).as_secs());
        assert_eq!(seconds, [25, 16, 6, 5, 1, 0]);
        assert_eq!(
            [0, 3, 16, 30].map(|it| ages.seq_older_than(Duration::from_secs(it))),
            [100_000, 99_700, 100, 0]
        );
    }
}
