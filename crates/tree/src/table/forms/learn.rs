//! Finds the forms under which a log's ids rise.
//!
//! It tries every place where an id could start, on a sample of the log's keys. A key *rises* if its
//! id is above all earlier ones of its shape, which is what keeps it from being a stray.

use std::cmp::Reverse;

use super::{Digits, Form, Forms, Shape, digits, separated};
use crate::Map;

/// How many keys to learn from.
pub const SAMPLE_KEYS: usize = 96;

/// A form needs this many rising keys, and two in three of those that it fits. Ids in no order pass
/// that test a few times in a million.
const LEAST_RISING: usize = 12;

/// Keys that come in their own order, as a load's do, rise under any form and show nothing.
const LEAST_TURNS: usize = 3;

/// The furthest into a key that an id is looked for, unless it follows a separator.
const LONGEST_PREFIX: usize = 48;

/// How some keys fare under one form.
#[derive(Default)]
struct Trial<'k> {
    highest: Option<Digits>,
    keys: usize,
    rising: usize,
    /// The last key that rose, and how many were below the one that rose before them.
    last: &'k [u8],
    turns: usize,
    /// The length of the first key's prefix.
    len: usize,
}

impl<'k> Trial<'k> {
    fn add(&mut self, key: &'k [u8], id: Digits) {
        self.keys += 1;
        if Some(id) > self.highest {
            (self.highest, self.rising) = (Some(id), self.rising + 1);
            self.turns += usize::from(key < std::mem::replace(&mut self.last, key));
        }
    }

    fn passes(&self) -> bool {
        self.rising >= LEAST_RISING && 3 * self.rising >= 2 * self.keys && self.turns >= LEAST_TURNS
    }
}

/// The forms for keys like those of `sample`, which are in the order that they were written.
/// `older` gives the highest id of a shape in older runs.
///
/// A change makes strays of one run's keys, so the `current` forms stay unless others do far better.
pub fn learn(
    sample: &[&[u8]],
    current: Forms,
    older: impl Fn(Shape) -> Option<Digits> + Copy,
) -> Forms {
    let rising = |forms: Forms| {
        let mut trials = Map::<Shape, Trial>::default();
        for (key, id) in sample.iter().filter_map(|key| Some((key, forms.id(key)?))) {
            let start = || Trial { highest: older(id.prefix.shape), ..Trial::default() };
            trials.entry(id.prefix.shape).or_insert_with(start).add(key, id.digits);
        }
        // The first of a shape rises whatever it is.
        trials.values().map(|trial| trial.rising.saturating_sub(1)).sum::<usize>()
    };
    let to_beat = rising(current) + LEAST_RISING.max(sample.len() / 6);
    if to_beat >= sample.len() {
        return current;
    }
    let (mut forms, mut left) = (Forms::default(), sample.to_vec());
    for slot in &mut forms.0 {
        let Some(form) = best(&left, older) else { break };
        left.retain(|key| form.prefix(key).is_none());
        *slot = Some(form);
    }
    [Forms::default(), forms].into_iter().find(|&forms| rising(forms) > to_beat).unwrap_or(current)
}

/// Of the forms under which about the most `keys` rise, the one with the shortest prefix. A longer
/// one takes in bytes of the id that have yet to change.
fn best(keys: &[&[u8]], older: impl Fn(Shape) -> Option<Digits>) -> Option<Form> {
    let mut trials = Map::<Form, Trial>::default();
    for key in keys {
        for (form, len) in candidates(key) {
            let start = || Trial { highest: older(form.shape()), len, ..Trial::default() };
            trials.entry(form).or_insert_with(start).add(key, digits(&key[len..]));
        }
    }
    trials.retain(|_, trial| trial.passes());
    let most = trials.values().map(|trial| trial.rising).max()?;
    let good = trials.into_iter().filter(|(_, trial)| 8 * trial.rising >= 7 * most);
    // One that follows a separator outlasts a change in the width of what comes before, and one that
    // names its bytes leaves out kinds of key that the sample has missed.
    let best = good.min_by_key(|&(form, ref trial)| {
        (trial.len, trial.keys - trial.rising, Reverse(trial.rising), Reverse(form))
    });
    best.map(|(form, _)| form)
}

/// Each form that fits `key` and leaves it an id, with the length of its prefix.
fn candidates(key: &[u8]) -> impl Iterator<Item = (Form, usize)> {
    let fixed = (0..=LONGEST_PREFIX).map(|len| (None, 0, len));
    let anchored = separated(key).flat_map(|it| [0, 1].map(|len| (Some(it.shape), it.len, len)));
    let places = fixed.chain(anchored).filter(|(_, start, len)| start + len < key.len());
    places.flat_map(|(after, start, len)| {
        let own = &key[start..start + len];
        let ends = [(false, false), (false, true), (true, false), (true, true)];
        ends.into_iter().take(1 << len.min(2)).map(move |(has_first, has_last)| {
            let (first, last) = (has_first.then(|| own[0]), has_last.then(|| own[len - 1]));
            (Form { after, len: len as u8, first, last }, start + len)
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A key, from a conversation and a time in milliseconds.
    type Make = fn(u64, u64) -> Vec<u8>;

    /// The length of the prefix that is learned for `key`, among keys that take turns with `other`.
    fn learned(make: Make, other: Make) -> Option<usize> {
        let mut rng = fastrand::Rng::with_seed(1);
        let keys = (0..SAMPLE_KEYS as u64).map(|at| {
            [make, make, other][rng.usize(..3)](rng.u64(..50_000), 1_800_000_000_000 + at * 377)
        });
        let keys = Vec::from_iter(keys);
        let sample = Vec::from_iter(keys.iter().map(Vec::as_slice));
        let forms = learn(&sample, Forms::default(), |_| None);
        forms.fitting(&make(4321, 1_900_000_000_000)).next().map(|prefix| prefix.len)
    }

    fn binary(start: &[u8], chat: u64, kind: &[u8], id: u64) -> Vec<u8> {
        [start, &chat.to_be_bytes(), kind, &id.to_be_bytes()].concat()
    }

    #[test]
    fn it_finds_where_ids_start() {
        let alone = |make| learned(make, make);
        assert_eq!(alone(|chat, time| binary(b"", chat, b"", time)), Some(8));
        assert_eq!(alone(|chat, time| format!("{chat:08}{time:016}").into()), Some(8));
        assert_eq!(alone(|chat, time| format!("c/{chat}/{time:x}-{chat:x}-ab").into()), Some(7));

        let member: Make = |chat, time| binary(b"\x01", chat, b"u", time.reverse_bits());
        assert_eq!(learned(|chat, time| binary(b"\x01", chat, b"m", time), member), Some(10));
        let inbox: Make = |chat, time| binary(b"\x02", chat, b"", time.reverse_bits());
        assert_eq!(learned(|chat, time| binary(b"\x01", chat, b"", time), inbox), Some(9));
        let message: Make = |chat, time| binary(format!("c/{chat}/m/").as_bytes(), 0, b"", time);
        assert_eq!(learned(message, |chat, _| format!("c/{chat}/name").into()), Some(8));
    }

    #[test]
    fn it_learns_nothing_where_the_default_serves_or_ids_do_not_rise() {
        let alone = |make| learned(make, make);
        assert_eq!(alone(|chat, time| format!("c/{chat:05}/m/{time}").into()), None);
        assert_eq!(alone(|chat, time| binary(b"", chat, b"m", time.reverse_bits())), None);
        assert_eq!(alone(|chat, time| binary(b"", time, b"m", chat)), None, "in their own order");
    }
}
