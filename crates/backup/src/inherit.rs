//! Finds where a new line of backups branches from an earlier one.
//!
//! A store that was restored or recovered has no history from its start. Its first backup can still
//! cover every root since, by starting from a backup that the store is seen to have passed through.

use shardroot_store::format::entry::put_bytes;
use shardroot_store::image::Image;
use shardroot_store::observer::Snapshot;
use shardroot_store::{Bytes, Seq};

use crate::error::unless_damaged;
use crate::history::{self, read_run};
use crate::pack::{Class, Packer, Stock};
use crate::record::{History, Numbers, Record};
use crate::{Place, Result};

/// What leads from a kept backup into the history that `snapshot` has, if anything does. It copies
/// only a history that it is given a packer for, since that may have values that were purged since.
pub fn history<'a>(
    place: &Place,
    numbers: &Numbers,
    stock: &Stock,
    snapshot: &Snapshot,
    packer_for: impl Fn(&History) -> Option<&'a Packer<'a>>,
) -> Result<Option<History>> {
    let (info, own) = (snapshot.info(), history::start(snapshot)?..snapshot.head().seq);
    if own.start == 0 || own.is_empty() {
        return Ok(None);
    }
    let through = |record: Record| {
        if own.contains(&record.head.seq) {
            let image = record.contents(place, stock)?.image;
            let next = history::batch_after(snapshot, record.head.seq)?;
            if next.is_some_and(|batch| image.is_followed_by(&batch)) {
                return Ok(Some(History::after(Some(&record))));
            }
        }
        match record.usable_history(&numbers.kept).and_then(|it| Some((it, packer_for(it)?))) {
            Some((theirs, packer))
                if (theirs.base_seq + 1..record.head.seq).contains(&own.start) =>
            {
                branch(place, stock, snapshot, theirs, own.start, packer)
            }
            _ => Ok(None),
        }
    };
    for &number in numbers.kept.iter().rev() {
        let record = unless_damaged(Record::read(place, number))?;
        if let Some(record) = record.filter(|record| record.info.id == info.id)
            && let Some(Some(found)) = unless_damaged(through(record))?
        {
            return Ok(Some(found));
        }
    }
    Ok(None)
}

/// A copy of `theirs` up to `seq`, if the store's own history goes on from there. It is a copy,
/// since a prune may remove any pack that the newest backup does not need.
fn branch(
    place: &Place,
    stock: &Stock,
    snapshot: &Snapshot,
    theirs: &History,
    seq: Seq,
    packer: &Packer,
) -> Result<Option<History>> {
    let Some(next) = history::batch_after(snapshot, seq)? else { return Ok(None) };
    let base = match theirs.base {
        Some(number) => Record::read(place, number)?.contents(place, stock)?.image,
        None => Image::empty(snapshot.info()),
    };
    let (mut course, mut runs) = (base.course(), Vec::new());
    for (_, chunk) in theirs.runs_to(seq) {
        let (mut run, mut end) = (Vec::new(), None);
        let batches: Vec<(_, Bytes)> = read_run(place, chunk, snapshot.info().shards)?;
        for (batch, bytes) in batches.iter().take_while(|(it, _)| it.summary.head.seq <= seq) {
            course.take(batch);
            put_bytes(&mut run, bytes);
            end = Some(batch.summary.head.seq);
        }
        if let Some(end) = end {
            runs.push((end, packer.add(Class::History, &run)?));
        }
    }
    let copied = History { runs, ..theirs.clone() };
    Ok((copied.end() == seq && course.is_followed_by(&next)).then_some(copied))
}
