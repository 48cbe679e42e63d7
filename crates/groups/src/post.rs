//! Letters between groups: each is applied once, and those of one sender to one receiver in order.
//!
//! A commit appends each letter to an *outbox* among its group's own keys, so its id is that commit's
//! `seq`. A delivery is an ordinary commit of the receiver, which also moves its *mark* for that sender
//! to the id, if the mark is as it was read. Only then is the letter deleted. So any number of couriers
//! may run, and stop anywhere.
//!
//! | Own key | Value |
//! |---|---|
//! | `oRECEIVER-ID` | An [`Envelope`] |
//! | `mSENDER-REVIVED` | The last id that was delivered. A revival may lower ids, so each has its mark |

use std::collections::HashMap;
use std::fmt::Write;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};
use shardroot_types::{
    Answer, Commit, Expect, Group, Item, Letter, Op, Read, Scan, Seq, Versioned, limits,
};

use crate::fleet::{Carry, reply};
use crate::keys::{self, Copy};
use crate::records::{self, Site, State, Survey};
use crate::{Fault, Fleet, Pool, Position, Positions, Result, Seat, Translator};

/// What the rest of an outbox's keys begins with, and of a mark's.
pub(crate) const OUTBOX: u8 = b'o';
const MARK: u8 = b'm';
/// In the receiver's lane with no name, the letters that could not apply.
const UNDELIVERED: &str = "undelivered/";

/// Of stored keys and values in a letter. Its [text](describe) is under five times that, and must fit a value.
const LETTER_BYTES: usize = limits::VALUE_BYTES / 8;
/// The most letters, and about the most bytes, that one round delivers.
const ROUND: (usize, usize) = (64, 256 << 10);
/// A partition that has failed is asked only this often, and so is every partition for a lost receiver.
const ASK_AGAIN: Duration = Duration::from_secs(1);

/// One group's letters to one other.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Outbox {
    /// The sender's name.
    pub from: Bytes,
    /// The receiver's.
    pub to: Bytes,
}

/// A letter as it is stored.
#[derive(Serialize, Deserialize)]
struct Envelope {
    /// The sender's [`Seat::revived`].
    revived: Seq,
    lanes: Vec<Bytes>,
    ops: Vec<Op>,
}

/// Delivers letters, and remembers where their receivers were.
pub struct Courier<F> {
    pool: Pool<F>,
    book: Mutex<Book>,
}

#[derive(Default)]
struct Book {
    /// Whom to ask first.
    hints: RangeMap<u64, u32>,
    surveys: HashMap<u32, Survey>,
    /// When each partition that failed may be asked again, and under `None` when all may.
    pauses: HashMap<Option<u32>, Duration>,
}

impl Outbox {
    /// The one that a stored key is in, if any.
    pub fn of(key: &Bytes) -> Option<Self> {
        let (_, stored) = keys::split(key)?;
        let rest = stored.portable[stored.stem.len()..].strip_prefix(&[OUTBOX])?;
        let to = key.slice_ref(rest.split(|byte| *byte == b'-').next()?);
        let (_, from) = keys::group_in(&key.slice_ref(stored.stem.strip_suffix(b"!")?))?;
        Some(Self::new(&from, &keys::name_in(&to)?))
    }

    /// The first letter that `sender` has in any outbox of `copy`.
    pub fn first_letter(copy: Copy, sender: &[u8]) -> Scan {
        let all = copy.own_key(Position::of(sender), sender, &[OUTBOX]);
        Scan { limit: 1, ..Scan::prefix(copy.first_shard, all) }
    }

    /// It copies the names, which may be slices of large buffers.
    pub fn new(from: &[u8], to: &[u8]) -> Self {
        Self { from: Bytes::copy_from_slice(from), to: Bytes::copy_from_slice(to) }
    }
}

/// An own key of `owner` that is about `other`.
fn own_key(copy: Copy, owner: &[u8], kind: u8, other: &[u8], tail: &str) -> Bytes {
    let mut rest = vec![kind];
    keys::put_name(&mut rest, other);
    copy.own_key(Position::of(owner), owner, &[&rest, &b"-"[..], tail.as_bytes()].concat())
}

/// The operation that puts `letter` in an outbox of `sender`, and its digest. It fails if no receiver
/// could take it.
pub(crate) fn post(
    sender: &[u8],
    copy: Copy,
    revived: Seq,
    letter: Letter,
) -> Result<(Op, [u8; 8]), String> {
    let Letter { to, ops } = letter;
    let mut trial = Commit { ops: ops.clone(), ..Commit::new().id("", 0) };
    if trial.is_erasure() || ops.iter().any(|op| matches!(op, Op::SetRetention { .. })) {
        return Err("a letter changes only keys of the lanes that it names".into());
    }
    let longest = Copy { number: u32::MAX, first_shard: 0, shards: 1 };
    let seat = Seat { deed: Bytes::new(), tenure: 1, copy: longest, revived };
    Translator::default().commit((&to, Position(0)), Some(&seat), &mut trial)?;
    let scope = trial.id.take().and_then(|id| id.scope).expect("it was just given one");
    trial.validate(1).map_err(|error| error.to_string())?;
    if trial.bytes() > LETTER_BYTES {
        let bytes = trial.bytes();
        return Err(format!("letter too large: {bytes} bytes, and the limit is {LETTER_BYTES}"));
    }
    let prefix = own_key(copy, sender, OUTBOX, &to.name, "");
    let value = records::encode(&Envelope { revived, lanes: to.lanes, ops });
    Ok((Op::Append { shard: copy.first_shard, prefix, value }, scope.digest))
}

impl<F: Fleet> Courier<F> {
    /// One that knows of no receiver.
    pub fn new(pool: Pool<F>) -> Self {
        Self { pool, book: Mutex::default() }
    }

    /// Says that `partition` may serve `positions`.
    pub fn hint(&self, partition: u32, positions: &Positions) {
        self.book().hint(partition, positions);
    }

    /// Delivers the first letters in `outbox`, whose sender `site` serves at `seat`. It says whether more
    /// may be there. After a failure, call it again.
    pub async fn deliver(&self, site: Site, seat: &Seat, outbox: &Outbox) -> Result<bool> {
        let shard = seat.copy.first_shard;
        let scan = Scan::prefix(shard, own_key(seat.copy, &outbox.from, OUTBOX, &outbox.to, ""));
        let read = vec![Read::Scan(Scan { limit: ROUND.0, max_bytes: ROUND.1, ..scan })];
        let (_, mut reads) = self.pool.read(site.partition, Some(site.origin), read).await?;
        let page = reply!(reads.answers.pop(), Some(Answer::Page(page)) => page);
        if page.entries.is_empty() {
            return Ok(false);
        }
        let address = self.find(Position::of(&outbox.to)).await?;
        let handed = self.hand_over(&address, outbox, &page.entries).await;
        handed.inspect_err(|_| drop(self.book().surveys.remove(&address.0.partition)))?;
        let commit = Commit::new().under(seat.deed.clone(), seat.tenure);
        let commit = page.entries.into_iter().fold(commit, |all, it| all.delete(shard, it.key));
        self.pool.commit(site, commit, Carry::Nothing).await.map(|_| page.cursor.is_some())
    }

    /// Applies those of `letters` that are above their mark.
    async fn hand_over(
        &self,
        (site, seat): &(Site, Seat),
        outbox: &Outbox,
        letters: &[Item],
    ) -> Result<()> {
        let (shard, mut known) = (seat.copy.first_shard, None);
        for Item { value, version: id, .. } in letters {
            let Envelope { revived, lanes, ops } = records::decode(value)?;
            let key = own_key(seat.copy, &outbox.to, MARK, &outbox.from, &format!("{revived:x}"));
            let mark = match known.take().filter(|(of, _)| *of == revived) {
                Some((_, mark)) => mark,
                None => self.mark(*site, seat, key.clone()).await?,
            };
            known = Some((revived, mark.max(Some(*id))));
            if mark >= Some(*id) {
                continue;
            }
            let group = Group { lanes, ..Group::new(outbox.to.clone()) };
            let delivery = |mut commit: Commit| {
                let to = (&group, Position::of(&group.name));
                Translator::default()
                    .commit(to, Some(seat), &mut commit)
                    .map_err(Fault::Refused)?;
                let as_read = mark.map_or(Expect::Absent, |it| Expect::Value(records::encode(&it)));
                let commit = commit.when(shard, key.clone(), as_read);
                Ok::<_, Fault>(commit.put(shard, key.clone(), records::encode(id)))
            };
            let commit = delivery(Commit { ops: ops.clone(), ..Commit::new() })?;
            let mut saved = self.pool.commit(*site, commit, Carry::Nothing).await;
            // If the fault is not the letter's, this fails too.
            if let Err(Fault::Changed(why)) = &saved {
                let aside =
                    Commit::new().append(0, UNDELIVERED, describe(outbox, why, &group, &ops));
                saved = self.pool.commit(*site, delivery(aside)?, Carry::Nothing).await;
            }
            saved?;
        }
        Ok(())
    }

    /// A copy that has stopped serving may have a mark that a recovery has since undone.
    async fn mark(&self, site: Site, seat: &Seat, key: Bytes) -> Result<Option<Seq>> {
        let deed = Read::Get { shard: shardroot_types::DEEDS_SHARD, key: seat.deed.clone() };
        let reads = vec![deed, Read::Get { shard: seat.copy.first_shard, key }];
        match &self.pool.read(site.partition, Some(site.origin), reads).await?.1.answers[..] {
            [Answer::Value(Some(deed)), Answer::Value(mark)] if deed.version == seat.tenure => {
                Ok(mark
                    .as_ref()
                    .map(|Versioned { value, .. }| records::decode(value))
                    .transpose()?)
            }
            _ => Err(Fault::Changed("its receiver has moved".into())),
        }
    }

    /// Follows the hint and any seals, and then asks every partition.
    async fn find(&self, position: Position) -> Result<(Site, Seat)> {
        let mut fault = Fault::Changed(format!("no partition serves {position} now"));
        let (mut asked, mut all) = (Vec::new(), None);
        loop {
            let next = {
                let (mut book, now) = (self.book(), self.pool.0.now());
                let hint = book.hints.get(&position.0).copied();
                if let Some(survey) = hint.and_then(|it| book.surveys.get(&it))
                    && let Some(deed) =
                        survey.deeds().find(|it| it.value.positions.contains(position))
                {
                    return Ok((survey.site, deed.seat()));
                }
                let next = hint.filter(|it| !asked.contains(it)).or_else(|| {
                    let everyone = || book.may_ask(None, now).then(|| self.pool.0.partitions());
                    all.get_or_insert_with(everyone)
                        .iter()
                        .flatten()
                        .copied()
                        .find(|it| !asked.contains(it))
                });
                let Some(next) = next else { return Err(fault) };
                asked.push(next);
                if book.pauses.contains_key(&Some(next)) && !book.may_ask(Some(next), now) {
                    continue;
                }
                next
            };
            match self.pool.survey(next).await {
                Ok(survey) => self.book().learn(survey, position),
                Err(Fault::Plain(_)) => {}
                Err(silence) => {
                    self.book().may_ask(Some(next), self.pool.0.now());
                    fault = silence;
                }
            }
        }
    }

    fn book(&self) -> MutexGuard<'_, Book> {
        self.book.lock().expect("nothing panics with it")
    }
}

impl Book {
    fn hint(&mut self, partition: u32, positions: &Positions) {
        self.hints.extend(positions.intervals().map(|it| (it, partition)));
    }

    /// If so, it starts a pause.
    fn may_ask(&mut self, whom: Option<u32>, now: Duration) -> bool {
        let until = self.pauses.entry(whom).or_default();
        (*until <= now).then(|| *until = now + ASK_AGAIN).is_some()
    }

    /// Takes in a `survey` that was made to find `position`.
    fn learn(&mut self, survey: Survey, position: Position) {
        let partition = survey.site.partition;
        let copies = survey.parts.iter().filter(|it| it.value.positions.contains(position));
        if let Some(State::Sealed(by)) =
            copies.max_by_key(|it| it.tenure()).map(|it| &it.value.state)
        {
            self.hint(by.target.partition, &by.positions);
        }
        survey.deeds().for_each(|deed| self.hint(partition, &deed.value.positions));
        self.pauses.remove(&Some(partition));
        self.surveys.insert(partition, survey);
    }
}

/// A letter as text: its sender, why it failed, and a line for each operation.
fn describe(outbox: &Outbox, why: &str, to: &Group, ops: &[Op]) -> String {
    let quote = |bytes: &Bytes| format!("\"{}\"", bytes.escape_ascii());
    let mut text = format!("from {}: {why}", quote(&outbox.from));
    for op in ops {
        let (name, rest) = match op {
            Op::Put { value, .. } => ("put", quote(value)),
            Op::Append { value, .. } => ("append", quote(value)),
            Op::Add { by, .. } => ("add", by.to_string()),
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
