//! Sorts every failure of a bucket or a folder, and repeats a request while that can help.
//!
//! Only an answer about the object itself is damage. Whatever is not known here is a refusal, which
//! proves nothing. The codes are those of S3's "Error responses".

use std::error::Error as StdError;
use std::time::{Duration, Instant};
use std::{io, iter, thread};

use object_store::RetryError;
use object_store::client::{HttpError, HttpErrorKind};

use crate::answers::element;

/// A passing fault is given this long, which outlasts a server's restart, and this many tries.
const PATIENCE: (Duration, u32) = (Duration::from_secs(180), 4);
const PAUSE: Duration = Duration::from_millis(500);
/// The pauses in milliseconds before a refused read or a bad sector is believed.
const SECOND_LOOKS: [u64; 3] = [50, 250, 1000];

/// What S3 answers with a status of 400 or 403, though the same request may work if it is signed
/// and sent again.
const PASSING_CODES: [&str; 7] = [
    "BadDigest",
    "ExpiredToken",
    "IncompleteBody",
    "RequestTimeout",
    "RequestTimeTooSkewed",
    "SlowDown",
    "TokenRefreshRequired",
];

/// What a failed request shows.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Silence, a broken connection, a busy server or a stale signature.
    Passing,
    /// It lasts until someone mends rights, settings or mounts. The object may well be whole.
    Refused,
    /// A refusal of an object in cold storage, which takes hours to end.
    Archived,
    /// A 404 that names no key. It may be a proxy's, or mean the bucket, so a listing must decide.
    NotFound,
    /// The place says that it has no such object.
    Missing,
    /// The object ends before the bytes that were asked for.
    Short,
    /// A bad sector, or a network file system that gave up.
    Unreadable,
}

impl Fault {
    pub fn of(error: &object_store::Error) -> Self {
        let is_not_found = matches!(error, object_store::Error::NotFound { .. });
        if let Some(broken) = cause::<HttpError>(error) {
            let is_ours = broken.kind() == HttpErrorKind::InvalidRequest;
            return if is_ours { Self::Refused } else { Self::Passing };
        }
        if let Some(answer) = cause::<RetryError>(error) {
            let status = answer.status().map_or(0, |status| status.as_u16());
            return Self::of_answer(status, answer.body().unwrap_or_default());
        }
        match cause::<io::Error>(error).and_then(io::Error::raw_os_error) {
            _ if is_not_found => Self::Missing,
            // The last two are how ext4 and XFS report a wrong checksum.
            Some(libc::EIO | libc::EBADMSG | libc::EUCLEAN) => Self::Unreadable,
            Some(libc::EINTR | libc::EAGAIN | libc::ETIMEDOUT) => Self::Passing,
            _ => Self::Refused,
        }
    }

    fn of_answer(status: u16, body: &str) -> Self {
        match (status, element(body, "Code").unwrap_or_default()) {
            (_, code) if PASSING_CODES.contains(&code) => Self::Passing,
            (404, "NoSuchKey") => Self::Missing,
            (404, _) => Self::NotFound,
            (403, "InvalidObjectState") => Self::Archived,
            (416, "InvalidRange") => Self::Short,
            (501 | 505 | 507, _) => Self::Refused,
            (409, "ConditionalRequestConflict" | "OperationAborted")
            | (200, "InternalError" | "ServiceUnavailable")
            | (408 | 429 | 500.., _) => Self::Passing,
            _ => Self::Refused,
        }
    }
}

/// Makes a request that is safe to repeat until its fault has passed.
pub fn outlast<T>(mut request: impl FnMut() -> object_store::Result<T>) -> object_store::Result<T> {
    let (began, mut tries) = (Instant::now(), 0);
    loop {
        let answer = request();
        tries += 1;
        let may_wait = began.elapsed() < PATIENCE.0 || tries < PATIENCE.1;
        match answer {
            Err(error) if may_wait && Fault::of(&error) == Fault::Passing => {
                thread::sleep(PAUSE * tries.min(10));
            }
            answer => return answer,
        }
    }
}

/// Reads again what is refused or unreadable, since a backup copies anew all that it cannot read.
pub fn confirm<T>(read: impl Fn() -> object_store::Result<T>) -> object_store::Result<T> {
    for pause in SECOND_LOOKS {
        match read() {
            Err(error)
                if [Fault::Refused, Fault::NotFound, Fault::Unreadable]
                    .contains(&Fault::of(&error)) =>
            {
                thread::sleep(Duration::from_millis(pause));
            }
            answer => return answer,
        }
    }
    read()
}

/// What the server called a refusal.
pub fn code(error: &object_store::Error) -> Option<&str> {
    element(cause::<RetryError>(error)?.body()?, "Code")
}

fn cause<'a, T: StdError + 'static>(error: &'a (dyn StdError + 'static)) -> Option<&'a T> {
    causes(error).find_map(|it| it.downcast_ref())
}

fn causes<'a>(
    error: &'a (dyn StdError + 'static),
) -> impl Iterator<Item = &'a (dyn StdError + 'static)> {
    iter::successors(Some(error), |&it| it.source())
}

/// With its first cause: object_store says "error sending request" for a bad name, port and
/// certificate alike.
pub fn described(error: &(dyn StdError + 'static)) -> String {
    let (said, cause) = (error.to_string(), causes(error).last().unwrap_or(error).to_string());
    if said.contains(&cause) { said } else { format!("{said}: {cause}") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_answer_about_the_object_is_damage() {
        for (status, code, fault) in [
            (403, "RequestTimeTooSkewed", Fault::Passing),
            (400, "ExpiredToken", Fault::Passing),
            (400, "RequestTimeout", Fault::Passing),
            (409, "ConditionalRequestConflict", Fault::Passing),
            (502, "", Fault::Passing),
            (403, "AccessDenied", Fault::Refused),
            (400, "KMS.DisabledException", Fault::Refused),
            (501, "NotImplemented", Fault::Refused),
            (403, "InvalidObjectState", Fault::Archived),
            (404, "NoSuchBucket", Fault::NotFound),
            (404, "", Fault::NotFound),
            (404, "NoSuchKey", Fault::Missing),
            (416, "InvalidRange", Fault::Short),
        ] {
            let body = format!("<Error><Code>{code}</Code></Error>");
            assert_eq!(Fault::of_answer(status, &body), fault, "{status} {code}");
        }
    }
}
