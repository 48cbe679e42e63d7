//! Makes a new store. It exists from the moment that its first manifest does.

use std::io::ErrorKind;
use std::sync::Arc;

use crate::catalog::{Catalog, Info, Overview};
use crate::disk::{Files, Mode};
use crate::env::Env;
use crate::format::manifest::Manifest;
use crate::format::record::{Place, Position};
use crate::format::{Dir, Name};
use crate::image::WORKSHOP;
use crate::layout::Layout;
use crate::log::create_segments;
use crate::roots::HashTree;
use crate::space::SpaceGuard;
use crate::{Error, Head, Options, Result, limits};

pub(super) fn new_info(env: &Env, options: &Options) -> Result<Info> {
    let info = options.identity.unwrap_or_else(|| Info {
        id: u128::from((env.random)()) << 64 | u128::from((env.random)()),
        epoch: 1,
        shards: options.shards.unwrap_or(Options::DEFAULT_SHARDS),
    });
    if !(1..=limits::SHARDS).contains(&info.shards) {
        return Err(Error::Invalid(format!(
            "a store has 1 to {} shards, not {}",
            limits::SHARDS,
            info.shards
        )));
    }
    Ok(info)
}

pub(super) fn create(
    env: &Env,
    files: &Arc<Files>,
    options: &Options,
    replicated: bool,
) -> Result<()> {
    let info = new_info(env, options)?;
    if files.disk().has_dir(WORKSHOP.as_ref())? {
        let dir = files.disk().location().display();
        return Err(Error::Invalid(format!(
            "{dir} has an unfinished restore: run that again, or remove {dir}/{WORKSHOP}"
        )));
    }
    Dir::ALL[1..].iter().try_for_each(|&dir| files.create_dir(dir))?;
    // Made now, because a full disk may not allow it when the store is next opened.
    files.open(Name::Watermark, Mode::Create)?;
    files.sync_dir(Dir::Top)?;
    // An earlier try may have got this far. With no shard file, no record in these is saved.
    files.list(Dir::Commits)?.into_iter().try_for_each(|name| files.remove(name))?;
    create_segments(files, 1, options.segment_bytes)?;
    SpaceGuard::new(files.clone())?.restore_reserve()?;

    let head = Head { seq: 0, root: HashTree::new(info.shards).root() };
    let position = Position { head, end: Place { segment: 1, offset: 0 }, ..Position::default() };
    let mut overview =
        Overview { info, replicated, salt: (env.random)(), position, ..Overview::default() };
    // So that readers see time pass before the first checkpoint too.
    overview.ages.advance(&*env.clock, 0);
    let (manifest, pages) = Manifest::first(&Catalog::new(overview), 1);
    manifest.publish(files, pages)
}

/// Makes the shards' folders if they are missing: some tools drop an empty folder. Recovery says
/// whether anything was in them.
pub(super) fn remake_folders(files: &Files) -> Result<()> {
    for dir in [Dir::Logs, Dir::Tables] {
        if files.disk().size(dir.path()).is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            match files.create_dir(dir).and_then(|()| files.sync_dir(Dir::Top)) {
                // Reads go on without it.
                Err(error) if error.is_disk_full() => tracing::warn!(%error, "a folder is missing"),
                made => made?,
            }
        }
    }
    Ok(())
}

/// Makes a lone store one copy of a partition, before it takes any record as one.
pub(super) fn mark_replicated(files: &Files, layout: &mut Layout) -> Result<()> {
    let manifest = &mut layout.manifest;
    manifest.generation += 1;
    for overview in
        [&mut manifest.overview, &mut layout.checkpointed.overview, &mut layout.catalog.overview]
    {
        overview.replicated = true;
    }
    layout.manifest.publish(files, Default::default())
}
