//! Encryption. Each place has random keys of its own, which it keeps under the operator's.
//!
//! ```text
//! encrypted = nonce:24  XChaCha20-Poly1305(bytes, with where they lie as associated data)
//! keys/a, keys/b, keys/1a, keys/1b, … = seal(the place's keys, newest first, and prints of the operator's former ones, encrypted)
//! ```
//!
//! So no piece passes for another, and a change of the operator's key rewrites only `keys`. The `N`th
//! change draws a key for what follows, and creates `keys/Na`. Only one can, and it then overwrites
//! only lower numbers. So the highest number has every key that was ever used.

use std::sync::Arc;

use bytes::Bytes;
use shardroot_store::format::unseal;

use crate::error::if_whole;
use crate::layout::KEYS;
use crate::ring::{Key, Ring};
use crate::{Error, Keys, Place, Result};

impl Place {
    /// Encrypts its backups under `keys`, and reads only those that are.
    pub fn with_keys(mut self, keys: Keys) -> Self {
        self.ring = Ring { source: Some(Arc::new(move || Ok(keys.clone()))), ..Ring::usual() };
        self
    }

    pub(crate) fn is_encrypted(&self) -> bool {
        self.ring.source.is_some()
    }

    /// Appends `bytes` as they are stored at `site`, which no other bytes of the place have.
    pub(crate) fn encrypt(&self, site: &str, bytes: &[u8], out: &mut Vec<u8>) -> Result<()> {
        match self.own_keys()? {
            Some(own) => own.0[0].encrypt(site, bytes, out),
            None => out.extend_from_slice(bytes),
        }
        Ok(())
    }

    /// The other way. `None` if they were changed, or are another site's.
    pub(crate) fn decrypt(&self, site: &str, stored: Bytes) -> Result<Option<Bytes>> {
        let Some(own) = self.own_keys()? else { return Ok(Some(stored)) };
        let plain = own.decrypt(site, &stored);
        // They may be under a key that was drawn since these were read.
        if plain.is_none() && self.rekeys()? >= Some(own.0.len()) {
            *self.ring.own.lock() = None;
            return self.decrypt(site, stored);
        }
        Ok(plain.map(Bytes::from))
    }

    /// The copies of its keys that are missing or damaged.
    pub(crate) fn bad_key_copies(&self) -> Result<Vec<String>> {
        let rekeys = if self.is_encrypted() { self.rekeys()? } else { None };
        let all = rekeys.into_iter().flat_map(|last| 0..=last).flat_map(copies);
        let if_bad = |copy: String| self.read_key(&copy).map(|it| it.is_none().then_some(copy));
        all.filter_map(|copy| if_bad(copy).transpose()).collect()
    }

    /// Says that it was opened with a key and has none, or the other way round.
    pub(crate) fn mismatch(&self) -> Error {
        Error::Invalid(match self.is_encrypted() {
            true => format!(
                "{self} has backups that are not encrypted, or has lost its folder `{KEYS}`: leave out \
                 --backup-key, or give encrypted backups a new place"
            ),
            false => format!("{self} is encrypted: give its key with --backup-key"),
        })
    }

    /// Whether one of `keys` opens it. `None` if it has no whole copy of its own.
    pub(crate) fn opens_with(&self, keys: &Keys) -> Result<Option<bool>> {
        let opens = |stored: Vec<u8>| keys.decrypt(KEYS, &stored).is_some();
        copies(0).iter().try_fold(None, |best, copy| Ok(self.read_key(copy)?.map(opens).max(best)))
    }

    pub(crate) fn has_key(&self) -> Result<bool> {
        Ok(self.rekeys()?.is_some())
    }

    /// How often its key was changed, if it has one.
    pub(crate) fn rekeys(&self) -> Result<Option<usize>> {
        let listed = self.list_some(KEYS, |name| number_of(name).is_some())?;
        Ok(listed.iter().filter_map(|(name, _)| number_of(name)).max())
    }

    fn own_keys(&self) -> Result<Option<Arc<Keys>>> {
        let Some(source) = &self.ring.source else { return Ok(None) };
        let mut own = self.ring.own.lock();
        if own.is_none() {
            *own = Some(self.unlock(&source()?)?.0.into());
        }
        Ok(own.clone())
    }

    /// Its own keys, also as they are encrypted.
    pub(crate) fn unlock(&self, keys: &Keys) -> Result<(Keys, Vec<u8>)> {
        let (rekeys, mut has_whole) = (self.rekeys()?.ok_or_else(|| self.mismatch())?, false);
        for copy in (0..=rekeys).rev().flat_map(copies) {
            let Some(stored) = self.read_key(&copy)? else { continue };
            let Some(plain) = keys.decrypt(KEYS, &stored) else {
                has_whole = true;
                continue;
            };
            let own = Vec::from_iter(plain.as_chunks().0.iter().copied().map(Key));
            if own.len() > rekeys {
                return Ok((Keys(own), stored));
            }
        }
        Err(if has_whole {
            Error::Invalid(format!(
                "no key in --backup-key opens {self}: give the one that it has now"
            ))
        } else {
            Error::Invalid(format!(
                "both of the newest objects in {} are damaged: put one back from a copy, or start a new place",
                self.name_of(KEYS)
            ))
        })
    }

    pub(crate) fn read_key(&self, copy: &str) -> Result<Option<Vec<u8>>> {
        Ok(if_whole(self.get(copy))?.and_then(|bytes| unseal(&bytes)))
    }
}

/// Every backup is lost with the place's keys, so they are kept twice.
pub fn copies(rekeys: usize) -> [String; 2] {
    let number = if rekeys == 0 { String::new() } else { rekeys.to_string() };
    ["a", "b"].map(|copy| format!("{KEYS}/{number}{copy}"))
}

fn number_of(object: &str) -> Option<usize> {
    let number = object.strip_prefix(KEYS)?.strip_prefix('/')?.strip_suffix(['a', 'b'])?;
    let number = number.parse::<u16>().unwrap_or(0).into();
    copies(number).iter().any(|it| it == object).then_some(number)
}
