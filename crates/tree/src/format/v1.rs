//! Format version 1, which release 0.1.0 wrote, and how it becomes the current one.
//!
//! Postcard has no field names, so a type cannot read what an earlier shape of it wrote. Whoever
//! changes a stored type therefore leaves its released shape here, and converts it.
//! An alias stands for a type that has not changed.

mod shards;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;

use self::shards::ShardState;
use super::manifest::{self, PageRef};
use super::record::Position;
use super::{Digest, Versioned};
use crate::{Receipt, Seq, ShardId, catalog};

/// A client as format 1 stored it.
#[derive(Deserialize)]
pub struct Client {
    transient: bool,
    first: u64,
    highest: u64,
    last_seq: Seq,
    floor: u64,
    receipts: Vec<(u64, Receipt)>,
}

/// A manifest as format 1 stored it.
#[derive(Deserialize)]
pub struct Manifest {
    generation: u64,
    closed: bool,
    vouched: u64,
    next_table: u64,
    overview: Overview,
    shard_pages: Vec<Option<PageRef>>,
    client_pages: Vec<Option<PageRef>>,
}

impl Versioned for manifest::Manifest {
    type V1 = Manifest;

    fn upgrade(old: Manifest) -> Self {
        Self {
            version: 1,
            generation: old.generation,
            closed: old.closed,
            vouched: old.vouched,
            next_table: old.next_table,
            overview: catalog::Overview::upgrade(old.overview),
            unsynced: manifest::Unsynced::default(),
            shard_pages: old.shard_pages,
            client_pages: old.client_pages,
            trace_pages: Vec::new(),
            directories: Vec::new(),
        }
    }
}

/// An overview as format 1 stored it.
#[derive(Deserialize)]
pub struct Overview {
    info: catalog::Info,
    replicated: bool,
    salt: u64,
    position: Position,
    note: Option<(u64, Bytes)>,
    terms: Vec<(u64, u64)>,
    forgotten: catalog::Forgotten,
    timeline: catalog::Points,
}

impl Versioned for catalog::Overview {
    type V1 = Overview;

    fn upgrade(old: Overview) -> Self {
        let Overview { info, replicated, salt, position, note, terms, forgotten, timeline } = old;
        // Dates are all that is known of these commits.
        let mut dates = timeline.clone();
        if position.head.seq > dates.last().1 {
            dates.push(position.time.max(dates.last().0), position.head.seq);
        }
        let ages = catalog::Ages::dated(&dates);
        let timeline = catalog::Timeline { points: timeline, behind_since: None };
        Self { info, replicated, salt, position, note, terms, forgotten, timeline, ages }
    }
}

/// A page of shards.
impl Versioned for catalog::ShardPage {
    type V1 = BTreeMap<ShardId, ShardState>;

    fn upgrade(old: Self::V1) -> Self {
        BTreeMap::from_iter(old.into_iter().map(|(shard, state)| (shard, state.upgrade()))).into()
    }
}

/// A page of clients.
impl Versioned for BTreeMap<Bytes, Arc<catalog::Client>> {
    type V1 = BTreeMap<Bytes, Client>;

    fn upgrade(old: Self::V1) -> Self {
        let upgrade = |Client { transient, first, highest, last_seq, floor, receipts }| {
            let undigested = |(number, receipt)| (number, receipt, Digest::UNKNOWN);
            let receipts = Vec::from_iter(receipts.into_iter().map(undigested)).into();
            Arc::new(catalog::Client { transient, first, highest, last_seq, floor, receipts })
        };
        old.into_iter().map(|(name, client)| (name, upgrade(client))).collect()
    }
}

/// A page of traces. Version 1 had none.
impl Versioned for Vec<catalog::Trace> {
    type V1 = ();

    fn upgrade((): ()) -> Self {
        Vec::new()
    }
}
