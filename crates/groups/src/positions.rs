//! Where groups lie among all possible names.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use rangemap::RangeSet;
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

/// One above the highest position.
const END: u64 = 1 << 48;

/// The first 48 bits of the SHA-256 of a group's name. As text it is 12 hex digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position(pub u64);

/// A set of positions. As text it is `FIRST-LAST`, or several such with commas.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Positions(RangeSet<u64>);

impl Position {
    /// That of the group `name`.
    pub fn of(name: &[u8]) -> Self {
        let hash = digest(&SHA256, name);
        Self(u64::from_be_bytes(*hash.as_ref().first_chunk().expect("it has 32 bytes")) >> 16)
    }
}

impl Positions {
    /// Every position.
    pub fn all() -> Self {
        Self::from_iter(Some(0..END))
    }

    /// The same in `count` equal shares, or fewer if it has too few.
    pub fn split(&self, count: u32) -> Vec<Self> {
        let total = self.count();
        // The position that has `rank` others below it.
        let at = |mut rank: u64| {
            let within = |it: Range<u64>| {
                let found = Some(it.start + rank).filter(|position| it.contains(position));
                rank = rank.saturating_sub(it.end - it.start);
                found
            };
            self.intervals().find_map(within).unwrap_or(END)
        };
        let edge =
            |index: u32| at((u128::from(total) * u128::from(index) / u128::from(count)) as u64);
        let share = |index| self.common(&Self::from_iter(Some(edge(index)..edge(index + 1))));
        (0..count).map(share).filter(|share| !share.is_empty()).collect()
    }

    /// How many there are.
    pub fn count(&self) -> u64 {
        self.intervals().map(|it| it.end - it.start).sum()
    }

    /// Its intervals, in order. No two touch.
    pub fn intervals(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }

    /// The shortest interval that has them all.
    pub fn hull(&self) -> Range<u64> {
        self.0.first().map_or(0, |it| it.start)..self.0.last().map_or(0, |it| it.end)
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `position` is one of them.
    pub fn contains(&self, position: Position) -> bool {
        self.0.contains(&position.0)
    }

    /// Whether any is in both.
    pub fn overlaps(&self, other: &Self) -> bool {
        other.0.iter().any(|interval| self.0.overlaps(interval))
    }

    /// Whether it has all of `other`.
    pub fn covers(&self, other: &Self) -> bool {
        other.0.iter().all(|interval| self.0.gaps(interval).next().is_none())
    }

    /// Those that are in both.
    pub fn common(&self, other: &Self) -> Self {
        self.0.intersection(&other.0).collect()
    }

    /// Those that `other` lacks.
    pub fn without(&self, other: &Self) -> Self {
        self.0.iter().flat_map(|interval| other.0.gaps(interval)).collect()
    }

    /// Adds `other`.
    pub fn add(&mut self, other: &Self) {
        self.0.extend(other.intervals());
    }
}

impl From<Position> for Positions {
    fn from(Position(only): Position) -> Self {
        Self::from_iter(Some(only..only + 1))
    }
}

impl FromIterator<Range<u64>> for Positions {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(intervals: I) -> Self {
        let clipped = intervals.into_iter().map(|it| it.start..it.end.min(END));
        Self(clipped.filter(|interval| !interval.is_empty()).collect())
    }
}

impl<'a> FromIterator<&'a Positions> for Positions {
    fn from_iter<I: IntoIterator<Item = &'a Positions>>(sets: I) -> Self {
        sets.into_iter().flat_map(Positions::intervals).collect()
    }
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:012x}", self.0)
    }
}

impl fmt::Display for Positions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.intervals().enumerate().try_for_each(|(index, Range { start, end })| {
            let comma = if index > 0 { "," } else { "" };
            write!(formatter, "{comma}{}-{}", Position(start), Position(end - 1))
        })
    }
}

impl fmt::Debug for Positions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for Positions {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let position = |text: &str| {
            let is_whole = text.len() == 12 && text.bytes().all(|it| it.is_ascii_hexdigit());
            u64::from_str_radix(text, 16).ok().filter(|_| is_whole)
        };
        let interval = |text: &str| {
            let (first, last) = text.split_once('-')?;
            Some(position(first)?..position(last)? + 1).filter(|it| !it.is_empty())
        };
        let all: Option<Self> = text.split(',').map(interval).collect();
        all.ok_or("give FIRST-LAST, each of 12 hex digits, as `shardroot ranges` prints them")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_is_the_start_of_sha_256() {
        assert_eq!(Position::of(b"abc").to_string(), "ba7816bf8f01");
    }

    #[test]
    fn positions_are_read_as_they_are_printed() {
        let some = Positions::all().without(&Position(7).into());
        assert_eq!(some.to_string(), "000000000000-000000000006,000000000008-ffffffffffff");
        assert_eq!(some.to_string().parse(), Ok(some));
        for bad in ["", "0-f", "00000000000f-000000000001", "+00000000000-ffffffffffff"] {
            assert!(bad.parse::<Positions>().is_err(), "{bad}");
        }
    }
}
