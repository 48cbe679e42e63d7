//! Errors, sorted by what the caller should do next.

use std::error::Error as _;

use shardroot_wire::Malformed;
use tonic::{Code, Status};

use crate::lane::TOO_FAST;

/// The result of anything but a commit.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a request other than a commit failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Correct the request or the settings.
    #[error("{0}")]
    Invalid(String),
    /// Use a certificate with the role that the request needs.
    #[error("{0}")]
    Denied(String),
    /// The history asked for is gone. Start again from a dump.
    #[error("{0}")]
    TooOld(String),
    /// No node could answer in time. Try again.
    #[error("{0}")]
    Unavailable(String),
    /// A read was turned away, since the client or its node has too many. Slow down, and try again.
    #[error("{0}")]
    Overloaded(String),
    /// The store is damaged, rolled back or replaced, or speaks another protocol. It needs an
    /// operator.
    #[error("{0}")]
    Failed(String),
}

impl Error {
    pub(crate) fn stopped() -> Self {
        Error::Unavailable("the client's runtime has stopped".into())
    }

    pub(crate) fn too_fast() -> Self {
        Error::Overloaded(format!("overloaded: {TOO_FAST}"))
    }

    /// A partition is retired only once all of its groups have moved.
    pub(crate) fn retired() -> Self {
        Error::Failed(
            "moved: that partition has been retired: name a group, or another partition".into(),
        )
    }

    /// Whether a group is served elsewhere now. The protocol says so by a message's first word.
    pub(crate) fn is_moved(&self) -> bool {
        matches!(self, Error::Failed(why) if why.starts_with("moved"))
    }

    /// Whether one copy has a damaged file. That says nothing of the request, or of other copies.
    pub(crate) fn is_damage(&self) -> bool {
        matches!(self, Error::Failed(why) if why.contains(" is damaged: "))
    }

    /// Says which node an `Unavailable` came from.
    pub(crate) fn at(self, addr: &str) -> Self {
        match self {
            Error::Unavailable(why) => Error::Unavailable(format!("{addr}: {why}")),
            error => error,
        }
    }
}

impl From<Status> for Error {
    fn from(status: Status) -> Self {
        // Only a status that the transport made has a source. The deepest one says the most.
        if let Some(cause) = std::iter::successors(status.source(), |&error| error.source()).last()
        {
            return Error::Unavailable(cause.to_string());
        }
        let message = status.message().to_owned();
        match status.code() {
            Code::InvalidArgument => Error::Invalid(message),
            Code::PermissionDenied | Code::Unauthenticated => Error::Denied(message),
            // A cause is a message's first word. gRPC gives this code to a large request too.
            Code::OutOfRange if message.starts_with("too_old") => Error::TooOld(message),
            Code::OutOfRange => Error::Invalid(message),
            Code::FailedPrecondition | Code::DataLoss => Error::Failed(message),
            Code::Unimplemented => Error::Failed(format!(
                "the server does not know this call: check its address and release {message}"
            )),
            _ => Error::Unavailable(message),
        }
    }
}

impl From<Malformed> for Error {
    fn from(malformed: Malformed) -> Self {
        Error::Failed(malformed.to_string())
    }
}

impl From<shardroot_types::Error> for Error {
    fn from(error: shardroot_types::Error) -> Self {
        shardroot_wire::status_of(error).into()
    }
}

#[test]
fn damage_is_told_from_other_failures_across_the_wire() {
    let damage =
        shardroot_types::Error::Damaged { file: "f".into(), shard: None, detail: "".into() };
    assert!(Error::from(damage).is_damage() && !Error::retired().is_damage());
}

#[test]
fn a_move_is_told_from_other_failures_across_the_wire() {
    assert!(Error::from(shardroot_types::Error::Moved("it is elsewhere".into())).is_moved());
    assert!(Error::retired().is_moved());
    assert!(!Error::from(shardroot_types::Error::Unavailable("moved".into())).is_moved());
    assert!(!Error::from(Status::data_loss("a file was moved")).is_moved());
}

#[test]
fn a_request_that_is_too_large_is_not_too_old() {
    let too_old = Error::from(shardroot_types::Error::TooOld { oldest: 1 });
    let too_large = Error::from(Status::out_of_range("decoded message length too large"));
    assert!(matches!((too_old, too_large), (Error::TooOld(_), Error::Invalid(_))));
}
