//! Keeps web pages out. A browser reaches loopback, and shows its client certificate, for any page.
//!
//! - A page's script or form sends `Origin` with each POST, and no answer here grants another origin.
//! - It cannot send JSON's `Content-Type` to another origin without such a grant.
//! - A page whose own name was pointed at the gateway is of the same origin, but its `Host` gives
//!   that away. With TLS, the browser's own check of the name does.

use std::net::{Ipv4Addr, Ipv6Addr};

use hyper::header::{CONTENT_TYPE, HOST, ORIGIN};
use hyper::{HeaderMap, StatusCode};

use super::reply::{JSON, Trouble};

/// Fails if a page may have sent these `headers`. Without TLS, give the names that are the gateway's.
pub fn check(headers: &HeaderMap, hosts: Option<&[String]>) -> Result<(), Trouble> {
    if headers.contains_key(ORIGIN) || headers.get("sec-fetch-site").is_some_and(|it| it != "none")
    {
        return Err(Trouble::denied("a web page may not use the gateway: call it from a server"));
    }
    let Some(hosts) = hosts else { return Ok(()) };
    headers.get_all(HOST).iter().try_for_each(|host| {
        let host = String::from_utf8_lossy(host.as_bytes());
        let name = host.rsplit_once(':').filter(|_| !host.ends_with(']')).map_or(&*host, |it| it.0);
        if is_no_pages(name) || hosts.iter().any(|own| own.eq_ignore_ascii_case(name)) {
            return Ok(());
        }
        Err(Trouble::denied(format!(
            "the Host {name:?} could be a web page's: if it is yours, start the gateway with \
             --host {name:?}"
        )))
    })
}

pub fn check_is_json(headers: &HeaderMap) -> Result<(), Trouble> {
    let kind = headers.get(CONTENT_TYPE).and_then(|it| it.to_str().ok()?.split(';').next());
    if kind.is_some_and(|it| it.trim().eq_ignore_ascii_case(JSON)) {
        return Ok(());
    }
    let trouble = Trouble::invalid(format!("send the header Content-Type: {JSON}"));
    Err(trouble.with_status(StatusCode::UNSUPPORTED_MEDIA_TYPE))
}

/// Whether no stranger can own `name`: it is an address, or has no domain.
fn is_no_pages(name: &str) -> bool {
    let bracketed = name.strip_prefix('[').and_then(|it| it.strip_suffix(']'));
    !name.contains('.')
        || name.parse::<Ipv4Addr>().is_ok()
        || bracketed.is_some_and(|it| it.parse::<Ipv6Addr>().is_ok())
}

#[test]
fn only_hosts_that_no_page_can_have_pass() {
    let passes = |host: &str| {
        let headers = HeaderMap::from_iter([(HOST, host.parse().unwrap())]);
        check(&headers, Some(&["gw.example".into()])).is_ok()
    };
    let ours = ["localhost:80", "10.0.0.1", "[::1]", "[::ffff:1.2.3.4]:7", "gw", "GW.example:1"];
    assert!(ours.into_iter().all(passes));
    let theirs = ["a.test", "a.test:80", "a.:80", "127.0.0.1.a.test", "gw.example.a.test"];
    assert!(!theirs.into_iter().any(passes));
}
