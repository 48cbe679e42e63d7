//! Where each run of a lone store took over, so that an observer can tell a restart from a swap for an
//! older copy even once history has passed the root that it showed last.
//!
//! A restart goes on from that root or a later one, and an older copy from an earlier one. So each
//! run that commits must be listed before history drops its records. One that follows a crash is
//! listed as it opens. The open of a closed store may write nothing, so that run is listed before its
//! first manifest that has a new root, or no longer says that the store is closed. If it crashes first,
//! the next open lists it by its first record.

use crate::disk::{Files, Mode};
use crate::format::record::Position;
use crate::format::{self, Dir, Name};
use crate::layout::Layout;
use crate::log::Reader;
use crate::{Error, Result, Seq};

/// How many runs are listed.
const KEPT: usize = 1024;

/// One run of a node.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct Run {
    /// As in the watermark, or else a hash of its first record.
    pub id: u64,
    /// The last commit that it found.
    pub start: Seq,
}

impl Run {
    /// The run that found the store `closed_at` that record, if history has its first.
    pub fn after_close(closed_at: &Position, reader: &mut Reader) -> Result<Option<Self>> {
        let first = match reader.next(closed_at) {
            Err(error @ Error::Damaged { .. }) if !error.is_unreadable() => None,
            first => first?,
        };
        Ok(first.map(|(record, _)| {
            let root = u64::from_le_bytes(record.summary.head.root.0.as_chunks().0[0]);
            Self { id: root ^ record.summary.time, start: closed_at.head.seq }
        }))
    }
}

/// The runs, oldest first. A list with wrong bytes has none.
pub(crate) fn read(files: &Files) -> Result<Vec<Run>> {
    let bytes = files.try_open(Name::Runs, Mode::Read)?.map(|file| file.read_all()).transpose()?;
    Ok(bytes.and_then(|bytes| format::unseal(&bytes)).unwrap_or_default())
}

/// Lists `run` if it follows a crash, with the run that crashed if that is still to be listed.
/// Gives `run` back if it is left to a checkpoint.
pub(crate) fn add_at_open(files: &Files, layout: &mut Layout, run: Run) -> Option<Run> {
    if layout.manifest.overview.replicated || layout.closed_cleanly() {
        return Some(run);
    }
    let closed_at = layout.manifest.closed.then_some(&layout.manifest.overview.position);
    let crashed = closed_at.map_or(Ok(None), |at| Run::after_close(at, &mut layout.reader));
    // A full disk must not stop the open.
    let listed = crashed.and_then(|crashed| add(files, crashed.into_iter().chain([run])));
    listed.is_err().then_some(run)
}

/// Lists `new` runs, durably.
///
/// Only an open or a checkpoint may call it, since it uses their draft. Other threads use the one at the top.
pub(crate) fn add(files: &Files, new: impl IntoIterator<Item = Run>) -> Result<()> {
    let mut runs = read(files)?;
    for run in new {
        if runs.iter().all(|listed| listed.id != run.id) {
            runs.push(run);
        }
    }
    let (bytes, draft) =
        (format::seal(&&runs[runs.len().saturating_sub(KEPT)..]), Name::Draft(Dir::Manifests));
    files.write_whole(draft, &bytes)?;
    files.rename(draft, Name::Runs)?;
    files.sync_dir(Dir::Top)
}
