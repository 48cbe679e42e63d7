//! Every shard depends on the manifest and its pages, so each of those files has a *twin* with the
//! same bytes. A reader turns to the twin when the first is damaged, and a writer that finds either
//! damaged writes a whole new generation.

use std::ops::Range;

use super::{Manifest, PageRef};
use crate::disk::{Files, Handle, Mode};
use crate::format::{Dir, Name};
use crate::{Error, Result};

/// The first format with twins.
const SINCE: u32 = 3;

const DRAFT: Name = Name::Draft(Dir::Manifests);

/// What `read` gives for `name`, or for its twin if `name` is damaged.
pub fn either_twin<T>(name: Name, read: impl Fn(Name) -> Result<T>) -> Result<T> {
    let [first, twin] = name.twins();
    or_if_damaged(read(first), || read(twin))
}

fn or_if_damaged<T>(first: Result<T>, second: impl FnOnce() -> Result<T>) -> Result<T> {
    let Err(Error::Damaged { .. }) = first else { return first };
    match second() {
        // What the disk would not give may be whole, and the caller must know that.
        Err(error)
            if error.is_unreadable() && first.as_ref().is_err_and(|it| !it.is_unreadable()) =>
        {
            Err(error)
        }
        Err(Error::Damaged { .. }) => first,
        second => second,
    }
}

/// Removes `name` and its twin. One with a bad inode cannot be removed, and is left.
pub fn remove_twins(files: &Files, name: Name) -> Result<()> {
    // The twin goes first, or a reader could still come to pin it.
    name.twins().into_iter().rev().try_for_each(|name| match files.remove(name) {
        Err(_) if files.size(name).is_err_and(|error| error.is_unreadable()) => Ok(()),
        removed => removed,
    })
}

/// Either file's name puts the generation in force. Both drafts are durable before the first has
/// it, so a crash between the renames leaves a draft to stand in for the other.
pub(super) fn publish(files: &Files, generation: u64, bytes: &[u8]) -> Result<()> {
    DRAFT.twins().into_iter().try_for_each(|draft| files.write_whole(draft, bytes))?;
    files.sync_dir(Dir::Manifests)?;
    let mut renames = DRAFT.twins().into_iter().zip(Name::Manifest(generation).twins());
    renames.try_for_each(|(draft, name)| files.rename(draft, name))?;
    files.note_written_here(Name::Manifest(generation));
    files.sync_dir(Dir::Manifests)
}

fn read_manifest(files: &Files, name: Name, generation: u64) -> Result<Manifest> {
    let bytes = files.open(name, Mode::Read)?.read_all()?;
    Manifest::decode(&bytes, generation).map_err(|error| match error {
        Error::Damaged { detail, .. } => name.damaged(detail),
        error => error,
    })
}

/// A generation's pages. The twin is opened only if it is needed.
pub(super) struct OpenPages<'a> {
    files: &'a Files,
    first: Result<Handle>,
}

impl OpenPages<'_> {
    /// What the first twin has at `place`, if that can be read.
    pub fn unchecked(&self, place: &PageRef) -> Option<Vec<u8>> {
        self.first.as_ref().ok()?.read(place.offset, place.len as usize).ok()
    }

    pub fn prefetch(&self, range: Range<u64>) {
        if let Ok(first) = &self.first {
            first.prefetch(range);
        }
    }
}

impl PageRef {
    /// Not through the cache of handles, where it would hold the file's space once it is removed.
    pub(super) fn open<'a>(&self, files: &'a Files) -> Result<OpenPages<'a>> {
        match files.open(Name::Pages(self.generation), Mode::Read) {
            first @ (Ok(_) | Err(Error::Damaged { .. })) => Ok(OpenPages { files, first }),
            Err(error) => Err(error),
        }
    }

    pub(super) fn read<T>(
        &self,
        pages: &OpenPages,
        decode: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<T> {
        let first = pages.first.as_ref().map_err(Error::clone);
        or_if_damaged(first.and_then(|file| self.read_in(file, &decode)), || {
            self.read_in(&pages.files.open(Name::PagesTwin(self.generation), Mode::Read)?, &decode)
        })
    }
}

impl Manifest {
    /// The generations in the directory, oldest first. Empty if there is no such directory.
    pub fn generations(files: &Files) -> Result<Vec<u64>> {
        let generation = |name| match name {
            Name::Manifest(generation) | Name::ManifestTwin(generation) => Some(generation),
            _ => None,
        };
        let mut all =
            Vec::from_iter(files.list(Dir::Manifests)?.into_iter().filter_map(generation));
        all.sort_unstable();
        all.dedup();
        Ok(all)
    }

    /// Reads one generation.
    pub fn read(files: &Files, generation: u64) -> Result<Manifest> {
        let read = |name| read_manifest(files, name, generation);
        or_if_damaged(either_twin(Name::Manifest(generation), read), || either_twin(DRAFT, read))
    }

    /// Renames a draft that a crash left standing in for a twin, before a checkpoint writes over it.
    pub fn finish_publishing(&self, files: &Files) -> Result<()> {
        for (draft, name) in DRAFT.twins().into_iter().zip(Name::Manifest(self.generation).twins())
        {
            if matches!(files.size(name), Ok(None))
                && read_manifest(files, draft, self.generation).is_ok()
            {
                files.rename(draft, name)?;
            }
        }
        Ok(())
    }

    /// Reads both twins of the manifest and of each page, and gives an error for each file that
    /// fails. It must have been written, or its [`catalog`](Self::catalog) read.
    pub fn check_twins(&self, files: &Files) -> Vec<Error> {
        let count = |version| if version < SINCE { 1 } else { 2 };
        let read = |name| read_manifest(files, name, self.generation);
        let manifests = DRAFT.twins().into_iter().zip(Name::Manifest(self.generation).twins());
        // The draft first, since a live node may be about to rename it.
        let fault = |(draft, name)| read(draft).or_else(|_| read(name)).err();
        let mut errors = Vec::from_iter(manifests.take(count(self.version)).filter_map(fault));

        let mut pages = Vec::from_iter(self.pages_and_lists());
        pages.sort_by_key(|page| (page.generation, page.offset));
        for pages in pages.chunk_by(|left, right| left.generation == right.generation) {
            let check = |name| {
                let file = files.open(name, Mode::Read)?;
                pages.iter().try_for_each(|page| page.read_in(&file, |_| Some(())))
            };
            let names =
                Name::Pages(pages[0].generation).twins().into_iter().take(count(self.page_version));
            errors.extend(names.filter_map(|name| check(name).err()));
        }
        errors
    }

    pub(super) fn pages_and_lists(&self) -> impl Iterator<Item = &PageRef> {
        self.pages().chain(self.directories.iter().flatten().flat_map(|it| it.lists()))
    }
}
