//! Reads a few shards of a backup, without the rest.

use std::ops::Range;
use std::path::Path;

use shardroot_store::catalog::Ages;
use shardroot_store::env::Env;
use shardroot_store::image::Image;
use shardroot_store::observer::{Snapshot, changes_of};
use shardroot_store::{Commit, Options, ShardId, Store};

use crate::history::read_run;
use crate::pack::Stock;
use crate::record::{Contents, Numbers};
use crate::restore::{Route, install};
use crate::{Error, Place, Result, Target, Work};

/// History is applied in commits of about this size, with each operation counted as at least the second.
const COMMIT_BYTES: usize = 8 << 20;
const OP_BYTES: usize = 256;

/// Some shards of a backup.
pub struct Extracted {
    /// It has no others, so its root, ages and clock are not the store's.
    pub snapshot: Snapshot,
    /// What the partition's clock has reached at least, by any backup, if a timer had started it.
    pub clock: Option<u64>,
    /// What it said at that root.
    pub clock_at_root: Option<u64>,
    /// Those of its commits at least, by the first backup that has them all.
    pub ages: Ages,
}

/// Builds a scratch store in the empty `dir`, whose `shards` have the keys, values and versions that they
/// had at `target`.
///
/// It reads those shards' files, and all history between the backup before `target` and that.
pub fn extract(
    place: &Place,
    target: Target,
    shards: Range<ShardId>,
    dir: &Path,
    work: &Work,
) -> Result<Extracted> {
    let (numbers, stock) = (Numbers::list(place)?, Stock::list(place)?);
    let route = Route::find(place, &numbers, &stock, target)?;
    let Route { head, covering, base, history } = &route;
    let Contents { image, blobs } = match base {
        Some(base) => base.contents(place, &stock)?,
        None => Contents { image: Image::empty(covering.info), blobs: <_>::default() },
    };
    // As in a restore, the ages are those of the backup that covers it. Without that they are only lower.
    let later = history.as_ref().and_then(|_| covering.contents(place, &stock).ok());
    let mut ages = later.as_ref().map_or(&image, |it| &it.image).times().1;
    ages.cut(head.seq);
    let mut clock = image.clock_at_root();
    let (contents, env) = (Contents { image: image.only(shards.clone()), blobs }, Env::os(dir));
    work.run(|meter| install(place, &contents, &env, meter))?;

    let options = Options { memory: work.memory, history: Some(0), ..Options::default() };
    let (store, mut draft, mut bytes) = (Store::open_in(env.clone(), options)?, Vec::new(), 0);
    let save = |ops| {
        let saved = store.commit(Commit { ops, ..Commit::new() });
        saved.map_err(|error| Error::Place(format!("{}: {error}", dir.display())))
    };
    for (_, run) in history.iter().flat_map(|history| history.runs_to(head.seq)) {
        for (batch, _) in read_run(place, run, covering.info.shards)? {
            if batch.summary.commits > 0 && batch.summary.first_seq() <= head.seq {
                clock = batch.summary.elapsed;
            }
            let changes = changes_of(&batch);
            for mut change in
                changes.ok_or_else(|| Error::damaged(run.pack, "a batch is not whole"))?
            {
                change.ops.retain(|op| change.seq <= head.seq && shards.contains(&op.shard()));
                for op in Commit::new().replay(&change).ops {
                    bytes += op.bytes().max(OP_BYTES);
                    draft.push(op);
                    if bytes >= COMMIT_BYTES {
                        save(std::mem::take(&mut draft))?;
                        bytes = 0;
                    }
                }
            }
        }
    }
    save(draft)?;
    store.close()?;
    let snapshot = Snapshot::durable(env, <_>::default())?;
    let clock_at_root = (clock > 0).then_some(clock);
    let latest = clock_at_root.map(|_| route.latest_clock(place, &stock)).transpose()?;
    Ok(Extracted { snapshot, clock: latest.map(|it| it.max(clock)), clock_at_root, ages })
}
