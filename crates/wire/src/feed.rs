//! The pieces of a feed or a dump of groups, to and from the wire.

use std::time::Duration;

use shardroot_groups::feed::{ALL_LANES, Deed, Entries, Note};
use shardroot_groups::records::Site;
use shardroot_groups::timers::Timer;
use shardroot_groups::{Position, Positions};
use shardroot_types::{Change, Cursor, Seq};

use crate::pb::pool_note::Kind;
use crate::{Malformed, parse_all, parse_cursor, pb, repeated};

/// The positions in `text`, which may have none.
pub fn parse_positions(text: &str) -> Result<Positions, Malformed> {
    if text.is_empty() { Ok(Positions::default()) } else { text.parse().map_err(Malformed) }
}

/// The store and the `seq` that a `cursor` of `partition` names.
pub fn parse_site(partition: u32, cursor: &str) -> Result<(Site, Seq), Malformed> {
    let Cursor { seq, origin, .. } = parse_cursor(cursor)?;
    Ok((Site { partition, origin: origin.ok_or(Malformed("a cursor needs its epoch"))? }, seq))
}

impl From<Deed> for pb::Deed {
    fn from(Deed { positions, tenure, copy, revived }: Deed) -> Self {
        Self { positions: positions.to_string(), tenure, copy, revived }
    }
}

impl TryFrom<pb::Deed> for Deed {
    type Error = Malformed;

    fn try_from(
        pb::Deed { positions, tenure, copy, revived }: pb::Deed,
    ) -> Result<Self, Malformed> {
        Ok(Self { positions: parse_positions(&positions)?, tenure, copy, revived })
    }
}

impl From<Entries> for pb::LaneChunk {
    fn from(Entries { group, lane, items }: Entries) -> Self {
        Self { group, lane, entries: repeated(items) }
    }
}

impl From<pb::LaneChunk> for Entries {
    fn from(pb::LaneChunk { group, lane, entries }: pb::LaneChunk) -> Self {
        Self { group, lane, items: repeated(entries) }
    }
}

impl From<Note> for pb::PoolNote {
    fn from(note: Note) -> Self {
        let seq = note.seq();
        let bare = |kind| Self { seq, kind: Some(kind), ..Self::default() };
        let with = |kind, Change { wall_micros, ops, .. }| Self {
            time_micros: wall_micros,
            ops: repeated(ops),
            ..bare(kind)
        };
        match note {
            Note::Commit { position, group, change, expired } => Self {
                position: position.0,
                by_timers: expired,
                ..with(Kind::Group(group.into()), change)
            },
            Note::Expiry { positions, change } => {
                with(Kind::Expired(positions.to_string()), change)
            }
            Note::Owned(deed) => bare(Kind::Owned(deed.into())),
            Note::Sealed { positions, copy, id, target, .. } => bare(Kind::Sealed(pb::Seal {
                positions: positions.to_string(),
                r#move: id,
                partition: target.partition,
                origin: Cursor::at(target.origin, 0).to_string(),
                copy,
            })),
            Note::Left { positions, .. } => bare(Kind::Left(positions.to_string())),
        }
    }
}

impl TryFrom<pb::PoolNote> for Note {
    type Error = Malformed;

    fn try_from(note: pb::PoolNote) -> Result<Self, Malformed> {
        let pb::PoolNote { seq, time_micros, ops, position, by_timers: expired, kind } = note;
        let change = Change { seq, wall_micros: time_micros, ops: parse_all(ops)? };
        Ok(match kind.ok_or(Malformed("the feed has a note that this release lacks"))? {
            Kind::Group(group) => {
                let is_listed = |lane| lane == ALL_LANES || lane as usize <= group.lanes.len();
                if !change.ops.iter().all(|op| is_listed(op.shard())) {
                    return Err(Malformed("a change names a lane that it does not list"));
                }
                Self::Commit { position: Position(position), group: group.into(), change, expired }
            }
            Kind::Expired(it) => Self::Expiry { positions: parse_positions(&it)?, change },
            Kind::Owned(deed) => Self::Owned(deed.try_into()?),
            Kind::Sealed(pb::Seal { positions, r#move: id, partition, origin, copy }) => {
                let target = parse_site(partition, &origin)?.0;
                Self::Sealed { seq, positions: parse_positions(&positions)?, copy, id, target }
            }
            Kind::Left(it) => Self::Left { seq, positions: parse_positions(&it)? },
        })
    }
}

impl From<Timer> for pb::Timer {
    fn from(Timer { lane, key, left, id }: Timer) -> Self {
        Self { lane, key, left_micros: left.as_micros() as u64, id }
    }
}

impl From<pb::Timer> for Timer {
    fn from(pb::Timer { lane, key, left_micros, id }: pb::Timer) -> Self {
        Self { lane, key, left: Duration::from_micros(left_micros), id }
    }
}
