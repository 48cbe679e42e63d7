//! One feed of the whole pool, or of one group, with one cursor.
//!
//! Each position is followed by itself, along its chain of owners. Its *leg* names a store that served
//! it at some `seq`, up to which all of its commits have been given. At a seal the leg asks the move's
//! target for the outcome, and goes on from the take there, or else from the seal. So no stream waits
//! for another. A store's legs share one stream, which goes back when a leg joins behind it.
//!
//! A recovery breaks the chain. The positions are then found again, after an [`Event::Reset`].

mod cursor;
mod notes;
mod passed;
mod search;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::{Stream, StreamExt};
pub use shardroot_types::ALL_LANES;
use shardroot_types::{Change, Group, Item, Seq};

pub use self::cursor::PoolCursor;
use self::cursor::{FeedPlace, Leg};
pub use self::notes::{Scope, entries_of};
pub use self::passed::{Passed, Waypoint};
use self::search::Search;
use crate::records::Site;
use crate::{Position, Positions};

/// A poll takes no further answer once it has this many events.
const ENOUGH: usize = 256;

/// What a feed gives. Those of one group come in their order.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants' docs cover their fields")]
pub enum Event {
    /// A commit that `partition` saved. Its shards are the numbers of the group's lanes, or [`ALL_LANES`].
    /// If it has `expired`, it has only deletes, which timers have made.
    Commit { partition: u32, group: Group, change: Change, expired: bool },
    /// A commit that expired keys in all lanes of all groups at `positions`.
    Expiry { partition: u32, positions: Positions, change: Change },
    /// Part of a snapshot.
    Entries(Entries),
    /// What was given of the groups at these positions may have been undone, or may have a gap. Forget
    /// it. A feed with a snapshot then gives their entries again.
    Reset(Positions),
}

/// Some keys of one lane, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entries {
    /// The group's name.
    pub group: Bytes,
    /// The lane's.
    pub lane: Bytes,
    /// With their callers' keys.
    pub items: Vec<Item>,
}

/// A cluster, as a feed reaches it.
pub trait Source {
    /// Why a question has no more answers.
    type Error;
    /// If it ends early, the question is asked again.
    type Answers: Stream<Item = Result<Answer, Self::Error>> + Unpin;

    /// Asks about the feed's group, or the pool. An answer holds at some time after this call.
    fn ask(&self, question: Question) -> Self::Answers;
}

/// What a feed needs to know.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the variants' docs cover their fields")]
pub enum Question {
    /// Gets `Partitions`. If it is asked `again`, it pauses first and names them all.
    Partitions { again: bool },
    /// Gets the `Deeds` for any of `positions`. With `dumps` it may leave some out, and goes on with the
    /// others' `Entries` at that root, and `Dumped`.
    Find { partition: u32, positions: Positions, dumps: bool },
    /// Gets `Head` and then `Notes` without end, or `Recovered`. A group's feed names its `copy`.
    Follow { site: Site, after: Seq, copy: u32 },
    /// Waits until the move `id` to `site` is `Taken` or `Cancelled`, or that is `Recovered`.
    Outcome { site: Site, id: u64, seal: Seal },
}

/// Where a move's source stopped serving a `position`.
#[derive(Clone, Copy, Debug)]
pub struct Seal {
    /// The source.
    pub site: Site,
    /// The commit that sealed it.
    pub seq: Seq,
    /// The copy that had it. A node of 0.6.0 does not say, and no copy is 0.
    pub copy: u32,
    position: Position,
    revived: Seq,
}

impl Seal {
    /// Whether a later `note` of its source shows that the move was cancelled. Had the position come
    /// back by another move it would be in another copy, and after a loss it would be revived.
    pub fn is_thawed_by(&self, note: &Note) -> bool {
        matches!(note, Note::Owned(it) if it.positions.contains(self.position)
            && (it.copy, it.revived) == (self.copy, self.revived))
    }
}

/// See [`Question`].
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "`Question` has them")]
pub enum Answer {
    Partitions(Vec<u32>),
    Deeds {
        site: Site,
        seq: Seq,
        deeds: Vec<Deed>,
    },
    Entries(Vec<Entries>),
    Dumped,
    Head(Seq),
    /// There are no others up to `reached`.
    Notes {
        notes: Vec<Note>,
        reached: Seq,
    },
    Taken {
        tenure: Seq,
        copy: u32,
    },
    Cancelled,
    Recovered,
}

/// What a feed needs of a [`Part`](crate::records::Part) that serves.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "`Part` has them")]
pub struct Deed {
    pub positions: Positions,
    pub tenure: Seq,
    pub copy: u32,
    pub revived: Seq,
}

/// Something that a store's commit did.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the variants' docs cover their fields")]
pub enum Note {
    /// See [`Event::Commit`].
    Commit { position: Position, group: Group, change: Change, expired: bool },
    /// See [`Event::Expiry`].
    Expiry { positions: Positions, change: Change },
    /// It saved this deed.
    Owned(Deed),
    /// It sealed `positions` of `copy` for the move `id`.
    Sealed { seq: Seq, positions: Positions, copy: u32, id: u64, target: Site },
    /// The store has lost `positions` in a reconcile.
    Left { seq: Seq, positions: Positions },
}

/// See the [module](self).
pub struct Feed<S: Source> {
    source: S,
    cursor: PoolCursor,
    search: Search,
    /// They take turns.
    tasks: VecDeque<(Task, S::Answers)>,
    /// The first head that it heard of each store.
    goals: BTreeMap<SiteKey, Seq>,
    has_caught_up: bool,
    /// It came behind some events, which went first.
    failure: Option<S::Error>,
}

/// A question that is open.
enum Task {
    Partitions,
    Find(u32),
    /// No leg at `site` is below `read`.
    Follow {
        site: Site,
        read: Seq,
        copy: u32,
    },
    Outcome(u64),
}

type SiteKey = (u32, u128, u64);

fn key(site: Site) -> SiteKey {
    (site.partition, site.origin.id, site.origin.epoch)
}

impl<S: Source> Feed<S> {
    /// A feed of what comes after `cursor`.
    pub fn new(source: S, cursor: PoolCursor) -> Self {
        let (search, tasks, goals, has_caught_up, failure) = Default::default();
        Self { source, cursor, search, tasks, goals, has_caught_up, failure }
    }

    /// Where to resume after all the events that it has given.
    pub fn cursor(&self) -> &PoolCursor {
        &self.cursor
    }

    /// Whether it has given any snapshot, and every commit that was saved before it was first polled.
    /// That ends when a reset is due, until it has given what follows that.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    /// Whether a dump has begun and not ended. A feed that resumes from the cursor starts it again.
    pub fn is_dumping(&self) -> bool {
        self.search.is_dumping()
    }

    /// Records in the cursor that its stores are those of `cluster`.
    pub fn set_cluster(&mut self, cluster: u64) {
        self.cursor.cluster = cluster;
    }

    /// Records in the cursor what its stores have `passed`, which must cover every answer so far.
    pub fn set_passed(&mut self, passed: &Passed) {
        self.cursor.set_passed(passed);
    }

    /// The next events, or none if only the cursor may have moved. After an error it tries again.
    pub fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Result<Vec<Event>, S::Error>> {
        let (mut events, mut has_heard) = (Vec::new(), false);
        self.plan();
        for _ in 0..self.tasks.len() {
            if self.failure.is_some() || events.len() >= ENOUGH {
                break;
            }
            let (mut task, mut answers) = self.tasks.pop_front().expect("they were counted");
            let Poll::Ready(answer) = answers.poll_next_unpin(context) else {
                self.tasks.push_back((task, answers));
                continue;
            };
            has_heard = true;
            let answer = answer.and_then(|it| it.map_err(|error| self.failure = Some(error)).ok());
            if answer.is_some_and(|answer| self.hear(&mut task, answer, &mut events)) {
                self.tasks.push_back((task, answers));
                continue;
            }
            match task {
                Task::Partitions => self.search.is_listing = false,
                Task::Find(partition) => self.search.end(partition),
                Task::Follow { .. } | Task::Outcome(_) => {}
            }
            // A leg may have joined behind its stream, which must not be read before the next plan.
            break;
        }
        let has_arrived = |leg: &Leg| matches!(leg, Leg::At(it) if self.goals.get(&key(it.site)).is_some_and(|goal| it.seq >= *goal));
        self.has_caught_up = match self.has_caught_up {
            true => self.cursor.legs().all(|leg| *leg != Leg::Lost),
            false => self.cursor.legs().all(has_arrived),
        };
        match self.failure.take_if(|_| events.is_empty()) {
            Some(error) => Poll::Ready(Err(error)),
            None if has_heard => Poll::Ready(Ok(events)),
            None => Poll::Pending,
        }
    }

    /// Asks what the legs need, and drops the questions that none does.
    fn plan(&mut self) {
        let (mut streams, mut moves) = (BTreeMap::new(), BTreeMap::new());
        let has_begun = self.cursor.has_begun();
        for leg in self.cursor.legs().filter(|_| has_begun) {
            match *leg {
                Leg::At(place) => {
                    let first = streams.entry(key(place.site)).or_insert(place);
                    first.seq = first.seq.min(place.seq);
                }
                Leg::Sealed { id, target, seal } => _ = moves.insert(id, (target, seal)),
                Leg::New | Leg::Lost => {}
            }
        }
        let searches = self.search.plan(&self.cursor);
        self.tasks.retain(|(task, _)| match *task {
            Task::Partitions => true,
            Task::Find(partition) => self.search.is_asking(partition),
            Task::Follow { site, read, copy } => {
                let serves = |first: &FeedPlace| first.seq >= read && first.copy == copy;
                streams.get(&key(site)).is_some_and(serves) && streams.remove(&key(site)).is_some()
            }
            Task::Outcome(id) => moves.remove(&id).is_some(),
        });
        let streams = streams
            .into_values()
            .map(|FeedPlace { site, seq, copy, .. }| Question::Follow { site, after: seq, copy });
        let moves = moves.into_iter().map(|(id, (target, seal))| {
            let FeedPlace { site, seq, copy, revived } = seal;
            let position = Position(self.cursor.of(Leg::Sealed { seal, id, target }).hull().start);
            Question::Outcome {
                site: target,
                id,
                seal: Seal { site, seq, copy, position, revived },
            }
        });
        for question in streams.chain(moves).chain(searches) {
            let task = match question {
                Question::Partitions { .. } => Task::Partitions,
                Question::Find { partition, .. } => Task::Find(partition),
                Question::Follow { site, after, copy } => Task::Follow { site, read: after, copy },
                Question::Outcome { id, .. } => Task::Outcome(id),
            };
            self.tasks.push_back((task, self.source.ask(question)));
        }
    }

    /// Says whether the task goes on. One that places a leg does not.
    fn hear(&mut self, task: &mut Task, answer: Answer, events: &mut Vec<Event>) -> bool {
        match (task, answer) {
            (Task::Partitions, Answer::Partitions(partitions)) => self.search.ask_of(partitions),
            (Task::Find(partition), answer) => {
                return self.search.hear(*partition, answer, &mut self.cursor, events);
            }
            (Task::Follow { site, .. }, Answer::Head(seq)) => {
                self.goals.entry(key(*site)).or_insert(seq);
                return true;
            }
            (Task::Follow { site, read, .. }, Answer::Notes { notes, reached }) => {
                self.read(*site, notes, reached, events);
                *read = reached;
                return true;
            }
            (Task::Follow { site, .. }, Answer::Recovered) => {
                let legs = self.cursor.take_at(*site);
                legs.into_iter().for_each(|(_, positions)| self.cursor.add(Leg::Lost, positions));
            }
            (Task::Outcome(id), outcome) => {
                for (seal, site, positions) in self.cursor.take_sealed(*id) {
                    let leg = match outcome {
                        Answer::Taken { tenure, copy } => {
                            Leg::At(FeedPlace { site, seq: tenure, copy, ..seal })
                        }
                        Answer::Cancelled => Leg::At(seal),
                        _ => Leg::Lost,
                    };
                    self.cursor.add(leg, positions);
                }
            }
            (_, answer) => unreachable!("{answer:?} answers another question"),
        }
        false
    }

    /// Gives each of the legs at `site` its own of `notes`.
    fn read(&mut self, site: Site, notes: Vec<Note>, reached: Seq, events: &mut Vec<Event>) {
        let (mut legs, partition) = (self.cursor.take_at(site), site.partition);
        for note in notes {
            let seq = note.seq();
            let mut due = legs.iter_mut().filter(|(place, _)| place.seq < seq);
            let mut divert = |positions: &Positions, to: &dyn Fn(FeedPlace) -> Option<Leg>| {
                for (place, own) in &mut due {
                    if let Some(leg) = to(FeedPlace { seq, ..*place }) {
                        self.cursor.add(leg, own.common(positions));
                        *own = own.without(positions);
                    }
                }
            };
            match note {
                Note::Sealed { positions, copy, id, target, .. } => divert(&positions, &|at| {
                    // Only the note knows it in the pool's feed, and only the leg at a node of 0.6.0.
                    let seal = FeedPlace { copy: copy.max(at.copy), ..at };
                    Some(Leg::Sealed { seal, id, target })
                }),
                Note::Owned(Deed { positions, revived, .. }) => {
                    divert(&positions, &|it| (it.revived != revived).then_some(Leg::Lost))
                }
                Note::Left { positions, .. } => divert(&positions, &|_| Some(Leg::Lost)),
                Note::Commit { position, group, change, expired } => {
                    if due.any(|(_, own)| own.contains(position)) {
                        events.push(Event::Commit { partition, group, change, expired });
                    }
                }
                Note::Expiry { positions, change } => {
                    let positions = Positions::from_iter(due.map(|it| &it.1)).common(&positions);
                    if !positions.is_empty() {
                        events.push(Event::Expiry { partition, positions, change });
                    }
                }
            }
        }
        for (place, positions) in legs {
            self.cursor.add(Leg::At(FeedPlace { seq: place.seq.max(reached), ..place }), positions);
        }
    }
}

impl Note {
    /// That of its commit.
    pub fn seq(&self) -> Seq {
        match self {
            Self::Commit { change, .. } | Self::Expiry { change, .. } => change.seq,
            Self::Owned(Deed { tenure: seq, .. })
            | Self::Sealed { seq, .. }
            | Self::Left { seq, .. } => *seq,
        }
    }
}
