//! What can be read of a conversation, and the right answers.

use rand::prelude::*;
use shardroot_store::{Bytes, Read, Scan, Seq, ShardId, appended_key};

use super::archive;
use super::author::{Author, Choice, Key, NOTE_BYTES, PREFIX_BYTES};
use super::script::{Fate, Script};
use crate::workload::Kind;

/// Entries in a read of a feed.
const NEWS: usize = 2;

/// Something to read of a conversation.
#[derive(Clone, Copy)]
pub(crate) enum Question {
    /// The message of a step, or in an archive the one with this id.
    Message(u32),
    /// The message that a step posted to the room, at this `seq`.
    Post(u32, Seq),
    /// A step's note, chosen by any number.
    Note(u32, usize),
    Counter,
    /// The end of the feed.
    Feed,
    /// The last messages, or those before a step's, or the head of a queue.
    Page {
        limit: usize,
        below: Option<u32>,
    },
}

/// An entry that a read must find.
pub(super) struct Expected {
    key: Key,
    /// Only the key's prefix is known. The store chose the rest.
    appended: bool,
    pub value: Vec<u8>,
    pub written_by: u32,
}

impl Expected {
    fn put(key: Key, value: Vec<u8>, written_by: u32) -> Self {
        Self { key, appended: false, value, written_by }
    }

    pub fn has_key(&self, key: &[u8], version: Option<Seq>) -> bool {
        match self.appended {
            true => is_appended(&self.key[..PREFIX_BYTES], key, version),
            false => key == self.key,
        }
    }
}

/// Whether an append to `prefix` gives `key`, at `version` if the target has versions.
pub(super) fn is_appended(prefix: &[u8], key: &[u8], version: Option<Seq>) -> bool {
    let number = |digits| str::from_utf8(digits).ok()?.parse().ok();
    let digits = key.strip_prefix(prefix).filter(|digits| digits.len() == 20);
    digits.is_some_and(|digits| version.is_none() || number(digits) == version)
}

impl Script {
    /// A question about one of the keys that `step` wrote.
    pub(super) fn question(&self, author: Author, step: u32, rng: &mut SmallRng) -> Question {
        match rng.random_range(0..64) {
            0 if self.has_feed(author) => Question::Feed,
            0..8 if self.traits.counters => Question::Counter,
            8..24 => Question::Note(step, rng.random::<u16>().into()),
            _ => Question::Message(step),
        }
    }

    pub(super) fn read(&self, author: Author, question: Question) -> Read {
        let get = |shard, key: &[u8]| Read::Get { shard, key: Bytes::copy_from_slice(key) };
        match question {
            Question::Message(step) => get(author.home, &author.message_key(step)),
            Question::Post(_, seq) => get(author.home, &appended_key(&self.room, seq)),
            Question::Note(step, pick) => {
                let shard = self.note(author, step, pick).map_or(author.home, |(shard, _)| shard);
                get(shard, &author.key(b'n', step))
            }
            Question::Counter => {
                let (shard, key) = self.counter(author);
                get(shard, &key)
            }
            Question::Feed => Read::Scan(last(self.counter(author).0, author.prefix(b'f'), NEWS)),
            Question::Page { limit, below } => {
                let scan = last(author.home, author.prefix(b'm'), limit);
                Read::Scan(match below {
                    _ if author.kind == Kind::Queue => Scan { reverse: false, ..scan },
                    Some(step) => Scan { end: Some(author.message(step)), ..scan },
                    None => scan,
                })
            }
        }
    }

    /// The right answer to `question` once `steps` commits have applied, and timers have deleted the
    /// message of each step that `has_gone`.
    pub(super) fn expect(
        &self,
        author: Author,
        question: Question,
        steps: u32,
        has_gone: impl Fn(u32) -> bool,
    ) -> Vec<Expected> {
        let message = |step| self.message(author, step, steps).filter(|_| !has_gone(step));
        let appended = |letter, value, written_by| Expected {
            appended: true,
            ..Expected::put(author.key(letter, 0), value, written_by)
        };
        match question {
            Question::Message(step) => message(step).into_iter().collect(),
            Question::Post(step, _) => vec![appended(b'r', self.post(author.seed, step), step)],
            Question::Note(step, pick) => {
                let note = self.note(author, step, pick).filter(|_| step < steps);
                let value = |slot| author.notes(step, slot + 1).split_off(slot * NOTE_BYTES);
                let key = author.key(b'n', step);
                note.map(|(_, slot)| Expected::put(key, value(slot), step)).into_iter().collect()
            }
            Question::Counter => {
                let (key, value) = (self.counter(author).1, steps.to_string().into_bytes());
                let last = steps.checked_sub(1);
                last.map(|last| Expected::put(key, value, last)).into_iter().collect()
            }
            Question::Feed => {
                let last = (0..steps).rev().take(NEWS);
                last.map(|step| appended(b'f', author.news(step), step)).collect()
            }
            Question::Page { limit, below } => {
                let kept = match author.kind {
                    Kind::Archive => archive::ids(0..steps),
                    _ => self.kept(author, steps),
                };
                author.paged(kept, below).filter_map(message).take(limit).collect()
            }
        }
    }

    fn message(&self, author: Author, step: u32, steps: u32) -> Option<Expected> {
        let (text, written_by) = match self.fate(author, step).filter(|&(_, at)| at < steps) {
            _ if author.kind == Kind::Archive => (Choice::Text, archive::importer(step, steps)?),
            _ if !self.kept(author, steps).contains(&step) => return None,
            Some((Fate::Deleted, _)) => return None,
            Some((Fate::Edited, at)) => (Choice::Edit, at),
            None => (Choice::Text, step),
        };
        let value = self.text(author.rng(step, text));
        Some(Expected::put(author.message_key(step), value, written_by))
    }

    /// The shard of one of a step's notes, and its place among them.
    fn note(&self, author: Author, step: u32, pick: usize) -> Option<(ShardId, usize)> {
        let shards = self.shards_of(author, step);
        let slot = pick.checked_rem(shards.len() - 1)?;
        Some((shards[slot + 1], slot))
    }
}

/// A scan of the last entries under `prefix`.
pub(super) fn last(shard: ShardId, prefix: Bytes, limit: usize) -> Scan {
    Scan { reverse: true, ..Scan::prefix(shard, prefix).limit(limit) }
}
