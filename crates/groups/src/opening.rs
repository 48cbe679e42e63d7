//! How a pool gets its first ranges, and how a move begins or is called off.

use shardroot_types::{Answer, Commit, DEEDS_SHARD, Expect, Read, Seq};

use crate::edits::{Edits, new_copy};
use crate::fleet::{Ask, Carry, Reply, reply};
use crate::records::{
    CENSUS, COPIES, FOUNDERS, Move, Pace, Part, Pass, Progress, RETIREMENT, Saved, Stage, State,
    Survey,
};
use crate::retirement::retiring;
use crate::{Fault, Fleet, Pool, Positions, Result};

const MOST_SHARDS: u64 = 512;

/// A move that the controller wants.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Order {
    /// What moves.
    pub positions: Positions,
    /// Where from.
    pub from: u32,
    /// That of its deed there. Under any other, the order is out of date.
    pub tenure: Seq,
    /// Where to. A split, or a change of shard count, stays in place.
    pub to: u32,
}

impl<F: Fleet> Pool<F> {
    /// Shares all positions among the pooled partitions, unless that was done. The first of them saves
    /// who they are with its share, so a store that comes later gets none, even under the same number.
    pub async fn found(&self) -> Result<()> {
        let listings = self.hints().await?.listings;
        let listed = Positions::from_iter(listings.values().map(|it| &it.holds));
        if listed == Positions::all() {
            return Ok(());
        }
        let surveys = self.survey_all().await?;
        if surveys.is_empty() {
            return Err(Fault::Refused("the partitions were made without --groups".into()));
        }
        let founders = match surveys.iter().find_map(|it| it.founders.clone()) {
            Some(saved) => saved.value,
            None if !listed.is_empty() || surveys.iter().any(|it| it.copies.is_some()) => {
                return Ok(());
            }
            None => surveys.iter().map(|it| it.site).collect(),
        };
        for (site, share) in founders.iter().zip(Positions::all().split(founders.len() as u32)) {
            if !surveys.iter().any(|it| it.site == *site && it.founders.is_none()) {
                continue;
            }
            // A reconcile may have started them elsewhere.
            if surveys.iter().flat_map(|it| &it.parts).any(|it| it.value.positions.overlaps(&share))
            {
                continue;
            }
            let survey = self.list(site.partition).await?.survey;
            let shards = self.room(*site, 0..0).await?.shards;
            let commit = Commit::new().when(DEEDS_SHARD, FOUNDERS, Expect::Absent);
            let commit = commit.record(FOUNDERS, &founders).start(
                &survey,
                shards,
                &share,
                (0, self.0.level()),
            );
            self.step(&survey, commit.ok_or_else(|| no_shards(&survey))?, Carry::Nothing).await?;
        }
        for survey in &surveys {
            self.list(survey.site.partition).await?;
        }
        self.catalogue().await.map(drop)
    }

    /// Books and opens a move of `positions` to partition `to`, or finds the one that is under way.
    /// There is none if they are served there, and stay. One that is refused has changed nothing,
    /// but the controller's moves give way to it.
    pub async fn start(&self, positions: &Positions, to: u32, pace: Pace) -> Result<Option<Move>> {
        self.begin(positions, to, pace, None).await
    }

    /// The same for the controller.
    pub async fn obey(&self, order: &Order, pace: Pace) -> Result<Option<Move>> {
        self.begin(&order.positions, order.to, pace, Some(order)).await
    }

    async fn begin(
        &self,
        positions: &Positions,
        to: u32,
        pace: Pace,
        order: Option<&Order>,
    ) -> Result<Option<Move>> {
        if !self.0.partitions().contains(&to) {
            return Err(Fault::Refused(format!("the cluster has no partition {to}")));
        }
        let (catalogue, target) = (self.catalogue().await?, self.list(to).await?);
        if serves_all(&target.survey, positions) && order.is_none() {
            return self.stay(positions, to, &catalogue.members(positions)).await.map(|()| None);
        } else if target.survey.retirement.is_some() {
            return Err(retiring(to));
        }
        let mut rivals = Vec::from_iter(target.survey.incoming().map(|it| it.1.clone()));
        if let Some(same) = rivals.pop_if(|booked| booked.positions == *positions) {
            return Ok(Some(same));
        }
        let (source, deed) = self.find_deed(&catalogue.members(positions), positions).await?;
        if order.is_some_and(|it| (it.from, it.tenure) != (source.site.partition, deed.version)) {
            return Err(Fault::Changed("its range has changed".into()));
        }
        for partition in catalogue.members(&deed.value.positions) {
            let rival = match self.survey(partition).await {
                // It may be the target of an operator's move.
                Err(silence @ Fault::Unavailable(_)) if order.is_some() => return Err(silence),
                survey => survey.ok().and_then(|it| Some(it.incoming()?.1.clone())),
            };
            rivals.extend(rival.filter(|it| it.positions.overlaps(&deed.value.positions)));
        }
        // An earlier attempt of this request may have opened its move since the target was listed.
        let is_same = |it: &Move| it.target.partition == to && it.positions == *positions;
        if rivals.iter().any(|it| order.is_some() || is_same(it)) {
            return Err(Fault::Changed("another move has begun".into()));
        } else if let Some(rival) = rivals.iter().find(|it| !it.is_automatic) {
            return Err(busy(rival));
        }
        let reply = self.ask(source.site, Ask::Spread(deed.value.copy)).await?;
        let bytes = reply!(reply, Reply::Spread(spread) => spread.of(positions) as u64);
        let booking = Move {
            id: self.0.random(),
            positions: positions.clone(),
            source: source.site,
            from: deed.value.copy,
            tenure: deed.version,
            target: target.survey.site,
            census: target.catalogue.origin,
            pace,
            shards: shards_for(bytes, F::SHARD_BYTES),
            is_automatic: order.is_some(),
        };
        source.check_settled().and(target.survey.check_settled())?;
        self.check_room(&target.survey, &booking).await?;
        for rival in rivals {
            self.overrule(&rival).await?;
        }
        self.book(&target, &booking).await?;
        self.open(&booking).await.map(|()| Some(booking))
    }

    /// Succeeds only if `home` serves `positions`, and none of the `members` is taking any of them.
    async fn stay(&self, positions: &Positions, home: u32, members: &[u32]) -> Result<()> {
        let mut rivals = Vec::new();
        for &partition in members {
            match self.survey(partition).await {
                Err(Fault::Plain(_)) => {}
                survey => rivals.extend(survey?.incoming().map(|it| it.1.clone())),
            }
        }
        rivals.retain(|it| it.target.partition != home && it.positions.overlaps(positions));
        if let Some(rival) = rivals.iter().find(|it| !it.is_automatic) {
            return Err(busy(rival));
        }
        for rival in rivals {
            self.overrule(&rival).await?;
        }
        // A rival may have ended before it was seen, or cancelled.
        if !serves_all(&self.survey(home).await?, positions) {
            return Err(Fault::Unavailable(format!("{positions} has just left partition {home}")));
        }
        Ok(())
    }

    async fn overrule(&self, rival: &Move) -> Result<()> {
        let to = rival.target.partition;
        // By now the operator's own move may be open in its place.
        self.cancel_if(|it| it.id == rival.id, to, Stage::OVERRULED).await.map(drop)
    }

    async fn find_deed(
        &self,
        members: &[u32],
        positions: &Positions,
    ) -> Result<(Survey, Saved<Part>)> {
        let why = format!("no partition serves {positions} now: see `shardroot ranges`");
        let mut fault = Fault::Unavailable(why);
        for &partition in members {
            let survey = match self.survey(partition).await {
                Ok(survey) => survey,
                Err(silence) => {
                    fault = Fault::Unavailable(silence.to_string());
                    continue;
                }
            };
            let Some(deed) =
                survey.deeds().find(|it| it.value.positions.overlaps(positions)).cloned()
            else {
                continue;
            };
            if !deed.value.positions.covers(positions) {
                return Err(Fault::Refused(format!(
                    "a move takes its positions from one range, and {positions} is not within {}",
                    deed.value.positions
                )));
            }
            return Ok((survey, deed));
        }
        Err(fault)
    }

    /// The target needs a free shard, and room for twice the data.
    async fn check_room(&self, target: &Survey, booking: &Move) -> Result<()> {
        let Move { source, from, positions, .. } = booking;
        let room = self.room(target.site, 0..0).await?;
        new_copy(target, room.shards, &[], 1).ok_or_else(|| no_shards(target))?;
        if 2 * self.room(*source, from.all_shards()).await?.bytes <= room.free {
            return Ok(());
        }
        // Those shards have other positions too, and what was deleted.
        let mut bytes = 0;
        let spans =
            from.all_shards().flat_map(|shard| positions.intervals().map(move |it| (shard, it)));
        for (shard, interval) in Vec::from_iter(spans) {
            let mut rest = Some(crate::mover::paged(from.span(shard, interval), Pace::default()));
            while let Some(scan) = rest.take().filter(|_| 2 * bytes <= room.free) {
                let read = vec![Read::Scan(scan.clone())];
                let (_, mut reads) = self.read(source.partition, Some(source.origin), read).await?;
                let page = reply!(reads.answers.pop(), Some(Answer::Page(page)) => page);
                bytes += page
                    .entries
                    .iter()
                    .map(|it| (it.key.len() + it.value.len()) as u64)
                    .sum::<u64>();
                rest = page.cursor.map(|cursor| scan.resume(cursor));
            }
        }
        if 2 * bytes <= room.free {
            return Ok(());
        }
        Err(Fault::Refused(format!(
            "partition {} has no room: it needs twice the move's {bytes} bytes or more, and has {}",
            target.site.partition, room.free
        )))
    }

    /// Has the target of a `booking` open it, or cancel it if it cannot.
    pub(crate) async fn open(&self, booking: &Move) -> Result<()> {
        let (site, key) = (booking.target, Stage::key(booking.id));
        let survey = loop {
            let survey = self.survey(site.partition).await?;
            let census = survey.census.as_ref();
            if (survey.site, census.map(|it| it.value)) != (site, Some(booking.census)) {
                return Err(Fault::Changed(
                    "the target or the catalogue has been recovered".into(),
                ));
            }
            if self.record::<Stage>(site.partition, key.clone()).await?.1.is_some() {
                return Ok(());
            }
            // The controller may have opened a move since this one was booked.
            match survey.incoming() {
                Some((_, rival)) if rival.is_automatic && !booking.is_automatic => {
                    self.overrule(rival).await?
                }
                _ => break survey,
            }
        };
        let census = survey.census.as_ref();
        let shards = self.room(site, 0..0).await?.shards;
        let copy = new_copy(&survey, shards, &self.damaged(site).await, booking.shards);
        let commit = Commit::new().when(DEEDS_SHARD, key.clone(), Expect::Absent);
        let commit = match (survey.incoming(), copy) {
            _ if survey.retirement.is_some() => {
                commit.record(key, &Stage::Cancelled(retiring(site.partition).to_string()))
            }
            (None, Some(copy)) => {
                let commit = commit.when(DEEDS_SHARD, RETIREMENT, Expect::Absent);
                let (positions, state) =
                    (booking.positions.clone(), State::Incoming(booking.clone()));
                let part = Part { copy, positions, origin: site.origin, state, revived: 0 };
                let progress = Progress { pass: Pass::Copy(<_>::default()), ..Progress::default() };
                let commit =
                    commit.unchanged(CENSUS, census).unchanged(COPIES, survey.copies.as_ref());
                let commit = commit.record(COPIES, &copy.number).record(part.key(), &part);
                commit.record(key, &Stage::Copying(progress))
            }
            (Some((_, rival)), _) if booking.is_automatic && !rival.is_automatic => {
                commit.record(key, &Stage::Cancelled(Stage::OVERRULED.into()))
            }
            // Its command asks again, and then follows that one.
            (Some((_, rival)), _) if rival.positions == booking.positions => {
                commit.record(key, &Stage::Cancelled(Stage::OUTDATED.into()))
            }
            (rival, _) => {
                let why = rival.map_or_else(|| no_shards(&survey), |(_, rival)| busy(rival));
                commit.record(key, &Stage::Cancelled(why.to_string()))
            }
        };
        self.step(&survey, commit, Carry::Nothing).await.map(drop)
    }

    /// Cancels the move of any of `positions` to partition `to`, unless it has been taken. It gives that
    /// move. Its source then serves again by itself.
    pub async fn cancel(&self, positions: &Positions, to: u32, why: &str) -> Result<Option<Move>> {
        self.cancel_if(|it| it.positions.overlaps(positions), to, why).await
    }

    async fn cancel_if(
        &self,
        is_meant: impl Fn(&Move) -> bool,
        to: u32,
        why: &str,
    ) -> Result<Option<Move>> {
        let survey = self.survey(to).await?;
        let Some((part, booked)) = survey.incoming().filter(|it| is_meant(it.1)) else {
            return Ok(None);
        };
        let (commit, carry) =
            (Commit::new().cancel(part, booked, why), Carry::Forget(part.value.copy.number));
        self.step(&survey, commit, carry).await.map(|_| Some(booked.clone()))
    }

    /// How the move `id` to partition `to` stands. It is unknown there after a recovery that lost it.
    pub async fn stage(&self, to: u32, id: u64) -> Result<Option<Saved<Stage>>> {
        Ok(self.record(to, Stage::key(id)).await?.1)
    }
}

/// A new copy's shards: one for each `unit` of its `bytes`.
pub(crate) fn shards_for(bytes: u64, unit: u64) -> u32 {
    bytes.div_ceil(unit).clamp(1, MOST_SHARDS) as u32
}

fn serves_all(survey: &Survey, positions: &Positions) -> bool {
    Positions::from_iter(survey.deeds().map(|it| &it.value.positions)).covers(positions)
}

fn busy(Move { positions, target, .. }: &Move) -> Fault {
    Fault::Refused(format!(
        "{positions} is moving to partition {}: wait for that, or end it with --cancel",
        target.partition
    ))
}

pub(crate) fn no_shards(survey: &Survey) -> Fault {
    let partition = survey.site.partition;
    Fault::Refused(format!("partition {partition} has no room: none of its shards is free"))
}
