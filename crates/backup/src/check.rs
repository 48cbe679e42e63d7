//! Lists a place's backups, and checks every byte of them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use rayon::prelude::*;
use shardroot_store::format::Label;
use shardroot_store::{Head, Seq};

use crate::encoding::micros;
use crate::layout::LEASES;
use crate::pack::{Chunk, PackId, Stock};
use crate::record::{History, Numbers, Record, between_prunes, newest_readable};
use crate::work::Meter;
use crate::{Covered, Error, Place, Result, Work};

/// A check gives up once prunes have this often removed every backup that it set out to read.
const STARTS: u32 = 2;

/// One backup.
#[derive(Clone, Debug)]
pub struct Listed {
    /// Its number.
    pub number: u64,
    /// What is there.
    pub state: State,
}

/// What a listing shows of a backup, without reading its packs.
#[derive(Clone, Debug)]
pub enum State {
    /// Its record is whole, and its packs are all there.
    Complete {
        /// Its root.
        head: Head,
        /// The store's epoch.
        epoch: u64,
        /// The partition that it is of, if it names one.
        partition: Option<u32>,
        /// Every root from here to `head` can be restored.
        from_seq: Seq,
        /// When it was made, in microseconds since 1970.
        time: u64,
        /// The size of the store's tables and logs.
        store_bytes: u64,
    },
    /// It is running, or was interrupted. It cannot be restored.
    Incomplete {
        /// What it has copied.
        bytes: u64,
    },
    /// Something that it needs is missing or wrong.
    Damaged(Damage),
}

/// An object that is missing or wrong.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage {
    /// Its name in the place.
    pub object: String,
    /// What is wrong with it.
    pub detail: String,
    /// The backups that need what is wrong.
    pub backups: BTreeSet<u64>,
}

/// What a check found.
#[derive(Clone, Debug)]
pub struct Checked {
    /// The backups with no damage.
    pub whole: Vec<u64>,
    /// Bytes read.
    pub bytes: u64,
    /// Each damaged object.
    pub damage: Vec<Damage>,
}

/// The backups in `place`, oldest first.
pub fn list(place: &Place) -> Result<Vec<Listed>> {
    between_prunes(place, |numbers| {
        let listed = list_once(place, numbers)?;
        let damaged = listed.iter().any(|backup| matches!(backup.state, State::Damaged(_)));
        Ok((listed, damaged))
    })
}

/// The partition that the newest readable backup in `place` is of, if there is one that names any.
pub fn label(place: &Place) -> Result<Option<Label>> {
    let numbers = Numbers::list(place)?;
    match newest_readable(place, &numbers)? {
        None if !numbers.kept.is_empty() => Ok(Record::read(place, numbers.newest())?.label()),
        newest => Ok(newest.and_then(|record| record.label())),
    }
}

fn list_once(place: &Place, numbers: &Numbers) -> Result<Vec<Listed>> {
    let stock = Stock::list(place)?;
    let state = |number| {
        let record = Record::read(place, number)?;
        let history = record.usable_history(&numbers.kept);
        stock.meets(&record.needs)?;
        stock.meets(&history.into_iter().flat_map(History::chunks).collect())?;
        let Record { head, time, store_bytes, info, .. } = record;
        let from_seq = record.first_seq(&numbers.kept);
        Ok(State::Complete {
            head,
            epoch: info.epoch,
            partition: record.label().map(|it| it.partition),
            from_seq,
            time,
            store_bytes,
        })
    };
    let mut listed = Vec::new();
    for &number in &numbers.kept {
        let state =
            state(number).or_else(|error| Damage::of(error, [number]).map(State::Damaged))?;
        listed.push(Listed { number, state });
    }
    let last_full = newest_readable(place, numbers)?.map_or(0, |newest| newest.last_full());
    let incomplete =
        |bytes| Listed { number: numbers.newest() + 1, state: State::Incomplete { bytes } };
    listed.extend(stock.pending(numbers.newest(), last_full).map(incomplete));
    Ok(listed)
}

/// For each pack, the chunks in use and the backups that use each.
type Uses = BTreeMap<PackId, HashMap<Chunk, Users>>;
/// Runs of backups' numbers. A chunk mostly has one, however many backups need it.
type Users = Vec<Range<u64>>;

/// Reads every pack that a backup needs, once, and checks all that is in it.
pub fn check(place: &Place, work: &Work) -> Result<Checked> {
    // After a prune it reads again only what looked damaged, and leaves out later backups, which
    // could come faster than it reads.
    let (mut sound, mut newest, mut starts) = (BTreeSet::new(), 0, 0);
    between_prunes(place, |numbers| {
        if numbers.kept.first().is_some_and(|&oldest| oldest > newest) {
            (newest, starts) = (numbers.newest(), starts + 1);
        }
        if starts > STARTS {
            return Err(Error::Invalid(format!(
                "the backups in {place} are pruned faster than this check reads them: raise --rate \
                 or --jobs, or keep them for longer"
            )));
        }
        let kept = numbers.kept.range(..=newest).copied().collect();
        let checked = check_once(place, &Numbers { kept, ..Numbers::default() }, &mut sound, work)?;
        let damaged = !checked.damage.is_empty();
        Ok((checked, damaged))
    })
}

/// Reads a share of the packs that the newest backup needs, and gives their damage. Every pack has
/// its turn once in each `cycle` of the clock, and these are the ones whose turn came `during` then.
pub fn read_back(
    place: &Place,
    during: Range<SystemTime>,
    cycle: Duration,
    work: &Work,
) -> Result<Vec<Damage>> {
    let Some(newest) = newest_readable(place, &Numbers::list(place)?)? else {
        return Ok(Vec::new());
    };
    let (from, to) = (micros(during.start), micros(during.end));
    let cycle = u64::try_from(cycle.as_micros()).unwrap_or(u64::MAX).max(1);
    let has_turn = |pack: &&PackId| {
        let (turn, start) = (pack.random % cycle, from % cycle);
        turn.checked_sub(start).unwrap_or_else(|| cycle - start + turn) < to.saturating_sub(from)
    };
    let (packs, no_uses) = (newest.needs.0.par_iter().map(|(pack, _)| pack), HashMap::new());
    let found: Vec<Vec<Damage>> = work.run_in_background(|meter| {
        packs.filter(has_turn).map(|&pack| check_pack(place, pack, &no_uses, meter)).collect()
    })?;
    let mut found =
        Vec::from_iter(found.into_iter().filter_map(|damage| damage.into_iter().next()));
    if !found.is_empty() {
        // A later backup and a prune may have done away with a pack meanwhile.
        let needs = newest_readable(place, &Numbers::list(place)?)?.unwrap_or(newest).needs;
        found
            .retain(|it| PackId::parse(&it.object).is_some_and(|pack| needs.0.contains_key(&pack)));
    }
    Ok(found)
}

/// Reads every pack that the next backup could rely on, and gives their damage.
pub(crate) fn damage_to_avoid(place: &Place, work: &Work) -> Result<Vec<Damage>> {
    let numbers = Numbers::list(place)?;
    let needs = newest_readable(place, &numbers)?.map(|it| it.needs).unwrap_or_default();
    let is_usable = |it: PackId| it.backup == numbers.newest() + 1 || needs.0.contains_key(&it);
    let (stock, no_uses) = (Stock::list_some(place, is_usable)?, HashMap::new());
    let found: Vec<Vec<Damage>> = work.run_in_background(|meter| {
        meter.expect(stock.0.values().sum());
        stock.0.par_iter().map(|(&pack, _)| check_pack(place, pack, &no_uses, meter)).collect()
    })?;
    Ok(found.into_iter().filter_map(|damage| damage.into_iter().next()).collect())
}

/// Checks the packs that are not known to be `sound`, and adds to those.
fn check_once(
    place: &Place,
    numbers: &Numbers,
    sound: &mut BTreeSet<PackId>,
    work: &Work,
) -> Result<Checked> {
    numbers.expect_some(place)?;
    let stock = Stock::list(place)?;
    let (mut uses, mut found) = (Uses::new(), Vec::new());
    for &number in &numbers.kept {
        if let Err(error) = note_uses(place, &stock, numbers, number, &mut uses) {
            found.push(Damage::of(error, [number])?);
        }
    }
    if let Some(newest) = newest_readable(place, numbers)?
        && let Err(error) = Covered::expect_none_after(place, &place.list(LEASES)?, &newest)
    {
        found.push(Damage::of(error, [newest.number + 1])?);
    }
    found.extend(place.bad_key_copies()?.into_iter().map(|object| Damage {
        object,
        detail: "this copy of the key is missing or wrong: a backup or a rekey mends it".into(),
        backups: BTreeSet::new(),
    }));
    let size = |uses: &Uses| uses.keys().filter_map(|pack| stock.0.get(pack)).sum();
    let bytes = size(&uses);
    uses.retain(|pack, _| !sound.contains(pack));
    // Once all of these backups are pruned, the rest of their packs do not matter.
    let are_gone = AtomicBool::new(false);
    let in_packs: BTreeMap<PackId, Vec<Damage>> = work.run_in_background(|meter| {
        meter.expect(size(&uses));
        let check = |(&pack, uses)| {
            let damage = check_pack(place, pack, uses, meter)?;
            if !damage.is_empty() && Numbers::list(place)?.kept.first() > numbers.kept.last() {
                are_gone.store(true, Ordering::Relaxed);
            }
            Ok((pack, damage))
        };
        uses.par_iter().filter(|_| !are_gone.load(Ordering::Relaxed)).map(check).collect()
    })?;
    sound.extend(in_packs.iter().filter(|(_, it)| it.is_empty()).map(|(pack, _)| pack));

    let mut damage: BTreeMap<String, Damage> = BTreeMap::new();
    for one in found.into_iter().chain(in_packs.into_values().flatten()) {
        damage.entry(one.object.clone()).or_insert(one.clone()).backups.extend(one.backups);
    }
    let harmed = |number: &u64| damage.values().any(|damage| damage.backups.contains(number));
    let whole = numbers.kept.iter().copied().filter(|number| !harmed(number)).collect();
    Ok(Checked { whole, bytes, damage: damage.into_values().collect() })
}

fn note_uses(
    place: &Place,
    stock: &Stock,
    numbers: &Numbers,
    number: u64,
    uses: &mut Uses,
) -> Result<()> {
    let record = Record::read(place, number)?;
    let contents = record.contents(place, stock)?;
    let history = record.usable_history(&numbers.kept).into_iter().flat_map(History::chunks);
    for chunk in record.description().chain(contents.chunks()).chain(history) {
        let users = uses.entry(chunk.pack).or_default().entry(*chunk).or_default();
        match users.last_mut() {
            Some(run) if run.end >= number => run.end = number + 1,
            _ => users.push(number..number + 1),
        }
    }
    Ok(())
}

fn check_pack(
    place: &Place,
    pack: PackId,
    uses: &HashMap<Chunk, Users>,
    meter: &Meter,
) -> Result<Vec<Damage>> {
    let bytes = match place.get(&pack.to_string()) {
        Ok(bytes) => bytes,
        Err(error) => {
            return Ok(vec![Damage::of(error, uses.values().flatten().cloned().flatten())?]);
        }
    };
    meter.count(bytes.len() as u64);
    let len = bytes.len() as u64;
    let slice = |range: Range<u64>| match range.end <= len {
        true => Ok(bytes.slice(range.start as usize..range.end as usize)),
        false => Err(Error::damaged(pack, format!("it ends at byte {len}"))),
    };
    // Damage that no backup needs is still a sign of a failing medium.
    let (listed, bad_list) = match pack.list_in(place, len, slice) {
        Ok(list) => (list.chunks, None),
        Err(error) => (Vec::new(), Some(Damage::of(error, []))),
    };
    let chunks = uses.keys().chain(listed.iter().filter(|chunk| !uses.contains_key(chunk)));
    let bad_chunks = chunks.filter_map(|chunk| {
        let error = slice(chunk.range()).and_then(|stored| chunk.unpack(place, stored)).err()?;
        Some(Damage::of(error, uses.get(chunk).into_iter().flatten().cloned().flatten()))
    });
    bad_chunks.chain(bad_list).collect()
}

impl Damage {
    /// A pack that is refused is named too, so that the others are still read. Any other error is
    /// passed on.
    fn of(error: Error, backups: impl IntoIterator<Item = u64>) -> Result<Self> {
        let (object, detail) = match error {
            Error::Damaged { object, detail } => (object, detail),
            Error::Refused { object, detail } if PackId::parse(&object).is_some() => {
                (object, format!("it cannot be read: {detail}"))
            }
            error => return Err(error),
        };
        Ok(Self { object, detail, backups: backups.into_iter().collect() })
    }
}
