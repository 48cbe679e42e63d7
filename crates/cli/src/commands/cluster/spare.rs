//! `shardroot cluster spare`

use anyhow::{Result, ensure};
use shardroot_wire::pb::{ClusterMap, Host, SparesRequest};

use crate::admin::controller::Controller;
use crate::admin::create;
use crate::admin::fleet::{Fleet, Patience, Seeds};
use crate::admin::topology::{Machine, parse_address, parse_machine};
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
    let (cluster, mut add, remove) = match command {
        Command::Add { nodes, cluster } => (cluster, nodes, vec![]),
        Command::List(cluster) => (cluster, vec![], vec![]),
        Command::Remove { nodes, cluster } => (cluster, vec![], nodes),
    };
    crate::runtime::block_on(async {
        let (fleet, map) = cluster.seeds.connect().await?;
        let mut controller = Controller::new(&fleet, &map, cluster.patience)?;
        let mut spares = controller.overview(true).await?.spares;
        for addr in remove.iter().filter(|addr| spares.iter().all(|it| it.addr != **addr)) {
            tracing::warn!("{addr} is not a spare");
        }
        // One that an earlier run enrolled may be at work already.
        add.retain(|new| !spares.iter().any(|it| (&it.addr, &it.zone) == (&new.addr, &new.zone)));
        let request = &SparesRequest { add: recruit(&fleet, &map, &add).await?, remove };
        if *request != SparesRequest::default() {
            controller.call(async |mut node| node.change_spares(request.clone()).await).await?;
            spares = controller.overview(true).await?.spares;
        }
        spares.iter().try_for_each(|spare| out.line(spare))
    })
}

async fn recruit(fleet: &Fleet, map: &ClusterMap, machines: &[Machine]) -> Result<Vec<Host>> {
    for Machine { addr, zone, .. } in machines {
        ensure!(
            map.placements.iter().flat_map(|it| &it.hosts).any(|host| host.zone == *zone),
            "no node is in zone \"{zone}\", so {addr} could replace none: see `cluster status --all`"
        );
    }
    create::recruit(fleet, map, machines).await
}
