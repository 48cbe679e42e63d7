//! Who a caller is, and the lines of the log that name them.
//!
//! Callers choose their names, so those are logged escaped, and cannot forge a line.

use std::fmt::Debug;
use std::hash::Hash;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use rustls_pki_types::CertificateDer;
use shardroot_store::{Commit, Op};
use tonic::Request;

use super::Access;
use crate::shares::Share;

/// The target of these lines, by which a filter can choose them.
const AUDIT: &str = "audit";
/// An operator's calls that change nothing.
const LOOKS: [&str; 5] = ["Describe", "Letters", "Oversee", "Relay", "Top"];
/// Those whose handlers log their arguments. Any other is logged by its name.
const LOGS_ITSELF: [&str; 14] = [
    "ChangeSpares",
    "Claim",
    "Compact",
    "Configure",
    "Drain",
    "Found",
    "Grow",
    "Move",
    "OrderCompaction",
    "Reconcile",
    "Replace",
    "Restore",
    "Retain",
    "Retire",
];

/// The other end of one connection.
#[derive(Clone)]
pub(crate) struct Who(Arc<Known>);

struct Known {
    from: SocketAddr,
    /// Its certificate's, with TLS.
    subject: Option<String>,
    serial: Option<String>,
    is_confined: bool,
    /// The last call that was polled or denied, and how often in a row.
    last_call: Mutex<(String, u64)>,
}

impl Who {
    /// `chain` has been verified, or is empty.
    pub fn new(from: SocketAddr, chain: &[CertificateDer<'_>]) -> Self {
        let own = chain.first().and_then(|own| x509_parser::parse_x509_certificate(own).ok());
        let names = own.map(|(_, it)| (it.subject().to_string(), it.raw_serial_as_string()));
        let (subject, serial) = names.unzip();
        let is_confined = chain.first().and_then(|own| shardroot_wire::Grants::of(own)).is_some();
        Self(Arc::new(Known { from, is_confined, subject, serial, last_call: Mutex::default() }))
    }

    /// Whether its certificate is limited to some groups.
    pub fn is_confined(&self) -> bool {
        self.0.is_confined
    }

    /// Its certificate's subject, if that is so limited.
    pub fn tenant(&self) -> Option<&str> {
        self.0.subject.as_deref().filter(|_| self.0.is_confined)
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
        let name = path.rsplit('/').next().unwrap_or_default();
        let is_quiet = LOOKS.contains(&name) || LOGS_ITSELF.contains(&name);
        if Access::needed_for(path) == Access::Admin && !is_quiet {
            self.asks(path);
        }
    }

    /// Logs `request` with its arguments.
    pub fn log(request: &Request<impl Debug>) {
        Self::of(request).asks(&format!("{:?}", request.get_ref()));
    }

    /// The same for a call that is repeated, unchanged, for as long as its work lasts.
    pub fn log_polled(request: &Request<impl Debug>) {
        let (who, request) = (Self::of(request), format!("{:?}", request.get_ref()));
        if let Some(times) = who.count(&request) {
            who.asks(&format!("{request}, time {times}"));
        }
    }

    pub fn of<T>(request: &Request<T>) -> &Self {
        &request.extensions().get::<(Self, Share)>().expect("the connection has named its caller").0
    }

    pub(super) fn is_denied(&self, request: &str) {
        let Known { from, subject, serial, .. } = &*self.0;
        if let Some(times) = self.count(request) {
            tracing::warn!(target: AUDIT, request, times, subject, serial, %from, "a caller is denied");
        }
    }

    /// How often in a row `call` has come, whenever that has doubled.
    fn count(&self, call: &str) -> Option<u64> {
        let mut last = self.0.last_call.lock();
        *last = (call.into(), if last.0 == call { last.1 + 1 } else { 1 });
        last.1.is_power_of_two().then_some(last.1)
    }
}

/// Logs a handshake that failed over a certificate. Port scans and probes fail in other ways.
pub(super) fn note_failed_handshake(from: SocketAddr, error: &std::io::Error) {
    if shardroot_wire::Tls::has_denied(error) {
        tracing::warn!(target: AUDIT, error = error.to_string(), %from, "a caller is denied");
    }
}
