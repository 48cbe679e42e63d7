//! What is stored beside a timer, so that it can be found by its key and by its deadline.
//!
//! | Key | Shard | Meaning |
//! |---|---|---|
//! | `COPY/GROUP!lLANE KEY FORM`, in hashes | The key's | A *mark*. It says which timer is that key's |
//! | The same, with `b` for its form | The key's | A *birth*. Timers that were set before it are of an earlier life |
//! | `~COPY` | Each that has had a mark | A *flag*. Without it, no write needs to look for a mark |
//! | `~COPY+CLASS` | The same | A flag for one [`Class`] of keys, so that most others need not either |
//! | `~COPY-DEADLINE-SEQ-POSITION KIND` | The copy's first | A *hint*. One commit has set timers there for that time |
//!
//! A mark is one of its group's own keys, so it moves and is erased with that. The others have no name
//! in them, and a mover makes them anew. A copy is *indexed* once all its timers have these.
//!
//! A mark counts only while its key is there. A range delete or a rule leaves it, so the next write
//! of that key ends it.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_128;

use super::{DIGITS, PLACE_DIGITS, QUEUE, TAIL, spell, split};
use crate::commit::NUMBER_DIGITS;
use crate::stored::{MARKS, OWN, POSITION_DIGITS, Pieces, group_len, hash, hex};

const APART: u8 = b'~';
/// The kinds of hint: for a group's queue, or for that of a position's idempotency keys.
const KINDS: [u8; 2] = *b"gi";

/// What the keys of the records of indexed copies begin with, in the [deeds' shard](crate::DEEDS_SHARD).
pub const INDEXED: &str = "s/indexed/";

/// Keys whose lanes' hashes begin alike, and that all do, or all do not, end in a number. So the timers of
/// a lane's messages cost its counters nothing, nor most other lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Class([u8; 4]);

impl Class {
    /// That of a stored `key`, if it is in a lane.
    pub fn of(key: &[u8]) -> Option<Self> {
        let Pieces { stem, .. } = Pieces::of(key).filter(|it| it.stem.ends_with(b"/"))?;
        let [.., a, b, c] = spell(hash(stem) >> 52);
        Some(Self([a, b, c, form(key)]))
    }

    /// That of the key whose `mark` this is.
    pub fn of_mark(mark: &[u8]) -> Option<Self> {
        match mark[group_len(mark)..] {
            [OWN, MARKS, a, b, c, .., form] => Some(Self([a, b, c, form])),
            _ => None,
        }
    }

    /// The key of its flag in `copy`.
    pub fn flag(self, copy: u32) -> Bytes {
        [&flag(copy)[..], b"+", &self.0].concat().into()
    }
}

/// As a mark's last byte, it also keeps that from ending in 20 digits, as an appended key does.
fn form(key: &[u8]) -> u8 {
    if key.last_chunk::<NUMBER_DIGITS>().is_some_and(|it| it.iter().all(u8::is_ascii_digit)) {
        b'n'
    } else {
        b'k'
    }
}

/// Which of its group's timers one is. They sort as their keys do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Due {
    /// On its copy's clock.
    pub deadline: u64,
    /// That of the commit which set it.
    pub seq: u64,
    place: u32,
}

/// A hint's parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hint {
    /// The number of its copy.
    pub copy: u32,
    /// The first timer that it could stand for.
    pub first: Due,
    /// That of their group.
    pub position: u64,
    /// They are a group's, and not those of idempotency keys, whose queue has no name.
    pub is_named: bool,
}

impl Due {
    /// That of the stored `timer`.
    pub fn of(timer: &[u8]) -> Option<Self> {
        let (_, deadline) = split(timer)?;
        let (seq, place) = timer.last_chunk::<TAIL>()?[DIGITS + 1..].split_at(DIGITS);
        Some(Self { deadline, seq: hex(seq)?, place: hex(&place[1..])? as u32 })
    }

    /// What the keys of the timers share that its commit has set for its time, in the group of `key`.
    pub fn setting(self, key: &[u8]) -> Vec<u8> {
        let (deadline, seq) = (spell(self.deadline), spell(self.seq));
        [&key[..group_len(key)], &QUEUE, &deadline, b"-", &seq, b"-"].concat()
    }

    /// Its own key there.
    pub fn timer(self, key: &[u8]) -> Vec<u8> {
        [&self.setting(key), &spell(self.place.into())[DIGITS - PLACE_DIGITS..]].concat()
    }

    /// Whether it was set before the [`birth`] that has this value.
    pub fn is_before(self, birth: &[u8]) -> bool {
        spell(self.seq)[..] < *birth
    }

    /// As a mark has it.
    pub fn encode(self) -> Vec<u8> {
        [&self.deadline.to_be_bytes()[..], &self.seq.to_be_bytes(), &self.place.to_be_bytes()]
            .concat()
    }

    /// The other way.
    pub fn decode(value: &[u8]) -> Option<Self> {
        let (deadline, rest) = value.split_first_chunk()?;
        let (seq, place) = rest.split_first_chunk()?;
        let [deadline, seq] = [*deadline, *seq].map(u64::from_be_bytes);
        Some(Self { deadline, seq, place: u32::from_be_bytes(place.try_into().ok()?) })
    }
}

impl Hint {
    /// That for the stored `timer`.
    pub fn of(timer: &[u8]) -> Option<Self> {
        let (due, Pieces { copy, stem, position, .. }) = (Due::of(timer)?, Pieces::of(timer)?);
        let is_named = stem.len() > POSITION_DIGITS + 1;
        Some(Self { copy, first: Due { place: 0, ..due }, position, is_named })
    }

    /// The one whose key this is.
    pub fn parse(key: &[u8]) -> Option<Self> {
        let (kind, rest) = key.strip_prefix(&[APART])?.split_last()?;
        let mut numbers = rest.split(|it| *it == b'-').map(hex);
        let [copy, deadline, seq, position] = [(); 4].map(|()| numbers.next().flatten());
        let first = Due { deadline: deadline?, seq: seq?, place: 0 };
        let (copy, is_named) = (copy?.try_into().ok()?, *kind == KINDS[0]);
        Some(Self { copy, first, position: position?, is_named })
    }

    /// Its key.
    pub fn key(self) -> Bytes {
        let (start, seq) = (Self::bound(self.copy, self.first.deadline), spell(self.first.seq));
        let position = &spell(self.position)[DIGITS - POSITION_DIGITS..];
        [&start[..], b"-", &seq, b"-", position, &[KINDS[usize::from(!self.is_named)]]]
            .concat()
            .into()
    }

    /// The bound below those of `copy` with that `deadline` or a later one.
    pub fn bound(copy: u32, deadline: u64) -> Bytes {
        [&flag(copy)[..], b"-", &spell(deadline)].concat().into()
    }
}

/// The key of the flag of `copy`. Those of its classes follow it, and then its hints.
pub fn flag(copy: u32) -> Bytes {
    format!("{}{copy:x}", char::from(APART)).into()
}

/// The same for the copy of a stored `key`, spelled in `room`.
pub fn flag_for<'a>(key: &[u8], room: &'a mut [u8; 9]) -> Option<&'a [u8]> {
    let digits = key.iter().take(room.len()).position(|it| *it == b'/')?;
    room[0] = APART;
    room[1..=digits].copy_from_slice(&key[..digits]);
    Some(&room[..=digits])
}

/// The bound above that, and above its hints.
pub fn end(copy: u32) -> Bytes {
    [&flag(copy)[..], b"."].concat().into()
}

/// Whether `key` is a flag's or a hint's.
pub fn is_apart(key: &[u8]) -> bool {
    key.first() == Some(&APART)
}

/// The key of the record that `copy` is indexed.
pub fn indexed(copy: u32) -> Bytes {
    format!("{INDEXED}{copy:x}").into()
}

/// What the marks begin with in the group of the stored `key`.
pub fn marks(key: &[u8]) -> Vec<u8> {
    [&key[..group_len(key)], &[OWN, MARKS]].concat()
}

/// The key of the mark of a stored `key`, if that is in a lane.
pub fn mark(key: &[u8]) -> Option<Vec<u8>> {
    let Pieces { portable, stem, .. } = Pieces::of(key).filter(|it| it.stem.ends_with(b"/"))?;
    let (mut mark, mut digits) = (marks(key), [0; 48]);
    let hashes = [&hash(stem).to_be_bytes()[..], &xxh3_128(portable).to_be_bytes()].concat();
    hex::encode_to_slice(hashes, &mut digits).expect("it has two digits for each byte");
    mark.extend(digits.iter().chain(&[form(key)]));
    Some(mark)
}

/// The key of its birth, which it gets if it is put anew while some timers may lack their marks.
pub fn birth(key: &[u8]) -> Option<Vec<u8>> {
    let mut birth = mark(key)?;
    *birth.last_mut()? = b'b';
    Some(birth)
}

/// Whether `key` is a mark's or a birth's, or what a group's begin with.
pub fn is_mark(key: &[u8]) -> bool {
    key[group_len(key)..].starts_with(&[OWN, MARKS])
}

/// The stored key that the `timer` with this `value` deletes.
pub fn target(timer: &[u8], value: &[u8]) -> Vec<u8> {
    [&timer[..group_len(timer)], value].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_lies_in_its_keys_shard_and_a_hint_has_no_name() {
        let key = b"1f/0123456789abacme/0c/m/1";
        let lane = |key| hash(Pieces::of(key).unwrap().stem);
        let mark = mark(key).unwrap();
        assert!(lane(&mark) == lane(key) && is_mark(&mark) && !is_mark(key));
        assert_eq!((super::mark(&mark), Class::of_mark(&mark)), (None, Class::of(key)));
        let narrow = Class::of(key).unwrap().flag(1);
        assert!((flag(1)..Hint::bound(1, 0)).contains(&narrow) && Hint::parse(&narrow).is_none());

        let timer = b"1f/0123456789abacme!x000000000000ff-00000000000007-00001";
        let (due, hint) = (Due::of(timer).unwrap(), Hint::of(timer).unwrap());
        assert_eq!((due.timer(key), Due::decode(&due.encode())), (timer.to_vec(), Some(due)));
        assert_eq!(hint.key(), "~1f-000000000000ff-00000000000007-0123456789abg");
        assert_eq!((Hint::parse(&hint.key()), Hint::parse(&flag(0x1f))), (Some(hint), None));
        assert_eq!(flag_for(key, &mut [0; 9]), Some(&flag(0x1f)[..]));
        assert!(hint.key() < end(0x1f) && end(1) < flag(0x1f));
    }
}
