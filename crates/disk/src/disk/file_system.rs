//! Holds a directory's file system to what the promises assume of it.

use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, fstat, fstatfs, major, minor, open, statx};
use rustix::ioctl::{Getter, ioctl, opcode};

use super::claim::refusal;
use super::power_loss::Hazard;

/// Values of `statfs`'s `f_type`.
const EXT4: u32 = 0xef53;
const XFS: u32 = 0x5846_5342;
const BTRFS: u32 = 0x9123_683e;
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

/// Bits of ext4's compatible features.
const HAS_JOURNAL: u32 = 0x4;
const FAST_COMMIT: u32 = 0x400;

#[derive(Clone, Default)]
pub(super) struct FileSystem {
    kind: u32,
    /// `None` unless it is ext4 and the kernel says.
    has_journal: Option<bool>,
    /// Those of an overlay include those of the file system that it writes to, if that is in reach.
    pub hazards: Vec<Hazard>,
    /// It is ext4, and the kernel does not tell its features.
    pub may_hide_fast_commit: bool,
}

impl FileSystem {
    pub fn of(dir: BorrowedFd<'_>) -> io::Result<Self> {
        let (kind, options) = (fstatfs(dir)?.f_type as u32, mount_options(dir).unwrap_or_default());
        let mut found = match kind {
            EXT4 => Self::ext4(dir)?,
            OVERLAY => {
                Self { has_journal: None, ..Self::beneath(dir, &options).unwrap_or_default() }
            }
            TMPFS | RAMFS => Self { hazards: vec![Hazard::InMemory], ..Self::default() },
            _ => Self::default(),
        };
        found.hazards.extend(options.split(',').filter_map(hazard_of));
        found.hazards.dedup();
        Ok(Self { kind, ..found })
    }

    fn ext4(dir: BorrowedFd<'_>) -> io::Result<Self> {
        let device = fstat(dir)?.st_dev;
        let link = format!("/sys/dev/block/{}:{}", major(device), minor(device));
        let device = fs::read_link(link).ok().and_then(|to| to.file_name().map(PathBuf::from));
        let ask = |folder: &str, file| {
            fs::read_to_string(Path::new(folder).join(device.as_ref()?).join(file)).ok()
        };
        let features = ext4_features(dir);
        let has = |feature: u32| features.map(|all| all & feature != 0);
        // A mount with `noload` has the feature, and no journal.
        let runs_journal = ask("/sys/fs/ext4", "journal_task").map(|task| task.trim() != "<none>");
        let has_journal = runs_journal.or(has(HAS_JOURNAL));
        // These counters stay at 0 without the feature.
        let counts = ask("/proc/fs/ext4", "fc_info").unwrap_or_default();
        let mut counts = counts.lines().filter_map(|line| line.split_once(' '));
        let commits_fast = has(FAST_COMMIT) == Some(true)
            || counts.any(|(count, of)| matches!(of, "commits" | "ineligible") && count != "0");
        // Unlike the table of mounts, this has the options that the superblock sets.
        let options = ask("/proc/fs/ext4", "options").unwrap_or_default();
        let mut hazards = Vec::from_iter((has_journal == Some(false)).then_some(Hazard::NoJournal));
        hazards.extend(commits_fast.then_some(Hazard::FastCommit));
        hazards.extend(options.lines().filter_map(hazard_of));
        Ok(Self { kind: EXT4, has_journal, hazards, may_hide_fast_commit: features.is_none() })
    }

    /// The file system that an overlay writes to. Within a container that path leads nowhere, or
    /// elsewhere. An overlay gives the size of its own.
    fn beneath(overlay: BorrowedFd<'_>, options: &str) -> Option<Self> {
        let path = options.split(',').find_map(|option| option.strip_prefix("upperdir="))?;
        let upper = open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).ok()?;
        let (found, own) = (fstatfs(&upper).ok()?, fstatfs(overlay).ok()?);
        let is_it = found.f_type as u32 != OVERLAY && found.f_blocks == own.f_blocks;
        is_it.then(|| Self::of(upper.as_fd()).ok())?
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

    /// Whether a mapping and a descriptor are known to share one cache, which a sync writes whole.
    pub fn has_sound_mappings(&self) -> bool {
        matches!(self.kind, EXT4 | XFS | BTRFS | TMPFS)
    }

    pub fn unmet_assumptions(&self) -> Vec<String> {
        let fuse = "the file system is FUSE, which may be remote and may ignore syncs";
        let fuse = (self.kind == FUSE).then(|| fuse.into());
        self.hazards.iter().map(Hazard::to_string).chain(fuse).collect()
    }
}

/// Whether ext4 has stopped itself after an error. From Linux 6.15 on it does not turn read-only then.
pub(super) fn has_stopped(dir: BorrowedFd<'_>) -> bool {
    let says_so = |all: String| all.split(',').any(|it| matches!(it, "emergency_ro" | "shutdown"));
    mount_options(dir).is_some_and(says_so)
}

/// The spellings are those of ext4, btrfs, F2FS, NILFS, ReiserFS, overlays, and XFS before Linux 4.19.
fn hazard_of(option: &str) -> Option<Hazard> {
    match option {
        "nobarrier" | "barrier=0" | "barrier=none" | "fsync_mode=nobarrier" => {
            Some(Hazard::NoBarrier)
        }
        "volatile" | "fsync=volatile" => Some(Hazard::Volatile),
        _ => None,
    }
}

/// The options of the file system that `dir` is on, with commas between them.
fn mount_options(dir: BorrowedFd<'_>) -> Option<String> {
    let mount = statx(dir, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID).ok()?.stx_mnt_id;
    let (start, mounts) = (format!("{mount} "), fs::read("/proc/thread-self/mountinfo").ok()?);
    let mounts = String::from_utf8_lossy(&mounts);
    Some(mounts.lines().find(|line| line.starts_with(&start))?.rsplit(' ').next()?.into())
}

/// The compatible features in ext4's superblock, which Linux tells anyone from 6.18 on.
#[expect(unsafe_code, reason = "no library wraps this ioctl")]
fn ext4_features(dir: BorrowedFd<'_>) -> Option<u32> {
    /// `struct ext4_tune_sb_params`, as words.
    type Parameters = [u32; 58];
    const FEATURE_COMPAT: usize = 16;
    type GetTuneSbParam = Getter<{ opcode::read::<Parameters>(b'f', 45) }, Parameters>;
    // SAFETY: the request names the size of `Parameters`, and ext4 fills all of that or fails.
    unsafe { ioctl(dir, GetTuneSbParam::new()) }.ok().map(|words| words[FEATURE_COMPAT])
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
