//! The observer through which an open store's own process makes long reads.

use std::sync::Arc;

use crate::catalog::{Ages, Catalog};
use crate::disk::Files;
use crate::format::manifest::Manifest;
use crate::observer::{Observer, ObserverOptions, OpenStore};
use crate::shared::Shared;
use crate::{Result, Seq, Store};

impl Observer {
    /// Long reads for the process that has `store` open. Like the store's own reads, and unlike any
    /// other observer, it shows all that is saved, whether or not a commit has returned it.
    pub fn of_saved(store: &Store, options: ObserverOptions) -> Result<Self> {
        let shared = &store.core.shared;
        let own = Arc::downgrade(shared);
        Self::within(own, shared.env.clone(), &shared.files, &options)
    }
}

impl OpenStore for Shared {
    fn is_open(&self) -> bool {
        !self.is_closing()
    }

    fn saved_seq(&self) -> Seq {
        self.visible.load().seq
    }

    fn commit_ages(&self) -> Ages {
        self.ages()
    }

    fn catalog_of(&self, manifest: &Manifest, files: &Files) -> Result<Catalog> {
        let in_force = self.published();
        manifest.catalog(files, Some((&in_force.manifest, &in_force.catalog)))
    }
}
