//! Checks each answer of a server before object_store reads it.
//!
//! That library believes the lengths that an answer gives, and panics or runs out of memory if they
//! are false. A panic ends a node, and the lease would take it to the next. So it is shown only
//! answers that are whole, bounded and of the range that was asked for.

use std::io;

use futures_util::StreamExt;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientConfigKey, ClientOptions};
use reqwest::header::{CONTENT_LENGTH, CONTENT_RANGE, HeaderMap, HeaderName, RANGE};
use reqwest::{Method, StatusCode};

/// Several times the largest object that a backup writes.
const MOST_BYTES: usize = 512 << 20;

/// Makes the clients of a bucket, and of whatever gives its credentials.
#[derive(Debug)]
pub struct Connector;

#[derive(Debug)]
struct Checked(HttpClient);

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let connect = |options| ReqwestConnector::default().connect(options);
        let may_be_plain = options.get_config_value(&ClientConfigKey::AllowHttp);
        let without_roots = options.clone().with_no_system_certificates(true);
        // An endpoint without TLS needs none of the system's certificates.
        let client = connect(options).or_else(|error| match may_be_plain.as_deref() {
            Some("true") => connect(&without_roots),
            _ => Err(error),
        });
        Ok(HttpClient::new(Checked(client?)))
    }
}

#[async_trait::async_trait]
impl HttpService for Checked {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_read = request.method() == Method::GET;
        let asked = span(request.headers(), RANGE, "bytes=");
        let url = reqwest::Url::parse(&request.uri().to_string()).ok();
        let query = |name| Some(url.as_ref()?.query_pairs().find(|it| it.0 == name)?.1);
        let (mut head, body) = self.0.execute(request).await?.into_parts();
        let said = head.headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
        let mut bytes = Vec::with_capacity(said.unwrap_or(0).min(MOST_BYTES));
        let mut parts = body.bytes_stream();
        while let Some(part) = parts.next().await.transpose()? {
            if bytes.len() + part.len() > MOST_BYTES {
                return Err(odd("is longer than any object of a backup"));
            }
            bytes.extend_from_slice(&part);
        }
        head.headers.insert(CONTENT_LENGTH, bytes.len().into());

        if let Some(asked) = asked.filter(|_| head.status == StatusCode::PARTIAL_CONTENT) {
            let given = span(&head.headers, CONTENT_RANGE, "bytes ");
            let len = given.and_then(|(first, last)| last.checked_sub(first)?.checked_add(1));
            if len != Some(bytes.len() as u64) {
                return Err(odd("is not as long as its range"));
            } else if given.is_some_and(|it| it.0 == asked.0 && it.1 < asked.1) {
                head.status = StatusCode::RANGE_NOT_SATISFIABLE;
                bytes = "<Error><Code>InvalidRange</Code></Error>".into();
            }
        }
        if is_read && query("list-type").is_some() && head.status.is_success() {
            let text = String::from_utf8_lossy(&bytes);
            let next = element(&text, "NextContinuationToken").filter(|it| !it.is_empty());
            if next.is_none() && element(&text, "IsTruncated") == Some("true") {
                return Err(odd("is a part of a listing, with no token for the rest"));
            } else if next.is_some() && next == query("continuation-token").as_deref() {
                return Err(odd("is a part of a listing that never ends"));
            }
        }
        Ok(HttpResponse::from_parts(head, bytes.into()))
    }
}

/// The first and the last byte that a header names.
fn span(headers: &HeaderMap, name: HeaderName, unit: &str) -> Option<(u64, u64)> {
    let text = headers.get(name)?.to_str().ok()?.trim().strip_prefix(unit)?;
    let (first, last) = text.split('/').next()?.split_once('-')?;
    Some((first.parse().ok()?, last.parse().ok()?))
}

/// The text of the first element of that `name`.
pub fn element<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    Some(xml.split_once(&format!("<{name}>"))?.1.split_once("</")?.0.trim())
}

/// To ask again would not help, and it says nothing of the object.
fn odd(what: &str) -> HttpError {
    let error = io::Error::other(format!("the server's answer {what}"));
    HttpError::new(HttpErrorKind::InvalidRequest, error)
}
