//! Who a caller is, and the lines of the log that name them.
//!
//! Callers choose their names, so those are logged escaped, and cannot forge a line.

use std::hash::Hash;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use rustls_pki_types::CertificateDer;
use shardroot_store::{Commit, Op};

use super::Access;

/// The target of these lines, by which a filter can choose them.
const AUDIT: &str = "audit";

/// The other end of one connection.
#[derive(Clone)]
pub(crate) struct Who(Arc<Known>);

struct Known {
    from: SocketAddr,
    /// Its certificate's, with TLS.
    subject: Option<String>,
    serial: Option<String>,
    /// Commands poll and retry, so a call is not logged twice in a row.
    last_call: Mutex<String>,
}

impl Who {
    /// `chain` has been verified, or is empty.
    pub fn new(from: SocketAddr, chain: &[CertificateDer<'_>]) -> Self {
        let own = chain.first().and_then(|own| x509_parser::parse_x509_certificate(own).ok());
        let names = own.map(|(_, it)| (it.subject().to_string(), it.raw_serial_as_string()));
        let (subject, serial) = names.unzip();
        Self(Arc::new(Known { from, subject, serial, last_call: Mutex::default() }))
    }

    pub fn addr(&self) -> SocketAddr {
        self.0.from
    }

    /// What it has in common with the other connections of its program.
    pub fn origin(&self) -> impl Hash {
        (self.0.from.ip(), &self.0.subject)
    }

    /// Its address, and its certificate's subject if it has one.
    pub fn name(&self) -> String {
        let Known { from, subject, .. } = &*self.0;
        subject.as_ref().map_or_else(|| from.to_string(), |subject| format!("{from} {subject}"))
    }

    /// Logs a request before it runs, so also if it then fails.
    pub fn asks(&self, request: &str) {
        let Known { from, subject, serial, .. } = &*self.0;
        tracing::info!(target: AUDIT, request, subject, serial, %from, "a caller asks");
    }

    /// Logs an erasure, and the rules that `commit` would change, since one can empty a store.
    pub fn commits(&self, commit: &Commit) {
        let group = || {
            let name = commit.group.as_ref().map(|it| String::from_utf8_lossy(&it.name));
            name.map(|name| format!("group {name}")).unwrap_or_default()
        };
        if commit.is_erasure() {
            self.asks(&format!("erase {}", group()));
        }
        for op in &commit.ops {
            if let Op::SetRetention { pattern, after } = op {
                self.changes_rule(&group(), pattern, *after);
            }
        }
    }

    /// Logs a change of a rule, which holds `within` some groups unless that is empty.
    pub fn changes_rule(&self, within: &str, pattern: &[u8], after: Option<std::time::Duration>) {
        let after = after.map_or("never".into(), |after| format!("after {after:?}"));
        let (pattern, link) =
            (String::from_utf8_lossy(pattern), if within.is_empty() { "" } else { " in " });
        self.asks(&format!("retention: expire {pattern} {after}{link}{within}"));
    }

    /// Logs the call at `path` if only an operator may make it, unless it only looks or logs itself.
    pub(super) fn calls(&self, path: &str) {
        let is_quiet = matches!(
            path.rsplit('/').next(),
            Some("Compact" | "Describe" | "Relay" | "Retain" | "Top")
        );
        if Access::needed_for(path) == Access::Admin && !is_quiet && self.is_new(path) {
            self.asks(path);
        }
    }

    pub(super) fn is_denied(&self, request: &str) {
        let Known { from, subject, serial, .. } = &*self.0;
        if self.is_new(request) {
            tracing::warn!(target: AUDIT, request, subject, serial, %from, "a caller is denied");
        }
    }

    fn is_new(&self, call: &str) -> bool {
        std::mem::replace(&mut *self.0.last_call.lock(), call.into()) != call
    }
}

/// Logs a handshake that failed over a certificate. Port scans and probes fail in other ways.
pub(super) fn note_failed_handshake(from: SocketAddr, error: &std::io::Error) {
    if shardroot_wire::Tls::has_denied(error) {
        tracing::warn!(target: AUDIT, error = error.to_string(), %from, "a caller is denied");
    }
}
