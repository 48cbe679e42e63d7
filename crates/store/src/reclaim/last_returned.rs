//! The store's own pin, which keeps the last returned root readable once a checkpoint has passed it.
//!
//! Observers show no later root, and after an expiry, a crash or a hang-up there may never be one.
//! So the manifest in force names an older one that leads to that root, and the store holds it as a
//! reader would.
//!
//! A checkpoint is made at that very root, so the pin needs no record, and history ends in its time.
//! The pin ends with it only if it would keep what was deleted: by a later commit, or in files that
//! have since been rewritten to free space. It also ends on request, and when
//! the disk or the cap on pins needs its room.
//!
//! A return does not end it. The commit that returns a root may be empty, and nothing may follow that.

use std::sync::atomic::Ordering;

use super::{Reclaimer, Retained};
use crate::catalog::ShardState;
use crate::format::entry::{self, LoggedOp};
use crate::format::manifest::Manifest;
use crate::log::{Reader, batch_of};
use crate::shared::Published;
use crate::space::GARBAGE_WHEN_IDLE;
use crate::{Result, Seq};

/// One run searches about this much for deletes, since checkpoints wait for it.
const SEARCH_BYTES: u64 = 64 << 20;

/// So little space is not worth the loss of the root.
const LEAST_FREED: u64 = 64 << 10;

#[derive(Default)]
pub(super) struct OwnPin {
    /// The generation that the manifest in force names, and the root that it is for.
    named: Option<(u64, Seq)>,
    /// No root below this is kept.
    floor: Seq,
    /// Once history no longer covers the pin: no record after its root and up to this index deletes.
    searched: Option<u64>,
    /// The last generation whose shards' sizes were compared with its own.
    compared: u64,
}

impl OwnPin {
    /// Moves to what `manifest`, which is now in force, names.
    pub fn follow(&mut self, manifest: &Manifest) {
        let named = manifest.kept.map(|kept| (kept, manifest.overview.returned().seq));
        if named != self.named {
            (self.named, self.searched) = (named, None);
        }
    }

    /// The generation that it holds, until it ends.
    pub fn held(&self) -> Option<u64> {
        self.named.filter(|&(_, seq)| seq >= self.floor).map(|(generation, _)| generation)
    }

    pub fn names(&self, generation: u64) -> bool {
        self.named.is_some_and(|(named, _)| named == generation)
    }

    /// The generation that it has let go, and that the manifest in force still names.
    pub fn ended(&self) -> Option<u64> {
        self.named.filter(|_| self.held().is_none()).map(|(generation, _)| generation)
    }

    /// Says that history no longer covers the roots below `seq`, and whether that is news to the pin.
    pub fn outlive_history(&mut self, seq: Seq) -> bool {
        let is_news = self.searched.is_none() && self.named.is_some_and(|(_, root)| root < seq);
        self.searched = self.searched.or(is_news.then_some(0));
        is_news
    }

    pub fn end(&mut self) {
        self.floor = self.floor.max(self.named.map_or(0, |(_, seq)| seq + 1));
    }
}

impl Reclaimer {
    /// Ends a pin that has outlived history, unless it keeps nothing that must go. Says whether it
    /// can then do without the records up to the manifest in force.
    pub(super) fn review_own_pin(&self, retained: &mut Retained) -> bool {
        let Some((generation, searched)) = retained.own_pin.held().zip(retained.own_pin.searched)
        else {
            return false;
        };
        let published = self.shared.published();
        let in_force = &published.manifest;
        if std::mem::replace(&mut retained.own_pin.compared, in_force.generation)
            < in_force.generation
            && !self.freed_since(generation, &published).is_ok_and(|bytes| bytes < LEAST_FREED)
        {
            retained.own_pin.end();
            return false;
        }
        let (root, last) = (in_force.overview.returned(), in_force.overview.position);
        // A retry may have returned a root that only the records lead to.
        let is_passed =
            (root.seq + 1..last.head.seq).contains(&self.shared.ledger.lock().returned());
        let start = retained.synced(generation).filter(|it| it.head == root && !is_passed);
        let search = |after: u64| self.search_for_deletes(after.max(searched), in_force).ok()?;
        match start.and_then(|start| search(start.index)) {
            None => retained.own_pin.end(),
            searched => retained.own_pin.searched = searched,
        }
        retained.own_pin.searched >= Some(last.index)
    }

    /// The bytes that shards have lost since `generation`, where that is more garbage than an idle store keeps.
    fn freed_since(&self, generation: u64, now: &Published) -> Result<u64> {
        let files = &self.shared.files;
        let then = Manifest::read(files, generation)?
            .catalog(files, Some((&now.manifest, &now.catalog)))?;
        let size =
            |it: &ShardState| it.tables.bytes() + it.logs.iter().map(|log| log.len).sum::<u64>();
        let freed = then.written().filter_map(|(shard, old)| {
            let lost = size(old).checked_sub(size(now.catalog.shard(shard)))?;
            (lost as f64 > GARBAGE_WHEN_IDLE * size(old) as f64).then_some(lost)
        });
        Ok(freed.sum())
    }

    /// How far it found no delete in the records after the index `after`, or `None` if it found one.
    /// Those that history has dropped were searched by an earlier run.
    fn search_for_deletes(&self, after: u64, in_force: &Manifest) -> Result<Option<u64>> {
        let (files, last) = (&self.shared.files, in_force.overview.position.index);
        let first = self.shared.first_index.load(Ordering::SeqCst).max(after + 1);
        if first > last {
            return Ok(Some(last));
        }
        let (mut reader, mut bytes) = (Reader::new(files.clone(), &in_force.overview), 0);
        let mut next = reader.find(|header| header.index >= first)?;
        while let Some((record, copies)) = next {
            let batch = batch_of(files, &record, &copies)?;
            for entries in batch.parts.iter().map(|part| batch.entries(part)) {
                if entry::entries(entries).any(|entry| entry.decoded().any(deletes)) {
                    return Ok(None);
                }
                bytes += entries.len() as u64;
            }
            if record.header.index >= last || bytes >= SEARCH_BYTES {
                return Ok(Some(record.header.index));
            }
            next = reader.next(&record.position())?;
        }
        Ok(None)
    }

    /// The generation for `next` to name, which is to follow the manifest `in_force`.
    pub fn kept_for(&self, next: &Manifest, in_force: &Manifest) -> Option<u64> {
        let pin = &self.retained.lock().own_pin;
        let root = next.overview.last_returned.filter(|root| root.seq >= pin.floor)?;
        let leads_there = in_force.overview.position.head.seq <= root.seq;
        if leads_there { Some(in_force.generation) } else { pin.held() }
    }

    /// Ends the pin if it holds a manifest before `generation`, and says whether it did.
    pub fn end_own_pin_before(&self, generation: u64) -> bool {
        let pin = &mut self.retained.lock().own_pin;
        pin.held().is_some_and(|held| held < generation).then(|| pin.end()).is_some()
    }
}

fn deletes(op: LoggedOp<'_>) -> bool {
    match op {
        LoggedOp::Delete { .. } | LoggedOp::DeleteRange { .. } | LoggedOp::Expire { .. } => true,
        LoggedOp::Put { .. } | LoggedOp::SetRetention { .. } | LoggedOp::Backdate { .. } => false,
    }
}
