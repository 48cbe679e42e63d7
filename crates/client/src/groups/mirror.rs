//! A feed with one kind of event, which is all that it takes to keep a copy of groups.

use shardroot_groups::feed::{Entries, Event};
use shardroot_groups::{Position, Positions};
use shardroot_types::retention::pattern;

use crate::route::Backoff;
use crate::{Bytes, Change, Client, Error, Group, GroupWatch, Op, PoolCursor, Result, Seq};

/// Follows one group or all. It starts from a snapshot, does so again if it falls too far behind, and
/// outlasts outages.
pub struct Mirror {
    client: Client,
    group: Option<Group>,
    watch: GroupWatch,
    /// Whatever the copy has must go before the next events.
    is_afresh: bool,
    /// Between fresh starts that fail.
    pause: Backoff,
}

/// What to do to a copy next. Save `cursor` together with their effects.
#[derive(Clone, Debug)]
pub struct Updates {
    /// Apply them in order.
    pub updates: Vec<Update>,
    /// Where to resume after them.
    pub cursor: PoolCursor,
    /// See [`GroupWatch::has_caught_up`].
    pub has_caught_up: bool,
    /// Names a partition whose groups have had no news for a whole timeout.
    pub outage: Option<String>,
}

/// With a `key`, it sets that to its `value`, or removes it if there is none. With no key, it removes
/// each one that it [`covers`](Self::covers).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Update {
    /// With none, it may cover keys of any group.
    pub group: Option<Bytes>,
    /// With none, it may cover keys of any lane.
    pub lane: Option<Bytes>,
    /// The one key that it is about.
    pub key: Option<Bytes>,
    /// That key's new value.
    pub value: Option<Bytes>,
    /// That value's version. Keep it, since an expiry goes by it.
    pub version: Seq,
    /// With no key: it covers none below this.
    pub start: Bytes,
    /// The same for this one and all above it.
    pub end: Option<Bytes>,
    positions: Option<Positions>,
    pattern: Bytes,
    before_seq: Option<Seq>,
}

impl Client {
    /// As [`watch_groups`](Self::watch_groups), for a copy that was kept up to the cursor `after`.
    pub fn mirror(&self, group: Option<Group>, after: Option<PoolCursor>) -> Result<Mirror> {
        let is_afresh = after.is_none();
        let watch = self.watch_groups(group.clone(), after, true)?;
        Ok(Mirror { client: self.clone(), group, watch, is_afresh, pause: Backoff::default() })
    }
}

impl Mirror {
    /// The next updates. While there are none, it gives an empty list a few times a second. After an
    /// error or a cancellation, calling again goes on from the same place.
    pub async fn next(&mut self) -> Result<Updates> {
        let (events, outage) = loop {
            match self.watch.next().await {
                Err(Error::TooOld(_)) => {
                    (self.watch, self.is_afresh) =
                        (self.client.watch_groups(self.group.clone(), None, true)?, true);
                    self.pause.wait().await;
                }
                Err(Error::Unavailable(why))
                    if self.client.route().fleet.known.has_met_a_node() =>
                {
                    break (vec![], Some(why));
                }
                events => break (events?, None),
            }
        };
        if self.watch.has_caught_up() {
            self.pause = Backoff::default();
        }
        let (own, mut updates) = (self.group.as_ref().map(|it| it.name.clone()), Vec::new());
        let of_all = || Update { group: own.clone(), ..Update::default() };
        updates.extend(std::mem::take(&mut self.is_afresh).then(of_all));
        for event in events {
            let within =
                |positions: &Positions| Update { positions: Some(positions.clone()), ..of_all() };
            match event {
                Event::Reset(positions) => updates.push(within(&positions)),
                Event::Entries(Entries { group, lane, items }) => {
                    let base = Update { group: Some(group), lane: Some(lane), ..Update::default() };
                    updates.extend(items.into_iter().map(|it| {
                        let (key, value) = (Some(it.key), Some(it.value));
                        Update { key, value, version: it.version, ..base.clone() }
                    }));
                }
                Event::Expiry { positions, change: Change { seq, ops, .. }, .. } => {
                    updates.extend(ops.into_iter().filter_map(|op| within(&positions).by(op, seq)));
                }
                Event::Commit { group, change: Change { seq, ops, .. }, .. } => {
                    updates.extend(ops.into_iter().filter_map(|op| {
                        let lane = group.lane_name(op.shard()).cloned();
                        Update { group: Some(group.name.clone()), lane, ..of_all() }.by(op, seq)
                    }));
                }
            }
        }
        let (cursor, has_caught_up) = (self.watch.cursor().clone(), self.watch.has_caught_up());
        Ok(Updates { updates, cursor, has_caught_up, outage })
    }
}

impl Update {
    /// Whether it replaces or removes this key of a copy, which has it at `version`.
    pub fn covers(&self, group: &[u8], lane: &[u8], key: &[u8], version: Seq) -> bool {
        let is = |own: &Option<Bytes>, other: &[u8]| own.as_ref().is_none_or(|own| own == other);
        (is(&self.group, group) && is(&self.lane, lane) && is(&self.key, key))
            && (*self.start <= *key && self.end.as_deref().is_none_or(|end| key < end))
            && self.before_seq.is_none_or(|before| version < before)
            // In a store the pattern follows its lane, whose last byte may be what ends a part.
            && (self.pattern.is_empty() || pattern::matched(&self.pattern, &[b"/", key].concat()).is_some())
            && self.positions.as_ref().is_none_or(|it| it.contains(Position::of(group)))
    }

    /// Narrows it to what `op` of commit `seq` does to keys, if anything.
    fn by(self, op: Op, seq: Seq) -> Option<Self> {
        Some(match op {
            Op::Put { key, value, .. } => {
                Self { key: Some(key), value: Some(value), version: seq, ..self }
            }
            Op::Delete { key, .. } => Self { key: Some(key), ..self },
            Op::DeleteRange { start, end, before_seq, .. } => {
                Self { start, end, before_seq, ..self }
            }
            Op::Expire { pattern, before_seq, .. } => {
                let start = pattern.slice_ref(pattern::prefix(&pattern));
                let end = shardroot_types::prefix_end(start.to_vec());
                // What its own commit puts stays.
                let before_seq = Some(before_seq.min(seq));
                Self {
                    start,
                    end,
                    pattern: [&b"/"[..], &pattern].concat().into(),
                    before_seq,
                    ..self
                }
            }
            _ => return None,
        })
    }
}
