//! Responses, and the status of each way to fail.

use std::convert::Infallible;

use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{Either, Full as Whole};
use hyper::header::{CONTENT_TYPE, HeaderValue, RETRY_AFTER};
use hyper::{Response, StatusCode};
use shardroot_client::Error;
use shardroot_store::{Bytes, Cause};

use super::room::Full;
use crate::json::Failure;

pub const JSON: &str = "application/json";
pub const TEXT: &str = "text/plain; charset=utf-8";

pub type Reply = Response<Either<Whole<Bytes>, UnsyncBoxBody<Bytes, Infallible>>>;

/// A failure as `apply` prints it, and its status.
#[derive(Debug)]
pub struct Trouble {
    pub status: StatusCode,
    pub failure: Failure,
    /// It is invalid by this gateway's settings, or by its caller's present certificate.
    is_own: bool,
}

pub fn whole(status: StatusCode, kind: &'static str, body: impl Into<Bytes>) -> Reply {
    let mut reply = Response::new(Either::Left(Whole::new(body.into())));
    *reply.status_mut() = status;
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(kind));
    if let StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE = status {
        reply.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
    }
    reply
}

/// `value` as JSON, and the end of its line.
pub fn line(value: &impl serde::Serialize) -> Vec<u8> {
    let mut line = Vec::with_capacity(256);
    serde_json::to_writer(&mut line, value).expect("results are JSON");
    line.push(b'\n');
    line
}

pub fn status_of(failure: &Failure) -> StatusCode {
    match failure.error {
        "invalid" => StatusCode::BAD_REQUEST,
        "conflict" => StatusCode::CONFLICT,
        // A message's first word is its cause. No retry passes a hold.
        _ if failure.message.starts_with("held") => StatusCode::LOCKED,
        "unknown" => StatusCode::GATEWAY_TIMEOUT,
        _ if failure.message.starts_with("overloaded") => StatusCode::TOO_MANY_REQUESTS,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    }
}

impl Trouble {
    pub fn invalid(why: impl Into<String>) -> Self {
        Failure::new("invalid", why).into()
    }

    pub fn denied(why: impl Into<String>) -> Self {
        Self { is_own: true, ..Self::invalid(why).with_status(StatusCode::FORBIDDEN) }
    }

    pub fn refused(why: impl Into<String>) -> Self {
        Failure::new("refused", why).into()
    }

    pub fn overloaded(why: impl std::fmt::Display) -> Self {
        Self::refused(format!("{}: this gateway takes no more, since {why}", Cause::Overloaded))
    }

    pub fn with_status(self, status: StatusCode) -> Self {
        Self { status, ..self }
    }

    /// For a request that never came whole, and so may have been a retry.
    pub fn too_slow(why: String) -> Self {
        let failure = Failure::new("unknown", format!("the request came too slowly: {why}"));
        Self::from(failure).with_status(StatusCode::REQUEST_TIMEOUT)
    }

    /// What depends on this gateway says nothing of an earlier attempt, which another may have taken.
    /// Only a request that every gateway would turn away stays invalid.
    pub fn of_a_possible_retry(self) -> Self {
        match self.failure.error {
            "refused" => Failure { error: "unknown", ..self.failure }.into(),
            _ if self.is_own => {
                Self { failure: Failure { error: "unknown", ..self.failure }, ..self }
            }
            _ => self,
        }
    }
}

impl From<Failure> for Trouble {
    fn from(failure: Failure) -> Self {
        Self { status: status_of(&failure), failure, is_own: false }
    }
}

impl From<Full> for Trouble {
    fn from(full: Full) -> Self {
        match full {
            Full::ForNow => Self::overloaded(full),
            Full::ForGood => Self {
                status: StatusCode::PAYLOAD_TOO_LARGE,
                is_own: true,
                ..Self::invalid(format!("request too large: {full}"))
            },
        }
    }
}

impl From<Error> for Trouble {
    fn from(error: Error) -> Self {
        match error {
            Error::TooOld(why) => Self::invalid(why).with_status(StatusCode::GONE),
            error => Failure::from(error).into(),
        }
    }
}

impl From<Trouble> for Reply {
    fn from(Trouble { status, failure, .. }: Trouble) -> Self {
        whole(status, JSON, line(&failure))
    }
}

#[test]
fn only_what_every_gateway_turns_away_is_invalid_for_a_retry() {
    let verdict = |it: Trouble| {
        let Trouble { status, failure, .. } = it.of_a_possible_retry();
        (status.as_u16(), failure.error)
    };
    assert_eq!(verdict(Full::ForGood.into()), (413, "unknown"));
    assert_eq!(verdict(Full::ForNow.into()), (504, "unknown"));
    assert_eq!(verdict(Trouble::denied("no")), (403, "unknown"));
    assert_eq!(verdict(Trouble::invalid("no JSON")), (400, "invalid"));
}
