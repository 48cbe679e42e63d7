//! A replica whose store cannot be opened.
//!
//! Its peers may need its vote before either can lead, and it needs a leader before it can be
//! repaired. So it takes part as a node with an empty disk does, with a blank store in memory
//! standing in for its own. That one is left as it is until a leader's image replaces it.
//!
//! The blank store has an id of its own, so a leader sends it no entries and it is never trusted.
//! Terms are promised in the directory's `replica` file as usual.

use std::sync::Arc;
use std::time::Duration;

use shardroot_store::disk::{Files, Handle};
use shardroot_store::env::Env;
use shardroot_store::{Error, Options, Result, ShardId, Store, image};

use super::inbox::Inbox;
use super::memory_disk::MemoryDisk;
use crate::log::Log;
use crate::membership::Membership;
use crate::{Config, NodeId};

/// Long enough for peers that can elect a leader to do so.
const RETRY: Duration = Duration::from_secs(10);

/// A store, its log, and why it only stands in for the directory's, if it does.
pub(crate) type Opened = (Store, Log, Option<StandIn>);

/// Why a blank store stands in.
pub(crate) struct StandIn {
    /// What is wrong with the directory's store.
    pub why: String,
    /// The shard to fetch whole.
    pub shard: Option<ShardId>,
    /// The store was not damaged: it gave its files up, and held nothing that its peers lack.
    pub is_dismantled: bool,
    /// When to try the store again, if the disk's error may pass and there is still no leader.
    retry_at: Option<Duration>,
    /// Keeps out other writers, as the directory's store would.
    _lock: Handle,
}

/// Opens the store in `env`, or a stand-in if only a peer's image can mend that store.
pub(crate) fn open_store(
    env: &Env,
    options: Options,
    config: &Config,
    inbox: &Inbox,
) -> Result<Opened> {
    let (options, me) = (Options { create: true, ..options }, config.me.id);
    let opened = open_with_log(env.clone(), options, me, inbox);
    match &opened {
        Ok(_) => config.process.note_readable(),
        Err(error) => config.process.wait_out(error, env.clock.monotonic())?,
    }
    let retry_at =
        opened.as_ref().is_err_and(Error::is_unreadable).then(|| env.clock.monotonic() + RETRY);
    let (why, shard, is_dismantled) = match opened {
        Ok((store, log)) => return Ok((store, log, None)),
        Err(Error::Damaged { file, shard, detail }) => {
            (format!("{} is damaged: {detail}", file.display()), shard, false)
        }
        Err(Error::Unavailable(_)) if image::is_dismantled(env)? => {
            ("its old copy has made room for a peer's".into(), None, true)
        }
        Err(error) => return Err(error),
    };
    tracing::error!("this node has no store until it has fetched one: {why}");
    let lock = Files::new(env.disk.clone(), 1).lock_writer()?;
    let memory = Env { disk: Arc::new(MemoryDisk::default()), ..env.clone() };
    let blank = Options { shards: Some(1), descriptors: Some(64), ..Options::creating() };
    let (store, log) = open_with_log(memory, blank, me, inbox)?;
    Ok((store, log, Some(StandIn { why, shard, is_dismantled, retry_at, _lock: lock })))
}

/// Finding the unsaved entries by index passes over records that recovery did not read. Damage
/// there fails the open like any other, and the files stay as they are.
fn open_with_log(env: Env, options: Options, me: NodeId, inbox: &Inbox) -> Result<(Store, Log)> {
    let votes_alone = |note: &[u8]| Membership::decode(note).is_some_and(|it| it.voters().eq([me]));
    let (store, log) = Store::open_voter(env, options, inbox.listener(), &votes_alone)?;
    let log = Log::open(log).inspect_err(|_| store.abandon())?;
    Ok((store, log))
}

impl StandIn {
    /// Whether the directory's store may be readable by now.
    pub fn is_retry_due(&self, now: Duration) -> bool {
        self.retry_at.is_some_and(|due| due <= now)
    }
}
