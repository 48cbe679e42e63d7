//! Has a leader carry out the retention rules of its groups, and lists them.

use std::sync::Arc;
use std::time::Duration;

use shardroot_groups::fleet::Carry;
use shardroot_groups::records::{Site, State};
use shardroot_groups::{Expirer, Fault, Host};
use shardroot_store::{Group, Retention, Seq, Store};
use shardroot_wire::pb;
use tokio::time::sleep;
use tonic::Status;

use super::deeds::View;
use super::keeper::{led, note};
use crate::service::{Service, blocking};

/// The pause after a slice of work, and while there is no rule.
const PAUSES: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(1)];
const INHERIT_RETRY: Duration = Duration::from_secs(5);

/// What a leader has found out under one fence.
#[derive(Default)]
struct Term {
    fence: u64,
    expirer: Expirer,
    /// No seal up to this version can thaw.
    decided: Seq,
    /// There was no rule at this `seq`.
    idle_at: Option<Seq>,
}

/// Runs for as long as the node does.
pub(super) async fn expire(service: &Arc<Service>) {
    let mut term: Option<Term> = None;
    loop {
        let is_idle = term.as_ref().is_none_or(|it| it.idle_at.is_some());
        sleep(PAUSES[usize::from(is_idle)]).await;
        // Before the deeds are read, so that a change of them is not taken as seen.
        let Ok(store) = service.serving(&pb::Header::default()) else { continue };
        let (fence, seq) = (store.fence(), store.head().seq);
        term.take_if(|it| it.fence != fence);
        if term.as_ref().is_none_or(|it| it.idle_at != Some(seq))
            && let Some(view) = led(service).await
            && service.await_vouching().await.is_ok()
        {
            let last = term.unwrap_or(Term { fence, ..Term::default() });
            let next =
                note("groups' keys cannot expire yet", slice(service, store, view, last).await);
            term = next.map(|it| Term { idle_at: it.expirer.is_idle().then_some(seq), ..it });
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

async fn slice(
    service: &Arc<Service>,
    store: Store,
    view: Arc<View>,
    mut term: Term,
) -> Result<Term, Fault> {
    let seals = view.survey.parts.iter().filter(|it| matches!(it.value.state, State::Sealed(_)));
    let latest = seals.map(|seal| seal.version).max().unwrap_or(0);
    let has_rules = !term.expirer.is_idle();
    if latest > term.decided
        && has_rules
        && !service.pool().thaw(view.survey.site.partition).await?
    {
        term.decided = latest;
    }
    let reader = store.clone();
    let find = blocking(move || {
        let commits = term.expirer.find(&reader, &view.survey, latest > term.decided)?;
        Ok((term, commits))
    });
    let (term, commits) = find.await.map_err(|it| Fault::Unavailable(it.message().into()))?;
    for commit in commits {
        Host::commit(&store, (commit.conditions, commit.ops, Carry::Nothing)).await?;
    }
    Ok(term)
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
