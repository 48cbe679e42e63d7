//! Names the directory that a backup was taken of, so that a copy of it does not pass for it.

use std::cmp::Ordering;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use shardroot_store::disk::Files;
use shardroot_store::format::{Founder, Label};
use shardroot_store::observer::Snapshot;

use crate::encoding::{serialized, short_hash};
use crate::error::failed;
use crate::hardware::{device_folder, disk_name};
use crate::{Result, mounts};

/// Where a backup was taken.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Owner {
    pub label: Option<Label>,
    /// The directory is a node's of that partition, and not a copy or a restore of one.
    pub seated: bool,
    pub replicated: bool,
    pub directory: Directory,
    /// It changes while the owner stays the same.
    pub volume: Option<Volume>,
}

/// Where a directory is mounted. A reboot may change its device, and a rename its path. A block-level
/// copy keeps the inode and the time of birth, but it is on another disk, and beside its original it
/// has both another device and another path.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Volume {
    pub device: u64,
    /// A hash.
    pub path: u64,
    /// A hash of the disk's own name, if it has one.
    pub disk: Option<u64>,
}

/// A directory's inode and time of birth. A rename keeps them, and a copy does not.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Directory(pub u64, pub Option<SystemTime>);

/// The [`Label::origin`] of a partition that is founded on the store in `dir`, which is in `epoch`.
///
/// All the partition's nodes carry it, so they can go on with that directory's backups even once it
/// is lost. A partition that is founded on a copy of the directory has another origin.
pub fn origin_of(dir: &Path, epoch: u64) -> shardroot_store::Result<Founder> {
    Ok(Directory::of(dir)?.origin_on(Volume::of(dir)?, epoch))
}

/// Whether [`origin_of`] gave `origin` for this very directory, which may have been renamed since.
pub fn is_origin(origin: Founder, dir: &Path, epoch: u64) -> shardroot_store::Result<bool> {
    Ok(Directory::of(dir)?.is_origin(origin, epoch, Some(Volume::of(dir)?)))
}

impl Directory {
    fn of(dir: &Path) -> shardroot_store::Result<Self> {
        let metadata = dir.metadata().map_err(failed(dir))?;
        Ok(Self(metadata.ino(), metadata.created().ok()))
    }

    /// The epoch tells the founder's store from one that is restored into its directory later.
    fn hash(self, epoch: u64) -> u64 {
        short_hash(&serialized(&(self, epoch)))
    }

    fn origin_on(self, Volume { device, path, disk }: Volume, epoch: u64) -> Founder {
        Founder { directory: self.hash(epoch), device, path, disk }
    }

    fn is_origin(self, origin: Founder, epoch: u64, volume: Option<Volume>) -> bool {
        origin.directory == self.hash(epoch)
            && !volume.is_some_and(|it| it.is_other_than(origin.into()))
    }
}

impl From<Founder> for Volume {
    fn from(Founder { device, path, disk, .. }: Founder) -> Self {
        Self { device, path, disk }
    }
}

impl Volume {
    fn of(dir: &Path) -> shardroot_store::Result<Self> {
        let device = dir.metadata().map_err(failed(dir))?.dev();
        let path = dir.canonicalize().map_err(failed(dir))?;
        // The disks of a btrfs of several change while it stays the same.
        let disk = match mounts::btrfs_devices(&path).as_deref() {
            Some([only]) => disk_name(only),
            _ => disk_name(&device_folder(device)),
        };
        Ok(Self { device, path: short_hash(path.as_os_str().as_bytes()), disk })
    }

    pub fn is_other_than(self, other: Self) -> bool {
        self.disk.zip(other.disk).is_some_and(|(ours, theirs)| ours != theirs)
            || (self.device != other.device && self.path != other.path)
    }
}

impl Owner {
    pub fn of(snapshot: &Snapshot) -> Result<Self> {
        let disk = &snapshot.env().disk;
        let dir = disk.location();
        let replicated = snapshot.catalog().overview.replicated;
        let label = match Label::read(&Files::new(disk.clone(), 0)) {
            // Nothing mends a lone store's, and its data needs a backup all the more.
            Err(error @ shardroot_store::Error::Damaged { .. }) if !replicated => {
                tracing::warn!(%error, "the backup will name no partition");
                None
            }
            label => label?,
        };
        Ok(Self {
            label,
            seated: dir.join("member").try_exists().map_err(failed(dir))?,
            replicated,
            directory: Directory::of(dir)?,
            volume: Some(Volume::of(dir)?),
        })
    }

    pub fn on(self, volume: Option<Volume>) -> Self {
        Self { volume, ..self }
    }

    /// How its generation stands to that of `other`, if both are nodes of one partition.
    pub fn generation_against(&self, other: &Owner) -> Option<Ordering> {
        let (ours, theirs) = self.seat().zip(other.seat())?;
        let is_same = (ours.cluster, ours.partition) == (theirs.cluster, theirs.partition);
        is_same.then(|| ours.generation.cmp(&theirs.generation))
    }

    pub fn has_directory_of(&self, other: &Owner) -> bool {
        let is_elsewhere =
            self.volume.zip(other.volume).is_some_and(|(ours, theirs)| ours.is_other_than(theirs));
        self.directory == other.directory && !is_elsewhere
    }

    pub fn is_origin(&self, origin: Option<Founder>, epoch: u64) -> bool {
        origin.is_some_and(|origin| self.directory.is_origin(origin, epoch, self.volume))
    }

    pub fn seat(&self) -> Option<Label> {
        self.label.filter(|_| self.seated)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_clone_on_another_disk_founds_a_partition_that_inherits_the_place() {
        let (directory, original) =
            (Directory(2, None), Volume { device: 1, path: 1, disk: Some(0) });
        for disk in 1..100_000 {
            let origin = directory.origin_on(Volume { disk: Some(disk), ..original }, 1);
            let inherits = directory.is_origin(origin, 1, Some(original));
            assert!(!inherits, "disk {disk} passes for the original");
        }
    }
}
