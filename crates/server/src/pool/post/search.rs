//! Finds the outboxes that no commit has told this leader of, in the index.
//!
//! Waiting letters are searched for at once, as far as their lines have room. Kept ones are *reviewed* apart from
//! those, and only one whose round would change something gets any. A copy of release 0.6.0 has no index, so
//! its groups are walked until it has been given one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shardroot_groups::fleet::Carry;
use shardroot_groups::keys::Copy;
use shardroot_groups::records::{Part, Saved, Site};
use shardroot_groups::{Filed, Finder, Letters, Outbox, Positions, Standing, Wanted, list};
use shardroot_store::{Commit, Level};
use tokio::time::{Instant, sleep, timeout};
use tonic::Status;

use super::lines::{Atlas, Class};
use super::{Leisure, Office, SEARCH_EVERY, TICK};
use crate::pool::keeper::led;
use crate::pool::rpc::status;
use crate::pool::shares::Holder;
use crate::service::{Service, blocking};

/// A search that has failed is made again so much later.
const AGAIN: Duration = Duration::from_secs(2);
/// The seeks of one page of a walk.
const SEEKS: usize = 1024;

/// A search for the letters to some receivers, which one partition seemed to have.
struct Stretch {
    receivers: Range<u64>,
    /// One for each listed deed that is left.
    finders: VecDeque<(Copy, Finder)>,
    /// Some deeds are not listed. Their walk is asked for only once that partition's line has room.
    needs_walk: bool,
}

impl Office<'_> {
    /// Has all searched when it begins to serve a copy, after a revival, and every so often.
    pub(super) async fn watch_deeds(&self) {
        let (mut known, mut due) = (BTreeSet::new(), Instant::now());
        loop {
            sleep(TICK).await;
            let (Some(view), Ok(store)) =
                (led(self.service).await, self.service.serving(&<_>::default()))
            else {
                known.clear();
                continue;
            };
            let deeds = view.survey.deeds().map(|it| (store.fence(), it.value.key(), it.version));
            let before = std::mem::replace(&mut known, BTreeSet::from_iter(deeds));
            let is_revived = self.service.pooling.due.is_revived.swap(false, Relaxed);
            let is_lost = self.is_lost.swap(false, Relaxed);
            if is_revived || is_lost || !known.is_subset(&before) || Instant::now() >= due {
                self.courier.forget_surveys();
                self.is_urgent.fetch_or(is_revived, Relaxed);
                self.search_all();
                due = Instant::now() + SEARCH_EVERY;
            }
        }
    }

    pub(super) fn search_all(&self) {
        for filed in [Filed::Waiting, Filed::Kept] {
            *self.lines.lock().unsearched(filed) = Positions::all();
        }
        self.room.notify_waiters();
    }

    pub(super) async fn search(&self, filed: Filed) {
        let class = if filed == Filed::Kept { Class::Kept } else { Class::Found };
        let (mut stretches, mut leisure) = (BTreeMap::new(), Leisure::default());
        let (mut failed, mut failed_at) = (Positions::default(), Instant::now());
        loop {
            let room = self.room.notified();
            if failed_at.elapsed() >= AGAIN {
                self.lines.lock().unsearched(filed).add(&std::mem::take(&mut failed));
            }
            self.plan(filed, &mut stretches).await;
            let mut is_busy = false;
            for (&holder, stretch) in &mut stretches {
                let most = self.lines.lock().room(&self.courier, holder, class);
                if most == 0 {
                    continue;
                }
                let began = Instant::now();
                let found = self.turn_page(filed, stretch, most).await.unwrap_or_else(|_| {
                    failed.add(&Positions::from_iter([stretch.receivers.clone()]));
                    failed_at = began;
                    0
                });
                // A page that has given the couriers work is paced by those.
                if filed == Filed::Kept && found < most / 2 && !self.is_urgent.load(Relaxed) {
                    leisure.rest_after(began).await;
                }
                is_busy = true;
            }
            stretches.retain(|_, it| it.needs_walk || !it.finders.is_empty());
            if !is_busy {
                if filed == Filed::Kept && self.lines.lock().unsearched(filed).is_empty() {
                    self.is_urgent.fetch_and(!stretches.is_empty(), Relaxed);
                }
                timeout(TICK, room).await.ok();
            }
        }
    }

    /// Gives each partition that has none a stretch of its receivers that is yet to be searched.
    async fn plan(&self, filed: Filed, stretches: &mut BTreeMap<Holder, Stretch>) {
        if stretches.is_empty() && self.lines.lock().unsearched(filed).is_empty() {
            return;
        }
        let Some(view) = led(self.service).await else {
            // Whoever leads next searches all.
            *self.lines.lock().unsearched(filed) = Positions::default();
            self.is_lost.store(true, Relaxed);
            return stretches.clear();
        };
        let mut lines = self.lines.lock();
        let unsearched = lines.unsearched(filed);
        stretches.retain(|&holder, Stretch { receivers, .. }| {
            let (now, own) = Atlas::guess_from(&self.courier, receivers.start);
            let stays = now == holder && own.end >= receivers.end;
            if !stays {
                unsearched.add(&Positions::from_iter([receivers.clone()]));
            }
            stays
        });
        let (listed, unlisted): (Vec<_>, Vec<_>) = (view.survey.deeds().map(|it| &it.value))
            .partition(|it| view.survey.listed.contains(&it.copy.number));
        for mut rest in Vec::from_iter(unsearched.intervals()) {
            while !rest.is_empty() {
                let (holder, own) = Atlas::guess_from(&self.courier, rest.start);
                let receivers = own.start..own.end.min(rest.end);
                rest.start = receivers.end;
                stretches.entry(holder).or_insert_with(|| {
                    *unsearched = unsearched.without(&Positions::from_iter([receivers.clone()]));
                    let finder = |part: &&Part| {
                        let wanted = Wanted::Filed(filed, receivers.clone());
                        (part.copy, Finder::new(wanted, part.positions.clone()))
                    };
                    let finders = listed.iter().map(finder).collect();
                    Stretch { receivers, finders, needs_walk: !unlisted.is_empty() }
                });
            }
        }
    }

    /// Goes on with `stretch` for about `most` outboxes, and says how many it has put in line.
    async fn turn_page(
        &self,
        filed: Filed,
        stretch: &mut Stretch,
        most: usize,
    ) -> Result<usize, Status> {
        let mut finders = std::mem::take(&mut stretch.finders);
        if std::mem::take(&mut stretch.needs_walk) {
            self.walk.notify_one();
        }
        // A new leader may not show all that was saved until it has passed a barrier.
        let store = self.service.for_reads(&<_>::default()).await?;
        let page = blocking(move || {
            let (mut found, mut result) = (Vec::new(), Ok(()));
            while found.len() < most
                && let Some((copy, mut finder)) = finders.pop_front()
            {
                let letters = Letters::new(copy, |it| store.scan(it));
                let page = finder.next(&letters, most - found.len()).and_then(|page| {
                    let kept = if filed == Filed::Kept { &page[..] } else { &[] };
                    let standings = letters.standings(kept)?.into_iter();
                    Ok(page.into_iter().zip(standings.chain(std::iter::repeat(None))))
                });
                // Damage in one copy holds up no other.
                match page {
                    Ok(page) => found.extend(page),
                    Err(error) => {
                        result = Err(error);
                        continue;
                    }
                }
                if !finder.has_ended() {
                    finders.push_front((copy, finder));
                    break;
                }
            }
            Ok((found, result, finders))
        });
        let (found, result);
        (found, result, stretch.finders) = page.await?;
        let count = self.offer(filed, found).await;
        result.map(|()| count).map_err(shardroot_wire::status_of)
    }

    /// Puts those in line that need a round, and says how many.
    async fn offer(&self, filed: Filed, found: Vec<(Outbox, Option<Standing>)>) -> usize {
        let class = if filed == Filed::Kept { Class::Kept } else { Class::Found };
        let (mut count, mut unknown) = (0, BTreeSet::new());
        if !found.is_empty() {
            self.service.pooling.due.note_letters();
            self.take_hints().await;
        }
        for (outbox, standing) in found {
            if let Some(standing) = standing
                && let holder = self.courier.guess(&outbox.to)
                && !(Atlas::is_silent(&self.courier, holder) || unknown.contains(&holder))
            {
                match self.courier.is_settled(&outbox, standing).await {
                    Ok(true) => continue,
                    Ok(false) => {}
                    Err(_) => _ = unknown.insert(holder),
                }
            }
            self.lines.lock().add(&self.courier, outbox, class);
            count += 1;
        }
        self.service.pooling.due.wake(count > 0);
        count
    }

    /// Walks the copies that are not listed, whenever a search has had to pass them over.
    pub(super) async fn walk_unlisted(&self) {
        loop {
            let is_asked = timeout(AGAIN, self.walk.notified()).await.is_ok();
            let (Some(view), Ok(store)) =
                (led(self.service).await, self.service.serving(&<_>::default()))
            else {
                continue;
            };
            let due = &self.service.pooling.due;
            let lists = store.levels().level >= Level::SIX && due.has_no_early_commit();
            let mut unlisted = BTreeMap::<_, Vec<_>>::new();
            for deed in view.survey.deeds().filter(|_| is_asked || lists) {
                let number = deed.value.copy.number;
                if !view.survey.listed.contains(&number) {
                    unlisted.entry(number).or_default().push(deed);
                }
            }
            let mut has_failed = false;
            for deeds in unlisted.values() {
                has_failed |= self.walk_copy(view.survey.site, deeds, lists).await.is_err();
            }
            if has_failed {
                sleep(AGAIN).await;
                self.walk.notify_one();
            } else if lists && !unlisted.is_empty() {
                // A search may have passed them over while they were being listed.
                self.search_all();
            }
        }
    }

    /// Finds the outboxes of `deeds`, which have one copy. If it `lists` that, it files those of all its positions,
    /// since a part that does not serve may come to.
    async fn walk_copy(
        &self,
        site: Site,
        deeds: &[&Saved<Part>],
        lists: bool,
    ) -> Result<(), Status> {
        let (service, deed, copy) = (self.service, deeds[0], deeds[0].value.copy);
        let served = Positions::from_iter(deeds.iter().map(|it| &it.value.positions));
        // A commit whose outcome was unknown is saved before this one, or never.
        let mut filing = match lists {
            true => service.commit_under(site, deed, Commit::new()).await,
            false => Ok(()),
        };
        let mut finder =
            Finder::new(Wanted::All, if lists { Positions::all() } else { served.clone() });
        while !finder.has_ended() {
            let (store, served) = (service.for_reads(&<_>::default()).await?, served.clone());
            let page = blocking(move || {
                let letters = Letters::new(copy, |it| store.scan(it));
                let (mut found, mut commit) = (finder.next(&letters, SEEKS)?, Commit::new());
                let (mut waiting, mut kept) = (Vec::new(), Vec::new());
                found.dedup();
                for outbox in found {
                    if lists {
                        commit.ops.extend(letters.entries_of(&outbox)?);
                    }
                    match served.contains(outbox.position()) {
                        true if letters.first_waiting(&outbox)?.is_some() => {
                            waiting.push((outbox, None))
                        }
                        true => kept.push(outbox),
                        false => {}
                    }
                }
                let standings = letters.standings(&kept)?;
                Ok((finder, commit, waiting, kept.into_iter().zip(standings).collect()))
            });
            let (commit, waiting, kept);
            (finder, commit, waiting, kept) = page.await?;
            if !commit.ops.is_empty() && filing.is_ok() {
                filing = service.commit_under(site, deed, commit).await;
            }
            for (filed, found) in [(Filed::Waiting, waiting), (Filed::Kept, kept)] {
                self.offer(filed, found).await;
            }
            while self.lines.lock().has_backlog(&self.courier) {
                timeout(TICK, self.room.notified()).await.ok();
            }
        }
        filing?;
        if lists { self.list(site, deed).await } else { Ok(()) }
    }

    /// Files the groups with rules too, and records that the copy of `deed` has its index.
    async fn list(&self, site: Site, deed: &Saved<Part>) -> Result<(), Status> {
        let (service, copy, mut starts) = (self.service, deed.value.copy, Default::default());
        loop {
            let store = service.serving(&<_>::default())?;
            let page = blocking(move || {
                let ops = Letters::new(copy, |it| store.scan(it)).next_ruled(&mut starts, SEEKS)?;
                Ok((ops, starts))
            });
            let ops;
            (ops, starts) = page.await?;
            match ops {
                Some(ops) if ops.is_empty() => {}
                Some(ops) => {
                    service.commit_under(site, deed, Commit { ops, ..Commit::new() }).await?
                }
                None => {
                    return service.commit_under(site, deed, Commit::new().op(list(copy))).await;
                }
            }
        }
    }

    /// Removes the entries that a dropped part has left in a copy that goes on.
    pub(super) async fn clear_strays(&self) {
        let mut cleared = BTreeMap::new();
        loop {
            sleep(AGAIN).await;
            let Some(view) = led(self.service).await else { continue };
            let copies = crate::pool::release::departed(&view.survey);
            cleared.retain(|number, _| copies.iter().any(|it| it.0.number == *number));
            let mut leisure = Leisure::default();
            for (copy, gone) in copies {
                let now = (view.survey.site, gone.clone());
                if cleared.get(&copy.number) != Some(&now)
                    && self
                        .service
                        .clear_strays(now.0, (copy, gone), Some(&mut leisure))
                        .await
                        .is_ok()
                {
                    cleared.insert(copy.number, now);
                }
            }
        }
    }
}

impl Service {
    /// Deletes the entries in `copy` of the senders that are `gone` from it.
    pub(in crate::pool) async fn clear_strays(
        self: &Arc<Self>,
        site: Site,
        (copy, gone): (Copy, Positions),
        mut leisure: Option<&mut Leisure>,
    ) -> Result<(), Status> {
        for filed in [Filed::Waiting, Filed::Kept] {
            let mut finder =
                Finder::new(Wanted::Filed(filed, Positions::all().hull()), gone.clone());
            while !finder.has_ended() {
                let (store, began) = (self.serving(&<_>::default())?, Instant::now());
                let page = blocking(move || {
                    let letters = Letters::new(copy, |it| store.scan(it));
                    let found = finder.next(&letters, SEEKS)?;
                    Ok((finder, (!found.is_empty()).then(|| letters.forget(&found))))
                });
                let commit;
                (finder, commit) = page.await?;
                if let Some(commit) = commit {
                    self.pool().commit(site, commit, Carry::Nothing).await.map_err(status)?;
                } else if let Some(leisure) = &mut leisure {
                    leisure.rest_after(began).await;
                }
            }
        }
        Ok(())
    }
}
