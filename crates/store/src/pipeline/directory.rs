//! Stops a store for good once its directory is not the one that it opened.
//!
//! A record in a file that has lost its name is synced, and yet no restart will find it. So the
//! sync stage looks before it counts a record as durable, and the tick looks for an idle store.

use std::sync::Arc;

use super::Pipeline;

impl Pipeline {
    /// Where another program's write may go unreported, reads back all that a restart would need
    /// of the commit log. Records that were written over count as a disturbance.
    pub(super) fn read_back_if_unwatched(&self) {
        let shared = &self.shared;
        while shared.files.may_miss_writes() {
            let published = shared.published();
            let found = shared.writer.lock().overwritten_after(published.manifest.synced());
            let Some(segment) = found else { return };
            // A later checkpoint may have let the store itself reclaim that segment.
            if Arc::ptr_eq(&published, &shared.published()) {
                return drop(shared.files.disturbed(segment, "overwritten"));
            }
        }
    }

    /// Fails the pipeline if the directory was disturbed, and says whether it was. The rollback
    /// then fails too, so the batches in flight end unknown, and no later commit runs.
    pub(super) fn fail_if_disturbed(&self) -> bool {
        let (files, writer) = (&self.shared.files, &self.shared.writer);
        let looked = files.look_for_disturbance().and_then(|()| {
            files.check_foreign_writes(|segment| writer.lock().check_not_overwritten(segment))
        });
        let Err(error) = looked else { return false };
        let mut state = self.state.lock();
        if !state.has_log_failed() {
            state.fail(&error, true);
        }
        true
    }
}
