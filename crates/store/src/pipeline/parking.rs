//! Commits that wait for a cold read, and those that must not pass them.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;

use super::admit::{Load, Pending, Reply};

#[derive(Default)]
pub(super) struct Parked {
    /// The oldest first.
    rows: BTreeMap<u64, Row>,
    rows_made: u64,
    /// The row of each stream, and of each client that has no stream.
    by_line: HashMap<Line, u64>,
    /// They still count against the queue's limits.
    pub load: Load,
}

/// What keeps commits in order.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Line {
    Stream(usize),
    Client(Bytes),
}

struct Row {
    line: Option<Line>,
    /// Each with a flag that is set once its keys have been read, if it waits for any.
    commits: VecDeque<(Pending, Option<Arc<AtomicBool>>)>,
}

impl Parked {
    /// Whether `pending` would pass a parked commit of its own stream or client.
    pub fn blocks(&self, pending: &Pending) -> bool {
        !self.by_line.is_empty()
            && line_of(&pending.reply).is_some_and(|line| self.by_line.contains_key(&line))
    }

    /// Keeps `pending` until `is_warm` is set and those before it in its line have gone.
    pub fn park(&mut self, pending: Pending, is_warm: Option<Arc<AtomicBool>>) {
        self.row_for(&pending).commits.push_back((pending, is_warm));
    }

    /// Undoes the taking of `commits`.
    pub fn put_back(&mut self, commits: impl DoubleEndedIterator<Item = Pending>) {
        for pending in commits.rev() {
            self.row_for(&pending).commits.push_front((pending, None));
        }
    }

    /// Counts `pending` in, and gives the row that it must join.
    fn row_for(&mut self, pending: &Pending) -> &mut Row {
        self.rows_made += 1;
        let (line, new) = (line_of(&pending.reply), self.rows_made);
        let number = line.clone().map_or(new, |line| *self.by_line.entry(line).or_insert(new));
        self.load.add(pending);
        self.rows.entry(number).or_insert(Row { line, commits: VecDeque::new() })
    }

    /// Takes the commits that can go on, until they reach `most`. Says whether they did.
    pub fn take_warm(&mut self, most: Load) -> (Vec<Pending>, bool) {
        let (mut taken, mut load) = (Vec::new(), Load::default());
        self.rows.retain(|_, row| {
            while load.is_below(most)
                && let Some((pending, _)) = row.commits.pop_front_if(|(_, is_warm)| {
                    is_warm.as_ref().is_none_or(|it| it.load(Ordering::SeqCst))
                })
            {
                load.add(taken.push_mut(pending));
            }
            if let (true, Some(line)) = (row.commits.is_empty(), &row.line) {
                self.by_line.remove(line);
            }
            !row.commits.is_empty()
        });
        self.load.remove(load);
        (taken, !load.is_below(most))
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Pending> + use<> {
        let rows = std::mem::take(self).rows;
        rows.into_values().flat_map(|row| row.commits).map(|(pending, _)| pending)
    }
}

fn line_of(reply: &Reply) -> Option<Line> {
    let stream = reply.lane.as_ref().map(|lane| Line::Stream(Arc::as_ptr(lane).addr()));
    stream.or_else(|| reply.id.as_ref().map(|id| Line::Client(id.client.clone())))
}
