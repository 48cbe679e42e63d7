//! Reads that hold only while the store serves their range.

use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Buf;

use crate::bar::{Bar, ByKey};
use crate::shared::Shared;
use crate::tree::{Lookup, Reach};
use crate::{Answer, Bytes, DEEDS_SHARD, Error, Page, Read, Reads, Result, Seq};

/// A deed, and the tenure that some reads require of it.
pub struct Deed {
    key: Bytes,
    pub(crate) tenure: Seq,
    /// A saved root at which it had that tenure, or 0.
    held_at: AtomicU64,
    prefix_len: Option<fn(&[u8]) -> usize>,
    bar: Option<Box<Bar>>,
}

impl Deed {
    /// The deed `key` at `tenure`.
    pub fn new(key: Bytes, tenure: Seq) -> Self {
        Self { key, tenure, held_at: 0.into(), prefix_len: None, bar: None }
    }

    /// Has scans under it leave out so many bytes from the start of each key and cursor.
    pub fn trimming(self, prefix_len: fn(&[u8]) -> usize) -> Self {
        Self { prefix_len: Some(prefix_len), ..self }
    }

    /// How many bytes it trims from a key that begins with `start`.
    pub(crate) fn trimmed(&self, start: &[u8]) -> usize {
        self.prefix_len.map_or(0, |prefix_len| prefix_len(start))
    }

    /// The same deed, for reads that have this `bar`, or none.
    pub fn with_bar(&self, bar: Option<Bar>) -> Self {
        let (key, held_at) = (self.key.clone(), self.held_at.load(Ordering::Acquire).into());
        Self { key, held_at, bar: bar.map(Box::new), ..*self }
    }

    /// See [`with_bar`](Self::with_bar).
    pub fn bar(&self) -> Option<&Bar> {
        self.bar.as_deref()
    }

    /// That bar, if each key that is found must pass it.
    pub(crate) fn by_key(&self) -> Option<ByKey> {
        self.bar()?.by_key
    }

    /// What was `found` for `reads`, if it passes that. `ask` reads at the same root.
    pub(crate) fn sift(
        &self,
        (reads, mut found): (&[Read], Reads),
        reach: Reach,
        ask: impl Fn(&[Read]) -> Result<Lookup<Reads>>,
    ) -> Result<Lookup<Reads>> {
        let Some(by_key) = self.by_key() else { return Ok(Lookup::Found(found)) };
        let ask = &mut |read| Ok(ask(&[read])?.map(|mut it| it.answers.remove(0)));
        for pair in reads.iter().zip(&mut found.answers) {
            match by_key.sift(pair, ask)? {
                Lookup::Found(true) => {}
                Lookup::Found(false) if reach == Reach::Disk => return Err(Bar::error()),
                Lookup::Found(false) | Lookup::NeedsDisk => return Ok(Lookup::NeedsDisk),
                Lookup::Gone => return Ok(Lookup::Gone),
            }
        }
        Ok(Lookup::Found(found))
    }

    /// Trims the keys that were `found`.
    pub(crate) fn trim(&self, found: &mut Reads) {
        let Some(prefix_len) = self.prefix_len else { return };
        for answer in &mut found.answers {
            let Answer::Page(Page { entries, cursor }) = answer else { continue };
            // All of a scan's keys have one prefix.
            let mut length = None;
            for key in entries.iter_mut().map(|item| &mut item.key).chain(cursor) {
                key.advance(*length.get_or_insert_with(|| prefix_len(key)));
            }
        }
    }

    /// Fails unless reads may be answered at the saved root `at`.
    pub(crate) fn check(
        &self,
        shared: &Shared,
        deeds_changed: impl FnOnce() -> Seq,
        at: Seq,
        reach: Reach,
    ) -> Result<Lookup<()>> {
        let held = self.check_tenure(shared, deeds_changed, at, reach)?;
        let Some(Bar { late, is_likely, by_key: None }) = self.bar() else { return Ok(held) };
        held.and_then(|()| {
            if *is_likely && reach != Reach::Disk {
                return Ok(Lookup::NeedsDisk);
            }
            let found = shared.tree(late.shard).scan(&shared.forest, late, at, reach)?;
            found.and_then(|page| match page == Page::default() {
                true => Ok(Lookup::Found(())),
                false if reach == Reach::Disk => Err(Bar::error()),
                false => Ok(Lookup::NeedsDisk),
            })
        })
    }

    /// It reads the key only if the deeds' shard has changed, so that most reads write nothing that
    /// all cores share.
    fn check_tenure(
        &self,
        shared: &Shared,
        deeds_changed: impl FnOnce() -> Seq,
        at: Seq,
        reach: Reach,
    ) -> Result<Lookup<()>> {
        let held_at = self.held_at.load(Ordering::Acquire);
        if held_at > 0 && deeds_changed() <= held_at.min(at) {
            return Ok(Lookup::Found(()));
        }
        let found = shared.tree(DEEDS_SHARD).get(&shared.forest, &self.key, at, reach)?;
        found.and_then(|found| {
            check_tenure(&self.key, self.tenure, found.map(|it| it.version))
                .map_err(Error::Moved)?;
            self.held_at.fetch_max(at, Ordering::Release);
            Ok(Lookup::Found(()))
        })
    }
}

/// Says what is wrong, unless the version that was `found` of `deed` is the `tenure`.
pub(crate) fn check_tenure(deed: &[u8], tenure: Seq, found: Option<Seq>) -> Result<(), String> {
    if found == Some(tenure) {
        return Ok(());
    }
    let state = found.map_or("is absent".into(), |version| format!("is at version {version}"));
    let deed = deed[..deed.len().min(128)].escape_ascii();
    Err(format!(
        "deed \"{deed}\" {state}, so tenure {tenure} does not hold here: find the new route"
    ))
}
