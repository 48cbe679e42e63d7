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
    /// Names the directory that the partition was founded on, whose backups it may continue. It is
    /// 0 if that is not known.
    pub origin: u64,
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
            let label = Label { cluster: 7, partition: 2, generation, origin: 0 };
            assert!(label.mend(&files).unwrap());
            assert_eq!(Label::read(&files).unwrap(), Some(label));
            assert!(!label.mend(&files).unwrap());
        }
    }
}
