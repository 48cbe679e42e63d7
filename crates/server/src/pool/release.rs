//! Deletes kept letters ahead of their time, for a purge or a compaction.
//!
//! Even so, none goes while its receiver may still lose it. An erasure does not wait for that, and
//! leaves it to the couriers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use shardroot_groups::fleet::Carry;
use shardroot_groups::keys::Copy;
use shardroot_groups::records::{Part, Saved, Site, Survey};
use shardroot_groups::{Gone, Kept, Letters, Outbox, Position, Positions, Release, Wanted};
use shardroot_store::{Bytes, Commit, Store};
use shardroot_wire::pb;
use tokio::time::{Instant, sleep};
use tonic::Status;

use super::drain::{Outboxes, scanning, under};
use crate::service::{Service, SharedSnapshot, blocking};

/// A restore to one time may return two partitions to moments this far apart.
const SKEW: Duration = Duration::from_secs(2);
/// It waits for this many of its own backups' periods, and this much more.
const PATIENCE: (u32, Duration) = (3, Duration::from_secs(15));
const POLL: Duration = Duration::from_millis(200);
/// How many outboxes' records it changes at once, and how often it tries one that a courier changes too.
const AT_ONCE: usize = 32;
const TRIES: usize = 16;

impl Service {
    /// Answers `Groups.Release`.
    pub(super) async fn release(
        self: &Arc<Self>,
        pb::ReleaseRequest { header, group, is_erased, converts_marks }: pb::ReleaseRequest,
    ) -> Result<pb::Released, Status> {
        let store = self.for_reads(&header.unwrap_or_default()).await?;
        let Some(view) = self.deeds.last(&store) else { return Ok(<_>::default()) };
        let (site, deeds) = (view.survey.site, Vec::from_iter(view.survey.deeds().cloned()));
        let mut senders = Vec::new();
        for deed in &deeds {
            let (own, part, name) = (under(&store, deed), deed.value.clone(), group.clone());
            let find =
                move || Letters::new(part.copy, |it| own.scan(it)).unname(&part.positions, &name);
            for commit in if converts_marks { blocking(find).await? } else { Vec::new() } {
                self.commit_under(site, deed, commit).await?;
            }
            if deed.value.positions.contains(Position::of(&group)) {
                let (own, copy, name) = (under(&store, deed), deed.value.copy, group.clone());
                senders =
                    blocking(move || Letters::new(copy, |it| own.scan(it)).senders(&name)).await?;
            }
        }
        let held_by = if converts_marks {
            None
        } else if is_erased {
            self.condemn(&store, (site, &deeds), group).await.map(|()| None)?
        } else {
            self.release_in(&store, (site, &deeds), Some(group)).await?
        };
        Ok(pb::Released {
            held_by,
            positions: Positions::from_iter(deeds.iter().map(|it| &it.value.positions)).to_string(),
            senders: senders.into_iter().map(|it| it.0).collect(),
        })
    }

    /// Has the kept letters from and to `group` leave the files when they go, and takes its name from
    /// those that it has sent.
    async fn condemn(
        self: &Arc<Self>,
        store: &Store,
        (site, deeds): (Site, &[Saved<Part>]),
        group: Bytes,
    ) -> Result<(), Status> {
        for deed in deeds {
            let wanted = Wanted::Of(group.clone());
            let mut outboxes = Outboxes::new(scanning(&under(store, deed)), &deed.value, wanted);
            while let Some(page) = outboxes.next().await? {
                let condemn =
                    |it: Outbox| self.condemn_one(store, (site, deed), it.is_from(&group), it);
                let tasks = Vec::from_iter(page.into_iter().map(condemn));
                stream::iter(tasks).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
            }
        }
        Ok(())
    }

    async fn condemn_one(
        self: &Arc<Self>,
        store: &Store,
        (site, deed): (Site, &Saved<Part>),
        disowns: bool,
        outbox: Outbox,
    ) -> Result<(), Status> {
        let mut failures = 0;
        let result = loop {
            let (own, copy, outbox) = (under(store, deed), deed.value.copy, outbox.clone());
            let find = blocking(move || {
                let letters = Letters::new(copy, |it| own.scan(it));
                match if disowns { letters.disown(&outbox)? } else { None } {
                    None => Ok(letters.condemn(&outbox)?.map(|commit| (commit, true))),
                    step => Ok(step),
                }
            });
            let Some((commit, is_last)) = find.await? else { return Ok(()) };
            match self.commit_under(site, deed, commit).await {
                Ok(()) if !is_last => failures = 0,
                Err(_) if failures + 1 < TRIES => failures += 1,
                result => break result,
            }
        };
        // If the receiver has moved, their time counts only from the round that records that.
        self.pooling
            .due
            .add(disowns.then(|| outbox.disowned()).into_iter().chain([outbox]).collect());
        result
    }

    /// Deletes every letter that a pooled `store` keeps now, or else says what holds one.
    pub(crate) async fn release_all(
        self: &Arc<Self>,
        store: &Store,
    ) -> Result<Option<String>, Status> {
        let view = self.deeds.refresh(store, self.standing().partition).await?;
        let deeds = Vec::from_iter(view.survey.deeds().cloned());
        for gone in departed(&view.survey) {
            self.clear_strays(view.survey.site, gone, None).await?;
        }
        self.release_in(store, (view.survey.site, &deeds), None).await
    }

    /// The same under `deeds`, for those from or to any `group`.
    async fn release_in(
        self: &Arc<Self>,
        store: &Store,
        (site, deeds): (Site, &[Saved<Part>]),
        group: Option<Bytes>,
    ) -> Result<Option<String>, Status> {
        let period = self.metrics.backups.state.lock().map_or(Duration::ZERO, |it| it.period);
        let deadline = Instant::now() + PATIENCE.0 * period + PATIENCE.1;
        let (wanted, began) = (group.map_or(Wanted::All, Wanted::Of), store.head().seq);
        let (mut secured, mut held_by, mut root) = (Vec::new(), None, None);
        for deed in deeds {
            let (own, copy) = (under(store, deed), deed.value.copy);
            let mut outboxes = Outboxes::new(scanning(&own), &deed.value, wanted.clone());
            while let Some(page) = outboxes.next().await? {
                let mut batch = releases(&own, root.clone().flatten(), copy, page).await?;
                // So that one backup of each receiver will do, no record counts that is later than one root. A
                // full disk may allow no snapshot, and later ones only take longer to be secured.
                if root.is_none() && batch.iter().any(|it| it.1.version > began) {
                    let root = root.insert(self.snapshot(&<_>::default()).await.ok()).clone();
                    let page = batch.into_iter().map(|it| it.0).collect();
                    batch = releases(&own, root, copy, page).await?;
                }
                let (mut commit, mut gone) = (Commit::new(), Gone::new());
                for (outbox, Saved { value: (kept, release), .. }) in batch {
                    let at = (store, deed, &outbox);
                    if let Some((to, seq)) =
                        self.await_secured(at, &kept, &mut secured, deadline).await?
                    {
                        gone.entry(to).and_modify(|it| *it = seq.max(*it)).or_insert(seq);
                        commit.ops.extend(release);
                    } else {
                        held_by = Some(format!(
                            "letters: those {outbox} are kept until every copy of partition {} and \
                             its backups have them",
                            kept.site.partition
                        ));
                    }
                }
                for (to, seq) in gone {
                    self.pool().let_go(site, to, seq, seq).await.map_err(super::rpc::status)?;
                }
                if !commit.ops.is_empty() {
                    self.commit_under(site, deed, commit).await?;
                }
            }
        }
        Ok(held_by)
    }

    /// The partition and the `seq` that have `kept`, if those are secured by the `deadline`. `secured` has
    /// each receiver's last word.
    async fn await_secured(
        self: &Arc<Self>,
        (store, deed, outbox): (&Store, &Saved<Part>, &Outbox),
        kept: &Kept,
        secured: &mut Vec<(Site, u64)>,
        deadline: Instant,
    ) -> Result<Option<(u32, u64)>, Status> {
        let (mut site, mut seq) = (kept.site, kept.seq);
        while !secured.iter().any(|it| it.0 == site && it.1 >= seq) {
            if Instant::now() >= deadline {
                return Ok(None);
            }
            if let Ok(safe) = self.pool().secured(site, SKEW).await {
                secured.retain(|it| it.0 != site);
                secured.push((site, safe));
                if safe >= seq {
                    break;
                }
            } else {
                // That store may have been recovered or retired. A round records where they are now.
                self.pooling.due.add(vec![outbox.clone()]);
                let (own, copy, outbox) = (under(store, deed), deed.value.copy, outbox.clone());
                match blocking(move || Letters::new(copy, |it| own.scan(it)).kept(&outbox)).await? {
                    Some(now) if now.site != site && now.last >= kept.last => {
                        (site, seq) = (now.site, now.seq)
                    }
                    Some(_) => {}
                    None => break,
                }
            }
            sleep(POLL).await;
        }
        Ok(Some((site.partition, seq)))
    }

    pub(super) async fn commit_under(
        self: &Arc<Self>,
        site: Site,
        deed: &Saved<Part>,
        commit: Commit,
    ) -> Result<(), Status> {
        let commit = commit.under(deed.value.key(), deed.version);
        self.pool().commit(site, commit, Carry::Nothing).await.map(drop).map_err(super::rpc::status)
    }
}

/// What `outboxes` keep and what deletes that, at `root` if that can be read, and otherwise now.
async fn releases(
    store: &Store,
    root: Option<SharedSnapshot>,
    copy: Copy,
    outboxes: Vec<Outbox>,
) -> Result<Vec<(Outbox, Release)>, Status> {
    let now = Letters::new(copy, scanning(store));
    let then = root.map(|root| Letters::new(copy, move |it| root.scan(it)));
    let release = move |outbox: Outbox| {
        // One may have been disowned since.
        let then = then.as_ref().filter(|_| outbox.disowned() != outbox);
        let found = then.and_then(|it| it.release(&outbox).ok());
        Some(found.map_or_else(|| now.release(&outbox), Ok).transpose()?.map(|it| (outbox, it)))
    };
    blocking(move || outboxes.into_iter().filter_map(release).collect()).await
}

/// Each copy in `survey`, and the positions that it has dropped or never had.
pub(super) fn departed(survey: &Survey) -> Vec<(Copy, Positions)> {
    let mut copies = BTreeMap::new();
    for Part { copy, positions, .. } in survey.parts.iter().map(|it| &it.value) {
        let (_, gone) = copies.entry(copy.number).or_insert((*copy, Positions::all()));
        *gone = gone.without(positions);
    }
    copies.into_values().collect()
}
