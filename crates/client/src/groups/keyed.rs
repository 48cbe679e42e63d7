//! Commits with idempotency keys. [`shardroot_groups::once`] has the rules.

use shardroot_groups::once::Attempt;
use tokio::sync::oneshot;

use crate::{Bytes, Client, Commit, Outcome};

impl Client {
    /// Saves a group's `commit`, unless any client has saved it under this `key` in the last ten
    /// minutes. Then it gives that one's `seq` and appended keys. It also says which partition answered.
    ///
    /// A conflict stands for as long, and another commit under the key is invalid. Only a legal hold
    /// refuses it, and that stands too. After *unknown*, call it again.
    pub async fn commit_keyed(&self, commit: Commit, key: Bytes) -> (Outcome, Option<u32>) {
        let mut attempt = match Attempt::new(commit, key) {
            Ok(attempt) => attempt,
            Err(error) => return (Err(error), None),
        };
        loop {
            let (done, ended) = oneshot::channel();
            self.submit_located(attempt.next(), |outcome, at| drop(done.send((outcome, at))));
            let (outcome, partition) =
                ended.await.unwrap_or_else(|_| (crate::client::lost(), None));
            if let Some(outcome) = attempt.hear(outcome) {
                return (outcome, partition);
            }
        }
    }
}
