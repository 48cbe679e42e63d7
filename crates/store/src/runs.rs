//! Where each run of a lone store took over, so that an observer can tell a restart from a swap for an
//! older copy even once history has passed the root that it showed last.
//!
//! A restart goes on from that root or a later one, and an older copy from an earlier one. So each
//! run that commits must be listed before history drops its records. One that follows a crash is
//! listed as it opens. The open of a closed store may write nothing, so that run is listed before its
//! first manifest that has a new root, or no longer says that the store is closed. If it crashes first,
//! the next open lists it by its first record.
//!
//! A checkpoint that makes room must not wait for the list. So a run that cannot be added to it is kept
//! apart, in the name of an empty file, until a later run can add it.

use std::io::ErrorKind;

use crate::disk::{Files, Mode};
use crate::format::manifest::Manifest;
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

/// The runs. A list with wrong bytes has none.
pub(crate) fn read(files: &Files) -> Result<Vec<Run>> {
    // These first, since each goes only once the list has it.
    let apart = kept_apart(files)?;
    Ok(read_list(files)?.into_iter().chain(apart).collect())
}

fn read_list(files: &Files) -> Result<Vec<Run>> {
    let bytes = files.try_open(Name::Runs, Mode::Read)?.map(|file| file.read_all()).transpose()?;
    Ok(bytes.and_then(|bytes| format::unseal(&bytes)).unwrap_or_default())
}

fn kept_apart(files: &Files) -> Result<Vec<Run>> {
    let run = |name| if let Name::Run(id, start) = name { Some(Run { id, start }) } else { None };
    match files.list(Dir::Top) {
        // Another user may read every file, and yet not list their folder.
        Err(Error::Io { source, .. }) if source.kind() == ErrorKind::PermissionDenied => {
            Ok(Vec::new())
        }
        names => Ok(names?.into_iter().filter_map(run).collect()),
    }
}

/// The runs that this one has yet to list, with itself last.
#[derive(Default)]
pub(crate) struct Unlisted(Vec<Run>);

impl Unlisted {
    /// Lists `run` if it follows a crash, with the run that crashed if that is still to be listed.
    pub fn at_open(files: &Files, layout: &mut Layout, mut run: Run) -> Result<Self> {
        if layout.manifest.overview.replicated {
            return Ok(Self::default());
        }
        if layout.closed_cleanly() {
            return Ok(Self(vec![run]));
        }
        let mut runs = Vec::new();
        if layout.manifest.closed {
            let at = &layout.manifest.overview.position;
            match Run::after_close(at, &mut layout.reader) {
                Ok(crashed) => runs.extend(crashed),
                Err(error) if error.is_unreadable() => run.start = at.head.seq,
                Err(error) => return Err(error),
            }
        }
        runs.push(run);
        let mut unlisted = Self(runs);
        match unlisted.list(files) {
            Err(error) if !error.is_disk_full() => Err(error),
            _ => Ok(unlisted),
        }
    }

    /// Must succeed before `manifest` is written.
    pub fn before(&mut self, files: &Files, manifest: &Manifest) -> Result<()> {
        let seq = manifest.overview.position.head.seq;
        let is_due = self.0.last().is_some_and(|run| seq > run.start || !manifest.closed);
        if is_due && !manifest.overview.replicated { self.list(files) } else { Ok(()) }
    }

    fn list(&mut self, files: &Files) -> Result<()> {
        if add(files, &self.0).is_err() {
            for run in &self.0 {
                files.open(Name::Run(run.id, run.start), Mode::Create)?;
            }
            files.sync_dir(Dir::Top)?;
        }
        self.0.clear();
        Ok(())
    }
}

/// Adds `new` runs to the list, durably, with those that were kept apart.
///
/// Only an open or a checkpoint may call it, since it uses their draft. Other threads use the one at the top.
fn add(files: &Files, new: &[Run]) -> Result<()> {
    let (mut runs, apart) = (read_list(files)?, kept_apart(files)?);
    for &run in apart.iter().chain(new) {
        if runs.iter().all(|listed| listed.id != run.id) {
            runs.push(run);
        }
    }
    let (bytes, draft) =
        (format::seal(&&runs[runs.len().saturating_sub(KEPT)..]), Name::Draft(Dir::Manifests));
    files.write_whole(draft, &bytes)?;
    files.rename(draft, Name::Runs)?;
    files.sync_dir(Dir::Top)?;
    apart.iter().try_for_each(|run| files.remove(Name::Run(run.id, run.start)))
}
