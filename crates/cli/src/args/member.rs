//! The settings of a node that is part of a cluster.

use anyhow::{Result, anyhow, ensure};
use bytesize::MIB;
use shardroot_control::admin::topology::parse_address;
use shardroot_server::Tls;
use shardroot_server::cluster::Settings;

use super::Size;

/// How a node takes part in a cluster.
#[derive(Clone, Debug, Default, PartialEq, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct MemberArgs {
    /// Be a node of this cluster. On an empty directory it waits for `cluster init` or its peers
    #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    cluster: Option<String>,
    /// The address that others reach this node at, which is also its name [default: --listen]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// The most to gain on a peer each second, when fetching what is lacking or damaged. A follower that
    /// replays this node's history gains on it at a quarter of this. Both slow to as little as a
    /// quarter while they hold up commits. A replay that commits wait for has no limit [default: 512MiB]
    #[arg(long, value_name = "SIZE", value_parser = Size::large)]
    fetch_rate: Option<Size>,
    /// Keep each partition's leader in this zone, while its node there is sound. Give every node the
    /// same [default: leaders are spread over the zones]
    #[arg(long, value_name = "ZONE", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    lead_in: Option<String>,
    /// The zone that this node is in. `cluster grow` places it by that, and no command gives it another
    #[arg(long, value_name = "ZONE", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    zone: Option<String>,
}

impl MemberArgs {
    /// The settings of a node that listens on `listen`.
    pub fn settings(self, listen: &str, tls: Option<Tls>) -> Result<Settings> {
        ensure!(
            self.cluster.is_some() || self == Self::default(),
            "--advertise, --fetch-rate, --lead-in and --zone need --cluster: \
             leave them out, or make this a cluster of one node"
        );
        let advertise = self.advertise.unwrap_or_else(|| listen.into());
        if self.cluster.is_some() {
            parse_address(&advertise)
                .map_err(|why| anyhow!("{why}, as --listen or --advertise"))?;
        }
        let fetch_rate = self.fetch_rate.map_or(512 * MIB, |size| size.0);
        ensure!(fetch_rate > 0, "with --fetch-rate 0 a node would never catch up");
        let Self { cluster, lead_in, zone, .. } = self;
        Ok(Settings { cluster, advertise, tls, fetch_rate, lead_in, zone })
    }
}
