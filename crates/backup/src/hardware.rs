//! Tells a lone store's machine and disks from those of a block-level clone.
//!
//! A clone has every byte of its original, so only names that no copy takes along can show which of
//! the two is backing up. Where they do not show it, the place [forks](crate::fork).

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::encoding::{serialized, short_hash};
use crate::error::failed;
use crate::mounts;

/// What a directory lies on. Each field is a hash.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hardware {
    /// Its device, until the machine restarts or the disk is detached.
    attachment: u64,
    /// The machine's UUID, which only root may read.
    machine: Option<u64>,
    /// The names of the disks beneath it, if any has one.
    disks: Option<u64>,
}

impl Hardware {
    pub fn of(dir: &Path) -> shardroot_store::Result<Self> {
        let number = dir.metadata().map_err(failed(dir))?.dev();
        let path = dir.canonicalize().map_err(failed(dir))?;
        let mut devices = mounts::btrfs_devices(&path).unwrap_or_default();
        devices.push(device_folder(number));
        let layers = Vec::from_iter(devices.iter().flat_map(|it| layers(it)));
        let disks = BTreeSet::from_iter(layers.iter().filter_map(|it| disk_name(it)));
        // A device's number is given out again, and its `diskseq` is not.
        let turns = layers.iter().filter_map(|it| name_in(&disk_of(it).join("diskseq")));
        let boot = name_in("/proc/sys/kernel/random/boot_id".as_ref());
        let attachment = (boot, number, BTreeSet::from_iter(turns));
        Ok(Self {
            attachment: short_hash(&serialized(&attachment)),
            machine: name_in("/sys/class/dmi/id/product_uuid".as_ref()),
            disks: (!disks.is_empty()).then(|| short_hash(&serialized(&disks))),
        })
    }

    /// Why this may be a clone of what lay on `earlier`.
    pub fn doubt(&self, earlier: &Self) -> Option<&'static str> {
        let is_same = |ours: Option<u64>, theirs| Some(ours? == theirs?);
        match (is_same(self.machine, earlier.machine), is_same(self.disks, earlier.disks)) {
            (Some(false), _) => Some("it is on another machine"),
            (_, Some(false)) => Some("it is on other disks"),
            (None, None) if self.attachment != earlier.attachment => Some(
                "it has been mounted again, and neither its disks nor its machine show a serial \
                 number",
            ),
            _ => None,
        }
    }
}

/// A block device's folder in `/sys`.
pub fn device_folder(number: u64) -> PathBuf {
    format!("/sys/dev/block/{}:{}", libc::major(number), libc::minor(number)).into()
}

/// What a disk is called by its maker. `device` is its folder in `/sys`, or that of a partition on it.
pub fn disk_name(device: &Path) -> Option<u64> {
    // Virtio, NVMe, SCSI, and a file that stands for a disk.
    let files = ["serial", "device/serial", "device/wwid", "loop/backing_file"];
    files.into_iter().find_map(|file| name_in(&disk_of(device).join(file)))
}

/// A device and all beneath it, through LVM, RAID and encryption, whose own names a clone keeps.
fn layers(device: &Path) -> Vec<PathBuf> {
    let parts = fs::read_dir(disk_of(device).join("slaves")).into_iter().flatten().flatten();
    parts.flat_map(|part| layers(&part.path())).chain([device.into()]).collect()
}

fn disk_of(device: &Path) -> PathBuf {
    device.join(if device.join("partition").exists() { ".." } else { "." })
}

fn name_in(file: &Path) -> Option<u64> {
    let name = fs::read(file).ok()?;
    Some(name.trim_ascii()).filter(|name| !name.is_empty()).map(short_hash)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_volume_is_named_by_the_disks_beneath_its_layers() {
        let sys = tempfile::tempdir().unwrap();
        let at = |name: &str| sys.path().join(name);
        for folder in ["dm-0/slaves", "md0/slaves", "vda/vda2", "sda/device"] {
            fs::create_dir_all(at(folder)).unwrap();
        }
        let files = [("vda/serial", "A"), ("vda/vda2/partition", "2"), ("sda/device/wwid", "B\n")];
        files.iter().for_each(|(file, text)| fs::write(at(file), text).unwrap());
        let links =
            [("dm-0/slaves/md0", "md0"), ("md0/slaves/a", "vda/vda2"), ("md0/slaves/b", "sda")];
        links.iter().for_each(|(link, target)| symlink(at(target), at(link)).unwrap());
        let mut names = [
            layers(&at("dm-0")).iter().filter_map(|it| disk_name(it)).collect(),
            vec![short_hash(b"A"), short_hash(b"B")],
        ];
        names.iter_mut().for_each(|it| it.sort_unstable());
        assert_eq!(names[0], names[1]);
    }

    #[test]
    fn after_a_restart_some_name_must_agree_and_none_differ() {
        let names = [None, Some(1)];
        for (machine, disks) in names.into_iter().flat_map(|a| names.map(|b| (a, b))) {
            let earlier = Hardware { attachment: 1, machine, disks };
            let restarted = Hardware { attachment: 2, ..earlier };
            let is_doubted = |it: Hardware| it.doubt(&earlier).is_some();
            assert!(!is_doubted(earlier));
            assert_eq!(is_doubted(Hardware { disks: Some(2), ..earlier }), disks.is_some());
            assert_eq!(is_doubted(restarted), machine.or(disks).is_none());
            assert_eq!(
                is_doubted(Hardware { machine: Some(2), disks: Some(1), ..restarted }),
                machine.is_some() || disks.is_none()
            );
            assert_eq!(
                is_doubted(Hardware { machine: Some(1), disks: Some(2), ..restarted }),
                disks.is_some() || machine.is_none()
            );
        }
    }
}
