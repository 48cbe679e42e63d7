//! `shardroot watch --group` and `--groups`

use std::mem::replace;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use shardroot_client::{Entries, Error, Event, GroupWatch, Position, Positions};
use shardroot_store::observer::Change;
use shardroot_store::{Group, Op, Seq};

use crate::json::{Field, ItemLine, OpLine, Where, time_of};
use crate::output::Sink;

const CURSOR_EVERY: Duration = Duration::from_secs(1);

#[derive(Serialize)]
#[serde(untagged)]
enum Line<'a> {
    Commit {
        #[serde(flatten)]
        group: Option<Field<'a>>,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        positions: Vec<[String; 2]>,
        partition: u32,
        seq: Seq,
        time: String,
        ops: Vec<OpLine<'a>>,
    },
    Entry {
        #[serde(flatten)]
        group: Field<'a>,
        #[serde(flatten)]
        lane: Field<'a>,
        #[serde(flatten)]
        item: ItemLine<'a>,
    },
    Reset {
        reset: Vec<[String; 2]>,
    },
    Cursor {
        cursor: String,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        caught_up: bool,
        #[serde(skip_serializing_if = "Option::is_none")]
        outage: Option<String>,
    },
}

/// Prints `watch`, without end if it `follows`. The pool's cursor is long, so it is printed rarely.
pub async fn print(
    mut watch: GroupWatch,
    is_of_pool: bool,
    follows: bool,
    lines: &mut impl Sink,
) -> Result<()> {
    let (mut printed, mut is_dumping) = (None::<Instant>, false);
    loop {
        // A cursor or a reset can call for one too.
        if !replace(&mut is_dumping, watch.cursor().awaits_snapshot()) && is_dumping {
            lines.begin_snapshot();
        }
        let had_caught_up = watch.has_caught_up();
        let (events, outage) = match watch.next().await {
            Err(Error::Unavailable(why)) if is_of_pool && follows && printed.is_some() => {
                tracing::warn!("some groups' commits wait: {why}");
                (Vec::new(), Some(why))
            }
            events => (events?, None),
        };
        events.iter().try_for_each(|event| print_event(event, lines))?;
        let caught_up = watch.has_caught_up();
        let is_news = caught_up != had_caught_up || outage.is_some();
        let is_due = printed.is_none_or(|at| at.elapsed() >= CURSOR_EVERY);
        if is_news || is_due || !(is_of_pool || events.is_empty()) {
            lines.push(&Line::Cursor { cursor: watch.cursor().to_string(), caught_up, outage })?;
            printed = Some(Instant::now());
        }
        lines.flush().await?;
        if caught_up && !follows {
            return Ok(());
        }
    }
}

fn print_event(event: &Event, lines: &mut impl Sink) -> Result<()> {
    match event {
        Event::Commit { partition, group, change, expired } => {
            lines.push(&commit(Some(group), Vec::new(), *partition, (change, *expired)))
        }
        Event::Expiry { partition, positions, change } => {
            lines.push(&commit(None, intervals(positions), *partition, (change, false)))
        }
        Event::Entries(Entries { group, lane, items }) => items.iter().try_for_each(|item| {
            let (group, lane, item) = (Field::Group(group), Field::Lane(lane), ItemLine(item));
            lines.push(&Line::Entry { group, lane, item })
        }),
        Event::Reset(positions) => lines.push(&Line::Reset { reset: intervals(positions) }),
    }
}

fn commit<'a>(
    group: Option<&'a Group>,
    positions: Vec<[String; 2]>,
    partition: u32,
    (change, expired): (&'a Change, bool),
) -> Line<'a> {
    let lane = |op: &Op| match group.and_then(|it| it.lane_name(op.shard())) {
        Some(name) => Where::Lane(Field::Lane(name)),
        None => Where::AllLanes { lane: () },
    };
    let group = group.map(|it| Field::Group(&it.name));
    let ops = change.ops.iter().map(|op| OpLine::new(op, lane(op)).by_timer(expired)).collect();
    Line::Commit { group, positions, partition, seq: change.seq, time: time_of(change), ops }
}

pub(super) fn intervals(positions: &Positions) -> Vec<[String; 2]> {
    let ends = positions.intervals().map(|it| [it.start, it.end - 1]);
    ends.map(|ends| ends.map(|it| Position(it).to_string())).collect()
}
