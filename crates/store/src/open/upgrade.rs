//! Brings a directory that an earlier release wrote to the current format.

use std::io::ErrorKind;

use crate::Result;
use crate::disk::Files;
use crate::format::manifest::Manifest;
use crate::format::{Name, VERSION};
use crate::layout::Layout;
use crate::log::adopt_gap;
use crate::shared::Published;

/// Publishes the checkpoint in force again, in the current format, if it is in an older one.
///
/// This comes before the first new record. An earlier release would take that record for a torn
/// tail and drop it, whereas it refuses a newer manifest by name. Records, logs and tables stay as
/// they are, and a crash leaves either manifest in force. If the disk is too full for this, the first
/// checkpoint that has room does the same.
pub(super) fn upgrade(files: &Files, layout: &mut Layout) -> Result<()> {
    let old = &layout.manifest;
    if old.version == VERSION {
        return Ok(());
    }
    adopt_gap(files, old.version)?;
    // Nothing reads it, so it does no harm if it stays.
    files.remove(Name::Runs).ok();
    let (mut new, pages) = Manifest::first(&layout.checkpointed, old.generation + 1);
    (new.closed, new.vouched, new.next_table) = (old.closed, old.vouched, old.next_table);
    new.unsynced = old.unsynced.clone();
    new.publish(files, pages)?;
    tracing::info!(from = old.version, to = VERSION, "upgraded the store's format");
    layout.manifest = new;
    Ok(())
}

impl Published {
    /// Fails while the manifest is in an older format, since no record may be written until then.
    pub fn check_upgraded(&self) -> Result<()> {
        let full =
            || Name::Manifest(self.manifest.generation + 1).failed(ErrorKind::StorageFull.into());
        if self.manifest.version == VERSION { Ok(()) } else { Err(full()) }
    }
}
