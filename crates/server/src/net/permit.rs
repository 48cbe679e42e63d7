//! What a caller may do with keys, for a program that serves callers in a node's stead.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use rustls_pki_types::CertificateDer;
use shardroot_store::{Commit, Group};
use shardroot_wire::{Grants, Right};

use super::{Access, Who, who};

/// One connection's rights. It logs to the audit log what a node would.
#[derive(Clone)]
pub struct Permit {
    /// Its certificate's role. Without TLS there is nothing to check.
    pub(super) access: Option<Access>,
    /// The groups that its certificate is limited to. Its role then counts for nothing.
    pub(super) grants: Option<Arc<Grants>>,
    pub(super) who: Who,
}

impl Permit {
    /// That of a caller on a port with no TLS.
    pub fn unlimited(from: SocketAddr) -> Self {
        Self { access: None, grants: None, who: Who::new(from, &[]) }
    }

    /// That of a caller whose `chain` has been verified.
    pub fn of(from: SocketAddr, chain: &[CertificateDer<'_>]) -> Self {
        let grants = chain.first().and_then(|own| Grants::of(own)).map(Arc::new);
        let access = Some(if grants.is_some() { Access::None } else { Access::of(chain) });
        Self { access, grants, who: Who::new(from, chain) }
    }

    /// Logs a handshake that failed with `error`, if that was over a certificate.
    pub fn note_none(from: SocketAddr, error: &io::Error) {
        who::note_failed_handshake(from, error);
    }

    /// Fails, with the reason, unless it has `right` for `group`. With none, that is for all keys.
    pub fn check(&self, right: Right, group: Option<&Group>) -> Result<(), String> {
        let needed = if right == Right::Write { Access::Write } else { Access::Read };
        let allowed = match &self.grants {
            Some(grants) => grants.check(right, group.map(|it| &it.name[..])),
            None => self.access.map_or(Ok(()), |it| it.covers(needed, "this request")),
        };
        allowed.inspect_err(|why| self.who.is_denied(why))
    }

    /// Logs that it asks for all keys of `group`, or of every group.
    pub fn note_snapshot(&self, group: Option<&Group>) {
        self.who.dumps("snapshot", group.map(|it| (&it.name, &it.lanes[..])));
    }

    /// As [`check`](Self::check), for all that `commit` writes.
    pub fn check_commit(&self, commit: &Commit) -> Result<(), String> {
        self.check(Right::Write, commit.group.as_deref())?;
        commit.letters.iter().try_for_each(|it| self.check(Right::Write, Some(&it.to)))?;
        // The node sees another certificate, so it would count the number in all groups, where it
        // could supersede another tenant's.
        if self.grants.is_some() && commit.id.is_some() {
            let why = "a certificate that is limited to groups may give no `id` here: send an \
                       Idempotency-Key";
            self.who.is_denied(why);
            return Err(why.into());
        }
        self.who.commits(commit)
    }
}
