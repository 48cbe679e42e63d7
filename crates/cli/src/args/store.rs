//! The settings of a store's writer.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use shardroot_store::disk::{OsDisk, is_power_loss_accepted};
use shardroot_store::env::Env;
use shardroot_store::{Error, Options, Store, limits};

use super::{History, Size, Span};

/// The file in which a node notes its `--history`.
const HISTORY: &str = "history";

/// How to run a store that this process, or a node that it starts, writes.
#[derive(Clone, Debug, Default, PartialEq, clap::Args)]
#[command(next_help_heading = "Store")]
pub struct StoreArgs {
    /// Shards in a new store; an existing one must match [default: 4096]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=i64::from(limits::SHARDS)))]
    pub shards: Option<u32>,
    /// Memory for recent writes, cached blocks and queued commits [default: 1GiB, or less to fit
    /// the container or the machine. `serve` takes up to 4GiB, if that is at most a quarter of it]
    #[arg(long, value_name = "SIZE", value_parser = Size::large)]
    pub memory: Option<Size>,
    /// History for the change feed, backups and lagging peers: a duration, a size, or both as in
    /// 6h,20GiB. With no size it takes at most 2% of the disk [default: an hour]
    #[arg(long, value_name = "LIMIT")]
    pub history: Option<History>,
    /// A shard's part of a batch up to this size is copied into the commit record instead of being
    /// synced first; 0 syncs every dirty shard [default: 1MiB]
    #[arg(long, value_name = "SIZE")]
    pub carry_limit: Option<Size>,
    /// The most space in dead files that readers may hold before their pins are ended [default: 10%
    /// of the disk]
    #[arg(long, value_name = "SIZE", value_parser = Size::large)]
    pub pin_cap: Option<Size>,
    /// Added to every fsync, for test rigs
    // It gains nothing, and only slows commits. Turn it on to make a fast disk stand in for a slow
    // one in a test: journal/commits/overlapping-syncs.md.
    #[arg(long, value_name = "DURATION")]
    pub fsync_delay: Option<Span>,
}

/// Permission to make a store.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Create {
    /// Make the store if the directory has none. Without this, an unmounted volume is an error
    #[arg(long, help_heading = "Store")]
    pub create: bool,
}

/// The budget where none is given.
pub fn default_memory() -> u64 {
    fitted(Options::default().memory, shardroot_store::env::memory_limit())
}

/// A process takes up to 128 MiB beyond its budget, and a quarter of the rest is left for its files' pages.
fn fitted(budget: u64, limit: u64) -> u64 {
    (limit.saturating_sub(128 << 20) / 4 * 3).clamp(16 << 20, budget)
}

/// A node usually has its machine to itself. Beyond 4 GiB, more saves its commits little.
fn for_a_node(limit: u64) -> u64 {
    fitted(Options::default().memory, limit).max((limit / 4).min(4 << 30) >> 20 << 20)
}

impl StoreArgs {
    /// These with a budget that suits a node's machine, unless they have one.
    pub fn for_a_node(self) -> Self {
        let budget = for_a_node(shardroot_store::env::memory_limit());
        Self { memory: self.memory.or(Some(Size(budget))), ..self }
    }

    /// The store's options. This also fits the process's allocator to them.
    pub fn options(&self, create: bool) -> Options {
        let defaults = Options::default();
        let memory = self.memory.map_or_else(default_memory, |size| size.0);
        crate::allocator::fit(memory);
        Options {
            create,
            shards: self.shards,
            memory,
            resident: Some(shardroot_store::env::resident_bytes),
            history: self.history.and_then(|history| history.size).map(|size| size.0),
            history_age: self.history.and_then(|history| history.age).map(|age| age.0),
            carry_limit: self.carry_limit.map_or(defaults.carry_limit, |size| size.0),
            pin_cap: self.pin_cap.map(|size| size.0),
            ..defaults
        }
    }

    /// The world for a store in `dir`.
    pub fn env(&self, dir: &Path) -> Env {
        let delay = self.fsync_delay.map(|span| span.0).unwrap_or_default();
        Env::os_with(Arc::new(OsDisk::new(dir).with_sync_delay(delay)))
    }

    /// Opens the store in `dir` for one command. That keeps the history that the store's node keeps,
    /// unless it is told otherwise.
    pub fn open(&self, dir: &Path, create: Create) -> Result<Store> {
        let noted = || fs::read_to_string(dir.join(HISTORY)).ok()?.parse().ok();
        Self { history: self.history.or_else(noted), ..self.clone() }.open_as_node(dir, create)
    }

    /// Notes a node's `--history` in its directory, for the commands that open that later.
    pub fn note_history(&self, dir: &Path) {
        let (file, limit) = (dir.join(HISTORY), self.history.map(|it| it.to_string()));
        let noted = match limit {
            _ if fs::read_to_string(&file).ok() == limit => Ok(()),
            Some(limit) => fs::write(&file, limit).and_then(|()| fs::File::open(&file)?.sync_all()),
            None => fs::remove_file(&file),
        };
        if let Err(error) = noted {
            tracing::warn!("commands with --dir will not know this node's --history: {error}");
        }
    }

    /// Opens the store in `dir` as its writer, with exactly these settings.
    pub fn open_as_node(&self, dir: &Path, create: Create) -> Result<Store> {
        Store::open_in(self.env(dir), self.options(create.create)).map_err(|error| match error {
            // It names only a file within the store.
            Error::Io { .. } => anyhow::Error::from(error)
                .context(format!("cannot open {} as a directory to write in", dir.display())),
            _ => error.into(),
        })
    }

    /// The same settings as flags, for a child process. It shares its machine, so it takes no node's budget.
    pub fn argv(&self) -> Vec<String> {
        fn flag(name: &str, value: Option<impl ToString>) -> Vec<String> {
            value.map(|value| vec![name.to_owned(), value.to_string()]).unwrap_or_default()
        }
        [
            flag("--shards", self.shards),
            flag("--memory", self.memory.or(Some(Size(default_memory())))),
            flag("--history", self.history),
            flag("--carry-limit", self.carry_limit),
            flag("--pin-cap", self.pin_cap),
            Vec::from_iter(is_power_loss_accepted().then(|| "--accept-power-loss".into())),
            flag("--fsync-delay", self.fsync_delay),
        ]
        .concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_budget_fits_a_small_container_and_is_no_larger_in_a_large_one() {
        let budgets = [64, 384, 1024, 1 << 40].map(|mib: u64| fitted(1 << 30, mib << 20) >> 20);
        assert_eq!(budgets, [16, 192, 672, 1024]);
    }

    #[test]
    fn a_node_takes_a_quarter_of_a_large_machine() {
        let budgets = [384, 2048, 8192, 1 << 40].map(|mib: u64| for_a_node(mib << 20) >> 20);
        assert_eq!(budgets, [192, 1024, 2048, 4096]);
    }
}
