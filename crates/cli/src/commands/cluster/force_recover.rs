//! `shardroot cluster force-recover`

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use serde_json::json;
use shardroot_server::cluster::{LEASE_WAIT, map};
use shardroot_wire::pb::{Description, ForceRecoverRequest, Placement};
use tonic::Code;

use crate::admin::create;
use crate::admin::fleet::{self, ACTING, ASKING, Fleet, Patience, Report, Seeds};
use crate::admin::number::{self, Number};
use crate::admin::off::Off;
use crate::admin::sides::{check_sides, holders};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The partition that waits, or `catalogue`
    #[arg(long, value_name = "P", value_parser = number::parse)]
    partition: u32,
    /// Go on, though commits that only the missing nodes have are lost. Without this, the command
    /// only explains
    // It gains no speed. Off, because saved commits may go. Turn it on when the copies that had
    // them are gone for good: journal/epochs.md.
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    off: Off,
    /// Let a sole survivor take commits before a second node has caught up. They are lost if its
    /// disk is
    // It ends the outage sooner, by the time of a copy. Off, because one disk then holds saved
    // commits. Turn it on when that is the smaller risk: journal/leases.md.
    #[arg(long)]
    one_copy: bool,
    #[command(flatten)]
    patience: Patience,
    #[command(flatten)]
    seeds: Seeds,
}

pub fn run(args: Args, out: Output) -> Result<()> {
    let (leader, seq) = crate::runtime::block_on(recover(&args))?;
    out.line_as(&json!({"partition": Number(args.partition), "leader": leader, "seq": seq}), || {
        format!("{leader} leads, from seq {seq}. Now replace the lost nodes: `cluster replace`")
    })
}

async fn recover(args: &Args) -> Result<(String, u64)> {
    let (number, name) = (args.partition, map::name(args.partition));
    let (fleet, mut map) = args.seeds.connect().await?;
    fleet.update(&mut map, number).await;
    let placement = map::placement(&map, number).cloned();
    let placement = placement
        .with_context(|| format!("the cluster has no {}", name.trim_start_matches("the ")))?;
    let reports = fleet.survey_survivors(&placement).await;
    if let Some((leader, node)) = fleet::leader(&reports) {
        // A leader accepts this only while its commits wait for a second copy.
        let waiver = ForceRecoverRequest { others_are_off: false, one_copy: true };
        if args.one_copy
            && args.accept_data_loss
            && node.members.iter().filter(|it| it.voter).count() == 1
            && force(&fleet, &[node], waiver).await.is_ok()
        {
            return fleet.await_leader(&placement, args.patience).await;
        }
        bail!("{name} needs no recovery: {} leads it", leader.addr);
    }
    if let Some(closed) = reports.iter().find(|report| report.is_closed()) {
        bail!(
            "{closed}. It may have the most of {name}: run this again once it has \
             opened its store, or stop it to go on without it"
        );
    }
    let nodes = fleet::list(&reports.iter().map(Report::to_string).collect::<Vec<_>>());
    let holders = holders(&reports);
    let remedy = match number {
        map::CATALOGUE => "run `cluster add-catalogue --recreate`".into(),
        _ => format!(
            "restore a backup on a blank node and run `cluster add-partition --recreate {number}`"
        ),
    };
    ensure!(
        !holders.is_empty(),
        "no node that answers holds {name}:{nodes}\nIf it is lost, {remedy}"
    );
    check_sides(&fleet, &placement, &holders).await?;
    ensure!(
        args.accept_data_loss,
        "{name} waits:{nodes}\nForcing it on LOSES every saved commit that only the \
         missing or emptied nodes had, and clients may have been told of those. If a node's disk \
         can still be read, start that node instead. Otherwise make sure that the missing nodes \
         are off, name them with --off, and run this again with --accept-data-loss"
    );
    let hosts = Vec::from_iter(reports.iter().map(|it| it.host.clone()));
    let others_are_off = match args.off.check(&fleet, &hosts).await {
        Ok(()) => true,
        Err(unnamed) => {
            let has_catalogue =
                number != map::CATALOGUE && map::placement(&map, map::CATALOGUE).is_some();
            ensure!(has_catalogue && holders.iter().all(|node| node.guards_recoveries), unnamed);
            false
        }
    };
    // The map may show them an earlier recovery, which this one must outrank.
    join_all(holders.iter().map(|node| fleet.share(&node.addr, &map))).await;
    force(&fleet, &holders, ForceRecoverRequest { others_are_off, one_copy: args.one_copy })
        .await?;
    let mut patience = args.patience;
    if !others_are_off {
        tracing::warn!("waiting {LEASE_WAIT:?} for the missing nodes to stop, in case they run");
        patience.timeout.0 = patience.timeout.0.saturating_add(LEASE_WAIT);
    }
    let placement = Placement { hosts, ..placement };
    let placement = create::settled(&fleet, &placement, patience, |_| true).await?;
    map::merge(&mut map, [placement.clone()]);
    fleet.spread(&map).await;
    fleet.await_leader(&placement, args.patience).await
}

/// Only the node with the most complete log accepts. An old release does not say which that is.
async fn force(
    fleet: &Fleet,
    holders: &[&Description],
    request: ForceRecoverRequest,
) -> Result<()> {
    let mut refusals = Vec::new();
    for Description { addr, last_index, .. } in holders {
        match fleet
            .call(addr, ACTING, |mut node| async move { node.force_recover(request).await })
            .await
        {
            Ok(_) => return Ok(()),
            // The call ends before a survivor that lags has caught up. If the log has grown, it has
            // the recovery's entry, and that goes on.
            Err(status)
                if status.code() == Code::Unavailable
                    && fleet
                        .describe(addr, ASKING)
                        .await
                        .is_ok_and(|it| it.last_index > *last_index) =>
            {
                return Ok(());
            }
            Err(status) => refusals.push(format!("{addr}: {}", status.message())),
        }
    }
    bail!("no node could take over:{}", fleet::list(&refusals))
}
