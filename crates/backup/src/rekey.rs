//! Gives a place its first key before a backup, and changes the operator's.

use shardroot_store::format::seal;

use crate::destination::Destination;
use crate::key::copies;
use crate::layout::{KEYS, PACKS, RECORDS};
use crate::ring::{Key, random};
use crate::{Error, Keys, Place, Result, fork};

impl Place {
    /// Comes before a backup. It gives a new place its key, mends a bad copy of that, and keeps any
    /// place or destination from holding backups both with a key and without.
    pub(crate) fn prepare_key(&self) -> Result<()> {
        let has_key = self.has_key()?;
        let keys = self.ring.source.as_ref().map(|source| source()).transpose()?;
        if has_key && keys.is_none() {
            return Err(self.mismatch());
        }
        let is_first = || Ok::<_, Error>(self.list(RECORDS)?.is_empty());
        let destination = Destination::of(self)?;
        destination.iter().try_for_each(|it| it.admit(keys.as_ref(), is_first()?))?;
        let Some(keys) = keys else { return Ok(()) };
        if !has_key && is_first()? && self.list(PACKS)?.is_empty() {
            // Of two first backups, one saves its key and both read that.
            self.put_new(&copies(0)[0], Keys(vec![Key(random())]).under(&keys, &[]))?;
        }
        let (mut own, stored) = self.unlock(&keys)?;
        let bad = self.bad_key_copies()?;
        bad.iter().try_for_each(|copy| self.put(copy, seal(&stored).into()))?;
        // Those writes may have been slow, and a rekey meanwhile cannot have replaced them.
        if let Some(source) = self.ring.source.as_ref().filter(|_| !has_key || !bad.is_empty())
            && let now = source()?
            && now.0[0].0 != keys.0[0].0
        {
            own = self.change_key(&Keys([now.0, keys.0].concat()))?;
        }
        // This user may have the right to write only in its own place.
        if let Some(Err(error)) = destination.map(|it| it.mark()) {
            tracing::warn!("cannot tell the other partitions that this one is encrypted: {error}");
        }
        *self.ring.own.lock() = Some(own.into());
        Ok(())
    }

    /// Draws another key of its own, and puts them all under the first of `keys`.
    fn change_key(&self, keys: &Keys) -> Result<Keys> {
        let (mut own, stored) = self.unlock(keys)?;
        let (rekeys, left) = (own.0.len(), keys.left_by(&stored));
        own.0.insert(0, Key(random()));
        // Of two changes at once, one saves its key and both read that.
        self.put_new(&copies(rekeys)[0], own.under(keys, &left))?;
        let own = self.unlock(keys)?.0;
        let stored = own.under(keys, &left);
        (0..own.0.len()).rev().flat_map(copies).try_for_each(|it| self.put(&it, stored.clone()))?;
        self.remove_drafts(KEYS, |_| true).map(|()| own)
    }
}

/// The operator's keys, for a change.
fn keys_of(place: &Place) -> Result<Keys> {
    let why = "give --backup-key, with the new key on its first line and the old one below";
    place.ring.source.as_ref().ok_or_else(|| Error::Invalid(why.into()))?()
}

/// Whether the first of its keys is the new one, as far as `place` shows: it has yet to leave one of the
/// others, or it has left them all. Otherwise the operator may mean another, and remove the only one that
/// opens it. `None` if it has no key.
pub fn has_new_key_first(place: &Place) -> Result<Option<bool>> {
    let keys = keys_of(place)?;
    let Some(rekeys) = place.rekeys()? else { return Ok(None) };
    let (left, others) = (keys.left_by(&place.unlock(&keys)?.1), Keys(keys.0[1..].to_vec()));
    for copy in (0..=rekeys).flat_map(copies) {
        if place.read_key(&copy)?.is_some_and(|it| others.decrypt(KEYS, &it).is_some()) {
            return Ok(Some(true));
        }
    }
    Ok(Some(!others.0.is_empty() && others.0.iter().all(|it| left.contains(&it.print()))))
}

/// Puts `place` and the branches of its forks under the first of its keys, so that no other opens them,
/// and gives later backups a key that no other has ever opened.
/// It may run beside a backup, and again after an interruption. It says whether there was any key to change.
pub fn rekey(place: &Place) -> Result<bool> {
    let keys = keys_of(place)?;
    if !place.has_key()? {
        return Ok(false);
    }
    place.change_key(&keys)?;
    for branch in fork::branches(place)? {
        if !place.list(&format!("{branch}/{KEYS}"))?.is_empty() {
            rekey(&place.inside(&branch)?)?;
        }
    }
    Ok(true)
}
