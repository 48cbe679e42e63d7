//! A feed of the pool or of one group. [`shardroot_groups::feed`] has the rules, and this asks the nodes.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use shardroot_groups::Positions;
use shardroot_groups::feed::{
    Answer, Deed, Event, Feed, Note, Passed, PoolCursor, Question, Seal, Source, Waypoint,
};
use shardroot_groups::records::Site;
use shardroot_wire::pb::feeds_client::FeedsClient;
use shardroot_wire::pb::sight::Outcome;
use shardroot_wire::{ChangeStream, STREAM_WINDOW, parse_all, parse_site, pb, repeated};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use tonic::transport::Channel;

use crate::feed_lines::SnapshotTurns;
use crate::fleet::ASK_TIMEOUT;
use crate::route::{Backoff, Failure, Node, Route};
use crate::{Client, Cursor, Error, Group, Result, Seq, Watch};

/// How long a feed with no events takes to say so.
const HEARTBEAT: Duration = Duration::from_millis(250);
/// The pause before all partitions are asked again for positions that none had.
const SEARCH_PAUSE: Duration = Duration::from_millis(250);
/// The most dumps at once. Each pins files until the consumer has read it.
const DUMPS: usize = 4;
/// What a dump holds besides its chunks' bytes: all that a node may send ahead, and the parsed entries.
const SNAPSHOT_BYTES: usize = STREAM_WINDOW as usize + (512 << 10);
/// The most intervals of positions in a request. Each takes 26 bytes, and a node takes 256 KiB.
const INTERVALS: usize = 4096;
/// How long a move's target may keep a feed waiting, before the source is asked too.
const SEAL_PATIENCE: Duration = Duration::from_secs(1);

/// The commits of every group, or of one. It never ends, and goes on through moves and failovers.
pub struct GroupWatch {
    feed: Feed<Nodes>,
    nodes: Nodes,
    /// It began with no cursor, so all that it follows is of its client's cluster.
    is_new: bool,
}

#[derive(Clone)]
struct Nodes {
    client: Client,
    group: Option<Group>,
    /// See [`PoolCursor::cluster`].
    cluster: Arc<AtomicU64>,
    /// It has each answer's before the feed has that answer.
    passed: Arc<Mutex<Passed>>,
    dumps: Arc<Semaphore>,
}

type Answers = BoxStream<'static, Result<Answer>>;

impl Client {
    /// Follows the lanes that `group` lists, all of its lanes if it lists none, or with no group the
    /// whole pool. It starts `after` a cursor of such a feed. With none, it starts during the first
    /// [`next`](GroupWatch::next), and with `snapshot` it gives each group's keys before its commits.
    pub fn watch_groups(
        &self,
        group: Option<Group>,
        after: Option<PoolCursor>,
        snapshot: bool,
    ) -> Result<GroupWatch> {
        let is_new = after.is_none();
        let cursor = PoolCursor::new(group.as_ref(), after, snapshot)?;
        let (cluster, dumps) = (Arc::new(cursor.cluster().into()), Semaphore::new(DUMPS).into());
        let passed = Arc::new(cursor.passed().clone().into());
        let nodes = Nodes { client: self.clone(), group, cluster, passed, dumps };
        Ok(GroupWatch { feed: Feed::new(nodes.clone(), cursor), nodes, is_new })
    }
}

impl GroupWatch {
    /// The next events. While there are none, it gives an empty list a few times a second. After an
    /// error or a cancellation, calling again goes on from the same place. A partition that is down
    /// gives an error at each timeout, and holds up no other once the feed has started. It gives
    /// none during another's dump, which a consumer that resumed from the cursor would never finish.
    pub async fn next(&mut self) -> Result<Vec<Event>> {
        let (called, had_caught_up) = (Instant::now(), self.has_caught_up());
        let mut due = called + HEARTBEAT;
        loop {
            if let Ok(events) = timeout_at(due, poll_fn(|it| self.feed.poll_next(it))).await {
                self.feed.set_passed(&self.nodes.passed.lock());
                if self.is_new || self.has_caught_up() {
                    let cluster = self.nodes.client.route().fleet.known.nonce();
                    self.feed.set_cluster(cluster);
                    self.nodes.cluster.store(cluster, Relaxed);
                }
                let events = match events {
                    Err(Error::Unavailable(_)) if self.feed.is_dumping() => Vec::new(),
                    events => events?,
                };
                if !events.is_empty() || self.has_caught_up() != had_caught_up {
                    return Ok(events);
                }
            }
            if Instant::now() < due {
                continue;
            }
            if self.cursor().has_begun() {
                return Ok(Vec::new());
            }
            let timeout = self.nodes.client.route().fleet.config.timeout;
            if called.elapsed() >= timeout {
                let is_crowded = self.nodes.shared_turns().is_some_and(SnapshotTurns::are_short);
                if is_crowded && self.cursor().awaits_snapshot() {
                    let why = format!("overloaded: its snapshot had no turn in {timeout:?}");
                    return Err(Error::Overloaded(why));
                }
                let positions = self.cursor().unplaced();
                return Err(Error::Unavailable(format!(
                    "no partition served {positions} in {timeout:?}: see `shardroot ranges`"
                )));
            }
            due += HEARTBEAT;
        }
    }

    /// Where to resume after the events that it has given.
    pub fn cursor(&self) -> &PoolCursor {
        self.feed.cursor()
    }

    /// Whether it has given any snapshot, and all that was saved before the first [`next`](Self::next).
    pub fn has_caught_up(&self) -> bool {
        self.feed.has_caught_up()
    }
}

impl Source for Nodes {
    type Error = Error;
    type Answers = Answers;

    /// Each question has a task, so that its timeouts do not run out while the consumer is busy.
    fn ask(&self, question: Question) -> Answers {
        let (sender, mut receiver) = mpsc::channel(1);
        let mut answers = self.clone().answer(question).try_flatten_stream().boxed();
        let task = AbortOnDropHandle::new(self.client.route().fleet.runtime.spawn(async move {
            while let Ok(place) = sender.reserve().await {
                let answer = answers.next().await;
                let is_last = !matches!(answer, Some(Ok(_)));
                place.send(answer);
                if is_last {
                    break;
                }
            }
        }));
        let next = move |context: &mut std::task::Context<'_>| {
            let _runs = &task;
            receiver.poll_recv(context).map(|it| it.unwrap_or(Some(Err(Error::stopped()))))
        };
        stream::poll_fn(next).boxed()
    }
}

impl Nodes {
    async fn answer(self, question: Question) -> Result<Answers> {
        let only = match question {
            Question::Partitions { again } => Answer::Partitions(self.partitions(again).await?),
            Question::Find { partition, positions, dumps } => {
                let asked = self.request(&at_least(&positions));
                let (route, sight) = match self.look(partition, asked).await {
                    Err(error) if error == Error::retired() => return Ok(stream::empty().boxed()),
                    found => found?,
                };
                let deeds: Vec<Deed> = parse_all(sight.deeds.clone())?;
                let served = Positions::from_iter(deeds.iter().map(|it| &it.positions));
                // The feed asks again for what a dump leaves out.
                let own = at_most(&served.common(&positions));
                if dumps && !own.is_empty() {
                    return self.dump_in_turn(&route, &own).await;
                }
                self.deeds(partition, sight)?
            }
            Question::Follow { site, after, copy } => return self.follow(site, after, copy).await,
            Question::Outcome { site, id, seal } => self.outcome(site, id, seal).await?,
        };
        Ok(stream::iter([Ok(only)]).boxed())
    }

    async fn partitions(&self, again: bool) -> Result<Vec<u32>> {
        if again {
            sleep(SEARCH_PAUSE).await;
            // The positions may only be waiting for their turn. A group has no others to look for.
            drop(
                self.dumps.acquire_many(if self.group.is_some() { DUMPS as u32 } else { 1 }).await,
            );
        } else if let Some(group) = &self.group {
            match self.client.group(group.clone()).locate().await {
                // A feed outlives a recovery, as the rest of a client does not.
                Err(Error::Failed(_)) => {}
                found => return Ok(vec![found?.partition]),
            }
        } else if !self.client.is_given_a_pool().await.unwrap_or(true) {
            // Any group's route will show whether there is a pool.
            let found = self.client.group(Group::new("-")).locate().await;
            found.err().filter(|it| matches!(it, Error::Invalid(_))).map_or(Ok(()), Err)?;
        }
        Ok(self.client.map().await?.partitions.iter().map(|it| it.id).collect())
    }

    fn shared_turns(&self) -> Option<&SnapshotTurns> {
        self.client.route().fleet.feed_lines.snapshots.get()
    }

    /// A partition that has fallen silent while it waited gives its turns to the next. It keeps only its
    /// place among its own dumps, and takes room only once it has answered.
    async fn dump_in_turn(&self, route: &Arc<Route>, positions: &Positions) -> Result<Answers> {
        let take = async |among: Option<Arc<Semaphore>>| {
            Some(among?.acquire_owned().await.expect("it is never closed"))
        };
        let (own, all) =
            (|| Some(self.dumps.clone()), || self.shared_turns().map(|it| it.all.clone()));
        // A group's feed looks no further while it holds one of its own.
        let first = take(own().filter(|_| self.group.is_some())).await;
        let place = take(self.shared_turns().map(|it| it.of(route.partition))).await;
        let first = if first.is_some() { first } else { take(own()).await };
        let (turns, mut opening) = ([first, take(all()).await], pin!(self.dump(route, positions)));
        let (answers, turns) = match timeout(ASK_TIMEOUT, &mut opening).await {
            Ok(answers) => (answers?, turns),
            Err(_) => {
                drop(turns);
                (opening.await?, [take(own()).await, take(all()).await])
            }
        };
        let held = (turns, place, route.fleet.feed_lines.count(SNAPSHOT_BYTES)?);
        Ok(answers
            .inspect(move |_| {
                let _held = &held;
            })
            .boxed())
    }

    async fn dump(&self, route: &Arc<Route>, positions: &Positions) -> Result<Answers> {
        let open = |node: Node| async move {
            let request = pb::LookRequest { header: route.header(), ..self.request(positions) };
            let mut chunks = ChangeStream::snapshot(node.line.channel.clone(), &request).await?;
            let count = |bytes| route.fleet.feed_lines.count(bytes).map_err(Failure::from);
            let first = chunks.next(count).await?.and_then(|first| first.sight);
            Ok((first.ok_or(Error::Unavailable("the snapshot ended".into()))?, chunks))
        };
        // It is large, and an unoptimized build copies it onto the stack at each level.
        let opening = Box::pin(route.stream(true, open));
        let (opened, turn) = route.fleet.snapshots.open(route.partition, opening).await;
        let (sight, chunks) = opened?;
        let first = self.deeds(route.partition, sight);
        if let Ok(Answer::Deeds { seq, deeds, .. }) = &first {
            route.seen.saw(*seq);
            let positions = deeds.iter().map(|it| it.positions.clone());
            self.client.router().note_fed(route.partition, positions);
        }
        let rest =
            stream::try_unfold((chunks, route.clone(), turn), async |(mut chunks, route, held)| {
                let answer = match chunks.next(|bytes| route.fleet.feed_lines.count(bytes)).await? {
                    None => return Ok(None),
                    Some(pb::SnapshotChunk { last: true, .. }) => Answer::Dumped,
                    Some(chunk) => Answer::Entries(repeated(chunk.lanes)),
                };
                Ok(Some((answer, (chunks, route, held))))
            });
        // The feed starts a dump again if that ends early.
        let rest =
            rest.take_while(|it| std::future::ready(!matches!(it, Err(Error::Unavailable(_)))));
        Ok(stream::iter([first]).chain(rest).boxed())
    }

    async fn follow(self, site: Site, after: Seq, copy: u32) -> Result<Answers> {
        let Some((route, sight)) = self.look_at(site, None).await? else {
            return Ok(stream::iter([Ok(Answer::Recovered)]).boxed());
        };
        let (from, head) =
            (Cursor::at(site.origin, after), parse_site(site.partition, &sight.cursor)?.1);
        from.check_reached(head)?;
        // Each stream is then of a store that has passed this sight, and so has every leg's place.
        route.seen.reach(sight.reached);
        let asked = pb::PoolFeed { group: self.group.clone().map(Into::into), copy };
        let watch = Watch::of_pool(route, from, asked);
        let rest = stream::try_unfold(
            (self, watch, waypoint(&sight)),
            move |(nodes, mut watch, mut last)| async move {
                let answer = match watch
                    .next_with(|batch| -> Result<Vec<Note>, _> { parse_all(batch.notes) })
                    .await
                {
                    Ok((notes, Cursor { seq, line, .. })) => {
                        if seq > last.0 && line != 0 {
                            nodes.passed.lock().note(site, (seq, line), &[last]);
                            last = (seq, line);
                        }
                        nodes
                            .client
                            .router()
                            .note_fed(site.partition, notes.iter().filter_map(changed_by));
                        Answer::Notes { notes, reached: seq }
                    }
                    Err(error @ Error::Unavailable(_)) => return Err(error),
                    Err(error) => match nodes.look_at(site, None).await? {
                        Some(_) => return Err(of_partition(error, site.partition)),
                        None => Answer::Recovered,
                    },
                };
                Ok(Some((answer, (nodes, watch, last))))
            },
        );
        Ok(stream::iter([Ok(Answer::Head(head))]).chain(rest).boxed())
    }

    /// Only the target can say that a move was taken, but the source's history shows a cancellation too.
    async fn outcome(&self, target: Site, id: u64, seal: Seal) -> Result<Answer> {
        let thaw = async {
            sleep(SEAL_PATIENCE).await;
            self.finds_thaw(seal, true).await
        };
        let told = tokio::select! {
            told = self.outcome_at(target, id) => told,
            Ok(true) = thaw => return Ok(Answer::Cancelled),
        };
        let is_forgotten = matches!(told, Ok(Answer::Recovered) | Err(Error::TooOld(_)));
        if is_forgotten && timeout(ASK_TIMEOUT, self.finds_thaw(seal, false)).await == Ok(Ok(true))
        {
            return Ok(Answer::Cancelled);
        }
        told
    }

    /// Whether the source has thawed `seal`. If it `waits`, it reads on past the source's present.
    async fn finds_thaw(&self, seal: Seal, waits: bool) -> Result<bool> {
        // Any group's stream has the steps of its copy, and little else.
        let name = self.group.as_ref().map_or("-".into(), |it| it.name.clone());
        let nodes = Self { group: Some(Group::new(name)), ..self.clone() };
        let (mut answers, mut head) = (nodes.follow(seal.site, seal.seq, seal.copy).await?, 0);
        while let Some(answer) = answers.try_next().await? {
            match answer {
                Answer::Head(seq) => head = seq,
                Answer::Notes { notes, .. } if notes.iter().any(|it| seal.is_thawed_by(it)) => {
                    return Ok(true);
                }
                Answer::Notes { reached, .. } if waits || reached < head => {}
                _ => break,
            }
        }
        Ok(false)
    }

    async fn outcome_at(&self, site: Site, id: u64) -> Result<Answer> {
        let mut pause = Backoff::default();
        loop {
            return Ok(match self.look_at(site, Some(id)).await?.map(|it| it.1.outcome) {
                Some(Some(Outcome::Taken(it))) => {
                    Answer::Taken { tenure: it.tenure, copy: it.copy }
                }
                Some(Some(Outcome::Cancelled(true))) => Answer::Cancelled,
                Some(Some(Outcome::Cancelled(false))) | None => Answer::Recovered,
                Some(None) => {
                    pause.wait().await;
                    continue;
                }
            });
        }
    }

    /// As [`look`](Self::look), unless the epoch of `site` has ended. It fails after a rollback.
    async fn look_at(
        &self,
        site: Site,
        id: Option<u64>,
    ) -> Result<Option<(Arc<Route>, pb::Sight)>> {
        let vouched = self.passed.lock().of(site);
        let text =
            |&(seq, line): &Waypoint| Cursor { line, ..Cursor::at(site.origin, seq) }.to_string();
        let passed = vouched.iter().map(text).collect();
        let request = pb::LookRequest { r#move: id, passed, ..self.request(&Positions::default()) };
        let (route, sight) = match self.look(site.partition, request).await {
            Err(error) if error == Error::retired() => {
                let why = "too_old: it has been retired; start again with a snapshot";
                return Err(of_partition(Error::TooOld(why.into()), site.partition));
            }
            found => found?,
        };
        let found = parse_site(site.partition, &sight.cursor)?.0;
        // In the cursor's own cluster, another store is a partition that was recreated empty.
        let cluster = self.cluster.load(Relaxed);
        let is_home = cluster != 0 && cluster == route.fleet.known.nonce();
        if found.origin.id != site.origin.id && !is_home {
            return Err(Error::Invalid(format!(
                "the cursor is of another store than partition {} has: check the address, or start \
                 again with a snapshot",
                site.partition
            )));
        }
        if found != site {
            return Ok(None);
        }
        self.passed.lock().note(site, waypoint(&sight), &vouched);
        Ok(Some((route, sight)))
    }

    /// Asks `partition` in its present epoch, and gives the route to that.
    async fn look(
        &self,
        partition: u32,
        request: pb::LookRequest,
    ) -> Result<(Arc<Route>, pb::Sight)> {
        let request = &request;
        let ask = |route: Arc<Route>| async move {
            let by = &route;
            let call = |node| async move {
                let request = pb::LookRequest { header: by.header(), ..request.clone() };
                Ok(rpc(&node).look(request).await?.into_inner())
            };
            let sight = route.retry_in_crowd(true, Ok, call).await?;
            Ok((route, sight))
        };
        let known = self.client.partition(partition).route().clone();
        match ask(known.clone()).await {
            Err(Error::Failed(_)) => ask(known.anew()).await,
            answer => answer,
        }
    }

    /// It has no header yet.
    fn request(&self, positions: &Positions) -> pb::LookRequest {
        let group = self.group.clone().map(Into::into);
        pb::LookRequest { group, positions: positions.to_string(), ..<_>::default() }
    }

    fn deeds(&self, partition: u32, sight: pb::Sight) -> Result<Answer> {
        let (site, seq) = parse_site(partition, &sight.cursor)?;
        if !sight.deeds.is_empty() {
            self.passed.lock().note(site, waypoint(&sight), &[]);
        }
        Ok(Answer::Deeds { site, seq, deeds: parse_all(sight.deeds)? })
    }
}

/// All of `positions`, and others if a request could not hold just those.
fn at_least(positions: &Positions) -> Positions {
    match positions.intervals().nth(INTERVALS) {
        Some(_) => Positions::from_iter([positions.hull()]),
        None => positions.clone(),
    }
}

/// As many of `positions` as a request can hold.
fn at_most(positions: &Positions) -> Positions {
    positions.intervals().take(INTERVALS).collect()
}

fn changed_by(note: &Note) -> Option<Positions> {
    match note {
        Note::Commit { position, .. } => Some((*position).into()),
        Note::Expiry { positions, .. } => Some(positions.clone()),
        _ => None,
    }
}

fn waypoint(sight: &pb::Sight) -> Waypoint {
    sight.reached.map_or((0, 0), |it| (it.seq, it.line))
}

fn of_partition(error: Error, partition: u32) -> Error {
    match error {
        Error::TooOld(why) => Error::TooOld(format!("{why} (partition {partition})")),
        error => error,
    }
}

fn rpc(node: &Node) -> FeedsClient<Channel> {
    FeedsClient::new(node.line.channel.clone()).max_decoding_message_size(usize::MAX)
}

#[test]
fn a_request_holds_positions_however_scattered() {
    let all = Positions::from_iter((0..20_000).map(|it| 2 * it..2 * it + 1));
    let [more, fewer] = [at_least(&all), at_most(&all)];
    assert!(more.covers(&all) && all.covers(&fewer) && !fewer.is_empty());
    assert!([more, fewer].iter().all(|it| it.to_string().len() < 128 << 10));
}
