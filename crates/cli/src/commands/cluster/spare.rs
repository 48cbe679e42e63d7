//! `shardroot cluster spare`

use anyhow::Result;
use shardroot_control::admin::fleet::Patience;
use shardroot_control::admin::spares::change;
use shardroot_control::admin::topology::{Machine, parse_address, parse_machine};

use crate::admin::Seeds;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Enrol blank nodes, each to replace a missing node of its zone
    Add {
        /// Running nodes of this cluster's name, on empty directories
        #[arg(value_name = "ZONE=HOST:PORT", required = true, value_parser = parse_machine)]
        nodes: Vec<Machine>,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Print each spare, and whether it is ready, missing, outdated or replacing a node
    List(Cluster),
    /// Strike spares. A replacement that has begun goes on
    Remove {
        /// As `list` prints them
        #[arg(value_name = "HOST:PORT", required = true, value_parser = parse_address)]
        nodes: Vec<String>,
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

/// Each prints the spares that there are afterward.
pub fn run(command: Command, out: Output) -> Result<()> {
    let (cluster, add, remove) = match command {
        Command::Add { nodes, cluster } => (cluster, nodes, vec![]),
        Command::List(cluster) => (cluster, vec![], vec![]),
        Command::Remove { nodes, cluster } => (cluster, vec![], nodes),
    };
    crate::runtime::block_on(async {
        let (fleet, map) = cluster.seeds.connect().await?;
        let spares = change(&fleet, &map, (add, remove), cluster.patience).await?;
        spares.iter().try_for_each(|spare| out.line(spare))
    })
}
