//! A small certificate authority, for trials and tests.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::{fmt, fs};

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DnType, IsCa, Issuer,
    KeyIdMethod, KeyPair, KeyUsagePurpose, RevokedCertParams, SanType, SerialNumber,
};
use shardroot_store::Group;
use shardroot_wire::{Right, hosts_of};
use time::{Duration, OffsetDateTime};
use x509_parser::parse_x509_crl;
use x509_parser::pem::{Pem, parse_x509_pem};

use crate::{Access, TlsFiles};

const AUTHORITY_LIFE: Duration = Duration::days(3650);
const LIFE: Duration = Duration::days(365);

/// An authority whose certificate and key are `ca.pem` and `ca.key` in a directory.
pub struct Authority {
    dir: PathBuf,
    issuer: Issuer<'static, KeyPair>,
    /// The directory, locked, since each change reads what it then replaces.
    _lock: fs::File,
}

impl Authority {
    /// Opens the authority in `dir`, or makes one if it has none. Its key is never replaced.
    /// It waits until any other `Authority` of that directory is dropped.
    pub fn open(dir: &Path) -> io::Result<Self> {
        let opened = fs::create_dir_all(dir).and_then(|()| fs::File::open(dir));
        let lock = opened.and_then(|it| it.lock().map(|()| it)).map_err(|it| blame(dir, it))?;
        let (cert, key) = (dir.join("ca.pem"), dir.join("ca.key"));
        let exists = |path: &Path| path.try_exists().map_err(|error| blame(path, error));
        if !exists(&cert)? {
            if exists(&key)? {
                let advice = "this authority has no certificate here: put ca.pem back beside it, \
                              or delete this key to start a new authority";
                return Err(blame(&key, advice));
            }
            let pair = new_key()?;
            // A list of revocations finds its authority by name, and two meet during a change.
            let mark = pair.public_key_raw()[1..5].iter().map(|byte| format!("{byte:02x}"));
            let name = format!("Shardroot test authority {}", String::from_iter(mark));
            let mut params = params(&name, &[], AUTHORITY_LIFE)?;
            params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
            params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
            let signed = params.self_signed(&pair).map_err(io::Error::other)?;
            save(&key, &pair.serialize_pem(), 0o600)?;
            save(&cert, &signed.pem(), 0o644)?;
        }
        let read = |path: &Path| fs::read_to_string(path).map_err(|error| blame(path, error));
        let pair = KeyPair::from_pem(&read(&key)?).map_err(|error| blame(&key, error))?;
        let pem = read(&cert)?;
        let first = first_block(&cert)?;
        let first = first.parse_x509().map_err(|error| blame(&cert, error))?;
        if first.public_key().subject_public_key.data != pair.public_key_raw() {
            let advice = "it is not the key of the first certificate in ca.pem, so nobody would \
                          accept what it signs: put the matching pair here";
            return Err(blame(&key, advice));
        }
        let issuer = Issuer::from_ca_cert_pem(&pem, pair).map_err(|error| blame(&cert, error))?;
        Ok(Self { dir: dir.into(), issuer, _lock: lock })
    }

    /// Writes `ROLE.pem` and `ROLE.key`, replacing any. A node needs the peer role, and `hosts`:
    /// every name and IP address that it is dialed by.
    pub fn issue(&self, role: Access, hosts: &[String]) -> io::Result<TlsFiles> {
        let mut params = params(&format!("Shardroot {role}"), hosts, LIFE)?;
        params.distinguished_name.push(DnType::OrganizationalUnitName, role.to_string());
        self.sign(params, role == Access::Peer, &role.to_string())
    }

    /// The hosts of the nodes' certificate, if there is one.
    pub fn hosts(&self) -> io::Result<Option<Vec<String>>> {
        let path = self.dir.join(format!("{}.pem", Access::Peer));
        if !path.try_exists().map_err(|error| blame(&path, error))? {
            return Ok(None);
        }
        let block = first_block(&path)?;
        let cert = block.parse_x509().map_err(|error| blame(&path, error))?;
        Ok(Some(hosts_of(&cert).collect()))
    }

    /// Writes `gateway.pem` and `gateway.key`, replacing any. It has the write role, and serves at `hosts`.
    pub fn issue_for_gateway(&self, hosts: &[String]) -> io::Result<TlsFiles> {
        let mut params = params("Shardroot gateway", hosts, LIFE)?;
        params.distinguished_name.push(DnType::OrganizationalUnitName, Access::Write.to_string());
        self.sign(params, true, "gateway")
    }

    /// Writes `NAME.pem` and `NAME.key`, replacing any, with only these rights to these groups.
    pub fn issue_limited(&self, name: &str, grants: &[(Right, Vec<u8>)]) -> io::Result<TlsFiles> {
        let is_taken = ["ca", "crl", "gateway"].contains(&name)
            || Access::ROLES.iter().any(|it| it.to_string() == name);
        if is_taken || name.is_empty() || name.contains('/') {
            return Err(io::Error::other(format!(
                "\"{name}\" cannot name this certificate's files: give another"
            )));
        }
        let mut params = params(name, &[], LIFE)?;
        for (right, group) in grants {
            Group::new(group.clone()).check().map_err(io::Error::other)?;
            let uri = right.uri(group).try_into().map_err(io::Error::other)?;
            params.subject_alt_names.push(SanType::URI(uri));
        }
        self.sign(params, false, name)
    }

    fn sign(
        &self,
        mut params: CertificateParams,
        serves: bool,
        name: &str,
    ) -> io::Result<TlsFiles> {
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        // Only a node's or a gateway's certificate can serve, so no client can pose as a node.
        params.extended_key_usages =
            if serves { vec![ClientAuth, ServerAuth] } else { vec![ClientAuth] };
        let pair = new_key()?;
        let signed = params.signed_by(&pair, &self.issuer).map_err(io::Error::other)?;

        let path = |extension| self.dir.join(format!("{name}.{extension}"));
        let files = TlsFiles { ca: self.dir.join("ca.pem"), cert: path("pem"), key: path("key") };
        save(&files.key, &pair.serialize_pem(), 0o600)?;
        save(&files.cert, &signed.pem(), 0o644)?;
        Ok(files)
    }

    /// Adds the first certificate of each file to the list `crl.pem`, which it makes if need be.
    /// Other authorities' lists in that file stay as they are.
    pub fn revoke(&self, certs: &[PathBuf]) -> io::Result<PathBuf> {
        let (path, now) = (self.dir.join("crl.pem"), OffsetDateTime::now_utc());
        let own = first_block(&self.dir.join("ca.pem"))?;
        let own = own.parse_x509().map_err(io::Error::other)?;
        let (mut listed, mut others) = (BTreeMap::new(), String::new());
        if path.try_exists().map_err(|error| blame(&path, error))? {
            for (text, old) in blocks(&path)? {
                let (_, old) = parse_x509_crl(&old.contents).map_err(|it| blame(&path, it))?;
                if old.verify_signature(own.public_key()).is_ok() {
                    for it in old.iter_revoked_certificates() {
                        listed.insert(it.raw_serial().to_vec(), it.revocation_date.to_datetime());
                    }
                } else if old.issuer() == own.subject() {
                    // A node takes no file that has two lists of one name.
                    let why = "it has a list in this authority's name that another key signed";
                    return Err(blame(&path, why));
                } else {
                    others.extend([&text, "\n"]);
                }
            }
        }
        for file in certs {
            let cert = first_block(file)?;
            let cert = cert.parse_x509().map_err(|_| blame(file, "it is not a certificate"))?;
            if cert.is_ca() || cert.verify_signature(Some(own.public_key())).is_err() {
                return Err(blame(
                    file,
                    "it is no caller's or node's certificate of this authority",
                ));
            }
            listed.entry(cert.raw_serial().to_vec()).or_insert(now);
        }
        let entry = |(serial, revocation_time): (Vec<u8>, _)| RevokedCertParams {
            serial_number: SerialNumber::from(serial),
            revocation_time,
            reason_code: None,
            invalidity_date: None,
        };
        let list = CertificateRevocationListParams {
            this_update: now,
            next_update: now + AUTHORITY_LIFE,
            crl_number: SerialNumber::from(listed.len() as u64 + 1),
            issuing_distribution_point: None,
            revoked_certs: listed.into_iter().map(entry).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        let pem = list.signed_by(&self.issuer).and_then(|signed| signed.pem());
        save(&path, &(pem.map_err(io::Error::other)? + &others), 0o644)?;
        Ok(path)
    }
}

fn first_block(path: &Path) -> io::Result<Pem> {
    Ok(blocks(path)?.swap_remove(0).1)
}

/// Each PEM block of a file, with its text. There is at least one.
fn blocks(path: &Path) -> io::Result<Vec<(String, Pem)>> {
    let text = fs::read_to_string(path).map_err(|error| blame(path, error))?;
    // A block need not begin its line: editors put a byte order mark before it.
    let found = text.match_indices("-----BEGIN").map(|(start, _)| {
        let parsed = parse_x509_pem(&text.as_bytes()[start..]);
        let (rest, block) = parsed.map_err(|error| blame(path, error))?;
        Ok((text[start..text.len() - rest.len()].trim_end().to_owned(), block))
    });
    let found: Vec<_> = found.collect::<io::Result<_>>()?;
    if found.is_empty() { Err(blame(path, "it has nothing in PEM form")) } else { Ok(found) }
}

/// P-256, because with P-384 a handshake costs several times as much CPU.
fn new_key() -> io::Result<KeyPair> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(io::Error::other)
}

fn params(name: &str, hosts: &[String], life: Duration) -> io::Result<CertificateParams> {
    if let Some(bad) = hosts.iter().find(|host| !is_host(host)) {
        let message = format!("\"{bad}\" is not a host name or an IP address: leave out any port");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    // A handshake drops a name's final dot, and matches no certificate that has one.
    let hosts = Vec::from_iter(hosts.iter().map(|host| host.trim_end_matches('.').to_owned()));
    let mut params = CertificateParams::new(hosts).map_err(io::Error::other)?;
    params.distinguished_name.push(DnType::CommonName, name);
    // Backdated, for machines whose clocks are behind.
    params.not_before = OffsetDateTime::now_utc() - Duration::days(1);
    params.not_after = OffsetDateTime::now_utc() + life;
    Ok(params)
}

fn is_host(host: &str) -> bool {
    rustls_pki_types::ServerName::try_from(host.strip_prefix("*.").unwrap_or(host)).is_ok()
}

/// Replaces a file in one step, since a running node may read it at any time. It is synced,
/// or a power loss could undo a revocation.
fn save(path: &Path, pem: &str, mode: u32) -> io::Result<()> {
    let draft = path.with_added_extension("draft");
    let mut options = fs::OpenOptions::new();
    let file = options.write(true).create(true).truncate(true).mode(mode).open(&draft);
    let written =
        file.and_then(|mut file| file.write_all(pem.as_bytes()).and_then(|()| file.sync_all()));
    let renamed = written.and_then(|()| fs::rename(draft, path));
    let dir = path.parent().expect("it is in the authority's directory");
    renamed.and_then(|()| fs::File::open(dir)?.sync_all()).map_err(|error| blame(path, error))
}

fn blame(path: &Path, error: impl fmt::Display) -> io::Error {
    io::Error::other(format!("{}: {error}", path.display()))
}

#[test]
fn a_name_is_certified_without_its_final_dot() {
    let names = |host: &str| params("node", &[host.into()], LIFE).unwrap().subject_alt_names;
    assert_eq!(names("db.example."), names("db.example"));
}
