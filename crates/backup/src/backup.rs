//! Makes a backup: copies what the place lacks, then writes the record.

use shardroot_store::image::{Image, Source};
use shardroot_store::observer::{Observer, Snapshot};
use shardroot_store::{self as store, Head};

use crate::copier::Copier;
use crate::held::{Held, Unfinished};
use crate::latest::{Latest, Look};
use crate::line::{self, Owner};
use crate::pack::{Needs, Packer, Stock};
use crate::record::{self, History, Numbers, Record};
use crate::{Error, Place, Result, Work, history};

/// A backup gives up after this many pins in a row that left it no nearer its end.
const PATIENCE: u32 = 3;

/// What a backup copies.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scope {
    /// Copies everything anew, and relies on no earlier backup.
    pub full: bool,
    /// Leaves out the commits since the last backup, so only the backup's own root can be restored.
    pub skip_history: bool,
    /// Goes on though the place's backups are of another copy of the store, or of another history.
    /// From then on a restore gives this one, and the other is refused.
    pub take_over: bool,
}

/// A backup that is complete and durable.
#[derive(Clone, Copy, Debug)]
pub struct Made {
    /// Its number in the place.
    pub number: u64,
    /// Its root.
    pub head: Head,
    /// Bytes written to the place. 0 if the newest backup was of this root already.
    pub bytes_copied: u64,
    /// Every root from here to `head` can be restored.
    pub from_seq: u64,
}

/// What one pin's work hands on to the next.
#[derive(Default)]
struct Progress {
    unfinished: Unfinished,
    /// The commits copied so far, and the image that they lead to. The node may have dropped them.
    history: Option<(History, Image)>,
    /// Bytes of the store that the last pin began without.
    lacking: u64,
}

/// Backs up the root of `snapshot`. If the node ends that pin first, it goes on with a later root.
/// If it is interrupted, the next one reuses what it copied.
///
/// If the commits since the last backup are wanted and gone, the backup is made all the same, and
/// the result is [`Error::Gap`].
pub fn backup(snapshot: Snapshot, place: &Place, scope: Scope, work: &Work) -> Result<Made> {
    let (env, may_be_stale) = (snapshot.env().clone(), snapshot.status().stale.is_some());
    let look = || {
        let next = Observer::open_in(env.clone(), Default::default())?.snapshot()?;
        let will_do = may_be_stale || next.status().stale.is_none();
        will_do.then(|| Latest::observed(next)).transpose()
    };
    backup_latest(Latest::observed(snapshot)?, &look, place, scope, work)
}

/// As [`backup`], for the process that has the store open, which knows more than an observer does.
/// `look` gives the later roots.
pub fn backup_latest(
    mut latest: Latest,
    look: Look,
    place: &Place,
    scope: Scope,
    work: &Work,
) -> Result<Made> {
    let (mut progress, mut least_lacking, mut in_vain) = (Progress::default(), u64::MAX, 0);
    loop {
        let lost = match under_pin(&latest, place, scope, work, &mut progress) {
            Err(lost @ Error::Store(store::Error::Unavailable(_))) => lost,
            result => return result,
        };
        in_vain = if progress.lacking < least_lacking { 0 } else { in_vain + 1 };
        least_lacking = least_lacking.min(progress.lacking);
        if in_vain == PATIENCE {
            return Err(lost);
        }
        latest = latest.successor(look)?.ok_or(lost)?;
        let seq = latest.snapshot.head().seq;
        tracing::info!(seq, "the node ended the pin: going on at a later root");
    }
}

fn under_pin(
    &Latest { ref snapshot, current_at }: &Latest,
    place: &Place,
    scope: Scope,
    work: &Work,
    progress: &mut Progress,
) -> Result<Made> {
    let owner = Owner::of(snapshot)?;
    let snapshot = snapshot.in_background()?;
    let source = Source::new(snapshot.clone());
    let (image, numbers) = (source.image(), Numbers::list(place)?);
    let number = numbers.newest() + 1;
    let last = newest_readable(place, &numbers)?;
    let stock = Stock::list(place)?;
    // A prune may take any backup but the newest, at any time.
    let parent = match last.as_ref().filter(|last| last.number == numbers.newest()) {
        Some(record) => unless_damaged(record.contents(place, &stock))?.map(|it| (record, it)),
        None => None,
    };
    let line = match &last {
        Some(last) => {
            let image = parent.as_ref().map(|(_, contents)| &contents.image);
            line::continued(place, (last, image), (&snapshot, &owner), scope.take_over)?
        }
        None => None,
    };
    // Another line has tables to share, but its history leads elsewhere.
    let base = parent.as_ref().map(|&(record, _)| record).filter(|_| line.is_some());
    let is_repeat = |base: &&Record| {
        let same_owner = base.owner == Some(owner) || !scope.take_over;
        base.head == image.head() && base.label() == owner.label && same_owner && !scope.full
    };
    if let Some(same) = base.filter(is_repeat)
        && unless_damaged(stock.meets(&same.needs))?.is_some()
    {
        place.sync_records()?;
        return Ok(Made::of(same, &numbers, 0));
    }

    work.run_in_background(|meter| {
        let mut held = Held::default();
        if !scope.full {
            parent.iter().for_each(|(record, contents)| held.add_backup(&stock, record, contents));
        }
        held.add_lists(progress.unfinished.read(place, &stock, number, scope.full)?);
        let packer = Packer::new(place, &snapshot, number, held.chunks.values().copied());
        let copier = Copier { source: &source, packer: &packer, meter, held: &held };
        progress.lacking = copier.lacking();
        meter.expect(progress.lacking);
        let base = base.map(|record| (record.number, record.head.seq));
        let mut copy = || {
            // History first, since the node drops it as it ages.
            let earlier = progress.history.as_ref();
            let history = (!scope.skip_history)
                .then(|| history::copy(&snapshot, base, earlier, &packer, meter))
                .transpose()?;
            if let Some(Ok(history)) = &history {
                progress.history = Some((history.clone(), image.clone()));
            }
            Ok((history, copier.blobs()?))
        };
        let (history, (stored, store_bytes)) = match copy() {
            // What was read is kept for the next pin.
            Err(lost @ Error::Store(store::Error::Unavailable(_))) => {
                return packer.finish().and(Err(lost));
            }
            copied => copied?,
        };
        let mut record = Record {
            version: store::format::VERSION,
            number,
            info: image.info(),
            head: image.head(),
            time: snapshot.env().clock.wall_micros(),
            current_at,
            line: line.unwrap_or(number),
            owner: Some(owner),
            store_bytes,
            image: record::store_image(&packer, image)?,
            index: record::store_index(&packer, &stored)?,
            needs: Needs::default(),
            history: history.clone().and_then(Result::ok),
        };
        let blob_chunks = stored.iter().flat_map(|blob| &blob.chunks);
        record.needs = record.description().chain(blob_chunks).collect();
        let copied = packer.finish()? + publish(place, &record)?;
        let made = Made::of(&record, &numbers, copied);
        let after = last.as_ref().filter(|_| line.is_some()).map(|last| last.head.seq);
        match (after.filter(|&after| after < made.head.seq), history) {
            (Some(after), Some(Err(why))) => Err(Error::Gap { made: made.into(), after, why }),
            _ => Ok(made),
        }
    })
}

impl Made {
    fn of(record: &Record, numbers: &Numbers, bytes_copied: u64) -> Self {
        let from_seq = record.first_seq(&numbers.kept);
        Self { number: record.number, head: record.head, bytes_copied, from_seq }
    }
}

pub(crate) fn newest_readable(place: &Place, numbers: &Numbers) -> Result<Option<Record>> {
    let mut records = numbers.kept.iter().rev().map(|&number| Record::read(place, number));
    records.find_map(|record| unless_damaged(record).transpose()).transpose()
}

/// Damage in the place only means that less can be reused.
pub(crate) fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    if let Err(Error::Damaged { object, detail }) = &result {
        tracing::warn!("{object} is damaged ({detail}), so this backup does not rely on it");
        return Ok(None);
    }
    result.map(Some)
}

/// Gives the record's length.
fn publish(place: &Place, record: &Record) -> Result<u64> {
    let (bytes, stock) = (record.encode(), Stock::list(place)?);
    // Asking first covers a number that was taken so long ago that a prune has freed it again.
    if Numbers::list(place)?.newest() < record.number {
        // In hours, a volume can be unmounted, or a bucket's own rules can expire packs.
        stock.meets(&record.needs)?;
        stock.meets(&record.history.iter().flat_map(History::chunks).collect())?;
        if place.put_new(&record::name(record.number), bytes.clone())? {
            return Ok(bytes.len() as u64);
        }
    }
    Err(Error::Invalid(format!("another backup to {place} finished first: run this one again")))
}
