//! What a caller's certificate allows.

use std::fmt;

use rustls_pki_types::CertificateDer;

/// A role, named by an organizational unit (OU) in a certificate's subject. Each role may do all
/// that the ones before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// A valid certificate with no role: health and reflection.
    None,
    /// Reads, dumps, the change feed, proofs and status.
    Read,
    /// Commits.
    Write,
    /// Compaction, and changes to the cluster.
    Admin,
    /// Replication. It is a node's role.
    Peer,
}

impl Access {
    /// The roles that a certificate can name.
    pub const ROLES: [Access; 4] = [Access::Read, Access::Write, Access::Admin, Access::Peer];

    /// The highest role that a verified chain's own certificate names.
    pub(crate) fn of(chain: &[CertificateDer<'_>]) -> Self {
        let own = chain.first().and_then(|own| x509_parser::parse_x509_certificate(own).ok());
        let Some((_, own)) = own else { return Access::None };
        let units = own.subject().iter_organizational_unit().flat_map(|unit| unit.as_str());
        let role = |unit| Self::ROLES.into_iter().find(|role| role.to_string() == unit);
        units.filter_map(role).max().unwrap_or(Access::None)
    }

    /// The role that a call needs. A call that is not listed needs admin.
    pub(crate) fn needed_for(path: &str) -> Self {
        match path.split_at(path.rfind('/').unwrap_or(0)) {
            ("/shardroot.v1.Store", "/Commit" | "/CommitStream") => Access::Write,
            (
                "/shardroot.v1.Store",
                "/Get" | "/Scan" | "/ScanStream" | "/Read" | "/ReadStream" | "/Dump" | "/Watch"
                | "/Prove" | "/SeqAt" | "/ListRetention" | "/Locate" | "/Map" | "/Status",
            ) => Access::Read,
            ("/shardroot.v1.Groups", "/Routes" | "/Ranges" | "/Dump" | "/List") => Access::Read,
            ("/shardroot.v1.Groups", "/TakeBack" | "/BeginLoad") => Access::Write,
            ("/shardroot.v1.Feeds", "/Look" | "/Snapshot") => Access::Read,
            ("/shardroot.v1.Pool", _) => Access::Peer,
            (
                "/grpc.health.v1.Health"
                | "/grpc.reflection.v1.ServerReflection"
                | "/grpc.reflection.v1alpha.ServerReflection",
                _,
            ) => Access::None,
            _ if path.starts_with("/shardroot.v1.Peer/") => Access::Peer,
            _ => Access::Admin,
        }
    }

    pub(crate) fn check(self, path: &str) -> Result<(), String> {
        self.covers(Self::needed_for(path), path)
    }

    /// Fails unless it includes the role that `request` has `needed`.
    pub(crate) fn covers(self, needed: Self, request: &str) -> Result<(), String> {
        if self >= needed {
            return Ok(());
        }
        Err(format!(
            "{request} needs the {needed} role, and this certificate has {self}: use one with OU={needed}"
        ))
    }
}

impl fmt::Display for Access {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Access::None => "none",
            Access::Read => "read",
            Access::Write => "write",
            Access::Admin => "admin",
            Access::Peer => "peer",
        })
    }
}
