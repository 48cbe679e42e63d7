//! Counts time for a place whose store has ended, and so can age its backups no more.

use std::time::Duration;

use shardroot_store::format::{seal, unseal};
use shardroot_store::{Head, Info};

use crate::lease::{DIR, if_whole};
use crate::record::{Numbers, Record};
use crate::{Place, Result};

/// Notes for prunes how much time has passed since the last backup of `place`. `count` is given what
/// was noted so far, and must go by no wall clock. False if it has no backup.
pub fn note_time_since_end(
    place: &Place,
    count: impl FnOnce(Duration) -> Duration,
) -> Result<bool> {
    let numbers = Numbers::list(place)?;
    if numbers.kept.is_empty() {
        return Ok(false);
    }
    let last = Record::read(place, numbers.newest())?;
    let noted = time_since(place, &last)?;
    let note = (last.info, last.head, last.number, noted.max(count(noted)));
    place.put(&name(), seal(&note).into()).map(|()| true)
}

/// At least this long has passed since `last` was made.
pub(crate) fn time_since(place: &Place, last: &Record) -> Result<Duration> {
    let note = if_whole(place.get(&name()))?.and_then(|it| unseal::<(Info, Head, u64, _)>(&it));
    let fitting = note.filter(|it| (it.0, it.1, it.2) == (last.info, last.head, last.number));
    Ok(fitting.map_or(Duration::ZERO, |it| it.3))
}

fn name() -> String {
    format!("{DIR}/ended")
}
