//! `shardroot cluster region`

use std::path::PathBuf;

use anyhow::Result;
use shardroot_control::admin::consent::Consent;
use shardroot_control::admin::create;
use shardroot_control::admin::fleet::Patience;
use shardroot_control::admin::off::Off;
use shardroot_control::admin::regions::{self, Switch};
use shardroot_control::admin::topology::parse_region;
use shardroot_wire::pb::Placement;

use crate::admin::{Seeds, read_with};
use crate::output::Output;
use crate::runtime::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Give every partition three standbys in another region
    #[command(after_help = "\
First run `shardroot serve --cluster NAME --dir DIR --listen HOST:PORT` on the new machines.
The catalogue needs one node in a zone of each region, and one in a third place.

The file has three blank nodes for each partition that has no standbys:

    [zones]
    west-a = [\"w1:7400\", \"w4:7400\"]
    west-b = [\"w2:7400\", \"w5:7400\"]
    west-c = [\"w3:7400\", \"w6:7400\"]")]
    Add {
        /// The new region. A cluster's first is called `home`
        name: String,
        /// Its nodes, in TOML
        file: PathBuf,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Make the standby region the active one, while commits go on, or after the other is lost
    #[command(after_help = "\
A takeover needs no --off, unless the catalogue has been recovered since the other region was lost.
Here that flag also takes the region's name, for all of its nodes.")]
    Switch {
        /// The region that is to take commits
        #[arg(long, value_name = "NAME")]
        to: String,
        #[command(flatten)]
        consent: Consent,
        #[command(flatten)]
        off: Off,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Drop every standby. They may be dead
    Remove {
        /// The standby region
        name: String,
        #[command(flatten)]
        cluster: Cluster,
    },
}

#[derive(clap::Args)]
pub struct Cluster {
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    seeds: Seeds,
}

pub fn run(command: Command, out: Output) -> Result<()> {
    let print = |placements: Vec<Placement>| {
        let print = |it| out.line_as(&create::placement_json(it), || create::placement_text(it));
        placements.iter().try_for_each(print)
    };
    block_on(async {
        match command {
            Command::Add { name, file, cluster: Cluster { patience, seeds } } => {
                let trios = read_with(&file, parse_region)?;
                let (fleet, map) = seeds.connect().await?;
                print(regions::add(&fleet, map, &name, trios, patience).await?)
            }
            Command::Switch { to, consent, off, cluster: Cluster { patience, seeds } } => {
                let (fleet, map) = seeds.connect().await?;
                let args = Switch { to, consent, off, patience };
                let (switched, rest) = regions::switch(&fleet, map, &args).await?;
                switched.iter().try_for_each(|line| out.line(line)).and(rest)
            }
            Command::Remove { name, cluster: Cluster { patience, seeds } } => {
                let (fleet, map) = seeds.connect().await?;
                print(regions::remove(&fleet, map, &name, patience).await?)
            }
        }
    })
}
