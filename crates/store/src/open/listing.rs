//! Lists a store's tables while its open reads the manifest and the log. There may be 200,000.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_channel::oneshot;

use crate::Result;
use crate::disk::Files;
use crate::env::{Env, Pool};
use crate::format::{Dir, Name};

/// No table may be made or removed until it has [ended](Self::end).
pub(super) struct TableListing(Option<oneshot::Receiver<Result<BTreeSet<Name>>>>);

fn list(files: &Files) -> Result<BTreeSet<Name>> {
    Ok(files.list(Dir::Tables)?.into_iter().collect())
}

impl TableListing {
    pub fn begin(env: &Env, files: &Arc<Files>) -> Self {
        // A simulation opens stores inside its jobs, where nothing may wait.
        Self((!env.scheduler.is_simulated()).then(|| {
            let (files, (sender, receiver)) = (files.clone(), oneshot::channel());
            env.spawn(Pool::Wait, move || drop(sender.send(list(&files))));
            receiver
        }))
    }

    pub fn end(self, env: &Env, files: &Files) -> Result<BTreeSet<Name>> {
        self.0.and_then(|listed| env.wait(listed)).unwrap_or_else(|| list(files))
    }
}
