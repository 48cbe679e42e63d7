//! Fills in the blanks of an [`Op::PutWith`](crate::Op::PutWith).

use std::collections::BTreeMap;

use shardroot_types::timers::{self, Skew};
use shardroot_types::{Ahead, Blank, Fill, once};

use super::resolve::{Earlier, Need, Stop};
use crate::commit::{Number, numbered_key};
use crate::format::entry::{put_bytes, put_varint, take_bytes, take_varint};
use crate::{Cause, CommitError, DEEDS_SHARD, Seq};

const NUMBER: u64 = 0;
const SEQ: u64 = 1;
const NOW: u64 = 2;
const DEADLINE: u64 = 3;
const AHEAD: u64 = 4;

/// The blanks of one put, as they lie in its commit's buffer.
#[derive(Clone, Copy)]
pub(super) struct Blanks<'a>(pub &'a [u8]);

/// One of them.
struct Laid<'a> {
    in_key: bool,
    at: usize,
    kind: u64,
    /// An append's place, or a timer's microseconds.
    number: u64,
    skew: &'a [u8],
}

/// What is known of a commit once it is ordered.
pub(super) struct Facts {
    pub seq: Seq,
    /// The partition's clock.
    pub now: u64,
    /// The numbers of its appends that are above `seq`, by their places.
    pub ahead: BTreeMap<u32, Number>,
}

impl<'a> Blanks<'a> {
    pub fn encode(blanks: &[Blank], out: &mut Vec<u8>) {
        for Blank { in_key, at, fill } in blanks {
            let (kind, number, skew) = match fill {
                Fill::Number(op) => (NUMBER, u64::from(*op), &[][..]),
                Fill::Seq => (SEQ, 0, &[][..]),
                Fill::Ahead => (AHEAD, 0, &[][..]),
                Fill::Now => (NOW, 0, &[][..]),
                Fill::Deadline(after, skew) => {
                    (DEADLINE, after.as_nanos().div_ceil(1000) as u64, &skew[..])
                }
            };
            put_varint(out, u64::from(*at) << 4 | kind << 1 | u64::from(*in_key));
            put_varint(out, number);
            put_bytes(out, skew);
        }
    }

    /// Whether any needs the partition's clock.
    pub fn are_timed(self) -> bool {
        self.each().any(|it| matches!(it.kind, NOW | DEADLINE))
    }

    pub fn are_in_key(self) -> bool {
        self.each().any(|it| it.in_key)
    }

    /// The key in the deeds' shard that filling them reads, if any.
    pub fn key_read(self) -> Option<&'a [u8]> {
        self.each().find(|it| it.kind == DEADLINE).map(|it| it.skew)
    }

    /// The `given` key, or else value, with its blanks filled in.
    pub fn fill(
        self,
        (given, is_key): (&[u8], bool),
        facts: &Facts,
        earlier: &mut impl Earlier,
    ) -> Result<Vec<u8>, Stop> {
        let (mut out, mut done) = (Vec::with_capacity(given.len() + 2 * timers::DIGITS), 0);
        for Laid { at, kind, number, skew, .. } in self.each().filter(|it| it.in_key == is_key) {
            out.extend_from_slice(&given[std::mem::replace(&mut done, at)..at]);
            match kind {
                NUMBER => {
                    let ahead = facts.ahead.get(&(number as u32)).copied();
                    out.extend(numbered_key(&[], ahead.unwrap_or(facts.seq.into())));
                }
                SEQ => out.extend(timers::spell(facts.seq)),
                AHEAD => out.extend(once::spell_ahead(ahead_of(&facts.ahead)).bytes()),
                NOW => out.extend(timers::spell(facts.now)),
                _ => {
                    let now = skew_at(skew, earlier)?.to_copy(facts.now);
                    out.extend(timers::spell(now.saturating_add(number)));
                }
            }
        }
        out.extend_from_slice(&given[done..]);
        Ok(out)
    }

    fn each(self) -> impl Iterator<Item = Laid<'a>> {
        let mut rest = self.0;
        std::iter::from_fn(move || {
            let (head, number) = (take_varint(&mut rest)?, take_varint(&mut rest)?);
            let (in_key, kind, at) = (head & 1 == 1, head >> 1 & 7, (head >> 4) as usize);
            Some(Laid { in_key, at, kind, number, skew: take_bytes(&mut rest)? })
        })
    }
}

/// What a receipt says of the `numbers` in [`Facts::ahead`].
pub(super) fn ahead_of(numbers: &BTreeMap<u32, Number>) -> Ahead {
    match numbers.first_key_value().map(|(op, it)| (*op, u64::try_from(*it))) {
        None => Ahead::None,
        Some((op, Ok(number))) if numbers.len() == 1 => Ahead::One { op, number },
        Some(_) => Ahead::Unknown,
    }
}

pub(super) fn skew_at(key: &[u8], earlier: &mut impl Earlier) -> Result<Skew, Stop> {
    let found = earlier.get(DEEDS_SHARD, key, Need::Value)?;
    found.map_or(Some(Skew::default()), |it| Skew::parse(it.value)).ok_or_else(|| {
        let why = "the record of this range's clock cannot be read";
        Stop::Failed(CommitError::Refused(Cause::Damaged, why.into()))
    })
}
