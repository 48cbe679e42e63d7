//! Keeps a place from being started beneath a volume that is not mounted.
//!
//! Such a volume leaves a plain folder behind, and a backup may not write in the store's directory.
//! So a mount point is known from `/etc/fstab`, from systemd's mount units, or from a list that this user's backups keep.

use std::cell::LazyCell;
use std::collections::HashMap;
use std::io::{self, Write};
use std::path::{Component, Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use crate::{Error, Result};

const EXPECTED: &str = "/etc/fstab";
const UNITS: &str = "/etc/systemd/system";
const PACKAGED_UNITS: &str = "/usr/lib/systemd/system";
/// It exists only where systemd runs.
const SYSTEMD: &str = "/run/systemd/system";
const MOUNTED: &str = "/proc/self/mountinfo";
/// How those two spell a path's blanks.
const ESCAPES: [(&str, &str); 4] =
    [("\\", r"\134"), (" ", r"\040"), ("\t", r"\011"), ("\n", r"\012")];
/// As many as Linux follows in one path.
const MOST_LINKS: u32 = 40;
/// How long other volumes have to say where their links lead.
const PATIENCE: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(2);

/// Fails if `folder` would be a new place on the disk beneath a mount point. The user has `given`
/// it, or the one above it.
pub fn expect_mounted(folder: &Path, given: &Path) -> Result<()> {
    expect_mounted_at(folder, given)?;
    // A bind mount passes for a volume, though it may show just what an absent one left behind.
    let Some((source, point)) = resolved(folder).and_then(|real| bind_above(&real)) else {
        return Ok(());
    };
    let at_source = |path| Some(source.join(resolved(path)?.strip_prefix(&point).ok()?));
    let folder = at_source(folder).unwrap_or(source.clone());
    expect_mounted_at(&folder, &at_source(given).unwrap_or(source.clone()))
}

/// If the mount that has `real` shows a folder of another: that folder, and the mount point.
fn bind_above(real: &Path) -> Option<(PathBuf, PathBuf)> {
    let text = text_of(MOUNTED).ok()?;
    let mounts = text.lines().filter_map(mount_fields).map(|it| (it[2], path(it[3]), path(it[4])));
    let above = mounts.clone().filter(|(.., point)| real.starts_with(point));
    let (device, root, point) = above.max_by_key(|(.., point)| point.as_os_str().len())?;
    let wider = mounts.filter(|it| it.0 == device && it.1 != root && root.starts_with(&it.1));
    let (_, its_root, its_point) = wider.max_by_key(|it| it.1.as_os_str().len())?;
    Some((its_point.join(root.strip_prefix(its_root).ok()?), point))
}

/// A mount's id, its parent's, its device, the folder of that which it shows, and its mount point.
fn mount_fields(line: &str) -> Option<[&str; 5]> {
    Vec::from_iter(line.split(' ').take(5)).try_into().ok()
}

fn expect_mounted_at(folder: &Path, given: &Path) -> Result<()> {
    let (Some(real), Ok(mounted)) = (resolved(folder), volumes()) else { return Ok(()) };
    // It may wait for other volumes, and a place that is in use never needs it.
    let expected = LazyCell::new(|| {
        let (near, far) = expected(&mounted, folder);
        let (answers, unknown) = resolved_apart(&far);
        ([near, answers].concat(), unknown)
    });
    let given = given.canonicalize().ok();
    let seen = list_of_seen().and_then(|list| table(list).ok()).unwrap_or_default();
    // A plain file is often left there, to say that nothing is mounted.
    let is_bare = |point: &Path| {
        let mut entries = fs::read_dir(point).into_iter().flatten().flatten();
        !entries.any(|entry| entry.path().is_dir())
    };
    let is_absent = |point: &&Path| {
        let is_meant = || real.exists() || given.as_ref().is_some_and(|given| given != point);
        // One that has folders may have been a mount point only for another process, or long ago.
        (lists(&seen, point) && is_bare(point))
            || ((!is_meant() || is_bare(point)) && lists(&expected.0, point))
    };
    // A volume hides whatever was meant to be mounted above it.
    let mut points = below_root(&real).take_while(|point| !lists(&mounted, point));
    let why = if let Some(point) = points.clone().find(is_absent) {
        format!("no volume is mounted at {}: mount it", point.display())
    } else if !real.exists()
        && let Some(point) = points.find(|point| point.exists()).filter(|point| is_bare(point))
        && let Some(unknown) = expected.1.first()
    {
        format!("no volume is mounted at {}, and {unknown}: mend that", point.display())
    } else {
        return Ok(());
    };
    Err(Error::Invalid(format!(
        "{why}. To keep backups on the disk beneath, make a folder there and give that"
    )))
}

/// Notes the mount point of the volume that has `folder`, unless that is known already.
pub fn remember(folder: &Path) -> io::Result<()> {
    let (real, mounted) = (folder.canonicalize()?, volumes()?);
    let point = below_root(&real).find(|point| lists(&mounted, point));
    let Some((point, list)) = point.zip(list_of_seen()) else { return Ok(()) };
    // Also if a unit or `/etc/fstab` names it, since that may be deleted along with its mount.
    if table(&list).is_ok_and(|seen| lists(&seen, point)) {
        return Ok(());
    }
    fs::create_dir_all(list.parent().expect("it is in a folder"))?;
    let mut file = fs::File::options().create(true).append(true).open(list)?;
    file.write_all(format!("volume {}\n", spelled(point)).as_bytes())?;
    file.sync_all()
}

fn list_of_seen() -> Option<PathBuf> {
    let state = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    Some(
        state
            .or_else(|| Some(std::env::home_dir()?.join(".local/state")))?
            .join("shardroot/volumes"),
    )
}

/// Where volumes are mounted. A folder that is bound onto itself, as systemd does for
/// `ReadWritePaths=`, is none.
fn volumes() -> io::Result<Vec<PathBuf>> {
    let text = text_of(MOUNTED)?;
    let mounts: HashMap<_, _> =
        text.lines().filter_map(mount_fields).map(|it| (it[0], it)).collect();
    let is_on_itself = |&[id, parent, device, root, point]: &[&str; 5]| {
        let &[above, _, its_device, its_root, its_point] = mounts.get(parent)?;
        let beneath = Path::new(its_root).join(Path::new(point).strip_prefix(its_point).ok()?);
        Some(id != above && device == its_device && beneath == Path::new(root))
    };
    Ok(mounts.values().filter(|it| is_on_itself(it) != Some(true)).map(|it| path(it[4])).collect())
}

/// The folders in `/sys` of the devices under `real`, if that path is on a btrfs. Files there do not
/// give their device's number, and a mount may name any one of several.
pub fn btrfs_devices(real: &Path) -> Option<Vec<PathBuf>> {
    let text = text_of(MOUNTED).ok()?;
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

/// Where volumes should be, with no links. A volume that is `mounted` off the way to `folder` may
/// hang, so it is never entered. The second list has the entries that lead into one, as they are.
fn expected(mounted: &[PathBuf], folder: &Path) -> (Vec<PathBuf>, Vec<PathBuf>) {
    let ways = [std::path::absolute(folder).ok(), resolved(folder)];
    let is_off =
        |path: &Path| lists(mounted, path) && !ways.iter().flatten().any(|it| it.starts_with(path));
    let (mut near, mut far) = (Vec::new(), Vec::new());
    let entries = table(EXPECTED).unwrap_or_default().into_iter().chain(points_of_units());
    for entry in entries.filter(|it| it.is_absolute()) {
        match followed(&entry, &is_off, MOST_LINKS) {
            Some(point) => near.push(point),
            None if lists(mounted, &entry) => {}
            None => far.push(entry),
        }
    }
    (near, far)
}

/// A packaged unit counts only if a link in a folder of units enables it. A package's own link means
/// nothing in a container that runs no systemd, or if the operator has masked or replaced the unit.
fn points_of_units() -> impl Iterator<Item = PathBuf> {
    let list = |dir: PathBuf| fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
    let files = list(UNITS.into()).flat_map(move |it| list(it.clone()).chain([it]));
    let is_in_force = |link: &PathBuf| {
        let is_replaced = link.file_name().is_some_and(|it| Path::new(UNITS).join(it).exists());
        Path::new(SYSTEMD).exists() && !is_replaced
    };
    let files = files.chain(list(PACKAGED_UNITS.into()).flat_map(list).filter(is_in_force));
    files.filter(|it| it.extension().is_some_and(|kind| kind == "mount")).filter_map(|unit| {
        let text = text_of(unit).ok()?;
        let mut settings = text.lines().filter_map(|line| line.split_once('='));
        Some(settings.rfind(|(name, _)| name.trim() == "Where")?.1.trim().into())
    })
}

/// Those of `entries` that can be resolved in time, with no links, and what kept the others from it.
///
/// Each has a process. A thread would not do: nothing ends one whose request a FUSE server has
/// taken, and its process could then not exit.
fn resolved_apart(entries: &[PathBuf]) -> (Vec<PathBuf>, Vec<String>) {
    let start = |entry| {
        let mut command = Command::new("realpath");
        command.arg("-m").arg(entry).current_dir("/");
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()
    };
    let (children, deadline) =
        (Vec::from_iter(entries.iter().map(start)), Instant::now() + PATIENCE);
    let (mut answers, mut unknown) = (Vec::new(), Vec::new());
    for (child, entry) in children.into_iter().zip(entries) {
        match child.and_then(|child| printed_by(child, deadline)) {
            Ok(point) => answers.push(point),
            Err(error) => unknown.push(format!(
                "{} in {EXPECTED} may lead there, but cannot be resolved ({error})",
                entry.display()
            )),
        }
    }
    (answers, unknown)
}

/// The path that `child` prints, if it ends by the `deadline`.
fn printed_by(mut child: Child, deadline: Instant) -> io::Result<PathBuf> {
    while child.try_wait()?.is_none() {
        if Instant::now() >= deadline {
            child.kill()?;
            thread::Builder::new().spawn(move || child.wait())?;
            return Err(io::ErrorKind::TimedOut.into());
        }
        thread::sleep(POLL);
    }
    let printed = child.wait_with_output()?.stdout;
    let line = printed.strip_suffix(b"\n").ok_or(io::Error::other("`realpath -m` failed"))?;
    Ok(String::from_utf8_lossy(line).into_owned().into())
}

/// `path` with up to `links` links followed, unless that leads through a folder that `is_off`.
fn followed(path: &Path, is_off: &dyn Fn(&Path) -> bool, links: u32) -> Option<PathBuf> {
    let (mut done, mut rest) = (PathBuf::new(), path.components());
    while let Some(part) = rest.next() {
        match part {
            Component::ParentDir => _ = done.pop(),
            part => done.push(part),
        }
        if is_off(&done) {
            return None;
        } else if let Ok(target) = fs::read_link(&done) {
            done.pop();
            return followed(&done.join(target).join(rest), is_off, links.checked_sub(1)?);
        }
    }
    Some(done)
}

/// The second field of each line.
fn table(file: impl AsRef<Path>) -> io::Result<Vec<PathBuf>> {
    let text = text_of(file)?;
    let lines = text.lines().filter(|line| !line.trim_start().starts_with('#'));
    Ok(lines.filter_map(|line| line.split_ascii_whitespace().nth(1)).map(path).collect())
}

fn text_of(file: impl AsRef<Path>) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(file)?).into_owned())
}

fn lists(table: &[PathBuf], point: &Path) -> bool {
    table.contains(&PathBuf::from(&*point.to_string_lossy()))
}

fn path(spelled: &str) -> PathBuf {
    let plain = |text: String, (plain, escaped): &(&str, &str)| text.replace(escaped, plain);
    ESCAPES.iter().rfold(spelled.into(), plain).into()
}

fn spelled(point: &Path) -> String {
    let text = point.to_string_lossy().into_owned();
    ESCAPES.iter().fold(text, |text, (plain, escaped)| text.replace(plain, escaped))
}

/// `path` and the folders above it, nearest first.
fn below_root(path: &Path) -> impl Iterator<Item = &Path> + Clone {
    path.ancestors().filter(|it| it.parent().is_some())
}

/// `path` with no links, as far as it exists.
fn resolved(path: &Path) -> Option<PathBuf> {
    let path = std::path::absolute(path).ok()?;
    let mut ancestors = path.ancestors();
    ancestors.find_map(|it| {
        let rest = path.strip_prefix(it).ok()?;
        Some(it.canonicalize().ok()?.components().chain(rest.components()).collect())
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn links_are_followed_but_not_through_a_volume_that_may_hang() {
        let temp = tempfile::tempdir().unwrap();
        let at = |name: &str| temp.path().canonicalize().unwrap().join(name);
        fs::create_dir(at("hung")).unwrap();
        let links = [("near", "hung/../point"), ("far", "hung/link"), ("hung/link", "../point")];
        links.iter().for_each(|(link, target)| symlink(target, at(link)).unwrap());
        symlink("loop", at("loop")).unwrap();
        for name in ["near", "far"] {
            assert_eq!(followed(&at(name), &|_| false, MOST_LINKS), Some(at("point")));
            assert_eq!(followed(&at(name), &|it| it == at("hung"), MOST_LINKS), None);
        }
        assert_eq!(followed(&at("loop"), &|_| false, MOST_LINKS), None);
    }
}
