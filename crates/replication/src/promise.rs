//! The `replica` file: whose directory this is, and what it must remember even without its store.
//!
//! Raft also keeps the vote. That is not needed here, since a node that starts treats its vote in
//! the term that it remembers as spent. The file has two slots, written in turn and in place, so a
//! new term costs one sync, needs no space, and a torn write leaves the term before.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardroot_store::disk::{Files, Handle, Mode};
use shardroot_store::env::{Env, Pool};
use shardroot_store::format::{Name, checksum};
use shardroot_store::{Error, Result};

use crate::log::Position;
use crate::{Config, NodeId, era};

const SLOT: usize = 4096;

/// The longest name that a cluster can have.
pub const CLUSTER_NAME_BYTES: usize = SLOT / 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Owner {
    cluster: String,
    partition: u32,
    node: NodeId,
}

/// What the file says. No part ever falls, so of two the greater is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Pledge {
    /// The highest term that the node has promised.
    pub term: u64,
    /// What a leader had committed when the node last began to catch up. A fetch or a lost disk may
    /// drop entries that the node has acknowledged, and this covers all of those that counted.
    pub witnessed: Position,
    /// The latest era whose log is known to have all of this node's saved commits. A file of 0.4.0
    /// has its padding here, which reads as 0.
    pub era: u64,
}

pub(crate) struct Promise {
    owner: Owner,
    /// Taken away on close, so that a late job cannot write over a later start's term.
    file: Arc<Mutex<Option<Handle>>>,
    next_slot: usize,
    wanted: Pledge,
    durable: Pledge,
    writing: bool,
}

/// A directory's `replica` file, checked but not yet written to.
pub(crate) struct Claim {
    owner: Owner,
    files: Files,
    /// The later slot, and what it says.
    latest: Option<(usize, Pledge)>,
}

impl Owner {
    fn slot(&self, pledge: Pledge) -> Vec<u8> {
        let mut slot = postcard::to_stdvec(&(self, pledge)).expect("an owner always serializes");
        slot.resize(SLOT - 4, 0);
        slot.extend(checksum(&slot).to_le_bytes());
        slot
    }

    fn from_slot(slot: &[u8]) -> Option<(Self, Pledge)> {
        let (body, sum) = slot.split_last_chunk()?;
        (checksum(body) == u32::from_le_bytes(*sum)).then(|| postcard::from_bytes(body).ok())?
    }

    fn name(&self) -> String {
        format!("node {} of partition {} in cluster {:?}", self.node, self.partition, self.cluster)
    }
}

/// The later of the slots in a `replica` file.
fn latest(bytes: &[u8]) -> Option<(usize, (Owner, Pledge))> {
    let slots = bytes.chunks(SLOT).enumerate();
    let slots = slots.filter_map(|(slot, bytes)| Some((slot, Owner::from_slot(bytes)?)));
    slots.max_by_key(|(_, (_, pledge))| *pledge)
}

fn read_pledge(env: &Env) -> Result<Pledge> {
    let file = Files::new(env.disk.clone(), 1).try_open(Name::Replica, Mode::Read)?;
    let bytes = file.map(|file| file.read_all()).transpose()?.unwrap_or_default();
    Ok(latest(&bytes).map(|(_, (_, pledge))| pledge).unwrap_or_default())
}

/// Whether the node of this directory has heard of a forced recovery that its log lacks. It only reads.
pub fn is_left_behind(env: &Env) -> Result<bool> {
    read_pledge(env).map(|pledge| era(pledge.term) > pledge.era)
}

/// The latest era that the node of this directory has entered. It only reads.
pub fn promised_era(env: &Env) -> Result<u64> {
    read_pledge(env).map(|pledge| era(pledge.term))
}

impl Claim {
    /// Refuses another node's directory. A damaged file counts as missing: forgetting a term is no
    /// worse than an old disk.
    pub fn check(env: &Env, config: &Config) -> Result<Self> {
        if config.me.id == 0 || config.cluster.len() > CLUSTER_NAME_BYTES {
            let limits = "a node's id cannot be 0, and a cluster's name is at most 1024 bytes";
            return Err(Error::Invalid(limits.into()));
        }
        let owner = Owner {
            cluster: config.cluster.clone(),
            partition: config.partition,
            node: config.me.id,
        };
        let files = Files::new(env.disk.clone(), 1);
        let file = files.try_open(Name::Replica, Mode::Read)?;
        let bytes = match file.map(|file| file.read_all()).transpose() {
            // As with wrong bytes, it counts as missing.
            Err(error @ Error::Damaged { .. }) => {
                config.process.wait_out(&error, env.clock.monotonic())?;
                Vec::new()
            }
            read => read?.unwrap_or_default(),
        };
        match latest(&bytes) {
            Some((_, (found, _))) if found != owner => Err(Error::Invalid(format!(
                "{} belongs to {}, and this is {}: start it on its own directory, or an empty one",
                env.disk.location().display(),
                found.name(),
                owner.name(),
            ))),
            latest => Ok(Self { owner, files, latest: latest.map(|(slot, (_, it))| (slot, it)) }),
        }
    }

    /// Makes the file if it is missing, and its term durable. The caller must hold the store's lock.
    pub fn take(self) -> Result<Promise> {
        if self.latest.is_none() {
            self.files.publish(Name::Replica, &self.owner.slot(Pledge::default()).repeat(2))?;
        }
        let file = self.files.open(Name::Replica, Mode::Write)?;
        if let Some((slot, pledge)) = self.latest {
            // The slot and the file's name may be only in the cache, and after a failed sync a
            // second one would skip the slot. The other slot may hold the only durable term.
            file.write(&self.owner.slot(pledge), (slot * SLOT) as u64)?;
            file.sync()?;
            self.files.sync_dir(Name::Replica.dir())?;
        }
        let (slot, durable) = self.latest.unwrap_or_default();
        let file = Arc::new(Mutex::new(Some(file)));
        let (owner, next_slot) = (self.owner, (slot + 1) % 2);
        Ok(Promise { owner, file, next_slot, wanted: durable, durable, writing: false })
    }
}

impl Promise {
    /// What is on the disk.
    pub fn durable(&self) -> Pledge {
        self.durable
    }

    /// What has been witnessed, on the disk yet or not.
    pub fn witnessed(&self) -> Position {
        self.wanted.witnessed
    }

    /// Has the next [`raise`](Self::raise) record that `committed` is committed.
    pub fn witness(&mut self, committed: Position) {
        self.wanted.witnessed = self.wanted.witnessed.max(committed);
    }

    /// Has the next [`raise`](Self::raise) record the [era](Pledge::era).
    pub fn enter_era(&mut self, era: u64) {
        self.wanted.era = self.wanted.era.max(era);
    }

    /// Starts to write `term` and what was witnessed, unless they are written or a write is under
    /// way. What `done` gets must come back to [`written`](Self::written).
    pub fn raise(
        &mut self,
        term: u64,
        env: &Env,
        done: impl FnOnce(Result<Pledge>) + Send + 'static,
    ) {
        self.wanted.term = self.wanted.term.max(term);
        let pledge = self.wanted;
        if self.writing || pledge == self.durable {
            return;
        }
        self.writing = true;
        let (file, slot, offset) =
            (self.file.clone(), self.owner.slot(pledge), self.next_slot * SLOT);
        env.spawn(Pool::Wait, move || {
            if let Some(file) = &*file.lock() {
                done(file.write(&slot, offset as u64).and_then(|()| file.sync()).map(|()| pledge));
            }
        });
    }

    pub fn written(&mut self, pledge: Pledge) {
        (self.durable, self.next_slot, self.writing) = (pledge, (self.next_slot + 1) % 2, false);
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        self.file.lock().take();
    }
}
