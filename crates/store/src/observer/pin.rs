//! Holding on to a manifest, and telling the node's housekeeping from damage.
//!
//! A pin is a shared lock on a manifest, over one byte for each `seq` that its reader may need. It
//! starts with all of them, and shrinks once the reader knows its root. So a reader of many hours
//! holds the files of that root, and none of what is written meanwhile.

use std::sync::Arc;

use crate::disk::{Files, Handle, Lock, Mode};
use crate::format::Name;
use crate::format::manifest::{Manifest, either_twin};
use crate::install_marks::check_not_dismantled;
use crate::layout::Layout;
use crate::{Error, Result, Seq};

/// No `seq` reaches this.
const END: Seq = 1 << 60;

/// How often a look at a changing directory is repeated.
const LOOKS: usize = 16;

/// Names one manifest. Two copies of a store may each have their own of a generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Fingerprint {
    pub generation: u64,
    /// The hash that the file ends with.
    hash: [u8; 32],
}

/// A shared lock on a manifest. While that file stays, the node keeps every file that it names,
/// and the later logs up to the end of the lock.
pub(super) struct Pin {
    files: Arc<Files>,
    file: Handle,
    pub fingerprint: Fingerprint,
}

impl Fingerprint {
    /// That of the manifest in force.
    pub fn newest(files: &Files) -> Result<Self> {
        let generation = Layout::newest_generation(files)?;
        Ok(open_manifest(files, generation)?.1)
    }

    fn of(file: &Handle, generation: u64) -> Result<Self> {
        let mut hash = [0; 32];
        let start = file.size()?.saturating_sub(hash.len() as u64);
        file.read_some(&mut hash, start)?;
        Ok(Self { generation, hash })
    }
}

impl Pin {
    /// Pins the manifest in force.
    pub fn newest(files: &Arc<Files>) -> Result<Self> {
        let generation = Layout::newest_generation(files)?;
        Self::lock(files, generation, generation)
    }

    /// Pins the manifest that leads to the last returned root, which the one `in_force` has passed.
    pub fn kept_by(files: &Arc<Files>, in_force: &Manifest) -> Result<Self> {
        if let Some(generation) = in_force.kept.filter(|&kept| kept < in_force.generation) {
            let pin = Self::lock(files, generation, in_force.generation);
            // Asked afterward, since the node may remove it at any time before the lock.
            if Manifest::generations(files)?.contains(&generation) {
                return pin;
            }
        }
        Err(not_kept())
    }

    fn lock(files: &Arc<Files>, generation: u64, in_force: u64) -> Result<Self> {
        let (file, fingerprint) = open_manifest(files, generation)?;
        // The node narrows a manifest to its pins only once the one in force neither is it nor names
        // it. Until then it has removed nothing that follows it, and will find the lock.
        if !file.try_lock(Lock::Shared, 0..END)? || Layout::newest_generation(files)? != in_force {
            return Err(moved_on());
        }
        Ok(Self { files: files.clone(), file, fingerprint })
    }

    /// Lets go of all that follows `seq`.
    pub fn narrow(&self, seq: Seq) -> Result<()> {
        self.file.try_lock(Lock::None, seq.min(END - 2) + 1..END).map(drop)
    }

    pub fn manifest(&self) -> Result<Manifest> {
        let generation = self.fingerprint.generation;
        let own = self.file.read_all().and_then(|bytes| Manifest::decode(&bytes, generation));
        own.or_else(|_| Manifest::read(&self.files, generation))
    }

    /// Fails unless the manifest is still in the directory. If it is, so was all that it pins,
    /// unless a fetch has needed the room.
    pub fn check(&self, files: &Files) -> Result<()> {
        let file = files.try_open(self.file.name(), Mode::Read)?;
        let found = file.map(|file| Fingerprint::of(&file, self.fingerprint.generation));
        if found.transpose()? == Some(self.fingerprint) {
            return check_not_dismantled(files);
        }
        Err(Error::Unavailable(
            "this snapshot is gone: the node's disk is full, it held more dead files than the node \
             allows (pin_cap), or the directory was replaced; free space if need be, and start again"
                .into(),
        ))
    }
}

fn open_manifest(files: &Files, generation: u64) -> Result<(Handle, Fingerprint)> {
    either_twin(Name::Manifest(generation), |name| {
        let file = files.open(name, Mode::Read)?;
        Fingerprint::of(&file, generation).map(|fingerprint| (file, fingerprint))
    })
}

/// The node's side: the highest `seq` that any reader of `manifest` needs, or `None` if it has no
/// reader. It never waits. The handle must be writable, and keeps new readers out while it is open.
pub(crate) fn pinned_through(manifest: &Handle) -> Result<Option<Seq>> {
    let is_free_from = |seq| manifest.try_lock(Lock::Exclusive, seq..END);
    if is_free_from(0)? {
        return Ok(None);
    }
    let (mut needed, mut free) = (0, END);
    while free - needed > 1 {
        let middle = needed.midpoint(free);
        *(if is_free_from(middle)? { &mut free } else { &mut needed }) = middle;
    }
    Ok(Some(needed))
}

pub(super) fn not_kept() -> Error {
    Error::Unavailable(
        "the directory is stale, and the last root that a commit returned is no longer kept: later \
         commits had no caller, and deleted what it held, as an expiry does, or its room was needed. \
         Send its node any commit, even an empty one, as --addr beside --dir does. Or give `get`, \
         `scan`, `dump` or `backup` --durable"
            .into(),
    )
}

/// The error of a look that a change in the directory spoiled.
pub(super) fn moved_on() -> Error {
    Error::Unavailable("the directory changes faster than it can be read; try again".into())
}

/// Repeats `look` while its failure may be the node's doing. Under a live node, a file that is
/// missing or half-written only means "look again". An error counts once it has come twice in a
/// row, word for word and under the same manifest.
pub(crate) fn look_again<T>(files: &Files, mut look: impl FnMut() -> Result<T>) -> Result<T> {
    let (mut last, mut obstacle) = (None, moved_on());
    for _ in 0..LOOKS {
        match look() {
            Err(error @ Error::Unavailable(_)) => (last, obstacle) = (None, error),
            Err(error @ (Error::Damaged { .. } | Error::NoStore(_))) => {
                let failure = Some((error.to_string(), Layout::newest_generation(files).ok()));
                if failure == last {
                    check_not_dismantled(files)?;
                    return Err(error);
                }
                last = failure;
            }
            other => return other,
        }
    }
    Err(obstacle)
}
