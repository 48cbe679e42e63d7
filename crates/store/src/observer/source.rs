//! What an observer knows of the directory for as long as the same writer has it.

use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use parking_lot::Mutex;

use super::ObserverOptions;
use super::batches::Batches;
use super::by_date::OldDrops;
use super::trees::Trees;
use crate::catalog::{Ages, Catalog, Overview};
use crate::disk::Files;
use crate::env::Env;
use crate::format::Dir;
use crate::format::manifest::Manifest;
use crate::format::record::Record;
use crate::log::Reader;
use crate::{Error, Result, Seq};

/// All that a node's own observer asks of the store that it has open.
pub(crate) trait OpenStore: Send + Sync {
    /// False once it has begun to close.
    fn is_open(&self) -> bool;

    /// The last saved commit.
    fn saved_seq(&self) -> Seq;

    /// How old the saved commits are now.
    fn commit_ages(&self) -> Ages;

    /// Reads the catalog of `manifest`, but for the pages that the store has in memory.
    fn catalog_of(&self, manifest: &Manifest, files: &Files) -> Result<Catalog>;
}

/// What every part of one observer shares.
#[derive(Clone)]
pub(super) struct Context {
    pub env: Env,
    pub files: Arc<Files>,
    pub memory: u64,
    /// The open store, for a node's own reads. They show what it has saved, returned or not.
    pub own: Option<Weak<dyn OpenStore>>,
}

/// The directory as one run of a node keeps it, or as the last one left it. After a restart it may
/// be another copy with the same file names, so whatever was cached by name or place goes with this.
pub(super) struct Source {
    pub context: Context,
    /// From some manifest of this run.
    pub overview: Overview,
    pub old_drops: Mutex<OldDrops>,
    trees: OnceLock<Trees>,
    batches: OnceLock<Batches>,
}

impl Context {
    pub fn new(env: Env, options: &ObserverOptions) -> Self {
        // No file stays open between reads. An open file keeps its space after the node has removed
        // it, so a reader that hung with a cache of them could fill the node's disk.
        let files = Arc::new(Files::new(env.disk.clone(), 0));
        Self { env, files, memory: options.memory, own: None }
    }

    /// The store that these reads are for, while it is open.
    pub fn own(&self) -> Option<Arc<dyn OpenStore>> {
        self.own.as_ref()?.upgrade().filter(|store| store.is_open())
    }

    /// Has its reads count among those of `node`, which is no fit leader if they hang.
    pub fn watched_by(self, node: &Files) -> Self {
        let mut files = Files::new(self.env.disk.clone(), 0);
        files.reads = node.reads.clone();
        Self { files: Arc::new(files), ..self }
    }
}

impl Source {
    pub fn new(context: Context, overview: Overview) -> Arc<Self> {
        let (old_drops, trees, batches) = Default::default();
        Arc::new(Self { context, overview, old_drops, trees, batches })
    }

    pub fn files(&self) -> &Arc<Files> {
        &self.context.files
    }

    pub fn reader(&self) -> Reader {
        Reader::new(self.files().clone(), &self.overview)
    }

    pub fn trees(&self) -> &Trees {
        self.trees.get_or_init(|| Trees::new(self.files().clone(), self.context.memory / 8 * 7))
    }

    pub fn batches(&self) -> &Batches {
        self.batches.get_or_init(|| Batches::new(self.context.memory / 8))
    }

    /// The lowest `seq` that history can be read after, when the store is at `head`.
    pub fn history_start(&self, head: Seq) -> Result<Seq> {
        let oldest = self.reader().find(|_| true)?;
        Ok(oldest.map_or(head, |(record, _)| record.summary.base_seq().min(head)))
    }

    /// The record of commit `seq`, which is saved.
    pub fn record_of(&self, seq: Seq, head: Seq) -> Result<(Record, Bytes)> {
        match self.reader().find(|header| header.seq >= seq)? {
            Some(found) if found.0.summary.base_seq() < seq => Ok(found),
            _ => Err(match self.history_start(head)? {
                oldest if oldest >= seq => Error::TooOld { oldest },
                _ => unreadable(seq),
            }),
        }
    }
}

/// The error for a saved commit whose record should be in the commit log, and is not.
pub(super) fn unreadable(seq: Seq) -> Error {
    let detail = format!("the record of commit {seq} cannot be read");
    Error::Damaged { file: Dir::Commits.path().into(), shard: None, detail: detail.into() }
}
