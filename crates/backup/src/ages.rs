//! Notes how old each backup is at least, whatever any wall clock says. Prunes go by that.
//!
//! ```text
//! leases/ages = seal([Count])
//! ```
//!
//! The note has only statements that stay true once they are: *this backup is at least so old*.
//! Each backup adds the time that its store has seen pass since it last wrote them, and takes over
//! those of other copies as they stand. So writers need no turns: one that overwrites another, or
//! finds the note damaged, only delays a prune. Restores and recoveries change nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardroot_store::catalog::Stopwatch;
use shardroot_store::format::{seal, unseal};
use shardroot_store::observer::Snapshot;

use crate::encoding::{serialized, short_hash};
use crate::error::if_whole;
use crate::line;
use crate::owner::Owner;
use crate::record::{Numbers, Record};
use crate::{Place, Result};

const NOTE: &str = "leases/ages";
/// This many copies can take turns at a place, and all go on counting.
const COPIES: usize = 4;
/// An age that is left out of the note counts as less by at most this share of it.
const SPACING: u32 = 64;

/// The least ages of some backups, by their numbers and dates. A date tells a backup from one that
/// was given its number after the place had lost it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Ages(BTreeMap<(u64, u64), Duration>);

/// What one copy of a store last knew.
#[derive(Serialize, Deserialize)]
struct Count {
    copy: u64,
    /// The `ages` were true by then.
    at: Stopwatch,
    ages: Ages,
}

/// Lets the backups in `place` grow older by the time that the store of `snapshot` sees pass between
/// calls. It is for a place whose own store has ended. False if that has no backup.
pub fn age_backups(place: &Place, snapshot: &Snapshot) -> Result<bool> {
    let numbers = Numbers::list(place)?;
    let Some(&newest) = numbers.kept.last() else { return Ok(false) };
    note(place, &numbers, &Record::read(place, newest)?, snapshot, false).map(|()| true)
}

/// The same, once `newest` is complete. A copy that `takes_over` may be a clone of one that has counted,
/// and have run for longer.
pub(crate) fn note(
    place: &Place,
    numbers: &Numbers,
    newest: &Record,
    snapshot: &Snapshot,
    takes_over: bool,
) -> Result<()> {
    let Owner { directory, .. } = Owner::of(snapshot)?;
    let copy = short_hash(&serialized(&(line::copy_of(snapshot), directory)));
    let mut counts = read(place)?;
    // Only now, so that all which was read is from before.
    let now = snapshot.commit_ages().stopwatch();
    let mut ages = Ages([((newest.number, newest.time), Duration::ZERO)].into());
    for count in &counts {
        let is_own = count.copy == copy && !takes_over;
        let passed = if is_own { now.surely_since(count.at) } else { Duration::ZERO };
        for (&backup, age) in &count.ages.0 {
            let known = ages.0.entry(backup).or_default();
            *known = age.saturating_add(passed).max(*known);
        }
    }
    let oldest = numbers.kept.first().copied().unwrap_or(newest.number);
    ages.0.retain(|&(number, time), _| {
        (oldest..newest.number).contains(&number) || (number, time) == (newest.number, newest.time)
    });
    ages.thin();
    counts.retain(|count| count.copy != copy);
    counts.truncate(COPIES - 1);
    counts.insert(0, Count { copy, at: now.at_most(), ages });
    place.put(NOTE, seal(&counts).into())
}

/// The latest count is first, and has all that the others had.
fn read(place: &Place) -> Result<Vec<Count>> {
    Ok(if_whole(place.get(NOTE))?.and_then(|bytes| unseal(&bytes)).unwrap_or_default())
}

impl Ages {
    pub fn read(place: &Place) -> Result<Self> {
        Ok(read(place)?.into_iter().next().map(|count| count.ages).unwrap_or_default())
    }

    /// What is noted of `record` itself. It is also as old as any later one.
    pub fn of(&self, record: &Record) -> Duration {
        self.0.get(&(record.number, record.time)).copied().unwrap_or_default()
    }

    /// Leaves out each backup for which a later one can stand in, and will for all up to the next
    /// that stays. So the note grows only with the logarithm of their count.
    fn thin(&mut self) {
        let all = Vec::from_iter(std::mem::take(&mut self.0).into_iter().rev());
        let mut stand_in: Option<Duration> = None;
        for (at, &(backup, age)) in all.iter().enumerate() {
            let next = all.get(at + 1).map(|&(_, next)| next.max(age));
            let is_needless = stand_in.zip(next).is_some_and(|(later, next)| {
                age <= later || next.saturating_sub(later) <= later / SPACING
            });
            if !is_needless {
                self.0.insert(backup, age);
                stand_in = stand_in.max(Some(age));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thinned_note_is_small_and_nearly_exact() {
        const BACKUPS: u64 = 5000;
        let mut ages = Ages::default();
        for number in 1..=BACKUPS {
            ages.0.values_mut().for_each(|age| *age += Duration::from_secs(1));
            ages.0.insert((number, 0), Duration::ZERO);
            ages.thin();
        }
        assert!(ages.0.len() < 600, "{}", ages.0.len());
        for number in 1..=BACKUPS {
            let age = Duration::from_secs(BACKUPS - number);
            let noted = *ages.0.range((number, 0)..).next().unwrap().1;
            assert!(noted <= age && age - noted <= age / SPACING, "{number}: {noted:?}");
        }
    }
}
