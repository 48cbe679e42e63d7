//! Where each run of a lone store took over, so that an observer can tell a restart from a swap for an
//! older copy even once history has passed the root that it showed last.
//!
//! A restart goes on from that root or a later one, and an older copy from an earlier one. A run is
//! listed before its first checkpoint of a new root, and no history expires before that.

use crate::disk::{Files, Mode};
use crate::format::{self, Dir, Name};
use crate::{Result, Seq};

/// How many runs are listed.
const KEPT: usize = 1024;

/// One run of a node.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct Run {
    /// As in the watermark.
    pub id: u64,
    /// The last commit that it found.
    pub start: Seq,
}

/// The runs, oldest first. A damaged list has none.
pub(crate) fn read(files: &Files) -> Result<Vec<Run>> {
    let bytes = files.try_open(Name::Runs, Mode::Read)?.map(|file| file.read_all()).transpose()?;
    Ok(bytes.and_then(|bytes| format::unseal(&bytes)).unwrap_or_default())
}

/// Lists `run`. A power loss may take that back, and so let a swap pass, but not spoil the list.
///
/// Only a checkpoint may call it, since it uses their draft. Other threads use the one at the top.
pub(crate) fn add(files: &Files, run: Run) -> Result<()> {
    let mut runs = read(files)?;
    runs.push(run);
    let (bytes, draft) =
        (format::seal(&&runs[runs.len().saturating_sub(KEPT)..]), Name::Draft(Dir::Manifests));
    files.write_whole(draft, &bytes)?;
    files.rename(draft, Name::Runs)
}
