//! Lets a rerun of a load see that it has nothing to renew.
//!
//! An equal key may be from an earlier dump, and too old on some copy, and no age here shows that it
//! is not. So each chunk ends with a commit whose identity is a hash of the dump, the chunk's keys and
//! the versions that they got. If that identity is used, this very dump gave the keys their ages.
//! A seal that is missing or forgotten only has the keys put again.

use std::time::Duration;

use shardroot_store::{Bytes, Commit, CommitError, Op, Outcome, Seq};

use crate::json::{Dumped, Failure};
use crate::runtime::block_on;
use crate::writer::Writer;

/// A client's name that stands for some entries at some versions.
pub struct Seal(String);

impl Seal {
    /// There is none unless each entry's dump can be told from all others.
    pub fn of(mut versions: Vec<(&Dumped, Seq)>) -> Option<Self> {
        versions.sort_unstable_by_key(|&(entry, _)| (entry.shard, &entry.key));
        let mut hasher = blake3::Hasher::new();
        for &(Dumped { shard, key, age_s, dump, .. }, version) in &versions {
            let numbers = [u64::from(*shard), key.len() as u64, (*age_s)?, version];
            hasher.update(dump.as_ref()?.as_bytes());
            hasher.update(numbers.map(u64::to_le_bytes).as_flattened()).update(key);
        }
        (!versions.is_empty()).then(|| Self(format!("load-{}", &hasher.finalize().to_hex()[..32])))
    }

    /// Only a commit that changes something is remembered, so this backdates no key by nothing.
    pub fn save(&self, writer: &Writer) {
        let (first, last, age) = (Bytes::new(), Bytes::new(), Duration::ZERO);
        let commit = Commit::new().op(Op::Backdate { of_shard: 0, first, last, age });
        if let Err(error) = self.send(writer, commit) {
            let error = Failure::from(error);
            tracing::warn!(%error, "some keys are loaded, but a rerun may put them again");
        }
    }

    /// An empty commit writes nothing, and is invalid only if a different one has used its identity.
    pub fn is_saved(&self, writer: &Writer) -> bool {
        matches!(self.send(writer, Commit::new()), Err(CommitError::Invalid(_)))
    }

    fn send(&self, writer: &Writer, commit: Commit) -> Outcome {
        block_on(writer.commit(commit.id(self.0.clone(), 1)))
    }
}
