//! Copies a range to its target, seals it at its source, and takes it over.
//!
//! Every commit saves how far it has come, and depends on the last. So a mover may stop anywhere, and
//! of two that run at once only one goes on.

mod numbers;
mod route;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{OptionFuture, join, join3};
use shardroot_types::timers::index::{self, Class, Hint};
use shardroot_types::{
    Answer, COPIED, Change, Commit, DEEDS_SHARD, Item, Op, Page, Read, Scan, Seq, ShardId,
};

use self::route::Route;
use crate::chase::{BEARABLE, Chase, MOST_GROWTH};
use crate::edits::Edits;
use crate::fleet::{Ask, Carry, Digest, MANY_OPS, Reply, reply};
use crate::keys::Copy;
use crate::legal::LegalHolds;
use crate::records::{
    Move, Pace, Part, Pass, Place, Progress, Saved, Stage, State, Survey, Taken, ages_key,
};
use crate::{Fault, Fleet, Pool, Positions, Result, post, timers};

/// A page, and so a commit, has what the rate allows in 1/64 s, within these. Other groups' commits
/// wait behind it.
const PAGE_BYTES: [u64; 2] = [4 << 10, 256 << 10];
const PAGES_A_SECOND: u64 = 64;
/// A pass takes one page for each commit at the target, and must later cross all that callers add meanwhile.
/// So where even an empty commit takes some multiple of this, a page is that many times as large.
const SLOW_COMMIT: Duration = Duration::from_millis(64);
const MOST_STRETCH: usize = 8;
/// A commit has all the changes that wait, up to this. Callers share their syncs, so a mover that took one
/// for each page could not keep up with a load that its target can bear.
const COMMIT_BYTES: usize = 4 << 20;
/// A page has no more keys than if each took this much.
const KEY_BYTES: usize = 128;
/// The source is sealed once a round of following it takes no longer.
const CLOSE: Duration = Duration::from_millis(20);
/// Or once so many rounds in a row were light, since the way there is then just slow. Or once a heavy
/// round has gained nothing on the last, since only the seal can then stop the callers.
const LIGHT_ROUNDS: u32 = 10;
/// Rounds may also gain in size and in time by turns, for ever. So after this many that were not both smaller
/// and quicker than the last, one more such counts as having gained nothing.
const MIXED_ROUNDS: u32 = 4;
/// The most pages that a light round saves.
const LIGHT_PAGES: u64 = 2;
/// Callers wait for the changes that are left, so in each case those must be [`BEARABLE`]. Nor may they fill
/// more pages than this, since they are fetched to be measured.
const MOST_LEFT: f64 = 64.0;
/// The second pass only reads, so it may go this much faster.
const CHECK_SPEED: usize = 8;
/// A mover that has been held up makes up for this much at most.
const CREDIT: Duration = Duration::from_millis(100);
/// How often it asks whether either end is strained. While one is, it takes only a page in that time,
/// and so keeps up with the feed.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A pass with nothing to write saves its place this often, so that an operator sees it get on.
const SAVE_EVERY: Duration = Duration::from_millis(500);
/// About what an operation and a commit add to the log, beyond keys and values.
const FRAMING: [usize; 2] = [32, 4096];

struct Mover<'a, F> {
    pool: &'a Pool<F>,
    target: &'a Survey,
    part: &'a Saved<Part>,
    booked: &'a Move,
    route: Route,
    /// What will hold once `draft` is saved, and the version of what was saved last.
    progress: Saved<Progress>,
    draft: Vec<Op>,
    draft_bytes: usize,
    /// Changes that were fetched, and have yet to be applied. There are no others up to `fetched`.
    backlog: VecDeque<Change>,
    fetched: Seq,
    /// The bytes of those fetched since the last page was asked for.
    growth: usize,
    /// What it has saved, in the largest pages. A commit counts for one at least.
    pages: u64,
    chase: Chase,
    saved_at: Duration,
    /// The time that its quickest commit took, and whether it has made an empty one to learn that.
    quickest: (Option<Duration>, bool),
    /// Whether the new copy is [indexed](index), and the flags that this mover has drafted.
    is_indexed: bool,
    flagged: BTreeSet<(ShardId, Class)>,
    /// Whether it has an index of outboxes.
    is_listed: bool,
}

/// Some of the source's changes, and the `seq` up to which there are no others.
type Changes = (Vec<Change>, Seq);

/// What the source gave at `root`, and the changes that it had next.
struct Sheet {
    found: Found,
    root: Seq,
    changes: Changes,
    /// The pass after it.
    next: Pass,
}

enum Found {
    Entries(Vec<Item>),
    /// The sum of a span, and its bytes that count toward the rate.
    Sum(Scan, u128, usize),
}

impl<F: Fleet> Pool<F> {
    /// Reads what `pass` needs next. Keys are copied shard by shard, and compared across all shards.
    /// The feed has brought, or will bring, every version after `followed`.
    async fn sheet(
        &self,
        booked: &Move,
        pass: Pass,
        followed: Seq,
        after: Seq,
        (size, growth): (usize, usize),
    ) -> Result<Option<Sheet>> {
        let (Move { source, from, positions, .. }, is_copying) =
            (booked, matches!(pass, Pass::Copy(_)));
        let (Pass::Copy(Place { shard, key }) | Pass::Check(Place { shard, key })) = pass else {
            return Ok(None);
        };
        let spans = positions.intervals().map(|it| from.span(from.first_shard + shard, it));
        let mut spans = Vec::from_iter(spans.filter(|it| it.end.as_ref() > Some(&key))).into_iter();
        let span = spans.next().expect("a cursor lies before the end of its span");
        let span = Scan { start: span.start.clone().max(key), ..span };
        let (found, root, cursor) = if is_copying {
            let reads = vec![Read::Scan(sized(span, size + growth))];
            let (_, mut reads) = self.read(source.partition, Some(source.origin), reads).await?;
            let page = reply!(reads.answers.pop(), Some(Answer::Page(page)) => page);
            let page = unfollowed(page, followed, size);
            (Found::Entries(page.entries), reads.head.seq, page.cursor)
        } else {
            let budget = Some((size * CHECK_SPEED / 2).min(COMMIT_BYTES) + growth);
            let ask = Ask::Digest { copy: *from, span: span.clone(), budget };
            let Digest { root, sum, bytes, cursor } =
                reply!(self.ask(*source, ask).await?, Reply::Digest(it) => it);
            (
                Found::Sum(
                    Scan { end: cursor.clone().or(span.end), ..span },
                    sum,
                    bytes.saturating_sub(growth),
                ),
                root,
                cursor,
            )
        };
        let next = match cursor.or(spans.next().map(|span| span.start)) {
            Some(key) if is_copying => Pass::Copy(Place { shard, key }),
            Some(key) => Pass::Check(Place { shard, key }),
            None if !is_copying => Pass::Follow,
            None if shard + 1 == from.shards => Pass::Check(Place::default()),
            None => Pass::Copy(Place { shard: shard + 1, key: Bytes::new() }),
        };
        let changes =
            if root > after { self.changes(booked, after).await? } else { (Vec::new(), after) };
        Ok(Some(Sheet { found, root, changes, next }))
    }

    async fn changes(&self, booked: &Move, after: Seq) -> Result<Changes> {
        let ask = Ask::Changes { after, copy: booked.from, positions: booked.positions.clone() };
        let reply = self.ask(booked.source, ask).await?;
        Ok(reply!(reply, Reply::Changes { changes, reached } => (changes, reached)))
    }

    /// Whether either end of a move says so.
    async fn is_strained(&self, booked: &Move) -> bool {
        let [source, target] = [booked.source, booked.target].map(|it| self.ask(it, Ask::Strained));
        let replies: [_; 2] = join(source, target).await.into();
        replies.iter().any(|reply| matches!(reply, Ok(Reply::Strained(true))))
    }

    /// Carries on any move to `partition`, to its end. One that cannot succeed is cancelled. After a
    /// failure, call it again.
    pub async fn carry_on(&self, partition: u32) -> Result<()> {
        let target = self.survey(partition).await?;
        let Some((part, booked)) = target.incoming() else { return Ok(()) };
        target.check_settled()?;
        let (site, stage) = self.record(partition, Stage::key(booked.id)).await?;
        let Some(Saved { value: Stage::Copying(value), version }) =
            stage.filter(|_| site == target.site)
        else {
            return Err(Fault::Changed("the move has ended".into()));
        };
        let (fetched, progress) = (value.feed, Saved { value, version });
        let (draft, draft_bytes, backlog, pages, chase) = Default::default();
        let mut mover = Mover {
            pool: self,
            target: &target,
            part,
            booked,
            route: Route {
                from: booked.from,
                positions: booked.positions.clone(),
                to: part.value.copy,
            },
            progress,
            draft,
            draft_bytes,
            backlog,
            fetched,
            growth: 0,
            pages,
            chase,
            saved_at: self.0.now(),
            quickest: (None, false),
            is_indexed: target.indexed.contains(&part.value.copy.number),
            flagged: BTreeSet::new(),
            is_listed: target.listed.contains(&part.value.copy.number),
        };
        let ended = match mover.run().await {
            Err(Fault::Unavailable(why)) => {
                mover.check_undamaged().await.and(Err(Fault::Unavailable(why)))
            }
            ended => ended,
        };
        match ended {
            Err(fault @ (Fault::Refused(_) | Fault::Plain(_))) => {
                let commit = Commit::new().cancel(part, booked, &fault.to_string());
                self.step(&target, commit, Carry::Forget(part.value.copy.number)).await.map(drop)
            }
            ended => ended,
        }
    }
}

impl<F: Fleet> Mover<'_, F> {
    async fn run(&mut self) -> Result<()> {
        let source = self.source().await?;
        self.check_target()?;
        if self.progress.value.feed == 0 {
            (self.progress.value.feed, self.fetched) = (source.seq, source.seq);
            // No node of an earlier release is left then, so every mover will make the hints.
            if source.indexed.contains(&self.booked.from.number) {
                self.push(Op::Put {
                    shard: DEEDS_SHARD,
                    key: index::indexed(self.to().number),
                    value: Bytes::new(),
                });
                self.is_indexed = true;
            }
            if source.listed.contains(&self.booked.from.number) {
                self.push(post::list(self.to()));
                self.is_listed = true;
            }
        }
        self.numbers().await?;
        self.pages().await?;
        // Letters are let go of until the seal. The first call spares callers most of the second.
        self.pool.pass_gone(self.booked.source, self.target.site).await?;
        let (seal, holds, sealed_at) = self.seal().await?;
        self.pool.pass_gone(self.booked.source, self.target.site).await?;
        self.take((&seal, &holds), sealed_at).await
    }

    /// Refuses a target that would take no caller's commit.
    fn check_target(&self) -> Result<()> {
        let to = self.target.site.partition;
        // That begins only with an epoch, in which this mover's commits fail.
        if to != self.booked.source.partition && self.pool.0.awaits_copy(to) {
            return Err(Fault::Refused(format!(
                "a forced recovery has left partition {to} one copy, so it takes no commits: \
                 `cluster replace` a lost node first"
            )));
        }
        Ok(())
    }

    /// Ask only after a failure: a move that needs none of the damaged bytes saves its groups.
    async fn check_undamaged(&self) -> Result<()> {
        for (site, copy) in
            [(self.booked.target, self.to()), (self.booked.source, self.booked.from)]
        {
            let damaged = self.pool.damaged(site).await;
            if let Some(shard) = damaged.iter().find(|it| copy.all_shards().contains(it)) {
                return Err(Fault::Refused(format!(
                    "shard {shard} of partition {} is damaged: see `cluster status`",
                    site.partition
                )));
            }
        }
        Ok(())
    }

    /// The source, if it still has the deed that the move began with, or the move's own seal.
    async fn source(&self) -> Result<Survey> {
        let source = self.pool.survey(self.booked.source.partition).await?;
        if source.site != self.booked.source {
            return Err(Fault::Refused("its source was recovered meanwhile".into()));
        }
        if self.deed_in(&source).or(self.seal_in(&source)).is_none() {
            // A new move must not undo an operator's later one.
            let free = source.parts.iter().map(|it| &it.value).filter(|it| match &it.state {
                // Positions that have come back are in a new copy.
                _ if it.copy != self.booked.from => false,
                State::Sealed(by) => by.is_automatic,
                _ => source.serves(it),
            });
            let is_free =
                Positions::from_iter(free.map(|it| &it.positions)).covers(&self.booked.positions);
            let why = if is_free { Stage::OUTDATED } else { "another move has taken its range" };
            return Err(Fault::Refused(why.into()));
        }
        Ok(source)
    }

    fn deed_in<'s>(&self, source: &'s Survey) -> Option<&'s Saved<Part>> {
        let Move { from, tenure, positions, .. } = self.booked;
        source.deeds().find(|Saved { value, version }| {
            (value.copy, version) == (*from, tenure) && value.positions.covers(positions)
        })
    }

    fn seal_in<'s>(&self, source: &'s Survey) -> Option<&'s Saved<Part>> {
        let is_own = |state: &State| matches!(state, State::Sealed(by) if by.id == self.booked.id);
        source.parts.iter().find(|part| is_own(&part.value.state))
    }

    /// Copies all pages and then compares them, each once the feed is applied up to exactly its root.
    /// The source reads the next while the target works on the last.
    async fn pages(&mut self) -> Result<()> {
        let (pool, booked) = (self.pool, self.booked);
        let (mut due, mut next_look) = (pool.0.now(), pool.0.now() + LOOK_EVERY);
        let (pass, followed) = (self.progress.value.pass.clone(), self.fetched);
        let mut size = page_bytes(booked.pace);
        let mut ahead = pool.sheet(booked, pass, followed, self.fetched, (size, 0)).await?;
        while let Some(Sheet { found, root, changes, next }) = ahead {
            self.queue(changes);
            self.chase.begin_round(pool.0.now());
            self.follow_to(root).await?;
            let growth = std::mem::take(&mut self.growth);
            // So it gains on appends as fast as they come.
            let further = 2 * growth.min(MOST_GROWTH);
            let reading = pool.sheet(booked, next.clone(), followed, self.fetched, (size, further));
            let looking =
                OptionFuture::from((pool.0.now() >= next_look).then(|| pool.is_strained(booked)));
            let (done, read, is_strained) = join3(self.page(found, next), reading, looking).await;
            let cost = Duration::from_secs_f64(done? as f64 / booked.pace.rate.get() as f64);
            self.chase.end_page(pool.0.now(), growth)?;
            (ahead, due) = (read?, due.max(pool.0.now().saturating_sub(CREDIT)) + cost);
            match is_strained {
                Some(true) => due = due.max(pool.0.now() + LOOK_EVERY),
                Some(false) => next_look = pool.0.now() + LOOK_EVERY,
                None => {}
            }
            size = page_bytes(booked.pace) * self.stretch().await?;
            pool.0.sleep(due.saturating_sub(pool.0.now())).await;
        }
        Ok(())
    }

    /// See [`SLOW_COMMIT`]. A target whose time goes with a commit's size gets no larger pages.
    async fn stretch(&mut self) -> Result<usize> {
        let times = |(took, _): (Option<Duration>, _)| {
            (took.unwrap_or_default().div_duration_f64(SLOW_COMMIT) as usize).clamp(1, MOST_STRETCH)
        };
        if times(self.quickest) > 1 && !std::mem::replace(&mut self.quickest.1, true) {
            self.save(Carry::Nothing).await?;
        }
        Ok(times(self.quickest))
    }

    /// Gives the bytes that count toward the rate.
    async fn page(&mut self, found: Found, next: Pass) -> Result<usize> {
        let entries = match found {
            Found::Entries(entries) => entries,
            Found::Sum(span, sum, bytes) => {
                self.flush().await?;
                self.compare(span, sum).await?;
                return self.turn_to(next).await.map(|()| bytes / CHECK_SPEED);
            }
        };
        let bytes: usize = entries.iter().map(|it| it.key.len() + it.value.len()).sum();
        if self.is_listed {
            post::index::entries_for(&entries, self.to()).into_iter().for_each(|op| self.push(op));
        }
        let mut last = None;
        for Item { key, value, version } in entries {
            if let Some((shard, key)) = self.route.adopt(&key) {
                let hint = Hint::of(&key).filter(|_| self.is_indexed);
                if let Some(hint) = hint.filter(|_| std::mem::replace(&mut last, hint) != hint) {
                    self.push(Op::Put { shard, key: hint.key(), value: Bytes::new() });
                }
                self.push(Op::PutAt { shard, key, value, version });
            }
        }
        self.progress.value.bytes += bytes as u64;
        self.turn_to(next).await.map(|()| bytes)
    }

    async fn turn_to(&mut self, next: Pass) -> Result<()> {
        self.progress.value.pass = next;
        if self.pool.0.now() >= self.saved_at + SAVE_EVERY {
            return self.save(Carry::Nothing).await;
        }
        self.flush().await
    }

    /// Fails unless the target has just what the source had in `span`, which came to `sum`.
    async fn compare(&self, span: Scan, sum: u128) -> Result<()> {
        let (Move { from, target, id, .. }, to) = (self.booked, self.to());
        let own = |key: Bytes| to.key(&key[from.key(b"").len()..]);
        let span = Scan { start: own(span.start), end: span.end.map(own), ..span };
        let found = self.pool.ask(*target, Ask::Digest { copy: to, span, budget: None }).await?;
        // If another mover has gone on, this one's next commit fails, so the match is never saved.
        if reply!(found, Reply::Digest(it) => it.sum) == sum {
            return Ok(());
        }
        let stage = self.pool.stage(target.partition, *id).await?;
        if stage.is_none_or(|stage| stage.version != self.progress.version) {
            return Err(Fault::Changed("another mover has gone on".into()));
        }
        // A rival move may have taken the range, and the source dropped it.
        self.source().await?;
        Err(Fault::Refused("the copy differs from its source".into()))
    }

    /// Follows the source until little is left, and then has it stop serving. It also gives the
    /// source's holds, and the time of that, unless an earlier mover did it.
    async fn seal(&mut self) -> Result<(Saved<Part>, LegalHolds, Option<Duration>)> {
        let (mut light_rounds, mut mixed_rounds, mut last) = (0, 0, (u64::MAX, Duration::MAX));
        loop {
            self.chase.begin_round(self.pool.0.now());
            let (pages, source) = (self.pages, self.source().await?);
            if let Some(seal) = self.seal_in(&source) {
                return Ok((seal.clone(), source.legal.clone(), None));
            }
            self.follow_to(source.seq).await?;
            let carry = self.hand_over().await?;
            self.save(carry).await?;
            let (saved, took) = (self.pages - pages, self.chase.end_round(self.pool.0.now()));
            light_rounds = if saved <= LIGHT_PAGES { light_rounds + 1 } else { 0 };
            let gains = [saved < last.0, took < last.1];
            let is_mixed = light_rounds == 0 && gains.contains(&false);
            mixed_rounds += u32::from(is_mixed);
            let is_futile = is_mixed && (gains == [false; 2] || mixed_rounds > MIXED_ROUNDS);
            last = (saved, took);
            if took > CLOSE && light_rounds < LIGHT_ROUNDS && !is_futile {
                continue;
            }
            if !self.is_rest_bearable(took / saved as u32).await? {
                self.chase.put_off_seal(self.pool.0.now())?;
                continue;
            }
            let now = self.pool.0.now();
            let deed = self.deed_in(&source).expect("it has the deed or the seal");
            let (positions, state) =
                (self.booked.positions.clone(), State::Sealed(self.booked.clone()));
            let rest =
                Part { positions: deed.value.positions.without(&positions), ..deed.value.clone() };
            let value = Part { positions, state, ..deed.value.clone() };
            let commit = Commit::new().replace(deed, [rest, value.clone()]);
            let version = self.pool.step(&source, commit, Carry::Nothing).await?;
            return Ok((Saved { value, version }, source.legal, Some(now)));
        }
    }

    /// Fetches the source's changes up to now, unless they would take too long at that time for `each` page.
    async fn is_rest_bearable(&mut self, each: Duration) -> Result<bool> {
        let pages = BEARABLE.div_duration_f64(each).clamp(LIGHT_PAGES as f64, MOST_LEFT);
        let (most, last) = ((pages * PAGE_BYTES[1] as f64) as usize, self.source().await?.seq);
        self.growth = self.backlog.iter().map(weight).sum();
        while self.growth <= most && self.fetched < last {
            self.queue(self.pool.changes(self.booked, self.fetched).await?);
        }
        Ok(self.growth <= most)
    }

    /// Applies the rest of the feed, and saves the deed and the outcome with it.
    async fn take(
        &mut self,
        (seal, holds): (&Saved<Part>, &LegalHolds),
        sealed_at: Option<Duration>,
    ) -> Result<()> {
        self.chase.begin_last_round(self.pool.0.now());
        self.follow_to(seal.version).await?;
        let carry = self.hand_over().await?;
        // They count on only from the take, so they are read last.
        let ages = self.pool.ages(self.booked.source, self.booked.from).await?;
        let clock = self.pool.ask(self.booked.source, Ask::Clock(self.booked.from)).await?;
        let clock = reply!(clock, Reply::Clock(time) => time);
        // The take must pass their `seq`s, or later commits here would seem as old.
        self.progress.value.read =
            self.progress.value.read.max(ages.seq_older_than(Duration::ZERO));
        let deed =
            Part { state: State::Owned, revived: seal.value.revived, ..self.part.value.clone() };
        let taken =
            Taken { bytes: self.progress.value.bytes, copy: self.to().number, report: None };
        let commit = self.commit(&Stage::Taken(taken)).replace(self.part, [deed]);
        let commit = commit.delete(DEEDS_SHARD, Stage::numbers_key(self.booked.id));
        let mut commit = commit.record(ages_key(self.to()), &ages);
        commit.ops.extend(clock.map(|time| timers::resume(self.to(), time)));
        commit.ops.extend(holds.of(&seal.value).flat_map(|it| it.carry(self.to())));
        let tenure = self.pool.step(self.target, commit, carry).await?;

        let report = Some((tenure, sealed_at.map(|at| self.pool.0.now() - at)));
        let commit = Commit::new()
            .record(Stage::key(self.booked.id), &Stage::Taken(Taken { report, ..taken }));
        self.pool.commit(self.target.site, commit, Carry::Nothing).await.map(drop)
    }

    /// Saves what is new of the copy's clients, but for the last piece, which the next commit must carry.
    async fn hand_over(&mut self) -> Result<Carry> {
        let (from, to) = (self.booked.from.number, self.to().number);
        let ask = Ask::Clients { from, to, after: self.progress.value.clients };
        let reply = self.pool.ask(self.booked.source, ask).await?;
        let (seq, mut pieces) = reply!(reply, Reply::Clients { seq, pieces } => (seq, pieces));
        self.progress.value.read = self.progress.value.read.max(seq);
        let last = pieces.pop();
        for piece in pieces {
            self.save(Carry::Clients(piece)).await?;
        }
        self.progress.value.clients = seq;
        Ok(last.map_or(Carry::Nothing, Carry::Clients))
    }

    /// Drafts the source's changes up to `last`, and saves as many as a commit should have.
    async fn follow_to(&mut self, last: Seq) -> Result<()> {
        self.progress.value.read = self.progress.value.read.max(last);
        loop {
            while let Some(change) = self.backlog.pop_front_if(|change| change.seq <= last) {
                let seq = change.seq;
                let ops = if change.ops.len() < MANY_OPS {
                    self.route.replay(change)
                } else {
                    let route = self.route.clone();
                    self.pool.0.aside(move || route.replay(change)).await
                };
                for op in ops.into_iter().skip(self.progress.value.ops) {
                    if self.draft_bytes >= COMMIT_BYTES {
                        self.save(Carry::Nothing).await?;
                        self.chase.check(self.pool.0.now())?;
                    }
                    self.push(op);
                    self.progress.value.ops += 1;
                }
                (self.progress.value.feed, self.progress.value.ops) = (seq, 0);
            }
            if self.fetched >= last {
                self.progress.value.feed = self.progress.value.feed.max(last);
                return Ok(());
            }
            self.queue(self.pool.changes(self.booked, self.fetched).await?);
            if self.fetched < last {
                self.chase.check(self.pool.0.now())?;
            }
        }
    }

    fn queue(&mut self, (changes, reached): Changes) {
        self.growth += changes.iter().map(weight).sum::<usize>();
        self.backlog.extend(changes);
        self.fetched = reached;
    }

    fn to(&self) -> Copy {
        self.part.value.copy
    }

    fn push(&mut self, op: Op) {
        if let Op::PutAt { shard, ref key, .. } = op
            && let Some(class) = Class::of_mark(key)
            && self.flagged.insert((shard, class))
        {
            for key in [index::flag(self.to().number), class.flag(self.to().number)] {
                self.push(Op::Put { shard, key, value: Bytes::new() });
            }
        }
        self.draft_bytes += op.bytes().max(KEY_BYTES);
        self.draft.push(op);
    }

    async fn flush(&mut self) -> Result<()> {
        if self.draft.is_empty() { Ok(()) } else { self.save(Carry::Nothing).await }
    }

    async fn save(&mut self, carry: Carry) -> Result<()> {
        self.pages += (self.draft_bytes as u64).div_ceil(PAGE_BYTES[1]).max(1);
        let commit = self.commit(&Stage::Copying(self.progress.value.clone()));
        let began = self.pool.0.now();
        self.progress.version = self.pool.step(self.target, commit, carry).await?;
        self.saved_at = self.pool.0.now();
        self.quickest.0 = self.quickest.0.into_iter().chain([self.saved_at - began]).min();
        Ok(())
    }

    /// The draft, in a commit whose `seq` passes all that was read at the source.
    fn commit(&mut self, stage: &Stage) -> Commit {
        if std::mem::take(&mut self.draft_bytes) > 0 {
            let logged =
                self.draft.iter().map(|op| op.bytes() + FRAMING[0]).sum::<usize>() + FRAMING[1];
            let key = format!("{COPIED}{:016x}", self.booked.id);
            self.draft.extend(Commit::new().add(DEEDS_SHARD, key, logged as i64).ops);
        }
        let (commit, id) =
            (Commit { ops: std::mem::take(&mut self.draft), ..Commit::new() }, self.booked.id);
        let commit = commit.unchanged(Stage::key(id), Some(&self.progress));
        commit.record(Stage::key(id), stage).past(id, self.progress.value.read)
    }
}

fn weight(change: &Change) -> usize {
    change.ops.iter().map(|op| op.bytes().max(KEY_BYTES)).sum()
}

fn page_bytes(pace: Pace) -> usize {
    (pace.rate.get() / PAGES_A_SECOND).clamp(PAGE_BYTES[0], PAGE_BYTES[1]) as usize
}

pub(crate) fn paged(scan: Scan, pace: Pace) -> Scan {
    sized(scan, page_bytes(pace))
}

fn sized(scan: Scan, bytes: usize) -> Scan {
    Scan { limit: bytes / KEY_BYTES, max_bytes: bytes, ..scan }
}

/// The versions up to `followed` in `page`, as far as a scan of that `size` would have them.
fn unfollowed(mut page: Page, followed: Seq, size: usize) -> Page {
    page.entries.retain(|it| it.version <= followed);
    let mut bytes = 0;
    let is_beyond = |(at, it): (usize, &Item)| {
        bytes += it.key.len() + it.value.len();
        at > 0 && bytes.max((at + 1) * KEY_BYTES) > size
    };
    if let Some(at) = page.entries.iter().enumerate().position(is_beyond) {
        page.cursor = page.entries.drain(at..).next().map(|it| it.key);
    }
    page
}
