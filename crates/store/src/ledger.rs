//! What the open store has saved, and how much of that it has returned.

use std::borrow::Cow;
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::hash::BuildHasher;
use std::time::Duration;

use bytes::Bytes;
use shardroot_tree::retention::RULES_SHARD;

use crate::catalog::{Ages, Catalog, Clients, Compaction, Unsaved};
use crate::env::Clock;
use crate::format::batch::{ClientCommits, Summary};
use crate::format::record::{Place, Position, Record};
use crate::format::{Digest, Name};
use crate::garbage::Garbage;
use crate::tree::Expiry;
use crate::tree::TableSet;
use crate::{Cause, CommitError, Identity, Outcome, Receipt, Root, Scope, Seq, ShardId};

const VERDICTS_KEPT: usize = 1 << 15;
const RELEASES_KEPT: usize = 64;

/// A saved root that is not returned within this probably has no caller left.
pub(crate) const RETURN_TIME: Duration = Duration::from_millis(100);

/// A root that is not returned within this enters the catalog all the same. Observers are stale by
/// then, so a fresh one never needs an older manifest than the one in force.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

pub(crate) struct Ledger {
    /// The state at the last record that was returned, or has waited for that long enough.
    /// Checkpoints and flushes cover no more than this.
    pub catalog: Catalog,
    /// The saved records after that one.
    unreturned: VecDeque<Record>,
    /// For each of those: when it was saved, and where the next record starts.
    arrivals: VecDeque<(Duration, Place)>,
    listed: Listed,
    /// When the oldest root was saved that the catalog took in unreturned, until it has none.
    ahead_since: Option<Duration>,
    /// The last returned root's `seq`.
    returned: Seq,
    /// Roots up to here were made by an earlier run or another leader, which may have returned them.
    pub inherited: Seq,
    /// The last saved batch, while callers are being told of roots that the catalog has yet to take in.
    pub answering: Option<u64>,
    /// Roots that a leader says were returned, and that this follower has yet to save.
    releases: VecDeque<Seq>,
    /// The `seq`s of other stores' roots that retries were given. That returns none of this store's.
    foreign_roots: BTreeSet<Seq>,
    /// Files that have left the catalog since the last checkpoint began.
    pub retired: Vec<Garbage>,
    pub retired_bytes: u64,
    /// The index of the last order to compact that is saved, or 0.
    pub last_compaction: u64,
    /// Counts the catalog's changes.
    pub version: u64,
    /// Pages that were written before this `version` must not be used again.
    pub pages_outdated: u64,
    /// Commit-log bytes that the catalog has taken in during this run or its recovery.
    pub log_bytes: u64,
    /// How recent commits that saved nothing ended. They are not on disk, so the fence stands in
    /// for them after a restart.
    verdicts: HashMap<(Bytes, u64), Remembered>,
    /// Each with the last saved `seq` at the time.
    verdict_order: VecDeque<((Bytes, u64), Seq)>,
}

/// How often `unreturned` lists the names of each hash. It has a listing for each commit of a crowd,
/// and more the further the node falls behind, so a search for each new name would feed on itself.
#[derive(Default)]
struct Listed(HashMap<u64, usize, foldhash::fast::RandomState>);

impl Listed {
    fn hash(&self, name: &[u8]) -> u64 {
        self.0.hasher().hash_one(name)
    }

    fn add(&mut self, record: &Record) {
        for client in &record.summary.clients {
            *self.0.entry(self.hash(&client.name)).or_default() += 1;
        }
    }

    fn remove(&mut self, record: &Record) {
        for client in &record.summary.clients {
            let hash = self.hash(&client.name);
            let count = self.0.get_mut(&hash).expect("its record was added");
            *count -= 1;
            if *count == 0 {
                self.0.remove(&hash);
            }
        }
    }

    fn may_have(&self, name: &[u8]) -> bool {
        self.0.contains_key(&self.hash(name))
    }
}

struct Remembered {
    outcome: Outcome,
    digest: Digest,
    was_handed_over: bool,
    /// Set if it is `moved`, which answers no attempt under a later tenure. A later commit of its
    /// client may have been saved under that, and this one must not be sent on to run behind it.
    last_tenure: Option<Seq>,
}

impl Ledger {
    pub fn new(catalog: Catalog, inherited: Seq, log_bytes: u64, now: Duration) -> Self {
        Self {
            returned: catalog.overview.returned().seq,
            ahead_since: catalog.overview.last_returned.map(|_| now),
            last_compaction: catalog.written().map(|it| it.1.compaction.index).max().unwrap_or(0),
            catalog,
            unreturned: VecDeque::new(),
            listed: Listed::default(),
            arrivals: VecDeque::new(),
            inherited,
            answering: None,
            releases: VecDeque::new(),
            foreign_roots: BTreeSet::new(),
            retired: Vec::new(),
            retired_bytes: 0,
            version: log_bytes.min(1),
            pages_outdated: 0,
            log_bytes,
            verdicts: HashMap::new(),
            verdict_order: VecDeque::new(),
        }
    }

    /// The last saved record.
    pub fn saved(&self) -> Position {
        match self.unreturned.back().zip(self.arrivals.back()) {
            Some((record, &(_, end))) => Position { end, ..record.position() },
            None => *self.catalog.position(),
        }
    }

    /// The last saved record that is not past `index`, or the catalog's if that is later.
    pub fn saved_at(&self, index: u64) -> Position {
        let record = self.unreturned.iter().rfind(|record| record.header.index <= index);
        record.map_or(*self.catalog.position(), Record::position)
    }

    pub fn returned(&self) -> Seq {
        self.returned
    }

    pub fn knows_returned(&self) -> bool {
        self.returned >= self.inherited
    }

    /// Whether the catalog has every saved record, and says that its root was returned.
    pub fn all_returned(&self) -> bool {
        self.all_absorbed() && self.ahead_since.is_none()
    }

    pub fn all_absorbed(&self) -> bool {
        self.unreturned.is_empty()
    }

    /// Takes in a record that was saved at the time `at`.
    pub fn save(&mut self, record: Record, at: Duration) {
        self.returned = self.returned.max(record.summary.returned_seq);
        if record.summary.compacts().is_some() {
            self.last_compaction = record.header.index;
        }
        self.arrivals.push_back((at, record.position().end));
        self.listed.add(&record);
        self.unreturned.push_back(record);
    }

    /// When the oldest root was saved that has yet to be returned, if there is one.
    pub fn waiting_since(&self) -> Option<Duration> {
        let is_ahead = self.returned < self.catalog.position().head.seq;
        let next = || self.arrivals.get(self.count_through(self.returned)).map(|&(at, _)| at);
        if is_ahead { self.ahead_since } else { next() }
    }

    /// Whether a record has waited so long that the catalog should take it in.
    pub fn has_overdue(&self, now: Duration) -> bool {
        self.arrivals.front().is_some_and(|&(at, _)| at + LONGEST_WAIT <= now)
    }

    /// Each change of a shard that the catalog lacks, with its batch's last `seq`, oldest first.
    pub fn unreturned_changes(&self) -> impl Iterator<Item = (ShardId, Seq)> {
        let records = self.unreturned.iter();
        records.flat_map(|record| record.parts.iter().map(|part| (part.shard, record.header.seq)))
    }

    /// The saved retention rules, if they are known without their shard's log.
    pub fn rules(&self) -> Option<Expiry> {
        let (shard, mut changes) =
            (self.catalog.shard(RULES_SHARD), self.catalog.overview.rules.clone());
        self.unreturned.iter().for_each(|record| changes.follow(record, shard));
        changes.onto(shard)
    }

    /// Brings the ages up to now. That alone is no reason for a checkpoint.
    ///
    /// They run past the catalog, to the last saved commit.
    pub fn age(&mut self, clock: &dyn Clock) -> &Ages {
        let saved = self.saved().head.seq;
        self.catalog.overview.ages.advance(clock, saved);
        &self.catalog.overview.ages
    }

    /// Takes in the ages that another copy has exported.
    pub fn adopt_ages(&mut self, clock: &dyn Clock, exported: &[u8]) {
        self.age(clock);
        self.version += u64::from(self.catalog.overview.ages.adopt(exported));
    }

    /// The catalog as a manifest may have it.
    pub fn snapshot(&mut self, clock: &dyn Clock) -> Catalog {
        self.age(clock);
        let mut catalog = self.catalog.clone();
        // A store that is restored from it gives the later `seq`s to new commits.
        catalog.overview.ages.cut(self.catalog.position().head.seq);
        catalog
    }

    fn count_through(&self, seq: Seq) -> usize {
        self.unreturned.partition_point(|record| record.header.seq <= seq)
    }

    /// Notes that the root at `seq` was returned, here or by a leader, and gives the last returned
    /// root that is saved here. Only such a root may be shown: an earlier one may not have been.
    pub fn release(&mut self, seq: Seq) -> Seq {
        self.foreign_roots = self.foreign_roots.split_off(&self.returned);
        if seq > self.releases.back().map_or(self.returned, |&last| last)
            && !self.foreign_roots.contains(&seq)
        {
            self.releases.truncate(RELEASES_KEPT - 1);
            self.releases.push_back(seq);
        }
        let saved = self.saved().head.seq;
        while let Some(seq) = self.releases.pop_front_if(|seq| *seq <= saved) {
            self.returned = self.returned.max(seq);
        }
        self.returned
    }

    /// Forgets the releases that wait. A new epoch gives their `seq`s to other commits.
    pub fn forget_releases(&mut self) {
        self.releases.clear();
    }

    /// Moves the records that are returned or overdue into the catalog. A caller's root is looked up
    /// [by its record](Self::saved_at), so no wait takes the catalog past the `unanswered` one.
    pub fn absorb(&mut self, now: Duration, unanswered: u64) {
        loop {
            let head = self.catalog.position().head;
            if head.seq == self.returned {
                self.catalog.overview.note_returned(head);
                self.ahead_since = None;
            }
            let is_overdue = self.has_overdue(now);
            let Some(record) = self.unreturned.pop_front_if(|Record { header, .. }| {
                header.seq <= self.returned.max(head.seq)
                    || (is_overdue && header.index <= unanswered)
            }) else {
                return;
            };
            let (at, end) = self.arrivals.pop_front().expect("each record has one");
            self.ahead_since.get_or_insert(at);
            self.listed.remove(&record);
            self.catalog.apply(&record);
            self.catalog.overview.position.end = end;
            self.log_bytes += record.extent.len;
            self.version += 1;
        }
    }

    /// Moves every record into the catalog. No caller may be waiting.
    pub fn absorb_all(&mut self) {
        self.absorb(Duration::MAX, u64::MAX);
    }

    /// Says that the record after the last saved one will start at `place`.
    pub fn move_end(&mut self, place: Place) {
        if let Some((_, end)) = self.arrivals.back_mut() {
            *end = place;
        } else {
            self.catalog.overview.position.end = place;
            self.version += 1;
        }
    }

    /// A shard's root as of the last saved record.
    pub fn shard_root(&self, shard: ShardId) -> Root {
        let mut latest = self.unreturned.iter().rev().filter_map(|record| record.part(shard));
        latest.next().map_or(self.catalog.shard(shard).root, |part| part.root)
    }

    /// The latest saved note, and its record's index.
    pub fn note(&self) -> Option<(u64, Bytes)> {
        let mut notes = self
            .unreturned
            .iter()
            .rev()
            .filter_map(|record| Some((record.header.index, record.note.clone()?)));
        notes.next().or_else(|| self.catalog.overview.note.clone())
    }

    /// Whether the catalog's shards know of every order to compact that is saved.
    pub fn has_absorbed_compactions(&self) -> bool {
        self.catalog.position().index >= self.last_compaction
    }

    /// Records that the chosen shards owe a compaction that no log has ordered, as of the last record.
    pub fn note_compaction(&mut self, is_chosen: impl Fn(ShardId) -> bool) {
        let index = self.catalog.position().index;
        let filled =
            self.catalog.written().filter(|(shard, it)| it.bytes() > 0 && is_chosen(*shard));
        for (shard, last) in Vec::from_iter(filled.map(|(shard, it)| (shard, it.compaction))) {
            let compaction = Compaction { index, is_owed: true };
            if compaction != last {
                self.catalog.shard_mut(shard).compaction = compaction;
                self.version += 1;
            }
        }
    }

    /// Says that `shard` has been compacted since `order` was its last.
    pub fn note_paid(&mut self, shard: ShardId, order: Compaction) {
        if order.is_owed && self.catalog.shard(shard).compaction == order {
            self.catalog.shard_mut(shard).compaction.is_owed = false;
            self.version += 1;
        }
    }

    /// Retires the log files that `tables` have absorbed, and the tables that they replace.
    pub fn set_tables(&mut self, shard: ShardId, tables: TableSet, flushed_seq: Seq) {
        let state = self.catalog.shard_mut(shard);
        let dropped = state.tables.lost_by(&tables);
        let mut garbage: Vec<_> = dropped
            .map(|table| Garbage::new(Name::Table { shard, id: table.id }, table.size, 0))
            .collect();
        let absorbed = state.set_tables(tables, flushed_seq);
        garbage.extend(
            absorbed
                .iter()
                .map(|log| Garbage::new(log.extent(shard).file, log.len, log.uncarried_index)),
        );
        self.retired_bytes += garbage.iter().map(|file| file.size).sum::<u64>();
        self.retired.append(&mut garbage);
        self.version += 1;
    }

    /// The table of clients as of the last saved record.
    pub fn saved_clients(&self) -> Clients {
        let (mut clients, mut forgotten) =
            (self.catalog.clients.clone(), self.catalog.overview.forgotten);
        self.unreturned.iter().for_each(|record| clients.apply(&record.summary, &mut forgotten));
        clients
    }

    /// A table that, with the listings in the records after the catalog, has all that is saved of
    /// `client`.
    fn table_of(&self, client: &[u8]) -> Cow<'_, Clients> {
        let mut pieces = self.unreturned.iter().flat_map(|record| &record.summary.handovers);
        let copy = Scope::split(client).0.unwrap_or(Scope::STAYS);
        match pieces.any(|it| it.copy() == copy) {
            true => Cow::Owned(self.saved_clients()),
            false => Cow::Borrowed(&self.catalog.clients),
        }
    }

    /// Whether the lack of a receipt proves that `id` was not saved.
    pub fn would_remember(&self, id: &Identity) -> bool {
        self.table_of(&id.client).would_remember(id, &self.catalog.overview.forgotten)
    }

    /// The highest number that a record says `client` has used, if it is remembered.
    pub fn highest(&self, client: &[u8]) -> Option<u64> {
        let mut listed = self.unreturned.iter().flat_map(|record| &record.summary.clients);
        let find = || listed.rfind(|listed| listed.name == client);
        let latest = self.listed.may_have(client).then(find).flatten();
        latest.map(ClientCommits::highest).or_else(|| self.table_of(client).highest(client))
    }

    /// Whether saved records keep `id` from running, through any restart.
    pub fn has_recorded(&self, id: &Identity) -> bool {
        let has = |id: &Identity| self.highest(&id.client) >= Some(id.number);
        has(id) || id.twin().is_some_and(|twin| has(&twin))
    }

    /// Whether `id` has a verdict on a commit with another digest.
    pub fn has_judged_another(&self, id: &Identity, digest: Digest) -> bool {
        self.verdicts.get(&(id.client.clone(), id.number)).is_some_and(|it| it.digest != digest)
    }

    /// Remembers how a commit that saved nothing ended under `tenure`.
    pub fn decide(&mut self, id: &Identity, digest: Digest, tenure: Seq, outcome: &Outcome) {
        let key = (Bytes::copy_from_slice(&id.client), id.number);
        let earlier = || self.verdicts.get(&key).and_then(|it| it.last_tenure).unwrap_or(0);
        let is_moved = matches!(outcome, Err(CommitError::Refused(Cause::Moved, _)));
        let (outcome, last_tenure) = (outcome.clone(), is_moved.then(|| tenure.max(earlier())));
        self.keep(key, Remembered { outcome, digest, was_handed_over: false, last_tenure });
    }

    /// Those of `copy`'s clients that were decided at `seq` `from` or later, with that `seq`, in order.
    pub fn verdicts_of(&self, copy: u32, from: Seq) -> Vec<(Seq, Unsaved)> {
        let recent =
            self.verdict_order.range(self.verdict_order.partition_point(|it| it.1 < from)..);
        let own = recent.filter(|((name, _), _)| Scope::split(name).0 == Some(copy));
        let unsaved = |(key, seq): &((Bytes, u64), Seq)| {
            let Remembered { outcome, digest, .. } = self.verdicts.get(key)?;
            let name = key.0.slice_ref(Scope::split(&key.0).1);
            // That the group has left is true only of this store.
            let is_local = matches!(outcome, Err(CommitError::Refused(Cause::Moved, _)));
            (!is_local).then(|| (*seq, (name, key.1, outcome.clone(), *digest)))
        };
        own.filter_map(unsaved).collect()
    }

    pub fn adopt_verdicts(&mut self, copy: u32, verdicts: Vec<Unsaved>) {
        for (name, number, outcome, digest) in verdicts {
            let key = (Scope::name(copy, &name), number);
            self.keep(
                key,
                Remembered { outcome, digest, was_handed_over: true, last_tenure: None },
            );
        }
    }

    fn keep(&mut self, key: (Bytes, u64), verdict: Remembered) {
        if self.verdicts.insert(key.clone(), verdict).is_some_and(|old| old.was_handed_over) {
            return;
        }
        self.verdict_order.push_back((key, self.saved().head.seq));
        if self.verdict_order.len() > VERDICTS_KEPT
            && let Some((oldest, _)) = self.verdict_order.pop_front()
        {
            self.verdicts.remove(&oldest);
        }
    }

    pub fn forget_verdicts(&mut self) {
        self.verdicts = HashMap::new();
        self.verdict_order = VecDeque::new();
    }

    /// Takes in listings of used numbers that no record has. They are later than all that do.
    pub fn add_used(&mut self, clients: Vec<ClientCommits>) {
        assert!(self.all_absorbed(), "the catalog has every record");
        self.version += u64::from(!clients.is_empty());
        let Catalog { clients: table, overview, .. } = &mut self.catalog;
        let summary = Summary { head: overview.position.head, clients, ..Summary::default() };
        table.apply(&summary, &mut overview.forgotten);
    }

    /// The answer to a commit with `digest` under `id` and `tenure`. Its client has had that number or
    /// a higher one decided, and all that was ordered before this question is saved.
    pub fn outcome_of(&mut self, id: &Identity, digest: Digest, tenure: Seq) -> Outcome {
        let doubt = |outcome: &Outcome| match outcome {
            Ok(_) => 0,
            Err(CommitError::Refused(Cause::Superseded, _)) => 4,
            Err(CommitError::Conflict(_) | CommitError::Refused(..)) => 1,
            Err(CommitError::Unknown(..)) => 2,
            Err(CommitError::Invalid(_)) => 3,
        };
        let own = self.outcome_under(id, digest, tenure);
        let Some(twin) = id.twin() else { return own };
        std::cmp::min_by_key(own, self.outcome_under(&twin, digest, tenure), doubt)
    }

    fn outcome_under(&mut self, id: &Identity, digest: Digest, tenure: Seq) -> Outcome {
        let decided = match self.receipt(id) {
            Some((receipt, Digest::UNKNOWN)) => return undigested(id, receipt),
            Some((receipt, digest)) => {
                let has_moved = self.table_of(&id.client).was_handed_over(&id.client, &receipt);
                Some((Ok(receipt), digest, has_moved))
            }
            None => (self.verdicts.get(&(id.client.clone(), id.number)))
                // With no `born`, a repeat may have been saved since, and its receipt dropped.
                .filter(|_| self.would_remember(id))
                .filter(|it| it.last_tenure.is_none_or(|last| tenure <= last))
                .map(|it| (it.outcome.clone(), it.digest, it.was_handed_over)),
        };
        if let Some((outcome, first, has_moved)) = decided {
            let root_seq = outcome.as_ref().ok().map(|it| it.root_seq);
            self.foreign_roots.extend(root_seq.filter(|&seq| has_moved && seq > self.returned));
            return if first == digest { outcome } else { Err(reused(id)) };
        }
        if !self.would_remember(id) {
            return Err(forgotten(id));
        }
        let (client, number) = (Scope::given_name(&id.client).escape_ascii(), id.number);
        let or = match id.born {
            Some(_) if id.is_born_in_group => ", or `born` is no longer the group's",
            Some(_) => ", or `born` is no longer the store's fence",
            None => "",
        };
        let message = format!(
            "client \"{client}\" has moved past number {number}{or}; send it as a new commit, under a \
             higher number"
        );
        Err(CommitError::Refused(Cause::Superseded, message))
    }

    fn receipt(&self, id: &Identity) -> Option<(Receipt, Digest)> {
        let in_record = |record: &Record| {
            let saved = record.summary.clients.iter().find(|saved| saved.name == id.client)?;
            let at = saved.commits.binary_search_by_key(&id.number, |it| it.number).ok()?;
            Some((record.summary.receipt(&saved.commits[at]), saved.commits[at].digest))
        };
        self.table_of(&id.client).receipt(id).or_else(|| self.unreturned.iter().find_map(in_record))
    }
}

pub(crate) fn reused(id: &Identity) -> CommitError {
    let (client, number) = (Scope::given_name(&id.client).escape_ascii(), id.number);
    CommitError::Invalid(format!(
        "client \"{client}\" has used number {number} for a different commit, so this one was not \
         applied; send it under a higher number"
    ))
}

/// The answer under an identity that format 1 saved, with no digest to tell a retry by.
fn undigested(id: &Identity, receipt: Receipt) -> Outcome {
    let (client, number, seq) = (id.client.escape_ascii(), id.number, receipt.seq);
    let message = format!(
        "client \"{client}\" saved number {number} as seq {seq} under release 0.1.0, which kept \
         nothing to compare this commit with. If this is a retry, it is saved; if not, send it \
         under a higher number"
    );
    Err(CommitError::Unknown(Cause::Forgotten, message))
}

pub(crate) fn forgotten(id: &Identity) -> CommitError {
    let (client, number) = (Scope::given_name(&id.client).escape_ascii(), id.number);
    let message = format!(
        "the store no longer knows whether client \"{client}\" saved number {number}; read the data to find out, \
         and send `since` with new commits"
    );
    CommitError::Unknown(Cause::Forgotten, message)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::Overview;
    use crate::format::batch::Identified;
    use crate::{Commit, Head};

    /// The answer to a commit under number 1 of `client`, which format 1 saved as `seq` 9.
    fn answer(client: &'static str, since: Option<Seq>) -> Option<Seq> {
        let commits = vec![Identified {
            number: 1,
            place: 0,
            digest: Digest::UNKNOWN,
            ahead: <_>::default(),
        }];
        let saved = ClientCommits { commits, ..ClientCommits::used(client.into(), 0, true) };
        let head = Head { seq: 9, ..Head::default() };
        let summary = Summary { head, commits: 1, clients: vec![saved], ..Summary::default() };
        let mut catalog = Catalog::new(Overview::default());
        catalog.clients.apply(&summary, &mut catalog.overview.forgotten);
        let id = Identity { since, ..Identity::new(client, 1) };
        let outcome = Ledger::new(catalog, 0, 0, Duration::ZERO).outcome_of(
            &id,
            Digest::of(&Commit::new()),
            0,
        );
        assert!(matches!(outcome, Ok(_) | Err(CommitError::Unknown(Cause::Forgotten, _))));
        outcome.ok().map(|receipt| receipt.seq)
    }

    #[test]
    fn what_format_1_saved_is_unknown_whatever_the_name_of_its_client() {
        for name in ["6d3b9b3f819702b9328fb261", "py-6d3b9b3f819702b9328fb261", "api-7"] {
            assert_eq!([Some(8), Some(9), None].map(|since| answer(name, since)), [None; 3]);
        }
    }
}
