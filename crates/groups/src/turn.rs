//! Has one reconcile stand for all, when many stores wait for one.
//!
//! A revival writes to every store, so a pool whose partitions each made their own would take time by
//! the square of their number. Whoever has the *turn* decides all that is stale anywhere, and the others
//! wait. The turn only saves work: the holds keep any number of reconciles safe.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use shardroot_types::{Commit, DEEDS_SHARD, Seq};

use crate::edits::Edits;
use crate::fleet::Carry;
use crate::records::{Hold, Saved, Site};
use crate::{CATALOGUE, Fault, Fleet, Pool, Positions, Result};

/// In the catalogue, the token of the reconcile that has the turn.
const TURN: &str = "pool/turn";
/// A hold or a turn that has stood for between one and two of these has lost its reconcile.
const ABANDONED: Duration = Duration::from_secs(3);
const RENEW_EVERY: Duration = Duration::from_secs(1);

/// What [`Pool::tidy`] remembers of the reconciles that it waits for.
#[derive(Default)]
pub struct Patience {
    hold: Watch,
    turn: Watch,
}

/// A record's version, and when to give up on whoever saved it.
#[derive(Default)]
struct Watch(Option<(Seq, Duration)>);

impl Watch {
    fn is_fresh(&mut self, version: Seq, fleet: &impl Fleet) -> bool {
        self.0.take_if(|(seen, _)| *seen != version);
        let wait = ABANDONED.mul_f64(1.0 + fleet.random() as f64 / u64::MAX as f64);
        fleet.now() < self.0.get_or_insert((version, fleet.now() + wait)).1
    }
}

impl<F: Fleet> Pool<F> {
    /// Whether the reconcile that saved `hold` may still be at work.
    pub(crate) async fn stands(&self, hold: &Saved<Hold>, patience: &mut Patience) -> Result<bool> {
        let (_, turn) = self.turn().await?;
        Ok(match turn.filter(|it| it.value == hold.value.token) {
            Some(turn) => patience.turn.is_fresh(turn.version, &self.0),
            None => patience.hold.is_fresh(hold.version, &self.0),
        })
    }

    /// Reconciles what is `unsettled` in a store, and its other `doubts`. If that needs every store's
    /// word, it takes the turn and settles them all, or leaves that to whoever has it.
    pub(crate) async fn settle(
        &self,
        unsettled: &Positions,
        doubts: &Positions,
        patience: &mut Patience,
    ) -> Result<()> {
        let (token, own) = (self.0.random(), Positions::from_iter([unsettled, doubts]));
        if !self.needs_all(own.clone()).await? {
            return self.reconcile(own, token, false).await.map(drop);
        }
        let (catalogue, turn) = self.turn().await?;
        if turn.as_ref().is_some_and(|it| patience.turn.is_fresh(it.version, &self.0)) {
            return Err(Fault::Changed("another reconcile has the turn".into()));
        }
        let settle_all = async {
            // The last to have the turn may just have settled this store.
            let mut scope = doubts.clone();
            self.list_all().await?.iter().for_each(|it| scope.add(&it.survey.unsettled()));
            if scope.is_empty() {
                return Ok(());
            }
            match self.reconcile(scope, token, false).await {
                // A store that must be upgraded first holds up only the ranges that it shares.
                Err(Fault::Refused(_)) => self.reconcile(own, token, false).await.map(drop),
                ended => ended.map(drop),
            }
        };
        self.in_turn((catalogue, turn), token, settle_all).await
    }

    pub(crate) async fn turn(&self) -> Result<(Site, Option<Saved<u64>>)> {
        self.record(CATALOGUE, TURN.into()).await
    }

    /// Takes the turn if that is as it was `seen`, and renews it until `work` has ended.
    pub(crate) async fn in_turn<T>(
        &self,
        (catalogue, seen): (Site, Option<Saved<u64>>),
        token: u64,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let claim = Commit::new().unchanged(TURN, seen.as_ref());
        self.commit(catalogue, claim.record(TURN, &token), Carry::Nothing).await?;
        let renew = async {
            loop {
                self.0.sleep(RENEW_EVERY).await;
                self.edit_turn(token, Commit::new().record(TURN, &token)).await.ok();
            }
        };
        let ended = match select(pin!(work), pin!(renew)).await {
            Either::Left((ended, _)) | Either::Right((ended, _)) => ended,
        };
        // If this fails, the next waits until the turn counts as abandoned.
        self.edit_turn(token, Commit::new().delete(DEEDS_SHARD, TURN)).await.ok();
        ended
    }

    /// Saves `commit`, if the turn is still that of `token`.
    async fn edit_turn(&self, token: u64, commit: Commit) -> Result<()> {
        let (catalogue, turn) = self.turn().await?;
        if let Some(own) = turn.filter(|it| it.value == token) {
            self.commit(catalogue, commit.unchanged(TURN, Some(&own)), Carry::Nothing).await?;
        }
        Ok(())
    }
}
