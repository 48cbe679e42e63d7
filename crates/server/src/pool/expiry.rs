//! Has a leader carry out the retention rules of its groups, and lists them.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use shardroot_groups::fleet::Carry;
use shardroot_groups::records::{Part, Saved, Site};
use shardroot_groups::{Expirer, Fault, Host};
use shardroot_store::{Bytes, Commit, Group, Retention, Seq, Store};
use shardroot_wire::pb;
use tokio::time::sleep;
use tonic::Status;

use super::deeds::View;
use super::keeper::{Decided, led, note};
use crate::service::{Service, blocking};

/// The pause after a slice of work, and while there is no rule.
const PAUSES: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(1)];
const INHERIT_RETRY: Duration = Duration::from_secs(5);
/// The most expiries that are under way at once.
const AT_ONCE: usize = 128;
const STALLED: &str = "groups' keys cannot expire yet";

/// What other tasks have found out.
#[derive(Default)]
pub(super) struct News {
    /// The groups whose rules commits may have changed.
    pub changed: Mutex<HashSet<Bytes>>,
    pub decided: Decided,
}

/// What a leader has found out under one fence.
#[derive(Default)]
struct Term {
    fence: u64,
    expirer: Expirer,
    /// There was no rule at this `seq`.
    idle_at: Option<Seq>,
}

/// Runs for as long as the node does.
pub(super) async fn expire(service: &Arc<Service>) {
    let mut term: Option<Term> = None;
    loop {
        let is_idle = term.as_ref().is_none_or(|it| it.idle_at.is_some());
        sleep(PAUSES[usize::from(is_idle)]).await;
        let changed = std::mem::take(&mut *service.pooling.expiry.changed.lock());
        // Before the deeds are read, so that a change of them is not taken as seen.
        let Ok(store) = service.serving(&pb::Header::default()) else { continue };
        let (fence, seq) = (store.fence(), store.head().seq);
        term.take_if(|it| it.fence != fence);
        if term.as_ref().is_none_or(|it| it.idle_at != Some(seq))
            && let Some(view) = led(service).await
            && service.await_vouching().await.is_ok()
        {
            let mut last = term.unwrap_or(Term { fence, ..Term::default() });
            changed.into_iter().for_each(|name| last.expirer.changed(name));
            let next = note(STALLED, slice(service, store, view, last).await);
            term = next.map(|(it, is_idle)| Term { idle_at: is_idle.then_some(seq), ..it });
        }
    }
}

/// Fetches the pool's rules once in each epoch that this node leads.
pub(super) async fn inherit(service: &Arc<Service>) {
    let mut done: Option<Site> = None;
    loop {
        sleep(PAUSES[1]).await;
        let view = led(service).await.filter(|it| it.survey.deeds().next().is_some());
        let Some(view) = view.filter(|it| done != Some(it.survey.site)) else { continue };
        match note("the pool's retention rules wait", service.pool().inherit(&view.survey).await) {
            Some(()) => done = Some(view.survey.site),
            None => sleep(INHERIT_RETRY).await,
        }
    }
}

/// It also says whether there is no rule. It waits for no other partition.
async fn slice(
    service: &Arc<Service>,
    store: Store,
    view: Arc<View>,
    mut term: Term,
) -> Result<(Term, bool), Fault> {
    let (news, site) = (service.pooling.expiry.clone(), view.survey.site);
    let may_thaw = move |part: &Saved<Part>| news.decided.awaited(site, part).is_some();
    let reader = store.clone();
    let find = blocking(move || {
        let found = term.expirer.find(&reader, &view.survey, may_thaw)?;
        Ok((term, found))
    });
    let (mut term, found) = find.await.map_err(|it| Fault::Unavailable(it.message().into()))?;
    let is_idle = term.expirer.is_idle() && found.iter().all(Result::is_ok);
    let mut saves = Vec::new();
    for commits in found {
        for Commit { conditions, ops, .. } in
            note(STALLED, commits.map_err(Fault::from)).unwrap_or_default()
        {
            let store = &store;
            saves.push(async move {
                (ops[0].clone(), Host::commit(store, (conditions, ops, Carry::Nothing)).await)
            });
        }
    }
    let mut saves = stream::iter(saves).buffer_unordered(AT_ONCE);
    while let Some((op, saved)) = saves.next().await {
        if note(STALLED, saved).is_none() {
            term.expirer.failed(&op);
        }
    }
    Ok((term, is_idle))
}

impl Service {
    /// The rules of the group that `header` names, or else of the pool, or else of a plain store.
    pub(crate) async fn rules(
        self: &Arc<Self>,
        mut header: pb::Header,
    ) -> Result<Vec<Retention>, Status> {
        let group = header.group.take().map(Group::from);
        let store = self.for_reads(&header).await?;
        if let Some(group) = group {
            let (copy, store) = self.copy_of(store, &group)?;
            return blocking(move || Host::rules(&store, copy, &group.name)).await;
        }
        let Some(view) = self.deeds.last(&store) else {
            return blocking(move || store.retention()).await;
        };
        let known = self.pool().rules(&view.survey).await;
        let rules = known.map_err(|it| Status::unavailable(it.to_string()))?.rules.into_iter();
        Ok(rules.map(|(pattern, after)| Retention { pattern, after }).collect())
    }
}
