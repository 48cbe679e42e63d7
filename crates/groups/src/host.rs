//! Answers [`Ask`]s from a store.

use std::collections::BTreeSet;

use futures_util::FutureExt;
use parking_lot::Mutex;
use shardroot_store::catalog::Handover;
use shardroot_store::observer::{Cursor, Feed, Observer, ObserverOptions};
use shardroot_store::{
    Cause, Commit, CommitError, Condition, DEEDS_SHARD, Error, Op, Read, Seq, ShardId, Store,
};
use shardroot_types::preserved;

use crate::catalogue::{Catalogue, Sieve};
use crate::digest::digest;
use crate::fleet::{Ask, Carry, NumberPage, Reply, Room};
use crate::keys::{self, Copy};
use crate::legal::HeldGroup;
use crate::records::{Site, Survey};
use crate::scales::{Scales, spread_of};
use crate::{Ages, Fault, Letters, Positions, Result, doubts, numbers, records};

/// About the most that one reply has of a feed.
const CHANGES_BYTES: usize = 512 << 10;
/// So many movers can read one store without opening their feeds again and again.
const FEEDS: usize = 4;
const FEED_MEMORY: u64 = 16 << 20;

const TOO_FAR_BEHIND: &str = "too_old: it fell further behind than its source keeps history \
                              (--history), since it stalled or callers outran it";

/// Keeps movers' feeds open between their calls.
#[derive(Default)]
pub struct Host {
    /// Each with the store's fence, since its directory may be swapped under another.
    feeds: Mutex<Vec<((u64, Copy), Feed)>>,
    scales: Scales,
    sieve: Mutex<Sieve>,
}

impl Host {
    /// Answers all that write nothing, and may wait for the disk. It knows of no other replica and no backup.
    pub fn answer(&self, store: &Store, ask: Ask) -> Result<Reply> {
        Ok(match ask {
            Ask::Read(reads) => Reply::Read(store.read(&reads)?),
            Ask::Changes { after, copy, positions } => {
                match self.changes(store, after, copy, &positions) {
                    Err(Error::TooOld { .. }) => return Err(Fault::Refused(TOO_FAR_BEHIND.into())),
                    Err(damage @ Error::Damaged { .. }) => {
                        store.report_damage(&damage);
                        return Err(Fault::Refused(format!("in its source's history, {damage}")));
                    }
                    changes => changes?,
                }
            }
            Ask::Clients { from, to, after } => {
                let (seq, pieces) = store.hand_over(from, to, after);
                let encode = |piece: &Handover| records::encode(&(piece, &piece.unsaved));
                Reply::Clients { seq, pieces: pieces.iter().map(encode).collect() }
            }
            Ask::Ages => Reply::Ages(Ages::sample(|age| store.seq_older_than(age))),
            Ask::Room(shards) => Reply::Room(Room {
                bytes: store.bytes_in(shards),
                free: store.room_for_puts(),
                shards: store.shards(),
            }),
            Ask::Secured(linger) => Reply::Secured(store.seq_older_than(linger)),
            Ask::BackedUp => Reply::Secured(store.head().seq),
            Ask::Digest { copy, span, budget } => Reply::Digest(digest(store, copy, span, budget)?),
            Ask::Strained => Reply::Strained(false),
            Ask::Listings(positions) => {
                let mut found = store.read(&[Read::Scan(Catalogue::scan())])?;
                self.sieve.lock().sift(&mut found, &positions)?;
                Reply::Read(found)
            }
            Ask::Spread(copy) => Reply::Spread(match spread_of(store, copy) {
                // It only sizes a move's new copy, and the sound groups must be able to leave.
                Err(Error::Damaged { .. }) => Default::default(),
                spread => spread?,
            }),
            Ask::Numbers { copy, positions, from, limit } => {
                Reply::Numbers(NumberPage::read(store, (copy, &positions), from, limit.into())?)
            }
            Ask::Ahead(copy) => Reply::Ahead(numbers::shards_ahead(store, copy)?),
            Ask::WasLone => {
                let took = store.get(DEEDS_SHARD, records::LONE)?.is_some();
                Reply::WasLone(took || doubts::was_lone(store))
            }
            Ask::Clock(copy) => {
                let skew = Self::survey(store)?.skew(copy);
                Reply::Clock(store.clock().map(|time| skew.to_copy(time)))
            }
            Ask::Damaged => Reply::Damaged(Self::damaged(store)),
            Ask::Weigh { rest, large } => {
                Reply::Weigh(self.scales.weigh(store, rest, large)?.into())
            }
            Ask::Commit { .. } | Ask::Commits(_) | Ask::Recall { .. } | Ask::Unused => {
                return Err(Fault::Refused("that is no read".into()));
            }
        })
    }

    /// Queues a commit now.
    pub fn commit(
        store: &Store,
        (conditions, ops, carry): (Vec<Condition>, Vec<Op>, Carry),
    ) -> impl Future<Output = Result<Reply>> + use<> {
        let is_letter = crate::post::is_delivery(&ops);
        let commit = Commit { conditions, ops, ..Commit::new() };
        let piece = match carry {
            Carry::Nothing => Ok(None),
            Carry::Clients(bytes) => {
                records::decode(&bytes).map(|(mut piece, unsaved): (Handover, _)| {
                    piece.unsaved = unsaved;
                    Some(piece)
                })
            }
            Carry::Forget(copy) => Ok(Some(Handover::forgetting(copy))),
        };
        let outcome = piece.map(|piece| match piece {
            Some(piece) => store.take_over(commit, piece).left_future(),
            None => store.commit_own(commit).right_future(),
        });
        async move {
            outcome?.await.map(|receipt| Reply::Commit(receipt.seq)).map_err(|error| match error {
                CommitError::Conflict(why) | CommitError::Refused(Cause::Held, why) => {
                    Fault::Changed(why)
                }
                // What its receiver has keeps it from applying, as in a conflict. So it is set aside.
                CommitError::Invalid(why) if is_letter => Fault::Changed(why),
                CommitError::Invalid(_) | CommitError::Refused(Cause::DiskFull, _) => {
                    Fault::Refused(error.to_string())
                }
                _ => Fault::Unavailable(error.to_string()),
            })
        }
    }

    /// The ages of the versions in `copy`.
    pub fn ages(store: &Store, copy: Copy) -> shardroot_store::Result<Ages> {
        let came = store.get(DEEDS_SHARD, records::ages_key(copy))?;
        let came = came.map(|it| records::saved(&it.value, it.version)).transpose()?;
        Ok(Ages::sample(|age| store.seq_older_than(age)).of_copy(came.as_ref()))
    }

    /// Whether `store` keeps any letter that has arrived.
    pub fn keeps_letters(store: &Store) -> shardroot_store::Result<bool> {
        for part in &Self::survey(store)?.parts {
            let letters = Letters::new(part.value.copy, |it| store.scan(it));
            for outbox in letters.outboxes(&part.value.positions) {
                if letters.kept(&outbox?)?.is_some() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    pub(crate) fn damaged(store: &Store) -> Vec<ShardId> {
        store.damage().iter().filter_map(|it| it.damaged_shard()).collect()
    }

    /// The shards that the ranges which `store` serves depend on.
    pub fn served_shards(store: &Store) -> shardroot_store::Result<BTreeSet<ShardId>> {
        let survey = Self::survey(store)?;
        Ok(survey.deeds().flat_map(|it| it.value.copy.all_shards().chain([DEEDS_SHARD])).collect())
    }

    /// Its site names no partition. That of a plain store is empty.
    pub(crate) fn survey(store: &Store) -> shardroot_store::Result<Survey> {
        let site = Site { partition: 0, origin: store.info().into() };
        if !store.info().is_pooled() {
            return Survey::new(site, 0, &[]);
        }
        Survey::of(site, &store.read(&[Read::Scan(Survey::scan())])?)
    }

    /// What keeps values in `store` that the groups at `positions` may have deleted elsewhere. Ask before
    /// a purge.
    pub fn holders(store: &Store, positions: &Positions) -> shardroot_store::Result<Vec<String>> {
        let survey = Self::survey(store)?;
        let idle = survey.parts.iter().map(|it| &it.value).filter(|part| !survey.serves(part));
        Ok(idle
            .filter(|it| it.positions.overlaps(positions))
            .map(|it| format!("move: it has a copy of {} that does not serve", it.positions))
            .collect())
    }

    /// The `seq` of the take that brought `copy`, or 0 if no move did.
    pub fn taken(store: &Store, copy: Copy) -> shardroot_store::Result<Seq> {
        Ok(store.get(DEEDS_SHARD, records::ages_key(copy))?.map_or(0, |it| it.version))
    }

    /// The size of what a `held` group has preserved in `copy`.
    pub fn preserved_bytes(
        store: &Store,
        copy: Copy,
        held: &HeldGroup,
    ) -> shardroot_store::Result<u64> {
        let (shard, shelf) = held.shelf(copy);
        Ok(store.get(shard, shelf)?.map_or(0, |it| preserved::bytes_in(&it.value)))
    }

    /// The same for all groups that are served in `survey`.
    pub fn all_preserved_bytes(store: &Store, survey: &Survey) -> shardroot_store::Result<u64> {
        let held = survey
            .deeds()
            .flat_map(|it| survey.legal.of(&it.value).map(|held| (it.value.copy, held)));
        held.map(|(copy, held)| Self::preserved_bytes(store, copy, held)).sum()
    }

    /// Says so if held groups keep deleted values in `store`.
    pub fn legal_holder(store: &Store) -> shardroot_store::Result<Option<String>> {
        let bytes = Self::all_preserved_bytes(store, &Self::survey(store)?)?;
        Ok((bytes > 0).then(|| format!("legal_hold: held groups have preserved {bytes} bytes")))
    }

    /// Closes the feeds. A mover that is still there opens its own again.
    pub fn rest(&self) {
        self.feeds.lock().clear();
    }

    fn changes(
        &self,
        store: &Store,
        after: Seq,
        copy: Copy,
        positions: &Positions,
    ) -> shardroot_store::Result<Reply> {
        store.keep_for_mover(copy.number, after);
        let (key, cursor) = ((store.fence(), copy), Cursor::at(store.info(), after));
        // A mover names no line. The fence shows that the store has kept its course.
        let is_there = |feed: &Feed| Cursor { line: 0, ..feed.cursor() } == cursor;
        let kept = self.feeds.lock().extract_if(.., |it| it.0 == key && is_there(&it.1)).next();
        let mut feed = match kept {
            Some((_, feed)) => feed,
            None => Observer::of_saved(store, ObserverOptions { memory: FEED_MEMORY })?
                .feed(cursor, &Vec::from_iter(copy.all_shards()))?,
        };
        let mut changes = feed.advance(CHANGES_BYTES)?;
        let moves = |op: &Op| {
            keys::of_op(op).is_some_and(|(_, key)| {
                copy.holds(key, positions).is_some()
                    || copy.spans_lanes(key, positions)
                    || crate::timers::moved_hint(key, (copy, positions), copy).is_some()
                    || crate::post::index::moved(key, (copy, positions), copy).is_some()
            })
        };
        changes.iter_mut().for_each(|change| change.ops.retain(moves));
        changes.retain(|change| !change.ops.is_empty());
        let (reached, mut feeds) = (feed.cursor().seq, self.feeds.lock());
        feeds.insert(0, (key, feed));
        feeds.truncate(FEEDS);
        Ok(Reply::Changes { changes, reached })
    }
}
