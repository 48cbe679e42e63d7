//! Repeats of the keyed commits that a gateway of release 0.6.0 has saved.
//!
//! That put all timers last, where one could fall on another key. A record has the digest of that order.

use shardroot_client::Client;
use shardroot_store::{Bytes, Commit, CommitError, Level, Op, Outcome};

use crate::json::{Asked, Line};

const _: () = Level::FIVE.assert_spoken();

/// What that release made of `text`, unless it is the same as `commit`. It must never run.
pub fn former(text: &[u8], commit: &Commit) -> Option<Commit> {
    let is_timer = |op: &Op| matches!(op, Op::DeleteAfter { .. });
    let mut lists = commit.letters.iter().map(|it| &it.ops).chain([&commit.ops]);
    // Two timers that both come last may have changed places.
    if lists.all(|ops| !ops.iter().rev().skip(1).any(is_timer)) {
        return None;
    }
    let last = |ops: Vec<Op>, timers: Vec<(usize, Op)>| {
        ops.into_iter().chain(timers.into_iter().map(|it| it.1)).collect()
    };
    let (line, group) = Line::parse_with(text, (None, None), last).ok()?;
    let Asked::Commit(former) = line.asked else { return None };
    (former != *commit).then(|| group.into_iter().fold(former, Commit::in_group))
}

/// The outcome of `former` and its partition, if that is the commit which has used `key`.
pub async fn look_up(
    client: &Client,
    former: Commit,
    key: Bytes,
) -> Option<(Outcome, Option<u32>)> {
    let found = client.look_up_keyed(former, key).await;
    (!matches!(found.0, Err(CommitError::Invalid(_)))).then_some(found)
}
