//! Holding on to a manifest, and telling the node's housekeeping from damage.

use crate::disk::{Files, Handle, Lock, Mode};
use crate::format::Name;
use crate::format::manifest::Manifest;
use crate::layout::Layout;
use crate::{Error, Result};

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
/// and all later logs.
pub(super) struct Pin {
    file: Handle,
    pub fingerprint: Fingerprint,
}

impl Fingerprint {
    /// That of the manifest in force.
    pub fn newest(files: &Files) -> Result<Self> {
        let generation = Layout::newest_generation(files)?;
        Self::of(&files.open(Name::Manifest(generation), Mode::Read)?, generation)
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
    pub fn newest(files: &Files) -> Result<Self> {
        let generation = Layout::newest_generation(files)?;
        let file = files.open(Name::Manifest(generation), Mode::Read)?;
        // The node removes a manifest under an exclusive lock. So if the file is still there once
        // this lock is held, the node has yet to try, and will find the pin.
        if !file.try_lock(Lock::Shared, 0..1)? || files.size(file.name())?.is_none() {
            return Err(moved_on());
        }
        Ok(Self { fingerprint: Fingerprint::of(&file, generation)?, file })
    }

    pub fn manifest(&self) -> Result<Manifest> {
        Manifest::decode(&self.file.read_all()?, self.fingerprint.generation)
    }

    /// Fails unless the manifest is still in the directory. If it is, so was all that it pins.
    pub fn check(&self, files: &Files) -> Result<()> {
        let file = files.try_open(self.file.name(), Mode::Read)?;
        let found = file.map(|file| Fingerprint::of(&file, self.fingerprint.generation));
        if found.transpose()? == Some(self.fingerprint) {
            return Ok(());
        }
        Err(Error::Unavailable(
            "this snapshot is gone: it held more dead files than the node allows (pin_cap), or \
             the directory was replaced; start again"
                .into(),
        ))
    }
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
                    return Err(error);
                }
                last = failure;
            }
            other => return other,
        }
    }
    Err(obstacle)
}
