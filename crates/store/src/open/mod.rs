//! Opens a store for writing: lock it, read it with [`Layout`], repair it, and start it.

mod create;
mod cuts;
mod descriptors;
mod early_logs;
mod listing;
mod repair;
mod resume;
mod start;
mod upgrade;

use std::sync::Arc;
use std::time::Duration;

pub use descriptors::connection_limit;

use self::descriptors::Descriptors;
use self::early_logs::EarlyLogs;
use self::listing::TableListing;
use crate::catalog::Catalog;
use crate::core::Core;
use crate::disk::{Files, Handle};
use crate::env::Env;
use crate::format::Dir;
use crate::layout::Layout;
use crate::shared::Events;
use crate::space::SpaceGuard;
use crate::stats::Recovery;
use crate::{Error, Options, Result, image};

/// A full batch must fit. If it does not, its syncs take so long that the next one is full too.
const LEAST_CARRY_CAP: u64 = 4 << 20;

/// A store that is being opened. It holds the writer's lock.
struct Opening {
    env: Env,
    options: Options,
    events: Option<Events>,
    descriptors: Descriptors,
    files: Arc<Files>,
    writer_lock: Handle,
    space: Arc<SpaceGuard>,
    started: Duration,
}

pub(crate) fn open(
    env: Env,
    options: Options,
    events: Option<Events>,
    votes_alone: &dyn Fn(&[u8]) -> bool,
) -> Result<Arc<Core>> {
    let (started, replicated) = (env.clock.monotonic(), events.is_some());
    check_options(&env, &options)?;
    let descriptors = Descriptors::of(&options);
    let files = Arc::new(Files::new(env.disk.clone(), descriptors.readers));
    let writer_lock = lock(&env, &files, &options, replicated)?;

    let tables = TableListing::begin(&env, &files);
    let manifest = Layout::newest_manifest(&files)?;
    let early_logs = EarlyLogs::begin(&env, &files, &manifest, options.memory);
    let mut layout = Layout::open_at(&files, manifest)?;
    for catalog in [&mut layout.checkpointed, &mut layout.catalog] {
        catalog.clients.fit(options.memory);
    }
    check(&files, &layout.catalog, &options, replicated)?;
    // Before an upgrade writes them to a new manifest.
    layout.catalog.overview.ages = layout.manifest.ages_now(&env);
    layout.checkpointed.overview.ages = layout.catalog.overview.ages.clone();
    for unmet in env.disk.unmet_assumptions() {
        tracing::warn!("saved commits may not be safe here: {unmet}");
    }
    let options = options.fitted(files.space()?.total);
    let space = SpaceGuard::new(files.clone())?.back_commits(replicated)?;
    space.make_way_for_checkpoint();
    let repaired = repair::repair(
        &env,
        &files,
        descriptors.syncs,
        (&mut layout, tables),
        replicated.then_some(votes_alone),
    )?;
    let joins = replicated && !layout.catalog.overview.replicated;
    match upgrade::upgrade(&files, &space, &mut layout) {
        Err(error) if error.is_disk_full() && !joins => {
            tracing::warn!(%error, "commits are refused until there is room to upgrade the format");
        }
        upgraded => upgraded?,
    }
    if joins {
        create::mark_replicated(&files, &mut layout)?;
    }
    Opening { env, options, events, descriptors, files, writer_lock, space, started }
        .start(layout, repaired, early_logs)
}

fn check_options(env: &Env, options: &Options) -> Result<()> {
    // A simulation's batches are tiny, and must overflow the cap too.
    let is_low = options.carry_cap < LEAST_CARRY_CAP && !env.scheduler.is_simulated();
    if is_low && options.carry_limit > 0 {
        return Err(Error::Invalid(format!(
            "a carry_cap of {} bytes would cost a busy store one sync for each shard of each \
             batch: make it at least {LEAST_CARRY_CAP}, or set carry_limit to 0 to carry nothing",
            options.carry_cap
        )));
    }
    Ok(())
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
    let mut lock = files.await_writer_lock()?;
    image::finish_install(files)?;
    image::check_not_dismantled(files)?;
    if is_missing()? {
        create::create(env, files, options, replicated)?;
    }
    create::remake_folders(files)?;
    files.watch(&mut lock)?;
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
