//! `POST /v1/apply`

use hyper::body::Incoming;
use hyper::header::HeaderValue;
use hyper::{HeaderMap, Request, StatusCode};
use shardroot_client::{Client, Queue};
use shardroot_server::Permit;
use shardroot_store::{Bytes, Commit, CommitError, Group, Read};
use shardroot_wire::Right;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use super::connection::Entrance;
use super::query::Query;
use super::reply::{self, JSON, Reply, Trouble};
use super::room::Held;
use super::shares::Share;
use super::{Gateway, browsers, upload};
use crate::json::{Asked, Failure, Line, ResultLine, level5, size_of_reads, without_mark};
use crate::output::InPartition;
use crate::writer::Writer;

pub const KEY: &str = "idempotency-key";
const NAPPED: &str = "closed: this gateway or this connection has stood still, so the commit may have \
                      waited too long: send it again on a new connection";
/// More than this is parsed or printed on another thread, so that other callers do not wait.
const QUICK_BYTES: usize = 64 << 10;

impl Gateway {
    pub(super) async fn apply(
        &self,
        request: Request<Incoming>,
        permit: &Permit,
        (entrance, seated): (Entrance, Result<(), Trouble>),
    ) -> Result<Reply, Trouble> {
        let (key, partition) = read_head(&request)?;
        // The head holds on to the connection's buffer, which the next request could use while it is warm.
        let body = request.into_body();
        let (text, held) = upload::receive(body, seated.map(|()| &self.passing)).await?;
        let (length, is_keyed) = (text.len(), key.is_some());
        let (parsed, mut held) = sized(length, move || (parse(&text, is_keyed), held)).await;
        let (asked, group, former) = parsed.map_err(Trouble::invalid)?;
        if group.is_some() && partition.is_some() {
            return Err(Trouble::invalid("a group finds its own partition, so give none"));
        }
        match asked {
            Asked::Commit(commit) => {
                let commit = group.into_iter().fold(commit, Commit::in_group);
                let has_id = commit.id.is_some();
                let weigh = |it: Trouble| if has_id { it.of_a_possible_retry() } else { it };
                permit.check_commit(&commit).map_err(Trouble::denied).map_err(weigh)?;
                // Parts can make it larger than its JSON.
                let parts = 2 * commit.bytes().saturating_sub(length);
                held.grow(parts + former.as_ref().map_or(0, |it| it.bytes()))
                    .map_err(Trouble::from)
                    .map_err(weigh)?;
                let client = self.client_of(partition).await.map_err(weigh)?;
                let share = self.shares.join(client.queue_of(&commit), &held);
                let held = (held, share.map_err(Trouble::from).map_err(weigh)?);
                save(&client, (commit, key, former), held, || self.has_napped_on(entrance)).await
            }
            Asked::Read(read) => {
                self.read((vec![read], true), (group, partition), permit, held).await
            }
            Asked::Reads(reads) => {
                self.read((reads, false), (group, partition), permit, held).await
            }
        }
    }

    async fn read(
        &self,
        (reads, is_single): (Vec<Read>, bool),
        (group, partition): (Option<Group>, Option<u32>),
        permit: &Permit,
        mut held: Held,
    ) -> Result<Reply, Trouble> {
        permit.check(Right::Read, group.as_ref()).map_err(Trouble::denied)?;
        let reader = Writer::of_client(self.client_of(partition).await?, group);
        let (done, found) = oneshot::channel();
        // An answer's size is known only when it has come, so one that finds no room is dropped.
        reader.submit_read(reads, move |found| {
            let keep = |found| {
                let bytes = size_of_reads(&found);
                held.grow(bytes).map(|()| (found, bytes, held)).map_err(Trouble::from)
            };
            done.send(found.map_err(Trouble::from).and_then(keep)).ok();
        });
        let (mut found, bytes, held) = found.await.expect("a client answers every read")?;
        let result = match is_single {
            true => ResultLine::Answer(found.answers.remove(0)),
            false => ResultLine::Reads(found),
        };
        let (mut text, partition) = (self.passing.buffer(), reader.partition());
        let print = move || {
            let _held = held;
            text.push(&InPartition { result: &result, partition }).map(|()| text)
        };
        Ok(reply::whole(StatusCode::OK, JSON, Bytes::from_owner(sized(bytes, print).await?)))
    }
}

/// Its idempotency key, and its partition.
fn read_head(request: &Request<Incoming>) -> Result<(Option<Bytes>, Option<u32>), Trouble> {
    browsers::check_is_json(request.headers())?;
    let key = key_in(request.headers())?;
    let mut query = Query::new(request.uri().query().unwrap_or_default());
    let partition = query.parsed("partition", str::parse)?;
    query.finish().map(|()| (key, partition))
}

/// The header's standard puts the key in quotes, and most libraries do not.
fn key_in(headers: &HeaderMap) -> Result<Option<Bytes>, Trouble> {
    let mut all = headers.get_all(KEY).iter().map(HeaderValue::as_bytes);
    let (key, None) = (all.next(), all.next()) else {
        return Err(Trouble::invalid("give only one Idempotency-Key"));
    };
    let unquoted =
        key.map(|it| it.strip_prefix(b"\"").and_then(|it| it.strip_suffix(b"\"")).unwrap_or(it));
    Ok(unquoted.map(Bytes::copy_from_slice))
}

/// What is asked, in which group, and the [former](level5::former) order of a commit that may be a repeat.
type Parsed = (Asked, Option<Group>, Option<Box<Commit>>);

fn parse(text: &[u8], is_keyed: bool) -> Result<Parsed, String> {
    let (Line { asked, .. }, group) = Line::parse_in(without_mark(text), None, None)?;
    // Only a node knows how many shards it has.
    asked.validate(u32::MAX)?;
    let former = match &asked {
        Asked::Commit(commit) if is_keyed || commit.id.is_some() => {
            level5::former(without_mark(text), (None, None), commit)
        }
        _ => None,
    };
    Ok((asked, group, former.map(Box::new)))
}

/// The commit goes on if its caller leaves, so its room is `held` until it has ended.
async fn save(
    client: &Client,
    (commit, key, former): (Commit, Option<Bytes>, Option<Box<Commit>>),
    held: (Held, Share<Queue>),
    has_napped: impl FnOnce() -> bool,
) -> Result<Reply, Trouble> {
    let former = former.map(|it| (it, key.clone()));
    let (mut appends, (done, ended)) = (commit.appends(), oneshot::channel());
    let done = |outcome, partition| drop(done.send((outcome, partition, held)));
    if let Some(key) = key {
        let Some(saving) = client.commit_keyed_unless(commit, key, has_napped) else {
            return Err(Failure::new("unknown", NAPPED).into());
        };
        tokio::spawn(async move {
            let (outcome, partition) = saving.await;
            done(outcome, partition);
        });
    } else {
        client.submit_located(commit, done);
    }
    let (mut outcome, mut partition, (held, _)) =
        ended.await.expect("a client answers every commit");
    if let (Err(CommitError::Invalid(_)), Some((former, key))) = (&outcome, former) {
        let its_appends = former.appends();
        if let Some(found) = level5::look_up(client, *former, key).await {
            ((outcome, partition), appends) = (found, its_appends);
        }
    }
    let result = ResultLine::of_commit(outcome, appends);
    let status = match &result {
        ResultLine::Failed(failure) => reply::status_of(failure),
        _ => StatusCode::OK,
    };
    Ok(reply::whole(
        status,
        JSON,
        held.cover(reply::line(&InPartition { result: &result, partition })),
    ))
}

/// Does `work` on so many `bytes`.
async fn sized<T: Send + 'static>(bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    match bytes <= QUICK_BYTES {
        true => work(),
        false => spawn_blocking(work).await.expect("JSON does not panic"),
    }
}
