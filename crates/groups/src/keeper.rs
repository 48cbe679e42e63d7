//! What a partition's leader does for the copies that have stopped serving there.

use std::time::Duration;

use bytes::Bytes;
use shardroot_types::{Commit, DEEDS_SHARD, Op, Read, Scan, Seq, limits};

use crate::edits::Edits;
use crate::fleet::{Ask, Carry, Reply, reply};
use crate::keys::Copy;
use crate::records::{self, Pace, Part, Saved, Site, Stage, State, Survey, ages_key, linger_key};
use crate::{Fault, Fleet, Patience, Pool, Positions, Result};

/// A drop has an operation for each stretch in each shard. What passes this is left for the next.
const DROP_OPS: usize = limits::SHARDS as usize;

/// What is to become of a sealed or left part.
pub(crate) enum Fate {
    /// Its target has yet to take it.
    Pending,
    /// Its target knows nothing of it.
    Waits,
    Thaws,
    /// Another copy has taken its place.
    Goes(Duration),
    /// Its target has been recovered, so nobody knows.
    Lost,
    /// Its target has left the pool. It goes if there is another copy.
    Passed(Duration),
}

/// The version of this key is the last `seq` that dropped a copy which had served.
pub(crate) const DEPARTED: &str = "pool/departed";

impl<F: Fleet> Pool<F> {
    /// Serves again what `partition` has sealed for a move that was cancelled. It needs no catalogue.
    /// It says whether any seal still waits for its target's word.
    pub async fn thaw(&self, partition: u32) -> Result<bool> {
        self.thaw_for(partition, |_| true).await
    }

    /// The same for the moves to some partitions.
    async fn thaw_for(&self, partition: u32, is_target: impl Fn(u32) -> bool) -> Result<bool> {
        let (survey, mut waits) = (self.survey(partition).await?, false);
        for part in &survey.parts {
            if !matches!(&part.value.state, State::Sealed(by) if is_target(by.target.partition)) {
                continue;
            }
            match self.fate(&part.value).await {
                Ok(Some(Fate::Thaws)) => {
                    let deed = Part { state: State::Owned, ..part.value.clone() };
                    self.step(&survey, Commit::new().replace(part, [deed]), Carry::Nothing).await?;
                }
                Ok(Some(Fate::Waits | Fate::Pending)) | Err(_) => waits = true,
                Ok(None | Some(Fate::Goes(_) | Fate::Lost | Fate::Passed(_))) => {}
            }
        }
        Ok(waits)
    }

    /// Thaws for moves to `target`, and says whether all seals of `site` up to `version` are decided.
    /// That is saved, so that the next leader knows it though the target is down.
    pub async fn decide_seals(&self, site: Site, target: u32, version: Seq) -> Result<bool> {
        if self.is_decided(site, target, version).await? {
            return Ok(true);
        }
        if self.thaw_for(site.partition, |it| it == target).await? {
            return Ok(false);
        }
        self.commit(
            site,
            Commit::new().record(decided_key(target), &(site, version)),
            Carry::Nothing,
        )
        .await
        .map(|_| true)
    }

    /// Whether `site` has saved that none of its seals for `target` up to `version` can thaw.
    async fn is_decided(&self, site: Site, target: u32, version: Seq) -> Result<bool> {
        let (_, known) = self.record::<(Site, Seq)>(site.partition, decided_key(target)).await?;
        Ok(known.is_some_and(|it| it.value.0 == site && it.value.1 >= version))
    }

    /// Lists `partition`, opens the moves that were booked for it, drops the copies that are safe
    /// elsewhere, and reconciles those that are in doubt. It writes only if there is something to do.
    pub async fn tidy(&self, partition: u32, patience: &mut Patience) -> Result<()> {
        let listed = self.list(partition).await?;
        let survey = &listed.survey;
        if let Some(hold) = &survey.hold
            && self.stands(hold, patience).await?
        {
            return Ok(());
        }
        let (unsettled, mut doubts, mut tidied) =
            (survey.unsettled(), Positions::default(), Ok(()));
        if unsettled.is_empty() {
            doubts = self.contested(survey).await?;
            for booking in &listed.listing.value.booked {
                tidied = tidied.and(self.open(booking).await);
            }
            for part in &survey.parts {
                match self.drop_if_safe(survey, part).await {
                    Ok(is_in_doubt) if is_in_doubt => doubts.add(&part.value.positions),
                    ended => tidied = tidied.and(ended.map(drop)),
                }
            }
        }
        if !(unsettled.is_empty() && doubts.is_empty()) {
            self.settle(&unsettled, &doubts, patience).await?;
        }
        tidied
    }

    /// Fails unless each store that is listed for what `partition` serves, or may come to serve, has
    /// shown that it has no later copy. A lone node asks before it serves or takes a step, since its disk
    /// may be an old copy. A move from it is cancelled, since that may have read commits which it now lacks.
    pub async fn vouch(&self, partition: u32) -> Result<()> {
        let survey = self.survey(partition).await?;
        let mut claims = Vec::new();
        for part in survey.parts.iter().filter(|it| !survey.is_stale(&it.value)) {
            if let State::Sealed(by) = &part.value.state
                && self.is_decided(survey.site, by.target.partition, part.version).await?
            {
                continue;
            }
            if matches!(part.value.state, State::Owned | State::Incoming(_))
                || matches!(self.fate(&part.value).await?, Some(Fate::Thaws))
            {
                claims.push(part);
            }
        }
        if claims.is_empty() {
            return Ok(());
        }
        let own = claims.iter().map(|it| &it.value.positions).collect();
        for member in
            self.catalogue().await?.members(&own).into_iter().filter(|it| *it != partition)
        {
            let Some(other) = self.list_if_pooled(member).await? else { continue };
            let moving =
                other.survey.incoming().map(|it| it.1.positions.clone()).unwrap_or_default();
            let is_rivalled =
                |it: &Saved<Part>| other.survey.outdoes(it) || moving.overlaps(&it.value.positions);
            if let Some(claim) = claims.iter().find(|it| is_rivalled(it)) {
                self.reconcile(claim.value.positions.clone(), self.0.random(), false).await?;
                return Err(Fault::Changed(format!("partition {member} had a later copy")));
            }
        }
        Ok(())
    }

    /// The positions that another store serves too. A lone node that is started on an old copy of its
    /// disk keeps its epoch, and may have a deed that it has since given up.
    pub(crate) async fn contested(&self, survey: &Survey) -> Result<Positions> {
        let served = |it: &Survey| Positions::from_iter(it.deeds().map(|it| &it.value.positions));
        let (own, mut contested) = (served(survey), Positions::default());
        for (partition, listing) in self.hints_on(Some(&own)).await?.listings {
            if partition != survey.site.partition
                && listing.serves.overlaps(&own)
                && let Ok(other) = self.survey(partition).await
            {
                // A move may have ended between the two surveys.
                let still = served(&self.survey(survey.site.partition).await?);
                contested.add(&served(&other).common(&own).common(&still));
            }
        }
        Ok(contested)
    }

    pub(crate) async fn fate(&self, part: &Part) -> Result<Option<Fate>> {
        let booked = match &part.state {
            State::Sealed(booked) => booked,
            State::Left(_) => return Ok(Some(Fate::Goes(Pace::default().linger))),
            State::Owned | State::Incoming(_) => return Ok(None),
        };
        Ok(Some(match self.record(booked.target.partition, Stage::key(booked.id)).await {
            Err(Fault::Plain(_)) => Fate::Passed(booked.pace.linger),
            found => match found? {
                (site, _) if site != booked.target => Fate::Lost,
                (_, Some(Saved { value: Stage::Cancelled(_), .. })) => Fate::Thaws,
                (_, Some(Saved { value: Stage::Taken(_), .. })) => Fate::Goes(booked.pace.linger),
                (_, Some(Saved { value: Stage::Copying(_), .. })) => Fate::Pending,
                _ => Fate::Waits,
            },
        }))
    }

    /// Drops `part` once its positions' owners cannot lose their deeds. It says whether it is in doubt.
    async fn drop_if_safe(&self, survey: &Survey, part: &Saved<Part>) -> Result<bool> {
        let (mut linger, is_taken) = match self.fate(&part.value).await? {
            Some(Fate::Goes(linger)) => (linger, true),
            Some(Fate::Passed(linger)) => (linger, false),
            fate => return Ok(matches!(fate, Some(Fate::Lost))),
        };
        let Part { positions, copy, state, .. } = &part.value;
        if let State::Left(tenure) = state {
            let (_, own) =
                self.record(survey.site.partition, linger_key(*copy, Some(*tenure))).await?;
            linger = own.map_or(linger, |it| it.value);
        }
        // A take is no older than its seal, so until then nobody else need be asked.
        if is_taken && matches!(state, State::Sealed(_)) {
            let ages = reply!(self.ask(survey.site, Ask::Ages).await?, Reply::Ages(ages) => ages);
            if ages.of(part.version) + Duration::from_secs(2) < linger {
                return Ok(false);
            }
        }
        let catalogue = self.catalogue_on(Some(positions)).await?;
        let (mut secured, mut alive) = (Positions::default(), Positions::default());
        let mut owners = Vec::new();
        for partition in catalogue.members(positions) {
            let Some(other) = self.list_if_pooled(partition).await?.map(|it| it.survey) else {
                continue;
            };
            // A later copy sees to itself. To revive one that is about to thaw would alarm its callers.
            let later = other.parts.iter().filter(|it| it.tenure() > part.tenure());
            alive.add(&later.map(|it| &it.value.positions).collect());
            alive.add(&other.incoming().map(|it| it.1.positions.clone()).unwrap_or_default());
            let deeds =
                Vec::from_iter(other.deeds().filter(|it| it.value.positions.overlaps(positions)));
            if deeds.is_empty() {
                continue;
            }
            let safe = self.secured(other.site, linger).await?;
            for deed in deeds {
                alive.add(&deed.value.positions);
                if deed.version <= safe {
                    secured.add(&deed.value.positions);
                    owners.push((partition, deed.value.copy));
                }
            }
        }
        if !secured.covers(positions) {
            return Ok(!alive.covers(positions));
        }
        for (owner, copy) in owners {
            self.let_groups_go(survey.site, owner, copy).await?;
        }
        // An earlier part may have just been dropped.
        let others = self.survey(survey.site.partition).await?.parts;
        let first =
            Positions::from_iter(positions.intervals().take(DROP_OPS / copy.shards as usize));
        let (mut commit, mut carry) =
            (Commit::new().erase(part, &first).record(DEPARTED, &()), Carry::Nothing);
        commit.ops.extend(survey.legal.at(*copy, &first).flat_map(|it| it.forget(*copy)));
        if first == *positions
            && others.iter().all(|other| other.value.copy != *copy || other == part)
        {
            let Scan { shard, start, end, .. } = Scan::prefix(DEEDS_SHARD, linger_key(*copy, None));
            (commit, carry) = (
                commit
                    .end(*copy)
                    .op(Op::DeleteRange { shard, start, end, before_seq: None })
                    .delete(DEEDS_SHARD, ages_key(*copy))
                    .delete(DEEDS_SHARD, shardroot_types::timers::Skew::key(copy.number))
                    .delete(DEEDS_SHARD, crate::rules::mark(*copy)),
                Carry::Forget(copy.number),
            );
        }
        self.step(survey, commit, carry).await.map(|_| false)
    }

    /// The copies of which `site` has dropped a part that may still be in its files, by their records' keys.
    pub async fn dropped(&self, site: Site) -> Result<Vec<(Bytes, Saved<Copy>)>> {
        let scan = vec![Read::Scan(Scan::prefix(DEEDS_SHARD, records::DROPPED))];
        let (_, found) = self.read(site.partition, Some(site.origin), scan).await?;
        let all = records::all_of(&found)?.iter();
        all.map(|it| Ok((it.key.clone(), records::saved(&it.value, it.version)?))).collect()
    }

    /// Notes that every replica has compacted one of those, or is bound to.
    pub async fn compacted(&self, site: Site, (key, copy): &(Bytes, Saved<Copy>)) -> Result<()> {
        let commit = Commit::new().unchanged(key.clone(), Some(copy));
        self.commit(site, commit.delete(DEEDS_SHARD, key.clone()), Carry::Nothing).await.map(drop)
    }

    /// The positions that a reconcile must decide in `survey`'s store, as far as that alone shows.
    pub(crate) async fn doubts(&self, survey: &Survey) -> Result<Positions> {
        let mut doubts = survey.unsettled();
        for Saved { value: part, .. } in &survey.parts {
            if let Some(Fate::Lost) = self.fate(part).await? {
                doubts.add(&part.positions);
            }
        }
        Ok(doubts)
    }
}

pub(crate) fn decided_key(target: u32) -> Bytes {
    format!("t/{target}").into()
}
