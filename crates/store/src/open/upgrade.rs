//! Brings a directory that an earlier release wrote to the current format.

use std::io::ErrorKind;

use shardroot_tree::retention::RULES_SHARD;

use crate::catalog::{Catalog, RuleChanges};
use crate::disk::Files;
use crate::format::manifest::{Manifest, remove_twins};
use crate::format::{Name, VERSION, entry};
use crate::layout::Layout;
use crate::log::adopt_gap;
use crate::shared::Published;
use crate::space::SpaceGuard;
use crate::{Error, Result};

/// From this format on, a manifest has the changes to rules that are not flushed.
const COPIES_RULES: u32 = 3;

/// Publishes the checkpoint in force again, in the current format, if it is in an older one.
///
/// This comes before the first new record. An earlier release would take that record for a torn
/// tail and drop it, whereas it refuses a newer manifest by name. Records, logs and tables stay as
/// they are, and a crash leaves either manifest in force. What a full disk leaves undone, the first
/// checkpoint that has room does.
pub(super) fn upgrade(files: &Files, space: &SpaceGuard, layout: &mut Layout) -> Result<()> {
    let old = &layout.manifest;
    if old.version == VERSION {
        return Ok(());
    }
    adopt_gap(files, old.version)?;
    if old.version < COPIES_RULES
        && let Some(rules) = logged_rules(files, &layout.checkpointed)
    {
        layout.checkpointed.overview.rules = rules.clone();
        if layout.catalog.shard(RULES_SHARD) == layout.checkpointed.shard(RULES_SHARD) {
            layout.catalog.overview.rules = rules;
        }
    }
    let (mut new, pages) = Manifest::first(&layout.checkpointed, old.generation + 1);
    (new.closed, new.vouched, new.next_table) = (old.closed, old.vouched, old.next_table);
    new.unsynced = old.unsynced.clone();
    let mut published = new.publish(files, pages);
    // An election writes a record, so a replica is not even read until this is done. The manifest
    // alone is small, and can keep the old pages.
    while published.as_ref().is_err_and(Error::is_disk_full)
        && Layout::newest_generation(files)? == old.generation
        && (new.page_version == VERSION || space.relieve())
    {
        let Manifest { generation, overview, .. } = new;
        remove_twins(files, Name::Pages(generation))?;
        new = old.clone();
        (new.version, new.generation, new.overview) = (VERSION, generation, overview);
        published = new.publish_alone(files);
    }
    published?;
    // Until now it said that gaps are marked. It does no harm if it stays.
    files.remove(Name::Runs).ok();
    tracing::info!(from = old.version, to = VERSION, "upgraded the store's format");
    layout.manifest = new;
    Ok(())
}

/// The changes to rules in their shard's log, if that is whole.
fn logged_rules(files: &Files, catalog: &Catalog) -> Option<RuleChanges> {
    let shard = catalog.shard(RULES_SHARD);
    let (mut rules, mut root) =
        (RuleChanges::unknown_through(shard.flushed_seq), shard.flushed_root);
    for log in &shard.logs {
        let bytes = files.read(log.extent(RULES_SHARD)).ok()?;
        entry::check(&bytes, RULES_SHARD, 0).ok()?;
        root = entry::advance(root, &bytes);
        for entry in entry::entries(&bytes) {
            entry.decoded().for_each(|op| rules.take(op, entry.seq));
        }
    }
    (root == shard.root).then_some(rules)
}

impl Published {
    /// Whether the next checkpoint must write every page again, in the current format.
    pub fn has_old_pages(&self) -> bool {
        self.manifest.page_version < VERSION
    }

    /// Fails while the manifest is in an older format, since no record may be written until then.
    pub fn check_upgraded(&self) -> Result<()> {
        let full =
            || Name::Manifest(self.manifest.generation + 1).failed(ErrorKind::StorageFull.into());
        if self.manifest.version == VERSION { Ok(()) } else { Err(full()) }
    }
}
