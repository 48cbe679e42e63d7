//! A node's side of a feed: turns what its store has into what callers wrote.

use bytes::Bytes;
use shardroot_types::{Change, DEEDS_SHARD, Group, Item, Op, Scan};

use super::{ALL_LANES, Answer, Deed, Entries, Note};
use crate::keys::{self, Copy};
use crate::records::{self, DROPPED, HOLD, PARTS, Part, Saved, Stage, State};
use crate::{Position, Positions, timers};

/// In a commit that expires keys of a whole range, the record of its positions.
pub(crate) const EXPIRED: &str = "x/";

/// What one stream is about.
#[derive(Clone, Debug)]
pub enum Scope {
    /// Every group.
    Pool,
    /// The lanes that this group lists, or all if it lists none.
    Group(Group),
}

/// Whose keys an operation changes: a group as keys spell it, or with none a whole range.
type Owner = Option<Bytes>;

impl Scope {
    /// What the keys of the operations that it needs of `copy` begin with. With none, it needs all.
    pub fn prefixes(&self, copy: u32) -> Vec<Bytes> {
        let Self::Group(group) = self else { return Vec::new() };
        let (parts, copy) =
            (format!("{PARTS}{copy:x}/"), Copy { number: copy, first_shard: 0, shards: 1 });
        let queue = timers::scan(copy, &group.name).start;
        let others = [parts.into(), shardroot_types::timers::index::marks(&queue).into(), queue];
        copy.lane_prefixes(group).into_iter().chain(others).collect()
    }

    /// What to read for a snapshot of `positions` in `copy`.
    pub fn scans(&self, copy: Copy, positions: &Positions) -> Vec<Scan> {
        let Self::Group(group) = self else {
            let spans = |shard| positions.intervals().map(move |it| copy.span(shard, it));
            return copy.all_shards().flat_map(spans).collect();
        };
        copy.scans(group)
    }

    /// What a feed needs to know of `change`, which has passed its [prefixes](Self::prefixes).
    pub fn notes(&self, Change { seq, wall_micros, ops }: Change) -> Vec<Note> {
        let is_step = |(shard, key): (_, &Bytes)| {
            shard == DEEDS_SHARD && (key.starts_with(b"m/") || key.starts_with(b"s/"))
        };
        if ops.iter().filter_map(keys::of_op).any(is_step) {
            // A drop saves what is left of its part again, though those positions may be back by now.
            let is_verdict = ops.iter().filter_map(keys::of_op).any(|it| it.1 == HOLD);
            let drops_keys = |(_, key): (_, &Bytes)| {
                key.starts_with(DROPPED.as_bytes())
                    && !key.ends_with(crate::legal::RELEASED.as_bytes())
            };
            let records = ops.iter().filter(|op| matches!(op, Op::Put { shard: DEEDS_SHARD, .. }));
            let is_drop = !is_verdict && records.filter_map(keys::of_op).any(drops_keys);
            return if is_drop { Vec::new() } else { steps(seq, records_in(&ops, PARTS)) };
        }
        let ruled = Positions::from_iter(&records_in::<Positions>(&ops, EXPIRED));
        // What a legal hold preserves is put last.
        let expired =
            ops.iter().rfind(|op| !matches!(op, Op::Put { .. })).is_some_and(timers::has_run_out);
        let mut owners: Vec<(Owner, Group, Vec<Op>)> = Vec::new();
        for (mut owner, lane, mut op) in ops.into_iter().filter_map(unplace) {
            owner.take_if(|_| matches!(self, Self::Group(_)));
            let at = owners.iter().rposition(|it| it.0 == owner).unwrap_or_else(|| {
                owners.push((owner, Group::default(), Vec::new()));
                owners.len() - 1
            });
            let (_, group, ops) = &mut owners[at];
            let number = lane.map_or(ALL_LANES, |lane| group.number_of(lane));
            *keys::of_op_mut(&mut op).expect("it changes keys").0 = number;
            // Each of the copy's shards has such an operation.
            if number != ALL_LANES || !ops.contains(&op) {
                ops.push(op);
            }
        }
        let note = |(owner, group, ops): (Owner, Group, _)| {
            let change = Change { seq, wall_micros, ops };
            let (position, name) = match (self, owner) {
                (Self::Group(own), _) => (Position::of(&own.name), own.name.clone()),
                (Self::Pool, Some(spelled)) => keys::group_in(&spelled)?,
                (Self::Pool, None) => {
                    return Some(Note::Expiry { positions: ruled.clone(), change });
                }
            };
            Some(Note::Commit { position, group: Group { name, ..group }, change, expired })
        };
        owners.into_iter().filter_map(note).collect()
    }
}

fn records_in<T: serde::de::DeserializeOwned>(ops: &[Op], prefix: &str) -> Vec<T> {
    let record = |op: &Op| match op {
        Op::Put { shard: DEEDS_SHARD, key, value } if key.starts_with(prefix.as_bytes()) => Some(
            records::decode(value).expect("a node reads the records of a store that it serves"),
        ),
        _ => None,
    };
    ops.iter().filter_map(record).collect()
}

/// What the `parts` that one commit saved mean for the positions that the store served.
fn steps(seq: u64, parts: Vec<Part>) -> Vec<Note> {
    let owned = parts.iter().filter(|it| it.state == State::Owned);
    let owned = Positions::from_iter(owned.map(|it| &it.positions));
    let note = |part: Part| match &part.state {
        State::Incoming(_) => None,
        State::Owned => Some(Note::Owned(Deed::from(&Saved { value: part, version: seq }))),
        State::Sealed(by) => {
            let (copy, positions) = (part.copy.number, part.positions);
            Some(Note::Sealed { seq, positions, copy, id: by.id, target: by.target })
        }
        // An earlier copy may lose to another in the same store.
        State::Left(_) => Some(Note::Left { seq, positions: part.positions.without(&owned) }),
    };
    parts.into_iter().filter_map(note).collect()
}

/// `op` with its caller's keys, and the lane that it stays in, if any. `None` if it changes no lane.
fn unplace(mut op: Op) -> Option<(Owner, Option<Bytes>, Op)> {
    let key = keys::of_op(&op)?.1.clone();
    let mut pieces = key.splitn(4, |byte| *byte == b'/').skip(1).map(|it| key.slice_ref(it));
    let (group, lane, rest) = (pieces.next()?, pieces.next()?, pieces.next());
    if let Op::DeleteRange { end, .. } = &mut op {
        // The bound above all of a lane's keys is no key of that lane.
        let prefix = &key[..keys::prefix_len(&key)];
        let within = end.take().filter(|end| rest.is_some() && end.starts_with(prefix));
        *end = within.map(|end| end.slice(prefix.len()..));
    }
    let lane = (rest.is_some() && lane.starts_with(b"0")).then(|| keys::name_in(&lane.slice(1..)));
    *keys::of_op_mut(&mut op)?.1 = rest.unwrap_or_default();
    Some(((group != "*").then_some(group), lane.flatten(), op))
}

/// The callers' keys among stored `items`.
pub fn entries_of(items: &[Item]) -> impl Iterator<Item = Entries> {
    fn prefix(item: &Item) -> &[u8] {
        &item.key[..keys::prefix_len(&item.key)]
    }
    items.chunk_by(|left, right| prefix(left) == prefix(right)).filter_map(|items| {
        let (key, length) = (items[0].key.clone(), prefix(&items[0]).len());
        let (group, lane, _) = unplace(Op::Delete { shard: 0, key })?;
        let items = items.iter().map(|it| Item { key: it.key.slice(length..), ..it.clone() });
        Some(Entries { group: keys::group_in(&group?)?.1, lane: lane?, items: items.collect() })
    })
}

impl From<&Saved<Part>> for Deed {
    fn from(Saved { value, version }: &Saved<Part>) -> Self {
        let Part { positions, copy, revived, .. } = value;
        Self {
            positions: positions.clone(),
            tenure: *version,
            copy: copy.number,
            revived: *revived,
        }
    }
}

impl Answer {
    /// The outcome of a sealed move whose target has `stage`, once it has one.
    pub fn of_move(stage: Option<Saved<Stage>>) -> Option<Self> {
        let Some(Saved { value, version }) = stage else { return Some(Self::Recovered) };
        match value {
            Stage::Copying(_) => None,
            Stage::Cancelled(_) => Some(Self::Cancelled),
            Stage::Taken(it) => {
                Some(Self::Taken { tenure: it.report.map_or(version, |it| it.0), copy: it.copy })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use shardroot_types::{Commit, Origin};

    use super::*;
    use crate::edits::Edits;

    #[test]
    fn what_a_drop_leaves_of_a_part_is_no_news() {
        let (copy, origin) =
            (Copy { number: 1, first_shard: 1, shards: 1 }, Origin { id: 1, epoch: 1 });
        let value =
            Part { copy, positions: Positions::all(), origin, state: State::Left(1), revived: 0 };
        let part = Saved { value: value.clone(), version: 2 };
        let notes = [
            Commit::new().replace(&part, [value]),
            Commit::new().erase(&part, &Position(0).into()),
        ]
        .map(|it| Scope::Pool.notes(Change { seq: 3, wall_micros: 0, ops: it.ops }).len());
        assert_eq!(notes, [1, 0]);
    }
}
