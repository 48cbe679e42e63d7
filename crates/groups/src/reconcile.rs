//! Decides which copy serves, after a store has been restored or forced to recover.
//!
//! It holds every store that is listed for the positions, checks that no other has been listed and
//! that each hold stands, and gives each store its verdict. A verdict depends on the hold, so one of an
//! earlier reconcile either shows in what a later one reads, or never applies.

use std::cmp::Reverse;

use shardroot_types::{Commit, DEEDS_SHARD, Seq};

use crate::edits::Edits;
use crate::fleet::{Carry, together};
use crate::keeper::Fate;
use crate::opening::no_shards;
use crate::records::{HOLD, Hold, Pace, Part, Saved, State, Survey, linger_key};
use crate::{Fault, Fleet, Pool, Positions, Result};

/// What a reconcile decided for some positions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ruling {
    /// The positions.
    pub positions: Positions,
    /// Where they are served now, and under which tenure. `None` if no copy is left.
    pub owner: Option<(u32, Seq)>,
    /// What became of them.
    pub verdict: Verdict,
}

/// What became of some positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The copy that served goes on, even if it was sealed for a move that was never taken.
    Kept,
    /// The latest complete copy serves. Later commits may be lost.
    Revived,
    /// No copy is left.
    Lost,
    /// The same, and they start empty.
    Emptied,
}

/// What one part has won.
struct Win<'a> {
    partition: u32,
    part: &'a Saved<Part>,
    positions: Positions,
    verdict: Verdict,
}

/// The highest tenure among the copies that `wins` have beaten, of those above their winner's. Such a
/// one is from a history that a restore has undone.
fn rival_above(wins: &[&Win<'_>], surveys: &[Survey]) -> Option<Seq> {
    let won = Positions::from_iter(wins.iter().map(|it| &it.positions));
    let all =
        surveys.iter().flat_map(|it| &it.parts).filter(|it| it.value.positions.overlaps(&won));
    let is_above = |it: &&Saved<Part>| {
        wins.iter().any(|win| {
            it.value.positions.overlaps(&win.positions) && it.tenure() > win.part.tenure()
        })
    };
    all.filter(is_above).map(Saved::tenure).max()?
}

impl<F: Fleet> Pool<F> {
    /// Reconciles all that is in doubt in the whole pool, which must all answer. Positions with no copy
    /// start empty if `accepts_loss`.
    pub async fn reconcile_all(&self, accepts_loss: bool) -> Result<Vec<Ruling>> {
        let (mut doubts, mut alive) = (Positions::default(), Positions::default());
        // A move can slip past one pass, if its target is listed before its source.
        for _ in 0..2 {
            let all = self.list_all().await?;
            let in_doubt = Vec::from_iter(all.iter().map(|it| self.all_doubts(&it.survey)));
            together(in_doubt).await?.iter().for_each(|it| doubts.add(it));
            for listed in &all {
                alive.add(&listed.listing.value.serves);
                alive.add(
                    &listed.survey.incoming().map(|it| it.1.positions.clone()).unwrap_or_default(),
                );
            }
            if alive == Positions::all() {
                break;
            }
        }
        doubts.add(&Positions::all().without(&alive));
        if doubts.is_empty() {
            return Ok(Vec::new());
        }
        let token = self.0.random();
        self.in_turn(self.turn().await?, token, self.reconcile(doubts, token, accepts_loss)).await
    }

    async fn all_doubts(&self, survey: &Survey) -> Result<Positions> {
        Ok(Positions::from_iter([&self.doubts(survey).await?, &self.contested(survey).await?]))
    }

    /// Whether a reconcile of `scope` would need every partition to answer.
    pub(crate) async fn needs_all(&self, mut scope: Positions) -> Result<bool> {
        if !self.hints_on(Some(&Positions::default())).await?.is_complete() {
            return Ok(true);
        }
        let (_, surveys) = self.gather(&mut scope, false).await?;
        Ok(would_revive(&scope, &surveys, &self.untaken(&scope, &surveys).await?))
    }

    /// Widens `scope` as far as it must. It gives the partitions that are listed for that, or else
    /// `everyone`, and what those have.
    async fn gather(
        &self,
        scope: &mut Positions,
        everyone: bool,
    ) -> Result<(Vec<u32>, Vec<Survey>)> {
        loop {
            let catalogue = self.catalogue_on(Some(scope)).await?;
            let members = if everyone { self.0.partitions() } else { catalogue.members(scope) };
            let listed = self.list_each(&members).await?;
            let surveys = Vec::from_iter(listed.into_iter().map(|it| it.survey));
            if !widen(scope, &surveys) {
                return Ok((members, surveys));
            }
        }
    }

    /// Decides `scope`, under holds that bear `token`.
    pub(crate) async fn reconcile(
        &self,
        mut scope: Positions,
        token: u64,
        accepts_loss: bool,
    ) -> Result<Vec<Ruling>> {
        let mut has_heard_all = accepts_loss;
        let (members, held, untaken) = loop {
            // A copy that was just restored may not be listed yet. No store is held for a reconcile
            // that cannot reach them all.
            let (members, surveys) = self.gather(&mut scope, accepts_loss).await?;
            // A partition that is lost comes back from a backup, which may have a later copy than
            // any of these, though it had dropped that and is not listed for it.
            if !has_heard_all
                && would_revive(&scope, &surveys, &self.untaken(&scope, &surveys).await?)
            {
                self.list_all().await?;
                has_heard_all = true;
                continue;
            }
            let hold = Hold { token, positions: scope.clone() };
            let surveys =
                together(Vec::from_iter(surveys.iter().map(|it| self.hold(it, &hold)))).await?;
            if widen(&mut scope, &surveys) {
                continue;
            }
            let untaken = self.untaken(&scope, &surveys).await?;
            if has_heard_all || !would_revive(&scope, &surveys, &untaken) {
                break (members, surveys, untaken);
            }
        };

        let catalogue = self.catalogue().await?;
        if catalogue.members(&scope).iter().any(|partition| !members.contains(partition)) {
            return Err(Fault::Changed("a move began during the reconcile".into()));
        }
        let again = Vec::from_iter(held.iter().map(|it| self.survey(it.site.partition)));
        for (now, survey) in together(again).await?.iter().zip(&held) {
            if (now.site, &now.hold) != (survey.site, &survey.hold) {
                return Err(rivalled());
            }
        }

        let (wins, lost) = decide(&scope, &held, &untaken);
        let heir = held
            .iter()
            .filter(|it| it.retirement.is_none())
            .min_by_key(|it| it.parts.len())
            .filter(|_| accepts_loss && !lost.is_empty());
        let revived = match heir.is_some() || wins.iter().any(|it| it.verdict == Verdict::Revived) {
            true => self.leap(&catalogue, held.iter().map(|it| it.seq).max().unwrap_or(0)).await?,
            false => 0,
        };
        let (scope, wins, lost_ones, held) = (&scope, &wins, &lost, &held);
        let rule = |at: usize| async move {
            let (survey, lost) = (&held[at], lost_ones);
            let partition = survey.site.partition;
            let own = Vec::from_iter(wins.iter().filter(|win| win.partition == partition));
            let mut decided =
                Vec::from_iter(own.iter().map(|it| (it.positions.clone(), it.verdict)));
            let (mut commit, carry) = verdict(survey, scope, wins, revived);
            let won = own.iter().filter(|it| it.verdict == Verdict::Revived);
            let won = Vec::from_iter(won.map(|it| (&it.part.value, &it.positions)));
            commit.ops.extend(self.shifts(survey, &won, revived).await?);
            if heir.is_some_and(|heir| heir.site == survey.site) {
                let shards = self.room(survey.site, 0..0).await?.shards;
                commit = commit
                    .start(survey, shards, lost, (revived, self.0.level()))
                    .ok_or_else(|| no_shards(survey))?;
                decided.push((lost.clone(), Verdict::Emptied));
            }
            if decided.iter().any(|it| it.1 != Verdict::Kept) {
                commit = commit.past(token, revived);
            } else if let Some(tenure) = rival_above(&own, held) {
                // So that its backups outrank that copy's.
                commit = commit.past(token, tenure);
            }
            let owner = Some((partition, self.commit(survey.site, commit, carry).await?));
            let ruling = |(positions, verdict)| Ruling { positions, owner, verdict };
            Ok(Vec::from_iter(decided.into_iter().map(ruling)))
        };
        let mut rulings = together(Vec::from_iter((0..held.len()).map(rule))).await?.concat();
        if heir.is_none() && !lost.is_empty() {
            rulings.push(Ruling { positions: lost, owner: None, verdict: Verdict::Lost });
        }
        Ok(rulings)
    }

    /// The moves whose seals leave some of `scope` unserved, and whose targets say that they have not
    /// taken it. A target that is held cannot any more.
    async fn untaken(&self, scope: &Positions, surveys: &[Survey]) -> Result<Vec<u64>> {
        let served = surveys.iter().flat_map(Survey::deeds).map(|it| &it.value.positions).collect();
        let (unserved, mut seals) = (scope.without(&served), Vec::new());
        for survey in surveys {
            for Saved { value: part, .. } in &survey.parts {
                if let State::Sealed(by) = &part.state
                    && !survey.is_stale(part)
                    && part.positions.overlaps(&unserved)
                {
                    seals.push(async move {
                        let fate = self.fate(part).await?;
                        Ok(matches!(fate, Some(Fate::Thaws | Fate::Pending)).then_some(by.id))
                    });
                }
            }
        }
        Ok(together(seals).await?.into_iter().flatten().collect())
    }

    /// Saves `hold` in place of the one that was `seen`, lists it, and gives what the store then has.
    async fn hold(&self, seen: &Survey, hold: &Hold) -> Result<Survey> {
        let commit = Commit::new().unchanged(HOLD, seen.hold.as_ref()).record(HOLD, hold);
        let version = self.commit(seen.site, commit, Carry::Nothing).await?;
        let survey = self.list(seen.site.partition).await?.survey;
        let stands =
            survey.site == seen.site && survey.hold == Some(Saved { value: hold.clone(), version });
        if stands { Ok(survey) } else { Err(rivalled()) }
    }
}

/// Adds to `scope` the whole of each part that it touches, and all that an earlier hold was for. It
/// says whether that is any more.
fn widen(scope: &mut Positions, surveys: &[Survey]) -> bool {
    let before = scope.clone();
    for survey in surveys {
        scope.add(&survey.unsettled());
        for part in survey.parts.iter().filter(|it| it.value.positions.overlaps(&before)) {
            scope.add(&part.value.positions);
        }
    }
    *scope != before
}

/// The positions of all its parts. A pool has thousands of parts, too many to compare in pairs.
fn span(survey: &Survey) -> Positions {
    survey.parts.iter().map(|it| &it.value.positions).collect()
}

fn would_revive(scope: &Positions, surveys: &[Survey], untaken: &[u64]) -> bool {
    decide(scope, surveys, untaken).0.iter().any(|win| win.verdict == Verdict::Revived)
}

/// For each position a serving copy wins, and otherwise the complete one with the highest tenure. It
/// also gives the positions that have neither. The seal of an `untaken` move counts as serving.
fn decide<'a>(
    scope: &Positions,
    surveys: &'a [Survey],
    untaken: &[u64],
) -> (Vec<Win<'a>>, Positions) {
    let (mut claims, spans) = (Vec::new(), Vec::from_iter(surveys.iter().map(span)));
    let is_outdone = |part: &Saved<Part>| {
        let mut all = surveys.iter().zip(&spans);
        all.any(|(it, span)| span.overlaps(&part.value.positions) && it.outdoes(part))
    };
    for survey in surveys {
        let claim = |part: &'a Saved<Part>| {
            let thaws = matches!(&part.value.state, State::Sealed(by) if untaken.contains(&by.id));
            let serves = (thaws || survey.serves(&part.value)) && !is_outdone(part);
            Some((serves, part.tenure()?, survey.site.partition, part))
        };
        claims.extend(survey.parts.iter().filter_map(claim));
    }
    claims.sort_by_key(|&(serves, tenure, ..)| Reverse((serves, tenure)));
    let (mut wins, mut rest) = (Vec::new(), scope.clone());
    for (serves, _, partition, part) in claims {
        let positions = part.value.positions.common(&rest);
        rest = rest.without(&positions);
        let verdict = if serves { Verdict::Kept } else { Verdict::Revived };
        wins.extend((!positions.is_empty()).then_some(Win { partition, part, positions, verdict }));
    }
    (wins, rest)
}

/// Cancels a store's incoming move, gives its winners new tenures, leaves its losers, and ends its hold.
fn verdict(survey: &Survey, scope: &Positions, wins: &[Win<'_>], revived: Seq) -> (Commit, Carry) {
    let mut commit = Commit::new().unchanged(HOLD, survey.hold.as_ref()).delete(DEEDS_SHARD, HOLD);
    let (mut carry, span) = (Carry::Nothing, span(survey));
    let wins = Vec::from_iter(wins.iter().filter(|it| it.positions.overlaps(&span)));
    for part in survey.parts.iter().filter(|it| it.value.positions.overlaps(scope)) {
        if let State::Incoming(booked) = &part.value.state {
            commit = commit.cancel(part, booked, "its range was reconciled after a recovery");
            carry = Carry::Forget(part.value.copy.number);
            continue;
        }
        let is_own = |win: &&Win<'_>| win.partition == survey.site.partition && win.part == part;
        // A loser that kept a higher tenure would pass for a later copy than its winner.
        let above = wins
            .iter()
            .copied()
            .filter(|it| !is_own(it) && it.positions.overlaps(&part.value.positions));
        let own = part.tenure().expect("it is complete");
        let tenure = above.filter_map(|it| it.part.tenure()).fold(own, |own, it| own.min(it - 1));
        if let State::Sealed(by) = &part.value.state
            && by.pace.linger > Pace::default().linger
        {
            commit = commit.record(linger_key(part.value.copy, Some(tenure)), &by.pace.linger);
        }
        let state = State::Left(tenure);
        let mut left = Part { origin: survey.site.origin, state, ..part.value.clone() };
        let won = wins.iter().copied().find(is_own).map(|win| {
            left.positions = left.positions.without(&win.positions);
            let revived = if win.verdict == Verdict::Kept { left.revived } else { revived };
            Part { positions: win.positions.clone(), state: State::Owned, revived, ..left.clone() }
        });
        commit = commit.replace(part, won.into_iter().chain([left]));
    }
    (commit, carry)
}

fn rivalled() -> Fault {
    Fault::Changed("another reconcile has taken over".into())
}
