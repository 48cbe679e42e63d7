//! Admits a commit only if the disks have room for all that it writes.
//!
//! A price is the most that a commit can take, and counts until a disk has been looked at again. So a
//! put that lacks only what earlier commits hold, or what reclaiming is about to free, waits for it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use shardroot_types::once;
use shardroot_types::timers::index;

use crate::event::Event;
use crate::format::entry::LoggedOp;
use crate::pipeline::encoded::{Asked, Encoded};
use crate::pipeline::resolve::Stop;
use crate::shared::Shared;
use crate::space::{Headroom, Purpose, Room};
use crate::{Cause, CommitError, DEEDS_SHARD, ShardId};

/// Once no put has been taken for this long, puts wait no more until one is. Deletes queue behind them.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// What a record needs at most for a commit's identity, and for each of its parts.
const COMMIT_BYTES: u64 = 192;
const PART_BYTES: u64 = 64;
/// While a disk has room for this many new logs in every shard, those are not counted.
const SPARE_LOGS: u64 = 8;
/// A report that is further behind than this many batches is not charged for the earlier ones.
const BATCHES_KEPT: usize = 4096;

/// The other copies' reports, and how many of those must have room for a commit.
#[derive(Clone, Default)]
pub(crate) struct Peers {
    pub reports: Vec<Headroom>,
    pub needed: usize,
    /// The shards whose damaged logs have used up their memory on a copy that is needed.
    pub overfull: BTreeSet<ShardId>,
}

/// What the gate keeps from one draft to the next.
pub(super) struct Gate {
    /// Recent batches' indexes, each with the total of all prices before it.
    batches: VecDeque<(u64, Room)>,
    total: Room,
    /// For each shard, the last batch that has paid for a block of its log.
    paid_by: Vec<u64>,
    /// When a put first had to wait, since the last that had room.
    crowded_since: Option<Duration>,
    /// The price of what has been [lent](Self::lend) the deletes' room, and since when.
    lent: (Room, Duration),
}

/// What one draft is judged by.
pub(super) struct Limits {
    /// The draft's index.
    index: u64,
    now: Duration,
    own: Disk,
    peers: Vec<Disk>,
    needed: usize,
    /// The price of the draft so far.
    spent: Room,
    is_tight: bool,
}

/// One copy's disk.
struct Disk {
    seen: Headroom,
    /// The price of the earlier batches that it had yet to write then.
    owed: Room,
}

impl Disk {
    fn room(&self, purpose: Purpose) -> Room {
        self.seen.room(purpose) - self.owed
    }
}

impl Limits {
    fn holds_for_a_quorum(&self, holds: impl Fn(&Disk) -> bool) -> bool {
        holds(&self.own) && self.peers.iter().filter(|peer| holds(peer)).count() >= self.needed
    }

    fn fits(&self, purpose: Purpose, price: Room) -> bool {
        self.holds_for_a_quorum(|disk| disk.room(purpose).covers(self.spent + price))
    }

    /// Whether a put could fit once earlier commits are written, and reclaiming has done its work.
    fn may_come_to_fit(&self, price: Room) -> bool {
        self.holds_for_a_quorum(|Disk { seen, .. }| {
            seen.is_reclaiming || seen.room(Purpose::Put).covers(padding() + price)
        })
    }

    /// Charges the draft for more `bytes` of its record, if a delete could have them.
    pub fn take(&mut self, bytes: u64) -> bool {
        self.take_for(Purpose::Delete, bytes)
    }

    /// The same for a record with no commits, which must leave the deletes their room.
    pub fn take_spare(&mut self, bytes: u64) -> bool {
        self.take_for(Purpose::Put, bytes)
    }

    fn take_for(&mut self, purpose: Purpose, bytes: u64) -> bool {
        let price = Room { bytes, files: 0 };
        self.fits(purpose, price).then(|| self.spent = self.spent + price).is_some()
    }
}

impl Gate {
    pub fn new(shards: u32) -> Self {
        let paid_by = vec![0; shards as usize];
        Self {
            batches: VecDeque::new(),
            total: Room::NONE,
            paid_by,
            crowded_since: None,
            lent: (Room::NONE, Duration::ZERO),
        }
    }

    /// Forgets the batches after `index`.
    pub fn rewind(&mut self, index: u64) {
        while let Some((_, before)) = self.batches.pop_back_if(|batch| batch.0 > index) {
            self.total = before;
        }
        self.paid_by.fill(0);
    }

    /// Looks at the disk for the draft at `index`. The batches up to `durable` have been written.
    pub fn limits(&self, shared: &Shared, index: u64, durable: u64, peers: Peers) -> Limits {
        shared.space.expect(self.price_after(durable));
        shared.space.mend_reserve();
        let disk = |seen: Headroom| Disk { seen, owed: self.price_after(seen.index) };
        let own = shared.space.headroom(durable);
        if !own.takes_puts() {
            shared.emit(Event::Full);
        }
        let (own, needed) = (disk(own), peers.needed);
        let peers = Vec::from_iter(peers.reports.into_iter().map(disk));
        let logs = Room::file(1) * (SPARE_LOGS * u64::from(shared.info.shards));
        let is_tight = peers.iter().chain([&own]).any(|disk| !disk.room(Purpose::Put).covers(logs));
        Limits { index, now: shared.now(), own, peers, needed, spent: padding(), is_tight }
    }

    fn price_after(&self, index: u64) -> Room {
        let later = self.batches.get(self.batches.partition_point(|batch| batch.0 <= index));
        later.map_or(Room::NONE, |&(_, before)| self.total - before)
    }

    /// Charges the draft for a commit, or stops it. Nothing else may refuse it afterward.
    pub fn admit(
        &mut self,
        shared: &Shared,
        limits: &mut Limits,
        commit: &Encoded,
        purpose: Purpose,
    ) -> Result<(), Stop> {
        let price = self.price(shared, limits, commit);
        if !limits.fits(purpose, price) {
            let waits = purpose == Purpose::Put && self.waits(shared, limits, price);
            return Err(if waits { Stop::Crowded } else { Stop::Failed(no_room(limits, purpose)) });
        }
        if purpose == Purpose::Put {
            self.crowded_since = None;
        } else if commit.has_puts && !limits.fits(Purpose::Put, price) && remembers_a_try(commit) {
            self.lend(limits, price)?;
        }
        limits.spent = limits.spent + price;
        if limits.is_tight {
            commit.shards().for_each(|shard| self.paid_by[shard as usize] = limits.index);
            let need = limits.own.owed + limits.spent;
            shared.space.expect(need);
            if shared.space.level().needs_reserve(need) {
                shared.space.make_way(need);
            }
        }
        Ok(())
    }

    /// Lets a commit that adds no data remember its try, in the deletes' room. Such commits may free nothing,
    /// and what they leave needs room to be deleted again. So in one life of a record they get only as much
    /// as is then left, and none of the last that deletes have.
    fn lend(&mut self, limits: &Limits, price: Room) -> Result<(), Stop> {
        if limits.now > self.lent.1 + once::LIFE {
            self.lent = (Room::NONE, limits.now);
        }
        let lent = self.lent.0 + Room { files: 0, ..price };
        if !limits.fits(Purpose::Expiry, lent + price) {
            let why = "the disk is too full for more idempotency keys; send deletes without one, or free space";
            return Err(Stop::Failed(CommitError::Refused(Cause::DiskFull, why.into())));
        }
        self.lent.0 = lent;
        Ok(())
    }

    /// Whether a put that does not fit should be judged again. A store that closes reclaims nothing.
    fn waits(&mut self, shared: &Shared, limits: &Limits, price: Room) -> bool {
        limits.may_come_to_fit(price)
            && !shared.is_closing()
            && limits.now < *self.crowded_since.get_or_insert(limits.now) + LONGEST_WAIT
    }

    /// The most that a commit adds to the disk: to its record, and to its shards' logs.
    fn price(&self, shared: &Shared, limits: &Limits, commit: &Encoded) -> Room {
        let mut price = Room { bytes: COMMIT_BYTES + 2 * commit.size(), files: 0 };
        for (shard, size) in commit.sizes() {
            price.bytes += PART_BYTES;
            if limits.is_tight && self.paid_by[shard as usize] <= limits.own.seen.index {
                // The other copies end their logs at their own times.
                let tail = shared.logs.tail_len(shard).filter(|_| limits.needed == 0);
                let block = tail.map_or(Room::file(1), |len| Room::growth(len, size));
                price = price + block.min(Room::file(1));
            }
        }
        price
    }

    /// Notes that the draft has become a batch.
    pub fn close(&mut self, limits: &Limits) {
        self.batches.drain(..self.batches.len().saturating_sub(BATCHES_KEPT - 1));
        self.batches.push_back((limits.index, self.total));
        self.total = self.total + limits.spent;
    }
}

/// What `commit` needs room for. It is judged before its timers are amended: one that is set on an absent key
/// then becomes a delete, which frees nothing.
pub(super) fn purpose(shared: &Shared, commit: &Encoded, is_expiry: bool) -> Purpose {
    // A range can leave a full disk only if that takes its seal, and a group can make room only
    // if it takes its rule.
    let adds_data = commit.has_puts && !(shared.info.is_pooled() && puts_only_records(commit));
    match (is_expiry, adds_data) {
        (true, _) => Purpose::Expiry,
        (false, true) => Purpose::Put,
        (false, false) => Purpose::Delete,
    }
}

/// Whether all that `commit` puts is in the deeds' shard, or among groups' own keys. Those have one
/// `/`, and a lane's have more. But a letter, which lies under `!o`, is data. So are a preserved
/// value, under `!v`, a timer on a lane's key, under `!x`, and a mover's put.
fn puts_only_records(commit: &Encoded) -> bool {
    commit.ops().all(|(shard, op)| match op {
        _ if shard == DEEDS_SHARD || op.key_written().is_some_and(index::is_apart) => true,
        Asked::Logged(LoggedOp::Put { key, value, version }) => {
            let kind = key.split(|it| *it == b'!').nth(1).and_then(<[u8]>::first);
            version.is_none()
                && kind.is_some_and(|it| !b"ov".contains(it))
                && !(kind == Some(&b'x') && value.starts_with(b"/"))
                && key.split(|it| *it == b'/').count() == 2
        }
        Asked::Logged(_) => true,
        Asked::Add { .. } | Asked::Append { .. } | Asked::PutWith { .. } => false,
    })
}

/// Whether `commit`, which puts only records, has an idempotency key's, under `!i`, or a letter's stub, under `!n`.
fn remembers_a_try(commit: &Encoded) -> bool {
    commit.ops().any(|(shard, op)| match op {
        Asked::Logged(LoggedOp::Put { key, .. }) if shard != DEEDS_SHARD => {
            matches!(key.split(|it| *it == b'!').nth(1), Some([b'i' | b'n', ..]))
        }
        _ => false,
    })
}

/// A record is padded to whole blocks.
fn padding() -> Room {
    Room::growth(0, 1)
}

fn no_room(limits: &Limits, purpose: Purpose) -> CommitError {
    let message = if limits.fits(purpose, Room::file(1)) {
        "the disk is too full for a commit this large, or of this many shards; split it"
    } else if limits.own.room(purpose).covers(limits.spent + Room::file(1)) {
        "the other copies' disks are full; delete data or free space, and commits resume"
    } else {
        "the disk is full; delete data or free space, and commits resume"
    };
    CommitError::Refused(Cause::DiskFull, message.into())
}
