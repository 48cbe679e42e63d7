//! Goes through a copy's outboxes a page at a time, by its [index](super::index) if it is listed.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use shardroot_types::{Commit, DEEDS_SHARD, Op, Page, Result, Scan};

use super::index::{self, Filed};
use super::{DELIVERED, Letters, NAMED_MARK, OUTBOX, Outbox};
use crate::edits::Edits;
use crate::{Position, Positions, keys, records};

/// Which outboxes are wanted.
#[derive(Clone, Debug)]
pub enum Wanted {
    /// Each with letters, waiting or kept.
    All,
    /// Those from or to this group.
    Of(Bytes),
    /// Those from this one.
    From(Bytes),
    /// Those with such an entry whose receivers are at these positions. With no index it finds none.
    Filed(Filed, Range<u64>),
}

/// How far a search has come. An outbox may come twice, or have no letters any more.
#[derive(Clone)]
pub struct Finder {
    wanted: Wanted,
    /// Those of the senders.
    positions: Positions,
    /// What is left, once it has begun.
    steps: Option<VecDeque<Step>>,
}

#[derive(Clone)]
enum Step {
    /// Through the groups at these positions, from this key on.
    Walk(Positions, Bytes),
    Index(Scan),
}

impl Finder {
    /// One for the senders at `positions`.
    pub fn new(wanted: Wanted, positions: Positions) -> Self {
        Self { wanted, positions, steps: None }
    }

    /// Whether it has found all.
    pub fn has_ended(&self) -> bool {
        self.steps.as_ref().is_some_and(VecDeque::is_empty)
    }

    /// Goes on through about `most` entries or seeks. So it may find none before its end.
    pub fn next(
        &mut self,
        letters: &Letters<impl Fn(Scan) -> Result<Page>>,
        most: usize,
    ) -> Result<Vec<Outbox>> {
        if self.steps.is_none() {
            self.steps = Some(self.plan(letters)?.into());
        }
        let Self { wanted, positions, steps: Some(steps) } = self else { unreachable!() };
        let (mut found, mut left) = (Vec::new(), most);
        while left > 0
            && let Some(step) = steps.front_mut()
        {
            let has_more = match step {
                Step::Walk(positions, start) => {
                    let key = letters.next_key(OUTBOX..=DELIVERED, positions, start, &mut left)?;
                    let mut outbox = key.as_ref().and_then(Outbox::of_key);
                    // A group's records follow all of its letters.
                    if let Some(it) = &outbox
                        && key == Some(it.record(letters.copy))
                        && letters.first(it.after(letters.copy, 0))?.is_some()
                    {
                        outbox = None;
                    }
                    found.extend(outbox.filter(|it| match &*wanted {
                        Wanted::Of(name) => it.is_from(name) || it.to == name,
                        Wanted::From(name) => it.is_from(name),
                        Wanted::All | Wanted::Filed(..) => true,
                    }));
                    key.inspect(|it| *start = super::search::past_names(it)).is_some() || left == 0
                }
                Step::Index(scan) => {
                    let Page { entries, cursor } = (letters.scan)(scan.clone().limit(left))?;
                    left = left.saturating_sub(entries.len().max(1));
                    let listed = entries.iter().filter_map(|it| Outbox::of_entry(&it.key));
                    found.extend(listed.filter(|it| positions.contains(it.0)).map(|it| it.1));
                    cursor.map(|it| scan.start = it).is_some()
                }
            };
            if !has_more {
                steps.pop_front();
            }
        }
        Ok(found)
    }

    /// An outbox has its second entry before it loses its first, so none is missed in this order.
    fn plan(&self, letters: &Letters<impl Fn(Scan) -> Result<Page>>) -> Result<Vec<Step>> {
        let (copy, both) = (letters.copy, [Filed::Waiting, Filed::Kept]);
        let own =
            |name| Step::Walk(self.positions.common(&Position::of(name).into()), Bytes::new());
        Ok(match &self.wanted {
            Wanted::From(name) => vec![own(name)],
            Wanted::Filed(filed, at) => vec![Step::Index(filed.at(copy, at.clone()))],
            _ if !letters.is_listed()? => vec![Step::Walk(self.positions.clone(), Bytes::new())],
            Wanted::Of(name) => [own(name)]
                .into_iter()
                .chain(both.map(|it| Step::Index(it.to(copy, name))))
                .collect(),
            Wanted::All => both.map(|it| Step::Index(it.at(copy, Positions::all().hull()))).into(),
        })
    }
}

impl<S: Fn(Scan) -> Result<Page>> Letters<S> {
    fn is_listed(&self) -> Result<bool> {
        let key = index::listed(self.copy);
        Ok(self.first(Scan::prefix(DEEDS_SHARD, key.clone()))?.is_some_and(|it| it.key == key))
    }

    /// The first named mark at `positions`, from `start` on.
    pub(super) fn next_named(
        &self,
        positions: &Positions,
        start: &mut Bytes,
    ) -> Result<Option<Bytes>> {
        let (kinds, mut seeks) = (NAMED_MARK..=NAMED_MARK, usize::MAX);
        if !self.is_listed()? {
            return self.next_key(kinds, positions, start, &mut seeks);
        }
        let mut entries = index::ruled_at(self.copy, start);
        while let Some(entry) = self.first(entries.clone())? {
            let own = index::position_in(&entry.key).map(Positions::from).unwrap_or_default();
            if let Some(key) =
                self.next_key(kinds.clone(), &own.common(positions), start, &mut seeks)?
            {
                return Ok(Some(key));
            }
            entries.start = [&entry.key[..], b"\0"].concat().into();
        }
        Ok(None)
    }

    /// Puts the entries that `outbox` must have before its copy is listed.
    pub fn entries_of(&self, outbox: &Outbox) -> Result<Vec<Op>> {
        let waits = self.first_waiting(outbox)?.map(|_| Filed::Waiting);
        let keeps = self.delivered(outbox)?.map(|_| Filed::Kept);
        Ok(waits.into_iter().chain(keeps).map(|it| outbox.file(self.copy, it)).collect())
    }

    /// The same for the groups with rules, loads or named marks. Each call goes on from `starts`, which are empty at first,
    /// and one that gives nothing has ended that.
    pub fn next_ruled(&self, starts: &mut [Bytes; 3], mut seeks: usize) -> Result<Option<Vec<Op>>> {
        let (all, mut ops) = (Positions::all(), Vec::new());
        for (kind, start) in index::RULED.into_iter().zip(starts) {
            while let Some(key) = self.next_key(kind..=kind, &all, start, &mut seeks)? {
                *start = [&key[..keys::group_len(&key)], b"0"].concat().into();
                ops.extend(keys::split(&key).map(|it| index::file_ruled(self.copy, it.1.position)));
            }
        }
        Ok((seeks == 0 || !ops.is_empty()).then_some(ops))
    }

    /// What deletes the entries of `dropped` outboxes, and has their names leave the files.
    pub fn forget(&self, dropped: &[Outbox]) -> Commit {
        let copy = self.copy;
        let keys = dropped
            .iter()
            .flat_map(|it| [Filed::Waiting, Filed::Kept].map(|as_| it.entry(copy, as_)));
        let commit = keys.fold(Commit::new(), |commit, key| commit.delete(copy.first_shard, key));
        commit.record(records::letters_dropped(copy), &keys::Copy { shards: 1, ..copy })
    }
}
