//! Stops a store for good once its directory is not the one that it opened.
//!
//! A record in a file that has lost its name is synced, and yet no restart will find it. So the
//! sync stage looks before it counts a record as durable, and the tick looks for an idle store.

use super::Pipeline;

impl Pipeline {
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
