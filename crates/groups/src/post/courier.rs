//! Delivers an outbox's letters, and lets go of those that their receiver cannot lose.

use std::collections::HashMap;
use std::fmt::Write;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use shardroot_types::{
    Answer, Commit, DEEDS_SHARD, Expect, Group, Item, Level, Op, Page, Read, Reads, Scan, Seq,
};

use super::book::Book;
use super::replay::{Double, Replay, Ruling};
use super::{
    Arrival, Delivered, Envelope, Filed, LETTER_BYTES, NAMED_MARK, Outbox, SETBACKS, id_of, index,
};
use crate::edits::Edits;
use crate::fleet::{Carry, reply};
use crate::records::{self, Site};
use crate::{Fault, Fleet, Pool, Position, Result, Seat, Translator, keys};

/// In the receiver's lane with no name, the letters that could not apply.
const UNDELIVERED: &str = "undelivered/";
/// The most letters, and about the most bytes, that one round delivers.
const ROUND: (usize, usize) = (512, 256 << 10);
/// About what a letter takes on its way beside its bytes: its commit, its future, and their copies.
const OVERHEAD: usize = 3 << 10;
/// About the most bytes that [`Round::collect`] gives.
pub const ROUND_BYTES: usize = ROUND.1 + LETTER_BYTES;

/// About the memory that a round takes to deliver the stored `letter`.
pub fn weight_of(letter: &Item) -> usize {
    OVERHEAD + letter.value.len()
}

/// Delivers letters, and remembers where their receivers were.
pub struct Courier<F> {
    pub(super) pool: Pool<F>,
    pub(super) book: Mutex<Book>,
}

/// One turn at an outbox, whose receiver has been found.
pub struct Round<'a, F> {
    courier: &'a Courier<F>,
    outbox: &'a Outbox,
    from: (Site, &'a Seat),
    to: (Site, Seat),
    /// That of the outbox's [`Delivered`].
    version: Option<Seq>,
    /// The same for its two entries in the index, as they were before any letter was read.
    waiting: Option<Seq>,
    kept: Option<Seq>,
    /// That record, unless the receiver has lost some of what it speaks of.
    delivered: Option<Delivered>,
    /// The receiver's marks and stubs, by key, as of its `seq` `seen`.
    known: Known,
    seen: Seq,
    /// See [`Delivered::setbacks`].
    setbacks: u64,
}

type Known = HashMap<Bytes, Option<Seq>>;
/// What a letter leaves among its receiver's own keys.
type Notes<'a> = (&'a [(Bytes, Seq)], Option<&'a Replay>);

/// A letter's commit at its receiver, and the values that it gives to marks and stubs.
struct Delivery {
    group: Group,
    ops: Vec<Op>,
    notes: Vec<(Bytes, Seq)>,
    /// The stub that it has met, and the id that goes with that.
    double: Option<((Bytes, Seq), Option<Seq>)>,
}

impl<F: Fleet> Courier<F> {
    /// One that knows of no receiver.
    pub fn new(pool: Pool<F>) -> Self {
        Self { pool, book: Mutex::default() }
    }

    /// Begins a round of `outbox`, whose sender `site` serves at `seat`. After any failure, begin another.
    pub async fn begin<'a>(
        &'a self,
        site: Site,
        seat: &'a Seat,
        outbox: &'a Outbox,
    ) -> Result<Round<'a, F>> {
        let to = self.find(Position::of(&outbox.to)).await?;
        let [waiting, kept] = [Filed::Waiting, Filed::Kept].map(|it| outbox.entry(seat.copy, it));
        let get = |key| Read::Get { shard: seat.copy.first_shard, key };
        let mut gets = Vec::from([waiting, kept, outbox.record(seat.copy)].map(get));
        gets.extend(SETBACKS.map(|key| Read::Get { shard: DEEDS_SHARD, key: key.into() }));
        let (_, mut reads) = self.pool.read(site.partition, Some(site.origin), gets).await?;
        let mut setbacks = 0;
        for _ in SETBACKS {
            let found = reply!(reads.answers.pop(), Some(Answer::Value(found)) => found);
            setbacks ^= found.map_or(Ok(0), |it| records::decode::<u64>(&it.value))?;
        }
        let found = reply!(reads.answers.pop(), Some(Answer::Value(found)) => found);
        let kept = reply!(reads.answers.pop(), Some(Answer::Value(it)) => it).map(|it| it.version);
        let waiting =
            reply!(reads.answers.pop(), Some(Answer::Value(it)) => it).map(|it| it.version);
        let (version, (delivered, known, seen)) =
            (found.as_ref().map(|it| it.version), Default::default());
        let mut round = Round {
            courier: self,
            outbox,
            from: (site, seat),
            to,
            version,
            waiting,
            kept,
            delivered,
            known,
            seen,
            setbacks,
        };
        if let Some(found) = found {
            let record: Delivered = records::decode(&found.value)?;
            let mark = outbox.mark(round.to.1.copy, record.course);
            round.learn(vec![mark.clone()]).await?;
            round.delivered = (round.known[&mark] >= Some(record.last.id)).then_some(record);
        }
        Ok(round)
    }
}

impl<F: Fleet> Round<'_, F> {
    /// The receiver's.
    pub fn partition(&self) -> u32 {
        self.to.0.partition
    }

    /// Reads the first letters that the receiver may lack.
    pub async fn collect(&self) -> Result<Page> {
        let (site, pool) = (self.from.0, &self.courier.pool);
        Self::collected(pool.read(site.partition, Some(site.origin), self.scans()).await?.1)
    }

    /// What that reads in the sender's store.
    pub fn scans(&self) -> Vec<Read> {
        let seat = self.from.1;
        let after = |outbox: &Outbox| {
            let scan = outbox.after(seat.copy, self.delivered.map_or(0, |it| it.last.id));
            Read::Scan(Scan { limit: ROUND.0, max_bytes: ROUND.1, ..scan })
        };
        // Disowned letters share its marks, so none may be passed. One read shows each in one place.
        let disowned = self.outbox.sender_name().map(|_| after(&self.outbox.disowned()));
        disowned.into_iter().chain([after(self.outbox)]).collect()
    }

    /// The letters among the answers to those.
    pub fn collected(mut reads: Reads) -> Result<Page> {
        let own = reply!(reads.answers.pop(), Some(Answer::Page(page)) => page);
        Ok(match (reads.answers.pop(), own.entries.first()) {
            (Some(Answer::Page(earlier)), Some(next)) if !earlier.entries.is_empty() => {
                Page { cursor: Some(next.key.clone()), ..earlier }
            }
            _ => own,
        })
    }

    /// Delivers what was collected. It says whether more may be there.
    pub async fn deliver(mut self, letters: Page) -> Result<bool> {
        let open = |letter: Item| Ok((id_of(&letter), Envelope::decode(&letter.value)?));
        let opened = letters.entries.into_iter().map(open).collect::<Result<Vec<_>>>()?;
        let last = opened.last().map(|(id, letter)| (letter.course, *id));
        self.learn(opened.iter().flat_map(|it| self.keys_of(&it.1)).flatten().collect()).await?;
        // Only a course's own mark keeps its letters in order.
        for mut rest in opened.chunk_by(|left, right| left.1.course == right.1.course) {
            let mut window = rest.len();
            while !rest.is_empty() {
                let tried = &rest[..window.min(rest.len())];
                let mut done = if tried.len() > 1 { self.hand_over_all(tried).await? } else { 0 };
                window = window.saturating_mul(2);
                if let Some((id, letter)) = tried.get(done) {
                    self.hand_over(*id, letter).await?;
                    // Letters that cannot apply often come together.
                    window = if tried.len() > 1 { 1 } else { window };
                    done += 1;
                }
                rest = &rest[done..];
            }
        }
        self.settle(last, letters.cursor.is_some()).await
    }

    /// The receiver's mark for `letter`, its named mark, its stub, and a keyed one's second stub.
    fn keys_of(&self, letter: &Envelope) -> [Option<Bytes>; 4] {
        let (outbox, copy) = (self.outbox, self.to.1.copy);
        // A first attempt outlives its repeat only through a revival.
        let may_have_double = letter.may_repeat || letter.revived != self.from.1.revived;
        let stamp = letter.keyed.map(|it| it.0).or(letter.stamp.filter(|_| may_have_double));
        [
            Some(outbox.mark(copy, letter.course)),
            letter.is_named.then(|| outbox.named_mark(copy, letter.revived)).flatten(),
            stamp.map(|it| outbox.stub(copy, it)),
            letter.keyed.map(|it| outbox.stub(copy, !it.0)),
        ]
    }

    /// What `letter` has yet to do at a receiver whose marks and stubs are `known`, if anything.
    fn delivery(&self, known: &Known, id: Seq, letter: &Envelope) -> Option<Delivery> {
        let [mark, named, stub, last_id] = self.keys_of(letter);
        let known = |key: &Option<Bytes>| key.as_ref().and_then(|key| known[key]);
        if known(&mark) >= Some(id) {
            return None;
        }
        let has_come = known(&named) >= Some(id);
        let stub_found = stub.clone().zip(known(&stub)).filter(|_| !has_come);
        let double = stub_found.map(|it| (it, known(&last_id)));
        let left = letter.keyed.map_or(letter.course, |it| it.1);
        let notes = [(mark, id), (named.filter(|_| !has_come), id), (stub, left), (last_id, id)];
        Some(Delivery {
            group: Group { lanes: letter.lanes.clone(), ..Group::new(self.outbox.to.clone()) },
            ops: if has_come { Vec::new() } else { letter.ops.clone() },
            notes: notes.into_iter().filter_map(|(key, it)| Some((key?, it))).collect(),
            double,
        })
    }

    /// Sends `letters` of one course at once, and says how many of the first have come. Each is
    /// conditional on the mark that the one before leaves, so none passes one that fails or is late.
    async fn hand_over_all(&mut self, letters: &[(Seq, Envelope)]) -> Result<usize> {
        let (mut known, mut commits, mut sent) = (self.known.clone(), Vec::new(), Vec::new());
        // Each one's keys would pin a buffer of their own.
        let (mut ready, mut translator) = (letters.len(), Translator::default());
        for (place, (id, letter)) in letters.iter().enumerate() {
            let Some(Delivery { group, ops, notes, double }) = self.delivery(&known, *id, letter)
            else {
                continue;
            };
            let placed = self.placed(
                (&known, &mut translator),
                &group,
                Commit { ops, ..Commit::new() },
                (&notes, None),
            );
            let (Ok(commit), None) = (placed, double) else {
                ready = place;
                break;
            };
            known.extend(notes.iter().map(|(key, value)| (key.clone(), Some(*value))));
            commits.push(self.courier.pool.commit(self.to.0, commit, Carry::Nothing));
            sent.push((place, notes));
        }
        for ((place, notes), saved) in sent.into_iter().zip(join_all(commits).await) {
            if let Err(Fault::Changed(_)) = saved {
                return Ok(place);
            }
            self.has_saved(notes, saved)?;
        }
        Ok(ready)
    }

    /// Applies `letter`, unless the receiver has had it.
    async fn hand_over(&mut self, id: Seq, letter: &Envelope) -> Result<()> {
        let Some(Delivery { group, mut ops, notes, double }) =
            self.delivery(&self.known, id, letter)
        else {
            return Ok(());
        };
        let mut replay = None;
        if let Some((stub, last_id)) = double {
            let (outbox, from, to) = (self.outbox, self.from, (self.to.0, &self.to.1));
            let double = Double { outbox, from, to, id, letter, stub, last_id };
            let judged = double.judge(&self.courier.pool).await?;
            ops.retain(|_| judged.ruling != Ruling::Drop);
            replay = Some(judged);
        }
        let (course, whole) = (letter.course, Commit { ops: ops.clone(), ..Commit::new() });
        let own = (&notes[..], replay.as_ref());
        let mut saved = match replay.as_ref().map(|it| it.ruling) {
            Some(Ruling::SetAside(why)) => Err(Fault::Changed(why.into())),
            _ => self.apply(&group, whole, own).await,
        };
        // If the fault is not the letter's, these fail too.
        if let Err(Fault::Changed(why)) = &saved {
            let texts = texts(self.outbox, why, &group, &ops);
            let key = format!("{UNDELIVERED}from-{}-{course:x}-{id:x}", self.outbox.position());
            saved = self.apply(&group, set_aside(&texts, &key, true), own).await;
            // The receiver's keys may leave no number for an append.
            if let Err(Fault::Changed(_)) = saved {
                saved = self.apply(&group, set_aside(&texts, &key, false), own).await;
            }
        }
        self.has_saved(notes, saved)
    }

    /// Takes in how a commit with these `notes` has ended.
    fn has_saved(&mut self, notes: Vec<(Bytes, Seq)>, saved: Result<Seq>) -> Result<()> {
        self.seen = self.courier.heard(self.partition(), saved)?;
        self.known.extend(notes.into_iter().map(|(key, value)| (key, Some(value))));
        Ok(())
    }

    /// Saves a commit of the receiver, with `notes` among its own keys if those are as they were read.
    async fn apply(&self, group: &Group, commit: Commit, notes: Notes<'_>) -> Result<Seq> {
        let commit =
            self.placed((&self.known, &mut Translator::default()), group, commit, notes)?;
        self.courier.pool.commit(self.to.0, commit, Carry::Nothing).await
    }

    /// That commit as its store takes it, on the condition that those keys are as `known`.
    fn placed(
        &self,
        (known, translator): (&Known, &mut Translator),
        group: &Group,
        mut commit: Commit,
        (notes, replay): Notes<'_>,
    ) -> Result<Commit> {
        let (seat, to) = (&self.to.1, (group, Position::of(&group.name)));
        translator.commit(to, Some(seat), &mut commit).map_err(Fault::Changed)?;
        let shard = seat.copy.first_shard;
        let is_named =
            |(key, _): &(Bytes, _)| key[keys::group_len(key)..].starts_with(&[b'!', NAMED_MARK]);
        if notes.iter().any(is_named) && self.courier.pool.0.level() >= Level::SIX {
            commit.ops.push(index::file_ruled(seat.copy, to.1));
        }
        if let Some(Replay { arrivals: (key, value), .. }) = replay {
            commit = commit.put(shard, key.clone(), value.clone());
        }
        for (key, value) in notes {
            let as_read =
                known[key].map_or(Expect::Absent, |it| Expect::Value(records::encode(&it)));
            commit = commit.when(shard, key.clone(), as_read);
            commit = commit.put(shard, key.clone(), records::encode(value));
        }
        Ok(commit)
    }

    /// Reads those of the receiver's own `keys` that are not known yet.
    async fn learn(&mut self, mut keys: Vec<Bytes>) -> Result<()> {
        keys.sort_unstable();
        keys.dedup();
        keys.retain(|key| !self.known.contains_key(key));
        if !keys.is_empty() {
            let read = self.courier.pool.marks((self.to.0, &self.to.1), &keys).await;
            let (seen, values) = self.courier.heard(self.partition(), read)?;
            self.known.extend(keys.into_iter().zip(values));
            self.seen = seen;
        }
        Ok(())
    }

    /// Tells the sender of the `last` letter that has just come, and deletes those that are secured. It says
    /// whether more may be there, as it is if the round `has_left` any.
    async fn settle(&self, last: Option<(u64, Seq)>, has_left: bool) -> Result<bool> {
        let ((site, seat), before, setbacks) = (self.from, self.delivered, self.setbacks);
        // Another store's `seq`s say nothing of this one's backups.
        let mut after =
            before.filter(|it| it.site == self.to.0).map(|it| Delivered { setbacks, ..it });
        let moved = before.filter(|_| after.is_none()).map(|it| (it.course, it.last.id));
        let (mut commit, mut erased) = (Commit::new(), before.and_then(|it| it.erased));
        if let Some(record) = after {
            let secured = self.courier.secured(self.to.0, erased.is_some()).await;
            if let Some(safe) = [record.last, record.first].iter().find(|it| it.seq <= secured) {
                self.courier.pool.let_go(site, self.partition(), safe.seq, secured).await?;
                commit.ops.push(self.outbox.release(seat.copy, safe.id));
                if erased.is_some() {
                    let key = records::letters_dropped(seat.copy);
                    commit = commit.record(key, &keys::Copy { shards: 1, ..seat.copy });
                    erased.take_if(|id| *id <= safe.id);
                }
                after = (*safe != record.last).then_some(Delivered {
                    first: record.last,
                    erased,
                    ..record
                });
            }
        }
        if let Some((course, id)) = last.or(moved) {
            let last = Arrival { id, seq: self.seen };
            let first = after.map_or(last, |it| it.first);
            after = Some(Delivered { course, site: self.to.0, first, last, erased, setbacks });
        }
        let (shard, key) = (seat.copy.first_shard, self.outbox.record(seat.copy));
        let is_changed = after != before || before.is_some() != self.version.is_some();
        if is_changed {
            commit = match after {
                Some(record) => commit.put(shard, key.clone(), records::encode(&record)),
                None => commit.delete(shard, key.clone()),
            };
        }
        commit.ops.extend(self.refile(after.is_some(), is_changed, has_left));
        let commit = commit.when(shard, key, self.version.map_or(Expect::Absent, Expect::Version));
        let save = async |commit: Commit| {
            if !commit.ops.is_empty() {
                let commit = commit.under(seat.deed.clone(), seat.tenure);
                self.courier.pool.commit(site, commit, Carry::Nothing).await?;
            }
            Ok(has_left)
        };
        let Some(version) = self.waiting.filter(|_| !has_left) else { return save(commit).await };
        let entry = self.outbox.entry(seat.copy, Filed::Waiting);
        let emptied = commit.clone().when(shard, entry.clone(), Expect::Version(version));
        match save(emptied.delete(shard, entry)).await {
            // A letter has come meanwhile.
            Err(Fault::Changed(_)) => save(commit).await.map(|_| true),
            saved => saved,
        }
    }

    /// What keeps the [index] true, but for the end of the first entry.
    fn refile(&self, has_record: bool, is_changed: bool, has_left: bool) -> Vec<Op> {
        let (copy, mut ops) = (self.from.1.copy, Vec::new());
        if self.waiting.or(self.kept).is_none() && self.courier.pool.0.level() < Level::SIX {
            return ops;
        }
        if has_record && (is_changed || self.kept.is_none()) {
            ops.push(self.outbox.file(copy, Filed::Kept));
        } else if !has_record && self.kept.is_some() {
            let key = self.outbox.entry(copy, Filed::Kept);
            ops.push(Op::Delete { shard: copy.first_shard, key });
        }
        // Kept letters wait again if their receiver has gone back.
        if has_left && self.waiting.is_none() {
            ops.push(self.outbox.file(copy, Filed::Waiting));
        }
        ops
    }
}

/// A letter as one text for each time that its values were to last, the longest first. So each value is
/// kept for just as long as it would have been.
fn texts(outbox: &Outbox, why: &str, to: &Group, ops: &[Op]) -> Vec<(Bytes, Option<Duration>)> {
    let mut by_life = std::collections::BTreeMap::<_, Vec<_>>::new();
    for (op, life) in ops.iter().zip(crate::timers::lives(ops)) {
        by_life.entry((life.is_none(), life)).or_default().push(op.clone());
    }
    let text = |((_, life), ops): (_, Vec<_>)| (describe(outbox, why, to, &ops).into(), life);
    let none = ops.is_empty().then_some(((true, None), Vec::new()));
    by_life.into_iter().rev().chain(none).map(text).collect()
}

/// The commit that keeps those. The first is appended if it `may_append`, and the rest are named by `key`.
fn set_aside(texts: &[(Bytes, Option<Duration>)], key: &str, may_append: bool) -> Commit {
    texts.iter().enumerate().fold(Commit::new(), |commit, (nth, (text, life))| {
        let commit = match nth {
            0 if may_append => commit.append(0, UNDELIVERED, text.clone()),
            0 => commit.put(0, key.to_owned(), text.clone()),
            _ => commit.put(0, format!("{key}-{nth}"), text.clone()),
        };
        life.iter().copied().fold(commit, Commit::expire_after)
    })
}

/// A letter as text: its sender, why it failed, and a line for each operation.
fn describe(outbox: &Outbox, why: &str, to: &Group, ops: &[Op]) -> String {
    let quote = |bytes: &Bytes| format!("\"{}\"", bytes.escape_ascii());
    let mut text = format!("from {}: {why}", outbox.from);
    for op in ops {
        let (name, rest) = match op {
            Op::Put { value, .. } => ("put", quote(value)),
            Op::Append { value, .. } => ("append", quote(value)),
            Op::Add { by, .. } => ("add", by.to_string()),
            Op::PutWith { value, .. } => ("put_with", quote(value)),
            Op::DeleteAfter { after, .. } => ("delete_after", format!("{after:?}")),
            Op::Delete { .. } => ("delete", String::new()),
            Op::Expire { before_seq, .. } => ("expire", before_seq.to_string()),
            Op::DeleteRange { end, before_seq, .. } => {
                let before = before_seq.map(|seq| format!(" {seq}")).unwrap_or_default();
                ("delete_range", end.as_ref().map_or("null".into(), quote) + &before)
            }
            _ => unreachable!("`post` takes no other"),
        };
        let (lane, key) = keys::of_op(op).expect("it changes keys");
        let lane = to.lane_name(lane).expect("`post` checked it");
        write!(text, "\n{name} {} {} {rest}", quote(lane), quote(key)).expect("a string has room");
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 1904.
    #[test]
    fn a_timer_that_a_letter_has_ended_is_not_that_of_its_later_value() {
        let short = Duration::from_secs(2);
        let sweep = |start: &'static str, before_seq| Op::DeleteRange {
            shard: 0,
            start: start.into(),
            end: None,
            before_seq,
        };
        let delete = Op::Delete { shard: 0, key: "k".into() };
        let ending = [(delete, None), (sweep("a", None), None)];
        let sparing = [sweep("l", None), sweep("a", Some(1))].map(|it| (it, Some(short)));
        for (op, life) in ending.into_iter().chain(sparing) {
            let letter = Commit::new().put(0, "k", "").expire_after(short).op(op).put(0, "k", "");
            assert_eq!(crate::timers::lives(&letter.ops), [Some(short), Some(short), None, life]);
        }
    }

    /// Bug 1704.
    #[test]
    fn each_value_of_an_undelivered_letter_lasts_as_long_as_it_would_have() {
        let [short, long] = [2, 60].map(Duration::from_secs);
        let letter = Commit::new().append(0, "m/", "lasting").delete_after(0, "typing", short);
        let letter = letter.append(0, "n/", "short").expire_after(short).put(0, "code", "long");
        let ops = letter.delete_after(0, "code", long).ops;
        let texts = texts(&Outbox::new(b"ann", b"bob"), "why", &Group::new("bob"), &ops);
        let values = |text: &Bytes| {
            let has = |it: &&str| str::from_utf8(text).unwrap().contains(*it);
            Vec::from_iter(["lasting", "long", "short"].into_iter().filter(has)).concat()
        };
        let found = Vec::from_iter(texts.iter().map(|(text, life)| (values(text), *life)));
        let wanted = [("lasting", None), ("long", Some(long)), ("short", Some(short))];
        assert_eq!(found, wanted.map(|(value, life)| (value.to_owned(), life)));
        let kept = set_aside(&texts, "undelivered/k", true).ops;
        assert_eq!(
            crate::timers::lives(&kept),
            [None, Some(long), Some(long), Some(short), Some(short)]
        );
    }
}
