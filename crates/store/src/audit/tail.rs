//! Checks what a node would need beyond the root that observers show: the segments that it goes on
//! in, and after a crash the last records, which it takes as saved.

use super::verify::{Damage, damage_in};
use crate::format::manifest::Manifest;
use crate::format::record::Place;
use crate::layout::Layout;
use crate::log::{Reader, batch_of, list_segments};
use crate::observer::{Snapshot, Stale, look_again};
use crate::{Result, watermark};

pub(super) fn check(snapshot: &Snapshot) -> Result<Vec<Damage>> {
    let files = snapshot.files();
    let mut damage = Vec::from_iter(damage_in(look_again(files, || check_segments(snapshot)))?);
    if matches!(snapshot.status().stale, Some(Stale::NoNode | Stale::Unreturned)) {
        damage.extend(damage_in(look_again(files, || check_records(snapshot)))?);
    }
    Ok(damage)
}

/// From the newest manifest's own on, each segment must be there and whole, and the last unused.
fn check_segments(snapshot: &Snapshot) -> Result<()> {
    let files = snapshot.files();
    let manifest = Manifest::read(files, Layout::newest_generation(files)?)?;
    let first = manifest.overview.position.end.segment;
    let last = list_segments(files)?.last().map_or(0, |name| name.segment_number()).max(first + 1);
    let mut reader = Reader::new(files.clone(), &manifest.overview);
    for segment in first..=last {
        if reader.header(Place { segment, offset: 0 })?.is_some() && segment == last {
            reader.header(Place { segment: last + 1, offset: 0 })?;
        }
    }
    Ok(())
}

/// A fault counts only while the root is still the last one returned. After that the node may have
/// flushed the logs of later records, which no pin holds.
fn check_records(snapshot: &Snapshot) -> Result<()> {
    let (files, root) = (snapshot.files(), *snapshot.catalog().position());
    let has_moved_on = || -> Result<bool> {
        let manifest = Manifest::read(files, Layout::newest_generation(files)?)?;
        let mark = watermark::read(files)?.map_or(0, |mark| mark.seq);
        Ok(mark.max(manifest.overview.position.head.seq) > root.head.seq)
    };
    let walk = || {
        let (mut reader, mut at) = (snapshot.reader(), root);
        while let Some((record, copies)) = reader.next(&at)? {
            if has_moved_on()? {
                return Ok(());
            }
            batch_of(files, &record, &copies)?;
            at = record.position();
        }
        match reader.next_mended(&at)? {
            // A live node may just have written it.
            Some((record, _)) if reader.next(&at)?.is_none() => {
                Err(record.extent.file.damaged(format!(
                    "record {} has a flipped bit, which a node mends as it starts",
                    at.index + 1
                )))
            }
            _ => Ok(()),
        }
    };
    walk().or_else(|error| if has_moved_on()? { Ok(()) } else { Err(error) })
}
