//! How far each partition has come, as the catalogue notes it at `note/PARTITION/`.
//!
//! A disk that is rolled back keeps its store and its epoch, so only a witness can tell. A note lags, so
//! it can prove that a disk is old, and never that one is current. But a sole voter shows other partitions
//! nothing beyond its note. So if its disk has the noted commit, it has lost nothing that they have seen.
//!
//! The catalogue may go back with it. So the other side of each letter's delivery is a witness too,
//! and keeps a note at `note/PARTITION/CLUSTER/`. Whoever has had a letter can then prove the
//! disk old. A partition that retires leaves its notes to another, with its own number added to each key.
//! No letter is delivered without that note. A full disk takes it only for letters that it could take too.
//!
//! Each note replaces the one that its writer has checked, and no other. So two courses of one store
//! cannot both go on being noted, even those of a machine that was put back with its memory.

use std::cmp::Ordering;
use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use shardroot_store::observer::{Cursor, Observer, ObserverOptions};
use shardroot_store::{Head, Store};
use shardroot_types::{Answer, Commit, DEEDS_SHARD, Op, Origin, Read, Scan};

use crate::edits::Edits;
use crate::fleet::{Ask, Call, Carry, Reply, reply};
use crate::records::{self, NOTES, Saved, notes_key};
use crate::{Fault, Result, keys};

/// A root that a partition has saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// The partition's.
    pub generation: u64,
    /// Its store's.
    pub epoch: u64,
    /// The root.
    pub head: Head,
    /// The line of its last commit.
    pub line: u64,
    /// The term and the index of a saved record that has that commit, or follows it.
    pub record: (u64, u64),
}

/// A leader's store.
#[derive(Clone, Copy)]
pub struct Led<'a> {
    /// The store.
    pub store: &'a Store,
    /// Its partition's.
    pub generation: u64,
    /// Whether no other node votes. Otherwise the next leader may note what this one has saved.
    pub is_sole: bool,
}

/// What became of a store's root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Noting {
    /// The catalogue of this store and epoch has the note, which is of that root or a later one.
    Saved(Origin, Note),
    /// The store lacks what this note proves to have been saved.
    Old(Note),
}

/// The way to the leader of the catalogue, or of another partition that takes notes.
pub trait Witness {
    /// As [`Fleet::call`](crate::Fleet::call).
    fn call(&self, call: Call) -> impl Future<Output = Result<(Origin, Reply)>>;
}

/// A witness that is to take notes even if its disk is full. They go as lists of one commit, which
/// release 0.6.0 takes then too.
pub struct Insisting<'a, W>(pub &'a W);

impl<W: Witness> Witness for Insisting<'_, W> {
    async fn call(&self, Call { origin, ask }: Call) -> Result<(Origin, Reply)> {
        let Ask::Commit { conditions, ops, .. } = ask else {
            return self.0.call(Call { origin, ask }).await;
        };
        let ask = Ask::Commits(vec![(conditions, ops)]);
        let (origin, reply) = self.0.call(Call { origin, ask }).await?;
        let outcome = reply!(reply, Reply::Commits(outcomes) => outcomes).pop();
        Ok((origin, Reply::Commit(reply!(outcome, Some(outcome) => outcome)?)))
    }
}

/// Writes the notes of one process, one at a time. Any of its calls may be dropped half way.
#[derive(Clone)]
pub struct Notary {
    key: String,
    /// What the catalogue had when it last answered, unless a call has failed since.
    held: Option<(Origin, Option<Saved<Note>>)>,
    /// The latest note that the catalogue has taken, and that is known to be of this store's course.
    taken: Option<Note>,
    /// A later one that the catalogue may have taken, or may yet. It is offered until that is known.
    offered: Option<Note>,
}

impl Note {
    /// That of the last saved root.
    pub fn of(Led { store, generation, .. }: Led<'_>) -> Self {
        let (epoch, head) = (store.info().epoch, store.head());
        Self { generation, epoch, head, line: store.line_of(head.seq), record: store.last_saved() }
    }

    /// The one that the catalogue's own `store` has of `partition`. It may wait for the disk.
    pub fn held_in(store: &Store, partition: u32) -> shardroot_store::Result<Option<Self>> {
        store
            .get(DEEDS_SHARD, notes_key(partition))?
            .map(|it| records::decode(&it.value))
            .transpose()
    }

    /// Whether it proves that `led` is on an old disk.
    pub fn outdates(&self, Led { store, generation, .. }: Led<'_>) -> bool {
        match self.history().cmp(&(generation, store.info().epoch)) {
            Ordering::Less => false,
            Ordering::Equal => !store.may_have_passed(self.head.seq, self.line),
            Ordering::Greater => true,
        }
    }

    /// The same, by the store's history too, which it reads from the disk. A machine that was put back with
    /// its memory, and has restarted since, may have another root at that `seq` of that line.
    pub fn outdates_at_start(&self, led: Led<'_>) -> bool {
        let root_then = || -> shardroot_store::Result<Option<Head>> {
            let from = Cursor::at(led.store.info(), self.head.seq.saturating_sub(1));
            let observer = Observer::of_saved(led.store, ObserverOptions { memory: 1 << 20 })?;
            Ok(observer.feed(from, &[])?.next_batch()?.map(|(record, _)| record.summary.head))
        };
        let now = Self::of(led);
        let is_another = || match now.head.seq == self.head.seq {
            true => now.head != self.head,
            // Once history has ended there, the line is all that is known.
            false => {
                self.head.seq > 0
                    && root_then().is_ok_and(|it| it.is_some_and(|it| it != self.head))
            }
        };
        self.outdates(led) || (now.covers(self) && is_another())
    }

    /// Whether it is of `other`'s root or a later one, given that one store has passed both.
    pub fn covers(&self, other: &Self) -> bool {
        self.history() == other.history() && self.head.seq >= other.head.seq
    }

    /// Rises with each recreation, recovery and salvage.
    fn history(&self) -> (u64, u64) {
        (self.generation, self.epoch)
    }
}

impl Notary {
    /// One for a node of `partition`, at the catalogue.
    pub fn new(partition: u32) -> Self {
        Self { key: notes_key(partition), held: None, taken: None, offered: None }
    }

    /// The same at another partition. Its store may seed another cluster, where generations begin anew.
    pub fn in_cluster(partition: u32, nonce: u64) -> Self {
        Self { key: format!("{}{nonce:x}/", notes_key(partition)), ..Self::new(partition) }
    }

    /// The latest note that the witness has of the partition, with those that were left to it.
    pub async fn latest(&self, witness: &impl Witness) -> Result<Option<Note>> {
        let ask = Ask::Read(vec![Read::Scan(Scan::prefix(DEEDS_SHARD, self.key.clone()))]);
        let (_, reply) = witness.call(Call { origin: None, ask }).await?;
        let found = reply!(reply, Reply::Read(reads) => reads);
        let notes = records::all_of(&found)?.iter().map(|it| records::decode::<Note>(&it.value));
        let notes: Vec<_> = notes.collect::<shardroot_types::Result<_>>()?;
        Ok(notes.into_iter().max_by_key(|it| (it.history(), it.head.seq)))
    }

    /// Asks the catalogue for the partition's note.
    pub async fn read(&mut self, witness: &impl Witness) -> Result<Option<Note>> {
        self.held = None;
        let ask = Ask::Read(vec![Read::Get { shard: DEEDS_SHARD, key: self.key.clone().into() }]);
        let (catalogue, reply) = witness.call(Call { origin: None, ask }).await?;
        let found = reply!(reply, Reply::Read(reads) => reads).answers.pop();
        let found = reply!(found, Some(Answer::Value(found)) => found);
        let note = found.map(|it| records::saved(&it.value, it.version)).transpose()?;
        Ok(self.held.insert((catalogue, note)).1.as_ref().map(|it| it.value))
    }

    /// Has the catalogue note `wanted`, which `led` has had, or a later root. It asks nothing if that is
    /// known to be done.
    pub async fn write(
        &mut self,
        witness: &impl Witness,
        led: Led<'_>,
        wanted: Note,
    ) -> Result<Noting> {
        loop {
            let Some((catalogue, held)) = self.held.clone() else {
                self.read(witness).await?;
                continue;
            };
            if let Some(Saved { value: note, .. }) = held {
                if note.outdates(led) || self.is_a_twins(&note, led) {
                    return Ok(Noting::Old(note));
                }
                // A catalogue that has been recovered may have any earlier note.
                self.taken = self.taken.filter(|it| it.covers(&note)).or(Some(note));
                if note.covers(&wanted) {
                    return Ok(Noting::Saved(catalogue, note));
                }
                // That one is taken, or its condition can never hold again.
                self.offered.take_if(|it| note.covers(it));
            }
            let now = Note::of(led);
            if now.history() != wanted.history() {
                return Err(Fault::Changed("the store has begun another epoch".into()));
            }
            self.offered.take_if(|it| it.history() != now.history());
            let value = *self.offered.get_or_insert(now);
            let commit = Commit::new().unchanged(self.key.clone(), held.as_ref());
            let Commit { conditions, ops, .. } = commit.record(self.key.clone(), &value);
            let ask = Ask::Commit { conditions, ops, carry: Carry::Nothing };
            self.held = None;
            match witness.call(Call { origin: Some(catalogue), ask }).await {
                Ok((_, reply)) => {
                    let version = reply!(reply, Reply::Commit(seq) => seq);
                    self.held = Some((catalogue, Some(Saved { value, version })));
                }
                Err(Fault::Changed(_)) => {}
                Err(fault) => return Err(fault),
            }
        }
    }

    /// Whether `note` is of a commit that this very run has saved, though it has no memory of noting
    /// that. Its machine was then put back with its memory, and may have given that `seq` anew.
    fn is_a_twins(&self, note: &Note, led: Led<'_>) -> bool {
        let is_known = self.offered == Some(*note) || self.taken.is_some_and(|it| it.covers(note));
        led.is_sole
            && led.store.is_own_line(note.line)
            && !is_known
            && note.head != led.store.head()
    }
}

/// Whether `ask` only reads a partition's notes, as a node does to learn whether its disk is an old one.
pub fn reads_notes(ask: &Ask) -> bool {
    let is_of_notes = |key: &[u8]| key.starts_with(NOTES.as_bytes());
    match ask {
        Ask::Read(reads) => match &reads[..] {
            [Read::Get { shard: DEEDS_SHARD, key }] => is_of_notes(key),
            [Read::Scan(Scan { shard: DEEDS_SHARD, start, end: Some(end), .. })] => {
                is_of_notes(start) && is_of_notes(end)
            }
            _ => false,
        },
        _ => false,
    }
}

/// Whether `ask` only saves a note. That shows nothing of the witness, so it is not itself noted.
pub fn is_note(ask: &Ask) -> bool {
    let puts_one = |op: &Op| matches!(op, Op::Put { shard: DEEDS_SHARD, key, .. } if key.starts_with(NOTES.as_bytes()));
    matches!(&ask.commits()[..], [(_, [op])] if puts_one(op))
}

/// Whether it is a note that a full disk should refuse, since it is not [`Insisting`].
pub fn is_modest_note(ask: &Ask) -> bool {
    matches!(ask, Ask::Commit { .. }) && is_note(ask)
}

/// Whether a full disk could take one of the deliveries in `ask`: it adds no data, and rests on none that does.
pub fn may_pass_a_full_disk(ask: &Ask) -> bool {
    let adds_data = |op: &Op| match op {
        Op::Put { key, .. } => keys::lane_of(key).is_some(),
        op => matches!(op, Op::Add { .. } | Op::Append { .. } | Op::PutWith { .. }),
    };
    let mut unmoved = HashSet::new();
    ask.commits().into_iter().any(|(conditions, ops)| {
        let fails =
            ops.iter().any(adds_data) || conditions.iter().any(|it| unmoved.contains(&it.key));
        if fails {
            unmoved.extend(ops.iter().filter_map(keys::of_op).map(|it| it.1));
        }
        !fails
    })
}

/// Bug 1934.
#[test]
fn only_a_delete_that_follows_no_put_may_pass_a_full_disk() {
    let letter = |commit: Commit, mark: &str| {
        let mark = format!("1/0123456789ab!h{mark}");
        let Commit { conditions, ops, .. } =
            commit.when(0, mark.clone(), shardroot_types::Expect::Present).put(0, mark, "");
        (conditions, ops)
    };
    let key = "1/0123456789abacme/0/k";
    let put = |mark| letter(Commit::new().put(0, key, ""), mark);
    let delete = |mark| letter(Commit::new().delete(0, key), mark);
    for (letters, passes) in [
        (vec![put("a")], false),
        (vec![put("a"), delete("a"), delete("a")], false),
        (vec![delete("a"), put("a")], true),
        (vec![put("a"), delete("b")], true),
    ] {
        assert_eq!(may_pass_a_full_disk(&Ask::Commits(letters)), passes);
    }
}
