//! Encryption. Each place has random keys of its own, which it keeps under the operator's.
//!
//! ```text
//! encrypted = nonce:24  XChaCha20-Poly1305(bytes, with where they lie as associated data)
//! keys/a, keys/b, keys/1a, keys/1b, … = seal(the place's keys, newest first, encrypted)
//! ```
//!
//! So no piece passes for another, and a change of the operator's key rewrites only `keys`. The `N`th
//! change draws a key for what follows, and creates `keys/Na`. Only one can, and it then overwrites
//! only lower numbers. So the highest number has every key that was ever used.

use std::path::PathBuf;
use std::str::FromStr;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use chacha20poly1305::aead::{Aead, AeadInOut, Payload};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use hex::FromHex;
use parking_lot::Mutex;
use shardroot_store::format::{seal, unseal};

use crate::destination::Destination;
use crate::lease::if_whole;
use crate::{Error, Place, Result, fork, pack, record};

pub(crate) const DIR: &str = "keys";
const NONCE_BYTES: usize = 24;

type Source = dyn Fn() -> Result<Keys> + Send + Sync;
static USUAL: OnceLock<Arc<Source>> = OnceLock::new();

/// An operator's keys. Any of them opens a place, and a new or rekeyed place gets the first.
#[derive(Clone)]
pub struct Keys(Vec<Key>);

#[derive(Clone, Copy)]
struct Key([u8; 32]);

/// Where a place gets the operator's keys, and its own once those were read.
pub(crate) struct Ring {
    source: Option<Arc<Source>>,
    own: Mutex<Option<Arc<Keys>>>,
}

impl Keys {
    fn decrypt(&self, site: &str, bytes: &[u8]) -> Option<Vec<u8>> {
        self.0.iter().find_map(|key| key.decrypt(site, bytes))
    }

    /// What a place stores of its own.
    fn under(&self, operators: &Self) -> Bytes {
        let (plain, mut bytes) = (Vec::from_iter(self.0.iter().flat_map(|it| it.0)), Vec::new());
        operators.0[0].encrypt(DIR, &plain, &mut bytes);
        seal(&bytes).into()
    }

    /// Reads a text file, as [`from_str`](Self::from_str) does.
    pub fn read(file: &std::path::Path) -> Result<Self> {
        let wrong = |why: String| Error::Invalid(format!("the key file {}: {why}", file.display()));
        let bytes = std::fs::read(file).map_err(|error| wrong(error.to_string()))?;
        encoding_rs::UTF_8.decode(&bytes).0.parse().map_err(wrong)
    }

    /// Has every place that this process opens from now on use the keys in `file`, as it uses the
    /// `AWS_*` variables. The file is read again for each backup. Only the first call counts.
    pub fn use_file(file: PathBuf) -> Result<()> {
        Self::read(&file)?;
        USUAL.get_or_init(|| Arc::new(move || Self::read(&file)));
        Ok(())
    }
}

impl FromStr for Keys {
    type Err = String;

    /// Each line has a key of 64 hex digits, or is blank or begins with `#`. No error shows one.
    fn from_str(text: &str) -> Result<Self, String> {
        let advice = "`openssl rand -hex 32` makes one";
        let lines = text.split(['\n', '\r']).map(str::trim);
        let lines = lines.filter(|line| !line.is_empty() && !line.starts_with('#'));
        match lines.map(|line| FromHex::from_hex(line).map(Key)).collect::<Result<Vec<_>, _>>() {
            Ok(keys) if keys.is_empty() => Err(format!("it has no key, and {advice}")),
            Ok(keys) => Ok(Self(keys)),
            Err(_) => Err(format!("each line must be a key of 64 hex digits, and {advice}")),
        }
    }
}

impl Key {
    fn encrypt(self, site: &str, bytes: &[u8], out: &mut Vec<u8>) {
        let (nonce, start) = (random::<NONCE_BYTES>(), out.len() + NONCE_BYTES);
        out.extend_from_slice(&nonce);
        out.extend_from_slice(bytes);
        let tag = XChaCha20Poly1305::new(&self.0.into())
            .encrypt_inout_detached(&nonce.into(), site.as_bytes(), (&mut out[start..]).into())
            .expect("no object nears the cipher's limit of 256 GiB");
        out.extend_from_slice(&tag);
    }

    fn decrypt(self, site: &str, bytes: &[u8]) -> Option<Vec<u8>> {
        let (&nonce, msg) = bytes.split_first_chunk::<NONCE_BYTES>()?;
        let cipher = XChaCha20Poly1305::new(&self.0.into());
        cipher.decrypt(&nonce.into(), Payload { msg, aad: site.as_bytes() }).ok()
    }
}

impl Ring {
    pub fn usual() -> Self {
        Self { source: USUAL.get().cloned(), own: Mutex::default() }
    }

    /// One for another place, with the same operator.
    pub fn another(&self) -> Self {
        Self { source: self.source.clone(), own: Mutex::default() }
    }
}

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

    /// Comes before a backup. It gives a new place its key, mends a bad copy of that, and keeps any
    /// place or destination from holding backups both with a key and without.
    pub(crate) fn prepare_key(&self) -> Result<()> {
        let has_key = self.has_key()?;
        let keys = self.ring.source.as_ref().map(|source| source()).transpose()?;
        if has_key && keys.is_none() {
            return Err(self.mismatch());
        }
        let is_first = || Ok::<_, Error>(self.list(record::DIR)?.is_empty());
        let destination = Destination::of(self)?;
        destination.iter().try_for_each(|it| it.admit(keys.as_ref(), is_first()?))?;
        let Some(keys) = keys else { return Ok(()) };
        if !has_key && is_first()? && self.list(pack::DIR)?.is_empty() {
            // Of two first backups, one saves its key and both read that.
            self.put_new(&copies(0)[0], Keys(vec![Key(random())]).under(&keys))?;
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

    /// The copies of its keys that are missing or damaged.
    pub(crate) fn bad_key_copies(&self) -> Result<Vec<String>> {
        let rekeys = if self.is_encrypted() { self.rekeys()? } else { None };
        let all = rekeys.into_iter().flat_map(|last| 0..=last).flat_map(copies);
        let if_bad = |copy: String| self.read_key(&copy).map(|it| it.is_none().then_some(copy));
        all.filter_map(|copy| if_bad(copy).transpose()).collect()
    }

    /// Draws another key of its own, and puts them all under the first of `keys`.
    fn change_key(&self, keys: &Keys) -> Result<Keys> {
        let mut own = self.unlock(keys)?.0;
        let rekeys = own.0.len();
        own.0.insert(0, Key(random()));
        // Of two changes at once, one saves its key and both read that.
        self.put_new(&copies(rekeys)[0], own.under(keys))?;
        let own = self.unlock(keys)?.0;
        let stored = own.under(keys);
        (0..own.0.len()).rev().flat_map(copies).try_for_each(|it| self.put(&it, stored.clone()))?;
        self.remove_drafts(DIR, |_| true).map(|()| own)
    }

    /// Says that it was opened with a key and has none, or the other way round.
    pub(crate) fn mismatch(&self) -> Error {
        Error::Invalid(match self.is_encrypted() {
            true => format!(
                "{self} has backups that are not encrypted, or has lost its folder `{DIR}`: leave out \
                 --backup-key, or give encrypted backups a new place"
            ),
            false => format!("{self} is encrypted: give its key with --backup-key"),
        })
    }

    /// Whether one of `keys` opens it. `None` if it has no whole copy of its own.
    pub(crate) fn opens_with(&self, keys: &Keys) -> Result<Option<bool>> {
        let opens = |stored: Vec<u8>| keys.decrypt(DIR, &stored).is_some();
        copies(0).iter().try_fold(None, |best, copy| Ok(self.read_key(copy)?.map(opens).max(best)))
    }

    pub(crate) fn has_key(&self) -> Result<bool> {
        Ok(self.rekeys()?.is_some())
    }

    /// How often its key was changed, if it has one.
    fn rekeys(&self) -> Result<Option<usize>> {
        let listed = self.list_some(DIR, |name| number_of(name).is_some())?;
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
    fn unlock(&self, keys: &Keys) -> Result<(Keys, Vec<u8>)> {
        let (rekeys, mut has_whole) = (self.rekeys()?.ok_or_else(|| self.mismatch())?, false);
        for copy in (0..=rekeys).rev().flat_map(copies) {
            let Some(stored) = self.read_key(&copy)? else { continue };
            let Some(plain) = keys.decrypt(DIR, &stored) else {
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
                self.name_of(DIR)
            ))
        })
    }

    fn read_key(&self, copy: &str) -> Result<Option<Vec<u8>>> {
        Ok(if_whole(self.get(copy))?.and_then(|bytes| unseal(&bytes)))
    }
}

/// Puts `place` and the branches of its forks under the first of its keys, so that no other opens them,
/// and gives later backups a key that no other has ever opened.
/// It may run beside a backup, and again after an interruption. It says whether there was any key to change.
pub fn rekey(place: &Place) -> Result<bool> {
    let why = "give --backup-key, with the new key on its first line and the old one below";
    let keys = place.ring.source.as_ref().ok_or_else(|| Error::Invalid(why.into()))?()?;
    if !place.has_key()? {
        return Ok(false);
    }
    place.change_key(&keys)?;
    for branch in fork::branches(place)? {
        if !place.list(&format!("{branch}/{DIR}"))?.is_empty() {
            rekey(&place.inside(&branch)?)?;
        }
    }
    Ok(true)
}

/// Every backup is lost with the place's keys, so they are kept twice.
fn copies(rekeys: usize) -> [String; 2] {
    let number = if rekeys == 0 { String::new() } else { rekeys.to_string() };
    ["a", "b"].map(|copy| format!("{DIR}/{number}{copy}"))
}

fn number_of(object: &str) -> Option<usize> {
    let number = object.strip_prefix(DIR)?.strip_prefix('/')?.strip_suffix(['a', 'b'])?;
    let number = number.parse::<u16>().unwrap_or(0).into();
    copies(number).iter().any(|it| it == object).then_some(number)
}

fn random<const BYTES: usize>() -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    getrandom::fill(&mut bytes).expect("Linux always has random bytes");
    bytes
}
