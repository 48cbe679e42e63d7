//! Removes old backups, and the packs that no other backup needs.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::ages::Ages;
use crate::layout::{PACKS, RECORDS};
use crate::pack::{PackId, Stock};
use crate::record::{self, Numbers, PRUNED, Record, between_prunes};
use crate::{Error, Place, Result, fork};

/// A pruned backup's number stays taken until this many later backups are complete.
const NUMBERS_HELD: u64 = 100;

/// Which backups a prune keeps: those that either rule names.
#[derive(Clone, Copy, Debug)]
pub struct Keep {
    /// This many of the newest.
    pub last: NonZeroU64,
    /// Those made this recently, and the one before them, from which their history starts. A backup
    /// is older than this only if its date says so, and later backups have seen that much time pass.
    pub within: Option<Duration>,
}

/// What a prune removed, or would.
#[derive(Clone, Debug)]
pub struct Pruned {
    /// The backups that are gone.
    pub removed: Vec<u64>,
    /// The backups that are left.
    pub kept: Vec<u64>,
    /// Bytes of packs removed.
    pub bytes_freed: u64,
}

/// Removes every backup older than those to `keep`. It may run beside a backup or another prune,
/// and may be interrupted. With `dry_run` it changes nothing.
pub fn prune(place: &Place, keep: Keep, dry_run: bool) -> Result<Pruned> {
    between_prunes(place, |numbers| {
        let pruned = prune_once(place, numbers, keep, dry_run);
        let saw_damage = matches!(pruned, Err(Error::Damaged { .. }));
        Ok((pruned, saw_damage))
    })?
}

fn prune_once(place: &Place, numbers: &Numbers, keep: Keep, dry_run: bool) -> Result<Pruned> {
    numbers.expect_some(place)?;
    fork::expect_no_fork(place)?;
    let newest = numbers.newest();
    let stock = Stock::list(place)?;
    let latest = Record::read(place, newest)?;
    let (kept, needed) = to_keep(place, numbers, &latest, keep)?;
    let removed: Vec<u64> = numbers.kept.difference(&kept).copied().collect();
    if !removed.is_empty() {
        // Never give up an older backup for one that is already seen to be broken.
        stock.meets(&latest.needs)?;
    }

    let last_full = latest.last_full();
    let unneeded = |pack: &PackId| !pack.is_pending(newest, last_full) && !needed.contains(pack);
    let (packs, sizes): (Vec<String>, Vec<u64>) = stock
        .0
        .iter()
        .filter(|(id, _)| unneeded(id))
        .map(|(id, len)| (id.to_string(), len))
        .unzip();

    if !dry_run {
        // Keys that may not delete can still overwrite a record. No backup has the number 0.
        place.remove(vec![record::name(0)])?;
        // A listing hides a pack that is refused. One that the oldest needs too is no reason to keep it.
        let is_later = |pack: &&PackId| removed.first().is_some_and(|&oldest| pack.backup > oldest);
        let later = latest.needs.0.keys().filter(is_later).map(PackId::to_string);
        place.expect_readable(&Vec::from_iter(later))?;
        // The backups that are kept must be durable before any other is given up.
        place.sync_records()?;
        // Records first, and durably, so that no crash leaves one without its packs.
        removed.iter().try_for_each(|&number| place.shrink(&record::name(number), PRUNED))?;
        place.remove(packs)?;
        fork::prune(place, *kept.first().expect("the newest is kept"))?;
        let long_gone = numbers.pruned.range(..newest.saturating_sub(NUMBERS_HELD));
        place.remove(long_gone.copied().map(record::name).collect())?;
        place.remove_drafts(PACKS, |name| PackId::parse(name).is_some_and(|id| unneeded(&id)))?;
        place.remove_drafts(RECORDS, |name| record::number_of(name).is_some_and(|n| n < newest))?;
    }
    Ok(Pruned { removed, kept: kept.into_iter().collect(), bytes_freed: sizes.iter().sum() })
}

/// The backups to keep, and the packs that they need. A record that cannot be read is an error, since
/// its packs are then unknown. Each names all packs of a store, so only one is held at a time.
fn to_keep(
    place: &Place,
    numbers: &Numbers,
    newest: &Record,
    keep: Keep,
) -> Result<(BTreeSet<u64>, BTreeSet<PackId>)> {
    let ages =
        keep.within.map(|within| Ok::<_, Error>((within, Ages::read(place)?))).transpose()?;
    // A backup is at least as old as any later one. Dates come from clocks that may be wrong, so they
    // can only keep one, and not even that if they have yet to come.
    let mut counted = Duration::ZERO;
    let mut is_recent = |record: &Record| {
        let made = UNIX_EPOCH + Duration::from_micros(record.time);
        let dated = SystemTime::now().duration_since(made).unwrap_or(Duration::MAX);
        ages.as_ref().is_some_and(|(within, ages)| {
            counted = counted.max(ages.of(record));
            dated.min(counted) < *within
        })
    };
    let (mut kept, mut needed) = (BTreeSet::new(), BTreeSet::new());
    // The packs of each history, by the backup that it starts from.
    let mut histories: BTreeMap<Option<u64>, BTreeSet<PackId>> = BTreeMap::new();
    for &number in numbers.kept.iter().rev() {
        let record = if number == newest.number { newest } else { &Record::read(place, number)? };
        kept.insert(number);
        needed.extend(record.needs.0.keys());
        if let Some(history) = &record.history {
            histories.entry(history.base).or_default().extend(history.chunks().map(|it| it.pack));
        }
        if !is_recent(record) && kept.len() as u64 >= keep.last.get() {
            break;
        }
    }
    histories.retain(|base, _| base.is_none_or(|base| kept.contains(&base)));
    needed.extend(histories.into_values().flatten());
    Ok((kept, needed))
}
