//! Fills empty stores with copies of a template's tables, which share its blocks on the disk.
//!
//! The last shard has a tenth of all bytes. No template that large fits on the disk, so its tables are
//! small ones that are padded with holes. The other shards are whole, and differ tenfold in size.
//!
//! Holes cost no disk read, so a copy that is timed must not begin with them. A rebuild begins with
//! the first shards, and a backup with the largest tables.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use shardroot_store::catalog::Ages;
use shardroot_store::disk::PAGE;
use shardroot_store::env::Clock;
use shardroot_store::format::manifest::Manifest;
use shardroot_store::layout::Layout;
use shardroot_store::tree::{Run, TableMeta, TableSet};
use shardroot_store::{Head, Options, Root, ShardId};

use crate::model::{Expiry, FORGED_SEQ, Ids, Model};
use crate::template::{Growth, Moment, files};

/// How many different shards there are.
const MOMENTS: u32 = 128;
/// What ends a table. Only its hash covers it, since the manifest says the same.
const FOOTER: usize = 24;
const SALT_IN_FOOTER: usize = 8;

/// The tables of a forged store, from which any number of stores can be made.
#[derive(Serialize, Deserialize)]
pub struct Forged {
    /// The shards and bytes that were asked for.
    size: (u32, u64),
    pub model: Model,
    /// By shard.
    pub turns: Vec<u64>,
    pub shards: Vec<TableSet>,
    pub padding: u64,
    next_table: u64,
}

/// What a store is forged from.
struct Forge {
    model: Model,
    /// By shard.
    moments: Vec<Moment>,
    /// The last shard's tables are padded to this many times their size.
    padding: u64,
}

/// A template's table, padded. All but its last pages are shared by the copies.
struct Original {
    path: PathBuf,
    size: u64,
    shared: u64,
    /// What follows the shared pages, short of the footer.
    rest: Vec<u8>,
    footer: [u8; FOOTER],
    /// It has had all but the footer.
    hasher: blake3::Hasher,
}

impl Forged {
    /// Those that an earlier run left in `dir`, or else new ones.
    pub fn in_dir(dir: &Path, ids: Ids, shards: u32, bytes: u64) -> Result<Self> {
        let list = dir.join("list");
        let kept = fs::read(&list).ok().and_then(|list| postcard::from_bytes::<Self>(&list).ok());
        if let Some(kept) = kept.filter(|it| (it.model.ids, it.size) == (ids, (shards, bytes))) {
            return Ok(kept);
        }
        fs::remove_dir_all(dir).ok();
        fs::create_dir_all(dir.join("tables"))?;
        eprintln!("Growing the templates, which takes minutes for 2 TB");
        let templates = tempfile::tempdir()?;
        let forge = Forge::prepare(templates.path(), ids, shards, bytes)?;
        eprintln!("Forging the store");
        let (tables, next_table) = forge.fill(dir)?;
        let (&Forge { model, padding, .. }, size) = (&forge, (shards, bytes));
        let turns = forge.moments.iter().map(|it| it.turns).collect();
        let forged = Self { size, model, turns, shards: tables, padding, next_table };
        fs::write(list, postcard::to_stdvec(&forged)?)?;
        Ok(forged)
    }

    /// Gives the tables in `dir` to the closed `stores`, which are copies with no commit yet. Only
    /// the first may have hard links, or they would share the page cache.
    pub fn install(&self, dir: &Path, stores: &[PathBuf], expiry: Expiry) -> Result<()> {
        self.shards.par_iter().enumerate().try_for_each(|(shard, tables)| {
            tables.tables().map(|it| it.name(shard as ShardId).path()).try_for_each(|path| {
                let from = dir.join(&path);
                fs::hard_link(&from, stores[0].join(&path))?;
                stores[1..].iter().try_for_each(|to| fs::copy(&from, to.join(&path)).map(drop))
            })
        })?;
        stores.iter().try_for_each(|store| publish(store, &self.shards, self.next_table, expiry))
    }
}

impl Forge {
    /// Grows the templates of a store of about `bytes`, in `dir`.
    fn prepare(dir: &Path, ids: Ids, shards: u32, bytes: u64) -> Result<Self> {
        let mean = bytes / 10 * 9 / u64::from(shards - 1);
        let (model, count) = (Model::new(ids, mean), MOMENTS.min(shards - 1));
        let least = mean as f64 * 10f64.ln() / 9.0;
        let size = |at| (least * 10f64.powf((f64::from(at) + 0.5) / f64::from(count))) as u64;
        // One of 4,096 shards of 440 MB, on 8 GiB, is flushed at 0.6 MB.
        let (log_bytes, largest_table) =
            ((mean / 720).max(128 << 10), Options::default().largest_table);
        let usual = Growth { sizes: (0..count).map(size).collect(), log_bytes, largest_table };
        let padding = (bytes / 10 / size(count - 1)).max(1);
        let largest = Growth {
            sizes: vec![size(count - 1)],
            log_bytes,
            largest_table: largest_table / 2 / padding,
        };
        let (last, others) = rayon::join(
            || largest.run(model, &dir.join("largest")),
            || usual.run(model, &dir.join("usual")),
        );
        let moments = others?.into_iter().cycle().take(shards as usize - 1).chain(last?);
        Ok(Self { model, moments: moments.collect(), padding })
    }

    /// Makes each shard's tables in `dir`. Gives them, and the first number that none has.
    fn fill(&self, dir: &Path) -> Result<(Vec<TableSet>, u64)> {
        let paddings = std::iter::repeat_n(1, self.moments.len() - 1).chain([self.padding]);
        let needed: BTreeMap<_, _> = (self.moments.iter().zip(paddings))
            .flat_map(|(it, padding)| {
                it.tables.tables().map(move |table| (it.file(table), padding))
            })
            .collect();
        let open =
            |(path, padding): (PathBuf, _)| Ok((path.clone(), Original::open(path, padding)?));
        let originals: BTreeMap<_, _> = needed.into_par_iter().map(open).collect::<Result<_>>()?;

        let mut ids = 1..;
        let renumber = |it: &Moment| it.tables.renumbered(|_| ids.next().expect("it has no end"));
        let numbered = Vec::from_iter(self.moments.iter().map(renumber));
        let copy_shard = |(shard, numbered): (usize, TableSet)| {
            let moment = &self.moments[shard];
            let mut sources = moment.tables.tables().map(|it| &originals[&moment.file(it)]);
            let mut runs = Vec::new();
            for run in numbered.runs() {
                let copies = run.tables.iter().zip(&mut sources);
                let copies = copies.map(|(table, from)| from.copy(table, shard as ShardId, dir));
                runs.push(Run::new(run.seq, copies.collect::<Result<_>>()?));
            }
            Ok(TableSet { runs: runs.into(), ..numbered })
        };
        let shards: Vec<_> =
            numbered.into_par_iter().enumerate().map(copy_shard).collect::<Result<_>>()?;
        Ok((shards, ids.start))
    }
}

impl Original {
    fn open(path: PathBuf, padding: u64) -> Result<Self> {
        let bytes = fs::read(&path)?;
        let (body, &footer) = bytes.split_last_chunk().expect("a table has a footer");
        let (size, shared) = (bytes.len() as u64 * padding, body.len() as u64 / PAGE * PAGE);
        let mut hasher = blake3::Hasher::new();
        hasher.update_reader(body.chain(io::repeat(0)).take(size - FOOTER as u64))?;
        Ok(Self { path, size, shared, rest: body[shared as usize..].into(), footer, hasher })
    }

    /// The block cache knows a table by its hash, so identical copies would share their cached
    /// blocks. Each gets its shard's number in place of the footer's salt.
    fn copy(&self, table: &TableMeta, shard: ShardId, dir: &Path) -> Result<TableMeta> {
        let mut footer = self.footer;
        footer[SALT_IN_FOOTER..][..4].copy_from_slice(&shard.to_le_bytes());
        let mut file = File::create_new(dir.join(table.name(shard).path()))?;
        // Both ways of copying call `copy_file_range`, which on XFS shares whole blocks.
        io::copy(&mut File::open(&self.path)?.take(self.shared), &mut file)?;
        file.write_all_at(&self.rest, self.shared)?;
        file.set_len(self.size)?;
        file.write_all_at(&footer, self.size - FOOTER as u64)?;
        let hash = Root(self.hasher.clone().update(&footer).finalize().into());
        Ok(TableMeta { size: self.size, hash, ..table.clone() })
    }
}

/// Writes the manifest that names `shards`, under invented roots.
fn publish(store: &Path, shards: &[TableSet], next_table: u64, expiry: Expiry) -> Result<()> {
    let files = files(store);
    let mut layout = Layout::open(&files)?;
    layout.read_to_end()?;
    // A replica's records name its members. Any after the manifest would have the old root.
    let mut catalog = layout.catalog;
    layout.unreturned.iter().for_each(|(record, _)| catalog.apply(record));
    ensure!(catalog.position().head.seq == 0, "{} has commits", store.display());
    for (shard, tables) in (0..).zip(shards) {
        let state = catalog.shard_mut(shard);
        state.root = Root::default().advance(FORGED_SEQ, &shard.to_le_bytes());
        (state.flushed_seq, state.flushed_root) = (FORGED_SEQ, state.root);
        state.tables = tables.clone();
    }
    catalog.overview.position.head = Head { seq: FORGED_SEQ, root: catalog.hash_tree().root() };
    catalog.overview.ages = ages(expiry);
    let (mut manifest, pages) = Manifest::first(&catalog, layout.manifest.generation + 1);
    (manifest.closed, manifest.next_table) = (layout.manifest.closed, next_table);
    Ok(manifest.publish(&files, pages)?)
}

/// Ages by which each version is due no sooner than [`Expiry::due`] says.
fn ages(expiry: Expiry) -> Ages {
    struct Stopped(Duration);
    impl Clock for Stopped {
        fn monotonic(&self) -> Duration {
            self.0
        }
        fn wall_micros(&self) -> u64 {
            self.0.as_micros() as u64
        }
    }
    let mut ages = Ages::default();
    ages.advance(&Stopped(Duration::ZERO), 0);
    // A store's ages tell nothing finer than a second.
    let at = |time| Stopped(time + Duration::from_secs(1));
    for time in (0..=expiry.span.as_secs()).map(Duration::from_secs) {
        ages.advance(&at(time), expiry.due(time));
    }
    ages.advance(&at(expiry.after), FORGED_SEQ);
    ages
}
