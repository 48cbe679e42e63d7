//! Keeps a place from being started beneath a volume that is not mounted.
//!
//! Such a volume leaves a plain folder behind, and a backup may not write in the store's directory.
//! So a mount point is known from `/etc/fstab`, or from a list that this user's backups keep.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::{env, fs};

use crate::{Error, Result};

const EXPECTED: &str = "/etc/fstab";
const MOUNTED: &str = "/proc/self/mounts";
/// How those two spell a path's blanks.
const ESCAPES: [(&str, &str); 4] =
    [("\\", r"\134"), (" ", r"\040"), ("\t", r"\011"), ("\n", r"\012")];

/// Fails if `folder` would be a new place on the disk beneath a mount point.
pub fn expect_mounted(folder: &Path) -> Result<()> {
    let (Some(folder), Ok(mounted)) = (resolved(folder), table(MOUNTED)) else { return Ok(()) };
    let expected = table(EXPECTED).unwrap_or_default();
    let seen = list_of_seen().and_then(|list| table(list).ok()).unwrap_or_default();
    let is_absent = |point: &&Path| {
        let is_bare = || fs::read_dir(point).map_or(true, |mut entries| entries.next().is_none());
        // One that has files may have been a mount point only for another process, or long ago.
        match lists(&expected, point) {
            true => !folder.exists() || is_bare(),
            false => lists(&seen, point) && is_bare(),
        }
    };
    // A volume hides whatever was meant to be mounted above it.
    let mut points = below_root(&folder).take_while(|point| !lists(&mounted, point));
    points.find(is_absent).map_or(Ok(()), |point| {
        Err(Error::Invalid(format!(
            "no volume is mounted at {}: mount it. To keep backups on the disk beneath, make a \
             folder there and give that",
            point.display()
        )))
    })
}

/// Notes the mount point of the volume that has `folder`, unless that is known already.
pub fn remember(folder: &Path) -> io::Result<()> {
    let (folder, mounted) = (folder.canonicalize()?, table(MOUNTED)?);
    let point = below_root(&folder).find(|point| lists(&mounted, point));
    let Some((point, list)) = point.zip(list_of_seen()) else { return Ok(()) };
    if [table(EXPECTED), table(&list)].iter().flatten().any(|known| lists(known, point)) {
        return Ok(());
    }
    fs::create_dir_all(list.parent().expect("it is in a folder"))?;
    let mut file = fs::File::options().create(true).append(true).open(list)?;
    file.write_all(format!("volume {}\n", spelled(point)).as_bytes())?;
    file.sync_all()
}

fn list_of_seen() -> Option<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    Some(state.or_else(|| Some(env::home_dir()?.join(".local/state")))?.join("shardroot/volumes"))
}

/// The second field of each line.
fn table(file: impl AsRef<Path>) -> io::Result<Vec<PathBuf>> {
    let bytes = fs::read(file)?;
    let text = String::from_utf8_lossy(&bytes);
    let lines = text.lines().filter(|line| !line.trim_start().starts_with('#'));
    Ok(lines.filter_map(|line| line.split_ascii_whitespace().nth(1)).map(PathBuf::from).collect())
}

fn lists(table: &[PathBuf], point: &Path) -> bool {
    table.contains(&spelled(point).into())
}

fn spelled(point: &Path) -> String {
    let text = point.to_string_lossy().into_owned();
    ESCAPES.iter().fold(text, |text, (plain, escaped)| text.replace(plain, escaped))
}

/// `path` and the folders above it, nearest first.
fn below_root(path: &Path) -> impl Iterator<Item = &Path> {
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
