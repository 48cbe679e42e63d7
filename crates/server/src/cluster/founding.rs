//! The store that a partition starts from: finding it in a blank node's directory, and readying it.

use std::io;
use std::path::Path;

use shardroot_backup::{CHOSEN, is_origin};
use shardroot_groups::{Gone, letters_gone};
use shardroot_store::disk::Files;
use shardroot_store::env::Env;
use shardroot_store::format::{Dir, Label, Name};
use shardroot_store::observer::{Observer, Snapshot};
use shardroot_store::{Error, Head, Info, Options, Result, Store, image};
use shardroot_wire::pb::{self, Expected, Seed};

use super::{files, seat};

/// The root at which a partition's only node last stopped in order, though its store could not note that.
const STOPPED: &str = "stopped";
/// The store as it was before a recreation drew its epoch. Its origin names the epoch that it came in.
const SEEDED: &str = "seeded";

/// A store in a blank node's directory, such as a restored backup.
pub(super) struct Found {
    pub seed: Seed,
    /// The root that it opens at.
    pub last: Head,
    /// The last that is known to have been returned.
    pub returned: Head,
    pub letters_gone: Gone,
}

/// A store that is locked or damaged is an error, since it may be the only copy of its data.
pub(super) fn find(env: &Env) -> Result<Option<Found>> {
    // A restore moves its store up in parts, the manifests last. Until then no store can be made here.
    if env.disk.has_dir(&Path::new(image::WORKSHOP).join(Dir::Manifests.path()))? {
        return Ok(None);
    }
    let durable = match Snapshot::durable(env.clone(), Default::default()) {
        Err(Error::NoStore(_)) => return Ok(None),
        durable => durable?,
    };
    let (info, label) = (durable.info(), Label::read(&Files::new(env.disk.clone(), 0))?);
    let was_open = is_unclosed(env, &durable) && !durable.catalog().overview.replicated;
    let is_own = |label: Label| -> Result<bool> {
        let came_in =
            |epoch| label.origin.map_or(Ok(false), |it| is_origin(it, env.disk.location(), epoch));
        let seeded = seeded(env).and_then(|it| it.store);
        Ok(came_in(info.epoch)? || seeded.map_or(Ok(false), |it| came_in(it.epoch))?)
    };
    let seed = Seed {
        store: Some(seat::store_id(info)),
        partition: label.map(|label| label.partition),
        seq: durable.head().seq,
        cluster: label.map(|label| label.cluster),
        copied_open: was_open && label.map(is_own).transpose()? == Some(false),
        chosen: env
            .disk
            .size(Path::new(CHOSEN))
            .err()
            .is_none_or(|it| it.kind() != io::ErrorKind::NotFound),
        generation: label.map(|label| label.generation),
    };
    let returned = Observer::open_in(env.clone(), Default::default())?.poll()?.head;
    let letters_gone = match info.is_pooled() {
        true => letters_gone(|scan| durable.items(scan).collect())?,
        false => Gone::new(),
    };
    Ok(Some(Found { seed, last: durable.head(), returned, letters_gone }))
}

/// Whether nothing shows that a node stopped in order at the root of `durable`.
fn is_unclosed(env: &Env, durable: &Snapshot) -> bool {
    durable.status().stale.is_some() && !has_stopped_at(env, durable.head())
}

fn has_stopped_at(env: &Env, head: Head) -> bool {
    files::read::<pb::Head>(&*env.disk, Path::new(STOPPED)).ok().flatten() == Some(head.into())
}

/// Makes a lone store of a replica's that was stopped as its partition's only copy, as after a growth
/// that was given up. It gives the epoch that the store had. Any other replica's is left to be refused.
fn leave_partition(env: &Env) -> Result<Option<u64>> {
    let durable = match Snapshot::durable(env.clone(), Default::default()) {
        Err(Error::NoStore(_)) => return Ok(None),
        durable => durable?,
    };
    if !has_stopped_at(env, durable.head()) {
        return Ok(None);
    }
    let epoch = durable.catalog().overview.replicated.then_some(durable.info().epoch);
    drop(durable);
    if epoch.is_some() {
        image::start_epoch(env)?;
    }
    // A lone store beside this file would be opened as a replica. An earlier try may have left it.
    let files = Files::new(env.disk.clone(), 1);
    files.remove(Name::Replica)?;
    files.sync_dir(Name::Replica.dir()).map(|()| epoch)
}

/// Notes that a lone node has closed its store at `head`. The store says so itself only if that root
/// was returned, which one of an expiry, or from before a crash, is not.
pub(super) fn note_stop(env: &Env, head: Head) -> Result<()> {
    if is_unclosed(env, &Snapshot::durable(env.clone(), Default::default())?) {
        let failed = |error: io::Error| Error::Io { file: STOPPED.into(), source: error.into() };
        files::write(&*env.disk, Path::new(STOPPED), &pb::Head::from(head)).map_err(failed)?;
    }
    Ok(())
}

/// Whether a restore into the directory runs, or was interrupted before it had a store.
pub(super) fn has_unfinished_restore(env: &Env) -> Result<bool> {
    Ok(env.disk.has_dir(Path::new(image::WORKSHOP))? && !env.disk.has_dir(Dir::Manifests.path())?)
}

/// Whether the directory has a store that was never a replica, or part of one.
pub(super) fn has_own_store(env: &Env) -> Result<bool> {
    let files = Files::new(env.disk.clone(), 1);
    Ok(has_unfinished_restore(env)?
        || (!files.list(Dir::Manifests)?.is_empty() && files.size(Name::Replica)?.is_none()))
}

/// Makes or readies the store. One that is `recreated` may be any old copy of the lost one, and so
/// may use its `seq`s again. It also gives the epoch that the store came in, which its backups have.
pub(super) fn first_store(
    env: &Env,
    mut options: Options,
    expected: Option<Expected>,
    (recreated, pooled): (bool, bool),
) -> Result<(Info, u64)> {
    if let Some(Expected { seed, usual_shards, .. }) = expected {
        let found = find(env)?.map(|found| found.seed);
        check(seed, found)?;
        options.shards = options.shards.or(usual_shards.filter(|_| found.is_none()));
    }
    if pooled {
        options.identity = pooled_identity(env, &options)?;
    }
    let open_and_close = || {
        let store = Store::open_in(env.clone(), options.clone())?;
        store.close().map(|()| store.info())
    };
    let left = if recreated { leave_partition(env)? } else { None };
    let came = open_and_close()?;
    let lost = expected.and_then(|it| it.lost_epoch);
    if lost.is_none() && !recreated {
        return Ok((came, came.epoch));
    }
    let came_in = note_seed(env, Info { epoch: left.unwrap_or(came.epoch), ..came })?;
    match lost {
        Some(lost) => image::start_epoch_after(env, lost)?,
        None => image::start_epoch(env)?,
    }
    Ok((open_and_close()?, came_in))
}

fn seeded(env: &Env) -> Option<Seed> {
    files::read(&*env.disk, Path::new(SEEDED)).ok().flatten()
}

/// Gives the epoch that the store came in. That is not the one of `came` if an earlier try has failed.
fn note_seed(env: &Env, came: Info) -> Result<u64> {
    let Seed { seq, generation, .. } = find(env)?.map(|found| found.seed).unwrap_or_default();
    let seed_in = |epoch| {
        let store = Some(seat::store_id(Info { epoch, ..came }));
        Seed { store, seq, generation, ..Seed::default() }
    };
    if let Some(earlier @ Seed { store: Some(store), .. }) = seeded(env)
        && earlier == seed_in(store.epoch)
    {
        return Ok(store.epoch);
    }
    let failed = |error: io::Error| Error::Io { file: SEEDED.into(), source: error.into() };
    files::write(&*env.disk, Path::new(SEEDED), &seed_in(came.epoch)).map_err(failed)?;
    Ok(came.epoch)
}

/// That of a new store for groups. A store that is there must hold groups already.
fn pooled_identity(env: &Env, options: &Options) -> Result<Option<Info>> {
    let shards = options.shards.unwrap_or(Options::DEFAULT_SHARDS);
    let why = match Snapshot::durable(env.clone(), Default::default()) {
        Ok(found) if found.info().is_pooled() => return Ok(None),
        Ok(_) => "it holds a plain store, which cannot take groups: empty its directory",
        Err(Error::NoStore(_)) if shards < 2 => "groups need a store of at least 2 shards",
        Err(Error::NoStore(_)) => {
            let id = u128::from((env.random)()) << 64 | u128::from((env.random)());
            return Ok(Some(Info { id, epoch: 1, shards }.pooled()));
        }
        Err(error) => return Err(error),
    };
    Err(Error::Invalid(why.into()))
}

/// The directory may have changed since the command looked at it. An earlier try that failed later
/// on has drawn another epoch, or made a store with no commit.
fn check(expected: Option<Seed>, found: Option<Seed>) -> Result<()> {
    let data = |seed: Option<Seed>| {
        let seed = seed.filter(|seed| seed.seq > 0)?;
        Some((seed.store.map(|store| (store.id_high, store.id_low)), seed.seq))
    };
    if data(expected) == data(found) {
        return Ok(());
    }
    let words = |seed: Option<Seed>| {
        seed.map_or("no store".into(), |seed| format!("a store at seq {}", seed.seq))
    };
    Err(Error::Invalid(format!(
        "it has {} now, and had {} when the command looked: run the command again",
        words(found),
        words(expected)
    )))
}
