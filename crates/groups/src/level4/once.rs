//! A node of 0.5.0 takes an idempotency key for a condition that expects nothing.

use shardroot_types::CommitError;

/// What to tell the caller of a commit with a key, which has ended in `error`.
pub(crate) fn explain(error: CommitError) -> CommitError {
    match error {
        CommitError::Invalid(why) if why.contains("a condition needs one of") => {
            let why = "this needs level 5, and its group's leader runs 0.5.0: upgrade every node";
            CommitError::Invalid(why.into())
        }
        error => error,
    }
}
