//! `shardroot certs`: a test authority, and a certificate for each role.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;
use shardroot_server::Access;
use shardroot_server::certs::Authority;
use shardroot_wire::{Right, TlsFiles};

use crate::output::Output;

const LOCAL: [&str; 3] = ["localhost", "127.0.0.1", "::1"];

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("grants").args(["read", "write"]).multiple(true)))]
pub struct Args {
    /// Where to write them. An authority that is already there is kept, and signs the new ones
    #[arg(long)]
    dir: PathBuf,
    /// Every name and IP address that nodes are dialed by [default: those of the peer.pem that is
    /// there, or localhost,127.0.0.1,::1]
    #[arg(long, value_name = "HOST", value_delimiter = ',')]
    hosts: Vec<String>,
    /// Renew nothing, and add this certificate to crl.pem, which is for --tls-crl
    #[arg(long, value_name = "FILE", conflicts_with = "hosts")]
    revoke: Vec<PathBuf>,
    /// Renew nothing, and write gateway.pem and gateway.key, for gateways that are dialed by these names
    #[arg(long, value_name = "HOST", value_delimiter = ',', conflicts_with_all = ["hosts", "revoke", "name"])]
    gateway: Vec<String>,
    /// Renew nothing, and write NAME.pem and NAME.key, which are limited to some groups
    #[arg(long, requires = "grants", conflicts_with_all = ["hosts", "revoke"])]
    name: Option<String>,
    /// A group that it may read. Repeat it for several
    #[arg(long, value_name = "G", requires = "name")]
    read: Vec<OsString>,
    /// A group that it may read and write
    #[arg(long, value_name = "G", requires = "name")]
    write: Vec<OsString>,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let Args { dir, hosts, revoke, gateway, name, read, write } = args;
    let may_be_new = revoke.is_empty() && gateway.is_empty() && name.is_none();
    ensure!(may_be_new || dir.join("ca.key").exists(), "{} has no ca.key", dir.display());
    let authority = Authority::open(&dir)?;
    let crl = authority.revoke(&revoke)?.display().to_string();
    if !revoke.is_empty() {
        return out.line_as(&json!({"crl": crl}), || format!("--tls-crl {crl}"));
    }
    if !gateway.is_empty() {
        return print(authority.issue_for_gateway(&gateway)?, "gateway", out);
    }
    if let Some(name) = name {
        let grants = [(Right::Read, read), (Right::Write, write)].into_iter();
        let grants =
            grants.flat_map(|(right, all)| all.into_iter().map(move |it| (right, it.into_vec())));
        return print(authority.issue_limited(&name, &Vec::from_iter(grants))?, &name, out);
    }
    let hosts = match hosts.is_empty() {
        true => authority.hosts()?.unwrap_or_else(|| LOCAL.map(String::from).into()),
        false => hosts,
    };
    // The node's comes first: a bad host then stops the command before it replaces anything.
    for role in Access::ROLES.into_iter().rev() {
        let files = authority.issue(role, if role == Access::Peer { &hosts } else { &[] })?;
        print(files, &role.to_string(), out)?;
    }
    Ok(())
}

fn print(files: TlsFiles, role: &str, out: Output) -> Result<()> {
    let [ca, cert, key] = [files.ca, files.cert, files.key].map(|path| path.display().to_string());
    let flags = || format!("{role:<5}  --tls-ca {ca} --tls-cert {cert} --tls-key {key}");
    out.line_as(&json!({"role": role, "ca": ca, "cert": cert, "key": key}), flags)
}
