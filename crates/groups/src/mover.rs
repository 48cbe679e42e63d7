//! Copies a range to its target, seals it at its source, and takes it over.
//!
//! Every commit saves how far it has come, and depends on the last. So a mover may stop anywhere, and
//! of two that run at once only one goes on.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{OptionFuture, join};
use shardroot_types::{
    Answer, Change, Commit, DEEDS_SHARD, Item, Op, Page, Read, Scan, Seq, ShardId,
};

use crate::edits::Edits;
use crate::fleet::{Ask, Carry, Reply, reply};
use crate::keys::{self, Copy};
use crate::records::{
    self, Move, Pace, Part, Pass, Place, Progress, Saved, Stage, State, Survey, Taken, ages_key,
};
use crate::{Ages, Fault, Fleet, Pool, Result};

/// A page, and so a commit, has what the rate allows in 1/64 s, within these. Other groups' commits
/// wait behind it.
const PAGE_BYTES: [u64; 2] = [4 << 10, 256 << 10];
const PAGES_A_SECOND: u64 = 64;
/// A page has no more keys than if each took this much.
const KEY_BYTES: usize = 128;
/// The source is sealed once a round of following it takes no longer.
const CLOSE: Duration = Duration::from_millis(20);
/// Or once so many rounds in a row had little to apply, since the way there is then just slow.
const LIGHT_ROUNDS: u32 = 10;
/// The second pass only reads, so it may go this much faster.
const CHECK_SPEED: f64 = 4.0;

struct Mover<'a, F> {
    pool: &'a Pool<F>,
    target: &'a Survey,
    part: &'a Saved<Part>,
    booked: &'a Move,
    /// What will hold once `draft` is saved, and the version of what was saved last.
    progress: Saved<Progress>,
    draft: Vec<Op>,
    draft_bytes: usize,
    /// Changes that were fetched, and have yet to be applied. There are no others up to `fetched`.
    backlog: VecDeque<Change>,
    fetched: Seq,
    commits: u64,
}

/// Some of the source's changes, and the `seq` up to which there are no others.
type Changes = (Vec<Change>, Seq);

/// What the source gave for `span` at `root`, and the changes that it had next.
struct Sheet {
    span: Scan,
    page: Page,
    root: Seq,
    changes: Changes,
}

impl<F: Fleet> Pool<F> {
    async fn sheet(&self, booked: &Move, Place { shard, key }: Place, after: Seq) -> Result<Sheet> {
        let Move { source, from, positions, pace, .. } = booked;
        let span = from.span(from.first_shard + shard, positions.hull()).resume(key);
        let reads = vec![Read::Scan(paged(span.clone(), *pace))];
        let (_, mut reads) = self.read(source.partition, Some(source.origin), reads).await?;
        let (page, root) =
            (reply!(reads.answers.pop(), Some(Answer::Page(page)) => page), reads.head.seq);
        let changes =
            if root > after { self.changes(booked, after).await? } else { (Vec::new(), after) };
        Ok(Sheet { span, page, root, changes })
    }

    async fn changes(&self, booked: &Move, after: Seq) -> Result<Changes> {
        let ask = Ask::Changes { after, copy: booked.from, positions: booked.positions.clone() };
        let reply = self.ask(booked.source, ask).await?;
        Ok(reply!(reply, Reply::Changes { changes, reached } => (changes, reached)))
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
        let (draft, draft_bytes, backlog, commits) = Default::default();
        let mut mover = Mover {
            pool: self,
            target: &target,
            part,
            booked,
            progress,
            draft,
            draft_bytes,
            backlog,
            fetched,
            commits,
        };
        match mover.run().await {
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
        if self.progress.value.feed == 0 {
            (self.progress.value.feed, self.fetched) = (source.seq, source.seq);
        }
        self.pages().await?;
        let ages = self.ages().await?;
        let (seal, sealed_at) = self.seal().await?;
        self.take(&seal, &ages, sealed_at).await
    }

    /// The source, if it still has the deed that the move began with, or the move's own seal.
    async fn source(&self) -> Result<Survey> {
        let source = self.pool.survey(self.booked.source.partition).await?;
        let has_range = self.deed_in(&source).or(self.seal_in(&source)).is_some();
        if source.site != self.booked.source || !has_range {
            return Err(Fault::Refused("its range was moved, split or recovered meanwhile".into()));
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
        let (pool, booked, mut ahead) = (self.pool, self.booked, None);
        while let Pass::Copy(place) | Pass::Check(place) = self.progress.value.pass.clone() {
            let (began, index) = (pool.0.now(), place.shard);
            let Sheet { span, page, root, changes } = match ahead {
                Some(sheet) => sheet,
                None => pool.sheet(booked, place, self.fetched).await?,
            };
            self.queue(changes);
            self.follow_to(root).await?;

            let next = match page.cursor.clone() {
                Some(key) => Some(Place { shard: index, key }),
                None => (index + 1 < booked.from.shards)
                    .then(|| Place { shard: index + 1, key: Bytes::new() }),
            };
            let bytes: usize = page.entries.iter().map(|it| it.key.len() + it.value.len()).sum();
            let speed =
                if let Pass::Copy(_) = self.progress.value.pass { 1.0 } else { CHECK_SPEED };
            let due = began
                + Duration::from_secs_f64(bytes as f64 / booked.pace.rate.get() as f64 / speed);
            let reading =
                OptionFuture::from(next.clone().map(|it| pool.sheet(booked, it, self.fetched)));
            let (done, read) = join(self.page(span, page, next), reading).await;
            ahead = done.and(read.transpose())?;
            pool.0.sleep(due.saturating_sub(pool.0.now())).await;
        }
        Ok(())
    }

    async fn page(&mut self, span: Scan, page: Page, next: Option<Place>) -> Result<()> {
        if let Pass::Check(_) = self.progress.value.pass {
            self.flush().await?;
            self.compare(span, page).await?;
            self.progress.value.pass = next.map_or(Pass::Follow, Pass::Check);
            return Ok(());
        }
        for Item { key, value, version } in page.entries {
            if let Some((shard, key)) = self.adopt(&key) {
                self.progress.value.bytes += (key.len() + value.len()) as u64;
                self.push(Op::PutAt { shard, key, value, version });
            }
        }
        self.progress.value.pass = next.map_or(Pass::Check(Place::default()), Pass::Copy);
        self.flush().await
    }

    /// Fails unless the target has just what `page` has, which the source gave for `span`.
    async fn compare(&self, span: Scan, page: Page) -> Result<()> {
        let (Move { from, positions, target, id, .. }, to) = (self.booked, self.to());
        let own = |key: &[u8]| to.key(&key[from.key(b"").len()..]);
        let end = page.cursor.or(span.end).expect("a span has an end");
        let (start, end) = (own(&span.start), own(&end));
        let mut found = Vec::new();
        let index = span.shard - from.first_shard;
        let shards = to
            .all_shards()
            .filter(|it| (it - to.first_shard).abs_diff(index) % gcd(to.shards, from.shards) == 0);
        for shard in Vec::from_iter(shards) {
            let mut rest =
                Some(paged(Scan::range(shard, start.clone(), end.clone()), Pace::default()));
            while let Some(scan) = rest.take() {
                let stage = Read::Get { shard: DEEDS_SHARD, key: Stage::key(*id) };
                let reads = vec![stage, Read::Scan(scan.clone())];
                let (_, reads) =
                    self.pool.read(target.partition, Some(target.origin), reads).await?;
                let (stage, page) = reply!(&reads.answers[..], [Answer::Value(Some(stage)), Answer::Page(page)] => (stage, page));
                if stage.version != self.progress.version {
                    return Err(Fault::Changed("another mover has gone on".into()));
                }
                let is_of_span = |item: &&Item| {
                    let stored = keys::split(&item.key);
                    stored.is_none_or(|(_, it)| from.shard_of(keys::hash(it.stem)) == span.shard)
                };
                found.extend(page.entries.iter().filter(is_of_span).cloned());
                rest = page.cursor.clone().map(|cursor| scan.resume(cursor));
            }
        }
        found.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        let expected =
            page.entries.into_iter().filter(|it| from.holds(&it.key, positions).is_some());
        if expected.map(|item| Item { key: own(&item.key), ..item }).eq(found) {
            return Ok(());
        }
        Err(Fault::Refused(format!("the copy differs from shard {} of its source", span.shard)))
    }

    /// Follows the source until little is left, and then has it stop serving. It also gives the time
    /// of that, unless an earlier mover did it.
    async fn seal(&mut self) -> Result<(Saved<Part>, Option<Duration>)> {
        let mut light_rounds = 0;
        loop {
            let (began, commits, source) = (self.pool.0.now(), self.commits, self.source().await?);
            if let Some(seal) = self.seal_in(&source) {
                return Ok((seal.clone(), None));
            }
            self.follow_to(source.seq).await?;
            let carry = self.hand_over().await?;
            self.save(carry).await?;
            light_rounds = if self.commits <= commits + 2 { light_rounds + 1 } else { 0 };
            let now = self.pool.0.now();
            if now - began > CLOSE && light_rounds < LIGHT_ROUNDS {
                continue;
            }
            let deed = self.deed_in(&source).expect("it has the deed or the seal");
            let (positions, state) =
                (self.booked.positions.clone(), State::Sealed(self.booked.clone()));
            let rest =
                Part { positions: deed.value.positions.without(&positions), ..deed.value.clone() };
            let value = Part { positions, state, ..deed.value.clone() };
            let commit = Commit::new().replace(deed, [rest, value.clone()]);
            let version = self.pool.step(&source, commit, Carry::Nothing).await?;
            return Ok((Saved { value, version }, Some(now)));
        }
    }

    /// Applies the rest of the feed, and saves the deed and the outcome with it.
    async fn take(
        &mut self,
        seal: &Saved<Part>,
        ages: &Ages,
        sealed_at: Option<Duration>,
    ) -> Result<()> {
        self.follow_to(seal.version).await?;
        let carry = self.hand_over().await?;
        let deed =
            Part { state: State::Owned, revived: seal.value.revived, ..self.part.value.clone() };
        let taken =
            Taken { bytes: self.progress.value.bytes, copy: self.to().number, report: None };
        let commit = self.commit(&Stage::Taken(taken)).replace(self.part, [deed]);
        let commit = commit.record(ages_key(self.to()), ages);
        let tenure = self.pool.step(self.target, commit, carry).await?;

        let report = Some((tenure, sealed_at.map(|at| self.pool.0.now() - at)));
        let commit = Commit::new()
            .record(Stage::key(self.booked.id), &Stage::Taken(Taken { report, ..taken }));
        self.pool.commit(self.target.site, commit, Carry::Nothing).await.map(drop)
    }

    /// Those of the source's copy. They only rise, so they may be read before the seal.
    async fn ages(&self) -> Result<Ages> {
        let Move { source, from, .. } = self.booked;
        let (_, came) = self.pool.record(source.partition, records::ages_key(*from)).await?;
        let own = reply!(self.pool.ask(*source, Ask::Ages).await?, Reply::Ages(ages) => ages);
        Ok(own.of_copy(came.as_ref()))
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
                let ops = self.adopt_all(change.ops);
                let ops = Commit::new().replay(&Change { ops, ..change }).ops;
                for op in ops.into_iter().skip(self.progress.value.ops) {
                    if self.draft_bytes as u64 >= PAGE_BYTES[1] {
                        self.save(Carry::Nothing).await?;
                    }
                    self.push(op);
                    self.progress.value.ops += 1;
                }
                (self.progress.value.feed, self.progress.value.ops) = (change.seq, 0);
            }
            if self.fetched >= last {
                self.progress.value.feed = self.progress.value.feed.max(last);
                return Ok(());
            }
            self.queue(self.pool.changes(self.booked, self.fetched).await?);
        }
    }

    fn queue(&mut self, (changes, reached): Changes) {
        self.backlog.extend(changes);
        self.fetched = reached;
    }

    fn to(&self) -> Copy {
        self.part.value.copy
    }

    /// Where a `key` of the source goes, if it is one that moves.
    fn adopt(&self, key: &[u8]) -> Option<(ShardId, Bytes)> {
        let stored = self.booked.from.holds(key, &self.booked.positions)?;
        Some((self.to().shard_of(keys::hash(stored.stem)), self.to().key(stored.portable)))
    }

    /// A commit that [spans lanes](Copy::spans_lanes) has one operation in several shards, and no other.
    fn adopt_all(&self, ops: Vec<Op>) -> Vec<Op> {
        let Move { from, positions, .. } = self.booked;
        match ops.first().and_then(keys::of_op) {
            Some((_, key)) if from.spans_lanes(key, positions) => {
                assert!(ops.iter().filter_map(keys::of_op).all(|other| other.1 == key));
                let key = self.to().key(&key[from.key(b"").len()..]);
                let adopt = |shard| self.adopt_op(ops[0].clone(), |_| Some((shard, key.clone())));
                self.to().all_shards().filter_map(adopt).collect()
            }
            _ => {
                ops.into_iter().filter_map(|op| self.adopt_op(op, |key| self.adopt(key))).collect()
            }
        }
    }

    /// An operation stays in one group, so a range's end is under the same copy's prefix.
    fn adopt_op(
        &self,
        mut op: Op,
        adopt: impl Fn(&[u8]) -> Option<(ShardId, Bytes)>,
    ) -> Option<Op> {
        let (shard, key) = keys::of_op_mut(&mut op)?;
        (*shard, *key) = adopt(key)?;
        if let Op::DeleteRange { end: Some(end), .. } = &mut op {
            *end = self.to().key(&end[self.booked.from.key(b"").len()..]);
        }
        Some(op)
    }

    fn push(&mut self, op: Op) {
        self.draft_bytes += op.bytes().max(KEY_BYTES);
        self.draft.push(op);
    }

    async fn flush(&mut self) -> Result<()> {
        if self.draft.is_empty() { Ok(()) } else { self.save(Carry::Nothing).await }
    }

    async fn save(&mut self, carry: Carry) -> Result<()> {
        let commit = self.commit(&Stage::Copying(self.progress.value.clone()));
        self.progress.version = self.pool.step(self.target, commit, carry).await?;
        self.commits += 1;
        Ok(())
    }

    /// The draft, in a commit whose `seq` passes all that was read at the source.
    fn commit(&mut self, stage: &Stage) -> Commit {
        self.draft_bytes = 0;
        let (commit, id) =
            (Commit { ops: std::mem::take(&mut self.draft), ..Commit::new() }, self.booked.id);
        let commit = commit.unchanged(Stage::key(id), Some(&self.progress));
        commit.record(Stage::key(id), stage).past(id, self.progress.value.read)
    }
}

fn page_bytes(pace: Pace) -> usize {
    (pace.rate.get() / PAGES_A_SECOND).clamp(PAGE_BYTES[0], PAGE_BYTES[1]) as usize
}

pub(crate) fn paged(scan: Scan, pace: Pace) -> Scan {
    Scan { limit: page_bytes(pace) / KEY_BYTES, max_bytes: page_bytes(pace), ..scan }
}

fn gcd(left: u32, right: u32) -> u32 {
    if right == 0 { left } else { gcd(right, left % right) }
}
