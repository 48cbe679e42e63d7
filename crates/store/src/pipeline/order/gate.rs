//! Admits a commit only if the disks have room for all that it writes, and if earlier ones are
//! being returned, since until then nothing can flush them.
//!
//! A refusal returns no root, and a root that is not returned frees nothing. So while that is
//! awaited, the gate now and then takes one commit that it would refuse. That is a *loan*.
//!
//! A price is the most that a commit can take, and counts until a disk has been looked at again. So a
//! put that lacks only what earlier commits hold, or what reclaiming is about to free, waits for it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use crate::pipeline::encoded::Encoded;
use crate::pipeline::resolve::Stop;
use crate::replica::Event;
use crate::shared::Shared;
use crate::space::{Headroom, Purpose, Room};
use crate::{Cause, CommitError, Seq, ShardId};

/// The first loan comes once a root has waited this long. The gaps between loans double from it.
const LOAN_WAIT: Duration = Duration::from_secs(1);
/// On a full disk they are no longer than this, while each returns a root and there is room to spare.
const LONGEST_EASY_GAP: Duration = Duration::from_secs(30);
/// Where the disk has room, a loan waits only for its price at this many bytes a second. That rate
/// falls steeply as such loans add up.
const LOAN_RATE: f64 = 16e3;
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
    loan: Option<Loan>,
    /// When a put first had to wait, since the last that had room.
    crowded_since: Option<Duration>,
}

#[derive(Clone, Copy)]
struct Loan {
    at: Duration,
    gap: Duration,
    /// The last returned root and the disk's room, just before it.
    returned: Seq,
    room: u64,
    /// The bytes of the loans of its series that came before their gaps had passed.
    early_bytes: u64,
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
    returned: Seq,
    waiting_since: Option<Duration>,
    stranded_bytes: u64,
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
        let price = Room { bytes, files: 0 };
        self.fits(Purpose::Delete, price).then(|| self.spent = self.spent + price).is_some()
    }
}

impl Gate {
    pub fn new(shards: u32) -> Self {
        let paid_by = vec![0; shards as usize];
        Self {
            batches: VecDeque::new(),
            total: Room::NONE,
            paid_by,
            loan: None,
            crowded_since: None,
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
        let (ledger, now) = (shared.ledger.lock(), shared.now());
        Limits {
            index,
            now,
            own,
            peers,
            needed,
            spent: padding(),
            is_tight,
            returned: ledger.returned(),
            waiting_since: ledger.waiting_since(),
            stranded_bytes: ledger.stranded_bytes(now),
        }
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
        is_expiry: bool,
    ) -> Result<(), Stop> {
        let purpose = match (is_expiry, limits.waiting_since) {
            (true, None) => Purpose::Expiry,
            (true, Some(_)) => Purpose::FurtherExpiry,
            _ if commit.has_puts => Purpose::Put,
            _ => Purpose::Delete,
        };
        let price = self.price(shared, limits, commit);
        // Retention stops halfway, so that no caller is refused on its account.
        let most_stranded = most_stranded(shared) >> u8::from(is_expiry);
        let fits = limits.fits(purpose, price);
        let refusal = if !fits {
            Some(no_room(limits, purpose))
        } else {
            (limits.stranded_bytes > most_stranded).then(stranded)
        };
        match refusal {
            Some(refusal) if is_expiry || !self.lend(shared, limits, price, fits) => {
                let waits = !fits && purpose == Purpose::Put && self.waits(shared, limits, price);
                return Err(if waits { Stop::Crowded } else { Stop::Failed(refusal) });
            }
            None if purpose == Purpose::Put => (self.loan, self.crowded_since) = (None, None),
            _ => {}
        }
        limits.spent = limits.spent + price;
        if limits.is_tight {
            commit.shards().for_each(|shard| self.paid_by[shard as usize] = limits.index);
            if shared.space.level().needs_reserve(limits.own.owed + limits.spent) {
                shared.space.make_way(limits.own.owed + limits.spent);
            }
        }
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

    /// Whether to take a commit that would be refused, so that its caller is returned a root.
    fn lend(&mut self, shared: &Shared, limits: &Limits, price: Room, fits: bool) -> bool {
        let Limits { now, returned, .. } = *limits;
        let room = limits.own.room(Purpose::Loan).bytes;
        // Loans that free nothing must not use up the room that deletes need.
        let last = self.loan.filter(|last| returned == last.returned || room <= last.room);
        // After hours of expiries that free little, the next may free much.
        let is_easy = |last: &Loan| {
            !fits && returned > last.returned && limits.fits(Purpose::FurtherExpiry, price)
        };
        let (gap, early_bytes) = match last {
            None => (LOAN_WAIT, 0),
            Some(last) if now >= last.at + last.gap => (2 * last.gap, last.early_bytes),
            Some(last) if now >= last.at + LONGEST_EASY_GAP && is_easy(&last) => {
                (last.gap, last.early_bytes)
            }
            Some(last) => {
                let bytes = Room::file(price.bytes).bytes;
                let growth = 1.0 + last.early_bytes as f64 / most_stranded(shared) as f64;
                let wait = (bytes as f64 / LOAN_RATE).max(1.0) * growth.powi(4);
                if !fits || now.saturating_sub(last.at).as_secs_f64() < wait {
                    return false;
                }
                (last.gap, last.early_bytes + bytes)
            }
        };
        let is_small = price.bytes <= shared.space.level().small_loan();
        let lends = limits.waiting_since.is_some_and(|since| now >= since + LOAN_WAIT)
            && limits.fits(if is_small { Purpose::Loan } else { Purpose::Expiry }, price);
        if lends {
            self.loan = Some(Loan { at: now, gap, returned, room, early_bytes });
        }
        lends
    }

    /// Notes that the draft has become a batch.
    pub fn close(&mut self, limits: &Limits) {
        self.batches.drain(..self.batches.len().saturating_sub(BATCHES_KEPT - 1));
        self.batches.push_back((limits.index, self.total));
        self.total = self.total + limits.spent;
    }
}

/// A record is padded to whole blocks.
fn padding() -> Room {
    Room::growth(0, 1)
}

fn most_stranded(shared: &Shared) -> u64 {
    (shared.options.memory / 8).max(1 << 20)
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

fn stranded() -> CommitError {
    let message = "too many saved commits have had no caller waiting for their answer; commits \
                   resume once one is answered, and an empty one is taken at once";
    CommitError::Refused(Cause::Overloaded, message.into())
}
