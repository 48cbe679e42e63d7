//! Repeats of the commits that a gateway or `apply` of release 0.6.0 has saved.
//!
//! That put all timers last, where one could fall on another key. A record or a receipt has the digest
//! of that order.

use shardroot_client::Client;
use shardroot_store::{Bytes, Cause, Commit, CommitError, Group, Level, Op, Outcome};
use tokio::sync::oneshot;

use super::{Asked, Line};

const _: () = Level::FIVE.assert_spoken();

/// What that release made of `text`, unless it is the same as `commit`. It must never run.
/// The group and the lane in `places` stand in for those that it lacks.
pub fn former(
    text: &[u8],
    places: (Option<Group>, Option<Bytes>),
    commit: &Commit,
) -> Option<Commit> {
    let is_timer = |op: &Op| matches!(op, Op::DeleteAfter { .. });
    let mut lists = commit.letters.iter().map(|it| &it.ops).chain([&commit.ops]);
    // Two timers that both come last may have changed places.
    if lists.all(|ops| !ops.iter().rev().skip(1).any(is_timer)) {
        return None;
    }
    let last = |ops: Vec<Op>, timers: Vec<(usize, Op)>| {
        ops.into_iter().chain(timers.into_iter().map(|it| it.1)).collect()
    };
    let (line, group) = Line::parse_with(text, places, last).ok()?;
    let Asked::Commit(former) = line.asked else { return None };
    (former != *commit).then(|| group.into_iter().fold(former, Commit::in_group))
}

/// The outcome of `former` and its partition, unless it is sure that another commit has used its `key`,
/// or with none its identity.
pub async fn look_up(
    client: &Client,
    mut former: Commit,
    key: Option<Bytes>,
) -> Option<(Outcome, Option<u32>)> {
    let (outcome, partition) = match key {
        Some(key) => client.look_up_keyed(former, key).await,
        None => {
            // No store has had this `born`, so it is only looked up.
            former.id.as_mut()?.born = Some(0);
            let (done, ended) = oneshot::channel();
            client.submit_located(former, |outcome, at| drop(done.send((outcome, at))));
            ended.await.expect("a client answers every commit")
        }
    };
    let outcome = match outcome {
        Err(CommitError::Invalid(_) | CommitError::Refused(Cause::Superseded, _)) => return None,
        Err(CommitError::Refused(cause, why)) if cause != Cause::Held => {
            Err(CommitError::Unknown(cause, why))
        }
        outcome => outcome,
    };
    Some((outcome, partition))
}
