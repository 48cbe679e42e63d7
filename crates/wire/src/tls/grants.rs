//! The groups that a certificate is limited to.

use std::collections::HashMap;

use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use shardroot_types::limits::GROUP_BYTES;
use x509_parser::extensions::GeneralName;

const SCHEME: &str = "shardroot:";

/// What a certificate's alternative names of the form `URI:shardroot:ROLE:GROUP` allow. One that has any
/// such name may do nothing else, even if that name is malformed.
#[derive(Debug, Default)]
pub struct Grants(HashMap<Vec<u8>, Right>);

/// What may be done to a group. To write includes to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs, reason = "they are the roles of the same names")]
pub enum Right {
    Read,
    Write,
}

impl Right {
    fn name(self) -> &'static str {
        if self == Self::Read { "read" } else { "write" }
    }

    /// The name that grants it for `group`.
    pub fn uri(self, group: &[u8]) -> String {
        format!("{SCHEME}{}:{}", self.name(), percent_encode(group, NON_ALPHANUMERIC))
    }
}

impl Grants {
    /// Those of a `certificate` in DER form, unless it is not limited. One that cannot be read has none.
    pub fn of(certificate: &[u8]) -> Option<Self> {
        let Ok((_, parsed)) = x509_parser::parse_x509_certificate(certificate) else {
            return Some(Self::default());
        };
        let Ok(names) = parsed.subject_alternative_name() else { return Some(Self::default()) };
        Self::of_uris(names?.value.general_names.iter().filter_map(|name| match name {
            GeneralName::URI(uri) => Some(*uri),
            GeneralName::Invalid(..) => Some(SCHEME),
            _ => None,
        }))
    }

    fn of_uris<'a>(uris: impl Iterator<Item = &'a str>) -> Option<Self> {
        let mut grants: Option<Self> = None;
        let split = uris.filter_map(|uri| uri.split_at_checked(SCHEME.len()));
        for (_, grant) in split.filter(|(scheme, _)| scheme.eq_ignore_ascii_case(SCHEME)) {
            let (Self(all), (role, group)) =
                (grants.get_or_insert_default(), grant.split_once(':').unwrap_or_default());
            if let Some(right) =
                [Right::Read, Right::Write].into_iter().find(|it| it.name() == role)
            {
                let held = all.entry(percent_decode_str(group).collect()).or_insert(right);
                *held = right.max(*held);
            }
        }
        grants
    }

    /// Whether it may write any group.
    pub fn writes(&self) -> bool {
        self.0.values().any(|right| *right == Right::Write)
    }

    /// Fails, with the reason, unless it has `right` for `group`. It has none for keys of no group.
    pub fn check(&self, right: Right, group: Option<&[u8]>) -> Result<(), String> {
        let group = group.ok_or("this certificate is limited to some groups: name one of them")?;
        if self.0.get(group) >= Some(&right) {
            return Ok(());
        }
        // The reason goes to the audit log.
        let group = &group[..group.len().min(GROUP_BYTES)];
        let (verb, name, uri) = (right.name(), group.escape_ascii(), right.uri(group));
        Err(format!("this certificate may not {verb} group \"{name}\": use one with URI:{uri}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_malformed_grant_limits_and_allows_nothing() {
        assert!(Grants::of_uris(["spiffe://chat/api"].into_iter()).is_none());
        for bad in ["shardroot:", "shardroot:acme", "Shardroot:admin:acme", "shardroot:Write:a"] {
            assert!(Grants::of_uris([bad].into_iter()).unwrap().0.is_empty(), "{bad}");
        }
    }

    #[test]
    fn any_name_can_be_granted_and_none_stands_for_another() {
        let names = [&b"a:b"[..], b"a", b"%61", b"*", b"\xff", b"A"];
        for name in names {
            let grants = Grants::of_uris([&*Right::Read.uri(name)].into_iter()).unwrap();
            assert!(
                names.iter().all(|it| grants.check(Right::Read, Some(it)).is_ok() == (*it == name))
            );
            assert!(grants.check(Right::Write, Some(name)).is_err());
        }
    }
}
