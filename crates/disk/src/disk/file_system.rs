//! Holds a directory's file system to what the promises assume of it.

use std::os::fd::BorrowedFd;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{fstat, fstatfs, major, minor};

use super::claim::refusal;

/// Values of `statfs`'s `f_type`.
const EXT4: u32 = 0xef53;
const OVERLAY: u32 = 0x794c_7630;
const FUSE: u32 = 0x6573_5546;
const TMPFS: u32 = 0x0102_1994;
const RAMFS: u32 = 0x8584_58f6;
/// Another machine can change these unseen, and their locks and caches follow other rules.
const NETWORK: [(u32, &str); 12] = [
    (0x6969, "NFS"),
    (0x517b, "SMB"),
    (0xfe53_4d42, "SMB"),
    (0xff53_4d42, "CIFS"),
    (0x00c3_6400, "CephFS"),
    (0x0102_1997, "9P"),
    (0x5346_414f, "AFS"),
    (0x6b41_4653, "AFS"),
    (0x0bd0_0bd0, "Lustre"),
    (0x4750_4653, "GPFS"),
    (0x0116_1970, "GFS2"),
    (0x7461_636f, "OCFS2"),
];

#[derive(Clone, Copy, Default)]
pub(super) struct FileSystem {
    kind: u32,
    /// `None` unless it is ext4 and the kernel says.
    has_journal: Option<bool>,
    skips_flushes: bool,
    pub commits_fast: bool,
}

impl FileSystem {
    pub fn of(dir: BorrowedFd<'_>) -> io::Result<Self> {
        let (kind, device) = (fstatfs(dir)?.f_type as u32, fstat(dir)?.st_dev);
        let link = format!("/sys/dev/block/{}:{}", major(device), minor(device));
        let device = fs::read_link(link).ok().and_then(|to| to.file_name().map(PathBuf::from));
        let ask = |folder: &str, file| {
            fs::read_to_string(Path::new(folder).join(device.as_ref()?).join(file)).ok()
        };
        let has_journal = ask("/sys/fs/ext4", "journal_task").map(|task| task.trim() != "<none>");
        let options = ask("/proc/fs/ext4", "options").unwrap_or_default();
        let skips_flushes = options.lines().any(|it| it == "nobarrier");
        // The feature is not among the options. Its counters stay at 0 without it.
        let counts = ask("/proc/fs/ext4", "fc_info").unwrap_or_default();
        let mut counts = counts.lines().filter_map(|line| line.split_once(' '));
        let commits_fast =
            counts.any(|(count, of)| matches!(of, "commits" | "ineligible") && count != "0");
        Ok(Self { kind, has_journal, skips_flushes, commits_fast })
    }

    pub fn check_is_local(&self) -> io::Result<()> {
        match NETWORK.iter().find(|(kind, _)| *kind == self.kind) {
            Some((_, name)) => Err(refusal(format!(
                "it is on {name}, a network file system: move the store to a local disk or a \
                 block volume"
            ))),
            None => Ok(()),
        }
    }

    pub fn may_have_journal(&self) -> bool {
        self.has_journal != Some(false)
    }

    /// Without a journal, ext4 lets one sync take a file's dirty extent block from another, which
    /// then returns before the block is written. An overlay may lie on such a file system.
    pub fn may_overlap_syncs(&self) -> bool {
        !matches!(self.kind, EXT4 | OVERLAY) || self.has_journal == Some(true)
    }

    pub fn unmet_assumptions(&self) -> Vec<String> {
        let all = [
            (
                self.has_journal == Some(false),
                "ext4 has no journal, so a power loss can damage the file system itself",
            ),
            (
                self.skips_flushes,
                "ext4 is mounted with nobarrier, so a sync does not flush the drive's cache",
            ),
            (
                self.commits_fast,
                "ext4 has fast_commit, with which a power loss has taken synced appends: turn it off \
                 with `tune2fs -O ^fast_commit`",
            ),
            (
                matches!(self.kind, TMPFS | RAMFS),
                "the file system is in memory, so nothing survives a reboot",
            ),
            (
                self.kind == FUSE,
                "the file system is FUSE, which may be remote and may ignore syncs",
            ),
        ];
        all.into_iter().filter(|(is_unmet, _)| *is_unmet).map(|(_, what)| what.into()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file_system(kind: libc::c_long, has_journal: Option<bool>) -> FileSystem {
        FileSystem { kind: kind as u32, has_journal, ..FileSystem::default() }
    }

    #[test]
    fn a_network_file_system_is_refused_by_name() {
        let refused = file_system(libc::NFS_SUPER_MAGIC, None).check_is_local().unwrap_err();
        assert!(refused.to_string().contains("NFS"), "{refused}");
        file_system(libc::XFS_SUPER_MAGIC, None).check_is_local().unwrap();
    }

    #[test]
    fn syncs_overlap_on_ext4_only_if_it_is_known_to_have_a_journal() {
        let overlaps = |journal| file_system(libc::EXT4_SUPER_MAGIC, journal).may_overlap_syncs();
        assert_eq!([Some(true), Some(false), None].map(overlaps), [true, false, false]);
        assert!(file_system(libc::XFS_SUPER_MAGIC, None).may_overlap_syncs());
    }
}
