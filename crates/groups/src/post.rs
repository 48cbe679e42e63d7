//! Letters between groups: each is applied once, and those of one sender to one receiver in order.
//!
//! A commit appends each letter to an *outbox* among its group's own keys, so its id is that commit's
//! `seq`. A delivery is an ordinary commit of the receiver, which also moves its *mark* for that sender
//! to the id, if the mark is as it was read. So any number of couriers may run, and stop anywhere.
//!
//! The sender *keeps* a letter that has arrived, until the receiver's replicas and any scheduled backup
//! have it. Each round first checks the mark, so a receiver that has gone back gets those again, in order.
//!
//! Ids are comparable only within a *course*: what one run of one writer has posted between two revivals.
//! A recovery can bring back the end of a course that the next one had replaced. So each has its mark.
//!
//! Two histories of a sender may each have saved one commit, in different courses. So a letter has the
//! *stamp* of its commit's identity, and leaves a *stub* at its receiver if it may have such a double.
//!
//! An idempotency key may be used again once its record has gone. So such a letter has its commit's time, on
//! the clock of that record's timer. One history cannot save it twice within a record's life, so a letter
//! that comes so soon after its stub's, or before it, is a double. So is a later one, if a restore of its
//! group alone has taken the first one's commit back. A double applies only if its receiver has lost the first.
//!
//! | Own key | Of | Value |
//! |---|---|---|
//! | `oRECEIVER-ID` | The sender | An [`Envelope`] |
//! | `pRECEIVER-` | The sender | What has been [`Delivered`]. With none, every letter waits |
//! | `oPAIRRECEIVER-ID`, `pPAIRRECEIVER-` | Nobody | The same for a sender that was [erased](Letters::disown), at its position |
//! | `hPOSITION-PAIR-COURSE` | Nobody | The last id of that course that came from the sender at that position |
//! | `nPAIR-STAMP` | Nobody | A stub: the letter's course, or a keyed one's time. The complement of that one's stamp has its id |
//! | `nPAIR-STAMP-` | Nobody | When that letter has applied, once a second has come |
//! | `nlGROUP-BEGAN-` | Nobody | A [`Reload`] of the group whose name has that hash, and what it has [`Reloaded`] |
//! | `mSENDER-REVIVED` | The receiver | A *named* mark, for the letters that release 0.4.0 posted and may deliver |
//!
//! An [index] lists the outboxes by their receivers.
//!
//! Marks and stubs outlast an erasure, so they have only a hash of the two names, `PAIR`. They lie at the
//! receiver's position under the empty name, which no group has.

mod arrived;
mod book;
mod courier;
mod disown;
mod finder;
mod gone;
pub(crate) mod index;
mod reloads;
mod replay;
mod search;

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use shardroot_types::commit::{NUMBER_DIGITS, split_number};
use shardroot_types::timers::Skew;
use shardroot_types::{Blank, Commit, Fill, Identity, Item, Letter, Op, Scan, Seq, limits};
use xxhash_rust::xxh3::{xxh3_128, xxh3_128_with_seed};

pub use self::courier::{Courier, ROUND_BYTES, Round, weight_of};
pub use self::finder::{Finder, Wanted};
pub use self::gone::{Gone, letters_gone};
pub use self::index::{Filed, list};
pub use self::reloads::{Covers, Reload, Reloaded};
pub use self::search::{Kept, Letters, Release, Standing};
use crate::catalogue::REVIVED;
use crate::keys::{self, Copy};
use crate::records::{self, Site};
use crate::{Position, Result, Seat, Translator};

/// What the rest of each kind of key begins with. A search needs the last two to be neighbours.
const MARK: u8 = b'h';
const NAMED_MARK: u8 = b'm';
const STUB: u8 = b'n';
const OUTBOX: u8 = b'o';
const DELIVERED: u8 = b'p';

const PAIR_DIGITS: usize = 32;

pub(crate) const RECALLED: &str = "pool/recalled";
/// The numbers among a store's records that change when a receiver of its letters may have gone back.
/// They are summed by XOR.
const SETBACKS: [&str; 2] = [REVIVED, RECALLED];

/// The first byte of an envelope. Release 0.4.0 refuses it, as it must: it would look for a named mark.
const FORMAT: u8 = 2;
/// Keeps the stamps of idempotency keys apart from those of identities.
const KEYED: u64 = 1;
/// A stub stays at least this long.
const STUBS_LAST: Duration = Duration::from_secs(7 * 24 * 3600);
/// Of stored keys and values in a letter. Its text is under five times that, and must fit a value.
const LETTER_BYTES: usize = limits::VALUE_BYTES / 8;

/// One group's letters to one other.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Outbox {
    from: Sender,
    /// The receiver's name.
    pub to: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Sender {
    Named(Bytes),
    /// Its position and its pair. All of these letters are older than any under its name.
    Erased(u64, u128),
}

/// The run of a writer that is to save a commit with letters.
#[derive(Clone, Copy, Default)]
pub struct Author {
    line: u64,
    /// Another run may write the same commit, or have done so.
    may_repeat: bool,
}

/// A letter as it is stored.
#[derive(Serialize, Deserialize)]
struct Envelope {
    /// The sender's [`Seat::revived`].
    revived: Seq,
    lanes: Vec<Bytes>,
    ops: Vec<Op>,
    /// The same in each retry of its commit.
    stamp: Option<u128>,
    course: u64,
    /// Another course may have it too.
    may_repeat: bool,
    /// Release 0.4.0 posted it.
    #[serde(skip)]
    is_named: bool,
    /// A keyed commit's stamp and time. They follow the rest, where release 0.6.0 does not look.
    #[serde(skip)]
    keyed: Option<(u128, u64)>,
}

/// How far an outbox has been delivered.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Delivered {
    /// That of the last letter.
    course: u64,
    /// Where the receiver was.
    site: Site,
    /// An earlier `last`, so that a busy outbox lets letters go too.
    first: Arrival,
    last: Arrival,
    /// The receiver was erased after it had the letters up to this id, so those must leave the files too.
    erased: Option<Seq>,
    /// The sum of the [`SETBACKS`] in the sender's store, before the receiver was last asked.
    setbacks: u64,
}

/// The receiver had the letters up to `id` by its store's `seq`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Arrival {
    id: Seq,
    seq: Seq,
}

#[cfg(feature = "host")]
impl Author {
    /// That of `store`, for a commit with this identity. If that `is_in_doubt`, a history may be undone
    /// with no revival: the one of its `since`, or this one, as that of a sole voter can be.
    pub fn of(store: &shardroot_store::Store, is_in_doubt: bool, id: Option<&Identity>) -> Self {
        let (line, since) = (store.own_line(), id.and_then(|id| id.since));
        let is_first = !is_in_doubt && since.is_some_and(|seq| store.line_of(seq) == line);
        Self { line, may_repeat: !is_first }
    }
}

impl Envelope {
    fn encode(&self) -> Bytes {
        postcard::to_extend(self, vec![FORMAT]).expect("an envelope always serializes").into()
    }

    fn decode(bytes: &[u8]) -> shardroot_types::Result<Self> {
        if let Some(Ok((envelope, rest))) =
            bytes.strip_prefix(&[FORMAT]).map(postcard::take_from_bytes)
        {
            let keyed = |(stamp, time): (&[u8; 16], _)| {
                Some((u128::from_le_bytes(*stamp), keys::hex(time)?))
            };
            return Ok(Self { keyed: rest.split_first_chunk().and_then(keyed), ..envelope });
        }
        let (revived, lanes, ops) = records::decode(bytes)?;
        let (stamp, course, may_repeat) = (None, revived, false);
        Ok(Self { revived, lanes, ops, stamp, course, may_repeat, is_named: true, keyed: None })
    }
}

impl Outbox {
    /// It copies the names, which may be slices of large buffers.
    pub fn new(from: &[u8], to: &[u8]) -> Self {
        Self { from: Sender::Named(Bytes::copy_from_slice(from)), to: Bytes::copy_from_slice(to) }
    }

    /// The one that has `key`, a letter's or a record's.
    fn of_key(key: &Bytes) -> Option<Self> {
        let (_, owner, other) = names_in(key)?;
        if !owner.is_empty() {
            return Some(Self::new(&owner, &other));
        }
        let (pair, to) = other.split_at_checked(PAIR_DIGITS)?;
        let pair = u128::from_str_radix(str::from_utf8(pair).ok()?, 16).ok()?;
        let from = Sender::Erased(keys::split(key)?.1.position.0, pair);
        Some(Self { from, to: Bytes::copy_from_slice(to) })
    }

    /// Its sender's, which is where it lies.
    pub fn position(&self) -> Position {
        match &self.from {
            Sender::Named(name) => Position::of(name),
            Sender::Erased(position, _) => Position(*position),
        }
    }

    /// Whether the group `name` has sent its letters, before an erasure or since.
    pub fn is_from(&self, name: &[u8]) -> bool {
        match &self.from {
            Sender::Named(own) => own == name,
            Sender::Erased(..) => Self::new(name, &self.to).disowned() == *self,
        }
    }

    /// The one that has the letters which its sender kept when it was erased.
    pub fn disowned(&self) -> Self {
        Self { from: Sender::Erased(self.position().0, self.pair()), to: self.to.clone() }
    }

    fn sender_name(&self) -> Option<&Bytes> {
        if let Sender::Named(name) = &self.from { Some(name) } else { None }
    }

    /// One of its keys in the sender's `copy`.
    fn key(&self, copy: Copy, kind: u8, tail: &str) -> Bytes {
        match &self.from {
            Sender::Named(name) => own_key(copy, (self.position(), name), kind, &self.to, tail),
            Sender::Erased(_, pair) => {
                let both = [format!("{pair:0PAIR_DIGITS$x}").as_bytes(), &self.to].concat();
                own_key(copy, (self.position(), b""), kind, &both, tail)
            }
        }
    }

    fn letter(&self, copy: Copy, id: Seq) -> Bytes {
        self.key(copy, OUTBOX, &format!("{id:0NUMBER_DIGITS$}"))
    }

    /// Its letters after `id`, in the sender's `copy`.
    fn after(&self, copy: Copy, id: Seq) -> Scan {
        let all = Scan::prefix(copy.first_shard, self.key(copy, OUTBOX, ""));
        Scan { start: self.letter(copy, id + 1), ..all }
    }

    /// Deletes the others.
    fn release(&self, copy: Copy, id: Seq) -> Op {
        let [start, end] = [0, id].map(|it| self.after(copy, it).start);
        Op::DeleteRange { shard: copy.first_shard, start, end: Some(end), before_seq: None }
    }

    /// The key of its [`Delivered`].
    fn record(&self, copy: Copy) -> Bytes {
        self.key(copy, DELIVERED, "")
    }

    /// In the receiver's `copy`, as all that follow are.
    fn mark(&self, copy: Copy, course: u64) -> Bytes {
        let from = self.position();
        self.nameless(copy, MARK, &format!("{from}-{:032x}-{course:x}", self.pair()))
    }

    fn named_mark(&self, copy: Copy, revived: Seq) -> Option<Bytes> {
        let to = (Position::of(&self.to), &self.to[..]);
        Some(own_key(copy, to, NAMED_MARK, self.sender_name()?, &format!("{revived:x}")))
    }

    fn stub(&self, copy: Copy, stamp: u128) -> Bytes {
        self.nameless(copy, STUB, &format!("{:032x}-{stamp:032x}", self.pair()))
    }

    fn nameless(&self, copy: Copy, kind: u8, rest: &str) -> Bytes {
        copy.own_key(Position::of(&self.to), b"", &[&[kind], rest.as_bytes()].concat())
    }

    /// Stored keys depend on it, so it may never change.
    fn pair(&self) -> u128 {
        let from = match &self.from {
            Sender::Named(name) => name,
            Sender::Erased(_, pair) => return *pair,
        };
        let hash = digest(&SHA256, &[&[self.to.len() as u8], &self.to[..], from].concat());
        u128::from_be_bytes(*hash.as_ref().first_chunk().expect("it has 32 bytes"))
    }
}

impl fmt::Display for Outbox {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "from {} to \"{}\"", self.from, self.to.escape_ascii())
    }
}

impl fmt::Display for Sender {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Named(name) => write!(out, "\"{}\"", name.escape_ascii()),
            Self::Erased(position, _) => write!(out, "an erased group at {}", Position(*position)),
        }
    }
}

/// The id of a stored letter. Its version is that too, unless it was [disowned](Letters::disown).
fn id_of(letter: &Item) -> Seq {
    split_number(&letter.key).and_then(|it| it.1.try_into().ok()).unwrap_or(letter.version)
}

/// The kind, the owner and the other group of an [`own_key`].
fn names_in(key: &Bytes) -> Option<(u8, Bytes, Bytes)> {
    let (_, stored) = keys::split(key)?;
    let (_, owner) = keys::group_in(&key.slice_ref(stored.stem.strip_suffix(b"!")?))?;
    let (kind, rest) = stored.portable[stored.stem.len()..].split_first()?;
    let other = key.slice_ref(rest.split(|byte| *byte == b'-').next()?);
    Some((*kind, owner, keys::name_in(&other)?))
}

/// An own key of `owner` that is about `other`.
fn own_key(
    copy: Copy,
    (position, owner): (Position, &[u8]),
    kind: u8,
    other: &[u8],
    tail: &str,
) -> Bytes {
    let mut rest = vec![kind];
    keys::put_name(&mut rest, other);
    copy.own_key(position, owner, &[&rest, &b"-"[..], tail.as_bytes()].concat())
}

/// Whether `ops` deliver a letter. They then end with its mark, and at most two other notes.
#[cfg(feature = "host")]
pub(crate) fn is_delivery(ops: &[Op]) -> bool {
    let is_mark = |key: &[u8]| {
        keys::split(key).is_some_and(|(_, it)| {
            it.stem.ends_with(b"!") && it.portable.get(it.stem.len()) == Some(&MARK)
        })
    };
    ops.iter().rev().take(3).any(|op| matches!(op, Op::Put { key, .. } if is_mark(key)))
}

/// Has `commit`, which may have an idempotency `key`, put `letter` in an outbox of `sender`. It gives the
/// letter's digest, and fails if no receiver could take it. It `files` that outbox in the [index], or not.
pub(crate) fn post(
    (sender, commit, key): (&[u8], &mut Commit, Option<&Bytes>),
    (copy, files): (Copy, bool),
    (revived, author): (Seq, Author),
    letter: Letter,
) -> Result<[u8; 8], String> {
    let (Letter { to, ops }, id) = (letter, commit.id.as_ref());
    let mut trial = Commit { ops: ops.clone(), ..Commit::new().id("", 0) };
    if trial.is_erasure()
        || ops.iter().any(|op| matches!(op, Op::SetRetention { .. } | Op::Backdate { .. }))
    {
        return Err("a letter changes only keys of the lanes that it names".into());
    }
    let longest = Copy { number: u32::MAX, first_shard: 0, shards: 1 };
    let seat = Seat { deed: Bytes::new(), tenure: 1, copy: longest, revived, held: [].into() };
    Translator::default().commit((&to, Position(0)), Some(&seat), &mut trial)?;
    let scope = trial.id.take().and_then(|id| id.scope).expect("it was just given one");
    trial.validate(1).map_err(|error| error.to_string())?;
    if trial.bytes() > LETTER_BYTES {
        let bytes = trial.bytes();
        return Err(format!("letter too large: {bytes} bytes, and the limit is {LETTER_BYTES}"));
    }
    let prefix = own_key(copy, (Position::of(sender), sender), OUTBOX, &to.name, "");
    let entry = files.then(|| Outbox::new(sender, &to.name).file_letter(copy, commit));
    commit.ops.extend(entry);
    let is_bare = |id: &Identity| id.born.is_none_or(|born| born == Identity::FINDS_OUT);
    // A group's `born` lets a commit run in one course alone. A client moves its own on as it retries.
    let stamp = id
        .filter(|id| !id.is_born_in_group || is_bare(id))
        .map(|id| xxh3_128(&[&scope.digest[..], &id.number.to_le_bytes(), &id.client].concat()));
    let may_repeat = author.may_repeat || id.is_some_and(is_bare);
    let (lanes, course) = (to.lanes, revived ^ author.line);
    let value =
        Envelope { revived, lanes, ops, stamp, course, may_repeat, is_named: false, keyed: None }
            .encode();
    let shard = copy.first_shard;
    let Some(key) = key else {
        commit.ops.push(Op::Append { shard, prefix, value });
        return Ok(scope.digest);
    };
    // An append has no blanks, so it only draws the id.
    let stamp = xxh3_128_with_seed(&[&scope.digest[..], key].concat(), KEYED).to_le_bytes();
    let value = Bytes::from([&value[..], &stamp].concat());
    let blanks = [
        Blank::of_key(prefix.len(), Fill::Number(commit.ops.len() as u32)),
        Blank::of_value(value.len(), Fill::Deadline(Duration::ZERO, Skew::key(copy.number))),
    ];
    commit.ops.push(Op::Append { shard, prefix: prefix.clone(), value: Bytes::new() });
    commit.ops.push(Op::PutWith { shard, key: prefix, value, blanks: blanks.into() });
    Ok(scope.digest)
}
