//! What keeps the commits of an interrupted command from landing behind its rerun.
//!
//! The kernel goes on sending a dead process's commit, and only that process could have shut it out.
//! So a command names its *task* when it opens a commit stream, and sends nothing until the node has
//! answered with its headers. Each commit that can still arrive is then on a stream that the node
//! knows, and a later run of the task has it end those. A run that is alive just sends again.

use tonic::codegen::http::HeaderMap;
use tonic::metadata::MetadataMap;

const TASK: &str = "shardroot-task";
const TAKES_OVER: &str = "shardroot-takes-over";
/// In a call of `Groups.Retain`, the edition of the pool's rules that it may change. If they have
/// another, the failure has that as a trailer.
const EDITION: &str = "shardroot-edition";

/// What a commit stream is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Task {
    /// The same in every run.
    pub id: u64,
    /// The earlier streams of this task are to end.
    pub takes_over: bool,
}

impl Task {
    /// The one that a call with `headers` names.
    pub fn of(headers: &HeaderMap) -> Option<Self> {
        let id = headers.get(TASK)?.to_str().ok()?.parse().ok()?;
        Some(Self { id, takes_over: headers.contains_key(TAKES_OVER) })
    }

    pub(crate) fn put(self, headers: &mut MetadataMap) {
        headers.insert(TASK, self.id.into());
        if self.takes_over {
            headers.insert(TAKES_OVER, 1.into());
        }
    }
}

/// The edition of the pool's rules that a request or a failure names.
pub fn edition_in(metadata: &MetadataMap) -> Option<u64> {
    metadata.get(EDITION)?.to_str().ok()?.parse().ok()
}

/// Has it name one.
pub fn put_edition(metadata: &mut MetadataMap, edition: u64) {
    metadata.insert(EDITION, edition.into());
}
