//! One reading of the files: whom it trusts, and what its own certificate is good for.

use std::error::Error;
use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;
use std::{io, slice};

use tokio_rustls::rustls::client::danger::ServerCertVerifier;
use tokio_rustls::rustls::client::{WebPkiServerVerifier, verify_server_name};
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{
    CertificateDer, PrivateKeyDer, ServerName, TrustAnchor, UnixTime,
};
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::rustls::server::{
    NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier,
};
use tokio_rustls::rustls::version::TLS13;
use tokio_rustls::rustls::{self, CertificateError, ClientConfig, RootCertStore, ServerConfig};
use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::GeneralName;
use x509_parser::parse_x509_certificate;

use super::revoked::{self, Revoked};
use super::{Grants, Paths, Pems, TlsFiles, blame};

/// The end of an intermediate that is revoked, or is beneath one. No clock comes before it.
const REVOKED: i64 = i64::MIN;

/// Who presents a certificate, and so what it must be good for.
pub(super) enum Holder {
    Caller,
    /// One that is in no cluster, so only its certificate says what it is dialed by.
    Node,
    NodeCalled(ServerName<'static>),
}

pub(super) struct Set {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    pub has_foreign_crl: bool,
    /// When the first of the revocation lists is due for renewal. It stays in force after that.
    pub lists_due: Option<i64>,
    pub grants: Option<Grants>,
    chain: Vec<CertificateDer<'static>>,
    of_callers: Arc<dyn ClientCertVerifier>,
    of_nodes: Arc<WebPkiServerVerifier>,
    /// When it was read.
    parsed_at: UnixTime,
    /// When each of the authorities stops being trusted, or [`REVOKED`].
    trusted_until: Vec<i64>,
    /// The same for each issuer of `chain` that is among them, with its renewals.
    issuers_end: Vec<i64>,
}

impl Set {
    pub fn parse(paths: &Paths, pems: &Pems) -> io::Result<Self> {
        let set = Self::as_of_now(paths, pems)?;
        if set.trusted_until.iter().all(|&end| has_passed(end, set.parsed_at)) {
            return Err(blame(
                &paths.files.ca,
                "each of its authorities is revoked or has expired",
            ));
        }
        Ok(set)
    }

    /// The same for files that are in use. If their last authority has ended, it trusts nobody.
    pub fn as_of_now(paths: &Paths, Pems { ca, cert, key, crl }: &Pems) -> io::Result<Self> {
        let files = &paths.files;
        let (mut roots, listed) = (RootCertStore::empty(), certificates(&files.ca, ca)?);
        let chain = certificates(&files.cert, cert)?;
        let issuers = [listed.clone(), chain.clone()].concat();
        let parse = |path| revoked::parse(crl, &issuers).map_err(|why| blame(path, why));
        let revoked = paths.crl.as_deref().map_or(Ok(Revoked::default()), parse)?;
        let (now, until) = (UnixTime::now(), trusted_until(&listed, &revoked));
        for (authority, &until) in listed.iter().zip(&until) {
            // A trust anchor has no dates and meets no list, so an authority must stop being one.
            if !has_passed(until, now) {
                roots.add(authority.clone()).map_err(|error| blame(&files.ca, error))?;
            }
        }
        if roots.is_empty() {
            // A verifier needs an anchor, and this one has no key to sign with.
            let [subject, subject_public_key_info] = [Vec::new().into(), Vec::new().into()];
            roots.roots.push(TrustAnchor {
                subject,
                subject_public_key_info,
                name_constraints: None,
            });
        }
        let key = PrivateKeyDer::from_pem_slice(key)
            .map_err(|error| blame(&files.key, format!("no private key in PEM form: {error}")))?;
        let issuers_end = issuers_end(&chain, &listed, &until);
        let trust = (Arc::new(roots), revoked);
        Self::new(trust, (now, until, issuers_end), chain, key).map_err(|error| {
            blame(&files.key, format!("not a usable key for {}: {error}", files.cert.display()))
        })
    }

    fn new(
        (roots, Revoked { lists, is_foreign, due }): (Arc<RootCertStore>, Revoked),
        (parsed_at, trusted_until, issuers_end): (UnixTime, Vec<i64>, Vec<i64>),
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, Box<dyn Error>> {
        #[allow(
            deprecated,
            reason = "it lacks post-quantum key exchange, but needs only a C compiler"
        )]
        let (provider, x25519) = (Arc::new(ring::default_provider()), ring::kx_group::X25519);
        // Offered P-384 too, a node would choose it, and a handshake would cost over twice as much.
        let offered = CryptoProvider { kx_groups: vec![x25519], ..(*provider).clone() };
        // An authority with no list has revoked nothing.
        let of_nodes = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone())
            .with_crls(lists.clone())
            .allow_unknown_revocation_status()
            .build()?;
        let of_callers = WebPkiClientVerifier::builder_with_provider(roots, provider.clone())
            .with_crls(lists)
            .allow_unknown_revocation_status()
            .build()?;
        // A peer whose clock is behind would go by an expired intermediate, and may never look again.
        let has_expired = |it| expiries(slice::from_ref(it)).any(|end| has_passed(end, parsed_at));
        let in_date = chain[1..].iter().filter(|it| !has_expired(*it));
        let presented = Vec::from_iter(chain[..1].iter().chain(in_date).cloned());
        let mut client = ClientConfig::builder_with_provider(offered.into())
            .with_protocol_versions(&[&TLS13])?
            .with_webpki_verifier(of_nodes.clone())
            .with_client_auth_cert(presented.clone(), key.clone_key())?;
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(of_callers.clone())
            .with_single_cert(presented, key)?;
        // A resumed session skips the certificate check, and so would outlive the certificate.
        server.session_storage = Arc::new(NoServerSessionStorage {});
        client.alpn_protocols = vec![b"h2".to_vec()];
        server.alpn_protocols = vec![b"h2".to_vec()];
        let (client, server) = (Arc::new(client), Arc::new(server));
        Ok(Self {
            client,
            server,
            grants: Grants::of(&chain[0]),
            chain,
            of_callers,
            of_nodes,
            parsed_at,
            trusted_until,
            issuers_end,
            has_foreign_crl: is_foreign,
            lists_due: due,
        })
    }

    /// Whether the same files would now make another set. The clock may have gone either way.
    pub fn is_outdated(&self) -> bool {
        let now = UnixTime::now();
        self.authorities_end().any(|end| has_passed(end, self.parsed_at) != has_passed(end, now))
    }

    /// When each intermediate of its own file ends, and each listed authority.
    fn authorities_end(&self) -> impl Iterator<Item = i64> {
        expiries(&self.chain[1..]).chain(self.listed_end())
    }

    /// When each of the authorities that are not revoked expires.
    fn listed_end(&self) -> impl Iterator<Item = i64> {
        self.trusted_until.iter().copied().filter(|&end| end != REVOKED)
    }

    /// When the first expires of its certificate and the intermediates that it uses.
    pub fn first_end(&self) -> i64 {
        let in_use = self.authorities_end().filter(|&end| !has_passed(end, self.parsed_at));
        in_use.fold(expiries(&self.chain).next().unwrap_or(0), i64::min)
    }

    /// When a listed intermediate ended that issued its chain, unless its authorities do without that.
    pub fn lost_issuer(&self, now: UnixTime) -> Option<i64> {
        let lost = self
            .issuers_end
            .iter()
            .copied()
            .filter(|&end| end != REVOKED && has_passed(end, now))
            .max();
        lost.filter(|_| self.verify(&self.chain, None, now).is_err())
    }

    /// Says so if it leaves out a list or an intermediate. Those who need that one only learn of an unknown issuer.
    pub fn warn_of_gaps(&self, files: &TlsFiles) {
        if self.has_foreign_crl {
            tracing::warn!(ca = %files.ca.display(), "no revocation list is of these authorities");
        }
        if self.listed_end().any(|end| has_passed(end, self.parsed_at)) {
            let ca = files.ca.display();
            tracing::warn!(%ca, "an authority has expired, so what it signed is not trusted");
        }
        if expiries(&self.chain[1..]).any(|end| has_passed(end, self.parsed_at)) {
            let cert = files.cert.display();
            tracing::warn!(%cert, "an intermediate has expired, so it is not presented");
        }
    }

    /// When its own certificate or an authority next expires, or when one did if it no longer passes.
    pub fn expiry(&self) -> Option<i64> {
        let (now, leaf) = (UnixTime::now(), expiries(&self.chain).next());
        let passes = self.verify(&self.chain, None, now).is_ok();
        let others = self.authorities_end().filter(|&expires| !passes || !has_passed(expires, now));
        leaf.map(|leaf| others.fold(leaf, i64::min))
    }

    pub fn own(&self) -> &CertificateDer<'static> {
        &self.chain[0]
    }

    /// Verifies a `chain` as a handshake would: as that of the node called `name`, or of a caller.
    pub fn verify(
        &self,
        chain: &[CertificateDer<'_>],
        name: Option<&ServerName<'_>>,
        now: UnixTime,
    ) -> Result<(), rustls::Error> {
        let (own, rest) = chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
        match name {
            Some(name) => self.of_nodes.verify_server_cert(own, rest, name, &[], now).map(drop),
            None => self.of_callers.verify_client_cert(own, rest, now).map(drop),
        }
    }

    /// Refuses to take the place of `old` if others could connect with that, and not with this.
    /// A set that never passed is no measure: the other side may trust other authorities.
    pub fn may_replace(&self, old: &Self, holder: &Holder) -> Result<(), String> {
        let (is_for_node, names) = match holder {
            Holder::Caller => (false, Vec::new()),
            Holder::Node => (true, old.names()),
            Holder::NodeCalled(name) => {
                self.check_name(name)?;
                (true, vec![name.clone()])
            }
        };
        match old.check_own(&names, is_for_node, old.parsed_at) {
            Ok(()) => self.check_own(&names, is_for_node, self.parsed_at),
            Err(_) => Ok(()),
        }
    }

    /// Fails if nobody who dials `name` would accept its certificate, whatever they trust.
    pub fn check_name(&self, name: &ServerName<'_>) -> Result<(), String> {
        let own = ParsedCertificate::try_from(self.own()).map_err(|error| error.to_string())?;
        verify_server_name(&own, name).map_err(|_| {
            format!("it lacks the name \"{}\", by which this node is dialed", name.to_str())
        })
    }

    /// Judges its own certificate as the other side would. A node's must have one of `names`.
    fn check_own(
        &self,
        names: &[ServerName<'_>],
        is_for_node: bool,
        now: UnixTime,
    ) -> Result<(), String> {
        let verify = |name| match self.verify(&self.chain, name, now) {
            // The list that names this side may name others too.
            Err(rustls::Error::InvalidCertificate(CertificateError::Revoked)) => Ok(()),
            Err(rustls::Error::InvalidCertificate(CertificateError::UnknownIssuer))
                if self.issuers_end.contains(&REVOKED) =>
            {
                Ok(())
            }
            verdict => verdict.map_err(|error| error.to_string()),
        };
        verify(None)?;
        names.iter().map(Some).map(verify).reduce(Result::or).transpose()?;
        let (_, own) = parse_x509_certificate(self.own()).map_err(|error| error.to_string())?;
        let mut units = own.subject().iter_organizational_unit().flat_map(|unit| unit.as_str());
        if is_for_node && !units.any(|unit| unit == "peer") {
            return Err("a node's certificate needs OU=peer".into());
        }
        Ok(())
    }

    /// The names that it can be dialed by, or none if a wildcard leaves them open.
    fn names(&self) -> Vec<ServerName<'static>> {
        let Ok((_, own)) = parse_x509_certificate(self.own()) else { return Vec::new() };
        let names = hosts_of(&own).map(|host| ServerName::try_from(host).ok());
        names.collect::<Option<_>>().unwrap_or_default()
    }
}

/// The names and IP addresses that `certificate` serves at.
pub fn hosts_of<'a>(certificate: &'a X509Certificate<'_>) -> impl Iterator<Item = String> + 'a {
    let listed = certificate.subject_alternative_name().ok().flatten();
    listed.into_iter().flat_map(|it| &it.value.general_names).filter_map(|name| match *name {
        GeneralName::DNSName(name) => Some(name.to_owned()),
        GeneralName::IPAddress(ip) => {
            let v4 = <[u8; 4]>::try_from(ip).map(IpAddr::from);
            Some(v4.or(<[u8; 16]>::try_from(ip).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    })
}

fn has_passed(end: i64, now: UnixTime) -> bool {
    end < now.as_secs() as i64
}

pub(super) fn expiries(chain: &[CertificateDer<'_>]) -> impl Iterator<Item = i64> {
    let parsed = chain.iter().flat_map(|der| parse_x509_certificate(der));
    parsed.map(|(_, it)| it.validity().not_after.timestamp())
}

/// Which of `listed` have issued `certificate`. As in a handshake, one with the right name and another
/// key has not. If the right key is not there, the name decides, so that the dates still count.
fn issuers(certificate: &X509Certificate<'_>, listed: &[CertificateDer<'_>]) -> Vec<usize> {
    let parsed = listed.iter().enumerate();
    let parsed = parsed.filter_map(|(at, der)| Some((at, parse_x509_certificate(der).ok()?.1)));
    let (signers, namesakes): (Vec<_>, Vec<_>) = parsed
        .filter(|(_, it)| it.subject() == certificate.issuer())
        .partition(|(_, it)| certificate.verify_signature(Some(it.public_key())).is_ok());
    let found = if signers.is_empty() { namesakes } else { signers };
    found.into_iter().map(|(at, _)| at).collect()
}

/// Each lasts until it expires or is revoked, or the last of those of `listed` that issued it has ended.
fn trusted_until(listed: &[CertificateDer<'_>], revoked: &Revoked) -> Vec<i64> {
    let (mut until, mut issued) = (vec![i64::MAX; listed.len()], Vec::new());
    for (at, der) in listed.iter().enumerate() {
        let Ok((_, own)) = parse_x509_certificate(der) else { continue };
        until[at] = own.validity().not_after.timestamp();
        if own.issuer() != own.subject() {
            until[at] = if revoked.names(&own) { REVOKED } else { until[at] };
            issued.push((at, issuers(&own, listed)));
        }
    }
    // Each round carries the dates at least one step down.
    for _ in listed {
        for (at, issuers) in &issued {
            let above = issuers.iter().map(|&issuer| until[issuer]).max();
            until[*at] = until[*at].min(above.unwrap_or(i64::MAX));
        }
    }
    until
}

/// For each of `chain` that some of `listed` have issued, when the last of those ends.
fn issuers_end(
    chain: &[CertificateDer<'_>],
    listed: &[CertificateDer<'_>],
    until: &[i64],
) -> Vec<i64> {
    let end = |own| issuers(&own, listed).into_iter().map(|issuer| until[issuer]).max();
    chain.iter().filter_map(|der| end(parse_x509_certificate(der).ok()?.1)).collect()
}

fn certificates(path: &Path, pem: &[u8]) -> io::Result<Vec<CertificateDer<'static>>> {
    match CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>() {
        Ok(found) if found.is_empty() => Err(blame(path, "no certificate in PEM form")),
        found => found.map_err(|error| blame(path, error)),
    }
}
