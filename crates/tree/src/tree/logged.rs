//! What a shard's log says of one key. Most gets end here, so they can be answered in place.

use super::index::Need;
use super::log::Place;
use super::memtable::{Memtable, ready};
use super::{Forest, Tree};
use crate::Seq;
use crate::table::{Access, Moment, Record, key_hash};

pub(super) enum Logged<'m> {
    /// Its value lies at that place, and has that version.
    Live(Place, &'m [u8], Seq),
    Deleted,
    /// It was not written here. Its versions below this are deleted.
    Older(Moment),
}

impl Memtable {
    /// It must be [ready] for gets as of `at`. `hash` is the key's [`key_hash`].
    pub fn look_up(&self, key: &[u8], hash: u64, at: Seq) -> Logged<'_> {
        let Some(index) = self.index() else { return Logged::Older(Moment::default()) };
        let below = Moment::of(index.floors.below(key, at));
        let Some(place) = index.find(&self.log, key, hash, at) else {
            return Logged::Older(below.max(index.deletes.below(key, at)));
        };
        let (moment, Record { seq, value }) = self.log.record(place);
        let value = value.filter(|_| moment >= below && !index.deletes.hides(key, moment, at));
        value.map_or(Logged::Deleted, |value| Logged::Live(place, value, seq))
    }
}

impl Tree {
    /// Lends `take` the value and version of `key` as of `at`, if the log in memory has a live one.
    /// `take` runs under the log's lock.
    pub fn peek<T>(
        &self,
        forest: &Forest,
        key: &[u8],
        at: Seq,
        take: impl FnOnce(&[u8], Seq) -> Option<T>,
    ) -> Option<T> {
        let state = Some(self.state.read()).filter(|it| it.cold.is_none() && it.flushed <= at)?;
        let memtable = state.memtable(forest, self.shard).clone();
        drop(state);
        let memtable =
            ready(&memtable, forest, (self.shard, Access::Cache), (at, Need::Key)).ok()?;
        let Logged::Live(_, value, version) = memtable.look_up(key, key_hash(key), at) else {
            return None;
        };
        take(value, version)
    }
}
