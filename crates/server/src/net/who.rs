//! Who a caller is, and the lines of the log that name them.
//!
//! Callers choose their names, so those are logged escaped, and cannot forge a line.

use std::fmt::Debug;
use std::hash::Hash;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::HeaderMap;
use hyper::header::USER_AGENT;
use parking_lot::Mutex;
use rustls_pki_types::CertificateDer;
use shardroot_store::{Bytes, Commit, Group, Op, limits};
use tonic::Request;

use super::Access;
use super::silence::Rest;

/// The target of these lines, by which a filter can choose them.
const AUDIT: &str = "audit";
/// The range deletes that one connection has logged in full each second.
const RANGE_DELETES: u32 = 100;
const NAMED_LANES: usize = 8;
/// An operator's calls that change nothing.
const LOOKS: [&str; 6] = ["CheckPurge", "Describe", "Letters", "Oversee", "Relay", "Top"];
/// Those whose handlers log their arguments. Any other is logged by its name.
const LOGS_ITSELF: [&str; 17] = [
    "ChangeHold",
    "ChangeSpares",
    "Claim",
    "Compact",
    "Configure",
    "Drain",
    "Found",
    "Grow",
    "Holds",
    "Move",
    "OrderCompaction",
    "Preserved",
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
    /// The role that it has for all groups.
    access: Access,
    /// The last call that was polled or denied, and how often in a row.
    last_call: Mutex<(String, u64)>,
    range_deletes: Mutex<Quota>,
    rest: Rest,
}

/// The range deletes of one connection's current second.
#[derive(Default)]
struct Quota {
    since: Option<Instant>,
    logged: u32,
    /// Those that no line has counted yet.
    left_out: u64,
}

impl Drop for Known {
    fn drop(&mut self) {
        let left_out = self.range_deletes.get_mut().left_out;
        self.sum_up(left_out);
    }
}

impl Known {
    fn asks(&self, request: &str) {
        let Self { from, subject, serial, .. } = self;
        tracing::info!(target: AUDIT, request, subject, serial, %from, "a caller asks");
    }

    fn sum_up(&self, left_out: u64) {
        if left_out > 0 {
            self.asks(&format!("{left_out} more range deletes"));
        }
    }
}

impl Who {
    /// `chain` has been verified, or is empty.
    pub fn new(from: SocketAddr, chain: &[CertificateDer<'_>]) -> Self {
        let own = chain.first().and_then(|own| x509_parser::parse_x509_certificate(own).ok());
        let names = own.map(|(_, it)| (it.subject().to_string(), it.raw_serial_as_string()));
        let (subject, serial) = names.unzip();
        let is_confined = chain.first().and_then(|own| shardroot_wire::Grants::of(own)).is_some();
        Self(Arc::new(Known {
            from,
            is_confined,
            access: match chain {
                [] => Access::Peer,
                _ if is_confined => Access::None,
                _ => Access::of(chain),
            },
            subject,
            serial,
            last_call: Mutex::default(),
            range_deletes: Mutex::default(),
            rest: Rest::default(),
        }))
    }

    /// Whether its certificate is limited to some groups.
    pub fn is_confined(&self) -> bool {
        self.0.is_confined
    }

    /// Whether it may write every group, and so is trusted with what all of them share.
    pub fn may_write_all(&self) -> bool {
        self.0.access >= Access::Write
    }

    /// Its certificate's subject, if that is so limited.
    pub fn tenant(&self) -> Option<&str> {
        self.0.subject.as_deref().filter(|_| self.0.is_confined)
    }

    pub fn rest(&self) -> &Rest {
        &self.0.rest
    }

    pub fn addr(&self) -> SocketAddr {
        self.0.from
    }

    /// Names its process. The project's clients put that one's id in `user-agent`.
    pub fn process(&self, headers: &HeaderMap) -> impl Hash {
        // Their library adds its own name, but not to a direct call.
        let agent = headers.get(USER_AGENT).map(|agent| match agent.to_str() {
            Ok(text) => text.split_once(" tonic/").map_or(text, |it| it.0).as_bytes(),
            Err(_) => agent.as_bytes(),
        });
        (self.0.from.ip(), &self.0.subject, agent)
    }

    /// Its address, and its certificate's subject if it has one.
    pub fn name(&self) -> String {
        let Known { from, subject, .. } = &*self.0;
        subject.as_ref().map_or_else(|| from.to_string(), |subject| format!("{from} {subject}"))
    }

    /// Logs a request before it runs, so also if it then fails.
    pub fn asks(&self, request: &str) {
        self.0.asks(request);
    }

    /// Logs a read of all keys of some lanes of a group, or of every group.
    pub fn dumps(&self, what: &str, group: Option<(&Bytes, &[Bytes])>) {
        let Some((name, lanes)) = group else { return self.asks(&format!("{what} of all groups")) };
        let some = lanes.iter().take(NAMED_LANES).map(|it| format!(", lane {}", quote(it)));
        let more = if lanes.len() > NAMED_LANES { " and more" } else { "" };
        self.asks(&format!("{what} of group {}{}{more}", quote(name), String::from_iter(some)));
    }

    /// Logs `op` if it deletes a range of keys. An application may do that in every commit, so
    /// a flood is summed up, but for the deletes of a whole lane or shard.
    fn deletes(&self, op: &Op, group: Option<&Group>) {
        let (start, end) = match op {
            Op::DeleteRange { start, end, .. } => (start, Some(end)),
            Op::Expire { pattern, .. } => (pattern, None),
            _ => return,
        };
        let mut quota = self.0.range_deletes.lock();
        if quota.since.is_none_or(|it| it.elapsed() >= Duration::from_secs(1)) {
            let since = Some(Instant::now());
            self.0
                .sum_up(std::mem::replace(&mut *quota, Quota { since, ..<_>::default() }).left_out);
        }
        if quota.logged >= RANGE_DELETES && !(start.is_empty() && end == Some(&None)) {
            return quota.left_out += 1;
        }
        quota.logged += 1;
        let keys = match end {
            Some(end) => {
                let end = end.as_deref().map_or("the end".into(), quote);
                format!("delete_range from {} to {end}", quote(start))
            }
            None => format!("expire {}", quote(start)),
        };
        self.asks(&match group.and_then(|it| Some((&it.name, it.lane_name(op.shard())?))) {
            Some((name, lane)) => format!("{keys} in group {}, lane {}", quote(name), quote(lane)),
            None => format!("{keys} in shard {}", op.shard()),
        });
    }

    /// Logs an erasure, range deletes and changes of rules in `commit`, since each can empty a store.
    /// It denies an erasure to all but an admin, since the call alone needs only `write`.
    pub fn commits(&self, commit: &Commit) -> Result<(), String> {
        if commit.is_keyed() {
            self.0.rest.note_key();
        }
        let name = commit.group.as_ref().map(|it| &it.name);
        let group = || name.map(|it| format!("group {}", excerpt(it))).unwrap_or_default();
        if commit.is_erasure() {
            self.0
                .access
                .covers(Access::Admin, "an erasure")
                .inspect_err(|it| self.is_denied(it))?;
            self.asks(&format!("erase {}", group()));
            return Ok(());
        }
        for op in &commit.ops {
            if let Op::SetRetention { pattern, after } = op {
                self.changes_rule(&group(), pattern, *after);
            }
            self.deletes(op, commit.group.as_deref());
        }
        for letter in &commit.letters {
            letter.ops.iter().for_each(|op| self.deletes(op, Some(&letter.to)));
        }
        Ok(())
    }

    /// Logs a change of a rule, which holds `within` some groups unless that is empty.
    pub fn changes_rule(&self, within: &str, pattern: &[u8], after: Option<Duration>) {
        let after = after.map_or("never".into(), |after| format!("after {after:?}"));
        let (pattern, link) = (excerpt(pattern), if within.is_empty() { "" } else { " in " });
        self.asks(&format!("retention: expire {pattern} {after}{link}{within}"));
    }

    /// Logs that a legal hold is to be set or removed.
    pub fn changes_hold(&self, group: &[u8], name: &str, removes: bool) {
        let verb = if removes { "remove" } else { "set" };
        self.asks(&format!(
            "{verb} legal hold {} of group {}",
            quote(name.as_bytes()),
            quote(group)
        ));
    }

    /// Logs a look at the legal holds of a group, or of all. A command that waits repeats it.
    pub fn lists_holds(&self, group: Option<&[u8]>) {
        let whose = group.map_or("all groups".into(), |it| format!("group {}", quote(it)));
        let request = format!("list legal holds of {whose}");
        if let Some(times) = self.count(&request) {
            self.asks(&format!("{request}, time {times}"));
        }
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
        request.extensions().get().expect("the connection has named its caller")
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

/// The start of a name or a key. The whole could be long, and the log outlives an erasure.
fn cut(bytes: &[u8]) -> (&[u8], &'static str) {
    let (start, rest) = bytes.split_at(bytes.len().min(limits::GROUP_BYTES));
    (start, if rest.is_empty() { "" } else { "..." })
}

fn quote(bytes: &[u8]) -> String {
    let (start, more) = cut(bytes);
    format!("'{}'{more}", start.escape_ascii())
}

/// The same as bare text.
fn excerpt(bytes: &[u8]) -> String {
    let (start, more) = cut(bytes);
    format!("{}{more}", String::from_utf8_lossy(start))
}

/// Logs a handshake that failed over a certificate. Port scans and probes fail in other ways.
pub(super) fn note_failed_handshake(from: SocketAddr, error: &std::io::Error) {
    if shardroot_wire::Tls::has_denied(error) {
        tracing::warn!(target: AUDIT, error = error.to_string(), %from, "a caller is denied");
    }
}
