//! The store's errors as gRPC statuses.

use shardroot_types::{Cause, CommitError, Error};
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

use crate::pb;

/// The trailers that say more about a failed call.
pub mod trailers {
    /// `invalid`, `conflict`, `refused` or `unknown`: what became of a commit.
    pub const ERROR: &str = "shardroot-error";
    /// Why a commit is refused or unknown, such as `disk_full`.
    pub const CAUSE: &str = "shardroot-cause";
    /// The [`CAUSE`] of any call's failure, if the store lacks a `seq` that the caller has seen.
    pub const ROLLED_BACK: &str = "rolled_back";
    /// That of a read which waits for a delete that is due. The node answers others.
    pub const LATE_TIMERS: &str = "late_timers";
    /// The address to try next.
    pub const LEADER: &str = "shardroot-leader";
    /// gRPC's own. At -1 it stops a library's retry policy, which would send the same bytes again.
    pub const PUSHBACK: &str = "grpc-retry-pushback-ms";
}

/// The status of anything but a commit.
pub fn status_of(error: Error) -> Status {
    let code = match error {
        Error::Invalid(_) => Code::InvalidArgument,
        Error::Moved(_) => Code::FailedPrecondition,
        Error::TooOld { .. } => Code::OutOfRange,
        Error::Unavailable(_) => Code::Unavailable,
        Error::Damaged { .. } => Code::DataLoss,
        _ => Code::Internal,
    };
    Status::new(code, clipped(error.to_string()))
}

/// The status of a commit that was not saved.
pub fn commit_status(error: &CommitError) -> Status {
    let (code, cause) = match *error {
        CommitError::Invalid(_) => (Code::InvalidArgument, None),
        CommitError::Conflict(_) => (Code::Aborted, None),
        CommitError::Refused(cause @ (Cause::Overloaded | Cause::DiskFull), _) => {
            (Code::ResourceExhausted, Some(cause))
        }
        CommitError::Refused(cause, _) => (Code::FailedPrecondition, Some(cause)),
        CommitError::Unknown(cause, _) => (Code::Unavailable, Some(cause)),
    };
    let mut status = Status::new(code, clipped(error.to_string()));
    status.metadata_mut().insert(trailers::ERROR, MetadataValue::from_static(error.kind()));
    if let Some(Ok(cause)) = cause.map(|cause| cause.to_string().parse()) {
        status.metadata_mut().insert(trailers::CAUSE, cause);
    }
    if matches!(cause, Some(Cause::Fenced | Cause::Forgotten)) {
        status.metadata_mut().insert(trailers::PUSHBACK, MetadataValue::from_static("-1"));
    }
    status
}

/// A message travels in a header, at up to three times its size, and gRPC libraries drop headers over
/// 8 KiB. One that quotes a long key loses its middle.
pub(crate) fn clipped(mut message: String) -> String {
    const KEPT: usize = 1 << 10;
    if message.len() > 2 * KEPT {
        let middle =
            message.floor_char_boundary(KEPT)..message.ceil_char_boundary(message.len() - KEPT);
        message.replace_range(middle, "...");
    }
    message
}

impl From<Status> for pb::Failure {
    fn from(status: Status) -> Self {
        let is_own =
            status.metadata().get(trailers::CAUSE).is_some_and(|it| it == trailers::LATE_TIMERS);
        Self { code: status.code().into(), message: status.message().into(), is_own }
    }
}

impl From<pb::Failure> for Status {
    fn from(failure: pb::Failure) -> Self {
        Status::new(failure.code.into(), failure.message)
    }
}
