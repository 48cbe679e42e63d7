//! Opens a store for writing: lock it, read it with [`Layout`], repair it, and start it.

mod create;
mod repair;
mod resume;

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;

use self::resume::{Tail, resume_logs};
use crate::catalog::Catalog;
use crate::checkpoint::{Checkpointer, Garbage, Reclaimer};
use crate::core::{Core, Events};
use crate::disk::{Files, Handle};
use crate::env::{Env, raise_descriptor_limit};
use crate::format::record::Place;
use crate::format::{Dir, Name};
use crate::layout::Layout;
use crate::ledger::Ledger;
use crate::log::{Segments, ShardLogs, Writer};
use crate::maintenance::Maintenance;
use crate::pipeline::{Pipeline, Role, State};
use crate::replica::Recent;
use crate::space::SpaceGuard;
use crate::stats::Counters;
use crate::tree::Forest;
use crate::watermark::Watermark;
use crate::{Error, Options, Result, image};

/// What opening a store found and did.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct Recovery {
    /// The last writer closed it, and left nothing to repair.
    pub clean: bool,
    /// Records read after the manifest.
    pub replayed_records: u64,
    /// Commit-log bytes that they took.
    pub replayed_bytes: u64,
    /// Records that were torn, or lay behind a torn one. None of them was saved.
    pub dropped_records: u64,
    /// Bytes that unsaved commits had left in shard logs.
    pub dropped_bytes: u64,
    /// Shard files that are missing or too short. Other shards work as usual.
    pub damaged: Vec<Error>,
    /// How long it took.
    pub took: Duration,
}

/// How the descriptors are shared out.
struct Descriptors {
    readers: usize,
    writers: usize,
    syncs: usize,
}

impl Descriptors {
    fn of(options: &Options) -> Self {
        // The rest is for sockets, and for the files that are open only for a moment.
        let all = options
            .descriptors
            .unwrap_or_else(|| (raise_descriptor_limit() / 4 * 3).saturating_sub(64));
        let (readers, syncs) = ((all / 4).max(2), (all / 16).clamp(1, 256));
        // Flushes open as many files as syncs do, and a few more are always open.
        Self { readers, writers: all.saturating_sub(readers + 2 * syncs + 8).max(1), syncs }
    }
}

pub(crate) fn open(env: Env, mut options: Options, events: Option<Events>) -> Result<Arc<Core>> {
    let started = env.clock.monotonic();
    let replicated = events.is_some();
    let descriptors = Descriptors::of(&options);
    let files = Arc::new(Files::new(env.disk.clone(), descriptors.readers));
    let writer_lock = lock(&env, &files, &options, replicated)?;

    let mut layout = Layout::open(&files)?;
    check(&files, &layout.catalog, &options, replicated)?;
    // On a small disk, the commit log must leave room for the data.
    let total = files.space()?.total;
    options.segment_bytes = options.segment_bytes.min(total / 128);
    options.checkpoint_bytes = options.checkpoint_bytes.min(total / 16);
    // Logs and cached blocks cost about a quarter more than is counted for them, in the allocator's
    // slack and the cache's own entries. For a small budget, the process's allowance covers that.
    options.memory -= options.memory.saturating_sub(256 << 20) / 4;
    let space = SpaceGuard::new(files.clone())?.back_commits();
    // If the disk is full, this gives up the reserve, so that the repairs have room.
    space.is_full();
    let (mut recovery, mut orphans) =
        repair::repair(&env, &files, descriptors.syncs, &mut layout, replicated)?;
    if replicated && !layout.catalog.overview.replicated {
        create::mark_replicated(&files, &mut layout)?;
    }

    let (segments, stale) = Segments::open(files.clone(), options.segment_bytes)?;
    // A reader that pinned a root before an image was installed may need copies in them.
    orphans.extend(stale.into_iter().map(|name| Garbage::new(name, name.segment_size(), 0)));
    let segments = Arc::new(segments);
    let first_index = first_index(&segments, &mut layout);

    // A lone store has saved all that is durable. A replica waits for a leader's word on the rest.
    let last = layout.last();
    let saved_index =
        if replicated { layout.vouched().max(layout.catalog.position().index) } else { last.index };
    let Layout { manifest, checkpointed, catalog, unreturned, copies, .. } = layout;
    let recent = Recent::new(&catalog.overview, unreturned.iter().map(|(record, _)| record));
    let mut ledger = Ledger::new(catalog.clone(), last.head.seq, recovery.replayed_bytes);
    let tail = Tail::replay(&files, catalog, copies, unreturned, saved_index, &mut ledger)?;

    let durable = tail.durable();
    let info = tail.saved.overview.info;
    let logs = ShardLogs::new(files.clone(), info.shards, descriptors.writers);
    resume_logs(&logs, &durable, &checkpointed, last.head.seq);
    let hash_tree = durable.hash_tree();
    if hash_tree.root() != last.head.root {
        return Err(Name::Manifest(manifest.generation)
            .damaged("its shard roots do not give the recorded root"));
    }

    let role = if replicated { Role::Following } else { Role::Alone };
    let state = State::new(role, (env.random)(), saved_index, tail.flights(), recent);
    let writer = Writer::new(files.clone(), segments.clone(), manifest.overview.salt, last);
    let reclaimer = Reclaimer::open(&files, &manifest, orphans)?;
    let watermark = Watermark::take(&files, ledger.returned(), info.epoch, (env.random)())?;
    recovery.took = env.clock.monotonic() - started;

    let core = Arc::new(Core {
        info,
        epoch: AtomicU64::new(info.epoch),
        recovery,
        segments,
        first_index: AtomicU64::new(first_index),
        logs,
        space,
        sync_width: descriptors.syncs,
        forest: Forest::new(files.clone(), options.memory),
        trees: (0..info.shards).map(|_| OnceLock::new()).collect(),
        next_table: AtomicU64::new(manifest.next_table),
        visible: ledger.saved().head.into(),
        returned: AtomicU64::new(ledger.returned()),
        ledger: Mutex::new(ledger),
        pipeline: Pipeline::new(state, last, hash_tree, writer),
        checkpointer: Checkpointer::new(manifest, checkpointed, reclaimer, started),
        maintenance: Maintenance::new(
            options.memory,
            env.scheduler.cores(),
            descriptors.syncs,
            started,
        ),
        watermark: Mutex::new(Some(watermark)),
        writer_lock: Mutex::new(Some(writer_lock)),
        events,
        counters: Counters::default(),
        closer: Mutex::default(),
        closing: AtomicBool::new(false),
        busy: AtomicUsize::new(0),
        files,
        options,
        env,
    });
    tail.plant_trees(&core);
    core.recovery.damaged.iter().for_each(|error| core.report(error));
    core.tick();
    Ok(core)
}

/// The oldest record that history still has.
fn first_index(segments: &Segments, layout: &mut Layout) -> u64 {
    let segment = segments.all().first().map_or(0, |name| name.segment_number());
    let oldest = layout.reader.header(Place { segment, offset: 0 }).ok().flatten();
    let after_manifest = layout.checkpointed.position().index + 1;
    oldest.map_or(after_manifest, |header| header.index.min(after_manifest))
}

/// Becomes the directory's one writer, and makes the store if it is missing and that was asked for.
fn lock(env: &Env, files: &Arc<Files>, options: &Options, replicated: bool) -> Result<Handle> {
    let is_missing = || match Layout::newest_generation(files) {
        Err(Error::NoStore(_)) if options.create => Ok(true),
        found => found.map(|_| false),
    };
    if !image::is_installing(files)? && is_missing()? {
        create::new_info(env, options)?;
        files.create_dir(Dir::Top)?;
    }
    let lock = files.lock_writer()?;
    image::finish_install(files)?;
    if is_missing()? {
        create::create(env, files, options, replicated)?;
    }
    Ok(lock)
}

fn check(files: &Files, catalog: &Catalog, options: &Options, replicated: bool) -> Result<()> {
    let (dir, shards) = (files.disk().location().display(), catalog.overview.info.shards);
    if let Some(wanted) = options.shards.filter(|&wanted| wanted != shards) {
        let fixed = "a store's shard count is fixed when it is made, so leave the option out";
        return Err(Error::Invalid(format!("{dir} has {shards} shards, not {wanted}: {fixed}")));
    }
    if catalog.overview.replicated && !replicated {
        let way_out = "start it as a member of its cluster, or back it up and restore it as a store of its own";
        return Err(Error::Invalid(format!(
            "{dir} is one copy of a partition, and writing to it alone would fork it: {way_out}"
        )));
    }
    Ok(())
}
