//! `shardroot certs`: a test authority, and a certificate for each role.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::json;
use shardroot_server::Access;
use shardroot_server::certs::Authority;

use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// Where to write them. An authority that is already there is kept, and signs the new ones
    #[arg(long)]
    dir: PathBuf,
    /// Every name and IP address that nodes are dialed by
    #[arg(
        long,
        value_name = "HOST",
        value_delimiter = ',',
        default_value = "localhost,127.0.0.1,::1"
    )]
    hosts: Vec<String>,
    /// Renew nothing, and add this certificate to crl.pem, which is for --tls-crl
    #[arg(long, value_name = "FILE", conflicts_with = "hosts")]
    revoke: Vec<PathBuf>,
}

pub fn run(Args { dir, hosts, revoke }: Args, out: Output) -> Result<()> {
    ensure!(revoke.is_empty() || dir.join("ca.key").exists(), "{} has no ca.key", dir.display());
    let authority = Authority::open(&dir)?;
    let crl = authority.revoke(&revoke)?.display().to_string();
    if !revoke.is_empty() {
        return out.line_as(&json!({"crl": crl}), || format!("--tls-crl {crl}"));
    }
    // The node's comes first: a bad host then stops the command before it replaces anything.
    for role in Access::ROLES.into_iter().rev() {
        let files = authority.issue(role, if role == Access::Peer { &hosts } else { &[] })?;
        let [ca, cert, key] =
            [files.ca, files.cert, files.key].map(|path| path.display().to_string());
        let flags =
            format!("{:<5}  --tls-ca {ca} --tls-cert {cert} --tls-key {key}", role.to_string());
        out.line_as(
            &json!({"role": role.to_string(), "ca": ca, "cert": cert, "key": key}),
            || flags,
        )?;
    }
    Ok(())
}
