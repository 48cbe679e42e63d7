//! `GET /v1/watch`, and the same as a `POST` of a cursor that no URL could hold.
//!
//! The status waits for the feed's first lines, so a feed that cannot start has an error's. One that
//! fails later ends with that error as its last line.

use std::sync::Arc;

use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, Either, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::header::CONTENT_TYPE;
use hyper::{Method, Request, Response};
use serde::Serialize;
use shardroot_client::{Client, Error};
use shardroot_server::Permit;
use shardroot_store::observer::Selection;
use shardroot_store::{Bytes, Group};
use shardroot_wire::Right;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::query::Query;
use super::reply::{self, Reply, Trouble};
use super::room::{Buffer, Full, Room};
use super::{Gateway, upload};
use crate::commands::restore::parse_time;
use crate::commands::watch::{Start, Wanted, follow};
use crate::output::Sink;

/// A feed's own state, and its share of a connection to a node.
const FEED_BYTES: usize = 32 << 10;
/// A feed holds about so many times its cursor's text.
const CURSOR_COPIES: usize = 4;
/// A batch up to this size is part of that. So a full room ends no quiet feed.
const SMALL_BATCH: usize = 8 << 10;
/// The room for each snapshot that may be read at once. Its chunks and lines take about half of it.
const ROOM_FOR_A_SNAPSHOT: usize = 12 << 20;
const HEADERS: [(&str, &str); 4] = [
    ("cache-control", "no-store"),
    // A page may not load it as a script or an image either.
    ("cross-origin-resource-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
    // nginx would hold lines back.
    ("x-accel-buffering", "no"),
];

/// The lines that the caller has yet to be sent.
struct Chunks {
    room: Arc<Room>,
    /// Whose they are, and of which group.
    asked: (Permit, Option<Group>),
    lines: Buffer,
    sender: mpsc::Sender<Result<Bytes, Trouble>>,
}

impl Gateway {
    pub(super) async fn watch(
        self: &Arc<Self>,
        request: Request<Incoming>,
        permit: &Permit,
    ) -> Result<Reply, Trouble> {
        let (mut wanted, partition) = parse(Query::new(request.uri().query().unwrap_or_default()))?;
        permit.check(Right::Read, wanted.group.as_ref()).map_err(Trouble::denied)?;
        let mut bytes = FEED_BYTES;
        if request.method() == Method::POST {
            if !wanted.groups || wanted.from.is_some() {
                return Err(Trouble::invalid("a POST needs `groups`, and has `from` as its body"));
            }
            let (text, _held) = upload::receive(request.into_body(), Ok(&self.passing)).await?;
            let from = Start::parse(String::from_utf8_lossy(&text).trim());
            wanted.from = Some(from.map_err(|why| Trouble::invalid(format!("the body: {why}")))?);
            bytes += CURSOR_COPIES * text.len();
        }
        let (client, held) = (self.client_of(partition).await?, self.lasting.take(bytes)?);
        let ((sender, mut receiver), this) = (mpsc::channel(1), self.clone());
        let (room, lines) = (this.passing.clone(), this.passing.buffer());
        let asked = (permit.clone(), wanted.group.clone());
        let mut chunks = Chunks { room, asked, lines, sender };
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            let _open = (held, super::metrics::Counted::among(&this.metrics.feeds));
            let ended = this.stopping.run_until_cancelled(follow(&wanted, &client, &mut chunks));
            let trouble = match ended.await {
                Some(Ok(())) => return,
                Some(Err(error)) => trouble_of(error),
                None => Trouble::refused("closed: this gateway is stopping: resume at another"),
            };
            chunks.sender.send(Err(trouble)).await.ok();
        }));

        let first = receiver.recv().await.transpose()?;
        let rest = stream::poll_fn(move |context| {
            let _runs = &task;
            receiver.poll_recv(context)
        });
        let rest = rest.map(|chunk| chunk.unwrap_or_else(|it| reply::line(&it.failure).into()));
        let body = StreamBody::new(stream::iter(first).chain(rest).map(|it| Ok(Frame::data(it))));
        let head = Response::builder().header(CONTENT_TYPE, "application/x-ndjson");
        let head = HEADERS.into_iter().fold(head, |head, (name, value)| head.header(name, value));
        Ok(head.body(Either::Right(body.boxed_unsync())).expect("the headers are valid"))
    }
}

/// Has each batch of commits or of keys take its room before it comes, since all feeds may be sent one at once.
pub fn count_batches(client: &Client, room: Arc<Room>) {
    client.limit_snapshots(room.size().div_ceil(ROOM_FOR_A_SNAPSHOT));
    client.count_feeds(move |bytes| match bytes {
        ..=SMALL_BATCH => Ok(None),
        _ => match room.take(bytes).map_err(Trouble::from) {
            Ok(held) => Ok(Some(Box::new(held))),
            Err(Trouble { failure, .. }) if failure.error == "invalid" => {
                Err(Error::Invalid(failure.message))
            }
            Err(Trouble { failure, .. }) => Err(Error::Overloaded(failure.message)),
        },
    });
}

impl Sink for Chunks {
    fn push(&mut self, line: &impl Serialize) -> anyhow::Result<()> {
        Ok(self.lines.push(line)?)
    }

    fn begin_snapshot(&mut self) {
        self.asked.0.note_snapshot(self.asked.1.as_ref());
    }

    async fn flush(&mut self) -> anyhow::Result<()> {
        let lines = std::mem::replace(&mut self.lines, self.room.buffer());
        // The caller has gone if this fails, and the task is about to be aborted.
        self.sender.send(Ok(Bytes::from_owner(lines))).await.ok();
        Ok(())
    }
}

/// The parameters are the flags of `watch`, except that `from` names no file.
fn parse(mut query: Query<'_>) -> Result<(Wanted, Option<u32>), Trouble> {
    let (lanes, partition) = (query.all("lane"), query.parsed("partition", str::parse)?);
    let has_lanes = !lanes.is_empty();
    let wanted = Wanted {
        from: query.parsed("from", Start::parse)?,
        since: query.parsed("since", parse_time)?,
        until: query.parsed("until", str::parse)?,
        no_follow: query.flag("no_follow")?,
        selection: Selection { shards: query.numbers("shard")?, prefixes: query.all("prefix") },
        group: query.one("group")?.map(|name| Group { lanes, ..Group::new(name) }),
        groups: query.flag("groups")?,
        snapshot: query.flag("snapshot")?,
    };
    query.finish()?;
    wanted.group.iter().try_for_each(Group::check).map_err(Trouble::invalid)?;
    let Wanted { from, since, until, group, .. } = &wanted;
    let is_for_plain = partition.is_some()
        || since.is_some()
        || until.is_some()
        || wanted.selection != Selection::default();
    Err(Trouble::invalid(match wanted.is_of_groups() {
        _ if has_lanes && group.is_none() => "`lane` needs a `group`",
        _ if wanted.no_follow && until.is_some() => "give `until` or `no_follow`, not both",
        true if wanted.groups && group.is_some() => "give `group` or `groups`, not both",
        true if is_for_plain => {
            "only a plain partition's feed takes `partition`, `since`, `until`, `shard` or `prefix`"
        }
        false if wanted.snapshot => "`snapshot` needs `group` or `groups`",
        false if from.is_some() == since.is_some() => {
            "give `group` or `groups`, or for a plain partition one of `from` and `since`"
        }
        _ => return Ok((wanted, partition)),
    }))
}

fn trouble_of(error: anyhow::Error) -> Trouble {
    let of_store =
        |error: anyhow::Error| error.downcast::<shardroot_store::Error>().map(Error::from);
    match error.downcast::<Error>().or_else(of_store) {
        Ok(error) => error.into(),
        Err(error) => match error.downcast::<Full>() {
            Ok(full) => full.into(),
            Err(error) => Trouble::invalid(error.to_string()),
        },
    }
}
