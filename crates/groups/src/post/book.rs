//! What a courier remembers of other partitions.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::MutexGuard;
use std::time::Duration;

use rangemap::RangeMap;
use shardroot_types::Seq;

use super::{Courier, Outbox, Standing};
use crate::records::{Part, Saved, Site, State, Survey};
use crate::{Fault, Fleet, Position, Positions, Result, Seat};

/// A partition that has failed is asked only this often, and so is every partition for a lost receiver.
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// Only one call at a time asks a partition that has failed, unless that call takes this long.
const PROBE: Duration = Duration::from_secs(20);
/// A letter is kept at least this long after it came, since a restore to one time may return its
/// receiver to a little before its sender.
const KEPT: Duration = Duration::from_secs(300);
/// How often a partition is asked what it has secured.
const SECURED_EVERY: Duration = Duration::from_secs(60);
/// How often a round looks whether another has had that answer.
const POLL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Book {
    /// Whom to ask first.
    hints: RangeMap<u64, u32>,
    surveys: HashMap<u32, Survey>,
    /// When each partition that failed may be asked again, and under `None` when all may.
    pauses: HashMap<Option<u32>, Duration>,
    silent: HashSet<u32>,
    /// When each is to be asked again what it has secured, and its last answer.
    secured: HashMap<u32, (Duration, Option<(Site, Seq)>)>,
    /// Those that are being asked that, and how long to wait for it.
    awaited: HashMap<u32, Duration>,
}

impl<F: Fleet> Courier<F> {
    /// Says that `partition` may serve `positions`.
    pub fn hint(&self, partition: u32, positions: &Positions) {
        self.book().hint(partition, positions);
    }

    /// The partition that it would ask first for the group `name`.
    pub fn guess(&self, name: &[u8]) -> Option<u32> {
        self.book().hints.get(&Position::of(name).0).copied()
    }

    /// The same for `position`, and for how many that follow it the answer is the same.
    pub fn guess_from(&self, position: u64) -> (Option<u32>, Range<u64>) {
        let (book, rest) = (self.book(), position..Positions::all().hull().end);
        match book.hints.overlapping(&rest).next() {
            Some((at, &partition)) if at.start <= position => (Some(partition), position..at.end),
            next => (None, position..next.map_or(rest.end, |it| it.0.start)),
        }
    }

    /// Whether `partition` has failed a survey, and answered none since.
    pub fn is_silent(&self, partition: u32) -> bool {
        self.book().silent.contains(&partition)
    }

    /// Has it ask each partition anew what that serves.
    pub fn forget_surveys(&self) {
        self.book().surveys.clear();
    }

    /// Whether a round would leave the kept letters of `outbox` as they are. A receiver goes back only at
    /// another site or with a setback, so this asks nothing that other outboxes do not share.
    pub async fn is_settled(&self, outbox: &Outbox, standing: Standing) -> Result<bool> {
        let (site, _) = self.locate(Position::of(&outbox.to), |_, _| ()).await?;
        Ok(site == standing.site && self.secured(site, true).await < standing.first)
    }

    /// Takes in how a call to `partition` has ended.
    pub(super) fn heard<T>(&self, partition: u32, result: Result<T>) -> Result<T> {
        result.inspect_err(|fault| {
            let mut book = self.book();
            book.surveys.remove(&partition);
            if matches!(fault, Fault::Unavailable(_)) {
                book.pauses.entry(Some(partition)).or_default();
            }
        })
    }

    /// A `seq` that no recovery of `site` will go back behind, as far as that is known. A search
    /// starts many rounds at once, and one asks. The rest get the last search's answer, unless it `is_urgent`.
    pub(super) async fn secured(&self, site: Site, is_urgent: bool) -> Seq {
        let (now, partition) = (self.pool.0.now(), site.partition);
        let next = now + SECURED_EVERY;
        let (due, last) = *self.book().secured.entry(partition).or_insert((next, None));
        if due <= now {
            self.book().secured.insert(partition, (next, last));
            self.book().awaited.insert(partition, now + PROBE);
            if let Ok(seq) = self.pool.secured(site, KEPT).await {
                self.book().secured.insert(partition, (next, Some((site, seq))));
            }
            self.book().awaited.remove(&partition);
        }
        let is_awaited = || self.book().awaited.get(&partition) > Some(&self.pool.0.now());
        while is_urgent && is_awaited() {
            self.pool.0.sleep(POLL).await;
        }
        self.book().secured[&partition].1.filter(|it| it.0 == site).map_or(0, |it| it.1)
    }

    pub(super) async fn find(&self, position: Position) -> Result<(Site, Seat)> {
        self.locate(position, Survey::seat).await
    }

    /// Follows the hint and any seals, and then asks every partition. It gives what `take` makes of the deed.
    async fn locate<T>(
        &self,
        position: Position,
        take: impl Fn(&Survey, &Saved<Part>) -> T,
    ) -> Result<(Site, T)> {
        let mut fault = Fault::Changed(format!("no partition serves {position} now"));
        let (mut asked, mut all) = (Vec::new(), None);
        loop {
            let next = {
                let (mut book, now) = (self.book(), self.pool.0.now());
                let hint = book.hints.get(&position.0).copied();
                if let Some(survey) = hint.and_then(|it| book.surveys.get(&it))
                    && let Some(deed) =
                        survey.deeds().find(|it| it.value.positions.contains(position))
                {
                    return Ok((survey.site, take(survey, deed)));
                }
                let next = hint.filter(|it| !asked.contains(it)).or_else(|| {
                    let everyone = || book.may_ask(None, now).then(|| self.pool.0.partitions());
                    all.get_or_insert_with(everyone)
                        .iter()
                        .flatten()
                        .copied()
                        .find(|it| !asked.contains(it))
                });
                let Some(next) = next else { return Err(fault) };
                asked.push(next);
                match book.pauses.get_mut(&Some(next)) {
                    Some(until) if *until > now => {
                        if hint == Some(next) {
                            fault = Fault::Changed(format!("partition {next} does not answer"));
                        }
                        continue;
                    }
                    Some(until) => *until = now + PROBE,
                    None => {}
                }
                next
            };
            match self.pool.survey(next).await {
                Ok(survey) => self.book().learn(survey, position),
                Err(Fault::Plain(_)) => self.book().has_answered(next),
                Err(silence) => {
                    self.book().pauses.insert(Some(next), self.pool.0.now() + ASK_AGAIN);
                    self.book().silent.insert(next);
                    fault = silence;
                }
            }
        }
    }

    fn book(&self) -> MutexGuard<'_, Book> {
        self.book.lock().expect("nothing panics with it")
    }
}

impl Book {
    fn hint(&mut self, partition: u32, positions: &Positions) {
        self.hints.extend(positions.intervals().map(|it| (it, partition)));
    }

    /// If so, it starts a pause.
    fn may_ask(&mut self, whom: Option<u32>, now: Duration) -> bool {
        let until = self.pauses.entry(whom).or_default();
        (*until <= now).then(|| *until = now + ASK_AGAIN).is_some()
    }

    /// Takes in a `survey` that was made to find `position`.
    fn learn(&mut self, survey: Survey, position: Position) {
        let partition = survey.site.partition;
        let copies = survey.parts.iter().filter(|it| it.value.positions.contains(position));
        if let Some(State::Sealed(by)) =
            copies.max_by_key(|it| it.tenure()).map(|it| &it.value.state)
        {
            self.hint(by.target.partition, &by.positions);
        }
        survey.deeds().for_each(|deed| self.hint(partition, &deed.value.positions));
        self.has_answered(partition);
        self.surveys.insert(partition, survey);
    }

    fn has_answered(&mut self, partition: u32) {
        self.pauses.remove(&Some(partition));
        self.silent.remove(&partition);
    }
}
