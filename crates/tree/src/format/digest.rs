//! A short hash of what a commit asks for. It is kept with the commit's receipt, and tells a retry
//! from another commit under the same identity.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::retention::micros;
use crate::{Commit, Expect, Op, ShardId};

/// It guards against a caller's mistake, not against a caller who looks for two equal digests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest([u8; 8]);

impl Digest {
    /// Stands for a commit that was saved in format 1, which had no digests.
    pub const UNKNOWN: Digest = Digest([0; 8]);

    /// Covers all of `commit` but its identity and tenures, unless a scope gives it. Digests are
    /// stored, so this may never change.
    pub fn of(commit: &Commit) -> Digest {
        if let Some(scope) = commit.id.as_ref().and_then(|id| id.scope) {
            return Digest(u64::from_le_bytes(scope.digest).max(1).to_le_bytes());
        }
        let mut chain = Chain(commit.skip_unchanged.into());
        for condition in &commit.conditions {
            let (shard, key) = (condition.shard, &condition.key);
            match &condition.expect {
                Expect::Absent => chain.item(1, shard, 0, [key]),
                Expect::Present => chain.item(2, shard, 0, [key]),
                Expect::Version(version) => chain.item(3, shard, *version, [key]),
                Expect::Value(value) => chain.item(4, shard, 0, [key, value]),
                Expect::Once(digest) => chain.item(20, shard, 0, [key, digest]),
                Expect::Tenure(_) | Expect::Preserving => {}
            }
        }
        for op in &commit.ops {
            match op {
                Op::Put { shard, key, value } => chain.item(5, *shard, 0, [key, value]),
                Op::PutAt { shard, key, value, version } => {
                    chain.item(14, *shard, *version, [key, value])
                }
                Op::Delete { shard, key } => chain.item(6, *shard, 0, [key]),
                Op::DeleteRange { shard, start, end, before_seq } => {
                    let before_seq = before_seq.unwrap_or(u64::MAX);
                    match end {
                        Some(end) => chain.item(7, *shard, before_seq, [start, end]),
                        None => chain.item(8, *shard, before_seq, [start]),
                    }
                }
                Op::Add { shard, key, by } => chain.item(9, *shard, by.cast_unsigned(), [key]),
                Op::Append { shard, prefix, value } => chain.item(10, *shard, 0, [prefix, value]),
                Op::Expire { shard, pattern, before_seq } => {
                    chain.item(11, *shard, *before_seq, [pattern]);
                }
                Op::SetRetention { pattern, after } => chain.item(12, 0, micros(*after), [pattern]),
                Op::Backdate { of_shard, first, last, age } => {
                    chain.item(13, *of_shard, age.as_micros() as u64, [first, last]);
                }
                Op::DeleteAfter { shard, key, is_appended, after } => {
                    chain.item(16 + u64::from(*is_appended), *shard, micros(Some(*after)), [key]);
                }
                Op::PutWith { shard, key, value, blanks } => {
                    let blanks = super::seal(blanks).into();
                    chain.item(15, *shard, 0, [key, value, &blanks]);
                }
            }
        }
        Digest(chain.0.max(1).to_le_bytes())
    }
}

/// Hashes each string where it lies, with the hash so far as the seed.
struct Chain(u64);

impl Chain {
    fn item<const N: usize>(
        &mut self,
        tag: u64,
        shard: ShardId,
        number: u64,
        strings: [&bytes::Bytes; N],
    ) {
        let head = [tag << 32 | u64::from(shard), number].map(u64::to_le_bytes);
        let seed = xxh3_64_with_seed(head.as_flattened(), self.0);
        self.0 = strings.iter().fold(seed, |seed, string| xxh3_64_with_seed(string, seed));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn variety() -> Vec<Commit> {
        let new = Commit::new;
        let range = |end: Option<&'static str>, before_seq| {
            let end = end.map(Into::into);
            new().op(Op::DeleteRange { shard: 0, start: "a".into(), end, before_seq })
        };
        vec![
            new(),
            new().put(0, "a", "b"),
            Commit { skip_unchanged: true, ..new().put(0, "a", "b") },
            new().put(1, "a", "b"),
            new().put(0, "b", "a"),
            new().put(0, "ab", ""),
            new().put(0, "", "ab"),
            new().put(0, "a", "b").put(0, "a", "c"),
            new().put(0, "a", "c").put(0, "a", "b"),
            new().append(0, "a", "b"),
            new().delete(0, "a"),
            new().add(0, "a", 0),
            new().add(0, "a", -1),
            range(None, None),
            range(None, Some(3)),
            range(Some("b"), None),
            range(Some("b"), Some(3)),
            new().when(0, "a", Expect::Absent),
            new().when(0, "a", Expect::Present),
            new().when(0, "a", Expect::Version(0)),
            new().when(0, "a", Expect::Version(1)),
            new().when(0, "a", Expect::Value("b".into())),
            new().when(0, "a", Expect::Value("c".into())),
        ]
    }

    #[test]
    fn every_part_of_a_commit_but_its_identity_counts() {
        for (at, commit) in variety().into_iter().enumerate() {
            let digest = Digest::of(&commit.id("client", 1));
            let is_same = variety().into_iter().map(|other| digest == Digest::of(&other));
            assert!(is_same.enumerate().all(|(other, is_same)| is_same == (other == at)));
        }
    }

    #[test]
    fn stored_digests_keep_their_meaning() {
        let all: Vec<u8> = variety().iter().flat_map(|commit| Digest::of(commit).0).collect();
        assert_eq!(crate::format::checksum(&all), 1_335_330_410);
    }
}
