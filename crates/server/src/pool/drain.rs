//! Waits for letters to arrive, before a dump or an erasure.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use shardroot_groups::keys::Copy;
use shardroot_groups::records::{Part, Saved};
use shardroot_groups::{Finder, Fleet, Kept, Letters, Outbox, Position, Positions, Wanted};
use shardroot_store::{Deed, Group, Page, Scan, Seq, Store};
use shardroot_wire::pb;
use tokio::time::{Instant, sleep, timeout};
use tonic::Status;

use crate::service::{Service, blocking};

/// How long one request waits for letters to arrive, and how often it looks.
const PATIENCE: [Duration; 2] = [Duration::from_millis(500), Duration::from_millis(10)];
/// How long a receiver's partition gets to answer.
const SILENCE: Duration = Duration::from_secs(2);
/// The most receivers that it is asked about at a time.
const ASKED: usize = 256;
/// A reply names so many outboxes.
const NAMED: usize = 4;
/// About the most outboxes that one request holds at a time.
const PAGE: usize = 1024;

/// Some of a copy's outboxes, a page at a time, through a function that scans its store or a snapshot.
pub(crate) struct Outboxes<S> {
    copy: Copy,
    scan: S,
    /// It is away while a page is read.
    finder: Option<Finder>,
}

impl<S: Fn(Scan) -> shardroot_store::Result<Page> + Clone + Send + 'static> Outboxes<S> {
    pub fn new(scan: S, Part { copy, positions, .. }: &Part, wanted: Wanted) -> Self {
        Self::of_copy(scan, *copy, Finder::new(wanted, positions.clone()))
    }

    pub fn of_copy(scan: S, copy: Copy, finder: Finder) -> Self {
        Self { copy, scan, finder: Some(finder) }
    }

    /// The next that there are, each once.
    pub async fn next(&mut self) -> Result<Option<Vec<Outbox>>, Status> {
        let Some(mut finder) = self.finder.take() else { return Ok(None) };
        let letters = Letters::new(self.copy, self.scan.clone());
        let page = blocking(move || {
            let mut found = BTreeSet::new();
            while !finder.has_ended() && found.len() < PAGE / 2 {
                found.extend(finder.next(&letters, PAGE - found.len())?);
            }
            Ok((Vec::from_iter(found), finder))
        });
        let (found, finder) = page.await?;
        self.finder = Some(finder).filter(|it| !it.has_ended());
        Ok(Some(found).filter(|it| !it.is_empty()))
    }
}

/// For [`Outboxes`].
pub(crate) fn scanning(
    store: &Store,
) -> impl Fn(Scan) -> shardroot_store::Result<Page> + Clone + Send + use<> {
    let store = store.clone();
    move |scan| store.scan(scan)
}

impl Service {
    /// Answers `Groups.Letters`.
    pub(super) async fn drain(
        self: &Arc<Self>,
        request: pb::LettersRequest,
    ) -> Result<pb::LettersLeft, Status> {
        let pb::LettersRequest { header, group, up_to } = request;
        let store = self.for_reads(&header.unwrap_or_default()).await?;
        let Some(view) = self.deeds.last(&store) else { return Ok(<_>::default()) };
        let up_to = up_to.unwrap_or(store.head().seq);
        let (mut reply, mut cleared) =
            (pb::LettersLeft { up_to, ..<_>::default() }, Positions::default());
        let deadline = deadline();
        for deed in view.survey.deeds() {
            let (Part { copy, positions, .. }, own) = (deed.value.clone(), under(&store, deed));
            let found = Outboxes::new(scanning(&own), &deed.value, Wanted::Of(group.clone()));
            // Letters that came with a move are older than its deed.
            let waiting = self.await_all(&own, found, up_to.max(deed.version), deadline).await?;
            if positions.contains(Position::of(&group)) {
                let (reader, group) = (own.clone(), Group::new(group.clone()));
                reply.has_keys = blocking(move || has_keys(&reader, copy, &group)).await.ok();
            }
            if self.awaits_letters(&group) && positions.contains(Position::of(&group)) {
                reply.waiting.push("that its lone node may have lost before it started".into());
            } else if waiting.is_empty() {
                cleared.add(&positions);
            }
            for (outbox, id) in waiting {
                reply.progress = reply
                    .progress
                    .wrapping_add(id ^ Position::of(&outbox.to).0 ^ outbox.position().0);
                reply.waiting.extend((reply.waiting.len() < NAMED).then(|| outbox.to_string()));
            }
        }
        Ok(pb::LettersLeft { positions: cleared.to_string(), ..reply })
    }

    /// The same as [`await_letters`](Self::await_letters) for each page, up to the first in which any still wait.
    pub(crate) async fn await_all(
        self: &Arc<Self>,
        store: &Store,
        mut outboxes: Outboxes<
            impl Fn(Scan) -> shardroot_store::Result<Page> + Clone + Send + 'static,
        >,
        last: Seq,
        deadline: Instant,
    ) -> Result<Vec<(Outbox, Seq)>, Status> {
        while let Some(page) = outboxes.next().await? {
            let waiting = self.await_letters(store, outboxes.copy, page, last, deadline).await?;
            if !waiting.is_empty() {
                return Ok(waiting);
            }
        }
        Ok(Vec::new())
    }

    /// Gives the letters of `outboxes` up to the id `last` time to arrive. It returns those that still
    /// have any, each with its first. One counts as arrived only if its receiver shows it now.
    pub(crate) async fn await_letters(
        self: &Arc<Self>,
        store: &Store,
        copy: Copy,
        mut outboxes: Vec<Outbox>,
        last: Seq,
        deadline: Instant,
    ) -> Result<Vec<(Outbox, Seq)>, Status> {
        let mut may_search = true;
        loop {
            let store = store.clone();
            let look = blocking(move || {
                let letters = Letters::new(copy, |it| store.scan(it));
                let (mut waiting, mut arrived) = (Vec::new(), Vec::new());
                for (progress, outbox) in
                    letters.progress(&outboxes, last)?.into_iter().zip(outboxes)
                {
                    match progress {
                        Err(id) => waiting.push((outbox, id)),
                        Ok(kept) => arrived.extend(kept.map(|it| (outbox, it))),
                    }
                }
                Ok((waiting, arrived))
            });
            let (mut waiting, mut arrived) = look.await?;
            let known = BTreeSet::from_iter(arrived.iter().map(|it| it.1.site.partition));
            waiting.extend(self.lacking_in(known.iter().copied().collect(), &mut arrived).await);
            // The couriers find those that move later.
            if !arrived.is_empty() && std::mem::take(&mut may_search) {
                let others =
                    self.pool().0.partitions().into_iter().filter(|it| !known.contains(it));
                waiting.extend(self.lacking_in(others.collect(), &mut arrived).await);
            }
            waiting.extend(arrived.into_iter().map(|(outbox, it)| (outbox, it.last)));
            if waiting.is_empty() || Instant::now() >= deadline {
                return Ok(waiting);
            }
            outboxes = waiting.into_iter().map(|it| it.0).collect();
            self.pooling.due.add(outboxes.clone());
            sleep(PATIENCE[1]).await;
        }
    }

    /// Takes those out of `kept` whose receivers `partitions` serve, and gives any that these do not show.
    async fn lacking_in(
        self: &Arc<Self>,
        partitions: Vec<u32>,
        kept: &mut Vec<(Outbox, Kept)>,
    ) -> Vec<(Outbox, Seq)> {
        let (pool, mut lacking) = (self.pool(), Vec::new());
        let mut placed = BTreeMap::<_, Vec<_>>::new();
        kept.drain(..).for_each(|it| placed.entry(Position::of(&it.0.to).0).or_default().push(it));
        'stores: for survey in self.surveys(partitions, SILENCE).await {
            for deed in survey.deeds() {
                let mut own = Vec::new();
                for interval in deed.value.positions.intervals() {
                    own.extend(placed.extract_if(interval, |_, _| true).flat_map(|it| it.1));
                }
                while !own.is_empty() {
                    let (seat, rest) = (survey.seat(deed), own.len().saturating_sub(ASKED));
                    let ask = pool.have_arrived((survey.site, &seat), &own[rest..]);
                    let Ok(Ok(answers)) = timeout(SILENCE, Box::pin(ask)).await else {
                        lacking.extend(own);
                        continue 'stores;
                    };
                    lacking
                        .extend(own.drain(rest..).zip(answers).filter(|it| !it.1).map(|it| it.0));
                }
            }
        }
        kept.extend(placed.into_values().flatten());
        lacking.into_iter().map(|(outbox, it)| (outbox, it.last)).collect()
    }
}

fn has_keys(store: &Store, copy: Copy, group: &Group) -> shardroot_store::Result<bool> {
    let mut left = copy.scans(group);
    while let Some(scan) = left.pop() {
        let page = store.scan(scan.clone().limit(1))?;
        if !page.entries.is_empty() {
            return Ok(true);
        }
        left.extend(scan.after(&page));
    }
    Ok(false)
}

/// For [`Service::await_letters`].
pub(crate) fn deadline() -> Instant {
    Instant::now() + PATIENCE[0]
}

/// A copy that has been dropped would seem to have no letters.
pub(crate) fn under(store: &Store, deed: &Saved<Part>) -> Store {
    store.clone().under_deed(Arc::new(Deed::new(deed.value.key(), deed.version)))
}
