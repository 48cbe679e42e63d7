//! Compaction on request: the order in which the parts take their steps, and the orders that are owed.
//!
//! In a partition a compaction is an entry of the log. Each shard that it names then
//! [owes](Compaction::is_owed) one, on every copy that ever takes that entry in, and through restarts
//! and images. Any compaction of the shard pays that. If no caller asks for one, the store does.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures_channel::oneshot;

use super::Core;
use crate::catalog::{Compaction, ShardState};
use crate::env::Pool;
use crate::governor::Backoff;
use crate::shared::Part;
use crate::{Error, Result, Seq, ShardId};

/// How long a new debt is left to the caller that has ordered it, who wants the figures.
const GRACE: Duration = Duration::from_secs(2);
/// The most shards that the store pays for at once. A restart repeats no more than those.
const INSTALMENT: usize = 256;
const POLL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Debts {
    /// How many compactions of each shard are under way.
    claims: BTreeMap<ShardId, usize>,
    /// The store leaves its debts to callers for now.
    pub are_deferred: bool,
    /// A replica was compacted while its partition could log no order.
    pub has_unlogged: bool,
    /// Nothing was owed as of the order with this index.
    clear_at: u64,
    /// When the next instalment begins. It is the end of time while one is under way.
    due: Option<Duration>,
    /// Where that looks first, and how often its size has been halved. A shard that keeps failing
    /// thus ends up alone, and holds back no other.
    next: ShardId,
    halvings: u32,
    backoff: Backoff,
}

/// Shards that are being compacted, each as it was when that began.
pub(crate) struct Claim {
    core: Arc<Core>,
    shards: Vec<Claimed>,
}

struct Claimed {
    shard: ShardId,
    /// That of its last change, if it has any files.
    seq: Option<Seq>,
    order: Compaction,
}

type Payment = Pin<Box<dyn Future<Output = Result<()>> + Send>>;

impl Core {
    /// Takes the first `most` of the written shards that `is_wanted`, which is told whether each is
    /// being compacted already.
    pub fn claim(
        self: &Arc<Self>,
        most: usize,
        mut is_wanted: impl FnMut(ShardId, &ShardState, bool) -> bool,
    ) -> Claim {
        let (catalog, mut shards) = (self.ledger.lock().catalog.clone(), Vec::new());
        let claims = &mut self.debts.lock().claims;
        for (shard, state) in catalog.written() {
            if shards.len() < most && is_wanted(shard, state, claims.contains_key(&shard)) {
                *claims.entry(shard).or_default() += 1;
                let seq = (state.bytes() > 0).then(|| state.last_seq());
                shards.push(Claimed { shard, seq, order: state.compaction });
            }
        }
        Claim { core: self.clone(), shards }
    }

    /// It does no disk work itself.
    pub(super) fn pay_debts_if_due(self: &Arc<Self>) {
        let (now, ledger) = (self.now(), self.ledger.lock());
        let (last, is_absorbed) = (ledger.last_compaction, ledger.has_absorbed_compactions());
        drop(ledger);
        self.last_compaction.store(last, Ordering::SeqCst);
        let mut debts = self.debts.lock();
        if last == debts.clear_at || !is_absorbed || debts.are_deferred {
            return;
        }
        if now >= *debts.due.get_or_insert(now + GRACE) {
            debts.due = Some(Duration::MAX);
            self.spawn(Pool::Background, move |core| core.pay_instalment(last));
        }
    }

    fn pay_instalment(self: &Arc<Self>, last: u64) {
        let debts = self.debts.lock();
        let (first, most, mut owes) = (debts.next, INSTALMENT >> debts.halvings, false);
        drop(debts);
        let claim = self.claim(most, |shard, state, is_claimed| {
            owes |= state.compaction.is_owed;
            state.compaction.is_owed && !is_claimed && shard >= first
        });
        let mut debts = self.debts.lock();
        debts.next = claim.shards.last().map_or(0, |it| it.shard + 1);
        if claim.is_empty() {
            // Callers may have all that is left, and fail.
            debts.due = (owes && first > 0).then_some(Duration::ZERO);
            debts.clear_at = if owes { debts.clear_at } else { last };
        } else {
            drop(debts);
            self.go_on_paying(Box::pin(claim.compact()));
        }
    }

    /// A job may not wait, so each takes `payment` as far as it can go now.
    fn go_on_paying(self: &Arc<Self>, mut payment: Payment) {
        let Poll::Ready(paid) = payment.as_mut().poll(&mut Context::from_waker(Waker::noop()))
        else {
            return self.spawn_after(POLL, Pool::Background, |core| core.go_on_paying(payment));
        };
        let (now, mut debts) = (self.now(), self.debts.lock());
        match paid {
            Ok(()) => {
                debts.halvings = debts.halvings.saturating_sub(1);
                (debts.due, debts.backoff) = (Some(now), Backoff::default());
            }
            Err(_) if self.is_closing() => {}
            Err(error) => {
                tracing::warn!(%error, "deleted values are still on disk: a compaction has failed");
                debts.halvings = (debts.halvings + 1).min(INSTALMENT.ilog2());
                debts.due = Some(now + debts.backoff.next(false));
            }
        }
    }

    /// As [`Store::checkpoint`](crate::Store::checkpoint), of what the catalog has now.
    pub async fn checkpoint(&self) -> Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.checkpointer.request(Box::new(|result| drop(sender.send(result))));
        receiver.await.unwrap_or_else(|_| Err(Error::closed()))
    }
}

impl Claim {
    pub fn is_empty(&self) -> bool {
        self.shards.is_empty()
    }

    /// Removes from its shards' files whatever was deleted before they were claimed.
    pub async fn compact(self) -> Result<()> {
        let core = &self.core;
        let filled = self.shards.iter().filter_map(|it| Some((it.shard, it.seq?)));
        let (has_files, (done, finished)) = (filled.clone().next().is_some(), oneshot::channel());
        core.maintenance.start_compaction(filled, done)?;
        finished.await.unwrap_or_else(|_| Err(Error::closed()))?;
        // Once the store has closed, the commit log may be another writer's. Closing waits for
        // these guards, so none is held while this waits for a checkpoint.
        let open = || core.enter().ok_or_else(Error::closed);
        open()?.reclaimer.end_segment()?;
        // Outdated pages have the first and last keys of the tables that have gone.
        if has_files {
            core.checkpointer.renew_pages();
        }
        core.checkpoint().await?;
        // Only now, since a root may have gone unreturned meanwhile.
        if core.reclaimer.end_own_pin_before(core.published().manifest.generation) {
            core.checkpoint().await?;
        }
        // Segments that wait to be reused still have their old records.
        open()?.segments.drop_reusable()?;
        open()?.reclaimer.blank_spares()?;
        // A crash before the next checkpoint only has all this done again.
        let mut ledger = core.ledger.lock();
        self.shards.iter().for_each(|it| ledger.note_paid(it.shard, it.order));
        Ok(())
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let claims = &mut self.core.debts.lock().claims;
        for Claimed { shard, .. } in &self.shards {
            let others = claims.remove(shard).expect("it was claimed") - 1;
            claims.extend((others > 0).then_some((*shard, others)));
        }
    }
}
