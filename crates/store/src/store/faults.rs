//! What is wrong with a store's disk, directory and files.

use crate::disk::Files;
use crate::format::Name;
use crate::{DiskHealth, Error, Result, ShardId, Store, Trial};

impl Store {
    /// How its disk fares. This waits for nothing.
    pub fn disk_health(&self) -> DiskHealth {
        self.core.health.verdict()
    }

    /// Its files, for tests of which calls it watches for hangs.
    #[doc(hidden)]
    pub fn files(&self) -> &Files {
        &self.core.files
    }

    /// Starts to write, sync and remove a small file in each of its folders. A disk that has had
    /// nothing to write may fail that, though it looks sound.
    pub fn try_disk(&self) -> Trial {
        self.core.health.ask_for_trial()
    }

    /// Whether `trial` has ended, so that [`disk_health`](Self::disk_health) goes by it or a later one.
    pub fn has_tried_disk(&self, trial: Trial) -> bool {
        self.core.health.has_ended(trial)
    }

    /// Fails if the directory, or a file that the store needs, was removed, moved or replaced since
    /// the store was opened. Such a store saves nothing more: close it, and open it again.
    pub fn check_directory(&self) -> Result<()> {
        self.core.files.check_undisturbed()
    }

    /// What has been found damaged, and not found whole since: one [`Error::Damaged`] for each such
    /// shard, and at most one for the files that the shards share.
    pub fn damage(&self) -> Vec<Error> {
        self.core.known_damage()
    }

    /// Whether some of that [damage](Self::damage) is still on its way to the disk. Show it once
    /// this is false, and no crash forgets it. A disk that fails or hangs is not waited for.
    pub fn is_noting_damage(&self) -> bool {
        self.core.is_noting_damage()
    }

    /// Takes note of an error from another reader of the store's files, if it is damage.
    pub fn report_damage(&self, error: &Error) {
        self.core.report(error);
        self.core.checkpointer.replace_if_damaged(error);
    }

    /// Reads back all files of the manifest in force. If one is damaged, the next checkpoint replaces it.
    pub fn scrub_manifest(&self) {
        self.core.checkpointer.renew_if_damaged();
    }

    /// Takes note that these `files` of `shard` were read, and are whole. Its damage is forgotten,
    /// unless it is in another file that is still there, such as a newer one.
    pub fn report_whole(&self, shard: ShardId, files: &[Name]) {
        self.core.report_whole(shard, files);
    }
}
