//! Consumers of feeds, which lag, lose their streams, and die and resume from a saved cursor.
//!
//! A store answers a question at one time, and its consumer hears that at any later one.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::task::{Context, Poll, Waker};

use fastrand::Rng;
use futures_util::StreamExt;
use futures_util::stream::{self, LocalBoxStream};
use shardroot_groups::feed::{
    Answer, Deed, Entries, Event, Feed, PoolCursor, Question, Scope, Seal, Source, entries_of,
};
use shardroot_groups::records::{self, Stage};
use shardroot_store::observer::{Cursor, Observer, ObserverOptions, Selection};
use shardroot_store::{Bytes, DEEDS_SHARD, Error, Group, Seq, ShardId};

use crate::partition::Partition;
use crate::tenant::{Contents, Tenant, apply, in_each_lane};

/// `None` ends the stream.
type Inbox = RefCell<VecDeque<Option<Result<Answer, Error>>>>;

/// A question, whether it has had an answer, and where those go.
type Open = (Question, bool, Weak<Inbox>);

#[derive(Clone, Default)]
struct Questions(Rc<RefCell<Vec<Open>>>);

pub struct Consumer {
    /// The one tenant that it follows, if not all.
    pub only: Option<Group>,
    dumps: bool,
    feed: Feed<Questions>,
    questions: Questions,
    /// By tenant.
    mirrors: Vec<Mirror>,
    saved: (String, Vec<Mirror>),
    may_reset: bool,
    /// For so many more steps, it hears nothing of each partition.
    naps: Vec<u32>,
    rng: Rng,
    pub news: Vec<&'static str>,
}

/// What a consumer has of one group.
#[derive(Clone, Default)]
struct Mirror {
    contents: Contents,
    /// Its last commit since any reset, and where that was saved.
    last: Option<(Seq, u32)>,
    /// The tenant's `seq` when a feed with no snapshot began. It must give every later commit.
    began: Option<Seq>,
}

impl Source for Questions {
    type Error = Error;
    type Answers = LocalBoxStream<'static, Result<Answer, Error>>;

    fn ask(&self, question: Question) -> Self::Answers {
        let inbox = Rc::new(Inbox::default());
        self.0.borrow_mut().push((question, false, Rc::downgrade(&inbox)));
        stream::poll_fn(move |_| inbox.borrow_mut().pop_front().map_or(Poll::Pending, Poll::Ready))
            .boxed_local()
    }
}

impl Consumer {
    /// One of the pool and one of a group, each with and without a snapshot.
    pub fn of_each_kind(tenants: &[Tenant], may_reset: bool, rng: &mut Rng) -> Vec<Self> {
        let only = |index: usize| Some(Group::new(tenants[index].group.name.clone()));
        let new = |(only, dumps): (Option<Group>, _)| {
            let cursor = PoolCursor::new(only.as_ref(), None, dumps).unwrap();
            let (questions, mirrors) =
                (Questions::default(), vec![Mirror::default(); tenants.len()]);
            let (saved, rng) = ((cursor.to_string(), mirrors.clone()), rng.fork());
            let (feed, naps, news) = (Feed::new(questions.clone(), cursor), vec![], vec![]);
            Self { only, dumps, feed, questions, mirrors, saved, may_reset, naps, rng, news }
        };
        [(None, true), (None, false), (only(0), true), (only(1), false)].map(new).into()
    }

    pub fn step(&mut self, partitions: &[Partition], tenants: &[Tenant]) {
        self.naps.resize(partitions.len(), 0);
        self.naps.iter_mut().for_each(|it| *it = it.saturating_sub(1));
        let is_dumping = !self.feed.cursor().unplaced().is_empty();
        match self.rng.u32(..if is_dumping { 100 } else { 400 }) {
            0..10 => self.saved = (self.feed.cursor().to_string(), self.mirrors.clone()),
            10..12 => self.resume(),
            12..14 => self.naps[self.rng.usize(..partitions.len())] = self.rng.u32(..150),
            14 if !is_dumping && self.rng.bool() => self.start_anew(),
            15..100 => self.serve(partitions, true),
            _ => {}
        }
        if self.rng.u8(..3) == 0 {
            self.consume(tenants);
        }
    }

    /// A feed that says that it has caught up has everything.
    pub fn finish(&mut self, partitions: &[Partition], tenants: &[Tenant]) {
        self.naps.fill(0);
        self.resume();
        for _ in 0..10_000 {
            if !self.feed.has_caught_up() {
                self.serve(partitions, false);
                self.consume(tenants);
            }
        }
        assert!(self.feed.has_caught_up(), "a feed is stuck: {:#?}", self.feed.cursor());
        for (mirror, tenant) in self.mirrors.iter().zip(tenants) {
            if self.only.as_ref().is_none_or(|it| it.name == tenant.group.name) {
                assert!(!self.dumps || mirror.contents == *tenant.truth(), "a mirror differs");
                // A recovery may have undone the last commit.
                if !self.may_reset {
                    mirror.check_follows(tenant.last_commit);
                }
            }
        }
    }

    fn start_anew(&mut self) {
        let cursor = PoolCursor::new(self.only.as_ref(), None, self.dumps).unwrap();
        self.saved = (cursor.to_string(), vec![Mirror::default(); self.mirrors.len()]);
        self.resume();
    }

    fn resume(&mut self) {
        let cursor =
            PoolCursor::new(self.only.as_ref(), Some(self.saved.0.parse().unwrap()), false);
        self.feed = Feed::new(self.questions.clone(), cursor.unwrap());
        self.mirrors.clone_from(&self.saved.1);
    }

    fn serve(&mut self, partitions: &[Partition], has_faults: bool) {
        let scope = self.only.clone().map_or(Scope::Pool, Scope::Group);
        self.questions.0.borrow_mut().retain_mut(|(question, has_begun, inbox)| {
            let Some(inbox) = inbox.upgrade() else { return false };
            let index = match question {
                Question::Partitions { .. } => 0,
                Question::Find { partition, .. } => *partition,
                Question::Follow { site, .. } | Question::Outcome { site, .. } => site.partition,
            } as usize;
            let mut inbox = inbox.borrow_mut();
            if self.naps[index] > 0 || inbox.len() > 2 || self.rng.bool() {
                return true;
            }
            let is_first = !std::mem::replace(has_begun, true);
            match answer(question, is_first, &scope, (partitions, index), &mut self.rng) {
                Ok(answers) => inbox.extend(answers.into_iter().map(Ok).map(Some)),
                Err(error) => inbox.push_back(Some(Err(error))),
            }
            if has_faults && self.rng.u8(..20) == 0 {
                let (at, cut) = (self.rng.usize(..=inbox.len()), Error::Unavailable("cut".into()));
                inbox.insert(at, self.rng.bool().then_some(Err(cut)));
            }
            inbox.is_empty() || matches!(question, Question::Follow { .. })
        });
    }

    fn consume(&mut self, tenants: &[Tenant]) {
        let had_begun = self.feed.cursor().has_begun();
        let events = match self.feed.poll_next(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Ok(events)) => events,
            Poll::Pending | Poll::Ready(Err(Error::Unavailable(_))) => return,
            Poll::Ready(Err(Error::TooOld { .. })) => {
                self.news.push("feed too old");
                return self.start_anew();
            }
            Poll::Ready(Err(error)) => panic!("{error}"),
        };
        if !had_begun && self.feed.cursor().has_begun() {
            self.mirrors.iter_mut().zip(tenants).for_each(|(it, of)| it.began = Some(of.last_seq));
        }
        events.into_iter().for_each(|event| self.take_in(event, tenants));
    }

    fn take_in(&mut self, event: Event, tenants: &[Tenant]) {
        let index_of = |name: &Bytes| {
            assert!(self.only.as_ref().is_none_or(|it| it.name == name), "another group's keys");
            tenants.iter().position(|it| it.group.name == name).unwrap()
        };
        let number = |lane: &Bytes| -> ShardId { tenants[0].group.clone().lane(lane.clone()) };
        match event {
            Event::Entries(Entries { group, lane, items }) => {
                let mirror = &mut self.mirrors[index_of(&group)];
                assert!(self.dumps && mirror.last.is_none(), "a snapshot came after a commit");
                for it in items {
                    let old =
                        mirror.contents.insert((number(&lane), it.key), (it.value, it.version));
                    assert!(old.is_none(), "a snapshot gave a key twice");
                }
                self.news.push("fed a snapshot");
            }
            Event::Commit { partition, group, mut change, .. } => {
                let index = index_of(&group.name);
                let (mirror, seq) = (&mut self.mirrors[index], change.seq);
                let (before, truth) = tenants[index].commits.get(&seq).expect("no caller's commit");
                mirror.check_follows(*before);
                for (lane, _) in change.ops.iter_mut().flat_map(shardroot_groups::keys::of_op_mut) {
                    if *lane != shardroot_groups::feed::ALL_LANES {
                        *lane = number(group.lane_name(*lane).unwrap());
                    }
                }
                apply(&mut mirror.contents, in_each_lane(change.ops), seq);
                assert!(!self.dumps || mirror.contents == *truth, "a mirror differs at {seq}");
                let last = mirror.last.replace((seq, partition));
                self.news.push(match last {
                    Some((_, earlier)) if earlier != partition => "fed across a move",
                    _ => "fed",
                });
            }
            Event::Reset(positions) => {
                for (mirror, tenant) in self.mirrors.iter_mut().zip(tenants) {
                    if positions.contains(tenant.position) {
                        let had_commits = std::mem::take(mirror).last.is_some();
                        assert!(self.may_reset || (self.dumps && !had_commits), "a needless reset");
                        self.news.push(if had_commits { "feed reset" } else { "dump reset" });
                    }
                }
            }
            Event::Expiry { partition, positions, change } => {
                for tenant in tenants.iter().filter(|it| positions.contains(it.position)) {
                    let (group, change) = (tenant.group.clone(), change.clone());
                    self.take_in(
                        Event::Commit { partition, group, change, expired: false },
                        tenants,
                    );
                }
            }
        }
    }
}

impl Mirror {
    /// Requires that it has the commit `seq`, unless that came before the feed began, and no later one.
    fn check_follows(&self, seq: Seq) {
        match self.last {
            Some((last, _)) => assert_eq!(last, seq, "a feed has a gap or a duplicate"),
            None => assert!(self.began.is_none_or(|it| seq <= it), "a feed began late"),
        }
    }
}

/// The next answers to `question`, which is for the partition at `index`.
fn answer(
    question: &mut Question,
    is_first: bool,
    scope: &Scope,
    (partitions, index): (&[Partition], usize),
    rng: &mut Rng,
) -> Result<Vec<Answer>, Error> {
    let (store, own) = (&partitions[index].store, partitions[index].site());
    Ok(match question {
        Question::Partitions { .. } => {
            vec![Answer::Partitions(partitions.iter().map(|it| it.number).collect())]
        }
        Question::Find { positions, dumps, .. } => {
            let survey = partitions[index].survey();
            let found = survey.deeds().filter(|it| it.value.positions.overlaps(positions));
            let found =
                Vec::from_iter(found.take(if *dumps { rng.usize(1..20) } else { usize::MAX }));
            let deeds = found.iter().map(|it| Deed::from(*it)).collect();
            let mut answers = vec![Answer::Deeds { site: own, seq: survey.seq, deeds }];
            if *dumps {
                let mut items = Vec::new();
                for scan in
                    found.iter().flat_map(|it| scope.scans(it.value.copy, &it.value.positions))
                {
                    items.extend(store.scan(scan)?.entries);
                }
                answers
                    .extend(items.chunks(40).map(|it| Answer::Entries(entries_of(it).collect())));
                answers.push(Answer::Dumped);
            }
            answers
        }
        Question::Outcome { seal, .. } if is_thawed(seal, partitions) => vec![Answer::Cancelled],
        Question::Follow { site, .. } | Question::Outcome { site, .. } if *site != own => {
            vec![Answer::Recovered]
        }
        Question::Follow { .. } if is_first => vec![Answer::Head(store.head().seq)],
        Question::Follow { site, after, copy } => {
            let sieve = Selection { shards: Vec::new(), prefixes: scope.prefixes(*copy) }.into();
            let mut feed = Observer::of_saved(store, ObserverOptions { memory: 16 << 20 })?
                .sifted_feed(Cursor::at(site.origin, *after), sieve)?;
            let changes = feed.advance(rng.choice([0, 2000, 1 << 20, 1 << 20]).unwrap())?;
            let notes = changes.into_iter().flat_map(|it| scope.notes(it)).collect();
            *after = feed.cursor().seq;
            vec![Answer::Notes { notes, reached: *after }]
        }
        Question::Outcome { id, .. } => {
            let stage = store.get(DEEDS_SHARD, Stage::key(*id))?;
            let stage = stage.map(|it| records::saved(&it.value, it.version)).transpose()?;
            Vec::from_iter(Answer::of_move(stage))
        }
    })
}

/// Whether the source's history shows that, as a client asks when a target is silent.
fn is_thawed(seal: &Seal, partitions: &[Partition]) -> bool {
    let source = &partitions[seal.site.partition as usize];
    let read = || {
        let (scope, start) =
            (Scope::Group(Group::new("-")), Cursor::at(seal.site.origin, seal.seq));
        let sieve = Selection { shards: Vec::new(), prefixes: scope.prefixes(seal.copy) }.into();
        let observer = Observer::of_saved(&source.store, ObserverOptions { memory: 16 << 20 })?;
        let changes = observer.sifted_feed(start, sieve)?.advance(1 << 20)?;
        let mut notes = changes.into_iter().flat_map(|it| scope.notes(it));
        Ok::<_, Error>(notes.any(|it| seal.is_thawed_by(&it)))
    };
    // Half of the seals are left to their targets.
    seal.seq.is_multiple_of(2) && source.site() == seal.site && read().unwrap_or(false)
}
