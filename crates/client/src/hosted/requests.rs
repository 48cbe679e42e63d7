//! Every request that a binding offers, and its reply, as plain data.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::TryFutureExt;
use tokio::sync::Mutex;

use super::{Fault, Hosted, Pending, Places, Unforked};
use crate::transact::Referee;
use crate::{
    Bytes, Change, Client, Commit, Cursor, Error, Event, Group, GroupWatch, Identity, Item, Leader,
    Mirror, Page, PoolCursor, Read, Reads, Receipt, Result, Scan, Selection, Seq, ShardId, Updates,
    Versioned, Watch, entries,
};

/// In a read at one root, a scan ends after this much.
const PAGE_BYTES: usize = 1 << 20;
const ONLY_PLAIN: &str =
    "only a plain partition has `watch`, a leader and seqs by date: a group's feed is `follow`";

/// See the [`Client`] method of the same name.
#[expect(missing_docs, reason = "the methods have them")]
pub enum Request {
    /// It has no order with those whose callers still wait.
    Commit(Commit),
    /// The end of one try of a transaction: its commit, how many of that one's first conditions guard its
    /// reads, and the time since the first try. Nothing is added, so the same commit settles an *unknown* one.
    /// If its body has failed, send only those, and let that failure stand unless told to go again.
    Conclude(Commit, usize, Duration),
    Erase,
    Query(Query),
    /// A date in microseconds, and the time by the caller's clock, which a program may have replaced.
    SeqAt(u64, SystemTime),
    SeqOlderThan(Duration),
    Identity(Bytes, u64),
    Leader,
    Partitions,
    /// The feed's next changes.
    Next(Feed),
}

/// A read of keys.
#[derive(Clone)]
#[expect(missing_docs, reason = "the methods have them")]
pub enum Query {
    Get(ShardId, Bytes),
    Scan(Scan),
    Read(Vec<Read>),
    /// The next page of [`Client::entries`].
    Entries(Scan),
    /// That of [`Client::groups`], or in a group of its lanes: a prefix, and a cursor that begins empty.
    Names(Bytes, Bytes),
}

/// The reply to each [`Request`].
#[expect(missing_docs, reason = "their types have them")]
pub enum Reply {
    /// With the keys that were appended.
    Receipt(Receipt, Option<Vec<Vec<u8>>>),
    /// Run the transaction again after this pause.
    Again(Duration),
    /// If more follow, the scan's new `start`, `end` and `limit` are those of this one.
    Entries(Vec<Item>, Option<Scan>),
    /// If more may follow, with their cursor.
    Names(Vec<Bytes>, Option<Bytes>),
    Updates(Updates),
    Value(Option<Versioned>),
    Page(Page),
    Reads(Reads),
    Seq(Seq),
    Identity(Box<Identity>),
    Leader(Leader),
    Partitions(Vec<u32>),
    Changes((Vec<Change>, Cursor)),
    Events {
        events: Vec<Event>,
        cursor: String,
        has_caught_up: bool,
    },
}

/// A change feed. Its stream ends when its last clone is dropped.
#[derive(Clone)]
pub struct Feed(Arc<Unforked<Mutex<AnyWatch>>>);

enum AnyWatch {
    Plain(Box<Watch>),
    Groups(Box<GroupWatch>),
    Mirror(Box<Mirror>),
}

impl Hosted {
    /// Starts `request`, whose shards `places` has numbered. `done` gets its reply exactly once.
    pub fn send(
        &self,
        places: Places,
        request: Request,
        done: impl FnOnce(Result<Reply, Fault>) + Send + 'static,
    ) -> Pending {
        let (client, group) = match places.finish() {
            Ok(group) => (self.client().clone(), group),
            Err(fault) => return self.run(None, async { Ok(()) }, |_| done(Err(fault))),
        };
        let whose = group.as_ref().map(|it| Group::new(it.name.clone()));
        match (request, group) {
            (Request::Commit(commit), group) => self.save((commit, group), None, done),
            (Request::Conclude(commit, reads, spent), group) => {
                let referee = Referee::new(&client, &commit, reads, spent);
                self.save((commit, group), Some(referee), done)
            }
            (Request::Erase, Some(group)) => {
                self.erase(group, |it| done(it.map(|it| Reply::Receipt(it, Some(Vec::new())))))
            }
            (Request::Erase, None) => self.run(
                whose,
                async { Err(Error::Invalid("only a group can be erased".into())) },
                done,
            ),
            (Request::Query(query), group) => {
                self.read(whose, move |client| ask(client, group.clone(), query.clone()), done)
            }
            (Request::SeqOlderThan(age), None) => self.run(
                whose,
                async move { client.seq_older_than(age).await.map(Reply::Seq) },
                done,
            ),
            (Request::SeqOlderThan(age), Some(group)) => {
                let group = client.group(group);
                self.run(
                    whose,
                    async move { group.seq_older_than(age).await.map(Reply::Seq) },
                    done,
                )
            }
            (Request::Identity(name, number), group) => {
                let identity = async move {
                    match group {
                        Some(group) => client.group(group).identity(name, number).await,
                        None => client.identity(name, number).await,
                    }
                };
                self.run(whose, identity.map_ok(|id| Reply::Identity(id.into())), done)
            }
            (Request::Partitions, _) => {
                self.run(whose, partitions(client).map_ok(Reply::Partitions), done)
            }
            (Request::Next(feed), group) => self.run(whose, feed.next(group.is_some()), done),
            (_, Some(_)) => self.run(whose, async { Err(Error::Invalid(ONLY_PLAIN.into())) }, done),
            (Request::SeqAt(micros, now), None) => {
                let system = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
                let then = system();
                let clock = move || now + system() - then;
                self.run(
                    whose,
                    async move { client.seq_at_by(micros, clock).await.map(Reply::Seq) },
                    done,
                )
            }
            (Request::Leader, None) => {
                self.run(whose, async move { client.leader().await.map(Reply::Leader) }, done)
            }
        }
    }

    fn save(
        &self,
        (commit, group): (Commit, Option<Group>),
        referee: Option<Referee>,
        done: impl FnOnce(Result<Reply, Fault>) + Send + 'static,
    ) -> Pending {
        let appends = commit.appends();
        self.commit(group.into_iter().fold(commit, Commit::in_group), move |outcome| {
            done(match outcome {
                Ok(receipt) => Ok(Reply::Receipt(receipt, appends.keys(&receipt))),
                Err(mut unsaved) => {
                    let pause = referee.as_ref().and_then(|it| it.pause_after(&unsaved.error));
                    unsaved.error =
                        referee.iter().fold(unsaved.error, |error, it| it.verdict(error));
                    pause.map(Reply::Again).ok_or_else(|| unsaved.into())
                }
            })
        })
    }

    /// A feed of `selection`, after the cursor that `after` spells.
    pub fn watch(&self, after: &str, selection: Selection) -> Result<Feed, Fault> {
        let why = || format!("{after:?} is no cursor: give a seq such as 0, or one from a feed");
        let after = after.parse().map_err(|_| Fault::Invalid(why()))?;
        Ok(Feed::new(AnyWatch::Plain(self.client().watch_keys(after, selection).into())))
    }

    /// See [`Client::watch_groups`].
    pub fn follow(&self, of: Followed, after: Option<&str>, snapshot: bool) -> Result<Feed, Fault> {
        let (group, after) = start_of(of, after)?;
        Ok(Feed::new(AnyWatch::Groups(self.client().watch_groups(group, after, snapshot)?.into())))
    }

    /// See [`Client::mirror`].
    pub fn mirror(&self, of: Followed, after: Option<&str>) -> Result<Feed, Fault> {
        let (group, after) = start_of(of, after)?;
        Ok(Feed::new(AnyWatch::Mirror(self.client().mirror(group, after)?.into())))
    }
}

/// A group's name and some of its lanes, or neither.
type Followed = (Option<Bytes>, Vec<Bytes>);

fn start_of(
    (name, lanes): Followed,
    after: Option<&str>,
) -> Result<(Option<Group>, Option<PoolCursor>)> {
    if name.is_none() && !lanes.is_empty() {
        return Err(Error::Invalid("only one group's feed takes lanes".into()));
    }
    Ok((name.map(|name| Group { lanes, ..Group::new(name) }), after.map(str::parse).transpose()?))
}

impl Feed {
    fn new(watch: AnyWatch) -> Self {
        Self(Arc::new(Unforked::new(Mutex::new(watch))))
    }

    async fn next(self, is_of_group: bool) -> Result<Reply> {
        match &mut *self.0.get().lock().await {
            AnyWatch::Plain(_) if is_of_group => Err(Error::Invalid(ONLY_PLAIN.into())),
            AnyWatch::Plain(watch) => watch.next().await.map(Reply::Changes),
            AnyWatch::Mirror(mirror) => mirror.next().await.map(Reply::Updates),
            AnyWatch::Groups(watch) => {
                let (events, cursor) = (watch.next().await?, watch.cursor().to_string());
                Ok(Reply::Events { events, cursor, has_caught_up: watch.has_caught_up() })
            }
        }
    }
}

/// Each read's task holds this, and is copied several times as it starts. So what is large and rare is boxed.
async fn ask(client: Client, group: Option<Group>, query: Query) -> Result<Reply> {
    let paged = |read| match read {
        Read::Scan(scan) => Read::Scan(Scan { max_bytes: PAGE_BYTES, ..scan }),
        get => get,
    };
    let paged = |reads: Vec<Read>| reads.into_iter().map(paged).collect();
    Ok(match (query, group.map(|group| client.group(group))) {
        (Query::Get(shard, key), None) => Reply::Value(client.get(shard, key).await?),
        (Query::Get(lane, key), Some(group)) => Reply::Value(group.get(lane, key).await?),
        (Query::Scan(scan), None) => Reply::Page(client.scan(scan).await?),
        (Query::Scan(scan), Some(group)) => Reply::Page(group.scan(scan).await?),
        (Query::Read(reads), None) => Reply::Reads(client.read(paged(reads)).await?),
        (Query::Read(reads), Some(group)) => Reply::Reads(group.read(paged(reads)).await?),
        (Query::Entries(scan), group) => {
            let (entries, rest) = match group {
                Some(group) => entries::page(scan, |reads| group.read(reads)).await?,
                None => entries::page(scan, |reads| client.read(reads)).await?,
            };
            Reply::Entries(entries, rest)
        }
        (Query::Names(prefix, cursor), group) => {
            let (names, cursor) = match group {
                Some(group) => Box::pin(group.page_of_lanes(prefix, cursor)).await?,
                None => Box::pin(client.page_of_groups(prefix, cursor)).await?,
            };
            Reply::Names(names, cursor)
        }
    })
}

async fn partitions(client: Client) -> Result<Vec<u32>> {
    let numbers = Vec::from_iter(client.map().await?.partitions.iter().map(|it| it.id));
    // A lone node's map is empty.
    Ok(if numbers.is_empty() { vec![0] } else { numbers })
}

#[tokio::test]
async fn a_reads_task_is_small() {
    let client = Client::new(["127.0.0.1:1"], <_>::default()).unwrap();
    let bytes = size_of_val(&ask(client, None, Query::Read(Vec::new())));
    assert!(bytes <= 2 << 10, "{bytes}");
}
