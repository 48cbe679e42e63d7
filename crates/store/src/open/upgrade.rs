//! Brings a directory that an earlier release wrote to the current format.

use crate::Result;
use crate::disk::Files;
use crate::format::VERSION;
use crate::format::manifest::Manifest;
use crate::layout::Layout;

/// Publishes the checkpoint in force again, in the current format, if it is in an older one.
///
/// This comes before the first new record. An earlier release would take that record for a torn
/// tail and drop it, whereas it refuses a newer manifest by name. Records, logs and tables stay as
/// they are, and a crash leaves either manifest in force.
pub(super) fn upgrade(files: &Files, layout: &mut Layout) -> Result<()> {
    let old = &layout.manifest;
    if old.version == VERSION {
        return Ok(());
    }
    let (mut new, pages) = Manifest::first(&layout.checkpointed, old.generation + 1);
    (new.closed, new.vouched, new.next_table) = (old.closed, old.vouched, old.next_table);
    new.publish(files, &pages)?;
    tracing::info!(from = old.version, to = VERSION, "upgraded the store's format");
    layout.manifest = new;
    Ok(())
}
