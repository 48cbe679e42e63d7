//! Format 4 had no [`Landmarks`](catalog::Landmarks), and no clock.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::catalog::{self, Ages, Forgotten, Lines, RuleChanges, Stalls, Timeline};
use crate::format::manifest::{self, Directory, PageRef, Unsynced};
use crate::format::record::Position;
use crate::{Head, Info};

/// The small part of a catalog.
#[derive(Serialize, Deserialize)]
pub struct Overview {
    info: Info,
    replicated: bool,
    salt: u64,
    position: Position,
    note: Option<(u64, Bytes)>,
    terms: Vec<(u64, u64)>,
    forgotten: Forgotten,
    timeline: Timeline,
    stalls: Stalls,
    ages: Ages,
    rules: RuleChanges,
    lines: Lines,
    last_returned: Option<Head>,
}

#[derive(Deserialize)]
pub struct Manifest {
    page_version: u32,
    generation: u64,
    closed: bool,
    vouched: u64,
    next_table: u64,
    overview: Overview,
    kept: Option<u64>,
    unsynced: Unsynced,
    shard_pages: Vec<Option<PageRef>>,
    client_pages: Vec<Option<PageRef>>,
    trace_pages: Vec<Option<PageRef>>,
    directories: Vec<Option<Directory>>,
}

impl From<Overview> for catalog::Overview {
    fn from(old: Overview) -> Self {
        Self {
            info: old.info,
            replicated: old.replicated,
            salt: old.salt,
            position: old.position,
            note: old.note,
            terms: old.terms,
            forgotten: old.forgotten,
            timeline: old.timeline,
            stalls: old.stalls,
            ages: old.ages,
            rules: old.rules,
            lines: old.lines,
            last_returned: old.last_returned,
            landmarks: Default::default(),
            elapsed: 0,
        }
    }
}

impl From<Manifest> for manifest::Manifest {
    fn from(old: Manifest) -> Self {
        Self {
            version: 4,
            page_version: old.page_version,
            generation: old.generation,
            closed: old.closed,
            vouched: old.vouched,
            next_table: old.next_table,
            overview: old.overview.into(),
            kept: old.kept,
            unsynced: old.unsynced,
            shard_pages: old.shard_pages,
            client_pages: old.client_pages,
            trace_pages: old.trace_pages,
            directories: old.directories,
            log_sums: Default::default(),
        }
    }
}
