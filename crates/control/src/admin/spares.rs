//! Enrols and strikes spares.

use anyhow::{Result, ensure};
use shardroot_wire::pb::{ClusterMap, Host, Spare, SparesRequest};

use super::controller::Controller;
use super::create;
use super::fleet::{Fleet, Patience};
use super::topology::Machine;

/// Gives the spares that there are afterward.
pub async fn change(
    fleet: &Fleet,
    map: &ClusterMap,
    (mut add, remove): (Vec<Machine>, Vec<String>),
    patience: Patience,
) -> Result<Vec<Spare>> {
    let mut controller = Controller::new(fleet, map, patience)?;
    let mut spares = controller.overview(true).await?.spares;
    for addr in remove.iter().filter(|addr| spares.iter().all(|it| it.addr != **addr)) {
        tracing::warn!("{addr} is not a spare");
    }
    // One that an earlier run enrolled may be at work already.
    add.retain(|new| !spares.iter().any(|it| (&it.addr, &it.zone) == (&new.addr, &new.zone)));
    let request = &SparesRequest { add: recruit(fleet, map, &add).await?, remove };
    if *request != SparesRequest::default() {
        controller.call(async |mut node| node.change_spares(request.clone()).await).await?;
        spares = controller.overview(true).await?.spares;
    }
    Ok(spares)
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
