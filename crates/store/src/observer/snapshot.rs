//! One root, kept readable for as long as a reader needs it.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use shardroot_tree::retention::RULES_SHARD;
use shardroot_types::Proof;

use super::follower::is_final;
use super::pace::Pace;
use super::pin::{Pin, look_again};
use super::source::{Context, Source};
use super::turns::Turns;
use super::view::{LogPlace, View};
use super::{Cursor, Feed, ObserverOptions, Stale, Status};
use crate::catalog::{Catalog, Info, LogFile, Overview, ShardState};
use crate::disk::Files;
use crate::env::Env;
use crate::format::manifest::Manifest;
use crate::format::{Dir, Extent, Name, entry};
use crate::layout::Layout;
use crate::log::{Reader, history_segments};
use crate::roots::HashTree;
use crate::{
    Error, Head, Item, KeyAges, Levels, Page, Read, Reads, Result, Scan, ShardId, Versioned, table,
    watermark,
};

/// Bytes that [`Snapshot::items`] reads at a time.
const PAGE_BYTES: usize = 1 << 20;

/// Every shard at one root. The node keeps the files for it until the last clone is dropped.
///
/// The node never waits for a snapshot. If the dead files that one holds pass the node's
/// [`pin_cap`](crate::Options::pin_cap), they are removed, and from then on every read fails with
/// [`Error::Unavailable`].
#[derive(Clone)]
pub struct Snapshot {
    pinned: Arc<Pinned>,
    pub(super) status: Status,
}

struct Pinned {
    pin: Arc<Pin>,
    view: Arc<View>,
    hash_tree: OnceLock<HashTree>,
    turns: Option<Arc<Turns>>,
}

impl Snapshot {
    pub(super) fn new(pin: Pin, view: Arc<View>, status: Status) -> Result<Self> {
        pin.narrow(status.head.seq)?;
        let pinned = Pinned { pin: Arc::new(pin), view, hash_tree: OnceLock::new(), turns: None };
        Ok(Self { pinned: Arc::new(pinned), status })
    }

    /// The root that a node would report if it opened the directory now. After a crash that may be
    /// one that no commit returned, which an [`Observer`](super::Observer) would not show.
    ///
    /// Fails with [`Error::Locked`] while a node has the directory open.
    pub fn durable(env: Env, options: ObserverOptions) -> Result<Self> {
        let context = Context::new(env, &options);
        let files = &context.files;
        let unattended = || match watermark::read(files)? {
            Some(_) => Err(Error::Locked(files.disk().location().into())),
            None => Ok(()),
        };
        look_again(files, || {
            unattended()?;
            let (pin, mut view) = Self::pin_checkpoint(&context)?;
            let layout = Self::whole_log(&context, &view)?;
            let head = layout.last().head;
            view.advance(head)?;
            unattended()?;
            let stale = (!is_final(&layout)).then_some(Stale::NoNode);
            Self::new(pin, Arc::new(view), Status { head, stale })
        })
    }

    /// The `seq` that [`durable`](Self::durable) would have, even while a node has the directory open.
    /// That node may yet undo the last commits.
    pub fn logged_seq(env: Env, options: ObserverOptions) -> Result<crate::Seq> {
        let context = Context::new(env, &options);
        look_again(&context.files, || {
            let (_pin, view) = Self::pin_checkpoint(&context)?;
            Ok(Self::whole_log(&context, &view)?.last().head.seq)
        })
    }

    fn whole_log(context: &Context, view: &View) -> Result<Layout> {
        let mut layout =
            Layout::at(&context.files, view.base.manifest.clone(), view.catalog.clone());
        layout.read_to_end()?;
        Ok(layout)
    }

    /// The root of the newest checkpoint. It reads none of the commit log, and so counts as stale.
    pub fn checkpointed(env: Env, options: ObserverOptions) -> Result<Self> {
        let context = Context::new(env, &options);
        let (pin, view) = look_again(&context.files, || Self::pin_checkpoint(&context))?;
        let status = Status { head: view.head(), stale: Some(Stale::Behind) };
        Self::new(pin, Arc::new(view), status)
    }

    fn pin_checkpoint(context: &Context) -> Result<(Pin, View)> {
        let pin = Pin::newest(&context.files)?;
        let manifest = pin.manifest()?;
        let source = Source::new(context.clone(), manifest.overview.clone());
        let view = View::new(source, &pin, manifest, None)?;
        Ok((pin, view))
    }

    /// The same root for a backup, with the numbers that later records with no commits list as used.
    /// Their callers may have been told that those commits never run.
    ///
    /// It need not know that such a record is saved: a store that lacks a commit may always refuse it.
    pub fn with_used_numbers(self) -> Self {
        let (mut view, mut reader) = (self.pinned.view.clone(), self.reader());
        let mut at = *view.catalog.position();
        let warn =
            |error: &Error| tracing::warn!(%error, "the backup may lack the latest verdicts");
        // Damage past the root must not keep the data from being backed up.
        while let Ok(Some((record, _))) = reader.next(&at).inspect_err(warn)
            && record.summary.commits == 0
        {
            let Catalog { clients, overview, .. } = &mut Arc::make_mut(&mut view).catalog;
            clients.apply(&record.summary, &mut overview.forgotten);
            at = record.position();
        }
        let (pin, turns) = (self.pinned.pin.clone(), self.pinned.turns.clone());
        Self { pinned: Arc::new(Pinned { pin, view, hash_tree: OnceLock::new(), turns }), ..self }
    }

    /// The same snapshot, for a job that reads whole files on many threads. While a node is live,
    /// those reads go to the disk one small step at a time, so that they do not hold up its commits.
    pub fn in_turns(&self) -> Result<Self> {
        self.at(Pace::new(false, self.bytes()))
    }

    /// As [`in_turns`](Self::in_turns), for a job that nothing waits for. While it is gaining on the
    /// node it takes fewer turns, and fewer still after the disk has stalled.
    pub fn in_background(&self) -> Result<Self> {
        self.at(Pace::new(true, self.bytes()))
    }

    fn at(&self, pace: Pace) -> Result<Self> {
        let turns = Turns::new(self.files().clone(), pace, self.env().scheduler.is_simulated())?;
        let Source { context, overview, .. } = &**self.source();
        let disk = Arc::new(turns.around(context.env.disk.clone()));
        let options = ObserverOptions { memory: context.memory };
        let context = Context::new(Env { disk, ..context.env.clone() }, &options);
        let mut view = View::clone(&self.pinned.view);
        view.source = Source::new(context, overview.clone());
        let (pin, view) = (self.pinned.pin.clone(), Arc::new(view));
        let pinned = Pinned { pin, view, hash_tree: OnceLock::new(), turns: Some(turns) };
        Ok(Self { pinned: Arc::new(pinned), status: self.status })
    }

    /// Runs `step` in turn with the reads of [`in_turns`](Self::in_turns). It is for the job's own
    /// disk work, [`TURN_BYTES`](super::TURN_BYTES) at a time, and must not read the snapshot.
    pub fn take_turn<T>(&self, step: impl FnOnce() -> T) -> T {
        match &self.pinned.turns {
            Some(turns) => turns.take(step),
            None => step(),
        }
    }

    /// Its root, and that root's freshness when the snapshot was taken.
    pub fn status(&self) -> Status {
        self.status
    }

    /// Its root.
    pub fn head(&self) -> Head {
        self.status.head
    }

    /// Which store it is of.
    pub fn info(&self) -> Info {
        self.catalog().overview.info
    }

    /// The levels that its partition had saved by this root. A lone store's are the highest.
    pub fn levels(&self) -> Levels {
        self.catalog().overview.levels()
    }

    /// Whether a node has its directory open now.
    pub fn has_node(&self) -> Result<bool> {
        Ok(watermark::read(self.files())?.is_some())
    }

    /// The format of its directory, which is that of the last release to have written it.
    pub fn format(&self) -> u32 {
        self.manifest().version
    }

    /// Every shard's root and files, and the clients' receipts, at exactly [`head`](Self::head).
    pub fn catalog(&self) -> &Catalog {
        &self.pinned.view.catalog
    }

    /// The shards that were ever written, in order.
    pub fn written_shards(&self) -> Vec<ShardId> {
        self.catalog().written().map(|(shard, _)| shard).collect()
    }

    /// The size of its tables and logs.
    pub fn bytes(&self) -> u64 {
        let logs = |state: &ShardState| state.logs.iter().map(|log| log.len).sum::<u64>();
        self.catalog().written().map(|(_, state)| state.tables.bytes() + logs(state)).sum()
    }

    /// One key's value.
    pub fn get(&self, shard: ShardId, key: &[u8]) -> Result<Option<Versioned>> {
        Ok(super::only_value(self.read(&[super::get(shard, key)])?.answers))
    }

    /// One page of a range.
    pub fn scan(&self, scan: Scan) -> Result<Page> {
        Ok(super::only_page(self.read(&[Read::Scan(scan)])?.answers))
    }

    /// Any reads of any shards.
    pub fn read(&self, reads: &[Read]) -> Result<Reads> {
        reads.iter().try_for_each(|read| read.validate(self.info().shards))?;
        let view = &self.pinned.view;
        self.checked(view.source.trees().read(view, reads))
    }

    /// All of a range, up to its `limit`, in bounded memory. It ends after an error.
    pub fn items(&self, scan: Scan) -> impl Iterator<Item = Result<Item>> + Send + use<> {
        let snapshot = self.clone();
        let mut rest = Some(Scan { max_bytes: PAGE_BYTES, ..scan });
        let mut page = Vec::new().into_iter();
        std::iter::from_fn(move || {
            while page.len() == 0 {
                let scan = rest.take().filter(|scan| scan.limit > 0)?;
                // Tiny entries cost more in memory than their bytes say.
                let found =
                    match snapshot.scan(scan.clone().limit(scan.limit.min(PAGE_BYTES / 128))) {
                        Ok(found) => found,
                        Err(error) => return Some(Err(error)),
                    };
                let limit = scan.limit - found.entries.len();
                rest = found.cursor.map(|cursor| scan.resume(cursor).limit(limit));
                page = found.entries.into_iter();
            }
            page.next().map(Ok)
        })
    }

    /// Cuts all of `shard` into ranges, in order, so that threads can share it. Each takes up about
    /// `bytes` of its tables. It is only a guess, so a table that cannot be read is left to the scans.
    pub fn split(&self, shard: ShardId, bytes: u64) -> Vec<Scan> {
        let (files, cache) = (self.files(), &table::Cache::new(0));
        let reader = table::Reader { files, cache, shard, access: table::Access::Once };
        let (mut cuts, mut offset, bytes) = (Vec::new(), bytes, bytes.max(1));
        for table in self.catalog().shard(shard).tables.tables() {
            while offset < table.size {
                let sample = reader.sample(table, offset).ok().flatten();
                cuts.extend(sample.map(|(key, _)| Bytes::from(key)));
                offset = offset.saturating_add(bytes);
            }
            offset -= table.size;
        }
        cuts.sort_unstable();
        let starts = std::iter::once(Bytes::new()).chain(cuts.clone());
        let ends = cuts.into_iter().map(Some).chain([None]);
        starts.zip(ends).map(|(start, end)| Scan { start, end, ..Scan::all(shard) }).collect()
    }

    /// False only if it is known to have no retention rule.
    pub fn may_have_rules(&self) -> bool {
        let catalog = self.catalog();
        let known = catalog.overview.rules.onto(catalog.shard(RULES_SHARD));
        known.is_none_or(|it| !it.rules().is_empty())
    }

    /// How old its keys are now, at least. Unless it is [the store's own](super::Observer::of_saved),
    /// those written since the node's last checkpoint count as new.
    pub fn ages(&self) -> Result<KeyAges> {
        let state = self.catalog().shard(RULES_SHARD);
        let (mut expiry, mut root) = (state.tables.expiry.clone(), state.flushed_root);
        let last_load = self.catalog().overview.rules.last_load();
        for log in state.logs.iter().take_while(|log| log.first_seq <= last_load) {
            let bytes = self.pinned.view.read_log(RULES_SHARD, log, LogPlace { offset: 0, root });
            let bytes = match self.checked(bytes) {
                // No other copy can answer, and a dump is how the other shards are saved.
                Err(error @ Error::Damaged { .. })
                    if !error.is_unreadable() && !self.catalog().overview.replicated =>
                {
                    tracing::warn!(%error, "keys that were loaded lately may count as newer");
                    break;
                }
                bytes => bytes?,
            };
            for entry in entry::entries(&bytes) {
                entry.decoded().for_each(|op| expiry.apply(op, entry.seq));
            }
            root = log.root;
        }
        Ok(KeyAges { commits: self.commit_ages(), loads: expiry.loads() })
    }

    /// What its partition's clock said at its root. That is the same on every copy.
    pub fn clock_at_root(&self) -> Option<u64> {
        Some(self.catalog().overview.elapsed).filter(|time| *time > 0)
    }

    /// What its partition's clock says now at least, unless no timer has started that.
    pub fn clock(&self) -> Option<u64> {
        Some(self.catalog().overview.clock(&self.commit_ages())).filter(|time| *time > 0)
    }

    /// How old its commits are now, at least.
    pub fn commit_ages(&self) -> crate::catalog::Ages {
        let live = self.source().context.own().map(|store| store.commit_ages());
        live.unwrap_or_else(|| self.pinned.view.base.manifest.ages_now(self.env()))
    }

    /// The proof that `shard`'s root is part of this root.
    pub fn prove(&self, shard: ShardId) -> Result<Proof> {
        let shards = self.info().shards;
        super::get(shard, b"").validate(shards)?;
        let shard_root = self.catalog().shard(shard).root;
        let proof = Proof {
            head: self.head(),
            shards,
            shard,
            shard_root,
            path: self.hash_tree()?.path(shard),
        };
        Ok(proof)
    }

    /// The commits after `from` up to this root, as far as history still has them.
    pub fn feed(&self, from: Cursor, shards: &[ShardId]) -> Result<Feed> {
        Feed::of_snapshot(self.clone(), from, shards)
    }

    /// Bytes of a table or log file that the catalog names, as recovery would leave them.
    pub fn read_file(&self, file: Name, offset: u64, len: u64) -> Result<Vec<u8>> {
        let view = &self.pinned.view;
        let range = offset..offset.saturating_add(len);
        let state = self.catalog().shard(file.shard().unwrap_or(ShardId::MAX));
        let (size, log) = match file {
            Name::Table { id, .. } => {
                (state.tables.tables().find(|table| table.id == id).map(|table| table.size), None)
            }
            Name::Log { shard, first_seq } => {
                let log = state.log(first_seq);
                (log.map(|log| log.len), log.map(|log| (shard, log)))
            }
            _ => (None, None),
        };
        if size.is_none_or(|size| range.end > size) {
            return Err(Error::Invalid(format!(
                "this snapshot has no bytes {range:?} of {}",
                file.path().display()
            )));
        }
        self.checked(match log {
            Some((shard, log)) => view.read_mended(shard, log, range),
            _ => self.files().read(Extent { file, offset, len }),
        })
    }

    /// All of one of `shard`'s log files in the catalog, checked against the shard's roots.
    pub fn read_log(&self, shard: ShardId, log: &LogFile) -> Result<Vec<u8>> {
        let state = self.catalog().shard(shard);
        let before = state.logs.iter().rfind(|earlier| earlier.first_seq < log.first_seq);
        let start =
            LogPlace { offset: 0, root: before.map_or(state.flushed_root, |before| before.root) };
        self.checked(self.pinned.view.read_log(shard, log, start))
    }

    /// Gives `read`, the outcome of reading the store's files, if the pin has held until now. Once
    /// it has not, neither the bytes nor the error mean anything. Nor is a lost root damage.
    pub(crate) fn checked<T>(&self, read: Result<T>) -> Result<T> {
        self.pinned.pin.check(self.files())?;
        match read {
            Err(Error::Damaged { .. }) if self.is_lost() => {
                Err(Error::Unavailable(Stale::Replaced.to_string()))
            }
            Err(Error::Damaged { file, .. })
                if file.starts_with(Dir::Logs.path()) && self.may_be_under_an_image() =>
            {
                Err(Error::Unavailable(
                    "a peer's copy may have replaced this snapshot's logs; start again".into(),
                ))
            }
            read => read,
        }
    }

    /// No pin keeps an install from putting an older image's shorter logs in place. From its
    /// decision on, history no longer reaches back to any root that the directory had before.
    fn may_be_under_an_image(&self) -> bool {
        let Overview { replicated, position, .. } = self.catalog().overview;
        let is_later = |first: &Name| first.segment_number() > position.end.segment;
        replicated && history_segments(self.files()).is_ok_and(|it| it.first().is_none_or(is_later))
    }

    /// Whether the commit log now has a sound end before this root. A dead replica's last records
    /// may have been only in the cache, where no pin can keep them.
    fn is_lost(&self) -> bool {
        let (base, catalog) = (&self.pinned.view.base, self.catalog());
        if !catalog.overview.replicated || self.status.stale != Some(Stale::NoNode) {
            return false;
        }
        let mut layout = Layout::at(self.files(), base.manifest.clone(), base.catalog.clone());
        layout.read_to_end().is_ok() && layout.last().index < catalog.position().index
    }

    /// The tree over the shards' roots, checked against the global root.
    pub(crate) fn hash_tree(&self) -> Result<&HashTree> {
        let tree = self.pinned.hash_tree.get_or_init(|| self.catalog().hash_tree());
        let manifest = Name::Manifest(self.pinned.pin.fingerprint.generation);
        let sound = tree.root() == self.head().root;
        sound
            .then_some(tree)
            .ok_or_else(|| manifest.damaged("the shards' roots do not lead to the global root"))
    }

    pub(crate) fn manifest(&self) -> &Manifest {
        &self.pinned.view.base.manifest
    }

    pub(crate) fn files(&self) -> &Arc<Files> {
        self.source().files()
    }

    /// Its directory and clock.
    pub fn env(&self) -> &Env {
        &self.source().context.env
    }

    pub(crate) fn reader(&self) -> Reader {
        self.source().reader()
    }

    pub(super) fn source(&self) -> &Arc<Source> {
        &self.pinned.view.source
    }
}
