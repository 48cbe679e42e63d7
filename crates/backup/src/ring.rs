//! An operator's keys, and the cipher. [`key`](crate::key) says how a place uses them.

use std::path::PathBuf;
use std::str::FromStr;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use chacha20poly1305::aead::{Aead, AeadInOut, Payload};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use hex::FromHex;
use parking_lot::Mutex;
use shardroot_store::format::seal;

use crate::layout::KEYS;
use crate::{Error, Result};

const NONCE_BYTES: usize = 24;

/// Tells an operator's key from that operator's others.
pub(crate) type Print = [u8; 4];
/// They follow a place's own keys, and must not be taken for one more.
const MOST_LEFT: usize = (size_of::<Key>() - 1) / size_of::<Print>();

pub(crate) type Source = dyn Fn() -> Result<Keys> + Send + Sync;
static USUAL: OnceLock<Arc<Source>> = OnceLock::new();

/// An operator's keys. Any of them opens a place, and a new or rekeyed place gets the first.
#[derive(Clone)]
pub struct Keys(pub(crate) Vec<Key>);

#[derive(Clone, Copy)]
pub(crate) struct Key(pub [u8; 32]);

/// Where a place gets the operator's keys, and its own once those were read.
pub(crate) struct Ring {
    pub(crate) source: Option<Arc<Source>>,
    pub(crate) own: Mutex<Option<Arc<Keys>>>,
}

impl Keys {
    pub(crate) fn decrypt(&self, site: &str, bytes: &[u8]) -> Option<Vec<u8>> {
        self.0.iter().find_map(|key| key.decrypt(site, bytes))
    }

    /// What a place stores of its own, and of the operator's keys that it has `left`.
    pub(crate) fn under(&self, operators: &Self, left: &[Print]) -> Bytes {
        let own = self.0.iter().flat_map(|it| it.0);
        let plain = Vec::from_iter(own.chain(left.iter().take(MOST_LEFT).flatten().copied()));
        let mut bytes = Vec::new();
        operators.0[0].encrypt(KEYS, &plain, &mut bytes);
        seal(&bytes).into()
    }

    /// The operator's keys that a place will have left once it is under the first of these, newest
    /// first, if it has `stored` this.
    pub(crate) fn left_by(&self, stored: &[u8]) -> Vec<Print> {
        let opened = |(at, key): (usize, &Key)| Some((at, key.decrypt(KEYS, stored)?));
        let Some((at, plain)) = self.0.iter().enumerate().find_map(opened) else { return vec![] };
        let earlier = plain.as_chunks::<{ size_of::<Key>() }>().1.as_chunks().0.iter().copied();
        (at > 0).then(|| self.0[at].print()).into_iter().chain(earlier).collect()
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
    pub(crate) fn print(self) -> Print {
        *blake3::derive_key("shardroot key print", &self.0).first_chunk().expect("it has 32 bytes")
    }

    pub(crate) fn encrypt(self, site: &str, bytes: &[u8], out: &mut Vec<u8>) {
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

pub(crate) fn random<const BYTES: usize>() -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    getrandom::fill(&mut bytes).expect("Linux always has random bytes");
    bytes
}
