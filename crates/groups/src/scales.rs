//! Weighs a store's ranges.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use shardroot_store::{DEEDS_SHARD, Error, Result, Store};

use crate::edits::new_copy;
use crate::keys::{self, Copy};
use crate::records::ages_key;
use crate::{Positions, Spread, Weight, Weights};

/// So many keys of a copy are looked at.
const SAMPLES: u64 = 256;

/// Keeps the spreads that are in use, each by its copy's number and with the size that it had then.
#[derive(Default)]
pub(crate) struct Scales(Mutex<BTreeMap<(u64, u32), (u64, Spread)>>);

impl Scales {
    /// Ranges over `large` bytes come with their spreads, as do those with over an eighth of the store.
    pub fn weigh(&self, store: &Store, rest: Duration, large: u64) -> Result<Weights> {
        let survey = crate::Host::survey(store)?;
        let large = large.min(store.bytes_in(0..store.shards()) / 8);
        let (mut known, rested) = (std::mem::take(&mut *self.0.lock()), store.seq_older_than(rest));
        let mut ranges = Vec::new();
        for deed in survey.deeds() {
            let (copy, positions) = (deed.value.copy, deed.value.positions.clone());
            let (key, mut bytes) =
                ((store.fence(), copy.number), store.bytes_in(copy.all_shards()));
            let (known, mut spread) = (known.remove(&key), None);
            // What was dropped takes room until it is compacted.
            let others = Positions::all().without(&positions);
            let is_shared = survey.parts.iter().any(|it| it.value.copy == copy && it != deed)
                || known.as_ref().is_some_and(|(_, spread)| spread.of(&others) > 0.0);
            let found = match known.filter(|it| it.0.abs_diff(bytes) <= bytes / 16) {
                _ if !is_shared && bytes <= large => None,
                None => match spread_of(store, copy) {
                    // It counts whole, so that the other ranges can still move.
                    Err(Error::Damaged { .. }) => None,
                    found => Some((bytes, found?)),
                },
                known => known,
            };
            if let Some((then, mut found)) = found {
                self.0.lock().insert(key, (then, found.clone()));
                found.scale(bytes as f64 / then.max(1) as f64);
                bytes = found.of(&positions) as u64;
                spread = (bytes > large).then_some(found);
            }
            let taken = store.get(DEEDS_SHARD, ages_key(copy))?;
            let (tenure, is_rested) = (deed.version, taken.is_none_or(|it| it.version <= rested));
            ranges.push(Weight {
                positions,
                tenure,
                shards: copy.shards,
                bytes,
                spread,
                is_rested,
            });
        }
        let used: u32 = ranges.iter().map(|range| range.shards).sum();
        let idle = survey.parts.iter().filter(|it| it.tenure().is_some()).map(|it| &it.value);
        Ok(Weights {
            ranges,
            load: Spread::default(),
            free_bytes: store.room_for_puts(),
            most_shards: new_copy(&survey, store.shards(), &crate::Host::damaged(store), u32::MAX)
                .map_or(0, |it| it.shards),
            lacks_shards: 8 * used > 7 * store.shards(),
            incoming: survey.incoming().map(|(_, booked)| booked.clone()),
            idle: idle.filter(|part| !survey.serves(part)).map(|part| &part.positions).collect(),
            is_held: !survey.unsettled().is_empty(),
            retirement: survey.retirement.map(|it| (it.value, it.version)),
            expired: store.seq_older_than(store.history_age()),
        })
    }
}

/// Where the bytes in the shards of `copy` lie. Those that an earlier copy has left there do not count.
pub(crate) fn spread_of(store: &Store, copy: Copy) -> Result<Spread> {
    let (bytes, mut spread) = (store.bytes_in(copy.all_shards()), Spread::default());
    let sample = store.sample_keys(copy.all_shards(), bytes.div_ceil(SAMPLES).max(1))?;
    let own = sample.iter().filter_map(|key| keys::split(key)).filter(|it| it.0 == copy.number);
    own.for_each(|(_, stored)| spread.add(stored.position, bytes as f64 / sample.len() as f64));
    Ok(spread)
}
