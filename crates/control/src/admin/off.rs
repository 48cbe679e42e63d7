//! The operator's word that nodes which do not answer are off. They may be only cut off, with clients
//! of their own, and what they then save is lost.

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use shardroot_wire::pb::Host;

use super::fleet::{ASKING, Fleet};

#[derive(clap::Args, Default)]
pub struct Off {
    /// Your word that these old nodes, which do not answer, are turned off and not just cut off
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    off: Vec<String>,
}

impl Off {
    /// Whether any node is named.
    pub fn is_given(&self) -> bool {
        !self.off.is_empty()
    }

    /// Whether the word is about a whole `region`, by its name.
    pub fn names(&self, region: &str) -> bool {
        self.off.iter().any(|it| it == region)
    }

    /// Fails unless each of `hosts` is named, or answers and so can be told.
    pub async fn check(&self, fleet: &Fleet, hosts: &[Host]) -> Result<()> {
        let unnamed = hosts.iter().filter(|host| !self.off.contains(&host.addr));
        let if_silent = async |host: &Host| {
            fleet.describe(&host.addr, ASKING).await.is_err().then(|| host.addr.clone())
        };
        let silent = Vec::from_iter(join_all(unnamed.map(if_silent)).await.into_iter().flatten());
        ensure!(
            silent.is_empty(),
            "nothing was changed, since nodes that do not answer may only be cut off, and would go \
             on serving. Turn them off, and run this again with --off {}",
            silent.join(",")
        );
        Ok(())
    }
}
