//! Which volume a folder is on.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// How `/proc/self/mountinfo` and `/etc/fstab` spell a path's blanks.
const ESCAPES: [(&str, &str); 4] =
    [(r"\040", " "), (r"\011", "\t"), (r"\012", "\n"), (r"\134", "\\")];

/// Where systemd's units are.
const UNITS: [&str; 4] = [
    "/etc/systemd/system",
    "/run/systemd/system",
    "/usr/local/lib/systemd/system",
    "/usr/lib/systemd/system",
];

/// Why first backups of the store in `store` may not be meant to go to `folder`.
///
/// A volume that is not mounted leaves a plain folder behind, and nothing tells that from one which is
/// meant. So wherever that may have happened, the operator must say so.
pub fn doubt(folder: &Path, store: &Path) -> Option<String> {
    let folder = std::path::absolute(folder).ok()?;
    // The dot has an automounter mount it first.
    let (given, real) =
        folder.ancestors().find_map(|it| Some((it, it.join(".").canonicalize().ok()?)))?;
    let temporary = std::env::temp_dir().canonicalize().ok().filter(|it| it.parent().is_some());
    let own = volume(&real);
    let is_bare =
        || !fs::read_dir(&real).into_iter().flatten().flatten().any(|it| it.path().is_dir());
    let why = if temporary.is_some_and(|it| real.starts_with(it)) {
        return None;
    } else if own == volume(store) {
        "is on the store's own file system, and would be lost with it"
    } else if own == volume("/".as_ref()) {
        "is on the root file system"
    } else if let Some(point) =
        absent_volumes().find(|it| real.starts_with(it) && own == volume(it))
    {
        return Some(format!("{} is a mount point, and nothing is mounted there", point.display()));
    } else if given != folder && real.parent().is_some_and(|it| own == volume(it)) && is_bare() {
        "is empty, as a mount point is"
    } else {
        return None;
    };
    Some(format!("{} {why}. Check that the backups' volume is mounted", given.display()))
}

/// The mount points that `/etc/fstab` or a unit of systemd names, and that have nothing mounted. Only
/// they tell an empty mount point from an empty folder inside a volume.
fn absent_volumes() -> impl Iterator<Item = PathBuf> {
    let text =
        |file: &Path| String::from_utf8_lossy(&fs::read(file).unwrap_or_default()).into_owned();
    let column = |file: &str, at: usize| {
        let text = text(file.as_ref());
        let rows = text.lines().filter(|line| !line.trim_start().starts_with('#'));
        Vec::from_iter(rows.filter_map(|line| line.split_ascii_whitespace().nth(at)).map(path))
    };
    let units = UNITS.iter().flat_map(fs::read_dir).flatten().flatten().map(|it| it.path());
    let units = units.filter(|it| it.extension().is_some_and(|it| it == "mount"));
    let of_unit = move |unit: PathBuf| {
        let text = text(&unit);
        let mut settings = text.lines().filter_map(|line| line.split_once('='));
        settings.rfind(|it| it.0.trim() == "Where").map(|it| PathBuf::from(it.1.trim()))
    };
    let mounted = column("/proc/self/mountinfo", 4);
    let named = column("/etc/fstab", 1).into_iter().chain(units.filter_map(of_unit));
    let real = named.filter(|it| it.is_absolute()).filter_map(|it| it.canonicalize().ok());
    real.filter(move |point| !mounted.contains(point))
}

/// The same for all folders of one file system. Those of a btrfs have many device numbers.
fn volume(path: &Path) -> Result<Vec<PathBuf>, Option<u64>> {
    let devices = path.canonicalize().ok().and_then(|real| btrfs_devices(&real));
    devices.ok_or_else(|| path.metadata().ok().map(|it| it.dev()))
}

/// The folders in `/sys` of the devices under `real`, if that path is on a btrfs. Files there do not
/// give their device's number, and a mount may name any one of several.
pub fn btrfs_devices(real: &Path) -> Option<Vec<PathBuf>> {
    let text = String::from_utf8_lossy(&fs::read("/proc/self/mountinfo").ok()?).into_owned();
    let mounts = text.lines().filter_map(|line| Some((path(line.split(' ').nth(4)?), line)));
    let above = mounts.filter(|(point, _)| real.starts_with(point));
    let (_, line) = above.max_by_key(|(point, _)| point.as_os_str().len())?;
    let source = path(line.split_once(" - btrfs ")?.1.split(' ').next()?);
    fs::read_dir("/sys/fs/btrfs").ok()?.flatten().find_map(|system| {
        let devices = Vec::from_iter(fs::read_dir(system.path().join("devices")).ok()?.flatten());
        let is_ours = devices.iter().any(|it| Some(&*it.file_name()) == source.file_name());
        is_ours.then(|| devices.iter().map(fs::DirEntry::path).collect())
    })
}

fn path(spelled: &str) -> PathBuf {
    let plain = |text: String, (escaped, plain): &(&str, &str)| text.replace(escaped, plain);
    ESCAPES.iter().fold(spelled.into(), plain).into()
}
