//! The store's own pin, which keeps the last returned root readable once a checkpoint has passed it.
//!
//! Observers show no later root, and after an expiry, a crash or a hang-up there may never be one.
//! So the manifest in force names an older one that leads to that root, and the store holds it as a
//! reader would. What it keeps is history, and it ends as history does: by age, by size, or on request.
//!
//! A return does not end it. The commit that returns a root may be empty, and nothing may follow that.

use super::Reclaimer;
use crate::Seq;
use crate::format::manifest::Manifest;

#[derive(Default)]
pub(super) struct OwnPin {
    /// The generation that the manifest in force names, and the root that it is for.
    named: Option<(u64, Seq)>,
    /// No root below this is kept.
    floor: Seq,
}

impl OwnPin {
    /// Moves to what `manifest`, which is now in force, names.
    pub fn follow(&mut self, manifest: &Manifest) {
        self.named = manifest.kept.map(|kept| (kept, manifest.overview.returned().seq));
    }

    /// The generation that it holds, until it ends.
    pub fn held(&self) -> Option<u64> {
        self.named.filter(|&(_, seq)| seq >= self.floor).map(|(generation, _)| generation)
    }

    pub fn names(&self, generation: u64) -> bool {
        self.named.is_some_and(|(named, _)| named == generation)
    }

    /// The generation that it has let go, and that the manifest in force still names.
    pub fn ended(&self) -> Option<u64> {
        self.named.filter(|_| self.held().is_none()).map(|(generation, _)| generation)
    }

    pub fn end_below(&mut self, seq: Seq) {
        self.floor = self.floor.max(seq);
    }

    pub fn end(&mut self) {
        self.end_below(self.named.map_or(0, |(_, seq)| seq + 1));
    }
}

impl Reclaimer {
    /// The generation for `next` to name, which is to follow the manifest `in_force`.
    pub fn kept_for(&self, next: &Manifest, in_force: &Manifest) -> Option<u64> {
        let pin = &self.retained.lock().own_pin;
        let root = next.overview.last_returned.filter(|root| root.seq >= pin.floor)?;
        let leads_there = in_force.overview.position.head.seq <= root.seq;
        if leads_there { Some(in_force.generation) } else { pin.held() }
    }

    /// Ends the pin if it holds a manifest before `generation`, and says whether it did.
    pub fn end_own_pin_before(&self, generation: u64) -> bool {
        let pin = &mut self.retained.lock().own_pin;
        pin.held().is_some_and(|held| held < generation).then(|| pin.end()).is_some()
    }
}
