//! Lists of revoked certificates. One that would revoke nothing in silence is an error.

use std::collections::HashSet;

use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use x509_parser::certificate::X509Certificate;
use x509_parser::oid_registry::OID_X509_EXT_ISSUER_DISTRIBUTION_POINT;
use x509_parser::{parse_x509_certificate, parse_x509_crl};

#[derive(Default)]
pub(super) struct Revoked {
    pub lists: Vec<CertificateRevocationListDer<'static>>,
    /// No list is of a known authority, as after that was removed, or in a wrong file.
    pub is_foreign: bool,
    /// The earliest next update.
    pub due: Option<i64>,
}

impl Revoked {
    /// Whether the list of its issuer names `certificate`.
    pub fn names(&self, certificate: &X509Certificate<'_>) -> bool {
        self.lists.iter().flat_map(|der| parse_x509_crl(der)).any(|(_, list)| {
            list.issuer() == certificate.issuer()
                && list.iter_revoked_certificates().any(|it| *it.serial() == certificate.serial)
        })
    }
}

/// The lists in `file`, as PEM or as one DER.
pub(super) fn parse(file: &[u8], issuers: &[CertificateDer<'_>]) -> Result<Revoked, String> {
    let lists: Vec<_> = match parse_x509_crl(file) {
        Ok(([], _)) => vec![file.to_vec().into()],
        _ => CertificateRevocationListDer::pem_slice_iter(file)
            .collect::<Result<_, _>>()
            .map_err(|error| error.to_string())?,
    };
    if lists.is_empty() {
        return Err("no revocation list in PEM or DER form".into());
    }
    let issuers = Vec::from_iter(issuers.iter().flat_map(|der| parse_x509_certificate(der)));
    let (mut seen, mut is_foreign, mut dates) = (HashSet::new(), true, Vec::new());
    for der in &lists {
        let (_, list) = parse_x509_crl(der).map_err(|error| error.to_string())?;
        let name = list.issuer();
        if list.version().is_none() || list.next_update().is_none() {
            return Err(format!(
                "the list of {name} is of version 1, or has no next update: with OpenSSL, set crlnumber"
            ));
        }
        // A handshake passes such a list by for a certificate out of its scope, even one that it names.
        if list.extensions().iter().any(|it| it.oid == OID_X509_EXT_ISSUER_DISTRIBUTION_POINT) {
            return Err(format!(
                "the list of {name} has an issuing distribution point, so it may cover only some \
                 certificates: give that authority's full list"
            ));
        }
        dates.extend(list.next_update().map(|it| it.timestamp()));
        // A handshake looks at only one list for each name.
        if !seen.insert(name.as_raw().to_vec()) {
            return Err(format!("there are two lists of {name}: keep only the newer"));
        }
        let mut named = issuers.iter().filter(|(_, it)| it.subject() == name).peekable();
        is_foreign &= named.peek().is_none();
        let may_not_sign = |(_, it): &(_, X509Certificate<'_>)| {
            let usage = it.key_usage().ok().flatten();
            it.subject() != it.issuer() && usage.is_some_and(|it| !it.value.crl_sign())
        };
        if named.clone().any(may_not_sign) {
            return Err(format!("{name} lacks cRLSign, so its list would shut out all beneath it"));
        }
        // It would shut out all whom another key of that name has signed.
        if !named.all(|(_, it)| list.verify_signature(it.public_key()).is_ok()) {
            return Err(format!("an authority called {name} did not sign the list of that name"));
        }
    }
    Ok(Revoked { lists, is_foreign, due: dates.into_iter().min() })
}
