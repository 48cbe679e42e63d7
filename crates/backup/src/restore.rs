//! Rebuilds a store: installs a backup's image, then replays history up to the root that is wanted.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rayon::prelude::*;
use shardroot_store::env::Env;
use shardroot_store::format::Label;
use shardroot_store::image::{self, Image, Piece, Staging};
use shardroot_store::observer::Snapshot;
use shardroot_store::{Head, Info, Options, Seq, Store};

use crate::error::unless_damaged;
use crate::fork::Forks;
use crate::layout::LEASES;
use crate::pack::{self, Chunk, PackId, Stock};
use crate::record::{self, Contents, History, Numbers, Record, newest_readable};
use crate::site::Site;
use crate::work::Meter;
use crate::{Covered, Error, Place, Result, Work};

/// Which root to restore. By default, the newest backup's.
#[derive(Clone, Copy, Debug, Default)]
pub struct Target {
    /// Looks only at this backup. Without it, only those in the newest backup's line count.
    pub backup: Option<u64>,
    /// The root at this `seq`, from the newest backup that covers it.
    pub seq: Option<Seq>,
}

/// A store that was restored, and is closed.
#[derive(Clone, Copy, Debug)]
pub struct Restored {
    /// Its root.
    pub head: Head,
    /// Its identity, with the new epoch.
    pub info: Info,
    /// The backup that covered the root.
    pub backup: u64,
    /// The partition that the backup was of, if it names one.
    pub partition: Option<u32>,
    /// A later backup that is running or was interrupted, and so could not be used.
    pub incomplete: Option<u64>,
}

/// What a restore would give.
#[derive(Clone, Copy, Debug)]
pub struct Found {
    /// The root.
    pub head: Head,
    /// The store that it is of.
    pub info: Info,
    /// The backup that covers it.
    pub backup: u64,
    /// When that was made.
    pub made: SystemTime,
    /// The partition that it was of, if it names one.
    pub label: Option<Label>,
}

impl Target {
    /// The root of the newest backup that `place` has, even if a later one has gone missing. `None`
    /// if it has no backup at all.
    pub fn last_left(place: &Place) -> Result<Option<Self>> {
        let newest = Numbers::list(place)?.kept.last().copied();
        Ok(newest.map(|number| Self { backup: Some(number), seq: None }))
    }

    /// Finds the root, and checks that its packs are there. `None` if `place` has no backup at all.
    pub fn find(self, place: &Place) -> Result<Option<Found>> {
        let numbers = Numbers::list(place)?;
        if numbers.kept.is_empty() {
            return Ok(None);
        }
        let stock = Stock::list(place)?;
        let Route { head, covering, base, .. } = Route::find(place, &numbers, &stock, self)?;
        base.iter().try_for_each(|base| stock.meets(&base.needs))?;
        let made = UNIX_EPOCH + Duration::from_micros(covering.time);
        let (info, backup, label) = (covering.info, covering.number, covering.label());
        Ok(Some(Found { head, info, backup, made, label }))
    }
}

/// The way to a root: an image, and the history after it.
pub(crate) struct Route {
    pub head: Head,
    /// The backup that covers the root.
    pub covering: Record,
    /// With none, the route starts from the empty store.
    pub base: Option<Record>,
    pub history: Option<History>,
}

/// Rebuilds a store in `dir`, which must be missing or empty, and checks every file and the root.
/// If it is interrupted, `dir` holds no store, and running it again reuses the files that came.
pub fn restore(place: &Place, target: Target, dir: &Path, work: &Work) -> Result<Restored> {
    let is_built = Site::inspect(dir)?;
    let numbers = Numbers::list(place)?;
    numbers.expect_some(place)?;
    let stock = Stock::list(place)?;
    let route = Route::find(place, &numbers, &stock, target)?;
    let last_full = match route.covering.number == numbers.newest() {
        true => route.covering.last_full(),
        false => newest_readable(place, &numbers)?.map_or(0, |newest| newest.last_full()),
    };
    let info = match is_built {
        true => route.clear_up(dir)?,
        false => route.build(place, &stock, (dir, target.seq.is_some()), work)?,
    };
    Ok(Restored {
        head: route.head,
        info,
        backup: route.covering.number,
        partition: route.covering.label().map(|it| it.partition),
        incomplete: stock.pending(numbers.newest(), last_full).map(|_| numbers.newest() + 1),
    })
}

impl Route {
    /// Builds the store in `dir`, and gives its identity.
    fn build(
        &self,
        place: &Place,
        stock: &Stock,
        (dir, is_chosen): (&Path, bool),
        work: &Work,
    ) -> Result<Info> {
        let &Self { head, ref covering, ref base, ref history } = self;
        let contents = match base {
            Some(base) => stock.meets(&base.needs).and_then(|()| base.contents(place, stock))?,
            None => Contents { image: Image::empty(covering.info), blobs: BTreeMap::new() },
        };
        let site = Site::claim(dir)?;
        let options = Options { memory: work.memory, ..Options::default() };
        let env = site.env();
        // Without that image the replayed commits count as new, which only delays their expiry.
        let later = history.as_ref().map(|_| covering.contents(place, stock).map(|it| it.image));
        // History has no compactions, so a replay brings back what those have removed from the files.
        let erased = match &later {
            Some(Ok(later)) => later.compacted_since(contents.image.index()).collect(),
            Some(Err(_)) => (0..covering.info.shards).collect(),
            None => BTreeSet::new(),
        };
        work.run(|meter| {
            let runs = history.iter().flat_map(|history| history.runs_to(head.seq));
            meter.expect(runs.map(|(_, chunk)| chunk.len).sum());
            install(place, &contents, &env, meter)?;
            let Some(history) = history else { return Ok(()) };
            let ages = later.iter().flatten().map(|it| it.ages(&*env.clock)).next();
            history.replay(place, &env, (head, &ages.unwrap_or_default()), meter, options.clone())
        })?;
        let is_timed = contents.image.times().0 > 0 || history.is_some();
        image::start_epoch_at(&env, if is_timed { self.latest_clock(place, stock)? } else { 0 })?;

        // This also clears away what the steps above left behind.
        let store = Store::open_in(env, options)?;
        let (found, info) = (store.head(), store.info());
        if !erased.is_empty() {
            store.owe_compaction(&erased)?;
        }
        store.close()?;
        if found != head {
            let detail = format!("it leads to root {} and not to {}", found.root, head.root);
            return Err(Error::damaged(record::name(covering.number), detail));
        }
        site.finish(covering.label(), is_chosen)?;
        Ok(info)
    }

    /// The latest time that any backup shows the partition's clock to have reached since its root. Timers
    /// count on to that, so a key that has expired stays gone.
    pub fn latest_clock(&self, place: &Place, stock: &Stock) -> Result<u64> {
        /// The root needs none of these objects, so one that is archived must not stop its restore.
        fn if_readable<T>(result: Result<T>) -> Result<Option<T>> {
            match result {
                Err(Error::Refused { .. }) => Ok(None),
                result => unless_damaged(result),
            }
        }
        let clock = |it: &Record| {
            Ok::<_, Error>(if_readable(it.contents(place, stock))?.map(|it| it.image.times().0))
        };
        let (numbers, mut newest) = (Numbers::list(place)?, None);
        for &number in numbers.kept.range(self.covering.number..).rev() {
            let Some(record) = if_readable(Record::read(place, number))? else { continue };
            let continues = record.continues(&self.covering);
            if record.info.id != self.covering.info.id || (!continues && newest.is_some()) {
                continue;
            }
            match clock(&record)? {
                // A later epoch may go back to another than this one, so dates bound what it adds.
                Some(own) if continues => {
                    let later = |(clock, time): (u64, u64)| {
                        clock.min(own + time.saturating_sub(record.time))
                    };
                    // A quiet or retired partition makes no backup, but its last one grows older.
                    let ages = if_readable(crate::ages::Ages::read(place))?.unwrap_or_default();
                    let age = ages.of(&record).as_micros() as u64;
                    let aged = if own == 0 { 0 } else { own.saturating_add(age) };
                    return Ok(newest.map_or(own, later).max(aged));
                }
                found => newest = newest.or(found.map(|it| (it, record.time))),
            }
        }
        Ok(0)
    }

    /// Ends a restore that was interrupted once its store was whole, if that has this root.
    fn clear_up(&self, dir: &Path) -> Result<Info> {
        let built = Snapshot::durable(Env::os(dir), Default::default())?;
        if (built.head(), built.info().id) != (self.head, self.covering.info.id) {
            return Err(Error::Invalid(format!(
                "{} has a store already, at seq {}: restore into a new or empty directory",
                dir.display(),
                built.head().seq
            )));
        }
        Site::lock(dir)?.clear_up().map(|()| built.info())
    }

    /// A record that cannot be read is an error: to pass over it could give another epoch's root.
    pub fn find(place: &Place, numbers: &Numbers, stock: &Stock, target: Target) -> Result<Route> {
        let notes = if target.backup.is_none() { place.list(LEASES)? } else { Vec::new() };
        Forks::of(&notes).expect_settled(place)?;
        let candidates = numbers.kept.iter().rev();
        let (mut covered, mut newest) = (Vec::new(), None);
        for &number in candidates.filter(|&&number| target.backup.is_none_or(|it| it == number)) {
            let covering = Record::read(place, number)?;
            // Within an epoch, a missing backup has the same commit for each earlier `seq`.
            let is_same_epoch = || {
                let later = Covered::leased_after(place, &notes, &covering)?;
                Ok::<_, Error>(later.is_some_and(|it| it.info == covering.info))
            };
            if target.backup.is_none()
                && newest.is_none()
                && !(target.seq.is_some() && is_same_epoch()?)
            {
                Covered::expect_none_after(place, &notes, &covering)?;
            }
            let (end, seq) = (covering.head, target.seq.unwrap_or(covering.head.seq));
            let history = covering.usable_history(&numbers.kept).cloned();
            let start = covering.first_seq(&numbers.kept);
            let is_current = covering.continues(newest.get_or_insert_with(|| covering.clone()));
            match ((start..=end.seq).contains(&seq), is_current) {
                (true, true) => return Self::through(place, stock, covering, history, seq),
                (true, false) => {
                    return Err(Error::Invalid(format!(
                        "only an earlier epoch or owner has a backup of seq {seq}, and the store may since \
                         have given that seq to another commit: to restore it anyway, add \
                         --backup {number}"
                    )));
                }
                (false, true) => match covered.last_mut() {
                    Some((later_start, _)) if *later_start == end.seq => *later_start = start,
                    _ => covered.push((start, end.seq)),
                },
                (false, false) => {}
            }
        }
        let spans: Vec<String> = covered.iter().rev().map(|(a, b)| format!("{a} to {b}")).collect();
        Err(Error::Invalid(match (target.seq, target.backup) {
            (Some(seq), _) if !spans.is_empty() => {
                format!("no backup covers seq {seq}: choose from {}", spans.join(", "))
            }
            (_, backup) => format!(
                "{place} has no complete backup {}: see backup list",
                backup.unwrap_or_default()
            ),
        }))
    }

    /// The way to `seq`, which `covering` and its `history` cover.
    fn through(
        place: &Place,
        stock: &Stock,
        covering: Record,
        history: Option<History>,
        seq: Seq,
    ) -> Result<Route> {
        let Some(history) = history.filter(|_| seq < covering.head.seq) else {
            let (head, base) = (covering.head, Some(covering.clone()));
            return Ok(Route { head, covering, base, history: None });
        };
        let base = history.base.map(|number| Record::read(place, number)).transpose()?;
        if seq == history.base_seq {
            let head =
                base.as_ref().map_or_else(|| Image::empty(covering.info).head(), |it| it.head);
            return Ok(Route { head, covering, base, history: None });
        }
        stock.meets(&history.runs_to(seq).iter().map(|(_, chunk)| chunk).collect())?;
        let head = history.root_at(place, seq, covering.info.shards)?;
        Ok(Route { head, covering, base, history: Some(history) })
    }
}

/// Reads each pack that has something lacking once, and installs the image.
pub(crate) fn install(place: &Place, contents: &Contents, env: &Env, meter: &Meter) -> Result<()> {
    let staging = Staging::begin(env, contents.image.clone(), &[])?;
    let mut packs: Vec<Vec<(Chunk, Piece)>> = Vec::new();
    // In the order of the blobs, so that few files are half-written at a time.
    let mut places: BTreeMap<PackId, usize> = BTreeMap::new();
    for lacking in staging.lacking() {
        meter.expect(lacking.len);
        let mut offset = 0;
        for &chunk in &contents.blobs[&(lacking.shard, lacking.blob)].chunks {
            let at = *places.entry(chunk.pack).or_insert(packs.len());
            packs.resize_with(packs.len().max(at + 1), Vec::new);
            packs[at].push((chunk, Piece { offset, len: chunk.len, ..lacking }));
            offset += chunk.len;
        }
    }
    packs.iter().par_bridge().try_for_each(|members| {
        let chunks: Vec<Chunk> = members.iter().map(|&(chunk, _)| chunk).collect();
        let read = pack::read(place, &chunks)?;
        meter.count(chunks.iter().map(|chunk| chunk.len).sum());
        // Each file that a piece completes is synced, so a pack of small ones needs every thread.
        let pieces = members.par_iter().zip(read);
        Ok::<_, Error>(pieces.try_for_each(|((_, piece), bytes)| staging.put_piece(piece, &bytes))?)
    })?;
    Ok(staging.install()?)
}
