//! Which partition a directory's data belongs to.

use serde::{Deserialize, Serialize};

use super::{Name, read_sealed, seal_versioned};
use crate::disk::{Files, Mode};
use crate::{Error, Result};

/// The partition that last served a store. A cluster's node writes it into its directory, and it
/// goes along with copies, backups and restores, so that none of them seeds the wrong partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The number that was drawn when the cluster was created.
    pub cluster: u64,
    /// The partition's number.
    pub partition: u32,
    /// It rises each time that the partition is recreated.
    pub generation: u64,
    /// The directory that the partition was founded on, whose backups it may continue. Partitions
    /// from before format 3 have none.
    pub origin: Option<Founder>,
}

/// All that tells a directory from its copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founder {
    /// A hash of its inode, its time of birth and its store's epoch.
    pub directory: u64,
    /// Its device's number.
    pub device: u64,
    /// A hash of its path.
    pub path: u64,
    /// A hash of its disk's serial number, if that has one.
    pub disk: Option<u64>,
}

impl Label {
    /// The directory's label, if it has one.
    pub fn read(files: &Files) -> Result<Option<Self>> {
        let Some(file) = files.try_open(Name::Label, Mode::Read)? else { return Ok(None) };
        let label = read_sealed(Name::Label, &file.read_all()?)?;
        label.map(|(_, label)| Some(label)).ok_or_else(|| {
            Name::Label.damaged(
                "it is not whole. A cluster's node writes it again while it runs. In any other \
                 store, stop the node and remove it: it only names the partition that the store came from",
            )
        })
    }

    /// Puts this label in place of one that is damaged, missing or another, and says whether it did.
    /// It uses no draft, which an open store may be using. A crash can leave it damaged, to be mended again.
    pub fn mend(&self, files: &Files) -> Result<bool> {
        let write = || files.write_whole(Name::Label, &seal_versioned(self));
        match Self::read(files) {
            Ok(Some(label)) if label == *self => return Ok(false),
            Ok(Some(_)) => write()?,
            Ok(None) => {
                // On a full disk, an empty label would fail the backups that go on without one.
                write().inspect_err(|_| drop(files.remove(Name::Label)))?;
                files.sync_dir(Name::Label.dir())?;
            }
            Err(Error::Damaged { .. }) => {
                // A write into a block that cannot be read would fail.
                files.open(Name::Label, Mode::Write)?.set_size(0)?;
                write()?;
            }
            Err(_) => return Ok(false),
        }
        Ok(true)
    }

    /// Gives the directory this label, durably. The caller holds the writer's lock.
    pub fn write(&self, files: &Files) -> Result<()> {
        files.publish(Name::Label, &seal_versioned(self))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::env::Env;

    #[test]
    fn one_that_is_missing_or_out_of_date_is_written() {
        let dir = tempfile::tempdir().unwrap();
        let files = Files::new(Env::os(dir.path()).disk, 1);
        for generation in [1000, 1] {
            let label = Label { cluster: 7, partition: 2, generation, origin: None };
            assert!(label.mend(&files).unwrap());
            assert_eq!(Label::read(&files).unwrap(), Some(label));
            assert!(!label.mend(&files).unwrap());
        }
    }
}
