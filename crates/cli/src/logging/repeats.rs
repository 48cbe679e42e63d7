//! Keeps an error that comes again and again from flooding the log.

use std::collections::BTreeMap;

/// How many lines of one kind are written before the rest are held back.
const BURST: u64 = 5;
/// Lines of any more kinds than this count as one kind.
const KINDS: usize = 256;

/// The warnings and errors that have come lately. Lines are of one kind if they differ only in
/// decimal or hexadecimal digits, as times, shards, addresses and roots do.
#[derive(Default)]
pub struct Repeats(BTreeMap<Vec<u8>, Kind>);

#[derive(Default)]
struct Kind {
    written: u64,
    /// How many were held back in this period, and the last of them.
    held: u64,
    last: Vec<u8>,
}

impl Repeats {
    /// Counts `line`, and says whether it must wait for the period's end.
    pub fn holds_back(&mut self, line: &[u8]) -> bool {
        let mut words: Vec<u8> =
            line.iter().copied().filter(|it| !it.is_ascii_hexdigit()).collect();
        if self.0.len() >= KINDS && !self.0.contains_key(&words) {
            words.clear();
        }
        let kind = self.0.entry(words).or_default();
        if kind.written < BURST {
            kind.written += 1;
            return false;
        }
        kind.held += 1;
        line.clone_into(&mut kind.last);
        true
    }

    /// Gives the last held line of each kind, and how many were held. A kind gets a new burst only
    /// after a period with none held.
    pub fn end_period(&mut self) -> Vec<(Vec<u8>, u64)> {
        self.0.retain(|_, kind| kind.held > 0);
        self.0
            .values_mut()
            .map(|kind| (kind.last.clone(), std::mem::take(&mut kind.held)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gives_one_line_a_period_and_hides_no_other_error() {
        let mut repeats = Repeats::default();
        let line = |shard: u64| format!("cannot write shard {shard:x}: no room").into_bytes();
        for written in [BURST, 0, 0] {
            let passed = (0..1000).filter(|&shard| !repeats.holds_back(&line(shard))).count();
            assert_eq!(passed as u64, written);
            assert!(!repeats.holds_back(b"cannot write shard 1: I/O error"));
            assert_eq!(repeats.end_period(), [(line(999), 1000 - written)]);
        }
        assert_eq!(repeats.end_period(), []);
        assert!(!repeats.holds_back(&line(0)));
    }

    #[test]
    fn a_flood_of_lines_that_all_differ_is_bounded_too() {
        let mut repeats = Repeats::default();
        let passed = (1..2000).filter(|&length| !repeats.holds_back(&vec![b'x'; length])).count();
        assert_eq!(passed, KINDS + BURST as usize);
    }
}
