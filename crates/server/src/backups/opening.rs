//! Opens a partition's place, and never makes it a second time.
//!
//! A volume that is not mounted leaves its mount point behind, which looks like a folder that has
//! had no backup yet. So the node's directory keeps an empty file for a place that it has seen.

use std::io::ErrorKind;
use std::path::PathBuf;

use shardroot_backup::{Error, Place, Result, is_url};
use shardroot_store::disk::{Disk, Mode};

/// The name of that file.
fn mark(all: &str, partition: u32) -> PathBuf {
    let name = blake3::hash(format!("{all}/{partition}").as_bytes()).to_hex();
    format!("place-{}", &name[..16]).into()
}

/// The place of `partition` under `all`, for the node whose directory is `own`.
pub(super) fn open(all: &str, partition: u32, own: &dyn Disk) -> Result<Place> {
    let mark = mark(all, partition);
    let was_seen = match own.size(&mark) {
        Ok(_) => true,
        Err(error) if error.kind() == ErrorKind::NotFound => false,
        Err(error) => {
            return Err(shardroot_store::Error::Io { file: mark, source: error.into() }.into());
        }
    };
    let place = match Place::of_partition(all, partition)? {
        Some(place) => place,
        None if was_seen => {
            return Err(Error::Invalid(format!(
                "{all} no longer has the folder partition-{partition}: check that its volume is \
                 mounted. To start the backups afresh, make that folder"
            )));
        }
        None => match Place::doubt(all, own.location()) {
            Some(doubt) => {
                return Err(Error::Invalid(format!(
                    "{doubt}. To start backups there all the same, run `mkdir {all}/partition-{partition}`"
                )));
            }
            None => Place::create_for_partition(all, partition)?,
        },
    };
    if !was_seen && !is_url(all) {
        // A full disk must not stop backups. The next beat tries again.
        own.open(&mark, Mode::Create).and_then(|_| own.sync_dir("".as_ref())).ok();
    }
    Ok(place)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use shardroot_store::disk::OsDisk;

    use super::*;

    #[test]
    fn a_place_is_not_made_again_while_the_disk_cannot_say_that_it_was_seen() {
        let (own, all) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let open = || open(all.path().to_str().unwrap(), 0, &OsDisk::new(own.path()));
        open().unwrap();
        fs::remove_dir_all(all.path().join("partition-0")).unwrap();
        // A link to itself cannot be looked at, even by root.
        let mark = own.path().read_dir().unwrap().next().unwrap().unwrap().path();
        fs::remove_file(&mark).and_then(|()| std::os::unix::fs::symlink(&mark, &mark)).unwrap();
        assert!(open().is_err());
        assert_eq!(all.path().read_dir().unwrap().count(), 0);
    }
}
