//! Commits with idempotency keys. [`shardroot_groups::once`] has the rules.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use shardroot_groups::once::{Attempt, TRY_LASTS};
use shardroot_groups::{Covers, Reload, Reloaded};
use shardroot_wire::pb;
use shardroot_wire::pb::take_back_request::{self as asked, End};
use tokio::sync::oneshot;
use tonic::Code;

use super::{GroupReader, rpc};
use crate::commits::{Caller, Unsaved};
use crate::route::Node;
use crate::{Bytes, Cause, Client, Commit, CommitError, Error, Outcome, Receipt, Result, Seq};

type Try = oneshot::Receiver<(Result<Receipt, Unsaved>, Option<u32>)>;

impl Client {
    /// Saves a group's `commit`, unless any client has saved it under this `key` in the last ten
    /// minutes. Then it gives that one's `seq` and appended keys. It also says which partition answered.
    ///
    /// It is queued by this call, as by [`commit`](Self::commit).
    ///
    /// A conflict stands for as long, and another commit under the key is invalid, as is `skip_unchanged`.
    /// Nothing is sent later than 30 seconds after this call. After *unknown*, call it again.
    pub fn commit_keyed(
        &self,
        commit: Commit,
        key: Bytes,
    ) -> impl Future<Output = (Outcome, Option<u32>)> + Send + use<> {
        self.commit_keyed_unless(commit, key, || false).expect("nothing stops it")
    }

    /// The same, unless it `is_late`. That is asked after its 30 seconds begin, and before anything is sent.
    #[doc(hidden)]
    pub fn commit_keyed_unless(
        &self,
        commit: Commit,
        key: Bytes,
        is_late: impl FnOnce() -> bool,
    ) -> Option<BoxFuture<'static, (Outcome, Option<u32>)>> {
        let caller = Caller::leaving_after(TRY_LASTS);
        (!is_late()).then(|| self.pursue(Attempt::new(commit, key), caller))
    }

    /// The outcome that `commit` has had under `key`, or else *invalid*. It spends a key that is unused.
    #[doc(hidden)]
    pub async fn look_up_keyed(&self, commit: Commit, key: Bytes) -> (Outcome, Option<u32>) {
        let attempt = Attempt::new(commit, key).map(Attempt::only_looking_up);
        self.pursue(attempt, Caller::leaving_after(TRY_LASTS)).await
    }

    fn pursue(
        &self,
        attempt: Result<Attempt, CommitError>,
        caller: Arc<Caller>,
    ) -> BoxFuture<'static, (Outcome, Option<u32>)> {
        let client = self.clone();
        let first = attempt.map(|it| (self.send_try(it.next(), &caller), it));
        Box::pin(async move {
            let (mut sent, mut attempt) = match first {
                Ok(first) => first,
                Err(error) => return (Err(error), None),
            };
            loop {
                let (outcome, partition) = hear_try(sent, &caller).await;
                if let Some(outcome) = attempt.hear(outcome) {
                    return (outcome, partition);
                }
                sent = client.send_try(attempt.next(), &caller);
            }
        })
    }

    fn send_try(&self, commit: Commit, caller: &Arc<Caller>) -> Try {
        let (done, ended) = oneshot::channel();
        self.send(commit, Some(caller.clone()), |outcome, at| drop(done.send((outcome, at))));
        ended
    }
}

/// The outcome is *invalid* only if any other client would be told so too.
async fn hear_try(ended: Try, caller: &Caller) -> (Outcome, Option<u32>) {
    let Ok((outcome, partition)) = ended.await else { return (crate::client::lost(), None) };
    let unknown = |why| Err(CommitError::Unknown(Cause::Unreachable, why));
    let outcome = match outcome {
        Err(Unsaved { stopped_by: Some(Error::Denied(why)), .. }) => unknown(why),
        // With no partition, its names are wrong or the cluster has no groups.
        Err(Unsaved { stopped_by: Some(Error::Invalid(why)), .. }) if partition.is_some() => {
            unknown(why)
        }
        Err(Unsaved { error, stopped_by: Some(_), .. }) => Err(error),
        // The answer is to what was sent in its place.
        _ if caller.has_left() => unknown(format!("it found no leader within {TRY_LASTS:?}")),
        outcome => outcome.map_err(|it| it.error),
    };
    (outcome, partition)
}

impl GroupReader {
    /// Before a `load` of the group's own dump: records it, ends the idempotency keys of later commits or
    /// puts them in doubt, and brings back those that the dump had.
    /// A leader of release 0.6.0 gives nothing.
    pub async fn begin_reload(&self, load: Reload) -> Result<Option<pb::TakenBack>> {
        self.take_back(load, None).await
    }

    /// Records what that load has `done`, once no commit of it can come.
    pub async fn end_reload(&self, load: Reload, began: Seq, done: Reloaded) -> Result<()> {
        let [lanes, commits] = [done.lanes, done.commits].map(Vec::from_iter);
        let end = End { began, is_complete: done.is_complete, lanes, commits };
        self.take_back(load, Some(end)).await.map(drop)
    }

    async fn take_back(&self, load: Reload, end: Option<End>) -> Result<Option<pb::TakenBack>> {
        let covers = match load.covers {
            Covers::Keys => asked::Covers::Keys,
            Covers::Lanes => asked::Covers::Lanes,
            Covers::Group => asked::Covers::Group,
        };
        let end = &end;
        let call = |node: Node, header, group| async move {
            let request = pb::TakeBackRequest {
                header: Some(header),
                group: Some(group),
                after_seq: load.seq,
                is_empty: load.is_empty,
                overwrites: load.overwrites,
                covers: covers.into(),
                end: end.clone(),
                seen_seq: Some(load.seen),
            };
            match rpc(&node).take_back(request).await {
                Err(status) if status.code() == Code::Unimplemented => Ok(None),
                done => Ok(Some(done?.into_inner())),
            }
        };
        Ok(self.call(false, call).await?.0)
    }
}
