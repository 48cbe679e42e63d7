//! Spans in which scans found only deleted keys, so that later scans can jump over them.
//!
//! The head of a queue has every consumed entry before it, until a merge reaches the oldest run.
//! One scan walks them and leaves a gap. A later put inside a gap splits it, so a gap that is up to
//! date holds for every read at or after its `seq`, whatever kind of delete emptied it.

use std::sync::Arc;

use super::index::SLICE;
use super::log::{Log, Place};
use crate::Seq;
use crate::format::entry::LoggedOp;
use crate::table::{Edge, Span, Stems};

/// Fewer deleted keys than this are quicker to walk than to jump over.
pub(super) const WORTH_A_JUMP: u64 = 32;

/// Beyond this many gaps in a shard, the lightest are forgotten.
const MOST: usize = 256;

/// Keys that have no value from `since` on.
#[derive(Clone)]
pub(super) struct Gap {
    pub span: Span,
    pub since: Seq,
    /// About how many deleted keys it saves a scan from.
    pub weight: u64,
}

#[derive(Clone, Default)]
pub(super) struct Gaps {
    /// In key order, and disjoint.
    list: Arc<Vec<Gap>>,
    /// The gaps' stems, which show at once that most puts are in none.
    stems: Stems,
    /// The list allows for every put up to this. `None` while it is empty.
    checked: Option<Seq>,
    /// Where checking goes on, if that is known.
    next: Option<Place>,
}

/// The gap in `list` that holds `key`.
pub(super) fn find(list: &[Gap], key: &[u8]) -> Option<usize> {
    let at = list.partition_point(|gap| !gap.span.end.is_above(key));
    list.get(at).is_some_and(|gap| gap.span.contains(key)).then_some(at)
}

impl Gaps {
    pub fn is_ready(&self, at: Seq) -> bool {
        self.checked.is_none_or(|checked| checked >= at)
    }

    /// The gaps, for a read that they are ready for.
    pub fn list(&self) -> Option<Arc<Vec<Gap>>> {
        self.checked.map(|_| self.list.clone())
    }

    /// What can be kept for the log after `flushed`.
    pub fn after(&self, flushed: Seq) -> Option<Gaps> {
        (self.checked >= Some(flushed)).then(|| Gaps { next: None, ..self.clone() })
    }

    /// Allows for one more slice of the puts up to `at`.
    pub fn catch_up(&mut self, log: &Log, at: Seq) {
        let Some(checked) = self.checked.filter(|&checked| checked < at) else { return };
        let ops = log.ops(self.next.unwrap_or_else(|| log.seek(checked)));
        for (count, logged) in ops.take_while(|it| it.moment.seq <= at).enumerate() {
            if count == SLICE {
                return;
            }
            if let LoggedOp::Put { key, .. } = logged.op
                && self.stems.may_hold(key)
            {
                self.split(key, logged.moment.seq);
            }
            self.next = Some(logged.next);
        }
        self.checked = (!self.list.is_empty()).then_some(at);
    }

    fn split(&mut self, key: &[u8], seq: Seq) {
        let Some(at) = find(&self.list, key).filter(|&at| self.list[at].since < seq) else {
            return;
        };
        let list = Arc::make_mut(&mut self.list);
        let Gap { span, since, weight } = list[at].clone();
        let sides = [
            Span { start: span.start, end: Edge::before(key) },
            Span { start: Edge::after(key), end: span.end },
        ];
        let sides = sides.map(|span| Gap { span, since, weight: weight / 2 });
        let kept =
            sides.into_iter().filter(|gap| gap.weight >= WORTH_A_JUMP && !gap.span.is_empty());
        list.splice(at..=at, kept);
        trim(list);
    }

    /// Adds gaps that a scan found as of `at`.
    pub fn learn(&mut self, found: Vec<Gap>, at: Seq) {
        let checked = self.checked.unwrap_or(at);
        self.checked = Some(checked.min(at));
        self.next = None;
        let list = Arc::make_mut(&mut self.list);
        // Joining makes a gap as young as its youngest part. New ones wait for the next round, so
        // that a read which started a moment earlier can still use the rest. The older part
        // must be checked that far: a put that has yet to split it would be too early to do so.
        list.dedup_by(|next, gap| {
            let joins = gap.span.end == next.span.start
                && (gap.since == next.since || gap.since.max(next.since) <= checked);
            if joins {
                gap.span.end = next.span.end.clone();
                gap.since = gap.since.max(next.since);
                gap.weight += next.weight;
            }
            joins
        });
        for gap in found {
            let first = list.partition_point(|old| old.span.end <= gap.span.start);
            let end = list.partition_point(|old| old.span.start < gap.span.end);
            if list[first..end].iter().all(|old| old.weight < gap.weight) {
                list.splice(first..end, [gap]);
            }
            trim(list);
        }
        self.stems = Stems::default();
        for Gap { span: Span { start, end }, .. } in &*self.list {
            let start = start.key().expect("a gap has a key");
            self.stems.add(start, end.key().map(|end| &end[..]), ());
        }
    }
}

fn trim(list: &mut Vec<Gap>) {
    if list.len() > MOST {
        list.remove((0..list.len()).min_by_key(|&at| list[at].weight).expect("it is not empty"));
    }
}
