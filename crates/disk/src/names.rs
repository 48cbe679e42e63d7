//! Every file that a store's directory can hold.

use std::io;
use std::path::{Path, PathBuf};

use crate::{Error, Flaw, Result, Seq, ShardId};

/// A directory of the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Dir {
    /// The store's own directory.
    Top,
    /// The commit log.
    Commits,
    /// Manifests, and the pages that they share.
    Manifests,
    /// Shard logs.
    Logs,
    /// Shard tables.
    Tables,
    /// An image on its way in. Most stores do not have it.
    Staging,
}

/// A file of the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Name {
    /// Locked by the one writer. Only the owner can open it, so no reader can hold the lock.
    Lock,
    /// Takes its place for good, once a writer has found it with a bad inode.
    SecondLock,
    /// Empty. The writer's locks on it tell observers what was returned.
    Watermark,
    /// Takes its place for good, once a writer has found it with a bad inode.
    SecondWatermark,
    /// Space that is given up when the disk fills, so that deletes still work.
    Reserve,
    /// A replica's last space, for the entries that keep its partition led.
    Ballast,
    /// A replica's own state, which the store does not read.
    Replica,
    /// The partition that the data belongs to.
    Label,
    /// Empty. Its name marks the latest purge.
    Purged(u64),
    /// Empty. Says that a replica was compacted on request before its log could say so.
    Compacted,
    /// A file being written, before it is renamed into place.
    Draft(Dir),
    /// A file of the commit log.
    Segment {
        /// Counts up from 1, with no gaps. It is 0 in an expired one that waits to be reused.
        number: u64,
        /// The length that it was made with. A shorter file is damaged.
        size: u64,
    },
    /// Empty. Says that the segment with this number was removed on purpose, though earlier ones stayed.
    Gap(u64),
    /// The shard files in which damage was found, one path a line. The next open checks them again.
    Suspects,
    /// A reading of the partition's clock and of this machine's. It is never synced, and may be missing.
    Clock,
    /// A shard's carried parts up to this `seq`, which its log could not take.
    Aside(ShardId, Seq),
    /// A list that release 0.3.0 kept for observers. The upgrade removes it.
    Runs,
    /// The manifest of a generation.
    Manifest(u64),
    /// The pages that a generation wrote.
    Pages(u64),
    /// The same bytes as that generation's [`Manifest`](Name::Manifest).
    ManifestTwin(u64),
    /// The same bytes as that generation's [`Pages`](Name::Pages).
    PagesTwin(u64),
    /// A [`ManifestTwin`](Name::ManifestTwin), before it is renamed into place.
    DraftTwin,
    /// A file of a shard's log.
    Log {
        /// The shard.
        shard: ShardId,
        /// The first `seq` of the batch that began it.
        first_seq: Seq,
    },
    /// A `seq` that a lone store has saved, in a batch that changed this shard.
    Mark {
        /// The shard.
        shard: ShardId,
        /// Tells it from a file that failed.
        id: u64,
    },
    /// A table of a shard.
    Table {
        /// The shard.
        shard: ShardId,
        /// Unique in the store, and higher for a later table.
        id: u64,
    },
    /// A table or log of an image, while it arrives. The number comes from its contents' hash.
    Partial(ShardId, u64),
    /// The same once it is whole, checked and synced.
    Staged(ShardId, u64),
    /// Says that the staged image is the store now, and must be put in place before any use.
    Install,
    /// Which shards an unfinished fetch has staged, and at which roots.
    Progress,
    /// Empty. Says that the store has given up files to make room for an image, and cannot be used.
    Dismantled,
}

/// A run of bytes in a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    /// The file.
    pub file: Name,
    /// The first byte.
    pub offset: u64,
    /// How many bytes.
    pub len: u64,
}

impl Dir {
    /// The directories that every store has, parents first.
    pub const ALL: [Dir; 5] = [Dir::Top, Dir::Commits, Dir::Manifests, Dir::Logs, Dir::Tables];

    /// The path, relative to the store.
    pub fn path(self) -> &'static Path {
        Path::new(match self {
            Dir::Top => "",
            Dir::Commits => "commits",
            Dir::Manifests => "manifests",
            Dir::Logs => "logs",
            Dir::Tables => "tables",
            Dir::Staging => "staging",
        })
    }
}

impl Name {
    /// The directory that holds it.
    pub fn dir(self) -> Dir {
        match self {
            Name::Lock
            | Name::SecondLock
            | Name::Watermark
            | Name::SecondWatermark
            | Name::Reserve
            | Name::Ballast
            | Name::Replica
            | Name::Label
            | Name::Compacted
            | Name::Purged(_) => Dir::Top,
            Name::Draft(dir) => dir,
            Name::Suspects | Name::Clock | Name::Aside(..) | Name::Runs => Dir::Top,
            Name::Segment { .. } | Name::Gap(_) => Dir::Commits,
            Name::Manifest(_) | Name::Pages(_) => Dir::Manifests,
            Name::ManifestTwin(_) | Name::PagesTwin(_) | Name::DraftTwin => Dir::Manifests,
            Name::Log { .. } | Name::Mark { .. } => Dir::Logs,
            Name::Table { .. } => Dir::Tables,
            Name::Partial(..) | Name::Staged(..) => Dir::Staging,
            Name::Install | Name::Progress | Name::Dismantled => Dir::Staging,
        }
    }

    /// The shard that it belongs to, if it belongs to one.
    pub fn shard(self) -> Option<ShardId> {
        match self {
            Name::Log { shard, .. } | Name::Mark { shard, .. } | Name::Table { shard, .. } => {
                Some(shard)
            }
            _ => None,
        }
    }

    /// This file and its twin. It must be a manifest, its draft or its pages.
    pub fn twins(self) -> [Name; 2] {
        match self {
            Name::Manifest(generation) => [self, Name::ManifestTwin(generation)],
            Name::Pages(generation) => [self, Name::PagesTwin(generation)],
            Name::Draft(Dir::Manifests) => [self, Name::DraftTwin],
            _ => panic!("{self:?} has no twin"),
        }
    }

    /// A segment's number; 0 for any other file.
    pub fn segment_number(self) -> u64 {
        if let Name::Segment { number, .. } = self { number } else { 0 }
    }

    /// The length that a segment was made with; 0 for any other file.
    pub fn segment_size(self) -> u64 {
        if let Name::Segment { size, .. } = self { size } else { 0 }
    }

    /// The path, relative to the store.
    pub fn path(self) -> PathBuf {
        self.dir().path().join(self.file_name())
    }

    fn file_name(self) -> String {
        match self {
            Name::Lock => "lock".into(),
            Name::SecondLock => "second-lock".into(),
            Name::Watermark => "watermark".into(),
            Name::SecondWatermark => "second-watermark".into(),
            Name::Reserve => "reserve".into(),
            Name::Ballast => "ballast".into(),
            Name::Replica => "replica".into(),
            Name::Label => "label".into(),
            Name::Compacted => "compacted".into(),
            Name::Purged(mark) => format!("{mark}.purged"),
            Name::Draft(_) => "draft".into(),
            Name::Segment { number, size } => format!("{number:010}-{size}.commits"),
            Name::Gap(number) => format!("{number:010}.gap"),
            Name::Clock => "clock".into(),
            Name::Runs => "runs".into(),
            Name::Suspects => "suspects".into(),
            Name::Aside(shard, seq) => format!("{shard:05}-{seq}.aside"),
            Name::Manifest(generation) => format!("{generation:010}.manifest"),
            Name::Pages(generation) => format!("{generation:010}.pages"),
            Name::ManifestTwin(generation) => format!("{generation:010}.manifest-twin"),
            Name::PagesTwin(generation) => format!("{generation:010}.pages-twin"),
            Name::DraftTwin => "draft-twin".into(),
            Name::Log { shard, first_seq } => format!("{shard:05}-{first_seq}.log"),
            Name::Mark { shard, id } => format!("{shard:05}-{id}.mark"),
            Name::Table { shard, id } => format!("{shard:05}-{id}.table"),
            Name::Partial(shard, key) => format!("{shard:05}-{key}.partial"),
            Name::Staged(shard, key) => format!("{shard:05}-{key}.staged"),
            Name::Install => "install".into(),
            Name::Progress => "progress".into(),
            Name::Dismantled => "dismantled".into(),
        }
    }

    /// The file that `text` names in `dir`, if it is spelled exactly as the store spells it.
    pub fn parse(dir: Dir, text: &str) -> Option<Name> {
        let name = match text.split_once('.') {
            None => [
                Name::Lock,
                Name::SecondLock,
                Name::Watermark,
                Name::SecondWatermark,
                Name::Reserve,
                Name::Ballast,
                Name::Replica,
                Name::Draft(dir),
                Name::DraftTwin,
            ]
            .into_iter()
            .chain([
                Name::Label,
                Name::Compacted,
                Name::Install,
                Name::Progress,
                Name::Suspects,
                Name::Clock,
                Name::Runs,
                Name::Dismantled,
            ])
            .find(|name| name.file_name() == text)?,
            Some((stem, "manifest")) => Name::Manifest(stem.parse().ok()?),
            Some((stem, "purged")) => Name::Purged(stem.parse().ok()?),
            Some((stem, "gap")) => Name::Gap(stem.parse().ok()?),
            Some((stem, "pages")) => Name::Pages(stem.parse().ok()?),
            Some((stem, "manifest-twin")) => Name::ManifestTwin(stem.parse().ok()?),
            Some((stem, "pages-twin")) => Name::PagesTwin(stem.parse().ok()?),
            Some((stem, extension)) => {
                let (first, second) = stem.split_once('-')?;
                let second = second.parse().ok()?;
                match extension {
                    "commits" => Name::Segment { number: first.parse().ok()?, size: second },
                    "log" => Name::Log { shard: first.parse().ok()?, first_seq: second },
                    "mark" => Name::Mark { shard: first.parse().ok()?, id: second },
                    "table" => Name::Table { shard: first.parse().ok()?, id: second },
                    "aside" => Name::Aside(first.parse().ok()?, second),
                    "partial" => Name::Partial(first.parse().ok()?, second),
                    "staged" => Name::Staged(first.parse().ok()?, second),
                    _ => return None,
                }
            }
        };
        (name.dir() == dir && name.file_name() == text).then_some(name)
    }

    /// The error that says what is wrong with this file's saved bytes.
    pub fn damaged(self, detail: impl Into<Flaw>) -> Error {
        Error::Damaged { file: self.path(), shard: self.shard(), detail: detail.into() }
    }

    /// The error that says the disk cannot give this file's saved bytes.
    pub fn unreadable(self, source: &io::Error) -> Error {
        self.damaged(Flaw::Unreadable(source.to_string()))
    }

    /// The error that says the disk failed on this file.
    pub fn failed(self, source: io::Error) -> Error {
        Error::Io { file: self.path(), source: source.into() }
    }

    /// Turns "not found" into `None`.
    pub fn if_present<T>(self, result: io::Result<T>) -> Result<Option<T>> {
        match result {
            Ok(value) => Ok(Some(value)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(self.failed(error)),
        }
    }
}
